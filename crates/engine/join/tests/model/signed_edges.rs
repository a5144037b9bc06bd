//! What nested loops cannot check of rows that leave: memory, huge groups and counts, and hubs.

use std::ops::Range;
use std::sync::Arc;

use rand::prelude::*;
use skewproof_aggregate::{Partial, State};
use skewproof_join::{Cell, Effect, Program};
use skewproof_query::Value;

use crate::signed::{project, signed};
use crate::{collect, read_all};

/// A record for each number, whose columns `a`, `b` and `t` are made from it.
fn numbered(cell: &mut Cell, alias: usize, numbers: Range<i64>, a: fn(i64) -> i64, weight: i64) {
    let record = |n: i64| {
        let mut record = vec![Value::Null; 7];
        (record[0], record[1]) = (Value::Int(a(n)), Value::Int(n));
        record[3] = format!("a text for number {n:09}").as_str().into();
        (record, weight)
    };
    let changes = Vec::from_iter(numbers.map(record));
    cell.insert(&project(&Arc::clone(cell.program()), alias, &changes));
}

pub fn only_entry(cell: &Cell, version: u64) -> Option<Partial> {
    let mut entries = collect(|visit| cell.at(version).expect("sealed").scan(&[], visit));
    assert!(entries.len() <= 1);
    entries.pop_first().map(|(_, partial)| partial)
}

#[test]
fn memory_is_flat_while_keys_and_texts_come_and_go_even_under_a_pin() {
    const EACH: i64 = 200;
    let selects = [
        "SELECT x.t, COUNT(*) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1",
        "SELECT x.a, x.t, MAX(y.t), SUM(y.b) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1, 2",
        "SELECT MIN(x.t || y.t), SUM(1 / (x.b - y.b)) FROM s0 x, s1 y WHERE x.a = y.a",
        "SELECT x.a, MIN(x.b / 0), MAX(y.b) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1",
    ];
    for select in selects {
        let (mut cell, mut sizes) = (
            Cell::new(Program::new(signed(select, |_| true))),
            Vec::new(),
        );
        let mut pinned = None;
        for version in 0..120 {
            let [new, old] = [version, version - 10].map(|at| at * EACH..(at + 1) * EACH);
            for alias in 0..2 {
                numbered(&mut cell, alias, new.clone(), |n| n / 2, 1);
                numbered(&mut cell, alias, old.start.max(0)..old.end, |n| n / 2, -1);
            }
            cell.seal(version as u64);
            cell.retain((version as u64).saturating_sub(3), &[12]);
            pinned = pinned.or_else(|| cell.at(12).map(read_all));
            sizes.push(cell.state_bytes());
        }
        let [early, late] = [&sizes[30..60], &sizes[90..]].map(|sizes| sizes.iter().sum::<usize>());
        assert!(late * 10 < early * 11, "{select}: {sizes:?}");
        assert_eq!(cell.at(12).map(read_all), pinned);
    }
}

/// A refold that scanned the group would take some 10^10 steps here.
#[test]
fn the_maximum_of_a_huge_group_falls_one_row_at_a_time() {
    const ROWS: i64 = 200_000;
    let view = signed("SELECT a, MAX(b) FROM s0 GROUP BY a", |_| true);
    let mut cell = Cell::new(Program::new(view));
    numbered(&mut cell, 0, 0..ROWS, |_| 1, 1);
    for (version, greatest) in (1..).zip((ROWS * 3 / 4..ROWS).rev()) {
        numbered(&mut cell, 0, greatest..greatest + 1, |_| 1, -1);
        cell.seal(version);
        cell.retain(version, &[]);
        let states = only_entry(&cell, version).map(|partial| partial.states);
        assert_eq!(states, Some(vec![State::Max(Value::Int(greatest - 1))]));
    }
}

