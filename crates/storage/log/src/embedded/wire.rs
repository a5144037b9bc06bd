//! The messages between the embedded log and its clients.
//!
//! A message is a little-endian `u16` length and that many bytes: postcard, and then its CRC-32.
//! Entries have checksums too, so neither side acts on anything that the network has damaged. It
//! gives up the connection instead.
//!
//! A connection carries one request at a time, so a small request never waits behind a large one.
//! After [`Request::Follow`] it carries only replies.

use std::{io, ops::Range, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::store::Label;
use crate::{LogError, Partition};

/// The server tells an idle reader this often that it is still there.
pub const HEARTBEAT: Duration = Duration::from_secs(1);

/// Opens every connection. The server answers with [`Reply::Label`].
pub const GREETING: &[u8; 16] = b"skewproof log 2\n";

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Followed by the entry.
    Append {
        partition: Partition,
        length: u32,
        /// The entry's CRC-32.
        checksum: u32,
    },
    Bounds(Partition),
    Trim {
        partition: Partition,
        before: u64,
    },
    Follow {
        partition: Partition,
        from: u64,
    },
    Place,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Label(Label),
    Appended(u64),
    Bounds(Range<u64>),
    Trimmed,
    /// The link of the record before the first that will be sent.
    Following {
        link: u32,
    },
    /// Followed by this many records, as they are on disk. Zero is a heartbeat.
    Records(u64),
    Failed(LogError),
    Place(u64),
}

pub fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; 2]).map_err(io::Error::other)?;
    frame.extend(crc32fast::hash(&frame[2..]).to_le_bytes());
    let length = u16::try_from(frame.len() - 2).map_err(io::Error::other)?;
    frame[..2].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    let intact = (body.split_last_chunk())
        .filter(|(message, checksum)| crc32fast::hash(message).to_le_bytes() == **checksum);
    let (message, _) = intact.ok_or_else(|| io::Error::other("a message fails its checksum"))?;
    postcard::from_bytes(message).map_err(io::Error::other)
}

impl Reply {
    /// The error for a reply that is not the one hoped for.
    pub fn into_error(self) -> LogError {
        match self {
            Reply::Failed(error) => error,
            other => LogError::Unavailable(format!("unexpected reply {other:?}")),
        }
    }
}
