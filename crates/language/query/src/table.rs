//! Tables, whose rows change.
//!
//! A table is two relations of one name. Writers append puts and deletions to its [`Stream`].
//! Readers see its [`View`], which groups those records by the key, keeps the greatest record of
//! each group, and hides the group if that record is a deletion. Taking the greatest gives the same
//! result in any order, so a table is migrated, saved and recovered like any other view.
//!
//! Records are compared by their *rank*, then by `_deleted`, then by their other columns, with NULL
//! least. The rank is the version column if there is one. Otherwise it is the record's *position*,
//! which is the number of the table's records before it. Such a table is *ordered*: all its records
//! go to one input partition, so that positions follow from the log alone, and agree with the order
//! of versions.
//!
//! # The columns of a record
//!
//! | columns | written by |
//! |---|---|
//! | those declared, of which a deletion may leave out all but the key and the version | the writer |
//! | `_deleted` | the writer |
//! | `_row`, if the table has no key: the position of the record that inserted the row | `UPDATE` and `DELETE` |
//! | the position, and the era, which is negated in a put | the router, in [`Table::stamp`] |

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Schema};
use arrow::error::ArrowError;
use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;

use crate::ordered_text::{from_ordered_text, ordered_text};
use crate::{
    Aggregate, Alias, Argument, Column, Expr, Function, Operator, Shape, Stream, Type,
    VariableInfo, View,
};

/// The extra column that makes a record a deletion.
pub const DELETED: &str = "_deleted";
/// The hidden key of a table that was declared without one.
pub const ROW_ID: &str = "_row";
/// The schema in which a table shows [`ROW_ID`]. No client can write this name.
pub const WITH_ROW_ID: &str = "\0rows";

/// What a table's stream has beyond an ordinary one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Table {
    /// As declared, except that the key and the version column are never nullable.
    pub columns: Vec<Column>,
    /// The indexes of the primary key's columns. Empty if there is no key.
    pub key: Vec<usize>,
    /// The index of the column whose greatest value wins, if the last record does not.
    pub version: Option<usize>,
    /// For how long a deleted key is remembered. It is zero without a version column, since no
    /// later record can then lose to the deletion.
    pub remember_deletions_micros: i64,
}

impl Table {
    /// A table's input is divided into numbered *eras*, and deletions are forgotten only between two
    /// of them. This is the first, and the only one of an ordered table.
    pub const FIRST_ERA: i64 = 1;
    /// A deletion is remembered for the rest of its own era, and for this many more.
    pub const ERAS_REMEMBERED: i64 = 4;

    /// The newest era whose deletions are forgotten when `era` begins.
    pub fn forgotten_by(&self, era: i64) -> i64 {
        match self.is_ordered() {
            true => era,
            false => era - Self::ERAS_REMEMBERED - 1,
        }
    }

    /// Whether the last record of a key wins, so that all records must share one input partition.
    pub fn is_ordered(&self) -> bool {
        self.version.is_none()
    }

    /// The index of [`DELETED`] in a record.
    pub fn deleted_column(&self) -> usize {
        self.columns.len()
    }

    /// Whether a deletion needs a value in this declared column.
    pub fn is_needed_to_delete(&self, column: usize) -> bool {
        self.key.contains(&column) || self.version == Some(column)
    }

    /// The columns of its stream.
    pub fn record_columns(&self) -> Vec<Column> {
        let declared = self.columns.iter().enumerate().map(|(at, column)| Column {
            nullable: !self.is_needed_to_delete(at),
            ..column.clone()
        });
        let extra = |name: &str, ty| Column {
            name: name.to_owned(),
            ty,
            nullable: true,
            declared: crate::Declared::Nothing,
        };
        let row_id = self.key.is_empty().then(|| extra(ROW_ID, Type::BigInt));
        Vec::from_iter(
            declared
                .chain([extra(DELETED, Type::Boolean)])
                .chain(row_id),
        )
    }

    /// Prepares a batch of records for the table's view. The first has position `first`, and
    /// all belong to `era`.
    pub fn stamp(
        &self,
        batch: &RecordBatch,
        first: u64,
        era: i64,
    ) -> Result<RecordBatch, ArrowError> {
        let mut arrays = batch.columns().to_vec();
        let flags = (arrays.get(self.deleted_column())).and_then(|array| array.as_boolean_opt());
        let lacking = || ArrowError::SchemaError(format!("a table's records lack {DELETED}"));
        let deleted = true_values(flags.ok_or_else(lacking)?);
        let positions = (first.cast_signed()..).take(batch.num_rows());
        let eras = deleted.iter().map(|is| if is { era } else { -era });
        arrays.push(Arc::new(Int64Array::from_iter_values(positions)));
        arrays.push(Arc::new(Int64Array::from_iter_values(eras)));
        arrays[self.deleted_column()] = Arc::new(BooleanArray::new(deleted, None));
        let added = ["position", "era"].map(|name| Field::new(name, DataType::Int64, false));
        let fields = batch.schema_ref().fields().iter().cloned();
        let fields = Vec::from_iter(fields.chain(added.map(Arc::new)));
        RecordBatch::try_new(Arc::new(Schema::new(fields)), arrays)
    }
}

