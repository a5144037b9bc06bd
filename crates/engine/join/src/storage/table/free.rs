//! The rows of a table that have been removed, and that new keys can take.
//!
//! The lowest goes first. Keys that arrive together then share a few pages, so few pages have to be
//! copied or saved for them. And once a table holds less than it did, its last pages drain and can
//! be given back.

use std::ops::Range;

use crate::storage::RowSet;

#[derive(Default)]
pub(super) struct FreeRows {
    rows: RowSet,
    len: usize,
    lowest: Option<u32>,
}

impl FreeRows {
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline]
    pub fn lowest(&self) -> Option<u32> {
        self.lowest
    }

    /// In the order in which they will be taken.
    pub fn iter(&self) -> impl Iterator<Item = u32> {
        std::iter::successors(self.lowest, |&row| self.rows.first_from(row + 1))
    }

    #[inline]
    pub fn take_lowest(&mut self) -> Option<u32> {
        let row = self.lowest?;
        self.rows.remove(row);
        self.len -= 1;
        self.lowest = (self.len > 0).then(|| self.rows.first_from(row)).flatten();
        Some(row)
    }

    #[inline]
    pub fn insert(&mut self, row: u32) {
        self.len += usize::from(self.rows.insert(row));
        self.lowest = Some(self.lowest.map_or(row, |lowest| lowest.min(row)));
    }

    #[inline]
    pub fn prefetch(&self, row: u32) {
        self.rows.prefetch(row);
    }

    pub fn has_all(&self, mut rows: Range<u32>) -> bool {
        rows.all(|row| self.rows.contains(row))
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes()
    }
}
