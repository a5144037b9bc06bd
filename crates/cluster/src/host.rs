//! Everything that a node needs from its machine, apart from the log and a monotonic clock.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Mark;

/// The machine under a node: a real one, or the simulator's.
pub trait Host: Send + Sync + 'static {
    /// Sends a message without waiting. It may be lost, delayed, repeated or overtaken, but it
    /// never arrives altered.
    fn send(&self, to: &str, message: Bytes);

    /// The time of day in microseconds since the Unix epoch. It may jump; safety never rests on it.
    fn wall_micros(&self) -> i64;

    /// What this process has used.
    fn usage(&self) -> Usage;

    /// The last mark that this node's disk remembers, if it has one.
    fn witnessed(&self) -> Option<Mark>;

    /// Notes on the node's disk, in its own time, how far the control log was seen to reach.
    fn witness(&self, mark: Mark);
}

/// Resources used by a process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// CPU time since it started.
    pub cpu_seconds: f64,
    /// Resident memory that it shares with no other process.
    pub memory_bytes: u64,
}
