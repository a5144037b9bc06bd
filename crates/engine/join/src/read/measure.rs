//! Finds where a key or an aggregate of the view is stored, so that a reader can take it from one
//! factor's row without building the entry's exact [`Partial`](skewproof_aggregate::Partial).

use std::ops::RangeInclusive;

use skewproof_aggregate::Count;
use skewproof_query::{Argument, Function, Type, Value};

use super::{FactorRow, Reading};
use crate::payload::argument;
use crate::word::{SIGN, Word, is_integer, is_plain};

/// The place of one key or aggregate of the view in the rows of a factor.
#[derive(Clone, Copy)]
pub struct Measure {
    /// The factor that holds it.
    pub factor: usize,
    /// Whether an entry's value is the stored one times the other factors' counts, as it is for
    /// COUNT and SUM. Otherwise it is the stored one.
    pub is_scaled: bool,
    pub(super) stored: Stored,
    pub(super) shortcut: Shortcut,
}

impl Measure {
    /// Whether [`FactorRow::value`] gives it without rounding, as for a key, a minimum or a maximum.
    pub fn is_exact(&self) -> bool {
        matches!(self.stored, Stored::Value(..))
    }

    /// Whether it is the row's own count, as for `COUNT(*)`.
    pub fn is_row_count(&self) -> bool {
        matches!(self.stored, Stored::Count(0))
    }
}

#[derive(Clone, Copy)]
pub(super) enum Stored {
    /// A key, a minimum or a maximum, in this word of the row.
    Value(usize, Type),
    /// A counter of the payload, where 0 is the row's own count.
    Count(usize),
    /// A sum of the payload, the counter of its values, and what a decimal's digits are divided by.
    Sum(usize, usize, f64),
}

/// The words of a row of the root factor that give a measure, if it is that simple.
#[derive(Clone, Copy)]
pub(super) enum Shortcut {
    Double(usize),
    Integer(usize),
    /// The low word, and the high one if there are two.
    Count(usize, Option<usize>),
    None,
}

impl Shortcut {
    #[inline(always)]
    pub fn read(self, words: &[Word]) -> Option<f64> {
        /// The word of a double that is not negative is its bits, with the top one set.
        const DOUBLES: RangeInclusive<Word> = SIGN..=SIGN | f64::INFINITY.to_bits();
        Some(match self {
            Self::Double(at) if DOUBLES.contains(&words[at]) => f64::from_bits(words[at] ^ SIGN),
            Self::Integer(at) if is_plain(words[at]) => (words[at] ^ SIGN).cast_signed() as f64,
            Self::Count(low, high) if words[low] < SIGN && high.is_none_or(|at| words[at] == 0) => {
                words[low].cast_signed() as f64
            }
            _ => return None,
        })
    }

    #[inline(always)]
    pub fn map(self, rows: &[&[Word]], out: &mut [f64], map: impl Fn(usize, Option<f64>) -> f64) {
        for (position, (out, words)) in out.iter_mut().zip(rows).enumerate() {
            *out = map(position, self.read(words));
        }
    }
}

impl Reading<'_> {
    /// Where a key of the view is stored, if the view has it.
    pub fn key_measure(&self, key: usize) -> Option<Measure> {
        let column = *self.cell.program.key_columns.get(key)?;
        let stored = Stored::Value(column, self.relation(0).types[column]);
        Some(self.measure(0, stored, false))
    }

    /// Where an aggregate of the view is stored. No single entry holds a COUNT(DISTINCT).
    pub fn aggregate_measure(&self, index: usize) -> Option<Measure> {
        let aggregate = self.view().aggregates.get(index)?;
        if aggregate.argument == Argument::Star {
            return Some(self.measure(0, Stored::Count(0), true));
        }
        let scale = argument(self.view(), index)?.ty().scale();
        let is_scaled = matches!(aggregate.function, Function::Count | Function::Sum);
        (0..self.factors()).find_map(|factor| {
            let (layout, payload) = (&self.relation(factor).layout, self.relation(factor).place);
            let mut extremes = (payload.words + layout.extremes_at()..).zip(&layout.extremes);
            let extreme = extremes.find(|(_, extreme)| extreme.aggregate == Some(index));
            let position = |aggregates: &[usize]| aggregates.iter().position(|&held| held == index);
            let stored = match (extreme, position(&layout.counters), position(&layout.sums)) {
                (Some((at, extreme)), ..) => Stored::Value(at, extreme.ty),
                (_, counter, None) => Stored::Count(counter? + 1),
                (_, counter, Some(sum)) => {
                    Stored::Sum(sum, counter? + 1, 10_f64.powi(scale.into()))
                }
            };
            Some(self.measure(factor, stored, is_scaled))
        })
    }

    fn measure(&self, factor: usize, stored: Stored, is_scaled: bool) -> Measure {
        let (layout, payload) = (&self.relation(0).layout, self.relation(0).place);
        let shortcut = match stored {
            _ if factor > 0 || layout.can_fail() => Shortcut::None,
            Stored::Value(at, Type::Double | Type::Real) => Shortcut::Double(at),
            Stored::Value(at, ty) if is_integer(ty) => Shortcut::Integer(at),
            Stored::Count(position) => {
                let low = payload.words + position * layout.count_words();
                Shortcut::Count(low, (layout.count_words() > 1).then_some(low + 1))
            }
            _ => Shortcut::None,
        };
        Measure {
            factor,
            is_scaled,
            stored,
            shortcut,
        }
    }
}

impl FactorRow<'_> {
    /// The stored value of a measure of this row's factor. Counts, sums and means are rounded to
    /// doubles, so this is for ranking and never for an answer.
    #[inline]
    pub fn value(&self, measure: &Measure) -> Value {
        let count =
            |position| as_double(self.relation.layout.count(self.payload().words, position));
        match measure.stored {
            Stored::Value(at, ty) => self.boxes.value(self.row.words[at], ty),
            Stored::Count(position) => Value::Double(count(position)),
            Stored::Sum(_, counter, _) if count(counter) == 0.0 => Value::Null,
            Stored::Sum(sum, counter, unit) => {
                // A sum that is not scaled belongs to an AVG.
                let divisor = if measure.is_scaled {
                    1.0
                } else {
                    count(counter)
                };
                Value::Double(self.payload().sums[sum].to_double() / unit / divisor)
            }
        }
    }
}

/// A count as a double. Converting all 128 bits at once would be a slow library call.
#[inline]
pub fn as_double(count: Count) -> f64 {
    (count >> 64) as u64 as f64 * 2_f64.powi(64) + count as u64 as f64
}
