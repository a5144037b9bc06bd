//! Keeps a worker's resident memory from creeping up to the sum of all its past peaks.
//!
//! mimalloc keeps blocks of 10 to 512 KiB in runs of one size. It gives a run back only once all of that is free, and
//! until then uses each of its free blocks in turn. So each size stays resident up to its highest peak ever.
//!
//! Here a few freed blocks of each size wait on a stack, and the latest is used first. Those that stay unused have
//! their memory given back. See journal/bug-memory-after-a-kill.md.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use mimalloc::MiMalloc;

use super::{mi_free, mi_usable_size};

/// Only larger blocks are kept. These have runs so short that they soon fall free.
const SMALL_BYTES: usize = 10 << 10;
/// Larger blocks have a run each.
const LARGEST_BYTES: usize = 512 << 10;
const ALIGNMENT: usize = 16;
/// The most that a stack holds. This also bounds what is faulted in again after a sweep.
const MOST_BLOCKS: usize = 32;
const MOST_BYTES: usize = 4 << 20;
const SWEEP_INTERVAL: Duration = Duration::from_secs(2);
const FIRST_CLASS: usize = class_of(SMALL_BYTES + 1).0;
const CLASSES: usize = class_of(LARGEST_BYTES).0 + 1 - FIRST_CLASS;

/// The number of a size's class, and the largest size in that. As in mimalloc, there are four for each doubling.
const fn class_of(size: usize) -> (usize, usize) {
    let shift = (size - 1).ilog2() as usize - 2;
    let quarters = (size - 1) >> shift;
    (4 * shift + quarters, (quarters + 1) << shift)
}

/// mimalloc, behind a stack for each class. No thread waits for a stack: it goes past one that is in use.
pub struct SpareBlocks {
    is_on: AtomicBool,
    stacks: [Mutex<Stack>; CLASSES],
}

#[repr(align(64))]
struct Stack {
    len: usize,
    /// How many at the bottom have been there since the last sweep.
    unused: usize,
    /// Each is mimalloc's, has the alignment, and is large enough for all of the class.
    blocks: [Option<NonNull<u8>>; MOST_BLOCKS],
}

// SAFETY: a stack owns its blocks, and any thread may use or free them.
unsafe impl Send for Stack {}

impl SpareBlocks {
    /// It keeps nothing until it is first swept.
    pub const fn new() -> Self {
        const EMPTY: Stack = Stack {
            len: 0,
            unused: 0,
            blocks: [None; MOST_BLOCKS],
        };
        Self {
            is_on: AtomicBool::new(false),
            stacks: [const { Mutex::new(EMPTY) }; CLASSES],
        }
    }

    /// Whether blocks of this layout are kept.
    #[inline(always)]
    pub fn keeps(&self, layout: Layout) -> bool {
        (SMALL_BYTES + 1..=LARGEST_BYTES).contains(&layout.size())
            && layout.align() <= ALIGNMENT
            && self.is_on.load(Relaxed)
    }

    /// A block for a layout that it [keeps](Self::keeps).
    #[inline(never)]
    pub fn take(&self, layout: Layout) -> Option<*mut u8> {
        let stack = &self.stacks[class_of(layout.size()).0 - FIRST_CLASS];
        let stack = &mut *stack.try_lock().ok()?;
        stack.len = stack.len.checked_sub(1)?;
        stack.unused = stack.unused.min(stack.len);
        stack.blocks[stack.len].take().map(NonNull::as_ptr)
    }

    /// Keeps or frees a block.
    ///
    /// # Safety
    ///
    /// mimalloc must have allocated it with `layout`, which this [keeps](Self::keeps). It must not be used again.
    #[inline(never)]
    pub unsafe fn put(&self, block: *mut u8, layout: Layout) {
        let (class, bytes) = class_of(layout.size());
        if block.addr().is_multiple_of(ALIGNMENT)
            && unsafe { mi_usable_size(block) } >= bytes
            && let Ok(mut stack) = self.stacks[class - FIRST_CLASS].try_lock()
            && let top = stack.len
            && top < MOST_BLOCKS.min(MOST_BYTES / bytes)
        {
            (stack.blocks[top], stack.len) = (NonNull::new(block), top + 1);
        } else {
            unsafe { MiMalloc.dealloc(block, layout) }
        }
    }

