//! The extremes of all the terms of one row: the values that could come to be its least or greatest.
//!
//! Each extreme of the payload is a *column*, and each column is a multiset by itself. A few terms
//! lie in a vector, which is searched. Many lie in ordered maps, so that replacing a term and
//! finding the winner take logarithmic time however many there are.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use skewproof_query::Value;

use super::Used;
use crate::payload::PayloadLayout;
use crate::storage::prefetch;
use crate::word::{Boxes, NULL, Word};

/// A vector holds at most this many terms. Maps give way to one at a third of that, so that a row
/// does not change its form with every term.
const FEW_TERMS: usize = 48;

/// About what an ordered map takes for each plain value, and for each boxed one.
const PLAIN_BYTES: usize = 28;
const BOXED_BYTES: usize = 28 + 3 * size_of::<Value>() / 2;

const MISSING: &str = "a term that leaves has the values that it entered with";

pub(super) enum Candidates {
    /// A word of each column for each term. Words that lie together need not be from the same term.
    Few(Vec<Word>),
    Many(Box<Many>),
}

pub(super) struct Many {
    terms: usize,
    columns: Vec<Multiset>,
}

impl Default for Candidates {
    fn default() -> Self {
        Self::Few(Vec::new())
    }
}

impl Candidates {
    /// With one term, and room for a few more.
    pub fn new(term: &[Word]) -> Self {
        let mut words = Vec::with_capacity(4 * term.len());
        words.extend_from_slice(term);
        Self::Few(words)
    }

    /// With the terms whose words these are.
    pub fn of(words: Vec<Word>, width: usize, boxes: &Boxes) -> Self {
        match words.len() > FEW_TERMS * width {
            true => Self::Many(Box::new(Many::of(&words, width, boxes))),
            false => Self::Few(words),
        }
    }

    pub fn words(&self) -> Vec<Word> {
        match self {
            Self::Few(words) => words.clone(),
            Self::Many(many) => many.words(),
        }
    }

    pub fn terms(&self, width: usize) -> usize {
        match self {
            Self::Few(words) => words.len() / width,
            Self::Many(many) => many.terms,
        }
    }

    /// Takes out one term if there is an old one, and puts one in if there is a new one.
    #[inline]
    pub fn replace(&mut self, old: Option<&[Word]>, new: Option<&[Word]>, boxes: &Boxes) {
        let width = old.or(new).map_or(0, <[Word]>::len);
        match self {
            Self::Few(words) => {
                replace_among_few(words, old, new);
                if words.len() > FEW_TERMS * width {
                    *self = Self::Many(Box::new(Many::of(words, width, boxes)));
                }
            }
            Self::Many(many) => {
                many.replace(old, new, boxes);
                if many.terms <= FEW_TERMS / 3 {
                    *self = Self::Few(many.words());
                }
            }
        }
    }

    #[inline]
    pub fn prefetch(&self) {
        if let Self::Few(words) = self {
            prefetch(words.as_ptr());
            prefetch(words.as_ptr_range().end);
        }
    }

    pub fn has_one_term(&self, width: usize) -> bool {
        matches!(self, Self::Few(words) if words.len() == width)
    }

    /// The least or greatest value of a column, or NULL if it has none.
    pub fn winner(&self, layout: &PayloadLayout, column: usize, boxes: &Boxes) -> Word {
        let (extreme, form) = (&layout.extremes[column], layout.form());
        let winner = |held, word| extreme.winner(form, held, word, boxes);
        match self {
            Self::Few(words) => {
                let words = words[column..].iter().step_by(form.extremes);
                words.copied().fold(NULL, winner)
            }
            Self::Many(many) => {
                let [plain, boxed] = many.columns[column].ends(extreme.wins);
                winner(plain, boxed)
            }
        }
    }

    pub fn mark(&self, used: &mut Used) {
        match self {
            Self::Few(words) => used.mark_all(words),
            Self::Many(many) => {
                let boxed = many.columns.iter().flat_map(|column| column.boxed.values());
                boxed.for_each(|(word, _)| used.mark(*word));
            }
        }
    }

