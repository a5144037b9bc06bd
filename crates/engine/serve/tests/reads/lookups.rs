//! What one-off reads cost when they list keys or aggregate.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::executor::block_on;
use skewproof_query::SqlError;
use skewproof_serve::{Memory, ReadError, aggregate, select};

use crate::costs::{heavy_tail, world};
use crate::model;
use crate::support::Cost;
use crate::world::{World, record, sorted};

#[test]
fn lists_of_keys_are_looked_up() {
    let mut world = world(heavy_tail);
    for clauses in [
        "k IN (7, 9, NULL, 7)",
        "k = ANY (ARRAY[7, 9]::bigint[])",
        "k = 7 OR k = 9 AND total > 5 ORDER BY most LIMIT 1",
        "k IN (1, 2, 3) AND k IN (3, 4)",
        "k = 1 AND k = 2",
    ] {
        let sql = format!("SELECT * FROM v WHERE {clauses}");
        world.grid.take_cost();
        let mut reader = world.subscribe(&sql);
        world.publish();
        assert_eq!(reader.read(), sorted(world.expected(&sql)));
        assert_eq!(sorted(world.select(&sql).expect(&sql)), reader.read());
        assert!(world.grid.take_cost().rows_visited <= 8, "{sql}");
    }
}

fn cost_of_aggregate(world: &World, sql: &str) -> Cost {
    let aggregation = world.aggregation(sql).expect(sql);
    world.grid.take_cost();
    let rows = block_on(aggregate(&aggregation, &world.grid, &())).expect(sql);
    let expected = model::buckets(&aggregation, &model::groups(&world.view, &world.tables));
    assert_eq!(model::first_buckets(&aggregation, rows), expected, "{sql}");
    world.grid.take_cost()
}

#[test]
fn cells_send_no_row_of_a_whole_group_for_an_aggregate() {
    let mut world = World::new("SELECT k, g, max(x) AS most FROM a GROUP BY k, g");
    world.insert(
        "a",
        (0..30_000)
            .map(|i| record(i / 3, i % 3, 0, i * 7 % 1001))
            .collect(),
    );
    world.grid.seal(0);
    for sql in [
        "SELECT count(*), avg(most) FROM v WHERE most > 3",
        "SELECT DISTINCT g FROM v",
        "SELECT k, sum(most) FROM v GROUP BY k ORDER BY 2 DESC LIMIT 20",
    ] {
        assert!(
            cost_of_aggregate(&world, sql).response_bytes < 1000,
            "{sql}"
        );
    }
    // These buckets take several pages.
    let cost = cost_of_aggregate(
        &world,
        "SELECT k, g, count(*), sum(most), min(most) FROM v GROUP BY 1, 2",
    );
    assert!(cost.round_trips > 1);
}

#[test]
fn spanning_groups_are_sent_only_if_their_parts_do_not_compose() {
    let mut world =
        World::new("SELECT k, max(x) AS most, count(*) AS n FROM a JOIN b ON a.t = b.t GROUP BY k");
    world.scatter_groups();
    world.insert(
        "b",
        (0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec()).collect(),
    );
    world.insert(
        "a",
        (0..40_000)
            .map(|i| record(i / 2, 0, i % 15, heavy_tail(i)))
            .collect(),
    );
    world.grid.seal(0);
    let bytes = |sql| cost_of_aggregate(&world, sql).response_bytes;
    assert!(bytes("SELECT k % 3, max(most), sum(n) FROM v GROUP BY 1") < 5000);
    assert!(bytes("SELECT count(*) FROM v") * 3 < bytes("SELECT min(most) FROM v") * 2);
}

struct Limit(usize);

impl Memory for Limit {
    fn set(&self, bytes: usize) -> Result<(), SqlError> {
        (bytes <= self.0)
            .then_some(())
            .ok_or(SqlError::new("53200", "full"))
    }
}

#[test]
fn a_read_stops_when_it_passes_the_memory_limit() {
    let mut world = World::new("SELECT k, max(x) AS most FROM a GROUP BY k");
    world.insert("a", (0..100_000).map(|k| record(k, 0, 0, k)).collect());
    world.grid.seal(0);
    let full = Err(ReadError::Sql(SqlError::new("53200", "full")));
    let (all, limit) = (world.selection("SELECT * FROM v"), Limit(1 << 20));
    assert_eq!(block_on(select(&all, &world.grid, &limit)), full);
    assert!(world.grid.take_cost().rows_visited < 20_000);
    let many = world.aggregation("SELECT most, count(*) FROM v GROUP BY 1");
    assert_eq!(
        block_on(aggregate(
            &many.expect("it is pushed down"),
            &world.grid,
            &limit
        )),
        full
    );
}

#[test]
fn long_texts_end_pages_sooner_and_count_against_the_memory_limit() {
    let mut world = World::new("SELECT k, max(s) AS text FROM a GROUP BY k");
    let mut wide = record(0, 0, 0, 0);
    wide[6] = "a".repeat(20_000).as_str().into();
    world.insert(
        "a",
        (0..4000)
            .map(|k| [&[skewproof_query::Value::Int(k)], &wide[1..]].concat())
            .collect(),
    );
    world.grid.seal(0);

    #[derive(Default)]
    struct Last(AtomicUsize);
    impl Memory for Last {
        fn set(&self, bytes: usize) -> Result<(), SqlError> {
            self.0.store(bytes, Relaxed);
            Ok(())
        }
    }
    let (all, claim) = (world.selection("SELECT * FROM v"), Last::default());
    assert_eq!(
        block_on(select(&all, &world.grid, &claim)).unwrap().len(),
        4000
    );
    assert!(claim.0.swap(0, Relaxed) > 80_000_000);
    assert!(world.grid.take_cost().largest_response < 50_000_000);
    let grouped = world.aggregation("SELECT k + 1, max(text) FROM v GROUP BY 1");
    block_on(aggregate(
        &grouped.expect("it is pushed down"),
        &world.grid,
        &claim,
    ))
    .unwrap();
    assert!(claim.0.load(Relaxed) > 80_000_000);
}

#[test]
fn a_long_scan_for_few_buckets_is_divided_among_many_calls() {
    let mut world = World::new("SELECT k, g, max(x) AS most FROM a GROUP BY k, g");
    world.insert("a", (0..30_000).map(|i| record(i, i % 3, 0, i)).collect());
    world.grid.seal(0);
    for sql in [
        "SELECT count(*), max(most) FROM v",
        "SELECT g, sum(most) FROM v GROUP BY g ORDER BY 2 DESC LIMIT 2",
    ] {
        world.grid.limits.rows_scanned = usize::MAX;
        let whole = cost_of_aggregate(&world, sql).round_trips;
        world.grid.limits.rows_scanned = 100;
        assert!(
            cost_of_aggregate(&world, sql).round_trips > 2 * whole,
            "{sql}"
        );
    }
}
