//! Gives the input of a restored cluster the offsets that it had in the original.
//!
//! Checkpoints and the control state name input by its offsets, but a new Kafka partition can only
//! begin at 0. So a restore notes in the state where each partition begins, and nodes see the log
//! through this. For any other cluster it changes nothing.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_log::{Damage, Entry, Log, LogError, Partition, Reader, Topic};

/// `log`, with the offsets of each input partition raised by its number in `starts`. Those must not
/// change once the input is in use.
pub fn renumbered(
    log: Arc<dyn Log>,
    starts: impl Fn() -> Arc<[u64]> + Send + Sync + 'static,
) -> Arc<dyn Log> {
    let starts = Box::new(starts);
    Arc::new(Renumbered { log, starts })
}

struct Renumbered {
    log: Arc<dyn Log>,
    starts: Box<dyn Fn() -> Arc<[u64]> + Send + Sync>,
}

impl Renumbered {
    fn start(&self, partition: Partition) -> u64 {
        match partition.topic {
            Topic::Control => 0,
            Topic::Input => *(self.starts)().get(partition.index as usize).unwrap_or(&0),
        }
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods, reason = "each must be passed on")]
impl Log for Renumbered {
    fn partitions(&self, topic: Topic) -> u32 {
        self.log.partitions(topic)
    }

    fn max_entry_bytes(&self) -> usize {
        self.log.max_entry_bytes()
    }

    fn most_readers(&self) -> Option<usize> {
        self.log.most_readers()
    }

    fn may_garble_offsets(&self) -> bool {
        self.log.may_garble_offsets()
    }

    fn is_end_certain(&self) -> bool {
        self.log.is_end_certain()
    }

    fn lost_leader(&self) -> Option<i32> {
        self.log.lost_leader()
    }

    fn prepare(&self, topic: Topic) {
        self.log.prepare(topic);
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        let offset = self.log.append(partition, bytes).await?;
        Ok(offset.map(|offset| offset.saturating_add(self.start(partition))))
    }

    async fn append_all(
        &self,
        partition: Partition,
        first: u64,
        entries: Vec<Bytes>,
    ) -> Result<(), LogError> {
        let own = first.saturating_sub(self.start(partition));
        self.log.append_all(partition, own, entries).await
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        let start = self.start(partition);
        let own = from.checked_sub(start).ok_or_else(|| LogError::Missing {
            partition,
            offset: from,
            reason: "it was trimmed before the backup was taken".into(),
        })?;
        match self.log.read(partition, own).await {
            Ok(reader) if start == 0 => Ok(reader),
            Ok(reader) => Ok(Box::new(RenumberedReader { reader, start })),
            Err(error) => Err(raised(error, start)),
        }
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        let (held, start) = (self.log.bounds(partition).await?, self.start(partition));
        Ok(held.start.saturating_add(start)..held.end.saturating_add(start))
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        let before = before.saturating_sub(self.start(partition));
        self.log.trim(partition, before).await
    }

    async fn place(&self) -> Result<u64, LogError> {
        self.log.place().await
    }

    /// An operator mends the log's own files, so these keep the log's own offsets.
    async fn damage(&self) -> Vec<Damage> {
        self.log.damage().await
    }
}

struct RenumberedReader {
    reader: Box<dyn Reader>,
    start: u64,
}

#[async_trait]
impl Reader for RenumberedReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        let mut entry = (self.reader.next().await).map_err(|it| raised(it, self.start))?;
        entry.offset += self.start;
        Ok(entry)
    }
}

fn raised(mut error: LogError, start: u64) -> LogError {
    if let LogError::Missing { offset, .. } = &mut error {
        *offset += start;
    }
    error
}
