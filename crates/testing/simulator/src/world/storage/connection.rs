//! One node's way to the log, with its delays and failures.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_log::{Entry, Log, LogError, MemoryLog, Partition, Reader, Topic};
use tokio::time::{Instant, sleep, sleep_until};

use super::{LATEST_LANDING, Storage, at_once};
use crate::random::lock;

#[derive(Clone)]
pub struct Connection {
    pub storage: Storage,
    pub node: String,
}

impl Connection {
    fn is_cut_off(&self) -> bool {
        lock(&self.storage.state).cut_off.contains(&self.node)
    }

    fn is_reader_stalled(&self) -> bool {
        self.is_cut_off() || lock(&self.storage.state).stalled_reader.as_ref() == Some(&self.node)
    }

    /// Whether this answer comes from a leader that has been deposed, and lacks the last entries.
    fn is_stale_answer(&self) -> bool {
        let staleness = lock(&self.storage.state).health.staleness;
        staleness > 0.0 && self.storage.random.chance(staleness)
    }

    async fn reach(&self) -> Result<MemoryLog, LogError> {
        sleep(self.storage.latency()).await;
        if self.is_cut_off() {
            sleep(self.storage.random.millis(10..2000)).await;
            return Err(LogError::Unavailable("it cannot be reached".into()));
        }
        Ok(lock(&self.storage.state).log.clone())
    }
}

#[async_trait]
impl Log for Connection {
    fn partitions(&self, topic: Topic) -> u32 {
        self.storage.partitions.of(topic)
    }

    /// So some gateways read as on the embedded log, and others as on Kafka.
    fn is_end_certain(&self) -> bool {
        self.node.ends_with('1')
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        let Self { storage, .. } = self;
        let (random, health) = (&storage.random, lock(&storage.state).health);
        if self.is_cut_off() {
            self.reach().await?;
        }
        if health.full {
            sleep(storage.latency()).await;
            return Err(LogError::Full("the disk has no room".into()));
        }
        if random.chance(health.failure) {
            for _ in 0..random.within(0..3) {
                let most = random.pick(&[20, 300, LATEST_LANDING.as_millis() as u64]);
                storage.land_after(random.millis(0..most), partition, bytes.clone());
            }
            sleep(random.millis(1..400)).await;
            return Err(LogError::Unavailable("the append timed out".into()));
        }
        if partition == Partition::CONTROL && random.chance(health.mutation) {
            storage.land_mutant(&bytes);
        }
        let landing = storage.land_after(storage.latency(), partition, bytes);
        let offset = landing.await.expect("a landing is never cancelled")?;
        sleep(storage.latency()).await;
        Ok(offset.filter(|_| !random.chance(health.missing_offset)))
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        Ok(Box::new(LaggingReader {
            entries: self.reach().await?.read(partition, from).await?,
            connection: self.clone(),
            partition,
            next_offset: from,
            generation: lock(&self.storage.state).generation,
            coming: None,
        }))
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        let held = self.reach().await?.bounds(partition).await?;
        let is_short = partition != Partition::CONTROL && self.is_stale_answer();
        // What it has may all have been trimmed by its successor.
        let end = if is_short { held.end / 2 } else { held.end };
        Ok(held.start.min(end)..end)
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        self.reach().await?.trim(partition, before).await
    }
}

struct LaggingReader {
    entries: Box<dyn Reader>,
    connection: Connection,
    partition: Partition,
    next_offset: u64,
    /// The generation of the log that `entries` reads.
    generation: u32,
    /// The next entry and when it arrives.
    coming: Option<(Entry, Instant)>,
}

impl LaggingReader {
    /// As in a real log, a reader fails if entries that it has read are lost, and otherwise goes on.
    /// It does not notice that a shortened log has been restored, if that reaches its offset.
    async fn fetch(&mut self) -> Result<Entry, LogError> {
        let (partition, offset) = (self.partition, self.next_offset);
        if self.connection.is_stale_answer() {
            let reason = "a deposed leader's log ends before it".into();
            return Err(LogError::Missing {
                partition,
                offset,
                reason,
            });
        }
        loop {
            let storage = &self.connection.storage;
            let generation = lock(&storage.state).generation;
            if generation != self.generation {
                let lost = lock(&storage.state).lost.clone();
                if lost.is_some_and(|(shortened, kept, _)| shortened == partition && offset > kept)
                {
                    let reason = "the log has been shortened".into();
                    return Err(LogError::Missing {
                        partition,
                        offset,
                        reason,
                    });
                }
                self.entries = at_once(lock(&storage.state).log.read(partition, offset))?;
                self.generation = generation;
            }
            tokio::select! {
                biased;
                () = storage.replaced.notified() => {}
                entry = self.entries.next() => {
                    self.next_offset += 1;
                    return entry;
                }
            }
        }
    }
}

#[async_trait]
impl Reader for LaggingReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let Self { partition, .. } = *self;
        let storage = &self.connection.storage.clone();
        let (entry, arrival) = match &self.coming {
            Some(coming) => coming.clone(),
            None => {
                let entry = self.fetch().await?;
                let landed = lock(&storage.state).landed[&partition][entry.offset as usize].at;
                (self.coming.insert((entry, landed + storage.latency()))).clone()
            }
        };
        if arrival > Instant::now() {
            sleep_until(arrival).await;
        }
        while self.connection.is_reader_stalled() {
            sleep(Duration::from_millis(100)).await;
        }
        self.coming = None;
        if (lock(&storage.state).unreadable).contains(&(partition, entry.offset)) {
            return Err(LogError::Corrupt("no copy of an entry is good".into()));
        }
        Ok(entry)
    }
}
