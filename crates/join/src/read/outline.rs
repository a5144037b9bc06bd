//! A row of the spine by itself: what a pass can learn of an entry without probing its sides.
//!
//! Every changed row comes through here for every gateway, so the usual cases read a word or two.

use skewproof_query::{Type, Value};

use super::score::{Measure, as_double};
use super::{Entry, Ranking, Reading};
use crate::storage::Row;
use crate::word::{SIGN, is_plain};

/// The most that a count can grow by within its band.
const BAND_WIDTH: f64 = 1.25;

/// What is known of an entry before its sides are probed. It may turn out not to exist yet.
#[derive(Clone, Copy)]
pub struct Outline<'a> {
    pub(super) reading: &'a Reading<'a>,
    /// For each of the view's keys, its column and whether it is a whole number.
    pub(super) keys: &'a [(usize, bool)],
    pub(super) number: u32,
    pub(super) row: Row<'a>,
    /// The most that its own sides multiply a count by, or infinity if that is not known.
    pub(super) scale: f32,
}

/// A ranking, ready to score the entries of one reading.
#[derive(Clone, Copy)]
pub struct Scorer {
    ranking: Ranking,
    measure: Measure,
    /// The most that any sides can multiply a score by while their counts stay in their bands.
    scale: f64,
    shortcut: Shortcut,
}

/// Where the ranked value lies in a row of the spine, if it is that simple.
#[derive(Clone, Copy)]
enum Shortcut {
    Double(usize),
    Integer(usize),
    /// The low word, and the high one if there are two.
    Count(usize, Option<usize>),
    None,
}

pub(super) fn is_integer(ty: Type) -> bool {
    matches!(ty, Type::Int | Type::BigInt | Type::Timestamp | Type::Date)
}

impl Reading<'_> {
    /// Prepares a ranking for this version.
    pub fn scorer(&self, ranking: Ranking) -> Scorer {
        let measure = Measure::find(self, ranking.by);
        let sides = if measure.is_scaled() {
            self.cell.factors.len() - 1
        } else {
            0
        };
        let scale = measure.greatest_scale(self) * BAND_WIDTH.powi(sides as i32);
        Scorer {
            ranking,
            measure,
            scale,
            shortcut: self.shortcut(measure),
        }
    }

    fn shortcut(&self, measure: Measure) -> Shortcut {
        let spine = self.relation(0);
        let (layout, payload) = (&spine.layout, spine.place.words);
        let value = |at, ty| match ty {
            Type::Double => Shortcut::Double(at),
            _ if is_integer(ty) => Shortcut::Integer(at),
            _ => Shortcut::None,
        };
        match measure {
            _ if layout.can_fail() => Shortcut::None,
            Measure::Key(key) => {
                let column = self.cell.program.key_columns[key];
                value(column, spine.types[column])
            }
            Measure::Extreme {
                factor: 0,
                position,
            } => value(
                payload + layout.extremes_at() + position,
                layout.extremes[position].ty,
            ),
            Measure::Count {
                factor: 0,
                position,
            } => {
                let low = payload + position * layout.count_words();
                Shortcut::Count(low, (layout.count_words() > 1).then_some(low + 1))
            }
            _ => Shortcut::None,
        }
    }
}

impl Outline<'_> {
    /// Its [`Entry::id`].
    #[inline]
    pub fn id(&self) -> u32 {
        self.number
    }

    /// The value of one of the view's keys.
    pub fn key_value(&self, key: usize) -> Value {
        self.with_entry(|entry| entry.key_value(key))
    }

    /// The [`Value::fingerprint`] of one of the view's keys.
    #[inline]
    pub fn fingerprint(&self, key: usize) -> u64 {
        match self.keys[key] {
            (column, true) if is_plain(self.row.words[column]) => self.row.words[column] ^ SIGN,
            _ => self.key_value(key).fingerprint(),
        }
    }

    /// No less than either of its entry's [`Entry::score_and_ceiling`].
    #[inline(always)]
    pub fn best_score(&self, scorer: &Scorer) -> f64 {
        if scorer.scale.is_infinite() {
            return f64::INFINITY;
        }
        let own = self.own_score(scorer);
        if own > 0.0 {
            own * scorer.scale.min(self.scale.into())
        } else {
            own
        }
    }

    #[inline(always)]
    fn own_score(&self, scorer: &Scorer) -> f64 {
        let words = self.row.words;
        let number = match scorer.shortcut {
            // The word of a double that is not negative is its bits, with the top one set.
            Shortcut::Double(at) if words[at] >= SIGN => f64::from_bits(words[at] ^ SIGN),
            Shortcut::Integer(at) if is_plain(words[at]) => (words[at] ^ SIGN).cast_signed() as f64,
            Shortcut::Count(low, high) if high.is_none_or(|high| words[high] == 0) => {
                as_double(words[low].into())
            }
            _ => return self.slow_score(scorer),
        };
        scorer.ranking.of_number(number)
    }

    #[inline(never)]
    fn slow_score(&self, scorer: &Scorer) -> f64 {
        self.with_entry(|entry| entry.score_and_ceiling(scorer).0)
    }

    /// Lends an entry that has no sides.
    fn with_entry<T>(&self, read: impl FnOnce(Entry<'_>) -> T) -> T {
        read(Entry {
            reading: *self.reading,
            parts: &[(self.number, self.row)],
        })
    }
}

impl Entry<'_> {
    /// Its score, and the most that can become before a pass with this ranking shows it unasked.
    pub fn score_and_ceiling(&self, scorer: &Scorer) -> (f64, f64) {
        self.scores(&scorer.ranking, scorer.measure)
    }
}
