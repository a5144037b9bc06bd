//! Puts a changed group into a watch's report: as a row, a part, a nominee or a ceiling.

use skewproof_aggregate::Group;
use skewproof_query::Value;

use super::Watch;
use crate::Key;
use crate::cell::answer_room::text_bytes;
use crate::cell::followed::Followed;
use crate::cell::local::{GroupHandle, Local};
use crate::protocol::search::{Found, Outcome, Parts};
use crate::ranking::rank::{Place, Rank, is_within};
use crate::ranking::tally::{Announcements, Margin, TalliedPart};
use crate::ranking::{Reminders, Scores};

/// A group that is within the threshold, and will be reported unless enough better ones are found.
pub(super) struct Candidate {
    pub key: Key,
    pub rank: Rank,
    /// The row, less its rank, if the group is whole.
    pub row: Option<Found>,
}

impl Watch {
    /// Tallies a part that is not followed by its score alone, which saves working out the part.
    /// If that was possible, returns the changes that could take it past its ceiling.
    pub(super) fn judge_by_score(
        &mut self,
        local: &Local<'_>,
        key: &[Value],
        handle: &GroupHandle<'_>,
        scores: Scores,
        margin: Option<Margin>,
    ) -> Option<Reminders> {
        if self.ceilings.is_none() || scores.now <= 0.0 || scores.now == f64::INFINITY {
            return None;
        }
        let span = Some(self.span(local, handle)).filter(|span| *span > 1)?;
        let (part, reported) = (
            self.tallied(handle.id, key, scores.now, margin),
            self.reported(),
        );
        let ceilings = self.ceilings.as_mut()?;
        if margin.is_some() {
            ceilings.lower(part, &mut self.report.ceilings);
        }
        let covered = ceilings.raise(part, span, &mut self.report.ceilings);
        if self.reported() > reported {
            self.is_dirty = true;
            self.weigh(local, text_bytes(key));
        }
        let scorer = self.scorer(local);
        Some(scorer.map_or(Reminders::ALL, |it| it.reminders(scores, covered)))
    }

