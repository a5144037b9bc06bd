//! Changes that a subscription need not hear of, and must not pay for.

use skewproof_hypercube::Plan;
use skewproof_serve::Cells;

use crate::support::fingerprint;
use crate::world::{Reader, World, record, sorted};

const GROUPS: i64 = 2000;

/// A view whose groups are whole, under a plan in which some values of `g` can be split by `k`.
fn world() -> World {
    let query = "SELECT k, g, max(x) AS most, count(*) AS n FROM a JOIN c ON g = cg GROUP BY k, g";
    let mut world = World::with_signed(query, &["a", "c"]);
    let graph = &world.grid.graph;
    let mut plans = (0..10_000).map(|seed| Plan::arbitrary(graph, seed, 16, &[]));
    let suits =
        |plan: &Plan| plan.cells() >= 8 && plan.hot_values() == 0 && split(&world, plan).is_some();
    let plan = plans.find(suits).expect("some plan can be split");
    world.migrate(plan);
    world.insert(
        "c",
        (0..10).map(|g| record(g, 0, 0, 0)[..2].to_vec()).collect(),
    );
    world.insert("a", (0..GROUPS).map(|k| record(k, k % 10, 0, k)).collect());
    world
}

fn split(world: &World, plan: &Plan) -> Option<Plan> {
    let graph = &world.grid.graph;
    let mut plans = (0..50).map(|seed| plan.arbitrary_repartition(graph, seed, &[fingerprint(3)]));
    plans.find(|it| it.hot_values() > 0 && it.is_decided_by(&graph.grouped))
}

fn publish_and_check(world: &mut World, readers: &mut [Reader]) -> crate::support::Cost {
    world.grid.take_cost();
    world.publish();
    for reader in readers {
        assert_eq!(
            reader.read(),
            sorted(world.expected(&reader.sql)),
            "{}",
            reader.sql
        );
    }
    world.grid.take_cost()
}

#[test]
fn a_row_whose_maximum_stays_is_not_sent_again_to_a_reader_of_only_that() {
    let mut world = world();
    let queries = [
        "SELECT k, most FROM v",
        "SELECT k FROM v ORDER BY most DESC LIMIT 500",
    ];
    let mut readers = queries.map(|sql| world.subscribe(sql));
    let first = publish_and_check(&mut world, &mut readers).response_bytes;
    let x = |k| if k == 7 { GROUPS } else { 0 };
    world.insert(
        "a",
        (0..GROUPS).map(|k| record(k, k % 10, 1, x(k))).collect(),
    );
    let later = publish_and_check(&mut world, &mut readers).response_bytes;
    assert!(later * 50 < first, "{later} bytes after {first}");
    // Passing over a row must not lose the reminder by which it vanishes with its side.
    world.remove("c", |position, _| position == 9);
    publish_and_check(&mut world, &mut readers);
    world.remove("a", |position, _| position < GROUPS as usize);
    publish_and_check(&mut world, &mut readers);
}

#[test]
fn a_split_in_place_opens_no_search_again() {
    let mut world = world();
    let queries = [
        "SELECT * FROM v",
        "SELECT * FROM v ORDER BY most DESC LIMIT 50",
    ];
    let mut readers = queries.map(|sql| world.subscribe(sql));
    let whole = world.grid.plan().clone();
    for plan in [split(&world, &whole).expect("it was chosen so"), whole] {
        // At every third version, the test's cells are replaced instead.
        publish_and_check(&mut world, &mut readers);
        while world.grid.version().is_multiple_of(3) {
            publish_and_check(&mut world, &mut readers);
        }
        world.migrate(plan);
        assert_eq!(publish_and_check(&mut world, &mut readers).rows_visited, 0);
    }
}
