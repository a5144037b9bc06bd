//! Chooses the variables that spread one hot value, and how widely.
//!
//! Whether a variable spreads a value is measured, not assumed: a hot job on 30 machines is not
//! spread by machine. The measure is how often two of the value's sampled rows *collide*, that is,
//! agree on the other axes and on the variable. Colliding rows stay together whatever the width;
//! the rest thin out in proportion to it. So one count prices every width, and a value that
//! nothing spreads is left alone.
//!
//! A choice costs the load that the value puts on its busiest cell, plus the copies that it makes
//! averaged over all cells. Both are in rows a second.

use super::lending::Setting;
use crate::{
    hash,
    plan::{Axis, Factor, Loan},
    routes::Footprint,
    shares::splits,
};

/// Collisions are counted among at most this many rows of an alias.
const MAX_ROWS: usize = 384;
/// What it costs that a value's groups span cells, as a part of its load, up to a fair one.
const SPANNING_PENALTY: f64 = 0.15;
/// What it costs besides, as a part of a fair load, to be the first value whose groups do.
const FIRST_SPANNING_PENALTY: f64 = 0.15;

/// A list of (index into `Spread::options`, ways).
type Choice = Vec<(usize, usize)>;

/// What the sample says about one hot value.
pub(super) struct Spread {
    /// The sets of variables that could be a factor.
    options: Vec<Vec<usize>>,
    /// By option, what it costs that groups would span cells.
    penalties: Vec<f64>,
    portions: Vec<Portion>,
    /// The loan that it has now.
    held: Choice,
    share: usize,
}

/// The value's rows of one alias.
struct Portion {
    rate: f64,
    /// What they add to the mean cell's load if this axis does not copy them.
    mean_load: f64,
    /// The chance that two agree on the other axes.
    collision: f64,
    /// By option, the chance that they also agree on it. `None` if the alias lacks its variables.
    collisions: Vec<Option<f64>>,
}

impl Spread {
    /// `rows` are the value's sampled rows, by alias.
    pub fn new(
        setting: &Setting<'_>,
        axis: &Axis,
        rows: &[Vec<usize>],
        held: Option<&Loan>,
    ) -> Spread {
        let graph = setting.graph;
        // One row says nothing of an alias's rate, and would make copying it look dear.
        let present = || rows.iter().enumerate().filter(|(_, rows)| rows.len() > 1);
        let mut options = Vec::new();
        for (alias, _) in present() {
            let mut others = graph.aliases[alias].clone();
            others.retain(|&variable| variable != axis.variable);
            let mut grouped = others.clone();
            grouped.retain(|&variable| graph.is_grouped(variable));
            options.extend(others.iter().map(|&variable| vec![variable]));
            options.extend([grouped, others]);
        }
        options.retain(|option| !option.is_empty());
        let factors = held.map_or(&[][..], |loan| &loan.factors);
        options.extend(factors.iter().map(|factor| factor.variables.clone()));
        options.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        options.dedup();

        let portions: Vec<Portion> = present()
            .map(|(alias, rows)| Portion::new(setting, alias, rows, &options))
            .collect();
        let unspread: f64 = portions.iter().map(|p| p.rate * p.collision).sum();
        let all_whole =
            axis.is_decided_by(&graph.grouped) && setting.other_axes.is_decided_by(&graph.grouped);
        let first = if all_whole {
            FIRST_SPANNING_PENALTY
        } else {
            0.0
        };
        let spanning = SPANNING_PENALTY * unspread.min(setting.fair) + first * setting.fair;
        let penalty = |option: &Vec<usize>| {
            let splits_groups =
                graph.is_grouped(axis.variable) && !option.iter().all(|&v| graph.is_grouped(v));
            if splits_groups { spanning } else { 0.0 }
        };
        let place = |f: &Factor| Some((options.iter().position(|o| *o == f.variables)?, f.ways));
        Spread {
            penalties: options.iter().map(penalty).collect(),
            held: factors.iter().filter_map(place).collect(),
            share: axis.share,
            options,
            portions,
        }
    }

    /// What the value costs with the loan that it has, or with none.
    pub fn present(&self) -> f64 {
        self.cost(&self.held)
    }

    /// The best factors, if they beat the present ones by `bar`. No factors means no loan.
    pub fn improvement(&self, bar: f64) -> Option<Vec<Factor>> {
        let present = self.present();
        if present <= bar {
            return None;
        }
        let (choice, cost) = self.search();
        let factor = |&(option, ways): &(usize, usize)| Factor {
            variables: self.options[option].clone(),
            ways,
        };
        (cost + bar < present).then(|| choice.iter().map(factor).collect())
    }

