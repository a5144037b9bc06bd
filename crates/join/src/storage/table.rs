//! Rows that start with a unique key, found by all of the key or by some of its columns.

use super::index::{Index, Search, hash};
use super::lookup::{Lookup, LookupShape};
use super::{Batch, NO_ROW, Rows, STRIDE, Width};
use crate::payload::Layout;
use crate::word::{Boxes, Word};

/// Compiles a call once for each usual width of key, so that its loops over a key unroll.
macro_rules! unrolled {
    ($width:expr, |$known:ident| $call:expr) => {
        match $width {
            $known @ 1 => $call,
            $known @ 2 => $call,
            $known @ 3 => $call,
            $known => $call,
        }
    };
}

#[derive(Clone)]
pub(crate) struct TableShape {
    /// How many words of a row are its key.
    pub keys: usize,
    pub width: Width,
    pub lookups: Vec<LookupShape>,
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

pub(crate) struct Table {
    pub rows: Rows,
    keys: usize,
    index: Index,
    pub lookups: Vec<Lookup>,
}

impl Table {
    pub fn new(shape: &TableShape) -> Self {
        Self {
            rows: Rows::new(shape.width),
            keys: shape.keys,
            index: Index::default(),
            lookups: shape.lookups.iter().map(Lookup::new).collect(),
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
        let found = &mut found[..batch.len()];
        self.locate_or(batch, found, |rows, key, _| {
            rows.push_zeros().words[..key.len()].copy_from_slice(key)
        });
        found
    }

    /// For a new key, `push` must append a row. It is also told the key's position in the batch.
    #[inline(always)]
    fn locate_or(
        &mut self,
        batch: Batch<'_>,
        found: &mut [u32],
        push: impl Fn(&mut Rows, &[Word], usize),
    ) {
        self.index.reserve(found.len());
        let before = self.rows.len();
        unrolled!(self.keys, |keys| self
            .locate_keys(keys, batch, found, &push));
        if self.rows.len() > before {
            self.lookups
                .iter_mut()
                .for_each(|lookup| lookup.catch_up(&self.rows));
        }
    }

    #[inline(always)]
    fn locate_keys(
        &mut self,
        keys: usize,
        batch: Batch<'_>,
        found: &mut [u32],
        push: &impl Fn(&mut Rows, &[Word], usize),
    ) {
        let all = || {
            batch
                .words
                .chunks_exact(batch.width.words)
                .map(|row| &row[..keys])
        };
        let hashes = all().map(|key| hash(key.iter().copied()));
        let searches = &mut [Search::default(); STRIDE];
        let searches = self.index.warm(
            hashes,
            searches,
            #[inline(always)]
            |row| self.rows.prefetch(row),
        );
        for (index, ((slot, key), &search)) in found.iter_mut().zip(all()).zip(searches).enumerate()
        {
            let is_it = |row| starts_with(self.rows.words(row), key);
            if let Some(row) = search.hit(is_it) {
                *slot = row;
                continue;
            }
            let place = self.index.find(search.hash, is_it);
            *slot = place.row.unwrap_or(self.rows.len());
            if place.row.is_none() {
                push(&mut self.rows, key, index);
                self.index.put(&place, search.hash, *slot);
            }
        }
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

    /// Adds at most a stride of rows to a table that has their shape. The first row with a new
    /// key is copied whole.
    pub fn combine(&mut self, batch: Batch<'_>, layout: &Layout, boxes: &Boxes) {
        let found = &mut [0; STRIDE][..batch.len()];
        let (key, mut copied) = (self.key_width(), self.rows.len());
        self.locate_or(batch, found, |rows, _, index| rows.push(batch.row(index)));
        for (index, &row) in found.iter().enumerate() {
            if row == copied {
                copied += 1;
            } else {
                layout.add(
                    self.rows.get_mut(row).after(key),
                    batch.row(index).after(key),
                    boxes,
                );
            }
        }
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
        unrolled!(self.keys, |width| self.find_keys(width, keys, found));
    }

    #[inline(always)]
    fn find_keys(&self, width: usize, keys: &[Word], found: &mut [u32]) {
        let key = |index: usize| &keys[index * width..][..width];
        let hashes = (0..found.len()).map(|index| hash(key(index).iter().copied()));
        let searches = &mut [Search::default(); STRIDE];
        let searches = self
            .index
            .warm(hashes, searches, |row| self.rows.prefetch(row));
        for (index, (slot, &search)) in found.iter_mut().zip(searches).enumerate() {
            let is_it = |row| starts_with(self.rows.words(row), key(index));
            *slot = self.index.finish(search, is_it).unwrap_or(NO_ROW);
        }
    }

    /// The rows with these values in a lookup's columns.
    pub fn walk<'a>(&'a self, lookup: usize, key: &[Word]) -> impl Iterator<Item = u32> + use<'a> {
        self.lookups[lookup].walk(key, &self.rows)
    }

    pub fn bytes(&self) -> usize {
        self.rows.bytes()
            + self.index.bytes()
            + self.lookups.iter().map(Lookup::bytes).sum::<usize>()
    }
}

/// Keys are a few words, for which a loop beats a call to `memcmp`.
#[inline(always)]
fn starts_with(row: &[Word], key: &[Word]) -> bool {
    row[..key.len()].iter().zip(key).all(|(a, b)| a == b)
}
