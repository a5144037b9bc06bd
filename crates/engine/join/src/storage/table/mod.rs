//! A hash table of rows that start with a unique key, with secondary indexes on parts of that key.
//!
//! A table can be the *parent* of another, its *child*, whose key includes all the columns of the
//! parent's key. The last word of each parent row is then the head of a chain, which links the
//! child's rows that have that key. A *lookup* is a secondary index: a parent table that holds
//! nothing but keys and heads.
//!
//! Finding a batch of keys takes two steps. First each key is given the first row with the same
//! hash, as a *guess*, and those rows are prefetched. Then the keys are compared, and the rare
//! wrong guesses are corrected one by one.

mod free;
mod parents;
mod removal;
mod usage;

use self::removal::Spare;
use self::usage::Usage;
use super::index::Index;
use super::{Batch, Chains, NO_ROW, Rows, STRIDE, SelectionVector, Width, prefetch, unrolled};
use crate::payload::{PayloadLayout, with_form};
use crate::word::{Boxes, Word};

#[derive(Clone, Default)]
pub(crate) struct TableShape {
    /// How many words of a row are its key.
    pub keys: usize,
    pub width: Width,
    /// The key columns of each secondary index.
    pub lookups: Vec<Vec<usize>>,
    /// Whether it has parents other than its lookups.
    pub has_parents: bool,
    /// Whether its rows can be taken out of their parents' chains.
    pub is_removable: bool,
}

impl TableShape {
    /// For rows that are a key and one payload.
    pub fn simple(keys: usize, layout: &PayloadLayout) -> Self {
        Self {
            keys,
            width: Width::of_words(keys) + layout.width(),
            ..Self::default()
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
    /// The chains of its child's rows, if it is a parent.
    pub chains: Chains,
    lookups: Vec<Lookup>,
    is_child: bool,
    is_removable: bool,
    /// The rows that its parents have yet to chain: all from this one on, and some reused ones.
    unlinked: (u32, Vec<u32>),
    /// The rows of a parent that have got a first child, if they are noted.
    gained: Option<Vec<u32>>,
    spare: Spare,
    pub usage: Usage,
}

impl Table {
    pub fn new(shape: &TableShape) -> Self {
        let lookup = |columns: &Vec<usize>| Lookup {
            columns: columns.clone(),
            parent: Self::new(&TableShape {
                keys: columns.len(),
                width: Width::of_words(columns.len() + 1),
                ..TableShape::default()
            }),
        };
        Self {
            rows: Rows::new(shape.width),
            keys: shape.keys,
            index: Index::new(),
            chains: Chains::default(),
            lookups: shape.lookups.iter().map(lookup).collect(),
            is_child: shape.has_parents || !shape.lookups.is_empty(),
            is_removable: shape.is_removable,
            unlinked: (0, Vec::new()),
            gained: None,
            spare: Spare::default(),
            usage: Usage::default(),
        }
    }

    /// Where a row's key ends.
    #[inline]
    pub fn key_width(&self) -> Width {
        Width::of_words(self.keys)
    }

    pub fn is_removable(&self) -> bool {
        self.is_removable
    }

    /// Makes room in the index for this many more keys.
    pub fn reserve(&mut self, keys: usize) {
        self.index.reserve(keys);
    }

    /// The row for the key of each of at most a stride of rows. A new key gets a row of zeros.
    pub fn locate<'a>(&mut self, batch: Batch<'_>, found: &'a mut [u32; STRIDE]) -> &'a [u32] {
        let found = &mut found[..batch.len()];
        self.locate_keys(Keys::of(batch), found);
        self.usage.note_writes(found);
        found
    }

    fn locate_keys(&mut self, keys: Keys<'_>, found: &mut [u32]) {
        let mut wrong = SelectionVector::new();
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
        layout: &PayloadLayout,
        boxes: &Boxes,
        found: &'a mut [u32; STRIDE],
    ) -> &'a [u32] {
        let (found, mut wrong) = (&mut found[..batch.len()], SelectionVector::new());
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
        self.usage.note_writes(found);
        found
    }

    /// Gives each key the first row with its hash, which is nearly always its own, and prefetches
    /// that. A key with a new hash gets a new row.
    fn guess_or_put(&mut self, keys: Keys<'_>, found: &mut [u32]) {
        let hashes = &mut [0; STRIDE][..found.len()];
        let missed = self.guess(keys, hashes, found);
        if self.has_free_rows() {
            return self.put_in_free_rows(keys, &missed, hashes, found);
        }
        let (mut new, mut next) = (SelectionVector::new(), self.rows.len());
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
    fn correct(&mut self, keys: Keys<'_>, wrong: &SelectionVector, found: &mut [u32]) {
        for index in wrong.iter() {
            let key = keys.get(index, self.keys);
            found[index] = self.find_or_put(key).unwrap_or_else(|| self.put_key(key));
        }
        self.link_when(STRIDE);
    }

    /// The key's row. If there is none, the key is entered in the index, and the caller must give
    /// it to [`Table::put_key`] next.
    #[inline(always)]
    fn find_or_put(&mut self, key: &[Word]) -> Option<u32> {
        let new = self.next_row();
        let Self { index, rows, .. } = self;
        index.find_or_put(index.hash(key), new, |row| {
            starts_with(rows.words(row), key)
        })
    }

    /// Gives each key its hash, and the first row with that hash in its own bucket, which is
    /// prefetched. Returns the keys that have none there.
    fn guess(&self, keys: Keys<'_>, hashes: &mut [u32], guesses: &mut [u32]) -> SelectionVector {
        let homes = &mut [self.index.home(0); STRIDE][..hashes.len()];
        unrolled!(self.keys, 1 | 2 | 3, |width| {
            for (index, (slot, home)) in hashes.iter_mut().zip(&mut *homes).enumerate() {
                *slot = self.index.hash(keys.get(index, width));
                *home = self.index.home(*slot);
                prefetch(*home);
            }
        });
        let (mut missed, searches) = (SelectionVector::new(), hashes.iter().zip(&*homes));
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

    #[inline]
    pub fn find(&self, key: &[Word]) -> Option<u32> {
        self.index.find(self.index.hash(key), |row| {
            starts_with(self.rows.words(row), key)
        })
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

    pub fn bytes(&self) -> usize {
        let lookups = self.lookups.iter().map(|lookup| lookup.parent.bytes());
        let own = self.rows.bytes() + self.index.bytes() + self.chains.bytes();
        own + self.spare.bytes() + self.usage.bytes() + lookups.sum::<usize>()
    }
}

/// Keys are a few words, for which a loop beats a call to `memcmp`.
#[inline(always)]
fn starts_with(row: &[Word], key: &[Word]) -> bool {
    let pairs = row[..key.len()].iter().zip(key);
    pairs.fold(0, |differ, (a, b)| differ | (a ^ b)) == 0
}
