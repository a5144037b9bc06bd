//! Whole groups' rows on their way to a subscription that wants them all.
//!
//! There may be millions, so they travel as bytes, which the gateway keeps as they are. A record is the
//! length of its key and that of its row, as `u32`s, and then those two in postcard's encoding. The row
//! is its copies and its values, or nothing if the group no longer has one. A cell always encodes a
//! group's key in the same way, since it takes it from the one word that stands for it there.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skewproof_query::{Row, Value};

const HEAD_BYTES: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PackedRows {
    len: usize,
    #[serde(serialize_with = "write_bytes", deserialize_with = "read_bytes")]
    bytes: Vec<u8>,
}

fn write_bytes<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

fn read_bytes<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<u8>, D::Error> {
    Bytes::deserialize(from).map(Vec::from)
}

impl PackedRows {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn push(&mut self, key: &[Value], row: Option<(i64, &[Value])>) {
        let start = self.bytes.len();
        self.bytes.extend([0; HEAD_BYTES]);
        let lengths = [self.append(key), row.map_or(0, |row| self.append(row))];
        self.bytes[start..][..HEAD_BYTES]
            .copy_from_slice(lengths.map(u32::to_le_bytes).as_flattened());
        self.len += 1;
    }

    fn append(&mut self, item: impl Serialize) -> u32 {
        let start = self.bytes.len();
        postcard::to_io(&item, &mut self.bytes).expect("its lengths are all known");
        (self.bytes.len() - start) as u32
    }

    /// Each record's key and row together, with the length of the key.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], usize)> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let mut length =
                || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?) as usize);
            let (key, row) = (length()?, length()?);
            Some((rest.split_off(..key + row)?, key))
        })
    }
}

/// The values and the copies of a record's row.
pub(crate) fn unpack(row: &[u8]) -> Option<(Row, i64)> {
    let (copies, values) = postcard::from_bytes(row).ok()?;
    Some((values, copies))
}
