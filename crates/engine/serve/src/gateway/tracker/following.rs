//! Decides which groups a tracker follows. It completes nominees and suspects, evicts the groups
//! that have fallen outside the threshold, and changes how parts are reported when following would
//! cost too much.

use std::sync::Arc;

use skewproof_query::SqlError;

use super::Tracker;
use crate::Key;
use crate::gateway::held::{GroupLocation, HeldGroup};
use crate::gateway::links::Links;
use crate::protocol::WatchCommand;
use crate::protocol::search::{Parts, cells_meeting};
use crate::ranking::rank::{self, Rank, is_within};
use crate::ranking::tally::{Bar, COARSEST, FINEST};

/// If there are more suspects than this, plus a few for each row wanted, the tally's precision is
/// raised.
const SPARE_SUSPECTS: usize = 512;

/// So many groups with margins count as one suspect.
const MARGINS_PER_SUSPECT: usize = 16;

/// Suspects beyond so many are mirrored at once, where that can be done. Their leaders then take a round more.
const MOST_NEWCOMERS: usize = 2048;

/// The factor by which precision is raised.
const PRECISION_STEP: u8 = 4;

/// This many groups may always be followed, plus a few for each row wanted.
const SPARE_FOLLOWED: usize = 8192;

/// A search that does not evict at every step waits until it follows this many groups more than
/// twice those that it last kept.
const SPARE_BEFORE_EVICTION: usize = 16;

/// Streaming one part costs at least as much as telling one cell to follow this many groups.
const FOLLOWS_PER_PART: usize = 4;

impl Tracker {
    pub(super) fn bar(&self) -> Bar {
        self.bar_at(self.threshold.as_ref())
    }

    pub(super) fn bar_at(&self, threshold: Option<&Rank>) -> Bar {
        match (self.precision(), self.search.ranking()) {
            (Some(precision), Some(ranking)) => {
                Bar::new(rank::least_score(&ranking, threshold), precision)
            }
            _ => Bar::UNREACHABLE,
        }
    }

    /// Whether its expressions may be slow, it has had to turn to the costliest ways of reporting
    /// parts, or it is a top-N whose tally is still being scanned for. Such a scan brings many ceilings
    /// in each round, and is best moved before much of it has been done.
    pub fn has_costly_search(&self) -> bool {
        let is_opening = self.search.is_limited && !self.has_settled && !self.scanning.is_empty();
        let has_costly_parts = match self.search.parts {
            Parts::Tallied { precision } => precision >= FINEST || is_opening,
            Parts::Streamed => self.compiled.parts != Parts::Streamed,
            Parts::Absent | Parts::Nominated => false,
        };
        has_costly_parts || !self.search.is_cheap
    }

    /// How many groups it follows in every cell that they may span.
    pub fn followed(&self) -> usize {
        self.followed
    }

    /// Drops the nominees and suspects that need no completing. If too many remain, returns another
    /// way to report parts. A top-N does not count them until it has completed some once, because
    /// that often tightens the threshold enough to clear the rest.
    pub(super) fn cheaper_parts(&mut self, version: u64, links: &Links) -> Option<Parts> {
        let (held, threshold) = (&self.held, self.threshold.as_ref());
        self.nominees
            .retain(|key, rank| is_within(rank, threshold) && !held.contains(key));
        let pending = self.nominees.len() + self.review_suspects();
        if self.change.is_some() {
            return (pending > self.most_followed(links)).then_some(Parts::Streamed);
        }
        let room = self.mirror_room(links);
        if self
            .retry_at
            .take_if(|retry_at| *retry_at <= version)
            .is_some()
        {
            self.retry_versions = self.retry_versions.saturating_mul(4);
            let parts = self.parts_to_retry(room);
            if parts != Some(self.compiled.parts) {
                self.retry_at = Some(version.saturating_add(self.retry_versions));
            }
            if parts.is_some() {
                return parts;
            }
        }
        let load = match (self.search.is_limited, self.completions) {
            (false, _) => self.followed + pending,
            (true, 0) => self.followed,
            (true, _) => pending,
        };
        let excess = load.saturating_sub(self.depth.saturating_mul(4));
        let parts = match self.search.parts {
            Parts::Tallied { precision }
                if precision < FINEST
                    && (excess + self.mirror.len()).saturating_sub(room)
                        + self.tally.margins.len() / MARGINS_PER_SUSPECT
                        > SPARE_SUSPECTS
                    && !self.is_seeding =>
            {
                Parts::Tallied {
                    precision: precision * PRECISION_STEP,
                }
            }
            _ if excess > self.most_followed(links) => Parts::Streamed,
            _ => return None,
        };
        self.retry_at = Some(version.saturating_add(self.retry_versions));
        Some(parts)
    }

