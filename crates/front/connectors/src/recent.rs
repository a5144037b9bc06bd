//! Finds a change that reached its partition after a later one of the same key had been copied from
//! another. No I/O.
//!
//! The [merge](crate::merge) orders only what the topic holds. A producer that is still retrying a
//! write, or has yet to commit it, can add an older change afterwards. So each change is compared with
//! the last messages of the other partitions. A copier reads those again when it starts.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::BuildHasher;

use skewproof_query::Row;

/// The partitions share this many remembered messages, within the two bounds below.
const REMEMBERED: usize = 1 << 18;
const LEAST_OF_A_PARTITION: usize = 256;
const MOST_OF_A_PARTITION: usize = 8192;

/// Where and when a change was written.
#[derive(Clone, Copy)]
pub struct Origin {
    pub partition: i32,
    pub offset: u64,
    pub millis: u64,
    /// As the event has it, if the table's version column is an LSN.
    pub lsn: Option<u64>,
}

/// How a change stands to the last one of its key.
#[derive(Debug, PartialEq)]
pub enum Succession {
    /// That one is in the same partition, or is not remembered.
    InPlace,
    /// It is the later, and that one is in another partition.
    Moved,
    /// It must not be applied, for this reason.
    Outdated(String),
}

/// The last change of each key, among each partition's last messages.
pub struct Recent {
    /// By a keyed hash of the key. A collision could only cause a reject.
    last: HashMap<u64, Origin>,
    /// Each partition's hashes and offsets, oldest first.
    partitions: BTreeMap<i32, VecDeque<(u64, u64)>>,
    /// How many of each partition's messages are remembered, at least.
    pub depth: usize,
}

impl Recent {
    pub fn new(partitions: usize) -> Self {
        Self {
            last: HashMap::new(),
            partitions: BTreeMap::new(),
            depth: (REMEMBERED / partitions).clamp(LEAST_OF_A_PARTITION, MOST_OF_A_PARTITION),
        }
    }

    pub fn note(&mut self, key: &Row, new: Origin) -> Succession {
        let hash = self.last.hasher().hash_one(key);
        let other = (self.last.get(&hash)).filter(|old| old.partition != new.partition);
        let succession = match other {
            None => Succession::InPlace,
            Some(old)
                if old.millis < new.millis && new.lsn.is_none_or(|it| old.lsn <= Some(it)) =>
            {
                Succession::Moved
            }
            Some(old) => {
                return Succession::Outdated(format!(
                    "its key has a change at offset {} of partition {} that is no older, so this one \
                     is not applied; if it should be, write it again",
                    old.offset, old.partition
                ));
            }
        };
        self.last.insert(hash, new);
        (self.partitions.entry(new.partition).or_default()).push_back((hash, new.offset));
        succession
    }

    /// Call it only when all that was noted has been saved, so that no move within a fetch is missed.
    pub fn forget_the_oldest(&mut self) {
        for (&partition, messages) in &mut self.partitions {
            for (hash, offset) in messages.drain(..messages.len().saturating_sub(self.depth)) {
                let last = self.last.get(&hash);
                if last.is_some_and(|it| (it.partition, it.offset) == (partition, offset)) {
                    self.last.remove(&hash);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use skewproof_query::Value;

    use super::*;

    #[test]
    fn a_key_is_remembered_until_its_last_change_is_old() {
        let mut recent = Recent::new(1 << 20);
        let mut note = |key, partition, offset, millis| {
            let origin = Origin {
                partition,
                offset,
                millis,
                lsn: None,
            };
            recent.forget_the_oldest();
            recent.note(&vec![Value::Int(key)], origin)
        };
        assert_eq!(note(1, 0, 0, 10), Succession::InPlace);
        assert_eq!(note(1, 0, 1, 9), Succession::InPlace);
        assert_eq!(note(1, 1, 0, 20), Succession::Moved);
        (2..500).for_each(|offset| drop(note(2, 0, offset, 15)));
        assert!(matches!(note(1, 0, 500, 20), Succession::Outdated(_)));
        (1..500).for_each(|offset| drop(note(3, 1, offset, 30)));
        assert_eq!(note(1, 0, 501, 40), Succession::InPlace);
    }
}
