//! Finds frozen rows by some of their key columns, and reads blocks through the cache.
//!
//! A search first lists every block that it needs, from directories and fences alone. The disk can then
//! be asked for all of them at once.

use std::ops::Range;
use std::sync::Arc;

use super::block::PackedBlock;
use super::directory::Slots;
use super::file::piece_at_hand;
use super::layout::Layout;
use super::segment::Segment;
use super::{Cold, Tier};
use crate::word::Word;

/// Reading a block counts as this many units of work.
const UNITS_A_READ: usize = 128;
/// And costs about as much as seeking this many keys in it.
const SEARCHES_A_READ: usize = 32;
/// The disk is asked for at most this many blocks ahead.
const BLOCKS_AHEAD: usize = 256;

/// A block of one of a table's segments.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub segment: usize,
    pub order: usize,
    pub block: usize,
}

/// Some values of the same key columns, which must start one of the table's orders.
#[derive(Clone, Copy)]
pub(crate) struct Sought<'a> {
    /// In ascending order.
    pub columns: &'a [usize],
    /// Those of each key, one key after another.
    pub ordinals: &'a [Word],
    pub len: usize,
}

/// The rows of a block that match one key. They need not be live.
pub(crate) struct Match<'a> {
    pub key: usize,
    pub address: Address,
    pub block: &'a Arc<PackedBlock>,
    pub rows: Range<usize>,
}

impl Sought<'_> {
    /// Where each of some columns is in a key, if all are there.
    pub(super) fn places(&self, columns: &[usize]) -> Option<Vec<usize>> {
        Option::from_iter(columns.iter().map(|it| self.columns.binary_search(it).ok()))
    }

    pub(super) fn words(&self, key: usize, places: &[usize]) -> impl Iterator<Item = Word> {
        (places.iter()).map(move |at| self.ordinals[key * self.columns.len() + at])
    }

    /// The order to search, and where its first columns are in a key.
    pub(super) fn order(&self, layout: &Layout) -> (usize, Vec<usize>) {
        let places = |order: usize| self.places(&layout.orders[order][..self.columns.len()]);
        let both = (layout.order_for(self.columns)).and_then(|it| Some((it, places(it)?)));
        both.expect("rows are sought only by columns that start an order")
    }
}

impl Tier {
    /// Each block that may have rows for a key, with that key, in order.
    pub fn blocks_for(&self, sought: Sought<'_>) -> Vec<(Address, usize)> {
        self.blocks_in(sought, &self.slots_for(sought))
    }

    /// The same, but it may leave out the segments that fail a test.
    pub fn blocks_within(
        &self,
        sought: Sought<'_>,
        mut test: impl FnMut(usize) -> bool,
    ) -> Vec<(Address, usize)> {
        let mut keys = self.slots_for(sought);
        let all = keys.iter().fold(Slots::default(), |all, it| all | it.1);
        let passing = self.segments_in(all).filter(|at| test(*at));
        let passing = Slots::from_iter(passing.map(|at| self.segments[at].slot));
        keys.iter_mut().for_each(|it| it.1 = it.1 & passing);
        self.blocks_in(sought, &keys)
    }

    /// The segments that may have each key, one key after another.
    pub fn segments_for(&self, sought: Sought<'_>) -> impl Iterator<Item = usize> {
        (self.slots_for(sought).into_iter()).flat_map(|(_, slots)| self.segments_in(slots))
    }

    /// [`Self::blocks_for`] only some keys, each with the slots to look in.
    pub(super) fn blocks_in(
        &self,
        sought: Sought<'_>,
        keys: &[(usize, Slots)],
    ) -> Vec<(Address, usize)> {
        let (order, places) = sought.order(&self.layout);
        let (mut blocks, mut prefix) = (Vec::new(), Vec::new());
        for &(key, slots) in keys {
            prefix.clear();
            prefix.extend(sought.words(key, &places));
            for segment in self.segments_in(slots) {
                let found =
                    self.segments[segment].copies[order].blocks_with(&prefix, self.layout.keys);
                blocks.extend(found.map(|block| {
                    (
                        Address {
                            segment,
                            order,
                            block,
                        },
                        key,
                    )
                }));
            }
        }
        blocks.sort_unstable();
        blocks
    }

