//! Random plans, for tests that answers do not depend on the plan.

use crate::{
    JoinGraph, Plan,
    hash::Dice,
    plan::{Factor, Loan, MAX_CELLS},
};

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
                let loan = arbitrary_loan(graph, axis.variable, axis.share, &mut dice);
                axis.loans.insert(value, loan);
            }
        }
        plan
    }

    /// This plan with the loans of one or two of `likely_values` made, changed or ended.
    #[must_use]
    pub fn arbitrarily_amended(&self, graph: &JoinGraph, seed: u64, likely_values: &[u64]) -> Plan {
        let (mut dice, mut plan) = (Dice(seed), self.clone());
        if plan.axes.is_empty() || likely_values.is_empty() {
            return plan;
        }
        for _ in 0..=dice.below(2) {
            let axis = &mut plan.axes[dice.below(self.axes.len())];
            let value = likely_values[dice.below(likely_values.len())];
            if axis.loans.remove(&value).is_none() || dice.below(2) == 0 {
                let loan = arbitrary_loan(graph, axis.variable, axis.share, &mut dice);
                axis.loans.insert(value, loan);
            }
        }
        plan
    }
}

fn arbitrary_loan(graph: &JoinGraph, variable: usize, share: usize, dice: &mut Dice) -> Loan {
    let binders: Vec<usize> = graph.binders(variable).collect();
    let mut factors = Vec::new();
    let mut room = share;
    while room > 1 && dice.below(8) > 0 {
        let mut variables = graph.aliases[binders[dice.below(binders.len())]].clone();
        variables.retain(|&other| other != variable && dice.below(3) > 0);
        let ways = 2 + dice.below(room - 1);
        room /= ways;
        factors.push(Factor { variables, ways });
    }
    let mut loan = Loan { start: 0, factors };
    loan.start = dice.below(share - loan.width() + 1);
    loan
}
