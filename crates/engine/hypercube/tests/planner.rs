//! The planner on synthetic feeds: it spreads what is hot, and otherwise keeps still.

mod model;

use model::{
    Cluster,
    feeds::{self, Feed, SHIFT_MS, Skew, View},
};
use rand::Rng;
use skewproof_hypercube::{CellLoad, Partitioning, Planner, Routes, Traffic};

const VIEWS: [View; 2] = [View::Peaks, View::TaskPeaks];
const MACHINE: usize = 0;
const JOB: usize = 1;

fn start(feed: Feed, workers: usize) -> Cluster {
    Cluster::new(feed, workers, Partitioning::SkewAware, 7)
}

/// Gives every cell this many stored rows, each of which takes a microsecond to join.
fn fill(cluster: &mut Cluster, stored_rows: u64) {
    for cell in &mut cluster.cells {
        (cell.stored_rows, cell.row_seconds) = (stored_rows, 1e-6);
    }
}

fn make_costly(cell: &mut CellLoad, row_seconds: f64) {
    (cell.busy_fraction, cell.cpu_fraction, cell.row_seconds) = (0.9, 0.9, row_seconds);
}

/// Job events grow to a third of the feed, so copying them to every machine's row is dear.
fn multiply_job_events(cluster: &mut Cluster) {
    let usual = feeds::corvane(View::Peaks, Skew::Uniform).draw;
    cluster.feed.draw = Box::new(move |rng, now_ms| match rng.random_range(0..3) {
        0 => (1, rng.random()),
        _ => usual(rng, now_ms),
    });
}

#[track_caller]
fn assert_within(cluster: &mut Cluster, imbalance: f64, copies: f64) {
    let figures = cluster.figures();
    assert!(
        figures.imbalance <= imbalance && figures.copies <= copies,
        "{figures:?} at {} ms under {:?} after {:#?}",
        cluster.now_ms,
        cluster.plan.explain(&cluster.feed.graph),
        cluster.moves
    );
}

#[test]
fn each_new_hot_job_is_spread_over_200_workers_within_two_seconds() {
    for (view, copies) in [(View::Peaks, 1.2), (View::TaskPeaks, 1.5)] {
        let mut cluster = start(feeds::corvane(view, Skew::Corvane), 200);
        cluster.rate = 2_000_000;
        cluster.run_until(SHIFT_MS);
        let shape = cluster.plan.shape(&cluster.feed.graph);
        for shift in 1..=3 {
            cluster.run_until(shift * SHIFT_MS + 2000);
            assert_within(&mut cluster, 1.3, copies);
        }
        assert_eq!(cluster.plan.shape(&cluster.feed.graph), shape);
        let groups_stay_whole = cluster.plan.is_decided_by(&[MACHINE, JOB]);
        assert_eq!(groups_stay_whole, view == View::Peaks);
    }
}

#[test]
fn a_thousand_workers_are_balanced_too() {
    for (view, copies) in [(View::Peaks, 1.4), (View::TaskPeaks, 3.1)] {
        let mut cluster = start(feeds::corvane(view, Skew::Corvane), 1000);
        cluster.rate = 2_000_000;
        cluster.run_until(SHIFT_MS + 2000);
        assert_within(&mut cluster, 1.3, copies);
    }
}

#[test]
fn awkward_hot_jobs_leave_no_worker_at_twice_the_mean() {
    for view in VIEWS {
        for skew in [Skew::Narrow, Skew::OneTask, Skew::Roaming, Skew::Many] {
            let mut cluster = start(feeds::corvane(view, skew), 64);
            cluster.run_until(SHIFT_MS + 4500);
            assert_within(&mut cluster, 1.7, 1.2);
        }
    }
}

#[test]
fn a_value_that_combining_flattens_is_left_alone() {
    let mut cluster = start(feeds::corvane(View::Peaks, Skew::OneTask), 64);
    cluster.run_until(8000);
    let job = (JOB, feeds::hot_job(0));
    assert_eq!(cluster.plan.span(&[job]), cluster.plan.share(MACHINE));
}

#[test]
fn a_many_to_many_key_is_split_on_both_sides() {
    let mut cluster = start(feeds::many_to_many(0.3), 64);
    cluster.run_until(3000);
    // An 8 by 8 split copies 30% of the rows 8 times. Splitting one side would make 10 copies.
    assert_within(&mut cluster, 1.1, 3.2);
}

