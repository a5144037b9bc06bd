//! Rows of the spine by themselves: what a pass can learn of entries without probing their sides.
//!
//! Every changed row comes through here for every gateway. So they are read a stride and a column
//! at a time, and the usual cases take a word or two.

use std::ops::RangeInclusive;

use skewproof_query::{Type, Value};

use super::score::Measure;
use super::{Entry, Ranking, Reading};
use crate::word::{SIGN, Word, is_plain};

/// The most that a count can grow by within its band.
const BAND_WIDTH: f64 = 1.25;

/// What is known of some entries before their sides are probed. They may turn out not to exist yet.
pub struct Outlines<'a> {
    pub(super) reading: Reading<'a>,
    pub(super) ids: &'a [u32],
    pub(super) rows: &'a [&'a [Word]],
    /// By id, the most that an entry's own sides multiply a count by, where that is known.
    pub(super) scales: &'a [f32],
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

fn is_integer(ty: Type) -> bool {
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
            shortcut: match scale.is_finite() {
                true => self.shortcut(measure),
                false => Shortcut::None,
            },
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

impl Outlines<'_> {
    /// The [`Entry::id`] of each. Other methods take a position in this list.
    #[inline]
    pub fn ids(&self) -> &[u32] {
        self.ids
    }

    /// The value of one of the view's keys.
    pub fn key_value(&self, position: usize, key: usize) -> Value {
        let (cell, column) = (
            self.reading.cell,
            self.reading.cell.program.key_columns[key],
        );
        let ty = self.reading.relation(0).types[column];
        (cell.dictionary.boxes()).value(self.rows[position][column], ty)
    }

    /// Makes `out` the [`Value::fingerprint`] of one of the view's keys in each.
    pub fn fingerprints(&self, key: usize, out: &mut Vec<u64>) {
        let column = self.reading.cell.program.key_columns[key];
        let is_integer = is_integer(self.reading.relation(0).types[column]);
        out.resize(self.rows.len(), 0);
        for (position, (out, row)) in out.iter_mut().zip(self.rows).enumerate() {
            *out = match row[column] {
                word if is_integer && is_plain(word) => word ^ SIGN,
                _ => self.key_value(position, key).fingerprint(),
            };
        }
    }

    /// No less than either of its entry's [`Entry::score_and_ceiling`].
    #[inline]
    pub fn best_score(&self, position: usize, scorer: &Scorer) -> f64 {
        let own = self.own_score(position, scorer, scorer.shortcut);
        self.scaled(position, scorer, own)
    }

    /// Makes `out` the [`Outlines::best_score`] of each.
    pub fn best_scores(&self, scorer: &Scorer, out: &mut Vec<f64>) {
        out.resize(self.rows.len(), 0.0);
        // Each arm gets a loop of its own.
        match scorer.shortcut {
            known @ Shortcut::Double(_) => self.own_scores(scorer, known, out),
            known @ Shortcut::Integer(_) => self.own_scores(scorer, known, out),
            known @ Shortcut::Count(..) => self.own_scores(scorer, known, out),
            known @ Shortcut::None => self.own_scores(scorer, known, out),
        }
        if scorer.scale != 1.0 {
            for (position, score) in out.iter_mut().enumerate() {
                *score = self.scaled(position, scorer, *score);
            }
        }
    }

    #[inline(always)]
    fn own_scores(&self, scorer: &Scorer, shortcut: Shortcut, out: &mut [f64]) {
        for (position, score) in out.iter_mut().enumerate() {
            *score = self.own_score(position, scorer, shortcut);
        }
    }

    #[inline(always)]
    fn own_score(&self, position: usize, scorer: &Scorer, shortcut: Shortcut) -> f64 {
        /// The word of a double that is not negative is its bits, with the top one set.
        const DOUBLES: RangeInclusive<Word> = SIGN..=SIGN | f64::INFINITY.to_bits();
        let words = self.rows[position];
        let number = match shortcut {
            Shortcut::Double(at) if DOUBLES.contains(&words[at]) => {
                f64::from_bits(words[at] ^ SIGN)
            }
            Shortcut::Integer(at) if is_plain(words[at]) => (words[at] ^ SIGN).cast_signed() as f64,
            Shortcut::Count(low, high)
                if words[low] < SIGN && high.is_none_or(|at| words[at] == 0) =>
            {
                words[low].cast_signed() as f64
            }
            _ => return self.slow_score(position, scorer),
        };
        number * if scorer.ranking.descending { 1.0 } else { -1.0 }
    }

    #[inline(never)]
    fn slow_score(&self, position: usize, scorer: &Scorer) -> f64 {
        let (reading, id) = (self.reading, self.ids[position]);
        match reading.row(0, id) {
            Some(row) if scorer.scale.is_finite() => {
                let parts = &[(id, row)];
                Entry { reading, parts }.score_and_ceiling(scorer).0
            }
            _ => f64::INFINITY,
        }
    }

    #[inline(always)]
    fn scaled(&self, position: usize, scorer: &Scorer, own: f64) -> f64 {
        let noted = self.scales.get(self.ids[position] as usize);
        let noted = noted.map_or(f64::INFINITY, |&scale| scale.into());
        // No scale is under 1, so a negative score is its own bound.
        let scaled = own
            * if noted < scorer.scale {
                noted
            } else {
                scorer.scale
            };
        if scaled > own { scaled } else { own }
    }
}

impl Entry<'_> {
    /// Its score, and the most that can become before a pass with this ranking shows it unasked.
    pub fn score_and_ceiling(&self, scorer: &Scorer) -> (f64, f64) {
        self.scores(&scorer.ranking, scorer.measure)
    }
}