#[test]
fn a_count_that_saturated_is_exact_again_once_rows_leave() {
    let select = "SELECT COUNT(*), SUM(x.b) FROM s0 x, s1 y, s2 z WHERE x.a = y.a AND y.a = z.a";
    let mut cell = Cell::new(Program::new(signed(select, |_| true)));
    for (version, weight, count) in [(1, 1 << 50, u128::MAX), (2, 1 - (1 << 50), 4)] {
        for alias in 0..3 {
            numbered(&mut cell, alias, 1..5, |n| n, weight);
        }
        cell.seal(version);
        assert_eq!(only_entry(&cell, version).expect("an entry").count, count);
    }
    let states = only_entry(&cell, 2).expect("an entry").states;
    assert!(matches!(&states[1], State::Sum { total, values: 4 } if total.to_double() == 10.0));
}

/// Sends one record, which has only the columns `a`, `b` and `t`.
fn change(cell: &mut Cell, alias: usize, (a, b, t): (i64, i64, &str), weight: i64) {
    let mut record = vec![Value::Null; 7];
    (record[0], record[1], record[3]) = (Value::Int(a), Value::Int(b), t.into());
    cell.insert(&project(
        &Arc::clone(cell.program()),
        alias,
        &[(record, weight)],
    ));
}

/// Every vertex has enough neighbours for its intersections to be cached, while rows are reused.
#[test]
fn triangles_in_a_dense_graph_agree_with_a_matrix_as_edges_come_and_go() {
    const VERTICES: usize = 56;
    let select =
        "SELECT COUNT(*) FROM s0 x, s0 y, s0 z WHERE x.b = y.a AND y.b = z.a AND z.b = x.a";
    let mut cell = Cell::new(Program::new(signed(select, |_| true)));
    let (mut rng, mut edges) = (StdRng::seed_from_u64(0), [[0; VERTICES]; VERTICES]);
    for version in 0..20 {
        for _ in 0..if version == 0 { 8000 } else { 600 } {
            let [from, to] = [(); 2].map(|()| rng.random_range(0..VERTICES));
            let copies = i64::from(rng.random_bool(0.8));
            let weight = copies - std::mem::replace(&mut edges[from][to], copies);
            (0..3).for_each(|alias| change(&mut cell, alias, (from as i64, to as i64, ""), weight));
        }
        cell.seal(version);
        let paths = |x: usize, y: usize| {
            (0..VERTICES).map(move |z| edges[x][y] * edges[y][z] * edges[z][x])
        };
        let triangles: i64 = (0..VERTICES * VERTICES)
            .flat_map(|at| paths(at / VERTICES, at % VERTICES))
            .sum();
        let count = only_entry(&cell, version).map(|partial| partial.count);
        assert_eq!(count, Some(triangles as u128), "at version {version}");
    }
}

/// Its texts are long, so that they are collected often. Only the heavy key holds the older ones.
#[test]
fn replacing_a_heavy_keys_row_writes_no_root_row_and_leaves_old_versions_readable() {
    const FACTS: i64 = 1000;
    let select = "SELECT x.b, MAX(y.t) FROM s0 x, s1 y WHERE x.a = y.a GROUP BY 1";
    let mut cell = Cell::new(Program::new(signed(select, |alias| alias == 1)));
    let text = |version: u64| format!("{:03}", 999 - version).repeat(50_000);
    numbered(&mut cell, 0, 0..FACTS, |_| 1, 1);
    change(&mut cell, 1, (1, 0, &text(0)), 1);
    cell.seal(0);
    for version in 1..=30 {
        change(&mut cell, 1, (1, 0, &text(version)), 1);
        change(&mut cell, 1, (1, 0, &text(version - 1)), -1);
        cell.seal(version);
        cell.retain(version.saturating_sub(2), &[]);
        if version < 10 {
            continue;
        }
        let [old, new] = [version - 2, version].map(|at| cell.at(at).expect("retained"));
        assert!(new.changed_ids(old).is_empty());
        let key = new.heavy_keys().next().expect("a heavy key");
        let (before, measure) = key.at(old).zip(new.aggregate_measure(0)).expect("both");
        assert!(matches!(
            key.effect_since(before, &measure),
            Effect::Unbounded
        ));
        let group = collect(|visit| old.scan(&[(0, Value::Int(7))], visit));
        let states = Vec::from_iter(group.into_values().flat_map(|partial| partial.states));
        assert!(states == [State::Max(text(version - 2).as_str().into())]);
    }
    assert!(cell.state_bytes() < 10 * text(0).len());
}
