//! Grouping, and the state of one aggregate in one group or window frame.

use std::collections::HashSet;

use indexmap::IndexMap;
use skewproof_aggregate::State;
use skewproof_query::plan::{ColumnId, Measure, Plan, Reducer};
use skewproof_query::{Arithmetic, Expr, Row, SqlError, Type, Value};

use crate::memory::{Reservation, value_bytes};
use crate::sort::compare;
use crate::variance::{regression, variance};
use crate::{Consumer, Executor, Flow};

/// What an accumulator takes when it is new, with room for the digits of an exact sum.
const ACCUMULATOR_BYTES: usize = size_of::<Accumulator>() + 64;
/// A set or a list has room for this many rows as soon as it has one.
const LEAST_ROWS: usize = 4;

/// What one measure knows of the rows that it has been given.
#[derive(Clone)]
pub(crate) struct Accumulator {
    /// The arguments that have been counted, if the measure is DISTINCT.
    #[expect(clippy::box_collection, reason = "most accumulators have none")]
    seen: Option<Box<HashSet<Row>>>,
    contents: Contents,
}

#[derive(Clone)]
enum Contents {
    Exact(State),
    /// The sum so far, and how many values it has.
    Total(Value, i64),
    /// Each row's sort keys followed by its arguments, for a reducer that needs them all.
    Rows(Vec<Row>),
}

impl Accumulator {
    pub fn new(measure: &Measure) -> Self {
        Self {
            seen: measure.distinct.then(Box::default),
            contents: match &measure.reducer {
                Reducer::Exact(aggregate) => Contents::Exact(State::empty(aggregate)),
                Reducer::Total { .. } => Contents::Total(Value::Null, 0),
                _ => Contents::Rows(Vec::new()),
            },
        }
    }

    /// What it takes before its rows are counted.
    fn least_bytes(measure: &Measure) -> usize {
        let list = LEAST_ROWS * size_of::<Row>();
        let set = 2 * (size_of::<HashSet<Row>>() + list);
        let has_list = !matches!(measure.reducer, Reducer::Exact(_) | Reducer::Total { .. });
        ACCUMULATOR_BYTES + set * usize::from(measure.distinct) + list * usize::from(has_list)
    }

    /// The measure's result so far. More rows may be added afterwards.
    pub fn value(&mut self, measure: &Measure) -> Result<Value, SqlError> {
        let rows = match (&mut self.contents, &measure.reducer) {
            (Contents::Exact(state), Reducer::Exact(aggregate)) => return state.value(aggregate),
            (Contents::Total(sum, count @ 1..), Reducer::Total { average: true }) => {
                let ty = if measure.ty == Type::Interval {
                    Type::Double
                } else {
                    measure.ty
                };
                return Arithmetic::Divide.apply(sum, &Value::Int(*count).cast(ty)?, measure.ty);
            }
            (Contents::Total(sum, _), _) if measure.ty == Type::Real => {
                return sum.cast(Type::Real);
            }
            (Contents::Total(sum, _), _) => return Ok(sum.clone()),
            (Contents::Rows(rows), _) if !rows.is_empty() => rows,
            _ => return Ok(Value::Null),
        };
        rows.sort_by(|left, right| compare(&measure.order, left, right));
        let first = measure.order.len();
        let values = rows.iter().map(|row| &row[first]);
        Ok(match measure.reducer {
            Reducer::ArrayAgg => Value::Array(values.cloned().collect()),
            Reducer::StringAgg => {
                let pieces = rows.iter().flat_map(|row| [&row[first + 1], &row[first]]);
                let texts = pieces.skip(1).filter_map(|piece| match piece {
                    Value::Text(text) => Some(&**text),
                    _ => None,
                });
                texts.collect::<String>().as_str().into()
            }
            Reducer::PercentileDisc(Some(fraction)) => {
                let position = (fraction * rows.len() as f64).ceil() as usize;
                rows[position.clamp(1, rows.len()) - 1][first].clone()
            }
            Reducer::PercentileCont(Some(fraction)) => {
                let position = fraction * (rows.len() - 1) as f64;
                let [low, high] =
                    [position.floor(), position.ceil()].map(|at| double(&rows[at as usize][first]));
                Value::Double(match position.fract() {
                    0.0 => low,
                    part => low + part * (high - low),
                })
            }
            Reducer::Regression(kind) => regression(kind, rows, first)?,
            Reducer::Variance(kind) => variance(kind, values, measure.ty)?,
            Reducer::Total { .. }
            | Reducer::PercentileDisc(None)
            | Reducer::PercentileCont(None)
            | Reducer::Exact(_) => Value::Null,
        })
    }
}

