//! Reads one input partition from a known state, and gives its records without their repeats.

use anyhow::{Result, ensure};
use skewproof_control::{Blob, Position};
use skewproof_follower::{InputReader, PartitionState};
use skewproof_input::Fresh;
use skewproof_transfer::Pace;

use crate::errands::Means;

const BATCH_RECORDS: usize = 32 << 10;
const BATCH_BYTES: usize = 8 << 20;

pub struct Tape {
    state: PartitionState,
    reader: InputReader,
}

/// Why the checkpoint store did not give something. It may do so later.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unread(pub String);

impl Tape {
    /// One that goes on from a saved state.
    pub async fn after(means: &Means, partition: u32, saved: Blob) -> Result<Self> {
        let state = (means.blobs.read(saved).await).map_err(|why| Unread(why.to_string()))?;
        Ok(Self::at(means, partition, state))
    }

    pub fn at(means: &Means, partition: u32, state: PartitionState) -> Self {
        let reader = InputReader::new(means.log.clone(), partition, &state);
        Self { state, reader }
    }

    /// One for streams that have no record up to `position`.
    pub fn from_birth(means: &Means, partition: u32, position: Position) -> Self {
        Self {
            state: PartitionState {
                position,
                ..PartitionState::default()
            },
            reader: InputReader::at(means.log.clone(), partition, position.offset),
        }
    }

    pub fn state(&self) -> &PartitionState {
        &self.state
    }

    /// That of the next entry.
    pub fn offset(&self) -> u64 {
        self.state.position.offset
    }

    /// Fails if it has got as far as `cut` by other entries.
    pub fn check(&self, cut: Position) -> Result<()> {
        let is_same = self.offset() != cut.offset || self.state.position == cut;
        ensure!(is_same, "the log has been rewritten");
        Ok(())
    }

    /// The next few entries before the offset `end`, or `None` once it is there.
    pub async fn next_batch(&mut self, end: u64, pace: &Pace) -> Result<Option<Vec<Fresh>>> {
        let (mut entries, mut records, mut bytes) = (Vec::new(), 0, 0);
        while self.offset() < end && records < BATCH_RECORDS && bytes < BATCH_BYTES {
            let fresh = self.state.admit(self.reader.next(|| end).await?)?;
            records += 1 + fresh.records();
            bytes += fresh.decoded_bytes();
            entries.push(fresh);
            pace.step().await;
        }
        Ok(Some(entries).filter(|it| !it.is_empty()))
    }
}
