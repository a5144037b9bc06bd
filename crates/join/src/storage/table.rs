//! Rows that start with a unique key, found by all of the key or by some of its columns.

use super::index::{Index, hash};
use super::{Batch, Rows, STRIDE, Width, prefetch};
use crate::payload::Layout;
use crate::word::{Boxes, Word};

pub(crate) const NO_ROW: u32 = u32::MAX;

#[derive(Clone)]
pub(crate) struct TableShape {
    /// How many words of a row are its key.
    pub keys: usize,
    pub width: Width,
    pub lookups: Vec<LookupShape>,
}

/// An index on some of a key's columns.
#[derive(Clone)]
pub(crate) struct LookupShape {
    pub columns: Vec<usize>,
    /// Whether it knows how many rows share each value, which takes four more bytes a row.
    pub is_counted: bool,
}

impl TableShape {
    /// For rows that are a key and one payload.
    pub fn simple(keys: usize, layout: &Layout) -> Self {
        Self {
            keys,
            width: Width::of_words(keys) + layout.width(),
            lookups: Vec::new(),
        }
    }

    /// The number of the lookup on these columns, which is added if it is new.
    pub fn lookup(&mut self, columns: Vec<usize>) -> usize {
        let known = self
            .lookups
            .iter()
            .position(|known| known.columns == columns);
        known.unwrap_or_else(|| {
            self.lookups.push(LookupShape {
                columns,
                is_counted: false,
            });
            self.lookups.len() - 1
        })
    }
}

/// Rows that agree on a lookup's columns, newest first.
#[derive(Clone, Copy)]
pub(crate) struct Chain {
    pub first: u32,
    /// At most one, unless the lookup is counted.
    pub len: u32,
}

impl Chain {
    pub const EMPTY: Self = Self {
        first: NO_ROW,
        len: 0,
    };
}

struct Lookup {
    columns: Vec<usize>,
    /// The first row of each chain.
    index: Index,
    /// For each row, the one after it in its chain.
    next: Vec<u32>,
    /// For each row, the length of the chain from it on, if the lookup is counted.
    lens: Option<Vec<u32>>,
}

impl Lookup {
    fn warm(&self, hashes: &[u32], rows: &Rows) {
        self.index.warm(hashes, |row| {
            rows.prefetch(row);
            self.lens
                .iter()
                .for_each(|lens| prefetch(&lens[row as usize]));
        });
    }

    #[inline]
    fn chain_from(&self, first: Option<u32>) -> Chain {
        first.map_or(Chain::EMPTY, |first| Chain {
            first,
            len: self.lens.as_ref().map_or(1, |lens| lens[first as usize]),
        })
    }

    #[inline]
    fn chain(&self, hash: u32, key: &[Word], rows: &Rows) -> Chain {
        let found = self.index.find(hash, |row| {
            let words = rows.words(row);
            self.columns
                .iter()
                .zip(key)
                .all(|(&column, &word)| words[column] == word)
        });
        self.chain_from(found.row)
    }

    /// Links the rows added since the last call, which are at most a stride.
    fn catch_up(&mut self, rows: &Rows) {
        let new = self.next.len() as u32..rows.len();
        let hashes = &mut [0; STRIDE][..new.len()];
        for (slot, row) in hashes.iter_mut().zip(new.clone()) {
            let words = rows.words(row);
            *slot = hash(self.columns.iter().map(|&column| words[column]));
        }
        self.index.reserve(new.len());
        if self.next.capacity() < rows.len() as usize {
            self.next.reserve_exact(new.len() + self.next.len() / 4);
        }
        self.warm(hashes, rows);
        for (&hash, row) in hashes.iter().zip(new) {
            let words = rows.words(row);
            let found = self.index.find(hash, |other| {
                let other = rows.words(other);
                self.columns
                    .iter()
                    .all(|&column| other[column] == words[column])
            });
            let rest = self.chain_from(found.row);
            self.next.push(rest.first);
            self.lens
                .iter_mut()
                .for_each(|lens| lens.push(rest.len + 1));
            self.index.put(&found, hash, row);
        }
    }
}

pub(crate) struct Table {
    pub rows: Rows,
    keys: usize,
    index: Index,
    lookups: Vec<Lookup>,
}

impl Table {
    pub fn new(shape: &TableShape) -> Self {
        let lookup = |shape: &LookupShape| Lookup {
            columns: shape.columns.clone(),
            index: Index::default(),
            next: Vec::new(),
            lens: shape.is_counted.then(Vec::new),
        };
        Self {
            rows: Rows::new(shape.width),
            keys: shape.keys,
            index: Index::default(),
            lookups: shape.lookups.iter().map(lookup).collect(),
        }
    }

    /// Where a row's key ends.
    #[inline]
    pub fn key_width(&self) -> Width {
        Width::of_words(self.keys)
    }

    /// Makes room in the index for this many more keys.
    pub fn reserve(&mut self, keys: usize) {
        self.index.reserve(keys);
    }

