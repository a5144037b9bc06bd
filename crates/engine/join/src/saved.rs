//! The bytes of [`Inputs`] in a checkpoint. Frames have an encoding of their own (`wire.rs`), which may
//! change freely. This one may not: give a new one the next number, and keep reading this.
//!
//! ```text
//! header   0, 0, the encoding's number, and a postcard Vec<Column>
//! rows     postcard u32
//! failed   postcard Vec<FailedRow>
//! columns  if there are rows, each of the header's but the sums, in one of three forms:
//!            1..=8, then that many little-endian bytes a row: a count, or a value's integer in zigzag
//!            VALUES, then a postcard Value a row
//!            or the form of `repeats.rs`, if its rows share a long text
//! sums     a postcard ExactSum for each sum of each row
//! ```
//!
//! A value's integer is its digits, days or microseconds. A double's is the bits of its size, with its sign.
//! NaN has the integer after that of infinity, and -0 has the next.
//!
//! Columns are found by what they hold, so a cell's layout can change. Pages of stored format 25 have no
//! header, and never begin with two zeros, since no empty page is saved. They lack the columns that keep
//! the signs of zeros.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skewproof_query::{Function, Type, Value, Variable};

use crate::payload::argument;
use crate::plan::Relation;
use crate::word::{Boxes, INFINITY, NULL, SIGN, Word, are_plain, fits, of_int, plain_words};
use crate::{Inputs, Malformed, Program, repeats};

const HAS_HEADER: [u8; 2] = [0, 0];
const ENCODING: u8 = 1;
const VALUES: u8 = 9;
const NEGATIVE_ZERO: i64 = INFINITY + 2;
const DAMAGED: Malformed = Malformed("a saved page is cut short, or has a value of another type");
const OTHER_COLUMNS: Malformed = Malformed("a saved page has other columns than its view");

/// What a saved column holds. A `usize` is an index into the view's aggregates.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Column {
    Key(Variable, Type),
    /// How many records the row stands for.
    Records,
    /// How many of them have a value for the aggregate.
    Counter(usize),
    /// A least or greatest value, or without an aggregate the least failure.
    Extreme(Option<usize>, Type),
    Sum(usize),
}

impl Column {
    /// The columns of an alias's inputs: its words, and then its sums.
    pub(crate) fn all_of(relation: &Relation) -> Vec<Self> {
        let layout = &relation.layout;
        let keys =
            (relation.keys.iter().zip(&relation.types)).map(|(key, ty)| Self::Key(*key, *ty));
        (keys.chain([Self::Records]))
            .chain(layout.counters.iter().copied().map(Self::Counter))
            .chain((layout.extremes.iter()).map(|it| Self::Extreme(it.aggregate, it.ty)))
            .chain(layout.sums.iter().copied().map(Self::Sum))
            .collect()
    }

    fn value_type(self) -> Option<Type> {
        match self {
            Self::Key(_, ty) | Self::Extreme(_, ty) => Some(ty),
            Self::Records | Self::Counter(_) | Self::Sum(_) => None,
        }
    }
}

impl Inputs {
    /// Appends the rows with these numbers to `out`, for [`Program::read_saved`].
    pub fn save(&self, rows: &[u32], out: &mut Vec<u8>) {
        let (columns, data) = (Column::all_of(&self.relation), &self.columns);
        assert!(
            !self.relation.layout.is_signed,
            "rows from other views are never saved"
        );
        assert_eq!(columns.len(), data.words.len() + data.sums.len());
        let mut rows = Vec::from_iter(rows.iter().map(|row| *row as usize));
        let failed = rows.iter().filter_map(|row| row.checked_sub(data.len()));
        let failed = Vec::from_iter(failed.map(|at| &self.failed[at]));
        rows.retain(|row| *row < data.len());
        put(
            out,
            &(HAS_HEADER, ENCODING, &columns, rows.len() as u32, failed),
        );
        if rows.is_empty() {
            return;
        }
        for (column, words) in columns.iter().zip(&data.words) {
            let words = Vec::from_iter(rows.iter().map(|row| words[*row])).into_iter();
            match column.value_type() {
                None => put_numbers(out, words),
                Some(ty) if are_plain(words.clone()) => {
                    let integers = words.map(|word| integer_of(word, ty));
                    put_numbers(out, integers.map(|n| (n << 1 ^ n >> 63).cast_unsigned()));
                }
                Some(ty) if repeats::put_column(out, words.as_slice(), &self.boxes, ty) => {}
                Some(ty) => {
                    out.push(VALUES);
                    words.for_each(|word| put(out, &self.boxes.value(word, ty)));
                }
            }
        }
        for row in rows {
            data.sums.iter().for_each(|sums| put(out, &sums[row]));
        }
    }
}

impl Program {
    /// Reads what one call to [`Inputs::save`] wrote, in this build or in any release.
    pub fn read_saved(&self, alias: usize, mut bytes: &[u8]) -> Result<Inputs, Malformed> {
        let relation = (self.inputs.get(alias)).filter(|it| !it.layout.is_signed);
        let (relation, bytes) = (relation.ok_or(OTHER_COLUMNS)?, &mut bytes);
        let columns = Column::all_of(relation);
        let source = |at: &usize| self.source_of(alias, columns[*at], &columns);
        let places = take_header(bytes, &columns)?.unwrap_or_else(|| {
            Vec::from_iter((0..columns.len()).filter(|at| source(at).is_none()))
        });
        let mut inputs = Inputs::new(relation, alias, 0);
        let rows = take::<u32>(bytes)? as usize;
        inputs.failed = take(bytes)?;
        let words = inputs.columns.words.len();
        for &at in places.iter().filter(|at| **at < words && rows > 0) {
            let column = take_column(bytes, rows, columns[at].value_type(), &mut inputs.boxes)?;
            if columns[at] == Column::Records && !relation.layout.can_fail() && column.contains(&0)
            {
                return Err(DAMAGED);
            }
            inputs.columns.words[at] = column;
        }
        let sums = Vec::from_iter(places.iter().filter_map(|at| at.checked_sub(words)));
        for &at in (0..rows).flat_map(|_| &sums) {
            inputs.columns.sums[at].push(take(bytes)?);
        }
        for at in (0..words).filter(|at| !places.contains(at)) {
            let words = &mut inputs.columns.words;
            let has_value = |records: &Word| at < relation.keys.len() || *records > 0;
            let no_sign = |records| if has_value(records) { of_int(0) } else { NULL };
            words[at] = match source(&at) {
                Some(Unsaved::Key(key)) => words[key].clone(),
                _ => words[relation.keys.len()].iter().map(no_sign).collect(),
            };
        }
        bytes.is_empty().then_some(inputs).ok_or(DAMAGED)
    }

