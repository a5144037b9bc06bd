//! A view's scalar expressions, as functions that DataFusion can call.
//!
//! DataFusion's own operators, casts and functions differ from PostgreSQL's in too many ways to
//! list. So it is given none to evaluate.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Float64Type, Schema};
use datafusion::error::{DataFusionError, Result};
use datafusion::logical_expr::{
    self as logical, ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
    Volatility, ident,
};
use skewproof_query::{Evaluated, Expr, Operator, Type};

/// What a plan calls the value at this index of a row.
pub fn column_name(index: usize) -> String {
    format!("c{index}")
}

/// The value at this index of a row.
pub fn column(index: usize) -> logical::Expr {
    ident(column_name(index))
}

/// The value of `expr`. A row on which it fails makes the whole plan fail.
pub fn value(expr: &Expr) -> logical::Expr {
    match expr.as_column() {
        Some(index) => column(index),
        None => call(expr, false),
    }
}

/// The value of `expr`, in a form whose bits are equal whenever PostgreSQL calls two values equal.
pub fn key(expr: &Expr) -> logical::Expr {
    match expr.ty() {
        Type::Double | Type::Real => call(expr, true),
        _ => value(expr),
    }
}

/// Whether all of `conditions` hold. A row meets each only if none before was false.
pub fn all(conditions: Vec<Expr>) -> logical::Expr {
    value(&Expr::Call(Operator::And, conditions, Type::Boolean))
}

/// Makes -0 into 0, and every NaN the one that sorts last. Arrays of other types stay as they are.
pub fn with_one_zero_and_nan(values: &ArrayRef) -> ArrayRef {
    let plain = |x: f64| if x.is_nan() { f64::NAN.abs() } else { x + 0.0 };
    match values.as_primitive_opt::<Float64Type>() {
        Some(doubles) => Arc::new(doubles.unary::<_, Float64Type>(plain)),
        None => values.clone(),
    }
}

/// An expression over its own arguments.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Call {
    expr: Expr,
    is_key: bool,
    signature: Signature,
}

fn call(expr: &Expr, is_key: bool) -> logical::Expr {
    let columns = expr.columns();
    let mut as_argument = |index, ty| Expr::Column(columns.partition_point(|&c| c < index), ty);
    // DataFusion does not move a volatile call to where it would meet more rows.
    let volatility = match expr.can_fail() {
        true => Volatility::Volatile,
        false => Volatility::Immutable,
    };
    let function = ScalarUDF::from(Call {
        expr: expr.substitute(&mut as_argument),
        is_key,
        signature: match columns.len() {
            0 => Signature::nullary(volatility),
            count => Signature::any(count, volatility),
        },
    });
    function.call(columns.into_iter().map(column).collect())
}

impl ScalarUDFImpl for Call {
    fn name(&self) -> &str {
        "evaluate"
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(self.expr.ty().arrow())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let rows = call.number_rows;
        let columns = call.args.into_iter().map(|values| values.into_array(rows));
        let batch = RecordBatch::try_new_with_options(
            Arc::new(Schema::new(call.arg_fields)),
            columns.collect::<Result<_>>()?,
            &RecordBatchOptions::new().with_row_count(Some(rows)),
        )?;
        let Evaluated { values, failures } = self.expr.eval_batch(&batch);
        if let Some((_, error)) = failures.into_iter().next() {
            return Err(DataFusionError::External(error.into()));
        }
        Ok(ColumnarValue::Array(match self.is_key {
            true => with_one_zero_and_nan(&values),
            false => values,
        }))
    }
}
