//! A short way from entries to rows, for a source whose needed values are stored as they are shown.
//!
//! That is so of a table, and of a view's keys, extremes and small counts. No partial aggregate is built,
//! and nothing is allocated for an entry.
//!
//! **Invariant:** it is taken only where nothing can fail, so it gives what [`Derivation::finish`] would.

use skewproof_join::{Measure, Reading, Weight};
use skewproof_query::{Argument, Expr, Shape, SqlError, Type, Value};

use crate::changes::{is_identical, text_bytes};
use crate::survey::Sides;
use crate::{Changes, Derivation};

/// Where a cell stores each of the derivation's [inputs](Derivation::inputs). `None` is `COUNT(*)`.
pub(crate) struct Plain(Vec<Option<Measure>>);

/// The inputs of some whole groups, end to end, and a weight for each group.
#[derive(Default)]
pub(crate) struct PlainRows {
    values: Vec<Value>,
    weights: Vec<i64>,
    pub text_bytes: usize,
}

impl Plain {
    pub fn new(derivation: &Derivation, reading: Reading<'_>) -> Option<Self> {
        let source = &derivation.source;
        let mut counts = (0..reading.factors()).map(|factor| reading.max_count(factor));
        let most = counts.try_fold(1_u128, |all, count| Some(all.saturating_mul(count?)))?;
        if !derivation.is_cheap()
            || !matches!(source.shape, Shape::Grouped | Shape::Bag)
            || source
                .outputs
                .iter()
                .chain(&source.having)
                .any(Expr::can_fail)
            || (derivation.needs_count && most > u128::from(u32::MAX))
        {
            return None;
        }
        let place = |&input: &usize| match input.checked_sub(source.group_keys) {
            None => reading.key_measure(input).map(Some),
            Some(at) => match (&source.aggregates[at].argument, source.aggregates[at].ty) {
                (Argument::Star, Type::BigInt) => Some(None),
                (Argument::Star | Argument::Distinct(_), _) => None,
                _ => reading
                    .aggregate_measure(at)
                    .filter(Measure::is_exact)
                    .map(Some),
            },
        };
        derivation
            .inputs
            .iter()
            .map(place)
            .collect::<Option<_>>()
            .map(Self)
    }

    /// Adds to `rows` how at most a stride of ascending ids differ, until its texts take `most_bytes`.
    /// Returns how many of them that was.
    pub fn compare(
        &self,
        derivation: &Derivation,
        sides: Sides<'_>,
        ids: &[u32],
        (rows, most_bytes): (&mut PlainRows, usize),
    ) -> usize {
        let [mut old, mut new] = [sides.old, sides.new].map(|it| self.read(derivation, it, ids));
        for at in 0..ids.len() {
            if rows.text_bytes >= most_bytes {
                return at;
            }
            let range = at * self.0.len()..(at + 1) * self.0.len();
            let (before, after) = (&mut old.values[range.clone()], &mut new.values[range]);
            if before
                .iter()
                .zip(&*after)
                .all(|(old, new)| is_identical(old, new))
            {
                rows.push(after, new.weights[at] - old.weights[at]);
            } else {
                rows.push(before, -old.weights[at]);
                rows.push(after, new.weights[at]);
            }
        }
        ids.len()
    }

    /// A row for each id. One that has no entry has no weight.
    fn read(
        &self,
        derivation: &Derivation,
        reading: Option<Reading<'_>>,
        ids: &[u32],
    ) -> PlainRows {
        let mut rows = PlainRows::default();
        rows.values
            .resize_with(ids.len() * self.0.len(), Value::default);
        rows.weights.resize(ids.len(), 0);
        let (is_bag, mut at) = (derivation.source.shape == Shape::Bag, 0);
        if let Some(reading) = reading {
            reading.entries(ids, |entry| {
                if ids.get(at) != Some(&entry.id()) {
                    at = ids.partition_point(|id| *id < entry.id());
                }
                let count = || entry.rows().map(|row| row.count() as i64).product();
                for (value, place) in rows.values[at * self.0.len()..].iter_mut().zip(&self.0) {
                    *value = match place {
                        Some(measure) => entry.row(measure.factor).value(measure),
                        None => Value::Int(count()),
                    };
                }
                rows.weights[at] = if is_bag { count() } else { 1 };
                at += 1;
            });
        }
        rows
    }
}

impl PlainRows {
    fn push(&mut self, values: &mut [Value], weight: i64) {
        if weight != 0 {
            self.text_bytes += values.iter().map(text_bytes).sum::<usize>();
            self.values.extend(values.iter_mut().map(std::mem::take));
            self.weights.push(weight);
        }
    }

    /// Adds the source's rows of these groups to `changes`.
    pub fn finish(self, changes: &mut Changes<'_>) -> Result<(), SqlError> {
        let Derivation { source, inputs, .. } = changes.derivation;
        let mut group = vec![Value::Null; source.group_keys + source.aggregates.len()];
        let mut values = self.values.into_iter();
        for weight in self.weights {
            inputs
                .iter()
                .zip(&mut values)
                .for_each(|(at, value)| group[*at] = value);
            let holds = source
                .having
                .as_ref()
                .map(|it| it.eval(&group))
                .transpose()?;
            if holds.is_none_or(|it| it.is_true()) {
                changes.push_computed(
                    |column| source.outputs[column].eval(&group),
                    Weight::from(weight),
                )?;
            }
        }
        Ok(())
    }
}
