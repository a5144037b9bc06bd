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
//! The view and the alias say which columns there are.

use serde::Serialize;
use skewproof_query::Type;

use crate::Inputs;
use crate::plan::Relation;
use crate::word::{SIGN, Word, are_plain};

pub(crate) const VALUES: u8 = 9;

impl Inputs {
    /// Appends the rows with these numbers to `out`, for [`crate::Program::decode`].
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

/// The type of each word of a row, or `None` for a count.
pub(crate) fn column_types(relation: &Relation) -> impl Iterator<Item = Option<Type>> {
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

/// Makes the words of integers near zero small.
#[inline]
fn zigzag(word: Word) -> u64 {
    let int = (word ^ SIGN).cast_signed();
    (int << 1 ^ int >> 63).cast_unsigned()
}

#[inline]
pub(crate) fn unzigzag(number: u64) -> Word {
    (number >> 1 ^ (number & 1).wrapping_neg()) ^ SIGN
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    let written = postcard::to_io(value, out);
    debug_assert!(
        written.is_ok(),
        "these types always serialise, and a vector always has room"
    );
}
