//! The same random histories, in cells that make keys of a few rows heavy and soon light again.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, Range};

use rand::prelude::*;
use skewproof_aggregate::State;
use skewproof_join::{Cell, HeavyPolicy, Program};
use skewproof_query::Value;

use crate::{Run, draw};

/// Bands are wide, so that small counts and sums stay in them for some versions.
pub fn policy(rng: &mut StdRng) -> HeavyPolicy {
    HeavyPolicy {
        min_fan_out: rng.random_range(1..4),
        full_fan_out: 1,
        price: [0.001, 0.005, 0.5, 2.0][rng.random_range(0..4)],
        read_cost: [0.0, 0.0, 0.003, 0.05][rng.random_range(0..4)],
        band_bits: rng.random_range(0..3),
    }
}

/// How many runs had a key that became heavy, and how many had one that became light again.
#[derive(Debug, Default)]
struct Coverage {
    promoted: u64,
    demoted: u64,
}

impl Coverage {
    fn play(
        &mut self,
        mut rng: StdRng,
        select: &str,
        versions: u64,
        max_records: usize,
        domain: i64,
    ) {
        let policy = policy(&mut rng);
        let mut run = Run::with_policy(rng, draw::view(select), policy);
        run.frost.only_between_joins();
        let (mut ever, mut now) = (BTreeSet::new(), BTreeSet::new());
        for version in 1..=versions {
            run.insert(max_records, domain);
            run.check_versions();
            run.check_rankings();
            run.seal(version);
            if let Some(reading) = run.cell.at(version) {
                now = reading.heavy_keys().map(|key| key.id()).collect();
                ever.extend(now.clone());
            }
        }
        run.check_versions();
        run.check_checkpoint();
        self.promoted += u64::from(!ever.is_empty());
        self.demoted += u64::from(ever != now);
    }
}

#[test]
fn random_views_with_heavy_keys_agree_with_nested_loops() {
    let seeds = std::env::var("SEEDS").map_or(1500, |seeds| seeds.parse().expect("a number"));
    let mut coverage = Coverage::default();
    for seed in 0..seeds {
        let mut rng = StdRng::seed_from_u64(seed);
        let select = draw::select(&mut rng, 4);
        println!("seed {seed}: {select}");
        let max_records = [8, 6, 3, 2][draw::view(&select).aliases.len() - 1];
        coverage.play(rng, &select, 10, max_records, 3);
    }
    assert!(coverage.promoted * 10 > seeds, "{coverage:?}");
    assert!(coverage.demoted * 50 > seeds, "{coverage:?}");
}

/// Every kind of measure lies in the heavy key's operand, in another operand and in a side factor.
pub const SELECTS: [&str; 6] = [
    "SELECT x.b, x.t, COUNT(*) o0, MAX(y.d) o1, MIN(y.t) o2, SUM(y.n) o3, COUNT(y.c) o4, AVG(y.c) o5 \
     FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1, 2",
    "SELECT x.b, x.t, SUM(x.c - 2) o0, SUM(y.c - 3) o1, MAX(x.d) o2, COUNT(x.n) o3, SUM(y.d) o4 \
     FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1, 2",
    "SELECT x.b, x.t, COUNT(*) o0, SUM(z.c - 2) o1, MAX(z.d) o2, SUM(y.c) o3 \
     FROM s0 x, s1 y, s2 z WHERE x.a = y.a AND x.b = y.b AND x.t = z.t GROUP BY 1, 2",
    "SELECT x.t, SUM(y.c) o0, MAX(z.d) o1, SUM(z.n) o2, MIN(x.c) o3 \
     FROM s0 x, s1 y, s2 z WHERE x.a = y.a AND x.a = z.a GROUP BY 1",
    "SELECT x.t, MAX(x.d) o0, SUM(10 / (y.c - 1)) o1, COUNT(DISTINCT x.b) o2, SUM(4 / (x.c - 2)) o3 \
     FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1",
    "SELECT x.t, COUNT(*) o0, SUM(y.c / (y.c - 2)) o1, MAX(x.n) o2 \
     FROM s0 x, s1 y, s2 z WHERE x.a = y.a AND y.b = z.b AND x.c = y.c AND x.c = z.c \
     AND 4 / (y.b - z.c) < 3 AND x.a = z.a GROUP BY 1",
];

#[test]
fn searches_follow_small_changes_to_heavy_keys() {
    for select in SELECTS {
        let mut coverage = Coverage::default();
        for seed in 0..10 {
            println!("seed {seed}: {select}");
            let versions = if select.contains("s2 z") { 40 } else { 100 };
            coverage.play(StdRng::seed_from_u64(seed), select, versions, 2, 4);
        }
        assert!(coverage.promoted > 0, "{select}");
    }
}

/// A cell with the default policy, in which `facts` rows lie under one key.
fn cell_with_one_key(facts: i64) -> Cell {
    let view =
        draw::view("SELECT x.b, COUNT(*), MAX(y.c) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1");
    let mut cell = Cell::new(Program::new(view));
    insert(&mut cell, 0, 0..facts);
    cell.seal(0);
    cell
}

fn insert(cell: &mut Cell, alias: usize, values: Range<i64>) {
    let stream = &cell.program().view().aliases[alias].stream;
    let record = |value| {
        let mut record = vec![Value::Int(1), Value::Int(value), Value::Int(value)];
        record.resize(stream.columns.len(), Value::Null);
        record
    };
    let batch = draw::batch(stream, &Vec::from_iter(values.map(record)));
    let inputs = cell.program().project(alias, &[batch]);
    cell.insert(&inputs);
}

#[test]
fn a_key_with_few_fact_rows_becomes_heavy_only_if_it_changes_often() {
    let is_heavy = |versions_between_changes| {
        let mut cell = cell_with_one_key(100);
        for version in 1..=400 {
            if version % versions_between_changes == 0 {
                insert(&mut cell, 1, version..version + 1);
            }
            cell.seal(version as u64);
        }
        cell.at(400).expect("retained").heavy_keys().count() == 1
    };
    assert_eq!([1, 20].map(is_heavy), [true, false]);
}

/// With the default policy, and a key that has far more fact rows than it asks for.
#[test]
fn a_change_to_a_heavy_key_writes_no_root_row_until_readers_make_that_dearer() {
    const FACTS: i64 = 3000;
    let mut cell = cell_with_one_key(FACTS);
    let mut rows_written = Vec::new();
    for version in 1..=60 {
        insert(&mut cell, 1, version..version + 1);
        cell.seal(version as u64);
        let [old, new] = [version - 1, version].map(|at| cell.at(at as u64).expect("retained"));
        rows_written.push(new.changed_ids(old).len());
        for _ in 0..if version > 40 { 20 } else { 1 } {
            let mut entries = 0;
            new.scan(&[], |entry| {
                let partial = entry.partial();
                assert_eq!(partial.count, version as u128);
                assert_eq!(partial.states[1], State::Max(Value::Int(version)));
                entries += 1;
                ControlFlow::Continue(())
            });
            assert_eq!(entries, FACTS);
        }
    }
    assert_eq!(rows_written[10..40], [0; 30]);
    assert_eq!(rows_written[55..], [FACTS as usize; 5]);
}
