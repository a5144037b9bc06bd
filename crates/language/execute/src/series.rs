//! Functions that return sets. Their values are produced one at a time, so a series may be endless.

use std::cmp::Ordering;
use std::sync::Arc;

use skewproof_query::plan::{ColumnId, SetCall, SetFunction};
use skewproof_query::{Expr, SqlError, Value};

use crate::{Consumer, Executor, Flow};

/// The values that one call has yet to give.
enum Remaining<'p> {
    Nothing,
    Items(Arc<[Value]>, usize),
    Series {
        value: Value,
        end: Value,
        step: Value,
        /// How the step compares with zero, and so how a value past the end compares with that.
        direction: Ordering,
        next: &'p Expr,
    },
}

impl<'p> Remaining<'p> {
    fn new(function: &'p SetFunction, args: &[Value]) -> Result<Self, SqlError> {
        Ok(match (function, args) {
            _ if args.iter().any(Value::is_null) => Self::Nothing,
            (SetFunction::Unnest, [Value::Array(items)]) => Self::Items(items.clone(), 0),
            (SetFunction::Series { zero, .. }, [_, _, step]) if step == zero => {
                return Err(SqlError::new("22023", "step size cannot equal zero"));
            }
            (SetFunction::Series { next, zero }, [start, end, step]) => Self::Series {
                value: start.clone(),
                end: end.clone(),
                step: step.clone(),
                direction: step.cmp(zero),
                next,
            },
            _ => return Err(SqlError::internal("a set function has the wrong arguments")),
        })
    }

    fn take(&mut self) -> Option<Value> {
        match self {
            Self::Nothing => None,
            Self::Items(items, taken) => {
                *taken += 1;
                items.get(*taken - 1).cloned()
            }
            Self::Series {
                value,
                end,
                step,
                direction,
                next,
            } => {
                let current = (Value::cmp(value, end) != *direction).then(|| value.clone())?;
                // A value that is too large for its type is also past the end.
                match next.eval(&[current.clone(), step.clone()]) {
                    Ok(following) => *value = following,
                    Err(_) => *self = Self::Nothing,
                }
                Some(current)
            }
        }
    }
}

impl Executor<'_> {
    /// Produces the values of `calls` for the row that is in the registers.
    pub(crate) fn expand(
        &self,
        calls: &[SetCall],
        ordinality: Option<ColumnId>,
        consume: Consumer,
    ) -> Flow {
        let (mut sets, mut memory) = (Vec::new(), self.budget.reserve());
        for call in calls {
            let args = self.eval_row(&call.args, &mut memory)?;
            sets.push(Remaining::new(&call.function, &args)?);
        }
        for number in 1..=i64::MAX {
            self.step()?;
            let mut has_value = false;
            for (call, remaining) in calls.iter().zip(&mut sets) {
                let value = remaining.take();
                has_value |= value.is_some();
                self.set(call.column, value.unwrap_or_default());
            }
            if !has_value {
                break;
            }
            if let Some(id) = ordinality {
                self.set(id, Value::Int(number));
            }
            consume()?;
        }
        Ok(())
    }
}
