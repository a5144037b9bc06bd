//! Reads a topic's messages as the puts and deletions of a table. No I/O.
//!
//! A message is one of three things:
//!
//! - A Debezium change event, whose `op` says whether to put its `after` or delete its `before`.
//! - The row itself, which Debezium may have flattened out of such an event.
//! - A tombstone, which has no value, and deletes the row that its key names.
//!
//! Each becomes one flat JSON object of the table's columns, which is then decoded like a stream's record.
//!
//! **[`Changes::read`] is a function of the table's definition and the message alone.** A value is read
//! by its schema, or by an option of the table. One that could still mean two things is rejected, and the
//! reject names the option that settles it. Debezium writes two things as several messages: a deletion
//! with its tombstone, and an update of a key. [`Changes::read_after`] knows those by the message before.
//!
//! [`Records`] reads a stream's messages with the same parts.

mod bad_keys;
mod doubts;
mod envelopes;
mod key_updates;
mod keys;
mod paths;
mod records;
mod schema;
mod stand_ins;
#[cfg(test)]
mod tests;
mod values;

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ffi::CStr;
use std::sync::Arc;

use skewproof_query::{ChangeFormat, SOURCE_PREFIX, Stream, Table, Topic, Type, Value};

pub use self::doubts::{ANOTHER_ROW, Doubts};
pub use self::envelopes::TRUNCATED;
use self::envelopes::{Event, Object, Op, Unwrapped};
pub use self::key_updates::Half;
pub use self::records::Records;
use self::schema::{Fields, Schemas};
pub use self::values::NOT_A_DECIMAL;
use self::values::{Reader, Writer, Written};
use crate::origins::Step;
use crate::precedence::{LogPlace, SourceTime};
use crate::snapshots::SnapshotEnd;

/// Debezium gives these headers to the deletion and the insertion that make up an update of a key.
pub const KEY_UPDATE_HEADERS: [&CStr; 2] = [c"__debezium.newkey", c"__debezium.oldkey"];
const VERSIONLESS_TOMBSTONE: &str = "a tombstone has no version, and no deletion came just before it, \
    as after compaction; if its row is still here, delete it";

/// The JSON of each of a record's columns, where the message has given it.
type Values<'a> = Vec<Option<Cow<'a, str>>>;

/// A message as the topic has it.
#[derive(Clone, Copy, Default)]
pub struct Raw<'a> {
    pub key: Option<&'a [u8]>,
    pub value: Option<&'a [u8]>,
    /// Whether it has one of the [`KEY_UPDATE_HEADERS`].
    pub updates_key: bool,
    /// These two are its [hints](crate::registered::Hints).
    pub schema: Option<&'a str>,
    pub hides_nulls: bool,
}

/// What a message does to a table.
#[derive(Debug, PartialEq)]
pub struct Change<'a> {
    pub values: Values<'a>,
    pub doubts: Doubts,
    /// The event's LSN, if it has one and that is the table's version column.
    pub lsn: Option<u64>,
    /// When the source made it, if the event says so.
    pub source_time: Option<SourceTime>,
    /// Whether the source says that the key had no row before.
    pub is_insertion: bool,
    /// Whether it is a row of a snapshot before which Debezium may have skipped changes.
    pub is_of_snapshot: bool,
    pub snapshot_end: Option<SnapshotEnd>,
    /// A checksum of its source table's names, if it is dated.
    pub source_table: Option<u32>,
    pub step: Option<Step>,
    pub log_place: Option<LogPlace>,
    /// Whether it adds a row to its source. `None` if its topic does not tell insertions from updates.
    pub adds_row: Option<bool>,
    /// Whether it has no step, although its source may have deferrable keys.
    pub may_share_key: bool,
    /// Some values of the row that Debezium deletes, by column, unless it may have made them up.
    pub old_row: Vec<(usize, Value)>,
    /// The same even if it may have. It has not if several rows have had the key.
    pub leaving_row: Vec<(usize, Value)>,
    /// The renamed columns for which it also has a field of a former name, with another value.
    pub twice_named: Vec<usize>,
}

/// A deletion, which the next messages of its partition may be a part of.
pub struct Deletion {
    /// The message's key, until its tombstone has come.
    key: Option<Vec<u8>>,
    /// The JSON of its LSN, and of its row's key.
    lsn: Option<String>,
    row_key: String,
}

