//! Scores: doubles that rise as an entry sorts earlier, and cost far less than its exact value.
//!
//! A score is close to the exact value but not equal to it, so whoever compares it with a
//! threshold must leave a little room.

use serde::{Deserialize, Serialize};
use skewproof_aggregate::Count;
use skewproof_query::{Argument, Function, Value};

use super::{Entry, Reading};
use crate::payload::argument;

/// What entries are ranked by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ranked {
    /// An aggregate of the view, over the entry's combinations in this cell.
    Aggregate(usize),
    /// A key of the view.
    Key(usize),
}

/// An order on entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ranking {
    /// The value to sort on.
    pub by: Ranked,
    /// Whether larger values come first.
    pub descending: bool,
    /// Whether NULL comes first.
    pub nulls_first: bool,
}

impl Ranking {
    /// The score of a finished value: never NaN, and never lower for a value that sorts earlier.
    pub fn score(&self, value: &Value) -> f64 {
        self.of_number(match value {
            Value::Null => {
                return if self.nulls_first {
                    f64::INFINITY
                } else {
                    f64::NEG_INFINITY
                };
            }
            Value::Boolean(flag) => f64::from(u8::from(*flag)),
            Value::Int(int) | Value::Timestamp(int) => *int as f64,
            Value::Date(days) => f64::from(*days),
            Value::Double(double) => *double,
            Value::Decimal { digits, scale } => *digits as f64 / 10_f64.powi(i32::from(*scale)),
            Value::Text(text) => {
                let start = text.bytes().chain(std::iter::repeat(0)).take(8);
                start.fold(0, |number, byte| number << 8 | u64::from(byte)) as f64
            }
        })
    }

    fn of_number(&self, number: f64) -> f64 {
        let number = if number.is_nan() {
            f64::INFINITY
        } else {
            number
        };
        if self.descending { number } else { -number }
    }
}

/// Where the ranked value is found.
#[derive(Clone, Copy)]
pub(super) enum Measure {
    Key(usize),
    /// A counter of a factor; position 0 is its count.
    Count {
        factor: usize,
        position: usize,
    },
    Sum {
        factor: usize,
        counter: usize,
        sum: usize,
        unit: f64,
        is_mean: bool,
    },
    Extreme {
        factor: usize,
        position: usize,
    },
    /// One entry cannot tell, as for COUNT(DISTINCT).
    Unknown,
}

impl Measure {
    pub fn find(reading: &Reading<'_>, by: Ranked) -> Self {
        let view = reading.view();
        let index = match by {
            Ranked::Key(key) if key < view.keys.len() => return Self::Key(key),
            Ranked::Aggregate(index) if index < view.aggregates.len() => index,
            _ => return Self::Unknown,
        };
        if view.aggregates[index].argument == Argument::Star {
            return Self::Count {
                factor: 0,
                position: 0,
            };
        }
        for factor in 0..reading.cell.factors.len() {
            let layout = &reading.relation(factor).layout;
            if let Some(position) = layout
                .extremes
                .iter()
                .position(|extreme| extreme.aggregate == Some(index))
            {
                return Self::Extreme { factor, position };
            }
            let position = |aggregates: &[usize]| aggregates.iter().position(|&held| held == index);
            match (position(&layout.counters), position(&layout.sums)) {
                (Some(counter), Some(sum)) => {
                    let unit = 10_f64
                        .powi(argument(view, index).map_or(0, |expr| expr.ty().scale().into()));
                    let is_mean = view.aggregates[index].function == Function::Avg;
                    return Self::Sum {
                        factor,
                        counter: counter + 1,
                        sum,
                        unit,
                        is_mean,
                    };
                }
                (Some(counter), None) => {
                    return Self::Count {
                        factor,
                        position: counter + 1,
                    };
                }
                (None, _) => {}
            }
        }
        Self::Unknown
    }

    pub fn holder(self) -> Option<usize> {
        match self {
            Self::Count { factor, .. }
            | Self::Sum { factor, .. }
            | Self::Extreme { factor, .. } => Some(factor),
            Self::Key(_) | Self::Unknown => None,
        }
    }

    /// The most that the sides can multiply a spine row's score by. It is infinite if a side can
    /// decide the score, by holding the measure or a failure.
    pub fn greatest_scale(self, reading: &Reading<'_>) -> f64 {
        let scales = (1..reading.cell.factors.len()).map(|side| {
            if self.holder() == Some(side) || reading.relation(side).layout.can_fail() {
                f64::INFINITY
            } else if self.is_scaled() {
                as_double(reading.factor(side).greatest_count().max(1))
            } else {
                1.0
            }
        });
        scales.product()
    }

