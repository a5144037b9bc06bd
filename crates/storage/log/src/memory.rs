//! A log in memory, for the simulator and for tests.
//!
//! It uses no thread, clock or randomness, and wakes readers in the order that they waited.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
};

use async_trait::async_trait;
use bytes::Bytes;
use tokio::sync::Notify;

use crate::{Entry, Log, LogError, Partition, Partitions, Reader, Topic, check_size, lock};

/// A log that lasts as long as any clone of it.
#[derive(Clone)]
pub struct MemoryLog {
    counts: Partitions,
    partitions: Arc<BTreeMap<Partition, Arc<Shared>>>,
}

#[derive(Default)]
struct Shared {
    held: Mutex<Held>,
    appended: Notify,
}

#[derive(Default)]
struct Held {
    start: u64,
    entries: VecDeque<Bytes>,
}

impl Held {
    fn bounds(&self) -> Range<u64> {
        self.start..self.start + self.entries.len() as u64
    }
}

impl Shared {
    fn held(&self) -> MutexGuard<'_, Held> {
        lock(&self.held)
    }

    /// The entry at an offset, or `None` if it is the next to be appended.
    fn get(&self, partition: Partition, offset: u64) -> Result<Option<Bytes>, LogError> {
        let held = self.held();
        let bounds = held.bounds();
        if offset < bounds.start || offset > bounds.end {
            return Err(LogError::outside(partition, offset, &bounds));
        }
        Ok(held.entries.get((offset - held.start) as usize).cloned())
    }
}

impl MemoryLog {
    /// An empty log.
    pub fn new(counts: Partitions) -> Self {
        let partitions = Arc::new(counts.all().map(|p| (p, Arc::default())).collect());
        Self { counts, partitions }
    }

    fn shared(&self, partition: Partition) -> Result<&Arc<Shared>, LogError> {
        let found = self.partitions.get(&partition);
        found.ok_or_else(|| partition.unknown())
    }
}

#[async_trait]
impl Log for MemoryLog {
    fn partitions(&self, topic: Topic) -> u32 {
        self.counts.of(topic)
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        check_size(&bytes, self.max_entry_bytes())?;
        let shared = self.shared(partition)?;
        let mut held = shared.held();
        let offset = held.bounds().end;
        held.entries.push_back(bytes);
        drop(held);
        shared.appended.notify_waiters();
        Ok(Some(offset))
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        let shared = self.shared(partition)?.clone();
        shared.get(partition, from)?;
        Ok(Box::new(MemoryReader {
            partition,
            shared,
            offset: from,
        }))
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        Ok(self.shared(partition)?.held().bounds())
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        let mut held = self.shared(partition)?.held();
        while held.start < before && held.entries.pop_front().is_some() {
            held.start += 1;
        }
        Ok(())
    }
}

struct MemoryReader {
    partition: Partition,
    shared: Arc<Shared>,
    offset: u64,
}

#[async_trait]
impl Reader for MemoryReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        loop {
            let appended = self.shared.appended.notified();
            let offset = self.offset;
            if let Some(bytes) = self.shared.get(self.partition, offset)? {
                self.offset += 1;
                return Ok(Entry { offset, bytes });
            }
            appended.await;
        }
    }
}
