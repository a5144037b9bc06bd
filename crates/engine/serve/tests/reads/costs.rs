//! What reads ship and how many round trips they take, on views too large to ship.

use skewproof_hypercube::Plan;
use skewproof_query::Row;

use crate::world::{Reader, World, record, sorted};

pub const GROUPS: i64 = 20_000;

/// Each group has two parts, of the values that `x` gives.
pub fn world(x: impl Fn(i64) -> i64) -> World {
    signed_world(x, &[])
}

pub fn signed_world(x: impl Fn(i64) -> i64, signed: &[&str]) -> World {
    let mut world = World::with_signed(
        "SELECT k, sum(x) AS total, max(x) AS most, count(*) AS n FROM a JOIN b ON a.t = b.t GROUP BY k",
        signed,
    );
    world.scatter_groups();
    world.insert(
        "b",
        (0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec()).collect(),
    );
    world.insert(
        "a",
        (0..GROUPS * 2)
            .map(|i| record(i / 2, 0, i % 15, x(i)))
            .collect(),
    );
    world.grid.seal(1);
    world
}

pub fn heavy_tail(i: i64) -> i64 {
    10_000_000 / (1 + i * 7919 % (GROUPS * 2))
}

fn response_bytes(world: &World, sql: &str) -> usize {
    world.grid.take_cost();
    assert_eq!(
        sorted(world.select(sql).expect(sql)),
        sorted(world.expected(sql)),
        "{sql}"
    );
    world.grid.take_cost().response_bytes
}

#[test]
fn filtered_and_limited_reads_ship_little_of_the_view() {
    let world = world(heavy_tail);
    let whole = response_bytes(&world, "SELECT * FROM v");
    for clauses in [
        "WHERE k = 7",
        "WHERE k % 1000 = 0",
        "WHERE most > 100000",
        "WHERE total >= 1000000",
        "ORDER BY most DESC LIMIT 10",
        "ORDER BY total DESC LIMIT 10",
        "ORDER BY k DESC LIMIT 10 OFFSET 5",
        "LIMIT 10",
    ] {
        let bytes = response_bytes(&world, &format!("SELECT * FROM v {clauses}"));
        assert!(bytes * 20 < whole, "{clauses}: {bytes} bytes of {whole}");
    }
}

#[test]
fn ties_on_a_maximum_are_broken_in_the_cells() {
    let world = world(|_| 1);
    assert!(response_bytes(&world, "SELECT * FROM v ORDER BY most DESC LIMIT 10") < 10_000);
}

#[test]
fn searches_that_cannot_prune_stay_exact() {
    let mut world = world(|i| 100 + i % 7);
    let mut readers = [
        "ORDER BY n DESC LIMIT 10",
        "ORDER BY total DESC LIMIT 10",
        "ORDER BY total LIMIT 10",
        "ORDER BY total - most DESC LIMIT 10",
        "ORDER BY most DESC, total LIMIT 10",
        "WHERE n < 3",
        "WHERE total > 209",
    ]
    .map(|clauses| world.subscribe(&format!("SELECT * FROM v {clauses}")));
    for version in 0..4 {
        world.insert(
            "a",
            (0..300)
                .map(|i| record(i * 13, 0, (i + version) % 16, version - 2))
                .collect(),
        );
        world.publish();
        for reader in &mut readers {
            assert_eq!(
                reader.read(),
                sorted(world.expected(&reader.sql)),
                "{}",
                reader.sql
            );
        }
    }
    // Long enough for each of them to try its first way again.
    (0..2100).for_each(|_| world.publish());
    world.insert("a", vec![record(5, 0, 3, 1000)]);
    world.publish();
    for reader in &mut readers {
        assert_eq!(
            reader.read(),
            sorted(world.expected(&reader.sql)),
            "{}",
            reader.sql
        );
    }
}

#[test]
fn a_version_takes_one_small_round_trip_unless_a_group_must_be_completed() {
    let mut world = world(heavy_tail);
    let queries = [
        "ORDER BY most DESC LIMIT 10",
        "ORDER BY total DESC LIMIT 10",
        "WHERE k = 7",
    ];
    let mut readers = queries.map(|clauses| world.subscribe(&format!("SELECT * FROM v {clauses}")));
    world.publish();
    world.publish();
    let mut cost_of = |rows: Vec<Row>| {
        world.grid.take_cost();
        world.insert("a", rows);
        world.publish();
        for reader in &mut readers {
            assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
        }
        world.grid.take_cost()
    };
    let quiet = cost_of((100..1100).map(|k| record(k, 0, k % 16, 0)).collect());
    assert_eq!(quiet.round_trips, 1);
    assert!(
        quiet.request_bytes + quiet.response_bytes < 64 * quiet.requests,
        "{quiet:?}"
    );
    assert_eq!(
        cost_of(vec![record(9999, 0, 1, 900_000_000)]).round_trips,
        2
    );
    assert_eq!(
        cost_of(vec![record(9999, 0, 2, 950_000_000)]).round_trips,
        1
    );
}

