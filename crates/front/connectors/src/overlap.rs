//! Finds where to resume in a partition that may have lost its tail, and have grown again.
//!
//! New messages may then be at offsets that have been copied already. So a copier starts a little
//! before the offset that it had reached. If the first message there has been copied, so have all
//! before it. Otherwise it tries again from further back. Going too far is harmless.

use std::ops::Range;

/// How many offsets a copier goes back at first. It goes this many times as far at each new try.
pub const STEP: u64 = 16;

/// Whether a copier started early enough in one partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overlap {
    /// Nothing has come yet.
    Unknown {
        /// Where the partition ended when the copier started.
        end: u64,
    },
    Enough,
    TooShort,
}

impl Overlap {
    /// The offset to start from, in a partition that holds `held` and was copied up to `next`.
    pub fn start(next: u64, held: &Range<u64>, distance: u64) -> (u64, Self) {
        let start = next.min(held.end).saturating_sub(distance);
        match start > held.start {
            true => (start, Self::Unknown { end: held.end }),
            false => (held.start, Self::Enough),
        }
    }

    /// Notes that a message has come.
    pub fn meet(&mut self, is_repeat: bool) {
        if let Self::Unknown { .. } = *self {
            *self = match is_repeat {
                true => Self::Enough,
                false => Self::TooShort,
            };
        }
    }

    /// Notes that the consumer has come to `offset`. It may have passed only aborted messages.
    pub fn reach(&mut self, offset: u64) {
        if matches!(*self, Self::Unknown { end } if offset >= end) {
            *self = Self::TooShort;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_copied_message_or_the_partitions_start_is_far_enough_back() {
        let after = |note: &dyn Fn(&mut Overlap)| {
            let (start, mut overlap) = Overlap::start(100, &(10..90), STEP);
            assert_eq!(start, 74);
            note(&mut overlap);
            overlap
        };
        assert_eq!(after(&|it| it.meet(true)), Overlap::Enough);
        assert_eq!(after(&|it| it.meet(false)), Overlap::TooShort);
        assert_eq!(after(&|it| it.reach(90)), Overlap::TooShort);
        assert_eq!(after(&|it| it.reach(89)), after(&|_| ()));
        let far = Overlap::start(100, &(10..90), STEP * STEP);
        assert_eq!(far, (10, Overlap::Enough));
    }
}
