//! One alias's panes. A *pane* is the payload of the records that share a key and an expiry.
//!
//! The panes of a stored row form a list, with the latest expiry first. The row keeps the list's
//! *head*, which is one word with its length and its first pane. So a pane needs neither a copy of
//! its key nor an entry in an index, and a record that is on time finds its pane first in the list.
//! Panes expire from the end of a list, which changes only the length in its head. A pane is
//! therefore never written after its last record has come, and its page is saved about once.
//!
//! A list that would grow past [`MAX_LIST`] is replaced by a [`PaneTree`].

use skewproof_aggregate::ExactSum;
use skewproof_hash::Map;

use super::Ranges;
use super::calendar::{CHUNK_SLOTS, Calendar};
use super::tree::PaneTree;
use crate::Program;
use crate::payload::{Form, PayloadLayout};
use crate::signed::{Used, weights};
use crate::storage::{Block, NO_ROW, Row, RowMut, Rows, STRIDE, Width};
use crate::word::{Boxes, Word};

/// A pane starts with its expiry. Its second word has its row above the next pane of its list.
pub(crate) const HEADER: Width = Width { words: 2, sums: 0 };

/// Walking a list is cheaper than searching a tree up to about this length.
const MAX_LIST: u32 = 64;

/// The head of a row whose panes are in a tree.
const IN_TREE: Word = Word::MAX;

#[inline(always)]
pub(crate) fn expiry_of(pane: &[Word]) -> i64 {
    pane[0].cast_signed()
}

#[inline(always)]
pub(super) fn row_of(pane: &[Word]) -> u32 {
    (pane[1] >> 32) as u32
}

pub(crate) fn is_list(head: Word) -> bool {
    head != IN_TREE
}

/// A list of panes, or the rest of one.
#[derive(Clone, Copy, Default)]
struct List {
    len: u32,
    first: u32,
}

impl List {
    #[inline(always)]
    fn of(head: Word) -> Self {
        Self {
            len: (head >> 32) as u32,
            first: head as u32,
        }
    }

    /// Zero if the list is empty.
    #[inline(always)]
    fn head(self) -> Word {
        Word::from(self.len) << 32 | Word::from(if self.len > 0 { self.first } else { 0 })
    }

    /// All but the first pane, whose words are given.
    #[inline(always)]
    fn rest(self, first: &[Word]) -> Self {
        Self {
            len: self.len - 1,
            first: first[1] as u32,
        }
    }
}

#[inline(always)]
fn accumulate(layout: &PayloadLayout, form: Form, total: RowMut<'_>, term: Row<'_>, boxes: &Boxes) {
    match layout.is_signed {
        true => weights::accumulate(form, total, term),
        false => drop(layout.add(form, total, term, boxes)),
    }
}

/// The panes themselves. A free slot keeps whatever it held last.
pub(super) struct Slots {
    pub layout: PayloadLayout,
    pub rows: Rows,
    pub calendar: Calendar,
}

impl Slots {
    /// Makes a pane of a row, with `next` after it.
    #[inline]
    pub fn create(&mut self, row: u32, expiry: i64, next: u32, payload: Row<'_>) -> u32 {
        let slot = self.calendar.allocate(expiry);
        if slot >= self.rows.len() {
            let empty: &[Word] = &[];
            (self.rows).push_keys(std::iter::repeat_n(empty, CHUNK_SLOTS as usize));
        }
        let pane = self.rows.get_mut(slot);
        pane.words[0] = expiry.cast_unsigned();
        pane.words[1] = Word::from(row) << 32 | Word::from(next);
        for (word, value) in pane.words[HEADER.words..].iter_mut().zip(payload.words) {
            *word = *value;
        }
        pane.sums.clone_from_slice(payload.sums);
        slot
    }

    /// Adds to a pane. If signed weights cancel, it is released and the result is `false`.
    #[inline(always)]
    pub fn add(&mut self, form: Form, slot: u32, payload: Row<'_>, boxes: &Boxes) -> bool {
        let mut total = self.rows.get_mut(slot).after(HEADER);
        accumulate(&self.layout, form, total.reborrow(), payload, boxes);
        let is_cancelled = self.layout.is_signed && total.as_row().is_zero();
        if is_cancelled {
            self.calendar.release(slot);
        }
        !is_cancelled
    }

    #[inline]
    pub fn payload(&self, slot: u32) -> Row<'_> {
        self.rows.get(slot).after(HEADER)
    }

    fn link(&mut self, slot: u32, next: u32) {
        let word = &mut self.rows.get_mut(slot).words[1];
        *word = *word >> 32 << 32 | Word::from(next);
    }
}

