//! Decides when a view should change its plan, and to what.

use serde::{Deserialize, Serialize};

use crate::{JoinGraph, Partitioning, Plan, Traffic, shares};

/// What a worker reports about one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellLoad {
    /// The part of recent time that went into joining its rows, from 0 to 1.
    pub busy_fraction: f64,
    /// The size of its state.
    pub state_bytes: u64,
}

/// How things stand for one view.
#[derive(Clone, Copy, Debug)]
pub struct Situation<'a> {
    /// The plan in force.
    pub plan: &'a Plan,
    /// How many workers may hold a cell.
    pub workers: usize,
    /// By cell. May be empty if nothing is known.
    pub cells: &'a [CellLoad],
}

/// A plan worth moving to.
#[derive(Clone, Debug, PartialEq)]
pub struct Proposal {
    /// The new plan.
    pub plan: Plan,
    /// Why, for an operator.
    pub reason: String,
}

/// A hot value that the plan spreads.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeavyHitter {
    /// The variable's name.
    pub variable: String,
    /// The value as text.
    pub value: String,
    /// Its recent rate, after routers have combined records.
    pub records_per_second: f64,
    /// How many cells share it.
    pub cells: usize,
}

/// Plans one view.
#[derive(Debug)]
pub struct Planner {
    graph: JoinGraph,
    partitioning: Partitioning,
    rates: Vec<f64>,
}

impl Planner {
    /// A planner that has seen no traffic.
    pub fn new(graph: JoinGraph, partitioning: Partitioning) -> Planner {
        Planner {
            rates: shares::guessed_rates(&graph),
            graph,
            partitioning,
        }
    }

    /// The plan to start from.
    pub fn initial(&self, workers: usize) -> Plan {
        shares::best_grid(&self.graph, &self.partitioning, &self.rates, workers)
    }

    /// Takes in a router's report.
    pub fn observe(&mut self, _now_ms: u64, _traffic: &Traffic) {}

    /// A better plan, if one repays the move.
    pub fn propose(&mut self, _now_ms: u64, situation: &Situation<'_>) -> Option<Proposal> {
        let plan = self.initial(situation.workers);
        let (before, after) = (situation.plan.cells(), plan.cells());
        (before > situation.workers.max(1) || after * 4 > before * 5).then(|| Proposal {
            plan,
            reason: format!("there are now {} workers", situation.workers),
        })
    }

    /// The values that `plan` spreads and that are still hot, hottest first.
    pub fn heavy_hitters(&self, _plan: &Plan) -> Vec<HeavyHitter> {
        Vec::new()
    }

    /// Rows delivered to cells for each row routed.
    pub fn expected_copies(&self, plan: &Plan) -> f64 {
        let load = shares::even_load(&self.graph, &self.rates, |variable| plan.share(variable));
        load * plan.cells() as f64 / self.rates.iter().sum::<f64>()
    }
}
