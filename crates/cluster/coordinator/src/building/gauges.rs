//! Turns the cumulative counters in workers' heartbeats into the load of each cell, for the
//! planner.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{Grid, Layout, Member, ViewId, WorkerId, timing};
use skewproof_hypercube::CellLoad;

use crate::detecting::liveness::Liveness;

/// The latest load measurements for one view.
#[derive(Default)]
pub struct Gauges {
    sampled_at: Duration,
    by_worker: BTreeMap<WorkerId, Gauge>,
}

#[derive(Clone, Copy)]
struct Gauge {
    apply_seconds: f64,
    cpu_seconds: f64,
    load: CellLoad,
}

impl Gauges {
    /// The load of each cell of `grid`. The rates are measured again if the last sample is old
    /// enough.
    pub fn read(
        &mut self,
        view: ViewId,
        layout: &Layout,
        liveness: &Liveness,
        grid: &Grid,
    ) -> Vec<CellLoad> {
        let elapsed = liveness.now - self.sampled_at;
        if elapsed >= timing::LOAD_SAMPLE_INTERVAL {
            let sample = |(worker, member): (&WorkerId, &Member)| {
                let heard = liveness.heard(&member.node)?;
                let all = &heard.report.views;
                let work = &all[all.binary_search_by_key(&view, |work| work.view).ok()?];
                // A second copy's work says nothing about the cell that shares its worker.
                let apply_seconds = work.apply_seconds - work.twin_seconds;
                let cpu_seconds = heard.usage.cpu_seconds;
                let rate = |now: f64, then: fn(&Gauge) -> f64| {
                    (now - self.by_worker.get(worker).map_or(now, then)) / elapsed.as_secs_f64()
                };
                let load = CellLoad {
                    busy_fraction: rate(apply_seconds, |gauge| gauge.apply_seconds),
                    cpu_fraction: rate(cpu_seconds, |gauge| gauge.cpu_seconds),
                    stored_rows: work.stored_rows / work.cells.max(1),
                    has_frozen_rows: work.frozen_bytes > 0,
                    row_seconds: work.apply_seconds / work.records.max(1) as f64,
                };
                Some((
                    *worker,
                    Gauge {
                        apply_seconds,
                        cpu_seconds,
                        load,
                    },
                ))
            };
            let grids = layout
                .views
                .get(&view)
                .into_iter()
                .flat_map(|it| it.all_grids());
            let holders = grids
                .flat_map(Grid::copies)
                .filter_map(|(_, it)| layout.workers.get_key_value(&it.worker));
            self.by_worker = holders.filter_map(sample).collect();
            self.sampled_at = liveness.now;
        }
        let gauges = grid
            .cells
            .iter()
            .map(|cell| self.by_worker.get(&cell.worker));
        gauges
            .map(|gauge| gauge.map_or_else(CellLoad::default, |gauge| gauge.load))
            .collect()
    }
}
