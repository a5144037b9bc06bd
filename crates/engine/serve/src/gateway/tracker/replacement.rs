//! Keeps a tracker going when a change of plan or a failure replaces only some of its cells.
//!
//! A group moves to other cells only if the hot-key split of one of its keys has changed. Each cell that it
//! lay in is then replaced, or sheds the group and shows its watches whatever is left of it as a change.
//! All else that a kept cell has reported still holds, and any rows that it gains are ordinary changes.
//! So it is enough to forget the moved groups and what the replaced cells said, and to open the search in
//! the new cells. Packed rows and margins are not mended in that way: a search that has them is opened again.

use skewproof_hypercube::Plan;

use super::Tracker;
use crate::Key;
use crate::gateway::held::GroupLocation;
use crate::gateway::links::{Links, Replacement};
use crate::protocol::WatchCommand;
use crate::protocol::search::{Parts, cells_meeting};

impl Tracker {
    /// Forgets what replaced cells have said, and opens the search in their successors. Returns
    /// whether it concerned any.
    pub fn replace_cells(&mut self, replacement: &Replacement, links: &mut Links) -> bool {
        let Replacement {
            old_plan,
            replaced,
            disturbed,
        } = replacement;
        let (new, kept): (Vec<_>, Vec<_>) = self.cells.iter().partition(|cell| replaced[**cell]);
        let sheds = |cell: usize| disturbed[cell] && !replaced[cell];
        let cannot_mend = kept.iter().any(|cell| sheds(*cell))
            && (!self.tally.margins.is_empty() || self.held.has_packed_from(sheds));
        if cannot_mend || self.reach(old_plan) != self.reach(links.plan()) {
            links.send(&kept, self.id, &WatchCommand::Close);
            self.open(links);
            return true;
        } else if new.is_empty() && !kept.iter().any(|cell| disturbed[*cell]) {
            return false;
        }
        self.open_in(&new, links);
        self.held.forget_packed(|cell| replaced[cell]);
        for cell in &new {
            self.tally.forget_cell(*cell);
            self.scanning.remove(cell);
        }
        let view = self.selection.view.clone();
        for (key, margin) in &self.tally.margins {
            let before = cells_meeting(&view, old_plan, key.iter().enumerate());
            let mut cells = self.cells_of(key, links);
            cells.retain(|cell| replaced[*cell] || before.binary_search(cell).is_err());
            links.follow(cells, self.id, key, Some(*margin));
        }
        links.share_following();
        let is_followed = self.search.parts != Parts::Streamed;
        let meeting = |plan: &Plan, key: &Key| cells_meeting(&view, plan, key.iter().enumerate());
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
