//! The rows of an operand that have been edited, until the node above has joined them.
//!
//! A row is listed once, with the payload that it had before its first edit. So fan-outs do not
//! multiply from level to level, edits that cancel go no further, and no term is replaced twice in
//! one join, which leaves the join free to visit terms in any order.

use super::Step;
use crate::payload::PayloadLayout;
use crate::plan::{JoinSource, Program, Relation};
use crate::storage::{Batch, Block, RowSet, Rows, STRIDE, SelectionVector, Table, Width, unrolled};
use crate::word::Word;

/// Between joins, the list keeps the memory for at most this many rows. So few are also still in the
/// processor's cache when they are joined.
const KEPT_ROWS: usize = 4 * STRIDE;

pub(super) struct Changes {
    is_listed: RowSet,
    rows: Vec<u32>,
    before: Block,
}

impl Changes {
    /// For payloads of this width.
    pub fn new(width: Width) -> Self {
        Self {
            is_listed: RowSet::default(),
            rows: Vec::new(),
            before: Block::new(width),
        }
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn rows(&self) -> &[u32] {
        &self.rows
    }

    /// Notes that some rows, whose payloads are at `place`, are about to be edited.
    pub fn note(&mut self, rows: &[u32], stored: &Rows, place: Width) {
        rows.iter().for_each(|&row| self.is_listed.prefetch(row));
        let (first, width) = (self.rows.len(), self.before.width);
        let mut len = first;
        self.rows.resize(first + rows.len(), 0);
        for &row in rows {
            self.rows[len] = row;
            len += usize::from(self.is_listed.insert(row));
        }
        self.rows.truncate(len);
        self.before.resize(len);
        let new = &self.rows[first..];
        unrolled!(width.words, 1 | 2 | 3 | 4, |words| {
            let copies = self.before.words[first * words..].chunks_exact_mut(words);
            for (copy, &row) in copies.zip(new) {
                copy.copy_from_slice(&stored.words(row)[place.words..][..words]);
            }
        });
        for (index, &row) in (first..).zip(new).filter(|_| width.sums > 0) {
            let sums = stored.get(row).after(place).first(width).sums;
            self.before.row_mut(index).sums.clone_from_slice(sums);
        }
    }

    /// Empties the list, and returns its rows.
    pub fn take(&mut self) -> Vec<u32> {
        let rows = std::mem::take(&mut self.rows);
        rows.iter().for_each(|&row| self.is_listed.remove(row));
        self.before = Block::new(self.before.width);
        rows
    }

    /// Empties the list, once every row has been through a [`Stride`].
    pub fn clear(&mut self) {
        if self.rows.len() > KEPT_ROWS {
            (self.rows, self.before) = (Vec::new(), Block::new(self.before.width));
        }
        self.rows.clear();
        self.before.reset(0);
    }

    pub fn bytes(&self) -> usize {
        self.is_listed.bytes() + self.rows.capacity() * size_of::<u32>() + self.before.bytes()
    }
}

/// Those of a stride of edited rows that have changed and could be in a term.
pub(super) struct Stride<'a> {
    operand: Presence<'a>,
    /// The other operands that share its rows.
    others: Vec<Presence<'a>>,
    len: usize,
    rows: [u32; STRIDE],
    steps: [Step; STRIDE],
    before: Block,
    after: Block,
}

impl<'a> Stride<'a> {
    pub fn new(program: &'a Program, relation: usize, source: &JoinSource) -> Self {
        let presence = |relation: usize| Presence::of(&program.relations[relation]);
        let others = source.relations.iter().filter(|&&other| other != relation);
        let width = program.relations[relation].layout.width();
        Self {
            operand: presence(relation),
            others: others.map(|&other| presence(other)).collect(),
            len: 0,
            rows: [0; STRIDE],
            steps: [Step::Update; STRIDE],
            before: Block::new(width),
            after: Block::new(width),
        }
    }

    pub fn rows(&self) -> &[u32] {
        &self.rows[..self.len]
    }

    pub fn steps(&self) -> &[Step] {
        &self.steps[..self.len]
    }

    /// The rows' payloads before and after.
    pub fn payloads(&self) -> [Batch<'_>; 2] {
        [self.before.batch(), self.after.batch()]
    }

    /// Takes a stride of changes from `first` on, and queues the rows that are now empty for removal.
    /// A heavy key must hear of every edit, so its row is always taken.
    pub fn fill(
        &mut self,
        changes: &mut Changes,
        first: usize,
        table: &mut Table,
        is_heavy: Option<impl Fn(u32) -> bool>,
    ) {
        let rows = &changes.rows[first..changes.rows.len().min(first + STRIDE)];
        if changes.len() > KEPT_ROWS {
            rows.iter().for_each(|&row| table.rows.prefetch(row));
        }
        rows.iter().for_each(|&row| changes.is_listed.remove(row));
        self.before.resize(rows.len());
        self.after.resize(rows.len());
        let (place, width) = (self.operand.place, self.after.width);
        let (mut taken, mut emptied) = (SelectionVector::new(), SelectionVector::new());
        // Which rows are taken is hard to predict, so each is copied, and may be overwritten.
        unrolled!(width.words, 1 | 2 | 3 | 4, |words| {
            let earlier = changes.before.words[first * words..].chunks_exact(words);
            for (index, (&row, before)) in rows.iter().zip(earlier).enumerate() {
                let (stored, len) = (table.rows.words(row), taken.iter().len());
                let after = &stored[place.words..][..words];
                let (held, holds) = (
                    self.operand.holds_any(before),
                    self.operand.holds_any(after),
                );
                let differs = (before.iter().zip(after)).fold(0, |any, (a, b)| any | (a ^ b)) != 0;
                // Sums are not compared, and so may always have changed.
                let mut is_joined = differs | (holds & (width.sums > 0));
                for other in &self.others {
                    is_joined &= other.holds_any(&stored[other.place.words..]);
                }
                self.before.words[len * words..][..words].copy_from_slice(before);
                self.after.words[len * words..][..words].copy_from_slice(after);
                (self.rows[len], self.steps[len]) = (row, Step::between(held, holds));
                taken.push_if(
                    index,
                    is_joined | is_heavy.as_ref().is_some_and(|is| is(row)),
                );
                emptied.push_if(index, !holds);
            }
        });
        self.len = taken.iter().len();
        self.before.resize(self.len);
        self.after.resize(self.len);
        for (to, index) in taken.iter().enumerate().filter(|_| width.sums > 0) {
            let before = changes.before.row(first + index);
            let after = table.rows.get(rows[index]).after(place).first(width);
            self.before.row_mut(to).sums.clone_from_slice(before.sums);
            self.after.row_mut(to).sums.clone_from_slice(after.sums);
        }
        table.queue_vacancies(emptied.iter().map(|index| rows[index]), 0);
    }
}

/// What it takes to tell quickly whether a relation's payload holds anything.
struct Presence<'a> {
    place: Width,
    /// The last word of its count.
    high: usize,
    /// Its layout, if it can hold a failure.
    fallible: Option<&'a PayloadLayout>,
}

impl<'a> Presence<'a> {
    fn of(Relation { layout, place, .. }: &'a Relation) -> Self {
        Self {
            place: *place,
            high: layout.count_words() - 1,
            fallible: layout.can_fail().then_some(layout),
        }
    }

    #[inline(always)]
    fn holds_any(&self, payload: &[Word]) -> bool {
        match self.fallible {
            Some(layout) => layout.holds_any(payload),
            None => payload[0] | payload[self.high] != 0,
        }
    }
}