    /// Takes the best single factor, then re-deals the ways of two factors at a time, one of which
    /// may be new. Having no loan is tried last: two factors may pay where one does not. Several
    /// factors serve aliases that have only the hot value in common.
    fn search(&self) -> (Choice, f64) {
        let mut best = (Choice::new(), f64::INFINITY);
        let offer = |choice: &[(usize, usize)], best: &mut (Choice, f64)| {
            let cost = self.cost(choice);
            if cost < best.1 * 0.9999 {
                *best = (choice.iter().copied().filter(|c| c.1 > 1).collect(), cost);
            }
        };
        for option in 0..self.options.len() {
            let widths = splits(self.share).filter(|&ways| ways > 1);
            widths.for_each(|ways| offer(&[(option, ways)], &mut best));
        }
        loop {
            let (from, before) = best.clone();
            for &(kept, _) in &from {
                for other in (0..self.options.len()).filter(|&other| other != kept) {
                    let mut choice = from.clone();
                    choice.retain(|&(option, _)| option != kept && option != other);
                    let mut partners = choice.iter().map(|c| c.0).chain([kept]);
                    if partners.any(|partner| self.overlap(partner, other)) {
                        continue;
                    }
                    let room = self.share / choice.iter().map(|c| c.1).product::<usize>();
                    for ways in splits(room) {
                        choice.extend([(kept, ways), (other, room / ways)]);
                        offer(&choice, &mut best);
                        choice.truncate(choice.len() - 2);
                    }
                }
            }
            if best.1 >= before {
                offer(&[], &mut best);
                return best;
            }
        }
    }

    /// Whether some alias has the variables of both options.
    fn overlap(&self, a: usize, b: usize) -> bool {
        (self.portions.iter()).any(|p| p.collisions[a].is_some() && p.collisions[b].is_some())
    }

    fn cost(&self, choice: &[(usize, usize)]) -> f64 {
        let used = || choice.iter().filter(|&&(_, ways)| ways > 1);
        let mut cost = used().map(|c| self.penalties[c.0]).fold(0.0, f64::max);
        // The load that thins out, and the size of the lumps that it comes in.
        let (mut thinned, mut lump) = (0.0, 0.0);
        for portion in &self.portions {
            let (mut ways, mut copies, mut together) = (1.0, 1.0, portion.collision);
            for &(option, more) in used() {
                match portion.collisions[option] {
                    Some(chance) => (ways, together) = (ways * more as f64, together.min(chance)),
                    None => copies *= more as f64,
                }
            }
            cost += portion.mean_load * (copies - 1.0) + portion.rate * together;
            if ways > 1.0 {
                thinned += portion.rate * (portion.collision - together) / ways;
                lump += portion.rate * together;
            }
        }
        // Lumps fall at random, so the busiest cell gets about two deviations more of them.
        cost + thinned + 2.0 * (thinned * lump).sqrt()
    }
}

impl Portion {
    fn new(setting: &Setting<'_>, alias: usize, rows: &[usize], options: &[Vec<usize>]) -> Portion {
        let Setting { graph, sample, .. } = setting;
        let columns = &sample.aliases[alias].columns;
        let routes = setting.other_routes.alias(alias);
        let rate: f64 = rows.iter().map(|&row| sample.weight(alias, row)).sum();
        let mut footprint = Footprint::default();
        let mut deliveries = 0;
        let located: Vec<(usize, u64)> = (rows.iter().step_by(rows.len().div_ceil(MAX_ROWS)))
            .map(|&row| {
                routes.locate(columns, row, &mut footprint);
                deliveries += routes.fan_out(&footprint);
                (row, hash::mix(0, footprint.anchor as u64))
            })
            .collect();
        let collision = |also: &[usize]| {
            let key = |&(row, place): &(usize, u64)| {
                (also.iter()).fold(place, |key, &column| hash::mix(key, columns[column][row]))
            };
            collision_chance(located.iter().map(key).collect())
        };
        let fan_out = deliveries as f64 / located.len() as f64;
        let if_even = fan_out / setting.other_axes.cells() as f64;
        Portion {
            rate,
            mean_load: rate * fan_out / setting.cells as f64,
            collision: collision(&[]).max(if_even),
            collisions: (options.iter())
                .map(|option| Some(collision(&graph.columns(alias, option)?)))
                .collect(),
        }
    }
}

/// The part of all pairs of `keys` that are equal.
fn collision_chance(mut keys: Vec<u64>) -> f64 {
    keys.sort_unstable();
    let pairs = |count: usize| count * count.saturating_sub(1);
    let equal: usize = keys
        .chunk_by(|a, b| a == b)
        .map(|run| pairs(run.len()))
        .sum();
    equal as f64 / pairs(keys.len()).max(1) as f64
}
