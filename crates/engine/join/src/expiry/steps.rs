//! Finds each record's step in a range, or its bucket in a view that groups by time, mostly without
//! evaluating the expression.
//!
//! An expression such as `to_timestamp(ts / 1e6)` takes several times as long as all the rest of a
//! record's projection. But if it never falls as its column rises, the values of that column which
//! belong to one step are an interval. The ends of the interval are found once, by bisection with
//! the expression itself. After that a record needs two comparisons. The result is always what the
//! expression would give, so it does not matter which intervals a router happens to know.

use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::{Array, AsArray, RecordBatch, TimestampMicrosecondArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use skewproof_query::{
    Alias, Evaluated, Expr, Operator, TimeFunction, Type, Value, Variable, View,
};

/// With a shorter step, an interval would serve too few records to repay its bisection.
const MIN_STEP_MICROS: i64 = 100_000;
const MAX_KNOWN: usize = 256;

/// The values from `first` to `last` of the column all have this step.
#[derive(Clone, Copy)]
struct Interval {
    first: i64,
    last: i64,
    step: i64,
}

impl Interval {
    const EMPTY: Self = Self {
        first: 1,
        last: 0,
        step: 0,
    };

    #[inline]
    fn holds(&self, value: i64) -> bool {
        (self.first <= value) & (value <= self.last)
    }
}

/// Evaluates a binding whose values are times that move in steps.
pub(crate) struct StepFinder {
    pub binding: Expr,
    column: usize,
    ty: Type,
    /// Disjoint, and in ascending order.
    known: Mutex<Vec<Interval>>,
}

/// The least width of the buckets that `binding` puts timestamps in, if it does that.
fn bucket_micros(binding: &Expr) -> Option<i64> {
    let Expr::Call(operator, args, ty) = binding else {
        return None;
    };
    match (operator, &args[..]) {
        _ if !ty.is_timestamp() => None,
        (Operator::Cast, [inner]) => bucket_micros(inner),
        // Only months and what is longer have no fixed length.
        (Operator::Time(TimeFunction::Truncate(unit)), _) => unit.micros().or(Some(i64::MAX)),
        (Operator::Time(TimeFunction::Bin), [Expr::Literal(Value::Interval(width), _), ..]) => {
            width.fixed_micros()
        }
        _ => None,
    }
}

impl StepFinder {
    /// One for each of the view's bindings that need not be evaluated for every record.
    pub fn all(view: &View) -> Vec<Self> {
        let finder = |alias: &Alias, (variable, binding): &(Variable, Expr)| {
            let range = view.ranges.iter().find(|it| it.variable == *variable);
            // A key that fails is NULL, which is no step, so its batch is evaluated in the plain way.
            let time = match binding {
                Expr::Call(Operator::Try, args, _) => args.first()?,
                _ => binding,
            };
            let step = range.map(|it| it.step).or_else(|| bucket_micros(time))?;
            let column = binding.columns().into_iter().next()?;
            let ty = alias.stream.columns[column].ty;
            let is_whole = matches!(ty, Type::Int | Type::BigInt) || ty.is_timestamp();
            (is_whole && step >= MIN_STEP_MICROS && time.never_falls()).then(|| Self {
                binding: binding.clone(),
                column,
                ty,
                known: Mutex::default(),
            })
        };
        let aliases = view.aliases.iter();
        (aliases.flat_map(|alias| {
            alias
                .bindings
                .iter()
                .filter_map(move |it| finder(alias, it))
        }))
        .collect()
    }

    /// What [`Expr::eval_batch`] gives for the binding.
    pub fn eval_batch(&self, batch: &RecordBatch) -> Evaluated {
        match self.steps(batch) {
            Some(steps) => Evaluated {
                values: Arc::new(steps),
                failures: Vec::new(),
            },
            None => self.binding.eval_batch(batch),
        }
    }

    /// `None` if the binding fails on some record.
    fn steps(&self, batch: &RecordBatch) -> Option<TimestampMicrosecondArray> {
        let column = batch.columns().get(self.column)?;
        let column = (*column.data_type() == self.ty.arrow()).then_some(column)?;
        let values = cast(column, &DataType::Int64).ok()?;
        let values = values.as_primitive::<Int64Type>();
        let mut known = self.known.lock().unwrap_or_else(PoisonError::into_inner);
        let (mut latest, mut may_learn) = (Interval::EMPTY, true);
        let mut steps = Vec::with_capacity(values.len());
        for (record, &value) in values.values().iter().enumerate() {
            if !latest.holds(value) && values.is_valid(record) {
                latest = self.interval(value, &mut known, &mut may_learn)?;
            }
            steps.push(latest.step);
        }
        let nulls = values.nulls().cloned();
        Some(
            TimestampMicrosecondArray::new(steps.into(), nulls)
                .with_data_type(self.binding.ty().arrow()),
        )
    }

    /// An interval that holds `value`. A batch learns only one new interval, which bounds the cost
    /// of records whose times are scattered.
    #[inline(never)]
    fn interval(
        &self,
        value: i64,
        known: &mut Vec<Interval>,
        may_learn: &mut bool,
    ) -> Option<Interval> {
        let position = known.partition_point(|interval| interval.last < value);
        if let Some(interval) = known.get(position).filter(|it| it.holds(value)) {
            return Some(*interval);
        }
        let (first, last, step) = (value, value, self.step(value)?);
        if !std::mem::take(may_learn) {
            return Some(Interval { first, last, step });
        }
        let [first, last] = [-1, 1].map(|direction| self.end(value, direction, step));
        let interval = Interval { first, last, step };
        known.insert(position, interval);
        if known.len() > MAX_KNOWN {
            known.clear();
        }
        Some(interval)
    }

    /// The furthest value in one direction that has the same step as `inside`.
    fn end(&self, mut inside: i64, direction: i64, step: i64) -> i64 {
        let (mut stride, mut is_growing) = (1_i64, true);
        while stride > 0 {
            let next = inside.checked_add(direction * stride);
            match next.filter(|&next| self.step(next) == Some(step)) {
                Some(next) => inside = next,
                None => is_growing = false,
            }
            stride = match is_growing {
                true => stride.saturating_mul(2),
                false => stride / 2,
            };
        }
        inside
    }

    fn step(&self, value: i64) -> Option<i64> {
        let mut record = vec![Value::Null; self.column + 1];
        record[self.column] = match self.ty {
            Type::Timestamp => Value::Timestamp(value),
            Type::TimestampTz => Value::TimestampTz(value),
            Type::Int => Value::Int(i32::try_from(value).ok()?.into()),
            _ => Value::Int(value),
        };
        match self.binding.eval(&record) {
            Ok(Value::Timestamp(step) | Value::TimestampTz(step)) => Some(step),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use skewproof_query::{Catalog, to_array};
    use skewproof_sql::Define;

    use super::*;

    const START: i64 = 1_800_000_000_000_000;

    #[test]
    fn a_step_is_what_the_expression_gives_even_at_its_edges_and_where_it_fails() {
        let random = &mut StdRng::seed_from_u64(0);
        let times = [
            ("BIGINT", "to_timestamp(t / 1e6)", 1),
            (
                "BIGINT",
                "TIMESTAMP '1970-01-01' + t * INTERVAL '1 ms'",
                1000,
            ),
            ("INT", "to_timestamp(t + 7)", 1_000_000),
            ("TIMESTAMP", "t + INTERVAL '1 day'", 1),
            ("TIMESTAMPTZ", "t", 1),
        ];
        let clauses = [
            "WHERE TIME >= date_bin('3 s', now(), TIMESTAMP '2000-01-01')",
            "GROUP BY date_trunc('minute', TIME)",
            "GROUP BY date_bin('3 s', (TIME)::timestamp, TIMESTAMP '2000-01-01')",
        ];
        for ((ty, time, unit), clause) in clauses.iter().flat_map(|it| times.map(|time| (time, it)))
        {
            let mut catalog = Catalog::default();
            let sql = format!(
                "CREATE STREAM s (t {ty}); CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM s {}",
                clause.replacen("TIME", time, 1)
            );
            catalog.apply_all(&sql).unwrap();
            let view = catalog.view("v").unwrap();
            let finder = StepFinder::all(view).pop().expect(&sql);
            let mut value = || {
                let edge = (START + random.random_range(0..400) * 3_000_000) / unit;
                let near = edge + [-1, 0, 1, 2].choose(random).unwrap();
                match (random.random_range(0..200), finder.ty) {
                    (0..10, _) => Value::Null,
                    (10, Type::BigInt) => Value::Int(i64::MIN),
                    (10, Type::Int) => Value::Int(i32::MAX.into()),
                    (_, Type::Timestamp) => Value::Timestamp(near),
                    (_, Type::TimestampTz) => Value::TimestampTz(near),
                    _ => Value::Int(near),
                }
            };
            for _ in 0..600 {
                let column = to_array(finder.ty, (0..20).map(|_| value())).unwrap();
                let schema = view.aliases[0].stream.schema();
                let batch = RecordBatch::try_new(schema, vec![column]).unwrap();
                let (found, plain) = (finder.eval_batch(&batch), finder.binding.eval_batch(&batch));
                assert_eq!(&found.values, &plain.values, "{time}");
                assert_eq!(found.failures, plain.failures, "{time}");
            }
        }
    }
}
