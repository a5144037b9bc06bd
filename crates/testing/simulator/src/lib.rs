//! A whole cluster on one thread, in virtual time, under faults drawn from a seed.
//!
//! The coordinators, routers, workers and gateway clients are the real ones. Only the network, the
//! log and the machines are simulated. Clients work throughout, and an oracle judges each answer
//! against a naive reference as it is given.
//!
//! A run is a function of its scenario and its seed, so a failure replays exactly:
//!
//! ```text
//! cargo run -p skewproof-simulator -- --first 0 --count 10000
//! cargo run -p skewproof-simulator -- --replay 1234
//! ```
//!
//! The crate depends on the four role crates and on `net`. Start with `scenario.rs`, which runs one
//! seed. `world` has the simulated machines, `nemesis.rs` injects faults, `clients` generates the
//! work, and `oracle` checks the answers.

mod altering;
mod bad_links;
mod clients;
mod commits;
mod elastic;
mod failover;
mod first_plan;
mod frozen;
mod full;
mod isolation;
mod lost_machine;
mod many;
mod mixed;
mod nemesis;
mod oracle;
mod overload;
mod polling;
mod random;
mod redefinition;
mod rotation;
mod scenario;
mod setup;
mod sharing;
mod shortened_log;
mod sick;
mod sinks;
mod slow_worker;
mod strides;
mod succession;
mod takeover;
mod unheard;
mod verdict;
mod world;
mod wrong_clocks;

pub use self::many::{Results, simulate_many};
pub use self::mixed::{Feature, Meetings};
use self::scenario::Run;
pub use self::scenario::Scenario;
use self::verdict::Verdict;
pub use self::verdict::{Promise, Summary, Violation};

/// Runs one seed to its end, or to the first broken promise.
pub fn simulate(scenario: Scenario, seed: u64) -> Result<Summary, Violation> {
    skewproof_hash::repeat_from(seed);
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_time()
        .start_paused(true)
        .build()
        .expect("a runtime without I/O needs nothing from the system");
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let verdict = Verdict::new();
        let run = Run::new(scenario, seed, &verdict);
        let mut summary = Summary::default();
        tokio::select! {
            biased;
            () = verdict.until_broken() => {}
            outcome = run.play() => match outcome {
                Ok(recovery) => summary.recovery = recovery,
                Err((promise, evidence)) => verdict.broken(promise, evidence),
            },
        }
        (summary.trace, summary.counts) = (run.world.network.trace(), verdict.counts());
        run.world.kill_all();
        verdict.violation().map_or(Ok(summary), Err)
    })
}
