//! What keeps one selection from delaying the others.

use std::time::Duration;

use futures::executor::block_on;
use skewproof_serve::{Cells, Lane, PageLimits};

use crate::costs::{GROUPS, heavy_tail, world};
use crate::world::{Reader, World, record, sorted};

fn check(world: &World, reader: &mut Reader) {
    assert_eq!(reader.read(), sorted(world.expected(&reader.sql)));
}

#[test]
fn a_scan_for_one_selection_holds_back_no_version_of_another() {
    let mut world = world(heavy_tail);
    world.grid.limits = PageLimits {
        rows_scanned: 500,
        ..PageLimits::default()
    };
    let mut keyed = world.subscribe("SELECT * FROM v WHERE k = 7");
    world.publish();
    let mut top = world.subscribe("SELECT * FROM v ORDER BY most DESC LIMIT 10");
    // A later version is always waiting.
    world.grid.seal(2);
    world.grid.lags = true;
    let mut versions = 0;
    while top.read().is_empty() {
        world.insert(
            "a",
            vec![record(7, 0, 1, 1), record(versions, 0, 2, 1 << 30)],
        );
        world.grid.seal(2);
        world.grid.take_cost();
        world.grid.advance(&mut world.standing).expect("no faults");
        assert!(world.grid.take_cost().round_trips <= 3);
        keyed.read();
        assert_eq!(keyed.version, world.grid.version());
        versions += 1;
    }
    assert!(versions > 2, "the scan took {versions} versions");
    world.grid.lags = false;
    world.publish();
    check(&world, &mut keyed);
    check(&world, &mut top);
}

#[test]
fn a_scan_that_a_reader_waits_for_gets_a_share_of_the_time_although_versions_are_waiting() {
    let versions_to_reopen = |round_trip_ms, has_other_reader: bool| {
        let mut world = world(heavy_tail);
        let mut top = world.subscribe("SELECT * FROM v ORDER BY most DESC LIMIT 10");
        let mut keyed = has_other_reader.then(|| world.subscribe("SELECT * FROM v WHERE k = 7"));
        world.publish();
        top.read();
        world.grid.limits = PageLimits {
            rows_scanned: 20,
            ..PageLimits::default()
        };
        world.grid.round_trip = Duration::from_millis(round_trip_ms);
        let entries = |cell: &usize| {
            world.grid.cells[*cell]
                .at(world.grid.version())
                .map(|it| it.ids())
        };
        let largest = (0..world.grid.cells.len())
            .max_by_key(entries)
            .expect("a cell");
        world.grid.identities[largest] += 1000;
        world.grid.network().responders.remove(&(largest, 0));
        world.grid.seal(2);
        world.grid.lags = true;
        let (before, mut versions) = (top.version, 0);
        while top.version == before {
            world.grid.seal(2);
            let started = world.grid.clock();
            world.grid.advance(&mut world.standing).expect("no faults");
            if let Some(keyed) = &mut keyed {
                keyed.read();
                assert_eq!(keyed.version, world.grid.version());
                let most = Duration::from_millis(50 + 3 * round_trip_ms);
                assert!(world.grid.clock() - started <= most);
            }
            top.read();
            versions += 1;
        }
        check(&world, &mut top);
        versions
    };
    let slow = versions_to_reopen(1000, true);
    assert!(versions_to_reopen(5, true) * 4 < slow);
    assert!(versions_to_reopen(5, false) * 20 < slow);
}

#[test]
fn a_scan_ends_although_each_version_brings_many_pages_of_changes() {
    let mut world = world(heavy_tail);
    world.grid.limits = PageLimits {
        rows_scanned: 20,
        ..PageLimits::default()
    };
    world.grid.round_trip = Duration::ZERO;
    world.grid.time_for_a_byte = Duration::from_millis(1);
    let mut all = world.subscribe("SELECT * FROM v");
    world.grid.seal(2);
    world.grid.lags = true;
    for _ in 0..8 {
        world.insert("a", (0..GROUPS).map(|k| record(k, 0, k % 15, 0)).collect());
        world.grid.seal(2);
        world.grid.advance(&mut world.standing).expect("no faults");
    }
    assert!(!all.read().is_empty());
    world.grid.lags = false;
    world.publish();
    check(&world, &mut all);
}

