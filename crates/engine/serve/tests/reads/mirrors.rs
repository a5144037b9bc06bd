//! Top-Ns whose threshold lies in a crowd that shares its factors, as a crashing job's groups do.

use rand::prelude::*;
use skewproof_join::{HeavyPolicy, MemoryShelf};
use skewproof_query::{Row, Value};
use skewproof_serve::{Cells, Lane};

use crate::model;
use crate::world::{Reader, World, record, sorted};

/// `g` is a machine, `k` a job and `t` a task. Each machine has three of the job's six tasks.
const VIEW: &str = "SELECT g, k, count(*) AS n, sum(y) AS total, sum(p) AS cost, sum(d) AS load \
     FROM a JOIN b ON a.t = b.t JOIN c ON g = c.cg JOIN c j ON k = j.cg GROUP BY g, k";
const JOB: i64 = 1_000_000;
const TASKS: i64 = 6;

fn ints(all: &[i64]) -> Row {
    all.iter().copied().map(Value::Int).collect()
}

fn placement(machine: i64, task: i64, weight: i64) -> Row {
    let mut row = record(JOB, machine, task % TASKS, 0);
    row[4] = Value::Double(weight as f64 / 10.0);
    row[5] = Value::Decimal {
        digits: weight.into(),
        scale: 2,
    };
    row
}

/// The machines fall into six classes, in each of which they tie exactly.
fn crowd(machines: i64, signed: &[&str]) -> World {
    let mut world = World::with_signed(VIEW, signed);
    world.scatter_groups();
    world.grid.set_policy(HeavyPolicy {
        min_fan_out: 8,
        full_fan_out: 1,
        read_cost: 0.0,
        ..HeavyPolicy::default()
    });
    let tasks = |machine| (0..3).map(move |task| placement(machine, machine + task, 7));
    world.insert("a", (0..machines).flat_map(tasks).collect());
    world.insert(
        "c",
        (0..machines)
            .chain([JOB])
            .map(|it| ints(&[it, 0]))
            .collect(),
    );
    for _ in 0..8 {
        world.insert("b", (0..TASKS).map(|task| ints(&[task, 0, 5])).collect());
        world.grid.seal(1);
    }
    world
}

fn check(world: &mut World, readers: &mut [Reader]) {
    world.publish();
    let groups = model::groups(&world.view, &world.tables);
    for reader in readers {
        let expected = model::answer(&world.selection(&reader.sql), &groups).expect(&reader.sql);
        assert_eq!(reader.read(), sorted(expected), "{}", reader.sql);
    }
}

/// The same for a view that is too large for the model. A one-off read has no mirror.
fn check_by_reading(world: &mut World, reader: &mut Reader) {
    world.publish();
    assert_eq!(
        reader.read(),
        sorted(world.select(&reader.sql).expect(&reader.sql))
    );
}

/// The bytes that cells send in some versions, in which the classes keep overtaking each other.
fn bytes_for_a_crowd_of(machines: i64, column: &str) -> usize {
    let mut world = crowd(machines, &[]);
    let reader = &mut world.subscribe(&format!("SELECT * FROM v ORDER BY {column} DESC LIMIT 5"));
    let mut bytes = 0;
    for version in 0..10 {
        let readings = (0..TASKS).chain([version * 2 % TASKS; 3]);
        world.insert("b", readings.map(|task| ints(&[task, 0, 5])).collect());
        world.insert(
            "c",
            Vec::from_iter((version % 3 == 0).then(|| ints(&[JOB, 0]))),
        );
        world.grid.take_cost();
        world.publish();
        bytes += world.grid.take_cost().response_bytes * usize::from(version >= 4);
        check_by_reading(&mut world, reader);
    }
    assert!(world.standing.take_leavers(Lane::Shared).is_empty());
    bytes
}

#[test]
fn what_a_version_sends_does_not_grow_with_a_crowd_that_shares_its_factors() {
    for column in ["n", "total", "cost"] {
        let [small, large] = [120, 1200].map(|machines| bytes_for_a_crowd_of(machines, column));
        assert!(large < small * 3 / 2, "{column}: {small} and {large}");
    }
}

#[test]
fn a_mirrored_crowd_stays_in_order_whatever_happens_to_its_factors() {
    const MACHINES: i64 = 90;
    for seed in 0..12 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let signed: &[&str] = [&[][..], &["a", "b", "c"], &["c"]][seed as usize % 3];
        let mut world = crowd(MACHINES, signed);
        let orders = [
            "n DESC",
            "n DESC, g DESC",
            "total DESC",
            "total",
            "cost DESC, total",
            "load DESC",
        ];
        let readers = &mut orders
            .map(|by| world.subscribe(&format!("SELECT * FROM v ORDER BY {by} LIMIT 3")));
        for _ in 0..30 {
            let [machine, task] = [MACHINES, TASKS].map(|all| dice.random_range(0..all));
            world.insert("b", vec![ints(&[task, 0, dice.random_range(-40..30)])]);
            match dice.random_range(0..10) {
                0 | 1 => world.insert("c", vec![ints(&[machine, 0])]),
                2 => world.insert("c", vec![ints(&[JOB, 0])]),
                3 | 4 => world.insert(
                    "a",
                    vec![placement(machine, task, dice.random_range(-9..9))],
                ),
                5 => {
                    let cell = dice.random_range(0..world.grid.identities.len());
                    world.grid.identities[cell] += 1000;
                }
                6 if seed >= 6 => {
                    for cell in &mut world.grid.cells {
                        cell.use_shelf(std::sync::Arc::new(MemoryShelf));
                        cell.begin_freezing(1.0);
                        cell.freeze(usize::MAX);
                    }
                }
                _ => {
                    if let Some(&stream) = signed.choose(dice) {
                        let gone = Value::Int(*[machine, task, JOB].choose(dice).expect("some"));
                        let column = usize::from(stream == "a");
                        world.remove(stream, |_, row| row[column] == gone);
                    }
                }
            }
            check(&mut world, readers);
        }
    }
}

