//! No answer of a cell is much larger than its room, however wide the rows, and no watches pass their limit.

use futures::FutureExt;
use futures::executor::block_on;
use skewproof_query::{Row, Value};
use skewproof_serve::{Export, WatchMemory};

use crate::world::{World, record, sorted};

const TEXT_BYTES: usize = 2_000;
const ANSWER_BYTES: usize = 20_000;
/// The last item may pass the room, and may be a list of a few texts.
const MOST_BYTES: usize = ANSWER_BYTES + 6 * TEXT_BYTES;

const VIEWS: [&str; 4] = [
    "SELECT k, g, s FROM a",
    "SELECT k, g, s, count(*) AS n FROM a GROUP BY k, g, s",
    "SELECT k, g, max(s) AS s FROM a GROUP BY k, g",
    "SELECT k, g, percentile_disc(0.5) WITHIN GROUP (ORDER BY s) AS s FROM a GROUP BY k, g",
];
const QUERIES: [&str; 4] = [
    "SELECT * FROM v",
    "SELECT * FROM v WHERE g = 0",
    "SELECT k, s FROM v WHERE s > 'a'",
    "SELECT * FROM v ORDER BY k DESC LIMIT 200",
];

fn wide_records(keys: std::ops::Range<i64>, letter: &str) -> Vec<Row> {
    let wide = |k: i64| {
        let mut row = record(k, 0, 0, 0);
        row[6] = Value::from(&*format!("{}{k}", letter.repeat(TEXT_BYTES)));
        row
    };
    keys.map(wide).collect()
}

fn wide_world(view: &str) -> World {
    let mut world = World::with_signed(view, &["a"]);
    world.grid.limits.answer_bytes = ANSWER_BYTES;
    world.insert("a", wide_records(0..300, "b"));
    world
}

#[test]
fn a_subscriptions_wide_rows_come_a_few_at_a_time_as_they_appear_change_and_vanish() {
    for (view, sql) in VIEWS.iter().flat_map(|view| QUERIES.map(|sql| (view, sql))) {
        let mut world = wide_world(view);
        let mut reader = world.subscribe(sql);
        let mut check = |world: &mut World| {
            world.publish();
            assert!(
                reader.read() == sorted(world.expected(sql)),
                "{sql} over {view}"
            );
            let largest = world.grid.take_cost().largest_response;
            assert!(largest < 2 * MOST_BYTES, "{largest} for {sql} over {view}");
        };
        check(&mut world);
        world.insert("a", wide_records(100..400, "c"));
        check(&mut world);
        world.remove("a", |position, _| position % 5 > 0);
        check(&mut world);
    }
}

#[test]
fn a_subscription_gets_every_version_although_each_fills_many_answers() {
    for view in VIEWS {
        let mut world = wide_world(view);
        let mut reader = world.subscribe(QUERIES[0]);
        world.publish();
        reader.read();
        world.grid.lags = true;
        world.insert("a", wide_records(0..100, "c"));
        world.grid.seal(2);
        for letter in ["d", "e", "f"] {
            let expected = sorted(world.expected(QUERIES[0]));
            world.insert("a", wide_records(0..100, letter));
            world.grid.seal(2);
            (world.grid.advance(&mut world.standing)).expect("nothing failed");
            assert!(reader.read() == expected, "it is behind, over {view}");
        }
    }
}

#[test]
fn a_reads_wide_rows_come_a_few_at_a_time() {
    for view in VIEWS {
        let mut world = wide_world(view);
        world.grid.seal(1);
        for sql in QUERIES {
            let rows = world.select(sql).expect(sql);
            assert!(
                sorted(rows) == sorted(world.expected(sql)),
                "{sql} over {view}"
            );
            let largest = world.grid.take_cost().largest_response;
            assert!(largest < 2 * MOST_BYTES, "{largest} for {sql} over {view}");
        }
    }
}

#[test]
fn an_exports_wide_rows_come_a_few_at_a_time() {
    let mut world = wide_world(VIEWS[1]);
    world.grid.seal(1);
    let selection = world.selection(QUERIES[0]);
    let (mut export, mut rows) = (Export::new(&selection, &world.grid), Vec::new());
    while let Some(page) = block_on(export.next_page()).expect("nothing fails") {
        rows.extend(page.rows().map(Row::from));
    }
    assert!(sorted(rows) == sorted(world.expected(QUERIES[0])));
    assert!(world.grid.take_cost().largest_response < MOST_BYTES);
}

#[test]
fn the_largest_watches_end_by_name_once_a_workers_take_too_much() {
    let mut world = World::new("SELECT k, max(x) AS x FROM a GROUP BY k");
    world.grid.watch_memory = WatchMemory::new(1 << 20);
    world.insert("a", (0..3000).map(|k| record(k, 0, 0, k)).collect());
    let top = |limit| format!("SELECT * FROM v ORDER BY x DESC LIMIT {limit}");
    let mut readers = [50, 2000, 2001, 2002, 2003].map(|limit| world.subscribe(&top(limit)));
    world.publish();
    let [fitting @ .., third, fourth] = &mut readers;
    for reader in [third, fourth] {
        let ended = reader.subscription.next().now_or_never();
        assert_eq!(
            ended.and_then(Result::err).map(|it| it.code),
            Some("53200".into())
        );
    }
    world.insert("a", (0..100).map(|k| record(k, 0, 0, 5000 + k)).collect());
    world.publish();
    for reader in fitting {
        assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
    }
}

/// An expected failure. See journal/bug-answers-without-a-bound.md.
#[test]
#[should_panic(expected = "the parts came in one answer")]
fn the_wide_parts_of_a_tops_leaders_come_a_few_at_a_time() {
    let mut world = World::new("SELECT k, max(s) AS s FROM a JOIN b ON a.t = b.t GROUP BY k");
    world.grid.limits.answer_bytes = ANSWER_BYTES;
    world.insert("a", wide_records(0..300, "b"));
    world.insert("b", vec![record(0, 0, 0, 0)[..3].to_vec()]);
    world.scatter_groups();
    world.grid.seal(1);
    assert!(world.select(QUERIES[3]).expect("nothing fails") == world.expected(QUERIES[3]));
    let largest = world.grid.take_cost().largest_response;
    assert!(largest < 2 * MOST_BYTES, "the parts came in one answer");
}
