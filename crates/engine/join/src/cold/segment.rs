//! What a cell keeps in memory of one segment: where its blocks are, and which rows are live.

use std::ops::Range;
use std::sync::Arc;

use super::file::SegmentFile;
use super::filter::Filter;
use super::liveness::Liveness;
use super::partition_point;
use super::record::Deadlines;
use crate::word::Word;

pub(crate) struct Segment {
    /// No other segment of the cell has ever had it.
    pub(super) serial: u64,
    pub(super) file: Arc<dyn SegmentFile>,
    pub(super) file_bytes: usize,
    /// A row's id is this plus its position. It is a multiple of a page's rows.
    pub first_id: u32,
    pub rows: u32,
    /// One for each of the layout's orders.
    pub copies: Vec<SortedCopy>,
    /// The most useful first.
    pub(super) filters: Vec<Filter>,
    pub liveness: Liveness,
    /// For each block of the first copy, unless no row has any.
    pub(super) deadlines: Vec<Deadlines>,
    /// No deadline is earlier.
    pub(super) next_deadline: i64,
}

/// A segment's rows in one order. All but the first copy have one more column, of positions.
#[derive(Default)]
pub(crate) struct SortedCopy {
    /// Where each block starts, and where the last ends: in the file, and in rows.
    pub(super) offsets: Vec<u64>,
    pub(super) starts: Vec<u32>,
    /// The ordinals of each block's first key, in the copy's order.
    pub(super) fences: Vec<Word>,
    /// Of the root factor only: each block's least and greatest word in each column, and then each sum's.
    pub(super) bounds: Vec<[Word; 2]>,
}

impl SortedCopy {
    pub fn blocks(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn rows_of(&self, block: usize) -> Range<u32> {
        self.starts[block]..self.starts[block + 1]
    }

    pub fn block_of(&self, row: u32) -> usize {
        self.starts.partition_point(|start| *start <= row) - 1
    }

    pub fn bounds_of(&self, block: usize) -> &[[Word; 2]] {
        let columns = self.bounds.len() / self.blocks();
        &self.bounds[block * columns..][..columns]
    }

    pub(super) fn bytes_of(&self, block: usize) -> Range<u64> {
        self.offsets[block]..self.offsets[block + 1]
    }

    /// The blocks that may have rows that start with `prefix`, of keys that are `keys` words long.
    pub(super) fn blocks_with(&self, prefix: &[Word], keys: usize) -> Range<usize> {
        let fence = |block: usize| &self.fences[block * keys..][..prefix.len()];
        let later = partition_point(0..self.blocks(), |block| fence(block) < prefix);
        let equal = (later..self.blocks()).take_while(|block| fence(*block) == prefix);
        later.saturating_sub(1)..later + equal.count()
    }

    pub(super) fn shrink_to_fit(&mut self) {
        self.offsets.shrink_to_fit();
        self.starts.shrink_to_fit();
        self.fences.shrink_to_fit();
        self.bounds.shrink_to_fit();
    }

    fn bytes(&self) -> usize {
        size_of_val(&self.offsets[..])
            + size_of_val(&self.starts[..])
            + size_of_val(&self.fences[..])
            + size_of_val(&self.bounds[..])
    }
}

impl Segment {
    pub fn ids(&self) -> Range<u32> {
        self.first_id..self.first_id + self.rows
    }

    /// A name for a position, which no row of another segment has, even after this one is dropped.
    pub fn name_of(&self, position: u32) -> (u32, u32) {
        (self.serial as u32, position)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.copies.iter().map(SortedCopy::bytes).sum::<usize>()
            + self.filters.iter().map(Filter::memory_bytes).sum::<usize>()
            + self.liveness.bytes()
            + size_of_val(&self.deadlines[..])
            + self.file.memory_bytes()
    }
}
