//! Scores a cell's entries, and bounds their scores from the root factor alone.
//!
//! An entry's COUNT or SUM is a value in one factor times the counts of the others. Looking up the
//! side factors costs a cache miss each, and every changed row is tested for every gateway. So a
//! row is first tested against an upper bound: its own value times a *scale* that is no less than
//! the product of its side factors' counts. Where a side factor holds the ranked value or can hold
//! a failure, the root factor bounds nothing, and the bound is infinite.

use skewproof_aggregate::Count;
use skewproof_join::{Bounds, Entry, FactorRow, Measure, Reading, RootRows, as_double};
use skewproof_query::Value;

use super::rank::SCORE_ERROR;
use super::{Ranked, Ranking, Reminders};

/// The most that a count can grow by within its band.
const BAND_WIDTH: f64 = 1.25;

/// For each entry by its id, no less than the product of the tops of its side factors' bands.
/// Where that is not known, the scale is infinite or missing.
#[derive(Debug, Default)]
pub struct Scales {
    pub(super) hot: Vec<f32>,
    /// Frozen entries are too many to remember. These are for the rows being prefiltered, by their positions.
    pub(super) frozen: Vec<f32>,
}

impl Scales {
    #[inline]
    pub(super) fn note(&mut self, id: u32, scale: f32) {
        if let Some(held) = self.hot.get_mut(id as usize) {
            *held = scale;
        }
    }
}

/// An entry's score in one cell, and how far it can rise unnoticed. None is less than the one before.
#[derive(Clone, Copy, Debug)]
pub struct Scores {
    /// Its score now.
    pub now: f64,
    /// The most that could become while its heavy keys stay in their bands, and nothing else changes.
    pub drifted: f64,
    /// The most while the counts of its side factors stay in their bands too.
    pub ceiling: f64,
}

impl Scores {
    /// Those of an entry that no search may miss.
    pub const UNBOUNDED: Self = Self {
        now: f64::INFINITY,
        drifted: f64::INFINITY,
        ceiling: f64::INFINITY,
    };
}

/// A ranking, ready to score the entries of one cell at one version.
#[derive(Clone, Copy)]
pub struct Scorer {
    ranking: Ranking,
    /// `None` if one entry cannot tell its group's value, as for COUNT(DISTINCT).
    pub(super) measure: Option<Measure>,
    /// The most that side factors can multiply any score by while their counts stay in their bands.
    max_scale: f64,
}

impl Scorer {
    /// Prepares a ranking for this version.
    pub fn new(reading: Reading<'_>, ranking: Ranking) -> Self {
        let measure = match ranking.by {
            Ranked::Key(key) => reading.key_measure(key),
            Ranked::Aggregate(index) => reading.aggregate_measure(index),
        };
        let scale = |side| match (measure, greatest_top(reading, side)) {
            (Some(measure), Some(top)) if measure.factor != side => match measure.is_scaled {
                true => top,
                false => 1.0,
            },
            _ => f64::INFINITY,
        };
        let max_scale = (1..reading.factors()).map(scale).product();
        Self {
            ranking,
            measure,
            max_scale,
        }
    }

    /// The entry's scores. They are infinite if it has failed or cannot be ranked by itself.
    pub fn scores(&self, entry: Entry<'_>) -> Scores {
        let Some(measure) = &self.measure else {
            return Scores::UNBOUNDED;
        };
        let own = (self.ranking).score(&entry.row(measure.factor).value(measure));
        let drift = entry.drift(measure);
        let highest = if measure.factor == 0 {
            raise(own, drift)
        } else {
            own
        };
        let (mut now, mut drifted, mut ceiling) = (own, highest, highest);
        for (factor, row) in entry.rows().enumerate() {
            if row.has_failed() {
                return Scores::UNBOUNDED;
            }
            if measure.is_scaled && factor != measure.factor {
                let count = as_double(row.count());
                let (low, high) = match factor {
                    0 => ((count - drift).max(1.0), count + drift),
                    _ => band(row.count(), row.number),
                };
                let extreme = if highest < 0.0 { low } else { high };
                now *= count;
                drifted *= if factor == 0 { extreme } else { count };
                ceiling *= extreme;
            }
        }
        debug_assert!(now <= drifted && drifted <= ceiling);
        Scores {
            now,
            drifted,
            ceiling,
        }
    }

    /// The changes that could bring an entry with these scores to `limit`, or that alter an entry
    /// which has reached it.
    pub fn reminders(&self, scores: Scores, limit: f64) -> Reminders {
        /// Far more than the error of the few roundings in a score and in a due count.
        const MARGIN: f64 = 1e-6;
        let product = (self.measure).filter(|it| it.is_scaled && it.factor == 0);
        let slack = |score: f64| match product.is_some() && score > 0.0 {
            true => (limit / score * (1.0 - MARGIN)).max(1.0),
            false => 1.0,
        };
        let (sides, heavy_keys) = if scores.ceiling < limit {
            return Reminders::NONE;
        } else if scores.drifted < limit {
            (slack(scores.drifted), f64::INFINITY)
        } else if product.is_some_and(|it| it.is_row_count()) {
            (slack(scores.now).sqrt(), slack(scores.now).sqrt())
        } else {
            (slack(scores.now), 1.0)
        };
        Reminders {
            sides,
            heavy_keys,
            ignored: 0,
        }
    }

