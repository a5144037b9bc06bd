//! Makes a segment of some hot rows, a little at a time, while the cell goes on changing.
//!
//! For each order, the rows' keys are sorted, and the rows are then packed as they are at that moment.
//! A row that is no longer quiet is left out. If the first copy already has it, it never enters.
//!
//! A file is the blocks of each copy, then the long listings, and then the footer.

use super::Tier;
use super::block::BlockWriter;
use super::file::Shelf;
use super::footer::Footer;
use super::layout::{Layout, Role};
use super::listing::ListingWriter;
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
    listings: Vec<ListingWriter>,
    /// The last key of this copy. For each copy and column of its order, how many keys first differ there.
    last_key: Vec<Word>,
    breaks: Vec<Vec<u32>>,
    bytes: Vec<u8>,
}

impl SegmentWriter {
    pub fn new(tier: &Tier, table: usize, rows: Vec<u32>) -> Self {
        let Layout {
            listed,
            orders,
            keys,
            ..
        } = &*tier.layout;
        let listing = |set| ListingWriter::new(rows.len(), tier.needs_long_listings(set));
        Self {
            table,
            listings: (0..listed.len()).map(listing).collect(),
            last_key: vec![0; *keys],
            breaks: vec![vec![0; *keys + 1]; orders.len()],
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
        let listings: usize = self.listings.iter().map(ListingWriter::bytes).sum();
        2 * size_of_val(&self.rows[..]) + listings + self.sorter.bytes() + self.bytes.len()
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
        let rows = Vec::from_iter(next.iter().map(|at| self.rows[*at as usize]));
        Quiet::prefetch(cell, self.table, rows.iter().copied());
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
            self.copy.last_key = self.last_key.clone().into_boxed_slice().into();
            let next = copy_from(self.bytes.len());
            self.copies.push(std::mem::replace(&mut self.copy, next));
            (self.sorted, self.sorter) = Default::default();
        }
        Some(next.len().max(1))
    }

    fn pack(&mut self, cell: &Cell, at: usize, record: &mut Record) {
        let (layout, row) = (&*cell.tier(self.table).layout, self.rows[at]);
        let deadlines = cell.record(self.table, row, record);
        let (order, mut differs_at) = (&layout.orders[self.copies.len()], layout.keys);
        for (at, (last, &column)) in self.last_key.iter_mut().zip(order).enumerate().rev() {
            if std::mem::replace(last, record.words[column]) != *last {
                differs_at = at;
            }
        }
        self.breaks[self.copies.len()][differs_at] += 1;
        if self.block.len() == 0 {
            (self.copy.fences).extend(order.iter().map(|&column| record.words[column]));
            self.block_deadlines = Deadlines::OF_NO_ROWS;
            self.block_sums = vec![[Word::MAX, 0]; layout.width.sums];
        }
        if self.copies.is_empty() {
            for (listing, columns) in self.listings.iter_mut().zip(&layout.listed) {
                listing.add(|| layout.hash(columns.iter().map(|&column| record.words[column])));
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
        let finish = |(listing, columns): (ListingWriter, &Vec<usize>)| {
            let values = |order: usize| self.breaks[order][..columns.len()].iter().sum();
            listing.finish(layout.order_for(columns).map(values), &mut self.bytes)
        };
        let listings = Vec::from_iter(self.listings.into_iter().zip(&layout.listed).map(finish));
        if self.deadlines.iter().all(|it| it.first() == NEVER) {
            self.deadlines = Vec::new();
        }
        self.deadlines.shrink_to_fit();
        let footer = Footer {
            copies: self.copies,
            listings,
            deadlines: self.deadlines,
        };
        let place = footer.write(layout, &mut self.bytes);
        let segment = Segment::new(shelf.put(self.bytes), (footer, place), (serial, first_id));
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
