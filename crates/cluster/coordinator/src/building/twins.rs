//! Which worker gets each second copy of a cell.
//!
//! A twin goes to another machine than its cell, or to another process if there is only one machine.
//! Among those it goes to the worker with the fewest copies of the grid. The twins of one machine's
//! cells are spread over all the other machines, which then share the work when it is lost.
//! A cell gets no twin while no such worker has [the memory](crate::building::space) for it.

use std::collections::BTreeMap;

use skewproof_control::{Grid, ViewId, WorkerId};
use skewproof_hypercube::CellIndex;
use skewproof_query::Replicas;

use crate::building::placement::CellCounts;
use crate::building::space::Budget;

/// For each index that is to have a twin, the worker of a new one, or `None` to keep the serving one.
pub type Twins = BTreeMap<CellIndex, Option<WorkerId>>;

/// The twins of the cells that a build keeps, which are those for which `workers` names no worker.
pub fn kept(serving: Option<&Grid>, workers: &[Option<WorkerId>]) -> Twins {
    let indexes = serving.into_iter().flat_map(|grid| grid.twins.keys());
    let kept = indexes.filter(|index| workers.get(**index) == Some(&None));
    kept.map(|index| (*index, None)).collect()
}

/// The twins for a build that may change the plan. Each new cell gets a new twin, which is sent the
/// same history. A cell that is kept gets none, because its sources send it only what it gains.
pub fn for_build(
    loads: &CellCounts,
    view: ViewId,
    old: Option<&Grid>,
    workers: &[Option<WorkerId>],
) -> Twins {
    let mut twins = kept(old, workers);
    if loads.replicas == Replicas::One {
        return twins;
    }
    let old_cell = |index: usize| Some(old?.cells.get(index)?.worker);
    let places = (workers.iter().enumerate()).filter_map(|(at, new)| new.or_else(|| old_cell(at)));
    let places = Vec::from_iter(places);
    let mut copies = Copies::new(loads, loads.space.for_new_grid(view, places.len()), &places);
    for (index, place) in places.iter().enumerate() {
        copies.budget.take(index, *place);
    }
    for (index, twin) in old.into_iter().flat_map(|grid| &grid.twins) {
        if twins.contains_key(index) && copies.budget.fits(*index, twin.worker) {
            copies.add_twin(places[*index], twin.worker);
            copies.budget.take(*index, twin.worker);
        } else {
            twins.remove(index);
        }
    }
    let new = (workers.iter().enumerate()).filter_map(|(index, cell)| Some((index, (*cell)?)));
    twins.extend(copies.place_twins(new.collect()));
    twins
}

/// The twins that `grid` should have under its own plan, once its cells are on `places`. A serving
/// twin is replaced only if it is in the wrong place, or if that makes the workers more even.
/// At most `moves` are replaced for the second reason.
pub fn even_out(
    loads: &CellCounts,
    budget: Budget,
    grid: &Grid,
    places: &[WorkerId],
    mut moves: usize,
) -> Twins {
    let mut twins = Twins::new();
    if loads.replicas == Replicas::One {
        return twins;
    }
    let mut copies = Copies::new(loads, budget, places);
    for (index, (place, cell)) in places.iter().zip(&grid.cells).enumerate() {
        if *place != cell.worker {
            copies.budget.take(index, *place);
        }
    }
    for (index, twin) in &grid.twins {
        if copies.suits(places[*index], twin.worker) {
            copies.add_twin(places[*index], twin.worker);
            twins.insert(*index, None);
        }
    }
    let lacking = (places.iter().copied().enumerate()).filter(|(at, _)| !twins.contains_key(at));
    twins.extend(copies.place_twins(lacking.collect()));
    let fewest = copies.fewest();
    for (index, twin) in &grid.twins {
        if moves > 0
            && twins.get(index) == Some(&None)
            && copies.count(twin.worker) > fewest + 1
            && let Some(idler) = copies.move_twin(*index, places[*index], twin.worker)
        {
            twins.insert(*index, Some(idler));
            moves -= 1;
        }
    }
    if twins.values().all(Option::is_none) {
        twins.extend(copies.make_way(grid, places, &twins).into_iter().flatten());
    }
    twins
}

