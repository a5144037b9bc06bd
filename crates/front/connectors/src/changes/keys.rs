//! Checks Debezium's events for a table whose key is not that of the messages.
//!
//! Debezium turns an update into a deletion and an insertion only if the message's key changes. And
//! unless the source sends whole rows, it makes up a deleted row's other columns, from zeros and defaults.

use skewproof_query::{Column, Table};

use super::{Object, Record, is_envelope, unwrap};

const CHANGED_KEY: &str = "the update changes this table's key but not the message's, so it would \
    leave the old row here; give this table the source's primary key";
const MADE_UP_KEY: &str = "the deletion's key is not in the message's key, and looks made up; give \
    this table the source's primary key, or the source REPLICA IDENTITY FULL";
/// Beside the number, Debezium makes up these.
const ZEROS: [&str; 6] = [
    "",
    "false",
    "1970-01-01",
    "1970-01-01 00:00:00",
    "1970-01-01T00:00:00.000000Z",
    "00000000-0000-0000-0000-000000000000",
];

/// Fails if an update gives its row another key.
pub(super) fn check_update(table: &Table, before: &Object, after: &Object) -> Result<(), String> {
    let differs = |&at: &usize| {
        let [old, new] = [before, after].map(|row| field(row, &table.columns[at]));
        (old.zip(new)).is_some_and(|(old, new)| old != "null" && old != new)
    };
    match table.key.iter().any(differs) {
        true => Err(CHANGED_KEY.into()),
        false => Ok(()),
    }
}

/// Whether a deletion's key may be made up. Fails if it could then name another row.
pub(super) fn check_deletion(table: &Table, record: &Record, key: &[u8]) -> Result<bool, String> {
    let Ok(Some((_, fields))) = unwrap(key, |it| Ok(is_envelope(it))) else {
        return Ok(false);
    };
    let is_foreign = |at: &&usize| field(&fields, &table.columns[**at]).is_none();
    let foreign = Vec::from_iter(table.key.iter().filter(is_foreign));
    let is_zero = |at: &&usize| {
        let text = record.values[**at]
            .as_deref()
            .map(|it| it.trim_matches('"'));
        text.is_some_and(|it| ZEROS.contains(&it) || it.parse() == Ok(0.0))
    };
    // A key that has all of the message's can name no other row.
    let has_source_key = table.key.len() - foreign.len() == fields.len();
    // Debezium makes up all of them or none, and a true key often has one zero.
    match !has_source_key && !foreign.is_empty() && foreign.iter().all(is_zero) {
        true => Err(MADE_UP_KEY.into()),
        false => Ok(!foreign.is_empty()),
    }
}

fn field<'a>(row: &Object<'a>, column: &Column) -> Option<&'a str> {
    let folded = || row.iter().find(|it| it.0.to_lowercase() == column.name);
    let json = row.get(&column.name).or_else(|| Some(folded()?.1))?;
    Some(json.get())
}
