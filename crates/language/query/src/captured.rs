//! Version columns that Debezium fills, rather than the source's row.
//!
//! None of them follows the order of commits. Times are shared by many changes, transaction ids are
//! given out at the start, and places in a log go back after a snapshot or in the next file. Only the
//! topic has the order. So a copier raises an LSN until it follows the topic, and the rest are refused.

use crate::{Column, SqlError, Stream, Type};

/// A column with this prefix is filled from the event's `source`, as by Debezium's own transform.
pub const SOURCE_PREFIX: &str = "__source_";
/// The names of PostgreSQL's LSN. The second is from the transform that flattens events.
const LSN: [&str; 2] = ["__source_lsn", "__lsn"];
/// What else that transform can add which looks like a version.
const FLATTENED: [&str; 11] = [
    "__ts_ms",
    "__ts_us",
    "__ts_ns",
    "__txid",
    "__sequence",
    "__pos",
    "__gtid",
    "__scn",
    "__commit_scn",
    "__change_lsn",
    "__commit_lsn",
];

impl Stream {
    /// The index of the version column, if this is a table that reads a topic and that column is an LSN.
    pub fn lsn_version(&self) -> Option<usize> {
        let (at, column) = self.version_from_topic()?;
        (LSN.contains(&&*column.name) && column.ty == Type::BigInt).then_some(at)
    }

    /// Fails if this is a table whose version column would make it drop some of its topic's changes.
    /// Logs hold such definitions, so it is no part of applying one.
    pub fn check_captured_version(&self) -> Result<(), SqlError> {
        let Some((_, column)) = self.version_from_topic() else {
            return Ok(());
        };
        let name = &*column.name.to_lowercase();
        let is_captured =
            name.starts_with(SOURCE_PREFIX) || LSN.contains(&name) || FLATTENED.contains(&name);
        if !is_captured || self.lsn_version().is_some() {
            return Ok(());
        }
        let message = format!(
            "\"{}\" cannot be the version column, since it does not follow the order of the \
            source's commits and changes would be lost; create the table without version_column",
            column.name
        );
        Err(SqlError::new("22023", message))
    }

    fn version_from_topic(&self) -> Option<(usize, &Column)> {
        let at = self.topic.as_ref().and(self.table.as_ref())?.version?;
        Some((at, &self.columns[at]))
    }
}
