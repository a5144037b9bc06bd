//! Chooses the grid's shape: a whole *share* for each variable, which is the length of its axis.
//! The product of the shares is at most the number of workers.
//!
//! A cell receives `rate / product of the alias's shares` from each alias. The shape minimises the
//! sum of that over all aliases, plus what each axis's [`Tail`] of warm values adds to the busiest
//! cell. Hot values are not considered here. Hot-key splits can balance any shape, so the shape need
//! not change when the hot values do. A few workers may be left idle if their number has no
//! convenient divisors.

use crate::{JoinGraph, Partitioning, Plan, plan::MAX_CELLS, tail::Tail};

/// What it costs, as a factor on load, that groups span cells and must be merged when read.
const SPANNING_PENALTY: f64 = 1.08;
/// The factor by which the cost must fall for an axis whose only use is to thin another's tail.
const MIN_THINNING_GAIN: f64 = 1.05;
/// The search considers only this many variables, those of the busiest aliases.
const MAX_AXES: usize = 10;

/// What a shape is chosen for.
pub(crate) struct Workload {
    /// Each alias's part of the rows. The parts add up to 1.
    pub mix: Vec<f64>,
    /// By variable. It may be empty if nothing is known of them.
    pub tails: Vec<Tail>,
    /// Whether hot-key splits make groups span cells whatever the shape is.
    pub groups_span: bool,
}

impl Workload {
    /// The busiest cell's part of the rows once hot values are split, raised if groups span cells.
    pub fn cost(&self, graph: &JoinGraph, share: impl Fn(usize) -> usize) -> f64 {
        let spans = (0..graph.variables.len()).any(|v| share(v) > 1 && !graph.is_grouped(v));
        let penalty = if spans && !self.groups_span {
            SPANNING_PENALTY
        } else {
            1.0
        };
        let cells = (0..graph.variables.len()).map(&share).product();
        let tails = self.tails.iter().enumerate();
        let excess: f64 = tails.map(|(v, tail)| tail.excess(share(v), cells)).sum();
        even_load(graph, &self.mix, share) * penalty + excess
    }
}

/// The best grid for `workload`, with no splits.
pub(crate) fn best_shape(
    graph: &JoinGraph,
    partitioning: &Partitioning,
    workload: &Workload,
    workers: usize,
) -> Plan {
    let workers = workers.clamp(1, MAX_CELLS);
    let mut shares = vec![1; graph.variables.len()];
    if let Partitioning::Hash(name) = partitioning {
        if let Some(variable) = hashed_variable(graph, name.as_deref()) {
            shares[variable] = workers;
        }
        return Plan::grid(&shares);
    }
    let mut variables = busiest_first(graph, &workload.mix);
    let (covered, mut uncovered): (Vec<_>, Vec<_>) =
        variables.iter().partition(|&&it| is_covered(graph, it));
    let mut search = ShareSearch {
        covered,
        graph,
        workload,
        workers,
        least: workload.cost(graph, |_| 1),
        best: shares,
    };
    uncovered.truncate(MAX_AXES);
    search.descend(&uncovered);
    search.least /= MIN_THINNING_GAIN;
    variables.truncate(MAX_AXES);
    search.descend(&variables);
    Plan::grid(&search.best)
}

/// A guess at the aliases' rates before any is measured. An alias that joins on more variables is
/// usually the table of facts, and copying that is the one costly mistake.
pub(crate) fn guessed_rates(graph: &JoinGraph) -> Vec<f64> {
    let joins = |variable: &&usize| graph.binders(**variable).count() > 1;
    let guess = |bound: &Vec<usize>| 100f64.powi(bound.iter().filter(joins).count().min(3) as i32);
    graph.aliases.iter().map(guess).collect()
}

/// The rows a second that each cell receives if no value is hot.
pub(crate) fn even_load(graph: &JoinGraph, rates: &[f64], share: impl Fn(usize) -> usize) -> f64 {
    let ways = |bound: &Vec<usize>| bound.iter().map(|&v| share(v)).product::<usize>();
    let loads = graph.aliases.iter().zip(rates);
    loads.map(|(bound, rate)| rate / ways(bound) as f64).sum()
}

