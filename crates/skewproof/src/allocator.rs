//! The process's allocator, and how soon it gives memory back.

use std::ffi::{c_int, c_long};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// `mi_option_purge_delay`, which the library's bindings do not name.
const PURGE_DELAY: c_int = 15;
/// How long freed memory is kept. It covers several checkpoints, since a router frees its cached
/// rows at each one.
const KEPT_MILLISECONDS: c_long = 60_000;

#[allow(unsafe_code)]
// SAFETY: these are mimalloc's declarations, and it ignores an option that it does not know.
unsafe extern "C" {
    safe fn mi_option_set_default(option: c_int, value: c_long);
    #[cfg(test)]
    safe fn mi_option_get(option: c_int) -> c_long;
}

/// For a role whose memory is mostly buffers that come and go. Otherwise the kernel takes them back
/// after a second, and each page must be faulted in and cleared again.
pub fn keep_freed_memory() {
    mi_option_set_default(PURGE_DELAY, KEPT_MILLISECONDS);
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