fn double(value: &Value) -> f64 {
    match value {
        Value::Double(double) => *double,
        _ => f64::NAN,
    }
}

impl Executor<'_> {
    pub(crate) fn aggregate(
        &self,
        input: &Plan,
        keys: &[(ColumnId, Expr)],
        measures: &[(ColumnId, Measure)],
        consume: Consumer,
    ) -> Flow {
        let new_group = || -> Vec<_> {
            let measures = measures.iter();
            measures.map(|(_, each)| Accumulator::new(each)).collect()
        };
        let least = measures.iter().map(|(_, it)| Accumulator::least_bytes(it));
        let group_bytes = ACCUMULATOR_BYTES + least.sum::<usize>();
        let (mut groups, mut memory) = (IndexMap::new(), self.budget.reserve());
        if keys.is_empty() {
            groups.insert(Row::new(), new_group());
        }
        self.run(input, &mut || {
            let before = memory.bytes();
            let key = self.eval_row(keys.iter().map(|(_, key)| key), &mut memory)?;
            let entry = groups.entry(key);
            match entry {
                indexmap::map::Entry::Occupied(_) => memory.shrink_to(before),
                indexmap::map::Entry::Vacant(_) => {
                    memory.add(group_bytes)?;
                }
            }
            for (accumulator, (_, measure)) in
                entry.or_insert_with(new_group).iter_mut().zip(measures)
            {
                self.accumulate(accumulator, measure, &mut memory)?;
            }
            Ok(())
        })?;
        let key_columns: Vec<_> = keys.iter().map(|(id, _)| *id).collect();
        for (key, accumulators) in groups {
            self.load(&key_columns, &key)?;
            for (mut accumulator, (id, measure)) in accumulators.into_iter().zip(measures) {
                self.set(*id, accumulator.value(measure)?);
            }
            consume()?;
        }
        Ok(())
    }

    /// Gives the row that is in the registers to `accumulator`.
    pub(crate) fn accumulate(
        &self,
        accumulator: &mut Accumulator,
        measure: &Measure,
        memory: &mut Reservation,
    ) -> Result<(), SqlError> {
        if !self.all_hold(measure.filter.as_slice())? {
            return Ok(());
        }
        if let Some(seen) = &mut accumulator.seen {
            let before = memory.bytes();
            if !seen.insert(self.eval_row(&measure.args, memory)?) {
                memory.shrink_to(before);
                return Ok(());
            }
        }
        match &mut accumulator.contents {
            Contents::Exact(state) => {
                let held = |state: &State| match state {
                    State::Min(value) | State::Max(value) => value_bytes(value),
                    _ => 0,
                };
                let before = held(state);
                state.add(&self.eval(&measure.args[0])?, 1);
                memory.shrink_to(
                    memory
                        .bytes()
                        .saturating_sub(before.saturating_sub(held(state))),
                );
                memory.add(held(state).saturating_sub(before))
            }
            Contents::Total(sum, count) => {
                let value = self.eval(&measure.args[0])?;
                if !value.is_null() {
                    *sum = match count {
                        0 => value,
                        _ => Arithmetic::Add.apply(sum, &value, measure.ty)?,
                    };
                    *count += 1;
                }
                Ok(())
            }
            Contents::Rows(rows) => {
                let keys = measure.order.iter().map(|key| &key.expr);
                let before = memory.bytes();
                let row = self.eval_row(keys.chain(&measure.args), memory)?;
                if row[measure.order.len()].is_null() && measure.reducer != Reducer::ArrayAgg {
                    memory.shrink_to(before);
                } else {
                    rows.push(row);
                }
                Ok(())
            }
        }
    }
}
