//! How messages, control entries and checkpoints become bytes: a format number, then postcard.

use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};

/// Raised whenever the meaning of the bytes changes.
const FORMAT: u8 = 7;

/// Bytes that this build cannot read.
#[derive(Debug, thiserror::Error)]
pub enum Unreadable {
    #[error("it has format {0:?}, and this build reads format {FORMAT}")]
    Format(Option<u8>),
    #[error("it is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

pub fn encode(value: &impl Serialize) -> Bytes {
    let value = (FORMAT, value);
    // Measuring first costs less than growing, which copies a frame twice over.
    postcard::experimental::serialized_size(&value)
        .and_then(|size| postcard::to_io(&value, Vec::with_capacity(size)))
        .expect("our types have lengths known in advance, and a Vec takes every write")
        .into()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Unreadable> {
    match bytes.split_first() {
        Some((&FORMAT, body)) => Ok(postcard::from_bytes(body)?),
        _ => Err(Unreadable::Format(bytes.first().copied())),
    }
}
