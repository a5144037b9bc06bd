//! Comparing the reference's rows with a cluster's, as bags.

use anyhow::{Result, ensure};
use arrow::array::{Array, ArrayRef, RecordBatch, StringArray, make_comparator};
use arrow::compute::{
    CastOptions, SortColumn, SortOptions, cast_with_options, lexsort_to_indices, take_arrays,
};
use arrow::datatypes::DataType;
use arrow::util::display::array_value_to_string;
use skewproof_load::table::Table;

use super::scalar::with_one_zero_and_nan;

/// Describes a difference, if there is one.
pub fn difference(expected: &RecordBatch, actual: &Table) -> Result<Option<String>> {
    ensure!(
        expected.num_columns() == actual.0.len(),
        "the cluster's answer has other columns"
    );
    let typed = actual
        .0
        .iter()
        .zip(expected.columns())
        .map(|(text, like)| parse(text, like.data_type()));
    let theirs = sorted(&typed.collect::<Result<Vec<_>>>()?)?;
    let ours = sorted(expected.columns())?;
    let shared = expected.num_rows().min(actual.len());
    let mut first = shared;
    for (ours, theirs) in ours.iter().zip(&theirs) {
        let order = make_comparator(ours, theirs, SortOptions::default())?;
        let differs = |&row: &usize| order(row, row).is_ne();
        first = (0..first).find(differs).unwrap_or(first);
    }
    if first == shared && expected.num_rows() == actual.len() {
        return Ok(None);
    }
    Ok(Some(format!(
        "the reference has {} rows and the cluster {}; in order, they first differ at {} against {}",
        expected.num_rows(),
        actual.len(),
        show(&ours, first)?,
        show(&theirs, first)?,
    )))
}

fn parse(text: &StringArray, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(
        text,
        to,
        &CastOptions {
            safe: false,
            ..CastOptions::default()
        },
    )?)
}

fn sorted(columns: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
    let columns: Vec<_> = columns.iter().map(with_one_zero_and_nan).collect();
    let key = |values: &ArrayRef| SortColumn {
        values: values.clone(),
        options: None,
    };
    let order = lexsort_to_indices(&Vec::from_iter(columns.iter().map(key)), None)?;
    Ok(take_arrays(&columns, &order, None)?)
}

fn show(columns: &[ArrayRef], row: usize) -> Result<String> {
    if columns.iter().any(|column| row >= column.len()) {
        return Ok("no row".to_owned());
    }
    let fields = columns
        .iter()
        .map(|column| array_value_to_string(column, row));
    Ok(format!(
        "({})",
        fields.collect::<Result<Vec<_>, _>>()?.join(", ")
    ))
}
