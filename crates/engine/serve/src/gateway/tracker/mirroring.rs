//! Decides which groups a tracker [mirrors](crate::ranking::mirror), and finds those of them that it must follow.
//!
//! A mirrored group has no ceilings, so it is never a suspect. Instead every step evaluates the mirror, and follows
//! the groups that may be within the threshold. Their rows then come from their parts, as any other's do.

use std::cmp::{Ordering, Reverse};
use std::ops::Range;

use skewproof_query::{Argument, Expr, Function, Value};

use super::Tracker;
use crate::Key;
use crate::gateway::held::{GroupLocation, HeldGroup};
use crate::gateway::links::{Links, Replacement};
use crate::protocol::search::{Lead, Parts, cells_meeting};
use crate::ranking::mirror::Mirrored;
use crate::ranking::rank::{self, Direction, Place, Rank, is_within};
use crate::ranking::tally::bound_of_parts;

/// So many groups may always be mirrored. Beyond that, a finer tally costs less than mirroring more
/// than [`MIRRORED_PER_ENTRY`] groups for every entry of a cell.
const SPARE_MIRRORED: usize = 8192;
const MIRRORED_PER_ENTRY: usize = 2;

/// A mirror is busy if it gets more formulas in a step than this, than one for each [`GROUPS_PER_FORMULA`], and than
/// one for each [`ENTRIES_PER_FORMULA`] of the view. What a finer tally costs at each version grows with the view.
const SPARE_FORMULAS: usize = 1024;
const GROUPS_PER_FORMULA: usize = 16;
const ENTRIES_PER_FORMULA: usize = 1024;
/// It gives way to a finer tally once it has been busy in this many steps more than it has been quiet.
const BUSY_STEPS: u32 = 16;

/// One round starts to mirror at most so many suspects, since the lane's other selections wait for their formulas.
const PAGE: usize = 8192;

/// How many mirrored groups are reconsidered at each eviction.
const REVIEWED: usize = 512;
/// A group is mirrored until its ceilings would come to less than this share of a suspect's.
const KEPT_SHARE: f64 = 0.75;

/// A threshold, ready to be compared with mirrored groups.
pub(super) struct Cutoff {
    /// What a score is multiplied by to give a mirror's sum.
    unit: f64,
    least: f64,
    /// The sum of a group that ties with it, if sums are integers.
    tie: Option<i128>,
    /// The group keys that break ties, as far as nothing else does.
    ties: Vec<(usize, Direction)>,
    places: Rank,
}

impl Cutoff {
    pub fn may_admit(&self, group: &Mirrored<'_>) -> bool {
        if group.is_under(self.least) {
            return false;
        }
        let Some((tie, sum)) = self.tie.zip(group.exact()) else {
            return true;
        };
        let order = |(place, bound): (Place, &Place)| place.cmp(bound);
        let mut orders = (self.places_of(group.key).zip(self.places.iter().skip(1))).map(order);
        (tie.cmp(&sum)).then_with(|| orders.find(|it| it.is_ne()).unwrap_or(Ordering::Equal))
            != Ordering::Greater
    }

    fn places_of(&self, key: &Key) -> impl Iterator<Item = Place> {
        (self.ties.iter()).map(|(index, direction)| direction.place(key[*index].clone()))
    }
}

impl Tracker {
    /// Whether crowds are mirrored. Where groups share no factors, margins cost less.
    pub(super) fn can_mirror(&self, links: &Links) -> bool {
        let is_tallied = matches!(self.search.parts, Parts::Tallied { .. });
        is_tallied && self.search.is_limited && !self.is_seeding && links.has_shared_factors()
    }

    pub(super) fn cutoff(&self) -> Cutoff {
        let (ranking, view) = (self.search.ranking(), &self.selection.view);
        let scale = match self.search.lead.first() {
            Some(Lead::Aggregate(index, _))
                if view.aggregates[*index].function == Function::Sum =>
            {
                match &view.aggregates[*index].argument {
                    Argument::Local { expr, .. } | Argument::Across(expr) => expr.ty().scale(),
                    Argument::Star | Argument::Distinct(_) => 0,
                }
            }
            _ => 0,
        };
        let digits = |value: &Value| match *value {
            Value::Int(int) if scale == 0 => Some(i128::from(int)),
            Value::Decimal { digits, scale: its } if its == scale => Some(digits),
            _ => None,
        };
        let places = self.threshold.clone().unwrap_or_default();
        let keys = self
            .search
            .lead
            .iter()
            .skip(1)
            .map_while(|lead| match lead {
                Lead::Key(Expr::Column(index, _), direction) => Some((*index, *direction)),
                _ => None,
            });
        let unit = 10_f64.powi(scale.into());
        let least = ranking.map(|it| rank::least_score(&it, self.threshold.as_ref()));
        Cutoff {
            unit,
            least: least.unwrap_or(f64::NEG_INFINITY) * unit,
            tie: match places.first() {
                Some(Place::Descending(Reverse(value))) => digits(value),
                Some(Place::Ascending(value)) => digits(value).and_then(i128::checked_neg),
                _ => None,
            },
            ties: keys.collect(),
            places,
        }
    }

    /// The best of the mirrored groups that may be within the threshold and are not followed.
    pub(super) fn mirrored_leaders(&mut self, most: usize) -> Vec<Key> {
        if self.mirror.len() == 0 {
            return Vec::new();
        }
        let cutoff = self.cutoff();
        let mut groups = self.mirror.reaching(cutoff.least);
        groups.retain(|it| cutoff.may_admit(it) && !self.held.contains(it.key));
        if most < groups.len() {
            groups.select_nth_unstable_by(most, |a, b| {
                let by_keys = || cutoff.places_of(a.key).cmp(cutoff.places_of(b.key));
                b.value().total_cmp(&a.value()).then_with(by_keys)
            });
        }
        groups.iter().take(most).map(|it| it.key.clone()).collect()
    }

