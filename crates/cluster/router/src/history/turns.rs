//! Makes the readers of replays take turns at the log.
//!
//! Each reader of a Kafka partition needs a consumer, and holds megabytes that it has fetched ahead.
//! Views that replay from different places each need a reader, which could exhaust the router's
//! memory. So only a few replays of a partition have a reader open at any time.
//!
//! No replay can keep the others waiting for long. One that is long, or whose cells take nothing,
//! closes its reader and goes to the back of the queue. One that waits for the log itself keeps its
//! reader, but gives up its turn.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use skewproof_follower::{ChecksummedEntry, InputReader};
use skewproof_log::{Log, LogError};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout};

/// How long a replay may keep its turn while others wait.
const TURN: Duration = Duration::from_secs(1);
/// How long it may wait for one entry in its turn.
const READ_PATIENCE: Duration = Duration::from_secs(10);
/// Even a reader that needs no consumer holds what it has fetched ahead.
const CHEAP_READERS: usize = 8;

/// One partition's queue, or `None` if a replay need not wait.
pub type Queue = Option<Arc<Semaphore>>;

/// A router's queues. Each partition has one for critical views and tables, and one for the rest.
#[derive(Default)]
pub struct Queues(BTreeMap<(u32, bool), Arc<Semaphore>>);

impl Queues {
    pub fn of(&mut self, log: &dyn Log, partition: u32, is_critical: bool) -> Queue {
        let readers = log.most_readers().unwrap_or(CHEAP_READERS);
        let queue = self.0.entry((partition, is_critical));
        Some(
            queue
                .or_insert_with(|| Semaphore::new(readers).into())
                .clone(),
        )
    }
}

/// A replay's reader.
pub struct TurnTaker {
    reader: InputReader,
    queue: Queue,
    /// Its turn, and when that began.
    turn: Option<(OwnedSemaphorePermit, Instant)>,
}

impl TurnTaker {
    pub fn new(reader: InputReader, queue: Queue) -> Self {
        Self {
            reader,
            queue,
            turn: None,
        }
    }

    /// Waits until it may read. Call this often, at points where the replay holds no entries.
    pub async fn take_turn(&mut self) {
        let Some(queue) = self.queue.clone() else {
            return;
        };
        let may_go_on = |since: &Instant| since.elapsed() < TURN || queue.available_permits() > 0;
        if !(self.turn.as_ref()).is_some_and(|(_, since)| may_go_on(since)) {
            self.step_aside();
            // The queue is never closed.
            let permit = queue.acquire_owned().await.ok();
            self.turn = permit.map(|permit| (permit, Instant::now()));
        }
    }

    /// See [`InputReader::next`].
    pub async fn next(
        &mut self,
        known_end: impl Fn() -> u64,
    ) -> Result<ChecksummedEntry, LogError> {
        let mut reading = pin!(self.reader.next(known_end));
        if self.turn.is_some() {
            match timeout(READ_PATIENCE, &mut reading).await {
                Ok(entry) => return entry,
                Err(_) => self.turn = None,
            }
        }
        reading.await
    }

    /// Runs `work`, and lets others read meanwhile if that takes long.
    pub async fn during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        if self.turn.is_some() {
            match timeout(TURN, &mut work).await {
                Ok(output) => return output,
                Err(_) => self.step_aside(),
            }
        }
        work.await
    }

    fn step_aside(&mut self) {
        self.reader.close();
        self.turn = None;
    }
}
