//! Reading entries that the control log says exist, and noticing when they do not.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_log::{Entry, Log, LogError, Partition, Reader};

use crate::checkpoint::LaneState;

const BOUNDS_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A log that has just changed leader may report an old end for a moment.
const SHORT_SIGHTINGS_BELIEVED: u32 = 3;

/// Waits before trying an unavailable log again.
pub async fn pause_for_log() {
    tokio::time::sleep(Duration::from_millis(100)).await;
}

/// The reader's next entry. A reader waits at the end of a partition, so this fails instead if the
/// partition keeps ending before `known_end`.
pub async fn next_entry(
    log: &dyn Log,
    partition: Partition,
    reader: &mut dyn Reader,
    known_end: impl Fn() -> u64,
) -> Result<Entry, LogError> {
    let shortened = async {
        let mut sightings = 0;
        loop {
            tokio::time::sleep(BOUNDS_CHECK_INTERVAL).await;
            let expected = known_end();
            let Ok(held) = log.bounds(partition).await else {
                continue;
            };
            sightings = if held.end < expected {
                sightings + 1
            } else {
                0
            };
            if sightings == SHORT_SIGHTINGS_BELIEVED {
                let reason = format!("the log has been shortened: it once reached {expected}");
                return LogError::Missing {
                    partition,
                    offset: held.end,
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

/// Reads an input partition in order, through any outage of the log.
pub struct InputReader {
    log: Arc<dyn Log>,
    partition: Partition,
    next_offset: u64,
    /// The checksum that the next entry must have, if it is the last of the starting prefix.
    overlap: Option<u32>,
    reader: Option<Box<dyn Reader>>,
}

impl InputReader {
    /// Reads the entries after `start`. A partition that lost its tail may have grown past `start`
    /// again, which no later checksum would show, so the entry before is read too and compared.
    pub fn new(log: Arc<dyn Log>, partition: u32, start: &LaneState) -> Self {
        let last = start.position.offset.checked_sub(1);
        Self {
            overlap: last.map(|_| start.last_entry),
            ..Self::at(log, partition, last.unwrap_or(0))
        }
    }

    /// Reads from `offset`, for a caller that depends on nothing before it.
    pub fn at(log: Arc<dyn Log>, partition: u32, offset: u64) -> Self {
        Self {
            log,
            partition: Partition::input(partition),
            next_offset: offset,
            overlap: None,
            reader: None,
        }
    }

    /// Fails only if the log has lost the entry.
    pub async fn next(&mut self, known_end: impl Fn() -> u64) -> Result<Bytes, LogError> {
        loop {
            match self.try_next(&known_end).await {
                Err(LogError::Unavailable(_)) => pause_for_log().await,
                Err(error) => return Err(error),
                Ok(entry) => match self.overlap.take() {
                    None => return Ok(entry),
                    Some(checksum) if checksum == crc32fast::hash(&entry) => {}
                    Some(_) => {
                        return Err(LogError::Missing {
                            partition: self.partition,
                            offset: self.next_offset - 1,
                            reason: "the log has been shortened, and holds another entry there"
                                .into(),
                        });
                    }
                },
            }
        }
    }

    async fn try_next(&mut self, known_end: impl Fn() -> u64) -> Result<Bytes, LogError> {
        let mut reader = match self.reader.take() {
            Some(reader) => reader,
            None => self.log.read(self.partition, self.next_offset).await?,
        };
        let entry = next_entry(&*self.log, self.partition, &mut *reader, known_end).await?;
        self.next_offset += 1;
        self.reader = Some(reader);
        Ok(entry.bytes)
    }
}
