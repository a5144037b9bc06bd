//! Keeps the newest sample of each of a view's cells, and passes them on to the view's planner.
//!
//! Workers repeat their samples, so a coordinator that has just started soon has them all. Until then
//! it makes no plan for a large view, since it could not tell where the plan would put the rows.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{CellId, Grid, GridId, Layout, Placement, Version, ViewId, timing};
use skewproof_hypercube::{Planner, StoredCell};

use crate::detecting::liveness::Liveness;

/// A cell is expected to be sampled if the view takes this much memory on its worker.
const AWAITED_BYTES: u64 = 4 * StoredCell::MIN_BYTES;

#[derive(Default)]
pub struct StoredSamples {
    /// With their times of arrival.
    cells: BTreeMap<CellId, (Duration, StoredCell)>,
    /// The grid whose samples the planner has, unless a new cell has been heard of since.
    passed_on: Option<GridId>,
    /// When the planner should be given the samples again, if some have been replaced.
    due: Option<Duration>,
    /// The grid that has lacked a sample, and since when.
    awaited: Option<(GridId, Duration)>,
    pruned_at: Duration,
    /// The last grid that held the view's rows. It outlasts the cells of a view that is suspended.
    last_grid: Option<Grid>,
}

impl StoredSamples {
    pub fn observe(&mut self, now: Duration, cell: CellId, sample: StoredCell) {
        if self.cells.insert(cell, (now, sample)).is_none() {
            self.passed_on = None;
        }
        (self.due).get_or_insert(now + timing::MIN_STORED_SAMPLE_SPACING);
        if now >= self.pruned_at + timing::STORED_SAMPLE_KEPT_FOR {
            self.cells.retain(|_, (at, _)| *at >= self.pruned_at);
            self.pruned_at = now;
        }
    }

    /// Brings `planner` up to date on `grid`. False if planning should wait for more samples.
    pub fn pass_on(
        &mut self,
        planner: &mut Planner,
        view: ViewId,
        layout: &Layout,
        liveness: &Liveness,
        grid: &Grid,
    ) -> bool {
        let now = liveness.now;
        let is_missing = |cell: &Placement| {
            !self.cells.contains_key(&cell.id)
                && bytes_on_worker(view, layout, liveness, cell) >= Some(AWAITED_BYTES)
        };
        if grid.from < Version::MAX && grid.cells.iter().any(is_missing) {
            self.awaited.take_if(|(id, _)| *id != grid.id);
            let (_, since) = *self.awaited.get_or_insert((grid.id, now));
            if now < since + timing::STORED_SAMPLES_AWAITED_FOR {
                return false;
            }
        }
        if self.passed_on != Some(grid.id) || self.due.is_some_and(|due| now >= due) {
            self.tell(planner, grid);
        }
        true
    }

    /// Notes the grid that holds the view's rows now.
    pub fn note_grid(&mut self, grid: &Grid) {
        if self.last_grid.as_ref().is_none_or(|it| it.id != grid.id) {
            self.last_grid = Some(grid.clone());
        }
    }

    /// Tells `planner` what a view that has no cells stored when it last had some.
    pub fn pass_on_last(&mut self, planner: &mut Planner) {
        if let Some(grid) = self.last_grid.take() {
            self.tell(planner, &grid);
        }
    }

    /// Whether a sample of `cell` has come.
    pub fn has(&self, cell: CellId) -> bool {
        self.cells.contains_key(&cell)
    }

    /// Tells `planner` what is known of `grid` now.
    pub fn tell(&mut self, planner: &mut Planner, grid: &Grid) {
        let known = grid.cells.iter().filter_map(|it| self.cells.get(&it.id));
        planner.observe_stored(&grid.plan, &Vec::from_iter(known.map(|(_, it)| it)));
        (self.passed_on, self.due) = (Some(grid.id), None);
    }
}

/// The memory that `view` takes on the worker of `cell`.
fn bytes_on_worker(
    view: ViewId,
    layout: &Layout,
    liveness: &Liveness,
    cell: &Placement,
) -> Option<u64> {
    let heard = liveness.heard(&layout.workers.get(&cell.worker)?.node)?;
    let all = &heard.report.views;
    Some(all[all.binary_search_by_key(&view, |work| work.view).ok()?].limited_bytes)
}
