//! Which worker gets each new cell.

use std::collections::{BTreeMap, BTreeSet};

use super::suspects::Suspects;
use crate::control::{Grid, Layout, WorkerId};

/// The workers that may be given cells, and how many each is serving or building.
pub struct Loads(BTreeMap<WorkerId, usize>);

impl Loads {
    pub fn new(layout: &Layout, suspects: &Suspects) -> Self {
        let eligible = layout
            .workers
            .iter()
            .filter(|(id, member)| !member.draining && !suspects.include(**id));
        let mut loads: BTreeMap<_, _> = eligible.map(|(id, _)| (*id, 0)).collect();
        for view in layout.views.values() {
            let grid = view
                .build
                .as_ref()
                .map(|build| &build.grid)
                .or(view.serving());
            for cell in grid.iter().flat_map(|grid| &grid.cells) {
                loads.entry(cell.worker).and_modify(|load| *load += 1);
            }
        }
        Self(loads)
    }

    pub fn workers(&self) -> usize {
        self.0.len()
    }

    /// A worker for each of `cells` cells, as evenly as can be. A cell stays where the same place in
    /// `old` is if it can, since most of its rows are then already there. `None` with no workers.
    pub fn spread(&mut self, cells: usize, old: Option<&Grid>) -> Option<Vec<WorkerId>> {
        let most_each = cells.div_ceil(self.workers().max(1));
        let mut taken: BTreeMap<WorkerId, usize> = BTreeMap::new();
        let stay = |index: usize| {
            let worker = old?.cells.get(index)?.worker;
            let count = taken.entry(worker).or_default();
            (self.0.contains_key(&worker) && *count < most_each).then(|| *count += 1)?;
            Some(worker)
        };
        let staying = (0..cells).map(stay).collect();
        self.fill(staying)
    }

    /// Gives each gap to the worker with the fewest of these cells, and then the fewest of all.
    pub fn fill(&mut self, workers: Vec<Option<WorkerId>>) -> Option<Vec<WorkerId>> {
        let mut here: BTreeMap<WorkerId, usize> = BTreeMap::new();
        for worker in workers.iter().flatten() {
            *here.entry(*worker).or_default() += 1;
        }
        let rank =
            |(id, load): (&WorkerId, &usize)| (here.get(id).copied().unwrap_or(0), *load, *id);
        let mut idlest: BTreeSet<_> = self.0.iter().map(rank).collect();
        let mut next = || {
            let (here, load, id) = idlest.pop_first()?;
            idlest.insert((here + 1, load + 1, id));
            self.0.insert(id, load + 1);
            Some(id)
        };
        workers
            .into_iter()
            .map(|worker| worker.or_else(&mut next))
            .collect()
    }
}
