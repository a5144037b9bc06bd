//! One search inside one cell. It decides, group by group, what the gateway must be told.
//!
//! # Invariant
//!
//! After each report, unless the watch is still waiting for a scan or has put off groups, the gateway has:
//!
//! - been told of every whole group that is within this watch's threshold;
//! - been told of every part that is within the threshold or, for a tally, has a ceiling for every
//!   part above the floor;
//! - the current value of every followed group, which is empty if the group has vanished;
//! - a formula that gives the current value of every mirrored part.
//!
//! A new watch establishes this by looking at every entry, and keeps it by looking at every change
//! that could matter (see `ranking::pass`). An entry that was passed over need not be looked at
//! again until it changes, or until the threshold is loosened. If a report would have more
//! candidates than the gateway asked for, the watch keeps the best, tightens its own threshold to
//! the last of them, and says so in the report.

mod formulas;
mod judge;
pub(crate) mod listing;
mod prefilter;
mod putting_off;

use std::sync::Arc;

use skewproof_aggregate::Group;
use skewproof_join::{Bounds, Entry, HeavyKey};
use skewproof_query::{OnError, Value};

use self::formulas::Bases;
use self::judge::Candidate;
use crate::cell::answer_room::{part_text_bytes, place, text_bytes};
use crate::cell::followed::Followed;
use crate::cell::gathering::Gathering;
use crate::cell::local::{GroupHandle, Local};
use crate::cell::share::{NO_ID, Room, Share};
use crate::protocol::key_hash::hash_key;
use crate::protocol::key_set::KeySet;
use crate::protocol::search::{Found, Parts, Search};
use crate::protocol::{WatchId, WatchReport};
use crate::ranking::rank::{self, Rank, is_within};
use crate::ranking::tally::Ceilings;
use crate::ranking::{Ranking, Reminders, Scorer, Scores, Want};
use crate::{Key, Map, Set};

/// A tally of no greater depth follows what the view's crowds make it follow, which its reader cannot help.
const SHALLOW_DEPTH: usize = 512;

#[derive(Default)]
pub(crate) struct Watch {
    pub id: WatchId,
    search: Arc<Search>,
    pub ranking: Option<Ranking>,
    /// The ranking as prepared for one version.
    scorer: Option<(u64, Scorer)>,
    depth: usize,
    threshold: Option<Rank>,
    /// No entry that scores under this can be within the threshold by itself.
    least_score: f64,
    /// No entry that scores under this matters, unless it is followed.
    least_news: f64,
    /// A tally needs a threshold, so until there is one, parts nominate their groups instead.
    ceilings: Option<Ceilings>,
    bases: Option<Box<Bases>>,
    /// The most cells that a group may span.
    cells: usize,
    /// Whether the invariant holds, as it does once it has been shown every entry.
    is_complete: bool,
    /// Whether the gateway is to know that it does not.
    is_scanning: bool,
    /// Whether some entries have yet to be judged by a finer precision.
    is_refining: bool,
    /// Its shares of large groups, as they were at the last request's version.
    kept: Map<Key, Share>,
    pub kept_bytes: usize,
    /// The groups that it has yet to report on, for want of room.
    put_off: Set<Key>,
    /// How many of those may be gathered at once, if more have proved too many.
    most_gathered: Option<usize>,
    /// Whether it has ever reported a wide item.
    is_wide: bool,

    // The report being made.
    /// Whether there may be anything in it.
    pub is_dirty: bool,
    report: WatchReport,
    /// What its wide rows and parts count as, beyond one item each.
    extra_items: usize,
    candidates: Vec<Candidate>,
    /// Groups to look up when the pass is over: those that may have vanished, and those that
    /// changed in a view where each has many entries.
    touched: Set<Key>,
    /// The ids of the entries that have changed in kept shares.
    changed: Vec<u32>,
}

impl Watch {
    pub fn new(
        id: WatchId,
        search: Arc<Search>,
        depth: usize,
        threshold: Option<Rank>,
        cells: usize,
    ) -> Self {
        let mut watch = Self {
            id,
            ranking: search.ranking(),
            depth: depth.max(1),
            ceilings: match search.parts {
                Parts::Tallied { precision } if threshold.is_some() => {
                    Some(Ceilings::new(precision))
                }
                _ => None,
            },
            search,
            least_score: f64::NEG_INFINITY,
            least_news: f64::NEG_INFINITY,
            cells,
            ..Self::default()
        };
        if let Some(threshold) = threshold {
            watch.tighten(threshold);
        }
        watch
    }

