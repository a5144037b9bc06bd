//! Evaluation of a whole batch.
//!
//! The first attempt computes every node for every row, with an Arrow kernel where one agrees with
//! [`Expr::eval`]. If nothing fails, laziness makes no difference and that is the answer. If anything
//! fails, even in a branch that its row would not take, the batch is redone a row at a time.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Datum, RecordBatch, new_null_array};
use arrow::compute::kernels::{boolean, zip::zip};
use arrow::compute::{cast, like};
use arrow::datatypes::{Decimal128Type, Int32Type, TimestampMicrosecondType};
use arrow::error::ArrowError;

use super::batch_numbers::{arithmetic, as_decimals, compare};
use super::{
    Comparison, Expr, MathFunction, Operator, TextFunction, batch_text, batch_time, cost,
    membership,
};
use crate::{SqlError, Type, Value, to_array};

/// An evaluator remembers the results of this many calls, each of at most this many bytes.
const REMEMBERED_CALLS: usize = 32;
const REMEMBERED_BYTES: usize = 1 << 20;

/// An expression's result for each row of a batch.
#[derive(Clone, Debug)]
pub struct Evaluated {
    /// NULL where the row failed.
    pub values: ArrayRef,
    /// The rows that failed, ascending, and why.
    pub failures: Vec<(u32, SqlError)>,
}

impl Expr {
    /// What [`Expr::eval`] gives for each row. A bare column is not copied.
    pub fn eval_batch(&self, batch: &RecordBatch) -> Evaluated {
        BatchEvaluator::new(batch).eval(self)
    }
}

/// Evaluates several expressions on one batch. A call that they have in common is computed once.
pub struct BatchEvaluator<'a> {
    batch: &'a RecordBatch,
    known: Vec<(&'a Expr, Operand)>,
}

impl<'a> BatchEvaluator<'a> {
    /// One that has computed nothing yet.
    pub fn new(batch: &'a RecordBatch) -> Self {
        let known = Vec::new();
        Self { batch, known }
    }

    /// See [`Expr::eval_batch`].
    pub fn eval(&mut self, expr: &'a Expr) -> Evaluated {
        let (columns, rows) = (self.batch.columns(), self.batch.num_rows());
        match self.attempt(expr).and_then(|result| result.spread(rows)) {
            Some(values) => Evaluated {
                values,
                failures: Vec::new(),
            },
            None => row_by_row(expr, columns, rows),
        }
    }

    fn attempt(&mut self, expr: &'a Expr) -> Option<Operand> {
        if let Some((_, result)) = self.known.iter().find(|(known, _)| *known == expr) {
            return Some(result.clone());
        }
        let result = compute(expr, self)?;
        if matches!(expr, Expr::Call(..))
            && self.known.len() < REMEMBERED_CALLS
            && result.array.get_buffer_memory_size() <= REMEMBERED_BYTES
        {
            self.known.push((expr, result.clone()));
        }
        Some(result)
    }
}

/// A value for each row, or one value for them all.
#[derive(Clone)]
pub(super) struct Operand {
    pub array: ArrayRef,
    pub is_constant: bool,
    pub ty: Type,
}

impl Datum for Operand {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.is_constant)
    }
}

impl Operand {
    pub fn spread(&self, rows: usize) -> Option<ArrayRef> {
        if !self.is_constant {
            return Some(self.array.clone());
        }
        to_array(
            self.ty,
            std::iter::repeat_n(&Value::from_array(&self.array, 0), rows),
        )
        .ok()
    }

    /// Its one value, unless that is NULL.
    pub fn constant(&self) -> Option<Value> {
        let value = self.is_constant.then(|| Value::from_array(&self.array, 0));
        value.filter(|it| !it.is_null())
    }
}

