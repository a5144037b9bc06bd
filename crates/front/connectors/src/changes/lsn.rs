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

/// The versions of one partition's events.
#[derive(Default)]
pub struct LsnOrder {
    previous: u64,
    /// The highest version among the table's rows when copying was resumed.
    highest_row: u64,
}

impl LsnOrder {
    /// Goes on above what has been `saved` from this partition, and from earlier topics of its name.
    pub fn resume(topic: u128, partition: i32, saved: &[Progress], highest_row: u64) -> Self {
        let notes = saved.iter().filter(|it| match &it.producer {
            Producer::TopicNote(id, index, note) => {
                **note == TopicNote::HighestVersion && (*id != topic || *index == partition)
            }
            _ => false,
        });
        Self {
            previous: notes.map(|it| it.next_sequence).max().unwrap_or(0),
            highest_row,
        }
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
    }

    /// Whether a record of this version could lose to a row that this partition's notes do not know
    /// of: one from an earlier build, or from another partition.
    pub(super) fn is_doubtful(&self, version: u64) -> bool {
        version <= self.highest_row
    }
}
