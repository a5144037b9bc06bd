//! How much memory the workers have left for second copies.
//!
//! A worker that overflows drops all its cells of the view, and the view is then built again. So a
//! second copy is only made where it is expected to fit, and its cell otherwise does without.
//!
//! Workers report a size for each view, and not for each cell. A cell is taken to be as large as the
//! mean of its view's copies on its worker, and a new plan to divide the view evenly. Rows that can freeze
//! take only the memory that they cannot do without.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Deployment, Layout, ViewId, WorkerId};
use skewproof_hypercube::CellIndex;
use skewproof_net::ViewWork;
use skewproof_query::Replicas;

use crate::detecting::liveness::Liveness;
use crate::nodes::room::USABLE;

type Bytes = BTreeMap<WorkerId, f64>;

/// What the workers hold, or will once the builds that have begun are done. By default everything fits.
#[derive(Default)]
pub struct Space {
    /// What is left on each worker that has a limit.
    free: Bytes,
    views: BTreeMap<ViewId, ViewSize>,
    /// The workers that can keep no frozen rows but those that are saved.
    pub full_disks: BTreeSet<WorkerId>,
}

struct ViewSize {
    held: Bytes,
    /// The size of each serving cell.
    cells: Vec<f64>,
    /// Whether it has lost all its cells, and with them the figures of its size.
    is_unknown: bool,
    /// Whether the workers of its serving cells have all reported since those took over.
    is_measured: bool,
    has_frozen_rows: bool,
}

impl ViewSize {
    fn new(deployment: &Deployment, reports: &BTreeMap<WorkerId, &ViewWork>) -> Self {
        let grid = deployment.serving();
        let mut copies = BTreeMap::<WorkerId, f64>::new();
        for (_, copy) in grid.iter().flat_map(|grid| grid.copies()) {
            *copies.entry(copy.worker).or_default() += 1.0;
        }
        // A worker counts new copies towards its limit only once it has heard that their build is over.
        let held = reports.iter().map(|(worker, work)| {
            let mean = work.state_bytes.saturating_sub(work.freezable_bytes) as f64
                / work.cells.max(1) as f64;
            let serving = mean * copies.get(worker).unwrap_or(&0.0);
            (*worker, serving.max(work.needed_bytes() as f64))
        });
        let held = Bytes::from_iter(held);
        let size = |worker| held.get(&worker).map_or(0.0, |it| it / copies[&worker]);
        let cells = grid.iter().flat_map(|grid| &grid.cells);
        Self {
            cells: cells.map(|cell| size(cell.worker)).collect(),
            held,
            has_frozen_rows: reports.values().any(|it| it.frozen_bytes > 0),
            is_unknown: grid.is_none() && deployment.emptied_at > 0,
            is_measured: grid.is_none_or(|grid| {
                let is_current = |work: &&ViewWork| work.cells > 0 && work.version >= grid.from;
                (grid.cells.iter()).all(|it| reports.get(&it.worker).is_some_and(is_current))
            }),
        }
    }

    /// The mean size of a cell, if the view had this many.
    fn divided_by(&self, cells: usize) -> f64 {
        self.cells.iter().sum::<f64>() / cells.max(1) as f64
    }
}

impl Space {
    pub fn new(layout: &Layout, liveness: &Liveness) -> Self {
        let mut space = Self::default();
        if (layout.views.values()).all(|it| it.options.replicas == Replicas::One) {
            return space;
        }
        let mut reports = BTreeMap::<ViewId, BTreeMap<_, _>>::new();
        for (&worker, member) in &layout.workers {
            let Some(report) = liveness.report(&member.node) else {
                continue;
            };
            (space.free).extend(report.memory_limit.map(|it| (worker, it as f64 * USABLE)));
            for work in &report.views {
                reports.entry(work.view).or_default().insert(worker, work);
            }
        }
        for (id, deployment) in &layout.views {
            let mut size = ViewSize::new(deployment, &reports.remove(id).unwrap_or_default());
            if let Some(build) = deployment.lifecycle.build() {
                let (each, mut coming) = (size.divided_by(build.grid.cells.len()), Bytes::new());
                for (_, copy) in build.grid.copies() {
                    *coming.entry(copy.worker).or_default() += each;
                }
                for (worker, bytes) in coming {
                    let held = size.held.entry(worker).or_default();
                    *held = held.max(bytes);
                }
            }
            for (worker, bytes) in &size.held {
                space.free.entry(*worker).and_modify(|free| *free -= bytes);
            }
            space.views.insert(*id, size);
        }
        space
    }

