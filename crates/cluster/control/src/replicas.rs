//! Second copies of cells, and what becomes of a view's grids when they lose a worker.
//!
//! In a view with `replicas = 2`, each index of a grid has a cell and a *twin* on another machine.
//! The twin is a cell like any other, with an id of its own. It is made by a build, and is sent the
//! same frames and the same history. A cell's contents at a version are a function of the log, so
//! the two agree without ever exchanging a message, and either can answer a read.
//!
//! Only the first copy sends rows elsewhere, in an export or a checkpoint, so that no row is sent
//! twice. When it is lost or left behind, the twin is *promoted* to take its place.
//!
//! # Why a promotion is exact
//!
//! A twin answers for the same versions as its grid, so promoting it changes no answer. Work that
//! depended on which copy came first is given up in the same entry: a running checkpoint attempt,
//! and a build that the removed copy was exporting to.
//!
//! **Invariant:** every twin is on a current member. A cell without a twin stays in its grid when
//! its worker is evicted, as the record of what must be recovered.

use crate::{
    Build, ControlState, Deployment, DerivedRows, Grid, HistorySource, Layout, Lifecycle,
    Placement, ViewId, WorkerId,
};

impl ControlState {
    /// Removes the copies that `worker` holds of `view`'s cells, wherever another copy remains.
    /// Aborts the view's build, for the reason `why`, if it cannot do without the worker.
    pub(crate) fn drop_copies(&mut self, view: ViewId, worker: WorkerId, why: &str) -> Option<()> {
        if self.layout.views.get(&view)?.build_needs(worker) {
            self.abort_build(view, why);
        }
        self.abandon_checkpoint_that_needs(worker);
        let interrupts = self.rules.resyncs_returned_cells;
        let Layout { views, workers, .. } = self.edit_layout();
        let deployment = views.get_mut(&view)?;
        for grid in &mut deployment.grids {
            grid.drop_copies(worker);
        }
        if let Some((Lifecycle::Recovering(build), serving)) =
            Some(&mut deployment.lifecycle).zip(deployment.grids.last())
        {
            let returned = build.give_up_new_cells(worker, serving);
            // The snapshot for that index went to the lost cell, so the old one cannot be resynced by it.
            let will_serve = |it: &Placement| workers.contains_key(&it.worker);
            if interrupts
                && build.grid.derived == DerivedRows::Resynced
                && returned.iter().any(will_serve)
            {
                build.grid.derived = DerivedRows::Interrupted;
            }
        }
        deployment.lifecycle.build_mut()?.grid.drop_copies(worker);
        Some(())
    }

    /// Gives up the running checkpoint attempt if `worker` had a cell when it began, or has one now.
    /// Any other worker has no part in it, and one that keeps joining and dying must not stop every
    /// attempt. Workers stop saving when a cell is lost, so that case must be among these.
    pub(crate) fn abandon_checkpoint_that_needs(&mut self, worker: WorkerId) {
        (self.checkpoint_attempt)
            .take_if(|(_, then)| then.has_cell_on(worker) || self.layout.has_cell_on(worker));
    }
}

impl Layout {
    /// Whether a finished grid has a cell or a twin on `worker`, which may have been evicted.
    pub fn has_cell_on(&self, worker: WorkerId) -> bool {
        let mut grids = self.views.values().flat_map(|view| &view.grids);
        grids.any(|grid| grid.copies().any(|(_, cell)| cell.worker == worker))
    }
}

