//! Choosing which part of a view to compare, without knowing how large the view is.
//!
//! A view's first key is scattered over all 64 bits, so any interval of it is a fair sample. The
//! walk starts at a random key and reads adjoining intervals, wrapping round at the end, until it
//! has more rows than were asked for or has covered every key.

use std::ops::RangeInclusive;

const KEYS: u128 = 1 << 64;
/// Narrow enough for a view of a billion rows.
const FIRST_WIDTH: u128 = KEYS / 4096;
/// How many times wider than all before it an interval may be.
const GROWTH: u128 = 7;
const ROWS_PER_READ: RangeInclusive<usize> = 1_000..=250_000;

pub struct SliceWalk {
    start: i64,
    wanted_rows: usize,
    covered_keys: u128,
    rows: usize,
}

impl SliceWalk {
    pub fn new(start: i64, wanted_rows: usize) -> Self {
        Self {
            start,
            wanted_rows,
            covered_keys: 0,
            rows: 0,
        }
    }

    /// The keys to read next, if any. Tell [`SliceWalk::count`] how many rows they have.
    pub fn next_slice(&mut self) -> Option<RangeInclusive<i64>> {
        if self.is_whole() || self.rows > self.wanted_rows {
            return None;
        }
        let aim =
            (self.wanted_rows - self.rows).clamp(*ROWS_PER_READ.start(), *ROWS_PER_READ.end());
        let width = match self.covered_keys {
            0 => FIRST_WIDTH,
            covered => (covered * aim as u128 / self.rows.max(1) as u128).min(covered * GROWTH),
        };
        let width = width.clamp(1, KEYS - self.covered_keys);
        let first = self.start.wrapping_add_unsigned(self.covered_keys as u64);
        let last = first.saturating_add_unsigned((width - 1) as u64);
        self.covered_keys += u128::from(last.abs_diff(first)) + 1;
        Some(first..=last)
    }

    pub fn count(&mut self, rows: usize) {
        self.rows += rows;
    }

    pub fn is_whole(&self) -> bool {
        self.covered_keys == KEYS
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn as_many_rows_are_read_as_were_asked_for_and_none_twice() {
        let mut random = SmallRng::seed_from_u64(1);
        let mut keys: Vec<i64> = (0..600_000).map(|_| random.random()).collect();
        keys.extend([i64::MIN, i64::MAX]);
        for wanted in [1, 20_000, 100_000, 400_000, 600_002, usize::MAX] {
            for start in [i64::MIN, random.random(), i64::MAX] {
                let (mut walk, mut unread) = (SliceWalk::new(start, wanted), keys.clone());
                while let Some(slice) = walk.next_slice() {
                    walk.count(keys.iter().filter(|key| slice.contains(key)).count());
                    unread.retain(|key| !slice.contains(key));
                }
                let least = wanted.min(keys.len());
                assert_eq!(walk.rows, keys.len() - unread.len());
                assert!((least..least + 2_000).contains(&walk.rows), "{wanted}");
                assert_eq!(walk.is_whole(), wanted >= keys.len());
            }
        }
    }
}
