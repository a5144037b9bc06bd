//! Reads a topic's messages as the puts and deletions of a table. No I/O.
//!
//! A message is one of three things:
//!
//! - A Debezium change event, whose `op` says whether to put its `after` or delete its `before`.
//! - An upsert, which is the row itself.
//! - A tombstone, which has no value, and deletes the row that its key names.
//!
//! Keys and values may be wrapped in Kafka Connect's `{"schema": ..., "payload": ...}`. Each message
//! becomes one flat JSON object of the table's columns, which is then decoded like a stream's record.

mod logical;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use serde_json::value::RawValue;
use skewproof_query::{ChangeFormat, DELETED, Stream, Table, Type};

use self::logical::{LogicalTypes, Schemas};

/// A column with this prefix is filled from the event's `source`, as by Debezium's own transform.
const SOURCE_PREFIX: &str = "__source_";
/// What Debezium's flattening transform adds to a deleted row.
const FLATTENED_DELETION: &str = "__deleted";
/// What Debezium sends for a large value that an update did not change: in a text, an array of texts,
/// an hstore (as a map, a string of JSON, and that string once it is read), and bytes in base 64.
const UNAVAILABLE: [&str; 6] = [
    r#""__debezium_unavailable_value""#,
    r#"["__debezium_unavailable_value"]"#,
    r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#,
    r#""{\"__debezium_unavailable_value\":\"__debezium_unavailable_value\"}""#,
    r#"{"__debezium_unavailable_value": "__debezium_unavailable_value"}"#,
    r#""X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==""#,
];
/// In an array of integers, it sends these bytes.
const UNAVAILABLE_BYTES: &[u8] = b"__debezium_unavailable_value";

type Object<'a> = BTreeMap<String, &'a RawValue>;

/// Reads the messages for one table.
pub struct Changes {
    stream: Arc<Stream>,
    format: Option<ChangeFormat>,
    key_schemas: Schemas,
    value_schemas: Schemas,
}

/// What a message does to a table.
pub struct Change {
    /// One flat object of the table's columns.
    pub json: Vec<u8>,
    /// Whether it is a deletion whose version Debezium may have made up: see [`crate::deletions`].
    pub has_doubtful_version: bool,
}

/// The JSON of each of a record's columns, where the message has given it.
struct Record<'a> {
    stream: &'a Stream,
    values: Vec<Option<Cow<'a, str>>>,
    is_flattened_deletion: bool,
}

impl Changes {
    /// `None` unless the stream is that of a table that reads a topic.
    pub fn new(stream: &Arc<Stream>) -> Option<Self> {
        stream.table.as_ref()?;
        Some(Self {
            stream: stream.clone(),
            format: stream.topic.as_ref()?.format,
            key_schemas: Schemas::default(),
            value_schemas: Schemas::default(),
        })
    }

    /// A message's record, `None` if it changes nothing, or what is wrong with it.
    pub fn record(
        &mut self,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
    ) -> Result<Option<Change>, String> {
        let table = self.stream.table.as_ref().expect("it is a table's stream");
        let mut record = Record {
            stream: &self.stream,
            values: vec![None; self.stream.columns.len()],
            is_flattened_deletion: false,
        };
        let mut is_debezium = self.format != Some(ChangeFormat::Upsert);
        let is_deletion = match value.map(unwrap).transpose()?.flatten() {
            Some((schema, fields)) => {
                let types = self.value_schemas.types(schema)?;
                is_debezium = match self.format {
                    Some(format) => format == ChangeFormat::Debezium,
                    None => is_change_event(&fields),
                };
                match is_debezium {
                    true => record.fill_from_event(&fields, types)?,
                    false => record.fill_from_upsert(&fields, types)?,
                }
            }
            // Debezium's tombstone only repeats the deletion before it.
            None if table.version.is_some() && self.format == Some(ChangeFormat::Debezium) => {
                return Ok(None);
            }
            None if table.version.is_some() => {
                return Err(
                    "a tombstone has no version, so it cannot delete from this table; \
                    with format = 'debezium', tombstones are ignored"
                        .into(),
                );
            }
            None => true,
        };
        if let Some(key) = key.filter(|_| table.key.iter().any(|&at| record.values[at].is_none())) {
            record.fill_from_key(table, key, &mut self.key_schemas, is_debezium)?;
        }
        if is_deletion {
            let ignored = (0..table.columns.len()).filter(|&at| !table.is_needed_to_delete(at));
            ignored.for_each(|at| record.values[at] = None);
            record.values[table.deleted_column()] = Some("true".into());
        }
        let is_captured = is_deletion && (is_debezium || record.is_flattened_deletion);
        let is_from_the_row = |at: usize| !table.columns[at].name.starts_with(SOURCE_PREFIX);
        Ok(Some(Change {
            json: record.to_json()?,
            has_doubtful_version: is_captured && table.version.is_some_and(is_from_the_row),
        }))
    }
}

impl<'a> Record<'a> {
    /// Returns whether the event is a deletion.
    fn fill_from_event(
        &mut self,
        event: &Object<'a>,
        types: Option<&LogicalTypes>,
    ) -> Result<bool, String> {
        let part = |name: &str| {
            event
                .get(name)
                .and_then(|part| object(part.get().as_bytes()))
        };
        let (is_deletion, name) = match event.get("op").map(|op| op.get()) {
            Some("\"c\"" | "\"r\"" | "\"u\"") => (false, "after"),
            Some("\"d\"") => (true, "before"),
            Some("\"t\"") => return Err("the source table was truncated: run TRUNCATE here".into()),
            _ => return Err("expected a Debezium event whose op is c, r, u or d".into()),
        };
        match part(name) {
            Some(row) => self.fill(&row, types, true, needed(self.stream, is_deletion))?,
            None if is_deletion => {}
            None => return Err("expected a Debezium event with a row in \"after\"".into()),
        }
        let mut columns = self.stream.columns.iter();
        if columns.any(|column| column.name.starts_with(SOURCE_PREFIX)) {
            let source = part("source").into_iter().flatten();
            let source = source.map(|(name, value)| (format!("{SOURCE_PREFIX}{name}"), value));
            self.fill(&source.collect(), None, false, |_| true)?;
        }
        Ok(is_deletion)
    }

