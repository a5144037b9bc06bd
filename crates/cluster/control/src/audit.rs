//! Replays a control log outside any node, so that the simulator and tests can inspect what the
//! cluster has decided.

use crate::{
    ControlState, Deployment, Grid, HistorySource, Migration, Node, STORED, Subject, Version,
    ViewState, WorkerId,
};

/// Applies a control log from its first entry, and answers questions about the resulting state.
#[derive(Default)]
pub struct Audit {
    state: ControlState,
    checkpoints: u64,
}

impl Audit {
    /// Applies the next entry. If the entry cut a version, returns that version and the number of
    /// entries of each input partition that the version holds.
    pub fn take(&mut self, entry: &[u8]) -> anyhow::Result<Option<(Version, Vec<u64>)>> {
        let saved = |state: &ControlState| state.checkpoints.newest_version(Subject::Partitions);
        let (cut_before, saved_before) = (self.state.cuts.back().cloned(), saved(&self.state));
        self.state.apply(STORED.decode(entry)?, entry);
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
    pub fn halted(&self) -> Option<String> {
        self.state.halted.as_ref().map(ToString::to_string)
    }

    /// The length of the log up to the last entry that a node may have acted on.
    pub fn binding_entries(&self) -> u64 {
        self.state.binding.offset
    }

    /// The newest version's time, and the time that a version would have if it were cut now.
    pub fn times_micros(&self) -> (i64, i64) {
        (self.state.time_micros(), self.state.next_time_micros())
    }

    /// Whether the cluster has decided that some input may be trimmed.
    pub fn has_given_up_input(&self) -> bool {
        self.state.retention.origin_for(None).is_some()
    }

    /// Whether the named view has failed because the input that it needs is gone, or waits for a checkpoint
    /// that could not be read, its own or a source's.
    pub fn has_lost(&self, name: &str) -> bool {
        let mut views = self.state.layout.views.values();
        views.any(|deployment| {
            let is_unreadable = |it: &Deployment| {
                (it.suspension()).is_some_and(|why| why.starts_with(crate::Lag::UNREADABLE))
            };
            let sources = || {
                self.state
                    .layout
                    .with_sources(deployment.view.id)
                    .into_iter()
            };
            deployment.view.name == name
                && (deployment.lifecycle.failure().is_some() || sources().any(is_unreadable))
        })
    }

    /// Whether the named view cannot be read because it lacks records, for good or since a fall of time.
    pub fn lacks_records(&self, name: &str) -> bool {
        let mut views = self.state.layout.views.values();
        self.has_lost(name)
            || views.any(|it| it.view.name == name && self.state.gap_under(it).is_some())
    }

    /// How many views are read from shared views.
    pub fn shared_views(&self) -> usize {
        let providers = (self.state.catalog.views()).filter_map(|it| self.state.provider(it.id));
        providers.filter(|it| !it.view.lifted.is_empty()).count()
    }

    /// The ids of the kept views that can be read.
    pub fn kept_views(&self) -> Vec<u64> {
        let ids = self.state.kept.keys().copied();
        Vec::from_iter(ids.filter(|id| self.state.readable_kept(*id).is_some()))
    }

    /// The names of the sinks whose views take the newest version.
    pub fn sinks_due(&self) -> impl Iterator<Item = &str> {
        let state = &self.state;
        state.catalog.sinks.values().filter_map(|sink| {
            let provider = state.provider(state.catalog.view(&sink.view)?.id)?;
            (state.head_for(provider.view.id) == state.head()).then_some(&*sink.name)
        })
    }

    /// The names of all the views.
    pub fn view_names(&self) -> Vec<String> {
        let views = self.state.catalog.views();
        views.map(|view| view.name.clone()).collect()
    }

    /// Each view's name and state, and whether it is being built again after it was detached.
    pub fn view_states(&self) -> impl Iterator<Item = (&str, ViewState, bool)> {
        self.state.layout.views.iter().map(|(id, it)| {
            let lag = self.state.lagging.get(id);
            let is_detached = lag.is_some_and(|lag| lag.detached_at.is_some());
            (&*it.view.name, self.state.view_state(it).0, is_detached)
        })
    }

    /// Whether any cells are waiting for their history.
    pub fn is_building(&self) -> bool {
        self.state.layout.builds().next().is_some()
    }

    /// Whether every serving cell is on a current worker that has none of these names.
    pub fn serves_without(&self, names: &[String]) -> bool {
        let layout = &self.state.layout;
        let grids = layout.views.values().filter_map(|view| view.serving());
        grids.flat_map(|grid| &grid.cells).all(|cell| {
            let member = layout.workers.get(&cell.worker);
            member.is_some_and(|member| names.iter().all(|name| **name != *member.node.name))
        })
    }

    /// The ids of the workers, which change at each eviction, and the router of each partition.
    pub fn members(&self) -> (Vec<WorkerId>, Vec<Option<Node>>) {
        let layout = &self.state.layout;
        (
            layout.workers.keys().copied().collect(),
            layout.assignment.clone(),
        )
    }

    /// The name of the coordinator that leads.
    pub fn leader(&self) -> Option<&str> {
        self.state.leader.as_ref().map(|(node, _)| &*node.name)
    }

    /// The names of the workers that hold a serving cell, and no cell that is being built.
    pub fn bystanders(&self) -> Vec<String> {
        let layout = &self.state.layout;
        let is_building = |worker: WorkerId| {
            let mut builds = layout.builds().map(|(_, build)| build);
            builds.any(|it| (it.grid.cells.iter()).any(|c| c.worker == worker && it.is_new(c)))
        };
        let grids = layout.views.values().filter_map(|view| view.serving());
        (grids.flat_map(|grid| &grid.cells))
            .filter(|cell| !is_building(cell.worker))
            .filter_map(|cell| Some(layout.workers.get(&cell.worker)?.node.name.to_string()))
            .collect()
    }

    /// The names of the workers that are filling a new cell, and of the routers that replay for one.
    pub fn builders(&self) -> (Vec<String>, Vec<String>) {
        let layout = &self.state.layout;
        let builds = || layout.builds().map(|(_, build)| build);
        let cells = builds().flat_map(|it| it.grid.cells.iter().filter(|cell| it.is_new(cell)));
        let workers = cells.filter_map(|cell| Some(&layout.workers.get(&cell.worker)?.node));
        let routers = builds().flat_map(|it| it.sources.iter().filter_map(HistorySource::router));
        let name = |node: &Node| node.name.to_string();
        (workers.map(name).collect(), routers.map(name).collect())
    }

    /// Whether every view has a grid in which every cell has a second copy.
    pub fn is_replicated(&self) -> bool {
        let mut grids = self.state.layout.views.values().map(|view| view.serving());
        grids.all(|grid| grid.is_some_and(|grid| grid.twins.len() == grid.cells.len()))
    }

    /// How many checkpoints have been completed.
    pub fn checkpoints(&self) -> u64 {
        self.checkpoints
    }

    /// The recent and running moves of state.
    pub fn migrations(&self) -> impl Iterator<Item = &Migration> {
        self.state.migrations.iter().map(|(_, migration)| migration)
    }

    /// A one-line description of the leader, the routers, the workers and each view's cells.
    pub fn describe(&self) -> String {
        let ControlState { leader, layout, .. } = &self.state;
        let leader = leader.as_ref().map_or("nobody", |(node, _)| &node.name);
        let assignment = layout.assignment.iter();
        let assignment =
            assignment.map(|router| router.as_ref().map_or("nobody", |node| &node.name));
        let workers = layout.workers.iter().map(|(id, member)| {
            let draining = if member.draining { " draining" } else { "" };
            format!("{id}={}{draining}", member.node.name)
        });
        let views = layout.views.values().map(|view| {
            let on = |grid: &Grid| Vec::from_iter(grid.copies().map(|(_, copy)| copy.worker));
            let serving = view.serving().map(on).unwrap_or_default();
            let building = view.lifecycle.build().map(|build| on(&build.grid));
            let building = building.map(|on| format!(" -> {on:?}")).unwrap_or_default();
            format!("{} on {serving:?}{building}", view.view.name)
        });
        format!(
            "{leader} leads; assignment {}; workers {}; {}",
            assignment.collect::<Vec<_>>().join(", "),
            workers.collect::<Vec<_>>().join(", "),
            views.collect::<Vec<_>>().join("; ")
        )
    }
}
