//! An index on some of a key's columns. Rows that agree on them form a chain, newest first.
//!
//! A chain costs four bytes a row, but each step along it waits for the one before. So a counted
//! lookup, which serves cyclic joins, also lists the rows of each long chain side by side.

use super::index::{Index, Search, hash};
use super::{NO_ROW, Rows, STRIDE, prefetch};
use crate::word::Word;

/// The length at which a counted chain gets a list.
const LONG: u32 = 32;

#[derive(Clone)]
pub(crate) struct LookupShape {
    pub columns: Vec<usize>,
    /// Whether it knows how many rows share each value, which takes four more bytes a row.
    pub is_counted: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct Chain<'a> {
    pub first: u32,
    /// At most one, unless the lookup is counted.
    pub len: u32,
    /// All its rows, or none.
    pub list: &'a [u32],
}

impl Chain<'_> {
    pub const EMPTY: Self = Self {
        first: NO_ROW,
        len: 0,
        list: &[],
    };
}

pub(crate) struct Lookup {
    columns: Vec<usize>,
    /// The first row of each chain.
    index: Index,
    /// For each row, the one after it in its chain.
    next: Vec<u32>,
    /// For the first row of a counted chain: its length, or `LONG` plus the number of its list.
    sizes: Option<Vec<u32>>,
    lists: Vec<Vec<u32>>,
}

impl Lookup {
    pub(super) fn new(shape: &LookupShape) -> Self {
        Self {
            columns: shape.columns.clone(),
            index: Index::default(),
            next: Vec::new(),
            sizes: shape.is_counted.then(Vec::new),
            lists: Vec::new(),
        }
    }

    /// Links the rows added since the last call, which are at most a stride.
    pub(super) fn catch_up(&mut self, rows: &Rows) {
        let new = self.next.len() as u32..rows.len();
        self.index.reserve(new.len());
        if self.next.capacity() < rows.len() as usize {
            self.next.reserve_exact(new.len() + self.next.len() / 4);
        }
        let hashes = new
            .clone()
            .map(|row| rows.words(row))
            .map(|words| hash(self.columns.iter().map(|&column| words[column])));
        let searches = &mut [Search::default(); STRIDE];
        for (&search, row) in self
            .index
            .warm(hashes, searches, |row| self.touch(row, rows))
            .iter()
            .zip(new)
        {
            let words = rows.words(row);
            let found = self.index.find(search.hash, |other| {
                let other = rows.words(other);
                self.columns
                    .iter()
                    .all(|&column| other[column] == words[column])
            });
            self.index.put(&found, search.hash, row);
            self.next.push(found.row.unwrap_or(NO_ROW));
            self.count(row, found.row);
        }
    }

    #[inline]
    fn count(&mut self, row: u32, rest: Option<u32>) {
        let Some(sizes) = &self.sizes else { return };
        let mut size = rest.map_or(0, |rest| sizes[rest as usize]);
        if size >= LONG {
            self.lists[(size - LONG) as usize].push(row);
        } else if size + 1 == LONG {
            size = LONG + self.lists.len() as u32;
            self.lists.push(self.follow(Some(row)).collect());
        } else {
            size += 1;
        }
        self.sizes.iter_mut().for_each(|sizes| sizes.push(size));
    }

    #[inline]
    fn touch(&self, row: u32, rows: &Rows) {
        prefetch(&rows.words(row)[0]);
        self.sizes
            .iter()
            .for_each(|sizes| prefetch(&sizes[row as usize]));
    }

    #[inline]
    fn holds(&self, words: &[Word], key: &[Word]) -> bool {
        self.columns
            .iter()
            .zip(key)
            .all(|(&column, &word)| words[column] == word)
    }

    /// The chain for each of the keys that lie in `keys`, at most a stride.
    pub fn chains<'a>(&'a self, keys: &[Word], rows: &Rows, found: &mut [Chain<'a>]) {
        let key = |index: usize| &keys[index * self.columns.len()..][..self.columns.len()];
        let hashes = (0..found.len()).map(|index| hash(key(index).iter().copied()));
        let searches = &mut [Search::default(); STRIDE];
        let searches = self
            .index
            .warm(hashes, searches, |row| self.touch(row, rows));
        for (index, (chain, &search)) in found.iter_mut().zip(searches).enumerate() {
            let first = self
                .index
                .finish(search, |row| self.holds(rows.words(row), key(index)));
            *chain = first.map_or(Chain::EMPTY, |first| {
                prefetch(&self.next[first as usize]);
                let size = self.sizes.as_ref().map_or(1, |sizes| sizes[first as usize]);
                let list = size
                    .checked_sub(LONG)
                    .map_or(&[][..], |list| &self.lists[list as usize]);
                Chain {
                    first,
                    len: if list.is_empty() {
                        size
                    } else {
                        list.len() as u32
                    },
                    list,
                }
            });
        }
    }

    /// The row after this one in its chain, or [`NO_ROW`].
    #[inline]
    pub fn next(&self, row: u32) -> u32 {
        self.next[row as usize]
    }

    fn follow(&self, first: Option<u32>) -> impl Iterator<Item = u32> + use<'_> {
        std::iter::successors(first, |&row| {
            Some(self.next(row)).filter(|&next| next != NO_ROW)
        })
    }

    pub(super) fn walk<'a>(
        &'a self,
        key: &[Word],
        rows: &Rows,
    ) -> impl Iterator<Item = u32> + use<'a> {
        self.follow(
            self.index
                .find(hash(key.iter().copied()), |row| {
                    self.holds(rows.words(row), key)
                })
                .row,
        )
    }

    pub(super) fn bytes(&self) -> usize {
        let vectors = self.lists.iter().chain(&self.sizes).chain([&self.next]);
        self.index.bytes() + vectors.map(Vec::capacity).sum::<usize>() * size_of::<u32>()
    }
}
