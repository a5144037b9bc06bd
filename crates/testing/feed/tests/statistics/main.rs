//! The feeds have the shape that the benchmark's description promises.

mod lifecycle;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int32Type, Int64Type};
use clap::ValueEnum;
use skewproof_feed::{Feed, SECOND, Settings, Variant};

const MACHINE_EVENTS: usize = 0;
const JOB_EVENTS: usize = 1;
const TASK_EVENTS: usize = 2;
const USAGE: usize = 3;

fn feed(variant: Variant) -> Feed {
    Feed::new(Settings {
        variant,
        ..Settings::default()
    })
}

fn seconds(feed: &Feed, stream: usize, span: Range<u64>) -> RecordBatch {
    feed.between(stream, span.start * SECOND..span.end * SECOND)
}

fn longs<'a>(batch: &'a RecordBatch, column: &str) -> &'a [i64] {
    batch[column].as_primitive::<Int64Type>().values()
}

/// Job, task and machine of each row.
fn tasks(batch: &RecordBatch) -> impl Iterator<Item = (i64, i32, i64)> {
    let indexes = batch["task_index"].as_primitive::<Int32Type>().values();
    let (jobs, machines) = (longs(batch, "job_id"), longs(batch, "machine_id"));
    (0..batch.num_rows()).map(move |row| (jobs[row], indexes[row], machines[row]))
}

/// How often each value occurs, commonest first.
fn counts<T: Ord>(values: impl IntoIterator<Item = T>) -> Vec<usize> {
    let mut values: Vec<T> = values.into_iter().collect();
    values.sort_unstable();
    let mut counts: Vec<_> = values.chunk_by(T::eq).map(<[T]>::len).collect();
    counts.sort_unstable_by(|a, b| b.cmp(a));
    counts
}

fn hot_share(feed: &Feed, stream: usize, second: u64) -> f64 {
    let batch = seconds(feed, stream, second..second + 1);
    let hot = feed.hot_keys(second * SECOND);
    let rows = longs(&batch, "job_id")
        .iter()
        .filter(|job| hot.contains(job));
    rows.count() as f64 / batch.num_rows() as f64
}

/// The placements of the first hot job's usage.
fn hot_placements(feed: &Feed) -> BTreeSet<(i32, i64)> {
    let (usage, hot) = (seconds(feed, USAGE, 0..3), feed.hot_keys(0)[0]);
    let hot_rows = tasks(&usage).filter(|&(job, ..)| job == hot);
    hot_rows.map(|(_, task, machine)| (task, machine)).collect()
}

#[track_caller]
fn assert_near(actual: f64, expected: f64, tolerance: f64) {
    assert!(
        (actual / expected - 1.0).abs() <= tolerance,
        "{actual} is not near {expected}"
    );
}

#[test]
fn a_record_depends_on_the_seed_and_not_on_batching_or_producers() {
    for &variant in Variant::value_variants() {
        let make = |seed, producers| {
            Feed::new(Settings {
                variant,
                seed,
                producers,
                shrink: 1000,
                ..Settings::default()
            })
        };
        for stream in 0..make(1, 1).streams().len() {
            let record = make(1, 256).batch(stream, 5, 390..410).slice(10, 1);
            assert_eq!(record, make(1, 10_000).batch(stream, 2405, 10..11));
            assert_ne!(record, make(2, 10_000).batch(stream, 2405, 10..11));
        }
    }
}

#[test]
fn a_record_is_due_once_its_time_has_passed() {
    for variant in [Variant::Corvane, Variant::Burst, Variant::Deep] {
        for stream in feed(variant).streams() {
            for micros in (1..130 * SECOND).step_by(99_991) {
                let due = stream.due(micros);
                assert!(stream.scheduled(due - 1) < micros && micros <= stream.scheduled(due));
            }
        }
    }
}

#[test]
fn streams_have_their_shares() {
    let feed = feed(Variant::Corvane);
    for (stream, rate) in [4_000.0, 16_000.0, 580_000.0, 1_400_000.0]
        .into_iter()
        .enumerate()
    {
        let due: u64 = (0..256)
            .map(|producer| feed.due(stream, producer, SECOND))
            .sum();
        assert_near(due as f64, rate, 1e-5);
    }
}

#[test]
fn twenty_machines_are_busy_and_jobs_report_evenly() {
    let feed = feed(Variant::Corvane);
    let machines = counts(longs(&seconds(&feed, MACHINE_EVENTS, 0..38), "machine_id"));
    assert_eq!(
        (machines.len(), machines[19], machines[75_000]),
        (150_000, 100, 1)
    );
    assert!(machines[20] <= 2);
    assert_eq!(
        counts(longs(&seconds(&feed, JOB_EVENTS, 0..5), "job_id")),
        [4; 20_000]
    );
}

#[test]
fn the_hot_job_is_everywhere_and_the_rest_follow_zipf() {
    let feed = feed(Variant::Corvane);
    assert_near(hot_share(&feed, USAGE, 0), 0.3, 0.03);
    assert_near(hot_share(&feed, TASK_EVENTS, 0), 0.3, 0.03);
    assert!(counts(hot_placements(&feed).iter().map(|placement| placement.1)).len() > 149_900);
    let jobs = counts(longs(&seconds(&feed, USAGE, 0..1), "job_id"));
    assert_near(jobs[1] as f64 / jobs[8] as f64, 8.0, 0.05);
}

