//! Chooses the variables by which one hot value is split, and into how many coordinates.
//!
//! Whether a variable spreads a value is measured, not assumed. For example, hashing by machine
//! does little for a hot job that runs on only 30 machines. The measure is how often two of the
//! value's sampled rows *collide*, which means that they agree on the other axes and on the
//! variable. Colliding rows stay together however wide the split is, while the load of the rest is
//! divided by its width. So one count gives the cost of every width, and a value that no variable
//! spreads is left unsplit.
//!
//! The cost of a choice is the load that the value puts on its busiest cell, plus the copies that
//! the split makes, averaged over all cells. Both are in rows a second.

use super::hot_keys::AxisContext;
use crate::{
    hash,
    plan::{Axis, Digit, HotKeySplit},
    routes::Footprint,
    shares::maximal_shares,
};

/// Collisions are counted among at most this many rows of an alias.
const MAX_ROWS: usize = 384;
/// The cost of making a value's groups span cells, as a fraction of its load or of a fair load,
/// whichever is less.
const SPANNING_PENALTY: f64 = 0.15;
/// The extra cost, as a fraction of a fair load, if no group spanned cells before.
const FIRST_SPANNING_PENALTY: f64 = 0.15;

/// An alias that a split need not copy is taken to have at least this part of the value's rows.
const QUIET_ALIAS_PART: f64 = 0.3;

/// A list of (index into `Spread::options`, ways).
type Choice = Vec<(usize, usize)>;

/// What the sample says about one hot value.
pub(super) struct Spread {
    /// The sets of variables that could be a digit.
    options: Vec<Vec<usize>>,
    /// By option, what it costs that groups would span cells, or that later rows may be copied.
    penalties: Vec<f64>,
    aliases: Vec<AliasRows>,
    /// The split that it has now.
    held: Choice,
    share: usize,
}

