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

mod habits;
mod keys;
mod logical;
mod lsn;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde_json::value::RawValue;
use skewproof_query::{ChangeFormat, DELETED, SOURCE_PREFIX, Stream, Table, Type};

use self::habits::Habits;
use self::logical::{Logical, LogicalTypes, Schemas};
pub use self::lsn::LsnOrder;

/// What Debezium's flattening transform adds to a deleted row.
const FLATTENED_DELETION: &str = "__deleted";
/// What Debezium sends for a large value that an update did not change: in a text, an array of texts,
/// an hstore (as a map, a string of JSON, and that string once it is read), bytes in base 64, an array of
/// those, and an array of UUIDs.
const UNAVAILABLE: [&str; 8] = [
    r#""__debezium_unavailable_value""#,
    r#"["__debezium_unavailable_value"]"#,
    r#"{"__debezium_unavailable_value":"__debezium_unavailable_value"}"#,
    r#""{\"__debezium_unavailable_value\":\"__debezium_unavailable_value\"}""#,
    r#"{"__debezium_unavailable_value": "__debezium_unavailable_value"}"#,
    r#""X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ==""#,
    r#"["X19kZWJleml1bV91bmF2YWlsYWJsZV92YWx1ZQ=="]"#,
    r#"["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]"#,
];
/// In an array of integers, it sends these bytes.
const UNAVAILABLE_BYTES: &[u8] = b"__debezium_unavailable_value";
const TRUNCATED: &str = "the source table was truncated, and its earlier rows stay here; delete \
    just those, or make the table again from a new snapshot in a new topic";
const UNCLEAR_TOMBSTONE: &str = "a decimal in the tombstone's key may be digits or base 64; \
    say format = 'upsert' or format = 'debezium'";
const UNCLEAR_KEY: &str = "the key may be a JSON string, or a text in quotes, since other keys \
    are plain text; write all keys as JSON";
const VERSIONLESS_TOMBSTONE: &str = "a tombstone has no version, so it cannot delete from this \
    table; with format = 'debezium', one that follows its deletion is ignored";
const LONE_TOMBSTONE: &str = "a tombstone has no version, and the deletion before it was not read, \
    as after compaction; if its row is still here, delete it";

type Object<'a> = BTreeMap<String, &'a RawValue>;

/// Reads the messages for one table.
pub struct Changes {
    stream: Arc<Stream>,
    format: Option<ChangeFormat>,
    key_schemas: Schemas,
    value_schemas: Schemas,
    /// For each kind of value that has been met, whether it is a Debezium event.
    kinds: BTreeSet<bool>,
    habits: Habits,
}

/// What is kept of one partition's earlier messages.
#[derive(Default)]
pub struct Preceding {
    pub order: LsnOrder,
    /// The key of the last message, if that was a deletion with a value.
    pub deleted_key: Option<Vec<u8>>,
}

/// What a message does to a table.
pub struct Change {
    /// One flat object of the table's columns.
    pub json: Vec<u8>,
    /// Whether it may wrongly lose to its row: see [`crate::deletions`].
    pub has_doubtful_version: bool,
    /// The columns whose null may stand for an array that its row holds: see [`crate::unchanged`].
    pub unclear_nulls: Vec<usize>,
    /// Whether it is a deletion whose key may be made up: see [`crate::unchanged`].
    pub has_doubtful_key: bool,
    /// The version that it was given, if the table's version column is an LSN.
    pub lsn_version: Option<u64>,
}

