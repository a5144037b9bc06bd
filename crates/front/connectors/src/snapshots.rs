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

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;

use crate::lag::{Ends, Saved};
use crate::settling::Shown;

pub const OMITS_ROWS: &str = "a new snapshot of Debezium's lacks rows that are here; unless it was meant to \
    be partial, their deletions were never sent, so delete them, or make the table again from a snapshot in \
    a new topic";
/// So many origins that are older than a snapshot are looked for among the rows.
const MOST_OLDER: usize = 1 << 18;
/// What Debezium has sent before that change may reach other partitions this much later.
const STRAGGLING: Duration = Duration::from_secs(5);

/// What Debezium says of a snapshot's row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotEnd {
    First,
    Last,
}

/// Waits until the table has all of a snapshot whose last row it has met, with a later change.
#[derive(Default)]
pub struct Awaited {
    /// When that snapshot began, and when both had been met.
    met: Option<(u64, Duration)>,
    /// Where the partitions ended some time after that.
    ends: Option<Saved>,
}

impl Awaited {
    /// Whether the snapshot that `began` at this time has been `saved` whole, given the newest `ends`.
    pub fn is_saved(&mut self, began: u64, now: Duration, ends: Ends, saved: &Saved) -> bool {
        let met = self.met.filter(|it| it.0 == began);
        self.ends.take_if(|_| met.is_none());
        let (_, met_at) = *self.met.insert(met.unwrap_or((began, now)));
        if self.ends.is_none() && ends.0 > met_at + STRAGGLING {
            self.ends = Some(ends.1);
        }
        let is_reached = |(partition, end)| saved.get(partition) >= Some(end);
        (self.ends.as_ref()).is_some_and(|it| it.iter().all(is_reached))
    }
}

/// Whether the table has a row whose last change is older than the snapshot that `began` at this time.
pub fn omits_a_row(began: u64, shown: &impl Shown) -> Result<bool> {
    shown.until_shown()?;
    let older = BTreeSet::from_iter(shown.puts_before(began, MOST_OLDER)?);
    let mut is_found = false;
    // A statement may have deleted those rows.
    if !older.is_empty() {
        shown.each_key(|key, _| is_found |= older.contains(&key.to_value()))?;
    }
    Ok(is_found)
}
