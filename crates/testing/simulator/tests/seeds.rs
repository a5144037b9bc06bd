//! A fixed set of seeds for each scenario, and some that have never been run.

mod support;

use std::collections::BTreeMap;
use std::ops::Range;

use clap::ValueEnum;
use skewproof_simulator::{Scenario, simulate};

/// Fails with the way to replay the first seed that breaks a promise. Returns what they all covered.
fn run(scenario: Scenario, seeds: Range<u64>) -> BTreeMap<&'static str, u64> {
    let mut counts = BTreeMap::new();
    // Simulated views are tiny, so only a rare run has cause to give up a snapshot for its memory.
    let (mut short_of_memory, most) = (Vec::new(), 2 + (seeds.end - seeds.start) as usize / 50);
    for (seed, result) in support::results(scenario, seeds) {
        let summary = result.unwrap_or_else(|violation| {
            let name = scenario.to_possible_value().expect("it has a name");
            let replay = format!("simulate --scenario {} --replay {seed}", name.get_name());
            panic!("{violation:?}\nreplay it with `{replay}`")
        });
        if summary.counts.contains_key("snapshots given up for memory") {
            short_of_memory.push(seed);
        }
        for (event, times) in summary.counts {
            *counts.entry(event).or_default() += times;
        }
    }
    assert!(
        short_of_memory.len() <= most,
        "these seeds gave up snapshots for their memory: {short_of_memory:?}"
    );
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
fn a_skewed_feed_gets_one_fitted_plan_in_its_first_second() {
    run(Scenario::FirstPlan, 0..40);
}

#[test]
fn ranges_get_their_records_back_when_every_clock_is_put_right() {
    let events = ["falls of time", "runs with trimmed input", "recoveries"];
    assert_covers(&run(Scenario::WrongClocks, 0..100), &events);
}

#[test]
fn sinks_deliver_every_version_whatever_fails() {
    let events = [
        "versions of sinks checked",
        "sinks with late changes",
        "recoveries",
        "resyncs",
        "views replaced",
    ];
    assert_covers(&run(Scenario::Sinks, 0..66), &events);
}

#[test]
fn commits_are_whole_and_harm_no_later_one_under_any_fault() {
    let events = [
        "commits acknowledged",
        "commits refused",
        "commits left in doubt",
        "commits seen whole",
    ];
    assert_covers(&run(Scenario::Commits, 0..40), &events);
}

#[test]
fn views_sinks_and_reads_of_streams_are_exact_while_columns_come_and_go() {
    let events = [
        "streams altered",
        "tables altered",
        "reads of streams checked",
    ];
    assert_covers(&run(Scenario::Altering, 0..33), &events);
}

#[test]
fn promises_hold_while_rows_freeze_and_thaw_all_the_time() {
    let counts = run(Scenario::Frozen, 0..120);
    assert_covers(&counts, &["migrations", "recoveries", "resyncs"]);
    assert!(counts["runs with frozen rows"] > 80, "{counts:?}");
    assert!(counts["recoveries that attach"] > 20, "{counts:?}");
}

#[test]
fn promises_hold_while_shadows_take_the_steps_of_ranges() {
    let counts = run(Scenario::FrozenRanges, 0..80);
    assert_covers(&counts, &["migrations", "recoveries"]);
    assert!(counts["runs with prepared steps"] > 25, "{counts:?}");
    assert!(
        counts["runs with prepared steps in chains"] > 5,
        "{counts:?}"
    );
}

#[test]
fn full_workers_carry_their_load_again_after_stops_crashes_and_losses() {
    let events = [
        "nodes relieved",
        "crashes",
        "stops after damage",
        "machines lost",
        "stops without a store",
    ];
    assert_covers(&run(Scenario::Full, 0..16), &events);
}

#[test]
fn promises_hold_under_faults() {
    let events = [
        "builds given up",
        "crashes of everything",
        "entries with no good copy",
        "harmed checkpoints",
        "one-way partitions",
        "pauses",
        "recoveries",
        "runs with a trimmed control log",
        "runs with several pages to a cell",
        "spells of bad log",
        "spells of bad store",
    ];
    assert_covers(&run(Scenario::Faults, 0..360), &events);
}

#[test]
fn promises_hold_when_processes_run_several_workers() {
    let events = ["processes with several workers", "migrations", "recoveries"];
    assert_covers(&run(Scenario::WorkerThreads, 0..100), &events);
}

#[test]
fn promises_hold_when_views_take_several_versions_at_once() {
    let events = ["priorities changed", "migrations", "recoveries"];
    assert_covers(&run(Scenario::Strides, 0..100), &events);
}

#[test]
fn every_poll_is_exact_while_its_read_is_kept_dropped_and_kept_again() {
    let events = ["polls of kept rows", "views kept", "views replaced"];
    assert_covers(&run(Scenario::Polling, 0..12), &events);
    assert_covers(
        &run(Scenario::CalmPolling, 0..4),
        &["views kept after a lull"],
    );
}