#[test]
fn equal_subscriptions_share_their_work() {
    let bytes_for = |subscribers| {
        let mut world = world(heavy_tail);
        let sql = "SELECT * FROM v ORDER BY most DESC LIMIT 10";
        let _readers: Vec<_> = (0..subscribers).map(|_| world.subscribe(sql)).collect();
        world.publish();
        world.grid.take_cost().response_bytes
    };
    assert_eq!(bytes_for(1), bytes_for(100));
}

#[test]
fn a_top_n_waits_a_little_for_its_readers_to_come_back() {
    let mut world = world(heavy_tail);
    let sql = "SELECT * FROM v ORDER BY total DESC LIMIT 10";
    let reader = world.subscribe(sql);
    world.publish();
    drop(reader);
    world.publish();
    world.grid.take_cost();
    let mut reader = world.subscribe(sql);
    world.publish();
    assert_eq!(reader.read(), sorted(world.expected(sql)));
    assert_eq!(world.grid.take_cost().round_trips, 1);

    drop(reader);
    (0..200).for_each(|_| world.publish());
    assert!(world.standing.is_idle());
    world.grid.take_cost();
    world.publish();
    assert_eq!(world.grid.take_cost().requests, 0);
}

#[test]
fn a_burst_of_nominees_does_not_turn_to_streaming() {
    let mut world = world(heavy_tail);
    let sql = "SELECT * FROM v ORDER BY most DESC LIMIT 3000";
    let mut reader = world.subscribe(sql);
    world.publish();
    let rising = |k| record(k, 0, k % 16, 20_000_000 + k);
    world.insert("a", (0..GROUPS * 2).map(rising).collect());
    world.publish();
    world.insert("a", (0..GROUPS).map(|k| record(k, 0, 3, 1)).collect());
    world.grid.take_cost();
    world.publish();
    assert_eq!(reader.read(), sorted(world.expected(sql)));
    assert!(world.grid.take_cost().response_bytes < 1000);
}

#[test]
fn a_huge_read_comes_in_small_pages_while_later_versions_are_applied() {
    let mut world = World::new("SELECT k, g, sum(x) AS total FROM a GROUP BY k, g");
    let rows = |x| (0..60_000).map(move |k| record(k, k % 2, 0, k * x % 1001));
    world.insert("a", rows(7).collect());
    world.grid.seal(1);
    let queries = [
        "SELECT * FROM v",
        "SELECT * FROM v WHERE g = 1 AND total > 100",
        "SELECT * FROM v ORDER BY total DESC LIMIT 20000",
    ];
    let expected = queries.map(|sql| sorted(world.expected(sql)));
    let mut readers = queries.map(|sql| world.subscribe(sql));
    // The cell moves on, and the reads stay at the version before.
    world.insert("a", rows(11).chain([record(-1, 1, 0, 5000)]).collect());
    world.grid.cells[0].seal(2);

    world.grid.advance(&mut world.standing).expect("no faults");
    for (reader, expected) in readers.iter_mut().zip(&expected) {
        assert_eq!(reader.read(), *expected, "{}", reader.sql);
    }
    for (sql, expected) in queries.into_iter().zip(expected) {
        assert_eq!(sorted(world.select(sql).expect(sql)), expected, "{sql}");
    }
    let cost = world.grid.take_cost();
    assert!(cost.largest_response * 8 < cost.response_bytes, "{cost:?}");

    world.publish();
    for reader in &mut readers {
        assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    }
}

#[test]
fn sums_whose_parts_come_in_different_pages_stay_exact() {
    let mut world = world(heavy_tail);
    let more = (0..GROUPS * 8).map(|i| record(i / 4, 0, i % 13, heavy_tail(i * 3)));
    world.insert("a", more.collect());
    world.grid.seal(1);
    for clauses in ["", "WHERE total > 900", "ORDER BY total DESC LIMIT 9000"] {
        response_bytes(&world, &format!("SELECT * FROM v {clauses}"));
    }
}

