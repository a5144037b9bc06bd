//! A fixed set of seeds for each scenario, and some that have never been run.

use std::collections::BTreeMap;
use std::ops::Range;

use clap::ValueEnum;
use skewproof_simulator::{Scenario, simulate};

/// Fails with the way to replay the first seed that breaks a promise. Returns what they all covered.
fn run(scenario: Scenario, seeds: Range<u64>) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    for seed in seeds {
        let summary = simulate(scenario, seed).unwrap_or_else(|violation| {
            let name = scenario.to_possible_value().expect("it has a name");
            let replay = format!("simulate --scenario {} --replay {seed}", name.get_name());
            panic!("{violation:?}\nreplay it with `{replay}`")
        });
        for (event, times) in summary.counts {
            *counts.entry(event).or_default() += times;
        }
    }
    counts
}

fn assert_covers(counts: &BTreeMap<&str, u64>, events: &[&str]) {
    for event in events {
        assert!(counts.get(event) > Some(&0), "no {event} in {counts:?}");
    }
}

#[test]
fn every_version_is_exact_while_random_views_move_to_arbitrary_plans() {
    let counts = run(Scenario::Calm, 0..100);
    assert_covers(&counts, &["migrations", "views dropped", "checkpoints"]);
}

#[test]
fn every_version_is_exact_while_eight_workers_grow_to_sixteen_and_drain_back() {
    assert_covers(&run(Scenario::Elastic, 0..20), &["migrations"]);
}

#[test]
fn a_skewed_feed_gets_its_plan_before_a_row_is_delivered() {
    run(Scenario::Debut, 0..40);
}

#[test]
fn promises_hold_under_faults() {
    let events = [
        "builds given up",
        "crashes of everything",
        "harmed checkpoints",
        "one-way partitions",
        "pauses",
        "recoveries",
        "runs with a trimmed control log",
        "runs with several pages to a cell",
        "spells of bad log",
    ];
    assert_covers(&run(Scenario::Faults, 0..300), &events);
}

#[test]
fn promises_hold_under_fresh_seeds() {
    let first = u64::from(rand::random::<u32>()) << 8;
    println!("the fresh seeds start at {first}");
    run(Scenario::Faults, first..first + 100);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..40 {
        let again = std::thread::spawn(move || simulate(Scenario::Faults, seed));
        let first = simulate(Scenario::Faults, seed);
        assert_eq!(again.join().ok(), Some(first), "seed {seed}");
    }
}

#[test]
fn a_shortened_log_halts_the_cluster_and_nothing_is_published_from_it() {
    let counts = run(Scenario::ShortenedLog, 0..200);
    assert_covers(&counts, &["witnesses that start last"]);
}

#[test]
fn a_cluster_started_on_the_addresses_of_another_is_not_misled_by_its_nodes() {
    run(Scenario::Succession, 0..100);
}

#[test]
fn slow_subscriptions_go_on_at_a_gateway_that_no_coordinator_hears() {
    run(Scenario::Unheard, 0..20);
}

#[test]
fn the_cluster_is_fresh_again_without_a_node_that_never_comes_back() {
    let counts = run(Scenario::Loss, 0..100);
    assert_covers(&counts, &["nodes that never hear again", "recoveries"]);
}

#[test]
fn workers_that_are_lost_together_cost_one_quick_build() {
    assert_covers(&run(Scenario::LostMachine, 0..10), &["recoveries"]);
}

#[test]
fn a_gateway_that_missed_a_drop_acknowledges_nothing_into_the_dropped_stream() {
    run(Scenario::Redefinition, 0..50);
}

#[test]
fn altered_messages_and_control_entries_cause_no_panic() {
    let counts = run(Scenario::Fuzz, 0..200);
    assert_covers(&counts, &["altered messages", "altered control entries"]);
}

#[test]
fn recent_ranges_are_exact_under_faults_while_the_input_is_trimmed() {
    let events = [
        "clock jumps",
        "crashes of everything",
        "migrations",
        "recoveries",
        "runs with trimmed input",
        "views built from a trimmed log",
        "views lost with their checkpoints",
        "views refused",
    ];
    assert_covers(&run(Scenario::Expiry, 0..400), &events);
}
