//! A column of values in which each long text is written once, however many rows share it.
//!
//! A cell holds such a text once, so a page of its rows could otherwise take thousands of times their
//! memory. Checkpoints store this form, so it may not change:
//!
//! ```text
//! REPEATS, then a postcard u32 a row: 0 before a postcard Value, or 1 more than an earlier row with that value
//! ```

use std::collections::BTreeMap;

use skewproof_query::{Type, Value};

use crate::word::{Boxes, Word, fits};

pub(crate) const REPEATS: u8 = 10;
/// A page of shorter texts takes at most a megabyte.
const LONG_TEXT_BYTES: usize = 256;

/// Finds the long texts that share their memory with an earlier one.
#[derive(Default)]
pub(crate) struct Repeats(BTreeMap<*const u8, u32>);

impl Repeats {
    /// The place at which `value` first came, unless that is this `place`.
    #[inline]
    pub fn earlier(&mut self, value: &Value, place: u32) -> Option<u32> {
        match value {
            Value::Text(text) if text.len() >= LONG_TEXT_BYTES => {
                Some(*self.0.entry(text.as_ptr()).or_insert(place)).filter(|first| *first != place)
            }
            _ => None,
        }
    }
}

/// Writes a column in this form, and says so, if it repeats a long text.
pub(crate) fn put_column(out: &mut Vec<u8>, words: &[Word], boxes: &Boxes, ty: Type) -> bool {
    let mut repeats = Repeats::default();
    let mut earlier = |row: u32, word: Word| repeats.earlier(boxes.get(word)?, row);
    if !(0..)
        .zip(words)
        .any(|(row, word)| earlier(row, *word).is_some())
    {
        return false;
    }
    out.push(REPEATS);
    for (row, &word) in (0..).zip(words) {
        let written = match earlier(row, word) {
            Some(first) => postcard::to_io(&(first + 1), &mut *out),
            None => postcard::to_io(&(0_u32, boxes.value(word, ty)), &mut *out),
        };
        written.expect("a Vec takes every write");
    }
    true
}

/// Reads what follows [`REPEATS`]. `None` if it is malformed.
pub(crate) fn take_column(
    bytes: &mut &[u8],
    rows: usize,
    boxes: &mut Boxes,
    ty: Type,
) -> Option<Vec<Word>> {
    let mut words = Vec::new();
    for _ in 0..rows {
        let (earlier, value): (u32, Value);
        (earlier, *bytes) = postcard::take_from_bytes(bytes).ok()?;
        words.push(match earlier.checked_sub(1) {
            Some(row) => *words.get(row as usize)?,
            None => {
                (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
                boxes.push(fits(&value, ty).then_some(value)?)
            }
        });
    }
    Some(words)
}
