//! Rows stored in pages, with copy-on-write snapshots.
//!
//! A snapshot shares a page until the page is next written. Finding a row reads one small entry for
//! its page, so the entries of even a large table stay in the first-level cache. The entry of a
//! shared page is empty, and a writer first takes the page back, copying it if a snapshot still
//! holds it. A page whose memory has been given back is shared in the same way with a page of zeros.

use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use skewproof_aggregate::ExactSum;

use super::block::tally_bytes;
use super::{Batch, Block, NO_ROW, Row, RowMut, Width, prefetch};
use crate::payload::Form;
use crate::word::Word;

pub(crate) const PAGE_ROWS: usize = 4096;

/// The version of a change that no seal has followed yet.
pub(crate) const UNSEALED: u64 = u64::MAX;

/// Each vector has an entry for every page.
#[derive(Default)]
pub(crate) struct Rows {
    width: Width,
    len: u32,
    words: Vec<Vec<Word>>,
    sums: Vec<Vec<ExactSum>>,
    /// A shared page, with a version after which it has not changed.
    shared: Vec<Option<(Arc<Block>, u64)>>,
    shared_pages: usize,
    /// What the pages that have been given back share.
    zeros: Option<Arc<Block>>,
    pages_given_back: usize,
    /// The last version that changed any page.
    changed_at: u64,
    /// A bit for each row that has been written since [`Self::note_writes_anew`]. Those beyond it all have been.
    written: Vec<u64>,
}

/// Some rows, ready to be written. A loop keeps all of this in registers.
pub(crate) struct Writer<'a> {
    width: Width,
    words: &'a mut [Vec<Word>],
    sums: &'a mut [Vec<ExactSum>],
    written: &'a [u64],
}

impl Writer<'_> {
    #[inline(always)]
    pub fn get(&mut self, row: u32) -> RowMut<'_> {
        let is_noted = |bits: &u64| bits >> (row % 64) & 1 != 0;
        debug_assert!(self.written.get(row as usize / 64).is_none_or(is_noted));
        let (page, position) = split(row);
        RowMut {
            words: &mut self.words[page][span(position, self.width.words)],
            sums: match self.width.sums {
                0 => &mut [],
                sums => &mut self.sums[page][span(position, sums)],
            },
        }
    }

    /// Lets the compiler drop the code for sums from a loop over payloads that have no counters.
    #[inline(always)]
    pub fn for_form(mut self, form: Form) -> Self {
        if form.counters == 0 {
            self.width.sums = 0;
        }
        self
    }
}

/// A row's page, and its position there.
#[inline(always)]
fn split(row: u32) -> (usize, usize) {
    (row as usize / PAGE_ROWS, row as usize % PAGE_ROWS)
}

#[inline(always)]
fn span(position: usize, width: usize) -> Range<usize> {
    // A narrow width shows the compiler that this cannot overflow.
    let width = width as u32 as usize;
    position * width..position * width + width
}

impl Rows {
    pub fn new(width: Width) -> Self {
        Self {
            width,
            changed_at: UNSEALED,
            ..Self::default()
        }
    }

    pub fn len(&self) -> u32 {
        self.len
    }

