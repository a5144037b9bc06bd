//! When versions are cut, and what time they carry. Start with `cuts.rs`.

pub(crate) mod backlog_ends;
pub(crate) mod clock;
pub(crate) mod cuts;
pub(crate) mod entering;
pub(crate) mod jumps;
pub(crate) mod striding;
