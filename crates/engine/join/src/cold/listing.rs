//! A segment's *listing* for a set of key columns: the hashes of the values that its rows have there.
//!
//! A short listing lies in the footer, and is always in its table's directory. Often that is enough: a new
//! job's tasks are in no old segment. A long one costs memory for each row, so it enters the directory only
//! once blocks have been searched in vain. It is stored only if earlier segments' were needed, since it can
//! be made from the blocks.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use super::block::PackedBlock;
use super::column::PADDING;
use super::file::{end_piece, read_piece};
use super::footer::{put_table, take_table};
use super::layout::Layout;
use super::segment::Segment;
use crate::word::Word;

/// A listing is short if each of its values has at least this many rows, on average.
const ROWS_A_VALUE: usize = 4;
/// Seeking a key in a block costs about as much as entering this many rows in a directory.
const ROWS_A_SEARCH: usize = 8;
/// One that was stored will probably be needed, so it waits for this many times fewer searches.
const EAGERNESS_IF_STORED: u32 = 16;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listing {
    /// How many values there are, unless they are many and rows are never sought by just these columns.
    pub values: Option<u32>,
    pub is_short: bool,
    /// A short one's packed hashes, until the directory has them.
    packed: Vec<u8>,
    /// A long one's place in the file, if it is there.
    piece: Option<Range<u64>>,
    #[serde(skip)]
    pub is_entered: bool,
    #[serde(skip)]
    searches_in_vain: AtomicUsize,
    #[serde(skip)]
    reviews: u64,
}

/// Collects the hashes for one listing.
pub(super) struct ListingWriter {
    /// `None` once they are too many to be wanted.
    hashes: Option<Vec<u32>>,
    /// Some that have been added, each at the place that its last bits give.
    recent: Vec<Option<u32>>,
    most_if_short: usize,
    is_wanted_if_long: bool,
}

impl ListingWriter {
    pub fn new(rows: usize, is_wanted_if_long: bool) -> Self {
        Self {
            hashes: Some(Vec::new()),
            recent: vec![None; (rows / ROWS_A_VALUE).next_power_of_two().min(1 << 15)],
            most_if_short: rows / ROWS_A_VALUE,
            is_wanted_if_long,
        }
    }

    #[inline]
    pub fn add(&mut self, hash: impl FnOnce() -> u32) {
        let Some(hashes) = &mut self.hashes else {
            return;
        };
        let (hash, mask) = (hash(), self.recent.len() - 1);
        if self.recent[hash as usize & mask].replace(hash) != Some(hash) {
            hashes.push(hash);
        }
        // Some of them may be repeats.
        if hashes.len() > 2 * self.most_if_short && !self.is_wanted_if_long {
            self.hashes = None;
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.recent[..]) + self.hashes.as_deref().map_or(0, size_of_val)
    }

    /// A long listing that is wanted is appended to `file`.
    pub fn finish(self, values: Option<u32>, file: &mut Vec<u8>) -> Listing {
        let mut listing = Listing {
            values,
            ..Listing::default()
        };
        let may_be_short = values.is_none_or(|it| it as usize <= self.most_if_short);
        let Some(hashes) = self
            .hashes
            .filter(|_| may_be_short || self.is_wanted_if_long)
        else {
            return listing;
        };
        let (hashes, start) = (in_order(hashes), file.len());
        let earlier = [0].iter().chain(&hashes);
        let gaps = Vec::from_iter(hashes.iter().zip(earlier).map(|(a, b)| Word::from(a - b)));
        listing.is_short = gaps.len() <= self.most_if_short;
        if listing.is_short {
            put_table(&mut listing.packed, &gaps, gaps.len());
        } else if self.is_wanted_if_long {
            put_table(file, &gaps, gaps.len());
            end_piece(file, start);
            listing.piece = Some(start as u64..file.len() as u64);
        }
        listing
    }
}

fn in_order(mut hashes: Vec<u32>) -> Vec<u32> {
    skewproof_slice::spend(hashes.len() / 4);
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

fn unpack(mut bytes: Vec<u8>) -> Vec<u32> {
    bytes.extend([0; PADDING]);
    let mut hash = 0;
    Vec::from_iter(take_table(&mut &bytes[..]).into_iter().map(|gap| {
        hash += gap as u32;
        hash
    }))
}

impl Listing {
    /// The hashes of a short one, which can be taken only once.
    pub fn take_short(&mut self) -> Vec<u32> {
        unpack(std::mem::take(&mut self.packed))
    }

    /// Notes some searches that it might have saved. Says whether all of those have cost as much as it would.
    pub fn note_in_vain(&self, searches: usize, rows: u32) -> bool {
        let rows = rows / self.piece.as_ref().map_or(1, |_| EAGERNESS_IF_STORED);
        self.searches_in_vain.fetch_add(searches, Relaxed) + searches
            > rows as usize / ROWS_A_SEARCH
    }

    /// Withdraws it if it was not used. Even one that was may have saved no search, since a key may lie in a
    /// newer segment. So at ever longer intervals it must prove its worth again.
    pub fn review(&mut self, was_used: bool) {
        self.reviews += 1;
        if !was_used || 4_u64.pow(self.reviews.ilog(4)) * 2 == self.reviews {
            self.withdraw();
        }
    }

    pub fn withdraw(&mut self) {
        (self.is_entered, self.searches_in_vain) = Default::default();
    }
}

impl Segment {
    /// The hashes of a long listing.
    pub(super) fn read_listing(&self, layout: &Layout, set: usize) -> Vec<u32> {
        if let Some(piece) = self.listings[set].piece.clone() {
            return unpack(read_piece(&*self.file, piece));
        }
        let (copy, columns) = (&self.copies[0], &layout.listed[set]);
        let ranges = Vec::from_iter((0..copy.blocks()).map(|block| copy.bytes_of(block)));
        self.file.prefetch(&ranges);
        let mut hashes = Vec::with_capacity(self.rows as usize);
        for range in ranges {
            let block = PackedBlock::read(&*self.file, range);
            let words = block.unpack(columns.iter().copied());
            let hash = |row: usize| layout.hash(words.iter().map(|it| it[row]));
            hashes.extend((0..block.rows).map(hash));
            skewproof_slice::spend(block.rows);
        }
        in_order(hashes)
    }
}