/// A NULL counts as false.
fn true_values(flags: &BooleanArray) -> BooleanBuffer {
    match flags.nulls() {
        Some(nulls) => flags.values() & nulls.inner(),
        None => flags.values().clone(),
    }
}

impl Stream {
    /// A table's stream as its view reads it. Records with equal versions are still compared by the columns
    /// that have been dropped, or a replay could choose another winner than the one that has been shown.
    pub fn with_tie_breakers(self: &Arc<Self>) -> Arc<Self> {
        if self.past.dropped.is_empty() || self.table.as_ref().is_none_or(Table::is_ordered) {
            return self.clone();
        }
        let mut stream = Self::clone(self);
        for (slot, column) in std::mem::take(&mut stream.past.dropped) {
            stream.past.slots.push(slot);
            stream.columns.push(column);
        }
        Arc::new(stream)
    }

    /// The declared columns of such a stream and the dropped ones, which start at `width`, oldest first.
    fn tie_breakers(&self, width: usize) -> Vec<usize> {
        let mut all =
            Vec::from_iter((0..self.declared_columns().len()).chain(width..self.columns.len()));
        all.sort_by_key(|at| self.slot(*at));
        all
    }

    /// The columns that its CREATE statement lists.
    pub fn declared_columns(&self) -> &[Column] {
        (self.table.as_ref()).map_or(&self.columns, |table| &table.columns)
    }

    /// The columns that a producer may name. They are the first of a record's columns.
    pub fn posted_columns(&self) -> &[Column] {
        match &self.table {
            Some(table) if table.key.is_empty() => &self.columns[..table.columns.len()],
            _ => &self.columns,
        }
    }

    /// What users call it: `stream` or `table`.
    pub fn noun(&self) -> &'static str {
        self.table.as_ref().map_or("stream", |_| "table")
    }

    /// The first NULL that a NOT NULL column forbids, as its declared column and its row. `arrays`
    /// are the columns of some records.
    pub fn forbidden_null(&self, arrays: &[ArrayRef]) -> Option<(&Column, usize)> {
        let flags = (self.table.as_ref()).and_then(|table| arrays.get(table.deleted_column()));
        let deleted = flags.and_then(|flags| flags.as_boolean_opt().map(true_values));
        let is_ignored = |column: usize, row: usize| {
            let deletion = self.table.as_ref().zip(deleted.as_ref());
            deletion.is_some_and(|(table, is)| is.value(row) && !table.is_needed_to_delete(column))
        };
        let columns = self.declared_columns().iter().zip(arrays).enumerate();
        let mut suspects =
            columns.filter(|(_, (column, array))| !column.nullable && array.null_count() > 0);
        suspects.find_map(|(at, (column, array))| {
            let row = (0..array.len()).find(|&row| array.is_null(row) && !is_ignored(at, row))?;
            Some((column, row))
        })
    }
}

impl View {
    /// Among the aggregates of a table's view: whether the winning record is a deletion.
    pub const TABLE_DELETED: usize = 1;

    /// The table whose rows this view holds, if it is a table's own view.
    pub fn table(&self) -> Option<&Table> {
        self.aliases.first()?.stream.table.as_ref()
    }

    /// The columns that queries can name, which are all but a table's hidden key.
    pub fn visible_columns(&self) -> &[Column] {
        self.table().map_or(&self.columns, |table| &table.columns)
    }

    /// The group key that always equals `input`, which is among the group keys and then the
    /// aggregates. A table keeps a floating-point key as an aggregate too.
    pub fn key_equal_to(&self, input: usize) -> Option<usize> {
        if input < self.group_keys {
            return Some(input);
        }
        let shows = |at: &usize| self.outputs.get(*at).and_then(Expr::as_column) == Some(input);
        self.table()?.key.iter().position(shows)
    }

