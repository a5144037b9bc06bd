//! Measures how long this gateway's saved records have been waiting to be applied by the workers.
//!
//! That one number reflects every bottleneck after the log, from a dead router to a slow worker.
//! The gateway therefore uses it to decide when to refuse input.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use skewproof_control::ControlState;
use skewproof_control::timing::{MAX_INGEST_LAG, with_grace};
use skewproof_log::{Log, LogError, Partition, Reader, Topic};
use skewproof_net::lock;
use tokio::time::{Instant, sleep};

use crate::ends::Ends;

/// An entry's offset is doubted once it has waited this long, which is well before input is refused.
const DOUBTED_AFTER: Duration = Duration::from_millis(750);

/// A wrapper around the log that records the time and offset of each append.
pub struct Backlog {
    log: Arc<dyn Log>,
    /// For each partition, the appends that have not been applied yet. This stays bounded, because
    /// input is refused once the oldest is too old.
    saved: Mutex<BTreeMap<u32, VecDeque<(Instant, u64)>>>,
    ends: Option<Ends>,
    is_full: AtomicBool,
    created: Instant,
    /// No entry can be too old before this many milliseconds after `created`.
    young_until_ms: AtomicU64,
}

impl Backlog {
    pub fn new(log: Arc<dyn Log>) -> Self {
        Self {
            ends: Ends::of(&log),
            log,
            saved: Mutex::default(),
            is_full: AtomicBool::new(false),
            created: Instant::now(),
            young_until_ms: AtomicU64::new(0),
        }
    }

    /// Whether the last append failed for want of room.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// The [age](Self::age), if it is a reason to refuse input. Most calls take no lock.
    pub fn excessive_age(&self, state: &ControlState) -> Option<Duration> {
        let now = self.created.elapsed();
        if now < Duration::from_millis(self.young_until_ms.load(Relaxed)) {
            return None;
        }
        let (age, limit) = (self.age(state), with_grace(MAX_INGEST_LAG));
        let until = now + limit.saturating_sub(age);
        (self.young_until_ms).store(until.as_millis() as u64, Relaxed);
        (age > limit).then_some(age)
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

    /// An offset that exists and is no earlier than that of the entry that was acknowledged with
    /// `offset`, even if that was garbled. `None` if the partition does not seem to go so far.
    pub async fn confirm(&self, partition: u32, offset: u64) -> Result<Option<u64>, LogError> {
        let Some(ends) = &self.ends else {
            return Ok(Some(offset));
        };
        let end = ends.end(partition).await?;
        Ok((offset < end).then(|| end - 1))
    }

    /// Keeps forgetting the entries whose offsets are beyond the log's end, which might never be applied.
    pub async fn forget_garbled(self: Arc<Self>) {
        let Some(ends) = &self.ends else {
            return std::future::pending().await;
        };
        let forget = async |partition| {
            let asked = Instant::now();
            if let Ok(end) = ends.end(partition).await
                && let Some(saved) = lock(&self.saved).get_mut(&partition)
            {
                saved.retain(|(at, offset)| *at >= asked || *offset < end);
            }
        };
        loop {
            sleep(DOUBTED_AFTER).await;
            join_all(self.doubted().into_iter().map(&forget)).await;
        }
    }

    /// The partitions in which an entry has waited for long.
    fn doubted(&self) -> Vec<u32> {
        let is_old = |(at, _): &(Instant, u64)| at.elapsed() > DOUBTED_AFTER;
        (lock(&self.saved).iter())
            .filter(|(_, saved)| saved.front().is_some_and(is_old))
            .map(|(partition, _)| *partition)
            .collect()
    }
}

#[async_trait]
impl Log for Backlog {
    fn partitions(&self, topic: Topic) -> u32 {
        self.log.partitions(topic)
    }

    fn max_entry_bytes(&self) -> usize {
        self.log.max_entry_bytes()
    }

    fn lost_leader(&self) -> Option<i32> {
        self.log.lost_leader()
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        let outcome = self.log.append(partition, bytes).await;
        (self.is_full).store(matches!(outcome, Err(LogError::Full(_))), Relaxed);
        let offset = outcome?;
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
