//! Compares two readings of the same partitions. No I/O.
//!
//! Kafka's checksums cover neither a batch's offset nor its leader epoch. Nor need a damaged offset
//! leave a gap: the client silently drops what seems to come before the offset that it asked for.
//! So a message is believed only once two consumers have given it, in the same place.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Result, ensure};

/// A consumer that is this many messages ahead is read only if the other is as far ahead. That is
/// common in a backlog, since each may fetch different partitions first.
const FAR_AHEAD: usize = 1 << 19;
/// Bounds the memory that fingerprints take when both are ahead.
const MAX_LEAD: usize = 1 << 23;
/// A partition keeps room for this many fingerprints once the consumers are level.
const KEPT_ROOM: usize = 1024;

/// What tells a message from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// As a [`skewproof_input::TopicPlace`] has it.
    pub epoch: i32,
    pub offset: u64,
    /// Its timestamp, or zero.
    pub millis: u64,
    /// Of its timestamp, key and value.
    pub checksum: u32,
}

/// The messages that only one of the consumers, 0 and 1, has given so far.
#[derive(Default)]
pub struct Agreement {
    /// For each partition, the consumer that is ahead, and by what.
    waiting: BTreeMap<i32, (usize, VecDeque<Fingerprint>)>,
    /// How many messages each consumer has given that the other has not. Those of paused partitions do not
    /// count, since the other cannot make them up, and the merge that paused them needs both to go on.
    leads: [usize; 2],
    paused: BTreeSet<i32>,
}

impl Agreement {
    /// The consumer that must be read next.
    pub fn behind(&self) -> Result<usize> {
        let behind = usize::from(self.leads[0] > self.leads[1]);
        ensure!(
            self.leads[behind] < MAX_LEAD,
            "two readings of the topic have drifted apart"
        );
        Ok(behind)
    }

    pub fn is_far_ahead(&self, consumer: usize) -> bool {
        self.leads[consumer] >= FAR_AHEAD
    }

    pub fn set_paused(&mut self, partition: i32, is_paused: bool) {
        let (ahead, waiting) = self.waiting.entry(partition).or_default();
        if is_paused && self.paused.insert(partition) {
            self.leads[*ahead] -= waiting.len();
        } else if !is_paused && self.paused.remove(&partition) {
            self.leads[*ahead] += waiting.len();
        }
    }

    /// Notes a consumer's next message, and says whether the other has given it too.
    pub fn confirms(
        &mut self,
        consumer: usize,
        partition: i32,
        message: Fingerprint,
    ) -> Result<bool> {
        let count = usize::from(!self.paused.contains(&partition));
        let (ahead, waiting) = self.waiting.entry(partition).or_default();
        if *ahead != consumer
            && let Some(other) = waiting.pop_front()
        {
            ensure!(other == message, differ(partition, other.offset));
            self.leads[*ahead] -= count;
            if waiting.is_empty() {
                waiting.shrink_to(KEPT_ROOM);
            }
            return Ok(true);
        }
        *ahead = consumer;
        waiting.push_back(message);
        self.leads[consumer] += count;
        Ok(false)
    }

    /// The offset below which no further message will be confirmed, given the consumers' positions.
    pub fn position(&self, partition: i32, positions: [u64; 2]) -> Result<u64> {
        let position = positions[0].min(positions[1]);
        if let Some((ahead, waiting)) = self.waiting.get(&partition)
            && let Some(next) = waiting.front()
        {
            let is_passed_over = positions[1 - ahead] > next.offset;
            ensure!(!is_passed_over, differ(partition, next.offset));
        }
        Ok(position)
    }
}

fn differ(partition: i32, offset: u64) -> String {
    format!("two readings of partition {partition} differ at offset {offset}")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(offset: u64, checksum: u32) -> Fingerprint {
        Fingerprint {
            epoch: 0,
            offset,
            millis: 0,
            checksum,
        }
    }

    #[test]
    fn a_message_is_believed_once_both_consumers_have_given_it_in_the_same_place() -> Result<()> {
        let mut agreement = Agreement::default();
        assert!(!agreement.confirms(1, 0, message(0, 7))?);
        assert!(!agreement.confirms(1, 0, message(1, 8))?);
        assert!(!agreement.confirms(0, 1, message(0, 7))?);
        assert!(agreement.confirms(0, 0, message(0, 7))?);
        assert_eq!(agreement.leads, [1, 1]);
        assert_eq!(agreement.position(0, [1, 2])?, 1);
        assert!(agreement.position(0, [2, 2]).is_err());
        assert!(agreement.confirms(0, 0, message(1, 9)).is_err());
        Ok(())
    }

    #[test]
    fn a_lead_in_a_paused_partition_keeps_no_consumer_from_being_read() -> Result<()> {
        let mut agreement = Agreement::default();
        for offset in 0..FAR_AHEAD as u64 {
            agreement.confirms(1, 0, message(offset, 0))?;
        }
        for is_paused in [false, true, true, false] {
            agreement.set_paused(0, is_paused);
            assert_eq!(agreement.is_far_ahead(1), !is_paused);
        }
        Ok(())
    }

    #[test]
    fn reading_goes_on_when_each_consumer_starts_with_another_partitions_backlog() -> Result<()> {
        const BACKLOG: u64 = 600_000;
        let (mut agreement, mut given, mut confirmed) = (Agreement::default(), [0, 0], 0);
        while confirmed < 2 * BACKLOG {
            let behind = agreement.behind()?;
            let has_ended = given[behind] == 2 * BACKLOG;
            let consumer = if has_ended { 1 - behind } else { behind };
            let partition = i32::from(given[consumer] >= BACKLOG) ^ i32::from(consumer == 1);
            let next = message(given[consumer] % BACKLOG, 0);
            confirmed += u64::from(agreement.confirms(consumer, partition, next)?);
            given[consumer] += 1;
        }
        assert_eq!(agreement.leads, [0, 0]);
        Ok(())
    }
}
