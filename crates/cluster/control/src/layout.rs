//! The assignment of work to nodes: the member workers, each input partition's router, and each
//! view's cells.
//!
//! A layout records, for each cell, which versions it receives and which versions it answers reads
//! for. One layout therefore describes every version that is still in flight or held, and a node
//! needs only the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{View, ViewOptions};

use crate::{Blob, DerivedRows, Hold, Lifecycle, Node, Position, Start, Version};

/// Identifies one period of a worker's membership. A worker that is evicted and admitted again gets
/// a new, greater id.
pub type WorkerId = u64;
/// Identifies a cell. It is never reused.
pub type CellId = u64;
/// Identifies a [`Grid`]. Later grids have greater ids.
pub type GridId = u64;
/// A view's id in the catalog.
pub type ViewId = u64;

/// Which nodes do what. This is the only part of the control state that workers receive.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layout {
    /// A number that increases with every change to the layout.
    pub epoch: u64,
    /// The workers that are members of the cluster.
    pub workers: BTreeMap<WorkerId, Member>,
    /// The router of each input partition.
    pub assignment: Vec<Option<Node>>,
    /// Every view, with its cells.
    pub views: crate::Deployments,
    /// What has been worked out from the views. It must be reset if they are changed in place.
    #[serde(skip)]
    pub indexed: crate::layout_index::Indexed,
}

/// A worker that has been admitted to the cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    /// The worker's process.
    pub node: Node,
    /// The newest version when the worker was admitted. It receives frames for all later ones.
    pub joined: Version,
    /// Whether an operator has asked for its cells to be moved to other workers.
    pub draining: bool,
}

/// A view and its cells.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Deployment {
    /// The view's definition.
    pub view: Arc<View>,
    /// Its options, as the catalog has them.
    pub options: ViewOptions,
    /// The grids that still answer for some version, oldest first. The last one is serving.
    pub grids: Vec<Grid>,
    /// The view's current state, which includes its running build if it has one.
    pub lifecycle: Lifecycle,
    /// The epoch at which the view last lost all its cells at once. What workers have reported under
    /// earlier layouts is about those cells.
    pub emptied_at: u64,
    /// The reason for its suspension, while it is being tried again. To its readers it is still suspended.
    #[serde(default)]
    pub retried_after: Option<String>,
    /// Whether it is suspended with nothing kept for it, and is therefore not tried again.
    #[serde(default)]
    pub has_let_go: bool,
    /// Whether it is a shared view whose views wait for the end of its suspension.
    #[serde(default)]
    pub keeps_members: bool,
    /// Whether it needs the checkpoint store to be built again, and that may have lost it.
    #[serde(default)]
    pub is_unsaved: bool,
    /// Where it was first built from, once that build has begun.
    #[serde(default)]
    pub start: Option<Start>,
    /// Whether it takes every version for the sake of a sink.
    #[serde(default)]
    pub feeds_sink: bool,
    #[serde(skip)]
    pub(crate) outlined: crate::deployments::Outlined,
}

/// A plan, together with the cell that fills each of its positions.
///
/// A grid may keep cells of the previous grid, at the same indexes. If it has a different plan, it
/// *repartitions* those cells in place. They lose no row, and they add the rows that they gain as
/// part of version `from`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Grid {
    /// The grid's id, which also identifies the build that creates it.
    pub id: GridId,
    /// The first grid that had this plan. Equal ids mean equal plans.
    pub plan_id: GridId,
    /// How rows are divided among the cells.
    pub plan: Arc<Plan>,
    /// The cell at each index of the plan. These are the cells that export rows and save
    /// checkpoints.
    pub cells: Vec<Placement>,
    /// The second copy at each index that has one (see `replicas.rs`). Rows that are sent to the grid
    /// must go to all its [copies](Self::copies).
    pub twins: BTreeMap<CellIndex, Placement>,
    /// Its cells receive every later version in frames. This version and all earlier ones reach
    /// them as history.
    pub born: Version,
    /// The first version that it answers for; `Version::MAX` while it is being built.
    pub from: Version,
    /// The last version that it receives and answers for. It is `Version::MAX` until the grid is
    /// replaced.
    pub until: Version,
    /// Whether its cells together hold exactly the view at the version before `from`, so that the
    /// changes of version `from` can be read from them alone.
    pub has_baseline: bool,
    /// The state of the rows that it has from other views.
    pub derived: DerivedRows,
}

/// A cell and the worker that holds it. A cell never changes its worker.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The cell's id.
    pub id: CellId,
    /// The worker, which may since have been evicted.
    pub worker: WorkerId,
}

