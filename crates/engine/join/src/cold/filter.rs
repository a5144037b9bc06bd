//! Bloom filters on some key columns of a segment, which save reading a block for a key that is not there.
//!
//! A filter on whole keys takes two bytes a row, which is too much to hold for every segment. Often
//! one column is enough: a new job's tasks are in no old segment. So each filter lies in the segment's
//! file, is held in memory only while it turns keys away, and is read again once blocks are searched in vain.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use super::file::{SegmentFile, end_piece, read_piece};

/// A key sets one bit in each lane of one bucket, as in Parquet's split-block filter.
type Bucket = [u32; 8];
const SALTS: Bucket = [
    0x47b6_137b,
    0x4497_4d91,
    0x8824_ad5b,
    0xa2b7_289d,
    0x7054_95c7,
    0x2df1_424b,
    0x9efc_4947,
    0x5c6b_fb31,
];
/// About one absent key in 800 then passes.
const KEYS_A_BUCKET: usize = 16;
/// That many keys set about this many of a bucket's bits.
const ONES_A_BUCKET: usize = 101;
/// Seeking a key in a block costs about as much as reading this much more of a filter.
const BYTES_A_SEARCH: u64 = 256;

fn place(buckets: &[Bucket], hash: u64) -> usize {
    (((hash >> 32) * buckets.len() as u64) >> 32) as usize
}

/// A key's hash, with the bits that it sets. They are the same in every filter, so are worked out once.
#[derive(Clone, Copy)]
pub(super) struct Probe(u64, Bucket);

impl Probe {
    #[inline]
    pub fn new(hash: u64) -> Self {
        Self(
            hash,
            SALTS.map(|salt| 1 << ((hash as u32).wrapping_mul(salt) >> 27)),
        )
    }
}

fn ones(buckets: &[Bucket]) -> usize {
    buckets
        .as_flattened()
        .iter()
        .map(|it| it.count_ones() as usize)
        .sum()
}

pub(super) struct FilterWriter(Vec<Bucket>);

impl FilterWriter {
    pub fn new(most_keys: usize) -> Self {
        // The length can be halved until at most sixteen buckets are left.
        let needed = most_keys.div_ceil(KEYS_A_BUCKET).max(1);
        let unit = (needed.next_power_of_two() / 16).max(1);
        Self(vec![Bucket::default(); needed.next_multiple_of(unit)])
    }

    #[inline]
    pub fn add(&mut self, hash: u64) {
        let at = place(&self.0, hash);
        (self.0[at].iter_mut().zip(Probe::new(hash).1)).for_each(|(bits, bit)| *bits |= bit);
    }

    /// Whether most rows have keys of their own.
    pub fn is_crowded(&self) -> bool {
        ones(&self.0) * 2 > self.0.len() * ONES_A_BUCKET
    }

    /// Shrinks it to suit its distinct keys, and appends it to `out`. One that `is_optional` is kept
    /// only if that makes it much smaller.
    pub fn finish(self, set: usize, is_optional: bool, out: &mut Vec<u8>) -> Option<Filter> {
        let (full, mut buckets) = (self.0.len(), self.0);
        while let (pairs, []) = buckets.as_chunks::<2>() {
            let merged = |[a, b]: &[Bucket; 2]| std::array::from_fn(|lane| a[lane] | b[lane]);
            let half: Vec<Bucket> = pairs.iter().map(merged).collect();
            if ones(&half) > half.len() * ONES_A_BUCKET {
                break;
            }
            buckets = half;
        }
        if is_optional && buckets.len() * 4 > full {
            return None;
        }
        let start = out.len();
        out.extend(
            buckets
                .as_flattened()
                .iter()
                .flat_map(|it| it.to_le_bytes()),
        );
        end_piece(out, start);
        Some(Filter {
            set,
            range: start as u64..out.len() as u64,
            buckets: OnceLock::from(buckets),
            rejected: AtomicUsize::new(0),
            searches_in_vain: AtomicUsize::new(0),
        })
    }
}

pub(super) struct Filter {
    /// Which of the layout's sets of columns it is on.
    pub set: usize,
    range: Range<u64>,
    buckets: OnceLock<Vec<Bucket>>,
    /// Both since the last review.
    pub rejected: AtomicUsize,
    searches_in_vain: AtomicUsize,
}

impl Filter {
    pub fn file_bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    pub fn memory_bytes(&self) -> usize {
        self.buckets.get().map_or(0, |all| size_of_val(&all[..]))
    }

    /// Drops those of some `keys`, which are indexes into `probes`, that the segment surely lacks.
    pub fn narrow(&self, probes: &[Probe], keys: &mut Vec<usize>) {
        let Some(buckets) = self.buckets.get() else {
            return;
        };
        // Without a branch, the cache misses of many keys overlap.
        let (before, mut kept, all) = (keys.len(), 0, &mut keys[..]);
        for at in 0..before {
            let Probe(hash, bits) = probes[all[at]];
            let [bits, held] = [bits, buckets[place(buckets, hash)]].map(wide::u32x8::from_array);
            all[kept] = all[at];
            kept += usize::from((bits & held).simd_eq(bits).to_bitmask() == 0xff);
        }
        keys.truncate(kept);
        (self.rejected).store(self.rejected.load(Relaxed) + before - keys.len(), Relaxed);
    }

    /// Notes some searches that it might have saved, and loads it once those have cost as much as that does.
    pub fn note_in_vain(&self, searches: usize, file: &dyn SegmentFile) {
        if (self.searches_in_vain.fetch_add(searches, Relaxed) + searches) as u64
            > self.file_bytes() / BYTES_A_SEARCH
        {
            let bytes = read_piece(file, self.range.clone());
            let buckets = bytes.as_chunks().0.as_chunks().0.iter();
            let buckets = buckets.map(|lanes: &[[u8; 4]; 8]| lanes.map(u32::from_le_bytes));
            _ = self.buckets.set(buckets.collect());
        }
    }

    /// Frees its memory, unless it has turned away a key for each bucket since the last review.
    pub fn review(&mut self) {
        let rejected = std::mem::take(self.rejected.get_mut());
        if self.buckets.get().is_some_and(|all| rejected < all.len()) {
            self.buckets.take();
        }
        *self.searches_in_vain.get_mut() = 0;
    }
}
