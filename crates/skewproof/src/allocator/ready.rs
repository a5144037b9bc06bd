//! Keeps memory ready for a large process, so that its busy threads do not wait for the kernel.
//!
//! A virtual machine can take 7 ms to supply a huge page, and a version waits for the slowest of all
//! processes. So a thread of its own touches the memory that the allocator will hand out next, and freed
//! memory is kept for a while. A process that is near its limit or its machine's does neither.
//! See journal/cost-of-an-event.md.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::ops::Range;
use std::time::{Duration, Instant};

use skewproof_node::has_memory_to_spare;

use super::huge_pages::{self, HugePages};
use super::{KEPT, USUALLY_KEPT, keep_freed_memory_for, mi_collect, mi_free, mi_malloc};

/// Huge pages waste about a fifth of this.
const LARGE_BYTES_A_THREAD: usize = 128 << 20;
/// Ready memory costs a process about 200 MB. A host may have hundreds of processes with fewer workers
/// than this, so those must be large first.
const MANY_WORKERS: usize = 8;
const FEW_WORKERS_READY_FROM_BYTES: usize = 1 << 30;
/// mimalloc takes memory from its arenas in aligned runs of this size.
const RUN_BYTES: usize = 32 << 20;
/// A block that only an empty run can hold.
const PROBE_BYTES: usize = RUN_BYTES - (2 << 20);
/// Touching more at once would hold up the process's other changes to its mappings.
const STEP_BYTES: usize = 2 << 20;
/// One more run is kept ready for each this many bytes that the process holds.
const HELD_BYTES_A_RUN: usize = 8 * RUN_BYTES;
const MAX_RUNS: usize = 32;
/// What is kept ready or kept after it is freed must hardly count beside a limit.
const MIN_ROOMY_LIMIT_BYTES: usize = 2 << 30;
const SMALL_LOOK_INTERVAL: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// What a process may be expected to hold.
#[derive(Clone, Copy)]
pub struct Outlook {
    /// How many of its threads allocate much.
    threads: usize,
    /// The size from which it keeps memory ready.
    ready_from_bytes: usize,
    limit_bytes: Option<usize>,
    /// How long it keeps freed memory otherwise.
    usually_kept: Duration,
}

impl Outlook {
    /// A cluster has few routers, and each version waits for them all.
    pub fn of_router() -> Self {
        Self {
            threads: 1,
            ready_from_bytes: LARGE_BYTES_A_THREAD,
            limit_bytes: None,
            usually_kept: KEPT,
        }
    }

    /// For a process of so many `workers`, each with that limit, which share at most so many `threads`.
    pub fn of_workers(workers: usize, threads: usize, limit_bytes: Option<usize>) -> Self {
        Self {
            threads: threads.min(workers),
            ready_from_bytes: if workers >= MANY_WORKERS {
                0
            } else {
                FEW_WORKERS_READY_FROM_BYTES
            },
            limit_bytes: limit_bytes.map(|limit| limit.saturating_mul(workers)),
            usually_kept: USUALLY_KEPT,
        }
    }

    fn has_room(self, resident: usize) -> bool {
        (self.limit_bytes).is_none_or(|it| it >= MIN_ROOMY_LIMIT_BYTES && resident < it / 2)
    }

    fn is_large(self, resident: usize) -> bool {
        resident >= self.threads * LARGE_BYTES_A_THREAD || self.runs_ahead(resident) > 0
    }

    /// How many empty runs to keep touched.
    fn runs_ahead(self, resident: usize) -> usize {
        match resident >= self.ready_from_bytes && self.has_room(resident) {
            true => MAX_RUNS.min(1 + resident / HELD_BYTES_A_RUN),
            false => 0,
        }
    }
}

