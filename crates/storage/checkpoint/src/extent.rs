//! The address of a part of a blob. No I/O happens here.
//!
//! A *pack* is a blob whose bytes are many *extents*, end to end, with no header. Each extent's address has
//! its own checksum, so an extent can be read and trusted without the rest of its pack.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::Blob;
use crate::format::Shards;

/// The address of some saved bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "Flat", into = "Flat")]
pub struct Extent {
    /// The pack that holds them.
    pub blob: Blob,
    /// Where they are in it. Stored format 25 had no packs, so its extents are whole values, and have none.
    pub part: Option<Part>,
}

/// Where an extent is in its pack.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    pub(crate) at: u64,
    pub(crate) bytes: u64,
    pub(crate) crc: u32,
}

/// A stored [`Extent`]. It has the fields of a [`Blob`], so the address of one can be read as an extent.
#[derive(Serialize, Deserialize)]
struct Flat {
    version: u64,
    id: u64,
    length: u64,
    data_shards: Shards,
    checksum: u32,
    #[serde(default)]
    part: Option<Part>,
}

impl Extent {
    /// Its size in the store, without parity.
    pub fn bytes(&self) -> u64 {
        self.part.map_or(self.blob.bytes(), |part| part.bytes)
    }

    /// The CRC-32 of its bytes.
    pub fn checksum(&self) -> u32 {
        self.part.map_or(self.blob.checksum, |part| part.crc)
    }

    /// A value as the content of an extent: encoded with postcard, and compressed as one LZ4 block.
    pub fn encode(value: &impl Serialize) -> Bytes {
        let encoded = postcard::to_stdvec(value).expect("a Vec takes any write");
        lz4_flex::compress_prepend_size(&encoded).into()
    }

    /// The value that [`Self::encode`] made these bytes from.
    pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
        let encoded = lz4_flex::decompress_size_prepended(bytes).map_err(|why| why.to_string())?;
        postcard::from_bytes(&encoded).map_err(|why| why.to_string())
    }
}

impl Part {
    pub(crate) fn range(&self) -> Range<u64> {
        self.at..self.at.saturating_add(self.bytes)
    }

    /// Its bytes, if they are intact in `read`, which holds its pack's from `start` on.
    pub(crate) fn within(&self, start: u64, read: &Bytes) -> Option<Bytes> {
        let first = usize::try_from(self.at.checked_sub(start)?).ok()?;
        let own = read.get(first..)?.get(..self.bytes.try_into().ok()?)?;
        (crc32fast::hash(own) == self.crc).then(|| read.slice_ref(own))
    }
}

impl From<Blob> for Extent {
    fn from(blob: Blob) -> Self {
        Self { blob, part: None }
    }
}

impl From<Flat> for Extent {
    fn from(it: Flat) -> Self {
        let blob = Blob {
            version: it.version,
            id: it.id,
            length: it.length,
            shards: it.data_shards,
            checksum: it.checksum,
        };
        let part = it.part;
        Self { blob, part }
    }
}

impl From<Extent> for Flat {
    fn from(Extent { blob, part }: Extent) -> Self {
        Self {
            version: blob.version,
            id: blob.id,
            length: blob.length,
            data_shards: blob.shards,
            checksum: blob.checksum,
            part,
        }
    }
}
