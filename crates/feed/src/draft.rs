//! A batch in the making: each row's index, time and dice, from which columns are drawn.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int32Array, Int64Array, RecordBatch};

use crate::random::Dice;

/// A name, the values, and whether they may be NULL.
type Column = (&'static str, ArrayRef, bool);

pub(crate) struct Row {
    pub index: u64,
    pub micros: u64,
    pub dice: Dice,
}

pub(crate) struct Draft {
    pub rows: Vec<Row>,
    pub first_ts: i64,
}

impl Draft {
    pub fn column<T>(&mut self, value: impl FnMut(&mut Row) -> T) -> Vec<T> {
        self.rows.iter_mut().map(value).collect()
    }

    pub fn integers_below(&mut self, bound: u64) -> Int32Array {
        self.column(|row| row.dice.below(bound) as i32).into()
    }

    pub fn timestamps(&self) -> Column {
        let times = self
            .rows
            .iter()
            .map(|row| self.first_ts.wrapping_add_unsigned(row.micros));
        required("ts", Int64Array::from_iter_values(times))
    }
}

pub(crate) fn required(name: &'static str, values: impl Array + 'static) -> Column {
    (name, Arc::new(values), false)
}

pub(crate) fn optional(name: &'static str, values: impl Array + 'static) -> Column {
    (name, Arc::new(values), true)
}

pub(crate) fn assemble<const N: usize>(columns: [Column; N]) -> RecordBatch {
    RecordBatch::try_from_iter_with_nullable(columns).expect("columns of one draft have one length")
}
