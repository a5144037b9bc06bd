//! Comparisons with `now()`.
//!
//! Each is first written with *lower bounds*, as in `time > now() - length`. Such a bound on one source's
//! time, as a condition of a join, is a [recent range](crate::RecentRange), which the engine keeps.
//! Anywhere else, its truth is looked up by the time. One inner view has the distinct times, a second
//! has those in the range, and a third says of each time whether it is in the second.

use super::block::Block;
use super::subqueries::Place;
use super::{Lowering, Result, boolean, compare, is_null, is_same, not, when};
use crate::bind::{NOW, Named};
use crate::compile::{reads_now, time_of_step};
use crate::{
    Comparison, Expr, Function, Interval, Operator, SqlError, TimeFunction, TimeUnit, Type, Value,
};

pub(super) fn misused() -> SqlError {
    SqlError::new(
        "0A000",
        "in a view, now() can only be compared with a time, as in: \
         WHERE at > now() - INTERVAL '1 hour', or at less cost: \
         WHERE at >= date_bin('5 minutes', now(), TIMESTAMP '2000-01-01') - INTERVAL '1 hour'",
    )
}

/// The same test written with lower bounds, if it compares a time with the clock.
pub(super) fn as_lower_bounds(test: &Expr) -> Option<Expr> {
    use Comparison::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let (Expr::Call(Operator::Compare(comparison), ..), [left, right]) = (test, test.args()) else {
        return None;
    };
    let (other, comparison, clock) = match (reads_now(left), reads_now(right)) {
        (false, true) => (left, *comparison, right),
        (true, false) => (right, comparison.mirrored(), left),
        _ => return None,
    };
    let (time, comparison, bound) = match clock {
        _ if clock.ty().is_time() => (other.clone(), comparison, as_instant(clock)?),
        _ => without_difference(other, comparison, clock)?,
    };
    let time = time.cast(bound.ty());
    let [above, from] =
        [Greater, GreaterOrEqual].map(|it| compare(time.clone(), it, bound.clone()));
    Some(match comparison {
        Greater => above,
        GreaterOrEqual => from,
        Less => not(from),
        LessOrEqual => not(above),
        Equal | NotEqual => {
            Expr::test(Operator::And, vec![from, not(above)]).negated_if(comparison == NotEqual)
        }
    })
}

/// Turns `length < now() - time` into `time < now() - length`, and likewise with the length in seconds.
fn without_difference(
    length: &Expr,
    comparison: Comparison,
    age: &Expr,
) -> Option<(Expr, Comparison, Expr)> {
    let (Expr::Literal(value, _), Expr::Call(operator, args, _)) = (length, age) else {
        return None;
    };
    match (operator, &args[..], value) {
        (Operator::Time(TimeFunction::Extract(TimeUnit::Epoch)), [age], _) => {
            let (Ok(_), Ok(Value::Double(seconds))) =
                (value.cast(Type::Int), value.cast(Type::Double))
            else {
                return None;
            };
            let micros = (seconds * 1e6).round() as i64;
            let exact = Value::Decimal {
                digits: micros.into(),
                scale: 6,
            };
            (exact.cast(length.ty()).as_ref() == Ok(value))
                .then(|| without_difference(&interval(micros), comparison, age))?
        }
        (Operator::Time(TimeFunction::Difference), [later, earlier], Value::Interval(length)) => {
            let micros = length.fixed_micros()?;
            match (reads_now(later), reads_now(earlier)) {
                (true, false) => Some((
                    earlier.clone(),
                    comparison,
                    shifted(as_instant(later)?, micros.checked_neg()?),
                )),
                (false, true) => Some((
                    later.clone(),
                    comparison.mirrored(),
                    shifted(as_instant(earlier)?, micros),
                )),
                _ => None,
            }
        }
        _ => None,
    }
}

