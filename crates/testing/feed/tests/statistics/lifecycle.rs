//! The `lifecycle` feed and its twin without skew. Most tests use a model of a fiftieth the size.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use arrow::array::AsArray;
use arrow::compute::{filter_record_batch, is_not_null};
use arrow::datatypes::{Float64Type, Int64Type};
use skewproof_feed::{Feed, SECOND, Settings, Variant};

use crate::{
    JOB_EVENTS, TASK_EVENTS, USAGE, assert_near, counts, feed, hot_share, longs, seconds, tasks,
};

const SCALE: u64 = 50;

fn model(variant: Variant, preload: u64) -> Feed {
    Feed::new(Settings {
        variant,
        rate: Settings::default().rate / SCALE,
        shrink: SCALE,
        preload: Some(preload),
        ..Settings::default()
    })
}

/// Job, task and machine of each task event that names a machine.
fn placements(feed: &Feed, span: Range<u64>) -> Vec<(i64, i32, i64)> {
    let events = seconds(feed, TASK_EVENTS, span);
    let placed = is_not_null(&events["machine_id"]).expect("any column can be tested");
    tasks(&filter_record_batch(&events, &placed).expect("the lengths agree")).collect()
}

fn jobs(feed: &Feed, stream: usize, span: Range<u64>) -> BTreeSet<i64> {
    BTreeSet::from_iter(longs(&seconds(feed, stream, span), "job_id").to_vec())
}

/// A model has too few machines for its largest jobs, so this counts a fiftieth of the real ones.
#[test]
fn peaks_gains_a_hundred_thousand_rows_a_second() {
    let feed = feed(Variant::Lifecycle);
    let is_counted = |task: &(i64, i32, i64)| task.2.cast_unsigned().is_multiple_of(SCALE);
    let (mut known, mut placed, mut measured) = (BTreeSet::new(), Vec::new(), BTreeSet::new());
    let mut rows = Vec::new();
    for end in 1..=24 {
        let second = || end - 1..end;
        known.extend(jobs(&feed, JOB_EVENTS, second()));
        placed.extend(placements(&feed, second()).into_iter().filter(is_counted));
        measured.extend(tasks(&seconds(&feed, USAGE, second())).filter(is_counted));
        if [20, 24].contains(&end) {
            let joins =
                |task: &&(i64, i32, i64)| known.contains(&task.0) && measured.contains(*task);
            rows.push(counts(placed.iter().filter(joins).map(|task| (task.0, task.2))).len());
        }
    }
    assert_near(
        ((rows[1] - rows[0]) as u64 * SCALE / 4) as f64,
        100_000.0,
        0.1,
    );
}

#[test]
fn most_jobs_have_one_task_and_end_but_a_few_have_very_many() {
    let feed = model(Variant::Lifecycle, 0);
    let placed = placements(&feed, 0..200).into_iter();
    let distinct: BTreeSet<_> = placed.map(|(job, task, _)| (job, task)).collect();
    let sizes = counts(distinct.iter().map(|task| task.0));
    let single = sizes.iter().filter(|&&size| size == 1).count();
    assert_near(single as f64 / sizes.len() as f64, 0.78, 0.05);
    // The first two are the hot jobs.
    assert!(sizes[2] > 25_000, "{}", sizes[2]);

    let (early, late) = (jobs(&feed, USAGE, 0..20), jobs(&feed, USAGE, 120..140));
    assert!(early.intersection(&late).count() * 5 < early.len());
    let announced = jobs(&feed, JOB_EVENTS, 0..141);
    assert!(late.difference(&announced).count() * 100 < late.len());
}

#[test]
fn the_hot_job_has_its_share_on_every_machine() {
    let feed = feed(Variant::Lifecycle);
    assert_near(hot_share(&feed, USAGE, 120), 0.3, 0.02);
    assert_near(hot_share(&feed, TASK_EVENTS, 120), 0.3, 0.02);
    let events = seconds(&feed, TASK_EVENTS, 120..121);
    assert_near(events["machine_id"].null_count() as f64, 193_333.0, 0.01);
    let machines = crate::hot_placements(&feed).into_iter().map(|task| task.1);
    assert!(counts(machines).len() > 149_900);
}

#[test]
fn each_next_hot_job_is_brand_new_or_old_and_silent() {
    let feed = model(Variant::Lifecycle, 0);
    let mut seen = BTreeMap::<i64, BTreeSet<i32>>::new();
    for turn in 1..=4 {
        let start = turn * 120;
        for (job, task, _) in placements(&feed, start - 120..start) {
            seen.entry(job).or_default().insert(task);
        }
        let hot = feed.hot_keys(start * SECOND)[0];
        for stream in [JOB_EVENTS, TASK_EVENTS, USAGE] {
            assert!(!jobs(&feed, stream, start - 59..start).contains(&hot));
            assert!(jobs(&feed, stream, start..start + 1).contains(&hot));
        }
        let earlier_tasks = seen.get(&hot).map_or(0, BTreeSet::len) as u64 * SCALE;
        match turn % 2 {
            1 => assert_eq!(earlier_tasks, 0),
            _ => assert!(earlier_tasks > turn / 2 * 4_000_000, "{earlier_tasks}"),
        }
    }
}

