//! Builds a small request straight from the bytes of Arrow's buffers, without making arrays.

use arrow::datatypes::SchemaRef;

use crate::flat::{Flat, WORD_BITS};

/// A column's values as Arrow lays them out, with one for each row. They need not be aligned.
pub enum RawValues<'a> {
    /// Booleans.
    Bits(&'a [u8]),
    /// Integers or dates.
    Narrow(&'a [[u8; 4]]),
    /// Integers, doubles or timestamps.
    Wide(&'a [[u8; 8]]),
    /// The offsets of texts, which must not fall, and the bytes from the first offset to the last.
    Texts(&'a [[u8; 4]], &'a [u8]),
}

/// The columns of a request so far. The caller must give it all those of the schema, in order and with their types.
pub struct RawColumns {
    pub(crate) flat: Flat,
    pub(crate) schema: SchemaRef,
    /// See [`crate::batch_bytes`].
    pub(crate) bytes: usize,
}

impl RawColumns {
    /// No columns yet, of so many rows.
    pub fn new(schema: SchemaRef, rows: usize) -> Self {
        Self {
            flat: Flat::with_room(rows, schema.fields().len()),
            schema,
            bytes: rows.div_ceil(8),
        }
    }

    /// Adds the next column, and returns whether it has a NULL. `validity` has a bit for each row.
    pub fn add(&mut self, validity: Option<&[u8]>, values: RawValues<'_>) -> bool {
        let Flat { rows, words, text } = &mut self.flat;
        let (rows, count_at) = (*rows, words.len());
        words.push(0);
        if let Some(validity) = validity {
            add_bits(words, validity, rows);
            let present = words[count_at + 1..].iter().map(|word| word.count_ones());
            words[count_at] = rows as i64 - i64::from(present.sum::<u32>());
        }
        let validity = validity.filter(|_| words[count_at] > 0);
        if validity.is_none() {
            words.truncate(count_at + 1);
        }
        let narrow = |bytes: &[u8; 4]| i64::from(i32::from_le_bytes(*bytes));
        self.bytes += rows.div_ceil(8);
        self.bytes += match values {
            RawValues::Bits(bits) => {
                add_bits(words, bits, rows);
                rows.div_ceil(8)
            }
            RawValues::Narrow(values) => {
                add_present(words, validity, values.iter().map(narrow));
                4 * rows
            }
            RawValues::Wide(values) => {
                let values = values.iter().map(|bytes| i64::from_le_bytes(*bytes));
                add_present(words, validity, values);
                8 * rows
            }
            RawValues::Texts(offsets, bytes) => {
                let pairs = offsets.iter().zip(&offsets[1..]);
                words.extend(pairs.map(|(start, end)| narrow(end) - narrow(start)));
                text.extend_from_slice(bytes);
                4 * rows + bytes.len()
            }
        };
        validity.is_some()
    }
}

fn add_bits(words: &mut Vec<i64>, bits: &[u8], rows: usize) {
    let chunks = bits[..rows.div_ceil(8)].chunks(WORD_BITS / 8);
    let word = |(chunk, first): (&[u8], usize)| {
        let mut bytes = [0; 8];
        bytes[..chunk.len()].copy_from_slice(chunk);
        let mask = u64::MAX >> WORD_BITS.saturating_sub(rows - first);
        (u64::from_le_bytes(bytes) & mask).cast_signed()
    };
    words.extend(chunks.zip((0..).step_by(WORD_BITS)).map(word));
}

#[inline(always)]
fn add_present(words: &mut Vec<i64>, validity: Option<&[u8]>, values: impl Iterator<Item = i64>) {
    let Some(validity) = validity else {
        return words.extend(values);
    };
    let is_present = |(row, _): &(usize, i64)| validity[row / 8] >> (row % 8) & 1 == 1;
    words.extend(values.enumerate().filter(is_present).map(|it| it.1));
}
