//! A row as a segment holds it, which refers to nothing else in the cell.
//!
//! A *record* has the row's words, but an [ordinal](Layout::ordinal) for a boxed key and 1 for any
//! other boxed value. The word that names a sum's candidates has the number of its terms, and the head
//! of a list of panes has their number. More words follow: the latest expiry of each list, and the due
//! time. The rest is in the record's *tail*, in postcard:
//!
//! ```text
//! the boxed values, and the sums
//! for each relation: the extremes of its terms, and its panes, if it has several of them
//! ```

use skewproof_query::Value;

use super::block::PackedBlock;
use super::layout::{Layout, Role};
use super::{put, take};
use crate::Cell;
use crate::expiry::{PANE_HEADER, expiry_of, head_of};
use crate::plan::{Home, Ledger, Relation};
use crate::storage::{Block, Row, RowMut, Width};
use crate::word::{Boxes, NULL, SIGN, Word, is_boxed, of_int};

const BOXED: Word = 1;
pub(super) const NEVER: i64 = i64::MAX;

#[derive(Default)]
pub(super) struct Record {
    pub words: Vec<Word>,
    pub tail: Vec<u8>,
}

/// When something must happen to frozen rows: by the cell's time or, in a table, by era.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Deadlines {
    /// One must thaw, to lose a pane that is in some term, or to be forgotten as a deletion.
    pub due: i64,
    /// All have lost their last panes, which nothing else depended on.
    pub gone: i64,
}

impl Deadlines {
    pub const OF_NO_ROWS: Self = Self {
        due: NEVER,
        gone: i64::MIN,
    };

    pub fn and(self, other: Self) -> Self {
        Self {
            due: self.due.min(other.due),
            gone: self.gone.max(other.gone),
        }
    }

    pub fn first(&self) -> i64 {
        self.due.min(self.gone)
    }
}

impl Record {
    pub fn equals(&self, words: impl Iterator<Item = Word>, tail: &[u8]) -> bool {
        // `memcmp` is slow on two empty slices, whose addresses are not valid.
        self.words.iter().copied().eq(words) && tail.iter().eq(&self.tail)
    }
}

pub(super) fn terms_at(relation: &Relation) -> usize {
    relation.place.words + relation.layout.width().words
}

/// Where a stored row has the sum of its panes, and how wide that is.
fn sum_of_panes(relation: &Relation) -> (Width, Width) {
    let Relation { place, layout, .. } = relation;
    match relation.ledger {
        Ledger::Weights { .. } => (*place + layout.width(), layout.weights().width()),
        _ => (*place, layout.width()),
    }
}

/// How many of the last words of a pane are values.
fn values_in_pane(relation: &Relation) -> usize {
    match relation.ledger {
        Ledger::Weights { .. } => 0,
        _ => relation.layout.extremes.len(),
    }
}

fn put_values(tail: &mut Vec<u8>, words: &[Word], boxes: &Boxes) {
    for &word in words {
        match boxes.get(word) {
            Some(value) => put(tail, &(BOXED.to_le_bytes(), value)),
            None => tail.extend(word.to_le_bytes()),
        }
    }
}

impl Cell {
    /// Makes `record` of a hot row, and returns its deadlines.
    pub(super) fn record(&self, table: usize, row: u32, record: &mut Record) -> Deadlines {
        let (layout, boxes) = (&*self.tier(table).layout, self.dictionary.boxes());
        let (stored, Record { words, tail }) = (self.numbered(table).rows.get(row), record);
        words.clear();
        tail.clear();
        words.extend(&stored.words[..layout.width.words]);
        for &at in &layout.value_columns {
            if let Some(value) = boxes.get(words[at]) {
                put(tail, value);
                words[at] = match at < layout.keys {
                    true => layout.ordinal(words[at], boxes),
                    false => BOXED,
                };
            }
        }
        stored.sums.iter().for_each(|sum| put(tail, sum));
        let mut deadlines = Deadlines::OF_NO_ROWS;
        for (number, relation) in &layout.relations {
            if relation.ledger == Ledger::Terms {
                let (at, totals) = (terms_at(relation), &self.upkeep[*number].totals);
                put_values(tail, &totals.extremes_of_terms(words[at]), boxes);
                words[at] = totals.terms(words[at], &relation.layout);
            }
            let Some(Some(panes)) = self.panes.get(*number) else {
                let own = stored.after(relation.place).first(relation.stored_width());
                deadlines.gone = if own.is_zero() { deadlines.gone } else { NEVER };
                continue;
            };
            let (head, mut latest) = (head_of(relation), NULL);
            let list = panes.list(words[head]);
            words[head] = list.len() as Word;
            for pane in list {
                let expiry = expiry_of(pane.words);
                latest = latest.max(of_int(expiry));
                deadlines = deadlines.and(Deadlines {
                    due: expiry,
                    gone: expiry,
                });
                if words[head] > 1 {
                    put_pane(tail, relation, pane, boxes);
                }
            }
            words.push(latest);
        }
        match deadlines.due < NEVER && self.is_in_no_term(layout, table, row) {
            true => deadlines.due = NEVER,
            false => deadlines.gone = NEVER,
        }
        if self.program.view.table().is_some() && layout.relations[0].0 == 0 {
            deadlines.due = self.deleted_at(row).unwrap_or(NEVER);
        }
        words.push(of_int(deadlines.due).wrapping_add(1));
        deadlines
    }

