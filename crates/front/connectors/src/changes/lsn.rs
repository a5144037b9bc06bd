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

use skewproof_input::{Producer, Progress, TopicNote};

/// It leaves room for any number of events to be raised above an LSN.
const LSN_LIMIT: u64 = 1 << 62;
/// This many of a partition's events are compared with their rows after copying is resumed, whatever
/// their versions. No read finds the highest deletion that an earlier build has left, and a producer
/// can move a key to a new partition minutes after that was added.
const COMPARED_AT_FIRST: u64 = 8192;

/// The versions of one partition's events.
#[derive(Default)]
pub struct LsnOrder {
    previous: u64,
    /// The highest version among the table's rows and all partitions' notes when copying was resumed.
    highest_known: u64,
    /// How many events have become records since then.
    events: u64,
}

impl LsnOrder {
    /// Goes on above what has been `saved` from this partition, and from earlier topics of its name.
    pub fn resume(topic: u128, partition: i32, saved: &[Progress], highest_row: u64) -> Self {
        let mut order = Self {
            highest_known: highest_row,
            ..Self::default()
        };
        for it in saved {
            if let Producer::TopicNote(id, index, note) = &it.producer
                && **note == TopicNote::HighestVersion
            {
                order.highest_known = order.highest_known.max(it.next_sequence);
                if *id != topic || *index == partition {
                    order.previous = order.previous.max(it.next_sequence);
                }
            }
        }
        order
    }

    /// The version for the next event, whose LSN has this JSON. That is null for a tombstone, and
    /// for an incremental snapshot's row.
    pub(super) fn version(&self, json: &str) -> Result<u64, String> {
        let lsn = match json {
            "null" => Some(0),
            _ => json.trim_matches('"').parse().ok(),
        };
        let lsn = lsn.filter(|lsn| *lsn < LSN_LIMIT);
        let lsn = lsn.ok_or_else(|| format!("expected an LSN as the version, found {json:.80}"))?;
        Ok(lsn.max(self.previous + 1))
    }

    /// Notes that the event has become a record.
    pub(super) fn advance(&mut self, version: u64) {
        self.previous = version;
        self.events += 1;
    }

    /// Whether a record of this version could lose to a row or a deletion that this partition's notes
    /// do not know of: one from an earlier build, or from another partition.
    pub(super) fn is_doubtful(&self, version: u64) -> bool {
        version <= self.highest_known || self.events <= COMPARED_AT_FIRST
    }
}
