//! Hands a thread the small blocks that it has freed most recently.
//!
//! mimalloc goes through all of a page's free blocks before it reuses one, and each holds the address of the
//! next. A thread that wakes for short tasks therefore waits for memory at nearly every allocation. The
//! blocks kept here are still in its cache, and keeping one does not touch it.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr::null_mut;

/// Larger blocks go straight to mimalloc.
const MAX_BYTES: usize = 2048;
const CLASSES: usize = class_of(MAX_BYTES) + 1;
const DEPTH: usize = 31;

struct Stack {
    len: Cell<usize>,
    blocks: [Cell<*mut u8>; DEPTH],
}

struct Stacks([Stack; CLASSES]);

thread_local! {
    static STACKS: Stacks = const {
        Stacks([const { Stack { len: Cell::new(0), blocks: [const { Cell::new(null_mut()) }; DEPTH] } }; CLASSES])
    };
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for Stack { len, blocks } in &self.0 {
            for block in &blocks[..len.take()] {
                // SAFETY: the block came from mimalloc, and nothing else has it.
                unsafe { super::mi_free(block.get()) };
            }
        }
    }
}

/// Sizes go in steps of 16 bytes up to 128, and then in four steps for each doubling, as mimalloc's do.
#[inline(always)]
const fn step_bits(size: usize) -> u32 {
    ((size - 1) | 64).ilog2() - 2
}

#[inline(always)]
const fn class_of(size: usize) -> usize {
    let bits = step_bits(size);
    4 * (bits as usize - 4) + ((size - 1) >> bits)
}

/// What to ask mimalloc for, so that the block can later stand for any size of its class.
#[inline(always)]
pub fn rounded(size: usize) -> usize {
    match size <= MAX_BYTES {
        true => size.next_multiple_of(1 << step_bits(size)),
        false => size,
    }
}

#[inline(always)]
pub fn take(size: usize) -> Option<*mut u8> {
    let pop = |stacks: &Stacks| {
        let stack = stacks.0.get(class_of(size))?;
        let block = stack.blocks.get(stack.len.get().wrapping_sub(1))?;
        stack.len.update(|len| len - 1);
        Some(block.get())
    };
    STACKS.try_with(pop).ok()?
}

/// Returns whether the block is kept. It must have at least [`rounded`] bytes.
#[inline(always)]
pub fn keep(block: *mut u8, size: usize) -> bool {
    let push = |stacks: &Stacks| {
        let stack = stacks.0.get(class_of(size))?;
        stack.blocks.get(stack.len.get())?.set(block);
        stack.len.update(|len| len + 1);
        Some(())
    };
    matches!(STACKS.try_with(push), Ok(Some(())))
}
