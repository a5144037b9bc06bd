//! What a stream remembers of its past, so that records of all its shapes can be read together.
//!
//! Each column has a *slot*, which is its place in the log's entries. A slot never changes its type and
//! is never used again, whatever columns are added, dropped or renamed. So an entry can be read under
//! any definition of its stream, earlier or later: a column that it lacks is NULL. That is why writers,
//! routers and views need not learn of an `ALTER` at the same moment, and a view never needs to.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{DataType, Field, Fields, Schema};
use serde::{Deserialize, Serialize};

use crate::{Column, DELETED, Element, SqlError, Stream, TopicStart, Type};

/// The key under which an Arrow field names its slot. The `input` crate reads it.
const SLOT: &str = "slot";

/// See the [module's documentation](self).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(default)]
pub struct Past {
    /// The slot of each column. It is empty while those are the columns' own indexes.
    pub slots: Vec<usize>,
    /// The columns that have been dropped, each with its slot.
    pub dropped: Vec<(usize, Column)>,
    /// If it reads a topic: the names that its columns' fields had before, each after its slot. Oldest first.
    pub renamed: Vec<(usize, String)>,
    /// For which of its records the routers have noted the greatest times.
    pub marks: Marks,
    /// If its retention has been made longer: records that were logged before this time may be gone.
    pub kept_since_micros: Option<i64>,
    /// The names that it had before `RENAME TO`, oldest first. Format 27 kept none.
    pub names: Vec<String>,
    /// How often it has been renamed. Format 27 did not count.
    pub renames: u16,
    /// The slots after those given out, as far as the input has them from an `ADD COLUMN` that the control log lost.
    pub lost: Vec<Column>,
}

/// Only those notes can show that a recent range needs no trimmed record.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Marks {
    /// All if it has a retention, and otherwise none. Streams of stored format 25 have this.
    #[default]
    IfRetained,
    /// All.
    Complete,
    /// It is of format 25, and has been given its first retention since.
    Incomplete,
}

impl Stream {
    /// The slot of the column with this index.
    pub fn slot(&self, column: usize) -> usize {
        self.past.slots.get(column).copied().unwrap_or(column)
    }

    /// The index of the column in this slot, unless that has been dropped or is yet to be added.
    pub fn column_in(&self, slot: usize) -> Option<usize> {
        match &self.past.slots[..] {
            [] => (slot < self.columns.len()).then_some(slot),
            slots => slots.iter().position(|it| *it == slot),
        }
    }

    /// How many slots have been given out.
    pub fn slots_used(&self) -> usize {
        self.columns.len() + self.past.dropped.len()
    }

    /// Notes the slots that an entry with these `fields` has, and this stream has not given out.
    pub fn note_lost_columns(&mut self, fields: &Fields) {
        for (at, field) in fields.iter().skip(self.slots_used()).enumerate() {
            let ty = match *field.data_type() {
                DataType::Decimal128(precision, scale) => Some(Type::Decimal {
                    precision,
                    scale: scale.cast_unsigned(),
                }),
                // An `INT` is stored as a `SMALLINT` is, and holds more.
                DataType::Int32 => Some(Type::Int),
                ref stored => {
                    (Element::ALL.map(Element::ty).into_iter()).find(|it| it.arrow() == *stored)
                }
            };
            let column = Column {
                name: field.name().clone(),
                ty: ty.unwrap_or(Type::Text),
                nullable: true,
                declared: crate::Declared::default(),
            };
            match self.past.lost.get_mut(at) {
                None => self.past.lost.push(column),
                Some(known) if known.name.is_empty() => *known = column,
                Some(_) => {}
            }
        }
    }

    /// The earlier names of a column's field that can mean no other column, newest first.
    pub fn former_names(&self, column: usize) -> impl Iterator<Item = &str> {
        let slot = self.slot(column);
        let own = self
            .past
            .renamed
            .iter()
            .rev()
            .filter(move |it| it.0 == slot);
        (own.map(|it| it.1.as_str())).filter(move |name| !self.has_named_another(slot, name))
    }

    /// A name that has meant both a renamed column and another one.
    pub fn name_with_two_meanings(&self) -> Option<&str> {
        self.past.renamed.iter().find_map(|(slot, former)| {
            let names = [former.as_str(), &self.columns[self.column_in(*slot)?].name];
            names
                .into_iter()
                .find(|it| self.has_named_another(*slot, it))
        })
    }

    /// Fails if this new stream would read a topic's older messages by a name that was another column's then.
    pub fn check_former_names(&self) -> Result<(), SqlError> {
        let reads_old = (self.topic.as_ref()).is_some_and(|it| it.start == TopicStart::Earliest);
        let Some(name) = self.name_with_two_meanings().filter(|_| reads_old) else {
            return Ok(());
        };
        let why = format!(
            "\"{name}\" has been the name of two columns of \"{}\", so the topic's older messages would fill the \
             wrong one; if it has no such messages left, take that name out of former_names",
            self.name
        );
        Err(SqlError::new("55000", why))
    }

