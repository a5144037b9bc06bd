//! Compares two readings of the same partitions. No I/O.
//!
//! Kafka's checksums cover neither a batch's offset nor its leader epoch. Nor need a damaged offset
//! leave a gap: the client silently drops what seems to come before the offset that it asked for.
//! So a message is believed only once two consumers have given it, in the same place.

use std::collections::{BTreeMap, VecDeque};

use anyhow::{Result, ensure};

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
    leads: [usize; 2],
}

impl Agreement {
    /// How many messages this consumer has given that the other has not.
    pub fn lead(&self, consumer: usize) -> usize {
        self.leads[consumer]
    }

    /// Notes a consumer's next message, and says whether the other has given it too.
    pub fn confirms(
        &mut self,
        consumer: usize,
        partition: i32,
        message: Fingerprint,
    ) -> Result<bool> {
        let (ahead, waiting) = self.waiting.entry(partition).or_default();
        if *ahead != consumer
            && let Some(other) = waiting.pop_front()
        {
            ensure!(other == message, differ(partition, other.offset));
            self.leads[*ahead] -= 1;
            return Ok(true);
        }
        *ahead = consumer;
        waiting.push_back(message);
        self.leads[consumer] += 1;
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
        assert_eq!([0, 1].map(|it| agreement.lead(it)), [1, 1]);
        assert_eq!(agreement.position(0, [1, 2])?, 1);
        assert!(agreement.position(0, [2, 2]).is_err());
        assert!(agreement.confirms(0, 0, message(1, 9)).is_err());
        Ok(())
    }
}
