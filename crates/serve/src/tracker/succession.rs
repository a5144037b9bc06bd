//! How a tracker goes on when some of its cells are replaced.
//!
//! A cell that carries on has lost no row, so all that it has said still holds, and what it gains is
//! an ordinary change. A group moves only if a loan of one of its keys has changed, and that
//! replaces every cell that it lay in.

use super::Tracker;
use crate::held::Source;
use crate::links::{Links, Succession};
use crate::protocol::Order;
use crate::search::{Parts, cells_meeting};

impl Tracker {
    /// Forgets what replaced cells have said, and opens the search in their successors. Returns
    /// whether it concerned any. Their ceilings stay in the tally, which only loosens its bounds.
    pub fn succeed(&mut self, succession: &Succession, links: &mut Links) -> bool {
        let Succession { old_plan, replaced } = succession;
        let (new, kept): (Vec<_>, Vec<_>) = self.cells.iter().partition(|cell| replaced[**cell]);
        if self.reach(old_plan) != self.reach(links.plan()) {
            links.send(&kept, self.id, &Order::Close);
            self.open(links);
            return true;
        } else if new.is_empty() {
            return false;
        }
        self.open_in(&new, links);
        let view = self.selection.view.clone();
        let is_followed = self.search.parts != Parts::Streamed;
        for key in Vec::from_iter(self.held.groups.keys().cloned()) {
            let meeting = |plan| cells_meeting(&view, plan, key.iter().enumerate());
            let mut cells = meeting(old_plan);
            let has_moved = cells != meeting(links.plan());
            cells.retain(|cell| replaced[*cell]);
            let spans = matches!(self.held.groups[&key].source, Source::Parts(_));
            if cells.is_empty() {
                continue;
            } else if has_moved || !spans {
                // All its cells were replaced, so those that have it now will bring it up.
                self.followed = self.followed.saturating_sub(usize::from(spans));
                self.held.forget(&key);
                continue;
            }
            if is_followed {
                links.follow(cells, self.id, &key);
            }
            if let Source::Parts(parts) = self.held.touch(key) {
                parts.retain(|(cell, _)| !replaced[*cell]);
            }
        }
        true
    }
}
