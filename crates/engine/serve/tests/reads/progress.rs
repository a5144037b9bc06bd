//! Subscriptions go on while their tallies change, and opening one loses nothing that it has gained.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::prelude::*;
use skewproof_query::{Row, Value};
use skewproof_serve::{Cells, PageLimits};

use crate::costs::{GROUPS, heavy_tail, world};
use crate::world::{Reader, World, record, sorted};

const TOP: &str = "SELECT * FROM v ORDER BY total DESC LIMIT 10";

fn with_pages_of(world: &mut World, rows_scanned: usize) {
    world.grid.limits = PageLimits {
        rows_scanned,
        ..PageLimits::default()
    };
}

/// From now on, a later version is always waiting.
fn hurry(world: &mut World) {
    world.grid.seal(2);
    world.grid.lags = true;
}

fn advance(world: &mut World) {
    world.grid.seal(2);
    world.grid.advance(&mut world.standing).expect("no faults");
}

/// Checks a reader that is up to date by a one-off read, which keeps nothing.
fn check(world: &World, reader: &mut Reader) {
    let rows = reader.read();
    assert_eq!(reader.version, world.grid.version());
    assert_eq!(rows, sorted(world.select(&reader.sql).expect(&reader.sql)));
}

fn entries(world: &World) -> usize {
    let version = world.grid.version();
    let readings = world.grid.cells.iter().filter_map(|cell| cell.at(version));
    readings.map(|it| it.id_count() as usize).sum()
}

#[test]
fn a_cell_that_has_lost_its_watches_is_the_only_one_to_be_scanned() {
    let mut world = world(heavy_tail);
    let mut top = world.subscribe(TOP);
    world.publish();
    world.grid.network().responders.remove(&(0, 0));
    world.grid.take_cost();
    world.publish();
    assert!(world.grid.take_cost().rows_visited * 4 < entries(&world));
    check(&world, &mut top);
}

/// Sealing a cell again with nothing retained takes both this version and the last from it.
#[test]
fn a_cell_that_loses_a_version_restarts_no_scan_in_the_others() {
    let mut world = world(heavy_tail);
    with_pages_of(&mut world, 300);
    let mut top = world.subscribe("SELECT * FROM v ORDER BY most DESC LIMIT 10");
    hurry(&mut world);
    for version in 0.. {
        assert!(version < 100, "the scan never ends");
        world.grid.seal(2);
        if version == 3 {
            let newest = world.grid.version() + 1;
            world.grid.cells[0].retain(newest, &[]);
        }
        let outcome = world.grid.advance(&mut world.standing);
        assert_eq!(outcome.is_err(), version == 3);
        if !top.read().is_empty() {
            break;
        }
    }
    let cells = world.grid.cells.len();
    let wasted = world.grid.take_cost().rows_visited - entries(&world);
    assert!(wasted < cells * 300, "{wasted} rows were read again");
    check(&world, &mut top);
}

#[test]
fn a_tally_becomes_finer_and_coarser_in_one_search_that_misses_no_version() {
    let mut world = world(|i| if i < 20 { 1000 } else { 1 });
    with_pages_of(&mut world, 16_000);
    let mut top = world.subscribe(TOP);
    world.publish();
    world.insert("a", (10..2000).map(|k| record(k, 0, 0, 1000)).collect());
    hurry(&mut world);
    let (cells, mut scanned) = (world.grid.cells.len(), 0);
    for _ in 0..40 {
        world.insert("a", vec![record(0, 0, 1, 1)]);
        world.grid.take_cost();
        assert_eq!(world.change_lanes(), 0);
        advance(&mut world);
        let rows = world.grid.take_cost().rows_visited;
        assert!(rows <= cells * 2500, "{rows} rows for one version");
        scanned += rows;
        top.read();
        assert!(top.version + 1 >= world.grid.version());
    }
    check(&world, &mut top);
    assert_eq!(scanned, entries(&world));
    world.grid.take_cost();

    world.insert("a", (0..10).map(|k| record(k, 0, 0, 100_000)).collect());
    for _ in 0..140 {
        world.insert("a", vec![record(0, 0, 1, 1)]);
        advance(&mut world);
    }
    assert_eq!(world.grid.take_cost().rows_visited, 0);
    // A precision of 8 would announce these parts, but the coarsest does not.
    world.insert("a", (10..GROUPS).map(|k| record(k, 0, 0, 2000)).collect());
    (0..2).for_each(|_| advance(&mut world));
    assert!(world.grid.take_cost().response_bytes < 2000);
    check(&world, &mut top);
}

#[test]
fn a_tally_that_proves_costly_is_opened_apart_before_its_readers_go_there() {
    let mut world = world(|i| if i < 20 { 1000 } else { 1 });
    with_pages_of(&mut world, 4000);
    let mut top = world.subscribe(TOP);
    world.publish();
    // So many are too close to the leaders for any tally, or any margin.
    world.insert("a", (10..6000).map(|k| record(k, 0, 0, 1998)).collect());
    world.publish();
    hurry(&mut world);
    let mut versions_apart = 0;
    for version in 0.. {
        assert!(version < 200, "it never leaves");
        world.change_lanes();
        advance(&mut world);
        world.advance_apart().expect("no faults");
        top.read();
        assert!(top.version + 1 >= world.grid.version());
        versions_apart += usize::from(world.standing.is_idle());
        if versions_apart == 3 {
            break;
        }
    }
    world.grid.lags = false;
    world.advance_apart().expect("no faults");
    check(&world, &mut top);
}

