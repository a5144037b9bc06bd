//! Times the slices of a task, and estimates the memory that the task holds.
//!
//! What is on a paused task's stack cannot be measured. So a task that has run for long is charged
//! the memory that the process gains in its further slices.

use std::time::Duration;

use skewproof_control::timing;
use skewproof_net::{Host, Work};
use tokio::time::Instant;

/// What a task has taken so far.
#[derive(Default)]
pub struct TaskCost {
    pub time: Duration,
    /// The memory that the process has gained in the task's slices, and what it had before the first
    /// of them that was measured.
    bytes: i64,
    first_memory: Option<i64>,
}

/// A slice that is running.
pub struct TaskSlice {
    started: Instant,
    memory_before: Option<i64>,
}

impl TaskSlice {
    /// Counts a step of the task, and says whether there is time for another.
    pub fn may_go_on(&self, host: &dyn Host) -> bool {
        host.note_work(Work::Step);
        host.now() < self.started + timing::VIEW_SLICE
    }
}

impl TaskCost {
    pub fn begin_slice(&self, host: &dyn Host) -> TaskSlice {
        TaskSlice {
            started: host.now(),
            memory_before: (self.time > timing::LONG_TASK).then(|| host.own_memory()),
        }
    }

    /// Charges a slice that has left the task unfinished. What the task has freed may be returned to
    /// the system between slices, so it is never charged more than the process has gained.
    pub fn end_slice(&mut self, slice: TaskSlice, host: &dyn Host) {
        self.time += host.now() - slice.started;
        if let Some(before) = slice.memory_before {
            let (first, after) = (*self.first_memory.get_or_insert(before), host.own_memory());
            self.bytes = (self.bytes + after - before).min(after - first);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.max(0) as usize
    }
}
