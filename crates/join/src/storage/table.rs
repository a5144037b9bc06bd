//! Rows that start with a unique key, found by all of the key or by some of its columns.
//!
//! A table can be the *parent* of another, whose key has all of its columns. The last word of each
//! of its rows is then the head of a chain: the child's rows that have that key. A lookup is a
//! parent that holds nothing else.

use super::index::{Index, hash};
use super::{Batch, Chain, Chains, NO_ROW, Picks, Rows, STRIDE, Width, prefetch, unrolled};
use crate::payload::{Layout, with_form};
use crate::word::{Boxes, Word};

#[derive(Clone)]
pub(crate) struct TableShape {
    /// How many words of a row are its key.
    pub keys: usize,
    pub width: Width,
    /// The columns of each.
    pub lookups: Vec<Vec<usize>>,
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
        let known = self.lookups.iter().position(|known| *known == columns);
        known.unwrap_or_else(|| {
            self.lookups.push(columns);
            self.lookups.len() - 1
        })
    }
}

/// At most a stride of keys, which start `step` words apart.
#[derive(Clone, Copy)]
struct Keys<'a> {
    words: &'a [Word],
    step: usize,
}

impl<'a> Keys<'a> {
    fn of(batch: Batch<'a>) -> Self {
        Self {
            words: batch.words,
            step: batch.width.words,
        }
    }

    #[inline(always)]
    fn get(self, index: usize, width: usize) -> &'a [Word] {
        &self.words[index * self.step..][..width]
    }
}

struct Lookup {
    columns: Vec<usize>,
    parent: Table,
}

pub(crate) struct Table {
    pub rows: Rows,
    keys: usize,
    index: Index,
    /// Of its child's rows, if it is a parent.
    pub chains: Chains,
    lookups: Vec<Lookup>,
}

