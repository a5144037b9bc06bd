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

/// Whether Debezium adds a field of this name. A column is read differently for having one.
fn is_captured(name: &str) -> bool {
    let name = &*name.to_lowercase();
    name.starts_with(SOURCE_PREFIX) || LSN.contains(&name) || FLATTENED.contains(&name)
}

impl Stream {
    /// Fails if it reads a topic, and one of its columns has gained or lost such a name since it was `old`.
    pub fn check_captured_names(&self, old: &Self) -> Result<(), SqlError> {
        for (at, column) in self
            .columns
            .iter()
            .enumerate()
            .filter(|_| self.topic.is_some())
        {
            let before = old.column_in(self.slot(at)).map(|it| &old.columns[it].name);
            let names = before
                .filter(|it| **it != column.name)
                .map(|it| [it, &column.name]);
            if let Some(name) = names.into_iter().flatten().find(|it| is_captured(it)) {
                let message = format!(
                    "no column can be renamed from or to \"{name}\", since that name says how Debezium's \
                     field is read; give it another name in a view"
                );
                return Err(SqlError::new("0A000", message));
            }
        }
        Ok(())
    }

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
        let field = self.mapping.path_of(&column.name).pop().unwrap_or_default();
        if !(is_captured(&column.name) || is_captured(field)) || self.lsn_version().is_some() {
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
