//! Ranked views, whose cells show only the first rows of each group.

use std::collections::BTreeMap;

use rand::prelude::*;
use skewproof_aggregate::Partial;
use skewproof_join::{Cell, HeavyPolicy, Program};
use skewproof_query::{RankFunction, Row, Value, View};

use crate::signed::{Churn, project, signed};
use crate::{draw, heavy, plans, ranges, read_all};

/// Removes the entries that a ranked view's cell need not show, by counting the rows before each.
pub fn keep_leaders(view: &View, entries: &mut BTreeMap<Row, Partial>) {
    let Some(ranking) = view.ranking() else {
        return;
    };
    let peers = |key: &Row| {
        let packed = key[view.group_keys].to_string();
        let fields = packed.split('\u{1}').map(str::to_owned);
        Vec::from_iter(fields.take(match ranking.function {
            RankFunction::RowNumber => usize::MAX,
            _ => ranking.peer_fields,
        }))
    };
    let mut groups: BTreeMap<Row, BTreeMap<Vec<String>, u128>> = BTreeMap::new();
    for (key, partial) in entries.iter().filter(|(_, partial)| partial.count > 0) {
        let group = groups.entry(key[..view.group_keys].to_vec()).or_default();
        *group.entry(peers(key)).or_default() += partial.count;
    }
    entries.retain(|key, partial| {
        partial.failure.is_some() || {
            let before = groups[&key[..view.group_keys]].range(..peers(key));
            let before = match ranking.function {
                RankFunction::DenseRank => before.count() as u128,
                _ => before.map(|(_, count)| count).sum(),
            };
            before < ranking.limit.into()
        }
    });
}

/// A history in which records only arrive, or leave too, or expire.
fn churn(mut rng: StdRng, select: &str, policy: HeavyPolicy) -> Churn {
    let share = match rng.random_range(0..4) {
        0 => return ranges::churn(rng, select, 4, policy),
        kind => [0.0, 0.6, 1.0][kind - 1],
    };
    let view = signed(select, |_| rng.random_bool(share));
    Churn::new(rng, view, policy)
}

#[test]
fn random_ranked_views_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(600, |seeds| seeds.parse().expect("a number"));
    let mut with_entries = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = draw::ranked_select(&mut rng, 1 + seed as usize % 3);
        println!("seed {seed}: {select}");
        let policy = heavy::policy(&mut rng);
        let mut churn = churn(rng, &select, policy);
        let max_records = [14, 7, 4][churn.run.view.aliases.len() - 1];
        with_entries += u64::from(churn.play(10, max_records, 4).entries);
    }
    assert!(with_entries * 4 > seeds * 3, "{with_entries}");
}

#[test]
fn the_leaders_of_all_cells_include_the_leaders_of_the_view_through_changes_of_plan() {
    let seeds = std::env::var("SEEDS").map_or(600, |seeds| seeds.parse().expect("a number"));
    let mut builds = 0;
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(!seed);
        let select = draw::ranked_select(&mut rng, 1 + seed as usize % 3);
        println!("seed {seed}: {select}");
        let policy = heavy::policy(&mut rng);
        let churn = churn(rng, &select, policy);
        // A row that has failed in one cell is shown there, and so with only part of its count.
        if !churn.run.view.conditions.iter().any(|it| it.can_fail()) {
            builds += plans::play(churn, policy, seed);
        }
    }
    assert!(builds > 2 * seeds, "only {builds} builds finished");
}

#[test]
fn records_that_never_leave_take_no_memory_once_they_have_lost_the_lead() {
    for select in [
        "SELECT a, b FROM s0 ORDER BY b DESC LIMIT 10",
        "SELECT DISTINCT ON (a) a, b FROM s0 ORDER BY a, b DESC",
    ] {
        let program = Program::new(draw::view(select));
        let mut cell = Cell::with_policy(program.clone(), HeavyPolicy::default());
        let mut sizes = Vec::new();
        for version in 1..=400 {
            let record = |at: i64| {
                let mut record = vec![Value::Null; 7];
                (record[0], record[1]) = (Value::Int(at % 100), Value::Int(version * 200 + at));
                (record, 1)
            };
            cell.insert(&project(&program, 0, &Vec::from_iter((0..200).map(record))));
            cell.seal(version as u64);
            cell.retain(version as u64, &[]);
            sizes.push(cell.state_bytes());
        }
        assert!(!read_all(cell.at(400).expect("sealed")).entries.is_empty());
        let [early, late] = [&sizes[..100], &sizes[300..]].map(|it| it.iter().max().copied());
        assert!(
            late <= early.map(|it| it * 5 / 4),
            "{select}: {early:?}, {late:?}"
        );
    }
}