impl Table {
    pub fn new(shape: &TableShape) -> Self {
        let lookup = |columns: &Vec<usize>| Lookup {
            columns: columns.clone(),
            parent: Self::new(&TableShape {
                keys: columns.len(),
                width: Width::of_words(columns.len() + 1),
                lookups: Vec::new(),
            }),
        };
        Self {
            rows: Rows::new(shape.width),
            keys: shape.keys,
            index: Index::new(),
            chains: Chains::default(),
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
        let found = &mut found[..batch.len()];
        self.locate_keys(Keys::of(batch), found);
        found
    }

    /// The same for the keys that are in some `columns` of some of another table's `rows`.
    pub fn locate_parents(&mut self, child: &Rows, columns: &[usize], rows: &mut [u32]) {
        let step = columns.len();
        let mut words = vec![0; rows.len() * step];
        // Rows with one parent often come together, and then it is sought once.
        let (mut distinct, mut last) = (0, None);
        for slot in rows.iter_mut() {
            let row = child.words(*slot);
            let mut differs = Word::from(last.is_none());
            for (word, &column) in words[distinct * step..].iter_mut().zip(columns) {
                *word = row[column];
                differs |= row[column] ^ last.unwrap_or(row)[column];
            }
            (distinct, last) = (distinct + usize::from(differs != 0), Some(row));
            *slot = distinct as u32 - 1;
        }
        let (words, found) = (&words[..], &mut [0; STRIDE][..distinct]);
        self.locate_keys(Keys { words, step }, found);
        rows.iter_mut()
            .for_each(|slot| *slot = found[*slot as usize]);
    }

    fn locate_keys(&mut self, keys: Keys<'_>, found: &mut [u32]) {
        let mut wrong = Picks::new();
        self.guess_or_put(keys, found);
        unrolled!(self.keys, 1 | 2 | 3, |width| {
            for (index, &guess) in found.iter().enumerate() {
                if !starts_with(self.rows.words(guess), keys.get(index, width)) {
                    wrong.push_if(index, true);
                }
            }
        });
        self.correct(keys, &wrong, found);
    }

    /// Adds the payloads of at most a stride of rows at `place` in the rows that have their keys,
    /// and returns those rows.
    pub fn absorb<'a>(
        &mut self,
        batch: Batch<'_>,
        place: Width,
        layout: &Layout,
        boxes: &Boxes,
        found: &'a mut [u32; STRIDE],
    ) -> &'a [u32] {
        let (found, mut wrong) = (&mut found[..batch.len()], Picks::new());
        self.guess_or_put(Keys::of(batch), found);
        let rows = self.rows.write(found.iter().copied());
        with_form!(layout.form_under(boxes), |form| {
            let mut rows = rows.for_form(form);
            unrolled!(self.keys, 1 | 2 | 3, |keys| {
                for (index, &guess) in found.iter().enumerate() {
                    let (total, term) = (rows.get(guess), batch.row(index));
                    if !starts_with(total.words, &term.words[..keys]) {
                        wrong.push_if(index, true);
                        continue;
                    }
                    let term = term.after(Width::of_words(keys));
                    layout.add(form, total.after(place), term, boxes);
                }
            })
        });
        self.correct(Keys::of(batch), &wrong, found);
        for index in wrong.iter() {
            let term = batch.row(index).after(self.key_width());
            let total = self.rows.get_mut(found[index]).after(place);
            layout.add(layout.form(), total, term, boxes);
        }
        found
    }

    /// Gives each key the first row with its hash, which is nearly always its own, and prefetches
    /// that. A key with a new hash gets a new row.
    fn guess_or_put(&mut self, keys: Keys<'_>, found: &mut [u32]) {
        let hashes = &mut [0; STRIDE][..found.len()];
        let missed = self.guess(keys, hashes, found);
        let (mut new, mut next) = (Picks::new(), self.rows.len());
        for index in missed.iter() {
            let known = self.index.find_or_put(hashes[index], next, |_| true);
            found[index] = known.unwrap_or(next);
            new.push_if(index, known.is_none());
            next += u32::from(known.is_none());
            known.inspect(|&row| self.rows.prefetch(row));
        }
        unrolled!(self.keys, 1 | 2 | 3, |width| {
            (self.rows).push_keys(new.iter().map(|index| keys.get(index, width)));
        });
    }

    /// Finds the rows of the keys that were guessed wrong. Every new row is then in place, so each
    /// whole stride of them is linked.
    fn correct(&mut self, keys: Keys<'_>, wrong: &Picks, found: &mut [u32]) {
        for index in wrong.iter() {
            let key = keys.get(index, self.keys);
            found[index] = self.find_or_put(hash(key), key).unwrap_or_else(|| {
                self.rows.push_keys(std::iter::once(key));
                self.rows.len() - 1
            });
        }
        self.link_when(STRIDE as u32);
    }

    /// Brings the lookups up to date. Until then they lack the last few rows, which wait for others
    /// so that their misses can overlap.
    pub fn update_lookups(&mut self) {
        self.link_when(1);
    }

    fn link_when(&mut self, waiting: u32) {
        for Lookup { columns, parent } in &mut self.lookups {
            while self.rows.len() - parent.chains.len() >= waiting {
                parent.adopt(&self.rows, columns, &mut [0; STRIDE]);
            }
        }
    }

    /// The key's row. If it has none, the next row that is pushed must be its.
    #[inline(always)]
    fn find_or_put(&mut self, hash: u32, key: &[Word]) -> Option<u32> {
        let Self { index, rows, .. } = self;
        index.find_or_put(hash, rows.len(), |row| starts_with(rows.words(row), key))
    }

    /// Gives each key its hash, and the first row with that hash in its own bucket, which is
    /// prefetched. Returns the keys that have none there.
    fn guess(&self, keys: Keys<'_>, hashes: &mut [u32], guesses: &mut [u32]) -> Picks {
        let homes = &mut [self.index.home(0); STRIDE][..hashes.len()];
        unrolled!(self.keys, 1 | 2 | 3, |width| {
            for (index, (slot, home)) in hashes.iter_mut().zip(&mut *homes).enumerate() {
                *slot = hash(keys.get(index, width));
                *home = self.index.home(*slot);
                prefetch(*home);
            }
        });
        let (mut missed, searches) = (Picks::new(), hashes.iter().zip(&*homes));
        for (index, (guess, (&hash, home))) in guesses.iter_mut().zip(searches).enumerate() {
            *guess = home.guess(hash);
            self.rows.prefetch(*guess);
            missed.push_if(index, *guess == NO_ROW);
        }
        missed
            .iter()
            .for_each(|index| homes[index].prefetch_spill());
        missed
    }

    /// Chains at most a stride of the rows that its child has gained, and returns the parent of each.
    pub fn adopt<'a>(
        &mut self,
        child: &Rows,
        columns: &[usize],
        found: &'a mut [u32; STRIDE],
    ) -> &'a [u32] {
        let new = self.chains.len()..child.len();
        let found = &mut found[..new.len().min(STRIDE)];
        found
            .iter_mut()
            .zip(new)
            .for_each(|(slot, row)| *slot = row);
        self.locate_parents(child, columns, found);
        let mut rows = self.rows.write(found.iter().copied());
        for &row in found.iter() {
            if let Some(head) = rows.get(row).words.last_mut() {
                *head = self.chains.link(*head);
            }
        }
        found
    }

    /// The child's rows under one row of a parent, or under [`NO_ROW`].
    #[inline]
    pub fn chain(&self, row: u32) -> Chain {
        match row {
            NO_ROW => Chain::default(),
            row => Chain::under(self.rows.words(row)),
        }
    }

    #[inline]
    pub fn find(&self, key: &[Word]) -> Option<u32> {
        self.index
            .find(hash(key), |row| starts_with(self.rows.words(row), key))
    }

    /// Fills `found` with the row, or [`NO_ROW`], for each of the keys that lie in `words`.
    pub fn find_all(&self, words: &[Word], found: &mut [u32]) {
        let hashes = &mut [0; STRIDE][..found.len()];
        let step = self.keys;
        let keys = Keys { words, step };
        for index in self.guess(keys, hashes, found).iter() {
            found[index] = self.index.find(hashes[index], |_| true).unwrap_or(NO_ROW);
        }
        unrolled!(step, 1 | 2 | 3, |step| {
            for (index, (slot, &hash)) in found.iter_mut().zip(&*hashes).enumerate() {
                let is_it = |row| starts_with(self.rows.words(row), keys.get(index, step));
                if *slot != NO_ROW && !is_it(*slot) {
                    *slot = self.index.find(hash, is_it).unwrap_or(NO_ROW);
                }
            }
        });
    }

    /// The parent that a lookup is.
    #[inline]
    pub fn lookup(&self, lookup: usize) -> &Self {
        &self.lookups[lookup].parent
    }

    /// The rows with these values in a lookup's columns.
    pub fn walk<'a>(&'a self, lookup: usize, key: &[Word]) -> impl Iterator<Item = u32> + use<'a> {
        let parent = self.lookup(lookup);
        let chain = parent.chain(parent.find(key).unwrap_or(NO_ROW));
        parent.chains.rows(chain)
    }

    /// Shows `visit` the child's rows under each of the `len` keys in `words`, with the key's
    /// position. The chains are walked side by side.
    pub fn walk_all(&self, words: &[Word], len: usize, mut visit: impl FnMut(usize, u32)) {
        let mut chains = Vec::new();
        for first in (0..len).step_by(STRIDE) {
            let found = &mut [NO_ROW; STRIDE][..STRIDE.min(len - first)];
            self.find_all(&words[first * self.keys..], found);
            let labelled = (0..).zip(found.iter().map(|&row| self.chain(row)));
            chains.extend(labelled.filter(|(_, chain)| chain.len > 0));
            while !chains.is_empty() {
                (self.chains).advance(&mut chains, STRIDE, |key, row| {
                    visit(first + key as usize, row)
                });
            }
        }
    }

    pub fn bytes(&self) -> usize {
        let lookups = self.lookups.iter().map(|lookup| lookup.parent.bytes());
        self.rows.bytes() + self.index.bytes() + self.chains.bytes() + lookups.sum::<usize>()
    }
}

/// Keys are a few words, for which a loop beats a call to `memcmp`.
#[inline(always)]
fn starts_with(row: &[Word], key: &[Word]) -> bool {
    let pairs = row[..key.len()].iter().zip(key);
    pairs.fold(0, |differ, (a, b)| differ | (a ^ b)) == 0
}
