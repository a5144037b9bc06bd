//! Which of a key's changes is the later, if they are in two partitions. No I/O.
//!
//! The source's own clock decides where both changes have its time, since their producers' clocks may
//! disagree. But a transaction that is open across a snapshot is dated before it, and comes after it.
//! So a snapshot's row follows a change only if the messages' timestamps say so too.

/// When the source made a change, or read a row for a snapshot, by its own clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SourceTime {
    pub millis: u64,
    pub is_snapshot: bool,
}

/// Where MySQL or SQL Server has logged a change. Its higher bits tell one server's log from another's, and the
/// highest is set, as no LSN's is. Stored origins depend on how it is made.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogPlace(pub u64);

impl LogPlace {
    const PLACE_BITS: u32 = 48;

    /// The numbers of files wrap around, so only a time can confirm the order of two places.
    pub fn new(log: &[&str], file: u64, offset: u64) -> Self {
        let log = u64::from(crc32fast::hash(log.join("/").as_bytes()));
        let place = (file & 0xffff) << 32 | offset.min(u32::MAX.into());
        Self(1 << 63 | log << Self::PLACE_BITS | place)
    }

    pub fn is_before(self, other: Self) -> bool {
        self.0 >> Self::PLACE_BITS == other.0 >> Self::PLACE_BITS && self.0 < other.0
    }
}

/// The times of one change.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Times {
    /// Its message's timestamp.
    pub millis: u64,
    pub source: Option<SourceTime>,
}

impl Times {
    /// Times that neither of these follows.
    pub fn greatest(self, other: Self) -> Self {
        let sources = other.source.into_iter().chain(self.source);
        Self {
            millis: self.millis.max(other.millis),
            source: sources.max_by_key(|it| it.millis),
        }
    }

    /// Of two changes, at most one follows the other.
    pub fn follow(self, other: Self) -> bool {
        let is_stamped_later = self.millis > other.millis;
        let Some((ours, theirs)) = self.source.zip(other.source) else {
            return is_stamped_later;
        };
        match (ours.is_snapshot, theirs.is_snapshot) {
            (false, true) => ours.millis > theirs.millis || is_stamped_later,
            (true, false) => ours.millis >= theirs.millis && is_stamped_later,
            _ => (ours.millis, self.millis) > (theirs.millis, other.millis),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn times(millis: u64, made: u64, is_snapshot: bool) -> Times {
        let source = Some(SourceTime {
            millis: made,
            is_snapshot,
        });
        Times { millis, source }
    }

    #[test]
    fn a_change_from_a_producer_with_a_slow_clock_follows_what_its_source_made_earlier() {
        for is_snapshot in [false, true] {
            let (old, new) = (times(70, 70, is_snapshot), times(40, 100, false));
            assert!(new.follow(old) && !old.follow(new));
        }
    }

    #[test]
    fn a_transaction_that_was_open_across_a_snapshot_follows_it() {
        let (row, change) = (times(70, 70, true), times(80, 60, false));
        assert!(change.follow(row) && !row.follow(change));
    }
}
