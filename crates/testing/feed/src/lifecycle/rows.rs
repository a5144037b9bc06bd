//! When tasks are rows of a table, the events that would name no machine mostly delete them.
//!
//! Each task is deleted once, just after the last event that can draw it, so that the table holds
//! the live tasks and no others. The events left over announce tasks that are about to be placed.

use super::{BATCH_BIRTHS, HOT_BIRTHS, Lifecycle, Share, UNPLACED_EVENTS};
use crate::corvane::{Placement, Status};

const ENDS: u64 = BATCH_BIRTHS + HOT_BIRTHS;
const WAITS: u64 = UNPLACED_EVENTS - ENDS;
/// Counts by time and counts by index differ by rounding. They never differ by this many tasks.
const MARGIN: u64 = 16;

impl Lifecycle {
    /// The event with this number among those that place no task.
    pub(super) fn end_or_wait(&self, number: u64, micros: u64) -> (Placement, Status) {
        let wait = match Share::new(ENDS, UNPLACED_EVENTS).split(number) {
            Ok(end) => return (self.ended_task(end, micros), Status::Ended),
            Err(wait) => wait,
        };
        if let Some(task) = self.task_of_last_hot_job(wait, micros) {
            return (task, Status::Ended);
        }
        let lead = self.live_batch_tasks / 20 + MARGIN;
        let unborn = self.first_live_task() + wait * BATCH_BIRTHS / WAITS + lead;
        (self.batch_task(unborn, false), Status::Waiting)
    }

    fn ended_task(&self, end: u64, micros: u64) -> Placement {
        match Share::new(BATCH_BIRTHS, ENDS).split(end) {
            Ok(batch) => {
                let age = self.live_batch_tasks + MARGIN;
                self.batch_task(self.first_live_task() + batch - age, false)
            }
            Err(hot) => self.hot_task(self.hot_job(micros), hot.saturating_sub(MARGIN)),
        }
    }

    /// A turn's first waits end the tasks that the job of the turn before has left running.
    fn task_of_last_hot_job(&self, wait: u64, micros: u64) -> Option<Placement> {
        let start = micros - micros % self.turn;
        let job = self.hot_job(start.checked_sub(1).filter(|_| self.is_skewed)?);
        let earlier = wait.checked_sub(self.count_at(WAITS, start))?;
        let oldest = self.count_at(HOT_BIRTHS, start).saturating_sub(2 * MARGIN);
        (earlier < self.machines.slots + 3 * MARGIN).then(|| self.hot_task(job, oldest + earlier))
    }
}