impl Deployment {
    /// Whether the view has a build that cannot go on without `worker`.
    fn build_needs(&self, worker: WorkerId) -> bool {
        let Some(build) = self.lifecycle.build() else {
            return false;
        };
        let cells = &build.grid.cells;
        if let Lifecycle::Recovering(_) = self.lifecycle {
            // A recovery needs nothing from the cells that it keeps, and each new cell is useful
            // without the others. So it goes on for as long as any new cell is left.
            let mut new = cells.iter().filter(|cell| build.is_new(cell));
            return new.all(|cell| cell.worker == worker);
        }
        let mut exporters = build.sources.iter().filter_map(|source| match source {
            HistorySource::Cell(index) => Some(self.serving()?.cells.get(*index)?.worker),
            HistorySource::Checkpoint { worker, .. } | HistorySource::Attach { worker, .. } => {
                Some(*worker)
            }
            HistorySource::Replay { .. } | HistorySource::Views { .. } => None,
        });
        // Exporters divide the rows by where the new cells are. If a new cell's twin were promoted,
        // one that started later would divide them differently.
        let mut irreplaceable = (cells.iter().enumerate())
            .filter(|(index, cell)| build.is_new(cell) || !build.grid.twins.contains_key(index));
        exporters.any(|it| it == worker) || irreplaceable.any(|(_, cell)| cell.worker == worker)
    }
}

impl Build {
    /// Puts the serving cell back at each index whose new cell is on `worker`, and returns those.
    fn give_up_new_cells(&mut self, worker: WorkerId, serving: &Grid) -> Vec<Placement> {
        let mut returned = Vec::new();
        for (index, old) in serving.cells.iter().enumerate() {
            let cell = self.grid.cells.get(index);
            if cell.is_some_and(|cell| cell.worker == worker && self.is_new(cell)) {
                self.grid.cells[index] = *old;
                returned.push(*old);
            }
        }
        returned
    }
}

impl Grid {
    fn drop_copies(&mut self, worker: WorkerId) {
        self.twins.retain(|_, twin| twin.worker != worker);
        for (index, cell) in self.cells.iter_mut().enumerate() {
            if cell.worker == worker
                && let Some(twin) = self.twins.remove(&index)
            {
                *cell = twin;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use super::*;
    use crate::{Command, Member, Node, Purpose, Role, Rules};

    /// The rows of a view that is being resynced while its cells on workers 0 and 1 are rebuilt on 2 and 3,
    /// once `lost` has gone too. Worker 0 is dead, and worker 1 was only silent.
    fn after_losing(lost: WorkerId) -> DerivedRows {
        let mut state = ControlState::default();
        state.rules = Rules::current();
        for sql in [
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW source AS SELECT k, count(*) AS n FROM s GROUP BY k",
            "CREATE MATERIALIZED VIEW v AS SELECT n, count(*) FROM source GROUP BY n",
        ] {
            let Command::Define(definitions) = state.compile(sql) else {
                unreachable!("it is a definition");
            };
            state.define(definitions).unwrap();
        }
        let node = |role: Role| Node {
            name: role.name().into(),
            incarnation: 1,
            role,
            address: role.name().into(),
        };
        for id in 1..4 {
            let member = Member {
                node: node(Role::Worker),
                joined: 0,
                draining: false,
            };
            state.edit_layout().workers.insert(id, member);
        }
        let view = state.catalog.view("v").unwrap().id;
        let start = |state: &mut ControlState, plan, workers: [WorkerId; 2], purpose| {
            let snapshot = HistorySource::Views {
                router: node(Role::Router),
                slices: vec![0],
            };
            let cells = (&workers.map(Some)[..], &BTreeMap::new());
            state.start_build(view, plan, cells, vec![snapshot], purpose, String::new());
        };
        start(&mut state, Some(Arc::default()), [0, 1], Purpose::Backfill);
        state.finish_build(view, 0);
        state.interrupt(view);
        start(&mut state, None, [2, 3], Purpose::Recovery);
        state.drop_copies(view, lost, "it was lost");
        state.layout.views[&view]
            .lifecycle
            .build()
            .expect("it goes on")
            .grid
            .derived
    }

    #[test]
    fn a_living_cell_that_a_recovery_falls_back_on_is_not_taken_for_resynced() {
        assert_eq!(after_losing(3), DerivedRows::Interrupted);
        // The dead cell is left for the next recovery, which brings a snapshot of its own.
        assert_eq!(after_losing(2), DerivedRows::Resynced);
    }
}
