//! Recent ranges: conditions that keep a stream's records only until `now()` has moved on.
//!
//! A range's lower bound moves in steps. Each record carries the start of its own step as one more
//! variable, so records that leave together are stored together, and the view's answer changes with
//! time only when some range takes a step.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Arithmetic, Expr, Operator, TimeFunction, Type, Value, Variable, View};

/// Keeps the records whose time is at least `date_bin(step, now(), origin) + shift`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecentRange {
    /// An index into [`View::aliases`].
    pub alias: usize,
    /// A record's time, rounded down to a value that the bound takes. Nothing else reads it.
    pub variable: Variable,
    /// In microseconds, like the next two. Positive.
    pub step: i64,
    /// A time at which a step starts.
    pub origin: i64,
    /// From the start of the current step to the bound; negative for a range that reaches back.
    pub shift: i64,
}

impl RecentRange {
    /// The earliest time in the range at `now`.
    pub fn bound(&self, now: i64) -> i64 {
        self.step_at(now).start.saturating_add(self.shift)
    }

    fn step_at(&self, now: i64) -> Range<i64> {
        let start = now.saturating_sub(now.saturating_sub(self.origin).rem_euclid(self.step));
        start..start.saturating_add(self.step)
    }
}

impl View {
    /// The times around `now` at which the view keeps the same records. All time, if it has no range.
    pub fn span_at(&self, now: i64) -> Range<i64> {
        let steps = self.ranges.iter().map(|range| range.step_at(now));
        steps.fold(i64::MIN..i64::MAX, |span, step| {
            span.start.max(step.start)..span.end.min(step.end)
        })
    }

    /// Whether `alias` surely keeps, from `now` on, no record whose columns are at most `greatest`.
    /// A NULL there stands for a column of which nothing is known.
    pub fn has_outlived(&self, alias: usize, greatest: &[Value], now: i64) -> bool {
        let bindings = &self.aliases[alias].bindings;
        let mut ranges = self.ranges.iter().filter(|range| range.alias == alias);
        ranges.any(|range| {
            let step = bindings.iter().find(|(bound, _)| *bound == range.variable);
            step.filter(|(_, step)| never_falls(step)).is_some_and(
                |(_, step)| matches!(step.eval(greatest), Ok(Value::Timestamp(at)) if at < range.bound(now)),
            )
        })
    }
}

/// Whether the expression reads one column, and is known not to fall when that rises.
fn never_falls(expr: &Expr) -> bool {
    use Arithmetic::{Add, Divide, Multiply, Subtract};
    let Expr::Call(operator, args, ty) = expr else {
        return expr.as_column().is_some();
    };
    let is_positive =
        |value: &Value| matches!(value.cast(Type::Double), Ok(Value::Double(x)) if x > 0.0);
    match (operator, &args[..]) {
        (Operator::Cast, [inner]) => {
            !matches!(ty, Type::Text | Type::Boolean) && never_falls(inner)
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
