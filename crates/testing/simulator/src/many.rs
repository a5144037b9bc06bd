//! Runs a range of seeds on several threads. Each run has one thread to itself, so it still replays exactly.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc;

use crate::{Scenario, Summary, Violation, simulate};

/// Each seed with its result, in the order in which the runs end.
pub type Results = mpsc::Receiver<(u64, Result<Summary, Violation>)>;

/// Gives `judge` the results of `seeds`. No more runs start once it has returned.
pub fn simulate_many<T>(
    scenario: Scenario,
    seeds: Range<u64>,
    threads: usize,
    judge: impl FnOnce(Results) -> T,
) -> T {
    let next = &AtomicU64::new(seeds.start);
    let (sender, results) = mpsc::sync_channel(threads);
    std::thread::scope(|scope| {
        for sender in vec![sender; threads] {
            scope.spawn(move || {
                std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
                    .take_while(|seed| *seed < seeds.end)
                    .try_for_each(|seed| sender.send((seed, simulate(scenario, seed))))
            });
        }
        judge(results)
    })
}