#[test]
fn selections_that_stream_or_have_slow_expressions_leave_the_shared_lane() {
    let mut world = world(heavy_tail);
    let mut readers = [
        "ORDER BY most DESC LIMIT 10",
        "ORDER BY total DESC LIMIT 10",
        "WHERE k IN (1, 2)",
        "ORDER BY total - most DESC LIMIT 10",
        "WHERE k = 7 AND repeat(k::text, 1000) LIKE '%7'",
    ]
    .map(|clauses| world.subscribe(&format!("SELECT * FROM v {clauses}")));
    let mut moved = Vec::new();
    let mut shared_bytes = 0;
    for _ in 0..12 {
        moved.push(world.change_lanes());
        world.insert(
            "a",
            (0..GROUPS * 2)
                .map(|i| record(i / 2, 0, i % 15, 0))
                .collect(),
        );
        world.grid.take_cost();
        world.publish();
        shared_bytes = world.grid.take_cost().response_bytes;
        world.advance_apart().expect("no faults");
    }
    assert_eq!((moved[0], moved.iter().sum()), (1, 2));
    assert!(shared_bytes * 20 < world.grid.take_cost().response_bytes);
    readers.iter_mut().for_each(|reader| check(&world, reader));
}

#[test]
fn a_selection_that_fell_back_to_streaming_gets_every_part() {
    // So many nominees tie that following them would cost more than streaming.
    let mut world = World::new(
        "SELECT k, max(x) AS most, sum(x) AS total FROM a JOIN b ON a.t = b.t WHERE g = 0 GROUP BY k",
    );
    world.scatter_groups();
    world.insert(
        "b",
        (0..16).map(|t| record(t, 0, 0, 0)[..3].to_vec()).collect(),
    );
    let parts = |k| {
        [
            record(k, 0, k % 16, 100),
            record(k, 0, (k + 5) % 16, k % 50),
        ]
    };
    world.insert("a", (0..30_000).flat_map(parts).collect());
    let mut reader = world.subscribe("SELECT * FROM v ORDER BY most DESC, total DESC LIMIT 10");
    world.publish();
    assert_eq!(world.change_lanes(), 1);
    check(&world, &mut reader);
}

#[test]
fn a_top_n_misses_no_version_while_its_tally_is_replaced_by_a_finer_one() {
    let mut world = world(|i| if i < 20 { 1000 } else { 1 });
    let mut reader = world.subscribe("SELECT * FROM v ORDER BY total DESC LIMIT 10");
    world.publish();
    world.grid.limits = PageLimits {
        rows_scanned: 1000,
        ..PageLimits::default()
    };
    // Fewer would only get margins.
    world.insert("a", (10..10_000).map(|k| record(k, 0, 0, 1700)).collect());
    world.grid.seal(2);
    world.grid.lags = true;
    let (mut moves, mut last) = (0, world.grid.version());
    for k in 0..120 {
        world.insert("a", vec![record(k % 10, 0, 1, 1)]);
        world.grid.seal(2);
        moves += world.change_lanes();
        world.grid.advance(&mut world.standing).expect("no faults");
        world.advance_apart().expect("no faults");
        reader.read();
        assert!(
            world.grid.version() - last <= 2,
            "version {last} was the last"
        );
        last = reader.version;
    }
    assert!(moves > 0 && world.standing.is_idle());
    world.grid.lags = false;
    world.advance_apart().expect("no faults");
    check(&world, &mut reader);
}

#[test]
fn a_selection_is_still_present_in_its_lane_once_its_successor_has_taken_over() {
    let mut world = world(|i| if i < 20 { 1000 } else { 1 });
    let sql = "SELECT * FROM v WHERE length(k::text) > 0 ORDER BY total DESC LIMIT 10";
    let mut reader = world.subscribe(sql);
    let leaver = world.standing.take_leavers(Lane::Shared).remove(0);
    let presence = leaver.presence();
    world.apart.adopt(leaver);
    world.advance_apart().expect("no faults");
    world.insert("a", (10..2000).map(|k| record(k, 0, 0, 1700)).collect());
    for _ in 0..4 {
        world.grid.seal(1);
        world.advance_apart().expect("no faults");
    }
    check(&world, &mut reader);
    assert!(!presence.has_ended());
}

