//! A few hundred records of a segment, which are read from its file together.
//!
//! ```text
//! header   postcard: how many rows, and how many columns
//! columns  see `column`. The last says where each row's tail ends.
//! tails    LZ4, if there are any
//! ```

use std::ops::Range;

use super::column::{Column, PADDING};
use super::file::{SegmentFile, end_piece, read_piece};
use super::record::Record;
use super::{put, take};
use crate::word::Word;

const MAX_ROWS: usize = 256;
/// A block ends with the row that takes it past this size, before packing.
const MAX_BYTES: usize = 24 << 10;

#[derive(Default)]
pub(super) struct BlockWriter {
    pub columns: Vec<Vec<Word>>,
    tails: Vec<u8>,
    tail_ends: Vec<Word>,
}

impl BlockWriter {
    pub fn len(&self) -> usize {
        self.tail_ends.len()
    }

    pub fn is_full(&self) -> bool {
        let bytes = self.len() * self.columns.len() * size_of::<Word>() + self.tails.len();
        self.len() == MAX_ROWS || bytes >= MAX_BYTES
    }

    pub fn push(&mut self, record: &Record) {
        self.columns.resize(record.words.len(), Vec::new());
        (self.columns.iter_mut().zip(&record.words)).for_each(|(column, word)| column.push(*word));
        self.tails.extend(&record.tail);
        self.tail_ends.push(self.tails.len() as Word);
    }

    /// Appends the block to `out`, and starts another.
    pub fn finish(&mut self, float_columns: &[usize], out: &mut Vec<u8>) {
        let start = out.len();
        put(out, &(self.len(), self.columns.len() + 1));
        for (at, words) in (self.columns.iter_mut().chain([&mut self.tail_ends])).enumerate() {
            Column::write(words, float_columns.contains(&at), out);
            words.clear();
        }
        if !self.tails.is_empty() {
            out.extend(lz4_flex::compress_prepend_size(&self.tails));
            self.tails.clear();
        }
        end_piece(out, start);
    }
}

pub(crate) struct PackedBlock {
    pub rows: usize,
    columns: Vec<Column>,
    bytes: Vec<u8>,
    tails: Vec<u8>,
}

impl PackedBlock {
    pub(super) fn read(file: &dyn SegmentFile, range: Range<u64>) -> Self {
        Self::of_piece(read_piece(file, range))
    }

    pub(super) fn of_piece(mut bytes: Vec<u8>) -> Self {
        let mut rest = &bytes[..];
        let (rows, columns): (usize, usize) = take(&mut rest);
        let mut at = bytes.len() - rest.len();
        let columns = Vec::from_iter((0..columns).map(|_| Column::open(&bytes, &mut at, rows)));
        let tails = match &bytes[at..] {
            [] => Vec::new(),
            tails => lz4_flex::decompress_size_prepended(tails).expect("its checksum was right"),
        };
        bytes.reserve_exact((at + PADDING).saturating_sub(bytes.len()));
        bytes.resize(at + PADDING, 0);
        Self {
            rows,
            columns,
            bytes,
            tails,
        }
    }

    #[inline]
    pub fn word(&self, row: usize, column: usize) -> Word {
        self.columns[column].get(&self.bytes, row)
    }

    /// The rows that have these words in these columns, by which the block must be sorted.
    pub fn rows_with(&self, words: impl Iterator<Item = (usize, Word)>) -> Range<usize> {
        words.fold(0..self.rows, |rows, (column, word)| {
            let (column, bytes) = (&self.columns[column], &self.bytes);
            let first = column.partition_point(bytes, rows.clone(), |it| it < word);
            first..column.partition_point(bytes, first..rows.end, |it| it == word)
        })
    }

    /// All the words of some columns.
    pub fn unpack(&self, columns: impl Iterator<Item = usize>) -> Vec<Vec<Word>> {
        Vec::from_iter(columns.map(|at| self.columns[at].unpack(&self.bytes, self.rows)))
    }

    pub fn tail(&self, row: usize) -> &[u8] {
        if self.tails.is_empty() {
            return &[];
        }
        let end = |row| self.word(row, self.columns.len() - 1) as usize;
        &self.tails[row.checked_sub(1).map_or(0, end)..end(row)]
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + size_of_val(&self.columns[..])
            + self.bytes.capacity()
            + self.tails.len()
    }
}