/// Starts the thread.
pub fn keep_ready(outlook: Outlook) -> std::io::Result<()> {
    let keep_looking = move || {
        let (mut huge_pages, mut given_back) = (HugePages::default(), Instant::now());
        let (mut was_ahead, mut short_at) = (false, None::<Instant>);
        let mut touched = Vec::new();
        loop {
            let resident = huge_pages::resident_bytes().unwrap_or(0);
            let wanted = outlook.runs_ahead(resident);
            // Giving memory back makes room again, so a process that has run short waits before it takes more.
            if !outlook.has_room(resident) || wanted > 0 && !has_memory_to_spare() {
                short_at = Some(Instant::now());
            }
            let has_been_short = short_at.is_some_and(|at| at.elapsed() < KEPT);
            let runs = next_runs(if has_been_short { 0 } else { wanted });
            if outlook.is_large(resident) {
                huge_pages.take(&runs);
            }
            (runs.iter().filter(|it| !touched.contains(*it))).for_each(touch);
            touched.clone_from(&runs);
            let is_ahead = !runs.is_empty();
            if is_ahead != was_ahead {
                // Longer than this thread waits, so that no busy thread has to give memory back.
                keep_freed_memory_for(if is_ahead {
                    2 * KEPT
                } else {
                    outlook.usually_kept
                });
            }
            if was_ahead && (!is_ahead || given_back.elapsed() > KEPT) {
                // The runs ahead stay.
                with_probes(runs.len(), |_| mi_collect(true));
                touched.clear();
                given_back = Instant::now();
            }
            was_ahead = is_ahead;
            std::thread::sleep(if is_ahead {
                LOOK_INTERVAL
            } else {
                SMALL_LOOK_INTERVAL
            });
        }
    };
    let thread = std::thread::Builder::new().name("ready-memory".into());
    thread.spawn(keep_looking).map(drop)
}

/// Takes the first `count` empty runs for as long as `work` lasts.
fn with_probes<T>(count: usize, work: impl FnOnce(&[*mut u8]) -> T) -> T {
    let probes = (0..count).map(|_| mi_malloc(PROBE_BYTES));
    let probes = Vec::from_iter(probes.filter(|it| !it.is_null()));
    let outcome = work(&probes);
    // SAFETY: they came from mimalloc, and nothing else has them.
    (probes.into_iter()).for_each(|probe| unsafe { mi_free(probe) });
    outcome
}

/// Where the allocator will go once its runs are full.
fn next_runs(count: usize) -> Vec<Range<usize>> {
    let run = |probe: &*mut u8| {
        let start = probe.addr() / STEP_BYTES * STEP_BYTES;
        start..start + RUN_BYTES
    };
    with_probes(count, |probes| probes.iter().map(run).collect())
}

fn touch(run: &Range<usize>) {
    for start in run.clone().step_by(STEP_BYTES) {
        // SAFETY: the call does not change what memory holds, and fails harmlessly if it is not mapped.
        unsafe { libc::madvise(start as *mut c_void, STEP_BYTES, libc::MADV_POPULATE_WRITE) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn no_memory_is_kept_ready_in_a_small_process_or_near_a_limit() {
        let ahead = |workers, limit_mib: Option<usize>, resident_mib| {
            let outlook = Outlook::of_workers(workers, 4, limit_mib.map(|it| it * MIB));
            outlook.runs_ahead(resident_mib * MIB)
        };
        assert_eq!((ahead(1, None, 500), ahead(1, None, 2048)), (0, 9));
        assert_eq!((ahead(20, None, 10), ahead(20, Some(50), 10)), (1, 0));
        assert_eq!(
            (ahead(20, Some(200), 1900), ahead(20, Some(200), 2100)),
            (8, 0)
        );
    }

    #[test]
    fn touching_makes_a_run_resident_and_changes_nothing_in_it() {
        let mut filled = std::hint::black_box(vec![7_u8; RUN_BYTES]);
        let start = filled.as_mut_ptr().addr() / STEP_BYTES * STEP_BYTES;
        touch(&(start..start + RUN_BYTES));
        assert!(filled.iter().all(|byte| *byte == 7));
        let run = next_runs(1).remove(0);
        touch(&run);
        let mut pages = vec![0_u8; PROBE_BYTES / rustix::param::page_size()];
        // SAFETY: there is a byte for each page.
        let failed = unsafe { libc::mincore(run.start as _, PROBE_BYTES, pages.as_mut_ptr()) };
        assert!(failed == 0 && pages.iter().any(|it| it & 1 == 1));
    }
}
