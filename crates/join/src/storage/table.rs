//! Rows that start with a unique key, found by all of the key or by some of its columns.

use super::index::{Index, Search, hash};
use super::lookup::{Lookup, LookupShape};
use super::{Batch, NO_ROW, RowMut, Rows, STRIDE, Width};
use crate::payload::Layout;
use crate::word::{Boxes, Word};

/// How many keys are updated between asking for memory and using it.
const LAG: usize = 8;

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

    /// Calls `apply` for each of at most a stride of rows, with its position, the number of the
    /// row that has its key, and that row. A new key gets a row of zeros.
    #[inline(always)]
    pub fn update(&mut self, batch: Batch<'_>, mut apply: impl FnMut(usize, u32, RowMut<'_>)) {
        self.index.reserve(batch.len());
        let before = self.rows.len();
        unrolled!(self.keys, |keys| self.update_keys(keys, batch, &mut apply));
        if self.rows.len() > before {
            self.lookups
                .iter_mut()
                .for_each(|lookup| lookup.catch_up(&self.rows));
        }
    }

    /// Each turn asks for one key's bucket, for an earlier key's row, and updates the row of a key
    /// earlier still. So memory and the processor work at the same time.
    #[inline(always)]
    fn update_keys(
        &mut self,
        keys: usize,
        batch: Batch<'_>,
        apply: &mut impl FnMut(usize, u32, RowMut<'_>),
    ) {
        let key = |index: usize| &batch.words[index * batch.width.words..][..keys];
        let searches = &mut [Search::default(); STRIDE][..batch.len()];
        for turn in 0..searches.len() + 2 * LAG {
            if let Some(search) = searches.get_mut(turn) {
                *search = self.index.begin(hash(key(turn).iter().copied()));
            }
            if let Some(search) = searches.get_mut(turn.wrapping_sub(LAG))
                && let Some(row) = self.index.guess(search)
            {
                self.rows.prefetch(row);
            }
            let Some(index) = turn.checked_sub(2 * LAG) else {
                continue;
            };
            let (search, key) = (searches[index], key(index));
            let row = match search.hit(|row| starts_with(self.rows.words(row), key)) {
                Some(row) => row,
                None => self.find_or_push(search.hash, key),
            };
            apply(index, row, self.rows.get_mut(row));
        }
    }

    #[inline(always)]
    fn find_or_push(&mut self, hash: u32, key: &[Word]) -> u32 {
        let place = self
            .index
            .find(hash, |row| starts_with(self.rows.words(row), key));
        let row = place.row.unwrap_or(self.rows.len());
        if place.row.is_none() {
            self.rows.push().words[..key.len()].copy_from_slice(key);
            self.index.put(&place, hash, row);
        }
        row
    }

    /// Adds the payloads of at most a stride of rows to those at `place`, and returns where.
    pub fn add<'a>(
        &mut self,
        place: Width,
        batch: Batch<'_>,
        layout: &Layout,
        boxes: &Boxes,
        found: &'a mut [u32; STRIDE],
    ) -> &'a [u32] {
        let key = self.key_width();
        self.update(
            batch,
            #[inline(always)]
            |index, number, row| {
                found[index] = number;
                layout.add(row.after(place), batch.row(index).after(key), boxes);
            },
        );
        &found[..batch.len()]
    }

    /// Adds at most a stride of rows to a table that has their shape.
    pub fn combine(&mut self, batch: Batch<'_>, layout: &Layout, boxes: &Boxes) {
        self.add(self.key_width(), batch, layout, boxes, &mut [0; STRIDE]);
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