#[test]
fn a_job_with_state_takes_over_every_two_minutes() {
    let feed = feed(Variant::Corvane);
    assert_eq!(feed.moves(360 * SECOND), [120 * SECOND, 240 * SECOND]);
    assert_eq!(
        counts((0..5).map(|turn| feed.hot_keys(turn * 120 * SECOND))),
        [1; 5]
    );
    assert_near(hot_share(&feed, USAGE, 120), 0.3, 0.03);
    let (next, before) = (
        feed.hot_keys(120 * SECOND)[0],
        seconds(&feed, USAGE, 119..120),
    );
    let rows = longs(&before, "job_id")
        .iter()
        .filter(|&&job| job == next)
        .count();
    assert!((1_000..14_000).contains(&rows), "{rows}");
}

#[test]
fn tasks_are_replaced_and_a_few_move_once() {
    let feed = Feed::new(Settings {
        shrink: 10,
        ..Settings::default()
    });
    let machines_at = |second| -> BTreeMap<_, _> {
        let events = seconds(&feed, TASK_EVENTS, second..second + 3);
        assert_near(events["machine_id"].null_count() as f64, 580_000.0, 0.01);
        tasks(&events)
            .map(|(job, task, machine)| ((job, task), machine))
            .collect()
    };
    let (early, late) = (machines_at(0), machines_at(50));
    assert_near(early.len() as f64, 200_000.0, 0.02);
    let born = late.keys().filter(|task| !early.contains_key(task)).count();
    assert_near(born as f64, 50.0 * 1_000.0, 0.05);
    let moved = late
        .iter()
        .filter(|(task, to)| early.get(task).is_some_and(|from| from != *to));
    assert_near(moved.count() as f64, 0.05 * born as f64, 0.1);
}

#[test]
fn readings_drift_upward_and_some_are_a_minute_late() {
    let feed = feed(Variant::Corvane);
    let usage = [0, 70].map(|second| seconds(&feed, USAGE, second..second + 1));
    let peak =
        |batch: &RecordBatch| arrow::compute::max(batch["cpu"].as_primitive::<Float64Type>());
    assert!(peak(&usage[0]) < peak(&usage[1]));
    let cutoff = feed.first_ts() + 11 * SECOND as i64;
    let late = longs(&usage[1], "ts")
        .iter()
        .filter(|&&ts| ts < cutoff)
        .count();
    assert_near(late as f64, 14_000.0, 0.05);
}

#[test]
fn uniform_has_no_skew() {
    let usage = seconds(&feed(Variant::Uniform), USAGE, 0..1);
    assert!(counts(longs(&usage, "job_id"))[0] < 2 * 70);
    assert!(counts(longs(&usage, "machine_id"))[0] < 50);
}

#[test]
fn narrow_one_task_and_roaming_concentrate_the_hot_job() {
    let usage = seconds(&feed(Variant::Narrow), USAGE, 0..1);
    let on_thirty: usize = counts(longs(&usage, "machine_id"))[..30].iter().sum();
    assert_near(on_thirty as f64, 420_000.0, 0.02);

    let one_task = feed(Variant::OneTask);
    assert_near(
        counts(tasks(&seconds(&one_task, USAGE, 0..1)))[0] as f64,
        420_000.0,
        0.01,
    );
    assert!(counts(tasks(&seconds(&one_task, TASK_EVENTS, 0..1)))[0] < 20);

    let stops = counts(
        hot_placements(&feed(Variant::Roaming))
            .iter()
            .map(|placement| placement.0),
    );
    assert!(stops[26] > 980 && stops[27] <= 2);
}

#[test]
fn many_replaces_three_of_fifty_hot_jobs() {
    let feed = feed(Variant::Many);
    for second in (0..600).step_by(5) {
        let (now, next) = (
            feed.hot_keys(second * SECOND),
            feed.hot_keys((second + 5) * SECOND),
        );
        assert_eq!(counts(&now), [1; 50]);
        assert_eq!(next.iter().filter(|job| !now.contains(job)).count(), 3);
    }
    assert_near(hot_share(&feed, USAGE, 100), 0.32, 0.1);
}

#[test]
fn burst_and_flapping_vary_with_time() {
    let burst = feed(Variant::Burst);
    let rate = |second| seconds(&burst, JOB_EVENTS, second..second + 1).num_rows();
    assert_eq!(
        [19, 20, 29, 30, 80].map(rate),
        [16_000, 80_000, 80_000, 16_000, 80_000]
    );
    assert_near(hot_share(&burst, TASK_EVENTS, 25), 0.85, 0.01);
    let flapping = feed(Variant::Flapping);
    let hot = [1, 2, 3, 4].map(|second| hot_share(&flapping, USAGE, second) > 0.25);
    assert_eq!(hot, [true, false, false, true]);
}

#[test]
fn deep_preloads_placed_tasks_mostly_of_the_hot_jobs() {
    assert_eq!(feed(Variant::Deep).streams()[USAGE].due(0), 50_000_000);
    let feed = Feed::new(Settings {
        variant: Variant::Deep,
        shrink: 100,
        ..Settings::default()
    });
    let [events, usage] = [TASK_EVENTS, USAGE].map(|stream| feed.records(stream, 0..500_000));
    assert!(tasks(&events).eq(tasks(&usage)));
    assert_eq!(
        (counts(tasks(&usage))[0], events["machine_id"].null_count()),
        (1, 0)
    );
    let hot = feed.hot_keys(360 * SECOND)[0];
    assert!(tasks(&usage).filter(|task| task.0 == hot).count() >= 100_000);
}

#[test]
fn the_market_has_a_hot_item_and_the_graph_has_hubs() {
    let bids = seconds(&feed(Variant::ManyToMany), 0, 0..1);
    assert_near(counts(longs(&bids, "item_id"))[0] as f64, 300_000.0, 0.01);
    let edges = seconds(&feed(Variant::Triangles), 0, 0..1);
    let at_hubs: usize = counts(longs(&edges, "head"))[..16].iter().sum();
    assert_near(at_hubs as f64, 200_000.0, 0.02);
}