#[test]
fn the_hubs_of_a_graph_are_spread_for_triangles() {
    let mut cluster = start(feeds::triangles(), 1000);
    cluster.run_until(5000);
    assert_within(&mut cluster, 1.5, 17.0);
}

#[test]
fn a_rare_key_is_spread_once_it_keeps_a_worker_busy() {
    let mut cluster = start(feeds::many_to_many(0.001), 64);
    cluster
        .cells
        .iter_mut()
        .for_each(|cell| (cell.busy_fraction, cell.cpu_fraction) = (0.1, 0.1));
    cluster.run_until(10_000);
    assert_eq!(cluster.moves, []);
    let cell = cluster.plan.cells_meeting(&[(0, 7)])[0];
    // A worker that only waits for its core is no reason to move.
    cluster.cells[cell].busy_fraction = 0.9;
    cluster.run_until(20_000);
    assert_eq!(cluster.moves, []);
    cluster.cells[cell].cpu_fraction = 0.9;
    cluster.run_until(24_000);
    assert!(cluster.plan.span(&[(0, 7)]) >= 32, "{:?}", cluster.plan);
}

#[test]
fn a_slow_worker_alone_causes_no_move() {
    let mut cluster = start(feeds::many_to_many(0.0), 64);
    (
        cluster.cells[5].busy_fraction,
        cluster.cells[5].cpu_fraction,
    ) = (1.0, 1.0);
    cluster.run_until(20_000);
    assert_eq!(cluster.moves, []);
}

#[test]
fn uniform_traffic_causes_no_move_after_warm_up() {
    for view in VIEWS {
        for workers in [7, 200, 1000] {
            let mut cluster = start(feeds::corvane(view, Skew::Uniform), workers);
            cluster.run_until(40_000);
            let early = |&(at_ms, _): &(u64, String)| at_ms < 10_000;
            assert!(cluster.moves.iter().all(early), "{:?}", cluster.moves);
        }
    }
}

#[test]
fn a_flapping_job_causes_at_most_three_moves_in_two_minutes() {
    for view in VIEWS {
        let mut cluster = start(feeds::corvane(view, Skew::Flapping), 200);
        cluster.run_until(120_000);
        assert!(cluster.moves.len() <= 3, "{:#?}", cluster.moves);
        assert_eq!(
            cluster.plan.span(&[(JOB, feeds::hot_job(0))]),
            cluster.plan.cells()
        );
    }
}

#[test]
fn a_trickle_causes_no_move_however_skewed() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 16);
    cluster.rate = 160;
    cluster.run_until(120_000);
    assert_eq!(cluster.moves, []);
}

#[test]
fn more_state_takes_a_longer_lasting_gain_to_rebuild_every_cell() {
    let delay_ms = |stored_rows| {
        let mut cluster = start(feeds::corvane(View::Peaks, Skew::Uniform), 64);
        cluster.run_until(5000);
        fill(&mut cluster, stored_rows);
        cluster.moves.clear();
        multiply_job_events(&mut cluster);
        while cluster.moves.is_empty() && cluster.now_ms < 120_000 {
            cluster.run_until(cluster.now_ms + 1);
        }
        assert_eq!(cluster.rebuilt.last(), Some(&64));
        cluster.moves[0].0 - 5000
    };
    assert!(delay_ms(500_000) > 2 * delay_ms(0));
}

#[test]
fn a_new_hot_job_is_spread_at_once_however_large_the_state_and_only_its_cells_are_rebuilt() {
    for view in VIEWS {
        let mut cluster = start(feeds::corvane(view, Skew::Lifecycle), 200);
        cluster.rate = 2_000_000;
        cluster.run_until(1000);
        fill(&mut cluster, 50_000_000);
        cluster.run_until(SHIFT_MS);
        // The warm jobs have taken all the room that a fresh plan has for splits.
        assert!(view == View::Peaks || cluster.plan.hot_values() >= 512);
        cluster.run_until(SHIFT_MS + 2000);
        let job = (JOB, feeds::hot_job(SHIFT_MS));
        assert!(cluster.plan.span(&[job]) >= 190, "{:#?}", cluster.moves);
        let later = &cluster.rebuilt[1..];
        assert!(later.iter().all(|&cells| cells <= 20), "{later:?}");
    }
}