    fn tallied<'a>(
        &self,
        id: u32,
        key: &'a [Value],
        score: f64,
        margin: Option<Margin>,
    ) -> TalliedPart<'a> {
        TalliedPart {
            id,
            key,
            score,
            threshold: self.least_score,
            margin,
        }
    }

    /// Brings the ceiling of a followed part down to it, so that the group can stop being a suspect.
    pub fn lower_ceiling(
        &mut self,
        local: Local<'_>,
        id: u32,
        key: &[Value],
        part: &Group,
        out: &mut Announcements,
    ) {
        if self.ceilings.as_ref().is_some_and(|all| all.has(id)) {
            let rank = self.search.rank_part(local.view, key, part);
            self.lower_to_rank(id, key, &rank, out);
        }
    }

    /// Announces the ceiling of a part whose group has just been given a margin.
    pub fn announce(
        &mut self,
        local: Local<'_>,
        (id, key): (u32, &[Value]),
        part: &Group,
        margin: Margin,
        out: &mut Announcements,
    ) {
        let score = (self.search).tallied_score(&self.search.rank_part(local.view, key, part));
        let part = score.map(|score| self.tallied(id, key, score, Some(margin)));
        match (part, &mut self.ceilings) {
            (Some(part), Some(ceilings)) => ceilings.announce(part, out),
            (None, Some(ceilings)) => ceilings.withdraw(id, out),
            (_, None) => {}
        }
    }

    fn lower_to_rank(&mut self, id: u32, key: &[Value], rank: &Rank, out: &mut Announcements) {
        let score = self.search.tallied_score(rank);
        match (
            score.map(|score| self.tallied(id, key, score, None)),
            &mut self.ceilings,
        ) {
            (Some(part), Some(ceilings)) => ceilings.lower(part, out),
            (None, Some(ceilings)) => ceilings.withdraw(id, out),
            (_, None) => {}
        }
    }

    /// `group` is this cell's share of the group, which is empty if that has vanished. Returns whether
    /// the caller must add it to the report's parts.
    pub(super) fn judge(
        &mut self,
        local: Local<'_>,
        key: &[Value],
        handle: &GroupHandle<'_>,
        group: &Group,
        followed: &mut Followed,
    ) -> bool {
        match self.span(&local, handle) {
            1 => {
                self.judge_whole(local, key, group, followed);
                false
            }
            _ if self.search.parts == Parts::Streamed => true,
            span => {
                let is_followed = followed.may_have_for(self.id, handle.hash);
                if !group.is_empty() {
                    let rank = self.search.rank_part(local.view, key, group);
                    let margin = followed.margin(self.id, handle.hash);
                    self.weigh(&local, text_bytes(key));
                    self.judge_part(key.into(), handle.id, rank, span, is_followed, margin);
                }
                is_followed
            }
        }
    }

    pub(super) fn judge_whole(
        &mut self,
        local: Local<'_>,
        key: &[Value],
        group: &Group,
        followed: &mut Followed,
    ) {
        let outcome = self.search.finish(local.view, key, group);
        let is_gone = || group.partial.count == 0 || self.search.skips(local.view, key, group);
        match outcome {
            Ok(None) if !self.follows_rows() && is_gone() => {
                self.send_whole(&local, key, outcome);
            }
            Ok(None) if !followed.remove_whole(self.id, key, &local.view.seed) => {}
            Ok(Some(mut row))
                if self.search.is_limited
                    && !followed.has_whole(self.id, key, &local.view.seed) =>
            {
                let rank = std::mem::take(&mut row.rank);
                if is_within(&rank, self.threshold.as_ref()) {
                    self.weigh(&local, text_bytes(key) + text_bytes(&row.values));
                }
                self.put_forward(Candidate {
                    key: key.into(),
                    rank,
                    row: Some(row),
                });
            }
            _ => {
                if self.search.is_volatile && matches!(outcome, Ok(Some(_))) {
                    followed.add_whole(self.id, key, &local.view.seed);
                }
                self.send_whole(&local, key, outcome);
            }
        }
    }

    fn send_whole(&mut self, local: &Local<'_>, key: &[Value], outcome: Outcome) {
        let rows = outcome.iter().flatten().map(|row| text_bytes(&row.values));
        self.weigh(local, text_bytes(key) + rows.sum::<usize>());
        match &outcome {
            Ok(None) if self.search.packs_rows => self.report.packed.push(key, None),
            Ok(Some(row))
                if self.search.packs_rows
                    && let Ok(copies) = row.copies.try_into() =>
            {
                self.report.packed.push(key, Some((copies, &row.values)));
            }
            _ => self.report.rows.push((key.into(), outcome)),
        }
    }

    fn judge_part(
        &mut self,
        key: Key,
        id: u32,
        rank: Rank,
        span: usize,
        is_followed: bool,
        margin: Option<Margin>,
    ) {
        if is_followed {
            let mut out = std::mem::take(&mut self.report.ceilings);
            self.lower_to_rank(id, &key, &rank, &mut out);
            self.report.ceilings = out;
        }
        let part =
            (self.search.tallied_score(&rank)).map(|score| self.tallied(id, &key, score, margin));
        if let Some((ceilings, part)) = self.ceilings.as_mut().zip(part) {
            ceilings.raise(part, span, &mut self.report.ceilings);
        } else if !is_followed {
            self.put_forward(Candidate {
                key,
                rank,
                row: None,
            });
        }
    }

    fn put_forward(&mut self, candidate: Candidate) {
        if !is_within(&candidate.rank, self.threshold.as_ref()) {
            return;
        }
        // A rank that ends in an unknown place cannot become the threshold, because the group's
        // true rank could then fall outside it. So such a candidate is not counted against the
        // depth.
        if !self.search.is_limited || candidate.rank.last() == Some(&Place::Best) {
            self.report.nominees.push((candidate.key, candidate.rank));
            return;
        }
        self.candidates.push(candidate);
        if self.candidates.len() / 2 > self.depth {
            self.keep_best_candidates();
        }
    }

    pub(super) fn keep_best_candidates(&mut self) {
        if self.candidates.len() <= self.depth {
            return;
        }
        // A scan and the changes may both have shown a group.
        (self.candidates).sort_unstable_by(|a, b| (&a.rank, &a.key).cmp(&(&b.rank, &b.key)));
        self.candidates.dedup_by(|a, b| a.key == b.key);
        if self.candidates.len() > self.depth {
            let threshold = self.candidates[self.depth - 1].rank.clone();
            self.candidates.truncate(self.depth);
            self.truncate_at(threshold);
        }
    }

    fn truncate_at(&mut self, threshold: Rank) {
        self.report.threshold = Some(threshold.clone());
        self.tighten(threshold);
    }
}
