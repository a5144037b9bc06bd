//! From a key's hash to a row number, by open addressing. The keys stay in their rows.
//!
//! A slot holds 32 bits of hash and a row. Its place follows from the top of those bits, so growing
//! is one pass in order that reads no row.

use super::{STRIDE, prefetch};
use crate::word::Word;

const EMPTY: u64 = 0;

#[inline]
pub(super) fn hash(key: impl IntoIterator<Item = Word>) -> u32 {
    let mixed = key
        .into_iter()
        .fold(0x2545_f491_4f6c_dd1d, |state: u64, word| {
            let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        });
    (mixed >> 32) as u32
}

#[derive(Default)]
pub(super) struct Index {
    /// At least a quarter are empty. There are 2^k of them, or half as many again.
    slots: Vec<u64>,
    used: usize,
}

/// A search that is under way: no slot between its hash's home and `slot` has that hash.
#[derive(Clone, Copy, Default)]
pub(super) struct Search {
    pub hash: u32,
    slot: u32,
}

/// Where a search ended.
pub(super) struct Found {
    slot: usize,
    pub row: Option<u32>,
}

impl Index {
    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.slots.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Found {
        self.resume(
            Search {
                hash,
                slot: self.home(hash) as u32,
            },
            is_it,
        )
    }

    /// Goes on with a search that `warm` began. Rows may have been put since, but not reserved.
    #[inline]
    pub fn resume(&self, search: Search, is_it: impl Fn(u32) -> bool) -> Found {
        let (hash, mut slot) = (search.hash, search.slot as usize);
        while let Some(&held) = self.slots.get(slot).filter(|held| **held != EMPTY) {
            let row = held as u32 - 1;
            if (held >> 32) as u32 == hash && is_it(row) {
                return Found {
                    slot,
                    row: Some(row),
                };
            }
            slot = if slot + 1 == self.slots.len() {
                0
            } else {
                slot + 1
            };
        }
        Found { slot, row: None }
    }

    /// Puts a row where a search ended, in place of any it found. Room must have been reserved.
    #[inline]
    pub fn put(&mut self, found: &Found, hash: u32, row: u32) {
        self.used += usize::from(found.row.is_none());
        self.slots[found.slot] = u64::from(hash) << 32 | u64::from(row + 1);
    }

    /// Begins a search for each of at most a stride of hashes: prefetches their slots, then lets
    /// `touch` prefetch the rows that those name.
    #[inline]
    pub fn warm<'a>(
        &self,
        hashes: impl Iterator<Item = u32>,
        searches: &'a mut [Search; STRIDE],
        touch: impl Fn(u32),
    ) -> &'a [Search] {
        let mut len = 0;
        for (search, hash) in searches.iter_mut().zip(hashes) {
            let slot = self.home(hash);
            self.slots.get(slot).map(prefetch);
            *search = Search {
                hash,
                slot: slot as u32,
            };
            len += 1;
        }
        for search in &mut searches[..len] {
            let found = self.resume(*search, |_| true);
            search.slot = found.slot as u32;
            found.row.map(&touch);
        }
        &searches[..len]
    }

    #[inline]
    pub fn reserve(&mut self, more: usize) {
        let needed = ((self.used + more) * 4).div_ceil(3);
        if needed > self.slots.len() {
            let power = needed.next_power_of_two();
            self.grow(if needed > power / 4 * 3 {
                power
            } else {
                power / 4 * 3
            });
        }
    }

    #[cold]
    fn grow(&mut self, slots: usize) {
        let mut old = std::mem::replace(&mut self.slots, vec![EMPTY; slots]);
        // Closing the gaps first, without a branch, is faster than guessing where they are.
        let mut end = 0;
        for slot in 0..old.len() {
            old[end] = old[slot];
            end += usize::from(old[slot] != EMPTY);
        }
        for &held in &old[..end] {
            let slot = self.find((held >> 32) as u32, |_| false).slot;
            self.slots[slot] = held;
        }
    }

    pub fn bytes(&self) -> usize {
        self.slots.len() * size_of::<u64>()
    }
}
