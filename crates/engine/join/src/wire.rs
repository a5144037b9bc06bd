//! The bytes of some [`Inputs`]. Frames hold them, and nothing that is stored does (see `saved.rs`).
//!
//! ```text
//! rows     postcard u32
//! failed   postcard Vec<FailedRow>
//! columns  one for each word of a row, if there are rows: variables, counts, extremes
//!            1..=8, then that many little-endian bytes a row: a count, or a plain word in zigzag
//!            VALUES, then a postcard Value a row: for a column with a NULL or a boxed value
//!            or the form of `repeats.rs`, if its rows share a long text
//! sums     a postcard ExactSum for each sum of each row
//! ```
//!
//! The view and the alias say which columns there are. In a signed alias's rows the extremes come
//! before the counts, which are weights. Each word of those is written in zigzag.

use serde::Serialize;
use skewproof_query::Type;

use crate::columns::Columns;
use crate::plan::Relation;
use crate::word::{SIGN, Word, are_plain};
use crate::{Inputs, repeats};

pub(crate) const VALUES: u8 = 9;

impl Inputs {
    /// Appends the rows with these numbers to `out`, for [`crate::Program::decode`].
    pub fn encode(&self, rows: &[u32], out: &mut Vec<u8>) {
        self.encode_each(&[rows], out, drop);
    }

    /// The same for several choices of rows, one after another. `note_end` is given the length of `out`
    /// after each. That is faster, since each column is fetched only once.
    pub fn encode_each(
        &self,
        choices: &[&[u32]],
        out: &mut Vec<u8>,
        mut note_end: impl FnMut(usize),
    ) {
        let Columns { words, sums } = &self.columns;
        let mut stored = choices.concat();
        if !self.failed.is_empty() {
            stored.retain(|&row| !self.is_failure(row as usize));
        }
        let mut chosen = Vec::with_capacity(stored.len() * words.len());
        for column in words.iter().map(Vec::as_slice) {
            chosen.extend(stored.iter().map(|&row| column[row as usize]));
        }
        out.reserve(size_of_val(&chosen[..]) + choices.len() * (words.len() + 8));
        let (types, mut start) = (Vec::from_iter(column_types(&self.relation)), 0);
        for rows in choices {
            let mut failed = Vec::new();
            if !self.failed.is_empty() {
                let position = |row: &u32| (*row as usize).checked_sub(self.columns.len());
                failed.extend(rows.iter().filter_map(position).map(|at| &self.failed[at]));
            }
            let end = start + rows.len() - failed.len();
            put(out, &((end - start) as u32, &failed));
            if end > start {
                for (column, ty) in chosen.chunks_exact(stored.len()).zip(&types) {
                    self.put_words(out, &column[start..end], *ty);
                }
            }
            for &row in stored[start..end].iter().take_while(|_| !sums.is_empty()) {
                sums.iter().for_each(|sums| put(out, &sums[row as usize]));
            }
            start = end;
            note_end(out.len());
        }
    }

    fn put_words(&self, out: &mut Vec<u8>, words: &[Word], ty: Option<Type>) {
        match ty {
            None if self.relation.layout.is_signed => {
                put_column(out, words, |weight| zigzag(weight ^ SIGN))
            }
            None => put_column(out, words, |count| count),
            Some(_) if are_plain(words.iter().copied()) => put_column(out, words, zigzag),
            Some(ty) if repeats::put_column(out, words, &self.boxes, ty) => {}
            Some(ty) => {
                out.push(VALUES);
                (words.iter()).for_each(|&word| put(out, &self.boxes.value(word, ty)));
            }
        }
    }
}

/// The type of each word of a row, or `None` for a count.
pub(crate) fn column_types(relation: &Relation) -> impl Iterator<Item = Option<Type>> {
    let counts = std::iter::repeat_n(None, relation.layout.extremes_at());
    let keys = relation.types.iter().copied().map(Some);
    let extremes = relation.layout.extremes.iter();
    (keys.chain(counts)).chain(extremes.map(|extreme| Some(extreme.ty)))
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

/// The integer that was written, in two's complement.
#[inline]
pub(crate) fn unzigzag(number: u64) -> u64 {
    number >> 1 ^ (number & 1).wrapping_neg()
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    let written = postcard::to_io(value, out);
    debug_assert!(
        written.is_ok(),
        "these types always serialise, and a vector always has room"
    );
}