    /// Sets memory aside for the new copies of a build that has just been decided on, whose grid has
    /// this many `cells`.
    pub fn reserve(&mut self, view: ViewId, cells: usize, workers: impl Iterator<Item = WorkerId>) {
        let each = self.views.get(&view).map_or(0.0, |it| it.divided_by(cells));
        for worker in workers {
            self.free.entry(worker).and_modify(|free| *free -= each);
        }
    }

    /// Whether it is too early to tell if more copies of the view's cells would fit.
    pub fn awaits_sizes(&self, view: ViewId) -> bool {
        !self.free.is_empty() && self.views.get(&view).is_some_and(|it| !it.is_measured)
    }

    /// The workers on which a second copy of the view would grow without end.
    pub fn without_disk_for(&self, view: ViewId) -> impl Iterator<Item = WorkerId> {
        let freezes = self.views.get(&view).is_some_and(|it| it.has_frozen_rows);
        self.full_disks.iter().copied().filter(move |_| freezes)
    }

    /// Whether one copy of each of the view's cells would fit on these workers, spread evenly.
    pub fn fits_on(&self, view: ViewId, workers: &[WorkerId]) -> bool {
        let cells = self.views.get(&view).map_or(0, |it| it.cells.len());
        let budget = self.for_new_grid(view, cells);
        let needed = budget.size(0) * cells.div_ceil(workers.len().max(1)) as f64;
        (workers.iter()).all(|it| needed <= budget.left_on(*it))
    }

    /// The budget for more copies of the view's serving cells.
    pub fn for_more_copies(&self, view: ViewId) -> Budget {
        let sizes = self.views.get(&view).map(|it| it.cells.clone());
        Budget {
            free: self.free.clone(),
            sizes: sizes.unwrap_or_default(),
        }
    }

    /// The budget for all the copies of a grid that takes the place of the view's present one.
    pub fn for_new_grid(&self, view: ViewId, cells: usize) -> Budget {
        let Some(size) = self.views.get(&view) else {
            return Budget::default();
        };
        let without =
            |(id, free): (&WorkerId, &f64)| (*id, free + size.held.get(id).unwrap_or(&0.0));
        // Such a view gets its second copies once it has been measured again.
        let each = match size.is_unknown {
            true => f64::INFINITY,
            false => size.divided_by(cells),
        };
        Budget {
            free: self.free.iter().map(without).collect(),
            sizes: vec![each; cells],
        }
    }
}

/// What is left for the copies of one grid, as they are placed.
#[derive(Default)]
pub struct Budget {
    pub free: Bytes,
    /// The size of each cell.
    pub sizes: Vec<f64>,
}

impl Budget {
    pub fn size(&self, cell: CellIndex) -> f64 {
        self.sizes.get(cell).copied().unwrap_or(0.0)
    }

    pub fn left_on(&self, worker: WorkerId) -> f64 {
        self.free
            .get(&worker)
            .map_or(f64::INFINITY, |it| it.max(0.0))
    }

    pub fn fits(&self, cell: CellIndex, worker: WorkerId) -> bool {
        self.size(cell) <= self.left_on(worker)
    }

    pub fn take(&mut self, cell: CellIndex, worker: WorkerId) {
        let size = self.size(cell);
        self.free.entry(worker).and_modify(|free| *free -= size);
    }
}

#[cfg(test)]
mod tests {
    use skewproof_control::{ControlState, Entry, STORED};

    use super::*;

    #[test]
    fn a_view_that_has_lost_its_cells_is_not_taken_for_small() {
        let mut state = ControlState::default();
        let definitions = [
            "CREATE STREAM s (k INT)",
            "CREATE MATERIALIZED VIEW v WITH (replicas = 2) AS SELECT k FROM s",
        ];
        for (id, sql) in (0..).zip(definitions) {
            let command = skewproof_define::command(&state, sql).expect("it is valid");
            let entry = Entry::Command { id, command };
            let bytes = STORED.encode(&entry);
            state.apply(entry, &bytes);
        }
        let view = state.catalog.view("v").expect("it exists").id;
        let has_room = |emptied_at, worker| {
            let mut layout = Layout::clone(&state.layout);
            layout.views.edit(view, |it| it.emptied_at = emptied_at);
            let mut space = Space::new(&layout, &Liveness::default());
            space.free.insert(1, 100.0);
            space.for_new_grid(view, 2).fits(0, worker)
        };
        assert!(has_room(0, 1), "it is new");
        assert!(!has_room(1, 1));
        assert!(has_room(1, 2), "that worker has no limit");
    }
}
