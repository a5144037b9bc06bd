//! Finding the entries that rank highest, without a scan at each version.
//!
//! A count or a sum is scaled by the sides' counts, so one record for a side moves the scores of
//! all its entries. Two bounds keep a [`Watch`] from visiting them.
//!
//! - A spine row is *hopeful* if it could reach the threshold with the greatest count that any row
//!   of each side has. That takes no probe to tell, and no change to a side matters to the rest.
//! - An entry is *near* if it could reach the threshold while its own sides' counts stay in their
//!   bands. Near entries are checked at every version. The other hopeful ones are checked only
//!   when a count leaves its band, which happens a few times for each doubling.

use std::cell::Cell;
use std::ops::ControlFlow;

use skewproof_query::Value;

use super::score::{Measure, band, lowered};
use super::{Entry, Fixed, Ranking, Reading, pairs};
use crate::storage::Row;

/// A slice of at most this many rows is read whole, which is cheaper than reading the changes.
const SMALL_SLICE: usize = 64;

/// How far the sides' greatest counts may grow, all multiplied, before a watch scans again.
const HEADROOM: f64 = 1.5;

/// What [`Reading::above`] remembers about one cell from version to version. It is only a cache.
#[derive(Clone, Debug)]
pub struct Watch {
    ranking: Ranking,
    fixed: Vec<(usize, Value)>,
    /// The version and the threshold that the rest is for.
    seen: Option<(u64, f64)>,
    /// The most that the sides were taken to multiply a score by.
    scale: f64,
    hopeful: RowSet,
    near: Vec<u32>,
}

impl Watch {
    /// Watches the entries with these values for these keys.
    pub fn new(ranking: Ranking, fixed: Vec<(usize, Value)>) -> Self {
        Self {
            ranking,
            fixed,
            seen: None,
            scale: 1.0,
            hopeful: RowSet::default(),
            near: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Default)]
struct RowSet {
    bits: Vec<u64>,
    len: usize,
}

impl RowSet {
    #[inline]
    fn set(&mut self, row: u32, is_in: bool) {
        let (word, bit) = (row as usize / 64, 1 << (row % 64));
        if is_in && word >= self.bits.len() {
            self.bits.resize(word + 1, 0);
        }
        if let Some(word) = self
            .bits
            .get_mut(word)
            .filter(|word| (**word & bit != 0) != is_in)
        {
            *word ^= bit;
            self.len = if is_in { self.len + 1 } else { self.len - 1 };
        }
    }

    fn iter(&self) -> impl Iterator<Item = u32> {
        let words = (0..)
            .step_by(64)
            .zip(&self.bits)
            .filter(|(_, word)| **word != 0);
        words.flat_map(|(first, word)| {
            (0..64)
                .filter(move |bit| word >> bit & 1 == 1)
                .map(move |bit| first + bit)
        })
    }
}

impl Reading<'_> {
    /// The `n`th highest score, counting from one, or `None` if there are fewer entries. It scans.
    pub fn nth_score(&self, ranking: &Ranking, n: usize, fixed: &[(usize, Value)]) -> Option<f64> {
        let Some(last) = n.checked_sub(1) else {
            return Some(f64::INFINITY);
        };
        let (measure, fixed) = (Measure::find(self, ranking.by), self.resolve(pairs(fixed))?);
        let (scale, rows) = (measure.greatest_scale(self), self.slice(&fixed));
        let nth = |best: &mut Vec<f64>| *best.select_nth_unstable_by(last, |a, b| b.total_cmp(a)).1;
        let (mut best, floor) = (Vec::new(), Cell::new(f64::NEG_INFINITY));
        let hopeful = self
            .matching(&rows, &fixed)
            .filter(|&row| self.hope(row, ranking, measure, scale) >= floor.get());
        self.visit(hopeful, |entry| {
            best.extend(
                Some(entry.scores(ranking, measure).0).filter(|&score| score >= floor.get()),
            );
            if best.len() / 2 > n {
                floor.set(nth(&mut best));
                best.truncate(n);
            }
            ControlFlow::Continue(())
        });
        (best.len() >= n).then(|| nth(&mut best))
    }

