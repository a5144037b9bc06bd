//! Says which of a table's segments may have a value of some key columns, in one lookup however many there are.
//!
//! An *entry* is 32 bits of a value's hash above the *slot* of a segment that has the value. Entries are
//! sorted by hash, and dealt into buckets by their first byte or two, which are then not stored. So each takes three
//! bytes in a large directory. Hashes are spread evenly, and a lookup starts where its hash should lie.
//! A hash that many segments have is kept apart, with one bit for each slot.

use std::ops::{BitAnd, BitOr, Not};

use skewproof_hash::Map;

use super::ones;
use crate::storage::prefetch;

/// How many slots there are. Segments share them if there are more.
pub(super) const SLOTS: usize = 256;
const ENTRY_BYTES: usize = 5;
/// From this many entries on, a byte less for each pays for 256 times the buckets.
const MANY_ENTRIES: usize = 1 << 20;
/// A hash is kept apart once it has this many entries, which take about as much memory.
const MANY_SLOTS: usize = 12;
/// A lookup corrects its guess twice in a bucket with this many entries.
const LONG_BUCKET: usize = 64;

/// A set of slots.
#[derive(Clone, Copy, Default, PartialEq, Debug)]
pub(super) struct Slots([u64; SLOTS / 64]);

impl Slots {
    #[inline]
    pub fn insert(&mut self, slot: u8) {
        self.0[usize::from(slot / 64)] |= 1 << (slot % 64);
    }

    #[inline]
    pub fn contains(self, slot: u8) -> bool {
        self.0[usize::from(slot / 64)] >> (slot % 64) & 1 != 0
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.iter().fold(0, |all, bits| all | bits) == 0
    }

    #[inline]
    pub fn len(self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..)
            .step_by(64)
            .zip(self.0)
            .flat_map(|(first, bits)| ones(bits).map(move |bit| first + bit as usize))
    }
}

impl FromIterator<u8> for Slots {
    fn from_iter<T: IntoIterator<Item = u8>>(slots: T) -> Self {
        let mut all = Self::default();
        slots.into_iter().for_each(|slot| all.insert(slot));
        all
    }
}

impl BitAnd for Slots {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & other.0[at]))
    }
}

impl BitOr for Slots {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }
}

impl Not for Slots {
    type Output = Self;

    fn not(self) -> Self {
        Self(self.0.map(|bits| !bits))
    }
}

#[derive(Default)]
pub(super) struct Directory {
    /// None, 2^8 or 2^16 of them. Entries are little-endian, so each starts with its slot.
    buckets: Vec<Box<[u8]>>,
    entries: usize,
    common: Map<u32, Slots>,
}

/// A bucket whose entries have `width` bytes.
#[derive(Clone, Copy)]
struct Bucket<'a> {
    bytes: &'a [u8],
    width: usize,
}

impl Bucket<'_> {
    #[inline]
    fn len(self) -> usize {
        match self.width {
            3 => self.bytes.len() / 3,
            _ => self.bytes.len() / 4,
        }
    }

    #[inline]
    fn get(self, at: usize) -> u32 {
        let bytes = &self.bytes[at * self.width..][..self.width];
        let last = bytes.get(3).copied().unwrap_or(0);
        u32::from_le_bytes([bytes[0], bytes[1], bytes[2], last])
    }

    #[inline]
    fn guess(self, entry: u32) -> usize {
        (entry as usize * self.len()) >> (8 * self.width)
    }

    /// The place of the first entry that is no less than this one.
    #[inline]
    fn place(self, entry: u32) -> usize {
        let mut at = self.guess(entry);
        // Repeated hashes put a first guess a hundred places out in a long bucket.
        for _ in 0..self.len().min(LONG_BUCKET) / LONG_BUCKET * 2 {
            at = (at + self.guess(entry)).saturating_sub(self.guess(self.get(at)));
            at = at.min(self.len() - 1);
        }
        while at > 0 && self.get(at - 1) >= entry {
            at -= 1;
        }
        while at < self.len() && self.get(at) < entry {
            at += 1;
        }
        at
    }

    /// The slots of an entry's hash, given the entry with slot 0 and its place.
    #[inline]
    fn slots(self, entry: u32, place: usize) -> impl Iterator<Item = u8> {
        (place..self.len()).map_while(move |at| u8::try_from(self.get(at) - entry).ok())
    }
}

impl Directory {
    #[inline]
    fn width(&self) -> usize {
        ENTRY_BYTES - 1 - usize::from(self.buckets.len() > 1 << 8)
    }

    /// The number of a hash's bucket, the bucket, and what that would store of the hash with slot 0.
    #[inline]
    fn home(&self, hash: u32) -> (usize, Bucket<'_>, u32) {
        let (entry, width) = (u64::from(hash) << 8, self.width());
        let number = (entry >> (8 * width)) as usize;
        let (bytes, rest) = (&*self.buckets[number], entry & ((1 << (8 * width)) - 1));
        (number, Bucket { bytes, width }, rest as u32)
    }

