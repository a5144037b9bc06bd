//! The bytes of some [`Inputs`]. Frames and checkpoints both hold them.
//!
//! ```text
//! rows     postcard u32
//! failure  postcard Option<SqlError>
//! columns  one for each word of a row, if there are rows: variables, counts, extremes
//!            1..=8, then that many little-endian bytes a row: a count, or a plain word in zigzag
//!            VALUES, then a postcard Value a row: for a column with a NULL or a boxed value
//! sums     a postcard ExactSum for each sum of each row
//! ```
//!
//! The view and the alias say which columns there are. Decoding checks all that a cell relies on.

use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skewproof_query::{Type, Value};

use crate::payload::keep_least;
use crate::plan::Relation;
use crate::storage::{Rows, STRIDE, prefetch};
use crate::word::{SIGN, Word, are_plain, fits, plain_words};
use crate::{Inputs, Program};

const VALUES: u8 = 9;

/// Bytes that are not inputs of the view and alias that they were decoded for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed join inputs: {0}")]
pub struct Malformed(&'static str);

const CUT_SHORT: Malformed = Malformed("they are cut short");
const WRONG_TYPE: Malformed = Malformed("a value is not of its column's type");

impl Inputs {
    /// Appends the rows with these numbers to `out`, for [`Program::decode`].
    pub fn encode(&self, rows: &[u32], out: &mut Vec<u8>) {
        let stored = || rows.iter().copied().filter(|&row| row < self.rows.len());
        let len = stored().count();
        put(out, &(len as u32));
        put(out, &self.failure.as_ref().filter(|_| len < rows.len()));
        if len == 0 {
            return;
        }
        let columns = match self.rows.width().words {
            2 => self.transpose(stored(), len, 2),
            3 => self.transpose(stored(), len, 3),
            4 => self.transpose(stored(), len, 4),
            5 => self.transpose(stored(), len, 5),
            6 => self.transpose(stored(), len, 6),
            width => self.transpose(stored(), len, width),
        };
        out.reserve(size_of_val(&columns[..]) + 32);
        for (words, ty) in columns.chunks_exact(len).zip(column_types(&self.relation)) {
            match ty {
                None => put_column(out, words, |count| count),
                Some(_) if are_plain(words.iter().copied()) => put_column(out, words, zigzag),
                Some(ty) => {
                    out.push(VALUES);
                    (words.iter()).for_each(|&word| put(out, &self.boxes.value(word, ty)));
                }
            }
        }
        if !self.relation.layout.sums.is_empty() {
            stored()
                .flat_map(|row| self.rows.get(row).sums)
                .for_each(|sum| put(out, sum));
        }
    }

    /// The words of `len` rows, a column after another. Passes over those can use vectors.
    #[inline(always)]
    fn transpose(&self, rows: impl Iterator<Item = u32>, len: usize, width: usize) -> Vec<Word> {
        let mut columns = vec![0; len * width];
        for (at, row) in rows.enumerate() {
            for (column, &word) in self.rows.words(row)[..width].iter().enumerate() {
                columns[column * len + at] = word;
            }
        }
        columns
    }
}

impl Program {
    /// Reads exactly what one call to [`Inputs::encode`] wrote.
    pub fn decode(&self, alias: usize, bytes: &[u8]) -> Result<Inputs, Malformed> {
        self.decode_all(alias, &[bytes])
    }

    /// Reads what several calls wrote, as one batch. A cell inserts that faster than its parts.
    pub fn decode_all(
        &self,
        alias: usize,
        parts: &[impl AsRef<[u8]>],
    ) -> Result<Inputs, Malformed> {
        let relation = self.relations[..self.view.aliases.len()].get(alias);
        let relation = relation.ok_or(Malformed("the view has no such alias"))?;
        let (width, mut total) = (relation.delta_shape().width, 0_u32);
        for mut bytes in parts.iter().map(AsRef::as_ref) {
            bytes
                .iter()
                .step_by(64)
                .take(STRIDE)
                .for_each(|line| prefetch(line));
            let len: u32 = take(&mut bytes)?;
            // Everything takes a byte at least, which bounds the memory that bad bytes can claim.
            if len as usize * (width.words + width.sums) > bytes.len() {
                return Err(CUT_SHORT);
            }
            total = (total.checked_add(len)).ok_or(Malformed("there are too many rows"))?;
        }
        let (mut inputs, mut end) = (Inputs::new(relation, alias, Rows::zeros(width, total)), 0);
        for bytes in parts {
            end = take_part(bytes.as_ref(), relation, &mut inputs, end)?;
        }
        Ok(inputs)
    }
}

/// Fills the rows from `first` on, and returns where they end.
fn take_part(
    mut bytes: &[u8],
    relation: &Relation,
    inputs: &mut Inputs,
    first: u32,
) -> Result<u32, Malformed> {
    let rows = first..first + take::<u32>(&mut bytes)?;
    if let Some(error) = take(&mut bytes)? {
        keep_least(&mut inputs.failure, &error);
    }
    if !rows.is_empty() {
        for (column, ty) in column_types(relation).enumerate() {
            take_column(&mut bytes, inputs, rows.clone(), column, ty)?;
        }
    }
    if !relation.layout.sums.is_empty() {
        for row in rows.clone() {
            for sum in inputs.rows.get_mut(row).sums {
                *sum = take(&mut bytes)?;
            }
        }
    }
    if bytes.is_empty() {
        Ok(rows.end)
    } else {
        Err(Malformed("bytes follow their end"))
    }
}

/// The type of each word of a row, or `None` for a count.
fn column_types(relation: &Relation) -> impl Iterator<Item = Option<Type>> {
    let counts = std::iter::repeat_n(None, relation.layout.extremes_at());
    let extremes = relation
        .layout
        .extremes
        .iter()
        .map(|extreme| Some(extreme.ty));
    relation
        .types
        .iter()
        .copied()
        .map(Some)
        .chain(counts)
        .chain(extremes)
}

/// Writes each word's number in as many bytes as the greatest needs.
#[inline(always)]
fn put_column(out: &mut Vec<u8>, words: &[Word], number: impl Fn(Word) -> u64) {
    let size = |words: &[Word]| {
        let bits = words.iter().fold(1, |bits, &word| bits | number(word));
        bits.ilog2() as usize / 8 + 1
    };
    // The first few often show that all eight are needed.
    let size = match size(&words[..words.len().min(4)]) {
        8 => 8,
        _ => size(words),
    };
    out.push(size as u8);
    let bytes = words.iter().map(|&word| number(word).to_le_bytes());
    match size {
        1 => put_numbers::<1>(out, bytes),
        2 => put_numbers::<2>(out, bytes),
        3 => put_numbers::<3>(out, bytes),
        4 => put_numbers::<4>(out, bytes),
        5 => put_numbers::<5>(out, bytes),
        6 => put_numbers::<6>(out, bytes),
        7 => put_numbers::<7>(out, bytes),
        _ => put_numbers::<8>(out, bytes),
    }
}

#[inline(always)]
fn put_numbers<const SIZE: usize>(
    out: &mut Vec<u8>,
    numbers: impl ExactSizeIterator<Item = [u8; 8]>,
) {
    let start = out.len();
    out.resize(start + numbers.len() * SIZE, 0);
    for (place, number) in out[start..]
        .as_chunks_mut::<SIZE>()
        .0
        .iter_mut()
        .zip(numbers)
    {
        place.copy_from_slice(&number[..SIZE]);
    }
}

fn take_column(
    bytes: &mut &[u8],
    inputs: &mut Inputs,
    rows: Range<u32>,
    column: usize,
    ty: Option<Type>,
) -> Result<(), Malformed> {
    match (*bytes.split_off_first().ok_or(CUT_SHORT)?, ty) {
        (VALUES, Some(ty)) => {
            for row in rows {
                let value: Value = take(bytes)?;
                if !fits(&value, ty) {
                    return Err(WRONG_TYPE);
                }
                inputs.rows.get_mut(row).words[column] = inputs.boxes.push(value);
            }
        }
        (size @ 1..=8, _) => {
            let (size, mut rest, width) = (usize::from(size), *bytes, inputs.rows.width().words);
            bytes.split_off(..rows.len() * size).ok_or(CUT_SHORT)?;
            let valid = match ty {
                Some(ty) => plain_words(ty).ok_or(WRONG_TYPE)?,
                // The first count is of the row's records.
                None => Word::from(column == inputs.relation.keys.len())..=Word::MAX,
            };
            let (least, mut furthest) = (*valid.start(), 0);
            for page in inputs.rows.words_mut(rows) {
                let mut at = column;
                while let Some(word) = page.get_mut(at) {
                    let number = number_at(rest, size);
                    *word = if ty.is_some() {
                        unzigzag(number)
                    } else {
                        number
                    };
                    furthest = word.wrapping_sub(least).max(furthest);
                    (rest, at) = (&rest[size..], at + width);
                }
            }
            if furthest > valid.end() - least {
                return Err(Malformed("a number is outside its column's range"));
            }
        }
        _ => return Err(Malformed("a column has an unknown form")),
    }
    Ok(())
}

#[inline]
fn number_at(bytes: &[u8], size: usize) -> u64 {
    match bytes.first_chunk() {
        Some(whole) => u64::from_le_bytes(*whole) & (u64::MAX >> (64 - 8 * size)),
        None => bytes[..size]
            .iter()
            .rfold(0, |number, &byte| number << 8 | u64::from(byte)),
    }
}

/// Makes the words of integers near zero small.
#[inline]
fn zigzag(word: Word) -> u64 {
    let int = (word ^ SIGN).cast_signed();
    (int << 1 ^ int >> 63).cast_unsigned()
}

#[inline]
fn unzigzag(number: u64) -> Word {
    (number >> 1 ^ (number & 1).wrapping_neg()) ^ SIGN
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    let written = postcard::to_io(value, out);
    debug_assert!(
        written.is_ok(),
        "these types always serialise, and a vector always has room"
    );
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let (value, rest) =
        postcard::take_from_bytes(bytes).map_err(|_| Malformed("a value cannot be read"))?;
    *bytes = rest;
    Ok(value)
}