/// A time that only the clock decides, as a timestamp that is computed without dates.
fn as_instant(bound: &Expr) -> Option<Expr> {
    match (bound, bound.args()) {
        _ if bound.columns() != [NOW] => None,
        _ if bound.nodes().all(|node| node.ty() != Type::Date) => Some(bound.clone()),
        (Expr::Call(Operator::Cast, _, Type::Date), [at]) if at.ty().is_time() => {
            let day = Operator::Time(TimeFunction::Truncate(TimeUnit::Day));
            Some(Expr::call(
                day,
                vec![as_instant(at)?.cast(Type::Timestamp)],
                Type::Timestamp,
            ))
        }
        (Expr::Call(Operator::Cast, _, ty), [at]) if at.ty().is_time() => {
            Some(as_instant(at)?.cast(*ty))
        }
        (Expr::Call(Operator::Time(TimeFunction::Add), ..), [at, Expr::Literal(added, _)]) => {
            let micros = match added {
                Value::Int(days) => days.checked_mul(TimeUnit::Day.micros()?)?,
                Value::Interval(length) => length.fixed_micros()?,
                _ => return None,
            };
            Some(shifted(as_instant(at)?, micros))
        }
        _ => None,
    }
}

fn interval(micros: i64) -> Expr {
    Expr::Literal(Value::Interval(Interval::of_micros(micros)), Type::Interval)
}

fn shifted(at: Expr, micros: i64) -> Expr {
    let ty = at.ty();
    Expr::call(
        Operator::Time(TimeFunction::Add),
        vec![at, interval(micros)],
        ty,
    )
}

impl Lowering<'_> {
    /// The truth of `test` for each row of the block, if it is a lower bound.
    pub(super) fn look_up_recency(
        &mut self,
        block: &mut Block,
        test: &Expr,
        guards: &[Expr],
    ) -> Result<Option<Expr>> {
        let (&Expr::Call(Operator::Compare(comparison), ..), [time, bound]) = (test, test.args())
        else {
            return Ok(None);
        };
        if time_of_step(test).is_none() {
            return Ok(None);
        }
        let time = self.lower(block, time, Place::Value, guards)?;
        let test = compare(time.clone(), comparison, bound.clone());
        let request = (test, Place::Value, Vec::new());
        let is_recent = match block.looked_up.iter().find(|(known, _)| *known == request) {
            Some((_, known)) => known.clone(),
            None => {
                let mut step = time_of_step(&request.0).ok_or_else(misused)?;
                // A time that cannot be computed fails below, and only for the rows that get to it.
                if step.can_fail() {
                    step = Expr::call(Operator::Try, vec![step], Type::Timestamp);
                }
                let is_recent = self.join_times(block, step, comparison, bound)?;
                block.looked_up.push((request, is_recent.clone()));
                is_recent
            }
        };
        Ok(Some(if time.can_fail() {
            when(not(is_null(time)), is_recent)
        } else {
            is_recent
        }))
    }

    fn join_times(
        &mut self,
        block: &mut Block,
        step: Expr,
        comparison: Comparison,
        bound: &Expr,
    ) -> Result<Expr> {
        let mut all = self.domain(block, std::slice::from_ref(&step), false, &[])?;
        let mut recent = all.clone();
        let mut time = all.outputs[0].expr.clone();
        if time.is_constant() {
            // A range is of one source's time.
            time = when(self.column(all.block.sources.0[0].first_column), time);
        }
        recent.block.conditions.push(compare(
            time.clone(),
            comparison,
            bound.clone().cast(Type::Timestamp),
        ));
        recent.outputs.push(Named::new("is_recent", boolean(true)));
        all.outputs.push(Named::new(
            "is_recent",
            when(not(is_null(time)), boolean(false)),
        ));
        let mut times = self.union("times", vec![all, recent])?;
        let mut is_recent = times.outputs.remove(1);
        times.group_by(&times.values());
        is_recent.expr = times.call(Function::Max, is_recent.expr);
        times.outputs.push(is_recent);
        let mut columns = self.add_select(block, "times", times)?;
        block.conditions.push(is_same(step, columns.remove(0)));
        Ok(columns.remove(0))
    }
}
