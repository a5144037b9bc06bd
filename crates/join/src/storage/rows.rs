//! Rows in pages. Pages never move, and a snapshot shares them until they are next written.

use std::ops::{Add, Range};
use std::sync::Arc;

use skewproof_aggregate::ExactSum;

use super::{NO_ROW, prefetch};
use crate::word::Word;

const PAGE_ROWS: usize = 4096;

/// The version of a change that no seal has followed yet.
pub(crate) const UNSEALED: u64 = u64::MAX;

/// The size of a row, or a place in one. A whole row has at least one word.
#[derive(Clone, Copy, Default)]
pub(crate) struct Width {
    pub words: usize,
    pub sums: usize,
}

impl Width {
    pub fn of_words(words: usize) -> Self {
        Self { words, sums: 0 }
    }
}

impl Add for Width {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            words: self.words + other.words,
            sums: self.sums + other.sums,
        }
    }
}

/// A row, or what follows some place in it. Its sums are sliced without a panic, so that code which
/// reads none of them compiles to less.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub words: &'a [Word],
    pub sums: &'a [ExactSum],
}

impl Row<'_> {
    #[inline(always)]
    pub fn after(self, place: Width) -> Self {
        Self {
            words: &self.words[place.words..],
            sums: self.sums.get(place.sums..).unwrap_or_default(),
        }
    }
}

pub(crate) struct RowMut<'a> {
    pub words: &'a mut [Word],
    pub sums: &'a mut [ExactSum],
}

impl RowMut<'_> {
    #[inline(always)]
    pub fn after(self, place: Width) -> Self {
        Self {
            words: &mut self.words[place.words..],
            sums: self.sums.get_mut(place.sums..).unwrap_or_default(),
        }
    }
}

/// Some rows that lie side by side.
#[derive(Clone, Copy)]
pub(crate) struct Batch<'a> {
    pub width: Width,
    pub words: &'a [Word],
    sums: &'a [ExactSum],
}

impl<'a> Batch<'a> {
    pub fn len(&self) -> usize {
        self.words.len() / self.width.words
    }

    #[inline(always)]
    pub fn row(&self, row: usize) -> Row<'a> {
        let Width { words, sums } = self.width;
        Row {
            words: &self.words[row * words..][..words],
            sums: (self.sums.get(row * sums..(row + 1) * sums)).unwrap_or_default(),
        }
    }

    pub fn chunks(self, rows: usize) -> impl Iterator<Item = Self> {
        self.words
            .chunks(rows * self.width.words)
            .enumerate()
            .map(move |(index, words)| Self {
                words,
                sums: &self.sums[index * rows * self.width.sums..],
                ..self
            })
    }
}

/// The memory behind a [`Batch`].
#[derive(Clone, Default)]
pub(crate) struct Block {
    width: Width,
    pub words: Vec<Word>,
    pub sums: Vec<ExactSum>,
}

impl Block {
    pub fn new(width: Width) -> Self {
        Self {
            width,
            words: Vec::new(),
            sums: Vec::new(),
        }
    }

    /// Replaces the rows with `rows` of zeros.
    pub fn reset(&mut self, rows: usize) {
        self.words.clear();
        self.sums.clear();
        self.extend(rows);
    }

    #[inline]
    fn extend(&mut self, rows: usize) {
        self.words
            .resize(self.words.len() + rows * self.width.words, 0);
        if self.width.sums > 0 {
            self.sums
                .resize_with(self.sums.len() + rows * self.width.sums, ExactSum::default);
        }
    }

    #[inline(always)]
    pub fn push(&mut self, row: Row<'_>) {
        self.words.extend_from_slice(row.words);
        if self.width.sums > 0 {
            self.sums.extend_from_slice(row.sums);
        }
    }

    pub fn reserve(&mut self, rows: usize) {
        self.words.reserve_exact(rows * self.width.words);
        self.sums.reserve_exact(rows * self.width.sums);
    }

    #[inline]
    pub fn batch(&self) -> Batch<'_> {
        Batch {
            width: self.width,
            words: &self.words,
            sums: &self.sums,
        }
    }

    #[inline(always)]
    pub fn row(&self, row: usize) -> Row<'_> {
        self.batch().row(row)
    }

    #[inline(always)]
    pub fn row_mut(&mut self, row: usize) -> RowMut<'_> {
        let Width { words, sums } = self.width;
        RowMut {
            words: &mut self.words[row * words..][..words],
            sums: (self.sums.get_mut(row * sums..(row + 1) * sums)).unwrap_or_default(),
        }
    }

    /// The words of each row.
    #[inline]
    pub fn words_mut(&mut self) -> impl Iterator<Item = &mut [Word]> {
        self.words.chunks_exact_mut(self.width.words)
    }

    /// One word of every row.
    #[inline]
    pub fn column_mut(&mut self, column: usize) -> impl Iterator<Item = &mut Word> {
        self.words_mut().map(move |row| &mut row[column])
    }

    pub fn bytes(&self) -> usize {
        self.words.capacity() * size_of::<Word>() + self.sums.capacity() * size_of::<ExactSum>()
    }
}

/// A block that is ours or a snapshot's too. Unlike `Arc::make_mut`, writing takes no atomic step.
struct Page {
    /// Empty while the block is shared.
    own: Block,
    shared: Option<Arc<Block>>,
    changed_at: u64,
}

impl Page {
    #[inline(always)]
    fn block(&self) -> &Block {
        self.shared.as_deref().unwrap_or(&self.own)
    }

