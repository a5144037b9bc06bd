//! Reads entries that are known to exist, and detects when the log has lost them.
//!
//! A loss halts the cluster, so it must be proved first. A broker's answer that a partition ends
//! too early is not proof, because a deposed leader that has not yet noticed gives the same answer.
//! Only the true leader can acknowledge an append, however, and the append lands after everything
//! that was ever acknowledged. So [`verify`] appends an empty entry, and takes its offset as the
//! partition's true end.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use skewproof_control::{ControlState, timing};
use skewproof_log::{Entry, Log, LogError, Partition, Reader, Topic};

use crate::PartitionState;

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
            tokio::time::sleep(timing::BOUNDS_CHECK_INTERVAL).await;
            let expected = known_end();
            let Ok(held) = log.bounds(partition).await else {
                continue;
            };
            if held.end < expected {
                // Report the last expected entry, and not the first missing one. If the broker's
                // answer is stale, the first missing one may since have been trimmed.
                return ends_early(partition, expected - 1, held.end);
            }
        }
    };
    tokio::select! {
        biased;
        entry = reader.next() => entry,
        error = shortened => Err(error),
    }
}

/// Checks a report that an input partition has lost some of its first `known_end` entries. If the
/// loss cannot be proved, returns [`LogError::Unavailable`]. Otherwise, and for other kinds of
/// error, returns `error`.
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

/// The first input partition that provably ends before the newest cut does, with the reason.
pub async fn shortened_input(log: &dyn Log, state: &ControlState) -> Option<(u32, LogError)> {
    let check = async |index| {
        let (partition, known_end) = (Partition::input(index), state.newest_position(index).offset);
        let last = known_end.checked_sub(1)?;
        loop {
            match log.bounds(partition).await {
                Ok(held) if held.end >= known_end => return None,
                Ok(held) => {
                    let error = ends_early(partition, last, held.end);
                    if let error @ LogError::Missing { .. } = verify(log, error, known_end).await {
                        return Some((index, error));
                    }
                }
                Err(_) => {}
            }
            pause_for_log().await;
        }
    };
    let checks = join_all((0..log.partitions(Topic::Input)).map(check));
    checks.await.into_iter().flatten().next()
}

fn ends_early(partition: Partition, offset: u64, end: u64) -> LogError {
    LogError::Missing {
        partition,
        offset,
        reason: format!("the log has been shortened: it ends at {end}"),
    }
}

/// An input entry and its CRC-32.
pub struct ChecksummedEntry {
    /// The entry as the log holds it.
    pub bytes: Bytes,
    /// The CRC-32 of `bytes`.
    pub checksum: u32,
}

/// Reads an input partition in order, through any outage of the log.
pub struct InputReader {
    log: Arc<dyn Log>,
    partition: Partition,
    next_offset: u64,
    /// The checksum of the entry before `next_offset`, if the caller's state depends on that entry.
    last_entry: Option<u32>,
    reader: Option<Box<dyn Reader>>,
}

impl InputReader {
    /// Reads the entries after `start`.
    pub fn new(log: Arc<dyn Log>, partition: u32, start: &PartitionState) -> Self {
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

    /// Frees what it has read ahead. The next entry is then read over a new connection.
    pub fn close(&mut self) {
        self.reader = None;
    }

    /// The next entry. This fails only if the log has lost the entry. If every copy is damaged, it
    /// waits for a good one.
    pub async fn next(
        &mut self,
        known_end: impl Fn() -> u64,
    ) -> Result<ChecksummedEntry, LogError> {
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
                LogError::Corrupt(why) => {
                    tracing::warn!("waiting for a good copy: {why}");
                    tokio::time::sleep(timing::DAMAGE_PAUSE).await;
                }
                error => return Err(error),
            }
        }
    }

    /// Makes one attempt to read the next entry.
    ///
    /// A partition that lost its tail may have grown again with other entries, and the running
    /// checksum would not reveal that. So after reconnecting, this reads the previous entry again,
    /// and returns `None` if it has changed.
    async fn try_next(
        &mut self,
        known_end: impl Fn() -> u64,
    ) -> Result<Option<ChecksummedEntry>, LogError> {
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
        Ok(Some(ChecksummedEntry { bytes, checksum }))
    }
}

#[cfg(test)]
mod tests {
    use skewproof_log::{MemoryLog, Partitions};

    use super::*;

    #[tokio::test]
    async fn a_deposed_leader_that_has_only_trimmed_entries_proves_no_loss() {
        let partition = Partition::input(0);
        let counts = Partitions { input: 1 };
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
