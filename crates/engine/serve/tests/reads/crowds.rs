//! Top-Ns whose threshold lies in a crowd of nearly equal groups.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use skewproof_hypercube::Plan;
use skewproof_query::Value;
use skewproof_serve::Cells;

use crate::costs::{signed_world, world};
use crate::world::{Reader, World, record, sorted};

/// How many groups tie for the top at first, with `TOTAL` in two parts.
const CROWD: i64 = 4000;
const TOTAL: i64 = 2_000_000;

fn crowded_top() -> (World, Reader) {
    let mut world = world(|i| if i < CROWD * 2 { TOTAL / 2 } else { 0 });
    let reader = world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 10");
    world.publish();
    (world, reader)
}

/// Brings 2,000 more groups into the crowd, starting from this one. Some of them then lead it.
fn join_crowd(world: &mut World, first: i64) {
    let records = (first..first + 2000).map(|k| record(k, 0, k % 16, TOTAL + k));
    world.insert("a", records.collect());
}

#[test]
fn newcomers_to_a_large_crowd_are_completed_in_one_round_trip() {
    let (mut world, mut reader) = crowded_top();
    join_crowd(&mut world, CROWD);
    world.grid.take_cost();
    world.publish();
    assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    assert_eq!(world.grid.take_cost().round_trips, 2);
}

/// A version that needs a third round trip is skipped if a later one is waiting.
#[test]
fn a_growing_crowd_does_not_make_a_busy_lane_skip_versions() {
    let (mut world, mut reader) = crowded_top();
    let expected = [CROWD, CROWD + 2000].map(|first| {
        join_crowd(&mut world, first);
        world.grid.seal(2);
        sorted(world.expected(&reader.sql))
    });
    for (lags, expected) in [true, false].into_iter().zip(expected) {
        world.grid.lags = lags;
        world.grid.advance(&mut world.standing).expect("no faults");
        assert_eq!(reader.read(), expected);
    }
}

#[test]
fn a_crowd_whose_parts_all_change_stays_exact() {
    let (mut world, mut reader) = crowded_top();
    for version in 1..4 {
        let part = |i: i64| record(i / 2, 0, i % 15, i * 7919 * version % 1000);
        world.insert("a", (0..CROWD * 2).map(part).collect());
        world.publish();
        assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    }
}

/// A top 10 above a crowd that is spread evenly over the 4% beneath it.
fn spread_crowd(signed: &[&str]) -> (World, Reader) {
    let mut world = signed_world(
        |i| {
            if i < CROWD * 2 {
                TOTAL / 2 - i / 2 * 10
            } else {
                0
            }
        },
        signed,
    );
    let reader = world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 10");
    world.publish();
    (world, reader)
}

/// Adds to every group of the crowd, checks the version, and returns the bytes that cells sent for it.
fn raise_crowd(world: &mut World, reader: &mut Reader, x: impl Fn(i64) -> i64) -> usize {
    world.insert(
        "a",
        (0..CROWD).map(|k| record(k, 0, k * 2 % 15, x(k))).collect(),
    );
    world.grid.take_cost();
    world.publish();
    assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    world.grid.take_cost().response_bytes
}

#[test]
fn a_crowd_that_rises_together_is_not_sent_at_every_version() {
    let (mut world, mut reader) = spread_crowd(&[]);
    let bytes = [(); 4].map(|()| raise_crowd(&mut world, &mut reader, |_| 20));
    assert!(bytes[3] * 20 < bytes[0], "{bytes:?}");
}

#[test]
fn no_member_of_a_crowd_passes_the_threshold_unseen() {
    let (mut world, mut reader) = spread_crowd(&["a"]);
    let dice = &mut StdRng::seed_from_u64(1);
    for version in 0..24 {
        // One group overtakes the leaders by a part that is new, and mostly under the usual floor.
        let (k, t) = (dice.random_range(200..400), dice.random_range(0..16));
        world.insert("a", vec![record(k, 1, t, k * 20 + 200)]);
        if version % 6 == 5 {
            let cell = dice.random_range(0..world.grid.identities.len());
            world.grid.identities[cell] += 1000;
        } else if version % 8 == 7 {
            world.remove("a", |_, row| {
                row[1] == Value::Int(1) || row[3] < Value::Int(1000)
            });
        }
        let factor = dice.random_range(1..1000);
        raise_crowd(&mut world, &mut reader, |k| k * factor % 97);
    }
}

/// Moves the group `k` to other cells in place, checks the next version, and returns the rows that were scanned.
fn move_in_place(world: &mut World, reader: &mut Reader, k: i64) -> usize {
    // At the other versions, the grid rebuilds its cells.
    while world.grid.version().is_multiple_of(3) {
        raise_crowd(world, reader, |_| 20);
    }
    let (graph, old) = (&world.grid.graph, world.grid.plan());
    let value = Value::Int(k).fingerprint(&world.view.seed);
    let key = (graph.grouped[0], value);
    let moves_it = |plan: &Plan| {
        old.moved_by(plan).all(|it| it == key)
            && plan.cells_meeting(&[key]) != old.cells_meeting(&[key])
    };
    let mut plans =
        (world.grid.version()..).map(|seed| old.arbitrary_repartition(graph, seed, &[value]));
    let plan = plans.find(moves_it).expect("there are many");
    world.migrate(plan);
    world.grid.take_cost();
    world.publish();
    assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    world.grid.take_cost().rows_visited
}

#[test]
fn a_crowded_search_survives_a_split_in_place() {
    let (mut world, mut reader) = spread_crowd(&[]);
    let graph = &world.grid.graph;
    let mut plans = (0..).map(|seed| Plan::arbitrary(graph, seed, 16, &[]));
    let plan = plans.find(|it| it.share(graph.grouped[0]) == 4 && it.cells() >= 12);
    world.migrate(plan.expect("there are many"));
    world.grid.take_cost();
    world.publish();
    let everywhere = world.grid.take_cost().rows_visited;
    for _ in 0..3 {
        raise_crowd(&mut world, &mut reader, |_| 20);
    }
    let outsider = move_in_place(&mut world, &mut reader, CROWD + 1);
    assert!(outsider * 100 < everywhere, "{outsider} of {everywhere}");
    for k in [300, 301, 302, 300, 303, 304] {
        let member = move_in_place(&mut world, &mut reader, k);
        assert!(member * 100 < everywhere, "{member} of {everywhere}");
        // It overtakes the leaders by a part that is under the usual floor.
        world.insert("a", vec![record(k, 1, 15, k * 20 + 200)]);
        raise_crowd(&mut world, &mut reader, |_| 20);
    }
}
