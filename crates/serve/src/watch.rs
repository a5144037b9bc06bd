//! One search inside one cell: decides, group by group, what the gateway must be told.
//!
//! **Invariant:** after each report the gateway has heard of every whole group and every part
//! that makes this watch's cut, has a ceiling for every tallied part above the floor, and has
//! the current value of every followed group. The cut only ever tightens.

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_join::{Entry, Outline, Ranking, Scorer};
use skewproof_query::Value;

use crate::Set;
use crate::local::Local;
use crate::protocol::{Key, Report};
use crate::rank::{self, Place, Rank, makes};
use crate::search::{Found, Parts, Search};
use crate::tally::Ceilings;

/// A group put forward for the cut.
struct Candidate {
    key: Key,
    rank: Rank,
    /// The row, less its rank, if the group is whole.
    row: Option<Found>,
}

pub(crate) struct Watch {
    search: Arc<Search>,
    pub ranking: Option<Ranking>,
    /// The ranking as prepared for one version.
    scorer: Option<(u64, Scorer)>,
    depth: usize,
    cut: Option<Rank>,
    /// No entry that scores under this can make the cut by itself.
    least_score: f64,
    /// The tally's precision. A tally needs a cut, so without one parts nominate for now.
    precision: Option<u8>,
    ceilings: Ceilings,
    followed: Set<Key>,

    // The report being made.
    /// Whether there may be anything in it.
    pub is_roused: bool,
    report: Report,
    candidates: Vec<Candidate>,
    /// Groups that changed, in a view where each has many entries.
    touched: Set<Key>,
    known: Vec<(usize, u64)>,
}

impl Watch {
    pub fn new(search: Arc<Search>, depth: usize, cut: Option<Rank>) -> Self {
        let mut watch = Self {
            ranking: search.ranking(),
            depth: depth.max(1),
            precision: match search.parts {
                Parts::Tallied { precision } if cut.is_some() => Some(precision.max(2)),
                _ => None,
            },
            search,
            cut: None,
            least_score: f64::NEG_INFINITY,
            ceilings: Ceilings::default(),
            followed: Set::default(),
            scorer: None,
            is_roused: false,
            report: Report::default(),
            candidates: Vec::new(),
            touched: Set::default(),
            known: Vec::new(),
        };
        cut.into_iter().for_each(|cut| watch.tighten(cut));
        watch
    }

    pub fn fixed(&self) -> &[(usize, Value)] {
        &self.search.fixed
    }

    pub fn follow(&mut self, key: Key) {
        self.followed.insert(key);
    }

    pub fn unfollow(&mut self, key: &Key) {
        self.followed.remove(key);
    }

    pub fn tighten(&mut self, cut: Rank) {
        if makes(&cut, self.cut.as_ref()) {
            self.cut = Some(cut);
            if let Some(ranking) = &self.ranking {
                self.least_score = rank::least_score(ranking, self.cut.as_ref());
            }
        }
    }

    /// The scorer, if an entry's score says anything about whether its group matters.
    fn scorer(&mut self, local: Local<'_>) -> Option<Scorer> {
        let version = local.reading.version();
        if self.scorer.is_none_or(|(prepared, _)| prepared != version) {
            let ranking = self.ranking.filter(|_| !local.has_distinct())?;
            self.scorer = Some((version, local.reading.scorer(ranking)));
        }
        self.scorer.map(|(_, scorer)| scorer)
    }

    /// Whether every change to the cell may matter.
    pub fn wants_everything(&self, local: Local<'_>) -> bool {
        let is_unranked = self.ranking.is_none() || local.has_distinct();
        is_unranked && self.search.fixed.is_empty() && self.search.key_filter.is_empty()
    }

    /// Whether a row that has the fixed keys could matter, whatever its sides turn out to be.
    pub fn wants(&mut self, local: Local<'_>, outline: Outline<'_>, key: &[Value]) -> bool {
        let best = self
            .scorer(local)
            .map_or(f64::INFINITY, |scorer| outline.best_score(&scorer));
        self.matters(local, key, best) && self.search.admits(key)
    }

