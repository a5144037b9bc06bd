//! A view's aggregates, in DataFusion.
//!
//! Its own sums wrap or round, its averages are cut short, and its extremes of doubles miss NaN and
//! the infinities. So sums are kept here as unbounded integers, and doubles are compared by rank.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Float64Array};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::ScalarValue;
use datafusion::error::{DataFusionError, Result};
use datafusion::functions_aggregate::expr_fn::{array_agg, count, count_distinct, max, min};
use datafusion::logical_expr::{
    self as logical, Accumulator, ColumnarValue, ScalarUDF, Volatility, create_udaf, create_udf,
    lit,
};
use num_bigint::BigInt;
use num_rational::BigRational;
use num_traits::{Float, ToPrimitive};
use skewproof_query::{Arithmetic, Expr, Function, SqlError, Type, Value, to_array};
use skewproof_sql::AggregateCall;

use super::scalar::{key, value, with_one_zero_and_nan};

/// Every double is a whole number of units of two to the minus this, as `integer_decode` gives them.
const DOUBLE_PLACES: i16 = 1075;

/// Whether the other functions here can compute `call`.
pub fn is_known(call: &AggregateCall) -> bool {
    match call.function {
        Function::Percentile(_) => call.ty.is_float(),
        other => !other.reads_values(),
    }
}

/// What each row gives to `call`.
pub fn argument(call: &AggregateCall) -> logical::Expr {
    match &call.argument {
        None => lit(true),
        Some(expr) if call.distinct => key(expr),
        Some(expr) if is_by_rank(call) => ranked().call(vec![value(expr)]),
        Some(expr) => value(expr),
    }
}

/// Aggregates what [`argument`] gave.
pub fn gather(call: &AggregateCall, arguments: logical::Expr) -> logical::Expr {
    match call.function {
        Function::Count if call.distinct => count_distinct(arguments),
        Function::Count => count(arguments),
        Function::Min => min(arguments),
        Function::Max | Function::Latest => max(arguments),
        Function::Sum | Function::Avg => total(call, arguments),
        Function::Percentile(_) | Function::OfValues(_) | Function::Tally => array_agg(arguments),
    }
}

/// The value of `call`, from what [`gather`] gave.
pub fn finish(call: &AggregateCall, gathered: logical::Expr) -> logical::Expr {
    match call.function {
        Function::Percentile(bits) => percentile(f64::from_bits(bits), gathered),
        Function::Count => logical::cast(gathered, call.ty.arrow()),
        _ if is_by_rank(call) => unranked().call(vec![gathered]),
        _ => gathered,
    }
}

fn is_by_rank(call: &AggregateCall) -> bool {
    matches!(call.function, Function::Min | Function::Max) && call.ty.is_float()
}

/// From doubles to integers in the order that PostgreSQL gives the doubles.
pub fn ranked() -> ScalarUDF {
    conversion("ranked", DataType::Float64, DataType::Int64, |values| {
        let values = with_one_zero_and_nan(values);
        let doubles = values.as_primitive::<Float64Type>();
        Arc::new(doubles.unary::<_, Int64Type>(|x| mirror_negative(x.to_bits().cast_signed())))
    })
}

/// The inverse of [`ranked`].
pub fn unranked() -> ScalarUDF {
    conversion("unranked", DataType::Int64, DataType::Float64, |values| {
        let double = |rank| f64::from_bits(mirror_negative(rank).cast_unsigned());
        Arc::new(
            values
                .as_primitive::<Int64Type>()
                .unary::<_, Float64Type>(double),
        )
    })
}

fn mirror_negative(bits: i64) -> i64 {
    if bits < 0 { bits ^ i64::MAX } else { bits }
}

fn conversion(
    name: &str,
    from: DataType,
    to: DataType,
    convert: fn(&ArrayRef) -> ArrayRef,
) -> ScalarUDF {
    let function = move |arguments: &[ColumnarValue]| {
        Ok(convert(&ColumnarValue::values_to_arrays(arguments)?[0]).into())
    };
    create_udf(
        name,
        vec![from],
        to,
        Volatility::Immutable,
        Arc::new(function),
    )
}

/// The first of some doubles that is at or beyond a fraction of the way through them.
fn percentile(fraction: f64, arguments: logical::Expr) -> logical::Expr {
    let choose = move |arguments: &[ColumnarValue]| {
        let lists = &ColumnarValue::values_to_arrays(arguments)?[0];
        let chosen = lists.as_list::<i32>().iter().map(|list| {
            let mut values = Vec::from_iter(list?.as_primitive::<Float64Type>().iter().flatten());
            values.sort_by_key(|&value| Value::Double(value));
            let position = (fraction * values.len() as f64).ceil() as usize;
            values.get(position.max(1) - 1).copied()
        });
        Ok(ColumnarValue::Array(Arc::new(Float64Array::from_iter(
            chosen,
        ))))
    };
    let list = vec![DataType::new_list(DataType::Float64, true)];
    let (name, result) = (format!("percentile {fraction}"), DataType::Float64);
    create_udf(&name, list, result, Volatility::Immutable, Arc::new(choose)).call(vec![arguments])
}

