//! Copies one input partition from the log to a backup, and from there to a new log.
//!
//! Both ways, the running checksum of the entries must arrive at the one that the backup's cut names.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use skewproof_checkpoint::{Blob, Listing, Store};
use skewproof_control::{ControlState, Position};
use skewproof_follower::next_entry;
use skewproof_log::{Log, Partition};

use crate::Progress;
use crate::blobs::is_intact;
use crate::contents::damaged;

const CHUNK_BYTES: usize = 4 << 20;

/// Consecutive entries of a partition.
#[derive(Clone, Serialize, Deserialize)]
pub struct Chunk {
    /// The offset of the first.
    start: u64,
    /// The prefix of the partition that ends with the last.
    end: Position,
    /// It holds the entries, as a list.
    blob: Blob,
}

/// One partition's share of a backup or a restore.
pub struct Input<'a> {
    pub index: u32,
    /// The backup's state.
    pub state: &'a ControlState,
    /// It has the offsets that the state uses.
    pub log: &'a dyn Log,
    pub backups: &'a Store,
    pub progress: &'a Progress,
}

impl Input<'_> {
    fn offsets(&self) -> Range<u64> {
        self.state.retention.first_kept(self.index)..self.end().offset
    }

    fn origin(&self) -> Position {
        let origin = self.state.retention.origin.as_ref();
        origin.map_or_else(Position::default, |it| it.positions[self.index as usize])
    }

    fn end(&self) -> Position {
        self.state.newest_position(self.index)
    }

    /// Saves the entries that the `earlier` chunks lack, and returns all the chunks that are needed.
    pub async fn save(&self, earlier: &[Chunk], held: &Listing) -> Result<Vec<Chunk>> {
        let needed = self.offsets();
        let mut usable = Vec::new();
        for chunk in earlier.iter().filter(|it| it.end.offset > needed.start) {
            if chunk.end.offset > needed.end || !is_intact(chunk.blob, (self.backups, held)).await {
                break;
            }
            usable.push(chunk.clone());
        }
        if usable.first().is_some_and(|it| it.start > needed.start) {
            usable.clear();
        }
        // The earlier backup may have been of a copy of this log, which has since gone another way.
        for mut chunks in [usable, Vec::new()] {
            let after_last = chunks.last().map(|it| (it.end.offset, it.end));
            let start = after_last.unwrap_or((needed.start, self.origin()));
            self.progress.entries.expect(needed.end - start.0);
            let save = async |entries: Vec<Bytes>, end: Position| {
                let (count, version) = (entries.len() as u64, self.state.head());
                let blob = self.backups.put(version, rand::random(), entries).await?;
                let start = end.offset - count;
                chunks.push(Chunk { start, end, blob });
                self.progress.entries.add(count);
                Ok(())
            };
            if self.read(start, save).await? == self.end() {
                return Ok(chunks);
            }
        }
        anyhow::bail!("input partition {} has been rewritten", self.index)
    }

    /// Appends the entries that the new log does not have yet, and then checks all that it has.
    pub async fn restore(&self, chunks: &[Chunk]) -> Result<()> {
        let (partition, needed) = (Partition::input(self.index), self.offsets());
        let from = self.log.bounds(partition).await?.end;
        (self.progress.entries).expect(needed.end.saturating_sub(from));
        for chunk in chunks.iter().filter(|it| it.end.offset > from) {
            let entries = self.backups.get::<Vec<Bytes>>(chunk.blob).await;
            let mut entries = entries.with_context(|| damaged(self.state.head()))?;
            entries.drain(..from.saturating_sub(chunk.start) as usize);
            let count = entries.len() as u64;
            self.log
                .append_all(partition, from.max(chunk.start), entries)
                .await?;
            self.progress.entries.add(count);
        }
        let read = self.read((needed.start, self.origin()), async |_, _| Ok(()));
        ensure!(
            read.await? == self.end(),
            "the new log's {partition} holds other entries than the backup. Restore into an empty log"
        );
        Ok(())
    }

    /// Reads from an offset to the backup's cut, a chunk at a time, and returns the position there.
    /// `position` may already include the first entry, since readers need the one before the origin.
    async fn read(
        &self,
        (from, mut position): (u64, Position),
        mut take: impl AsyncFnMut(Vec<Bytes>, Position) -> Result<()>,
    ) -> Result<Position> {
        let (partition, end) = (Partition::input(self.index), self.end().offset);
        let mut reader = self.log.read(partition, from).await?;
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for offset in from..end {
            let entry = next_entry(self.log, partition, &mut *reader, || end).await?;
            if offset == position.offset {
                position = position.after(&entry.bytes);
            }
            bytes += entry.bytes.len();
            entries.push(entry.bytes);
            if bytes >= CHUNK_BYTES || offset + 1 == end {
                take(std::mem::take(&mut entries), position).await?;
                bytes = 0;
            }
        }
        Ok(position)
    }
}