    #[inline]
    pub fn bytes(&self) -> usize {
        match self {
            Self::Few(words) => words.capacity() * size_of::<Word>(),
            Self::Many(many) => many.columns.iter().map(Multiset::bytes).sum(),
        }
    }
}

#[inline]
fn replace_among_few(words: &mut Vec<Word>, old: Option<&[Word]>, new: Option<&[Word]>) {
    let Some(old) = old else {
        return words.extend_from_slice(new.unwrap_or_default());
    };
    let last = words.len() - old.len();
    for (column, &word) in old.iter().enumerate() {
        // A term that leaves is overwritten with the last one.
        let replacement = new.map_or(words[last + column], |new| new[column]);
        if replacement != word {
            let mut places = words[column..].iter_mut().step_by(old.len());
            *places.find(|held| **held == word).expect(MISSING) = replacement;
        }
    }
    if new.is_none() {
        words.truncate(last);
    }
}

impl Many {
    fn of(words: &[Word], width: usize, boxes: &Boxes) -> Self {
        let columns = Vec::from_iter((0..width).map(|_| Multiset::default()));
        let mut many = Self { terms: 0, columns };
        for term in words.chunks_exact(width) {
            many.replace(None, Some(term), boxes);
        }
        many
    }

    fn replace(&mut self, old: Option<&[Word]>, new: Option<&[Word]>, boxes: &Boxes) {
        self.terms = self.terms + usize::from(new.is_some()) - usize::from(old.is_some());
        for (column, values) in self.columns.iter_mut().enumerate() {
            let [old, new] = [old, new].map(|term| term.map_or(NULL, |term| term[column]));
            if old != new {
                values.remove(old, boxes);
                values.insert(new, boxes);
            }
        }
    }

    /// The same terms in the form for a few.
    fn words(&self) -> Vec<Word> {
        let width = self.columns.len();
        let mut words = vec![NULL; self.terms * width];
        for (column, values) in self.columns.iter().enumerate() {
            let places = words[column..].iter_mut().step_by(width);
            (places.zip(values.words())).for_each(|(place, word)| *place = word);
        }
        words
    }
}

/// How many terms have each value, other than NULL.
#[derive(Default)]
struct Multiset {
    plain: BTreeMap<Word, usize>,
    /// The words of boxed values are not in the values' order.
    boxed: BTreeMap<Value, (Word, usize)>,
}

impl Multiset {
    fn insert(&mut self, word: Word, boxes: &Boxes) {
        match boxes.get(word) {
            Some(value) => self.boxed.entry(value.clone()).or_insert((word, 0)).1 += 1,
            None if word == NULL => {}
            None => *self.plain.entry(word).or_default() += 1,
        }
    }

    fn remove(&mut self, word: Word, boxes: &Boxes) {
        if let Some(value) = boxes.get(word) {
            let (_, terms) = self.boxed.get_mut(value).expect(MISSING);
            *terms -= 1;
            if *terms == 0 {
                self.boxed.remove(value);
            }
        } else if word != NULL {
            match self.plain.entry(word) {
                Entry::Occupied(terms) if *terms.get() == 1 => drop(terms.remove()),
                Entry::Occupied(mut terms) => *terms.get_mut() -= 1,
                Entry::Vacant(_) => unreachable!("{MISSING}"),
            }
        }
    }

    /// The least or the greatest plain word, and the same among the boxed ones.
    fn ends(&self, wins: Ordering) -> [Word; 2] {
        let (plain, boxed) = match wins {
            Ordering::Greater => (self.plain.last_key_value(), self.boxed.last_key_value()),
            _ => (self.plain.first_key_value(), self.boxed.first_key_value()),
        };
        [
            plain.map_or(NULL, |(word, _)| *word),
            boxed.map_or(NULL, |(_, (word, _))| *word),
        ]
    }

    fn words(&self) -> impl Iterator<Item = Word> {
        let plain = self.plain.iter().map(|(word, terms)| (*word, *terms));
        let all = plain.chain(self.boxed.values().copied());
        all.flat_map(|(word, terms)| std::iter::repeat_n(word, terms))
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.plain.len() * PLAIN_BYTES + self.boxed.len() * BOXED_BYTES
    }
}
