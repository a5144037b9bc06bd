//! Keeps memory ready for a large process, so that its busy threads do not wait for the kernel.
//!
//! A virtual machine can take 7 ms to supply a huge page, and a version waits for the slowest of all
//! processes. So a thread of its own touches the memory that the allocator will hand out next, and freed
//! memory is kept for a while. A process that is near its limit does neither. See journal/cost-of-an-event.md.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::ops::Range;
use std::time::{Duration, Instant};

use super::huge_pages::{self, HugePages};
use super::{KEPT, USUALLY_KEPT, keep_freed_memory_for, mi_collect, mi_free, mi_malloc};

/// Huge pages waste about a fifth of this.
const LARGE_BYTES_A_THREAD: usize = 128 << 20;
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
    pub threads: usize,
    /// Whether it stands for a whole machine, and so counts as large from its start.
    pub is_whole_machine: bool,
    pub limit_bytes: Option<usize>,
}

impl Outlook {
    fn has_room(self, resident: usize) -> bool {
        (self.limit_bytes).is_none_or(|it| it >= MIN_ROOMY_LIMIT_BYTES && resident < it / 2)
    }

    fn is_large(self, resident: usize) -> bool {
        resident >= self.threads * LARGE_BYTES_A_THREAD
            || self.is_whole_machine && self.has_room(resident)
    }

    /// How many empty runs to keep touched.
    fn runs_ahead(self, resident: usize) -> usize {
        match crate::process::x("X_READY", 0) > 0 && self.is_large(resident) && self.has_room(resident) {
            true => MAX_RUNS.min(1 + resident / HELD_BYTES_A_RUN),
            false => 0,
        }
    }
}

/// Starts the thread. `keeps_freed` says that the process keeps freed memory whatever its size.
pub fn keep_ready(outlook: Outlook, keeps_freed: bool) -> std::io::Result<()> {
    let keep_looking = move || {
        let (mut huge_pages, mut given_back) = (HugePages::default(), Instant::now());
        let mut was_ahead = false;
        loop {
            let resident = huge_pages::resident_bytes().unwrap_or(0);
            let runs = next_runs(outlook.runs_ahead(resident));
            if outlook.is_large(resident) {
                huge_pages.take(&runs);
            }
            runs.iter().for_each(touch);
            let is_ahead = !runs.is_empty();
            if is_ahead != was_ahead {
                // Longer than this thread waits, so that no busy thread has to give memory back.
                let usually = if keeps_freed { KEPT } else { USUALLY_KEPT };
                keep_freed_memory_for(if is_ahead { 2 * KEPT } else { usually });
            }
            if was_ahead && (!is_ahead || given_back.elapsed() > KEPT) {
                // The runs ahead stay.
                with_probes(runs.len(), |_| mi_collect(true));
                given_back = Instant::now();
            }
            was_ahead = is_ahead;
            std::thread::sleep(if is_ahead { LOOK_INTERVAL } else { SMALL_LOOK_INTERVAL });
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
