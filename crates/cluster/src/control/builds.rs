//! How the control state starts a build, hands over to its cells, or gives it up.
//!
//! A view has at most one build. Its cells answer from the version after the hand-over, and no sooner.

use std::sync::Arc;

use skewproof_hypercube::Plan;

use super::state::push_bounded;
use super::{Build, ControlState, Grid, Placement, Source, ViewId, WorkerId};
use crate::{Migration, Version};

const MIGRATIONS_KEPT: usize = 256;

impl ControlState {
    pub(super) fn start_build(
        &mut self,
        view: ViewId,
        plan: Option<Arc<Plan>>,
        workers: &[Option<WorkerId>],
        sources: Vec<Source>,
        steps: bool,
        reason: String,
    ) -> Option<()> {
        let layout = self.layout.clone();
        let deployment = layout.views.get(&view)?;
        let (id, born, serving) = (self.next_id(), self.head(), deployment.serving());
        let goal_micros = match serving.filter(|_| steps) {
            Some(grid) => layout.next_goal(grid, self.time_micros(), self.clock_micros),
            None => self.time_micros(),
        };
        // A view's first cells take no state from anywhere, and a mere step leaves it where it is.
        let is_migration = serving.is_some_and(|grid| {
            let in_place = grid.cells.iter().map(|cell| Some(cell.worker));
            plan.is_some() || !in_place.eq(workers.iter().copied())
        });
        let (plan_id, plan) = match plan {
            Some(plan) => (id, plan),
            None => (serving?.plan_id, serving?.plan.clone()),
        };
        let mut place = |(index, worker): (usize, &Option<WorkerId>)| match *worker {
            Some(worker) => Some(Placement {
                id: self.next_id(),
                worker,
            }),
            None => serving?.cells.get(index).copied(),
        };
        let cells = workers
            .iter()
            .enumerate()
            .map(&mut place)
            .collect::<Option<_>>()?;
        let grid = Grid {
            id,
            plan_id,
            plan,
            cells,
            born,
            from: Version::MAX,
            until: Version::MAX,
            span: deployment.view.span_at(goal_micros),
        };
        self.edit_layout().views.get_mut(&view)?.build = Some(Build {
            grid,
            sources,
            goal_micros,
            delivered: None,
        });
        let migration = Migration {
            view: deployment.view.name.clone(),
            started_at: self.clock_micros,
            finished_at: None,
            bytes: 0,
            reason,
        };
        is_migration.then(|| push_bounded(&mut self.migrations, (view, migration), MIGRATIONS_KEPT))
    }

    /// Hands over to the grids that have their history and can answer for `time_micros`.
    pub(super) fn finish_builds(&mut self, time_micros: i64) {
        let due = self
            .layout
            .builds()
            .filter(|(_, build)| build.is_due(time_micros));
        for view in Vec::from_iter(due.map(|(deployment, _)| deployment.view.id)) {
            self.finish_build(view);
        }
    }

    fn finish_build(&mut self, view: ViewId) {
        let head = self.head();
        let Some(deployment) = self.edit_layout().views.get_mut(&view) else {
            return;
        };
        let Some(build) = deployment.build.take() else {
            return;
        };
        if let Some(replaced) = deployment.grids.last_mut() {
            replaced.until = head;
        }
        // A cell confirmed its last piece before this was logged, so before it applied `head + 1`.
        deployment.grids.push(Grid {
            from: head + 1,
            ..build.grid
        });
        if let Some(migration) = self.end_migration(view) {
            migration.bytes = build.delivered.unwrap_or_default();
        }
    }

    pub(super) fn abort_build(&mut self, view: ViewId, why: &str) {
        if let Some(deployment) = self.edit_layout().views.get_mut(&view) {
            deployment.build = None;
        }
        if let Some(migration) = self.end_migration(view) {
            migration.reason += &format!(" (given up: {why})");
        }
    }

    fn end_migration(&mut self, view: ViewId) -> Option<&mut Migration> {
        let mut all = Arc::make_mut(&mut self.migrations).iter_mut();
        let (_, running) = all.rfind(|(id, move_)| *id == view && move_.finished_at.is_none())?;
        running.finished_at = Some(self.clock_micros);
        Some(running)
    }
}
