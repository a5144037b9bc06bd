//! One key of a reading, and the multiplication of its factors.

use skewproof_aggregate::{Count, Partial, State};
use skewproof_query::Value;

use super::Reading;
use crate::payload::{Layout, failure_of};
use crate::storage::Row;

/// One value of the view's keys in a cell. It works out only what it is asked for.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub(super) reading: Reading<'a>,
    /// Its row in each factor, with the row's number.
    pub(super) parts: &'a [(u32, Row<'a>)],
}

impl<'a> Entry<'a> {
    /// A small number that names this key in this cell, at every version.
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
        let cell = self.reading.cell;
        let column = cell.program.key_columns[key];
        cell.dictionary.boxes().value(
            self.parts[0].1.words[column],
            self.reading.relation(0).types[column],
        )
    }

    /// The aggregates of its combinations in this cell.
    pub fn partial(&self) -> Partial {
        let boxes = self.reading.cell.dictionary.boxes();
        let mut partial = Partial::empty(self.reading.view());
        partial.count = self.count_without(self.parts.len());
        for factor in 0..self.parts.len() {
            let (layout, payload) = self.payload(factor);
            let copies = if layout.counters.is_empty() {
                1
            } else {
                self.count_without(factor)
            };
            for (position, &aggregate) in (1..).zip(&layout.counters) {
                if let State::Count(values) | State::Sum { values, .. } =
                    &mut partial.states[aggregate]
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
                let value = boxes.value(word, extreme.ty);
                match extreme
                    .aggregate
                    .map(|aggregate| &mut partial.states[aggregate])
                {
                    Some(State::Min(held) | State::Max(held)) => *held = value,
                    None if !value.is_null() => partial.fail(&failure_of(&value)),
                    _ => {}
                }
            }
        }
        partial
    }

    #[inline]
    pub(super) fn payload(&self, factor: usize) -> (&'a Layout, Row<'a>) {
        let relation = self.reading.relation(factor);
        (&relation.layout, self.parts[factor].1.after(relation.place))
    }

    #[inline]
    pub(super) fn count(&self, factor: usize) -> Count {
        let (layout, payload) = self.payload(factor);
        layout.count(payload.words, 0)
    }

    fn count_without(&self, left_out: usize) -> Count {
        let others = (0..self.parts.len()).filter(|&factor| factor != left_out);
        others.fold(1, |count, factor| count.saturating_mul(self.count(factor)))
    }
}
