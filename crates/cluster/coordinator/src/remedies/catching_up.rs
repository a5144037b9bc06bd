//! Decides when a view that is behind its sources skips to their newest version.
//!
//! It can go through every version that it has missed, or be *resynced* from a snapshot. Nobody knows what
//! the first will cost, but the second costs a read of every source. So a view is resynced once catching up
//! has cost more than that, and it is still far behind. That takes at most about twice the better choice.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{Deployment, Layout, Version, ViewId, timing};

/// A resync also takes some round trips, and fails the transactions that are reading the view.
const LEAST_RESYNC_ROWS: u64 = 100_000;

/// How far one view has got.
#[derive(Clone, Copy)]
pub struct Progress {
    pub version: Version,
    /// How long the next version has waited for it.
    pub waited: Duration,
    /// How many of its sources' rows workers have compared for it.
    pub compared_rows: u64,
}

/// Where each view that is behind was when it fell behind.
#[derive(Default)]
pub struct CatchingUp(BTreeMap<ViewId, Progress>);

impl CatchingUp {
    pub fn forget_dropped(&mut self, layout: &Layout) {
        self.0.retain(|view, _| layout.views.contains_key(view));
    }

    /// Whether `view` should be resynced now. `head` is its newest version, and `rows_of` gives the rows that a view stores.
    pub fn should_resync(
        &mut self,
        (layout, view, head): (&Layout, &Deployment, Version),
        now: Progress,
        rows_of: impl Fn(ViewId) -> u64,
    ) -> bool {
        let is_live = view.lifecycle.build().is_none()
            && view.serving().is_some_and(|it| layout.is_readable(it));
        if now.waited <= timing::LEFT_BEHIND_AFTER || !is_live || !view.reads_views() {
            self.0.remove(&view.view.id);
            return false;
        }
        let first = *self.0.entry(view.view.id).or_insert(now);
        let cost = now.cost_of_rest(first, head);
        cost > LEAST_RESYNC_ROWS
            && cost > LEAST_RESYNC_ROWS + 2 * rows_to_resync(layout, view.view.id, rows_of)
    }
}

impl Progress {
    /// The rows that the versions up to `head` would take at the rate since `first`, but no more than have
    /// been compared since then.
    fn cost_of_rest(self, first: Self, head: Version) -> u64 {
        let (done, left) = (
            self.version.saturating_sub(first.version),
            head.saturating_sub(self.version),
        );
        let compared = self.compared_rows.saturating_sub(first.compared_rows);
        match self.waited > timing::CAUGHT_UP_WITHIN && done > 0 {
            true => compared.min(compared.saturating_mul(left) / done),
            false => 0,
        }
    }
}

/// The rows that `view` would have to read, with all the views that read it and are interrupted with it.
fn rows_to_resync(layout: &Layout, view: ViewId, rows_of: impl Fn(ViewId) -> u64) -> u64 {
    let (mut interrupted, mut rows) = (BTreeSet::new(), 0);
    for (&id, later) in layout.views.range(view..) {
        let sources = || later.view.derived_aliases().map(|(_, source)| source);
        if id == view || sources().any(|it| interrupted.contains(&it)) {
            interrupted.insert(id);
            rows += sources().map(&rows_of).sum::<u64>();
        }
    }
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rest_is_taken_to_cost_no_more_than_has_been_spent_and_nothing_during_one_long_version() {
        let at = |version, compared_rows| Progress {
            version,
            waited: Duration::from_secs(5),
            compared_rows,
        };
        assert_eq!(at(20, 700).cost_of_rest(at(10, 200), 1000), 500);
        assert_eq!(at(20, 700).cost_of_rest(at(10, 200), 22), 100);
        assert_eq!(at(10, 700).cost_of_rest(at(10, 200), 1000), 0);
    }
}
