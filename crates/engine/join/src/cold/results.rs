//! The hot *results* in a snapshot: the rows of nodes' relations, and what those lack from heavy keys.
//!
//! A hot result may sum inputs that have frozen, so a cell that is [attached](super::attach) cannot work it out
//! again. A page of them is saved as:
//!
//! ```text
//! header   postcard: the segments' encoding, a `Header`, and a `Rest`
//! words    a table as in a footer: each row's key, its payload, and its number of terms if it can shrink
//! ```
//!
//! Unlike inputs, results can be done without. A build that cannot read them joins the inputs again.

use std::iter::repeat_n;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_aggregate::ExactSum;
use skewproof_query::Value;

use super::column::PADDING;
use super::footer::{ENCODING, put_table, take_table};
use super::record::terms_at;
use super::{put, take};
use crate::page::Content;
use crate::patch::retain;
use crate::plan::{Ledger, Relation};
use crate::repeats::Repeats;
use crate::signed::Totals;
use crate::storage::{Block, STRIDE, Width};
use crate::word::{Boxes, Word, is_boxed};
use crate::{Cell, Kept, Malformed, Page, PageSlots, saved};

/// Stands for the next of a page's values.
const BOXED: Word = 1;
/// This word and the boxed ones after it stand for the page's first value and those after it, once more.
const REPEATED: Word = 2;
const UNFIT: Malformed =
    Malformed("saved results have the encoding or the columns of another build");

#[derive(Clone)]
pub(crate) struct ResultsPage {
    /// The relation that its rows are of.
    number: usize,
    relation: Arc<Relation>,
    /// If so, its rows are a key with its base and with what is pending. Otherwise they are a table's.
    is_heavy_key: bool,
    rows: Arc<Block>,
    boxes: Arc<Boxes>,
    /// For each row that has candidates, its number of terms and then their extremes.
    candidates: Vec<Word>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Header {
    relation: usize,
    is_heavy_key: bool,
    columns: Vec<saved::Column>,
    words: usize,
}

#[derive(Default, Serialize, Deserialize)]
struct Rest {
    /// The rows' boxed values, and then those of `terms`.
    values: Vec<Value>,
    sums: Vec<ExactSum>,
    terms: Vec<Word>,
}

/// A page that has been read, with the words of the cell that read it.
pub(super) struct Results {
    pub relation: usize,
    pub is_heavy_key: bool,
    pub rows: Block,
    terms: Vec<Word>,
}

impl Header {
    /// It comes with the width of what follows the key in a row.
    fn new(number: usize, relation: &Relation, is_heavy_key: bool) -> (Self, Width) {
        let width = match is_heavy_key {
            true => relation.layout.width(),
            false => relation.stored_width(),
        };
        let header = Self {
            relation: number,
            is_heavy_key,
            columns: saved::Column::all_of(relation),
            words: width.words,
        };
        (header, width)
    }
}

impl ResultsPage {
    /// Its rows, unless they are a heavy key's.
    pub fn table_rows(&self) -> Option<&Block> {
        (!self.is_heavy_key).then_some(&self.rows)
    }

    /// Its header, and where in a row and how wide its own part is.
    fn shape(&self) -> (Header, Width, Width) {
        let (header, width) = Header::new(self.number, &self.relation, self.is_heavy_key);
        let place = match self.is_heavy_key {
            true => Width::of_words(self.relation.keys.len()),
            false => self.relation.place,
        };
        (header, place, width)
    }

    /// The numbers of the rows that hold something.
    pub fn held_rows(&self) -> Vec<usize> {
        let (_, place, width) = self.shape();
        let is_held = |at: &usize| !self.rows.row(*at).after(place).first(width).is_zero();
        (0..self.rows.batch().len()).filter(is_held).collect()
    }

    /// Keeps only some rows of a table.
    pub fn narrow(&mut self, slots: &PageSlots) {
        if !self.candidates.is_empty() {
            let (all, relation) = (std::mem::take(&mut self.candidates), &*self.relation);
            let words = self.rows.words.iter().skip(terms_at(relation));
            let (words, mut rest) = (words.step_by(self.rows.width.words), &all[..]);
            for (slot, _) in (0..)
                .zip(words)
                .filter(|it| Totals::names_candidates(*it.1))
            {
                let own;
                (own, rest) = rest.split_at(1 + rest[0] as usize * relation.layout.extremes.len());
                self.candidates
                    .extend(own.iter().filter(|_| slots.has(slot)));
            }
        }
        self.rows = slots.of(&self.rows).into();
    }