    /// Drops the suspects that need no completing, and counts the rest.
    pub(super) fn review_suspects(&mut self) -> usize {
        let is_known = |key: &Key| self.held.contains(key) || self.mirror.contains(key);
        self.tally.review(self.bar(), is_known)
    }

    /// Keeps the threshold of a top-N's tally up with the leaders while cells scan for it. Under a threshold that
    /// they have left behind, the scan would announce ever more parts, and make suspects of ever more groups.
    ///
    /// Followed groups are complete whatever the scan has reached, so their rows give a true threshold.
    pub(super) fn tighten_during_scan(&mut self, links: &mut Links) -> Result<(), SqlError> {
        if self.precision().is_none() || !self.search.is_limited || self.is_seeding {
            return Ok(());
        }
        self.held.finish(&self.selection.view, &self.search)?;
        self.tighten();
        self.tell_threshold(links);
        if self.scan_steps.is_power_of_two() && !self.has_settled {
            self.review_suspects();
            let room = (self.depth.saturating_mul(4)).saturating_add(SPARE_SUSPECTS / 2);
            for key in (self.tally).take(self.depth.min(room.saturating_sub(self.followed))) {
                self.follow(key, links);
            }
        }
        Ok(())
    }

    /// The cheapest way to report parts that may work by now, if any. A try that fails costs
    /// several scans, so a tally first predicts from its sums which coarser precision would do.
    fn parts_to_retry(&self, room: usize) -> Option<Parts> {
        let (Parts::Tallied { precision }, Some(ranking)) =
            (self.search.parts, self.search.ranking())
        else {
            return Some(self.compiled.parts);
        };
        let threshold = rank::least_score(&ranking, self.threshold.as_ref());
        let most = self
            .depth
            .saturating_mul(4)
            .saturating_add(SPARE_SUSPECTS + room / 2)
            .saturating_sub(self.mirror.len());
        std::iter::successors(Some(COARSEST), |last| last.checked_mul(PRECISION_STEP))
            .take_while(|&coarser| coarser < precision)
            .find(|&coarser| self.tally.suspects_at(threshold, precision, coarser) <= most)
            .map(|precision| Parts::Tallied { precision })
    }

    /// How many groups may be followed before all parts are streamed instead.
    ///
    /// Following a group costs something in every cell that it may span, while streaming costs only
    /// where there is a part. But a search without fixed keys may have to stream every entry of the
    /// view. So its limit grows with the view.
    fn most_followed(&self, links: &Links) -> usize {
        match self.search.keys.has_every_group() {
            true => SPARE_FOLLOWED.max(links.mean_entries().saturating_mul(FOLLOWS_PER_PART)),
            false => SPARE_FOLLOWED,
        }
    }

