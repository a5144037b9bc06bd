//! Finds the row in a message's value, and what the value says was done to it.

use std::collections::BTreeMap;

use serde_json::value::RawValue;
use skewproof_query::{ChangeFormat, Column, DELETED, Stream, Table, Type, Value};

use super::paths::{self, by_columns};
use super::values::Writer;
use crate::origins::Step;
use crate::precedence::{LogPlace, SourceTime};
use crate::snapshots::SnapshotEnd;

/// What Debezium's flattening can add to a row. Both are always strings.
const FLATTENED_DELETION: &str = "__deleted";
const FLATTENED_OP: &str = "__op";
pub const TRUNCATED: &str = "the source table was truncated, and its earlier rows stay here; delete \
    just those, or make the table again from a new snapshot in a new topic";
const ROW_OR_EVENT: &str =
    "the value may be a row or a change event; say format = 'plain' or format = 'debezium'";
const ROW_OR_WRAPPER: &str =
    "the value may be a row, or an envelope around one; give it a third field, or a schema";

pub type Object<'a> = BTreeMap<String, &'a RawValue>;

/// A key or a value, out of Kafka Connect's `{"schema": ..., "payload": ...}` if it was in one.
pub struct Unwrapped<'a> {
    pub schema: Option<&'a str>,
    pub fields: Object<'a>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Op {
    /// A row of a snapshot.
    Read,
    Insert,
    Update,
    /// Any of those.
    Put,
    Delete,
}

/// What a value says.
pub struct Event<'a> {
    pub op: Op,
    pub writer: Writer,
    /// The new row, or the old one of a deletion.
    pub row: Object<'a>,
    /// The old row of an update, if the source sends it.
    pub before: Option<Object<'a>>,
    /// Debezium's account of where the change was made.
    source: Option<&'a RawValue>,
}

impl<'a> Event<'a> {
    pub fn of(
        value: Object<'a>,
        stream: &Stream,
        table: &Table,
        format: Option<ChangeFormat>,
    ) -> Result<Self, String> {
        let looks_like_event =
            |has: &dyn Fn(&str) -> bool| has("op") && (has("before") || has("after"));
        match format {
            Some(ChangeFormat::Debezium) => Self::of_debezium(&value, stream, table),
            None if is_truncation(&value, table) => Err(TRUNCATED.into()),
            None if looks_like_event(&|name| value.contains_key(name)) => {
                let may_be_row = value.keys().all(|name| is_column(table, name))
                    || (is_column(table, "op") && has_key(&value, table));
                match may_be_row {
                    true => Err(ROW_OR_EVENT.into()),
                    false => Self::of_debezium(&value, stream, table),
                }
            }
            _ => {
                let checked = paths::check(stream, &value);
                match Self::of_row(by_columns(stream, value), table, format) {
                    Ok(event) if event.op == Op::Delete => Ok(event),
                    event => checked.and(event),
                }
            }
        }
    }

    /// With no more than where it was made, and whether for a snapshot. `None` if it does not say that.
    pub fn without_row(value: Object<'a>) -> Option<Self> {
        let is_flattened = value.contains_key(FLATTENED_OP);
        let op = match op_in(&value, if is_flattened { FLATTENED_OP } else { "op" }) {
            Ok(op) if op? == Op::Read => Op::Read,
            _ => Op::Delete,
        };
        Some(Self {
            op,
            writer: Writer::Debezium,
            before: None,
            source: value.get("source").copied().filter(|_| !is_flattened),
            row: if is_flattened { value } else { Object::new() },
        })
    }