    #[inline(always)]
    fn block_mut(&mut self) -> &mut Block {
        if self.shared.is_some() {
            self.take_back();
        }
        self.changed_at = UNSEALED;
        &mut self.own
    }

    #[cold]
    fn take_back(&mut self) {
        self.own = self
            .shared
            .take()
            .map(Arc::unwrap_or_clone)
            .unwrap_or_default();
    }
}

pub(crate) struct Rows {
    width: Width,
    len: u32,
    pages: Vec<Page>,
}

impl Rows {
    pub fn new(width: Width) -> Self {
        Self {
            width,
            len: 0,
            pages: Vec::new(),
        }
    }

    pub fn width(&self) -> Width {
        self.width
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    #[inline(always)]
    pub fn push(&mut self, row: Row<'_>) {
        self.grow().push(row);
    }

    #[inline(always)]
    pub fn push_zeros(&mut self) -> RowMut<'_> {
        let position = self.len as usize % PAGE_ROWS;
        let block = self.grow();
        block.extend(1);
        block.row_mut(position)
    }

    /// Appends a key, and zeros after it.
    #[inline(always)]
    pub fn push_key(&mut self, key: &[Word]) {
        self.push_zeros().words[..key.len()].copy_from_slice(key);
    }

    /// Counts one more row, and returns the block that must take it.
    #[inline(always)]
    fn grow(&mut self) -> &mut Block {
        let row = self.len as usize;
        if row.is_multiple_of(PAGE_ROWS) {
            // Only the first page grows by steps, so that a small table stays small.
            self.add_page(if row == 0 { 0 } else { PAGE_ROWS });
        }
        self.len += 1;
        self.pages[row / PAGE_ROWS].block_mut()
    }

    /// This many rows of zeros.
    pub fn zeros(width: Width, len: u32) -> Self {
        let mut rows = Self {
            len,
            ..Self::new(width)
        };
        for first in (0..len as usize).step_by(PAGE_ROWS) {
            rows.add_page(0);
            rows.pages[first / PAGE_ROWS]
                .own
                .extend(PAGE_ROWS.min(len as usize - first));
        }
        rows
    }

    #[cold]
    fn add_page(&mut self, rows: usize) {
        let mut own = Block::new(self.width);
        own.reserve(rows);
        self.pages.push(Page {
            own,
            shared: None,
            changed_at: UNSEALED,
        });
    }

    #[inline(always)]
    pub fn get(&self, row: u32) -> Row<'_> {
        self.pages[row as usize / PAGE_ROWS]
            .block()
            .row(row as usize % PAGE_ROWS)
    }

    #[inline(always)]
    pub fn words(&self, row: u32) -> &[Word] {
        let block = self.pages[row as usize / PAGE_ROWS].block();
        &block.words[row as usize % PAGE_ROWS * self.width.words..][..self.width.words]
    }

    #[inline(always)]
    pub fn get_mut(&mut self, row: u32) -> RowMut<'_> {
        self.pages[row as usize / PAGE_ROWS]
            .block_mut()
            .row_mut(row as usize % PAGE_ROWS)
    }

    /// For [`NO_ROW`] it asks for the first row, which costs less than a branch.
    #[inline(always)]
    pub fn prefetch(&self, row: u32) {
        let row = std::hint::select_unpredictable(row == NO_ROW, 0, row as usize);
        let Some(page) = self.pages.get(row / PAGE_ROWS) else {
            return;
        };
        let (block, Width { words, sums }) = (page.block(), self.width);
        let first = block.words.as_ptr().wrapping_add(row % PAGE_ROWS * words);
        prefetch(first);
        prefetch(first.wrapping_add(words - 1));
        if sums > 0 {
            prefetch(block.sums.as_ptr().wrapping_add(row % PAGE_ROWS * sums));
        }
    }

    /// One word of each of some rows.
    #[inline]
    pub fn column_mut(
        &mut self,
        rows: Range<u32>,
        column: usize,
    ) -> impl Iterator<Item = &mut Word> {
        let (start, end, width) = (rows.start as usize, rows.end as usize, self.width.words);
        let pages = &mut self.pages[start / PAGE_ROWS..end.div_ceil(PAGE_ROWS)];
        (start / PAGE_ROWS..)
            .zip(pages)
            .flat_map(move |(number, page)| {
                let [start, end] = [start, end].map(|row| row.saturating_sub(number * PAGE_ROWS));
                let words = &mut page.block_mut().words[start * width..end.min(PAGE_ROWS) * width];
                words
                    .chunks_exact_mut(width)
                    .map(move |row| &mut row[column])
            })
    }

    pub fn batches(&self) -> impl Iterator<Item = Batch<'_>> {
        self.pages.iter().map(|page| page.block().batch())
    }

    /// Dates the pages written since the last seal.
    pub fn seal(&mut self, version: u64) {
        for page in &mut self.pages {
            page.changed_at = page.changed_at.min(version);
        }
    }

    /// Each page as it is now, with the version that last changed it.
    pub fn share(&mut self) -> impl Iterator<Item = (Arc<Block>, u64)> {
        self.pages.iter_mut().map(|page| {
            let shared = page
                .shared
                .get_or_insert_with(|| Arc::new(std::mem::take(&mut page.own)));
            (Arc::clone(shared), page.changed_at)
        })
    }

    pub fn bytes(&self) -> usize {
        self.pages
            .iter()
            .map(|page| page.block().bytes() + size_of::<Page>())
            .sum()
    }
}