#[test]
fn a_completion_overlaps_the_first_round_trip_of_a_version_that_is_waiting() {
    let mut world = world(heavy_tail);
    let mut reader = world.subscribe("SELECT * FROM v ORDER BY most DESC LIMIT 10");
    world.publish();
    let expected = [9998, 9999].map(|k| {
        world.insert("a", vec![record(k, 0, 1, 900_000_000 + k)]);
        world.grid.seal(2);
        sorted(world.expected(&reader.sql))
    });
    // Two round trips and one ahead, and then only a completion.
    for ((lags, round_trips), expected) in [(true, 3), (false, 1)].into_iter().zip(expected) {
        world.grid.lags = lags;
        world.grid.take_cost();
        world.grid.advance(&mut world.standing).expect("no faults");
        assert_eq!(reader.read(), expected);
        assert_eq!(world.grid.take_cost().round_trips, round_trips);
    }
}

#[test]
fn many_ties_at_the_top_of_a_much_larger_view_do_not_turn_to_streaming() {
    const TIED: i64 = 10_000;
    let mut world = world(|i| if i < TIED * 2 { 1_000_000 } else { 1 });
    let small = (0..GROUPS * 8).map(|i| record(GROUPS + i / 2, 0, i % 15, 1));
    world.insert("a", small.collect());
    world.grid.seal(1);
    // In the first, ties make suspects, and in the second they make nominees.
    let mut readers = ["total DESC", "most DESC, total"]
        .map(|order| world.subscribe(&format!("SELECT * FROM v ORDER BY {order} LIMIT 10")));
    world.publish();
    // The first of these versions tells the cell that gets the records its threshold.
    for _ in 0..2 {
        world.insert("a", (TIED..GROUPS).map(|k| record(k, 0, 3, 1)).collect());
        world.grid.take_cost();
        world.publish();
    }
    for reader in &mut readers {
        assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    }
    let cost = world.grid.take_cost();
    assert!(cost.response_bytes < 1000, "{cost:?}");
}

/// A top 10 by a sum that only the finest tally can tell from all the other groups.
fn close_race() -> (World, Reader) {
    let mut world = world(|i| if i < 20 { 1000 } else { 850 });
    let reader = world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 10");
    world.publish();
    (world, reader)
}

/// The bytes that cells send for a version that adds `x` to every group outside the top 10.
fn bytes_for_adding(world: &mut World, reader: &mut Reader, x: i64) -> usize {
    let records = (10..GROUPS).map(|k| record(k, 0, k * 2 % 15, x));
    world.insert("a", records.collect());
    world.grid.take_cost();
    world.publish();
    assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    world.grid.take_cost().response_bytes
}

#[test]
fn ceilings_that_replaced_cells_announce_again_do_not_turn_to_streaming() {
    let (mut world, mut reader) = close_race();
    let half = world.grid.identities.len() / 2;
    (world.grid.identities[..half].iter_mut()).for_each(|identity| *identity += 1);
    world.publish();
    assert!(bytes_for_adding(&mut world, &mut reader, 1) < 1000);
}

#[test]
fn a_fine_tally_tries_a_coarser_one_only_when_that_would_do() {
    let (mut world, mut reader) = close_race();
    // A search tries again at its first news after a wait.
    let mut raise_top_after = |quiet_versions, x| {
        (0..quiet_versions).for_each(|_| world.publish());
        world.insert("a", (0..10).map(|k| record(k, 0, 0, x)).collect());
        world.grid.take_cost();
        world.publish();
        world.grid.take_cost()
    };
    assert_eq!(raise_top_after(200, 1).round_trips, 1);
    raise_top_after(600, 100_000);
    // The change takes a step at each version.
    (0..2).for_each(|_| world.publish());
    // The finest tally would announce these parts again, but the coarsest does not.
    assert!(bytes_for_adding(&mut world, &mut reader, 200) < 1000);
}

#[test]
fn a_filter_that_can_fail_adds_only_one_cell_to_a_read_of_one_group() {
    let mut world = World::new("SELECT k, count(*) AS n FROM a WHERE 10 / x > 1 GROUP BY k");
    let graph = &world.grid.graph;
    let mut plans = (0..10_000).map(|seed| Plan::arbitrary(graph, seed, 16, &[]));
    let divides_groups = |plan: &Plan| plan.cells() >= 8 && plan.is_decided_by(&graph.grouped);
    world.migrate(
        plans
            .find(divides_groups)
            .expect("some plan divides groups"),
    );
    world.insert("a", (0..32).map(|k| record(k, 0, 0, 1)).collect());
    world.grid.seal(1);
    let reads = (0..32).map(|k| format!("SELECT * FROM v WHERE k = {k}"));
    for sql in reads.clone() {
        world.grid.take_cost();
        assert_eq!(world.select(&sql).expect(&sql), world.expected(&sql));
        assert!(world.grid.take_cost().requests <= 2);
    }
    world.insert("a", vec![record(0, 0, 0, 0)]);
    world.grid.seal(1);
    reads.for_each(|sql| assert!(world.select(&sql).is_err(), "{sql}"));
}