    /// The row that a value has in this format, whether or not the value is sound.
    pub fn unchecked_row(
        value: Object<'a>,
        stream: &Stream,
        format: ChangeFormat,
    ) -> Option<Object<'a>> {
        let part = |name| object(value.get(name)?.get().as_bytes());
        let row = match format {
            ChangeFormat::Debezium => value.get("op").and(part("after").or(part("before")))?,
            _ => value,
        };
        Some(by_columns(stream, row))
    }

    fn of_debezium(event: &Object<'a>, stream: &Stream, table: &Table) -> Result<Self, String> {
        let raw = |name: &str| object(event.get(name)?.get().as_bytes());
        let part = |name: &str| Some(by_columns(stream, raw(name)?));
        let op = op_in(event, "op")?.ok_or("expected a Debezium event whose op is c, r, u or d")?;
        let row = match op {
            Op::Delete => part("before").unwrap_or_default(),
            _ => {
                let after = raw("after").unwrap_or_default();
                paths::check(stream, &after)?;
                Some(by_columns(stream, after))
                    .filter(|row| row.keys().any(|it| is_column(table, it)))
                    .ok_or("expected a Debezium event with a row of this table in \"after\"")?
            }
        };
        Ok(Self {
            op,
            writer: Writer::Debezium,
            row,
            before: (op == Op::Update).then(|| part("before")).flatten(),
            source: event.get("source").copied(),
        })
    }

    fn of_row(
        row: Object<'a>,
        table: &Table,
        format: Option<ChangeFormat>,
    ) -> Result<Self, String> {
        let json = |name: &str| {
            let is_mark = |it: &str| {
                it.eq_ignore_ascii_case(name)
                    && table.columns.iter().all(|column| column.name != it)
            };
            let folded = || Some(row.iter().find(|it| is_mark(it.0))?.1);
            row.get(name).or_else(folded).map_or("", |it| it.get())
        };
        let is_marked = [FLATTENED_DELETION, FLATTENED_OP].map(|it| json(it).starts_with('"'));
        let writer = match format {
            Some(ChangeFormat::Plain) => Writer::Plain,
            Some(ChangeFormat::Flattened) => Writer::Debezium,
            _ if is_marked.contains(&true) => Writer::Debezium,
            _ => Writer::Either,
        };
        // Beside Debezium's own marks, `_deleted` is a column of the source.
        let is_deletion = is_true(json(FLATTENED_DELETION))
            || (json(DELETED) == "true" && !is_marked.contains(&true));
        let op = match writer {
            _ if is_deletion => Op::Delete,
            Writer::Debezium => op_in(&row, FLATTENED_OP)?.unwrap_or(Op::Put),
            _ => Op::Put,
        };
        if op != Op::Delete {
            check_that_it_is_a_row(&row, table, format.is_some())?;
        }
        Ok(Self {
            op,
            writer,
            row,
            before: None,
            source: None,
        })
    }

    /// The JSON of those columns of the table's key that the row has.
    pub fn key_json(&self, table: &Table) -> String {
        let parts = (table.key.iter()).filter_map(|&at| field(&self.row, &table.columns[at]));
        Vec::from_iter(parts).join(",")
    }

    pub fn source(&self) -> Object<'a> {
        (self.source.and_then(|it| object(it.get().as_bytes()))).unwrap_or_default()
    }

    pub fn is_flattened(&self) -> bool {
        self.row.contains_key(FLATTENED_OP)
    }

    /// Whether it says what was done, as a flattened row does only with `__op`.
    fn has_op(&self) -> bool {
        self.writer == Writer::Debezium
            && (self.source.is_some() || self.row.contains_key(FLATTENED_OP))
    }

    /// Some connectors give a snapshot's rows the time 0, which is none.
    pub fn source_time(&self) -> Option<SourceTime> {
        #[derive(serde::Deserialize)]
        struct Source {
            ts_ms: u64,
        }
        let millis = match self.source {
            Some(source) => serde_json::from_str::<Source>(source.get()).ok()?.ts_ms,
            // `__ts_ms` is the connector's time.
            None if self.has_op() => self.row.get("__source_ts_ms")?.get().parse().ok()?,
            None => return None,
        };
        let is_snapshot = self.op == Op::Read;
        (millis > 0).then_some(SourceTime {
            millis,
            is_snapshot,
        })
    }

    /// An incremental snapshot does not count, since changes are sent all through it.
    pub fn is_of_snapshot(&self) -> bool {
        self.op == Op::Read
            && self
                .source_field("snapshot")
                .is_some_and(|it| it != "\"incremental\"")
    }

    /// Which end of its table's snapshot it is, if any. A lone row is marked only as the last.
    pub fn snapshot_end(&self) -> Option<SnapshotEnd> {
        let mark = (self.op == Op::Read).then(|| self.source_field("snapshot"))??;
        match mark.trim_matches('"') {
            "first" | "first_in_data_collection" => Some(SnapshotEnd::First),
            "last" | "last_in_data_collection" => Some(SnapshotEnd::Last),
            _ => None,
        }
    }

    /// A checksum of those names of its source's table that it has. Stored notes depend on it.
    pub fn source_table(&self) -> u32 {
        #[derive(serde::Deserialize)]
        struct Source<'a> {
            #[serde(borrow)]
            name: Option<&'a RawValue>,
            db: Option<&'a RawValue>,
            schema: Option<&'a RawValue>,
            table: Option<&'a RawValue>,
        }
        let names = match self
            .source
            .and_then(|it| serde_json::from_str::<Source>(it.get()).ok())
        {
            Some(it) => [it.name, it.db, it.schema, it.table].map(|it| it.map(RawValue::get)),
            None => ["name", "db", "schema", "table"].map(|it| self.source_field(it)),
        };
        crc32fast::hash(String::from_iter(names.into_iter().flatten()).as_bytes())
    }

    pub fn step(&self) -> Option<Step> {
        #[derive(serde::Deserialize)]
        struct Source<'a> {
            connector: &'a str,
            ts_ms: u64,
            lsn: u64,
        }
        let (millis, lsn) = match self.source {
            Some(source) => {
                let source = serde_json::from_str::<Source>(source.get()).ok();
                source
                    .filter(|it| it.connector == "postgresql")
                    .map(|it| (it.ts_ms, it.lsn))?
            }
            // Only PostgreSQL's connector has a number of that name.
            None => (
                self.source_time()?.millis,
                self.source_field("lsn")?.parse().ok()?,
            ),
        };
        (self.op != Op::Read).then_some(Step {
            millis,
            lsn,
            adds_row: self.op == Op::Insert,
        })
    }

    /// `None` for a snapshot's row, whose place is not that of any change of its own.
    pub fn log_place(&self) -> Option<LogPlace> {
        let source = (self.op != Op::Read).then(|| self.source())?;
        let text = |name: &str| {
            let found = source.get(name).map(|it| it.get());
            let flattened = || self.source.is_none().then(|| self.source_field(name))?;
            Some(found.or_else(flattened)?.trim_matches('"'))
        };
        if let Some(lsn) = text("commit_lsn") {
            let mut parts = lsn.split(':').map(|it| u64::from_str_radix(it, 16).ok());
            return Some(LogPlace::new(&[], parts.next()??, parts.next()??));
        }
        let (name, number) = text("file")?.rsplit_once('.')?;
        let (file, offset) = (number.parse().ok()?, text("pos")?.parse().ok()?);
        Some(LogPlace::new(&[name, text("server_id")?], file, offset))
    }

    /// Whether it gives its key a row that the source did not have. `None` if it does not say.
    pub fn adds_row(&self) -> Option<bool> {
        let is_said = self.writer != Writer::Debezium || (self.has_op() && self.op != Op::Put);
        is_said.then_some(self.op == Op::Insert)
    }

    /// Whether its source always sends whole rows, and has no deferrable keys.
    pub fn is_of_simple_source(&self) -> bool {
        let connector = self
            .source_field("connector")
            .map(|it| it.trim_matches('"'));
        matches!(connector, Some("mysql" | "mariadb" | "sqlserver"))
    }

    /// Debezium names its connector in every event, but need not in a flattened row.
    pub fn may_have_deferrable_keys(&self) -> bool {
        self.writer == Writer::Debezium
            && (self.source.is_none() || self.source_field("connector").is_some())
            && !self.is_of_simple_source()
    }

    /// A flattened row need not name its connector, but only PostgreSQL's has a number called `lsn`.
    pub fn is_of_postgresql(&self) -> bool {
        let has_lsn = || (self.source_field("lsn")).is_some_and(|it| it.parse::<u64>().is_ok());
        match self.source_field("connector") {
            Some(connector) => connector == "\"postgresql\"",
            None => self.source.is_none() && self.writer == Writer::Debezium && has_lsn(),
        }
    }

    /// The JSON of one field of the source, which flattening may have put in the row.
    pub fn source_field(&self, name: &str) -> Option<&'a str> {
        let flattened = |prefix| self.row.get(&format!("{prefix}{name}")).copied();
        let found = self.source().get(name).copied();
        Some(
            found
                .or_else(|| flattened("__source_").or(flattened("__")))?
                .get(),
        )
    }
}

