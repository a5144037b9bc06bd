//! Recognises the one use of `now()` that the engine keeps: a lower bound on a record's time.

use super::sources::{Reads, Sources};
use crate::bind::NOW;
use crate::expr::A_MONDAY;
use crate::{
    Comparison, Expr, Interval, Operator, RecentRange, SqlError, TimeFunction, Type, Value,
    VariableInfo, View,
};

/// About 3,000 years. Sums of a few such lengths cannot overflow.
const MAX_MICROS: i64 = 100_000_000_000_000_000;

pub(crate) fn reads_now(predicate: &Expr) -> bool {
    predicate.columns().contains(&NOW)
}

/// A lower bound on a time, in the terms of [`RecentRange`].
struct LowerBound {
    rounded: Expr,
    step: i64,
    origin: i64,
    shift: i64,
}

impl LowerBound {
    fn of(predicate: &Expr) -> Option<Self> {
        let (time, bound, is_strict) = sides(predicate)?;
        let (step, origin, shift) = steps(bound)?;
        let (mut rounded, shift) = (
            time.clone().cast(Type::Timestamp),
            shift + i64::from(is_strict),
        );
        if step > 1 {
            let args = vec![
                Expr::Literal(Value::Interval(Interval::of_micros(step)), Type::Interval),
                rounded,
                Expr::Literal(Value::Timestamp((origin + shift) % step), Type::Timestamp),
            ];
            rounded = Expr::call(Operator::Time(TimeFunction::Bin), args, Type::Timestamp);
        }
        Some(Self {
            rounded,
            step,
            origin,
            shift,
        })
    }
}

/// If `predicate` is a lower bound, its time, rounded down as far as that cannot change its truth.
pub(crate) fn time_of_step(predicate: &Expr) -> Option<Expr> {
    Some(LowerBound::of(predicate)?.rounded)
}

/// Whether `predicate` is a lower bound on the time of one source.
pub(crate) fn is_range(sources: &Sources, predicate: &Expr) -> bool {
    time_of_step(predicate).is_some_and(|time| matches!(sources.read_by(&time), Reads::One(_)))
}

/// Gives `view` the range that `predicate` states, and the variable that goes with it.
pub(super) fn add(view: &mut View, sources: &Sources, predicate: &Expr) -> Result<(), SqlError> {
    let bound = LowerBound::of(predicate).map(|it| (sources.read_by(&it.rounded), it));
    let Some((
        Reads::One(alias),
        LowerBound {
            rounded,
            step,
            origin,
            shift,
        },
    )) = bound
    else {
        return Err(SqlError::internal(
            "a condition on now() has not been lowered",
        ));
    };
    let (variable, rounded) = (view.variables.len(), sources.0[alias].localize(&rounded));
    let name = super::unique(format!("step({})", sources.0[alias].name), |name| {
        view.variables.iter().any(|variable| variable.name == name)
    });
    view.variables.push(VariableInfo {
        name,
        ty: Type::Timestamp,
        joined: false,
        rejects_null: false,
    });
    view.aliases[alias].bindings.push((variable, rounded));
    view.ranges.push(RecentRange {
        alias,
        variable,
        step,
        origin,
        shift,
    });
    Ok(())
}

/// The record's time, its lower bound, and whether the bound itself is out.
fn sides(predicate: &Expr) -> Option<(&Expr, &Expr, bool)> {
    let (Expr::Call(Operator::Compare(comparison), ..), [left, right]) =
        (predicate, predicate.args())
    else {
        return None;
    };
    let sides = match comparison {
        Comparison::GreaterOrEqual => (left, right, false),
        Comparison::Greater => (left, right, true),
        Comparison::LessOrEqual => (right, left, false),
        Comparison::Less => (right, left, true),
        Comparison::Equal | Comparison::NotEqual => return None,
    };
    (!reads_now(sides.0)).then_some(sides)
}

/// The step, origin and shift of a bound, as [`RecentRange`] has them.
fn steps(bound: &Expr) -> Option<(i64, i64, i64)> {
    let (start, after) = shifted(bound)?;
    let Expr::Call(Operator::Time(function), args, _) = start else {
        return (start.as_column() == Some(NOW)).then_some((1, 0, after));
    };
    let (step, now, origin) = match (function, &args[..]) {
        (TimeFunction::Truncate(unit), [now]) => (unit.micros()?, now, A_MONDAY),
        (TimeFunction::Bin, [step, now, origin]) => (micros(step)?, now, micros(origin)?),
        _ => return None,
    };
    let (now, before) = shifted(now)?;
    (now.as_column() == Some(NOW) && step > 0).then_some((step, origin - before, before + after))
}

/// Splits a timestamp from the constant intervals that are added to it.
fn shifted(expr: &Expr) -> Option<(&Expr, i64)> {
    if let (Expr::Call(Operator::Cast, _, ty), [inner]) = (expr, expr.args())
        && ty.is_timestamp()
        && inner.ty().is_timestamp()
    {
        return shifted(inner);
    }
    let (Expr::Call(Operator::Time(TimeFunction::Add), ..), [inner, added]) = (expr, expr.args())
    else {
        return Some((expr, 0));
    };
    let (inner, shift) = shifted(inner)?;
    let shift = shift + micros(added)?;
    (shift.abs() <= MAX_MICROS).then_some((inner, shift))
}

fn micros(expr: &Expr) -> Option<i64> {
    let micros = match *expr {
        Expr::Literal(Value::Timestamp(micros) | Value::TimestampTz(micros), _) => micros,
        Expr::Literal(Value::Interval(interval), _) => interval.fixed_micros()?,
        _ => return None,
    };
    (-MAX_MICROS..=MAX_MICROS)
        .contains(&micros)
        .then_some(micros)
}
