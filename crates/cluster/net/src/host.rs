//! Everything that a node needs from its machine, apart from the log and timers.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Note;

/// The machine under a node: a real one, or the simulator's.
pub trait Host: Send + Sync + 'static {
    /// Sends a message without waiting. It may be lost, delayed, repeated or overtaken, but it
    /// never arrives altered.
    fn send(&self, to: &str, message: Bytes);

    /// Like [`Self::send`], but the message may wait briefly to share a packet with a later one.
    fn send_batched(&self, to: &str, message: Bytes) {
        self.send(to, message);
    }

    /// The time of day in microseconds since the Unix epoch. It may jump, so versions follow
    /// it only as far as other nodes agree.
    fn wall_micros(&self) -> i64;

    /// The monotonic clock, as the role's thread sees it. It includes the time of all noted work.
    fn now(&self) -> Instant {
        Instant::now()
    }

    /// Notes work that the role's thread has just done. On a real machine it has taken its time
    /// already. The simulator, whose clock stands still during a computation, charges for it here.
    fn note_work(&self, _work: Work) {}

    /// How many threads of its own a role may start for work that can wait. A simulated machine has none.
    fn spare_threads(&self) -> usize {
        0
    }

    /// What this process has used.
    fn usage(&self) -> Usage;

    /// The CPU time of the calling worker, or 0 if no other node shares this process.
    fn thread_seconds(&self) -> f64 {
        0.0
    }

    /// A gauge that rises and falls with the memory that this node's own work takes. Only the difference
    /// between two readings on the role's thread means anything.
    fn own_memory(&self) -> i64 {
        self.usage().memory_bytes as i64
    }

    /// Whether the machine, or the process's container, has almost no memory left.
    fn is_short_of_memory(&self) -> bool {
        false
    }

    /// What this node's disk records about the control log, if anything.
    fn witnessed(&self) -> Option<Note>;

    /// Records `note` on the node's disk. The write happens in the background.
    fn witness(&self, note: Note);
}

/// An amount of CPU work, in units that do not depend on the machine.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// This many bytes of encoded rows were inserted into cells.
    BytesInserted(usize),
    /// A long task did one more of its steps.
    Step,
    /// A read visited this many rows.
    RowsRead(usize),
}

/// Resources used by a process.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// CPU time since it started.
    pub cpu_seconds: f64,
    /// Resident memory that it shares with no other process.
    pub memory_bytes: u64,
}
