//! Gives a row the values that its message has for columns which the table lacked when it was applied. No I/O.
//!
//! **A filling record is a copy of the row, in which only NULLs have been replaced.** It keeps the row's version,
//! and the dropped values that still break ties. So it wins against the row that it was copied from, and loses
//! to any statement that has read that row. Without a version column, the key is held instead.

use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use skewproof_query::{Row, Stream, Value};

use crate::message::Message;
use crate::stretch::batch_of;

/// Which columns a message may fill.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Filling {
    /// Those that have been added since it was applied.
    Added,
    /// Renamed ones too, since no statement can have set them to NULL.
    AddedAndRenamed,
}

/// Fills the rows of one table.
pub struct Filler<'a> {
    table: &'a Stream,
    /// For each declared column, whether it is left as it is, and whether it has been renamed.
    columns: Vec<(bool, bool)>,
    has_given_notice: bool,
}

pub fn was_renamed(table: &Stream, column: usize) -> bool {
    (table.past.renamed.iter()).any(|it| it.0 == table.slot(column))
}

impl<'a> Filler<'a> {
    pub fn new(table: &'a Stream) -> Self {
        // An LSN is raised anew in each reading, and a reused name may mean the other column.
        let is_left = |at| table.lsn_version() == Some(at) || table.has_reused_name(at);
        let columns = 0..table.declared_columns().len();
        Self {
            table,
            columns: Vec::from_iter(columns.map(|at| (is_left(at), was_renamed(table, at)))),
            has_given_notice: false,
        }
    }

    /// Fills `row` from a `message` with these `values`, and says whether it did. Both have all the declared
    /// `columns`, and the row may go on with its tie breakers. A row that is not the message's stays as it is.
    pub fn fill(
        &mut self,
        message: &mut Message,
        values: &Row,
        row: Option<&mut Row>,
        columns: &[usize],
    ) -> bool {
        let Some((lacking, row)) =
            row.and_then(|it| Some((self.lacking(message, values, it)?, it)))
        else {
            message.is_passed_over = true;
            return false;
        };
        if let Some(why) = message.doubts.confirmed_by(Some(row), columns, self.table) {
            message.is_listed = true;
            message.reject(why);
            return false;
        }
        let may_fill = |at: &usize| {
            self.is_added(message, *at) || message.doubts.filling == Some(Filling::AddedAndRenamed)
        };
        let (filled, left): (Vec<usize>, Vec<usize>) = lacking.into_iter().partition(may_fill);
        if let Some(at) = left.first().filter(|_| !self.has_given_notice) {
            self.has_given_notice = true;
            message.notice = Some(stays_null(&self.table.columns[*at].name).into());
        }
        for &at in &filled {
            row[at] = values[at].clone();
        }
        message.is_passed_over = filled.is_empty();
        message.filled = (!filled.is_empty()).then(|| self.by_slot(row));
        !filled.is_empty()
    }

    /// The columns in which only the message has a value. `None` if the row differs from it in any other way.
    fn lacking(&self, message: &Message, values: &Row, row: &Row) -> Option<Vec<usize>> {
        let mut lacking = Vec::new();
        for (at, &(is_left, is_renamed)) in self.columns.iter().enumerate() {
            let is_left = is_left || message.doubts.twice_named.contains(&at);
            // The field of a renamed column is not read if its former name has passed to another.
            if is_left || row[at] == values[at] || (is_renamed && values[at].is_null()) {
                continue;
            }
            let is_lacking = row[at].is_null() && (is_renamed || self.is_added(message, at));
            lacking.push(is_lacking.then_some(at)?);
        }
        Some(lacking)
    }

    fn is_added(&self, message: &Message, column: usize) -> bool {
        (message.doubts.applied_slots).is_some_and(|slots| self.table.slot(column) >= slots)
    }

    fn by_slot(&self, row: &Row) -> Row {
        let declared = (0..self.columns.len()).map(|at| self.table.slot(at));
        let dropped = self.table.past.dropped.iter().map(|it| it.0);
        let mut record = vec![Value::Null; self.table.slots_used()];
        for (slot, value) in declared.chain(dropped).zip(row) {
            record[slot] = value.clone();
        }
        record
    }
}

fn stays_null(column: &str) -> String {
    format!(
        "column \"{column}\" has been renamed, and stays NULL although this change has a value for it, as \
         later ones may, since a statement may have set it so; to fill it, SET or RESET an option such as \
         nulls, even if that changes nothing"
    )
}

/// Replaces some of a table's decoded `records`, which are given by their indexes, with filling ones.
pub fn put_in_place(
    table: &Arc<Stream>,
    records: RecordBatch,
    filled: Vec<(usize, Row)>,
) -> Result<RecordBatch> {
    if filled.is_empty() {
        return Ok(records);
    }
    let mut filled = filled.into_iter().peekable();
    let by_slot = |index| {
        let mut record = vec![Value::Null; table.slots_used()];
        for (at, array) in records.columns().iter().enumerate() {
            record[table.slot(at)] = Value::from_array(array, index);
        }
        record
    };
    let rows = (0..records.num_rows()).map(|index| {
        (filled.next_if(|it| it.0 == index)).map_or_else(|| by_slot(index), |it| it.1)
    });
    batch_of(&table.with_tie_breakers(), &Vec::from_iter(rows))
}
