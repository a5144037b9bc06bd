//! How the messages of a Kafka partition are numbered for the duplicate filter.
//!
//! An offset would not do: a partition that loses its tail gives the same offsets to new messages.
//! But it does so under a new leader, and Kafka stamps each message with the epoch of the leader
//! that took it. So a number has that epoch in its high bits, and the offset in its low ones.
//! Each epoch thus has a range of numbers, and its progress is kept apart from that of the others.

const OFFSET_BITS: u32 = 46;
const OFFSET_MASK: u64 = (1 << OFFSET_BITS) - 1;
/// Later epochs count as this one, so that every number is below [`crate::SEQUENCE_LIMIT`].
const LAST_EPOCH: u64 = (crate::SEQUENCE_LIMIT >> OFFSET_BITS) - 2;

/// A leader epoch and an offset, ordered in that way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicPlace(u64);

impl TopicPlace {
    /// Before every place, even the first offset of the first epoch. A partition whose progress is
    /// this has never been looked at.
    pub const UNSEEN: Self = Self(0);

    /// `None` if the offset is too large. Brokers that have no epochs give a negative one.
    pub fn new(epoch: i32, offset: u64) -> Option<Self> {
        let epoch = u64::try_from(epoch).unwrap_or(0).min(LAST_EPOCH);
        (offset < OFFSET_MASK).then_some(Self((epoch + 1) << OFFSET_BITS | offset))
    }

    /// The place that has this [number](Self::number).
    pub fn from_number(number: u64) -> Self {
        Self(number)
    }

    /// Its sequence number.
    pub fn number(self) -> u64 {
        self.0
    }

    /// The leader epoch.
    pub fn epoch(self) -> i32 {
        (self.0 >> OFFSET_BITS).saturating_sub(1) as i32
    }

    /// The offset.
    pub fn offset(self) -> u64 {
        self.0 & OFFSET_MASK
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_ordered_by_epoch_and_stay_within_the_limit() {
        let place = |epoch, offset| TopicPlace::new(epoch, offset).unwrap();
        assert!(TopicPlace::UNSEEN < place(-1, 0));
        assert!(place(3, OFFSET_MASK - 1) < place(4, 0));
        assert_eq!((place(3, 9).epoch(), place(3, 9).offset()), (3, 9));
        assert!(place(i32::MAX, OFFSET_MASK - 1).number() < crate::SEQUENCE_LIMIT);
        assert_eq!(TopicPlace::new(0, OFFSET_MASK), None);
    }
}
