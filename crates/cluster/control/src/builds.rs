//! Starts, finishes and aborts builds in the control state.
//!
//! A *build* creates new cells for a view and fills them while the old cells go on serving.
//! Backfill, migration and recovery are all builds. The rows that were logged before the build
//! started are the new cells' *history*.
//!
//! # Why the hand-over is exact
//!
//! The entry that starts a build fixes `born`, the newest version at that point in the log. Every
//! node reads the same value, and it divides the input in two:
//!
//! - Versions after `born` reach the new cells in ordinary frames. The build is logged before any
//!   later cut, so every router that routes such a version already knows the new cells.
//! - Versions up to `born` arrive as history. The build's sources divide those rows among
//!   themselves, and each source delivers each of its rows once (see the `transfer` crate).
//!
//! Inserts commute, so the two can interleave in any order. The coordinator logs `FinishBuild` only
//! after the cells have confirmed every piece of history. No worker can have applied a version that
//! is cut after that entry without already holding the history. The old grid therefore answers up
//! to the newest version at the hand-over, and the new grid answers from the next one, with no gap
//! and no overlap.
//!
//! If a source or a new cell is lost, a migration or a backfill is aborted. The next attempt uses
//! new cell ids, so partly filled cells are dropped and never repaired. A recovery goes on instead:
//! another node takes over a lost source, and a lost new cell is left for the next recovery (see
//! `replicas.rs`). A view has at most one build at a time.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hypercube::{CellIndex, Plan};

use crate::lifecycle::Event;
use crate::state::push_bounded;
use crate::{
    Build, ControlState, Grid, HistorySource, Placement, Purpose, Version, ViewId, WorkerId,
};

const MIGRATIONS_KEPT: usize = 256;

/// The record of one build that moved state, as `skewproof.migrations` shows it. Recoveries are
/// listed there too.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Migration {
    /// The view's name.
    pub view: String,
    /// Microseconds since the Unix epoch.
    pub started_at: i64,
    /// When the new cells took over or the build was aborted. It is `None` while the build runs.
    pub finished_at: Option<i64>,
    /// The bytes of state that were sent from one node to another.
    pub bytes: u64,
    /// Why it was started, and why it was given up if it was.
    pub reason: String,
}

impl ControlState {
    pub(crate) fn start_build(
        &mut self,
        view: ViewId,
        plan: Option<Arc<Plan>>,
        (workers, twins): (&[Option<WorkerId>], &BTreeMap<CellIndex, Option<WorkerId>>),
        sources: Vec<HistorySource>,
        purpose: Purpose,
        reason: String,
    ) -> Option<()> {
        let deployment = self
            .layout
            .views
            .get(&view)
            .filter(|_| self.head_for(view) == self.head());
        let deployment = &deployment?.clone();
        let (id, born, serving) = (self.next_id(), self.head(), deployment.serving());
        // A view's first build moves no state between nodes, so it is not listed as a migration.
        let is_migration = (serving.filter(|_| !crate::is_kept(view))).is_some_and(|grid| {
            let in_place = grid.cells.iter().map(|cell| Some(cell.worker));
            plan.is_some() || !in_place.eq(workers.iter().copied())
        });
        let (plan_id, plan) = match plan {
            Some(plan) => (id, plan),
            None => (serving?.plan_id, serving?.plan.clone()),
        };
        let mut place = |worker: Option<WorkerId>, kept: Option<&Placement>| match worker {
            Some(worker) => Some(Placement {
                id: self.next_id(),
                worker,
            }),
            None => kept.copied(),
        };
        let cells = (workers.iter().enumerate())
            .map(|(index, worker)| place(*worker, serving.and_then(|it| it.cells.get(index))))
            .collect::<Option<_>>()?;
        let twins = (twins.iter())
            .map(|(index, worker)| {
                let twin = place(*worker, serving.and_then(|it| it.twins.get(index)))?;
                Some((*index, twin))
            })
            .collect::<Option<_>>()?;
        let is_in_place = plan_id == id && workers.contains(&None);
        let is_copy = !matches!(purpose, Purpose::Backfill | Purpose::Recovery);
        let grid = Grid {
            has_baseline: !is_in_place,
            derived: deployment.derived_rows(&sources, is_copy),
            id,
            plan_id,
            plan,
            cells,
            twins,
            born,
            from: Version::MAX,
            until: Version::MAX,
        };
        let build = Build {
            grid,
            takeovers: (purpose == Purpose::Recovery).then(|| vec![0; sources.len()]),
            sources,
            time_micros: self.time_micros(),
        };
        let start = (deployment.start).unwrap_or_else(|| self.start_of(deployment));
        let started = self.edit_layout().views.get_mut(&view)?;
        started.lifecycle.apply(Event::Start(purpose, build))?;
        started.start = Some(start);
        let migration = Migration {
            view: deployment.view.name.clone(),
            started_at: self.next_time_micros(),
            finished_at: None,
            bytes: 0,
            reason,
        };
        is_migration.then(|| push_bounded(&mut self.migrations, (view, migration), MIGRATIONS_KEPT))
    }

    /// Hands over to a grid that has received all `bytes` of its history.
    pub(crate) fn finish_build(&mut self, view: ViewId, bytes: u64) {
        let head = self.head();
        if self.head_for(view) < head {
            return;
        }
        let Some(deployment) = self.edit_layout().views.get_mut(&view) else {
            return;
        };
        let Some(build) = deployment.lifecycle.build().cloned() else {
            return;
        };
        deployment.lifecycle.apply(Event::Finish);
        if let Some(replaced) = deployment.grids.last_mut() {
            replaced.until = head;
        }
        // Every cell confirmed its last piece of history before this entry was logged, and
        // therefore before it applied version `head + 1`.
        deployment.grids.push(Grid {
            from: head + 1,
            ..build.grid
        });
        self.finish_replay(view);
        if let Some(migration) = self.end_migration(view) {
            migration.bytes = bytes;
        }
    }

    pub(crate) fn take_over_source(
        &mut self,
        view: ViewId,
        index: usize,
        source: HistorySource,
    ) -> Option<()> {
        let deployment = self.edit_layout().views.get_mut(&view)?;
        let build = deployment.lifecycle.build_mut()?;
        let takeovers = build.takeovers.as_mut()?.get_mut(index)?;
        *takeovers = takeovers.saturating_add(1);
        *build.sources.get_mut(index)? = source;
        Some(())
    }

    pub(crate) fn abort_build(&mut self, view: ViewId, why: &str) {
        if let Some(deployment) = self.edit_layout().views.get_mut(&view) {
            let has_cells = deployment.serving().is_some();
            deployment.lifecycle.apply(Event::Abort { has_cells });
        }
        if let Some(migration) = self.end_migration(view) {
            migration.reason += &format!(" (given up: {why})");
        }
    }

    fn end_migration(&mut self, view: ViewId) -> Option<&mut Migration> {
        let now = self.next_time_micros();
        let mut all = Arc::make_mut(&mut self.migrations).iter_mut();
        let (_, running) = all.rfind(|(id, move_)| *id == view && move_.finished_at.is_none())?;
        running.finished_at = Some(now);
        Some(running)
    }
}