#[test]
fn crashing_tasks_have_been_on_tens_of_thousands_of_machines_and_still_report() {
    let feed = model(Variant::Lifecycle, 0);
    let mut visited = BTreeMap::<_, BTreeSet<i64>>::new();
    for (job, task, machine) in placements(&feed, 0..150) {
        visited.entry((job, task)).or_default().insert(machine);
    }
    visited.retain(|_, machines| machines.len() > 2);
    assert_eq!(counts(visited.keys().map(|task| task.0)), [20]);
    let usage = seconds(&feed, USAGE, 3_600..3_620);
    let reporting: BTreeSet<_> = tasks(&usage).map(|(job, task, _)| (job, task)).collect();
    for (task, machines) in visited {
        assert!(machines.len() as u64 * SCALE > 25_000 && reporting.contains(&task));
    }
}

#[test]
fn services_are_placed_once_and_report_for_ever() {
    let feed = model(Variant::Lifecycle, 0);
    let reporting: BTreeSet<_> = tasks(&seconds(&feed, USAGE, 3_600..3_610)).collect();
    let mut services = placements(&feed, 0..60);
    // The crashing tasks report for ever too, but they are the ones with many placements.
    let mut per_task = BTreeMap::<_, usize>::new();
    for &(job, task, _) in &services {
        *per_task.entry((job, task)).or_default() += 1;
    }
    services.retain(|task| reporting.contains(task) && per_task[&(task.0, task.1)] < 100);
    assert_near((services.len() as u64 * SCALE) as f64, 200_000.0, 0.03);
    assert_eq!(counts(&services)[0], 1);
}

#[test]
fn readings_have_four_decimals_and_half_of_the_tasks_drift_downward() {
    let feed = model(Variant::Lifecycle, 0);
    let maxima = |span| {
        let (usage, mut maxima) = (seconds(&feed, USAGE, span), BTreeMap::new());
        let readings = usage["cpu"].as_primitive::<Float64Type>().values();
        for (task, &cpu) in tasks(&usage).zip(readings) {
            assert_eq!(format!("{cpu:.4}").parse(), Ok(cpu));
            let greatest = maxima.entry(task).or_insert(cpu);
            *greatest = cpu.max(*greatest);
        }
        maxima
    };
    let (early, late) = (maxima(0..20), maxima(1_200..1_220));
    let falls = |(task, cpu)| Some(late.get(task)? < cpu);
    let falls: Vec<bool> = early.iter().filter_map(falls).collect();
    let fallen = falls.iter().filter(|&&has_fallen| has_fallen).count();
    assert_near(fallen as f64 / falls.len() as f64, 0.5, 0.06);
}

#[test]
fn timestamps_follow_the_clock_but_preloaded_records_do_not_change() {
    let feed = model(Variant::Lifecycle, 1_000);
    let preloaded = feed.records(USAGE, 0..1_000);
    let now = 2_000_000_000 * SECOND as i64;
    feed.start_clock(now);
    assert_eq!(feed.records(USAGE, 0..1_000), preloaded);
    let ts = longs(&seconds(&feed, TASK_EVENTS, 7..8), "ts")[0];
    assert_near((ts - now) as f64, 7e6, 1e-4);
}

#[test]
fn a_preload_fills_the_old_jobs_and_then_ended_batch_jobs() {
    let feed = model(Variant::Lifecycle, 2_000_000);
    let preloaded = |stream| feed.records(stream, 0..feed.streams()[stream].due(0));
    let [announced, events, usage] = [JOB_EVENTS, TASK_EVENTS, USAGE].map(preloaded);
    assert!(tasks(&events).eq(tasks(&usage)));
    assert_eq!(counts(tasks(&usage)).len(), 2_000_000);
    for turn in [0, 2, 4, 6] {
        let old = feed.hot_keys(turn * 120 * SECOND)[0];
        let held = tasks(&usage).filter(|task| task.0 == old).count();
        assert_eq!(held as u64 * SCALE, 20_000_000);
    }
    let announced = BTreeSet::from_iter(longs(&announced, "job_id"));
    let joined = tasks(&usage).filter(|task| announced.contains(&task.0));
    assert_near(joined.count() as f64, 400_000.0, 0.02);
}

#[test]
fn the_twin_has_as_many_tasks_and_no_skew() {
    let [skewed, uniform] = [Variant::Lifecycle, Variant::LifecycleUniform].map(feed);
    let usage = seconds(&uniform, USAGE, 30..31);
    assert!(counts(longs(&usage, "job_id"))[0] < 100);
    assert!(counts(longs(&usage, "machine_id"))[0] < 50);
    let placed = placements(&uniform, 30..31).into_iter();
    assert!(counts(placed.map(|task| (task.0, task.1)))[0] < 15);
    assert!(uniform.moves(600 * SECOND).is_empty());
    let distinct = |usage| counts(tasks(&usage)).len() as f64;
    let skewed_usage = seconds(&skewed, USAGE, 30..31);
    assert_near(distinct(usage), distinct(skewed_usage), 0.01);
}

#[test]
fn every_machine_of_a_grown_fleet_announces_itself_within_half_a_second() {
    let feed = Feed::new(Settings {
        variant: Variant::Lifecycle,
        grow: 10,
        announce_at: vec![3, 0],
        ..Settings::default()
    });
    let machines_from = |micros| {
        let events = feed.between(0, micros..micros + SECOND / 2);
        let ids = events["machine_id"].as_primitive::<Int64Type>().values();
        BTreeSet::from_iter(ids.iter().copied()).len()
    };
    let counts = [0, 1, 3].map(|second| machines_from(second * SECOND));
    assert!(
        matches!(counts, [1_500_000, 1..=2000, 1_500_000]),
        "{counts:?}"
    );
    let stream = &feed.streams()[0];
    for micros in (1..5 * SECOND).step_by(997).chain([SECOND / 2, 3 * SECOND]) {
        let due = stream.due(micros);
        assert!(stream.scheduled(due - 1) < micros && stream.scheduled(due) >= micros);
    }
}