    /// Looks at an entry that has the fixed keys and may have changed. Returns whether it needs
    /// reminding of a small change to the entry's sides.
    pub fn see(&mut self, local: Local<'_>, entry: Entry<'_>, key: &[Value]) -> bool {
        let unranked = (f64::INFINITY, f64::INFINITY);
        let (score, ceiling) = self
            .scorer(local)
            .map_or(unranked, |scorer| entry.score_and_ceiling(&scorer));
        if !(self.matters(local, key, ceiling) && self.search.admits(key)) {
            return false;
        }
        if local.has_distinct() {
            self.is_roused = true;
            self.touched.get_or_insert_with(key, |key| Key::from(key));
        } else if score == ceiling || self.matters(local, key, score) {
            self.is_roused = true;
            self.judge(local, Key::from(key), Group::new(&[], entry.partial()));
        }
        !self.wants_everything(local)
    }

    /// Whether the gateway might have to be told of this group, if it scored this or less.
    #[inline]
    fn matters(&mut self, local: Local<'_>, key: &[Value], score: f64) -> bool {
        let is_high = score >= self.least_score;
        let is_news = match (self.search.parts, self.precision) {
            (Parts::Streamed, _) => is_high || self.span(local, key) > 1,
            (_, Some(precision)) if score > 0.0 && !is_high => {
                let span = self.span(local, key);
                let floor = Ceilings::floor(self.least_score, precision, span);
                span > 1 && !self.ceilings.covers(key, score, floor)
            }
            _ => is_high,
        };
        is_news || self.followed.contains(key)
    }

    fn span(&mut self, local: Local<'_>, key: &[Value]) -> usize {
        match self.search.parts {
            Parts::Absent => 1,
            _ if self.search.sends_only_parts() => usize::MAX,
            _ => local.span(key, &mut self.known),
        }
    }

    fn judge(&mut self, local: Local<'_>, key: Key, group: Group) {
        match self.span(local, &key) {
            1 => self.judge_whole(local, key, &group),
            _ if self.search.parts == Parts::Streamed => self.report.parts.push((key, group)),
            span => self.judge_part(local, key, group, span),
        }
    }

    fn judge_whole(&mut self, local: Local<'_>, key: Key, group: &Group) {
        let outcome = self.search.finish(local.view, &key, group);
        match outcome {
            Ok(None) if !self.followed.remove(&key) => {}
            Ok(Some(mut row)) if self.search.is_limited && !self.followed.contains(&key) => {
                let rank = std::mem::take(&mut row.rank);
                self.put_forward(Candidate {
                    key,
                    rank,
                    row: Some(row),
                });
            }
            _ => {
                if self.search.is_volatile && matches!(outcome, Ok(Some(_))) {
                    self.followed.insert(key.clone());
                }
                self.report.rows.push((key, outcome));
            }
        }
    }

    fn judge_part(&mut self, local: Local<'_>, key: Key, part: Group, span: usize) {
        let rank = self.search.rank_part(local.view, &key, &part);
        let is_followed = self.followed.contains(&key);
        if is_followed {
            self.report.parts.push((key.clone(), part));
        }
        if let Some((precision, score)) = self.precision.zip(self.search.tallied_score(&rank)) {
            let floor = Ceilings::floor(self.least_score, precision, span);
            if !self.ceilings.covers(&key, score, floor) {
                let rise = self.ceilings.raise(key.clone(), score, precision);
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
    pub fn report(&mut self, local: Local<'_>) -> Option<Report> {
        self.is_roused = false;
        if !self.touched.is_empty() {
            for (key, group) in local.groups(std::mem::take(&mut self.touched)) {
                self.judge(local, key, group);
            }
        }
        self.keep_best_candidates();
        for Candidate { key, rank, row } in self.candidates.drain(..) {
            if let Some(row) = row {
                self.followed.insert(key.clone());
                self.report
                    .rows
                    .push((key, Ok(Some(Found { rank, ..row }))));
            } else {
                self.report.nominees.push((key, rank));
            }
        }
        (!self.report.is_empty()).then(|| std::mem::take(&mut self.report))
    }
}