    /// Returns whether any was not mirrored yet. The next round brings their formulas.
    pub(super) fn start_mirroring(&mut self, keys: Vec<Key>, links: &mut Links) -> bool {
        let before = self.mirror.len();
        for key in keys {
            if self.mirror.insert(&key) {
                self.end_margin(&key, links);
                links.mirror(self.cells_of(&key, links), self.id, &key, true);
            }
        }
        self.mirror.len() > before
    }

    /// Mirrors a page of the suspects if there are more than that, and returns whether it did. The rest wait
    /// for later rounds, as the rest of a scan does.
    pub(super) fn mirror_page(&mut self, links: &mut Links) -> bool {
        if !(self.mirrors_suspects(links) && self.tally.suspects() > PAGE) {
            return false;
        }
        let page = self.tally.take(PAGE);
        self.start_mirroring(page, links)
    }

    /// A new search first completes some, which often tightens its threshold enough to clear the others.
    pub(super) fn mirrors_suspects(&self, links: &Links) -> bool {
        self.can_mirror(links) && (self.has_settled || self.completions > 0)
    }

    /// Mirrors the followed groups that are outside the threshold, so that the next eviction can drop them.
    pub(super) fn mirror_followed(&mut self, links: &mut Links) {
        let is_outside = |group: &HeldGroup| {
            matches!(group.location, GroupLocation::Parts(_))
                && (group.row.as_ref())
                    .is_none_or(|it| !is_within(&it.rank, self.threshold.as_ref()))
        };
        let followed = self
            .held
            .groups
            .iter()
            .filter(|(_, group)| is_outside(group));
        self.start_mirroring(followed.map(|(key, _)| key.clone()).collect(), links);
    }

    /// Gives some groups that have fallen far behind back to the tally.
    pub(super) fn review_mirror(&mut self, links: &mut Links) {
        if self.mirror.len() > 0 && self.change.is_none() {
            let first = self.reviewed % self.mirror.len();
            self.reviewed = self.mirror.len().min(first + REVIEWED);
            self.unmirror_those_behind(first..self.reviewed, KEPT_SHARE, links);
        }
    }

    /// The same for those at some positions whose ceilings would come to less than a `share` of a suspect's.
    pub(super) fn unmirror_those_behind(
        &mut self,
        positions: Range<usize>,
        share: f64,
        links: &mut Links,
    ) {
        let Some(precision) = self.precision() else {
            return;
        };
        let (cutoff, bar, cells) = (self.cutoff(), self.bar(), links.plan().cells());
        let is_behind = |group: &Mirrored<'_>| {
            let scores = group.parts().map(|it| it / cutoff.unit);
            bound_of_parts(scores, bar.strict, precision, cells) < bar.usual * share
        };
        let groups = positions.map(|at| self.mirror.at(at));
        for key in Vec::from_iter(groups.filter(is_behind).map(|it| it.key.clone())) {
            links.mirror(self.cells_of(&key, links), self.id, &key, false);
            self.stop_mirroring(key);
        }
    }

    /// A group may have kept ceilings from when it was followed too.
    fn stop_mirroring(&mut self, key: Key) {
        self.mirror.remove(&key);
        self.tally.suspect(key);
    }

    /// Forgets the mirrored groups that have moved, and asks new cells for their formulas of the others.
    pub(super) fn replace_in_mirror(&mut self, replacement: &Replacement, links: &mut Links) {
        let (view, replaced) = (self.selection.view.clone(), &replacement.replaced);
        let has_new_cells = self.cells.iter().any(|cell| replaced[*cell]);
        if has_new_cells {
            self.mirror.forget_cells(replaced);
        }
        let may_move = |key: &Key| replacement.may_move(key.iter().enumerate());
        let keys = self
            .mirror
            .keys()
            .filter(|key| has_new_cells || may_move(key));
        for key in Vec::from_iter(keys.cloned()) {
            let old = cells_meeting(&view, &replacement.old_plan, key.iter().enumerate());
            let has_moved = may_move(&key) && old != self.cells_of(&key, links);
            let cells = Vec::from_iter(old.into_iter().filter(|it| replaced[*it] != has_moved));
            if !cells.is_empty() {
                links.mirror(cells, self.id, &key, !has_moved);
            }
            if has_moved {
                self.stop_mirroring(key);
            }
        }
    }

    /// How many groups may be mirrored before a finer tally would be cheaper.
    pub(super) fn mirror_room(&self, links: &Links) -> usize {
        match self.can_mirror(links) && self.busy_steps < BUSY_STEPS {
            true => SPARE_MIRRORED.max(links.mean_entries() * MIRRORED_PER_ENTRY),
            false => 0,
        }
    }

    /// Notes how many formulas have come since the last step.
    pub(super) fn note_formulas(&mut self, links: &Links) {
        let usual = (SPARE_FORMULAS.max(self.mirror.len() / GROUPS_PER_FORMULA))
            .max(links.mean_entries() * self.cells.len() / ENTRIES_PER_FORMULA);
        self.busy_steps = match std::mem::take(&mut self.mirror.received) > usual {
            true if self.has_settled => (self.busy_steps + 1).min(2 * BUSY_STEPS),
            _ if self.completions > 0 => self.busy_steps,
            _ => self.busy_steps.saturating_sub(1),
        };
    }
}