#[test]
fn every_version_is_exact_while_views_move_to_and_from_shared_views() {
    let events = [
        "shared views altered",
        "views read from shared views",
        "views replaced",
    ];
    assert_covers(&run(Scenario::CalmSharing, 0..12), &events);
    assert_covers(&run(Scenario::Sharing, 0..24), &events);
    let trimmed = ["views read from shared views", "runs with trimmed input"];
    assert_covers(&run(Scenario::TrimmedSharing, 0..24), &trimmed);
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
fn a_shortened_log_halts_the_cluster_until_it_is_restored_and_nothing_is_published_from_it() {
    let counts = run(Scenario::ShortenedLog, 0..400);
    assert_covers(
        &counts,
        &[
            "witnesses that start last",
            "control logs restored",
            "input partitions restored",
        ],
    );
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
fn a_recovery_replays_the_log_if_the_checkpoint_store_never_answers() {
    assert_covers(
        &run(Scenario::LostStore, 0..40),
        &["checkpoints", "recoveries"],
    );
}

#[test]
fn workers_that_are_lost_together_cost_one_quick_build() {
    assert_covers(&run(Scenario::LostMachine, 0..10), &["recoveries"]);
}

#[test]
fn a_loss_or_a_shortage_of_cpu_time_under_load_sets_off_no_needless_work() {
    assert_covers(
        &run(Scenario::Overload, 0..16),
        &["losses during a recovery"],
    );
}

#[test]
fn promises_hold_under_faults_while_cells_have_second_copies() {
    let counts = run(Scenario::Replicas, 0..120);
    assert_covers(&counts, &["second copies made", "migrations", "recoveries"]);
}

#[test]
fn no_reader_waits_for_a_worker_whose_cells_have_second_copies() {
    let counts = run(Scenario::Failover, 0..8);
    assert_covers(&counts, &["crashes", "pauses", "slow workers"]);
}

#[test]
fn no_dashboard_waits_for_a_sick_router_or_leader_or_for_a_node_that_stops() {
    let faults = [
        "paused routers",
        "flapping routers",
        "routers without the log",
        "crashes",
        "paused leaders",
    ];
    assert_covers(&run(Scenario::Sick, 0..12), &faults);
}

#[test]
fn a_slow_worker_loses_its_cells_and_an_overloaded_one_keeps_them() {
    assert_covers(
        &run(Scenario::SlowWorker, 0..16),
        &["slow workers", "batches held"],
    );
}

#[test]
fn a_slow_worker_that_stands_in_for_a_lost_one_loses_its_cells_too() {
    assert_covers(&run(Scenario::SlowStandIn, 0..6), &["slow stand-ins"]);
}

#[test]
fn a_flooded_view_that_is_left_behind_keeps_its_workers_busy() {
    assert_covers(&run(Scenario::FloodedView, 0..16), &["batches held"]);
    // In this one, a short turn follows one of over three seconds at once.
    run(Scenario::FloodedView, 1057..1058);
}

#[test]
fn every_version_is_exact_while_nodes_hand_their_work_over() {
    assert_covers(
        &run(Scenario::Handover, 0..60),
        &["nodes relieved", "migrations", "crashes"],
    );
}

#[test]
fn a_recovery_keeps_its_progress_when_it_loses_a_worker_or_a_router() {
    let counts = run(Scenario::Takeover, 0..16);
    assert_covers(&counts, &["routers lost", "rebuilding workers lost"]);
}

#[test]
fn costly_views_lag_alone_and_stay_exact_through_suspension_and_faults() {
    let events = [
        "views dropped",
        "views lagging",
        "views replaced",
        "views resumed",
        "views suspended",
    ];
    assert_covers(&run(Scenario::Isolation, 0..24), &events);
}

#[test]
fn a_gateway_that_missed_a_drop_acknowledges_nothing_into_the_dropped_stream() {
    run(Scenario::Redefinition, 0..50);
}

#[test]
fn an_acknowledged_record_is_in_one_copy_of_a_rotated_stream() {
    let events = ["records acknowledged", "records turned away"];
    assert_covers(&run(Scenario::Rotation, 0..30), &events);
}

#[test]
fn altered_messages_and_control_entries_cause_no_panic() {
    let counts = run(Scenario::Fuzz, 0..200);
    assert_covers(&counts, &["altered messages", "altered control entries"]);
}

#[test]
fn recent_ranges_are_exact_under_faults_while_the_input_is_trimmed() {
    let events = [
        "checkpoints with one bad object to a blob",
        "clock jumps",
        "crashes of everything",
        "migrations",
        "recoveries",
        "runs with trimmed input",
        "views built from a trimmed log",
        "views lost with their checkpoints",
        "views refused",
    ];
    assert_covers(&run(Scenario::Expiry, 0..480), &events);
}

#[test]
fn chains_of_views_are_exact_while_each_moves_to_arbitrary_plans() {
    let counts = run(Scenario::CalmChains, 0..40);
    assert_covers(&counts, &["chains of three views", "migrations"]);
}

#[test]
fn chains_of_views_are_exact_under_faults() {
    let events = [
        "chains of three views",
        "crashes of everything",
        "resyncs",
        "views built from a trimmed log",
    ];
    assert_covers(&run(Scenario::Chains, 0..100), &events);
}

#[test]
fn unions_are_exact_under_faults() {
    let events = ["unions of a view and a stream", "migrations"];
    assert_covers(&run(Scenario::Unions, 0..30), &events);
}

#[test]
fn views_of_tables_are_exact_while_the_tables_move_to_arbitrary_plans() {
    let events = ["migrations", "views built from a trimmed log"];
    assert_covers(&run(Scenario::CalmTables, 0..16), &events);
}

#[test]
fn views_of_tables_are_exact_under_faults() {
    let events = [
        "crashes of everything",
        "recoveries",
        "requests sent again",
        "views built from a trimmed log",
    ];
    assert_covers(&run(Scenario::Tables, 0..40), &events);
}

#[test]
fn features_keep_their_promises_when_they_meet() {
    run(Scenario::Mixed, 0..16);
}

#[test]
fn a_sink_takes_a_version_that_only_its_views_former_provider_took() {
    run(Scenario::Mixed, 167..168);
}
