//! Rules rows out for one watch by the root factor alone, before any side factor is probed. Every
//! changed row comes through here, so the usual row must cost no more than one comparison.

use std::cmp::Ordering;

use skewproof_join::FactorRow;
use skewproof_query::{Expr, Value};

use super::Watch;
use crate::cell::local::{GroupHandle, HashedRows, Local};
use crate::protocol::search::{Lead, Parts};
use crate::ranking::tally::Ceilings;

impl Watch {
    /// Sets `wanted` for each row that could be news, whatever its sides turn out to be. `scores`
    /// only saves an allocation.
    pub fn prefilter(
        &mut self,
        local: &Local<'_>,
        rows: &HashedRows<'_>,
        scores: &mut Vec<f64>,
        wanted: &mut [bool],
    ) {
        match self.scorer(local) {
            Some(scorer) => scorer.upper_bounds(rows.roots, rows.scales, scores),
            None => {
                scores.clear();
                scores.resize(wanted.len(), f64::INFINITY);
            }
        }
        if self.least_news > 0.0 {
            self.apply_skip_bounds(local, rows, scores);
        }
        for (position, (&score, wanted)) in scores.iter().zip(wanted).enumerate() {
            if score >= self.least_news {
                *wanted = *wanted || self.wants_at(local, rows, position, score);
            }
        }
    }

    /// Sets the score to minus infinity for each row that a tally need not report. A tally's floor
    /// is so low that most rows are above it, and looking up each one's span and ceiling at every
    /// change would be expensive. So the result is cached as a skip bound.
    fn apply_skip_bounds(&mut self, local: &Local<'_>, rows: &HashedRows<'_>, scores: &mut [f64]) {
        let ids = rows.roots.ids;
        let Some(ceilings) = &mut self.ceilings else {
            return;
        };
        ceilings.make_room(local.reading.ids());
        for (score, &id) in scores.iter_mut().zip(ids) {
            let is_skipped = *score < ceilings.skip_bound(id).max(self.least_news);
            *score = std::hint::select_unpredictable(is_skipped, f64::NEG_INFINITY, *score);
        }
        for (at, (score, &id)) in scores.iter_mut().zip(ids).enumerate() {
            if *score > f64::NEG_INFINITY {
                let span = local.span(|key| rows.fingerprints[key][at]);
                let skip_bound = skip_bound(ceilings, self.least_score, id, span, *score);
                ceilings.note_skip_bound(id, skip_bound);
                if *score < skip_bound {
                    *score = f64::NEG_INFINITY;
                }
            }
        }
    }

    /// The same as [`Watch::prefilter`] for one row, which may have the fixed keys.
    #[inline]
    pub fn wants(&mut self, local: &Local<'_>, rows: &HashedRows<'_>, position: usize) -> bool {
        let score = match self.scorer(local) {
            Some(scorer) => scorer.upper_bound(rows.roots, rows.scales, position),
            None => f64::INFINITY,
        };
        score >= self.least_news && self.wants_at(local, rows, position, score)
    }

    #[inline(never)]
    fn wants_at(&self, local: &Local<'_>, rows: &HashedRows<'_>, at: usize, score: f64) -> bool {
        let handle = GroupHandle {
            id: rows.roots.ids[at],
            hash: rows.hashes[at],
            fingerprint: &|key| rows.fingerprints[key][at],
        };
        let value = |key| rows.roots.key_value(at, key);
        let key = (0..local.view.group_keys).map(value);
        self.is_news(local, &handle, score)
            && !(rows.roots.row(at))
                .is_some_and(|root| self.is_outranked(local, &handle, root, value))
            && (self.search.key_filter.is_empty() || self.search.admits(&Vec::from_iter(key)))
    }

    /// Whether a row's exact value and keys already rank it after the threshold. A score cannot say
    /// so for a row that ties with the threshold, and all the rows under one heavy key may tie.
    /// Such a row stays there until its value changes, and is then looked at again.
    pub(super) fn is_outranked(
        &self,
        local: &Local<'_>,
        handle: &GroupHandle<'_>,
        root: FactorRow<'_>,
        key: impl Fn(usize) -> Value,
    ) -> bool {
        let (Some(threshold), Some((_, scorer))) = (&self.threshold, &self.scorer) else {
            return false;
        };
        let is_ranked = self.search.is_limited && !self.search.lists_errors;
        let Some(value) = scorer.exact_value(root).filter(|_| is_ranked) else {
            return false;
        };
        // The gateway needs every streamed part, wherever it ranks.
        if self.search.parts == Parts::Streamed && self.span(local, handle) > 1 {
            return false;
        }
        let mut value = Some(value);
        for (lead, bound) in self.search.lead.iter().zip(threshold) {
            let place = match (lead, value.take()) {
                (Lead::Aggregate(_, direction), Some(value)) => direction.place(value),
                (Lead::Key(Expr::Column(index, _), direction), _) => direction.place(key(*index)),
                _ => return false,
            };
            match place.cmp(bound) {
                Ordering::Equal => {}
                order => return order == Ordering::Greater,
            }
        }
        false
    }
}

/// A score under which an entry need not be reported while it keeps its ceiling. The result is above
/// `score` if any such bound is.
fn skip_bound(ceilings: &Ceilings, threshold: f64, id: u32, span: usize, score: f64) -> f64 {
    match ceilings.floor(threshold, span) {
        _ if span == 1 => threshold,
        floor if score < floor => floor,
        floor => floor.max(ceilings.of(id)).min(threshold),
    }
}
