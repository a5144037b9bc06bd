//! Packs a column of words, so that any one of them can be read without unpacking the rest.
//!
//! Each word becomes a *number* by the column's [`Form`]. The numbers are stored as multiples of a
//! unit above a base, in as many bits as the greatest needs. If that is shorter, each run of equal
//! numbers is stored once, with the row at which it ends.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{partition_point, put, take};
use crate::word::{NULL, SIGN, Word, of_double, of_int};

/// A reader may look this far past the last column.
pub(super) const PADDING: usize = 8;
const POWERS_OF_TEN: [f64; 7] = [1.0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6];

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Form {
    Plain,
    /// The word less its row, which is the same for consecutive integers.
    Rising,
    /// A double's digits, if it has this many decimal places.
    Decimal(u8),
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Numbers {
    /// Rotated, so that a small integer's word is a short varint.
    base: u64,
    unit: u64,
    bits: u8,
    #[serde(skip)]
    at: u32,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Column {
    form: Form,
    /// Whether the base stands for NULL.
    has_nulls: bool,
    numbers: Numbers,
    /// How many runs there are, and their ends.
    runs: Option<(u32, Numbers)>,
    /// The run of each row, if it has been [indexed](Self::index_runs).
    #[serde(skip)]
    run_of: Box<[u8]>,
}

impl Numbers {
    fn of(numbers: &[u64]) -> Self {
        let least = numbers.iter().copied().min().unwrap_or(0);
        let greatest = numbers.iter().copied().max().unwrap_or(0);
        let mut unit = 0;
        for number in numbers {
            let mut other = number - least;
            while other != 0 {
                (unit, other) = (other, unit % other);
            }
            if unit == 1 {
                break;
            }
        }
        let bits = u64::BITS - ((greatest - least) / unit.max(1)).leading_zeros();
        Self {
            base: least.rotate_left(1),
            unit: unit.max(1),
            // Any narrower number lies within eight bytes.
            bits: if bits > 56 { 64 } else { bits as u8 },
            at: 0,
        }
    }

    fn bytes(self, len: usize) -> usize {
        (len * usize::from(self.bits)).div_ceil(8)
    }

    fn write(self, numbers: &[u64], out: &mut Vec<u8>) {
        let (end, base) = (
            out.len() + self.bytes(numbers.len()),
            self.base.rotate_right(1),
        );
        let (mut held, mut bits) = (0_u128, 0);
        for number in numbers.iter().filter(|_| self.bits > 0) {
            let units = match self.unit {
                1 => number - base,
                unit => (number - base) / unit,
            };
            (held, bits) = (held | u128::from(units) << bits, bits + self.bits);
            if bits >= 64 {
                out.extend((held as u64).to_le_bytes());
                (held, bits) = (held >> 64, bits - 64);
            }
        }
        out.extend((held as u64).to_le_bytes());
        out.truncate(end);
    }

    #[inline(always)]
    fn get(self, bytes: &[u8], index: usize) -> u64 {
        let first = index * usize::from(self.bits);
        let eight = bytes[self.at as usize + first / 8..].first_chunk();
        let held = u64::from_le_bytes(*eight.expect("a block is padded")) >> (first % 8);
        let units = held & !u64::MAX.unbounded_shl(self.bits.into());
        self.base.rotate_right(1) + units * self.unit
    }
}

impl Column {
    pub fn write(words: &[Word], is_float: bool, out: &mut Vec<u8>) {
        let digits = is_float.then(|| decimal_digits(words)).flatten();
        let (mut form, mut numbers) = digits.unwrap_or_else(|| (Form::Plain, words.to_vec()));
        let has_nulls = numbers.contains(&NULL);
        let breaks = |step| {
            words
                .windows(2)
                .filter(move |it| it[1].wrapping_sub(it[0]) != step)
        };
        if has_nulls {
            let below = numbers.iter().map(|it| it.wrapping_sub(1)).min();
            let nulls = numbers.iter_mut().filter(|it| **it == NULL);
            nulls.for_each(|it| *it = below.filter(|it| *it < u64::MAX).unwrap_or(0));
        } else if matches!(form, Form::Plain) && breaks(1).count() < words.len() / 2 {
            form = Form::Rising;
            (numbers.iter_mut().zip(0..)).for_each(|(it, row)| *it = it.wrapping_sub(row));
        }
        let (mut values, mut ends) = (Vec::new(), Vec::new());
        for run in numbers.chunk_by(|a, b| a == b) {
            values.push(run[0]);
            ends.push(ends.last().unwrap_or(&0) + run.len() as u64);
        }
        let (packed, packed_ends) = (Numbers::of(&values), Numbers::of(&ends));
        let has_runs =
            packed.bytes(values.len()) + packed_ends.bytes(ends.len()) < packed.bytes(words.len());
        let column = Self {
            form,
            has_nulls,
            numbers: packed,
            runs: has_runs.then_some((ends.len() as u32, packed_ends)),
            run_of: Box::default(),
        };
        put(out, &column);
        packed.write(if has_runs { &values } else { &numbers }, out);
        if has_runs {
            packed_ends.write(&ends, out);
        }
    }

    /// Reads the header of a column of `rows` words at `at`, and moves that past the column.
    pub fn open(bytes: &[u8], at: &mut usize, rows: usize) -> Self {
        let mut rest = &bytes[*at..];
        let mut column: Self = take(&mut rest);
        *at = bytes.len() - rest.len();
        let len = column.runs.map_or(rows, |(runs, _)| runs as usize);
        let ends = column.runs.as_mut().map(|(_, ends)| ends);
        for numbers in std::iter::once(&mut column.numbers).chain(ends) {
            numbers.at = *at as u32;
            *at += numbers.bytes(len);
        }
        column
    }

    /// Spares [`Self::get`] a search, if the runs are few enough. It takes a byte for each row.
    pub fn index_runs(&mut self, bytes: &[u8], rows: usize) {
        if let Some((runs @ ..=256, ends)) = self.runs {
            let mut run_of = Vec::with_capacity(rows);
            (0..runs as usize)
                .for_each(|run| run_of.resize(ends.get(bytes, run) as usize, run as u8));
            self.run_of = run_of.into();
        }
    }

    /// The memory that it holds outside itself.
    pub fn bytes(&self) -> usize {
        self.run_of.len()
    }

    #[inline]
    pub fn get(&self, bytes: &[u8], row: usize) -> Word {
        let index = match (self.runs, self.run_of.get(row)) {
            (None, _) => row,
            (_, Some(run)) => usize::from(*run),
            (Some((runs, ends)), None) => {
                partition_point(0..runs as usize, |run| ends.get(bytes, run) <= row as u64)
            }
        };
        self.word_of(self.numbers.get(bytes, index), row)
    }

    /// The first of some `rows` whose word fails a test, which all before it pass and all after it fail.
    #[inline]
    pub fn partition_point(
        &self,
        bytes: &[u8],
        rows: Range<usize>,
        test: impl Fn(Word) -> bool,
    ) -> usize {
        let passes = |index, row| test(self.word_of(self.numbers.get(bytes, index), row));
        let Some((runs, ends)) = self.runs else {
            return partition_point(rows, |row| passes(row, row));
        };
        let end = |run| ends.get(bytes, run) as usize;
        let run = partition_point(0..runs as usize - 1, |run| {
            let end = end(run);
            end <= rows.start || (end < rows.end && passes(run, end - 1))
        });
        let start = run.checked_sub(1).map_or(0, end).max(rows.start);
        partition_point(start..end(run).min(rows.end), |row| passes(run, row))
    }

    pub fn unpack(&self, bytes: &[u8], rows: usize) -> Vec<Word> {
        let mut words = Vec::with_capacity(rows);
        match self.runs {
            None => words.extend((0..rows).map(|row| self.numbers.get(bytes, row))),
            Some((runs, ends)) => (0..runs as usize).for_each(|run| {
                words.resize(ends.get(bytes, run) as usize, self.numbers.get(bytes, run));
            }),
        }
        (words.iter_mut().enumerate()).for_each(|(row, it)| *it = self.word_of(*it, row));
        words
    }

    #[inline(always)]
    fn word_of(&self, number: u64, row: usize) -> Word {
        match self.form {
            _ if self.has_nulls && number.rotate_left(1) == self.numbers.base => NULL,
            Form::Plain => number,
            Form::Rising => number.wrapping_add(row as u64),
            Form::Decimal(places) => of_digits(number, places.into()),
        }
    }
}

#[inline]
fn of_digits(digits: Word, places: usize) -> Word {
    of_double((digits ^ SIGN).cast_signed() as f64 / POWERS_OF_TEN[places])
}

/// The words of the doubles' digits, if every double comes back from its digits bit for bit.
fn decimal_digits(words: &[Word]) -> Option<(Form, Vec<Word>)> {
    (0..POWERS_OF_TEN.len()).find_map(|places| {
        let digits = |&word: &Word| {
            if word == NULL {
                return Some(NULL);
            }
            let int = (word ^ SIGN).cast_signed();
            let size = f64::from_bits((int ^ int >> 63).cast_unsigned());
            let digits = of_int((size * POWERS_OF_TEN[places] + 0.5) as i64 * int.signum());
            Some(digits).filter(|digits| of_digits(*digits, places) == word)
        };
        let all = Option::from_iter(words.iter().map(digits))?;
        Some((Form::Decimal(places as u8), all))
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    /// Checks that the words come back, and returns their size.
    fn packed_bytes(words: &[Word], is_float: bool) -> usize {
        let (mut bytes, mut end) = (Vec::new(), 0);
        Column::write(words, is_float, &mut bytes);
        let mut column = Column::open(&bytes, &mut end, words.len());
        assert_eq!(end, bytes.len());
        bytes.extend([0; PADDING]);
        let read = Vec::from_iter((0..words.len()).map(|row| column.get(&bytes, row)));
        assert_eq!(read, words);
        column.index_runs(&bytes, words.len());
        assert!((0..words.len()).map(|row| column.get(&bytes, row)).eq(read));
        end
    }

    #[test]
    fn any_words_come_back_exactly() {
        let mut rng = StdRng::seed_from_u64(0);
        let doubles = [f64::NAN, f64::INFINITY, -1e300, 0.1, -2.5, 0.0, 9.3e18].map(of_double);
        let edges = [&[NULL, 1, 2, SIGN, u64::MAX, of_double(-0.0)], &doubles[..]].concat();
        for _ in 0..20_000 {
            let (base, shift) = (
                edges[rng.random_range(0..edges.len())],
                rng.random_range(0..=64),
            );
            let (step, odd) = (rng.random_range(0..3), rng.random_range(0..3));
            let word = |row: u64| match rng.random_ratio(odd, 10) {
                true => edges[rng.random_range(0..edges.len())],
                false => (base.wrapping_add(row * step))
                    .wrapping_add(rng.random::<u64>().unbounded_shr(shift)),
            };
            let words = Vec::from_iter((0..=u64::from(shift) % 40).map(word));
            packed_bytes(&words, rng.random());
        }
    }

    #[test]
    fn readings_sequences_and_steps_take_few_bits() {
        let column = |word: fn(i64) -> Word| Vec::from_iter((0..256).map(word));
        let mut readings = column(|row| of_double((row * 7919 % 10_000) as f64 / 1e4));
        readings[3] = NULL;
        assert!(packed_bytes(&readings, true) < 256 * 15 / 8);
        assert!(packed_bytes(&column(|row| of_int(row % 100)), false) < 32);
        assert!(packed_bytes(&column(|row| of_int(row % 2 * 7_200_000_000)), false) < 56);
    }
}