fn compute<'a>(expr: &'a Expr, evaluator: &mut BatchEvaluator<'a>) -> Option<Operand> {
    let batch = evaluator.batch;
    let is_usable = |arg: &Expr| arg.ty().is_stored() || matches!(arg, Expr::Literal(..));
    let (ty, rows) = (expr.ty(), batch.num_rows());
    let array = match expr {
        Expr::Column(index, _) => {
            // An INT may be read from a BIGINT variable that it is joined to.
            let column = batch.columns().get(*index)?;
            if *column.data_type() == ty.arrow() {
                column.clone()
            } else {
                cast(column, &ty.arrow()).ok()?
            }
        }
        Expr::Literal(value, _) => {
            return Some(Operand {
                array: to_array(ty, [value]).ok()?,
                is_constant: true,
                ty,
            });
        }
        Expr::Call(..) if expr.is_constant() => return None,
        // Arrow cannot compute with these values, so no array is made of them on the way.
        Expr::Call(_, args, _) if !ty.is_stored() || !args.iter().all(is_usable) => {
            let result = row_by_row(expr, batch.columns(), rows);
            result.failures.is_empty().then_some(result.values)?
        }
        Expr::Call(Operator::In, args, _)
            if let [sought, list @ ..] = &args[..]
                && let Some(items) = membership::long_list(list) =>
        {
            let sought = evaluator.attempt(sought)?.spread(rows)?;
            Arc::new(membership::look_up(&sought, &items))
        }
        Expr::Call(operator, args, _) => {
            let operands: Vec<_> = args
                .iter()
                .map(|arg| evaluator.attempt(arg))
                .collect::<Option<_>>()?;
            // A kernel handles about this many rows in the time that one takes by itself.
            skewproof_slice::spend(rows * args.len() / 32);
            match kernel(*operator, &operands, ty, rows) {
                Some(array) => array,
                None => without_kernel(*operator, args, operands, ty, rows)?,
            }
        }
    };
    Some(Operand {
        array,
        is_constant: false,
        ty,
    })
}

/// `None` if there is no kernel for the call, or the kernel failed.
fn kernel(operator: Operator, operands: &[Operand], ty: Type, rows: usize) -> Option<ArrayRef> {
    let booleans = |operand: &Operand| operand.spread(rows)?.as_boolean_opt().cloned();
    let result = match (operator, operands) {
        (Operator::And, _) => reduce(operands.iter().map(booleans), boolean::and_kleene),
        (Operator::Or, _) => reduce(operands.iter().map(booleans), boolean::or_kleene),
        (Operator::Try, [operand]) => return operand.spread(rows),
        (Operator::NegativeZeros, _) => {
            return super::zero_signs::of_arrays(operands.iter().map(|it| it.spread(rows)), rows);
        }
        (Operator::Not, [operand]) => boolean::not(&booleans(operand)?).ok(),
        (Operator::IsNull, [operand]) => boolean::is_null(&operand.array).ok(),
        (Operator::Compare(comparison), [left, right]) => compare(comparison, left, right),
        (Operator::In, [sought, list @ ..]) if !sought.is_constant => reduce(
            list.iter()
                .map(|item| compare(Comparison::Equal, sought, item)),
            boolean::or_kleene,
        ),
        (Operator::Text(TextFunction::Like(None | Some('\\'))), [text, pattern])
            if pattern.is_constant =>
        {
            // Patterns that escape are left to our own matcher, which fails where PostgreSQL's does.
            // So are long ones, since it can be paused.
            let written = pattern.array.as_string_opt::<i32>()?.value(0);
            let is_plain = !written.contains('\\') && written.len() <= cost::CHEAP_SIZE;
            is_plain.then(|| like(text, pattern).ok())?
        }
        (Operator::Text(function), _) => return batch_text::apply(function, operands, ty, rows),
        (Operator::Time(function), _) => return batch_time::apply(function, operands, ty),
        (Operator::Pack, _) => return super::pack::pack_columns(operands, rows),
        (Operator::Cast, [operand]) if matches!(ty, Type::Decimal { .. }) => {
            return as_decimals(operand, ty);
        }
        (Operator::Cast, [operand]) if operand.ty == Type::Date && ty.is_timestamp() => {
            return batch_time::midnights(operand, ty);
        }
        (Operator::Coalesce, [choices @ .., last]) if operands.iter().all(|it| it.ty == ty) => {
            return choices
                .iter()
                .try_rfold(last.spread(rows)?, |rest, choice| {
                    zip(
                        &boolean::is_not_null(&choice.spread(rows)?).ok()?,
                        choice,
                        &rest,
                    )
                    .ok()
                });
        }
        (Operator::Arithmetic(operator), [left, right]) => {
            return arithmetic(operator, left, right, ty, rows);
        }
        (Operator::Cast, [operand])
            if operand.ty.is_integer() && matches!(ty, Type::BigInt | Type::Double) =>
        {
            return cast(&operand.array, &ty.arrow()).ok();
        }
        (Operator::Cast, [operand]) if (operand.ty, ty) == (Type::Real, Type::Double) => {
            return Some(operand.array.clone());
        }
        (Operator::Cast, [operand]) if operand.ty.is_timestamp() && ty.is_timestamp() => {
            let micros = operand
                .array
                .as_primitive_opt::<TimestampMicrosecondType>()?;
            return Some(Arc::new(micros.clone().with_data_type(ty.arrow())));
        }
        (Operator::Math(MathFunction::Scale), [operand]) => {
            let digits = operand.array.as_primitive_opt::<Decimal128Type>()?;
            return Some(Arc::new(
                digits.unary::<_, Int32Type>(|_| operand.ty.scale().into()),
            ));
        }
        (Operator::Case, [branches @ .., otherwise]) => {
            let mut branches = branches.as_chunks().0.iter();
            return branches.try_rfold(otherwise.spread(rows)?, |rest, [condition, result]| {
                zip(&booleans(condition)?, result, &rest).ok()
            });
        }
        _ => None,
    };
    Some(Arc::new(result?))
}

