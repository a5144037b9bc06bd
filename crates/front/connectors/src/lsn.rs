//! Makes a version out of an event's LSN, so that the last event of a key wins.
//!
//! An LSN says where a change was written, and not when it was committed. A transaction that is open
//! across a snapshot has lower ones than the snapshot's rows, and an insertion that waits for its key
//! has a lower one than the deletion that frees the key. Changes can share one, and a source that is
//! restored or upgraded starts again from lower ones. The topic has all these in the right order.
//!
//! So an event's version is its LSN or, if that is greater, one more than the partition's previous
//! version. That is saved in a note together with the records. It depends only on the messages before
//! it, so two gateways that copy a partition at once give the same versions.

use std::collections::BTreeMap;

use skewproof_input::{Producer, Progress, TopicNote};
use skewproof_query::Stream;

use crate::changes::Change;

/// It leaves room for any number of events to be raised above an LSN.
const LSN_LIMIT: u64 = 1 << 62;
/// This many of a partition's events are compared with their rows after copying is resumed, whatever
/// their versions. No read finds the highest deletion that a statement has left.
const COMPARED_AT_FIRST: u64 = 8192;

/// The versions of a topic's events.
#[derive(Default)]
pub struct LsnOrder {
    /// For each partition, its last version, and how many records it has had since copying was resumed.
    partitions: BTreeMap<i32, (u64, u64)>,
    /// The highest version from earlier topics of the same name.
    floor: u64,
    /// The highest version that a row or a deletion is known to have had.
    highest: u64,
}

impl LsnOrder {
    /// Goes on above what has been `saved` from this topic, and from earlier ones of its name.
    pub fn resume(topic: u128, saved: &[Progress], highest_row: u64) -> Self {
        let mut order = Self {
            highest: highest_row,
            ..Self::default()
        };
        for it in saved {
            if let Producer::TopicNote(id, partition, note) = &it.producer
                && **note == TopicNote::HighestVersion
            {
                order.highest = order.highest.max(it.next_sequence);
                match *id == topic {
                    true => drop(order.partitions.insert(*partition, (it.next_sequence, 0))),
                    false => order.floor = order.floor.max(it.next_sequence),
                }
            }
        }
        order
    }

    /// Gives a partition's next change its version, if that is an LSN. It is doubted if it could lose to
    /// a row or a deletion that came from a statement, or from another partition.
    pub fn give_version(
        &mut self,
        partition: i32,
        change: &mut Change,
        stream: &Stream,
    ) -> Option<u64> {
        let json = change.values[stream.lsn_version()?].as_mut()?;
        let (version, records) = self.partitions.entry(partition).or_default();
        *version = change.lsn.unwrap_or(0).max(self.floor.max(*version) + 1);
        *records += 1;
        *json = version.to_string().into();
        change.doubts.version = *version <= self.highest || *records <= COMPARED_AT_FIRST;
        self.highest = self.highest.max(*version);
        Some(*version)
    }
}

/// The LSN that has this JSON. That is null for a tombstone, and for an incremental snapshot's row.
pub fn parse(json: &str) -> Result<Option<u64>, String> {
    let lsn = (json.trim_matches('"').parse().ok()).filter(|lsn| *lsn < LSN_LIMIT);
    match lsn.is_some() || json == "null" {
        true => Ok(lsn),
        false => Err(format!("expected an LSN as the version, found {json:.80}")),
    }
}