    /// What fills one of an alias's `columns`, if format 25 did not save it.
    fn source_of(&self, alias: usize, column: Column, columns: &[Column]) -> Option<Unsaved> {
        let mut bindings = self.view.aliases[alias].bindings.iter();
        let expr = match column {
            Column::Key(variable, _) => &bindings.find(|it| it.0 == variable)?.1,
            Column::Extreme(Some(at), ty) => {
                let expr = argument(&self.view, at)?;
                if self.view.aggregates[at].function == Function::Latest && ty.is_float() {
                    let key = Column::Key(bindings.find(|it| it.1 == *expr)?.0, ty);
                    return columns.iter().position(|it| *it == key).map(Unsaved::Key);
                }
                expr
            }
            _ => return None,
        };
        expr.is_zero_signs().then_some(Unsaved::Signs)
    }
}

/// A column that format 25 did not save.
enum Unsaved {
    /// Which of some doubles are -0.
    Signs,
    /// A table's second copy of the key in this column.
    Key(usize),
}

/// Where each of a page's columns is among those that are `wanted`, if it has a header.
fn take_header(bytes: &mut &[u8], wanted: &[Column]) -> Result<Option<Vec<usize>>, Malformed> {
    let Some(rest) = bytes.strip_prefix(&HAS_HEADER) else {
        return Ok(None);
    };
    *bytes = rest;
    if take::<u8>(bytes)? != ENCODING {
        return Err(Malformed("a saved page has the encoding of a later build"));
    }
    let saved: Vec<Column> = take(bytes)?;
    let place = |column| wanted.iter().position(|it| it == column);
    let has_all = saved.len() == wanted.len() && wanted.iter().all(|it| saved.contains(it));
    let places = Option::from_iter(saved.iter().map(place));
    places.filter(|_| has_all).map(Some).ok_or(OTHER_COLUMNS)
}

/// The integer that is saved for a plain word.
fn integer_of(word: Word, ty: Type) -> i64 {
    match (word ^ SIGN).cast_signed() {
        -1 if ty.is_float() => NEGATIVE_ZERO,
        integer => integer + i64::from(integer < 0 && ty.is_float()),
    }
}

/// The reverse of [`integer_of`].
fn word_of(integer: i64, ty: Type) -> Word {
    of_int(match integer {
        NEGATIVE_ZERO if ty.is_float() => -1,
        _ => integer.wrapping_sub(i64::from(integer < 0 && ty.is_float())),
    })
}

/// Writes each number in as many bytes as the greatest needs.
fn put_numbers(out: &mut Vec<u8>, numbers: impl ExactSizeIterator<Item = u64> + Clone) {
    let size = numbers.clone().fold(1, |bits, it| bits | it).ilog2() as usize / 8 + 1;
    out.push(size as u8);
    let (start, end) = (out.len(), out.len() + numbers.len() * size);
    // Writing all eight bytes is faster, and the next number overwrites the spare ones.
    out.resize(end + 8, 0);
    for (at, number) in (start..).step_by(size).zip(numbers) {
        out[at..at + 8].copy_from_slice(&number.to_le_bytes());
    }
    out.truncate(end);
}

fn take_column(
    bytes: &mut &[u8],
    rows: usize,
    ty: Option<Type>,
    boxes: &mut Boxes,
) -> Result<Vec<Word>, Malformed> {
    match (take::<u8>(bytes)?, ty) {
        (VALUES, Some(ty)) => Result::from_iter((0..rows).map(|_| match take::<Value>(bytes)? {
            value if fits(&value, ty) => Ok(boxes.push(value)),
            _ => Err(DAMAGED),
        })),
        (repeats::REPEATS, Some(ty)) => repeats::take_column(bytes, rows, boxes, ty).ok_or(DAMAGED),
        (size @ 1..=8, ty) => {
            let packed = bytes.split_off(..rows * usize::from(size)).ok_or(DAMAGED)?;
            let number = |bytes: &[u8]| bytes.iter().rfold(0, |n, byte| n << 8 | u64::from(*byte));
            let numbers = packed.chunks_exact(size.into()).map(number);
            let Some(ty) = ty else {
                return Ok(numbers.collect());
            };
            let integer = |n: u64| (n >> 1 ^ (n & 1).wrapping_neg()).cast_signed();
            let words = Vec::from_iter(numbers.map(integer).map(|it| word_of(it, ty)));
            let valid = plain_words(ty).ok_or(DAMAGED)?;
            let are_valid = words.iter().all(|word| valid.contains(word));
            are_valid.then_some(words).ok_or(DAMAGED)
        }
        _ => Err(DAMAGED),
    }
}

fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, out).expect("a Vec takes every write");
}

fn take<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<T, Malformed> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).map_err(|_| DAMAGED)?;
    Ok(value)
}
