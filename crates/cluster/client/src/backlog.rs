//! Measures how long this gateway's saved records have been waiting to be applied by the workers.
//!
//! That one number reflects every bottleneck after the log, from a dead router to a slow worker.
//! The gateway therefore uses it to decide when to refuse input.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_control::ControlState;
use skewproof_log::{Log, LogError, Partition, Reader, Topic};
use skewproof_net::lock;
use tokio::time::Instant;

/// A wrapper around the log that records the time and offset of each append.
pub struct Backlog {
    log: Arc<dyn Log>,
    /// For each partition, the appends that have not been applied yet. This stays bounded, because
    /// input is refused once the oldest is too old.
    saved: Mutex<BTreeMap<u32, VecDeque<(Instant, u64)>>>,
}

impl Backlog {
    pub fn new(log: Arc<dyn Log>) -> Self {
        Self {
            log,
            saved: Mutex::default(),
        }
    }

    /// The age of the oldest entry that the views which set the pace have not applied.
    pub fn age(&self, state: &ControlState) -> Duration {
        if state.halted.is_some() {
            // These entries may be in a short log that is about to be replaced, and then are never applied.
            lock(&self.saved).clear();
        }
        let (mut age, now) = (Duration::ZERO, Instant::now());
        for (partition, saved) in lock(&self.saved).iter_mut() {
            let applied = state.offset_at(state.applied(), *partition);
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