    /// `None` if it has no rows.
    pub fn save(&self) -> Option<Vec<u8>> {
        let (relation, keys) = (&*self.relation, self.relation.keys.len());
        let (header, place, width) = self.shape();
        let (mut words, mut rest, mut rows) = (Vec::new(), Rest::default(), 0);
        let (stored, mut candidates) = (self.rows.batch(), self.candidates.iter().copied());
        for row in self.held_rows().into_iter().map(|at| stored.row(at)) {
            let own = row.after(place).first(width);
            rows += 1;
            words.extend_from_slice(&row.words[..keys]);
            words.extend_from_slice(own.words);
            rest.sums.extend_from_slice(own.sums);
            if let Some(terms) = words.last_mut().filter(|it| Totals::names_candidates(**it))
                && let Some(count) = candidates.next()
            {
                *terms = count;
                let extremes = count as usize * relation.layout.extremes.len();
                rest.terms.extend(candidates.by_ref().take(extremes));
            }
        }
        let (row_words, mut repeats) = (keys + width.words, Repeats::default());
        visit_values(relation, (&mut words, row_words), &mut rest.terms, |word| {
            if let Some(value) = self.boxes.get(*word) {
                let earlier = repeats.earlier(value, rest.values.len() as u32);
                rest.values.extend(earlier.is_none().then(|| value.clone()));
                *word = earlier.map_or(BOXED, |place| REPEATED + Word::from(place));
            }
        });
        let mut out = Vec::new();
        put(&mut out, &(ENCODING, header, rest));
        put_table(&mut out, &words, rows);
        (rows > 0).then_some(out)
    }
}

/// Shows `visit` each word that is a value, in some rows of a relation and in their terms.
fn visit_values(
    relation: &Relation,
    (words, row_words): (&mut [Word], usize),
    terms: &mut [Word],
    mut visit: impl FnMut(&mut Word),
) {
    let columns = Vec::from_iter(relation.value_columns());
    for row in words.chunks_exact_mut(row_words) {
        columns.iter().for_each(|(at, _)| visit(&mut row[*at]));
    }
    terms.iter_mut().for_each(visit);
}

impl Cell {
    /// The pages that a [snapshot](Self::snapshot) needs besides its own, so that it can be attached. They are
    /// numbered like aliases, after the last. `None` if nothing is frozen, or the cell cannot be attached.
    pub fn snapshot_results(&mut self) -> Option<Vec<Page>> {
        // Rows from other views are not saved.
        (!self.program.view.reads_views()).then(|| self.all_results())?
    }

    pub(super) fn all_results(&mut self) -> Option<Vec<Page>> {
        let (program, took_over_at) = (Arc::clone(&self.program), self.lineage.took_over_at);
        // Pages hold no leaders, and no counts beyond 128 bits.
        if self.frozen_size().rows == 0
            || program.view.ranking().is_some()
            || self.upkeep.iter().any(|it| it.totals.has_overflows())
        {
            return None;
        }
        let (boxes, mut pages) = (Arc::new(self.dictionary.boxes().clone()), Vec::new());
        let hot = |number: usize, is_heavy_key, rows, candidates| {
            Content::Results(Box::new(ResultsPage {
                number,
                relation: Arc::clone(&program.relations[number]),
                is_heavy_key,
                rows,
                boxes: Arc::clone(&boxes),
                candidates,
            }))
        };
        let mut add = |alias: usize, (number, changed_at, content)| {
            pages.push(Page {
                relation: Arc::clone(&program.relations[alias]),
                alias,
                number,
                changed_at: took_over_at.max(changed_at),
                content,
            });
        };
        for relation in program.inputs.len()..program.relations.len() {
            (self.frozen_pages(relation).into_iter()).for_each(|page| add(relation, page));
            let shared = Vec::from_iter(self.target(relation).0.table_mut().rows.share());
            for (number, (rows, changed_at)) in (1..).zip(shared) {
                let candidates = self.candidates_in(relation, &rows);
                let content = hot(relation, false, rows, candidates);
                add(relation, (number, changed_at, content));
            }
        }
        for (slot, operand, rows, changed_at) in self.heavy.snapshot() {
            let content = hot(operand, true, rows.into(), Vec::new());
            let root = program.factors[0].relation;
            add(root, (u32::MAX - slot, changed_at, content));
        }
        Some(pages)
    }

