//! From a key's hash to a row number. The keys stay in their rows.
//!
//! A bucket is one cache line of hashes and rows, and is searched without a branch. Only a full
//! one spills into the next. A bucket's place follows from the top of the hash, so growing is one
//! pass in order that reads no row.
//!
//! Removing a key from a full bucket moves back a key that spilled past it, so there are no
//! tombstones, and searches stay as short under churn as in a new index.
//!
//! A large index is in shards of unequal sizes, which therefore grow one at a time. No insert waits
//! for the whole index to be copied, and each shard can take the memory that another has left.
//!
//! Each index hashes with a secret of its own, so keys cannot be chosen to crowd its buckets.

use skewproof_hash::Mixer;

use super::{NO_ROW, prefetch};
use crate::word::Word;

const LANES: usize = 8;
const EMPTY: u32 = 0;

/// A shard grows when it has more keys than this for each bucket.
const KEYS_A_BUCKET: usize = 6;

/// A shard halves when it has less than one key for this many buckets.
const BUCKETS_A_KEY: usize = 2;

const SHARDS: usize = 32;

/// An index starts as one shard. When that has this many buckets, it is divided into [`SHARDS`]
/// instead of growing.
const SPLIT_BUCKETS: usize = 4096;

/// One cache line of the index. Its lanes are filled in order, so it is full if the last is in use.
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

    /// The first row with this hash, or [`NO_ROW`]. It does not branch, so the processor can wait
    /// for the memory of many calls at once.
    #[inline(always)]
    pub fn guess(&self, hash: u32) -> u32 {
        let lanes = self.lanes(hash);
        let row = self.rows[lanes.trailing_zeros() as usize % LANES];
        std::hint::select_unpredictable(lanes == 0, NO_ROW, row)
    }

    /// Prefetches the next bucket, if this one may have overflowed into it.
    #[inline(always)]
    pub fn prefetch_spill(&self) {
        prefetch(std::ptr::from_ref(self).wrapping_add(self.is_full().into()));
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.hashes[LANES - 1] != EMPTY
    }

    /// Empties a lane by moving the last one in use into it. Returns what it held.
    #[inline(always)]
    fn take(&mut self, lane: usize) -> (u32, u32) {
        let last = (self.lanes(EMPTY) | 1 << LANES).trailing_zeros() as usize - 1;
        let taken = (self.hashes[lane], self.rows[lane]);
        (self.hashes[lane], self.rows[lane]) = (self.hashes[last], self.rows[last]);
        self.hashes[last] = EMPTY;
        taken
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

    #[inline(always)]
    fn remove(&mut self, hash: u32, row: u32) {
        let mut bucket = self.home(hash);
        loop {
            let held = &mut self.buckets[bucket];
            let is_row = wide::u32x8::from_array(held.rows).simd_eq(wide::u32x8::splat(row));
            let (lanes, was_full) = (held.lanes(hash) & is_row.to_bitmask(), held.is_full());
            if lanes != 0 {
                held.take(lanes.trailing_zeros() as usize % LANES);
                self.used -= 1;
                if was_full {
                    self.refill(bucket);
                }
                return;
            }
            assert!(was_full, "a row that is removed is in the index");
            bucket = self.after(bucket);
        }
    }

    /// A search now stops at `hole`, which was full. So a key that spilled past it must move into it,
    /// which may leave another hole.
    fn refill(&mut self, mut hole: usize) {
        let (mut bucket, len) = (hole, self.buckets.len());
        loop {
            bucket = self.after(bucket);
            let distance = |from: usize| bucket + if from > bucket { len } else { 0 } - from;
            let held = &self.buckets[bucket];
            let has_passed =
                |&hash: &u32| hash != EMPTY && distance(self.home(hash)) >= distance(hole);
            let (lane, was_full) = (held.hashes.iter().position(has_passed), held.is_full());
            if let Some(lane) = lane {
                let moved = self.buckets[bucket].take(lane);
                let held = &mut self.buckets[hole];
                (held.hashes[LANES - 1], held.rows[LANES - 1]) = moved;
                hole = bucket;
            }
            if !was_full {
                return;
            }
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
    mixer: Mixer,
}

impl Index {
    pub fn new() -> Self {
        Self {
            shards: vec![Shard::new(1)],
            mixer: Mixer::default(),
        }
    }

    /// A key's hash in this index, which is never [`EMPTY`].
    #[inline(always)]
    pub fn hash(&self, key: &[Word]) -> u32 {
        (self.mixer.hash_words(key) >> 32) as u32 | 1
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

    /// Takes out a row that was put in with this hash.
    #[inline(always)]
    pub fn remove(&mut self, hash: u32, row: u32) {
        let shard = self.shard(hash);
        let shard = &mut self.shards[shard];
        shard.remove(hash, row);
        if (shard.used + 1) * BUCKETS_A_KEY < shard.buckets.len() {
            shard.resize(shard.buckets.len() / 2);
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

    /// Its memory beyond the most that an index which has grown to this many keys takes.
    pub fn spare_bytes(&self, keys: usize) -> usize {
        (self.bytes()).saturating_sub(2 * keys.div_ceil(KEYS_A_BUCKET) * size_of::<Bucket>())
    }

    pub fn bytes(&self) -> usize {
        let shards = self.shards.iter();
        shards.map(|shard| size_of_val(&shard.buckets[..])).sum()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// How many buckets past its own the average key lies, once all are in `index`.
    fn mean_displacement(mut index: Index, keys: &[Word]) -> f64 {
        for (row, &key) in (0..).zip(keys) {
            index.find_or_put(index.hash(&[key]), row, |_| false);
        }
        let mut total = 0;
        for shard in &index.shards {
            let len = shard.buckets.len();
            for (at, bucket) in shard.buckets.iter().enumerate() {
                let hashes = bucket.hashes.iter().filter(|&&hash| hash != EMPTY);
                let distances = hashes.map(|&hash| (at + len - shard.home(hash)) % len);
                total += distances.sum::<usize>();
            }
        }
        total as f64 / keys.len() as f64
    }

    #[test]
    fn removing_keys_loses_no_other_and_gives_back_memory() {
        let (mut index, mut rng) = (Index::new(), StdRng::seed_from_u64(0));
        // Few distinct hashes make long runs of full buckets, which wrap around the end.
        let hash = |row: u32| (row % 97).wrapping_mul(0x9e37_79b9) | 1;
        let mut held = vec![false; 2000];
        for _ in 0..40_000 {
            let row = rng.random_range(0..held.len() as u32);
            let found = index.find_or_put(hash(row), row, |other| other == row);
            assert_eq!(found.is_some(), held[row as usize]);
            held[row as usize] ^= true;
            found.inspect(|&row| index.remove(hash(row), row));
        }
        for row in (0..2000).filter(|&row| held[row as usize]) {
            index.remove(hash(row), row);
        }
        assert!(index.bytes() <= 2 * size_of::<Bucket>());
    }

    #[test]
    fn keys_chosen_to_crowd_one_index_lie_in_another_as_random_keys_do() {
        skewproof_hash::repeat_from(0);
        let known = Index::new();
        let crowding = (0..).filter(|&key| known.hash(&[key]) >> 23 == 0);
        let chosen: Vec<Word> = crowding.take(10_000).collect();
        assert!(mean_displacement(known, &chosen) > 100.0);

        let random = StdRng::seed_from_u64(0).random_iter().take(chosen.len());
        for keys in [chosen, random.collect(), Vec::from_iter(0..10_000)] {
            for _ in 0..20 {
                assert!(mean_displacement(Index::new(), &keys) < 0.5);
            }
        }
    }
}