pub(crate) struct Panes {
    pub(super) ranges: Ranges,
    pub(super) slots: Slots,
    /// By row.
    trees: Map<u32, PaneTree>,
    /// How many panes the trees hold.
    in_trees: usize,
}

impl Panes {
    /// `None` if the alias has no range.
    pub fn new(program: &Program, alias: usize) -> Option<Self> {
        let layout = &program.inputs[alias].layout;
        Ranges::of(program, alias).map(|ranges| Self {
            ranges,
            slots: Slots {
                layout: layout.clone(),
                rows: Rows::new(HEADER + layout.width()),
                calendar: Calendar::default(),
            },
            trees: Map::default(),
            in_trees: 0,
        })
    }

    /// How many panes there are.
    pub fn len(&self) -> usize {
        self.slots.calendar.used()
    }

    pub(super) fn layout(&self) -> &PayloadLayout {
        &self.slots.layout
    }

    /// Prefetches the first `depth` panes under each of at most a stride of heads. The lists are
    /// walked side by side, so that their cache misses overlap.
    pub fn prefetch(&self, heads: impl Iterator<Item = Word>, depth: u32) {
        let (lists, mut len) = (&mut [List::default(); STRIDE], 0);
        for head in heads {
            lists[len] = List::of(head);
            len += usize::from(head != 0 && head != IN_TREE);
        }
        for level in 1..=depth {
            (lists[..len].iter()).for_each(|list| self.slots.rows.prefetch(list.first));
            if level == depth || len == 0 {
                return;
            }
            for index in 0..std::mem::take(&mut len) {
                let list = lists[index];
                if list.len > 1 {
                    lists[len] = list.rest(self.slots.rows.words(list.first));
                    len += 1;
                }
            }
        }
    }

    /// Adds a payload to a row's pane for this expiry. `form` must be the layout's.
    #[inline(always)]
    pub fn add(
        &mut self,
        form: Form,
        row: u32,
        head: &mut Word,
        expiry: i64,
        term: Row<'_>,
        boxes: &Boxes,
    ) {
        if *head == IN_TREE {
            return self.edit_tree(row, head, |tree, slots| {
                tree.add(slots, row, expiry, term, boxes)
            });
        }
        let mut list = List::of(*head);
        // `rest` becomes the panes that expire no later, and `previous` the one before them.
        let (mut rest, mut previous) = (list, NO_ROW);
        let mut is_found = false;
        while rest.len > 0 {
            let pane = self.slots.rows.words(rest.first);
            if expiry_of(pane) <= expiry {
                is_found = expiry_of(pane) == expiry;
                break;
            }
            (previous, rest) = (rest.first, rest.rest(pane));
        }
        let next = if !is_found {
            list.len += 1;
            self.slots.create(row, expiry, rest.first, term)
        } else if self.slots.add(form, rest.first, term, boxes) {
            return;
        } else {
            list.len -= 1;
            rest.rest(self.slots.rows.words(rest.first)).first
        };
        match previous {
            NO_ROW => list.first = next,
            previous => self.slots.link(previous, next),
        }
        *head = list.head();
        if list.len > MAX_LIST {
            self.plant_tree(row, head, boxes);
        }
    }

    #[cold]
    fn plant_tree(&mut self, row: u32, head: &mut Word, boxes: &Boxes) {
        let (mut list, mut tree) = (List::of(*head), PaneTree::new(&self.slots.layout));
        self.in_trees += list.len as usize;
        while list.len > 0 {
            tree.enter(&self.slots, list.first, boxes);
            list = list.rest(self.slots.rows.words(list.first));
        }
        self.trees.insert(row, tree);
        *head = IN_TREE;
    }

    #[inline(never)]
    fn edit_tree(
        &mut self,
        row: u32,
        head: &mut Word,
        edit: impl FnOnce(&mut PaneTree, &mut Slots),
    ) {
        let Some(tree) = self.trees.get_mut(&row) else {
            unreachable!("a head says whether its row has a tree");
        };
        self.in_trees -= tree.len();
        edit(tree, &mut self.slots);
        self.in_trees += tree.len();
        if tree.len() == 0 {
            self.trees.remove(&row);
            *head = 0;
        }
    }