    /// Visits the `n` highest entries, and any that tie with them or nearly do. It scans.
    pub fn top(
        &self,
        ranking: &Ranking,
        n: usize,
        fixed: &[(usize, Value)],
        visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let threshold = self
            .nth_score(ranking, n, fixed)
            .unwrap_or(f64::NEG_INFINITY);
        self.above(&mut Watch::new(*ranking, fixed.to_vec()), threshold, visit);
    }

    /// Visits every entry whose score reaches `threshold`, and any within rounding of it.
    ///
    /// It costs about as much as those entries and the changes since the watch was last used,
    /// unless that version is gone or the threshold has fallen: then it scans.
    pub fn above(
        &self,
        watch: &mut Watch,
        threshold: f64,
        mut visit: impl FnMut(Entry<'_>) -> ControlFlow<()>,
    ) {
        let (ranking, threshold) = (watch.ranking, lowered(threshold));
        let Some(fixed) = self.resolve(pairs(&watch.fixed)) else {
            return;
        };
        let measure = Measure::find(self, ranking.by);
        let suspects = self.suspects(watch, measure, &fixed, threshold);
        let mut hopeful = Vec::new();
        for row in self.matching(&suspects, &fixed) {
            let is_hopeful = self.hope(row, &ranking, measure, watch.scale) >= threshold;
            hopeful.extend(is_hopeful.then_some(row.0));
            if watch.seen.is_some() {
                watch.hopeful.set(row.0, is_hopeful);
            }
        }
        hopeful.sort_unstable();
        hopeful.dedup();
        let mut is_wanted = true;
        self.visit(self.matching(&hopeful, &[]), |entry| {
            let (score, ceiling) = entry.scores(&ranking, measure);
            if ceiling >= threshold {
                watch.near.push(entry.id());
                is_wanted = is_wanted && (score < threshold || visit(entry).is_continue());
            }
            ControlFlow::Continue(())
        });
    }

    /// The spine's rows that must be checked to bring a watch to this version, maybe with repeats.
    fn suspects(
        &self,
        watch: &mut Watch,
        measure: Measure,
        fixed: &Fixed,
        threshold: f64,
    ) -> Vec<u32> {
        let scale = measure.greatest_scale(self);
        let mut rows = std::mem::take(&mut watch.near);
        let seen = watch.seen.replace((self.version(), threshold));
        let seen = seen.filter(|&(_, floor)| floor <= threshold && scale <= watch.scale);
        let Some(old) = seen.and_then(|(version, _)| self.earlier(version)) else {
            let slice = self.slice(fixed);
            watch
                .seen
                .take_if(|_| slice.len() <= SMALL_SLICE && !fixed.is_empty());
            watch.scale = if measure.is_scaled() && scale > 1.0 {
                scale * HEADROOM
            } else {
                scale
            };
            watch.hopeful = RowSet::default();
            return slice;
        };
        if let Some(slice) = self.slice_within(fixed, self.changes(old)) {
            return slice;
        }
        rows.extend(self.factor(0).changed(old.mark(0), self.mark(0)));
        let matters = |side: usize, old: Row<'_>, new: Row<'_>| {
            let layout = &self.relation(side).layout;
            measure.holder() == Some(side)
                || layout.failures(new.words).next().is_some()
                || (measure.is_scaled()
                    && band(layout.count(old.words, 0)) != band(layout.count(new.words, 0)))
        };
        // Walking the changed sides' rows is given up once it costs more than checking every hope.
        let before = rows.len();
        rows.extend(
            self.under_changed_sides(old, fixed, matters)
                .take(watch.hopeful.len),
        );
        if rows.len() - before == watch.hopeful.len {
            rows.truncate(before);
            rows.extend(watch.hopeful.iter());
        }
        rows
    }

    /// The most that a spine row's entry could score if the sides multiply it by at most `scale`.
    #[inline]
    fn hope(&self, row: (u32, Row<'_>), ranking: &Ranking, measure: Measure, scale: f64) -> f64 {
        if scale.is_infinite() {
            return f64::INFINITY;
        }
        let (own, _) = Entry {
            reading: *self,
            parts: &[row],
        }
        .scores(ranking, measure);
        if own > 0.0 { own * scale } else { own }
    }
}
