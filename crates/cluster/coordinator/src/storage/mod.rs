//! Checkpoints, the store that holds them, and the control log's own upkeep. Start with
//! `checkpoints.rs`.

pub(crate) mod checkpoints;
pub(crate) mod inventory;
pub(crate) mod janitor;
pub(crate) mod latecomers;
pub(crate) mod lifting;
pub(crate) mod marker;
pub(crate) mod predecessors;
pub(crate) mod read_back;
pub(crate) mod reservations;
pub(crate) mod snapshots;
pub(crate) mod survivors;
pub(crate) mod writers;