/// The JSON of each of a record's columns, where the message has given it.
struct Record<'a> {
    stream: &'a Stream,
    values: Vec<Option<Cow<'a, str>>>,
    is_flattened_deletion: bool,
    /// The columns that are null, and are arrays for which Debezium has no placeholder.
    null_arrays: Vec<usize>,
    has_doubtful_key: bool,
    habits: &'a mut Habits,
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
            kinds: BTreeSet::new(),
            habits: Habits::default(),
        })
    }

    /// Takes note of a message that has been copied already, since its tombstone may come next.
    pub fn pass_over(
        &mut self,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        preceding: &mut Preceding,
    ) {
        let order = std::mem::take(&mut preceding.order);
        let _copied = self.record(key, value, preceding);
        preceding.order = order;
    }

    /// A message's record, `None` if it changes nothing, or what is wrong with it.
    pub fn record(
        &mut self,
        key: Option<&[u8]>,
        value: Option<&[u8]>,
        preceding: &mut Preceding,
    ) -> Result<Option<Change>, String> {
        let table = self.stream.table.as_ref().expect("it is a table's stream");
        let Preceding { order, deleted_key } = preceding;
        let follows_its_deletion = key.is_some() && deleted_key.take().as_deref() == key;
        let lsn_column = self.stream.lsn_version();
        let needs_version = table.version.is_some() && lsn_column.is_none();
        if let (Some(key), &[column]) = (key, &table.key[..])
            && matches!(table.columns[column].ty, Type::Text | Type::Char(_))
        {
            self.habits.note_key(key);
        }
        let mut record = Record::new(&self.stream, &mut self.habits);
        let is_wrapper = |fields: &Object| match self.format {
            Some(ChangeFormat::Debezium) => Ok(is_envelope(fields)),
            _ => wraps_a_row(fields, table),
        };
        let value = value.map(|value| unwrap(value, is_wrapper));
        let mut is_debezium = self.format != Some(ChangeFormat::Upsert);
        let value = value.transpose()?.flatten();
        if let (None, Some(at)) = (&value, lsn_column) {
            record.values[at] = Some("null".into());
        }
        let is_deletion = match value {
            Some((schema, fields)) => {
                let types = self.value_schemas.types(schema)?;
                is_debezium = match self.format {
                    Some(format) => format == ChangeFormat::Debezium,
                    None => is_change_event(&fields),
                };
                record.habits.is_flattened = !is_debezium && is_flattened(&fields);
                self.kinds.insert(is_debezium || record.habits.is_flattened);
                let is_deletion = match is_debezium {
                    true => record.fill_from_event(&fields, types)?,
                    false => record.fill_from_upsert(&fields, types)?,
                };
                is_debezium |= record.habits.is_flattened;
                let is_repeated = is_deletion && (is_debezium || table.version.is_some());
                *deleted_key = key.filter(|_| is_repeated).map(Vec::from);
                let may_be_made_up = is_deletion && is_debezium && !record.habits.has_whole_rows;
                if let Some(key) = key.filter(|_| may_be_made_up) {
                    record.has_doubtful_key = keys::check_deletion(table, &record, key)?;
                }
                is_deletion
            }
            // Debezium's tombstone only repeats the deletion before it, unless compaction has removed that.
            None if needs_version && self.format == Some(ChangeFormat::Debezium) => {
                return follows_its_deletion
                    .then_some(None)
                    .ok_or(LONE_TOMBSTONE.into());
            }
            // Its key need not be the table's.
            None if follows_its_deletion && !needs_version => return Ok(None),
            None if needs_version => {
                return Err(VERSIONLESS_TOMBSTONE.into());
            }
            None if self.format.is_some() => true,
            // A tombstone's key is written as the values around it are.
            None => {
                is_debezium = self.kinds.last() != Some(&false);
                if self.kinds.len() != 1 && key.is_some_and(|key| is_unclear_key(key, table)) {
                    return Err(UNCLEAR_TOMBSTONE.into());
                }
                true
            }
        };
        if let Some(key) = key.filter(|_| table.key.iter().any(|&at| record.values[at].is_none())) {
            record.fill_from_key(table, key, &mut self.key_schemas, is_debezium)?;
        }
        record
            .finish(table, order, is_deletion, is_debezium)
            .map(Some)
    }
}

