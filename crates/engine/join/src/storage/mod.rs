//! Tables of fixed-width rows. A row keeps its number until it is removed, which happens only in a
//! view whose rows can leave. A later row then takes its number and its memory.
//!
//! Tables are much larger than the processor's caches, so work is done a [`STRIDE`] of rows at a
//! time. One loop prefetches every index bucket, the next prefetches every row, and only the third
//! uses them. The cache misses then overlap, which works best when each loop does little else.

mod block;
mod chains;
mod factor;
mod index;
mod row_set;
mod rows;
mod selection_vector;
mod table;
mod undo;

pub(crate) use block::{Batch, Block, Row, RowMut, Width};
pub(crate) use chains::{Chain, Chains};
pub(crate) use factor::{Factor, VersionMark};
pub(crate) use row_set::{RowSet, ones};
pub(crate) use rows::{PAGE_ROWS, Rows, UNSEALED};
pub(crate) use selection_vector::SelectionVector;
pub(crate) use table::{Table, TableShape};

pub(crate) const NO_ROW: u32 = u32::MAX;

/// Rows handled together: enough to hide memory's delay, few enough to stay in cache.
pub const STRIDE: usize = 256;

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
pub(crate) use unrolled;

/// Prefetches every cache line of a slice.
#[inline(always)]
pub(crate) fn prefetch_all<T>(items: &[T]) {
    for offset in (0..size_of_val(items)).step_by(64) {
        prefetch(items.as_ptr().wrapping_byte_add(offset));
    }
}

/// Prefetches the cache line at an address, which need not be valid.
#[inline(always)]
#[allow(unsafe_code)]
pub fn prefetch<T>(item: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is only a hint and cannot fault. Every x86-64 processor has SSE.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(item.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = item;
}
