//! The copiers of one share of one topic.
//!
//! A share starts with one copier, since each costs several connections and threads. While it has a large
//! backlog, its partitions are divided among more. Copiers may overlap, so that needs no handover.

use std::sync::Arc;
use std::time::{Duration, Instant};

use skewproof_net::{CopyProgress, Copying};
use skewproof_query::Stream;

use crate::copier::Running;

/// One copier takes a second or more for so many messages.
const LARGE_BACKLOG: u64 = 500_000;
const SMALL_BACKLOG: u64 = 5_000;
const MOST_LANES: usize = 16;
/// A share goes back to one copier once its backlog has been small for this long.
const CALM: Duration = Duration::from_secs(600);

pub struct Lanes {
    /// The definition that they copy by.
    pub stream: Arc<Stream>,
    running: Vec<Running>,
    /// The state of the copiers that these have replaced.
    inherited: Option<Copying>,
    last_busy: Instant,
}

impl Lanes {
    pub fn new(stream: Arc<Stream>, running: Vec<Running>, inherited: Option<Copying>) -> Self {
        Self {
            stream,
            running,
            inherited,
            last_busy: Instant::now(),
        }
    }

    /// Their progress together, or the error of any.
    pub fn state(&self) -> Option<Copying> {
        let states = Vec::from_iter(self.running.iter().filter_map(Running::state));
        if states.len() < self.running.len() && states.iter().all(Result::is_ok) {
            return self.inherited.clone();
        }
        states.into_iter().reduce(|one, other| {
            let (one, other) = (one?, other?);
            Ok(CopyProgress {
                partitions: one.partitions + other.partitions,
                all_partitions: one.all_partitions.max(other.all_partitions),
                lag: one.lag + other.lag,
                is_behind: one.is_behind || other.is_behind,
            })
        })
    }

    /// How many copiers there should be, if that is not how many there are.
    pub fn other_count(&mut self) -> Option<usize> {
        let progress = self.state()?.ok()?;
        if progress.lag > SMALL_BACKLOG {
            self.last_busy = Instant::now();
        }
        // A table's partitions are merged, or its changes are compared with its rows.
        let count = if progress.lag > LARGE_BACKLOG && self.stream.table.is_none() {
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            (cores / 2)
                .min(progress.partitions as usize)
                .clamp(1, MOST_LANES)
                .max(self.running.len())
        } else {
            (self.last_busy.elapsed() > CALM).then_some(1)?
        };
        (count != self.running.len()).then_some(count)
    }
}