    /// Asks for all the parts of the most promising groups. Returns whether there were any.
    pub(super) fn complete(&mut self, links: &mut Links) -> bool {
        let most = if self.search.is_limited {
            self.depth
                .saturating_mul(4_usize.saturating_pow(self.completions))
        } else {
            usize::MAX
        };
        let mut nominees: Vec<_> = self.nominees.drain().collect();
        if most < nominees.len() {
            nominees.select_nth_unstable_by(most, |a, b| a.1.cmp(&b.1));
            self.nominees.extend(nominees.drain(most..));
        }
        // Each round of completion is followed by a step over all that is followed, and a version
        // that needs several may be skipped. So a crowd may double in one round.
        let crowd = self.followed + self.tally.margins.len() + self.mirror.len();
        let spare = match self.can_mirror(links) {
            true if self.has_settled => crowd.clamp(SPARE_SUSPECTS, MOST_NEWCOMERS),
            true => SPARE_SUSPECTS,
            false => crowd.max(SPARE_SUSPECTS),
        };
        let mut suspects = self.tally.take(most.saturating_add(spare));
        suspects.extend(self.mirrored_leaders(most));
        let mut rest = Vec::from_iter(self.mirror.strays.drain());
        if self.mirrors_suspects(links) {
            rest.extend(self.tally.take(usize::MAX));
        }
        let has_mirrored = self.start_mirroring(rest, links);
        let before = self.followed;
        for key in nominees.into_iter().map(|(key, _)| key).chain(suspects) {
            self.follow(key, links);
        }
        self.completions += 1;
        self.followed > before || has_mirrored
    }

    fn follow(&mut self, key: Key, links: &mut Links) {
        if !self.held.contains(&key) {
            self.end_margin(&key, links);
            links.follow(self.cells_of(&key, links), self.id, &key, None);
            self.held.touch(key);
            self.followed += 1;
        }
    }

    pub(super) fn tell_threshold(&mut self, links: &mut Links) {
        let mut contenders = std::mem::take(&mut self.contenders);
        if let Some(threshold) = &self.threshold {
            contenders.sort_unstable();
            contenders.dedup();
            let command = WatchCommand::Tighten(Arc::new(threshold.clone()));
            links.send(&contenders, self.id, &command);
        }
    }

    /// A top-N with a threshold evicts at every step. Any other search may hold very many rows, so
    /// it looks for groups that have fallen or vanished only when that could halve them.
    pub(super) fn is_eviction_due(&self) -> bool {
        match self.search.is_limited && self.threshold.is_some() {
            true => !self.is_seeding,
            false => self.followed > 2 * self.followed_when_evicted + SPARE_BEFORE_EVICTION,
        }
    }

    /// Stops holding the groups that give no row within the threshold, provided that the cells would
    /// report them again if they came to.
    pub(super) fn evict(&mut self, links: &mut Links) {
        let (bar, cutoff) = (self.bar(), (self.mirror.len() > 0).then(|| self.cutoff()));
        self.tell_threshold(links);
        let threshold = self.threshold.as_ref();
        let (view, search) = (&*self.selection.view, &*self.search);
        let row_threshold = threshold.filter(|_| search.is_limited);
        self.held.retain(|key, HeldGroup { location, row, .. }| {
            if (row.as_ref()).is_some_and(|row| is_within(&row.rank, row_threshold)) {
                return true;
            }
            let nominates = |rank: Rank| {
                is_within(&rank, threshold)
                    && (self.is_seeding || search.tallied_score(&rank).is_none())
            };
            let would_return = || match cutoff.as_ref().zip(self.mirror.get(key)) {
                Some((cutoff, group)) => cutoff.may_admit(&group),
                None => self.tally.reaches(key, bar),
            };
            match location {
                GroupLocation::Whole(cell) => {
                    links.send(&[*cell], self.id, &WatchCommand::Release(key.clone()));
                }
                GroupLocation::Parts(_) if search.parts == Parts::Streamed || would_return() => {
                    return true;
                }
                GroupLocation::Parts(parts)
                    if parts
                        .iter()
                        .any(|(_, part)| nominates(search.rank_part(view, key, part))) =>
                {
                    return true;
                }
                GroupLocation::Parts(_) => {
                    self.followed = self.followed.saturating_sub(1);
                    let cells = cells_meeting(view, links.plan(), key.iter().enumerate());
                    links.unfollow(cells, self.id, key);
                }
            }
            false
        });
        self.give_margins(links);
        self.followed_when_evicted = self.followed;
    }
}