/// A double cannot tell these totals apart, although each of their factors fits in one.
#[test]
fn totals_that_differ_only_beyond_a_doubles_digits_are_ranked_exactly() {
    let mut world = World::new(
        "SELECT g, sum(x::bigint * y) AS total FROM a JOIN b ON a.t = b.t JOIN c ON g = cg GROUP BY g",
    );
    world.scatter_groups();
    let (large, groups) = (i64::from(i32::MAX), 0..40);
    world.insert(
        "b",
        (0..8)
            .map(|t| ints(&[t, 0, if t == 0 { 1 } else { 1 << 21 }]))
            .collect(),
    );
    let parts = |g| (1..8).map(move |t| record(0, g, t, large));
    world.insert("a", groups.clone().flat_map(parts).collect());
    world.insert("c", groups.map(|g| ints(&[g, 0])).collect());
    let readers = &mut [world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 2")];
    for _ in 0..4 {
        world.insert("a", vec![record(0, 0, 0, 0)]);
        check(&mut world, readers);
    }
    for g in [30, 20, 39, 39, 5, 30, 30] {
        world.insert("a", vec![record(0, g, 0, 1)]);
        check(&mut world, readers);
    }
}

#[test]
fn mirroring_a_large_crowd_holds_back_no_version_of_another_selection() {
    let mut world = crowd(30_000, &[]);
    let mut keyed = world.subscribe("SELECT * FROM v WHERE g = 7");
    world.publish();
    let mut top = world.subscribe("SELECT * FROM v ORDER BY n DESC LIMIT 5");
    // A later version is always waiting.
    world.grid.seal(2);
    world.grid.lags = true;
    let mut largest = 0;
    while top.read().is_empty() {
        world.insert("b", vec![ints(&[0, 0, 5])]);
        world.grid.seal(2);
        world.grid.advance(&mut world.standing).expect("no faults");
        largest = largest.max(world.grid.take_cost().request_bytes);
        keyed.read();
        assert_eq!(keyed.version, world.grid.version());
    }
    let all_keys = 30_000 * 8 * world.grid.cells.len();
    assert!(largest < all_keys, "{largest} of {all_keys}");
    world.grid.lags = false;
    check_by_reading(&mut world, &mut top);
}

/// A search starts and stops mirroring only in versions that bring it news.
fn raise_all(world: &mut World, readers: &mut [Reader]) {
    for _ in 0..4 {
        world.insert("c", vec![ints(&[JOB, 0])]);
        check(world, readers);
    }
}

#[test]
fn a_group_that_has_been_left_far_behind_can_take_the_lead_again() {
    let mut world = crowd(60, &[]);
    let readers = &mut [world.subscribe("SELECT * FROM v ORDER BY n DESC LIMIT 1")];
    raise_all(&mut world, readers);
    world.insert("c", vec![ints(&[0, 0]); 100]);
    raise_all(&mut world, readers);
    world.insert("a", vec![placement(30, 30, 7); 1000]);
    check(&mut world, readers);
}

/// Half of the cells may be replaced just as the part goes.
fn lose_a_negative_part(is_replaced: impl Fn(usize) -> bool) {
    let mut world = crowd(12, &["a"]);
    let (gain, debt) = (placement(7, 7, 50), placement(7, 10, -51));
    world.insert("a", vec![gain, debt]);
    let readers = &mut [world.subscribe("SELECT * FROM v ORDER BY cost DESC LIMIT 1")];
    world.insert("a", (12..60).map(|g| placement(g, g, 21)).collect());
    world.insert("c", (12..60).map(|g| ints(&[g, 0])).collect());
    raise_all(&mut world, readers);
    world.remove("a", |_, row| row[5] < placement(0, 0, 0)[5]);
    for (cell, identity) in world.grid.identities.iter_mut().enumerate() {
        *identity += u64::from(is_replaced(cell));
    }
    check(&mut world, readers);
}

#[test]
fn a_mirrored_group_takes_the_lead_when_its_negative_part_vanishes() {
    lose_a_negative_part(|_| false);
    lose_a_negative_part(|cell| cell % 2 == 0);
    lose_a_negative_part(|cell| cell % 2 == 1);
}

#[test]
fn a_mirrored_group_takes_the_lead_when_its_sum_becomes_null() {
    let mut world = crowd(60, &["a"]);
    world.insert("a", vec![record(JOB, 40, 4, 0)]);
    let readers = &mut [world.subscribe("SELECT * FROM v ORDER BY cost DESC LIMIT 1")];
    raise_all(&mut world, readers);
    world.remove("a", |_, row| row[1] == Value::Int(40) && !row[5].is_null());
    check(&mut world, readers);
}