    /// Candidates are not copied on write, so a snapshot copies them at once.
    fn candidates_in(&self, number: usize, rows: &Block) -> Vec<Word> {
        let (relation, totals) = (&self.program.relations[number], &self.upkeep[number].totals);
        let mut candidates = Vec::new();
        if totals.has_candidates() {
            let words = rows.words.iter().skip(terms_at(relation));
            for &word in
                (words.step_by(rows.width.words)).filter(|it| Totals::names_candidates(**it))
            {
                candidates.push(totals.terms(word, &relation.layout));
                candidates.extend(totals.extremes_of_terms(word));
            }
        }
        candidates
    }

    /// Reads a saved page, whose checksum has been found right.
    pub(super) fn read_results(
        &mut self,
        bytes: &[u8],
        kept: &mut Kept,
    ) -> Result<Results, Malformed> {
        let padded = [bytes, &[0; PADDING]].concat();
        let bytes = &mut padded.strip_prefix(&[ENCODING]).ok_or(UNFIT)?;
        let header: Header = take(bytes);
        let relation = self.program.relations.get(header.relation).ok_or(UNFIT)?;
        let (expected, width) = Header::new(header.relation, relation, header.is_heavy_key);
        if header != expected {
            return Err(UNFIT);
        }
        let (rest, width): (Rest, _) = (take(bytes), Width::of_words(relation.keys.len()) + width);
        let (mut words, mut terms, mut sums) = (take_table(bytes), rest.terms, rest.sums);
        let (mut values, mut interned) = (rest.values.iter(), Vec::new());
        visit_values(relation, (&mut words, width.words), &mut terms, |word| {
            if let Some(value) = (*word == BOXED).then(|| values.next()).flatten() {
                *word = self.dictionary.intern(value);
                interned.push(*word);
            } else if is_boxed(*word) {
                *word = interned[(*word - REPEATED) as usize];
            }
        });
        if let Some(kept) = kept.take(words.len() / width.words)? {
            if !terms.is_empty() {
                let counts = words
                    .chunks_exact(width.words)
                    .map(|it| it[width.words - 1]);
                let listed = |count| if count > 1 { count as usize } else { 0 };
                let of_terms = counts
                    .zip(&kept)
                    .flat_map(|(count, kept)| repeat_n(*kept, listed(count)));
                retain(
                    &mut terms,
                    &Vec::from_iter(of_terms),
                    relation.layout.extremes.len(),
                );
            }
            retain(&mut words, &kept, width.words);
            retain(&mut sums, &kept, width.sums);
        }
        Ok(Results {
            relation: header.relation,
            is_heavy_key: header.is_heavy_key,
            rows: Block { width, words, sums },
            terms,
        })
    }

    /// Stores the rows of a table's page, none of which the relation has yet.
    pub(super) fn store_results(&mut self, results: Results) {
        let (number, mut rows, mut terms) =
            (results.relation, results.rows, results.terms.into_iter());
        let relation = Arc::clone(&self.program.relations[number]);
        let (layout, key) = (&relation.layout, Width::of_words(relation.keys.len()));
        if relation.ledger == Ledger::Terms && !layout.extremes.is_empty() {
            let (totals, boxes) = (&mut self.upkeep[number].totals, self.dictionary.boxes());
            for count in (rows.column_mut(rows.width.words - 1)).filter(|count| **count > 1) {
                let extremes = terms.by_ref().take(*count as usize * layout.extremes.len());
                *count = totals.restore(extremes.collect(), layout, boxes);
            }
        }
        for stride in rows.batch().chunks(STRIDE) {
            let (mut target, found) = (self.target(number).0, &mut [0; STRIDE]);
            let found = target.table_mut().locate(stride, found);
            target.edit(found, |at, stored| {
                let saved = stride.row(at).after(key);
                stored.words[..saved.words.len()].copy_from_slice(saved.words);
                stored.sums[..saved.sums.len()].clone_from_slice(saved.sums);
            });
            self.propagate(number);
        }
    }
}
