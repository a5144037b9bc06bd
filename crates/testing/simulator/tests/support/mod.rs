//! Runs seeds side by side.

use std::collections::BTreeMap;
use std::ops::Range;

use skewproof_simulator::{Scenario, Summary, Violation, simulate_many};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Each seed's result. Several tests call this at once, so each takes only some of the cores.
pub fn results(scenario: Scenario, seeds: Range<u64>) -> BTreeMap<u64, Result<Summary, Violation>> {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    simulate_many(scenario, seeds, cores.div_ceil(4), BTreeMap::from_iter)
}
