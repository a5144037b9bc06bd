//! The messages between the embedded log and its clients.
//!
//! A message is a little-endian `u16` length and that many bytes of postcard. A connection carries
//! one request at a time, so a small request never waits behind a large one. After
//! [`Request::Follow`] it carries only replies.

use std::{io, ops::Range, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::store::Label;
use crate::{LogError, Partition};

/// The server tells an idle reader this often that it is still there.
pub const HEARTBEAT: Duration = Duration::from_secs(1);

/// Opens every connection. The server answers with [`Reply::Label`].
pub const GREETING: &[u8; 16] = b"skewproof log 1\n";

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    /// Followed by the entry.
    Append {
        partition: Partition,
        length: u32,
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
}

pub fn encode(message: &impl Serialize) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; 2]).map_err(io::Error::other)?;
    let length = u16::try_from(frame.len() - 2).map_err(io::Error::other)?;
    frame[..2].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(io::Error::other)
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
