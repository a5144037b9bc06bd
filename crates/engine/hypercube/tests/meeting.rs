//! What makes every plan correct: each combination meets in one cell, and a transfer delivers each
//! stored row once.

use proptest::prelude::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use skewproof_hypercube::{
    CellLoad, JoinGraph, Partitioning, Plan, Planner, Routes, Situation, Spans, Traffic, Transfer,
};

/// Half of all values are one of these, so that splits are used, often on several axes at once.
const LIKELY: [u64; 3] = [0, 1, u64::MAX];
const ROWS: usize = 40;

/// Any aliases over any variables: chains, stars, cycles, cross joins, and aliases that bind the
/// same variables, as in a self-join. There may be no variables at all.
fn graphs() -> impl Strategy<Value = JoinGraph> {
    (
        0..7usize,
        prop::collection::vec(any::<u8>(), 1..9),
        any::<u8>(),
    )
        .prop_map(|(count, aliases, grouped)| {
            let members = |bits: u8| (0..count).filter(|v| bits >> v & 1 == 1).collect();
            JoinGraph {
                variables: (0..count).map(|v| format!("v{v}")).collect(),
                aliases: aliases.into_iter().map(members).collect(),
                grouped: members(grouped),
            }
        })
}

/// A column for each variable. Row `i` of every alias belongs to combination `i`.
fn combinations(graph: &JoinGraph, rows: usize, rng: &mut SmallRng) -> Vec<Vec<u64>> {
    let mut value =
        || (LIKELY.get(rng.random_range(0..6)).copied()).unwrap_or_else(|| rng.random());
    let column = |_| (0..rows).map(|_| value()).collect();
    graph.variables.iter().map(column).collect()
}

fn project(graph: &JoinGraph, alias: usize, all: &[Vec<u64>]) -> Vec<Vec<u64>> {
    graph.aliases[alias]
        .iter()
        .map(|&v| all[v].clone())
        .collect()
}

fn routed(graph: &JoinGraph, plan: &Plan, alias: usize, all: &[Vec<u64>]) -> Vec<Vec<u32>> {
    let mut out = vec![Vec::new(); plan.cells()];
    Routes::new(graph, plan).route(alias, ROWS, &project(graph, alias, all), &mut out);
    out
}