/// Reads the messages for one table.
pub struct Changes {
    stream: Arc<Stream>,
    key_schemas: Schemas,
    value_schemas: Schemas,
}

impl Changes {
    /// `None` unless the stream is that of a table that reads a topic.
    pub fn new(stream: &Arc<Stream>) -> Option<Self> {
        (stream.table.is_some() && stream.topic.is_some()).then(|| Self {
            stream: stream.clone(),
            key_schemas: Schemas::default(),
            value_schemas: Schemas::default(),
        })
    }

    pub fn stream(&self) -> &Stream {
        &self.stream
    }

    pub fn table(&self) -> &Table {
        self.stream.table.as_ref().expect("it is a table's stream")
    }

    pub fn topic(&self) -> &Topic {
        self.stream.topic.as_ref().expect("it reads a topic")
    }

    pub fn is_deletion(&self, change: &Change) -> bool {
        change.values[self.table().deleted_column()].as_deref() == Some("true")
    }

    /// What a message does, or `None` if it only repeats the deletion before it. `deletion` is what the
    /// call for the partition's previous message has left there.
    pub fn read_after<'a>(
        &self,
        raw: Raw<'a>,
        deletion: &mut Option<Deletion>,
    ) -> Result<Option<Change<'a>>, String> {
        let previous = deletion.take();
        let bare_columns = match self.topic().format {
            Some(ChangeFormat::Debezium) => &[],
            _ => &self.table().columns[..],
        };
        let value = raw.value.map(|it| envelopes::unwrap(it, bare_columns));
        let Some(Unwrapped { schema, fields }) = value.transpose()?.flatten() else {
            let own = previous.filter(|it| it.key.is_some() && it.key.as_deref() == raw.key);
            *deletion = own.map(|it| Deletion { key: None, ..it });
            return (deletion.is_none().then(|| self.read_tombstone(raw.key))).transpose();
        };
        let event = Event::of(fields, &self.stream, self.table(), self.topic().format)?;
        let has_tombstone = event.writer == Writer::Debezium || self.table().version.is_some();
        *deletion = (event.op == Op::Delete && has_tombstone).then(|| Deletion {
            key: raw.key.map(Vec::from),
            lsn: event.source_field("lsn").map(str::to_owned),
            row_key: event.key_json(self.table()),
        });
        // Headers can be lost on the way, but both parts of the update also have one LSN. Flattening keeps
        // the headers, and leaves out the LSN unless it is asked for.
        let is_first_part = |it: Deletion| {
            (it.lsn.is_some() || !event.is_flattened())
                && it.lsn.as_deref() == event.source_field("lsn")
                && it.row_key != event.key_json(self.table())
        };
        let updates_key =
            raw.updates_key || (event.op == Op::Insert && previous.is_some_and(is_first_part));
        let with_its_effect = |why| match updates_key && event.op != Op::Delete {
            true => format!("a row is missing under its new key: {why}"),
            false => why,
        };
        if raw.hides_nulls && event.op != Op::Delete {
            self.check_for_hidden_nulls(&event)
                .map_err(with_its_effect)?;
        }
        let (step, source_time) = (event.step(), event.source_time());
        Ok(Some(Change {
            source_time,
            source_table: source_time.map(|_| event.source_table()),
            is_insertion: event.op == Op::Insert && !updates_key,
            is_of_snapshot: event.is_of_snapshot(),
            snapshot_end: event.snapshot_end(),
            step,
            log_place: (source_time.filter(|_| step.is_none())).and_then(|_| event.log_place()),
            adds_row: event.adds_row(),
            may_share_key: step.is_none() && event.may_have_deferrable_keys(),
            ..self
                .read(&event, schema.or(raw.schema), raw.key, updates_key)
                .map_err(with_its_effect)?
        }))
    }

    /// When the source made the change that a bad message tells of, and its step.
    pub fn place_of_bad(raw: Raw) -> (Option<SourceTime>, Option<Step>) {
        let value = raw.value.and_then(|it| envelopes::unwrap(it, &[]).ok()?);
        let event = value.and_then(|it| Event::without_row(it.fields));
        event.map_or((None, None), |it| (it.source_time(), it.step()))
    }

    fn read_tombstone<'a>(&self, key: Option<&'a [u8]>) -> Result<Change<'a>, String> {
        let mut values = vec![None; self.stream.columns.len()];
        match (self.table().version, self.stream.lsn_version()) {
            (_, Some(at)) => values[at] = Some("null".into()),
            (Some(_), None) => return Err(VERSIONLESS_TOMBSTONE.into()),
            (None, None) => {}
        }
        if let Some(key) = key {
            self.fill_from_key(&mut values, key, self.key_reader(Writer::Either))?;
        }
        let doubts = Doubts {
            identity: key.and_then(|it| self.wider_identity(it)),
            ..Doubts::default()
        };
        self.finish(values, true, doubts)
    }

    fn read<'a>(
        &self,
        event: &Event<'a>,
        schema: Option<&str>,
        key: Option<&'a [u8]>,
        updates_key: bool,
    ) -> Result<Change<'a>, String> {
        let (table, reader) = (self.table(), self.reader(event.writer));
        let (fields, is_deletion) = (self.value_schemas.fields(schema)?, event.op == Op::Delete);
        let mut values = vec![None; self.stream.columns.len()];
        // A deletion must not fail for a value that it has no use for. And a column of the source does
        // not delete, even if it has the name that does so here.
        let is_wanted = |at| match is_deletion {
            true => table.is_needed_to_delete(at),
            false => at < table.columns.len() || event.writer != Writer::Debezium,
        };
        self.fill(&mut values, &event.row, &fields, reader, is_wanted)?;
        if !is_deletion {
            self.check_for_stand_ins(event, &fields)?;
        }
        self.check_update(event)?;
        if (table.columns.iter()).any(|it| it.name.starts_with(SOURCE_PREFIX)) {
            let source = event.source().into_iter();
            let source = source.map(|(name, value)| (format!("{SOURCE_PREFIX}{name}"), value));
            let reader = self.reader(Writer::Plain);
            self.fill(
                &mut values,
                &source.collect(),
                &Fields::new(),
                reader,
                |_| true,
            )?;
        }
        let mut doubts = Doubts {
            version: is_deletion && event.writer == Writer::Debezium && table.version.is_some(),
            ..Doubts::default()
        };
        if let Some(key) = key {
            if table.key.iter().any(|&at| values[at].is_none()) {
                self.fill_from_key(&mut values, key, reader)?;
            }
            doubts.identity = self.compare_keys(event, &values, key)?;
            if is_deletion && doubts.identity.is_none() {
                doubts.identity = self.wider_identity(key);
            }
        } else {
            doubts.identity = self.identity_without_key(event);
        }
        let (mut old_row, mut leaving_row) = (Vec::new(), Vec::new());
        if is_deletion && event.writer == Writer::Debezium {
            let is_whole;
            (leaving_row, is_whole) = self.old_row(event, &fields);
            old_row.extend(leaving_row.iter().filter(|_| is_whole).cloned());
        }
        if is_deletion && doubts.identity.is_none() {
            doubts.identity = self.identity_under_blank_key(event, &fields, &values, &leaving_row);
        }
        if updates_key && event.is_of_postgresql() {
            doubts.old_row.clone_from(&old_row);
        }
        if !is_deletion {
            doubts.absent = self.absent_columns(event, &values);
            doubts.suspicion = self.suspicion(event, &fields);
            if updates_key || matches!(event.op, Op::Update | Op::Put) {
                doubts.nulls = self.unclear_nulls(event, &fields);
                doubts.do_nulls_need_row = event.op == Op::Update && !doubts.nulls.is_empty();
            }
        }
        match doubts.nulls.first() {
            // Its row is the one that has just been deleted, so nothing can settle them.
            Some(&at) if updates_key => Err(doubts::unclear_null(&table.columns[at].name)),
            _ => Ok(Change {
                old_row,
                leaving_row,
                twice_named: match is_deletion {
                    true => Vec::new(),
                    false => paths::twice_named(&self.stream, &event.row),
                },
                ..self.finish(values, is_deletion, doubts)?
            }),
        }
    }

    /// Sets each wanted column that has no value yet to the field of its name or, failing that, to the
    /// one that has its name in lower case.
    fn fill<'a>(
        &self,
        values: &mut Values<'a>,
        row: &Object<'a>,
        fields: &Fields,
        reader: Reader,
        is_wanted: impl Fn(usize) -> bool,
    ) -> Result<(), String> {
        let mut folded = BTreeSet::new();
        for (name, json) in row {
            let found = envelopes::position(&self.stream.columns, name);
            let Some(at) = found.filter(|&at| is_wanted(at)) else {
                continue;
            };
            let column = &self.stream.columns[at];
            if column.name != *name && row.contains_key(&column.name) {
                continue;
            } else if column.name != *name && !folded.insert(at) {
                let name = &column.name;
                return Err(format!(
                    "column \"{name}\": two fields have its name, in different cases"
                ));
            } else if values[at].is_none() {
                doubts::check_that_it_was_sent(&column.name, json.get())?;
                values[at] = Some(reader.read(
                    at,
                    json.get(),
                    schema::written(&self.stream, fields, name),
                )?);
            }
        }
        Ok(())
    }

    /// Debezium sends every column that its source has, so one without a field may have been renamed there.
    fn absent_columns(&self, event: &Event, values: &Values) -> Vec<usize> {
        let columns = &self.table().columns;
        // A path also ends early at a null.
        let is_own_field =
            |name: &str| !name.starts_with("__") && self.stream.mapping.path_of(name).len() == 1;
        let is_absent = |&at: &usize| {
            event.writer == Writer::Debezium
                && values[at].is_none()
                && is_own_field(&columns[at].name)
        };
        (0..columns.len()).filter(is_absent).collect()
    }

    /// The columns in which an update has a null that may be a large value which it did not change.
    fn unclear_nulls(&self, event: &Event, fields: &Fields) -> Vec<usize> {
        let columns = &self.table().columns;
        let may_be_left_out = |name: &str| {
            let at = envelopes::position(columns, name)?;
            match schema::written(&self.stream, fields, name) {
                None | Some(Written::Array { .. }) if columns[at].ty == Type::Jsonb => Some(at),
                Some(Written::Bits { may_be_large: true }) => Some(at),
                _ => None,
            }
        };
        let nulls = (event.row.iter())
            .filter(|(_, json)| json.get() == "null")
            .filter_map(|(name, _)| may_be_left_out(name))
            .filter(|_| self.reader(event.writer).doubts_nulls() && !self.has_whole_rows(event));
        nulls.collect()
    }

    /// Whether an event's source sends whole rows. Of Debezium's sources, only PostgreSQL and its kin may not.
    fn has_whole_rows(&self, event: &Event) -> bool {
        self.topic().spelling.has_whole_rows
            || event.before.is_some()
            || event.is_of_simple_source()
    }

    fn reader(&self, writer: Writer) -> Reader<'_> {
        Reader::new(&self.stream, writer)
    }

    /// A key never has a mark, so what only Debezium would write is read as Debezium's.
    fn key_reader(&self, of_value: Writer) -> Reader<'_> {
        let mut reader = self.reader(of_value);
        reader.writer = match self.topic().format {
            Some(ChangeFormat::Plain) => Writer::Plain,
            _ => Writer::Debezium,
        };
        reader
    }

    fn finish<'a>(
        &self,
        mut values: Values<'a>,
        is_deletion: bool,
        doubts: Doubts,
    ) -> Result<Change<'a>, String> {
        if is_deletion {
            values[self.table().deleted_column()] = Some("true".into());
        }
        let lsn = (self.stream.lsn_version()).and_then(|at| values[at].as_deref());
        Ok(Change {
            lsn: lsn.map(crate::lsn::parse).transpose()?.flatten(),
            source_time: None,
            is_insertion: false,
            is_of_snapshot: false,
            snapshot_end: None,
            source_table: None,
            step: None,
            log_place: None,
            adds_row: Some(false),
            may_share_key: false,
            old_row: Vec::new(),
            leaving_row: Vec::new(),
            twice_named: Vec::new(),
            values,
            doubts,
        })
    }
}

impl Change<'_> {
    /// One flat object of the table's columns.
    pub fn to_json(&self, stream: &Stream) -> String {
        to_json(&self.values, stream)
    }
}

fn to_json(values: &Values, stream: &Stream) -> String {
    let fields = (stream.columns.iter().zip(values)).filter_map(|(column, value)| {
        let name = serde_json::Value::from(&*column.name);
        Some(format!("{name}:{}", value.as_ref()?))
    });
    format!("{{{}}}", Vec::from_iter(fields).join(","))
}