fn reduce(
    mut arrays: impl Iterator<Item = Option<BooleanArray>>,
    combine: fn(&BooleanArray, &BooleanArray) -> Result<BooleanArray, ArrowError>,
) -> Option<BooleanArray> {
    let first = arrays.next()??;
    arrays.try_fold(first, |result, next| combine(&result, &next?).ok())
}

/// Applies just this operator a row at a time, to operands already computed.
fn without_kernel(
    operator: Operator,
    args: &[Expr],
    operands: Vec<Operand>,
    ty: Type,
    rows: usize,
) -> Option<ArrayRef> {
    let args = args.iter().enumerate().map(|(index, arg)| match arg {
        Expr::Literal(..) => arg.clone(),
        _ => Expr::Column(index, arg.ty()),
    });
    let columns: Vec<_> = operands.into_iter().map(|operand| operand.array).collect();
    let result = row_by_row(&Expr::Call(operator, args.collect(), ty), &columns, rows);
    result.failures.is_empty().then_some(result.values)
}

fn row_by_row(expr: &Expr, columns: &[ArrayRef], rows: usize) -> Evaluated {
    let read: Vec<_> = expr
        .columns()
        .into_iter()
        .filter(|&index| index < columns.len())
        .collect();
    let mut row = vec![Value::Null; columns.len()];
    let mut failures = Vec::new();
    let values = (0..rows).map(|number| {
        for &index in &read {
            row[index] = Value::from_array(&columns[index], number);
        }
        expr.eval_and_spend(&row[..]).unwrap_or_else(|error| {
            failures.push((number as u32, error));
            Value::Null
        })
    });
    match to_array(expr.ty(), values) {
        Ok(values) => Evaluated { values, failures },
        Err(error) => Evaluated {
            values: new_null_array(&expr.ty().arrow(), rows),
            failures: (0..rows as u32)
                .map(|number| (number, error.clone()))
                .collect(),
        },
    }
}