#[test]
fn a_job_with_too_many_frozen_rows_is_spread_only_once_its_cell_has_long_been_busy() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Lifecycle), 16);
    cluster.planner = cluster.planner.with_shedding(true);
    cluster.rate = 2_000_000;
    cluster.run_until(1000);
    fill(&mut cluster, 1_100_000);
    (cluster.cells.iter_mut()).for_each(|cell| cell.has_frozen_rows = true);
    cluster.run_until(SHIFT_MS);
    let (job, mut dropped) = ([(JOB, feeds::hot_job(SHIFT_MS))], 0);
    let home = cluster.plan.span(&job);
    let mut is_spread_after = |cluster: &mut Cluster, seconds: u64| {
        while cluster.now_ms < SHIFT_MS + 1000 * seconds && cluster.plan.span(&job) == home {
            let before = cluster.plan.clone();
            cluster.run_until(cluster.now_ms + 1);
            if cluster.plan.span(&job) > home && cluster.planner.drops_as_too_large(&cluster.plan) {
                (cluster.plan, dropped) = (before, dropped + 1);
            }
        }
        cluster.plan.span(&job) > home
    };
    assert!(!is_spread_after(&mut cluster, 5));
    let busy = cluster.plan.cells_meeting(&job)[0];
    make_costly(&mut cluster.cells[busy], 1e-6);
    assert!(is_spread_after(&mut cluster, 10));
    assert!((1..=2).contains(&dropped), "{dropped}");
}

#[test]
fn a_job_that_is_only_warm_does_not_get_large_cells_rebuilt_at_once() {
    let moves = |stored_rows| {
        let mut cluster = start(feeds::corvane(View::Peaks, Skew::Uniform), 64);
        cluster.rate = 1_000_000;
        cluster.run_until(5000);
        fill(&mut cluster, stored_rows);
        cluster.moves.clear();
        // It adds three tenths of the mean to each of its cells.
        let part = 0.3 * cluster.plan.span(&[(JOB, feeds::job(0))]) as f64 / 64.0;
        let usual = cluster.feed.draw;
        cluster.feed.draw = Box::new(move |rng, now_ms| match rng.random_bool(part) {
            true => (3, [rng.random(), feeds::job(0), rng.random()]),
            false => usual(rng, now_ms),
        });
        cluster.run_until(20_000);
        cluster.moves.len()
    };
    assert_eq!([60_000, 2_000_000].map(moves), [1, 0]);
}

/// The `lifecycle` feed with one hot job throughout, whose warm jobs age ten times as fast.
fn churning(view: View) -> Feed {
    let mut feed = feeds::corvane(view, Skew::Lifecycle);
    let usual = feed.draw;
    feed.draw = Box::new(move |rng, now_ms| {
        let (alias, mut row) = usual(rng, now_ms * 10);
        if row[JOB] == feeds::hot_job(now_ms * 10) {
            row[JOB] = feeds::hot_job(0);
        }
        (alias, row)
    });
    feed
}

#[test]
fn warm_jobs_that_come_and_go_cause_neither_imbalance_nor_moves() {
    for view in VIEWS {
        let mut cluster = start(churning(view), 200);
        cluster.rate = 1_000_000;
        cluster.run_until(1000);
        fill(&mut cluster, 1_000_000);
        for end_ms in [8000, 16_000] {
            cluster.run_until(end_ms);
            assert_within(&mut cluster, 1.25, 1.55);
        }
        assert_eq!(cluster.moves.len(), 1, "{:#?}", cluster.moves);
    }
}

#[test]
fn a_view_that_warm_jobs_keep_uneven_changes_its_shape_once() {
    let mut feed = feeds::corvane(View::TaskPeaks, Skew::Uniform);
    // No job recurs, so the first shape has an axis for jobs alone.
    feed.draw = Box::new(|rng, _| (3, rng.random()));
    let mut cluster = start(feed, 200);
    cluster.run_until(1000);
    assert_eq!(cluster.plan.share(JOB), 200);
    fill(&mut cluster, 200_000);
    cluster.feed = churning(View::TaskPeaks);
    cluster.run_until(12_000);
    assert!(cluster.plan.share(JOB) <= 50, "{:#?}", cluster.moves);
    let moves = cluster.moves.len();
    cluster.run_until(24_000);
    assert_within(&mut cluster, 1.25, 1.55);
    assert_eq!(cluster.moves.len(), moves, "{:#?}", cluster.moves);
}

