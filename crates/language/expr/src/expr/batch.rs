//! Evaluation of a whole batch.
//!
//! The first attempt computes every node for every row, with an Arrow kernel where one agrees with
//! [`Expr::eval`]. If nothing fails, laziness makes no difference and that is the answer. If anything
//! fails, even in a branch that its row would not take, the batch is redone a row at a time.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Datum, Decimal128Array, RecordBatch, new_null_array,
};
use arrow::compute::kernels::{boolean, cmp, numeric, zip::zip};
use arrow::compute::{binary, cast, like, try_binary};
use arrow::datatypes::{
    DataType, Decimal128Type, Float64Type, Int32Type, TimestampMicrosecondType,
};
use arrow::error::ArrowError;

use super::{Arithmetic, Comparison, Expr, MathFunction, Operator, TextFunction, cost, membership};
use crate::value::canonical;
use crate::{MAX_PRECISION, SqlError, Type, Value, to_array};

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
        match attempt(self, batch).and_then(|result| result.spread(batch.num_rows())) {
            Some(values) => Evaluated {
                values,
                failures: Vec::new(),
            },
            None => row_by_row(self, batch.columns(), batch.num_rows()),
        }
    }
}

/// A value for each row, or one value for them all.
#[derive(Clone)]
struct Operand {
    array: ArrayRef,
    is_constant: bool,
    ty: Type,
}

impl Datum for Operand {
    fn get(&self) -> (&dyn Array, bool) {
        (&self.array, self.is_constant)
    }
}

impl Operand {
    fn spread(&self, rows: usize) -> Option<ArrayRef> {
        if !self.is_constant {
            return Some(self.array.clone());
        }
        to_array(
            self.ty,
            std::iter::repeat_n(&Value::from_array(&self.array, 0), rows),
        )
        .ok()
    }

    /// Arrow orders doubles by their bits, which tells -0 from 0 and one NaN from another.
    fn comparable(&self) -> Self {
        match self.array.as_primitive_opt::<Float64Type>() {
            Some(doubles) => Self {
                array: Arc::new(doubles.unary::<_, Float64Type>(canonical)),
                ..*self
            },
            None => self.clone(),
        }
    }
}

fn attempt(expr: &Expr, batch: &RecordBatch) -> Option<Operand> {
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
        Expr::Call(_, args, _)
            if !ty.is_stored() || args.iter().any(|arg| !arg.ty().is_stored()) =>
        {
            let result = row_by_row(expr, batch.columns(), rows);
            result.failures.is_empty().then_some(result.values)?
        }
        Expr::Call(Operator::In, args, _)
            if let [sought, list @ ..] = &args[..]
                && let Some(items) = membership::long_list(list) =>
        {
            let sought = attempt(sought, batch)?.spread(rows)?;
            Arc::new(membership::look_up(&sought, &items))
        }
        Expr::Call(operator, args, _) => {
            let operands: Vec<_> = args
                .iter()
                .map(|arg| attempt(arg, batch))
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

fn compare(comparison: Comparison, left: &Operand, right: &Operand) -> Option<BooleanArray> {
    let kernel = match comparison {
        Comparison::Equal => cmp::eq,
        Comparison::NotEqual => cmp::neq,
        Comparison::Less => cmp::lt,
        Comparison::LessOrEqual => cmp::lt_eq,
        Comparison::Greater => cmp::gt,
        Comparison::GreaterOrEqual => cmp::gt_eq,
    };
    kernel(&left.comparable(), &right.comparable()).ok()
}

fn arithmetic(
    operator: Arithmetic,
    left: &Operand,
    right: &Operand,
    ty: Type,
    rows: usize,
) -> Option<ArrayRef> {
    // Below the cap a decimal's precision has room for any result, which is then exact.
    let is_roomy = matches!(ty, Type::Decimal { precision, .. } if precision < MAX_PRECISION);
    if is_roomy && let Some(result) = short_decimals(operator, left, right, ty) {
        return Some(result);
    }
    if matches!(ty, Type::Int | Type::BigInt) || is_roomy {
        let kernel = match operator {
            Arithmetic::Add => numeric::add,
            Arithmetic::Subtract => numeric::sub,
            Arithmetic::Multiply => numeric::mul,
            Arithmetic::Divide => numeric::div,
            Arithmetic::Remainder => numeric::rem,
        };
        let result = kernel(left, right).ok()?;
        return match result.as_primitive_opt::<Decimal128Type>() {
            Some(digits) => Some(Arc::new(digits.clone().with_data_type(ty.arrow()))),
            None => Some(result),
        };
    }
    let failed = |error: SqlError| ArrowError::ComputeError(error.message);
    let (lefts, rights) = (left.spread(rows)?, right.spread(rows)?);
    if *lefts.data_type() == DataType::Float64 {
        let (lefts, rights) = (
            lefts.as_primitive_opt::<Float64Type>()?,
            rights.as_primitive_opt::<Float64Type>()?,
        );
        let result = try_binary::<_, _, _, Float64Type>(lefts, rights, |a, b| {
            operator.doubles(a, b).map_err(failed)
        });
        return Some(Arc::new(result.ok()?));
    }
    let (lefts, rights) = (
        lefts.as_primitive_opt::<Decimal128Type>()?,
        rights.as_primitive_opt::<Decimal128Type>()?,
    );
    let result = try_binary::<_, _, _, Decimal128Type>(lefts, rights, |a, b| {
        let result = operator.short_decimals((a, left.ty.scale()), (b, right.ty.scale()));
        result
            .map(|(digits, _)| digits)
            .ok_or_else(|| failed(SqlError::out_of_range(ty)))
    });
    Some(Arc::new(result.ok()?.with_data_type(ty.arrow())))
}

/// A sum, difference or product of decimals whose digits all fit 64 bits, and so cannot overflow
/// 128. That spares Arrow's check of each row, which costs several times the arithmetic.
fn short_decimals(
    operator: Arithmetic,
    left: &Operand,
    right: &Operand,
    ty: Type,
) -> Option<ArrayRef> {
    let [a, b] = [left, right].map(|operand| {
        let digits = operand.array.as_primitive_opt::<Decimal128Type>()?;
        let is_short = |all, &digits: &i128| all & (digits == i128::from(digits as i64));
        let is_usable = !operand.is_constant || digits.is_valid(0);
        (is_usable && digits.values().iter().fold(true, is_short)).then_some(digits)
    });
    let unit =
        |operand: &Operand| 10_i64.checked_pow(ty.scale().checked_sub(operand.ty.scale())?.into());
    let (of_a, of_b, is_product) = match operator {
        Arithmetic::Add => (unit(left)?, unit(right)?, false),
        Arithmetic::Subtract => (unit(left)?, -unit(right)?, false),
        Arithmetic::Multiply if ty.scale() == left.ty.scale() + right.ty.scale() => (0, 0, true),
        _ => return None,
    };
    let times = |digits: i128, by: i64| i128::from(digits as i64) * i128::from(by);
    let apply = |a: i128, b: i128| {
        if is_product {
            times(a, b as i64)
        } else {
            times(a, of_a) + times(b, of_b)
        }
    };
    let (a, b) = (a?, b?);
    let result: Decimal128Array = match (left.is_constant, right.is_constant) {
        (true, false) => b.unary(|b| apply(a.values()[0], b)),
        (false, true) => a.unary(|a| apply(a, b.values()[0])),
        _ => binary(a, b, apply).ok()?,
    };
    Some(Arc::new(result.with_data_type(ty.arrow())))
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
