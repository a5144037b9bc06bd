//! The control log as an onlooker sees it, with no node and no I/O.

use super::ControlState;
use crate::{Migration, Version, wire};

/// Folds a control log from its first entry, to tell what the cluster has decided.
#[derive(Default)]
pub struct Audit {
    state: ControlState,
    checkpoints: u64,
}

impl Audit {
    /// Takes the next entry. If it cut a version, returns that version and how many entries of each
    /// input partition it holds.
    pub fn take(&mut self, entry: &[u8]) -> anyhow::Result<Option<(Version, Vec<u64>)>> {
        let saved = |state: &ControlState| state.checkpoints.last().map(|saved| saved.version);
        let (cut_before, saved_before) = (self.state.cuts.back().cloned(), saved(&self.state));
        self.state.apply(wire::decode(entry)?, entry);
        self.checkpoints += u64::from(saved(&self.state) > saved_before);
        let cut = self.state.cuts.back();
        let cut = cut.filter(|cut| cut_before.is_none_or(|old| !std::sync::Arc::ptr_eq(&old, cut)));
        Ok(cut.map(|cut| {
            (
                cut.version,
                cut.positions.iter().map(|p| p.offset).collect(),
            )
        }))
    }

    /// Why the cluster has halted, if it has.
    pub fn halted(&self) -> Option<&str> {
        self.state.halted.as_deref()
    }

    /// The newest version's time, and the latest that any coordinator's clock has shown.
    pub fn times_micros(&self) -> (i64, i64) {
        (self.state.time_micros(), self.state.clock_micros)
    }

    /// Whether the log has been allowed to forget any input.
    pub fn has_given_up_input(&self) -> bool {
        self.state.retention.origin.is_some()
    }

    /// Whether the view with this name has been given up, because the input that it needs is gone.
    pub fn has_lost(&self, name: &str) -> bool {
        let mut views = self.state.layout.views.values();
        views.any(|deployment| deployment.view.name == name && deployment.lost.is_some())
    }

    /// Whether any cells are waiting for their history.
    pub fn is_building(&self) -> bool {
        self.state.layout.builds().next().is_some()
    }

    /// Whether every serving cell has a worker, and none of those has one of these names.
    pub fn serves_without(&self, names: &[String]) -> bool {
        let layout = &self.state.layout;
        let grids = layout.views.values().filter_map(|view| view.serving());
        grids.flat_map(|grid| &grid.cells).all(|cell| {
            let member = layout.workers.get(&cell.worker);
            member.is_some_and(|member| names.iter().all(|name| **name != *member.node.name))
        })
    }

    /// How many checkpoints have been completed.
    pub fn checkpoints(&self) -> u64 {
        self.checkpoints
    }

    /// The recent and running moves of state.
    pub fn migrations(&self) -> impl Iterator<Item = &Migration> {
        self.state.migrations.iter().map(|(_, migration)| migration)
    }

    /// Who leads, routes and holds what, in one line.
    pub fn describe(&self) -> String {
        let ControlState { leader, layout, .. } = &self.state;
        let leader = leader.as_ref().map_or("nobody", |(node, _)| &node.name);
        let lanes = layout.lanes.iter();
        let lanes = lanes.map(|lane| lane.as_ref().map_or("nobody", |node| &node.name));
        let workers = layout.workers.iter().map(|(id, member)| {
            let draining = if member.draining { " draining" } else { "" };
            format!("{id}={}{draining}", member.node.name)
        });
        let views = layout.views.values().map(|view| {
            let on = |grid: &super::Grid| Vec::from_iter(grid.cells.iter().map(|c| c.worker));
            let serving = view.serving().map(on).unwrap_or_default();
            let building = view.build.as_ref().map(|build| on(&build.grid));
            let building = building.map(|on| format!(" -> {on:?}")).unwrap_or_default();
            format!("{} on {serving:?}{building}", view.view.name)
        });
        format!(
            "{leader} leads; lanes {}; workers {}; {}",
            lanes.collect::<Vec<_>>().join(", "),
            workers.collect::<Vec<_>>().join(", "),
            views.collect::<Vec<_>>().join("; ")
        )
    }
}
