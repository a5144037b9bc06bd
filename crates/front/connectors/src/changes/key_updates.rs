//! An update of a key, which Debezium sends as two halves: a deletion and an insertion.
//!
//! They are applied together or not at all, as far as one fetch holds both. And under a deferrable key, a
//! row can arrive at a key before the row that had it leaves, so that deletion must spare the newcomer.

use skewproof_query::{Type, Value};

use super::doubts::check_that_it_was_sent;
use super::envelopes::{self, Event, object, position};
use super::keys::typed;
use super::schema::{Fields, described};
use super::{Changes, Raw};

/// What a message says of the update that it is a part of, even if it is bad.
#[derive(Clone, Copy)]
pub struct Half {
    /// Both halves have this LSN.
    pub lsn: u64,
    pub is_deletion: bool,
}

impl Half {
    pub fn of(raw: Raw) -> Option<Self> {
        let value = raw.value.filter(|_| raw.updates_key)?;
        let event = envelopes::unwrap(value, &[]).ok()??.fields;
        let source = object(event.get("source")?.get().as_bytes())?;
        Some(Self {
            lsn: source.get("lsn")?.get().parse().ok()?,
            is_deletion: event.get("op")?.get() == "\"d\"",
        })
    }
}

impl Changes {
    /// Some values of the row that a deletion removes, by column, unless Debezium may have made them up.
    pub(super) fn old_row(&self, deletion: &Event, fields: &Fields) -> Vec<(usize, Value)> {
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
        if is_whole { values } else { Vec::new() }
    }
}