#[test]
fn survivors_report_their_changes_while_a_lost_cell_is_rebuilt_and_are_not_scanned() {
    let mut world = world(heavy_tail);
    let mut top = world.subscribe("SELECT * FROM v ORDER BY most DESC LIMIT 10");
    world.publish();
    top.read();
    assert!(!block_on(world.standing.keep_up(&world.grid)));
    let published = top.version;
    world.grid.network().silent_cell = Some((0, 0, false));
    world.grid.seal(1);
    assert!(world.grid.advance(&mut world.standing).is_err());
    for k in 0..5 {
        world.insert("a", vec![record(k, 0, k, 20_000_000 + k)]);
        world.grid.seal(1);
        world.grid.take_cost();
        assert!(block_on(world.standing.keep_up(&world.grid)));
        let cost = world.grid.take_cost();
        assert_eq!(cost.requests, world.grid.cells.len() - 1);
        assert_eq!(cost.rows_visited, 0);
        top.read();
        assert_eq!(top.version, published);
    }
    world.grid.network().silent_cell = None;
    world.publish();
    check(&world, &mut top);
}

#[test]
fn a_large_slice_of_a_larger_cell_is_opened_by_its_index() {
    let mut world = World::new(
        "SELECT g, k, max(x) AS most FROM a JOIN b ON a.t = b.t JOIN c ON g = cg GROUP BY g, k",
    );
    world.grid.limits.rows_by_index = 50;
    world.insert("a", (0..2000).map(|k| record(k, k % 10, 0, k)).collect());
    world.insert("b", vec![record(0, 0, 0, 0)[..3].to_vec()]);
    world.insert(
        "c",
        (0..10).map(|g| record(g, 0, 0, 0)[..2].to_vec()).collect(),
    );
    let mut top = world.subscribe("SELECT * FROM v WHERE g = 3 ORDER BY most DESC LIMIT 5");
    world.publish();
    assert_eq!(world.grid.take_cost().rows_visited, 200);
    check(&world, &mut top);
}

#[test]
fn a_tally_that_is_still_being_scanned_for_leaves_the_shared_lane_for_good() {
    let mut world = world(|i| if i < 20 { 1000 } else { 1 });
    world.grid.limits.rows_scanned = 20;
    let mut keyed = world.subscribe("SELECT * FROM v WHERE k = 7");
    let mut most = world.subscribe("SELECT * FROM v ORDER BY most DESC, k LIMIT 10");
    let mut total = world.subscribe("SELECT * FROM v ORDER BY total DESC, k LIMIT 10");
    world.grid.seal(2);
    world.grid.lags = true;
    world.grid.round_trip = Duration::from_secs(1);
    world.grid.advance(&mut world.standing).expect("no faults");
    assert!(total.read().is_empty());
    assert_eq!(world.change_lanes(), 1);
    world.grid.lags = false;
    world.grid.limits = PageLimits::default();
    // The crowd calls for a finer tally, and once it is far behind a coarser one takes over again.
    let crowd = (10..2000).map(|k| record(k, 0, 0, 1700)).collect();
    let leaders = (0..10).map(|k| record(k, 0, 0, 1_000_000)).collect();
    for (rows, versions) in [(Vec::new(), 1), (crowd, 10), (leaders, 200)] {
        world.insert("a", rows);
        for _ in 0..versions {
            world.insert("a", vec![record(0, 0, 1, 1)]);
            world.publish();
            world.advance_apart().expect("no faults");
            assert_eq!(world.change_lanes(), 0);
        }
        for reader in [&mut keyed, &mut most, &mut total] {
            check(&world, reader);
        }
    }
}

#[test]
fn a_panel_leaves_the_shared_lane_once_one_version_changes_very_many_of_its_rows() {
    let mut world = World::new("SELECT g, k, count(*) AS n FROM a JOIN c ON g = cg GROUP BY g, k");
    let event = |g| record(g, 0, 0, 0)[..2].to_vec();
    world.insert("a", (0..30_000).map(|k| record(k, 1, 0, 0)).collect());
    world.insert("a", (0..3_000).map(|k| record(k, 2, 0, 0)).collect());
    world.insert("c", vec![event(1), event(2)]);
    let mut panels = [1, 2].map(|g| world.subscribe(&format!("SELECT * FROM v WHERE g = {g}")));
    world.publish();
    for (g, moves) in [(2, 0), (1, 1), (2, 0), (1, 0)] {
        world.insert("c", vec![event(g)]);
        world.publish();
        assert_eq!(world.change_lanes(), moves);
        world.advance_apart().expect("no faults");
        panels.iter_mut().for_each(|panel| check(&world, panel));
    }
}
