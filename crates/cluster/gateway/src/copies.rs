//! Which copy of each cell a reader asks, in a view that has two.
//!
//! The copies agree on every answer, but not on how they reach it. Each keeps its entries in its own
//! order, and remembers its own watches. So a scan must be finished in the copy where it began, and
//! a subscription that changes copies treats the cell as replaced, and opens its searches there.
//! A reader therefore stays with a copy until the other has answered sooner.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use skewproof_control::{CellId, Grid, Placement, timing};
use skewproof_hypercube::CellIndex;
use skewproof_net::lock;
use tokio::time::Instant;

const MAX_DOUBLINGS: u32 = 8;

/// The choices of one read, or of one view's subscriptions. Clones share them.
#[derive(Clone, Default)]
pub struct Choices(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The copies that the reader has left. At most one of a cell's two copies is listed.
    left: BTreeSet<CellId>,
    /// How many rounds have lately changed copies, and when the last of them did.
    changes: Option<(u32, Instant)>,
    /// How long the last round took that had to open searches.
    opening: Duration,
}

impl Choices {
    /// Forgets the copies that `grid` no longer has, and those that it has no alternative to.
    pub fn adopt(&self, grid: &Grid) {
        let left = &mut lock(&self.0).left;
        if !left.is_empty() {
            let paired = grid.twins.keys().flat_map(|index| grid.copies_at(*index));
            *left = paired
                .map(|it| it.id)
                .filter(|id| left.contains(id))
                .collect();
        }
    }

    /// The copy to ask at `index`, and the other one if there is one.
    pub fn at(&self, grid: &Grid, index: CellIndex) -> (Placement, Option<Placement>) {
        let cell = grid.cells[index];
        match grid.twins.get(&index) {
            Some(twin) if self.has_left(cell.id) => (*twin, Some(cell)),
            twin => (cell, twin.copied()),
        }
    }

    pub fn has_left(&self, cell: CellId) -> bool {
        lock(&self.0).left.contains(&cell)
    }

    /// Leaves the first copy of each pair for the second.
    pub fn change(&self, pairs: &[(CellId, CellId)]) {
        if pairs.is_empty() {
            return;
        }
        let changes = MAX_DOUBLINGS.min(self.recent_changes() + 1);
        let mut state = lock(&self.0);
        for (from, to) in pairs {
            state.left.insert(*from);
            state.left.remove(to);
        }
        state.changes = Some((changes, Instant::now()));
    }

    /// Notes the duration of a round that opened searches, as one does after a change of copies.
    pub fn note_opening(&self, time: Duration) {
        lock(&self.0).opening = time;
    }

    /// How long a subscription waits for a copy. It is at least as long as opening the searches in
    /// the other would take, which is seconds in a large view. It also doubles with each change, so
    /// that a subscription cannot go back and forth for ever. A copy that is dropped ends the wait.
    pub fn subscription_patience(&self) -> Duration {
        let opening = lock(&self.0).opening;
        opening.max(timing::HEDGE_SUBSCRIPTION_AFTER) * (1 << self.recent_changes())
    }

    fn recent_changes(&self) -> u32 {
        let recent = (lock(&self.0).changes).filter(|(_, at)| at.elapsed() < timing::HEDGE_MEMORY);
        recent.map_or(0, |(changes, _)| changes)
    }
}