/// The bytes that cells send to open a top-N again, if all its groups have grown by a factor meanwhile.
fn bytes_to_reopen_after_growing(factor: i64) -> usize {
    let x = |i: i64| if i % 400 < 2 { 1000 } else { 10 };
    let mut world = world(x);
    with_pages_of(&mut world, 300);
    let mut top = world.subscribe(TOP);
    world.publish();
    let more = |i| record(i / 2, 0, i % 15, x(i) * (factor - 1));
    world.insert("a", (0..GROUPS * 2).map(more).collect());
    (world.grid.identities.iter_mut()).for_each(|identity| *identity += 1);
    world.grid.take_cost();
    world.publish();
    let bytes = world.grid.take_cost().response_bytes;
    check(&world, &mut top);
    bytes
}

#[test]
fn a_scan_does_not_keep_a_threshold_that_the_leaders_have_left_behind() {
    let all_parts = GROUPS as usize * 2 * 12;
    let bytes = bytes_to_reopen_after_growing(100);
    assert!(bytes * 3 < all_parts, "{bytes} of {all_parts}");
}

#[test]
fn a_selection_that_is_slow_to_open_does_not_keep_its_version_for_all_its_rounds() {
    // All groups tie on their maximum, so they are completed in ever larger batches.
    let mut world = world(|_| 1);
    with_pages_of(&mut world, 2000);
    let mut top =
        world.subscribe("SELECT * FROM v WHERE k < 4000 ORDER BY most DESC, total LIMIT 1");
    world.grid.round_trip = Duration::from_millis(100);
    hurry(&mut world);
    while top.read().is_empty() {
        world.grid.take_cost();
        advance(&mut world);
        assert!(world.grid.take_cost().round_trips <= 4);
    }
    check(&world, &mut top);
}

/// The rows `(0, k, sum(x))` with the greatest sums.
fn best_three(world: &World) -> Vec<Row> {
    let mut totals = BTreeMap::<i64, i64>::new();
    for row in &world.tables["a"] {
        if let (Value::Int(k), Value::Int(x)) = (&row[0], &row[3]) {
            *totals.entry(*k).or_default() += x;
        }
    }
    let mut totals = Vec::from_iter(totals);
    totals.sort_by_key(|(_, total)| -total);
    let row = |&(k, total): &(i64, i64)| [0, k, total].map(Value::Int).to_vec();
    sorted(totals[..3].iter().map(row).collect())
}

/// Crowds come and go, so that the precision changes while groups rise, fall, freeze and lose their cells.
#[test]
fn a_top_n_stays_exact_whatever_happens_while_its_precision_changes() {
    const CROWD: i64 = 1500;
    for seed in 0..6 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let signed: &[&str] = if seed % 2 == 0 { &[] } else { &["a"] };
        let sides = ["", "JOIN c ON g = cg"][usize::from(seed >= 4)];
        let mut world = World::with_signed(
            &format!(
                "SELECT g, k, sum(x) AS total FROM a JOIN b ON a.t = b.t {sides} GROUP BY g, k"
            ),
            signed,
        );
        world.scatter_groups();
        world.grid.freezes = seed % 3 == 1;
        world.insert(
            "b",
            (0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec()).collect(),
        );
        world.insert("c", vec![vec![Value::Int(0); 2]]);
        world.insert("a", (0..40).map(|k| record(k, 0, k % 16, 1000)).collect());
        let mut top = world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 3");
        with_pages_of(&mut world, 2000);
        world.publish();
        let mut level = 1000;
        for version in 0..190 {
            let [k, t] = [CROWD, 16].map(|all| dice.random_range(0..all));
            let rows = match version {
                // Many of these parts are under the coarsest floor.
                2 => (0..CROWD * 3)
                    .map(|i| record(40 + i / 3, 0, i % 16, [500, 30, 20][i as usize % 3]))
                    .collect(),
                // A crowd that is mirrored calls for a finer tally only if it is busy.
                3..22 if !sides.is_empty() => (0..CROWD).map(|k| record(40 + k, 0, t, 1)).collect(),
                100 => {
                    level *= 2;
                    (0..40).map(|k| record(k, 0, t, level)).collect()
                }
                _ if dice.random() => vec![record(k, 0, t, dice.random_range(0..level / 2))],
                _ => (0..16).map(|t| record(k, 0, t, level / 30)).collect(),
            };
            world.insert("a", rows);
            match dice.random_range(0..12) {
                0 => world.grid.identities[t as usize % 8] += 1000,
                1 if !signed.is_empty() => world.remove("a", |_, row| row[0] == Value::Int(k % 60)),
                _ => {}
            }
            world.publish();
            assert_eq!(top.read(), best_three(&world), "seed {seed}, {version}");
        }
    }
}
