//! Notices that one of Debezium's snapshots has left out a row of the table.
//!
//! Debezium takes a new snapshot when it has lost its place, and never sends the deletions that it missed. It marks
//! a snapshot's first and last row. Deletions from before the first may still follow the last, however late, but
//! not a change that was made after the first. Once the table has that too, each row of the source has a change
//! that is no older than the first. A row that has none is not in the source.
//!
//! That holds only if none of those changes was rejected, and only one table of a source writes the topic, unlike
//! shards that are routed together. All this is kept in notes, so a copier that starts goes on with the check.
//! A table with a version column of its source's own has no origins to check.
//!
//! A truncation is checked in the same way, since the changes before it may come later in other partitions.
//! After an `ALTER`, both are checked again for the rows of changes that had been rejected until then.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;

use crate::lag::{Ends, Saved};
use crate::origins::Origin;
use crate::settling::Shown;

pub const OMITS_ROWS: &str = "a new snapshot of Debezium's lacks rows that are here; unless it was meant to \
    be partial, their deletions were never sent, so delete them, or make the table again from a snapshot in \
    a new topic";
/// So many of a table's keys are compared with its older origins in one pass.
const KEYS_OF_A_PASS: usize = 1 << 21;
/// What Debezium has sent before that change may reach other partitions this much later.
const STRAGGLING: Duration = Duration::from_secs(5);

/// What Debezium says of a snapshot's row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotEnd {
    First,
    Last,
}

/// Waits until the table has all that was sent before a snapshot's next change, or before a truncation.
#[derive(Default)]
pub struct Awaited {
    /// The time of that snapshot or truncation, and when it was met.
    met: Option<(u64, Duration)>,
    /// Where the partitions ended some time after that.
    ends: Option<Saved>,
    is_over: bool,
}

impl Awaited {
    /// Whether all that has just been `saved` for the one of this `time`, given the newest `ends`. It says so once.
    pub fn is_due(&mut self, time: u64, now: Duration, ends: &Ends, saved: &Saved) -> bool {
        if self.met.is_none_or(|it| it.0 != time) {
            *self = Self::default();
        }
        let (_, met_at) = *self.met.get_or_insert((time, now));
        if self.ends.is_none() && ends.0 > met_at + STRAGGLING {
            self.ends = Some(ends.1.clone());
        }
        let is_reached = |(partition, end)| saved.get(partition) >= Some(end);
        (self.ends.as_ref()).is_some_and(|it| it.iter().all(is_reached))
            && !std::mem::replace(&mut self.is_over, true)
    }
}

/// The changes that should have left no row.
#[derive(Clone, Copy)]
pub struct Cutoff {
    /// They were made before this time or, with a lower LSN than this one, at it.
    pub made: u64,
    pub lsn: Option<u64>,
    /// Present if their messages must also be dated before it.
    pub sent: Option<u64>,
    /// Whether only those count that a later reading has been the first to apply.
    pub is_retried: bool,
    /// Whether a row that a deletion has spared counts too, whenever it was made.
    pub includes_spared: bool,
}

impl Cutoff {
    pub fn of_snapshot(began: u64) -> Self {
        Self {
            made: began,
            lsn: None,
            sent: Some(began),
            is_retried: false,
            includes_spared: false,
        }
    }

    /// `None` if the truncation of this origin is not dated.
    pub fn of_truncation(truncation: &Origin) -> Option<Self> {
        Some(Self {
            made: truncation.times.source?.millis,
            lsn: truncation.sharing.lsn,
            sent: None,
            is_retried: false,
            includes_spared: false,
        })
    }

    pub fn retried(self) -> Self {
        Self {
            is_retried: true,
            ..self
        }
    }
}

/// The origin of some row whose last change is before a cutoff.
pub fn older_row(cutoff: Cutoff, shown: &impl Shown) -> Result<Option<Origin>> {
    older_row_by(KEYS_OF_A_PASS, cutoff, shown)
}

/// The same in passes of so many keys. Statements may have deleted the rows of any number of origins.
pub fn older_row_by(most: usize, cutoff: Cutoff, shown: &impl Shown) -> Result<Option<Origin>> {
    shown.until_shown()?;
    let (mut goes_on, mut after, mut found) = (false, None, None);
    shown.each_put_before(cutoff, |_| goes_on = true)?;
    while goes_on && found.is_none() {
        let mut keys = BTreeSet::new();
        shown.each_key(|key, _| {
            keys.extend((Some(key) > after).then_some(key));
            if keys.len() > most {
                keys.pop_last();
            }
        })?;
        shown.each_put_before(cutoff, |key| found = found.or(keys.get(&key).copied()))?;
        (goes_on, after) = (keys.len() == most, keys.last().copied());
    }
    Ok(shown.origins(found.as_slice())?.pop().flatten())
}