#[test]
fn a_job_whose_tasks_keep_moving_is_spread_by_machine_in_the_first_plan() {
    for workers in [16, 200] {
        let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Lifecycle), workers);
        cluster.rate = 2_000_000;
        cluster.run_until(500);
        let job = (JOB, feeds::crashing_job());
        let (cells, on_one_machine) = (
            cluster.plan.span(&[job]),
            cluster.plan.span(&[job, (MACHINE, 0)]),
        );
        assert!(cells >= 10 * on_one_machine, "{cells}, {on_one_machine}");
    }
}

#[test]
fn jobs_whose_readings_have_not_begun_are_not_split_in_a_way_that_would_copy_them() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 64);
    let usual = cluster.feed.draw;
    cluster.feed.draw = Box::new(move |rng, now_ms| {
        let (alias, row) = usual(rng, now_ms);
        match alias {
            3 => (alias, rng.random()),
            _ => (alias, row),
        }
    });
    cluster.run_until(1000);
    assert!(cluster.plan.span(&[(JOB, feeds::hot_job(0))]) >= 60);
    cluster.feed = feeds::corvane(View::TaskPeaks, Skew::Corvane);
    assert_within(&mut cluster, 1.3, 1.25);
}

#[test]
fn a_job_whose_tasks_begin_to_move_in_a_large_view_is_spread_by_a_relief() {
    let mut cluster = start(churning(View::TaskPeaks), 200);
    let usual = cluster.feed.draw;
    cluster.feed.draw = Box::new(move |rng, now_ms| match usual(rng, now_ms) {
        (_, [_, job, _]) if job == feeds::crashing_job() && now_ms < 2000 => (0, rng.random()),
        row => row,
    });
    cluster.rate = 2_000_000;
    cluster.run_until(1000);
    fill(&mut cluster, 1_000_000);
    cluster.run_until(10_000);
    let job = (JOB, feeds::crashing_job());
    let on_one_machine = cluster.plan.span(&[job, (MACHINE, 0)]);
    assert!(
        cluster.plan.span(&[job]) >= 10 * on_one_machine,
        "{:#?}",
        cluster.moves
    );
    assert!(
        matches!(cluster.rebuilt[..], [_, ..=20]),
        "{:?}",
        cluster.rebuilt
    );
}

#[test]
fn a_costly_key_does_not_hide_a_hot_one() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 64);
    cluster.run_until(SHIFT_MS - 4000);
    fill(&mut cluster, 1_000_000);
    let job = (JOB, feeds::hot_job(SHIFT_MS));
    let costly = (cluster.plan.cells_meeting(&[job])[0] + 32) % 64;
    make_costly(&mut cluster.cells[costly], 1e-3);
    cluster.run_until(SHIFT_MS + 1000);
    assert!(cluster.plan.span(&[job]) >= 60, "{:#?}", cluster.moves);
}

#[test]
fn a_cell_that_no_split_relieves_is_not_rebuilt_again_and_again() {
    // Forty keys share each cell, so there is always another to blame.
    let mut feed = feeds::many_to_many(0.0);
    let usual = feed.draw;
    feed.draw = Box::new(move |rng, now_ms| {
        let (alias, [key, x, y]) = usual(rng, now_ms);
        (alias, [key % 2560, x, y])
    });
    let mut cluster = start(feed, 64);
    cluster.rate = 100_000;
    fill(&mut cluster, 100_000);
    cluster.run_until(5000);
    cluster.moves.clear();
    make_costly(&mut cluster.cells[5], 1e-6);
    cluster.run_until(90_000);
    assert!(
        (1..=2).contains(&cluster.moves.len()),
        "{:#?}",
        cluster.moves
    );
}

#[test]
fn a_slow_rebuild_is_not_started_for_hot_values_that_take_turns() {
    let moves = |row_seconds, rate, turn_ms: u64| {
        let mut feed = feeds::many_to_many(0.5);
        let usual = feed.draw;
        feed.draw = Box::new(move |rng, now_ms| {
            let (alias, [key, x, y]) = usual(rng, now_ms);
            (alias, [if key == 7 { now_ms / turn_ms } else { key }, x, y])
        });
        let mut cluster = start(feed, 16);
        cluster.rate = rate;
        for cell in &mut cluster.cells {
            (cell.stored_rows, cell.row_seconds) = (75_000, row_seconds);
        }
        cluster.run_until(120_000);
        cluster.moves.len()
    };
    assert!(moves(1e-6, 8000, 10_000) >= 10);
    assert_eq!(moves(200e-6, 8000, 10_000), 0);
    // Rates that no cell could keep up with are a backlog being routed, and promise no more gain.
    assert_eq!(moves(200e-6, 100_000, 10_000), 0);
    assert_eq!(moves(200e-6, 8000, 120_000), 1);
}

