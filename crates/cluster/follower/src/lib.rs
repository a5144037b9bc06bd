//! Reads the log on behalf of a coordinator, router or gateway.
//!
//! A [`Follower`] applies the control log, and shares the resulting state with the rest of its node
//! through a [`Control`] handle. An [`InputReader`] reads one input partition in order. Both carry
//! on through outages of the log, wait for a good copy of a damaged entry, and check that the log
//! still holds what they have seen before.
//!
//! The crate depends on `control` for the state, on `log` and `input` for storage, and on `net` for
//! the node's heartbeat and disk. Start with `handle.rs`, and then read `follower.rs`.

mod archive;
mod dated_ahead;
mod follower;
mod handle;
mod high_water;
mod homes;
mod input;
mod latest;
mod new_views;
mod other_log;
mod partition_state;
mod renumbered;
mod start;
mod strays;

pub use archive::{Archive, ArchivedEntries, Segment};
pub use follower::Follower;
pub use handle::Control;
pub use homes::{home_of, placed_as, retain_residents};
pub use input::{ChecksummedEntry, InputReader, next_entry, shortened_input};
pub use partition_state::PartitionState;
pub use renumbered::renumbered;
pub use start::{NoStart, Start};