    pub fn keys(&self) -> &KeySet {
        &self.search.keys
    }

    /// The bits of some aggregates, if a change that leaves those the same is no news. Otherwise zero.
    pub fn compared(&self) -> u64 {
        let search = &self.search;
        match search.parts == Parts::Absent && search.on_error == OnError::Fail {
            true => search.extremes_read,
            false => 0,
        }
    }

    /// About how many rows a scan has it keep for its report, of those that no page bounds.
    pub fn most_kept(&self, local: Local<'_>) -> usize {
        self.depth.min(local.reading.id_count() as usize) * usize::from(self.search.is_limited)
    }

    /// Whether it may be ended for the memory of the groups that it follows.
    pub fn may_be_ended(&self) -> bool {
        !(self.ceilings.is_some() && self.search.is_limited && self.depth <= SHALLOW_DEPTH)
    }

    pub fn is_cheap(&self) -> bool {
        self.search.is_cheap
    }

    /// Notes that it has begun to wait for a scan, or that the scan has ended. The gateway hears of
    /// neither if both happen within one request, or if the scan only refines a tally.
    pub fn note_scanning(&mut self, is_scanning: bool, dirty: &mut Vec<WatchId>) {
        self.is_complete |= !is_scanning;
        let is_refined = !is_scanning && std::mem::take(&mut self.is_refining);
        let is_news = self.tell_of_scanning();
        self.report.is_refined |= is_refined;
        if (is_news || is_refined) && !std::mem::replace(&mut self.is_dirty, true) {
            dirty.push(self.id);
        }
    }

    /// Has the report say whether the invariant holds, if that is news. Returns whether it is.
    fn tell_of_scanning(&mut self) -> bool {
        let is_scanning = !self.is_complete || self.is_behind();
        let is_news = std::mem::replace(&mut self.is_scanning, is_scanning) != is_scanning;
        if is_news {
            self.report.is_scanning = self.report.is_scanning.xor(Some(is_scanning));
        }
        is_news
    }

    pub fn tighten(&mut self, threshold: Rank) {
        if is_within(&threshold, self.threshold.as_ref()) {
            self.threshold = Some(threshold);
            if let Some(ranking) = &self.ranking {
                self.least_score = rank::least_score(ranking, self.threshold.as_ref());
            }
            self.least_news = match (self.search.parts, &self.ceilings) {
                (Parts::Streamed, _) => f64::NEG_INFINITY,
                (_, Some(ceilings)) => ceilings
                    .floor(self.least_score, self.cells)
                    .min(self.least_score),
                _ => self.least_score,
            };
        }
    }

    /// It must then be shown every entry again.
    pub fn loosen(&mut self, threshold: Rank, depth: usize) {
        (self.threshold, self.depth, self.is_complete) = (None, depth.max(1), false);
        self.tighten(threshold);
        self.forget_verdicts();
    }

    /// Returns whether it must be shown every entry again, because this precision is finer.
    pub fn set_precision(&mut self, precision: u8) -> bool {
        let is_finer = (self.ceilings.as_mut()).is_some_and(|it| it.set_precision(precision));
        if let Some(threshold) = self.threshold.clone() {
            self.tighten(threshold);
        }
        if is_finer {
            self.is_refining = true;
            self.forget_verdicts();
        }
        is_finer
    }

    fn forget_verdicts(&mut self) {
        self.ceilings
            .iter_mut()
            .for_each(Ceilings::forget_skip_bounds);
        self.bases.iter_mut().for_each(|it| it.forget_sharing());
    }

    /// The scorer, if an entry's score says anything about whether its group matters.
    #[inline]
    fn scorer(&mut self, local: &Local<'_>) -> Option<&Scorer> {
        if !matches!(self.scorer, Some((prepared, _)) if prepared == local.version) {
            let ranking = self.ranking.filter(|_| !local.has_distinct())?;
            self.scorer = Some((local.version, Scorer::new(local.reading, ranking)));
        }
        self.scorer.as_ref().map(|(_, scorer)| scorer)
    }

