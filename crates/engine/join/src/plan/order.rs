//! The orders in which a node may visit its tables to join a change.
//!
//! No single order is fixed. For each set of bound variables, the plan lists every table that could
//! bind more, and each tuple takes the one with the fewest matching rows. A table whose key is
//! fully bound is only probed. For binary relations this is the generic worst-case-optimal join. In
//! a triangle query, for example, a new edge at a high-degree vertex walks the neighbours of its
//! other end.

use std::collections::{BTreeMap, BTreeSet};

use super::JoinSource;
use crate::storage::TableShape;

/// Past this many stages a node offers one choice in each, so that its plan stays small.
const STAGES_WITH_CHOICES: usize = 256;

/// What follows once a tuple has taken a row from some table.
#[derive(Default)]
pub(crate) struct JoinStep {
    /// The other sources whose keys have just become bound.
    pub probes: Vec<usize>,
    pub stage: usize,
}

/// A source that can bind more of a tuple.
pub(crate) struct Choice {
    pub source: usize,
    pub lookup: usize,
    /// The slots that hold the lookup's key.
    pub known: Vec<usize>,
    pub then: JoinStep,
}

type Slots = BTreeSet<usize>;

struct OrderPlanner<'a> {
    sources: &'a [JoinSource],
    tables: &'a mut [TableShape],
    stages: Vec<Vec<Choice>>,
    numbers: BTreeMap<Slots, usize>,
}

/// Sets each source's entry, adds the lookups that the steps use, and returns the stages.
pub(super) fn plan(sources: &mut [JoinSource], tables: &mut [TableShape]) -> Vec<Vec<Choice>> {
    let all: Vec<_> = (0..sources.len()).collect();
    let mut planner = OrderPlanner {
        sources,
        tables,
        stages: Vec::new(),
        numbers: BTreeMap::new(),
    };
    let entries: Vec<_> = all
        .iter()
        .map(|&source| planner.step(&Slots::new(), &all, source))
        .collect();
    let stages = planner.stages;
    for (source, entry) in sources.iter_mut().zip(entries) {
        source.entry = entry;
    }
    stages
}

impl OrderPlanner<'_> {
    fn slots(&self, source: usize) -> Slots {
        self.sources[source].slots.iter().copied().collect()
    }

    fn step(&mut self, bound: &Slots, unvisited: &[usize], taken: usize) -> JoinStep {
        let bound = bound | &self.slots(taken);
        let others = unvisited.iter().copied().filter(|&source| source != taken);
        let (probes, unvisited): (Vec<_>, Vec<_>) =
            others.partition(|&source| self.slots(source).is_subset(&bound));
        JoinStep {
            probes,
            stage: self.stage(bound, &unvisited),
        }
    }

    fn stage(&mut self, bound: Slots, unvisited: &[usize]) -> usize {
        if let Some(&stage) = self.numbers.get(&bound) {
            return stage;
        }
        let mut choices = Vec::new();
        for source in self.candidates(&bound, unvisited) {
            let JoinSource { table, slots, .. } = &self.sources[source];
            let (columns, known) = slots
                .iter()
                .copied()
                .enumerate()
                .filter(|(_, slot)| bound.contains(slot))
                .unzip();
            let lookup = self.tables[*table].lookup(columns);
            choices.push(Choice {
                source,
                lookup,
                known,
                then: self.step(&bound, unvisited, source),
            });
        }
        self.numbers.insert(bound, self.stages.len());
        self.stages.push(choices);
        self.stages.len() - 1
    }

    fn candidates(&self, bound: &Slots, unvisited: &[usize]) -> Vec<usize> {
        // A table whose key is part of another's is probed after that one, so it needs no secondary
        // index.
        let is_widest = |source: &usize| {
            let within = |other: &usize| {
                other != source && self.slots(*source).is_subset(&self.slots(*other))
            };
            !unvisited.iter().any(within)
        };
        let (mut linked, apart): (Vec<_>, Vec<_>) = unvisited
            .iter()
            .copied()
            .filter(is_widest)
            .partition(|&source| !self.slots(source).is_disjoint(bound));
        if linked.is_empty() {
            linked.extend(apart.first());
        }
        if self.stages.len() >= STAGES_WITH_CHOICES {
            linked.truncate(1);
        }
        linked
    }
}
