//! An update of a key, which Debezium sends as two halves: a deletion and an insertion.
//!
//! They are applied together or not at all, as far as one fetch holds both. And under a deferrable key, a
//! row can arrive at a key before the row that had it leaves, so that deletion must spare the newcomer.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use serde_json::value::RawValue;
use skewproof_query::{Type, Value};

use super::doubts::check_that_it_was_sent;
use super::envelopes::{self, Event, object, position};
use super::keys::typed;
use super::schema::{Fields, described};
use super::{Changes, Raw};

/// The fields that say where one row was changed, for PostgreSQL, MySQL, SQL Server and Oracle.
const PLACES: [&[&str]; 4] = [
    &["lsn"],
    &["file", "pos", "row"],
    &["change_lsn"],
    &["scn", "row_id"],
];

/// What a message says of the update that it is a part of, even if it is bad.
#[derive(Clone, Copy)]
pub struct Half {
    /// A hash of where its source made it, which both halves share.
    pub place: u64,
    pub is_deletion: bool,
}

impl Half {
    pub fn of(raw: Raw) -> Option<Self> {
        let value = raw.value.filter(|_| raw.updates_key)?;
        let event = envelopes::unwrap(value, &[]).ok()??.fields;
        let source = event
            .get("source")
            .and_then(|it| object(it.get().as_bytes()));
        let field = |name: &&str| {
            let flattened = |prefix| event.get(&format!("{prefix}{name}"));
            let own = source.as_ref().and_then(|it| it.get(*name));
            let json = own
                .or_else(|| flattened("__source_").or(flattened("__")))?
                .get();
            (json != "null").then_some(json)
        };
        let place = |names: &&[&str]| names.iter().map(field).collect::<Option<Vec<_>>>();
        let op = event.get("__op").or(event.get("op")).map(|it| it.get());
        let is_flagged = |it: &&RawValue| it.get().trim_matches('"') == "true";
        Some(Self {
            place: BuildHasherDefault::<DefaultHasher>::new()
                .hash_one(PLACES.iter().find_map(place)?),
            is_deletion: op == Some("\"d\"") || event.get("__deleted").is_some_and(is_flagged),
        })
    }
}

impl Changes {
    /// Some values of the row that a deletion removes, by column, and whether Debezium cannot have made them up.
    pub(super) fn old_row(&self, deletion: &Event, fields: &Fields) -> (Vec<(usize, Value)>, bool) {
        let (table, reader) = (self.table(), self.reader(deletion.writer));
        let (mut is_whole, mut values) = (self.topic().spelling.has_whole_rows, Vec::new());
        for (name, json) in &deletion.row {
            let (json, field) = (json.get(), described(&self.stream, fields, name));
            let at = position(&table.columns, name);
            if name.starts_with("__")
                || at.is_some_and(|at| table.key.contains(&at))
                || check_that_it_was_sent(name, json).is_err()
            {
                continue;
            }
            // Debezium makes up values only for columns that cannot be null.
            is_whole |=
                field.is_some_and(|it| it.is_optional && json != "null" && !it.is_default(json));
            if let Some(at) = at.filter(|at| table.columns[*at].ty != Type::Jsonb)
                && let Ok(read) = reader.read(at, json, field.map(|it| it.written))
            {
                let null = (json == "null").then_some(Value::Null);
                values.extend(typed(&table.columns[at], &read).or(null).map(|it| (at, it)));
            }
        }
        (values, is_whole)
    }
}
