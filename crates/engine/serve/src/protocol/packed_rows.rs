//! Whole groups' rows on their way to a subscription that wants them all.
//!
//! There may be millions, so they travel as bytes, which the gateway keeps as they are. A record is a
//! [`Head`], the values of its key, and then those of its row, all in postcard's encoding. A row that starts
//! with its key does not repeat it. Identical values have the same bytes, and a cell always encodes a
//! group's key in the same way, since it takes it from the one word that stands for it there.

use std::borrow::Borrow;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skewproof_query::{ExactRow, Row, Value};

const HEAD_BYTES: usize = 20;

/// What is known of a record without decoding a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Head {
    /// Zero if the group no longer has a row.
    pub copies: i64,
    pub key_length: u32,
    /// How many values the row has.
    width: u16,
    starts_with_key: bool,
}

/// A record, which shares its bytes with its clones.
#[derive(Clone, Debug)]
pub(crate) struct PackedRow {
    pub head: Head,
    pub bytes: Arc<[u8]>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PackedRows {
    len: usize,
    bytes: Vec<u8>,
}

impl Serialize for PackedRows {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.bytes)
    }
}

/// Refuses all but whole records of whole values, so that none is dropped, and unpacking one cannot fail.
impl<'a> Deserialize<'a> for PackedRows {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let bytes = Bytes::deserialize(from)?.into();
        let rows = Self { len: 0, bytes };
        let is_sound = |(head, bytes): &(Head, &[u8])| {
            let (key, others) = bytes.split_at(head.key_length as usize);
            are_values(key) && are_values(others)
        };
        let (mut len, mut sound_bytes) = (0, 0);
        for (_, bytes) in rows.iter().take_while(is_sound) {
            len += 1;
            sound_bytes += HEAD_BYTES + bytes.len();
        }
        match sound_bytes == rows.bytes() {
            true => Ok(Self { len, ..rows }),
            false => Err(serde::de::Error::custom("a packed row is malformed")),
        }
    }
}

fn are_values(mut bytes: &[u8]) -> bool {
    while !bytes.is_empty() {
        match postcard::take_from_bytes::<Value>(bytes) {
            Ok((_, rest)) => bytes = rest,
            Err(_) => return false,
        }
    }
    true
}

impl PackedRows {
    pub fn len(&self) -> usize {
        self.len
    }

    /// The length of its records.
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn push(&mut self, key: &[Value], row: Option<(i64, &[Value])>) {
        let (copies, values) = row.unwrap_or_default();
        let has_key = (values.get(..key.len())).is_some_and(|it| ExactRow(it) == ExactRow(key));
        let others = &values[if has_key { key.len() } else { 0 }..];
        self.push_record(key, others, copies, values.len());
    }

    /// Adds a row that is just its key.
    pub fn push_key(&mut self, key: impl ExactSizeIterator<Item: Borrow<Value>>, copies: i64) {
        let width = key.len();
        self.push_record(key, &[], copies, width);
    }

    fn push_record(
        &mut self,
        key: impl IntoIterator<Item: Borrow<Value>>,
        others: &[Value],
        copies: i64,
        width: usize,
    ) {
        let start = self.bytes.len() + HEAD_BYTES;
        self.bytes.extend([0; HEAD_BYTES]);
        key.into_iter()
            .for_each(|it| append(&mut self.bytes, it.borrow()));
        let key_length = self.bytes.len() - start;
        others.iter().for_each(|it| append(&mut self.bytes, it));
        let shape = 2 * width + usize::from(others.len() < width);
        let numbers =
            [self.bytes.len() - start, key_length, shape].map(|it| (it as u32).to_le_bytes());
        self.bytes[start - HEAD_BYTES..start - 8].copy_from_slice(numbers.as_flattened());
        self.bytes[start - 8..start].copy_from_slice(&copies.to_le_bytes());
        self.len += 1;
    }

    /// Each record's head, and its other bytes.
    pub fn iter(&self) -> impl Iterator<Item = (Head, &[u8])> {
        let mut rest = &self.bytes[..];
        std::iter::from_fn(move || {
            let mut number = || Some(u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?));
            let (length, key_length, shape) = (number()?, number()?, number()?);
            let head = Head {
                copies: i64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?),
                key_length,
                width: (shape / 2) as u16,
                starts_with_key: shape % 2 == 1,
            };
            Some((head, rest.split_off(..length.max(key_length) as usize)?))
        })
    }
}

#[inline]
fn append(bytes: &mut Vec<u8>, value: &Value) {
    postcard::to_io(value, bytes).expect("its lengths are all known");
}

#[inline]
fn values(mut bytes: &[u8]) -> impl Iterator<Item = Value> {
    std::iter::from_fn(move || {
        bytes.first()?;
        let value;
        (value, bytes) =
            postcard::take_from_bytes(bytes).expect("this module has packed or checked it");
        Some(value)
    })
}

/// The values of a record's key.
pub(crate) fn unpack_key(key: &[u8]) -> Row {
    values(key).collect()
}

impl PackedRow {
    /// A record with no key.
    pub fn new(values: &[Value], copies: i64) -> Self {
        let mut bytes = Vec::with_capacity(size_of_val(values));
        values.iter().for_each(|it| append(&mut bytes, it));
        let head = Head {
            copies,
            key_length: 0,
            width: values.len() as u16,
            starts_with_key: false,
        };
        let bytes = bytes.into();
        Self { head, bytes }
    }

    pub fn key(&self) -> &[u8] {
        &self.bytes[..self.head.key_length as usize]
    }

    /// The bytes of the row's values.
    pub fn row(&self) -> &[u8] {
        match self.head.starts_with_key {
            true => &self.bytes,
            false => &self.bytes[self.head.key_length as usize..],
        }
    }

    /// The change that removes it.
    pub fn negated(mut self) -> Self {
        self.head.copies = -self.head.copies;
        self
    }

    /// About the memory that its values would take.
    pub fn unpacked_bytes(&self) -> usize {
        usize::from(self.head.width) * (size_of::<Value>() - 2) + self.row().len()
    }

    /// Makes `change` its values and its copies.
    pub fn unpack_into(&self, change: &mut (Row, i64)) {
        change.0.clear();
        change.0.reserve_exact(self.head.width.into());
        change.1 = self.head.copies;
        change.0.extend(values(self.row()));
    }

    pub fn unpacked(&self) -> (Row, i64) {
        let mut change = Default::default();
        self.unpack_into(&mut change);
        change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_that_is_cut_short_is_refused() {
        let received = |rows: &PackedRows| {
            let sent = postcard::to_io(rows, Vec::new()).unwrap();
            postcard::from_bytes::<PackedRows>(&sent).map(|it| it.len())
        };
        let mut rows = PackedRows::default();
        rows.push_key([Value::Int(1)].iter(), 1);
        let first = rows.bytes();
        rows.push_key([Value::from("second")].iter(), 1);
        assert_eq!(received(&rows), Ok(2));
        for end in (first + 1..rows.bytes()).rev() {
            rows.bytes.truncate(end);
            assert!(received(&rows).is_err(), "{end}");
        }
    }
}