    /// Frees the blocks that have not been used since the last sweep. With `has_huge_pages`, it leaves their memory
    /// alone, since giving that back would split those, and it keeps no more.
    fn sweep(&self, has_huge_pages: bool) {
        self.is_on.store(!has_huge_pages, Relaxed);
        for stack in &self.stacks {
            let mut unused = [None; MOST_BLOCKS];
            {
                let stack = &mut *stack.lock().unwrap_or_else(PoisonError::into_inner);
                unused[..stack.unused].swap_with_slice(&mut stack.blocks[..stack.unused]);
                stack.blocks.rotate_left(stack.unused);
                stack.len -= stack.unused;
                stack.unused = stack.len;
            }
            for block in unused.into_iter().flatten().map(NonNull::as_ptr) {
                // SAFETY: the block has left the stack, so nothing else has it.
                unsafe {
                    if !has_huge_pages {
                        give_back(block);
                    }
                    mi_free(block);
                }
            }
        }
    }

    /// Starts to keep blocks, and a thread that sweeps them.
    pub fn start(&'static self, has_huge_pages: fn() -> bool) -> std::io::Result<()> {
        let keep_sweeping = move || {
            loop {
                self.sweep(has_huge_pages());
                std::thread::sleep(SWEEP_INTERVAL);
            }
        };
        let thread = std::thread::Builder::new().name("give-back".into());
        thread.spawn(keep_sweeping).map(drop)
    }
}

/// Gives the system the pages that lie wholly inside one of mimalloc's blocks, whose contents must be of no more use.
unsafe fn give_back(block: *mut u8) {
    let page = rustix::param::page_size();
    let start = block.addr().next_multiple_of(page);
    let end = (block.addr() + unsafe { mi_usable_size(block) }) / page * page;
    let length = end.saturating_sub(start);
    unsafe { libc::madvise(block.with_addr(start).cast(), length, libc::MADV_DONTNEED) };
}

#[cfg(test)]
mod tests {
    use super::*;

    const LAYOUT: Layout = Layout::new::<[u64; 40 << 10]>();

    fn started() -> SpareBlocks {
        let spare = SpareBlocks::new();
        spare.sweep(false);
        spare
    }

    #[test]
    fn each_size_is_in_the_smallest_class_that_holds_it() {
        for size in SMALL_BYTES + 1..=LARGEST_BYTES {
            let ((class, bytes), before) = (class_of(size), class_of(size - 1));
            assert!(size <= bytes && (FIRST_CLASS..FIRST_CLASS + CLASSES).contains(&class));
            assert_eq!(class, before.0 + usize::from(before.1 < size));
        }
    }

    #[test]
    fn blocks_that_a_peak_has_left_stop_being_resident_while_their_neighbours_stay_in_use() {
        let spare = started();
        let filled = |_| unsafe {
            let block = MiMalloc.alloc(LAYOUT);
            block.write_bytes(7, LAYOUT.size());
            block
        };
        let [live, first, second, busy] = std::array::from_fn(filled);
        let is_resident = |block: *mut u8| {
            let page = rustix::param::page_size();
            let middle = block.map_addr(|it| (it + LAYOUT.size() / 2) / page * page);
            let mut state = 0;
            assert_eq!(unsafe { libc::mincore(middle.cast(), 1, &mut state) }, 0);
            state & 1 == 1
        };
        for block in [first, second, busy] {
            unsafe { spare.put(block, LAYOUT) };
        }
        for _ in 0..2 {
            assert!([first, second].into_iter().all(is_resident));
            assert_eq!(spare.take(LAYOUT), Some(busy));
            unsafe { spare.put(busy, LAYOUT) };
            spare.sweep(false);
        }
        let resident = [live, first, second, busy].map(is_resident);
        assert_eq!(resident, [true, false, false, true]);
        let kept = unsafe { std::slice::from_raw_parts(live, LAYOUT.size()) };
        assert!(kept.iter().all(|byte| *byte == 7));
        assert_eq!([(); 2].map(|()| spare.take(LAYOUT)), [Some(busy), None]);
    }

    #[test]
    fn a_stack_is_bounded_and_none_is_used_beside_huge_pages() {
        let spare = started();
        for _ in 0..100 {
            unsafe { spare.put(MiMalloc.alloc(LAYOUT), LAYOUT) };
        }
        let kept = std::iter::from_fn(|| spare.take(LAYOUT)).count();
        assert_eq!(kept, MOST_BYTES / LAYOUT.size());
        spare.sweep(true);
        assert!(!spare.keeps(LAYOUT));
    }
}
