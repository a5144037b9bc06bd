//! Groups the rows of a table into chains, newest first. A chain is known by its *head*, one word
//! that its owner keeps: its length, and its first row. A head of zero is an empty chain.
//!
//! A chain costs four bytes a row, but each step along it waits for the one before. So the chains
//! that serve cyclic joins are *listed* once they are long: their rows are also kept side by side,
//! and the head names the list.

use super::STRIDE;
use crate::word::Word;

/// The length at which a chain may get a list.
const LONG: u32 = 32;

/// Links are allocated this many at a time, and never move.
const CHUNK: usize = 1 << 14;

#[derive(Clone, Copy, Default)]
pub(crate) struct Chain<'a> {
    pub len: u32,
    /// Its first row, unless it is listed.
    first: u32,
    /// All its rows, or none.
    pub list: &'a [u32],
}

/// A place in a chain that is walked for the `owner`th of some rows or tuples.
#[derive(Clone, Copy)]
pub(crate) struct Cursor {
    owner: u32,
    row: u32,
    left: u32,
}

impl Chain<'_> {
    /// Its start, unless it is empty or listed.
    #[inline]
    pub fn cursor(&self, owner: usize) -> Option<Cursor> {
        (self.len as usize > self.list.len()).then_some(Cursor {
            owner: owner as u32,
            row: self.first,
            left: self.len,
        })
    }
}

#[derive(Clone)]
pub(crate) struct Chains {
    len: u32,
    /// For each row, the one after it in its chain.
    next: Vec<Vec<u32>>,
    lists: Vec<Vec<u32>>,
    listed_from: u32,
}

impl Chains {
    pub(super) fn new(is_listed: bool) -> Self {
        Self {
            len: 0,
            next: Vec::new(),
            lists: Vec::new(),
            listed_from: if is_listed { LONG } else { u32::MAX },
        }
    }

    /// How many rows have been linked.
    pub fn len(&self) -> u32 {
        self.len
    }

    /// Puts the next row in a chain, and returns the chain's new head.
    #[inline]
    pub(super) fn link(&mut self, head: Word) -> Word {
        let (row, len) = (self.len, (head >> 32) as u32 + 1);
        if (row as usize).is_multiple_of(CHUNK) {
            let room = if row == 0 { 0 } else { CHUNK };
            self.next.push(Vec::with_capacity(room));
        }
        self.next[row as usize / CHUNK].push(head as u32);
        self.len += 1;
        let name = if len < self.listed_from {
            row
        } else if len == self.listed_from {
            self.lists.push(self.follow(row, len).collect());
            self.lists.len() as u32 - 1
        } else {
            self.lists[head as u32 as usize].push(row);
            head as u32
        };
        Word::from(len) << 32 | Word::from(name)
    }

    #[inline]
    pub(super) fn get(&self, head: Word) -> Chain<'_> {
        let (len, first) = ((head >> 32) as u32, head as u32);
        let list = if len < self.listed_from {
            &[][..]
        } else {
            &self.lists[first as usize]
        };
        Chain { len, first, list }
    }

    #[inline]
    fn next(&self, row: u32) -> u32 {
        self.next[row as usize / CHUNK][row as usize % CHUNK]
    }

    fn follow(&self, first: u32, len: u32) -> impl Iterator<Item = u32> + use<'_> {
        (0..len).scan(first, |row, _| {
            Some(std::mem::replace(row, self.next(*row)))
        })
    }

    pub(super) fn rows<'a>(&'a self, chain: Chain<'a>) -> impl Iterator<Item = u32> + use<'a> {
        let unlisted = self.follow(chain.first, chain.len - chain.list.len() as u32);
        chain.list.iter().copied().chain(unlisted)
    }

    /// Shows `visit` at most a stride of owners and rows, and drops the cursors that end. The chains
    /// are walked side by side, so that their cache misses overlap.
    #[inline(always)]
    pub fn advance(&self, cursors: &mut Vec<Cursor>, mut visit: impl FnMut(usize, u32)) {
        let mut room = STRIDE;
        while (1..=room).contains(&cursors.len()) {
            room -= cursors.len();
            let mut kept = 0;
            for index in 0..cursors.len() {
                let Cursor { owner, row, left } = cursors[index];
                visit(owner as usize, row);
                cursors[kept] = Cursor {
                    owner,
                    row,
                    left: left - 1,
                };
                kept += usize::from(left > 1);
            }
            cursors.truncate(kept);
            for cursor in cursors.iter_mut() {
                cursor.row = self.next(cursor.row);
            }
        }
    }

    pub(super) fn bytes(&self) -> usize {
        let vectors = self.lists.iter().chain(&self.next);
        vectors.map(Vec::capacity).sum::<usize>() * size_of::<u32>()
    }
}
