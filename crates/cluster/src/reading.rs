//! Reading entries that the control log says exist, and noticing when they do not.
//!
//! A loss halts the cluster or discards a checkpoint, so it needs proof. That a partition ends too soon
//! is none: a broker that has been deposed, and does not know it yet, says the same. But only the true
//! leader can acknowledge an append, and that lands after all that was ever acknowledged.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_log::{Entry, Log, LogError, Partition, Reader};

use crate::checkpoint::LaneState;

const BOUNDS_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// Waits before trying an unavailable log again.
pub async fn pause_for_log() {
    tokio::time::sleep(Duration::from_millis(100)).await;
}

/// The reader's next entry. A reader waits at the end of a partition, so this fails instead if the
/// partition seems to end before `known_end`.
pub async fn next_entry(
    log: &dyn Log,
    partition: Partition,
    reader: &mut dyn Reader,
    known_end: impl Fn() -> u64,
) -> Result<Entry, LogError> {
    let shortened = async {
        loop {
            tokio::time::sleep(BOUNDS_CHECK_INTERVAL).await;
            let expected = known_end();
            let Ok(held) = log.bounds(partition).await else {
                continue;
            };
            if held.end < expected {
                let reason = format!("the log has been shortened: it ends at {}", held.end);
                // Not the entry at that end: if the answer is stale, it may since have been trimmed.
                return LogError::Missing {
                    partition,
                    offset: expected - 1,
                    reason,
                };
            }
        }
    };
    tokio::select! {
        biased;
        entry = reader.next() => entry,
        error = shortened => Err(error),
    }
}

/// Returns `error`, unless it tells of a loss that cannot be proved. Then the log was only unavailable.
/// The partition holds input or checkpoints, and should have its first `known_end` entries.
pub async fn verify(log: &dyn Log, error: LogError, known_end: u64) -> LogError {
    let LogError::Missing {
        partition, offset, ..
    } = error
    else {
        return error;
    };
    let is_lost = async {
        if offset < log.bounds(partition).await.ok()?.start {
            return Some(true);
        }
        let no_records = skewproof_input::pack(&[]).ok()?;
        let true_end = log.append(partition, no_records).await.ok()??;
        Some(true_end < known_end.max(offset))
    };
    if is_lost.await == Some(true) {
        return error;
    }
    tracing::warn!("trying again, since nothing is known to be lost: {error}");
    LogError::Unavailable(error.to_string())
}

/// An input entry and its CRC-32.
pub struct Summed {
    pub bytes: Bytes,
    pub checksum: u32,
}

/// Reads an input partition in order, through any outage of the log.
pub struct InputReader {
    log: Arc<dyn Log>,
    partition: Partition,
    next_offset: u64,
    /// The checksum of the entry before that, if the caller depends on it.
    last_entry: Option<u32>,
    reader: Option<Box<dyn Reader>>,
}

impl InputReader {
    /// Reads the entries after `start`.
    pub fn new(log: Arc<dyn Log>, partition: u32, start: &LaneState) -> Self {
        Self {
            last_entry: (start.position.offset > 0).then_some(start.last_entry),
            ..Self::at(log, partition, start.position.offset)
        }
    }

    /// Reads from `offset`, for a caller that depends on nothing before it.
    pub fn at(log: Arc<dyn Log>, partition: u32, offset: u64) -> Self {
        Self {
            log,
            partition: Partition::input(partition),
            next_offset: offset,
            last_entry: None,
            reader: None,
        }
    }

    /// Fails only if the log has lost the entry.
    pub async fn next(&mut self, known_end: impl Fn() -> u64) -> Result<Summed, LogError> {
        loop {
            let error = match self.try_next(&known_end).await {
                Ok(Some(entry)) => return Ok(entry),
                Ok(None) => {
                    return Err(LogError::Missing {
                        partition: self.partition,
                        offset: self.next_offset - 1,
                        reason: "the log has been shortened, and holds another entry there".into(),
                    });
                }
                Err(error) => error,
            };
            match verify(&*self.log, error, known_end().max(self.next_offset)).await {
                LogError::Unavailable(_) => pause_for_log().await,
                error => return Err(error),
            }
        }
    }

    /// A partition that lost its tail may have grown again, which no later checksum would show. So a
    /// new reader starts with the entry before, and this gives `None` if that has changed.
    async fn try_next(&mut self, known_end: impl Fn() -> u64) -> Result<Option<Summed>, LogError> {
        let (log, partition, offset) = (&*self.log, self.partition, self.next_offset);
        let known_end = || known_end().max(offset);
        let mut reader = match (self.reader.take(), self.last_entry) {
            (Some(reader), _) => reader,
            (None, None) => log.read(partition, offset).await?,
            (None, Some(checksum)) => {
                let mut reader = log.read(partition, offset - 1).await?;
                let entry = next_entry(log, partition, &mut *reader, known_end).await?;
                if crc32fast::hash(&entry.bytes) != checksum {
                    return Ok(None);
                }
                reader
            }
        };
        let entry = next_entry(log, partition, &mut *reader, known_end).await?;
        self.next_offset += 1;
        let (checksum, bytes) = (crc32fast::hash(&entry.bytes), entry.bytes);
        self.last_entry = Some(checksum);
        self.reader = Some(reader);
        Ok(Some(Summed { bytes, checksum }))
    }
}

#[cfg(test)]
mod tests {
    use skewproof_log::{MemoryLog, Partitions};

    use super::*;

    #[tokio::test]
    async fn a_deposed_leader_that_has_only_trimmed_entries_proves_no_loss() {
        let partition = Partition::input(0);
        let counts = Partitions {
            input: 1,
            checkpoints: 1,
        };
        let (deposed, leader) = (MemoryLog::new(counts), MemoryLog::new(counts));
        for _ in 0..3 {
            let appended = leader.append(partition, "an entry".into()).await;
            appended.expect("the log is healthy");
        }
        leader.trim(partition, 2).await.expect("the log is healthy");

        let mut reader = deposed.read(partition, 0).await.expect("it starts there");
        let waited = next_entry(&deposed, partition, &mut *reader, || 3).await;
        let verdict = verify(&leader, waited.expect_err("it ends too soon"), 3).await;
        assert!(matches!(verdict, LogError::Unavailable(_)), "{verdict}");
    }
}