impl<'a> Record<'a> {
    fn new(stream: &'a Stream, habits: &'a mut Habits) -> Self {
        Self {
            stream,
            values: vec![None; stream.columns.len()],
            is_flattened_deletion: false,
            null_arrays: Vec::new(),
            has_doubtful_key: false,
            habits,
        }
    }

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
            Some("\"t\"") => return Err(TRUNCATED.into()),
            _ => return Err("expected a Debezium event whose op is c, r, u or d".into()),
        };
        // Only the op deletes, even if the source has a column of the name that does so here.
        let (is_needed, declared) = (
            needed(self.stream, is_deletion),
            self.stream.declared_columns().len(),
        );
        match part(name) {
            Some(row) => self.fill(&row, types, true, |at| at < declared && is_needed(at))?,
            None if is_deletion => {}
            None => return Err("expected a Debezium event with a row in \"after\"".into()),
        }
        // Only an update leaves values out, and none if the source sends whole rows.
        let is_update = event.get("op").is_some_and(|op| op.get() == "\"u\"");
        let before = is_update.then(|| part("before")).flatten();
        if is_update {
            self.habits.has_whole_rows = before.is_some();
        }
        if !is_update || before.is_some() {
            self.null_arrays.clear();
        }
        if let (Some(table), Some(before)) = (&self.stream.table, &before) {
            keys::check_update(table, before, &part("after").unwrap_or_default())?;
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
        let is_debezium = self.habits.is_flattened;
        self.fill(row, types, is_debezium, needed(self.stream, is_deletion))?;
        // It does not say whether the source sends whole rows, so a reject would have no remedy.
        self.null_arrays.clear();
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
            Some(_) if let Some((schema, fields)) = unwrap(key, |it| Ok(is_envelope(it)))? => {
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
        if is_json && self.habits.has_plain_keys() && bare == key {
            return Err(UNCLEAR_KEY.into());
        }
        self.values[column] = Some(match is_json {
            true => text.into(),
            false => serde_json::Value::from(text).to_string().into(),
        });
        Ok(())
    }

    /// Sets each wanted column that has no value yet to the field of its name or, failing that, to the
    /// one that has its name in lower case.
    fn fill(
        &mut self,
        fields: &Object<'a>,
        types: Option<&LogicalTypes>,
        is_debezium: bool,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<(), String> {
        let columns = &self.stream.columns;
        let position = |name: &str| columns.iter().position(|column| column.name == name);
        let mut folded = BTreeSet::new();
        for (name, json) in fields {
            let mut found = position(name);
            if found.is_none() {
                let lower = name.to_lowercase();
                found =
                    position(&lower).filter(|&at| is_wanted(at) && !fields.contains_key(&lower));
                if found.is_some_and(|at| !folded.insert(at)) {
                    return Err(format!(
                        "column \"{lower}\": two fields have its name, in different cases"
                    ));
                }
            }
            let Some(at) = found.filter(|&at| is_wanted(at) && self.values[at].is_none()) else {
                continue;
            };
            let (json, column) = (json.get(), &columns[at]);
            let logical = match types {
                Some(types) => types.get(name).copied(),
                None if is_debezium => self.habits.assume(at, column.ty, json),
                None => None,
            };
            let logical = logical.filter(|it| is_debezium || !matches!(it, Logical::Array { .. }));
            if is_debezium && column.ty == Type::Jsonb && json == "null" {
                let may_be_array = match types {
                    Some(_) => logical.is_some_and(Logical::lacks_placeholder),
                    None => self.habits.lacks_placeholder(at),
                };
                self.null_arrays.extend(may_be_array.then_some(at));
            }
            let converted = logical.filter(|_| json != "null").map(|logical| {
                let unreadable =
                    || format!("column \"{name}\": cannot read {json:.80} as {logical}");
                logical.to_json(json, column.ty).ok_or_else(unreadable)
            });
            self.values[at] = Some(converted.transpose()?.unwrap_or(json.into()));
        }
        Ok(())
    }

    /// Gives it its version, and keeps only what a deletion needs.
    fn finish(
        mut self,
        table: &Table,
        order: &mut LsnOrder,
        is_deletion: bool,
        is_debezium: bool,
    ) -> Result<Change, String> {
        if is_deletion {
            let ignored = (0..table.columns.len()).filter(|&at| !table.is_needed_to_delete(at));
            ignored.for_each(|at| self.values[at] = None);
            self.values[table.deleted_column()] = Some("true".into());
        }
        let mut lsn_version = None;
        if let Some(lsn) = (self.stream.lsn_version()).and_then(|at| self.values[at].as_mut()) {
            let version = order.version(lsn)?;
            (*lsn, lsn_version) = (version.to_string().into(), Some(version));
        }
        let json = self.to_json()?;
        let has_doubtful_version = match lsn_version {
            Some(version) => {
                order.advance(version);
                order.is_doubtful(version)
            }
            None => {
                is_deletion
                    && (is_debezium || self.is_flattened_deletion)
                    && table.version.is_some()
            }
        };
        Ok(Change {
            json,
            has_doubtful_version,
            unclear_nulls: self.null_arrays,
            has_doubtful_key: self.has_doubtful_key,
            lsn_version,
        })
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

/// Whether a value is an envelope, and not a row of a table whose own columns have those names.
fn wraps_a_row(fields: &Object, table: &Table) -> Result<bool, String> {
    if !is_envelope(fields) {
        return Ok(false);
    }
    let has = |name: &str| table.columns.iter().any(|column| column.name == name);
    let [schema, payload] = ["schema", "payload"].map(|name| fields[name].get());
    if schema != "null" {
        let is_struct = |it: Object| it.get("type").is_some_and(|ty| ty.get() == "\"struct\"");
        return Ok(
            !(has("schema") || has("payload")) || object(schema.as_bytes()).is_some_and(is_struct)
        );
    } else if !(has("schema") && has("payload")) {
        return Ok(true);
    }
    let may_be_row =
        |it: Object| is_change_event(&it) || it.keys().any(|name| has(&name.to_lowercase()));
    match payload == "null" || object(payload.as_bytes()).is_some_and(may_be_row) {
        true => Err(
            "the value may be a row, or an envelope around one; give it a third field, or a schema"
                .into(),
        ),
        false => Ok(false),
    }
}

/// Whether a key without a schema has a decimal that reads as one number in digits, and as another in
/// base 64.
fn is_unclear_key(key: &[u8], table: &Table) -> bool {
    let Ok(Some((None, fields))) = unwrap(key, |it| Ok(is_envelope(it))) else {
        return false;
    };
    let is_unclear = |ty: Type, json: &str| {
        matches!(logical::assumed(ty, json), Some(Logical::Decimal(_)))
            && json.trim_matches('"').parse::<f64>().is_ok()
    };
    let mut columns = table.key.iter().map(|&at| &table.columns[at]);
    columns.any(|column| {
        (fields.iter()).any(|(name, json)| {
            name.eq_ignore_ascii_case(&column.name) && is_unclear(column.ty, json.get())
        })
    })
}

/// Whether a row has a field that Debezium's flattening adds, which is always a string.
fn is_flattened(row: &Object) -> bool {
    let has = |name| row.get(name).is_some_and(|it| it.get().starts_with('"'));
    has(FLATTENED_DELETION) || has("__op")
}

fn is_change_event(fields: &Object) -> bool {
    let has = |name| fields.contains_key(name);
    has("op") && (has("before") || has("after"))
}

/// The schema, if there is one, and the fields of a key or a value. `None` if it is null.
fn unwrap(
    json: &[u8],
    is_wrapper: impl Fn(&Object) -> Result<bool, String>,
) -> Result<Option<(Option<&str>, Object<'_>)>, String> {
    let parse = |json| {
        let fields = serde_json::from_slice::<Option<Object>>(json);
        fields.map_err(|_| "expected one whole JSON object".to_owned())
    };
    Ok(match parse(json)? {
        Some(fields) if is_wrapper(&fields)? => {
            let schema = Some(fields["schema"].get()).filter(|schema| *schema != "null");
            parse(fields["payload"].get().as_bytes())?.map(|payload| (schema, payload))
        }
        fields => fields.map(|fields| (None, fields)),
    })
}
