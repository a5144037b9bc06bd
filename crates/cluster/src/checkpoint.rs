//! The form of a checkpoint in the log.
//!
//! A checkpoint holds every stored input of a view exactly once, however many cells had a copy, so
//! it can be loaded into any plan. It also holds each input partition's duplicate filter.
//!
//! Everything is a *blob*: one entry of a checkpoint partition, compressed, and found by an address
//! that includes its checksum. A cell's *manifest* is a blob that lists its pages. A page that has not
//! changed is not written again; the new manifest points at the old blob. All of a cell's blobs lie
//! in one partition, among those of other cells.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use skewproof_hypercube::Plan;
use skewproof_input::Seen;
use skewproof_log::{Log, LogError, Partition, Reader};

use crate::control::{CellId, Position, ViewId};
use crate::greatest::Greatest;
use crate::reading::{Summed, next_entry, pause_for_log, verify};
use crate::{Version, wire};

/// Reading past this many unwanted bytes costs about as much as opening a new reader.
const MOST_BYTES_SKIPPED: u64 = 1 << 20;
/// No compressor makes data this many times smaller; a blob that says so is damaged.
const MOST_EXPANSION: usize = 256;

/// Lanes have a partition to themselves, so that an old one can be kept without the cells' pages.
pub const LANE_PARTITION: u32 = 0;

/// The partition for a cell's blobs, in a log with this many.
pub fn cell_partition(cell: usize, partitions: u32) -> u32 {
    let others = partitions.saturating_sub(1);
    (cell as u32)
        .checked_rem(others)
        .map_or(LANE_PARTITION, |other| other + 1)
}

/// The index of one checkpoint, kept in the control log.
#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    pub version: Version,
    /// The cut's positions.
    pub positions: Vec<Position>,
    /// A [`LaneState`] for each input partition.
    pub lanes: Vec<Blob>,
    /// For each view, the plan that it had and the manifest of each cell.
    pub views: BTreeMap<ViewId, (Arc<Plan>, Vec<Blob>)>,
    /// The oldest offset that it refers to in each checkpoint partition.
    pub oldest: BTreeMap<u32, u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Blob {
    pub partition: u32,
    pub offset: u64,
    pub checksum: u32,
}

/// One node's word that its part of a checkpoint is in the log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Saved {
    pub version: Version,
    pub part: Part,
    pub blob: Blob,
    /// The oldest offset that the blob refers to in its partition.
    pub oldest: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Lane(u32),
    Cell(CellId),
}

/// How far an input partition has been read, and which records that prefix holds.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct LaneState {
    pub position: Position,
    /// The CRC-32 of the prefix's last entry, by which a reader that starts here knows the prefix.
    pub last_entry: u32,
    pub seen: Seen,
    pub greatest: Greatest,
}

impl LaneState {
    /// Moves the position past `entry`. The filter is left to the caller.
    pub fn pass(&mut self, entry: &Summed) {
        self.position = self
            .position
            .after_summed(entry.checksum, entry.bytes.len());
        self.last_entry = entry.checksum;
    }
}

/// A page's alias and its number in the cell.
pub type PageName = (usize, u32);

/// The content of a blob of pages: encoded inputs by page.
pub type Pages = Vec<(PageName, Bytes)>;

pub type Manifest = BTreeMap<PageName, Blob>;

/// A blob's bytes and their checksum.
pub fn pack(content: &impl Serialize) -> (Bytes, u32) {
    let bytes = lz4_flex::compress_prepend_size(&wire::encode(content));
    let checksum = crc32fast::hash(&bytes);
    (bytes.into(), checksum)
}

/// Appends a blob's bytes. An append whose offset is unknown is of no use, so it counts as failed.
pub async fn append(log: &dyn Log, partition: u32, bytes: Bytes) -> Result<u64, LogError> {
    let offset = log.append(Partition::checkpoints(partition), bytes).await?;
    offset.ok_or_else(|| LogError::Unavailable("the log did not say where the entry is".into()))
}

/// A blob that is missing or is not what was written.
#[derive(Debug, thiserror::Error)]
#[error("entry {} of checkpoint partition {}: {why}", blob.offset, blob.partition)]
pub struct Damaged {
    blob: Blob,
    why: String,
}

/// Reads blobs, most cheaply in the order of their addresses.
pub struct BlobReader<'a> {
    log: &'a dyn Log,
    /// A reader, with its partition and next offset.
    open: Option<(Box<dyn Reader>, u32, u64)>,
}

impl<'a> BlobReader<'a> {
    pub fn new(log: &'a dyn Log) -> Self {
        Self { log, open: None }
    }

    /// Waits for as long as the log is unavailable.
    pub async fn read<T: DeserializeOwned>(&mut self, blob: Blob) -> Result<T, Damaged> {
        let damaged = |why: String| Damaged { blob, why };
        let bytes = loop {
            let error = match self.entry(blob).await {
                Ok(bytes) => break bytes,
                Err(error) => error,
            };
            match verify(self.log, error, blob.offset.saturating_add(1)).await {
                LogError::Unavailable(_) => pause_for_log().await,
                error => return Err(damaged(error.to_string())),
            }
        };
        let (size, _) = lz4_flex::block::uncompressed_size(&bytes).unwrap_or_default();
        if crc32fast::hash(&bytes) != blob.checksum || size > bytes.len() * MOST_EXPANSION {
            return Err(damaged("its checksum is wrong".into()));
        }
        let bytes = lz4_flex::decompress_size_prepended(&bytes);
        let bytes = bytes.map_err(|error| damaged(error.to_string()))?;
        wire::decode(&bytes).map_err(|error| damaged(error.to_string()))
    }

    async fn entry(&mut self, blob: Blob) -> Result<Bytes, LogError> {
        let partition = Partition::checkpoints(blob.partition);
        let mut open = self.open.take().and_then(|(reader, index, next)| {
            (index == blob.partition && next <= blob.offset).then_some(reader)
        });
        loop {
            let mut reader = match open {
                Some(reader) => reader,
                None => self.log.read(partition, blob.offset).await?,
            };
            let entry = next_entry(self.log, partition, &mut *reader, || blob.offset + 1).await?;
            if entry.offset >= blob.offset {
                self.open = Some((reader, blob.partition, entry.offset + 1));
                return Ok(entry.bytes);
            }
            // The entries in between are taken to be as large as this one.
            let between = (blob.offset - entry.offset - 1).saturating_mul(entry.bytes.len() as u64);
            open = (between <= MOST_BYTES_SKIPPED).then_some(reader);
        }
    }
}
