//! Random plans, for tests that answers do not depend on the plan.

use std::time::Duration;

use crate::{
    JoinGraph, Plan, Planner, Proposal, Replanning, Situation,
    hash::{self, Dice},
    plan::{Digit, HotKeySplit, MAX_CELLS},
};

/// Moves every view to an arbitrary plan this often, whatever its traffic.
#[derive(Debug)]
pub struct Shuffle(pub Duration);

impl Replanning for Shuffle {
    fn interval(&self) -> Duration {
        self.0
    }

    fn propose(
        &self,
        planner: &mut Planner,
        now_ms: u64,
        situation: &Situation<'_>,
        fingerprint: &dyn Fn(i64) -> u64,
    ) -> Option<Proposal> {
        let (graph, small_integers) = (planner.graph(), Vec::from_iter((0..12).map(fingerprint)));
        // Views that are shuffled at the same moment should not all draw alike.
        let variables = graph
            .aliases
            .iter()
            .flatten()
            .map(|&variable| variable as u64);
        let seed = variables.fold(hash::mix(now_ms, situation.plan.cells() as u64), hash::mix);
        let plan = match seed % 2 {
            0 => Plan::arbitrary(graph, seed, situation.workers + 2, &small_integers),
            _ => (situation.plan).arbitrary_repartition(graph, seed, &small_integers),
        };
        let reason = "plans are being shuffled".into();
        Some(Proposal { plan, reason })
    }
}

impl Plan {
    /// A correct plan drawn from `seed`, which treats some of `likely_values` as hot.
    pub fn arbitrary(
        graph: &JoinGraph,
        seed: u64,
        cells_at_most: usize,
        likely_values: &[u64],
    ) -> Plan {
        let mut dice = Dice(seed);
        let bound: Vec<usize> = (0..graph.variables.len())
            .filter(|&variable| graph.binders(variable).next().is_some())
            .collect();
        let mut shares = vec![1; graph.variables.len()];
        let mut room = cells_at_most.clamp(1, MAX_CELLS);
        while room > 1 && !bound.is_empty() && dice.below(12) > 0 {
            let widest = 1 + dice.below(room - 1);
            let ways = 2 + dice.below(widest);
            shares[bound[dice.below(bound.len())]] *= ways;
            room /= ways;
        }
        let mut plan = Plan::grid(&shares);
        for axis in &mut plan.axes {
            for _ in 0..dice.below(2 * likely_values.len().min(16) + 1) {
                let value = likely_values[dice.below(likely_values.len())];
                let split = arbitrary_split(graph, axis.variable, axis.share, &mut dice);
                axis.splits.insert(value, split);
            }
        }
        plan
    }

    /// This plan with the splits of one or two of `likely_values` made, changed or ended.
    #[must_use]
    pub fn arbitrary_repartition(
        &self,
        graph: &JoinGraph,
        seed: u64,
        likely_values: &[u64],
    ) -> Plan {
        let (mut dice, mut plan) = (Dice(seed), self.clone());
        if plan.axes.is_empty() || likely_values.is_empty() {
            return plan;
        }
        for _ in 0..=dice.below(2) {
            let axis = &mut plan.axes[dice.below(self.axes.len())];
            let value = likely_values[dice.below(likely_values.len())];
            if axis.splits.remove(&value).is_none() || dice.below(2) == 0 {
                let split = arbitrary_split(graph, axis.variable, axis.share, &mut dice);
                axis.splits.insert(value, split);
            }
        }
        plan
    }
}

fn arbitrary_split(
    graph: &JoinGraph,
    variable: usize,
    share: usize,
    dice: &mut Dice,
) -> HotKeySplit {
    let binders: Vec<usize> = graph.binders(variable).collect();
    let mut digits = Vec::new();
    let mut room = share;
    while room > 1 && dice.below(8) > 0 {
        let mut variables = graph.aliases[binders[dice.below(binders.len())]].clone();
        variables.retain(|&other| other != variable && dice.below(3) > 0);
        let ways = 2 + dice.below(room - 1);
        room /= ways;
        digits.push(Digit { variables, ways });
    }
    let mut split = HotKeySplit { start: 0, digits };
    split.start = dice.below(share - split.width() + 1);
    split
}
