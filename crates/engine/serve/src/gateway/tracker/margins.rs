//! Gives [margins](crate::ranking::tally) to the groups of a crowd, so that they need not be followed.
//!
//! Following a group costs something at each change. A margin costs an announcement only when a part
//! has grown by half of its group's distance from the threshold, and nothing more if the threshold has
//! grown as much meanwhile.
//!
//! A group is given its margin at a version at which it is known to be outside the threshold. Its cells
//! announce all its parts in the first round of the next, so its ceilings are complete before they are needed.

use skewproof_hypercube::CellIndex;

use super::Tracker;
use crate::Key;
use crate::gateway::held::HeldGroup;
use crate::gateway::links::Links;
use crate::protocol::search::{Parts, cells_meeting};
use crate::ranking::tally::Margin;

/// So many groups beyond the depth stay followed, which saves a round trip when one of them rises.
const SPARE_FOLLOWED: usize = 128;
/// How many margins are reconsidered at each step.
const REVIEWED: usize = 512;

impl Tracker {
    pub(super) fn cells_of(&self, key: &Key, links: &Links) -> Vec<CellIndex> {
        cells_meeting(&self.selection.view, links.plan(), key.iter().enumerate())
    }

    /// Stops following the groups that are clearly outside the threshold, if many are followed.
    pub(super) fn give_margins(&mut self, links: &mut Links) {
        let (view, bar) = (self.selection.view.clone(), self.bar());
        let is_tallied = matches!(self.search.parts, Parts::Tallied { .. });
        if !(is_tallied && self.has_settled && view.keys.len() == view.group_keys) {
            return;
        }
        self.review_margins(links);
        self.review_mirror(links);
        if self.can_mirror(links) {
            if self.followed > self.depth + crate::knob("KEEP", 0) || crate::knob("KEEP", 0) == 0 { self.mirror_followed(links); }
            return links.share_following();
        } else if self.followed <= self.depth.saturating_add(SPARE_FOLLOWED) {
            return links.share_following();
        }
        let margin = |(key, group): (&Key, &HeldGroup)| {
            let ranks = (group.location.parts().iter())
                .map(|(_, part)| self.search.rank_part(&view, key, part));
            let score: Option<f64> = ranks.map(|rank| self.search.tallied_score(&rank)).sum();
            Some((key.clone(), Margin::between(score?, bar.strict)?))
        };
        for (key, margin) in Vec::from_iter(
            (self.held.groups.iter())
                .filter(|it| !self.mirror.contains(it.0))
                .filter_map(margin),
        ) {
            let cells = self.cells_of(&key, links);
            links.unfollow(cells.clone(), self.id, &key);
            links.follow(cells, self.id, &key, Some(margin));
            self.held.forget(&key);
            self.followed = self.followed.saturating_sub(1);
            self.tally.margins.insert(key, margin);
        }
        links.share_following();
    }

    pub(super) fn end_margin(&mut self, key: &Key, links: &mut Links) {
        if self.tally.margins.remove(key).is_some() {
            links.end_margin(self.cells_of(key, links), self.id, key);
        }
    }

    /// Widens or ends the margins of some groups that have fallen behind.
    fn review_margins(&mut self, links: &mut Links) {
        if self.unreviewed.is_empty() {
            self.unreviewed.extend(self.tally.margins.keys().cloned());
        }
        let (bar, first) = (self.bar(), self.unreviewed.len().saturating_sub(REVIEWED));
        for key in self.unreviewed.split_off(first) {
            let Some(&old) = self.tally.margins.get(&key) else {
                continue;
            };
            let new = (self.tally.total(&key)).and_then(|total| Margin::between(total, bar.strict));
            if !self.tally.needs_margin(&key, bar) {
                self.end_margin(&key, links);
            } else if let Some(new) = new.filter(|it| it.is_much_wider_than(old)) {
                self.end_margin(&key, links);
                links.follow(self.cells_of(&key, links), self.id, &key, Some(new));
                self.tally.margins.insert(key, new);
            }
        }
        if !self.tally.margins.is_empty() {
            links.share_following();
        }
    }
}
