//! Keeps a tracker going when a change of plan or a failure replaces only some of its cells.
//!
//! A group moves to other cells only if the hot-key split of one of its keys has changed. Each cell that it
//! lay in is then replaced, or sheds the group and shows its watches whatever is left of it as a change.
//! All else that a kept cell has reported still holds, and any rows that it gains are ordinary changes.
//! So it is enough to forget the moved groups and what the replaced cells said, and to open the search in
//! the new cells. A search that holds no moved group and has no new cell, as most do, is left alone.

use skewproof_hypercube::Plan;
use skewproof_query::Value;

use super::Tracker;
use crate::gateway::held::GroupLocation;
use crate::gateway::links::{Links, Replacement};
use crate::protocol::WatchCommand;
use crate::protocol::packed_rows::unpack_key;
use crate::protocol::search::{Parts, cells_meeting};

impl Tracker {
    /// Forgets what replaced cells have said, and opens the search in their successors. Returns
    /// whether it concerned any.
    pub fn replace_cells(&mut self, replacement: &Replacement, links: &mut Links) -> bool {
        let (old_plan, replaced) = (&replacement.old_plan, &replacement.replaced);
        let is_touched = |key: &[Value]| replacement.may_move(key.iter().enumerate());
        // A cell tells of each whole row that leaves it, so those that stay whole need not be forgotten.
        let may_scatter = self.search.parts != Parts::Absent;
        let mut groups =
            (self.held.groups.keys().chain(self.nominees.keys())).chain(self.tally.margins.keys());
        if !(self.cells.iter().any(|cell| replaced[*cell])
            || (self.compiled.keys.slices()).any(|fixed| replacement.may_move(fixed))
            || groups.any(|key| is_touched(key))
            || self.mirror.keys().any(|key| is_touched(key))
            || (may_scatter && self.held.len() > self.held.groups.len()))
        {
            return false;
        }
        let (new, kept): (Vec<_>, Vec<_>) = self.cells.iter().partition(|cell| replaced[**cell]);
        if self.reach(old_plan) != self.reach(links.plan()) {
            links.send(&kept, self.id, &WatchCommand::Close);
            self.open(links);
            return true;
        }
        self.open_in(&new, links);
        let view = self.selection.view.clone();
        let meeting =
            |plan: &Plan, key: &[Value]| cells_meeting(&view, plan, key.iter().enumerate());
        self.held.forget_packed(|cell, key| {
            let key = (may_scatter && !replaced[cell]).then(|| unpack_key(key));
            let moved = key.filter(|key| {
                is_touched(key) && meeting(old_plan, key) != meeting(links.plan(), key)
            });
            let release = moved.map(|key| WatchCommand::Release(key.into()));
            release
                .inspect(|it| links.send(&[cell], self.id, it))
                .is_some()
                || replaced[cell]
        });
        for cell in &new {
            self.tally.forget_cell(*cell);
            self.scanning.remove(cell);
            self.note_refined(*cell);
        }
        for (key, margin) in std::mem::take(&mut self.tally.margins) {
            let (cells, kept): (Vec<_>, Vec<_>) =
                (meeting(old_plan, &key).into_iter()).partition(|cell| replaced[*cell]);
            if is_touched(&key) && meeting(old_plan, &key) != meeting(links.plan(), &key) {
                links.end_margin(kept, self.id, &key);
                self.tally.suspect(key);
                continue;
            } else if !cells.is_empty() {
                links.follow(cells, self.id, &key, Some(margin));
            }
            self.tally.margins.insert(key, margin);
        }
        self.replace_in_mirror(replacement, links);
        links.share_following();
        let is_followed = self.search.parts != Parts::Streamed;
        (self.nominees).retain(|key, _| meeting(old_plan, key) == meeting(links.plan(), key));
        for key in Vec::from_iter(self.held.groups.keys().cloned()) {
            let old = meeting(old_plan, &key);
            let has_moved = old != meeting(links.plan(), &key);
            let (cells, kept): (Vec<_>, Vec<_>) = old.into_iter().partition(|cell| replaced[*cell]);
            let spans = matches!(self.held.groups[&key].location, GroupLocation::Parts(_));
            if has_moved || !(spans || cells.is_empty()) {
                // The cells that hold it now will report it if it matters.
                if !spans {
                    links.send(&kept, self.id, &WatchCommand::Release(key.clone()));
                } else if is_followed && !kept.is_empty() {
                    links.unfollow(kept, self.id, &key);
                }
                self.followed = self.followed.saturating_sub(usize::from(spans));
                self.held.forget(&key);
                continue;
            } else if cells.is_empty() {
                continue;
            }
            if is_followed {
                links.follow(cells, self.id, &key, None);
            }
            self.held.forget_parts(key, replaced);
        }
        true
    }
}