#[test]
fn one_early_move_covers_any_busy_job_that_later_turns_hot() {
    for view in VIEWS {
        let mut cluster = start(feeds::corvane(view, Skew::Corvane), 64);
        cluster.rate = 2_000_000;
        // Each busy job happens to have one event of its own in the first sample.
        let mut events = Traffic::new(&cluster.feed.graph);
        let jobs = (0..50).map(feeds::job).collect();
        events.observe(1, 50, &[jobs], &|_, _| String::new());
        cluster.planner.observe(250, &events);
        cluster.run_until(SHIFT_MS);
        assert!(
            matches!(cluster.moves[..], [(..=250, _)]),
            "{:?}",
            cluster.moves
        );
        for rank in 0..50 {
            let span = cluster.plan.span(&[(JOB, feeds::job(rank))]);
            assert!(span >= 60, "job {rank} has {span} cells");
        }
    }
}

#[test]
fn an_older_view_changes_only_the_splits_that_matter() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 64);
    cluster.run_until(SHIFT_MS);
    let before = cluster.plan.hot_values();
    cluster.run_until(SHIFT_MS + 2000);
    assert_eq!(cluster.plan.hot_values(), before + 1);
}

#[test]
fn the_shape_follows_the_mix_of_streams() {
    let mut cluster = start(feeds::corvane(View::Peaks, Skew::Uniform), 64);
    cluster.run_until(5000);
    multiply_job_events(&mut cluster);
    cluster.run_until(15_000);
    assert_eq!(cluster.plan.shape(&cluster.feed.graph), "job 64");
}

#[test]
fn the_plan_follows_the_workers_with_no_traffic_and_keeps_its_hot_values() {
    for view in VIEWS {
        let mut cluster = start(feeds::corvane(view, Skew::Corvane), 8);
        cluster.run_until(3000);
        cluster.rate = 0;
        for (workers, end_ms) in [(16, 10_000), (199, 14_000), (13, 14_250), (8, 14_500)] {
            cluster.workers = workers;
            cluster.run_until(end_ms);
            let cells = cluster.plan.cells();
            assert!(
                cells <= workers && cells * 10 > workers * 9,
                "{cells} of {workers}"
            );
            assert_eq!(cluster.plan.span(&[(JOB, feeds::hot_job(0))]), cells);
        }
    }
}

#[test]
fn a_new_planner_leaves_a_good_plan_alone_and_reports_its_hot_values() {
    for view in VIEWS {
        let mut cluster = start(feeds::corvane(view, Skew::Corvane), 200);
        // The first plan comes from a quarter of a second of traffic, and may yet be refined.
        cluster.run_until(SHIFT_MS + 3000);
        assert_within(&mut cluster, 1.25, 1.5);
        cluster.planner = Planner::new(cluster.feed.graph.clone(), Partitioning::SkewAware);
        cluster.moves.clear();
        cluster.decide();
        cluster.run_until(2 * SHIFT_MS - 250);
        assert_eq!(cluster.moves, []);
        let top = &cluster.planner.heavy_hitters(&cluster.plan)[0];
        assert_eq!(
            (&*top.variable, &top.value),
            ("job", &feeds::hot_job(SHIFT_MS).to_string())
        );
        assert_eq!(top.cells, cluster.plan.cells());
        assert!((top.records_per_second / cluster.rate as f64 - 0.3).abs() < 0.03);
        let expected = cluster.planner.expected_copies(&cluster.plan);
        assert!((expected - cluster.figures().copies).abs() < 0.1);
    }
}

#[test]
fn a_dropped_proposal_is_made_again_after_a_pause() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 64);
    let first = cluster.plan.clone();
    while cluster.now_ms < 9000 {
        cluster.report();
        cluster.decide();
        cluster.plan = first.clone();
    }
    assert!(
        (3..=5).contains(&cluster.moves.len()),
        "{:#?}",
        cluster.moves
    );
}