/// A grid whose new cells are waiting for their history.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Build {
    /// The grid that will take over.
    pub grid: Grid,
    /// Together, these sources deliver every row of history that a cell of the grid lacks, exactly
    /// once.
    pub sources: Vec<HistorySource>,
    /// For each source, how many times another node has taken it over. It is `None` in a build whose
    /// sources cannot be taken over.
    pub takeovers: Option<Vec<u32>>,
    /// The time of the grid's `born` version. History need not include the records that had left
    /// the view's ranges by then.
    pub time_micros: i64,
}

/// One part of a build's history, and the node that delivers it.
///
/// If its node fails during a recovery, another node takes it over and delivers it from the start
/// (see the `transfer` crate's `loader.rs`). Any other build is aborted.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum HistorySource {
    /// A cell of the serving grid.
    Cell(CellIndex),
    /// Some of the cells in a checkpoint, which one worker reads from the store.
    Checkpoint {
        /// The worker that reads the manifests.
        worker: WorkerId,
        /// The checkpoint's version.
        version: Version,
        /// Each manifest, and the aliases whose pages may hold rows for a new cell.
        manifests: Vec<(crate::Extent, Vec<usize>)>,
        /// The view that saved them, and whose aliases those are, if they have been inherited.
        #[serde(default)]
        saved_by: Option<Arc<View>>,
    },
    /// The records of one input partition, replayed from the log.
    Replay {
        /// The router that replays the partition.
        router: Node,
        /// The input partition.
        partition: u32,
        /// Where the replay starts.
        from: ReplayStart,
        /// Where it ends, which is the partition's position at the grid's `born` version.
        to: Position,
    },
    /// Some slices of the views that this view reads, as they were at the grid's `born` version.
    Views {
        /// The router that asks those views' cells.
        router: Node,
        /// The slices, ascending.
        slices: Vec<u32>,
    },
    /// All that one cell held in a checkpoint, but for its side factors. It is lost with the new cell.
    Attach {
        /// The new cell's worker.
        worker: WorkerId,
        /// The checkpoint's version.
        version: Version,
        /// The index of both cells.
        cell: CellIndex,
        /// The saved cell's manifest.
        manifest: crate::Extent,
    },
}

/// Where a replay starts.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum ReplayStart {
    /// At the point where the view's streams were created. No earlier entry holds any of their
    /// records. This is unrelated to [`Grid::born`], at which a replay ends.
    StreamsCreated(Position),
    /// At a checkpoint. Other sources supply the earlier rows from that checkpoint's cells.
    Checkpoint {
        /// The checkpoint's version.
        version: Version,
        /// The saved state of the partition, including its duplicate filter.
        partition_state: Blob,
        /// The number of the partition's entries that the checkpoint covers.
        offset: u64,
    },
    /// At the start of the trimmed log, with this saved partition state, and after the partition's
    /// archive if it has one. This works only for a view that needs no record that is gone.
    Origin(Blob, Option<Blob>),
    /// The same, for a view that does without the records that are gone.
    Retained(Blob, Option<Blob>),
    /// At a checkpoint that the log no longer reaches. The view's records since then are the last in
    /// the archive.
    Archived {
        /// The checkpoint's version.
        version: Version,
        /// The saved state of the partition at the checkpoint.
        partition_state: Blob,
        /// Its saved state at the start of the trimmed log.
        origin: Blob,
        /// The index of its archive, if it has one.
        archive: Option<Blob>,
    },
}

impl Build {
    /// The index and the saved manifest of each cell that it attaches, or did until that was lost.
    pub fn attached(&self) -> impl Iterator<Item = (CellIndex, crate::Extent)> {
        self.sources.iter().filter_map(|source| match source {
            HistorySource::Attach { cell, manifest, .. } => Some((*cell, *manifest)),
            _ => None,
        })
    }
}

impl HistorySource {
    /// The router that delivers this source, unless a worker does.
    pub fn router(&self) -> Option<&Node> {
        match self {
            Self::Cell(_) | Self::Checkpoint { .. } | Self::Attach { .. } => None,
            Self::Replay { router, .. } | Self::Views { router, .. } => Some(router),
        }
    }
}

impl Layout {
    /// How many routers read an input partition.
    pub fn routers(&self) -> usize {
        let routers: BTreeSet<_> = self.assignment.iter().flatten().collect();
        routers.len()
    }

    /// The input partitions that are assigned to `router`, ascending.
    pub fn partitions_of(&self, router: &Node) -> Vec<u32> {
        let assigned = (0..).zip(&self.assignment);
        Vec::from_iter(assigned.filter_map(|(at, it)| (it.as_ref() == Some(router)).then_some(at)))
    }

