//! Top-Ns whose threshold lies in a crowd of nearly equal groups, which all have to be followed.

use crate::costs::world;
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
