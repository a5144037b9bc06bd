//! The last piece of a segment's file, from which the segment can be opened by any cell of its view.
//!
//! ```text
//! header   postcard: the encoding's number, a `Description`, and the listings
//! copies   for each, its blocks' offsets, first rows, fences and bounds, as four tables
//! last     a table of the first copy's deadlines
//! ```
//!
//! A *table* is its numbers of rows and columns, and then each column, packed as in a block.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::column::{Column, PADDING};
use super::file::{SegmentFile, end_piece, read_piece};
use super::layout::Layout;
use super::listing::Listing;
use super::liveness::Liveness;
use super::record::{Deadlines, NEVER};
use super::segment::{Segment, SortedCopy};
use super::{put, take};
use crate::word::{SIGN, Word, of_int};
use crate::{Malformed, saved};

/// The encoding of a segment's blocks, records, listings and footer. That includes the words of values.
pub(super) const ENCODING: u8 = 2;

/// What a segment's records hold, and how they are sorted and listed.
#[derive(PartialEq, Serialize, Deserialize)]
struct Description {
    relations: Vec<StoredRelation>,
    orders: Vec<Vec<usize>>,
    listed: Vec<Vec<usize>>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct StoredRelation {
    number: usize,
    columns: Vec<saved::Column>,
    /// Its payload's and its ledger's words in a record.
    words: Range<usize>,
}

/// All that is known of a segment without reading its blocks.
pub(super) struct Footer {
    pub copies: Vec<SortedCopy>,
    pub listings: Vec<Listing>,
    pub deadlines: Vec<Deadlines>,
}

impl Description {
    fn of(layout: &Layout) -> Self {
        let relations = layout.relations.iter().map(|(number, it)| StoredRelation {
            number: *number,
            columns: saved::Column::all_of(it),
            words: it.place.words..(it.place + it.stored_width()).words,
        });
        Self {
            relations: relations.collect(),
            orders: layout.orders.clone(),
            listed: layout.listed.clone(),
        }
    }
}

impl Footer {
    /// Appends it to a file, and returns its place there.
    pub fn write(&self, layout: &Layout, out: &mut Vec<u8>) -> Range<u64> {
        let start = out.len();
        put(out, &(ENCODING, Description::of(layout), &self.listings));
        for copy in &self.copies {
            let starts = Vec::from_iter(copy.starts.iter().copied().map(Word::from));
            put_table(out, &copy.offsets, starts.len());
            put_table(out, &starts, starts.len());
            put_table(out, &copy.fences, copy.blocks());
            put_table(out, copy.bounds.as_flattened(), copy.blocks());
        }
        let deadlines = self.deadlines.iter().flat_map(|it| [it.due, it.gone]);
        let deadlines = Vec::from_iter(deadlines.map(of_int));
        put_table(out, &deadlines, self.deadlines.len());
        end_piece(out, start);
        start as u64..out.len() as u64
    }

    fn read(layout: &Layout, mut bytes: Vec<u8>) -> Result<Self, Malformed> {
        bytes.extend([0; PADDING]);
        let rest = &mut &bytes[..];
        if take::<u8>(rest) != ENCODING {
            return Err(Malformed("a segment has the encoding of another build"));
        }
        if take::<Description>(rest) != Description::of(layout) {
            return Err(Malformed("a segment has other columns than its view"));
        }
        let listings = take(rest);
        let copies = layout.orders.iter().map(|_| SortedCopy {
            offsets: take_table(rest),
            starts: Vec::from_iter(take_table(rest).iter().map(|it| *it as u32)),
            fences: take_table(rest),
            bounds: take_table(rest).as_chunks().0.to_vec(),
            last_key: Default::default(),
        });
        let (copies, deadlines) = (copies.collect(), take_table(rest));
        let deadlines = deadlines.as_chunks().0.iter().map(|words: &[Word; 2]| {
            let [due, gone] = words.map(|word| (word ^ SIGN).cast_signed());
            Deadlines { due, gone }
        });
        Ok(Self {
            copies,
            listings,
            deadlines: deadlines.collect(),
        })
    }
}

impl Segment {
    /// Opens a file with one read, which may pause. No row is live yet.
    pub(super) fn open(
        layout: &Layout,
        file: Arc<dyn SegmentFile>,
        footer: Range<u64>,
        (serial, first_id): (u64, u32),
    ) -> Result<Self, Malformed> {
        let read = Footer::read(layout, read_piece(&*file, footer.clone()))?;
        Ok(Self::new(file, (read, footer), (serial, first_id)))
    }

    /// The same for a file whose footer is at hand.
    pub(super) fn new(
        file: Arc<dyn SegmentFile>,
        (read, footer): (Footer, Range<u64>),
        (serial, first_id): (u64, u32),
    ) -> Self {
        let rows = read.copies[0].starts[read.copies[0].blocks()];
        let deadlines = read.deadlines.iter().map(Deadlines::first);
        Self {
            serial,
            first_id,
            rows,
            liveness: Liveness::new(rows),
            file,
            footer,
            next_deadline: deadlines.min().unwrap_or(NEVER),
            bounds: read.copies[0].widest_bounds(),
            copies: read.copies,
            listings: read.listings,
            slot: 0,
            side_bounds: Vec::new(),
            deadlines: read.deadlines,
        }
    }
}

/// `words` has one row after another.
pub(super) fn put_table(out: &mut Vec<u8>, words: &[Word], rows: usize) {
    let columns = words.len() / rows.max(1);
    put(out, &(rows, columns));
    for column in 0..columns {
        let words = words[column..].iter().step_by(columns).copied();
        Column::write(&Vec::from_iter(words), false, out);
    }
}

pub(super) fn take_table(bytes: &mut &[u8]) -> Vec<Word> {
    let ((rows, columns), mut end): ((usize, usize), _) = (take(bytes), 0);
    let columns = Vec::from_iter((0..columns).map(|_| Column::open(bytes, &mut end, rows)));
    let mut words = Vec::with_capacity(rows * columns.len());
    (0..rows).for_each(|row| words.extend(columns.iter().map(|it| it.get(bytes, row))));
    *bytes = &bytes[end..];
    words
}