    /// A table's view with further columns, for the dropped ones that [still break ties](Stream::with_tie_breakers).
    /// Like [`Self::with_deletions`], it serves only for lookups.
    pub fn with_tie_breakers(&self) -> Arc<Self> {
        let mut view = self.clone();
        let width = self.table().map_or(0, |it| it.record_columns().len());
        let columns = self.aliases.iter().flat_map(|it| &it.stream.columns);
        for (at, column) in columns.enumerate().skip(width) {
            let kept = |wanted: Expr| {
                let is_wanted = |it: &Aggregate| matches!(&it.argument, Argument::Local { expr, .. } if *expr == wanted);
                let place = self.aggregates.iter().position(is_wanted);
                let place = place.expect("a table's view keeps each of its tie breakers");
                Expr::Column(self.group_keys + place, wanted.ty())
            };
            let record = Expr::Column(at, column.ty);
            view.outputs.push(match column.ty.is_stored() {
                true => kept(record),
                false => from_ordered_text(kept(ordered_text(&record)), column.ty),
            });
            view.columns.push(column.clone());
        }
        Arc::new(view)
    }

    /// The view of a table's stream, or `None` for any other stream. Its last aggregate is the era
    /// of the key's latest deletion or, if it has had none, the negated era of its first put.
    pub fn of_table(stream: &Arc<Stream>, seed: Seed) -> Option<Self> {
        let width = stream.columns.len();
        let stream = &stream.with_tie_breakers();
        let table = stream.table.as_ref()?;
        let record = |at: usize| Expr::Column(at, stream.columns[at].ty);
        let position = Expr::Column(stream.columns.len(), Type::BigInt);
        let era = Expr::Column(stream.columns.len() + 1, Type::BigInt);

        let (mut columns, mut key) = (table.columns.clone(), table.key.clone());
        let mut bindings = Vec::from_iter(key.iter().map(|&at| record(at)));
        if key.is_empty() {
            let row_id = vec![record(table.deleted_column() + 1), position.clone()];
            bindings.push(Expr::Call(Operator::Coalesce, row_id, Type::BigInt));
            key.push(columns.len());
            columns.push(Column {
                name: ROW_ID.to_owned(),
                ty: Type::BigInt,
                nullable: false,
                declared: crate::Declared::Nothing,
            });
        }

        let mut compared = vec![
            table.version.map_or(position, record),
            record(table.deleted_column()),
        ];
        let mut keep = |expr: Expr| {
            let ty = expr.ty();
            Expr::Column(key.len() + crate::position_or_push(&mut compared, expr), ty)
        };
        let mut output = |(at, column): (usize, &Column)| match key.iter().position(|&it| it == at)
        {
            // A group's key does not tell -0 from 0, but its record does.
            Some(_) if column.ty.is_float() => keep(record(at)),
            Some(place) => Expr::Column(place, column.ty),
            None if column.ty.is_stored() => keep(record(at)),
            None => from_ordered_text(keep(ordered_text(&record(at))), column.ty),
        };
        for at in stream.tie_breakers(width) {
            output((at, &stream.columns[at]));
        }
        let outputs = Vec::from_iter(columns.iter().enumerate().map(output));
        let aggregate = |function, expr: Expr| Aggregate {
            function,
            ty: expr.ty(),
            argument: Argument::Local { alias: 0, expr },
        };
        let latest = compared.into_iter();
        let latest = latest.map(|expr| aggregate(Function::Latest, expr));
        let is_deleted = Expr::Column(key.len() + Self::TABLE_DELETED, Type::Boolean);
        let variable = |&at: &usize| VariableInfo {
            name: columns[at].name.clone(),
            ty: columns[at].ty,
            joined: false,
            rejects_null: false,
        };
        let keys = bindings.iter().enumerate();
        Some(Self {
            lifted: Vec::new(),
            semantics: crate::Semantics::V1,
            lowered: None,
            edition: View::EDITION,
            ordering: None,
            id: stream.id + 1,
            name: stream.name.clone(),
            sql: stream.sql.clone(),
            seed,
            variables: key.iter().map(variable).collect(),
            keys: keys.map(|(at, key)| Expr::Column(at, key.ty())).collect(),
            group_keys: key.len(),
            aliases: vec![Alias {
                name: stream.name.clone(),
                stream: stream.clone(),
                filter: None,
                bindings: bindings.into_iter().enumerate().collect(),
            }],
            conditions: Vec::new(),
            ranges: Vec::new(),
            aggregates: Vec::from_iter(latest.chain([aggregate(Function::Max, era)])),
            having: Some(is_deleted.negated_if(true)),
            outputs,
            columns,
            shape: Shape::Grouped,
        })
    }
}
