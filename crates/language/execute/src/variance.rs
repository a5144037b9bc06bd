//! Variances and regressions, by the same exact sums and the same formula as in a view.

use skewproof_aggregate::ExactSum;
use skewproof_query::{Arithmetic, Regression, Row, SqlError, Statistic, Type, Value, Variance};

/// Of values of type `ty`, which is DOUBLE PRECISION or NUMERIC.
pub(crate) fn variance<'v>(
    kind: Variance,
    values: impl ExactSizeIterator<Item = &'v Value>,
    ty: Type,
) -> Result<Value, SqlError> {
    match ty {
        _ if values.len() <= kind.sample.into() => Ok(Value::Null),
        Type::Double => of_doubles(kind, values),
        _ => of_decimals(kind, values),
    }
}

fn of_doubles<'v>(
    kind: Variance,
    values: impl ExactSizeIterator<Item = &'v Value>,
) -> Result<Value, SqlError> {
    let mut args = vec![Value::Int(values.len() as i64), Value::Int(0)];
    let mut sums = <[ExactSum; 3]>::default();
    for value in values {
        let part =
            |part| Statistic::SquarePart(part).apply(std::slice::from_ref(value), Type::Double);
        for (sum, term) in sums.iter_mut().zip([value.clone(), part(0)?, part(1)?]) {
            if let Value::Double(term) = term {
                sum.add_double(term);
            }
        }
    }
    args.extend(sums.iter().map(ExactSum::to_text));
    Statistic::Variance(kind).apply(&args, Type::Double)
}

/// Of the pairs that start at the place `first` of each row.
pub(crate) fn regression(kind: Regression, rows: &[Row], first: usize) -> Result<Value, SqlError> {
    let mut sums = <[ExactSum; 8]>::default();
    for pair in rows.iter().map(|row| &row[first..]) {
        let mut terms = pair.to_vec();
        for factors in Regression::PRODUCTS.map(|places| places.map(|at| pair[at].clone())) {
            for part in 0..2 {
                terms.push(Statistic::ProductPart(part).apply(&factors, Type::Double)?);
            }
        }
        for (sum, term) in sums.iter_mut().zip(terms) {
            if let Value::Double(term) = term {
                sum.add_double(term);
            }
        }
    }
    let mut args = vec![Value::Int(rows.len() as i64)];
    args.extend(sums.iter().map(ExactSum::to_text));
    Statistic::Regression(kind).apply(&args, Type::Double)
}

fn of_decimals<'v>(
    kind: Variance,
    values: impl ExactSizeIterator<Item = &'v Value>,
) -> Result<Value, SqlError> {
    use Arithmetic::{Add, Multiply};
    let apply = |operator: Arithmetic, a: &Value, b: &Value| operator.apply(a, b, Type::Numeric);
    let zero = Value::Decimal {
        digits: 0,
        scale: 0,
    };
    let (count, mut sum, mut squares) = (values.len() as i64, zero.clone(), zero);
    for value in values {
        sum = apply(Add, &sum, value)?;
        squares = apply(Add, &squares, &apply(Multiply, value, value)?)?;
    }
    kind.of_decimals(count, &sum, &squares)
}
