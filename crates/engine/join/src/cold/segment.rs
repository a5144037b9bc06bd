//! What a cell keeps in memory of one segment: where its blocks are, and which rows are live.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use skewproof_aggregate::Count;

use super::file::SegmentFile;
use super::listing::Listing;
use super::liveness::Liveness;
use super::partition_point;
use super::record::Deadlines;
use crate::word::Word;

pub(crate) struct Segment {
    /// No other segment of the cell has ever had it.
    pub(super) serial: u64,
    pub file: Arc<dyn SegmentFile>,
    /// Where its footer is. The file ends there.
    pub(super) footer: Range<u64>,
    /// A row's id is this plus its position. It is a multiple of a page's rows.
    pub first_id: u32,
    pub rows: u32,
    /// One for each of the layout's orders.
    pub copies: Vec<SortedCopy>,
    /// The bounds of all its blocks together.
    pub bounds: Vec<[Word; 2]>,
    /// One for each of the layout's listed sets of columns.
    pub(super) listings: Vec<Listing>,
    /// What stands for it in its table's directories.
    pub(super) slot: u8,
    pub liveness: Liveness,
    /// By factor. See [`super::sides`].
    pub(super) side_bounds: Vec<Count>,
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
    /// The same for its last key. That is not stored, so in a saved segment it is learnt from the last block.
    pub(super) last_key: OnceLock<Box<[Word]>>,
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

    pub(super) fn widest_bounds(&self) -> Vec<[Word; 2]> {
        let mut widest = vec![[Word::MAX, 0]; self.bounds.len() / self.blocks().max(1)];
        for block in 0..self.blocks() {
            for (all, [least, greatest]) in widest.iter_mut().zip(self.bounds_of(block)) {
                *all = [all[0].min(*least), all[1].max(*greatest)];
            }
        }
        widest
    }

    pub(super) fn bytes_of(&self, block: usize) -> Range<u64> {
        self.offsets[block]..self.offsets[block + 1]
    }

    /// The blocks that may have rows that start with `prefix`, of keys that are `keys` words long.
    pub(super) fn blocks_with(&self, prefix: &[Word], keys: usize) -> Range<usize> {
        if (self.last_key.get()).is_some_and(|last| last[..prefix.len()] < *prefix) {
            return 0..0;
        }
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

    pub fn side_bound(&self, side: usize) -> Count {
        self.side_bounds.get(side).copied().unwrap_or(0)
    }

    pub(super) fn raise_side(&mut self, side: usize, count: Count) {
        (self.side_bounds).resize(self.side_bounds.len().max(side + 1), 0);
        self.side_bounds[side] = count.max(self.side_bounds[side]);
    }

    /// A name for a position, which no row of another segment has, even after this one is dropped.
    pub fn name_of(&self, position: u32) -> (u32, u32) {
        (self.serial as u32, position)
    }

    /// Without its file.
    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.copies.iter().map(SortedCopy::bytes).sum::<usize>()
            + size_of_val(&self.listings[..])
            + self.liveness.bytes()
            + size_of_val(&self.deadlines[..])
    }
}
