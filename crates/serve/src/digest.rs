//! Digests of keys, by which a row is ruled out before any of its values is made.
//!
//! Different keys may share a digest, so one may only ever say "no" or "perhaps".

use hashbrown::HashTable;
use skewproof_query::Value;

use crate::protocol::Key;

/// The digest of the values that have these fingerprints.
#[inline]
pub(crate) fn digest(fingerprints: impl IntoIterator<Item = u64>) -> u64 {
    let mix = |state: u64, fingerprint: u64| {
        let product = u128::from(state ^ fingerprint) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    };
    fingerprints.into_iter().fold(0x243f_6a88_85a3_08d3, mix)
}

pub(crate) fn digest_of(key: &[Value]) -> u64 {
    digest(key.iter().map(Value::fingerprint))
}

/// A set of keys that can be asked by digest.
#[derive(Default)]
pub(crate) struct Keys(HashTable<(u64, Key)>);

impl Keys {
    #[inline]
    pub fn may_contain(&self, digest: u64) -> bool {
        self.0.find(digest, |(held, _)| *held == digest).is_some()
    }

    pub fn contains(&self, key: &Key) -> bool {
        let found = self.0.find(digest_of(key), |(_, held)| held == key);
        found.is_some()
    }

    pub fn insert(&mut self, key: Key) {
        let digest = digest_of(&key);
        let entry = self
            .0
            .entry(digest, |(_, held)| *held == key, |held| held.0);
        entry.or_insert((digest, key));
    }

    /// Returns whether it was there.
    pub fn remove(&mut self, key: &Key) -> bool {
        let entry = self.0.find_entry(digest_of(key), |(_, held)| held == key);
        entry.map(|entry| entry.remove()).is_ok()
    }
}
