//! Counts the rows of a source that have one key, as several can for a moment if it is deferrable. No I/O.
//!
//! The table holds the row that came last. **While others have its key, a deletion leaves that row alone.**
//! They have all left by the end of their transaction, so the count ends with it.
//!
//! Debezium repeats events after a restart, from anywhere in a transaction. A repeat is known by its
//! transaction's time and its LSN, and is not counted again.
//!
//! Changes without those, as most flattened rows are, cannot be counted. Their key is only *suspected* of being
//! shared, and the rejects report a deletion that may be of another row.

use std::cmp::Ordering;

use super::{Effect, Origin};

/// Where a change of PostgreSQL's stands. A snapshot's row has none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step {
    /// When its transaction was committed.
    pub millis: u64,
    pub lsn: u64,
    /// Whether it is an insertion, or the second half of an update of a key.
    pub adds_row: bool,
}

/// What a change that is no repeat does to a key that several rows have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sharer {
    Arrives,
    Leaves,
}

/// The state of a key after the last change that was no repeat.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Sharing {
    pub lsn: Option<u64>,
    /// How many other rows have the key. It is 0 only just after the last has left.
    /// Without an LSN it is 1 if a row was inserted on top of another, and 0 if one may have been.
    pub others: Option<u64>,
}

impl Sharing {
    /// The state after a put that has no [`Step`], and finds a row.
    pub fn suspected(adds_row: Option<bool>, old: Option<&Origin>) -> Self {
        let before = old.and_then(|it| it.sharing.others.filter(|_| it.sharing.lsn.is_none()));
        Self {
            lsn: None,
            others: before.max(adds_row.map_or(Some(0), |it| it.then_some(1))),
        }
    }

    /// Whether a deletion that has no [`Step`] may be of another row than the table's.
    pub fn is_suspected(self) -> bool {
        self.is_likely() || (self.lsn.is_none() && self.others.is_some())
    }

    /// Whether a row was inserted on top of another.
    pub fn is_likely(self) -> bool {
        self.others.is_some_and(|it| it > 0)
    }
}

impl Step {
    /// How its transaction compares with that of the key's last change.
    fn transaction(self, old: &Origin) -> Ordering {
        match old.times.source {
            Some(it) if !it.is_snapshot => self.millis.cmp(&it.millis),
            // A snapshot's row can be dated after changes that follow it, and then hides their times.
            Some(it) if self.millis < it.millis => Ordering::Equal,
            _ => Ordering::Greater,
        }
    }

    fn is_repeat(self, old: &Origin) -> bool {
        let in_transaction = Some(self.lsn).cmp(&old.sharing.lsn);
        self.transaction(old).then(in_transaction).is_le()
    }

    /// Whether it is surely a repeat, and of a state that its key has left. Either order can mislead by itself: a
    /// clock may be set back, and a late commit or a restored source has lower LSNs.
    pub fn is_outdated(self, old: &Origin) -> bool {
        self.transaction(old).is_lt()
            && old.sharing.lsn.is_some_and(|it| self.lsn < it)
            && old.effect != Effect::Rejected
    }

    fn others(self, old: &Origin) -> Option<u64> {
        (old.sharing.others).filter(|_| old.sharing.lsn.is_some() && self.is_in_transaction_of(old))
    }

    pub fn is_in_transaction_of(self, old: &Origin) -> bool {
        self.transaction(old).is_eq()
    }

    /// For a deletion: whether it leaves a row under its key.
    pub fn leaves_a_row(self, old: &Origin) -> bool {
        (self.others(old)).is_some_and(|others| others > 0 || self.is_repeat(old))
    }

    pub fn as_sharer(self, effect: Effect, old: &Origin) -> Option<Sharer> {
        let sharer = match effect {
            Effect::Deletion => self.leaves_a_row(old).then_some(Sharer::Leaves),
            _ => (self.adds_row && old.has_row()).then_some(Sharer::Arrives),
        };
        sharer.filter(|_| !self.is_repeat(old))
    }

    /// The key's state after this change, which would have this `effect` on a single row.
    pub fn sharing_after(self, effect: Effect, old: Option<&Origin>, has_row: bool) -> Sharing {
        let others = match old {
            None => (self.adds_row && has_row).then_some(1),
            Some(old) if self.is_repeat(old) => return old.sharing,
            Some(old) => match self.others(old) {
                others if self.adds_row && has_row => Some(others.unwrap_or(0) + 1),
                others if effect == Effect::Deletion => others.and_then(|it| it.checked_sub(1)),
                others => others.filter(|it| *it > 0),
            },
        };
        Sharing {
            lsn: Some(self.lsn),
            others,
        }
    }
}