fn assert_combinations_meet_once(graph: &JoinGraph, plan: &Plan, rng: &mut SmallRng) {
    assert!(plan.suits(graph));
    let all = combinations(graph, ROWS, rng);
    let mut arrivals = vec![vec![0; plan.cells()]; ROWS];
    for alias in 0..graph.aliases.len() {
        for (cell, rows) in routed(graph, plan, alias, &all).iter().enumerate() {
            assert!(rows.is_sorted_by(|a, b| a < b), "a cell gets a row once");
            rows.iter()
                .for_each(|&row| arrivals[row as usize][cell] += 1);
        }
    }
    for (row, arrivals) in arrivals.iter().enumerate() {
        let whole = |cell: &usize| arrivals[*cell] == graph.aliases.len();
        let meetings: Vec<usize> = (0..plan.cells()).filter(whole).collect();
        assert_eq!(meetings.len(), 1, "combination {row} under {plan:?}");

        let mut known: Vec<(usize, u64)> = all.iter().map(|c| c[row]).enumerate().collect();
        assert_eq!(plan.cells_meeting(&known), meetings);
        known.retain(|_| rng.random());
        let cells = plan.cells_meeting(&known);
        assert!(cells.contains(&meetings[0]) && cells.is_sorted_by(|a, b| a < b));
        assert_eq!(plan.span(&known), cells.len());
        let variables: Vec<usize> = known.iter().map(|&(variable, _)| variable).collect();
        assert!(cells.len() == 1 || !plan.is_decided_by(&variables));
        let keys: Vec<_> = variables.into_iter().map(Some).collect();
        assert_eq!(Spans::new(plan, &keys).of(|key| known[key].1), cells.len());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn every_combination_meets_in_exactly_one_cell(graph in graphs(), seed: u64, cells in 1..300usize) {
        let plan = Plan::arbitrary(&graph, seed, cells, &LIKELY);
        assert!(plan.cells() <= cells);
        assert_combinations_meet_once(&graph, &plan, &mut SmallRng::seed_from_u64(seed));
    }

    #[test]
    fn a_transfer_delivers_each_row_once_and_from_nearby(graph in graphs(), seed: u64, cells in 1..40usize, kinship in 0..5) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let old = Plan::arbitrary(&graph, rng.random(), cells, &LIKELY);
        let new = match kinship {
            0 => Plan::default(),
            1 => old.arbitrary_repartition(&graph, rng.random(), &LIKELY),
            _ => Plan::arbitrary(&graph, rng.random(), cells + 8, &LIKELY),
        };
        let mut near = |_| rng.random_bool(0.8).then(|| rng.random_range(0..old.cells()));
        let beside: Vec<Option<usize>> = (0..new.cells()).map(&mut near).collect();
        let all = combinations(&graph, ROWS, &mut rng);
        for alias in 0..graph.aliases.len() {
            let stored = routed(&graph, &old, alias, &all);
            let mut received = vec![Vec::new(); new.cells()];
            for (source, rows) in stored.iter().enumerate() {
                let pick = |column: &Vec<u64>| rows.iter().map(|&r| column[r as usize]).collect();
                let page: Vec<Vec<u64>> = project(&graph, alias, &all).iter().map(pick).collect();
                let mut out = vec![Vec::new(); new.cells()];
                Transfer::new(&graph, &old, &new, source, &beside).route(alias, rows.len(), &page, &mut out);
                for (target, sent) in out.iter().enumerate() {
                    for row in sent.iter().map(|&at| rows[at as usize]) {
                        let local = beside[target].filter(|&near| stored[near].contains(&row));
                        assert_eq!(local.unwrap_or(source), source);
                        received[target].push(row);
                    }
                }
            }
            received.iter_mut().for_each(|rows| rows.sort_unstable());
            assert_eq!(received, routed(&graph, &new, alias, &all));
        }
    }

    #[test]
    fn the_owners_of_a_cells_rows_are_all_named(graph in graphs(), seed: u64, cells in 1..60usize, kinship in 0..3) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let old = Plan::arbitrary(&graph, rng.random(), cells, &LIKELY);
        let new = match kinship {
            0 => old.clone(),
            1 => old.arbitrary_repartition(&graph, rng.random(), &LIKELY),
            _ => Plan::arbitrary(&graph, rng.random(), cells + 8, &LIKELY),
        };
        let all = combinations(&graph, ROWS, &mut rng);
        for alias in 0..graph.aliases.len() {
            let stored = routed(&graph, &old, alias, &all);
            for (target, rows) in routed(&graph, &new, alias, &all).iter().enumerate() {
                let named = old.owners(&graph, alias, &new, &[target]);
                for row in rows {
                    assert!(named[stored.iter().position(|rows| rows.contains(row)).unwrap()]);
                }
                // Under one plan, only a row that lacks a variable can be owned by another cell.
                if kinship == 0 && graph.aliases[alias].len() == graph.variables.len() {
                    assert!(named.iter().enumerate().all(|(cell, is)| *is == (cell == target)));
                }
            }
        }
    }

    #[test]
    fn a_damaged_plan_is_refused_or_stays_within_its_grid(graph in graphs(), seed: u64, at: usize, byte: u8) {
        let plan = Plan::arbitrary(&graph, seed, 50, &LIKELY);
        let mut bytes = postcard::to_stdvec(&plan).unwrap();
        assert_eq!(postcard::from_bytes::<Plan>(&bytes).unwrap(), plan);
        let at = at % bytes.len();
        bytes[at] = byte;
        if let Ok(damaged) = postcard::from_bytes::<Plan>(&bytes) {
            let all = combinations(&graph, ROWS, &mut SmallRng::seed_from_u64(seed));
            (0..graph.aliases.len()).for_each(|alias| drop(routed(&graph, &damaged, alias, &all)));
            damaged.owners(&graph, 0, &plan, &[0]);
            damaged.explain(&graph);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(200))]

    /// The planner inherits an arbitrary plan, and the number of workers keeps changing.
    #[test]
    fn the_planner_makes_only_correct_plans(graph in graphs(), seed: u64) {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut planner = Planner::new(graph.clone(), Partitioning::SkewAware);
        let mut plan = Plan::arbitrary(&graph, seed, 100, &LIKELY);
        // Large cells make the planner look for reliefs.
        let stored_rows = [0, 60_000][rng.random_range(0..2)];
        for step in 0..6 {
            let workers = rng.random_range(1..120);
            let cells = vec![CellLoad { stored_rows, ..CellLoad::default() }; workers];
            for now_ms in [0, 2000, 4000, 6000].map(|ms| step * 8000 + ms) {
                let all = combinations(&graph, 3000, &mut rng);
                let mut traffic = Traffic::new(&graph);
                for alias in 0..graph.aliases.len() {
                    let rows = [0, 30, 3000][rng.random_range(0..3)];
                    traffic.observe(alias, rows, &project(&graph, alias, &all), &|_, _| String::new());
                }
                planner.observe(now_ms, &traffic);
                if let Some(proposal) = planner.propose(now_ms, &Situation { plan: &plan, workers, cells: &cells }) {
                    plan = proposal.plan;
                }
                assert!(plan.cells() <= workers);
                assert!(planner.expected_copies(&plan) > 0.999);
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&plan).unwrap()), Ok(plan.clone()));
                assert_combinations_meet_once(&graph, &plan, &mut rng);
            }
        }
    }
}
