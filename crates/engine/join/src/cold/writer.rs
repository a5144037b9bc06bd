//! Makes a segment of some hot rows, a little at a time, while the cell goes on changing.
//!
//! For each order, the rows' keys are sorted, and the rows are then packed as they are at that moment.
//! A row that is no longer quiet is left out. If the first copy already has it, it never enters.
//!
//! A file is the blocks of each copy, and then the filters.

use super::block::BlockWriter;
use super::file::Shelf;
use super::filter::FilterWriter;
use super::layout::{Layout, Role};
use super::liveness::Liveness;
use super::quiet::Quiet;
use super::record::{Deadlines, NEVER, Record};
use super::segment::{Segment, SortedCopy};
use super::sorter::Sorter;
use crate::Cell;
use crate::storage::{NO_ROW, PAGE_ROWS, STRIDE};
use crate::word::{Word, of_double};

/// This many keys are sorted in about a millisecond.
const RUN_ROWS: usize = 16 << 10;
/// The first copy takes no more rows once it is this large.
const MAX_COPY_BYTES: usize = 20 << 20;

pub(super) struct SegmentWriter {
    table: usize,
    /// The chosen rows. Once the first copy is made, the row at each position, or [`NO_ROW`].
    pub rows: Vec<u32>,
    positions: Vec<u32>,
    /// How many of `rows` the sorter has been given for this copy.
    sorted: usize,
    sorter: Sorter,
    block: BlockWriter,
    block_deadlines: Deadlines,
    block_sums: Vec<[Word; 2]>,
    copy: SortedCopy,
    copies: Vec<SortedCopy>,
    deadlines: Vec<Deadlines>,
    filters: Vec<FilterWriter>,
    bytes: Vec<u8>,
}