    /// Fills `rows` with at most a stride of rows that have a pane which has expired by `now`, and
    /// says whether there were any. A row may repeat. The caller must [`Self::expire`] them all.
    pub fn next_due(&mut self, now: i64, rows: &mut Vec<u32>) -> bool {
        let (panes, calendar) = (&self.slots.rows, &mut self.slots.calendar);
        rows.clear();
        while rows.len() + CHUNK_SLOTS as usize <= STRIDE && calendar.has_due(now) {
            let expiry = |slot| expiry_of(panes.words(slot));
            calendar.take_due(now, expiry, |slot| rows.push(row_of(panes.words(slot))));
        }
        !rows.is_empty()
    }

    /// Drops a row's panes that have expired by `now`, and makes `total` the sum of the others.
    #[inline(always)]
    pub fn expire(
        &mut self,
        form: Form,
        row: u32,
        head: &mut Word,
        now: i64,
        total: RowMut<'_>,
        boxes: &Boxes,
    ) {
        if *head == IN_TREE {
            return self.edit_tree(row, head, |tree, slots| tree.expire(slots, now, total));
        }
        let (mut list, mut total) = (List::of(*head), total);
        let (
            Slots {
                layout,
                rows,
                calendar,
            },
            mut rest,
        ) = (&mut self.slots, list);
        total.words[..form.extremes_at() + form.extremes].fill(0);
        total.sums[..layout.sums.len()].fill_with(ExactSum::default);
        while rest.len > 0 {
            let pane = rows.get(rest.first);
            if expiry_of(pane.words) > now {
                accumulate(layout, form, total.reborrow(), pane.after(HEADER), boxes);
            } else {
                calendar.release(rest.first);
                list.len -= 1;
            }
            rest = rest.rest(pane.words);
        }
        *head = list.head();
    }

    /// The panes under the head of a list, with the latest expiry first.
    pub fn list(&self, head: Word) -> impl ExactSizeIterator<Item = Row<'_>> {
        let mut rest = List::of(head);
        (0..rest.len).map(move |_| {
            let pane = self.slots.rows.get(rest.first);
            rest = rest.rest(pane.words);
            pane
        })
    }

    /// Frees a list whose row is freezing. Its panes have not expired, so a snapshot must be told.
    pub fn release(&mut self, head: Word) {
        let mut rest = List::of(head);
        while rest.len > 0 {
            self.slots.calendar.release(rest.first);
            let pane = self.slots.rows.get_mut(rest.first).words;
            pane[0] = i64::MIN.cast_unsigned();
            rest = rest.rest(pane);
        }
    }

    /// Frees the panes of some rows, given with their heads. Returns copies, which name each row by its position.
    pub fn take(&mut self, rows: impl Iterator<Item = (u32, Word)>) -> Block {
        let (mut taken, mut slots) = (Block::new(self.slots.rows.width()), Vec::new());
        for (position, (row, head)) in (0..).zip(rows) {
            let mut rest = List::of(if is_list(head) { head } else { 0 });
            while rest.len > 0 {
                slots.push(rest.first);
                rest = rest.rest(self.slots.rows.words(rest.first));
            }
            if let Some(tree) = self.trees.remove(&row) {
                self.in_trees -= tree.len();
                slots.extend(tree.into_slots());
            }
            for slot in slots.drain(..) {
                self.slots.calendar.release(slot);
                let pane = self.slots.rows.get_mut(slot);
                pane.words[1] = position << 32;
                taken.push(pane.as_row());
                pane.words[0] = i64::MIN.cast_unsigned();
            }
        }
        taken
    }

    /// Gives back the memory after the last pane.
    pub fn trim(&mut self) {
        self.slots.calendar.trim();
        self.slots.rows.truncate(self.slots.calendar.slots());
    }

    /// Notes that the changes since the last seal belong to `version`.
    pub fn seal(&mut self, version: u64) {
        self.slots.rows.seal(version);
    }

    /// Marks the boxed values that the panes hold.
    pub fn mark(&self, used: &mut Used) {
        let Slots {
            layout,
            rows,
            calendar,
        } = &self.slots;
        used.mark_extremes(
            calendar.in_use().map(|slot| rows.words(slot)),
            HEADER,
            layout,
        );
    }

    /// The part of [`Self::bytes`] that is free slots.
    pub fn spare_bytes(&self) -> usize {
        let rows = &self.slots.rows;
        rows.bytes().saturating_sub(self.len() * rows.row_bytes())
    }

    pub fn bytes(&self) -> usize {
        let Slots {
            layout,
            rows,
            calendar,
        } = &self.slots;
        let trees = self.trees.allocation_size() + self.in_trees * PaneTree::bytes_a_pane(layout);
        rows.bytes() + calendar.bytes() + trees
    }
}