fn total(call: &AggregateCall, arguments: logical::Expr) -> logical::Expr {
    let input = call.argument.as_ref().map_or(call.ty, Expr::ty);
    let empty = Total {
        is_average: call.function == Function::Avg,
        input,
        result: call.ty,
        finite: BigInt::ZERO,
        infinite: 0.0,
        terms: 0,
    };
    let function = create_udaf(
        "total",
        vec![input.arrow()],
        Arc::new(call.ty.arrow()),
        Volatility::Immutable,
        Arc::new(move |_| Ok(Box::new(empty.clone()))),
        Arc::new(vec![DataType::Binary, DataType::Float64, DataType::Int64]),
    );
    function.call(vec![arguments])
}

/// One group's SUM or AVG.
#[derive(Clone, Debug)]
struct Total {
    is_average: bool,
    input: Type,
    result: Type,
    /// The sum of the finite terms, in units of the input's last place.
    finite: BigInt,
    /// The sum of the others, or 0.
    infinite: f64,
    terms: i64,
}

impl Total {
    fn add(&mut self, term: &Value) {
        match *term {
            Value::Int(whole) => self.finite += whole,
            Value::Decimal { digits, .. } => self.finite += digits,
            Value::Double(x) if x.is_finite() => {
                let (digits, exponent, sign) = x.integer_decode();
                self.finite += (BigInt::from(digits) * sign) << (exponent + DOUBLE_PLACES);
            }
            Value::Double(x) => self.infinite += x,
            _ => return,
        }
        self.terms += 1;
    }

    /// `None` if the result's type cannot hold it.
    fn result(&self) -> Option<Value> {
        let divisor = if self.is_average { self.terms } else { 1 };
        match self.result {
            _ if self.terms == 0 => Some(Value::Null),
            Type::Text if !self.infinite.is_finite() => Some("NaN".into()),
            Type::Text => {
                let places = if self.input == Type::Double {
                    DOUBLE_PLACES
                } else {
                    0
                };
                Some(format!("{}p{}", self.finite, -places).as_str().into())
            }
            Type::Double if !self.infinite.is_finite() => Some(Value::Double(self.infinite)),
            Type::Double => {
                let unit = BigInt::from(1) << DOUBLE_PLACES;
                let sum = BigRational::new_raw(self.finite.clone(), unit).to_f64()?;
                sum.is_finite()
                    .then_some(Value::Double(sum / divisor as f64))
            }
            // An average is what `/` makes of the sum and the count.
            Type::Numeric => {
                let sum = format!("{}e-{}", self.finite, self.input.scale());
                let sum = Value::parse(&sum, Type::Numeric).ok()?;
                Arithmetic::Divide
                    .apply(&sum, &Value::Int(divisor), Type::Numeric)
                    .ok()
            }
            Type::Decimal { precision, scale } => {
                let digits = self.finite.to_i128()?;
                let fits = digits.unsigned_abs() < 10_u128.pow(precision.into());
                fits.then_some(Value::Decimal { digits, scale })
            }
            _ => self.finite.to_i64().map(Value::Int),
        }
    }
}

impl Accumulator for Total {
    fn update_batch(&mut self, arguments: &[ArrayRef]) -> Result<()> {
        let terms = &arguments[0];
        (0..terms.len()).for_each(|row| self.add(&Value::from_array(terms, row)));
        Ok(())
    }

    fn state(&mut self) -> Result<Vec<ScalarValue>> {
        let finite = ScalarValue::Binary(Some(self.finite.to_signed_bytes_le()));
        Ok(vec![finite, self.infinite.into(), self.terms.into()])
    }

    fn merge_batch(&mut self, states: &[ArrayRef]) -> Result<()> {
        let finite = states[0].as_binary::<i32>().iter().flatten();
        self.finite += finite.map(BigInt::from_signed_bytes_le).sum::<BigInt>();
        let infinite = states[1].as_primitive::<Float64Type>().iter().flatten();
        self.infinite += infinite.sum::<f64>();
        let terms = states[2].as_primitive::<Int64Type>().iter().flatten();
        self.terms += terms.sum::<i64>();
        Ok(())
    }

    fn evaluate(&mut self) -> Result<ScalarValue> {
        let too_large =
            || SqlError::new("22003", format!("a sum is too large for {}", self.result));
        let array = self.result().ok_or_else(too_large);
        let array = array.and_then(|result| to_array(self.result, [result]));
        ScalarValue::try_from_array(&array.map_err(|e| DataFusionError::External(e.into()))?, 0)
    }

    fn size(&self) -> usize {
        size_of::<Self>() + self.finite.bits().div_ceil(8) as usize
    }
}
