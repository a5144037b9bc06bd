//! Rules rows out for one watch by their outlines, before their sides are probed. Every changed
//! row comes through here, so the usual one must cost no more than a comparison.

use super::Watch;
use crate::local::{Local, Marks, Stride};
use crate::tally::Ceilings;

impl Watch {
    /// Sets `wanted` for each row that could be news, whatever its sides turn out to be. `scores`
    /// only saves an allocation.
    pub fn sift(
        &mut self,
        local: &Local<'_>,
        stride: &Stride<'_>,
        scores: &mut Vec<f64>,
        wanted: &mut [bool],
    ) {
        match self.scorer(local) {
            Some(scorer) => stride.outlines.best_scores(scorer, scores),
            None => {
                scores.clear();
                scores.resize(wanted.len(), f64::INFINITY);
            }
        }
        if self.precision.is_some() && self.least_news > 0.0 {
            self.hush(local, stride, scores);
        }
        for (position, (&score, wanted)) in scores.iter().zip(wanted).enumerate() {
            if score >= self.least_news {
                *wanted = *wanted || self.wants_at(local, stride, position, score);
            }
        }
    }

    /// Lowers the scores of the rows that a tally needs no word of. Its floor is so low that most
    /// rows are above it, and finding each one's span and ceiling every time would be dear.
    fn hush(&mut self, local: &Local<'_>, stride: &Stride<'_>, scores: &mut [f64]) {
        let ids = stride.outlines.ids();
        self.silence.make_room(local.reading.ids());
        for (score, &id) in scores.iter_mut().zip(ids) {
            let is_silent = *score < self.silence.under(id).max(self.least_news);
            *score = std::hint::select_unpredictable(is_silent, f64::NEG_INFINITY, *score);
        }
        for (at, (score, &id)) in scores.iter_mut().zip(ids).enumerate() {
            if *score > f64::NEG_INFINITY {
                let span = local.span(|key| stride.fingerprints[key][at]);
                let silent_under = self.silent_under(id, span, *score);
                self.silence.note(id, silent_under);
                if *score < silent_under {
                    *score = f64::NEG_INFINITY;
                }
            }
        }
    }

    /// A score under which an entry is no news, now or later. It is above `score` if any is.
    fn silent_under(&self, id: u32, span: usize, score: f64) -> f64 {
        let Some(precision) = self.precision.filter(|_| span > 1) else {
            return self.least_score;
        };
        match Ceilings::floor(self.least_score, precision, span) {
            floor if score < floor => floor,
            floor => floor.max(self.ceilings.of(id)).min(self.least_score),
        }
    }

    /// The same as [`Watch::sift`] for one row, which may have the fixed keys.
    #[inline]
    pub fn wants(&mut self, local: &Local<'_>, stride: &Stride<'_>, position: usize) -> bool {
        let score = match self.scorer(local) {
            Some(scorer) => stride.outlines.best_score(position, scorer),
            None => f64::INFINITY,
        };
        score >= self.least_news && self.wants_at(local, stride, position, score)
    }

    #[inline(never)]
    fn wants_at(&self, local: &Local<'_>, stride: &Stride<'_>, at: usize, score: f64) -> bool {
        let marks = Marks {
            id: stride.outlines.ids()[at],
            digest: stride.digests[at],
            fingerprint: &|key| stride.fingerprints[key][at],
        };
        let key = (0..local.view.group_keys).map(|key| stride.outlines.key_value(at, key));
        self.is_news(local, &marks, score)
            && (self.search.key_filter.is_empty() || self.search.admits(&Vec::from_iter(key)))
    }
}
