//! How values become bytes: a format number, and then the value.
//!
//! What is stored and what is sent are numbered and encoded apart. A change to a message therefore
//! leaves the log readable.
//!
//! # The stored format
//!
//! Control entries are MessagePack, with every field and variant under its name. So these changes
//! to a stored type need no migration and no new number:
//!
//! - a new variant, or another order of fields or variants;
//! - a new field with a `#[serde(default)]` that is right for what was stored without it;
//! - a wider integer, up to 64 bits.
//!
//! Renaming, removing or reinterpreting anything needs a step in the `upgrade` crate's migration.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de::DeserializeOwned};
use skewproof_query::stored_text::reading_format;

/// The format of control entries. Raise it, once between two releases, when anything is stored that the
/// earlier one would misread. That one then stops at the first such entry.
pub const STORED: StoredFormat = StoredFormat(28);
/// The oldest format that is read without a migration.
const OLDEST_READ: u8 = 26;

/// A numbered encoding that describes itself, for values that later builds must read.
#[derive(Clone, Copy)]
pub struct StoredFormat(pub u8);

/// A numbered, compact encoding, which only a build with the same types can read.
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
    Malformed(String),
}

impl StoredFormat {
    /// The format's number, followed by `value`.
    pub fn encode(self, value: &impl Serialize) -> Bytes {
        let mut bytes = vec![self.0];
        rmp_serde::encode::write_named(&mut bytes, value).expect("a Vec takes every write");
        bytes.into()
    }

    /// The value that [`Self::encode`] made these bytes from.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Result<T, Unreadable> {
        let known = (bytes.first().copied()).filter(|it| (OLDEST_READ..self.0).contains(it));
        let body = body(known.unwrap_or(self.0), bytes)?;
        let mut decoder = rmp_serde::Deserializer::from_read_ref(body);
        // The compiler bounds an expression's depth, and whatever it accepts must be read back.
        decoder.set_max_depth(u16::MAX.into());
        reading_format(bytes[0], || T::deserialize(&mut decoder)).map_err(malformed)
    }

    /// The number of the format that `bytes` have, if that needs a migration.
    pub fn earlier_format(self, bytes: &[u8]) -> Option<u8> {
        bytes
            .first()
            .copied()
            .filter(|number| *number < OLDEST_READ)
    }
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
        postcard::from_bytes(body(self.0, bytes)?).map_err(malformed)
    }
}

/// Checkpoints of earlier releases end without the last fields. Damage cannot be taken for
/// that, because a blob's checksum is verified before it is decoded.
pub fn none_if_absent<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

fn body(format: u8, bytes: &[u8]) -> Result<&[u8], Unreadable> {
    (bytes.strip_prefix(&[format])).ok_or(Unreadable::Format(bytes.first().copied(), format))
}

fn malformed(error: impl ToString) -> Unreadable {
    Unreadable::Malformed(error.to_string())
}