    /// Appends some keys, each with zeros after it.
    #[inline(always)]
    pub fn push_keys<'k>(&mut self, mut keys: impl ExactSizeIterator<Item = &'k [Word]>) {
        let Width { words, sums } = self.width;
        while keys.len() > 0 {
            let first = split(self.len).1;
            let end = PAGE_ROWS.min(first + keys.len());
            let page = self.grow(end - first);
            self.words[page].resize(end * words, 0);
            self.sums[page].resize_with(end * sums, ExactSum::default);
            for (position, key) in (first..end).zip(&mut keys) {
                self.words[page][position * words..][..key.len()].copy_from_slice(key);
            }
        }
    }

    /// Counts more rows, and returns the page that must take them. It must have room.
    #[inline(always)]
    fn grow(&mut self, rows: usize) -> usize {
        let (page, position) = split(self.len);
        if position == 0 {
            let mut block = Block::new(self.width);
            // Only the first page grows by steps, so that a small table stays small.
            block.reserve(if page == 0 { 0 } else { PAGE_ROWS });
            self.add_page(block);
        } else if self.words[page].is_empty() {
            self.take_back(page);
        }
        self.changed_at = UNSEALED;
        self.len += rows as u32;
        page
    }

    #[cold]
    fn add_page(&mut self, block: Block) {
        self.words.push(block.words);
        self.sums.push(block.sums);
        self.shared.push(None);
    }

    #[cold]
    fn take_back(&mut self, page: usize) {
        let is_given_back = self.is_given_back(page);
        if let Some((block, _)) = self.shared[page].take() {
            let rows = PAGE_ROWS.min(self.len as usize - page * PAGE_ROWS);
            let mut block = match is_given_back {
                true => Block::new(self.width),
                false => Arc::unwrap_or_clone(block),
            };
            if page > 0 {
                block.reserve(PAGE_ROWS - block.batch().len());
            }
            if is_given_back {
                block.resize(rows);
                self.pages_given_back -= 1;
            }
            self.shared_pages -= 1;
            (self.words[page], self.sums[page]) = (block.words, block.sums);
        }
    }

    #[inline(always)]
    fn page_words(&self, page: usize) -> &[Word] {
        match &self.words[page][..] {
            [] => self.shared_words(page),
            words => words,
        }
    }

    #[cold]
    fn shared_words(&self, page: usize) -> &[Word] {
        self.page(page).words
    }

    pub fn page(&self, page: usize) -> Batch<'_> {
        let own = || Batch {
            width: self.width,
            words: &self.words[page],
            sums: &self.sums[page],
        };
        (self.shared[page].as_ref()).map_or_else(own, |(block, _)| block.batch())
    }

    #[inline(always)]
    pub fn get(&self, row: u32) -> Row<'_> {
        if self.width.sums > 0 {
            let (page, position) = split(row);
            return self.page(page).row(position);
        }
        Row {
            words: self.words(row),
            sums: &[],
        }
    }

    #[inline(always)]
    pub fn words(&self, row: u32) -> &[Word] {
        let (page, position) = split(row);
        &self.page_words(page)[span(position, self.width.words)]
    }

    /// Takes these rows' pages back from any snapshot. No other row may be written.
    #[inline(always)]
    pub fn write(&mut self, rows: impl IntoIterator<Item = u32>) -> Writer<'_> {
        if self.shared_pages > 0 || !self.written.is_empty() {
            for row in rows {
                if let Some(bits) = self.written.get_mut(row as usize / 64) {
                    *bits |= 1 << (row % 64);
                }
                let page = split(row).0;
                if self.words[page].is_empty() {
                    self.take_back(page);
                }
            }
        }
        self.changed_at = UNSEALED;
        Writer {
            width: self.width,
            words: &mut self.words,
            sums: &mut self.sums,
            written: &self.written,
        }
    }

    #[inline(always)]
    pub fn get_mut(&mut self, row: u32) -> RowMut<'_> {
        let (page, position) = split(row);
        let Writer {
            width, words, sums, ..
        } = self.write([row]);
        RowMut {
            words: &mut words[page][span(position, width.words)],
            sums: &mut sums[page][span(position, width.sums)],
        }
    }

    /// Prefetches a row. For [`NO_ROW`] it prefetches the first row, which costs less than a
    /// branch.
    #[inline(always)]
    pub fn prefetch(&self, row: u32) {
        let (page, position) = split(std::hint::select_unpredictable(row == NO_ROW, 0, row));
        if page >= self.words.len() {
            return;
        }
        let Width { words, sums } = self.width;
        let first = (self.page_words(page).as_ptr()).wrapping_add(position * words);
        prefetch(first);
        if !matches!(words, 1 | 2 | 4 | 8) {
            prefetch(first.wrapping_add(words - 1));
        }
        if sums > 0 {
            prefetch((self.page(page).sums.as_ptr()).wrapping_add(position * sums));
        }
    }

    /// Frees a page's memory. Its rows remain, and hold only zeros.
    pub fn give_back(&mut self, page: usize) {
        self.pages_given_back += usize::from(!self.is_given_back(page));
        let zeros = self.zeros.get_or_insert_with(|| page_of_zeros(self.width));
        let before = self.shared[page].replace((Arc::clone(zeros), UNSEALED));
        self.shared_pages += usize::from(before.is_none());
        (self.words[page], self.sums[page]) = Default::default();
        let written = self.written.chunks_mut(PAGE_ROWS / 64).nth(page);
        written.unwrap_or_default().fill(u64::MAX);
        self.changed_at = UNSEALED;
    }

    pub fn is_given_back(&self, page: usize) -> bool {
        let both = self.shared[page].as_ref().zip(self.zeros.as_ref());
        both.is_some_and(|((block, _), zeros)| Arc::ptr_eq(block, zeros))
    }

    /// Drops the pages that have no row below `len`.
    pub fn truncate(&mut self, len: u32) {
        let pages = (len as usize).div_ceil(PAGE_ROWS);
        if pages < self.words.len() {
            let dropped = pages..self.words.len();
            self.pages_given_back -= dropped.filter(|page| self.is_given_back(*page)).count();
            self.shared_pages -= self.shared.drain(pages..).flatten().count();
            self.words.truncate(pages);
            self.sums.truncate(pages);
            self.written.truncate(pages * PAGE_ROWS / 64);
            self.len = (pages * PAGE_ROWS) as u32;
        }
    }

    pub fn batches(&self) -> impl Iterator<Item = Batch<'_>> {
        (0..self.words.len()).map(|page| self.page(page))
    }

    /// Records that the changes made since the last seal belong to `version`.
    pub fn seal(&mut self, version: u64) {
        if self.changed_at == UNSEALED {
            self.changed_at = version;
            for (_, changed_at) in self.shared.iter_mut().flatten() {
                *changed_at = version.min(*changed_at);
            }
        }
    }

    /// Each page as it is now, with a version after which it has not changed. A page that has not
    /// been written since the last call has the same version as then.
    pub fn share(&mut self) -> impl Iterator<Item = (Arc<Block>, u64)> {
        (0..self.words.len()).map(|page| self.share_page(page).clone())
    }

    fn share_page(&mut self, page: usize) -> &(Arc<Block>, u64) {
        self.shared[page].get_or_insert_with(|| {
            self.shared_pages += 1;
            let block = Block {
                width: self.width,
                words: std::mem::take(&mut self.words[page]),
                sums: std::mem::take(&mut self.sums[page]),
            };
            (Arc::new(block), self.changed_at)
        })
    }

    /// Returns what [`Self::changed_at`] will for a page, until it is next written.
    pub fn watch(&mut self, page: usize) -> u64 {
        self.share_page(page).1
    }

    /// A version after which a page has not changed, if one is known.
    pub fn changed_at(&self, page: usize) -> Option<u64> {
        Some(self.shared[page].as_ref()?.1)
    }

    /// Forgets which rows have been written, and notes those that are from now on.
    pub fn note_writes_anew(&mut self) {
        self.written.clear();
        self.written.resize(self.len as usize / 64, 0);
        self.written.push(u64::MAX << (self.len % 64));
    }

    /// Endless bits, from a page's first row on.
    pub fn written_in(&self, page: usize) -> impl Iterator<Item = u64> {
        let noted = self.written.iter().skip(page * PAGE_ROWS / 64);
        noted.copied().chain(std::iter::repeat(u64::MAX))
    }

    pub fn width(&self) -> Width {
        self.width
    }

    pub fn row_bytes(&self) -> usize {
        self.width.words * size_of::<Word>() + self.width.sums * size_of::<ExactSum>()
    }

    /// Only the first page can have room for other than [`PAGE_ROWS`], so no other is looked at.
    pub fn bytes(&self) -> usize {
        let Some(first) = self.shared.first() else {
            return 0;
        };
        let full = PAGE_ROWS * self.row_bytes();
        let first = match first {
            _ if self.is_given_back(0) => full,
            Some((block, _)) => block.own_bytes(),
            None => {
                self.words[0].capacity() * size_of::<Word>()
                    + self.sums[0].capacity() * size_of::<ExactSum>()
            }
        };
        let with_sums = if self.width.sums > 0 { self.len } else { 0 };
        let tallies = tally_bytes(with_sums as usize, |row| self.get(row as u32).sums);
        first + (self.words.len() - 1) * full - self.pages_given_back * full + tallies
    }
}

/// A process has one for each width, however many tables use it.
fn page_of_zeros(width: Width) -> Arc<Block> {
    static PAGES: Mutex<Vec<Weak<Block>>> = Mutex::new(Vec::new());
    let mut pages = PAGES.lock().unwrap_or_else(PoisonError::into_inner);
    pages.retain(|page| page.strong_count() > 0);
    let known = (pages.iter().filter_map(Weak::upgrade)).find(|page| page.width == width);
    known.unwrap_or_else(|| {
        let mut page = Block::new(width);
        page.resize(PAGE_ROWS);
        let page = Arc::new(page);
        pages.push(Arc::downgrade(&page));
        page
    })
}
