//! How the time of the versions passes the steps of views with a recent range.
//!
//! Cells never delete. A grid keeps the records that are in range during one *span* of time, and the
//! next span gets a grid of its own, copied from it without the records that leave. A version's time
//! always lies in the span of every grid that answers for it: the next grid takes over at the very
//! cut that enters its span, and until it is ready, cuts go on with their time held just short.

use super::{Deployment, Grid, Layout};

impl Layout {
    /// The latest time, up to `wanted`, for which every view has cells.
    pub(super) fn reachable_time(&self, mut wanted: i64) -> i64 {
        loop {
            let views = self.views.values().map(|view| view.reachable_time(wanted));
            match views.min() {
                Some(earlier) if earlier < wanted => wanted = earlier,
                _ => return wanted,
            }
        }
    }

    /// The time for which to build `grid`'s successor, when versions are at `time` and the clock shows
    /// `clock`. A view that has fallen behind skips steps, and time must then jump over them in all
    /// views at once. So it skips no further than another view is already building for.
    pub(super) fn next_goal(&self, grid: &Grid, time: i64, clock: i64) -> i64 {
        let goal = self.goals_after(time).fold(clock, i64::min);
        goal.max(grid.span.end)
    }

    /// The times, later than `time`, for which grids are being built.
    pub fn goals_after(&self, time: i64) -> impl Iterator<Item = i64> {
        let goals = self.builds().map(|(_, build)| build.goal_micros);
        goals.filter(move |goal| *goal > time)
    }
}

impl Deployment {
    /// A view's first cells hold time too, since they would otherwise be born out of date.
    fn reachable_time(&self, wanted: i64) -> i64 {
        let build = self.build.as_ref();
        let next = build.filter(|build| build.is_due(wanted));
        let grid = (next.map(|build| &build.grid))
            .or(self.serving())
            .or(build.map(|build| &build.grid));
        grid.map_or(wanted, |grid| wanted.min(grid.span.end.saturating_sub(1)))
    }
}
