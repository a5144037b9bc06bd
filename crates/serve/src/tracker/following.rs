//! Which groups a tracker follows: it completes nominees and suspects, lets go of those that have
//! fallen behind, and treats parts another way when following would cost too much.

use std::sync::Arc;

use super::Tracker;
use crate::held::{HeldGroup, Source};
use crate::links::Links;
use crate::protocol::Order;
use crate::rank::{self, Rank, makes};
use crate::search::{Parts, cells_meeting};
use crate::tally::{FINEST, Tally};

/// Suspects, beyond a few for each row wanted, that are worth following to keep bounds coarse.
const SPARE_SUSPECTS: usize = 512;

/// Following costs a key in every cell that a group may span, streaming a part only where there
/// is one. Beyond this many followed groups, and a few for each row wanted, parts are streamed.
const SPARE_FOLLOWED: usize = 8192;

impl Tracker {
    /// The least sum of ceilings that makes a suspect.
    pub(super) fn bar(&self) -> f64 {
        match (self.search.parts, self.search.ranking()) {
            (Parts::Tallied { precision }, Some(ranking)) => {
                Tally::bar(rank::least_score(&ranking, self.cut.as_ref()), precision)
            }
            _ => f64::INFINITY,
        }
    }

    /// Drops the nominees and suspects that need no completing, and says how to treat parts if
    /// too many remain. The first completion may well clear most of them, so it gets its chance.
    pub(super) fn cheaper_parts(&mut self, version: u64) -> Option<Parts> {
        let bar = self.bar();
        let (held, cut) = (&self.held, self.cut.as_ref());
        self.nominees
            .retain(|key, rank| makes(rank, cut) && !held.contains(key));
        let pending = self.nominees.len() + self.tally.review(bar, |key| held.contains(key));
        if self
            .retry_at
            .take_if(|retry_at| *retry_at <= version)
            .is_some()
        {
            self.retry_versions = self.retry_versions.saturating_mul(4);
            return Some(self.compiled.parts);
        }
        let load = match (self.search.is_limited, self.completions) {
            (false, _) => self.followed + pending,
            (true, 0) => self.followed,
            (true, _) => pending,
        };
        let excess = load.saturating_sub(self.depth.saturating_mul(4));
        let parts = match self.search.parts {
            Parts::Tallied { precision }
                if precision < FINEST && excess > SPARE_SUSPECTS && !self.is_seeding =>
            {
                Parts::Tallied {
                    precision: precision * 4,
                }
            }
            _ if excess > SPARE_FOLLOWED => Parts::Streamed,
            _ => return None,
        };
        self.retry_at = Some(version.saturating_add(self.retry_versions));
        Some(parts)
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
        let suspects = self.tally.take(most.saturating_add(SPARE_SUSPECTS));
        let before = self.followed;
        for key in nominees.into_iter().map(|(key, _)| key).chain(suspects) {
            if !self.held.contains(&key) {
                let cells =
                    cells_meeting(&self.selection.view, links.plan(), key.iter().enumerate());
                links.follow(cells, self.id, &key);
                self.held.touch(key);
                self.followed += 1;
            }
        }
        self.completions += 1;
        self.followed > before
    }

    /// Lets go of the groups that the cells will bring up again should they make the cut.
    pub(super) fn evict(&mut self, links: &mut Links) {
        let bar = self.bar();
        let mut contenders = std::mem::take(&mut self.contenders);
        let Some(cut) = &self.cut else { return };
        contenders.sort_unstable();
        contenders.dedup();
        links.send(&contenders, self.id, &Order::Tighten(Arc::new(cut.clone())));
        let (view, search) = (&*self.selection.view, &*self.search);
        self.held
            .groups
            .retain(|key, HeldGroup { source, row, .. }| {
                if row.as_ref().is_some_and(|row| row.rank <= *cut) {
                    return true;
                }
                let nominates = |rank: Rank| rank <= *cut && search.tallied_score(&rank).is_none();
                match source {
                    Source::Whole(cell) => {
                        links.send(&[*cell], self.id, &Order::Release(key.clone()));
                    }
                    Source::Parts(_)
                        if search.parts == Parts::Streamed || self.tally.reaches(key, bar) =>
                    {
                        return true;
                    }
                    Source::Parts(parts)
                        if parts
                            .iter()
                            .any(|(_, part)| nominates(search.rank_part(view, key, part))) =>
                    {
                        return true;
                    }
                    Source::Parts(_) => {
                        self.followed = self.followed.saturating_sub(1);
                        let cells = cells_meeting(view, links.plan(), key.iter().enumerate());
                        links.unfollow(cells, self.id, key);
                    }
                }
                false
            });
    }
}
