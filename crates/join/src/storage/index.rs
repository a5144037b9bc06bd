//! From a key's hash to a row number. The keys stay in their rows.
//!
//! A bucket is one cache line of hashes and rows, and is searched without a branch. Only a full
//! one spills into the next. A bucket's place follows from the top of the hash, so growing is one
//! pass in order that reads no row.
//!
//! A large index is in shards of unequal sizes, which therefore grow one at a time. No insert waits
//! for the whole index to be copied, and each shard can take the memory that another has left.

use super::{NO_ROW, prefetch};
use crate::word::Word;

const LANES: usize = 8;
const EMPTY: u32 = 0;

/// A shard grows when it has more keys than this for each bucket.
const KEYS_A_BUCKET: usize = 6;

const SHARDS: usize = 32;

/// A lone shard of this many buckets is split instead of grown.
const SPLIT_BUCKETS: usize = 4096;

/// Never [`EMPTY`].
#[inline(always)]
pub(super) fn hash(key: &[Word]) -> u32 {
    let mixed = key.iter().fold(0x2545_f491_4f6c_dd1d, |state: u64, word| {
        let product = u128::from(state ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    });
    (mixed >> 32) as u32 | 1
}

/// Its lanes fill from the first.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Bucket {
    hashes: [u32; LANES],
    rows: [u32; LANES],
}

impl Bucket {
    /// A bit for each lane that has this hash.
    #[inline(always)]
    fn lanes(&self, hash: u32) -> u32 {
        let equal = wide::u32x8::from_array(self.hashes).simd_eq(wide::u32x8::splat(hash));
        equal.to_bitmask()
    }

    /// The first row with this hash, or [`NO_ROW`]. It does not branch, so many of these can wait
    /// at once.
    #[inline(always)]
    pub fn guess(&self, hash: u32) -> u32 {
        let lanes = self.lanes(hash);
        let row = self.rows[lanes.trailing_zeros() as usize % LANES];
        std::hint::select_unpredictable(lanes == 0, NO_ROW, row)
    }

    /// Asks for the next bucket, if this one may have spilled into it.
    #[inline(always)]
    pub fn prefetch_spill(&self) {
        prefetch(std::ptr::from_ref(self).wrapping_add(self.is_full().into()));
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.hashes[LANES - 1] != EMPTY
    }
}

struct Shard {
    /// At least one, and never all full.
    buckets: Box<[Bucket]>,
    used: usize,
}

impl Shard {
    fn new(buckets: usize) -> Self {
        Self {
            buckets: vec![Bucket::default(); buckets].into(),
            used: 0,
        }
    }

    #[inline(always)]
    fn home(&self, hash: u32) -> usize {
        ((u64::from(hash) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline(always)]
    fn after(&self, bucket: usize) -> usize {
        if bucket + 1 == self.buckets.len() {
            0
        } else {
            bucket + 1
        }
    }

    /// The row, or else the bucket that would take it.
    #[inline(always)]
    fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let mut bucket = self.home(hash);
        loop {
            let held = &self.buckets[bucket];
            let mut lanes = held.lanes(hash);
            while lanes != 0 {
                let row = held.rows[lanes.trailing_zeros() as usize % LANES];
                if is_it(row) {
                    return Ok(row);
                }
                lanes &= lanes - 1;
            }
            if !held.is_full() {
                return Err(bucket);
            }
            bucket = self.after(bucket);
        }
    }

    fn entries(&self) -> impl Iterator<Item = (u32, u32)> {
        let lanes = (self.buckets.iter()).flat_map(|held| held.hashes.iter().zip(&held.rows));
        lanes.filter_map(|(&hash, &row)| (hash != EMPTY).then_some((hash, row)))
    }

    fn resize(&mut self, buckets: usize) {
        let mut new = Self {
            used: self.used,
            ..Self::new(buckets)
        };
        // Counting here saves reading back a bucket that has only just been written.
        let mut filled = vec![0_u8; buckets];
        self.entries().for_each(|(hash, row)| {
            let mut bucket = new.home(hash);
            while usize::from(filled[bucket]) == LANES {
                bucket = new.after(bucket);
            }
            let (held, lane) = (&mut new.buckets[bucket], usize::from(filled[bucket]));
            (held.hashes[lane], held.rows[lane]) = (hash, row);
            filled[bucket] += 1;
        });
        *self = new;
    }
}

pub(super) struct Index {
    /// One, or [`SHARDS`].
    shards: Vec<Shard>,
}

impl Index {
    pub fn new() -> Self {
        Self {
            shards: vec![Shard::new(1)],
        }
    }

    #[inline(always)]
    fn shard(&self, hash: u32) -> usize {
        (hash >> 1) as usize & (self.shards.len() - 1)
    }

    /// Where a search for this hash starts.
    #[inline(always)]
    pub fn home(&self, hash: u32) -> &Bucket {
        let shard = &self.shards[self.shard(hash)];
        &shard.buckets[shard.home(hash)]
    }

    #[inline(always)]
    pub fn find(&self, hash: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        self.shards[self.shard(hash)].find(hash, is_it).ok()
    }

    /// The row that `is_it`. If there is none, `new` is put in.
    #[inline(always)]
    pub fn find_or_put(&mut self, hash: u32, new: u32, is_it: impl Fn(u32) -> bool) -> Option<u32> {
        let shard = self.shard(hash);
        let found = self.shards[shard].find(hash, is_it);
        (found.map_err(|bucket| self.put(shard, bucket, hash, new))).ok()
    }

    #[inline(always)]
    fn put(&mut self, number: usize, bucket: usize, hash: u32, row: u32) {
        let shard = &mut self.shards[number];
        let held = &mut shard.buckets[bucket];
        let lane = held.lanes(EMPTY).trailing_zeros() as usize % LANES;
        (held.hashes[lane], held.rows[lane]) = (hash, row);
        shard.used += 1;
        if shard.used > shard.buckets.len() * KEYS_A_BUCKET {
            self.grow(number);
        }
    }

    /// Makes room in a small index for this many more keys.
    pub fn reserve(&mut self, more: usize) {
        if let [shard] = &mut self.shards[..] {
            let needed = (shard.used + more).div_ceil(KEYS_A_BUCKET);
            if needed > shard.buckets.len() {
                shard.resize(needed);
            }
        }
    }

    #[cold]
    #[inline(never)]
    fn grow(&mut self, shard: usize) {
        let buckets = self.shards[shard].buckets.len();
        if self.shards.len() == SHARDS {
            return self.shards[shard].resize(buckets * 2);
        } else if buckets < SPLIT_BUCKETS {
            return self.shards[shard].resize(buckets + buckets.div_ceil(2));
        }
        let size = |shard: usize| buckets * (SHARDS + 1 + shard) / SHARDS / SHARDS;
        let shards = (0..SHARDS).map(size).map(Shard::new).collect();
        let whole = std::mem::replace(&mut self.shards, shards);
        for (hash, row) in whole[0].entries() {
            self.find_or_put(hash, row, |_| false);
        }
    }

    pub fn bytes(&self) -> usize {
        let shards = self.shards.iter();
        shards.map(|shard| size_of_val(&shard.buckets[..])).sum()
    }
}
