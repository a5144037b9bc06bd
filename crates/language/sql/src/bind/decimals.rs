//! What is known of a decimal's digits before its value is.
//!
//! To a client every decimal is a NUMERIC. Here an expression is a [`Type::Decimal`] if all its values
//! have one scale and fit 38 digits, because those are stored and computed fastest. Any other is a
//! [`Type::Numeric`]. The choice never changes a value or its text.

use crate::{Arithmetic, Expr, MAX_PRECISION, MathFunction, Operator, Type, Value};

/// The narrowest type of a constant that is an integer or a decimal, when it is used as a decimal.
pub(super) fn literal_type(value: &Value) -> Type {
    let (magnitude, scale) = match *value {
        Value::Null => (0, 0),
        Value::Int(int) => (int.unsigned_abs().into(), 0),
        Value::Decimal { digits, scale } => (digits.unsigned_abs(), scale),
        _ => return Type::Numeric,
    };
    let length = magnitude.checked_ilog10().map_or(0, |log| log as u8 + 1);
    Type::decimal(length.saturating_sub(scale), scale)
}

/// `CAST(expr AS numeric)`, in the narrowest type that holds every result.
pub(super) fn as_decimal(expr: Expr) -> Expr {
    match expr.ty().whole_digits() {
        Some(whole) if !matches!(expr, Expr::Literal(..)) => {
            let ty = Type::decimal(whole, expr.ty().scale());
            expr.cast(ty)
        }
        _ => match expr.cast(Type::Numeric) {
            Expr::Literal(value, _) => {
                let ty = literal_type(&value);
                Expr::Literal(value, ty)
            }
            other => other,
        },
    }
}

/// The narrowest type for the NUMERIC that `operator` makes of `args`.
pub(super) fn result_type(operator: Operator, args: &[Expr]) -> Type {
    match digits(operator, args) {
        Some((whole, scale)) if whole + scale <= MAX_PRECISION => Type::decimal(whole, scale),
        _ => Type::Numeric,
    }
}

/// The most digits before the point, and the exact number after it.
fn digits(operator: Operator, args: &[Expr]) -> Option<(u8, u8)> {
    use MathFunction::{Abs, Ceil, Floor, Negate, Round, Sign, Trunc};
    let of = |arg: &Expr| Some((arg.ty().whole_digits()?, arg.ty().scale()));
    let (whole, scale) = of(args.first()?)?;
    match (operator, args.get(1)) {
        (Operator::Arithmetic(arithmetic), Some(right)) => {
            let (right_whole, right_scale) = of(right)?;
            let larger = scale.max(right_scale);
            match arithmetic {
                Arithmetic::Add | Arithmetic::Subtract => {
                    Some((whole.max(right_whole) + 1, larger))
                }
                Arithmetic::Multiply => Some((whole + right_whole, scale + right_scale)),
                Arithmetic::Remainder => Some((whole.min(right_whole), larger)),
                Arithmetic::Divide => None,
            }
        }
        (Operator::Math(Negate | Abs), None) => Some((whole, scale)),
        (Operator::Math(Sign | Ceil | Floor | Round | Trunc), None) => Some((whole + 1, 0)),
        (Operator::Math(Round | Trunc), Some(Expr::Literal(Value::Int(places @ ..=38), _))) => {
            Some((whole + 1, (*places).max(0) as u8))
        }
        _ => None,
    }
}