    /// The row for the key of each of at most a stride of rows. A new key gets a row of zeros.
    pub fn locate<'a>(&mut self, batch: Batch<'_>, found: &'a mut [u32; STRIDE]) -> &'a [u32] {
        let keys = || {
            batch
                .words
                .chunks_exact(batch.width.words)
                .map(|row| &row[..self.keys])
        };
        let found = &mut found[..batch.len()];
        for (slot, key) in found.iter_mut().zip(keys()) {
            *slot = hash(key.iter().copied());
        }
        self.index.reserve(found.len());
        self.index.warm(found, |row| self.rows.prefetch(row));
        let before = self.rows.len();
        for (slot, key) in found.iter_mut().zip(keys()) {
            let hash = *slot;
            let place = self
                .index
                .find(hash, |row| starts_with(self.rows.words(row), key));
            *slot = place.row.unwrap_or_else(|| {
                let row = self.rows.len();
                self.rows
                    .push()
                    .words
                    .iter_mut()
                    .zip(key)
                    .for_each(|(word, key)| *word = *key);
                self.index.put(&place, hash, row);
                row
            });
        }
        if self.rows.len() > before {
            self.lookups
                .iter_mut()
                .for_each(|lookup| lookup.catch_up(&self.rows));
        }
        found
    }

    /// Adds the payloads of `batch` to those at `place` in the rows that `locate` gave.
    pub fn add(
        &mut self,
        rows: &[u32],
        place: Width,
        batch: Batch<'_>,
        layout: &Layout,
        boxes: &Boxes,
    ) {
        let key = self.key_width();
        for (index, &row) in rows.iter().enumerate() {
            layout.add(
                self.rows.get_mut(row).after(place),
                batch.row(index).after(key),
                boxes,
            );
        }
    }

    /// Adds at most a stride of rows to a table that has their shape.
    pub fn combine(&mut self, batch: Batch<'_>, layout: &Layout, boxes: &Boxes) {
        let found = &mut [0; STRIDE];
        let rows = self.locate(batch, found);
        self.add(rows, self.key_width(), batch, layout, boxes);
    }

    #[inline]
    pub fn find(&self, key: &[Word]) -> Option<u32> {
        self.index
            .find(hash(key.iter().copied()), |row| {
                starts_with(self.rows.words(row), key)
            })
            .row
    }

    /// Fills `found` with the row, or [`NO_ROW`], for each of the keys that lie in `keys`.
    pub fn find_all(&self, keys: &[Word], found: &mut [u32]) {
        let key = |index: usize| &keys[index * self.keys..][..self.keys];
        for (index, slot) in found.iter_mut().enumerate() {
            *slot = hash(key(index).iter().copied());
        }
        self.index.warm(found, |row| self.rows.prefetch(row));
        for (index, slot) in found.iter_mut().enumerate() {
            let place = self
                .index
                .find(*slot, |row| starts_with(self.rows.words(row), key(index)));
            *slot = place.row.unwrap_or(NO_ROW);
        }
    }

    /// The chain for each of the keys that lie in `keys`, at most a stride.
    pub fn chains(&self, lookup: usize, keys: &[Word], found: &mut [Chain]) {
        let lookup = &self.lookups[lookup];
        let key = |index: usize| &keys[index * lookup.columns.len()..][..lookup.columns.len()];
        let hashes = &mut [0; STRIDE][..found.len()];
        for (index, slot) in hashes.iter_mut().enumerate() {
            *slot = hash(key(index).iter().copied());
        }
        lookup.warm(hashes, &self.rows);
        for (index, slot) in found.iter_mut().enumerate() {
            *slot = lookup.chain(hashes[index], key(index), &self.rows);
        }
    }

    /// The row after this one in its chain, or [`NO_ROW`].
    #[inline]
    pub fn next(&self, lookup: usize, row: u32) -> u32 {
        self.lookups[lookup].next[row as usize]
    }

    /// The rows with these values in a lookup's columns.
    pub fn walk<'a>(&'a self, lookup: usize, key: &[Word]) -> impl Iterator<Item = u32> + use<'a> {
        let chain = self.lookups[lookup].chain(hash(key.iter().copied()), key, &self.rows);
        let real = |row: u32| (row != NO_ROW).then_some(row);
        std::iter::successors(real(chain.first), move |&row| real(self.next(lookup, row)))
    }

    pub fn bytes(&self) -> usize {
        let lookup = |lookup: &Lookup| {
            let links = lookup.next.capacity() + lookup.lens.as_ref().map_or(0, Vec::capacity);
            lookup.index.bytes() + links * size_of::<u32>()
        };
        self.rows.bytes() + self.index.bytes() + self.lookups.iter().map(lookup).sum::<usize>()
    }
}

/// Keys are a few words, for which a loop beats a call to `memcmp`.
#[inline]
fn starts_with(row: &[Word], key: &[Word]) -> bool {
    row.iter().zip(key).all(|(a, b)| a == b)
}
