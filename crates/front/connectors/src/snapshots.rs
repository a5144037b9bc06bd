//! Notices that one of Debezium's snapshots has left out a row of the table.
//!
//! Debezium takes a new snapshot when it has lost its place, and never sends the deletions that it missed. It marks
//! a snapshot's first and last row. Once the table has all that the topic had after the last, each row of the
//! source has a change that is no older than the first. A row that has none is not in the source.
//!
//! That holds only if none of those changes was rejected, and only one table of a source writes the topic, unlike the
//! shards of one that are routed together. The times are kept in notes, so a copier that
//! starts goes on with the check. A table with a version column of its source's own has no origins to check.

use std::time::Duration;

use anyhow::Result;

use crate::lag::{Ends, Saved};
use crate::origins::{KeyHash, Origin, has_other_writers};
use crate::proofs::SAMPLE_ROWS;
use crate::settling::Shown;

pub const OMITS_ROWS: &str = "a new snapshot of Debezium's lacks rows that are here; unless it was meant to \
    be partial, their deletions were never sent, so delete them, or make the table again from a snapshot in \
    a new topic";
/// A snapshot's other rows, and the deletions that were made as it began, may come this much later than its last.
const STRAGGLING: Duration = Duration::from_secs(5);

/// What Debezium says of a snapshot's row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SnapshotEnd {
    First,
    Last,
}

/// Waits until the table has all of a snapshot whose last row it has met.
#[derive(Default)]
pub struct Awaited {
    /// When that snapshot began, and when its last row was met.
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
    if !shown.has_put_before(began)? {
        return Ok(false);
    } else if !has_other_writers(&shown.progress()?) {
        return Ok(true);
    }
    // A statement may have deleted that row. Only a small table can be searched for it.
    let keys = Vec::from_iter(
        shown
            .some_keys(SAMPLE_ROWS)?
            .iter()
            .map(|it| KeyHash::of(it)),
    );
    let is_omitted = |it: &Origin| it.is_put_before(began);
    Ok(keys.len() == SAMPLE_ROWS || shown.origins(&keys)?.iter().flatten().any(is_omitted))
}
