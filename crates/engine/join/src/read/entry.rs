//! One key of a reading, and the multiplication of its factors.

use std::borrow::Cow;

use skewproof_aggregate::{Count, Failure, GroupFailures, Partial, State};
use skewproof_query::Value;

use super::{FactorRow, Reading};
use crate::storage::Row;
use crate::word::{Boxes, NULL};

/// One value of the view's keys in a cell. It works out only what it is asked for.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub(super) reading: Reading<'a>,
    /// Its row in each factor, with the row's number.
    pub(super) parts: &'a [(u32, Row<'a>)],
    /// A frozen root row has boxed values of its own.
    pub(super) root_boxes: &'a Boxes,
}

impl<'a> Entry<'a> {
    /// A number that names this key in this cell, until the entry freezes or thaws. Another key may take
    /// it once this one has no root row there at any readable version.
    #[inline]
    pub fn id(&self) -> u32 {
        self.parts[0].0
    }

    /// A value for each of the view's keys.
    pub fn key(&self) -> Vec<Value> {
        (0..self.reading.view().keys.len())
            .map(|key| self.key_value(key))
            .collect()
    }

    /// The value of one of the view's keys.
    #[inline]
    pub fn key_value(&self, key: usize) -> Value {
        self.reading
            .key_value(self.parts[0].1.words, self.root_boxes, key)
    }

    /// The same, without copying a text.
    #[inline]
    pub fn lend_key(&self, key: usize) -> Cow<'a, Value> {
        let word = self.parts[0].1.words[self.reading.cell.program.key_columns[key]];
        (self.root_boxes.get(word)).map_or_else(|| Cow::Owned(self.key_value(key)), Cow::Borrowed)
    }

    /// How many combinations it has in this cell, unless any has failed.
    #[inline]
    pub fn count_unless_failed(&self) -> Option<Count> {
        self.rows().try_fold(1, |all: Count, row| {
            let layout = &row.relation.layout;
            let words = &row.payload().words[layout.extremes_at()..];
            let mut extremes = layout.extremes.iter().zip(words);
            let is_good = extremes.all(|(it, word)| it.aggregate.is_some() || *word == NULL);
            is_good.then(|| all.saturating_mul(row.count()))
        })
    }

    /// Its row in one of the [factors](Reading::factors).
    #[inline]
    pub fn row(&self, factor: usize) -> FactorRow<'a> {
        let row = self.reading.wrap(factor, self.parts[factor]);
        let boxes = if factor == 0 {
            self.root_boxes
        } else {
            row.boxes
        };
        FactorRow { boxes, ..row }
    }

    /// Its row in each factor, starting with the root factor.
    #[inline]
    pub fn rows(self) -> impl Iterator<Item = FactorRow<'a>> {
        (0..self.parts.len()).map(move |factor| self.row(factor))
    }

    /// The aggregates of its combinations in this cell.
    pub fn partial(&self) -> Partial {
        let mut partial = Partial::empty(self.reading.view());
        partial.count = self.count_without(self.parts.len());
        for (factor, row) in self.rows().enumerate() {
            let (layout, payload) = (&row.relation.layout, row.payload());
            let copies = if layout.counters.is_empty() {
                1
            } else {
                self.count_without(factor)
            };
            for (position, &aggregate) in (1..).zip(&layout.counters) {
                if let Some(State::Count(values) | State::Sum { values, .. }) =
                    partial.states.get_mut(aggregate)
                {
                    *values = layout.count(payload.words, position).saturating_mul(copies);
                }
            }
            for (sum, &aggregate) in payload.sums.iter().zip(&layout.sums) {
                if let State::Sum { total, .. } = &mut partial.states[aggregate] {
                    *total = sum.times(copies);
                }
            }
            for (extreme, &word) in layout
                .extremes
                .iter()
                .zip(&payload.words[layout.extremes_at()..])
            {
                let value = row.boxes.value(word, extreme.ty);
                match extreme
                    .aggregate
                    .map(|aggregate| &mut partial.states[aggregate])
                {
                    Some(State::Min(held) | State::Max(held) | State::Latest(held))
                        if partial.count > 0 =>
                    {
                        *held = value
                    }
                    None if !value.is_null() => {
                        let failure = Some(Failure::from_value(&value));
                        partial.fail(&GroupFailures {
                            record: failure.clone().filter(|_| !extreme.is_across),
                            combination: failure.filter(|_| extreme.is_across),
                            combinations: 0,
                        });
                    }
                    _ => {}
                }
            }
        }
        if let Some(failures) = &mut partial.failure {
            failures.combinations = self.failed_combinations();
        }
        partial
    }

    /// Those in which every record is good, and that failed across aliases in some factor.
    fn failed_combinations(&self) -> Count {
        let (mut good, mut failed): (Count, Count) = (1, 0);
        for row in self.rows() {
            let count = row.count();
            let more = row.relation.layout.failed_combinations(row.payload().words);
            let earlier = failed.saturating_mul(count.saturating_add(more));
            failed = earlier.saturating_add(good.saturating_mul(more));
            good = good.saturating_mul(count);
        }
        failed
    }

    fn count_without(&self, left_out: usize) -> Count {
        let others = (0..self.parts.len()).filter(|&factor| factor != left_out);
        others.fold(1, |all, factor| {
            all.saturating_mul(self.row(factor).count())
        })
    }
}
