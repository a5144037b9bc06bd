//! Gives huge pages only to a process that has grown large.
//!
//! A join's tables are far larger than the processor can map with small pages. But mimalloc gives each
//! thread up to 4 MiB for each size of block, and touching one block of a huge page makes all of it
//! resident. So a process starts with small pages, and takes huge ones once that waste hardly counts.
//! What it has by then is left to the kernel: collapsing it ourselves would stop every page fault of the
//! process during the copy (see journal/stages-of-staleness.md).
//!
//! Setting `MIMALLOC_ALLOW_THP` leaves the choice to mimalloc instead.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::mi_option_set_default;

/// `mi_option_allow_thp`, which the library's bindings do not name.
const ALLOW_THP: std::ffi::c_int = 43;
/// mimalloc's arenas are at least this large, and no stack is.
const MIN_ARENA_BYTES: usize = 128 << 20;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// Huge pages waste about a sixth of this.
const LARGE_BYTES_A_THREAD: usize = 128 << 20;

static ARE_TAKEN: AtomicBool = AtomicBool::new(false);

// SAFETY: this is mimalloc's declaration, and it may be called at any time.
unsafe extern "C" {
    safe fn mi_process_init();
}

/// The first arena is mapped before `main` starts.
#[used]
#[unsafe(link_section = ".init_array")]
static START_WITH_SMALL_PAGES: extern "C" fn() = {
    extern "C" fn start() {
        // If mimalloc found the option off as it starts, it would forbid huge pages altogether.
        mi_process_init();
        mi_option_set_default(ALLOW_THP, 0);
    }
    start
};

/// Starts a thread that asks for huge pages while the process is large for so many busy `threads`.
pub fn take_once_large(threads: usize) -> std::io::Result<()> {
    let keep_looking = move || {
        let mut advised = Vec::new();
        loop {
            std::thread::sleep(LOOK_INTERVAL);
            if resident_bytes().is_some_and(|bytes| bytes >= threads * LARGE_BYTES_A_THREAD) {
                ARE_TAKEN.store(true, Relaxed);
                let all = arenas();
                (all.iter().filter(|it| !advised.contains(*it))).for_each(advise);
                advised = all;
            }
        }
    };
    match std::env::var_os("MIMALLOC_ALLOW_THP") {
        None => drop((std::thread::Builder::new().name("huge-pages".into())).spawn(keep_looking)?),
        Some(_) => ARE_TAKEN.store(true, Relaxed),
    }
    Ok(())
}

/// Whether the process may have huge pages.
pub fn are_taken() -> bool {
    ARE_TAKEN.load(Relaxed)
}

fn resident_bytes() -> Option<usize> {
    let counts = std::fs::read_to_string("/proc/self/statm").ok()?;
    let pages: usize = counts.split_whitespace().nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size())
}

/// The large mappings that no file backs.
fn arenas() -> Vec<Range<usize>> {
    let arena = |line: &str| {
        let [range, "rw-p", _, _, _] = Vec::from_iter(line.split_whitespace().take(5))[..] else {
            return None;
        };
        let (start, end) = range.split_once('-').filter(|_| !line.contains('/'))?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        Some(start?..end?).filter(|range| range.len() >= MIN_ARENA_BYTES)
    };
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    maps.lines().filter_map(arena).collect()
}

fn advise(arena: &Range<usize>) {
    // SAFETY: the call does not change what memory holds, and fails harmlessly if it is no longer mapped.
    unsafe { libc::madvise(arena.start as *mut c_void, arena.len(), libc::MADV_HUGEPAGE) };
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_that_has_been_filled_is_found_and_keeps_its_contents() {
        let filled = std::hint::black_box(vec![7_u8; 32 << 20]);
        assert!(resident_bytes() >= Some(filled.len()));
        assert!(
            arenas()
                .iter()
                .any(|it| it.contains(&filled.as_ptr().addr()))
        );
        arenas().iter().for_each(advise);
        assert!(filled.iter().all(|byte| *byte == 7));
    }
}