    /// The membership of this worker process, if it has one.
    pub fn member(&self, node: &Node) -> Option<(WorkerId, &Member)> {
        let mut members = self.workers.iter();
        members
            .find(|(_, member)| member.node == *node)
            .map(|(id, member)| (*id, member))
    }

    /// The running builds, each with its view.
    pub fn builds(&self) -> impl Iterator<Item = (&Deployment, &Build)> {
        (self.building().0.iter().map(|id| &self.views[id]))
            .filter_map(|view| Some((view, view.lifecycle.build()?)))
    }

    /// Whether the view exists, and has neither failed nor been suspended. A kept view has no logged
    /// input, and the trimming of the log must not wait for it.
    pub fn needs_checkpoints(&self, view: ViewId) -> bool {
        !crate::is_kept(view) && (self.views.get(&view)).is_some_and(|it| it.lifecycle.is_active())
    }

    /// Whether `grid` belongs to a running build.
    pub fn is_building(&self, grid: GridId) -> bool {
        self.building().1.contains(&grid)
    }

    /// Whether every cell of `grid` still has its worker.
    pub fn is_whole(&self, grid: &Grid) -> bool {
        grid.cells
            .iter()
            .all(|cell| self.workers.contains_key(&cell.worker))
    }
}

impl Deployment {
    pub(crate) fn new(view: Arc<View>, options: ViewOptions) -> Self {
        Self {
            view,
            options,
            grids: Vec::new(),
            lifecycle: Lifecycle::Created,
            emptied_at: 0,
            retried_after: None,
            has_let_go: false,
            keeps_members: false,
            is_unsaved: false,
            start: None,
            feeds_sink: false,
            outlined: Default::default(),
        }
    }

    /// Why it is suspended, if it is. That lasts until an attempt to bring it back has succeeded.
    pub fn suspension(&self) -> Option<&str> {
        match &self.lifecycle {
            Lifecycle::Suspended(why) => Some(why),
            _ => self.retried_after.as_deref(),
        }
    }

    /// Whether it is suspended or has failed, so that its readers get an error.
    pub fn is_stopped(&self) -> bool {
        !self.lifecycle.is_active() || self.retried_after.is_some()
    }

    /// The newest grid that has taken over, which answers for all new versions.
    pub fn serving(&self) -> Option<&Grid> {
        self.grids.last()
    }

    /// The grid that answers for `version`.
    pub fn grid_at(&self, version: Version) -> Option<&Grid> {
        self.grids
            .iter()
            .find(|grid| (grid.from..=grid.until).contains(&version))
    }

    /// Every grid, the one being built included.
    pub fn all_grids(&self) -> impl Iterator<Item = &Grid> {
        self.grids
            .iter()
            .chain(self.lifecycle.build().map(|build| &build.grid))
    }

    /// Whether `grid` can be dropped: it has been replaced, its last version is no later than
    /// `settled`, and no reader holds any of its versions.
    pub(crate) fn is_spent(&self, grid: &Grid, settled: Version, hold: &Hold) -> bool {
        grid.until <= settled
            && grid.until < hold.start_for(self.view.id)
            && !hold.any_within(grid.from, grid.until)
    }
}

impl Grid {
    /// Every cell and every twin, each with its index in the plan.
    pub fn copies(&self) -> impl Iterator<Item = (CellIndex, Placement)> {
        let twins = self.twins.iter().map(|(index, twin)| (*index, *twin));
        self.cells.iter().copied().enumerate().chain(twins)
    }

    /// The cell at `index`, and then its twin if it has one.
    pub fn copies_at(&self, index: CellIndex) -> impl Iterator<Item = Placement> {
        let copies = [self.cells.get(index), self.twins.get(&index)];
        copies.into_iter().flatten().copied()
    }

    /// Whether this grid has a different plan from `earlier`, which also has `cell` at `index`.
    pub fn repartitions(&self, earlier: &Grid, index: CellIndex, cell: CellId) -> bool {
        self.plan_id != earlier.plan_id && earlier.copies_at(index).any(|copy| copy.id == cell)
    }
}

impl Build {
    /// How many times `source` has been taken over, if this build allows that.
    pub fn takeovers_of(&self, source: usize) -> Option<u32> {
        // The cells that are resynced cannot discard one source's rows.
        let is_snapshot = matches!(self.sources.get(source)?, HistorySource::Views { .. });
        (self.takeovers.as_ref()?.get(source).copied()).filter(|_| !is_snapshot)
    }

    /// Whether this build created `cell`. Ids come from one counter, and a grid takes its id just
    /// before its new cells take theirs.
    pub fn is_new(&self, cell: &Placement) -> bool {
        cell.id > self.grid.id
    }
}
