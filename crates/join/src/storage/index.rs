//! From a key's hash to a row number. The keys stay in their rows.
//!
//! A bucket is one cache line of hashes and rows, and is searched without a branch. Only a full
//! one spills into the next. A bucket's place follows from the top of the hash, so growing is one
//! pass in order that reads no row.

use super::{NO_ROW, STRIDE, prefetch};
use crate::word::Word;

const LANES: usize = 8;
const EMPTY: u32 = 0;

/// Never [`EMPTY`].
#[inline]
pub(super) fn hash(key: impl IntoIterator<Item = Word>) -> u32 {
    let mixed = key
        .into_iter()
        .fold(0x2545_f491_4f6c_dd1d, |state: u64, word| {
            let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
            product as u64 ^ (product >> 64) as u64
        });
    (mixed >> 32) as u32 | 1
}

/// Its lanes fill from the first.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    hashes: [u32; LANES],
    rows: [u32; LANES],
}

impl Bucket {
    /// A bit for each lane that has this hash.
    #[inline]
    fn lanes(&self, hash: u32) -> u32 {
        let equal = wide::u32x8::from_array(self.hashes).simd_eq(wide::u32x8::splat(hash));
        equal.to_bitmask()
    }
}

#[derive(Default)]
pub(super) struct Index {
    /// At least a quarter of the lanes are empty. There are 2^k, or half as many again.
    buckets: Vec<Bucket>,
    used: usize,
}

/// A search that [`Index::warm`] began.
#[derive(Clone, Copy, Default)]
pub(super) struct Search {
    pub hash: u32,
    /// The first row with that hash, or [`NO_ROW`].
    guess: u32,
}

/// Where a search ended.
pub(super) struct Found {
    bucket: usize,
    lane: usize,
    pub row: Option<u32>,
}

impl Search {
    /// The row, if the guess was right. It nearly always is, unless the key is absent.
    #[inline]
    pub fn hit(self, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        Some(self.guess).filter(|&row| row != NO_ROW && is_it(row))
    }
}

impl Index {
    #[inline]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Found {
        let mut bucket = self.home(hash);
        let found = |bucket, lane, row| Found { bucket, lane, row };
        while let Some(held) = self.buckets.get(bucket) {
            let mut lanes = held.lanes(hash);
            while lanes != 0 {
                let lane = lanes.trailing_zeros() as usize % LANES;
                if is_it(held.rows[lane]) {
                    return found(bucket, lane, Some(held.rows[lane]));
                }
                lanes &= lanes - 1;
            }
            if held.hashes[LANES - 1] == EMPTY {
                return found(bucket, held.lanes(EMPTY).trailing_zeros() as usize, None);
            }
            bucket = if bucket + 1 == self.buckets.len() {
                0
            } else {
                bucket + 1
            };
        }
        found(0, 0, None)
    }

    /// Ends a search, if no row has been put since it began.
    #[inline(always)]
    pub fn finish(&self, search: Search, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        match search.guess {
            NO_ROW => None,
            guess if is_it(guess) => Some(guess),
            _ => self.find(search.hash, is_it).row,
        }
    }

    /// Puts a row where a search ended, in place of any it found. Room must have been reserved.
    #[inline]
    pub fn put(&mut self, found: &Found, hash: u32, row: u32) {
        self.used += usize::from(found.row.is_none());
        let bucket = &mut self.buckets[found.bucket];
        (bucket.hashes[found.lane], bucket.rows[found.lane]) = (hash, row);
    }

    /// Begins a search for each of at most a stride of hashes: prefetches their buckets, then lets
    /// `touch` prefetch the rows that those name.
    #[inline(always)]
    pub fn warm<'a>(
        &self,
        hashes: impl Iterator<Item = u32>,
        searches: &'a mut [Search; STRIDE],
        touch: impl Fn(u32),
    ) -> &'a [Search] {
        let mut len = 0;
        for (search, hash) in searches.iter_mut().zip(hashes) {
            self.buckets.get(self.home(hash)).map(prefetch);
            search.hash = hash;
            len += 1;
        }
        for search in &mut searches[..len] {
            let guess = self.find(search.hash, |_| true).row;
            search.guess = guess.unwrap_or(NO_ROW);
            if let Some(row) = guess {
                touch(row);
            }
        }
        &searches[..len]
    }

    #[inline]
    pub fn reserve(&mut self, more: usize) {
        let needed = ((self.used + more) * 4).div_ceil(3 * LANES);
        if needed > self.buckets.len() {
            let power = needed.next_power_of_two();
            self.grow(if needed > power / 4 * 3 {
                power
            } else {
                power / 4 * 3
            });
        }
    }

    #[cold]
    fn grow(&mut self, buckets: usize) {
        let old = std::mem::replace(&mut self.buckets, vec![Bucket::default(); buckets]);
        // Counting here saves reading back a bucket that has only just been written.
        let mut filled = vec![0_u8; buckets];
        let entries = old.iter().flat_map(|old| old.hashes.iter().zip(&old.rows));
        entries
            .filter(|(hash, _)| **hash != EMPTY)
            .for_each(|(&hash, &row)| {
                let mut bucket = self.home(hash);
                while usize::from(filled[bucket]) == LANES {
                    bucket = (bucket + 1) % buckets;
                }
                let (held, lane) = (&mut self.buckets[bucket], usize::from(filled[bucket]));
                (held.hashes[lane], held.rows[lane]) = (hash, row);
                filled[bucket] += 1;
            });
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.buckets[..])
    }
}
