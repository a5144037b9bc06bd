//! One search inside one cell: decides, group by group, what the gateway must be told.
//!
//! **Invariant:** after each report the gateway has heard of every whole group and every part
//! that makes this watch's cut, has a ceiling for every tallied part above the floor, and has
//! the current value of every followed group. The cut only ever tightens.

mod sift;

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_join::{Entry, Ranking, Scorer};
use skewproof_query::Value;

use crate::Set;
use crate::digest::digest_of;
use crate::followed::Followed;
use crate::local::{Local, Marks};
use crate::protocol::{Key, Report, WatchId};
use crate::rank::{self, Place, Rank, makes};
use crate::search::{Found, Parts, Search};
use crate::tally::{Ceilings, Silence};

/// A group put forward for the cut.
struct Candidate {
    key: Key,
    rank: Rank,
    /// The row, less its rank, if the group is whole.
    row: Option<Found>,
}

pub(crate) struct Watch {
    pub id: WatchId,
    search: Arc<Search>,
    pub ranking: Option<Ranking>,
    /// The ranking as prepared for one version.
    scorer: Option<(u64, Scorer)>,
    depth: usize,
    cut: Option<Rank>,
    /// No entry that scores under this can make the cut by itself.
    least_score: f64,
    /// No entry that scores under this matters, unless it is followed.
    least_news: f64,
    /// The tally's precision. A tally needs a cut, so without one parts nominate for now.
    precision: Option<u8>,
    ceilings: Ceilings,
    silence: Silence,
    /// The most cells that a group may span.
    cells: usize,

    // The report being made.
    /// Whether there may be anything in it.
    pub is_roused: bool,
    report: Report,
    candidates: Vec<Candidate>,
    /// Groups that changed, in a view where each has many entries.
    touched: Set<Key>,
}

impl Watch {
    pub fn new(
        id: WatchId,
        search: Arc<Search>,
        depth: usize,
        cut: Option<Rank>,
        cells: usize,
    ) -> Self {
        let mut watch = Self {
            id,
            ranking: search.ranking(),
            depth: depth.max(1),
            precision: match search.parts {
                Parts::Tallied { precision } if cut.is_some() => Some(precision.max(2)),
                _ => None,
            },
            search,
            cut: None,
            least_score: f64::NEG_INFINITY,
            least_news: f64::NEG_INFINITY,
            ceilings: Ceilings::default(),
            silence: Silence::default(),
            cells,
            scorer: None,
            is_roused: false,
            report: Report::default(),
            candidates: Vec::new(),
            touched: Set::default(),
        };
        cut.into_iter().for_each(|cut| watch.tighten(cut));
        watch
    }

    pub fn fixed(&self) -> &[(usize, Value)] {
        &self.search.fixed
    }

    pub fn tighten(&mut self, cut: Rank) {
        if makes(&cut, self.cut.as_ref()) {
            self.cut = Some(cut);
            if let Some(ranking) = &self.ranking {
                self.least_score = rank::least_score(ranking, self.cut.as_ref());
            }
            self.least_news = match (self.search.parts, self.precision) {
                (Parts::Streamed, _) => f64::NEG_INFINITY,
                (_, Some(precision)) => {
                    Ceilings::floor(self.least_score, precision, self.cells).min(self.least_score)
                }
                _ => self.least_score,
            };
        }
    }

    /// The scorer, if an entry's score says anything about whether its group matters.
    #[inline]
    fn scorer(&mut self, local: &Local<'_>) -> Option<&Scorer> {
        if !matches!(self.scorer, Some((prepared, _)) if prepared == local.version) {
            let ranking = self.ranking.filter(|_| !local.has_distinct())?;
            self.scorer = Some((local.version, local.reading.scorer(ranking)));
        }
        self.scorer.as_ref().map(|(_, scorer)| scorer)
    }

    /// Whether every change to the cell may matter.
    pub fn wants_everything(&self, local: Local<'_>) -> bool {
        let is_unranked = self.ranking.is_none() || local.has_distinct();
        is_unranked && self.search.fixed.is_empty() && self.search.key_filter.is_empty()
    }

    /// How many items the report has so far, other than those that the depth bounds.
    pub fn told(&self) -> usize {
        self.report.len()
    }

    /// Looks at an entry that may have the fixed keys and may have changed. Returns whether it
    /// needs reminding of a small change to the entry's sides.
    pub fn see(
        &mut self,
        local: &Local<'_>,
        entry: Entry<'_>,
        key: &[Value],
        marks: &Marks<'_>,
        followed: &mut Followed,
    ) -> bool {
        let is_followed = followed.may_have_for(self.id, marks.digest);
        let unranked = (f64::INFINITY, f64::INFINITY);
        let (score, ceiling) = self
            .scorer(local)
            .map_or(unranked, |scorer| entry.score_and_ceiling(scorer));
        let is_fixed = |(index, value): &(usize, Value)| key[*index] == *value;
        if !((is_followed || self.is_news(local, marks, ceiling))
            && self.fixed().iter().all(is_fixed)
            && self.search.admits(key))
        {
            return false;
        }
        if local.has_distinct() {
            self.is_roused = true;
            self.touched.get_or_insert_with(key, |key| Key::from(key));
        } else if is_followed || score == ceiling || self.is_news(local, marks, score) {
            self.is_roused = true;
            let group = Group::new(&[], entry.partial());
            self.judge(*local, Key::from(key), marks, group, followed);
        }
        !self.wants_everything(*local)
    }

