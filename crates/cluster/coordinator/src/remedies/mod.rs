//! What becomes of a view that is behind or too large. Start with `lag.rs`.

pub(crate) mod catching_up;
pub(crate) mod held_input;
pub(crate) mod lag;
pub(crate) mod large_writes;
pub(crate) mod lost_rows;
pub(crate) mod narrowing;
pub(crate) mod old_versions;
pub(crate) mod overflows;
pub(crate) mod retries;
pub(crate) mod slowed;
pub(crate) mod stuck_sharing;
pub(crate) mod unsharing;
