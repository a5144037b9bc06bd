//! Comparing the reference's rows with a cluster's, as bags.

use std::sync::Arc;

use anyhow::{Result, ensure};
use arrow::array::{
    Array, ArrayRef, AsArray, Decimal128Array, RecordBatch, StringArray, make_comparator,
};
use arrow::compute::kernels::cast_utils::parse_decimal;
use arrow::compute::{
    CastOptions, SortColumn, SortOptions, cast_with_options, lexsort_to_indices, take_arrays,
};
use arrow::datatypes::{DataType, Decimal128Type, Float64Type};
use arrow::util::display::array_value_to_string;

use crate::table::Table;

/// Describes a difference, if there is one. Doubles may differ by the fraction `tolerance`.
pub fn difference(
    expected: &RecordBatch,
    actual: &Table,
    tolerance: f64,
) -> Result<Option<String>> {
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
        let agree = |row| order(row, row).is_eq() || are_close(ours, theirs, row, tolerance);
        first = (0..first).find(|&row| !agree(row)).unwrap_or(first);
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
    // DataFusion keeps fewer digits of an average than PostgreSQL, and cuts the rest off.
    if let DataType::Decimal128(precision, scale) = *to {
        let digits = |text| parse_decimal::<Decimal128Type>(text, precision, scale);
        let values = text.iter().map(|text| text.map(digits).transpose());
        let values: Decimal128Array = values.collect::<Result<_, _>>()?;
        return Ok(Arc::new(values.with_data_type(to.clone())));
    }
    Ok(cast_with_options(
        text,
        to,
        &CastOptions {
            safe: false,
            ..CastOptions::default()
        },
    )?)
}

/// Doubles decide the order last, since their last digits may differ between the two sides.
fn sorted(columns: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
    let key = |values: &ArrayRef| SortColumn {
        values: values.clone(),
        options: None,
    };
    let mut keys: Vec<_> = columns.iter().map(key).collect();
    keys.sort_by_key(|key| key.values.data_type().is_floating());
    Ok(take_arrays(
        columns,
        &lexsort_to_indices(&keys, None)?,
        None,
    )?)
}

fn are_close(ours: &ArrayRef, theirs: &ArrayRef, row: usize, tolerance: f64) -> bool {
    let double = |column: &ArrayRef| {
        let values = column.as_primitive_opt::<Float64Type>()?;
        values.is_valid(row).then(|| values.value(row))
    };
    double(ours).zip(double(theirs)).is_some_and(|(a, b)| {
        (a.is_nan() && b.is_nan()) || (a.is_finite() && (a - b).abs() <= tolerance * a.abs())
    })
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