    /// Whether the gateway might have to be told of a group that it does not follow, if that scored
    /// this or less.
    fn is_news(&self, local: &Local<'_>, marks: &Marks<'_>, score: f64) -> bool {
        match (self.search.parts, self.precision) {
            _ if score < self.least_news => false,
            _ if score >= self.least_score => true,
            (Parts::Streamed, _) => self.span(local, marks) > 1,
            (_, Some(precision)) if score > self.ceilings.of(marks.id) => {
                let span = self.span(local, marks);
                span > 1 && score > Ceilings::floor(self.least_score, precision, span)
            }
            _ => false,
        }
    }

    fn span(&self, local: &Local<'_>, marks: &Marks<'_>) -> usize {
        match self.search.parts {
            Parts::Absent => 1,
            _ if self.search.sends_only_parts() => usize::MAX,
            _ => local.span(marks.fingerprint),
        }
    }

    fn judge(
        &mut self,
        local: Local<'_>,
        key: Key,
        marks: &Marks<'_>,
        group: Group,
        followed: &mut Followed,
    ) {
        match self.span(&local, marks) {
            1 => self.judge_whole(local, key, &group, followed),
            _ if self.search.parts == Parts::Streamed => self.report.parts.push(&key, group),
            span => {
                let rank = self.search.rank_part(local.view, &key, &group);
                let is_followed = followed.may_have_for(self.id, marks.digest);
                if is_followed {
                    self.report.parts.push(&key, group);
                }
                self.judge_part(key, marks.id, rank, span, is_followed);
            }
        }
    }

    fn judge_whole(&mut self, local: Local<'_>, key: Key, group: &Group, followed: &mut Followed) {
        let outcome = self.search.finish(local.view, &key, group);
        match outcome {
            Ok(None) if !followed.remove_whole(self.id, &key) => {}
            Ok(Some(mut row)) if self.search.is_limited && !followed.has_whole(self.id, &key) => {
                let rank = std::mem::take(&mut row.rank);
                self.put_forward(Candidate {
                    key,
                    rank,
                    row: Some(row),
                });
            }
            _ => {
                if self.search.is_volatile && matches!(outcome, Ok(Some(_))) {
                    followed.add_whole(self.id, &key);
                }
                self.report.rows.push((key, outcome));
            }
        }
    }

    fn judge_part(&mut self, key: Key, id: u32, rank: Rank, span: usize, is_followed: bool) {
        if let Some((precision, score)) = self.precision.zip(self.search.tallied_score(&rank)) {
            let floor = Ceilings::floor(self.least_score, precision, span);
            if score > floor.max(self.ceilings.of(id)) {
                let rise = self.ceilings.raise(id, score, self.least_score, precision);
                self.report.rises.push((key, rise));
            }
        } else if !is_followed {
            self.put_forward(Candidate {
                key,
                rank,
                row: None,
            });
        }
    }

    fn put_forward(&mut self, candidate: Candidate) {
        if !makes(&candidate.rank, self.cut.as_ref()) {
            return;
        }
        // A cut that ended in an unknown place would shut out the very groups that it counted.
        if !self.search.is_limited || candidate.rank.last() == Some(&Place::Best) {
            self.report.nominees.push((candidate.key, candidate.rank));
            return;
        }
        self.candidates.push(candidate);
        if self.candidates.len() / 2 > self.depth {
            self.keep_best_candidates();
        }
    }

    fn keep_best_candidates(&mut self) {
        if self.candidates.len() > self.depth {
            let (_, last, _) = self
                .candidates
                .select_nth_unstable_by(self.depth - 1, |a, b| a.rank.cmp(&b.rank));
            let cut = last.rank.clone();
            self.candidates.truncate(self.depth);
            self.cut_short(cut);
        }
    }

    fn cut_short(&mut self, cut: Rank) {
        self.report.cut = Some(cut.clone());
        self.tighten(cut);
    }

    /// Ends the look at this version, and gives the news if there is any.
    pub fn report(&mut self, local: Local<'_>, followed: &mut Followed) -> Option<Report> {
        self.is_roused = false;
        if !self.touched.is_empty() {
            for (key, (id, group)) in local.groups(std::mem::take(&mut self.touched)) {
                let marks = Marks {
                    id,
                    digest: digest_of(&key),
                    fingerprint: &|index| key[index].fingerprint(),
                };
                self.judge(local, key.clone(), &marks, group, followed);
            }
        }
        self.keep_best_candidates();
        for Candidate { key, rank, row } in self.candidates.drain(..) {
            if let Some(row) = row {
                followed.add_whole(self.id, &key);
                self.report
                    .rows
                    .push((key, Ok(Some(Found { rank, ..row }))));
            } else {
                self.report.nominees.push((key, rank));
            }
        }
        (self.report.len() > 0 || self.report.cut.is_some())
            .then(|| std::mem::take(&mut self.report))
    }
}