    /// The position in its segment of a row of a block.
    #[inline]
    pub fn position(&self, address: Address, block: &PackedBlock, row: usize) -> u32 {
        match address.order {
            0 => self.segments[address.segment].copies[0].starts[address.block] + row as u32,
            _ => block.word(row, self.layout.due_column() + 1) as u32,
        }
    }

    /// The segment that has this id, and the id's position there.
    pub fn locate(&self, id: u32) -> Option<(usize, u32)> {
        let segment = (self.segments.partition_point(|it| it.first_id <= id)).checked_sub(1)?;
        let ids = self.segments[segment].ids();
        ids.contains(&id).then(|| (segment, id - ids.start))
    }

    fn cache_key(&self, address: Address) -> (u64, u32, u32) {
        let serial = self.segments[address.segment].serial;
        (serial, address.order as u32, address.block as u32)
    }
}

impl Cold {
    /// Reads some of the [blocks for](Tier::blocks_for) a search, and shows `visit` what matches.
    pub fn search(
        &self,
        tier: &Tier,
        sought: Sought<'_>,
        blocks: &[(Address, usize)],
        mut visit: impl FnMut(Match<'_>),
    ) {
        let (order, places) = sought.order(&tier.layout);
        let columns = &tier.layout.orders[order][..places.len()];
        for blocks in blocks.chunks(BLOCKS_AHEAD) {
            self.prefetch(tier, blocks.iter().map(|(address, _)| *address));
            for keys in blocks.chunk_by(|a, b| a.0 == b.0) {
                let address = keys[0].0;
                let cached = self.blocks.get(tier.cache_key(address));
                let (was_read, mut in_vain) = (cached.is_none(), 0);
                let block = &cached.unwrap_or_else(|| self.block(tier, address));
                for &(_, key) in keys {
                    let rows =
                        block.rows_with(columns.iter().copied().zip(sought.words(key, &places)));
                    in_vain += usize::from(rows.is_empty());
                    visit(Match {
                        key,
                        address,
                        block,
                        rows,
                    });
                }
                in_vain += SEARCHES_A_READ * usize::from(was_read && in_vain == keys.len());
                if in_vain > 0 {
                    tier.note_in_vain(address.segment, sought, in_vain);
                }
            }
        }
    }

    /// Asks the disk for those of these blocks that are not in the cache, if there are several.
    pub fn prefetch(&self, tier: &Tier, addresses: impl Iterator<Item = Address>) {
        let mut absent = Vec::from_iter(addresses);
        absent.sort_unstable();
        absent.dedup();
        absent.retain(|address| self.blocks.get(tier.cache_key(*address)).is_none());
        for together in
            (absent.chunk_by(|a, b| a.segment == b.segment)).filter(|_| absent.len() > 1)
        {
            let Segment { copies, file, .. } = &tier.segments[together[0].segment];
            let ranges = together
                .iter()
                .map(|it| copies[it.order].bytes_of(it.block));
            file.prefetch(&Vec::from_iter(ranges));
        }
    }

    /// Puts a block in the cache, unless that would mean waiting. Its bytes are then on their way.
    pub fn load_at_once(&self, tier: &Tier, address: Address) -> bool {
        let load = || {
            let Segment { copies, file, .. } = &tier.segments[address.segment];
            let piece = piece_at_hand(&**file, copies[address.order].bytes_of(address.block))?;
            let block = Arc::new(PackedBlock::of_piece(piece));
            (self.blocks).insert(tier.cache_key(address), Arc::clone(&block), block.bytes());
            Some(block)
        };
        let cached = self.blocks.get(tier.cache_key(address));
        cached.or_else(load).is_some()
    }

    pub fn block(&self, tier: &Tier, address: Address) -> Arc<PackedBlock> {
        self.blocks.get(tier.cache_key(address)).unwrap_or_else(|| {
            skewproof_slice::spend(UNITS_A_READ);
            let Segment { copies, file, .. } = &tier.segments[address.segment];
            let range = copies[address.order].bytes_of(address.block);
            let block = Arc::new(PackedBlock::read(&**file, range));
            (self.blocks).insert(tier.cache_key(address), Arc::clone(&block), block.bytes());
            block
        })
    }
}
