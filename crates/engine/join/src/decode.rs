//! Reads the bytes that `wire` describes, and checks all that a cell relies on.
//!
//! Rows come a block at a time, so that a cell can store them while they are in the cache.

use serde::de::DeserializeOwned;
use skewproof_query::{Type, Value};

use crate::failed::FailedRow;
use crate::plan::Relation;
use crate::storage::{Block, prefetch_all};
use crate::wire::{VALUES, column_types, unzigzag};
use crate::word::{Boxes, SIGN, Word, fits, of_double, plain_words};
use crate::{Inputs, Program, repeats};

pub(crate) const BLOCK_ROWS: usize = 1024;

/// Parts up to this size are prefetched together, and the rest of a larger one a block at a time.
const SMALL_PART_BYTES: usize = 4096;

/// Bytes that are not inputs of the view and alias that they were decoded for.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed join inputs: {0}")]
pub struct Malformed(pub(crate) &'static str);

const TRUNCATED: Malformed = Malformed("they are truncated");
const WRONG_TYPE: Malformed = Malformed("a value is not of its column's type");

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
        let mut decoder = Decoder::new(self, alias, parts)?;
        let mut inputs = Inputs::new(&self.inputs[alias], alias, 0);
        while decoder.advance()? {
            inputs.columns.extend(decoder.block.batch());
        }
        Ok(Inputs {
            boxes: decoder.boxes,
            failed: decoder.failed,
            ..inputs
        })
    }
}

/// Reads what several calls to [`Inputs::encode`] wrote. Small parts share a block.
pub(crate) struct Decoder<'a, Part> {
    relation: &'a Relation,
    parts: &'a [Part],
    /// What is unread of the current part: how many rows, their columns, and their sums.
    rows: usize,
    columns: Vec<Column<'a>>,
    rest: &'a [u8],
    pub block: Block,
    pub boxes: Boxes,
    pub failed: Vec<FailedRow>,
}

impl<'a, Part: AsRef<[u8]>> Decoder<'a, Part> {
    pub fn new(program: &'a Program, alias: usize, parts: &'a [Part]) -> Result<Self, Malformed> {
        let relation = program.inputs.get(alias);
        let relation = relation.ok_or(Malformed("the view has no such alias"))?;
        for part in parts.iter().map(AsRef::as_ref) {
            prefetch_all(&part[..part.len().min(SMALL_PART_BYTES)]);
        }
        Ok(Self {
            relation,
            parts,
            rows: 0,
            columns: Vec::new(),
            rest: &[],
            block: Block::new(relation.delta_shape().width),
            boxes: Boxes::default(),
            failed: Vec::new(),
        })
    }

    /// Replaces the block with the next rows, and says whether there were any.
    pub fn advance(&mut self) -> Result<bool, Malformed> {
        let (width, mut len) = (self.block.width, 0);
        while len < BLOCK_ROWS && self.has_rows()? {
            let end = BLOCK_ROWS.min(len + self.rows);
            if self.block.words.len() < end * width.words {
                self.block.resize(end);
            }
            for column in &self.columns {
                if let Column::Numbers(Numbers { bytes, size, .. }) = column {
                    prefetch_all(&bytes[..(end - len) * size]);
                }
            }
            let words = &mut self.block.words[len * width.words..end * width.words];
            for (number, column) in self.columns.iter_mut().enumerate() {
                let rows = words.chunks_exact_mut(width.words);
                column.fill(rows.map(|row| &mut row[number]))?;
            }
            let keys = self.relation.types[..self.relation.variables()]
                .iter()
                .enumerate();
            for (number, _) in keys.filter(|(_, ty)| ty.is_float()) {
                let mut rows = words.chunks_exact(width.words);
                if rows.any(|row| row[number] == of_double(-0.0)) {
                    return Err(Malformed("a key has the word of -0"));
                }
            }
            for sum in &mut self.block.sums[len * width.sums..end * width.sums] {
                *sum = take(&mut self.rest)?;
            }
            (self.rows, len) = (self.rows - (end - len), end);
        }
        self.block.resize(len);
        Ok(len > 0)
    }

    /// Moves on to a part with unread rows, if there is one.
    fn has_rows(&mut self) -> Result<bool, Malformed> {
        while self.rows == 0 {
            if !self.rest.is_empty() {
                return Err(Malformed("bytes follow their end"));
            }
            let Some(part) = self.parts.split_off_first() else {
                return Ok(false);
            };
            self.open(part.as_ref())?;
        }
        Ok(true)
    }