/// A converter that leaves out nulls gives such an event neither `before` nor `after`.
fn is_truncation(value: &Object, table: &Table) -> bool {
    value.get("op").is_some_and(|it| it.get() == "\"t\"")
        && value.contains_key("source")
        && !is_column(table, "op")
}

fn is_true(json: &str) -> bool {
    let parsed = || Value::parse(json.trim_matches('"'), Type::Boolean);
    !json.is_empty() && parsed().is_ok_and(|it| it == Value::Boolean(true))
}

fn op_in(fields: &Object, name: &str) -> Result<Option<Op>, String> {
    Ok(match fields.get(name).map(|it| it.get()) {
        Some("\"r\"") => Some(Op::Read),
        Some("\"c\"") => Some(Op::Insert),
        Some("\"u\"") => Some(Op::Update),
        Some("\"d\"") => Some(Op::Delete),
        Some("\"t\"") => return Err(TRUNCATED.into()),
        _ => None,
    })
}

/// Fails for another tool's envelope, which would become a row of NULLs even if it is a deletion.
fn check_that_it_is_a_row(row: &Object, table: &Table, has_format: bool) -> Result<(), String> {
    let needs_nothing = has_format && table.key.len() == table.columns.len();
    if !(row.is_empty() || needs_nothing || row.keys().any(|it| is_column(table, it))) {
        let remedy = match table.key.len() == table.columns.len() {
            true => "if only the message's key is wanted, say format = 'plain'",
            false => "a table reads only rows and Debezium's events",
        };
        return Err(format!(
            "expected a field that is a column, found none; {remedy}"
        ));
    }
    if has_format {
        return Ok(());
    }
    let has_key = |row: &Object| has_key(row, table);
    let is_fuller = |inner: &Object| {
        let has = |it| field(inner, it).is_some();
        let mut others = (table.columns.iter().enumerate()).filter(|it| !table.key.contains(&it.0));
        table.columns.iter().all(has) && !has_key(row)
            || has_key(inner) && others.any(|(_, it)| has(it) && field(row, it).is_none())
    };
    let holds_the_row = |name: &str, json: &str| match json.as_bytes().first() {
        _ if matches!(name, "before" | "after") && !has_key(row) => true,
        Some(b'{') => object(json.as_bytes()).is_some_and(|it| is_fuller(&it)),
        Some(b'[') => serde_json::from_str(json).is_ok_and(|it: Vec<_>| it.iter().any(is_fuller)),
        _ => false,
    };
    let is_wrapping = |(name, json): &(&String, &&RawValue)| {
        holds_the_row(name, json.get()) && !is_column(table, name)
    };
    row.iter().find(is_wrapping).map_or(Ok(()), |(name, _)| {
        Err(format!(
            "the value may be an unknown envelope with its row in \"{name:.60}\"; if it is the row \
             itself, say format = 'plain'"
        ))
    })
}