    /// The ranked value, if it is a key, a minimum or a maximum, and the root row alone gives it.
    pub fn exact_value(&self, root: FactorRow<'_>) -> Option<Value> {
        let measure = self
            .bounding_measure()
            .filter(|measure| measure.is_exact())?;
        (!root.has_failed()).then(|| root.value(measure))
    }

    /// No less than any of the [`Scorer::scores`] of the entry of one of the rows.
    #[inline]
    pub fn upper_bound(&self, roots: &RootRows<'_>, scales: &Scales, position: usize) -> f64 {
        let Some(measure) = self.bounding_measure() else {
            return f64::INFINITY;
        };
        let own = self.own_score(roots, position, roots.number(position, measure));
        let own = raise(own, roots.drift(position, measure));
        self.scaled(own, scales, roots.ids[position], position)
    }

    /// No less than any of the [`Scorer::scores`] of the entries in a frozen block. If only those under
    /// one row of a `side` matter, `share` is the top of its band over [`greatest_top`]. Otherwise they are 0 and 1.
    pub fn block_bound(&self, bounds: Bounds<'_>, side: usize, share: f64) -> f64 {
        let measure = self
            .bounding_measure()
            .filter(|_| !bounds.may_have_failed());
        let Some(ends) = measure.and_then(|measure| bounds.of(measure)) else {
            return f64::INFINITY;
        };
        let own = self
            .ranking
            .score(&ends[0])
            .max(self.ranking.score(&ends[1]));
        let share = share * bounds.share_of_sides(side);
        own.max(own * self.max_scale * share * (1.0 + SCORE_ERROR))
    }

    /// Makes `out` the [`Scorer::upper_bound`] of each row.
    pub fn upper_bounds(&self, roots: &RootRows<'_>, scales: &Scales, out: &mut Vec<f64>) {
        out.resize(roots.ids.len(), 0.0);
        let Some(measure) = self.bounding_measure() else {
            return out.fill(f64::INFINITY);
        };
        roots.map_numbers(measure, out, |at, number| self.own_score(roots, at, number));
        for (position, drift) in roots.drifts(measure) {
            out[position] = raise(out[position], drift);
        }
        if self.max_scale != 1.0 {
            for (position, (score, &id)) in out.iter_mut().zip(roots.ids).enumerate() {
                *score = self.scaled(*score, scales, id, position);
            }
        }
    }

    #[inline(always)]
    fn bounding_measure(&self) -> Option<&Measure> {
        self.measure.as_ref().filter(|_| self.max_scale.is_finite())
    }

    #[inline(always)]
    fn own_score(&self, roots: &RootRows<'_>, position: usize, number: Option<f64>) -> f64 {
        match number {
            Some(number) => number * if self.ranking.descending { 1.0 } else { -1.0 },
            None => self.slow_score(roots, position),
        }
    }

    #[inline(never)]
    fn slow_score(&self, roots: &RootRows<'_>, position: usize) -> f64 {
        match (roots.row(position), &self.measure) {
            (Some(row), Some(at)) if !row.has_failed() => self.ranking.score(&row.value(at)),
            _ => f64::INFINITY,
        }
    }

    #[inline(always)]
    fn scaled(&self, own: f64, scales: &Scales, id: u32, position: usize) -> f64 {
        let noted = (scales.hot.get(id as usize)).or_else(|| scales.frozen.get(position));
        let max = self.max_scale;
        let noted = noted.map_or(f64::INFINITY, |&scale| scale.into());
        // No scale is under 1, so a negative score is its own bound.
        let scaled = own * if noted < max { noted } else { max };
        if scaled > own { scaled } else { own }
    }
}

/// A score plus a drift, either of which may be infinite.
#[inline]
fn raise(score: f64, drift: f64) -> f64 {
    if drift.is_finite() {
        score + drift
    } else {
        drift
    }
}

/// No less than the top of the band of any row of a side factor, unless its rows can hold failures.
pub(super) fn greatest_top(reading: Reading<'_>, side: usize) -> Option<f64> {
    Some(as_double(reading.max_count(side)?.max(1)) * BAND_WIDTH)
}

/// The top of the band of a side factor's row.
#[inline]
pub(super) fn band_top(row: FactorRow<'_>) -> f64 {
    band(row.count(), row.number).1
}

/// The *band* of the count in a side factor's row: a lower and an upper bound that stay the same
/// until the count has moved by up to a quarter. A small count is its own band.
///
/// The edges of the bands depend on the row's number. Counts often grow at the same rate, and with
/// common edges they would all leave their bands in the same second, which would cost a pass over
/// the whole view.
#[inline]
fn band(count: Count, row: u32) -> (f64, f64) {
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
