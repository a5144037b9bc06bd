//! A batch's columns as plain slices, for the peers. They are spared NULLs that the feed never has.

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::{Date32Type, Decimal128Type, Float64Type, Int32Type, Int64Type};

use crate::churn::WEIGHT;

/// Each row's weight, which is one unless the stream is signed.
pub fn weights(batch: &RecordBatch) -> impl Fn(usize) -> isize {
    let weights = batch.column_by_name(WEIGHT).map(|_| bigints(batch, WEIGHT));
    move |row| weights.map_or(1, |weights| weights[row] as isize)
}

pub fn bigints<'a>(batch: &'a RecordBatch, name: &str) -> &'a [i64] {
    batch[name].as_primitive::<Int64Type>().values()
}

pub fn ints<'a>(batch: &'a RecordBatch, name: &str) -> &'a [i32] {
    batch[name].as_primitive::<Int32Type>().values()
}

pub fn dates<'a>(batch: &'a RecordBatch, name: &str) -> &'a [i32] {
    batch[name].as_primitive::<Date32Type>().values()
}

pub fn decimals<'a>(batch: &'a RecordBatch, name: &str) -> &'a [i128] {
    batch[name].as_primitive::<Decimal128Type>().values()
}

/// The bits of doubles. The feed's are not negative, so their bits order as they do.
pub fn readings<'a>(batch: &'a RecordBatch, name: &str) -> &'a [i64] {
    let doubles = batch[name].as_primitive::<Float64Type>().values();
    doubles.inner().typed_data()
}

pub fn text<'a>(batch: &'a RecordBatch, name: &str) -> impl Fn(usize) -> &'a str + use<'a> {
    let texts = batch[name].as_string::<i32>();
    |row| texts.value(row)
}

/// The rows that name a machine.
pub fn placed(batch: &RecordBatch) -> impl Iterator<Item = usize> {
    let nulls = batch["machine_id"].nulls();
    (0..batch.num_rows()).filter(move |&row| nulls.is_none_or(|nulls| nulls.is_valid(row)))
}
