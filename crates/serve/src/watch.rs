//! One search inside one cell: decides, group by group, what the gateway must be told.
//!
//! **Invariant:** after each report the gateway has heard of every whole group and every part
//! that makes this watch's cut, has a ceiling for every tallied part above the floor, and has
//! the current value of every followed group. The cut only ever tightens.

use std::ops::ControlFlow;
use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_join::{Entry, Ranking};
use skewproof_query::Value;

use crate::Set;
use crate::local::Local;
use crate::protocol::{Key, Report};
use crate::rank::{self, Place, Rank, makes};
use crate::search::{Found, Parts, Search};
use crate::tally::Ceilings;

/// With more leaders or followed groups than this, a pass over the changes is cheaper than
/// looking at each of them.
const CROWD: usize = 2048;

/// A group put forward for the cut.
struct Candidate {
    key: Key,
    rank: Rank,
    /// The row, less its rank, if the group is whole.
    row: Option<Found>,
}

pub(crate) struct Watch {
    search: Arc<Search>,
    ranking: Option<Ranking>,
    depth: usize,
    cut: Option<Rank>,
    /// No entry that scores under this can make the cut by itself.
    least_score: f64,
    /// The tally's precision. A tally needs a cut, so without one parts nominate for now.
    precision: Option<u8>,
    ceilings: Ceilings,
    followed: Set<Key>,
    /// The cell's own cache of the entries at or above `least_score`.
    leaders: Option<skewproof_join::Watch>,
    is_crowded: bool,
    /// The version last reported on.
    pub since: Option<u64>,

    // The report being made.
    report: Report,
    candidates: Vec<Candidate>,
    /// Groups that changed, in a view where each has many entries.
    touched: Set<Key>,
    key: Vec<Value>,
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
            leaders: None,
            is_crowded: false,
            since: None,
            report: Report::default(),
            candidates: Vec::new(),
            touched: Set::default(),
            key: Vec::new(),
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
                let least_score = rank::least_score(ranking, self.cut.as_ref());
                self.is_crowded &= least_score == self.least_score;
                self.least_score = least_score;
            }
        }
    }

    /// Looks at the cell by the cheapest way that this watch has by itself.
    pub fn look(&mut self, local: Local<'_>) {
        let search = self.search.clone();
        let by_score = self
            .ranking
            .filter(|_| search.is_limited && !local.has_distinct());
        if let (Some(ranking), None) = (by_score, self.since) {
            self.guess_cut(local, &ranking);
        }
        // Leaders show neither streamed parts nor tallied ones, whose scores may be low.
        let leaders_suffice = self.precision.is_none() && search.parts != Parts::Streamed;
        let is_sparse = self.cut.is_some() && !self.is_crowded && self.followed.len() <= CROWD;
        match by_score {
            Some(ranking) if leaders_suffice && is_sparse => self.look_at_leaders(local, ranking),
            _ => local.visit(self.since, &search.fixed, |entry| self.visit(local, entry)),
        }
    }

    /// Any cut is safe if the gateway is told. This one saves ranking most of the cell exactly.
    fn guess_cut(&mut self, local: Local<'_>, ranking: &Ranking) {
        if self.cut.is_some() || self.search.is_volatile || !self.search.key_filter.is_empty() {
            return;
        }
        let (mut seen, mut last) = (0, None);
        local.reading.top(
            ranking,
            self.depth.saturating_add(1),
            &self.search.fixed,
            |entry| {
                seen += 1;
                let score = entry.score(ranking);
                if last.as_ref().is_none_or(|&(least, _, _)| score < least) {
                    last = Some((score, entry.key(), entry.partial()));
                }
                ControlFlow::Continue(())
            },
        );
        if let Some((_, key, partial)) = last.filter(|_| seen > self.depth) {
            let mut cut = self
                .search
                .rank_part(local.view, &key, &Group::new(&[], partial));
            cut.truncate(1);
            cut.push(Place::Worst);
            self.cut_short(cut);
        }
    }

    fn look_at_leaders(&mut self, local: Local<'_>, ranking: Ranking) {
        let since = self.since;
        let is_news = |entry: &Entry<'_>| since.is_none_or(|since| entry.changed_since(since));
        let mut fixed = Vec::new();
        for key in &self.followed {
            fixed.clear();
            fixed.extend(key.iter().cloned().enumerate());
            local.visit(since, &fixed, |_| {
                self.touched.insert(key.clone());
            });
        }
        let new = || skewproof_join::Watch::new(ranking, self.search.fixed.clone());
        let mut leaders = self.leaders.take().unwrap_or_else(new);
        let mut seen = 0;
        local
            .reading
            .above(&mut leaders, self.least_score, |entry| {
                seen += 1;
                if is_news(&entry) {
                    local.read_key(entry, &mut self.key);
                    if !self.touched.contains(&self.key[..]) {
                        self.visit(local, entry);
                    }
                }
                ControlFlow::Continue(())
            });
        self.leaders = Some(leaders);
        self.is_crowded = seen > CROWD;
    }

    /// Looks at an entry that has the fixed keys and may have changed.
    pub fn visit(&mut self, local: Local<'_>, entry: Entry<'_>) {
        let mut key = std::mem::take(&mut self.key);
        local.read_key(entry, &mut key);
        if local.has_distinct() {
            if !self.touched.contains(&key[..]) && self.search.admits(&key) {
                self.touched.insert(Key::from(&key[..]));
            }
        } else if !self.is_dull(local, entry, &key) && self.search.admits(&key) {
            self.judge(local, Key::from(&key[..]), Group::new(&[], entry.partial()));
        }
        self.key = key;
    }

    /// Whether the entry's score alone shows that there is nothing to report.
    fn is_dull(&mut self, local: Local<'_>, entry: Entry<'_>, key: &[Value]) -> bool {
        let Some(score) = self.ranking.map(|ranking| entry.score(&ranking)) else {
            return false;
        };
        if self.followed.contains(key) {
            return false;
        }
        let is_low = score < self.least_score;
        match (self.search.parts, self.precision) {
            (Parts::Streamed, _) => is_low && self.span(local, key) == 1,
            (_, Some(precision)) if score > 0.0 => match self.span(local, key) {
                1 => is_low,
                span => {
                    let floor = Ceilings::floor(self.least_score, precision, span);
                    score < f64::MAX && self.ceilings.covers(key, score, floor)
                }
            },
            _ => is_low,
        }
    }

    fn span(&mut self, local: Local<'_>, key: &[Value]) -> usize {
        match self.search.parts {
            Parts::Absent => 1,
            // A total's row exists even where no cell has any of it, so the gateway makes it.
            _ if key.is_empty() => usize::MAX,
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
        self.since = Some(local.reading.version());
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
