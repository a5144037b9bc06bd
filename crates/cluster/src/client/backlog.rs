//! How long this gateway's saved records have been waiting for the workers.
//!
//! That one number covers every bottleneck after the log, from a dead router to a slow worker, so it
//! is what ingest is refused on.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_log::{Log, LogError, Partition, Reader, Topic};
use tokio::time::Instant;

use crate::control::ControlState;
use crate::endpoint::lock;

/// A log that remembers when and where its appends were saved.
pub struct Backlog {
    log: Arc<dyn Log>,
    /// Bounded, because ingest stops while the oldest is old.
    saved: Mutex<BTreeMap<u32, VecDeque<(Instant, u64)>>>,
}

impl Backlog {
    pub fn new(log: Arc<dyn Log>) -> Self {
        Self {
            log,
            saved: Mutex::default(),
        }
    }

    /// The age of the oldest entry that not every worker has applied.
    pub fn age(&self, state: &ControlState) -> Duration {
        let (mut age, now) = (Duration::ZERO, Instant::now());
        for (partition, saved) in lock(&self.saved).iter_mut() {
            let applied = state.applied_offset(*partition);
            while saved
                .pop_front_if(|(_, offset)| *offset < applied)
                .is_some()
            {}
            age = saved.front().map_or(age, |(at, _)| age.max(now - *at));
        }
        age
    }
}

#[async_trait]
impl Log for Backlog {
    fn partitions(&self, topic: Topic) -> u32 {
        self.log.partitions(topic)
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        let offset = self.log.append(partition, bytes).await?;
        let saved = offset.map(|offset| (Instant::now(), offset));
        lock(&self.saved)
            .entry(partition.index)
            .or_default()
            .extend(saved);
        Ok(offset)
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        self.log.read(partition, from).await
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        self.log.bounds(partition).await
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        self.log.trim(partition, before).await
    }
}