    /// If so, that stays true while the row is frozen, since whatever could join it thaws it first.
    fn is_in_no_term(&self, layout: &Layout, table: usize, row: u32) -> bool {
        let Home::Operand { node, .. } = layout.relations[0].1.home else {
            return false;
        };
        let (node, table) = (&self.program.nodes[node], self.numbered(table));
        let has_no_facts = || {
            let facts = node.star.as_ref().map(|star| node.sources[star.fact].table);
            let none_frozen = facts.is_some_and(|facts| self.frozen_tier(facts).is_none());
            none_frozen || table.usage.has_all_children(row)
        };
        // Signed panes may cancel each other only until one expires.
        let (words, mut relations) = (table.rows.words(row), layout.relations.iter());
        relations.any(|(_, it)| {
            !it.layout.holds_any(&words[it.place.words..])
                && (!it.has_slices || words[head_of(it)] == 0)
        }) || (matches!(layout.role, Role::Dimension { .. }) && has_no_facts())
    }
}

fn put_pane(tail: &mut Vec<u8>, relation: &Relation, pane: Row<'_>, boxes: &Boxes) {
    put(tail, &expiry_of(pane.words));
    let Row { words, sums } = pane.after(PANE_HEADER);
    let (counts, values) = words.split_at(words.len() - values_in_pane(relation));
    counts.iter().for_each(|count| put(tail, count));
    put_values(tail, values, boxes);
    sums.iter().for_each(|sum| put(tail, sum));
}

/// Reads one record. Its parts must be asked for in order, and the last ones may be left out.
pub(crate) struct RecordReader<'a, F> {
    layout: &'a Layout,
    block: &'a PackedBlock,
    row: usize,
    tail: &'a [u8],
    /// How many lists of panes have been read.
    lists: usize,
    /// Gives a boxed value its word.
    word_of: F,
}

pub(super) fn due_of(layout: &Layout, block: &PackedBlock, row: usize) -> i64 {
    (block.word(row, layout.due_column()).wrapping_sub(1) ^ SIGN).cast_signed()
}

impl<'a, F: FnMut(Value) -> Word> RecordReader<'a, F> {
    pub fn new(layout: &'a Layout, block: &'a PackedBlock, row: usize, word_of: F) -> Self {
        Self {
            layout,
            block,
            row,
            tail: block.tail(row),
            lists: 0,
            word_of,
        }
    }

    /// Fills the start of a row, with numbers of terms and of panes where it would name them.
    pub fn fill(&mut self, out: RowMut<'_>) {
        for (column, word) in out.words[..self.layout.width.words].iter_mut().enumerate() {
            *word = self.block.word(self.row, column);
        }
        if self.tail.is_empty() {
            return;
        }
        for &at in &self.layout.value_columns {
            if is_boxed(out.words[at]) {
                out.words[at] = (self.word_of)(take(&mut self.tail));
            }
        }
        out.sums[..self.layout.width.sums].fill_with(|| take(&mut self.tail));
    }

    fn value(&mut self) -> Word {
        match Word::from_le_bytes(take(&mut self.tail)) {
            BOXED => (self.word_of)(take(&mut self.tail)),
            word => word,
        }
    }

    /// The extremes of a relation's terms, if the `filled` row has several.
    pub(super) fn terms(&mut self, relation: &Relation, filled: Row<'_>) -> Vec<Word> {
        let terms = (relation.ledger == Ledger::Terms).then(|| filled.words[terms_at(relation)]);
        let terms = terms.filter(|terms| *terms > 1).unwrap_or(0) as usize;
        Vec::from_iter((0..terms * relation.layout.extremes.len()).map(|_| self.value()))
    }

    /// Appends a relation's panes to `out`, as panes of row `owner`.
    pub(super) fn panes(
        &mut self,
        relation: &Relation,
        filled: Row<'_>,
        owner: u32,
        out: &mut Block,
    ) {
        if !relation.has_slices {
            return;
        }
        let latest = self
            .block
            .word(self.row, self.layout.width.words + self.lists)
            ^ SIGN;
        let ((place, width), len) = (sum_of_panes(relation), filled.words[head_of(relation)]);
        (self.lists, out.width) = (self.lists + 1, PANE_HEADER + width);
        if len == 1 {
            out.words.extend([latest, Word::from(owner) << 32]);
            return out.push(filled.after(place).first(width));
        }
        for _ in 0..len {
            let (expiry, values) = (take::<i64>(&mut self.tail), values_in_pane(relation));
            (out.words).extend([expiry.cast_unsigned(), Word::from(owner) << 32]);
            (out.words).extend((values..width.words).map(|_| take::<Word>(&mut self.tail)));
            out.words.extend((0..values).map(|_| self.value()));
            (0..width.sums).for_each(|_| out.sums.push(take(&mut self.tail)));
        }
    }
}
