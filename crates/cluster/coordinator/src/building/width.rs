//! Decides over how many workers a view is spread.
//!
//! Every cell costs a little at each version, each checkpoint and each read, however few rows it
//! has. With hundreds of small views, a cell of each on every worker would cost more than all their
//! rows. So a view starts narrow, widens as soon as its load or its size calls for it, and narrows
//! again only after a long time.
//!
//! Critical views, and the first few others, always use every worker. There are too few of them for
//! that to cost much, and a burst then finds them ready.

use std::time::Duration;

use skewproof_control::{Layout, ViewId, timing};
use skewproof_hypercube::CellLoad;

/// How many of the oldest views use every worker.
const WIDE_VIEWS: usize = 8;
const MIN_WORKERS: usize = 4;
/// Among this many views, the load is even although each small one has a single worker.
const MANY_VIEWS: usize = 128;
/// A view needs a worker for each of these: a part of one core, or a number of stored rows.
const BUSY_FRACTION_A_WORKER: f64 = 0.05;
const ROWS_A_WORKER: u64 = 250_000;
/// A view is given this many times the workers that it needs.
const HEADROOM: usize = 2;
/// It is narrowed once it has long had this many times too many.
const EXCESS: usize = 8;

#[derive(Default)]
pub struct Width {
    /// `None` until the view has been seen with cells, or has been given some.
    workers: Option<usize>,
    excessive_since: Option<Duration>,
    /// The workers that the view needs to stay within their memory limits.
    pub for_memory: usize,
    is_one_of_many: bool,
}

/// Whether `view` uses every worker, whatever its load.
pub fn is_always_wide(layout: &Layout, view: ViewId) -> bool {
    let mut oldest = layout.named().take(WIDE_VIEWS);
    oldest.any(|it| it.view.id == view) || layout.views[&view].options.is_critical()
}

fn needed(cells: &[CellLoad]) -> usize {
    let busy: f64 = cells.iter().map(|cell| cell.busy_fraction).sum();
    let rows = (cells.iter()).fold(0, |sum, cell| cell.stored_rows.saturating_add(sum));
    ((busy / BUSY_FRACTION_A_WORKER) as usize).max((rows / ROWS_A_WORKER) as usize)
}

impl Width {
    pub fn note_views(&mut self, layout: &Layout) {
        self.is_one_of_many = layout.views.len() >= MANY_VIEWS;
    }

    fn least(&self) -> usize {
        if self.is_one_of_many { 1 } else { MIN_WORKERS }
    }

    /// The most workers that a view's first cells should use. A view that has had cells keeps its
    /// width.
    pub fn first(&mut self) -> usize {
        *self.workers.get_or_insert(self.least())
    }

    /// Has the view's next first cells use this many workers.
    pub fn widen(&mut self, workers: usize) {
        self.workers = Some(workers);
    }

    /// The most workers that the view should use, given the loads of its cells.
    pub fn review(&mut self, cells: &[CellLoad], now: Duration) -> usize {
        let needed = needed(cells).max(self.for_memory);
        let workers = self.workers.unwrap_or(cells.len());
        let is_excessive = needed.saturating_mul(EXCESS) < workers;
        self.excessive_since = is_excessive.then(|| self.excessive_since.unwrap_or(now));
        let is_due = (self.excessive_since).is_some_and(|at| now > at + timing::NARROWED_AFTER);
        let workers = match needed > workers || is_due {
            true => needed.saturating_mul(HEADROOM),
            false => workers,
        };
        *self.workers.insert(workers.max(self.least()))
    }

    /// Whether a backfill has outgrown its cells, and had better start again on every worker. Its
    /// final size is unknown. Only rows count, since a backfill always keeps its cells busy.
    pub fn is_outgrown(&mut self, cells: &[CellLoad], workers: usize) -> bool {
        let is_outgrown = cells.iter().any(|cell| cell.stored_rows > ROWS_A_WORKER)
            && self.workers.is_some_and(|width| width < workers);
        if is_outgrown {
            self.workers = Some(workers);
        }
        is_outgrown
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cells(count: usize, busy_fraction: f64) -> Vec<CellLoad> {
        let load = CellLoad {
            busy_fraction,
            ..CellLoad::default()
        };
        vec![load; count]
    }

    #[test]
    fn a_view_widens_at_once_and_narrows_only_after_a_long_time() {
        let (mut width, start) = (Width::default(), Duration::ZERO);
        assert_eq!(width.first(), 4);
        assert_eq!(width.review(&cells(4, 0.01), start), 4);
        assert_eq!(width.review(&cells(4, 0.51), start), 80);
        assert_eq!(width.review(&cells(80, 0.0), start), 80);
        assert_eq!(width.review(&cells(80, 0.0), 2 * timing::NARROWED_AFTER), 4);
    }
}
