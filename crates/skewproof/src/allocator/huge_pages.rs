//! Gives huge pages only to memory that is nearly all in use.
//!
//! A join's tables are far larger than the processor can map with small pages. But mimalloc gives each
//! thread up to 4 MiB for each size of block, and touching one block of a huge page makes all of it
//! resident. So memory starts in small pages, and each range that has filled is *collapsed* into a huge one.
//!
//! That needs Linux 6.1. Setting `MIMALLOC_ALLOW_THP` leaves the choice to mimalloc instead.

#![allow(unsafe_code)]

use std::ffi::c_void;
use std::ops::Range;
use std::time::Duration;

use super::mi_option_set_default;

/// `mi_option_allow_thp`, which the library's bindings do not name.
const ALLOW_THP: std::ffi::c_int = 43;
const HUGE_BYTES: usize = 2 << 20;
/// mimalloc's arenas are at least this large, and no stack is.
const MIN_ARENA_BYTES: usize = 128 << 20;
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
/// A pass waits for this many page faults, and for one more for each huge page that it would look at.
const FAULTS_BETWEEN_PASSES: usize = 1024;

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

/// Starts a thread that collapses the process's memory as it fills.
pub fn collapse_as_memory_fills() -> std::io::Result<()> {
    let keep_collapsing = || {
        let mut due = FAULTS_BETWEEN_PASSES;
        loop {
            std::thread::sleep(LOOK_INTERVAL);
            if page_faults() >= due {
                let full: usize = arenas().into_iter().map(collapse_full_ranges).sum();
                due = page_faults() + FAULTS_BETWEEN_PASSES + full;
            }
        }
    };
    if std::env::var_os("MIMALLOC_ALLOW_THP").is_none() {
        (std::thread::Builder::new().name("huge-pages".into())).spawn(keep_collapsing)?;
    }
    Ok(())
}

fn page_faults() -> usize {
    // SAFETY: the structure is plain numbers, and the call only fills it in.
    unsafe {
        let mut usage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage.ru_minflt as usize
    }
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

/// Returns how many ranges were full enough.
fn collapse_full_ranges(arena: Range<usize>) -> usize {
    let mut pages = vec![0_u8; HUGE_BYTES / rustix::param::page_size()];
    let collapse_if_full = |number: &usize| {
        let start = (number * HUGE_BYTES) as *mut c_void;
        // SAFETY: `pages` has a byte for each page of the range. Neither call changes what memory holds,
        // and both fail harmlessly if the range is no longer mapped.
        unsafe {
            let is_full = libc::mincore(start, HUGE_BYTES, pages.as_mut_ptr()) == 0
                && 8 * pages.iter().filter(|it| **it & 1 == 1).count() >= 7 * pages.len();
            if is_full {
                libc::madvise(start, HUGE_BYTES, libc::MADV_COLLAPSE);
            }
            is_full
        }
    };
    let ranges = arena.start.div_ceil(HUGE_BYTES)..arena.end / HUGE_BYTES;
    ranges.filter(collapse_if_full).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_memory_that_has_been_filled_is_found_and_keeps_its_contents() {
        let filled = std::hint::black_box(vec![7_u8; 16 * HUGE_BYTES]);
        let all: usize = arenas().iter().map(|it| it.len() / HUGE_BYTES).sum();
        let full: usize = arenas().into_iter().map(collapse_full_ranges).sum();
        assert!((15..all / 2).contains(&full), "{full} of {all}");
        assert!(filled.iter().all(|byte| *byte == 7));
    }
}