    /// Returns whether the row is marked as deleted.
    fn fill_from_upsert(
        &mut self,
        row: &Object<'a>,
        types: Option<&LogicalTypes>,
    ) -> Result<bool, String> {
        let flag = row.get(FLATTENED_DELETION);
        self.is_flattened_deletion = flag.is_some_and(|it| it.get().trim_matches('"') == "true");
        let is_deletion =
            self.is_flattened_deletion || row.get(DELETED).is_some_and(|it| it.get() == "true");
        self.fill(row, types, false, needed(self.stream, is_deletion))?;
        Ok(is_deletion)
    }

    /// Fills the key's columns that the value has left out. A key of one column may be a bare value.
    fn fill_from_key(
        &mut self,
        table: &Table,
        key: &'a [u8],
        schemas: &mut Schemas,
        is_debezium: bool,
    ) -> Result<(), String> {
        let mut bare = key;
        match object(key) {
            Some(wrapper)
                if is_envelope(&wrapper)
                    && object(wrapper["payload"].get().as_bytes()).is_none() =>
            {
                bare = wrapper["payload"].get().as_bytes();
            }
            Some(_) if let Some((schema, fields)) = unwrap(key)? => {
                let types = schemas.types(schema)?;
                return self.fill(&fields, types, is_debezium, |at| table.key.contains(&at));
            }
            _ => {}
        }
        let (&[column], Ok(text)) = (&table.key[..], str::from_utf8(bare)) else {
            return Err("expected a key that is a JSON object".into());
        };
        let is_json = match self.stream.columns[column].ty {
            ty if ty == Type::Boolean || ty.is_number() => {
                serde_json::from_str::<&RawValue>(text).is_ok()
            }
            _ => serde_json::from_str::<String>(text).is_ok(),
        };
        self.values[column] = Some(match is_json {
            true => text.into(),
            false => serde_json::Value::from(text).to_string().into(),
        });
        Ok(())
    }

    /// Sets each wanted column that has no value yet to the field of its name.
    fn fill(
        &mut self,
        fields: &Object<'a>,
        types: Option<&LogicalTypes>,
        is_debezium: bool,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<(), String> {
        let columns = &self.stream.columns;
        let position = |name: &str| columns.iter().position(|column| column.name == name);
        for (name, json) in fields {
            let found = position(name).or_else(|| position(&name.to_lowercase()));
            let Some(at) = found.filter(|&at| is_wanted(at) && self.values[at].is_none()) else {
                continue;
            };
            let (json, column) = (json.get(), &columns[at]);
            let logical = match types {
                Some(types) => types.get(name).copied(),
                None => logical::assumed(column.ty, json).filter(|_| is_debezium),
            };
            let converted = logical.filter(|_| json != "null").map(|logical| {
                let unreadable =
                    || format!("column \"{name}\": cannot read {json:.80} as {logical}");
                logical.to_json(json, column.ty).ok_or_else(unreadable)
            });
            self.values[at] = Some(converted.transpose()?.unwrap_or(json.into()));
        }
        Ok(())
    }

    fn to_json(&self) -> Result<Vec<u8>, String> {
        let mut fields = Vec::new();
        for (column, value) in self.stream.columns.iter().zip(&self.values) {
            let Some(value) = value else { continue };
            if is_unavailable(value) {
                return Err(format!(
                    "column \"{}\": Debezium left out its value; \
                     give the source table REPLICA IDENTITY FULL",
                    column.name
                ));
            }
            fields.push(format!(
                "{}:{value}",
                serde_json::Value::from(&*column.name)
            ));
        }
        Ok(format!("{{{}}}", fields.join(",")).into_bytes())
    }
}

/// The columns to read from a row. A deletion must not fail for a value that it has no use for.
fn needed(stream: &Stream, is_deletion: bool) -> impl Fn(usize) -> bool {
    move |at| !is_deletion || (stream.table.as_ref()).is_some_and(|it| it.is_needed_to_delete(at))
}

fn is_unavailable(json: &str) -> bool {
    let numbers = || serde_json::from_str::<Vec<u8>>(json).is_ok_and(|it| it == UNAVAILABLE_BYTES);
    UNAVAILABLE.contains(&json) || (json.starts_with("[95,") && numbers())
}

fn object(json: &[u8]) -> Option<Object<'_>> {
    serde_json::from_slice(json).ok()
}

fn is_envelope(fields: &Object) -> bool {
    fields.keys().eq(["payload", "schema"])
}

fn is_change_event(fields: &Object) -> bool {
    let has = |name| fields.contains_key(name);
    has("op") && (has("before") || has("after"))
}

/// The schema, if there is one, and the fields of a key or a value. `None` if it is null.
fn unwrap(json: &[u8]) -> Result<Option<(Option<&str>, Object<'_>)>, String> {
    let parse = |json| {
        let fields = serde_json::from_slice::<Option<Object>>(json);
        fields.map_err(|_| "expected one whole JSON object".to_owned())
    };
    Ok(match parse(json)? {
        Some(fields) if is_envelope(&fields) => {
            let schema = Some(fields["schema"].get()).filter(|schema| *schema != "null");
            parse(fields["payload"].get().as_bytes())?.map(|payload| (schema, payload))
        }
        fields => fields.map(|fields| (None, fields)),
    })
}
