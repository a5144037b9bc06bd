//! The table in which the copier of a topic records where another table's rows came from.
//!
//! It is created, renamed and dropped with that table, and nothing else may change it.

use super::stream_text::{StreamText, name_of};
use crate::{Catalog, ORIGINS_SUFFIX, SqlError, Stream, quote_identifier};

/// The `connectors` crate's `origins/mod.rs` says what they hold.
const COLUMNS: &str = "key_hash TEXT PRIMARY KEY, revision BIGINT, effect BIGINT, topic BIGINT, \
    kafka_partition BIGINT, place BIGINT, reached BIGINT, millis BIGINT, source_millis BIGINT, \
    snapshot_millis BIGINT, lsn BIGINT, round_millis BIGINT, reading BIGINT, slots BIGINT, \
    last_lsn BIGINT, other_rows BIGINT";

/// The statement that creates the origins of `table`, unless they exist.
pub fn origins_definition(table: &Stream) -> Result<String, SqlError> {
    let name = format!("{}{ORIGINS_SUFFIX}", table.name);
    let options = StreamText::of(table)?.options;
    let remembered = (options.iter()).find(|it| name_of(it) == "remember_deletions");
    Ok(format!(
        "CREATE TABLE IF NOT EXISTS {} ({COLUMNS}) WITH (version_column = 'revision'{})",
        quote_identifier(&name),
        remembered.map(|it| format!(", {it}")).unwrap_or_default()
    ))
}

/// Fails if a statement has altered or dropped the origins of a table that stays, or has made some for none.
pub(super) fn check(before: &Catalog, after: &Catalog) -> Result<(), SqlError> {
    let pending = after.replacements().iter().flat_map(|it| &it.stream);
    for stream in after.streams().chain(pending) {
        let is_new = stream.id > before.last_id && stream.name.ends_with(ORIGINS_SUFFIX);
        if is_new && after.table_of_origins(stream).is_none() {
            let why = format!("a name that ends in {ORIGINS_SUFFIX} is reserved");
            return Err(SqlError::new("42602", why));
        }
        let (table, origins) = match after.table_of_origins(stream) {
            Some(table) => (table, Some(stream)),
            None => (stream, after.origins_of(stream)),
        };
        let old = (before.stream(&table.name)).filter(|it| it.id == table.id);
        if let Some(old) = old.and_then(|it| before.origins_of(it))
            && origins != Some(old)
        {
            return Err(belongs(old, table));
        }
    }
    Ok(())
}

pub(super) fn belongs(origins: &Stream, table: &Stream) -> SqlError {
    let why = format!("\"{}\" belongs to \"{}\"", origins.name, table.name);
    SqlError::new("2BP01", why)
}
