//! The process's allocator, and how soon it gives memory back.

#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub mod huge_pages;
mod spare_blocks;

use std::alloc::{GlobalAlloc, Layout};
use std::ffi::{c_int, c_long};
use std::time::Duration;

use mimalloc::MiMalloc;
use skewproof_node::{Client, note_allocation};

use self::spare_blocks::SpareBlocks;

#[global_allocator]
static ALLOCATOR: Counting = Counting;
static SPARE: SpareBlocks = SpareBlocks::new();

/// mimalloc, with a count of the bytes that each thread takes and gives back.
struct Counting;

#[allow(unsafe_code)]
// SAFETY: each block is mimalloc's, and fits its layout. Counting and keeping blocks neither allocate nor panic.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        note_allocation(layout.size() as i64);
        if SPARE.keeps(layout)
            && let Some(block) = SPARE.take(layout)
        {
            return block;
        }
        match layout.align() <= align_of::<usize>() {
            // Every block is aligned to a word, and this way to one is shorter.
            true => mi_malloc(layout.size()),
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        note_allocation(layout.size() as i64);
        if SPARE.keeps(layout)
            && let Some(block) = SPARE.take(layout)
        {
            unsafe { block.write_bytes(0, layout.size()) };
            return block;
        }
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        note_allocation(-(layout.size() as i64));
        match SPARE.keeps(layout) {
            true => unsafe { SPARE.put(block, layout) },
            false => unsafe { MiMalloc.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let new = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        // mimalloc would move it past the stacks.
        if (SPARE.keeps(layout) || SPARE.keeps(new)) && size > unsafe { mi_usable_size(block) } {
            let moved = unsafe { self.alloc(new) };
            if !moved.is_null() {
                unsafe { moved.copy_from_nonoverlapping(block, layout.size()) };
                unsafe { self.dealloc(block, layout) };
            }
            return moved;
        }
        note_allocation(size as i64 - layout.size() as i64);
        unsafe { MiMalloc.realloc(block, layout, size) }
    }
}

/// `mi_option_purge_delay`, which the library's bindings do not name.
const PURGE_DELAY: c_int = 15;
/// How long freed memory is kept. It covers several checkpoints, since a router frees its cached
/// rows at each one.
const KEPT_MILLISECONDS: c_long = 60_000;
/// A gateway keeps no freed memory while its subscribers' backlogs and updates take more than this,
const SUBSCRIBERS_MARK_BYTES: usize = 8 << 20;
/// or its running statements this.
const STATEMENTS_MARK_BYTES: usize = 256 << 20;
/// How often it looks at them, and so how long it then keeps what is freed.
const LOAD_CHECK: Duration = Duration::from_millis(50);

#[allow(unsafe_code)]
// SAFETY: these are mimalloc's declarations, and it ignores an option that it does not know.
unsafe extern "C" {
    safe fn mi_option_set_default(option: c_int, value: c_long);
    safe fn mi_malloc(size: usize) -> *mut u8;
    safe fn mi_collect(force: bool);
    fn mi_usable_size(block: *const u8) -> usize;
    fn mi_free(block: *mut u8);
    #[cfg(test)]
    safe fn mi_option_get(option: c_int) -> c_long;
}

/// For a role whose memory is mostly buffers that come and go. Otherwise the kernel takes them back
/// after a second, and each page must be faulted in and cleared again.
pub fn keep_freed_memory() {
    mi_option_set_default(PURGE_DELAY, KEPT_MILLISECONDS);
}

/// For a role whose memory is limited, so that a peak is not paid for ever after.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn give_back_after_peaks() -> std::io::Result<()> {
    SPARE.start(huge_pages::are_taken)
}

/// Gives freed memory back whenever a gateway's load is over a mark. Large updates, backlogs and syntax trees
/// come and go in bursts, and keeping what they free for a minute would take much more than their limits allow.
///
/// It has a thread of its own, because a task that parses a long statement can hold up the runtime's timers.
pub fn give_back_under_load(gateway: Client) -> std::io::Result<()> {
    let keep_looking = move || {
        loop {
            std::thread::sleep(LOAD_CHECK);
            let subscribers = gateway.take_subscribers_load();
            let statements = gateway.pools().trees.take_peak();
            if subscribers > SUBSCRIBERS_MARK_BYTES || statements > STATEMENTS_MARK_BYTES {
                mi_collect(true);
            }
        }
    };
    let thread = std::thread::Builder::new().name("give-back".into());
    thread.spawn(keep_looking).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_option_is_the_delay_of_a_second_and_is_lengthened() {
        assert_eq!(mi_option_get(PURGE_DELAY), 1000);
        keep_freed_memory();
        assert_eq!(mi_option_get(PURGE_DELAY), KEPT_MILLISECONDS);
    }
}
