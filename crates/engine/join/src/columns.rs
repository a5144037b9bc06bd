//! Rows on their way to a cell, stored by column.
//!
//! Records arrive in columns and frames are written in columns, so a router never builds a row, and
//! most of its loops are vectorised. Cells store rows, so the data is transposed when it enters or
//! leaves a cell.

use std::ops::Range;

use skewproof_aggregate::ExactSum;

use crate::storage::{Batch, Block, Width};
use crate::word::Word;

/// All columns are equally long, and there is at least one column of words.
pub(crate) struct Columns {
    pub words: Vec<Vec<Word>>,
    pub sums: Vec<Vec<ExactSum>>,
}

impl Columns {
    /// With room for this many rows.
    pub fn new(width: Width, rows: usize) -> Self {
        Self {
            words: Vec::from_iter((0..width.words).map(|_| Vec::with_capacity(rows))),
            sums: Vec::from_iter((0..width.sums).map(|_| Vec::with_capacity(rows))),
        }
    }

    pub fn len(&self) -> usize {
        self.words.first().map_or(0, Vec::len)
    }

    pub fn swap(&mut self, a: usize, b: usize) {
        self.words.iter_mut().for_each(|column| column.swap(a, b));
        self.sums.iter_mut().for_each(|column| column.swap(a, b));
    }

    pub fn truncate(&mut self, rows: usize) {
        (self.words.iter_mut()).for_each(|column| column.truncate(rows));
        (self.sums.iter_mut()).for_each(|column| column.truncate(rows));
    }

    /// Drops the rows that have only zeros after their first `keys` words, and may reorder the rest.
    pub fn drop_zeros(&mut self, keys: usize) {
        let mut end = self.len();
        for row in (0..end).rev() {
            if self.words[keys..].iter().all(|column| column[row] == 0)
                && self.sums.iter().all(|column| column[row].is_zero())
            {
                end -= 1;
                self.swap(row, end);
            }
        }
        self.truncate(end);
    }

    /// Appends rows of the same width.
    pub fn extend(&mut self, batch: Batch<'_>) {
        for (at, column) in self.words.iter_mut().enumerate() {
            let rows = batch.words.chunks_exact(batch.width.words);
            column.extend(rows.map(|row| row[at]));
        }
        for (at, column) in self.sums.iter_mut().enumerate() {
            column.extend((0..batch.len()).map(|row| batch.row(row).sums[at].clone()));
        }
    }

    /// Makes `block`, which has the same width, these rows.
    pub fn copy_to(&self, rows: Range<usize>, block: &mut Block) {
        block.resize(rows.len());
        for (at, column) in self.words.iter().enumerate() {
            let pairs = block.column_mut(at).zip(&column[rows.clone()]);
            pairs.for_each(|(place, word)| *place = *word);
        }
        for (at, column) in self.sums.iter().enumerate() {
            let places = block.sums.iter_mut().skip(at).step_by(self.sums.len());
            (places.zip(&column[rows.clone()])).for_each(|(place, sum)| place.clone_from(sum));
        }
    }
}