/// The copies of one grid that have been placed so far.
struct Copies<'a> {
    loads: &'a CellCounts,
    budget: Budget,
    has_several_machines: bool,
    /// How many each worker has, for the workers that may be given more.
    counts: BTreeMap<WorkerId, usize>,
    /// How many cells of the first machine have their twins on the second.
    pairs: BTreeMap<(usize, usize), usize>,
}

impl<'a> Copies<'a> {
    fn new(loads: &'a CellCounts, budget: Budget, cells: &[WorkerId]) -> Self {
        let workers = (loads.usable()).filter(|(worker, _)| !loads.without_twins.contains(worker));
        let mut counts = BTreeMap::from_iter(workers.map(|(worker, _)| (worker, 0)));
        for worker in cells {
            counts.entry(*worker).and_modify(|count| *count += 1);
        }
        let mut machines = counts.keys().map(|worker| loads.machine(*worker));
        let first = machines.next();
        Self {
            has_several_machines: machines.any(|machine| Some(machine) != first),
            loads,
            budget,
            counts,
            pairs: BTreeMap::new(),
        }
    }

    fn count(&self, worker: WorkerId) -> usize {
        self.counts.get(&worker).copied().unwrap_or(0)
    }

    fn machines(&self, cell: WorkerId, twin: WorkerId) -> (usize, usize) {
        (self.loads.machine(cell), self.loads.machine(twin))
    }

    /// Whether the worker `twin` may hold the second copy of a cell on the worker `cell`.
    fn suits(&self, cell: WorkerId, twin: WorkerId) -> bool {
        let (first, second) = self.machines(cell, twin);
        self.counts.contains_key(&twin)
            && !self.loads.share_a_process(cell, twin)
            && (first != second || !self.has_several_machines)
    }

    fn best_for(&self, index: CellIndex, cell: WorkerId) -> Option<WorkerId> {
        let candidates = (self.loads.usable())
            .filter(|(worker, _)| self.budget.fits(index, *worker) && self.suits(cell, *worker));
        let rank = |(worker, load): &(WorkerId, usize)| {
            let shared = self.pairs.get(&self.machines(cell, *worker));
            (self.count(*worker), shared.copied(), *load)
        };
        candidates.min_by_key(rank).map(|(worker, _)| worker)
    }

    fn add_twin(&mut self, cell: WorkerId, twin: WorkerId) {
        self.counts.entry(twin).and_modify(|count| *count += 1);
        *self.pairs.entry(self.machines(cell, twin)).or_default() += 1;
    }

    fn fewest(&self) -> usize {
        self.counts.values().copied().min().unwrap_or(0)
    }

    /// Places a new twin for each of these cells, which are given by their indexes and workers.
    fn place_twins(&mut self, mut cells: Vec<(CellIndex, WorkerId)>) -> Twins {
        // The machines take turns, so that the last one is not left with the few workers that remain.
        cells.sort_by_key(|(_, cell)| self.loads.seat(*cell));
        let mut placed = Vec::new();
        for (index, cell) in cells {
            if let Some(twin) = self.best_for(index, cell) {
                self.add_twin(cell, twin);
                self.budget.take(index, twin);
                placed.push((index, cell, twin));
            }
        }
        // The last cells may have found idle workers only on their own machine.
        let fewest = self.fewest();
        let settle = |(index, cell, twin)| match self.count(twin) > fewest + 1 {
            true => (index, self.move_twin(index, cell, twin).or(Some(twin))),
            false => (index, Some(twin)),
        };
        placed.into_iter().map(settle).collect()
    }

    /// Moves a twin to another worker and returns that worker, if the move makes them more even.
    fn move_twin(&mut self, index: CellIndex, cell: WorkerId, twin: WorkerId) -> Option<WorkerId> {
        let count = self.count(twin);
        let idler = (self.best_for(index, cell)).filter(|idler| count > self.count(*idler) + 1)?;
        self.counts.insert(twin, count - 1);
        self.add_twin(cell, idler);
        self.budget.take(index, idler);
        Some(idler)
    }

