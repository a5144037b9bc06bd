//! Rows of a fixed width that lie side by side: words, with exact sums apart from them.

use std::ops::Add;

use skewproof_aggregate::ExactSum;

use crate::word::Word;

/// The size of a row, or a place in one. A whole row has at least one word.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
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
    /// Its start, up to a place.
    #[inline(always)]
    pub fn first(self, width: Width) -> Self {
        Self {
            words: &self.words[..width.words],
            sums: &self.sums[..width.sums],
        }
    }

    /// Whether all its words and sums are zero.
    #[inline]
    pub fn is_zero(self) -> bool {
        self.words.iter().fold(0, |any, word| any | word) == 0
            && self.sums.iter().all(ExactSum::is_zero)
    }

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
    pub fn reborrow(&mut self) -> RowMut<'_> {
        RowMut {
            words: self.words,
            sums: self.sums,
        }
    }

    #[inline(always)]
    pub fn as_row(&self) -> Row<'_> {
        Row {
            words: self.words,
            sums: self.sums,
        }
    }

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
    pub sums: &'a [ExactSum],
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

    /// Where a payload of this width starts, in rows that end with it.
    #[inline(always)]
    pub fn place_of(&self, payload: Width) -> Width {
        Width::of_words(self.width.words - payload.words)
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
    pub width: Width,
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
        self.resize(rows);
    }

    /// Drops rows from the end, or adds rows of zeros.
    pub fn resize(&mut self, rows: usize) {
        self.words.resize(rows * self.width.words, 0);
        (self.sums).resize_with(rows * self.width.sums, ExactSum::default);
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

    /// A row and the one after it.
    #[inline]
    pub fn pair_mut(&mut self, row: usize) -> (RowMut<'_>, RowMut<'_>) {
        let width = self.width;
        let (words, next_words) = self.words[row * width.words..].split_at_mut(width.words);
        let (sums, next_sums) = self.sums[row * width.sums..].split_at_mut(width.sums);
        let next = RowMut {
            words: &mut next_words[..width.words],
            sums: &mut next_sums[..width.sums],
        };
        (RowMut { words, sums }, next)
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
        let width = self.width.sums;
        let rows = self.sums.len().checked_div(width).unwrap_or(0);
        self.own_bytes() + tally_bytes(rows, |row| &self.sums[row * width..][..width])
    }

    /// The same without what its sums have allocated.
    pub fn own_bytes(&self) -> usize {
        self.words.capacity() * size_of::<Word>() + self.sums.capacity() * size_of::<ExactSum>()
    }
}

/// About the memory that the tallies among the sums of so many `rows` have allocated. It is judged from
/// an even sample, since sizes are asked for at every version.
pub(super) fn tally_bytes<'a>(rows: usize, sums_of: impl Fn(usize) -> &'a [ExactSum]) -> usize {
    const SAMPLED_ROWS: usize = 32;
    let sample = (0..rows).step_by(rows / SAMPLED_ROWS + 1);
    let (sampled, sums) = (sample.len().max(1), sample.flat_map(sums_of));
    sums.map(ExactSum::tally_bytes).sum::<usize>() * rows / sampled
}