    /// Whether every change to the cell may matter.
    pub fn wants_everything(&self, local: Local<'_>) -> bool {
        let is_unranked = self.ranking.is_none() || local.has_distinct();
        is_unranked && self.keys().has_every_group() && self.search.key_filter.is_empty()
    }

    /// How many items the report has so far, other than those that the depth bounds. A wide one counts
    /// as several, so that a page of them ends sooner.
    pub fn reported(&self) -> usize {
        self.report.len() + self.extra_items
    }

    /// Looks at an entry that may have changed, and that may or may not match the fixed keys.
    /// It comes with the bits of the aggregates that have not.
    /// Returns the changes, however small, after which it must be shown the entry again.
    pub fn observe(
        &mut self,
        local: &Local<'_>,
        (entry, same): (Entry<'_>, u64),
        key: &[Value],
        handle: &GroupHandle<'_>,
        followed: &mut Followed,
    ) -> Reminders {
        let is_followed = followed.may_have_for(self.id, handle.hash);
        let scorer = self.scorer(local);
        let scores = scorer.map_or(Scores::UNBOUNDED, |scorer| scorer.scores(entry));
        let seen = (entry, same, scores, is_followed);
        if self.ceilings.is_none() || !followed.may_mirror(self.id, handle.hash) {
            return self.observe_scored(local, seen, key, handle, followed);
        }
        let reminders = self.write_formula(local, entry, key);
        match is_followed || scores.ceiling == f64::INFINITY {
            true => reminders.and(self.observe_scored(local, seen, key, handle, followed)),
            false => reminders,
        }
    }

    fn write_formula(&mut self, local: &Local<'_>, entry: Entry<'_>, key: &[Value]) -> Reminders {
        let (Some(ranking), Some(ceilings)) = (self.ranking, &mut self.ceilings) else {
            return Reminders::NONE;
        };
        self.is_dirty = true;
        ceilings.make_room(local.reading.ids());
        let is_new = ceilings.suspend(entry.id(), &mut self.report.ceilings);
        let (bases, out) = (
            self.bases.get_or_insert_default(),
            &mut self.report.formulas,
        );
        bases.write((local.reading, ranking), (entry, is_new), key, out)
    }

    /// Reports what has become of its formulas' bases since the last request.
    pub fn update_bases(&mut self, local: Local<'_>, dirty: &mut Vec<WatchId>) {
        if let Some((bases, ranking)) = self.bases.as_mut().zip(self.ranking) {
            bases.update(local.reading, ranking, &mut self.report.formulas);
            if self.report.formulas.len() > 0 && !std::mem::replace(&mut self.is_dirty, true) {
                dirty.push(self.id);
            }
        }
    }

    /// Has it look at an id again, whose group has begun or ceased to be mirrored.
    pub fn forget_skip_bound(&mut self, id: u32) {
        self.ceilings
            .iter_mut()
            .for_each(|it| it.forget_skip_bound(id));
    }

    fn observe_scored(
        &mut self,
        local: &Local<'_>,
        (entry, same, scores, is_followed): (Entry<'_>, u64, Scores, bool),
        key: &[Value],
        handle: &GroupHandle<'_>,
        followed: &mut Followed,
    ) -> Reminders {
        let (score, drifted, ceiling) = (scores.now, scores.drifted, scores.ceiling);
        let is_outranked =
            || self.is_outranked(local, handle, entry.row(0), |index| key[index].clone());
        let margin = followed.margin(self.id, handle.hash);
        let is_minded = is_followed || margin.is_some();
        if !((is_minded || (self.is_news(local, handle, ceiling) && !is_outranked()))
            && self.concerns(key))
        {
            return Reminders::NONE;
        }
        if !is_followed
            && let Some(reminders) = self.judge_by_score(local, key, handle, scores, margin)
        {
            return reminders;
        }
        // A whole group is news only once it is within the threshold.
        let least = self.least_score;
        if !is_minded
            && score < least
            && self.span(local, handle) == 1
            && let Some(scorer) = self.scorer(local)
        {
            return scorer.reminders(scores, least);
        }
        let is_close = drifted == ceiling || self.is_news(local, handle, drifted);
        if local.has_distinct() {
            self.touch(key, entry.id());
        } else if (self.compared() == 0 || self.compared() & !same != 0)
            && (is_minded || score == ceiling || self.is_news(local, handle, score))
        {
            self.is_dirty = true;
            let group = Group::new(&[], entry.partial());
            if self.has_no_room_for(local, key) {
                self.put_off(key);
            } else if self.judge(*local, key, handle, &group, followed) {
                self.weigh(local, text_bytes(key) + part_text_bytes(&group));
                self.report.parts.push(key, group);
            }
        }
        if self.wants_everything(*local) {
            return Reminders::NONE;
        }
        match is_minded || is_close {
            true => Reminders::ALL,
            false => Reminders::SIDES,
        }
    }

    /// Notes that the entry with this id and these group keys is gone.
    pub fn observe_vanished(
        &mut self,
        local: &Local<'_>,
        id: u32,
        key: &[Value],
        is_followed: bool,
    ) {
        let may_be_held =
            is_followed || !self.follows_rows() || self.search.parts == Parts::Streamed;
        if (may_be_held || local.has_distinct()) && self.concerns(key) {
            self.forget_id(id);
            self.touch(key, id);
        }
    }

    /// Leaves a group, whose entry with this id may have changed, until the report is made.
    fn touch(&mut self, key: &[Value], id: u32) {
        self.is_dirty = true;
        self.touched.get_or_insert_with(key, |key| Key::from(key));
        if self.kept.contains_key(key) {
            self.changed.push(id);
        }
    }

    /// Drops what it has noted under an id. The gateway hears of that with the next report, since a
    /// ceiling that is left only loosens a bound.
    pub fn forget_id(&mut self, id: u32) {
        if let Some(ceilings) = &mut self.ceilings {
            ceilings.withdraw(id, &mut self.report.ceilings);
        }
    }

    /// The same for ids whose groups may no longer span cells. No ceiling of those may be left.
    pub fn forget_ids_at_once(&mut self, ids: impl Iterator<Item = u32>, dirty: &mut Vec<WatchId>) {
        if self.ceilings.is_some() {
            ids.for_each(|id| self.forget_id(id));
            dirty.extend((!self.is_dirty).then_some(self.id));
            self.is_dirty = true;
        }
    }

    fn concerns(&self, key: &[Value]) -> bool {
        self.keys().contains(key) && self.search.admits(key)
    }

    /// Whether it remembers which whole rows it has sent. If not, it has sent them all.
    fn follows_rows(&self) -> bool {
        self.search.is_limited || self.search.is_volatile
    }

    /// Whether an entry under a heavy key could be news if it had this score.
    pub fn may_want(&self, key: HeavyKey<'_>, ranking: Ranking, score: f64) -> bool {
        let may_match = |(index, value): (usize, &Value)| {
            key.key_value(index).is_none_or(|held| held == *value)
        };
        self.ranking == Some(ranking)
            && score >= self.least_news
            && self.keys().slices().any(|mut fixed| fixed.all(may_match))
    }

    /// The least score that could be news, if it has this ranking.
    pub fn least_wanted(&self, ranking: Ranking) -> Option<f64> {
        (self.ranking == Some(ranking)).then_some(self.least_news)
    }

    /// The entries that could be news if they appeared, other than those that are followed.
    pub fn wants_of_new(&self, local: Local<'_>) -> impl Iterator<Item = Want> + use<'_> {
        let ranking = self.ranking.filter(|_| !local.has_distinct());
        self.keys().slices().map(move |fixed| Want {
            fixed: fixed.map(|(key, value)| (key, value.clone())).collect(),
            least: ranking.map(|it| (it, self.least_news)),
        })
    }

    /// Whether an entry in a frozen block could be news.
    pub fn may_want_block(&mut self, local: &Local<'_>, bounds: Bounds<'_>) -> bool {
        let score = (self.scorer(local)).map_or(f64::INFINITY, |it| it.block_bound(bounds, 0, 1.0));
        score >= self.least_news && local.may_have(bounds, self.keys())
    }

    /// Whether a group that the gateway does not follow might have to be reported, given that its
    /// score is at most `score`.
    fn is_news(&self, local: &Local<'_>, handle: &GroupHandle<'_>, score: f64) -> bool {
        match (self.search.parts, &self.ceilings) {
            _ if score < self.least_news => false,
            _ if score >= self.least_score => true,
            (Parts::Streamed, _) => self.span(local, handle) > 1,
            (_, Some(ceilings)) if score > ceilings.of(handle.id) => {
                let span = self.span(local, handle);
                span > 1 && score > ceilings.floor(self.least_score, span)
            }
            _ => false,
        }
    }

    fn span(&self, local: &Local<'_>, handle: &GroupHandle<'_>) -> usize {
        match self.search.parts {
            Parts::Absent => 1,
            _ if self.search.sends_only_parts() => usize::MAX,
            _ => local.span(handle.fingerprint),
        }
    }

    /// Some groups that must be gathered and [judged](Self::judge_gathered). It reports once there are none.
    /// A one-off read wants only those with a [place] `below` that of its last page.
    pub fn take_touched(&mut self, local: Local<'_>, below: Option<u32>) -> Set<Key> {
        if let Some(below) = below {
            self.touched.retain(|key| place(local.view, key) < below);
        }
        if self.touched.is_empty() {
            self.take_up(local);
        } else if self.is_behind() {
            (self.touched.iter()).for_each(|key| _ = self.put_off.remove(key));
        }
        std::mem::take(&mut self.touched)
    }

    /// Starts to gather some groups, which must include all that have been touched. It gives up
    /// the shares that it has kept of them.
    pub fn gather(
        &mut self,
        local: Local<'_>,
        keys: Set<Key>,
        is_standing: bool,
        room: &mut Room,
    ) -> Gathering {
        let kept = Map::from_iter(keys.iter().filter_map(|key| self.kept.remove_entry(key)));
        let bytes = kept.values().map(Share::bytes).sum();
        self.kept_bytes -= bytes;
        room.give_back(bytes);
        let fresh = keys.into_iter().filter(|key| !kept.contains_key(key));
        Gathering::new(local, fresh, is_standing && local.has_distinct())
            .of_whole_groups(self.search.parts == Parts::Absent)
            .with_kept(kept, std::mem::take(&mut self.changed))
    }

    pub fn keep(&mut self, key: Key, share: Share) {
        self.kept_bytes += share.bytes();
        self.kept.insert(key, share);
    }

    pub fn judge_gathered(
        &mut self,
        local: Local<'_>,
        key: Key,
        mut share: Share,
        room: &mut Room,
        followed: &mut Followed,
    ) {
        if self.has_no_room_for(&local, &key) {
            return self.put_off_gathered(key, share, room);
        }
        let handle = GroupHandle {
            id: share.id,
            hash: hash_key(&key, &local.view.seed),
            fingerprint: &|index| key[index].fingerprint(&local.view.seed),
        };
        if share.id == NO_ID && self.ceilings.is_some() && followed.may_mirror(self.id, handle.hash)
        {
            self.report.formulas.push(&key, &[]);
        }
        let is_wanted = self.judge(local, &key, &handle, &share.group, followed);
        if room.admit(&share) {
            match is_wanted {
                true => {
                    let bytes = share.send(&key, &mut self.report.parts);
                    self.weigh(&local, text_bytes(&key) + bytes);
                }
                false => share.forget_sending(),
            }
            self.keep(key, share);
        } else if is_wanted {
            self.weigh(&local, text_bytes(&key) + part_text_bytes(&share.group));
            self.report.parts.push(&key, share.group);
        }
    }

    /// Finishes this request's work, and returns the report unless it is empty.
    pub fn report(&mut self, local: Local<'_>, followed: &mut Followed) -> Option<WatchReport> {
        debug_assert!(self.touched.is_empty(), "some groups have not been judged");
        (self.is_dirty, self.extra_items) = (false, 0);
        if local.answer.is_standing {
            self.tell_of_scanning();
        }
        self.keep_best_candidates();
        for Candidate { key, rank, row } in self.candidates.drain(..) {
            if let Some(row) = row {
                followed.add_whole(self.id, &key, &local.view.seed);
                self.report
                    .rows
                    .push((key, Ok(Some(Found { rank, ..row }))));
            } else {
                self.report.nominees.push((key, rank));
            }
        }
        (self.report.len() > 0
            || self.report.threshold.is_some()
            || self.report.is_scanning.is_some()
            || self.report.is_refined)
            .then(|| std::mem::take(&mut self.report))
    }
}
