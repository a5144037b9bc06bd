//! Which worker gets each new cell.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Deployment, Grid, Layout, WorkerId};
use skewproof_query::Replicas;

use crate::building::space::Space;
use crate::detecting::suspects::Suspects;

/// The workers that may be given cells, and how many each is serving or building.
pub struct CellCounts {
    cells: BTreeMap<WorkerId, usize>,
    /// How many of these workers come before each one on its own machine.
    seats: BTreeMap<WorkerId, usize>,
    /// A number for each worker's machine.
    machines: BTreeMap<WorkerId, usize>,
    /// The incarnation of each worker's process.
    processes: BTreeMap<WorkerId, u64>,
    /// How many copies of each cell the view that is being placed should have.
    pub replicas: Replicas,
    /// The workers that this view has lately left behind. They get none of its cells.
    avoided: BTreeSet<WorkerId>,
    /// Those that get none of its second copies.
    pub without_twins: BTreeSet<WorkerId>,
    /// The memory that is left for second copies.
    pub space: Space,
}

impl CellCounts {
    pub fn new(layout: &Layout, suspects: &Suspects) -> Self {
        Self::with_draining(layout, suspects, &BTreeSet::new())
    }

    /// The same, where the `needed` workers may keep cells although they are draining. So may any
    /// worker, if no other is left.
    pub fn with_draining(
        layout: &Layout,
        suspects: &Suspects,
        needed: &BTreeSet<WorkerId>,
    ) -> Self {
        let heard = (layout.workers.iter()).filter(|(id, _)| !suspects.include(**id));
        let are_all_draining = layout.workers.values().all(|it| it.draining);
        let eligible =
            heard.filter(|(id, it)| !it.draining || needed.contains(id) || are_all_draining);
        let (mut loads, mut seats, mut machines) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        let mut hosts: BTreeMap<&str, (usize, usize)> = BTreeMap::new();
        // On one machine the processes take turns too.
        let mut eligible = Vec::from_iter(eligible);
        eligible.sort_by_cached_key(|(_, member)| member.node.thread());
        let processes = eligible.iter().map(|(id, it)| (**id, it.node.process().1));
        let processes = processes.collect();
        for (id, member) in eligible {
            let (address, next) = (member.node.process().0, hosts.len());
            let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
            let (machine, seated) = hosts.entry(host).or_insert((next, 0));
            machines.insert(*id, *machine);
            seats.insert(*id, *seated);
            *seated += 1;
            loads.insert(*id, layout.cells_on(*id));
        }
        Self {
            cells: loads,
            seats,
            machines,
            processes,
            replicas: Replicas::One,
            avoided: BTreeSet::new(),
            without_twins: BTreeSet::new(),
            space: Space::default(),
        }
    }

    /// Says what the next view to be placed needs. Its laggards are used only if the other
    /// workers lack the room, and those that cannot read the store only if there is no other worker.
    pub fn prepare_for(
        &mut self,
        view: &Deployment,
        laggards: BTreeSet<WorkerId>,
        without_store: BTreeSet<WorkerId>,
    ) {
        let leaves_some = |avoided: &BTreeSet<_>| self.cells.keys().any(|id| !avoided.contains(id));
        let (id, unfit) = (view.view.id, &laggards | &without_store);
        let others = || Vec::from_iter(self.cells.keys().copied().filter(|it| !unfit.contains(it)));
        let are_needed = !laggards.is_empty() && !self.space.fits_on(id, &others());
        let choices = (!are_needed).then_some(unfit).into_iter();
        let avoided = choices.chain([without_store]).find(leaves_some);
        self.avoided = avoided.unwrap_or_default();
        let laggards = laggards.into_iter().filter(|_| are_needed);
        self.without_twins = laggards.chain(self.space.without_disk_for(id)).collect();
        self.replicas = view.options.replicas;
    }

    /// The workers that may be given cells of that view, each with its number of cells.
    pub fn usable(&self) -> impl Iterator<Item = (WorkerId, usize)> {
        let usable = (self.cells.iter()).filter(|(id, _)| !self.avoided.contains(id));
        usable.map(|(id, load)| (*id, *load))
    }

    pub fn is_usable(&self, worker: WorkerId) -> bool {
        self.cells.contains_key(&worker) && !self.avoided.contains(&worker)
    }

    /// Those workers, in an order in which the machines take turns.
    pub fn by_turns(&self) -> Vec<WorkerId> {
        let mut workers = Vec::from_iter(self.usable().map(|(id, _)| id));
        workers.sort_by_key(|id| self.seats[id]);
        workers
    }

    /// How many workers come before this one on its own machine.
    pub fn seat(&self, worker: WorkerId) -> usize {
        self.seats.get(&worker).copied().unwrap_or(0)
    }

    /// A number that is the same for the workers of one machine.
    pub fn machine(&self, worker: WorkerId) -> usize {
        self.machines.get(&worker).copied().unwrap_or(usize::MAX)
    }

    /// Whether these workers are the same, or run in the same process.
    pub fn share_a_process(&self, one: WorkerId, other: WorkerId) -> bool {
        self.processes.get(&one) == self.processes.get(&other)
    }

    pub fn workers(&self) -> usize {
        self.cells.len()
    }

    /// Chooses a worker for each of `cells` cells, as evenly as possible. A cell prefers the worker
    /// that has the same index in `old`, since most of its rows are already there. Returns `None`
    /// if there are no workers.
    pub fn spread(&mut self, cells: usize, old: Option<&Grid>) -> Option<Vec<WorkerId>> {
        let most_each = cells.div_ceil(self.usable().count().max(1));
        let mut taken: BTreeMap<WorkerId, usize> = BTreeMap::new();
        let stay = |index: usize| {
            let worker = old?.cells.get(index)?.worker;
            let count = taken.entry(worker).or_default();
            (self.is_usable(worker) && *count < most_each).then(|| *count += 1)?;
            Some(worker)
        };
        let staying = (0..cells).map(stay).collect();
        self.fill(staying)
    }

    /// Fills each `None` in `workers` with the worker that has the fewest cells of this grid. Ties
    /// go to the one with the fewest cells overall.
    /// Among equals the machines take turns, so that a lost machine's cells are rebuilt on all the
    /// others at once.
    pub fn fill(&mut self, workers: Vec<Option<WorkerId>>) -> Option<Vec<WorkerId>> {
        let mut here: BTreeMap<WorkerId, usize> = BTreeMap::new();
        for worker in workers.iter().flatten() {
            *here.entry(*worker).or_default() += 1;
        }
        let rank = |(id, load): (WorkerId, usize)| {
            (
                here.get(&id).copied().unwrap_or(0),
                load,
                self.seats[&id],
                id,
            )
        };
        let mut idlest: BTreeSet<_> = self.usable().map(rank).collect();
        let mut next = || {
            let (here, load, seat, id) = idlest.pop_first()?;
            idlest.insert((here + 1, load + 1, seat, id));
            self.cells.insert(id, load + 1);
            Some(id)
        };
        workers
            .into_iter()
            .map(|worker| worker.or_else(&mut next))
            .collect()
    }
}
