//! Runs a range of seeds, or replays one with a commentary.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::OnceLock;
use std::time::Duration;

use clap::Parser;
use skewproof_simulator::{Meetings, Results, Scenario, Violation, simulate_many};
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs a whole cluster in virtual time, under faults drawn from a seed.
#[derive(Parser)]
struct Args {
    /// What to put the cluster through.
    #[arg(long, value_enum, default_value = "faults")]
    scenario: Scenario,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 100)]
    count: u64,
    /// How many to run at once.
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// Stop after this many have failed.
    #[arg(long, default_value_t = 10)]
    most_failures: usize,
    /// Run only this seed, and tell what happens. RUST_LOG=skewproof=debug tells more.
    #[arg(long)]
    replay: Option<u64>,
}

fn main() -> ExitCode {
    let mut args = Args::parse();
    if let Some(seed) = args.replay {
        (args.first, args.count) = (seed, 1);
        let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
        let logs = tracing_subscriber::fmt().with_env_filter(filter);
        let logs = logs.with_timer(virtual_time as fn(&mut Writer<'_>) -> _);
        logs.with_target(false).with_ansi(false).init();
    }
    let (seeds, started) = (args.first..args.first + args.count, Instant::now());
    let failures = simulate_many(args.scenario, seeds, args.threads, |results| {
        report(results, args.scenario, args.most_failures)
    });
    println!("{failures} failed, in {:.1?}", started.elapsed());
    ExitCode::from(u8::from(failures > 0))
}

fn virtual_time(out: &mut Writer<'_>) -> std::fmt::Result {
    static START: OnceLock<Instant> = OnceLock::new();
    let elapsed = START.get_or_init(Instant::now).elapsed();
    write!(out, "{:7.3}", elapsed.as_secs_f64())
}

/// Prints failures as they come, and then what the other seeds covered. Returns how many failed.
fn report(results: Results, scenario: Scenario, most: usize) -> usize {
    let (mut failures, mut meetings) = (0, Meetings::default());
    let mut counts: BTreeMap<&str, u64> = BTreeMap::new();
    let mut recoveries: Vec<(Duration, u64)> = Vec::new();
    for (seed, result) in results {
        match result {
            Ok(summary) => {
                meetings.note(&summary.counts);
                recoveries.push((summary.recovery, seed));
                for (event, times) in summary.counts {
                    *counts.entry(event).or_default() += times;
                }
            }
            Err(Violation {
                promise,
                at,
                evidence,
            }) => {
                println!("seed {seed} broke {promise:?} at {at:?}: {evidence}");
                failures += 1;
            }
        }
        if failures == most {
            break;
        }
    }
    for (event, times) in counts {
        println!("{times:>10} {event}");
    }
    if scenario == Scenario::Mixed {
        for (runs, [one, other]) in meetings.rarest_first() {
            println!("{runs:>10} runs in which {one:?} met {other:?}");
        }
    }
    recoveries.sort();
    if let Some((longest, seed)) = recoveries.last() {
        let percentile = |percent: usize| recoveries[recoveries.len() * percent / 100].0;
        let (median, p99) = (percentile(50), percentile(99));
        println!("recovery: median {median:?}, p99 {p99:?}, longest {longest:?} (seed {seed})");
    }
    println!("{} passed", recoveries.len());
    failures
}