impl SegmentWriter {
    pub fn new(layout: &Layout, table: usize, rows: Vec<u32>) -> Self {
        let filters = layout.filters.iter().map(|_| FilterWriter::new(rows.len()));
        Self {
            table,
            filters: filters.collect(),
            rows,
            positions: Vec::new(),
            sorted: 0,
            sorter: Sorter::default(),
            block: BlockWriter::default(),
            block_deadlines: Deadlines::OF_NO_ROWS,
            block_sums: Vec::new(),
            copy: copy_from(0),
            copies: Vec::new(),
            deadlines: Vec::new(),
            bytes: Vec::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        let per_row = 2 * size_of::<u32>() + 2 * self.filters.len();
        self.rows.len() * per_row + self.sorter.bytes() + self.bytes.len()
    }

    /// Works on about `most` rows, and says how many that was. `None` once every copy is made.
    pub fn advance(&mut self, cell: &Cell, quiet: &Quiet, most: usize) -> Option<usize> {
        let layout = &*cell.tier(self.table).layout;
        let order = layout.orders.get(self.copies.len())?;
        let stored = &cell.numbered(self.table).rows;
        if self.sorted < self.rows.len() {
            let run = self.sorted..self.rows.len().min(self.sorted + RUN_ROWS);
            let mut items = Vec::with_capacity(run.len() * (order.len() + 1));
            for at in run.clone().filter(|at| self.rows[*at] != NO_ROW) {
                let (words, boxes) = (stored.words(self.rows[at]), cell.dictionary.boxes());
                items.extend(
                    order
                        .iter()
                        .map(|&column| layout.ordinal(words[column], boxes)),
                );
                items.push(at as Word);
            }
            self.sorter.add(&items, order.len() + 1);
            self.sorted = run.end;
            return Some(run.len().div_ceil(2));
        }
        let next = std::iter::from_fn(|| self.sorter.pop()).take(most.min(STRIDE));
        let (next, record) = (Vec::from_iter(next), &mut Record::default());
        (next.iter()).for_each(|&at| stored.prefetch(self.rows[at as usize]));
        for &at in &next {
            match quiet.admits(cell, self.table, self.rows[at as usize]) {
                true => self.pack(cell, at as usize, record),
                false => self.rows[at as usize] = NO_ROW,
            }
        }
        if next.is_empty() || (self.copies.is_empty() && self.bytes.len() >= MAX_COPY_BYTES) {
            self.end_block(layout);
            if self.copies.is_empty() {
                self.rows = std::mem::take(&mut self.positions);
            }
            self.copy.shrink_to_fit();
            let next = copy_from(self.bytes.len());
            self.copies.push(std::mem::replace(&mut self.copy, next));
            (self.sorted, self.sorter) = Default::default();
        }
        Some(next.len().max(1))
    }

    fn pack(&mut self, cell: &Cell, at: usize, record: &mut Record) {
        let (layout, row) = (&*cell.tier(self.table).layout, self.rows[at]);
        let deadlines = cell.record(self.table, row, record);
        if self.block.len() == 0 {
            let order = &layout.orders[self.copies.len()];
            (self.copy.fences).extend(order.iter().map(|&column| record.words[column]));
            self.block_deadlines = Deadlines::OF_NO_ROWS;
            self.block_sums = vec![[Word::MAX, 0]; layout.width.sums];
        }
        if self.copies.is_empty() {
            for (filter, (columns, _)) in self.filters.iter_mut().zip(&layout.filters) {
                filter.add(layout.hash(columns.iter().map(|&column| record.words[column])));
            }
            self.block_deadlines = self.block_deadlines.and(deadlines);
            self.positions.push(row);
        } else {
            record.words.push(at as Word);
        }
        if matches!(layout.role, Role::Root) {
            let sums = cell.numbered(self.table).rows.get(row).sums;
            for ([least, greatest], sum) in self.block_sums.iter_mut().zip(sums) {
                let word = of_double(sum.to_double());
                (*least, *greatest) = (word.min(*least), word.max(*greatest));
            }
        }
        self.block.push(record);
        // A page of a snapshot is made of whole blocks.
        let ends_page = self.copies.is_empty() && self.positions.len().is_multiple_of(PAGE_ROWS);
        if self.block.is_full() || ends_page {
            self.end_block(layout);
        }
    }

    fn end_block(&mut self, layout: &Layout) {
        let (copy, rows) = (&mut self.copy, self.block.len() as u32);
        if rows == 0 {
            return;
        }
        if matches!(layout.role, Role::Root) {
            let widen = |[low, high]: [Word; 2], word: &Word| [low.min(*word), high.max(*word)];
            let columns = self.block.columns[..layout.width.words].iter();
            (copy.bounds).extend(columns.map(|words| words.iter().fold([Word::MAX, 0], widen)));
            copy.bounds.extend(&self.block_sums);
        }
        if self.copies.is_empty() {
            self.deadlines.push(self.block_deadlines);
        }
        self.block.finish(&layout.float_columns, &mut self.bytes);
        copy.starts.push(copy.starts[copy.blocks()] + rows);
        copy.offsets.push(self.bytes.len() as u64);
    }

    /// The segment, in which no row is live yet, and the hot row for each position.
    pub fn finish(
        mut self,
        layout: &Layout,
        shelf: &dyn Shelf,
        (serial, first_id): (u64, u32),
    ) -> (Segment, Vec<u32>) {
        // If the columns that a table is joined on nearly make a key, a filter on more would add little.
        let is_needless = |set: usize| {
            let (own, mut others) = (
                &layout.filters[set].0,
                self.filters.iter().zip(&layout.filters),
            );
            others.any(|(other, (columns, is_optional))| {
                let is_within =
                    columns.len() < own.len() && columns.iter().all(|it| own.contains(it));
                is_within
                    && !is_optional
                    && other.is_crowded()
                    && !matches!(layout.role, Role::Root)
            })
        };
        let needless = Vec::from_iter((0..self.filters.len()).map(is_needless));
        let writers = self
            .filters
            .into_iter()
            .enumerate()
            .filter(|(set, _)| !needless[*set]);
        let finish = |(set, it): (usize, FilterWriter)| {
            it.finish(set, layout.filters[set].1, &mut self.bytes)
        };
        let mut filters = Vec::from_iter(writers.filter_map(finish));
        filters.sort_by_key(|filter| filter.file_bytes());
        let next_deadline = self
            .deadlines
            .iter()
            .map(Deadlines::first)
            .min()
            .unwrap_or(NEVER);
        if next_deadline == NEVER {
            self.deadlines = Vec::new();
        }
        let segment = Segment {
            serial,
            first_id,
            rows: self.rows.len() as u32,
            liveness: Liveness::new(self.rows.len() as u32),
            file_bytes: self.bytes.len(),
            file: shelf.put(self.bytes),
            copies: self.copies,
            filters,
            deadlines: self.deadlines,
            next_deadline,
        };
        (segment, self.rows)
    }
}

fn copy_from(offset: usize) -> SortedCopy {
    SortedCopy {
        offsets: vec![offset as u64],
        starts: vec![0],
        ..SortedCopy::default()
    }
}
