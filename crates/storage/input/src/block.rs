//! A run of bytes, compressed when that makes it smaller.

use std::cell::RefCell;

use arrow::buffer::{Buffer, MutableBuffer};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::Malformed;

const ZSTD_LEVEL: i32 = 1;
/// Below this, zstd's own header outweighs what it saves.
const MIN_COMPRESSED_BYTES: usize = 64;
/// What one section of an entry may expand to, whatever it claims.
const MAX_EXPANDED_BYTES: usize = 256 << 20;

thread_local! {
    static COMPRESSOR: RefCell<Option<Compressor<'static>>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).ok());
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Serialize, Deserialize)]
pub enum Block<B> {
    Raw(B),
    Zstd { length: usize, frame: B },
}

/// The memory that reading one section may still take.
pub struct Allowance(usize);

impl Allowance {
    pub fn new() -> Self {
        Self(MAX_EXPANDED_BYTES)
    }

    pub fn spend(&mut self, bytes: usize) -> Result<(), Malformed> {
        let left = self.0.checked_sub(bytes);
        self.0 = left.ok_or_else(|| Malformed::new("it expands beyond the limit"))?;
        Ok(())
    }
}

impl Block<Bytes> {
    pub fn new(bytes: &[u8]) -> Self {
        let length = bytes.len();
        let frame = (length >= MIN_COMPRESSED_BYTES)
            .then(|| COMPRESSOR.with_borrow_mut(|zstd| zstd.as_mut()?.compress(bytes).ok()))
            .flatten();
        match frame {
            Some(frame) if frame.len() < length => Self::Zstd {
                length,
                frame: frame.into(),
            },
            _ => Self::Raw(Bytes::copy_from_slice(bytes)),
        }
    }
}

impl Block<&[u8]> {
    /// The length of the original bytes. A false claim makes [`Self::expand`] fail.
    pub fn expanded_bytes(&self) -> usize {
        match self {
            Self::Raw(bytes) => bytes.len(),
            Self::Zstd { length, .. } => MAX_EXPANDED_BYTES.min(*length),
        }
    }

    /// The original bytes.
    pub fn expand(&self, allowance: &mut Allowance) -> Result<Buffer, Malformed> {
        match self {
            Self::Raw(bytes) => Ok(Buffer::from(*bytes)),
            Self::Zstd { length, frame } => {
                allowance.spend(*length)?;
                let mut bytes = MutableBuffer::from_len_zeroed(*length);
                let written = DECOMPRESSOR
                    .with_borrow_mut(|zstd| zstd.decompress_to_buffer(frame, bytes.as_slice_mut()))
                    .map_err(Malformed::new)?;
                if written != *length {
                    return Err(Malformed::new("a block is shorter than it claims"));
                }
                Ok(bytes.into())
            }
        }
    }
}
