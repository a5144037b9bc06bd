//! Knows each key's last change among those that a table has copied. No I/O.
//!
//! A [second reading](crate::reread) passes over the others. So it takes no row through an earlier
//! state, and can stop anywhere.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};

use skewproof_query::Row;

use crate::agreement::Fingerprint;

#[derive(Default)]
pub struct LastChanges {
    hashers: [RandomState; 2],
    /// The offset and timestamp, by a keyed hash of the key and then by partition.
    last: BTreeMap<([u64; 2], i32), (u64, u64)>,
}

impl LastChanges {
    /// Each partition's changes must come in their order.
    pub fn note(&mut self, key: &Row, partition: i32, change: Fingerprint) {
        let place = (self.hash(key), partition);
        self.last.insert(place, (change.offset, change.millis));
    }

    pub fn has_later(&self, key: &Row, partition: i32, change: Fingerprint) -> bool {
        let hash = self.hash(key);
        let mut lasts = self.last.range((hash, 0)..=(hash, i32::MAX));
        lasts.any(
            |(&(_, other), &(offset, millis))| match other == partition {
                true => offset > change.offset,
                false => millis > change.millis,
            },
        )
    }

    fn hash(&self, key: &Row) -> [u64; 2] {
        self.hashers.each_ref().map(|it| it.hash_one(key))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;
    use skewproof_query::Value;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(7), ..Default::default() })]

        /// The topic gains a partition after every 20 changes. Between those, timestamps are in any order.
        #[test]
        fn only_the_newest_change_of_each_key_is_applied_again(
            changes in prop::collection::vec((0..8i32, 0..1000u64), 1..80),
        ) {
            let (mut last, mut newest, mut topic) = (LastChanges::default(), BTreeMap::new(), Vec::new());
            for (offset, (key, jitter)) in (0..).zip(changes) {
                let era = offset / 20;
                let change = Fingerprint { epoch: 0, offset, millis: era * 1000 + jitter, checksum: 0 };
                let row = vec![Value::Int(key.into())];
                newest.insert(row.clone(), offset);
                topic.push((key % (era as i32 + 1), row, change));
            }
            topic.sort_by_key(|it| it.0);
            for (partition, key, change) in &topic {
                last.note(key, *partition, *change);
            }
            for (partition, key, change) in &topic {
                prop_assert_eq!(last.has_later(key, *partition, *change), newest[key] != change.offset);
            }
        }
    }
}
