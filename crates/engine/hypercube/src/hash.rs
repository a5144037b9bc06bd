//! The hash behind every coordinate. Stored cells depend on it, so it must never change.
//!
//! These functions have no secret of their own. They are only given fingerprints, which are keyed
//! by the cluster's seed, so a user who knows them still cannot tell where a value goes.

/// A map whose order is the same in every process.
pub(crate) type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;

/// The same for a set.
pub(crate) type Set<T> = hashbrown::HashSet<T, foldhash::fast::FixedState>;

/// Folds `value` into `state`. Fingerprints may be evenly spaced, so this must scatter runs well.
#[inline]
pub(crate) fn mix(state: u64, value: u64) -> u64 {
    let mut bits = (state ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ (bits >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    bits ^ (bits >> 32)
}

/// A starting state for hashes along the axis of `variable`, so that axes are independent.
pub(crate) fn salt(variable: usize) -> u64 {
    mix(0x5bd1_e995_c6a4_a793, variable as u64)
}

/// Scales a hash to `0..ways`.
#[inline]
pub(crate) fn bucket(hash: u64, ways: usize) -> usize {
    ((u128::from(hash) * ways as u128) >> 64) as usize
}

/// Repeatable random numbers.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dice(pub u64);

impl Dice {
    /// A number in `0..limit`, or 0 if that is empty.
    pub fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_add(0x2545_f491_4f6c_dd1d);
        bucket(mix(0, self.0), limit)
    }
}
