//! Which expressions never fall when their column rises.

use crate::{Arithmetic, Expr, Operator, TimeFunction, Type, Value};

impl Expr {
    /// Whether it reads one column, and is known not to fall when that rises. If it fails, it does
    /// so only below or above all the values for which it does not.
    pub fn never_falls(&self) -> bool {
        never_falls(self)
    }
}

fn never_falls(expr: &Expr) -> bool {
    use Arithmetic::{Add, Divide, Multiply, Subtract};
    let Expr::Call(operator, args, ty) = expr else {
        return expr.as_column().is_some();
    };
    let is_positive = |value: &Value| match value {
        Value::Interval(step) => step.months == 0 && step.days >= 0 && step.micros >= 0,
        _ => matches!(value.cast(Type::Double), Ok(Value::Double(x)) if x > 0.0),
    };
    match (operator, &args[..]) {
        // A month after 30 January at night is later than a month after 31 January in the morning.
        (_, [_, Expr::Literal(Value::Interval(step), _)]) if step.months != 0 => false,
        (Operator::Cast, [inner]) => {
            !(ty.is_string() || *ty == Type::Boolean) && never_falls(inner)
        }
        (Operator::Arithmetic(Multiply | Divide), [inner, Expr::Literal(factor, _)])
        | (Operator::Arithmetic(Multiply), [Expr::Literal(factor, _), inner]) => {
            is_positive(factor) && never_falls(inner)
        }
        (Operator::Time(TimeFunction::FromEpoch | TimeFunction::Truncate(_)), [inner])
        | (Operator::Time(TimeFunction::Bin), [Expr::Literal(..), inner, Expr::Literal(..)])
        | (
            Operator::Arithmetic(Add) | Operator::Time(TimeFunction::Add),
            [Expr::Literal(..), inner],
        )
        | (
            Operator::Arithmetic(Add | Subtract) | Operator::Time(TimeFunction::Add),
            [inner, Expr::Literal(..)],
        ) => never_falls(inner),
        _ => false,
    }
}
