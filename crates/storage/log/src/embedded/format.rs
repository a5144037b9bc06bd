//! The bytes of a segment file. Numbers are little-endian, and checksums are CRC-32.
//!
//! ```text
//! segment = summary record*
//! summary = magic:8  first offset:8 link:4  end offset:8 link:4 position:8  sealed:1  checksum:4
//! record  = length:4  checksum of the entry:4  link:4  entry
//! ```
//!
//! A record's *link* is the checksum of the link before it, its length and its entry's checksum.
//! So a link both protects its header and stands for the partition's whole history: two logs that
//! agree on the link at an offset agree on every entry before it. Records go to readers just as
//! they are on disk, and readers check them.

use bytes::{Buf, BufMut};

const MAGIC: &[u8; 8] = b"SKEWLOG1";
pub const SUMMARY_BYTES: usize = 45;
pub const HEADER_BYTES: usize = 12;

/// A place between two records of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    /// The offset of the next entry.
    pub offset: u64,
    /// The link of the previous record.
    pub link: u32,
    /// Bytes from the start of the file.
    pub position: u64,
}

impl Cursor {
    pub fn at_start(offset: u64, link: u32) -> Self {
        Self {
            offset,
            link,
            position: SUMMARY_BYTES as u64,
        }
    }

    pub fn past(self, header: Header) -> Self {
        Self {
            offset: self.offset + 1,
            link: header.link,
            position: self.position + HEADER_BYTES as u64 + u64::from(header.length),
        }
    }
}

/// What a segment holds. It is rewritten in place, within one disk sector.
#[derive(Clone, Copy, Debug)]
pub struct Summary {
    pub first: Cursor,
    /// Everything before this was fsynced before the summary was written.
    pub end: Cursor,
    /// Whether a later segment was made.
    pub sealed: bool,
}

impl Summary {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        for cursor in [self.first, self.end] {
            bytes.put_u64_le(cursor.offset);
            bytes.put_u32_le(cursor.link);
        }
        bytes.put_u64_le(self.end.position);
        bytes.put_u8(self.sealed.into());
        bytes.put_u32_le(crc32fast::hash(&bytes));
        bytes
    }

    pub fn decode(bytes: &[u8; SUMMARY_BYTES]) -> Option<Self> {
        let (body, checksum) = bytes.split_last_chunk()?;
        if crc32fast::hash(body) != u32::from_le_bytes(*checksum) {
            return None;
        }
        let mut fields = body.strip_prefix(MAGIC)?;
        Some(Self {
            first: Cursor::at_start(fields.get_u64_le(), fields.get_u32_le()),
            end: Cursor {
                offset: fields.get_u64_le(),
                link: fields.get_u32_le(),
                position: fields.get_u64_le(),
            },
            sealed: fields.get_u8() != 0,
        })
    }
}

/// The start of a record.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub length: u32,
    checksum: u32,
    pub link: u32,
}

impl Header {
    pub fn after(previous_link: u32, entry: &[u8]) -> Self {
        Self::linked(previous_link, entry.len() as u32, crc32fast::hash(entry))
    }

    fn linked(previous_link: u32, length: u32, checksum: u32) -> Self {
        let words = [previous_link, length, checksum].map(u32::to_le_bytes);
        let link = crc32fast::hash(words.as_flattened());
        Self {
            length,
            checksum,
            link,
        }
    }

    pub fn encode(self) -> [[u8; 4]; 3] {
        [self.length, self.checksum, self.link].map(u32::to_le_bytes)
    }

    /// `None` unless these bytes are an intact header that follows `previous_link`.
    pub fn decode(previous_link: u32, bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let mut fields = bytes.as_slice();
        let header = Self::linked(previous_link, fields.get_u32_le(), fields.get_u32_le());
        let intact = header.link == fields.get_u32_le();
        (intact && header.length as usize <= crate::MAX_ENTRY_BYTES).then_some(header)
    }

    pub fn covers(self, entry: &[u8]) -> bool {
        crc32fast::hash(entry) == self.checksum
    }
}