    /// Gives a cell that lacks a twin the place of a `kept` one, which moves to a worker with room. That
    /// is needed when only the cell's own worker or machine has any.
    fn make_way(&self, grid: &Grid, places: &[WorkerId], kept: &Twins) -> Option<Twins> {
        let budget = &self.budget;
        let lacking = Vec::from_iter((0..places.len()).filter(|at| !kept.contains_key(at)));
        let mut serving = grid.twins.iter().filter(|(at, _)| kept.contains_key(at));
        serving.find_map(|(&moved, twin)| {
            let freed = budget.left_on(twin.worker) + budget.size(moved);
            let fits =
                |at: &&usize| self.suits(places[**at], twin.worker) && budget.size(**at) <= freed;
            let helped = *lacking.iter().find(fits)?;
            let roomy = self
                .best_for(moved, places[moved])
                .filter(|it| *it != twin.worker)?;
            Some([(moved, Some(roomy)), (helped, Some(twin.worker))].into())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use skewproof_control::{DerivedRows, Layout, Member, Node, Placement, Role};

    use super::*;
    use crate::detecting::liveness::Liveness;
    use crate::detecting::suspects::Suspects;

    /// Worker `n` is on machine `n / each`.
    fn loads(machines: u64, each: u64) -> CellCounts {
        let member = |id: u64| Member {
            node: Node {
                name: id.to_string().into(),
                incarnation: id,
                role: Role::Worker,
                address: format!("machine{}:{id}", id / each).into(),
            },
            joined: 0,
            draining: false,
        };
        let layout = Layout {
            workers: (0..machines * each).map(|id| (id, member(id))).collect(),
            ..Layout::default()
        };
        let mut loads = CellCounts::new(&layout, &Suspects::new(&layout, &Liveness::default()));
        loads.replicas = Replicas::Two;
        loads
    }

    /// The twin of each worker's cell.
    fn placed(machines: u64, each: u64) -> Vec<WorkerId> {
        let cells = Vec::from_iter((0..machines * each).map(Some));
        (for_build(&loads(machines, each), 0, None, &cells)
            .into_values()
            .flatten())
        .collect()
    }

    #[test]
    fn a_twin_waits_for_room_and_another_makes_way_for_it() {
        let on = |worker| Placement { id: 0, worker };
        let grid = Grid {
            has_baseline: true,
            derived: DerivedRows::Complete,
            id: 0,
            plan_id: 0,
            plan: std::sync::Arc::default(),
            cells: (0..3).map(on).collect(),
            twins: [(0, on(1)), (1, on(0))].into(),
            born: 0,
            from: 0,
            until: 0,
        };
        let twins = |free: [f64; 3]| {
            let budget = Budget {
                free: (0..).zip(free).collect(),
                sizes: vec![10.0; 3],
            };
            Vec::from_iter(even_out(&loads(1, 3), budget, &grid, &[0, 1, 2], 0))
        };
        assert_eq!(twins([9.0, 9.0, 9.0]), [(0, None), (1, None)]);
        assert_eq!(
            twins([9.0, 10.0, 9.0]),
            [(0, None), (1, None), (2, Some(1))]
        );
        assert_eq!(
            twins([9.0, 9.0, 10.0]),
            [(0, Some(2)), (1, None), (2, Some(1))]
        );
    }

    #[test]
    fn a_machines_twins_are_on_all_the_other_machines_and_the_workers_stay_even() {
        let twins = placed(10, 20);
        for (machine, twins) in (0..).zip(twins.chunks(20)) {
            let others = BTreeSet::from_iter(twins.iter().map(|twin| twin / 20));
            assert!(!others.contains(&machine) && others.len() == 9);
        }
        let held = |worker| twins.iter().filter(|twin| **twin == worker).count();
        assert!(twins.len() == 200 && (0..200).all(|worker| held(worker) == 1));
    }

    #[test]
    fn on_one_machine_a_twin_is_on_another_worker_if_there_is_one() {
        assert_eq!(placed(1, 2), [1, 0]);
        assert_eq!(placed(1, 1), [0; 0]);
    }
}
