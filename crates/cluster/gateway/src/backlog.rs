//! Measures how long this gateway's saved records have been waiting to be applied by the workers.
//!
//! That one number reflects every bottleneck after the log, from a dead router to a slow worker.
//! The gateway therefore uses it to decide when to slow or refuse input (`overload.rs`).

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use skewproof_control::ControlState;
use skewproof_control::timing::{INGEST_CREDIT_HORIZON, RATIONED_AFTER, with_grace};
use skewproof_log::{Log, LogError, Partition, Reader, Topic};
use skewproof_net::lock;
use tokio::time::{Instant, sleep};

use crate::credit::{Credit, Mark, Meter};
use crate::ends::Ends;

/// An entry's offset is doubted once it has waited this long, which is well before input is refused.
const DOUBTED_AFTER: Duration = Duration::from_millis(750);

/// An entry that has not been applied yet.
struct Saved {
    at: Instant,
    offset: u64,
    /// What had been let in when its append began.
    mark: Mark,
}

/// A wrapper around the log that records the time and offset of each append.
pub struct Backlog {
    log: Arc<dyn Log>,
    /// For each partition, the appends that have not been applied yet. This stays bounded, because
    /// input is slowed or refused once the oldest is too old.
    saved: Mutex<BTreeMap<u32, VecDeque<Saved>>>,
    pub meter: Meter,
    credit: Mutex<Credit>,
    /// Held by the channel that is next to get credit.
    pub turn: tokio::sync::Mutex<()>,
    ends: Option<Ends>,
    is_full: AtomicBool,
    created: Instant,
    /// No entry can be older than [`RATIONED_AFTER`] before this many milliseconds after `created`.
    young_until_ms: AtomicU64,
    /// Channels need credit until this many milliseconds after `created`.
    rationed_until_ms: AtomicU64,
}

impl Backlog {
    pub fn new(log: Arc<dyn Log>) -> Self {
        Self {
            ends: Ends::of(&log),
            log,
            saved: Mutex::default(),
            meter: Meter::default(),
            credit: Mutex::default(),
            turn: tokio::sync::Mutex::default(),
            is_full: AtomicBool::new(false),
            created: Instant::now(),
            young_until_ms: AtomicU64::new(0),
            rationed_until_ms: AtomicU64::new(0),
        }
    }

    /// Whether the last append failed for want of room.
    pub fn is_full(&self) -> bool {
        self.is_full.load(Relaxed)
    }

    /// The [age](Self::age), if it is over a `limit` of at least [`RATIONED_AFTER`]. Most calls take no lock.
    pub fn age_over(&self, state: &ControlState, limit: Duration) -> Option<Duration> {
        let now = self.created.elapsed();
        if now < Duration::from_millis(self.young_until_ms.load(Relaxed)) {
            return None;
        }
        let age = self.age(state);
        let until = now + with_grace(RATIONED_AFTER).saturating_sub(age);
        (self.young_until_ms).store(until.as_millis() as u64, Relaxed);
        (age > with_grace(limit)).then_some(age)
    }

    /// Whether channels need [credit](crate::credit). That starts when an entry has waited for long, and
    /// lasts while they use it all. Otherwise all that they had been kept from sending would come at once.
    pub fn is_rationed(&self, state: &ControlState) -> bool {
        if self.age_over(state, RATIONED_AFTER).is_some() {
            self.keep_rationing();
        }
        self.created.elapsed() < Duration::from_millis(self.rationed_until_ms.load(Relaxed))
    }

    fn keep_rationing(&self) {
        let until = self.created.elapsed() + INGEST_CREDIT_HORIZON;
        (self.rationed_until_ms).store(until.as_millis() as u64, Relaxed);
    }

    /// Rations channels after one has been held for a view that lagged.
    pub fn ration_afresh(&self) {
        lock(&self.credit).restart(Instant::now());
        self.keep_rationing();
    }

    /// Whether channels need credit, and have none left.
    pub fn lacks_credit(&self, state: &ControlState) -> bool {
        if !self.is_rationed(state) {
            return false;
        }
        // With nothing waiting no credit can come back, so the rationing must then run out.
        let is_waiting = !self.age(state).is_zero();
        let has_room = lock(&self.credit).has_room(self.meter.mark(), Instant::now());
        if is_waiting && !has_room {
            self.keep_rationing();
        }
        !has_room
    }

    /// How long ago something was last applied.
    pub fn standstill(&self) -> Duration {
        lock(&self.credit).standstill(Instant::now())
    }

    /// The age of the oldest entry that the views which set the pace have not applied.
    pub fn age(&self, state: &ControlState) -> Duration {
        if state.halted.is_some() {
            // These entries may be in a short log that is about to be replaced, and then are never applied.
            lock(&self.saved).clear();
        }
        let (mut partitions, mut last_applied) = (lock(&self.saved), Mark::default());
        for (partition, saved) in partitions.iter_mut() {
            let applied = state.offset_at(state.applied(), *partition);
            while let Some(entry) = saved.pop_front_if(|it| it.offset < applied) {
                last_applied = last_applied.max(entry.mark);
            }
        }
        let (firsts, now) = (
            partitions.values().flat_map(VecDeque::front),
            Instant::now(),
        );
        lock(&self.credit).advance(last_applied, now);
        (firsts.map(|it| now - it.at).max()).unwrap_or_default()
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
                saved.retain(|it| it.at >= asked || it.offset < end);
            }
        };
        loop {
            sleep(DOUBTED_AFTER).await;
            join_all(self.doubted().into_iter().map(&forget)).await;
        }
    }

    /// The partitions in which an entry has waited for long.
    fn doubted(&self) -> Vec<u32> {
        let is_old = |it: &Saved| it.at.elapsed() > DOUBTED_AFTER;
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
        let mark = self.meter.mark();
        let outcome = self.log.append(partition, bytes).await;
        (self.is_full).store(matches!(outcome, Err(LogError::Full(_))), Relaxed);
        let offset = outcome?;
        let at = Instant::now();
        let saved = offset.map(|offset| Saved { at, offset, mark });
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