    /// Whether the other factors' counts multiply it.
    pub fn is_scaled(self) -> bool {
        matches!(self, Self::Count { .. } | Self::Sum { is_mean: false, .. })
    }
}

/// The *band* of the count in a side's row: bounds that stay the same until it has grown by up to
/// a quarter. A small count is its own band.
///
/// Each row has its edges elsewhere. Counts often grow in step, and would otherwise all leave
/// their bands, and have the whole view looked at again, in the same second.
#[inline]
pub(super) fn band(count: Count, row: u32) -> (f64, f64) {
    /// A quarter of a doubling, in the bits of a double.
    const WIDTH: u64 = 1 << 50;
    let exact = as_double(count);
    if count < 8 {
        return (exact, exact);
    }
    let phase = u64::from(row).wrapping_mul(0x9e37_79b9_7f4a_7c15) / (u64::MAX / WIDTH + 1);
    let least = exact.to_bits() - (exact.to_bits() + phase) % WIDTH;
    (f64::from_bits(least), f64::from_bits(least + WIDTH))
}

impl Entry<'_> {
    /// About [`Ranking::score`] of its value in this cell, and the most that could become while the
    /// sides' counts stay in their bands. Both are infinite if the entry has failed or cannot be
    /// ranked by itself, so that no search misses it.
    pub(super) fn scores(&self, ranking: &Ranking, measure: Measure) -> (f64, f64) {
        let own = self.unscaled_score(ranking, measure);
        let (mut score, mut ceiling) = (own, own);
        for factor in 0..self.parts.len() {
            let (layout, payload) = self.payload(factor);
            if layout.failures(payload.words).next().is_some() {
                return (f64::INFINITY, f64::INFINITY);
            }
            if measure.is_scaled() && measure.holder() != Some(factor) {
                let count = as_double(self.count(factor));
                let (least, most) = if factor == 0 {
                    (count, count)
                } else {
                    self.band(factor)
                };
                score *= count;
                ceiling *= if own < 0.0 { least } else { most };
            }
        }
        (score, ceiling)
    }

    pub(super) fn band(&self, side: usize) -> (f64, f64) {
        band(self.count(side), self.parts[side].0)
    }

    fn unscaled_score(&self, ranking: &Ranking, measure: Measure) -> f64 {
        match measure {
            Measure::Unknown => f64::INFINITY,
            Measure::Key(key) => ranking.score(&self.key_value(key)),
            Measure::Count { factor, position } => {
                let (layout, payload) = self.payload(factor);
                ranking.of_number(as_double(layout.count(payload.words, position)))
            }
            Measure::Extreme { factor, position } => {
                let (layout, payload) = self.payload(factor);
                let word = payload.words[layout.extremes_at() + position];
                ranking.score(
                    &self
                        .reading
                        .cell
                        .dictionary
                        .boxes()
                        .value(word, layout.extremes[position].ty),
                )
            }
            Measure::Sum {
                factor,
                counter,
                sum,
                unit,
                is_mean,
            } => {
                let (layout, payload) = self.payload(factor);
                let total = payload.sums[sum].to_double() / unit;
                match layout.count(payload.words, counter) {
                    0 => ranking.score(&Value::Null),
                    values => ranking.of_number(if is_mean {
                        total / as_double(values)
                    } else {
                        total
                    }),
                }
            }
        }
    }
}

/// Converting 128 bits at once is a slow library call.
#[inline]
fn as_double(count: Count) -> f64 {
    (count >> 64) as u64 as f64 * 2_f64.powi(64) + count as u64 as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_band_holds_its_count_and_is_narrow() {
        let counts = (1..5000).chain((12..128).map(|bits| Count::MAX >> (127 - bits)));
        for (count, row) in counts.flat_map(|count| (0..20).map(move |row| (count, row))) {
            let ((least, most), exact) = (band(count, row), as_double(count));
            assert!(least <= exact && exact <= most && most <= least * 1.25);
        }
    }

    #[test]
    fn counts_that_grow_in_step_leave_their_bands_at_different_times() {
        for count in 128..1000 {
            let leaving = (0..1000).filter(|&row| band(count, row) != band(count + 1, row));
            assert!(leaving.count() < 50, "at {count}");
        }
    }
}