    /// Whether a column's name has also been another's, so that a topic's old messages may mean that one.
    pub fn has_reused_name(&self, column: usize) -> bool {
        self.has_named_another(self.slot(column), &self.columns[column].name)
    }

    fn has_named_another(&self, slot: usize, name: &str) -> bool {
        let current = (self.columns.iter().enumerate()).map(|(at, it)| (self.slot(at), &it.name));
        let dropped = self.past.dropped.iter().map(|it| (it.0, &it.1.name));
        let renamed = self.past.renamed.iter().map(|it| (it.0, &it.1));
        (current.chain(dropped).chain(renamed)).any(|it| it.0 != slot && it.1 == name)
    }

    pub(crate) fn field(&self, column: usize) -> Field {
        let field = self.columns[column].field();
        match self.slot(column) {
            slot if slot == column => field,
            slot => field.with_metadata(HashMap::from([(SLOT.into(), slot.to_string())])),
        }
    }

    /// A name in `schema`, an earlier one of this stream's, that has since passed to another column.
    pub fn name_reused_since<'a>(&self, schema: &'a Schema) -> Option<&'a str> {
        let mut slots = slots_of(schema).map(|(slot, field)| (field.name().as_str(), slot));
        let (name, _) = slots.find(|&(name, slot)| {
            self.column_in(slot)
                .is_none_or(|at| self.columns[at].name != name)
                && self.columns.iter().any(|it| it.name == name)
        })?;
        Some(name)
    }

    /// Whether records of `schema` can be read as this stream's: each column has the type of its slot,
    /// and a table's `_deleted` is in its place. Every schema that the stream has had fits it.
    pub fn fits(&self, schema: &Schema) -> bool {
        let column = |at: usize, slot: usize| {
            let unmoved = (at < self.columns.len() && self.slot(at) == slot).then_some(at);
            let dropped = || self.past.dropped.iter().find(|it| it.0 == slot);
            match unmoved.or_else(|| self.column_in(slot)) {
                Some(at) => Some(&self.columns[at]),
                None => dropped().map(|it| &it.1),
            }
        };
        let has_flag = |own| slots_of(schema).any(|(slot, it)| slot == own && it.name() == DELETED);
        self.deleted_slot().is_none_or(has_flag)
            && slots_of(schema).enumerate().all(|(at, (slot, field))| {
                column(at, slot).is_some_and(|it| it.ty.arrow() == *field.data_type())
            })
    }

    fn deleted_slot(&self) -> Option<usize> {
        (self.table.as_ref()).map(|table| self.slot(table.deleted_column()))
    }

    /// Whether an entry with these columns has a table's `_deleted` in another slot. Logs of stored format
    /// 26 may hold such entries, which were made for a table with the same columns in other slots.
    fn is_misplaced(&self, fields: &Fields) -> bool {
        let is_elsewhere = |own| fields.find(DELETED).is_some_and(|(slot, _)| slot != own);
        self.deleted_slot().is_some_and(is_elsewhere)
    }

    /// Gives this stream's columns to `records`, which were read from an entry and have a column for each
    /// slot. One with neither a name nor a type stands for a slot that the entry leaves out.
    pub fn conform(&self, records: &RecordBatch) -> RecordBatch {
        let fields = records.schema_ref().fields();
        let is_absent = |it: &Field| it.name().is_empty() && *it.data_type() == DataType::Null;
        let is_there = |slot: usize| fields.get(slot).is_some_and(|it| !is_absent(it));
        let is_misplaced = self.is_misplaced(fields);
        if self.past.slots.is_empty()
            && !is_misplaced
            && fields.len() == self.columns.len()
            && (0..fields.len()).all(is_there)
        {
            return records.clone();
        }
        let place = |at: usize, column: &Column| {
            let own = Some(self.slot(at)).filter(|slot| is_there(*slot));
            if !is_misplaced {
                return own;
            }
            let named = fields.find(&column.name).map(|(slot, _)| slot);
            (named.or(own)).filter(|slot| *fields[*slot].data_type() == column.ty.arrow())
        };
        let columns = self.columns.iter().enumerate();
        let columns = columns.map(|(at, column)| match place(at, column) {
            Some(slot) => (fields[slot].clone(), records.column(slot).clone()),
            None => (
                Arc::new(column.field().with_nullable(true)),
                new_null_array(&column.ty.arrow(), records.num_rows()),
            ),
        });
        let (fields, arrays): (Vec<_>, Vec<_>) = columns.unzip();
        RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays)
            .expect("a stream has a column, and each array has its own field")
    }
}

/// The fields of a stream's schema, each after its slot.
fn slots_of(schema: &Schema) -> impl Iterator<Item = (usize, &Field)> {
    schema.fields().iter().enumerate().map(|(at, field)| {
        let slot = field.metadata().get(SLOT).and_then(|it| it.parse().ok());
        (slot.unwrap_or(at), field.as_ref())
    })
}
