//! Chooses the grid's shape: a whole share for each variable, with a product of at most the
//! number of workers.
//!
//! A cell receives `rate / product of the alias's shares` from each alias, and the shape minimises
//! the sum. Hot values play no part: loans fix those within any shape, so the shape stays put
//! while they move. A few workers may be left idle, as when there are 199.

use crate::{JoinGraph, Partitioning, Plan, plan::MAX_CELLS};

/// What it costs, as a factor on load, that groups span cells and must be merged when read.
const SPANNING_PENALTY: f64 = 1.08;
/// The search considers only this many variables, those of the busiest aliases.
const MAX_AXES: usize = 10;

/// The best grid, with no loans, for aliases that arrive at `rates`.
pub(crate) fn best_grid(
    graph: &JoinGraph,
    partitioning: &Partitioning,
    rates: &[f64],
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
    let mut search = Search {
        graph,
        rates,
        workers,
        least: cost(graph, rates, |_| 1),
        best: shares,
    };
    search.descend(&useful_variables(graph, rates));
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

/// [`even_load`], raised if groups span cells.
pub(crate) fn cost(graph: &JoinGraph, rates: &[f64], share: impl Fn(usize) -> usize) -> f64 {
    let spans = (0..graph.variables.len()).any(|v| share(v) > 1 && !graph.is_grouped(v));
    even_load(graph, rates, share) * if spans { SPANNING_PENALTY } else { 1.0 }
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

/// Leaves out each variable that another can stand in for: one bound wherever it is, and no worse
/// for groups.
fn useful_variables(graph: &JoinGraph, rates: &[f64]) -> Vec<usize> {
    let covers = |a: usize, b: usize| {
        graph.is_grouped(a) >= graph.is_grouped(b)
            && (graph.binders(b)).all(|alias| graph.column(alias, a).is_some())
    };
    let all = 0..graph.variables.len();
    let needless = |b: usize| (all.clone()).any(|a| covers(a, b) && (a < b || !covers(b, a)));
    let mut useful: Vec<usize> = (all.clone())
        .filter(|&variable| graph.binders(variable).next().is_some() && !needless(variable))
        .collect();
    let weight = |variable| graph.binders(variable).map(|a| rates[a]).sum::<f64>();
    useful.sort_by(|&a, &b| weight(b).total_cmp(&weight(a)));
    useful.truncate(MAX_AXES);
    useful
}

struct Search<'a> {
    graph: &'a JoinGraph,
    rates: &'a [f64],
    workers: usize,
    best: Vec<usize>,
    least: f64,
}

impl Search<'_> {
    /// Re-deals the shares of three variables at a time until nothing improves. That is exhaustive
    /// for three variables, and avoids the millions of grids that eight would have.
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
            let cost = cost(self.graph, self.rates, |variable| shares[variable]);
            if cost < self.least * (1.0 - 1e-9) {
                self.least = cost;
                self.best.copy_from_slice(shares);
            }
            return;
        };
        for share in splits(room) {
            if !rest.is_empty() || share == room || share == 1 {
                shares[variable] = share;
                self.deal(rest, room / share, shares);
            }
        }
    }
}

/// The numbers up to `room` that cannot grow without leaving less for others, descending.
pub(crate) fn splits(room: usize) -> impl Iterator<Item = usize> {
    let next = move |&share: &usize| (share > 1).then(|| room / (room / share + 1));
    std::iter::successors(Some(room), next)
}
