//! Recognises the one use of `now()` that a view may make: a lower bound that moves in steps.

use super::from::{Reads, Sources};
use crate::bind::NOW;
use crate::expr::A_MONDAY;
use crate::{
    Comparison, Expr, Operator, RecentRange, SqlError, TimeFunction, Type, Value, VariableInfo,
    View,
};

/// Every step copies the view's state, so steps cannot be as short as one likes.
const SHORTEST_STEP_MICROS: i64 = 1_000_000;
/// About 3,000 years. Sums of a few such lengths cannot overflow.
const LONGEST_MICROS: i64 = 100_000_000_000_000_000;

pub(super) fn reads_now(predicate: &Expr) -> bool {
    predicate.columns().contains(&NOW)
}

/// Gives `view` the range that `predicate` states, and the variable that goes with it.
pub(super) fn add(view: &mut View, sources: &Sources, predicate: &Expr) -> Result<(), SqlError> {
    let misused = || {
        SqlError::new(
            "0A000",
            "now() can only keep a recent range of one stream, in stated steps, as in: \
             WHERE at >= date_bin('5 minutes', now(), TIMESTAMP '2000-01-01') - INTERVAL '1 hour'",
        )
    };
    let (time, bound, is_strict) = sides(predicate).ok_or_else(misused)?;
    let (Reads::One(alias), Some((step, origin, shift))) = (sources.read_by(time), steps(bound))
    else {
        return Err(misused());
    };
    if step < SHORTEST_STEP_MICROS {
        return Err(SqlError::unsupported("a step of now() under one second"));
    }
    let (variable, shift) = (view.variables.len(), shift + i64::from(is_strict));
    let rounded = vec![
        Expr::Literal(Value::Int(step), Type::BigInt),
        sources.0[alias].localize(time),
        Expr::Literal(Value::Timestamp((origin + shift) % step), Type::Timestamp),
    ];
    let rounded = Expr::call(Operator::Time(TimeFunction::Bin), rounded, Type::Timestamp);
    let name = super::unique(format!("step({})", sources.0[alias].name), |name| {
        view.variables.iter().any(|variable| variable.name == name)
    });
    view.variables.push(VariableInfo {
        name,
        ty: Type::Timestamp,
        joined: false,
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
    let (Expr::Call(Operator::Time(function), args, _), after) = shifted(bound)? else {
        return None;
    };
    let (step, now, origin) = match (function, &args[..]) {
        (TimeFunction::Truncate(unit), [now]) => (unit.micros()?, now, A_MONDAY),
        (TimeFunction::Bin, [step, now, origin]) => (micros(step)?, now, micros(origin)?),
        _ => return None,
    };
    let (now, before) = shifted(now)?;
    (now.as_column() == Some(NOW)).then_some((step, origin - before, before + after))
}

/// Splits a timestamp from the constant intervals that are added to it.
fn shifted(expr: &Expr) -> Option<(&Expr, i64)> {
    let (Expr::Call(Operator::Time(TimeFunction::Add), ..), [inner, added]) = (expr, expr.args())
    else {
        return Some((expr, 0));
    };
    let (inner, shift) = shifted(inner)?;
    let shift = shift + micros(added)?;
    (shift.abs() <= LONGEST_MICROS).then_some((inner, shift))
}

fn micros(expr: &Expr) -> Option<i64> {
    match *expr {
        Expr::Literal(Value::Int(micros) | Value::Timestamp(micros), _) => {
            Some(micros).filter(|micros| (-LONGEST_MICROS..=LONGEST_MICROS).contains(micros))
        }
        _ => None,
    }
}
