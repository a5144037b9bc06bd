//! Who holds what: the workers, the routers of the partitions, and each view's cells.
//!
//! A layout says for each cell which versions it is fed and which it answers for. So one layout
//! serves for every version that is still in flight or held, and a node needs only the newest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::View;

use super::{Hold, Position};
use crate::checkpoint::Blob;
use crate::{Node, Version};

/// One spell of one worker process in the cluster. A worker that is evicted and returns gets a new one.
pub type WorkerId = u64;
pub type CellId = u64;
pub type GridId = u64;
pub type ViewId = u64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layout {
    /// Rises with every change.
    pub epoch: u64,
    pub workers: BTreeMap<WorkerId, Member>,
    /// The router of each input partition.
    pub lanes: Vec<Option<Node>>,
    pub views: BTreeMap<ViewId, Deployment>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Member {
    pub node: Node,
    /// It gets a frame for every version after this one.
    pub joined: Version,
    pub draining: bool,
}

/// A view and its cells.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deployment {
    pub view: Arc<View>,
    /// Oldest first. Each answers from its own `from` until the next one's; the last is serving.
    pub grids: Vec<Grid>,
    pub build: Option<Build>,
    /// Why it has no cells and will get none.
    pub lost: Option<String>,
}

/// A plan with a cell for each of its places.
///
/// A grid may keep cells of the one before it, in the same places. If its plan is another, it
/// *amends* them: they lose no row, and add those that they gain as part of version `from`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Grid {
    pub id: GridId,
    /// The first grid that had this plan. Equal ids mean equal plans.
    pub plan_id: GridId,
    pub plan: Arc<Plan>,
    pub cells: Vec<Placement>,
    /// Frames bring its cells every version after this one. All up to it is history.
    pub born: Version,
    /// The first version that it answers for; `Version::MAX` while it is being built.
    pub from: Version,
    /// The last version that it is fed and answers for; `Version::MAX` until it is replaced.
    pub until: Version,
    /// The times of the versions that it can answer for. It holds the records then in range.
    pub span: Range<i64>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Placement {
    pub id: CellId,
    pub worker: WorkerId,
}

/// A grid whose new cells are waiting for their history.
#[derive(Clone, Serialize, Deserialize)]
pub struct Build {
    pub grid: Grid,
    /// Between them, these deliver each row of history that a cell of the grid lacks, exactly once.
    pub sources: Vec<Source>,
    /// The time that it is built for, which lies in its span.
    pub goal_micros: i64,
    /// The bytes delivered, once all have been and the grid only waits for its span.
    pub delivered: Option<u64>,
}

/// One part of a build's history, and who delivers it. It is delivered by one run of one process or
/// the build is given up, so a cell never has to tell a repeated row from a new one.
#[derive(Clone, Serialize, Deserialize)]
pub enum Source {
    /// A cell of the serving grid.
    Cell(CellIndex),
    /// Some cells of a checkpoint, whose manifests lie in one partition.
    Checkpoint {
        router: Node,
        version: Version,
        /// Each manifest, and the aliases whose pages may hold rows for a new cell.
        manifests: Vec<(Blob, Vec<usize>)>,
        /// This source takes one of several runs of those pages: which, and of how many.
        share: (u8, u8),
    },
    /// One input partition, from a checkpoint or from its start.
    Replay {
        router: Node,
        partition: u32,
        from: Start,
        to: Position,
    },
}

/// Where a replay starts.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum Start {
    /// After a prefix that holds no record of the view's streams.
    Birth(Position),
    /// At a checkpoint whose cells supply all that came before.
    Checkpoint {
        version: Version,
        lane: Blob,
        offset: u64,
    },
    /// Where the log has been trimmed. That serves only a view that needs nothing older.
    Origin(Blob),
}

impl Source {
    pub fn router(&self) -> Option<&Node> {
        match self {
            Self::Cell(_) => None,
            Self::Checkpoint { router, .. } | Self::Replay { router, .. } => Some(router),
        }
    }
}

impl Layout {
    /// How many routers read an input partition.
    pub fn routers(&self) -> usize {
        let routers: BTreeSet<_> = self.lanes.iter().flatten().collect();
        routers.len()
    }

    pub fn member(&self, node: &Node) -> Option<(WorkerId, &Member)> {
        let mut members = self.workers.iter();
        members
            .find(|(_, member)| member.node == *node)
            .map(|(id, member)| (*id, member))
    }

    /// The running builds, each with its view.
    pub fn builds(&self) -> impl Iterator<Item = (&Deployment, &Build)> {
        self.views
            .values()
            .filter_map(|view| Some((view, view.build.as_ref()?)))
    }

    pub fn is_building(&self, grid: GridId) -> bool {
        self.builds().any(|(_, build)| build.grid.id == grid)
    }

    /// Whether every cell of `grid` still has its worker.
    pub fn is_whole(&self, grid: &Grid) -> bool {
        grid.cells
            .iter()
            .all(|cell| self.workers.contains_key(&cell.worker))
    }
}

impl Deployment {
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
            .chain(self.build.as_ref().map(|build| &build.grid))
    }

    /// Whether `grid` is replaced, fully applied and wanted by no reader.
    pub(super) fn is_spent(grid: &Grid, floor: Version, hold: &Hold) -> bool {
        grid.until <= floor && !hold.any_within(grid.from, grid.until)
    }
}

impl Grid {
    /// Whether the cell in this place is `earlier`'s too, under another plan.
    pub fn amends(&self, earlier: &Grid, cell: CellIndex) -> bool {
        let id = |grid: &Grid| grid.cells.get(cell).map(|cell| cell.id);
        self.plan_id != earlier.plan_id && id(self) == id(earlier)
    }
}

impl Build {
    /// Whether it takes over at a cut of this time.
    pub(super) fn is_due(&self, time_micros: i64) -> bool {
        self.delivered.is_some() && self.grid.span.start <= time_micros
    }

    /// Whether `cell` is one of the new ones. Ids rise, and a grid gets its id before its new cells.
    pub fn is_new(&self, cell: &Placement) -> bool {
        cell.id > self.grid.id
    }
}
