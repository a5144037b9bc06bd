//! One pass over a cell's changes, shared by any number of standing queries.
//!
//! Nearly all the cost of an entry is in cache misses, so the pass avoids two kinds of them.
//!
//! - An observer first sees a row of the spine alone, which has the keys and bounds the score.
//!   Sides are probed only for the rows that it wants, a stride at a time.
//! - One record for a side changes all the entries under it. They are visited only if the side's
//!   count has left its band, or a score is held there. Otherwise only the entries that the
//!   observer asked to be reminded of are.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use skewproof_query::Value;

use super::score::{Measure, band};
use super::{Entry, Ranking, Reading, pairs};
use crate::storage::{Row, STRIDE};

/// The most that a count can grow by within its band.
const BAND_WIDTH: f64 = 1.25;

/// What a pass shows entries to.
pub trait Observer {
    /// Whether to be shown this row's entry. The answer must not depend on a side, other than
    /// through [`Outline::best_score`].
    fn wants(&mut self, outline: Outline<'_>) -> bool;

    /// Looks at an entry. Returns whether to be shown it again at the next change to its sides.
    fn see(&mut self, entry: Entry<'_>) -> bool;
}

/// What is known of an entry before its sides are probed. It may turn out not to exist yet.
#[derive(Clone, Copy)]
pub struct Outline<'a>(Entry<'a>);

/// A ranking, ready to score the entries of one reading.
#[derive(Clone, Copy)]
pub struct Scorer {
    ranking: Ranking,
    measure: Measure,
    /// The most that sides can multiply a score by while their counts stay in their bands.
    scale: f64,
}

impl Outline<'_> {
    /// The value of one of the view's keys.
    #[inline]
    pub fn key_value(&self, key: usize) -> Value {
        self.0.key_value(key)
    }

    /// No less than either of its entry's [`Entry::score_and_ceiling`].
    pub fn best_score(&self, scorer: &Scorer) -> f64 {
        if scorer.scale.is_infinite() {
            return f64::INFINITY;
        }
        let (own, _) = self.0.score_and_ceiling(scorer);
        if own > 0.0 { own * scorer.scale } else { own }
    }
}

impl Entry<'_> {
    /// Its score, and the most that can become before a pass with this ranking shows it unasked.
    pub fn score_and_ceiling(&self, scorer: &Scorer) -> (f64, f64) {
        self.scores(&scorer.ranking, scorer.measure)
    }
}

/// Which changes to sides an observer is shown. It belongs to one cell.
#[derive(Debug, Default)]
pub struct Interest {
    /// Whether every change is wanted, reminder or not.
    pub is_total: bool,
    /// An entry is shown whenever its ceiling under one of these may have risen.
    pub rankings: Vec<Ranking>,
    /// A side, one of its rows, and a row of the spine under that.
    reminders: BTreeSet<(u32, u32, u32)>,
}

impl<'a> Reading<'a> {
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
        }
    }

    /// Offers the observer every entry with these values for these keys, newest first.
    pub fn observe(
        &self,
        fixed: &[(usize, Value)],
        interest: &mut Interest,
        observer: &mut impl Observer,
    ) {
        if let Some(fixed) = self.resolve(pairs(fixed)) {
            let mut rows = self.slice(&fixed);
            rows.sort_unstable_by(|a, b| b.cmp(a));
            self.offer(self.matching(&rows, &fixed), interest, observer);
        }
    }

    /// Offers the observer each entry that is new since `version`, has a changed row of the
    /// spine, or has a changed side that is of interest. If that version is gone, offers them all.
    pub fn observe_changes(
        &self,
        version: u64,
        interest: &mut Interest,
        observer: &mut impl Observer,
    ) {
        let Some(old) = self.earlier(version) else {
            return self.observe(&[], interest, observer);
        };
        let mut rows: Vec<_> = self.factor(0).changed(old.mark(0), self.mark(0)).collect();
        let find = |ranking: &Ranking| Measure::find(self, ranking.by);
        let measures: Vec<_> = interest.rankings.iter().map(find).collect();
        let matters = |side: usize, old: Row<'_>, new: Row<'_>| {
            let layout = &self.relation(side).layout;
            let has_left_band =
                band(layout.count(old.words, 0)) != band(layout.count(new.words, 0));
            let moves = |measure: &Measure| {
                measure.holder() == Some(side) || (measure.is_scaled() && has_left_band)
            };
            interest.is_total
                || layout.failures(new.words).next().is_some()
                || measures.iter().any(moves)
        };
        rows.extend(self.under_changed_sides(old, &[], matters));
        for side in 1..self.cell.factors.len() {
            for number in self.factor(side).changed(old.mark(side), self.mark(side)) {
                let under = (side as u32, number, 0)..=(side as u32, number, u32::MAX);
                rows.extend(
                    interest
                        .reminders
                        .extract_if(under, |_| true)
                        .map(|(_, _, row)| row),
                );
            }
        }
        rows.sort_unstable();
        rows.dedup();
        self.offer(self.matching(&rows, &[]), interest, observer);
    }

    fn offer(
        &self,
        mut rows: impl Iterator<Item = (u32, Row<'a>)>,
        interest: &mut Interest,
        observer: &mut impl Observer,
    ) {
        let mut wanted = Vec::new();
        loop {
            let is_wanted = |&row: &(u32, Row<'a>)| {
                observer.wants(Outline(Entry {
                    reading: *self,
                    parts: &[row],
                }))
            };
            wanted.extend(rows.by_ref().filter(is_wanted).take(STRIDE));
            if wanted.is_empty() {
                return;
            }
            self.warm_sides(&wanted);
            self.visit(wanted.drain(..), |entry| {
                if observer.see(entry) {
                    let sides = (0..).zip(entry.parts).skip(1);
                    interest
                        .reminders
                        .extend(sides.map(|(side, (number, _))| (side, *number, entry.id())));
                }
                ControlFlow::Continue(())
            });
        }
    }

    /// Probes the sides for all of these rows at once, so that their cache misses overlap.
    fn warm_sides(&self, rows: &[(u32, Row<'_>)]) {
        let mut keys = Vec::new();
        for (side, plan) in self.cell.program.factors.iter().enumerate().skip(1) {
            keys.clear();
            for (_, row) in rows {
                keys.extend(plan.columns.iter().map(|&column| row.words[column]));
            }
            self.factor(side)
                .table
                .find_all(&keys, &mut [0; STRIDE][..rows.len()]);
        }
    }
}