/// The value's rows of one alias.
struct AliasRows {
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
        context: &AxisContext<'_>,
        axis: &Axis,
        rows: &[Vec<usize>],
        held: Option<&HotKeySplit>,
    ) -> Spread {
        let graph = context.graph;
        // A single sampled row says little about an alias's rate, and would make copying that alias
        // look expensive.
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
        let digits = held.map_or(&[][..], |split| &split.digits);
        options.extend(digits.iter().map(|digit| digit.variables.clone()));
        options.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
        options.dedup();

        let aliases: Vec<AliasRows> = present()
            .map(|(alias, rows)| AliasRows::new(context, alias, rows, &options))
            .collect();
        let unspread: f64 = aliases.iter().map(|p| p.rate * p.collision).sum();
        let all_whole =
            axis.is_decided_by(&graph.grouped) && context.other_axes.is_decided_by(&graph.grouped);
        let first = if all_whole {
            FIRST_SPANNING_PENALTY
        } else {
            0.0
        };
        let spanning = SPANNING_PENALTY * unspread.min(context.fair) + first * context.fair;
        let penalty = |option: &Vec<usize>| {
            let splits_groups =
                graph.is_grouped(axis.variable) && !option.iter().all(|&v| graph.is_grouped(v));
            risk_of_copies(context, axis, rows, &options, option)
                + if splits_groups { spanning } else { 0.0 }
        };
        let place = |f: &Digit| Some((options.iter().position(|o| *o == f.variables)?, f.ways));
        Spread {
            penalties: options.iter().map(penalty).collect(),
            held: digits.iter().filter_map(place).collect(),
            share: axis.share,
            options,
            aliases,
        }
    }

    /// What the value costs with the split that it has, or with none.
    pub fn present(&self) -> f64 {
        self.cost(&self.held)
    }

    /// The best digits, if they beat the present ones by `bar`. No digits means no split.
    pub fn improvement(&self, bar: f64) -> Option<Vec<Digit>> {
        let present = self.present();
        if present <= bar {
            return None;
        }
        let (choice, cost) = self.search();
        let digit = |&(option, ways): &(usize, usize)| Digit {
            variables: self.options[option].clone(),
            ways,
        };
        (cost + bar < present).then(|| choice.iter().map(digit).collect())
    }

    /// A local search. It takes the best single digit, and then reassigns the widths of two digits
    /// at a time, one of which may be new. Several digits help when the aliases have only the hot
    /// value in common. Having no split is tried last, because two digits may pay where one does
    /// not.
    fn search(&self) -> (Choice, f64) {
        let mut best = (Choice::new(), f64::INFINITY);
        let offer = |choice: &[(usize, usize)], best: &mut (Choice, f64)| {
            let cost = self.cost(choice);
            if cost < best.1 * 0.9999 {
                *best = (choice.iter().copied().filter(|c| c.1 > 1).collect(), cost);
            }
        };
        for option in 0..self.options.len() {
            let widths = maximal_shares(self.share).filter(|&ways| ways > 1);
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
                    for ways in maximal_shares(room) {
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
        (self.aliases.iter()).any(|p| p.collisions[a].is_some() && p.collisions[b].is_some())
    }

    fn cost(&self, choice: &[(usize, usize)]) -> f64 {
        let used = || choice.iter().filter(|&&(_, ways)| ways > 1);
        let mut cost = used().map(|c| self.penalties[c.0]).fold(0.0, f64::max);
        // `thinned` is the load that the split divides. It arrives in sets of rows that cannot be
        // separated, and `lump` is the load of one such set.
        let (mut thinned, mut lump) = (0.0, 0.0);
        for rows in &self.aliases {
            let (mut ways, mut copies, mut together) = (1.0, 1.0, rows.collision);
            for &(option, more) in used() {
                match rows.collisions[option] {
                    Some(chance) => (ways, together) = (ways * more as f64, together.min(chance)),
                    None => copies *= more as f64,
                }
            }
            cost += rows.mean_load * (copies - 1.0) + rows.rate * together;
            if ways > 1.0 {
                thinned += rows.rate * (rows.collision - together) / ways;
                lump += rows.rate * together;
            }
        }
        // Those sets are placed at random, so the busiest cell gets about two standard deviations
        // more than the mean.
        cost + thinned + 2.0 * (thinned * lump).sqrt()
    }
}

/// What `option` may cost later by copying aliases that are quiet now, if another of `options` would
/// spare them and copy no others. Those copies would go on until every cell was rebuilt.
fn risk_of_copies(
    context: &AxisContext<'_>,
    axis: &Axis,
    rows: &[Vec<usize>],
    options: &[Vec<usize>],
    option: &[usize],
) -> f64 {
    let has = |alias, option: &[usize]| context.graph.columns(alias, option).is_some();
    let binders = || context.graph.binders(axis.variable);
    let covers = |other: &&Vec<usize>| binders().all(|it| has(it, other) || !has(it, option));
    let is_spared = |&alias: &usize| {
        !has(alias, option) && options.iter().filter(covers).any(|other| has(alias, other))
    };
    let least_rows = QUIET_ALIAS_PART * rows.iter().map(Vec::len).sum::<usize>() as f64;
    let shortfall = |alias: usize| (least_rows - rows[alias].len() as f64).max(0.0);
    let missing_rows: f64 = binders().filter(is_spared).map(shortfall).sum();
    missing_rows * context.sample.rate_of_a_row() / context.other_axes.cells() as f64
}

impl AliasRows {
    fn new(
        context: &AxisContext<'_>,
        alias: usize,
        rows: &[usize],
        options: &[Vec<usize>],
    ) -> AliasRows {
        let AxisContext { graph, sample, .. } = context;
        let columns = &sample.aliases[alias].columns;
        let routes = context.other_routes.alias(alias);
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
        let if_even = fan_out / context.other_axes.cells() as f64;
        AliasRows {
            rate,
            mean_load: rate * fan_out / context.cells as f64,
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
    let equal = keys.chunk_by(|a, b| a == b).map(|run| pairs(run.len()));
    equal.sum::<usize>() as f64 / pairs(keys.len()).max(1) as f64
}

/// How many pairs can be made of `count` things.
pub(super) fn pairs(count: usize) -> usize {
    count * count.saturating_sub(1) / 2
}
