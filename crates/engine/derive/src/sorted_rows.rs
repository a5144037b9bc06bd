//! A partition's packed rows, in order, at a few bytes each more than what tells them from their neighbours.
//!
//! Rows lie in small blocks. Each is written as how much of its text it shares with the one before, the
//! rest of that text, its cell, and its copies if it has several. A change decodes a [`Run`] of blocks
//! and writes it again.
//!
//! **Invariant:** rows ascend by text and then by cell, no block is empty, and equal texts share a block.

use std::ops::Range;
use std::sync::Arc;

use skewproof_hypercube::CellIndex;

/// A block has about this many rows at most, and fewer if their texts would pass this many bytes.
const BLOCK_ROWS: usize = 48;
const BLOCK_BYTES: usize = 4096;

/// A packed row, a cell, and the copies that the cell now has of it.
pub(crate) type Update = (Arc<str>, CellIndex, u32);

#[derive(Default)]
pub(crate) struct SortedRows {
    blocks: Vec<Box<[u8]>>,
    length: usize,
}

/// Consecutive rows, as they are before some updates and after them.
pub(crate) struct Run {
    /// The blocks that they are from.
    pub blocks: Range<usize>,
    /// Whether the partition has rows before them, and after them.
    pub has_more: [bool; 2],
    pub rows: Vec<RunRow>,
    texts: String,
}

pub(crate) struct RunRow {
    text: Range<usize>,
    cell: CellIndex,
    /// At the earlier version, and at the later.
    pub copies: [u32; 2],
}

impl Run {
    pub fn text(&self, row: usize) -> &str {
        self.text_of(&self.rows[row])
    }

    pub fn text_of(&self, row: &RunRow) -> &str {
        &self.texts[row.text.clone()]
    }

    fn push_new(&mut self, (text, cell, copies): &Update) {
        if *copies > 0 {
            let start = self.texts.len();
            self.texts.push_str(text);
            self.rows.push(RunRow {
                text: start..self.texts.len(),
                cell: *cell,
                copies: [0, *copies],
            });
        }
    }
}

impl SortedRows {
    /// How many blocks there are.
    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    pub fn bytes(&self) -> usize {
        self.length + self.blocks.capacity() * size_of::<Box<[u8]>>()
    }

    /// The block in which a text belongs, as a range that is empty if there are none.
    pub fn block_of(&self, text: &str) -> Range<usize> {
        let later = self.blocks.partition_point(|it| first_text(it) <= text);
        later.saturating_sub(1)..later.max(1).min(self.blocks.len())
    }

    /// The rows of some blocks, with those of the ascending `updates` that do not belong after them.
    /// Also returns how many those are.
    pub fn read(&self, blocks: Range<usize>, updates: &[Update]) -> (Run, usize) {
        let next = self.blocks.get(blocks.end).map(|it| first_text(it));
        let taken = updates.partition_point(|it| next.is_none_or(|next| *it.0 < *next));
        let mut updates = updates[..taken].iter().peekable();
        let rows = blocks.len() * BLOCK_ROWS + taken;
        let mut run = Run {
            has_more: [blocks.start > 0, next.is_some()],
            blocks: blocks.clone(),
            rows: Vec::with_capacity(rows),
            texts: String::with_capacity(32 * rows),
        };
        for mut bytes in self.blocks[blocks].iter().map(|it| &it[..]) {
            let mut previous = 0;
            while !bytes.is_empty() {
                let (shared, rest, tag): (usize, &str, usize) = take(&mut bytes);
                let (cell, copies) = (tag / 2, if tag % 2 == 0 { 1 } else { take(&mut bytes) });
                let start = run.texts.len();
                run.texts.extend_from_within(previous..previous + shared);
                run.texts.push_str(rest);
                previous = start;
                let mut row = RunRow {
                    text: start..run.texts.len(),
                    cell,
                    copies: [copies; 2],
                };
                while let Some(new) =
                    updates.next_if(|it| (&*it.0, it.1) <= (run.text_of(&row), cell))
                {
                    match (&*new.0, new.1) == (run.text_of(&row), cell) {
                        true => row.copies[1] = new.2,
                        false => run.push_new(new),
                    }
                }
                run.rows.push(row);
            }
        }
        updates.for_each(|new| run.push_new(new));
        skewproof_slice::spend(run.rows.len() / 8);
        (run, taken)
    }

    /// Replaces a run's blocks with its rows at the later version.
    pub fn write(&mut self, run: &Run) {
        let rows = Vec::from_iter(run.rows.iter().filter(|it| it.copies[1] > 0));
        let count = (rows.len().div_ceil(BLOCK_ROWS)).max(run.texts.len().div_ceil(BLOCK_BYTES));
        let each = rows.len().div_ceil(count.max(1));
        let (mut blocks, mut bytes) = (Vec::<Box<[u8]>>::new(), Vec::with_capacity(BLOCK_BYTES));
        let (mut written, mut previous) = (0, "");
        for row in rows {
            let (text, copies) = (run.text_of(row), row.copies[1]);
            if written >= each && text != previous {
                blocks.push(bytes[..].into());
                bytes.clear();
                (written, previous) = (0, "");
            }
            let alike = previous
                .bytes()
                .zip(text.bytes())
                .take_while(|(a, b)| a == b);
            let shared = text.floor_char_boundary(alike.count());
            put(
                &mut bytes,
                &(
                    shared,
                    &text[shared..],
                    2 * row.cell + usize::from(copies > 1),
                ),
            );
            if copies > 1 {
                put(&mut bytes, &copies);
            }
            (written, previous) = (written + 1, text);
        }
        blocks.extend((written > 0).then(|| bytes[..].into()));
        self.length += blocks.iter().map(|it| it.len()).sum::<usize>();
        let old = self.blocks.splice(run.blocks.clone(), blocks);
        self.length -= old.map(|it| it.len()).sum::<usize>();
        if self.blocks.len() < self.blocks.capacity() / 4 {
            self.blocks.shrink_to_fit();
        }
    }
}

fn first_text(mut block: &[u8]) -> &str {
    take::<(usize, &str)>(&mut block).1
}

#[inline]
fn take<'a, T: serde::Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    let item;
    (item, *bytes) = postcard::take_from_bytes(bytes).expect("only this module writes blocks");
    item
}

#[inline]
fn put(bytes: &mut Vec<u8>, item: &impl serde::Serialize) {
    postcard::to_io(item, bytes).expect("a Vec takes every write");
}
