//! Keeps a tracker going when a change of plan or a failure replaces only some of its cells.
//!
//! A cell that is not replaced gives no row away, so everything that it has reported still holds,
//! and any rows that it gains are ordinary changes. A group moves to other cells only if the hot-key
//! split of one of its keys has changed, and that replaces every cell that the group lay in. So it
//! is enough to forget what the replaced cells said, and to open the search in the new ones.

use super::Tracker;
use crate::gateway::held::GroupLocation;
use crate::gateway::links::{Links, Replacement};
use crate::protocol::WatchCommand;
use crate::protocol::search::{Parts, cells_meeting};

impl Tracker {
    /// Forgets what replaced cells have said, and opens the search in their successors. Returns
    /// whether it concerned any.
    pub fn replace_cells(&mut self, replacement: &Replacement, links: &mut Links) -> bool {
        let Replacement { old_plan, replaced } = replacement;
        let (new, kept): (Vec<_>, Vec<_>) = self.cells.iter().partition(|cell| replaced[**cell]);
        if self.reach(old_plan) != self.reach(links.plan()) {
            links.send(&kept, self.id, &WatchCommand::Close);
            self.open(links);
            return true;
        } else if new.is_empty() {
            return false;
        }
        self.open_in(&new, links);
        for cell in &new {
            self.tally.forget_cell(*cell);
            self.scanning.remove(cell);
        }
        let view = self.selection.view.clone();
        let is_followed = self.search.parts != Parts::Streamed;
        for key in Vec::from_iter(self.held.groups.keys().cloned()) {
            let meeting = |plan| cells_meeting(&view, plan, key.iter().enumerate());
            let mut cells = meeting(old_plan);
            let has_moved = cells != meeting(links.plan());
            cells.retain(|cell| replaced[*cell]);
            let spans = matches!(self.held.groups[&key].location, GroupLocation::Parts(_));
            if cells.is_empty() {
                continue;
            } else if has_moved || !spans {
                // All its cells were replaced, so the cells that hold it now will report it if it
                // matters.
                self.followed = self.followed.saturating_sub(usize::from(spans));
                self.held.forget(&key);
                continue;
            }
            if is_followed {
                links.follow(cells, self.id, &key);
            }
            self.held.forget_parts(key, replaced);
        }
        true
    }
}