    /// The slots that have each of a few hashes. Their cache misses overlap.
    pub fn find(&self, hashes: &[u32]) -> impl Iterator<Item = Slots> {
        let is_empty = self.buckets.is_empty();
        for (_, bucket, entry) in (hashes.iter().filter(|_| !is_empty)).map(|hash| self.home(*hash))
        {
            prefetch((bucket.bytes.as_ptr()).wrapping_add(bucket.guess(entry) * bucket.width));
        }
        // Keys that come together often share their first column.
        let mut last = None;
        hashes.iter().map(move |&hash| match last {
            _ if is_empty => Slots::default(),
            Some((before, slots)) if before == hash => slots,
            _ => last.insert((hash, self.slots_of(hash))).1,
        })
    }

    #[inline]
    fn slots_of(&self, hash: u32) -> Slots {
        self.common.get(&hash).copied().unwrap_or_else(|| {
            let (_, bucket, entry) = self.home(hash);
            bucket.slots(entry, bucket.place(entry)).collect()
        })
    }

    /// Adds hashes, which must ascend and differ.
    pub fn add(&mut self, slot: u8, hashes: &[u32]) {
        if self.buckets.is_empty() {
            self.buckets = vec![Box::default(); 1 << 8];
        }
        let (shift, mut common) = (8 * (self.width() - 1), std::mem::take(&mut self.common));
        let mut ahead = hashes.chunk_by(|a, b| a >> shift == b >> shift).skip(2);
        for together in hashes.chunk_by(|a, b| a >> shift == b >> shift) {
            let later = ahead.next().map_or(&[][..], |it| self.home(it[0]).1.bytes);
            later.chunks(64).for_each(|line| prefetch(line.as_ptr()));
            let (number, old @ Bucket { bytes, width }, _) = self.home(together[0]);
            let (mut new, mut copied) =
                (Vec::with_capacity(bytes.len() + together.len() * width), 0);
            for hash in together {
                if let Some(slots) = common.get_mut(hash) {
                    slots.insert(slot);
                    continue;
                }
                let entry = self.home(*hash).2;
                let place = old.place(entry);
                new.extend_from_slice(&bytes[copied..place * width]);
                copied = place * width;
                match old.slots(entry, place).count() {
                    ..MANY_SLOTS => {
                        new.extend_from_slice(&(entry | u32::from(slot)).to_le_bytes()[..width])
                    }
                    others => {
                        common.insert(*hash, old.slots(entry, place).chain([slot]).collect());
                        copied += others * width;
                    }
                }
            }
            new.extend_from_slice(&bytes[copied..]);
            self.entries = self.entries + new.len() / width - old.len();
            self.buckets[number] = new.into();
            skewproof_slice::spend(together.len());
        }
        self.common = common;
        if self.entries >= MANY_ENTRIES && self.width() == 4 {
            self.split();
        }
    }

    fn split(&mut self) {
        let old = std::mem::replace(&mut self.buckets, vec![Box::default(); 1 << 16]);
        for (number, bytes) in old.into_iter().enumerate() {
            for together in bytes.as_chunks::<4>().0.chunk_by(|a, b| a[3] == b[3]) {
                let shorter = together.iter().flat_map(|&[a, b, c, _]| [a, b, c]);
                self.buckets[number << 8 | usize::from(together[0][3])] = shorter.collect();
            }
        }
    }

    pub fn remove(&mut self, slots: Slots) {
        let (width, mut kept) = (self.width(), Vec::new());
        for bytes in &mut self.buckets {
            let mut copied = 0;
            kept.clear();
            for at in ((0..bytes.len()).step_by(width)).filter(|at| slots.contains(bytes[*at])) {
                kept.extend_from_slice(&bytes[std::mem::replace(&mut copied, at + width)..at]);
                self.entries -= 1;
            }
            if copied > 0 {
                *bytes = [&kept, &bytes[copied..]].concat().into();
            }
            skewproof_slice::spend(bytes.len() / 64);
        }
        self.common.retain(|_, having| {
            *having = *having & !slots;
            !having.is_empty()
        });
        self.common.shrink_to_fit();
        if self.entries == 0 && self.common.is_empty() {
            self.buckets = Vec::new();
        }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.buckets[..]) + self.entries * self.width() + self.common.allocation_size()
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn a_hash_gives_just_the_slots_that_have_it_before_and_after_a_split() {
        let (mut rng, mut directory) = (StdRng::seed_from_u64(0), Directory::default());
        let mut held: Vec<(u8, Vec<u32>)> = Vec::new();
        for (slot, count) in [(255, 9), (0, 5000), (64, 9), (7, MANY_ENTRIES), (255, 9000)]
            .into_iter()
            .chain((10..30).map(|slot| (slot, 0)))
        {
            let mut hashes = Vec::from_iter((0..count).map(|_| rng.random()));
            hashes.extend([0, 1 << 16, u32::MAX]);
            hashes.sort_unstable();
            hashes.dedup();
            directory.add(slot, &hashes);
            held.push((slot, hashes));
            if [64, 28].contains(&slot) {
                directory.remove(Slots::from_iter([held.remove(0).0]));
            }
            let some = held
                .iter()
                .flat_map(|it| it.1.iter().step_by(it.1.len() / 999 + 1));
            let sought = Vec::from_iter(some.flat_map(|hash| [*hash, hash ^ 1]));
            for (hash, found) in sought.iter().zip(directory.find(&sought)) {
                let having = held.iter().filter(|it| it.1.binary_search(hash).is_ok());
                assert_eq!(found, having.map(|it| it.0).collect());
            }
        }
        assert_eq!(directory.width(), 3);
    }
}
