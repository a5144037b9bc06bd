//! Turns the counters in workers' heartbeats into what the planner wants to know about each cell.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_hypercube::CellLoad;

use super::roster::Roster;
use crate::control::{Grid, Layout, Member, ViewId, WorkerId};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// One view's readings.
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
    /// By cell of `grid`.
    pub fn read(
        &mut self,
        view: ViewId,
        layout: &Layout,
        roster: &Roster,
        grid: &Grid,
    ) -> Vec<CellLoad> {
        let elapsed = roster.now - self.sampled_at;
        if elapsed >= SAMPLE_INTERVAL {
            let sample = |(worker, member): (&WorkerId, &Member)| {
                let heard = roster.heard(&member.node)?;
                let work = heard.report.views.iter().find(|work| work.view == view)?;
                let (apply_seconds, cpu_seconds) = (work.apply_seconds, heard.usage.cpu_seconds);
                let rate = |now: f64, then: fn(&Gauge) -> f64| {
                    (now - self.by_worker.get(worker).map_or(now, then)) / elapsed.as_secs_f64()
                };
                let load = CellLoad {
                    busy_fraction: rate(apply_seconds, |gauge| gauge.apply_seconds),
                    cpu_fraction: rate(cpu_seconds, |gauge| gauge.cpu_seconds),
                    stored_rows: work.stored_rows / work.cells.max(1),
                    row_seconds: apply_seconds / work.records.max(1) as f64,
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
            self.by_worker = layout.workers.iter().filter_map(sample).collect();
            self.sampled_at = roster.now;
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
