//! How values become bytes: a format number, then postcard.
//!
//! What is stored and what is sent are numbered apart. A change to a message then only requires
//! that all nodes run the same build, and leaves the log and the nodes' disks readable.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// The format of control entries. Raise it whenever the encoding
/// or the meaning of an [`Entry`](crate::Entry), or of anything that one holds, changes.
pub const STORED: Format = Format(25);

/// One numbered way to encode a family of values.
#[derive(Clone, Copy)]
pub struct Format(pub u8);

/// Bytes that this build cannot read.
#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    /// They start with another format's number, or are empty.
    #[error("it has format {0:?}, and this build reads format {1}")]
    Format(Option<u8>, u8),
    /// They are not a value of the expected type.
    #[error("it is malformed, or of a kind that only a later build knows: {0}")]
    Malformed(#[from] postcard::Error),
}

impl Format {
    /// The format's number, followed by `value`.
    pub fn encode(self, value: &impl Serialize) -> Bytes {
        let value = (self.0, value);
        // Measuring first costs less than growing, which copies a frame twice over.
        postcard::experimental::serialized_size(&value)
            .and_then(|size| postcard::to_io(&value, Vec::with_capacity(size)))
            .expect("our types have lengths known in advance, and a Vec takes every write")
            .into()
    }

    /// The value that [`Self::encode`] made these bytes from.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unreadable> {
        match bytes.split_first() {
            Some((&number, body)) if number == self.0 => Ok(postcard::from_bytes(body)?),
            _ => Err(Unreadable::Format(bytes.first().copied(), self.0)),
        }
    }
}