fn hashed_variable(graph: &JoinGraph, name: Option<&str>) -> Option<usize> {
    let is_named = |variable| {
        let full = graph.name(variable);
        name == Some(full) || name == full.rsplit('.').next()
    };
    (0..graph.variables.len())
        .filter(|&variable| graph.binders(variable).next().is_some())
        .max_by_key(|&variable| (is_named(variable), graph.binders(variable).count()))
}

/// Whether another variable is bound by all the aliases that bind this one, and is a GROUP BY key if
/// this is. An axis of the other then copies no more rows, and leaves no fewer groups whole.
fn is_covered(graph: &JoinGraph, variable: usize) -> bool {
    let covers = |a: usize, b: usize| {
        graph.is_grouped(a) >= graph.is_grouped(b)
            && (graph.binders(b)).all(|alias| graph.column(alias, a).is_some())
    };
    (0..graph.variables.len())
        .any(|other| covers(other, variable) && (other < variable || !covers(variable, other)))
}

/// The variables that some alias binds, in order of the rows that have them.
fn busiest_first(graph: &JoinGraph, rates: &[f64]) -> Vec<usize> {
    let mut bound = Vec::from_iter(0..graph.variables.len());
    bound.retain(|&variable| graph.binders(variable).next().is_some());
    let weight = |variable| graph.binders(variable).map(|a| rates[a]).sum::<f64>();
    bound.sort_by(|&a, &b| weight(b).total_cmp(&weight(a)));
    bound
}

struct ShareSearch<'a> {
    graph: &'a JoinGraph,
    workload: &'a Workload,
    workers: usize,
    /// The variables whose axes would only thin another's tail.
    covered: Vec<usize>,
    best: Vec<usize>,
    least: f64,
}

impl ShareSearch<'_> {
    /// A local search, which reassigns the shares of three variables at a time until nothing
    /// improves. That is exhaustive for three variables, and avoids the millions of grids that
    /// eight would have.
    fn descend(&mut self, variables: &[usize]) {
        loop {
            let before = self.least;
            if variables.len() <= 3 {
                return self.redeal(variables);
            }
            for (i, &a) in variables.iter().enumerate() {
                for (j, &b) in variables.iter().enumerate().skip(i + 1) {
                    for &c in &variables[j + 1..] {
                        self.redeal(&[a, b, c]);
                    }
                }
            }
            if self.least >= before {
                return;
            }
        }
    }

    fn redeal(&mut self, variables: &[usize]) {
        let mut shares = self.best.clone();
        variables.iter().for_each(|&variable| shares[variable] = 1);
        let room = self.workers / shares.iter().product::<usize>();
        self.deal(variables, room, &mut shares);
    }

    fn deal(&mut self, variables: &[usize], room: usize, shares: &mut [usize]) {
        let Some((&variable, rest)) = variables.split_first() else {
            let cost = self.workload.cost(self.graph, |variable| shares[variable]);
            // Thinning copies the aliases that lack those variables. One of them may be silent now
            // and busy later, so it is never copied to more than the square root of the cells.
            let thinning: usize = self.covered.iter().map(|&it| shares[it]).product();
            if cost < self.least * (1.0 - 1e-9) && thinning * thinning <= self.workers {
                self.least = cost;
                self.best.copy_from_slice(shares);
            }
            return;
        };
        for share in maximal_shares(room) {
            if !rest.is_empty() || share == room || share == 1 {
                shares[variable] = share;
                self.deal(rest, room / share, shares);
            }
        }
    }
}

/// The shares worth trying out of `room`, descending: for each possible quotient `room / share`,
/// the largest share that gives it.
pub(crate) fn maximal_shares(room: usize) -> impl Iterator<Item = usize> {
    let next = move |&share: &usize| (share > 1).then(|| room / (room / share + 1));
    std::iter::successors(Some(room), next)
}