    fn open(&mut self, mut bytes: &'a [u8]) -> Result<(), Malformed> {
        self.rows = take::<u32>(&mut bytes)? as usize;
        self.failed.extend(take::<Vec<FailedRow>>(&mut bytes)?);
        self.columns.clear();
        if self.rows > 0 {
            for (number, ty) in column_types(self.relation).enumerate() {
                let column = self.column(&mut bytes, number, ty)?;
                self.columns.push(column);
            }
        }
        self.rest = bytes;
        Ok(())
    }

    #[inline]
    fn column(
        &mut self,
        bytes: &mut &'a [u8],
        number: usize,
        ty: Option<Type>,
    ) -> Result<Column<'a>, Malformed> {
        let layout = &self.relation.layout;
        match (*bytes.split_off_first().ok_or(TRUNCATED)?, ty) {
            (VALUES, Some(ty)) => {
                let word = |_| match take::<Value>(bytes)? {
                    value if fits(&value, ty) => Ok(self.boxes.push(value)),
                    _ => Err(WRONG_TYPE),
                };
                let words: Result<Vec<_>, _> = (0..self.rows).map(word).collect();
                Ok(Column::Values(words?.into_iter()))
            }
            (repeats::REPEATS, Some(ty)) => {
                let words = repeats::take_column(bytes, self.rows, &mut self.boxes, ty);
                Ok(Column::Values(words.ok_or(WRONG_TYPE)?.into_iter()))
            }
            (size @ 1..=8, _) => {
                let valid = match ty {
                    Some(ty) => plain_words(ty).ok_or(WRONG_TYPE)?,
                    None if layout.can_fail() || layout.is_signed => 0..=Word::MAX,
                    // The first count is of the row's records.
                    None => Word::from(number == self.relation.keys.len())..=Word::MAX,
                };
                let size = usize::from(size);
                Ok(Column::Numbers(Numbers {
                    bytes: bytes.split_off(..self.rows * size).ok_or(TRUNCATED)?,
                    size,
                    is_zigzag: ty.is_some() || layout.is_signed,
                    zero: if ty.is_some() { SIGN } else { 0 },
                    valid: valid.into_inner(),
                }))
            }
            _ => Err(Malformed("a column has an unknown form")),
        }
    }
}

enum Column<'a> {
    Values(std::vec::IntoIter<Word>),
    Numbers(Numbers<'a>),
}

impl Column<'_> {
    #[inline(always)]
    fn fill<'w>(
        &mut self,
        words: impl ExactSizeIterator<Item = &'w mut Word>,
    ) -> Result<(), Malformed> {
        match self {
            Self::Values(values) => {
                words.zip(values).for_each(|(word, value)| *word = value);
                Ok(())
            }
            Self::Numbers(numbers) => match numbers.size {
                1 => numbers.fill::<1>(words),
                2 => numbers.fill::<2>(words),
                3 => numbers.fill::<3>(words),
                4 => numbers.fill::<4>(words),
                5 => numbers.fill::<5>(words),
                6 => numbers.fill::<6>(words),
                7 => numbers.fill::<7>(words),
                _ => numbers.fill::<8>(words),
            },
        }
    }
}

struct Numbers<'a> {
    bytes: &'a [u8],
    size: usize,
    is_zigzag: bool,
    /// The word that stands for zero.
    zero: Word,
    /// The least and the greatest word allowed.
    valid: (Word, Word),
}

impl Numbers<'_> {
    #[inline(always)]
    fn fill<'w, const SIZE: usize>(
        &mut self,
        words: impl ExactSizeIterator<Item = &'w mut Word>,
    ) -> Result<(), Malformed> {
        let bytes = (self.bytes.split_off(..words.len() * SIZE)).ok_or(TRUNCATED)?;
        let ((least, greatest), is_zigzag, zero) = (self.valid, self.is_zigzag, self.zero);
        for (word, bytes) in words.zip(bytes.as_chunks::<SIZE>().0) {
            let mut whole = [0; 8];
            whole[..SIZE].copy_from_slice(bytes);
            let number = u64::from_le_bytes(whole);
            *word = if is_zigzag {
                unzigzag(number) ^ zero
            } else {
                number
            };
            if word.wrapping_sub(least) > greatest - least {
                return Err(Malformed("a number is outside its column's range"));
            }
        }
        Ok(())
    }
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let (value, rest) =
        postcard::take_from_bytes(bytes).map_err(|_| Malformed("a value cannot be read"))?;
    *bytes = rest;
    Ok(value)
}