fn has_key(row: &Object, table: &Table) -> bool {
    (table.key.iter()).all(|&at| field(row, &table.columns[at]).is_some())
}

pub fn is_column(table: &Table, name: &str) -> bool {
    position(&table.columns, name).is_some()
}

/// The column of this name or, failing that, of this name in lower case.
pub fn position(columns: &[Column], name: &str) -> Option<usize> {
    let position = |name: &str| columns.iter().position(|column| column.name == name);
    position(name).or_else(|| position(&name.to_lowercase()))
}

/// The JSON of the field that fills a column.
pub fn field<'a>(row: &Object<'a>, column: &Column) -> Option<&'a str> {
    let folded = || row.iter().find(|it| it.0.to_lowercase() == column.name);
    let json = row.get(&column.name).or_else(|| Some(folded()?.1))?;
    Some(json.get())
}

pub fn object(json: &[u8]) -> Option<Object<'_>> {
    (json.trim_ascii_start().starts_with(b"{")).then(|| serde_json::from_slice(json).ok())?
}

/// The schema, if there is one, and the payload, if these are the fields of Kafka Connect's envelope.
pub fn wrapped<'a>(fields: &Object<'a>) -> Option<(Option<&'a str>, &'a str)> {
    let [schema, payload] = ["schema", "payload"].map(|it| fields.get(it).map(|it| it.get()));
    (fields.len() == 2).then_some((Some(schema?).filter(|it| *it != "null"), payload?))
}

/// A value's schema and fields. `None` if it is null. `columns` are those that a bare row could fill.
pub fn unwrap<'a>(value: &'a [u8], columns: &[Column]) -> Result<Option<Unwrapped<'a>>, String> {
    let parse = |json| {
        let fields = serde_json::from_slice::<Option<Object>>(json);
        fields.map_err(|_| "expected one whole JSON object".to_owned())
    };
    let (mut schema, mut fields) = (None, parse(without_prefix(value))?);
    if let Some((its_schema, payload)) = fields.as_ref().and_then(wrapped)
        && wraps_a_row(its_schema, payload, columns)?
    {
        (schema, fields) = (its_schema, parse(payload.as_bytes())?);
    }
    Ok(fields.map(|fields| Unwrapped { schema, fields }))
}

/// An object without the zero and the schema's number that a registry's serializer puts first.
pub fn without_prefix(bytes: &[u8]) -> &[u8] {
    match bytes {
        [0, _, _, _, _, b'{', ..] => &bytes[5..],
        _ => bytes,
    }
}

/// Whether these are an envelope's, and not a row's whose own columns have those names.
fn wraps_a_row(schema: Option<&str>, payload: &str, columns: &[Column]) -> Result<bool, String> {
    let has = |name: &str| position(columns, name).is_some();
    if let Some(schema) = schema {
        return Ok(!(has("schema") || has("payload")) || is_struct(schema));
    } else if !(has("schema") && has("payload")) {
        return Ok(true);
    }
    let may_be_row = |it: Object| it.keys().any(|name| name == "op" || has(name));
    match payload == "null" || object(payload.as_bytes()).is_some_and(may_be_row) {
        true => Err(ROW_OR_WRAPPER.into()),
        false => Ok(false),
    }
}

/// Whether this is Kafka Connect's schema of a row.
pub fn is_struct(schema: &str) -> bool {
    object(schema.as_bytes())
        .is_some_and(|it| it.get("type").is_some_and(|ty| ty.get() == "\"struct\""))
}
