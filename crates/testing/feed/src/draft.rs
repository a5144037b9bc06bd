//! A batch in the making: each row's index, time and dice, from which columns are drawn.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanArray, Int32Array, Int64Array, RecordBatch};

use crate::DEFAULT_FIRST_TS;
use crate::random::Dice;

/// A name, the values, and whether they may be NULL.
type Column = (&'static str, ArrayRef, bool);

pub(crate) struct Row {
    pub index: u64,
    pub micros: u64,
    pub is_preloaded: bool,
    pub dice: Dice,
}

pub(crate) struct Draft {
    pub rows: Vec<Row>,
    pub first_ts: i64,
    pub is_table: bool,
}

impl Draft {
    pub fn column<T>(&mut self, value: impl FnMut(&mut Row) -> T) -> Vec<T> {
        self.rows.iter_mut().map(value).collect()
    }

    pub fn integers_below(&mut self, bound: u64) -> Int32Array {
        self.column(|row| row.dice.below(bound) as i32).into()
    }

    /// The columns, and for a table which records are deletions.
    pub fn finish<const N: usize>(&self, columns: [Column; N], ended: Vec<bool>) -> RecordBatch {
        let deleted = (self.is_table).then(|| required("_deleted", BooleanArray::from(ended)));
        assemble(columns.into_iter().chain(deleted))
    }

    pub fn timestamps(&self) -> Column {
        let times = self.rows.iter().map(|row| match row.is_preloaded {
            true => DEFAULT_FIRST_TS,
            false => self.first_ts.wrapping_add_unsigned(row.micros),
        });
        required("ts", Int64Array::from_iter_values(times))
    }
}

pub(crate) fn required(name: &'static str, values: impl Array + 'static) -> Column {
    (name, Arc::new(values), false)
}

pub(crate) fn optional(name: &'static str, values: impl Array + 'static) -> Column {
    (name, Arc::new(values), true)
}

pub(crate) fn assemble(columns: impl IntoIterator<Item = Column>) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns).expect("columns of one draft have one length")
}