#[test]
fn a_cooled_key_leaves_the_list_at_once_and_the_plan_when_every_cell_is_rebuilt() {
    let key_is = |hot: u64| {
        let mut feed = feeds::many_to_many(0.3);
        let usual = feed.draw;
        feed.draw = Box::new(move |rng, now_ms| {
            let (alias, [key, x, y]) = usual(rng, now_ms);
            (alias, [if key == 7 { hot } else { key }, x, y])
        });
        feed
    };
    let mut cluster = start(key_is(7), 4);
    cluster.rate = 100_000;
    cluster.run_until(4000);
    assert_eq!(cluster.planner.heavy_hitters(&cluster.plan).len(), 1);
    cluster.feed = feeds::many_to_many(0.0);
    cluster.run_until(18_000);
    assert_eq!(cluster.planner.heavy_hitters(&cluster.plan), []);
    cluster.run_until(80_000);
    assert_eq!(cluster.moves.len(), 1);
    cluster.feed = key_is(8);
    cluster.run_until(90_000);
    let spans = [7, 8].map(|key| cluster.plan.span(&[(0, key)]));
    assert_eq!(spans, [4, 4]);
    cluster.workers = 9;
    cluster.run_until(95_000);
    let spans = [7, 8].map(|key| cluster.plan.span(&[(0, key)]));
    assert_eq!(spans, [1, 9]);
}

#[test]
fn the_baselines_never_spread_a_value() {
    for (name, shape) in [
        ("hash", "job 64"),
        ("hash:machine", "machine 64"),
        ("static", ""),
    ] {
        let partitioning: Partitioning = name.parse().unwrap();
        assert_eq!(partitioning.to_string(), name);
        let mut cluster = Cluster::new(
            feeds::corvane(View::Peaks, Skew::Corvane),
            64,
            partitioning,
            7,
        );
        cluster.run_until(8000);
        assert_eq!(cluster.plan.hot_values(), 0);
        assert!(cluster.plan.shape(&cluster.feed.graph).starts_with(shape));
    }
}

#[test]
fn merged_reports_lead_to_the_same_hot_value_and_foreign_ones_are_ignored() {
    let mut cluster = start(feeds::many_to_many(0.3), 16);
    let graph = cluster.feed.graph.clone();
    let mut merged = Traffic::new(&graph);
    let mut foreign = Traffic::new(&feeds::triangles().graph);
    foreign.observe(2, 1, &[vec![1], vec![2]], &|_, _| String::new());
    for rows in [100, 200_000, 5000] {
        let mut report = Traffic::new(&graph);
        for (alias, columns) in cluster.draw(rows).iter().enumerate() {
            report.observe(alias, columns[0].len(), columns, &|_, _| "seven".to_owned());
        }
        merged.merge(&report);
        merged.merge(&foreign);
    }
    cluster.planner.observe(0, &merged);
    cluster.planner.observe(0, &foreign);
    cluster.now_ms = 750;
    cluster.decide();
    let hitters = cluster.planner.heavy_hitters(&cluster.plan);
    assert_eq!(hitters[0].value, "seven");
    assert!((hitters[0].records_per_second / 205_100.0 - 0.3).abs() < 0.05);
}

#[test]
fn consecutive_integers_fill_a_grid_evenly() {
    let graph = feeds::corvane(View::Peaks, Skew::Uniform).graph;
    let plan = Planner::new(graph.clone(), Partitioning::Static).guess(64);
    let numbers: Vec<u64> = (0..640_000).collect();
    let mut out = vec![Vec::new(); plan.cells()];
    let columns = [numbers.clone(), numbers.clone(), numbers];
    Routes::new(&graph, &plan).route(2, 640_000, &columns, &mut out);
    assert!(out.iter().all(|rows| rows.len().abs_diff(10_000) < 500));
}

#[test]
fn machines_that_all_announce_themselves_to_a_new_view_do_not_change_its_shape() {
    let mut cluster = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 200);
    let usual = feeds::corvane(View::TaskPeaks, Skew::Corvane).draw;
    cluster.feed.draw = Box::new(
        move |rng, now_ms| match now_ms < 500 && rng.random_ratio(1, 8) {
            true => (0, rng.random()),
            false => usual(rng, now_ms),
        },
    );
    let mut calm = start(feeds::corvane(View::TaskPeaks, Skew::Corvane), 200);
    calm.run_until(8000);
    for end_ms in (2000..=8000).step_by(1000) {
        cluster.run_until(end_ms);
        assert!(cluster.plan.has_shape_of(&calm.plan), "{:?}", cluster.moves);
    }
    assert!(
        cluster.moves.len() <= calm.moves.len(),
        "{:?}",
        cluster.moves
    );
    assert!(cluster.moves[0].0 <= 2000, "{:?}", cluster.moves);
    assert_within(&mut cluster, 1.3, 1.5);
}
