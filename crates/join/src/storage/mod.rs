//! Append-only tables of fixed-width rows. A row keeps its number for as long as its table lives.
//!
//! Tables outgrow the processor's caches, so work is done a [`STRIDE`] of rows at a time: first ask
//! for every index slot, then for every row, and only then use them. The misses overlap.
//! They overlap best in a loop that does little else.

mod block;
mod chains;
mod factor;
mod index;
mod picks;
mod rows;
mod table;
mod undo;

pub(crate) use block::{Batch, Block, Row, RowMut, Width};
pub(crate) use chains::{Chain, Chains};
pub(crate) use factor::{Factor, Mark};
pub(crate) use picks::Picks;
pub(crate) use rows::{Rows, UNSEALED};
pub(crate) use table::{Table, TableShape};

pub(crate) const NO_ROW: u32 = u32::MAX;

/// Rows handled together: enough to hide memory's delay, few enough to stay in cache.
pub(crate) const STRIDE: usize = 256;

/// In a pass over known rows, how far ahead to prefetch.
pub(crate) const LOOKAHEAD: usize = 16;

/// Compiles a call once for each of some widths, so that its loops over that many words unroll.
macro_rules! unrolled {
    ($width:expr, $($usual:literal)|*, |$known:ident| $call:expr) => {
        match $width {
            $($known @ $usual => $call,)*
            $known => $call,
        }
    };
}
use unrolled;

/// Asks for every line of some memory.
#[inline(always)]
pub(crate) fn prefetch_all<T>(items: &[T]) {
    for offset in (0..size_of_val(items)).step_by(64) {
        prefetch(items.as_ptr().wrapping_byte_add(offset));
    }
}

/// Asks for memory that is about to be used.
#[inline(always)]
#[allow(unsafe_code)]
pub(crate) fn prefetch<T>(item: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint and cannot fault. Every x86-64 processor has SSE.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(item.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = item;
}
