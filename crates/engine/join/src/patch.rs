//! Lets a checkpoint save only those rows of a hot page that have been written since the last one.
//!
//! A row's *slot* is its place in its page, which it keeps. A saved page is a stack of *layers*: the whole page as
//! it once was, and then *patches*. A patch replaces some slots, with new rows or with nothing.
//!
//! **Invariant:** each slot that no later layer replaces holds what it did when its layer was saved.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::page::{Content, own_rows};
use crate::storage::{Block, PAGE_ROWS, Rows, ones};
use crate::{Cell, Inputs, Malformed, Page};

/// Some of a page's slots, with a bit for each. The bytes are stored in checkpoints.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PageSlots(Vec<u8>);

/// Where the rows of one layer belong. It is stored in checkpoints.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Layer {
    /// It is empty for a whole page.
    replaced: PageSlots,
    /// Those of its rows, in their order.
    held: PageSlots,
}

/// Says of each row of a layer in turn whether it still counts. By default all do.
#[derive(Clone, Default)]
pub struct Kept(Option<std::vec::IntoIter<bool>>);

impl PageSlots {
    /// How many there are.
    pub fn count(&self) -> usize {
        self.0.iter().map(|it| it.count_ones() as usize).sum()
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = usize> {
        let bytes = (0..).step_by(8).zip(&self.0);
        bytes.flat_map(|(first, bits)| ones((*bits).into()).map(move |bit| first + bit as usize))
    }

    pub(crate) fn has(&self, slot: usize) -> bool {
        (self.0.get(slot / 8)).is_some_and(|bits| bits >> (slot % 8) & 1 != 0)
    }

    fn insert(&mut self, slot: usize) {
        if self.0.len() <= slot / 8 {
            self.0.resize(slot / 8 + 1, 0);
        }
        self.0[slot / 8] |= 1 << (slot % 8);
    }

    /// Those of a page that have been written.
    fn written_in(rows: &Rows, page: usize) -> Self {
        let len = PAGE_ROWS.min(rows.len() as usize - page * PAGE_ROWS);
        let bytes = rows.written_in(page).flat_map(u64::to_le_bytes);
        let mut bytes = Vec::from_iter(bytes.take(len.div_ceil(8)));
        (bytes.last_mut().into_iter())
            .for_each(|last| *last &= u8::MAX >> (len.wrapping_neg() % 8));
        Self(bytes)
    }

    /// These rows of a page, side by side.
    pub(crate) fn of(&self, page: &Block) -> Block {
        let mut rows = Block::new(page.width);
        rows.reserve(self.count());
        self.iter().for_each(|slot| rows.push(page.row(slot)));
        rows
    }
}

impl Layer {
    /// Which of its rows count. A page's layers must come newest first, and share one `replaced`.
    pub fn kept(&self, replaced: &mut PageSlots) -> Kept {
        let kept = Vec::from_iter(self.held.iter().map(|slot| !replaced.has(slot)));
        self.replaced.iter().for_each(|slot| replaced.insert(slot));
        Kept(Some(kept.into_iter()))
    }
}

impl Kept {
    /// The answers for the next rows, unless all count.
    pub(crate) fn take(&mut self, rows: usize) -> Result<Option<Vec<bool>>, Malformed> {
        match &mut self.0 {
            Some(rest) if rest.len() < rows => Err(Malformed("a saved page has unlisted rows")),
            rest => Ok(rest.as_mut().map(|it| it.take(rows).collect())),
        }
    }
}

impl Inputs {
    /// Drops the rows that later layers have replaced. These must be the next rows of their own.
    pub fn keeping(mut self, kept: &mut Kept) -> Result<Self, Malformed> {
        if let Some(kept) = kept.take(self.columns.len())? {
            (self.columns.words.iter_mut()).for_each(|it| retain(it, &kept, 1));
            (self.columns.sums.iter_mut()).for_each(|it| retain(it, &kept, 1));
        }
        Ok(self)
    }
}

/// Keeps some rows of `width` items each.
pub(crate) fn retain<T>(items: &mut Vec<T>, kept: &[bool], width: usize) {
    let mut kept = kept.iter().flat_map(|it| std::iter::repeat_n(*it, width));
    items.retain(|_| kept.next() == Some(true));
}

impl Cell {
    /// For each page of a snapshot that has just been taken at `version`, the slots that have been written since
    /// the last call. That was at the version which is returned. A page that cannot be patched has `None`.
    pub fn take_writes(
        &mut self,
        pages: &[Page],
        version: u64,
    ) -> (Option<u64>, Vec<Option<PageSlots>>) {
        let (since, mut relations) = (self.writes_taken_at.replace(version), BTreeSet::new());
        let written = |page: &Page| {
            page.slots()?;
            relations.insert(page.alias);
            let has_changed = since.is_some_and(|since| page.changed_at > since);
            let rows = has_changed.then(|| self.saved_rows(page.alias))?;
            Some(PageSlots::written_in(rows, page.number as usize - 1))
        };
        let written = Vec::from_iter(pages.iter().map(written));
        (relations.into_iter()).for_each(|it| self.saved_rows(it).note_writes_anew());
        (since, written)
    }

    /// What a relation's hot pages are pages of.
    fn saved_rows(&mut self, relation: usize) -> &mut Rows {
        match self.panes.get_mut(relation) {
            Some(Some(panes)) => panes.rows_mut(),
            _ => {
                let table = crate::cell::table_of;
                &mut table(&self.program, &mut self.tables, &mut self.factors, relation).rows
            }
        }
    }
}

impl Page {
    /// How many slots it has, if it can be patched.
    pub fn slots(&self) -> Option<usize> {
        let rows = match &self.content {
            Content::Rows(rows, _) => rows,
            Content::Panes(page, _) => page.panes(),
            Content::Results(page) => page.table_rows()?,
            Content::Failed(_) | Content::Frozen(_) => return None,
        };
        Some(rows.batch().len())
    }

    /// Makes it a patch of these slots. It copies their rows, and then holds none of the cell's pages.
    pub fn narrow(&mut self, written: &PageSlots) {
        match &mut self.content {
            Content::Rows(rows, _) => *rows = written.of(rows).into(),
            Content::Panes(page, _) => page.narrow(written),
            Content::Results(page) => page.narrow(written),
            Content::Failed(_) | Content::Frozen(_) => unreachable!("it has no slots"),
        }
        self.detach();
    }

    /// The layer in which it is saved, if it can be patched. `written` is what it has been narrowed to. `chosen` has
    /// the ascending numbers of the [inputs](Self::inputs) that are saved, unless all are.
    pub fn layer(&self, written: Option<PageSlots>, chosen: Option<&[u32]>) -> Option<Layer> {
        let mut rows = match &self.content {
            Content::Rows(rows, _) => own_rows(&self.relation, rows.batch()),
            Content::Panes(page, _) => page.live_slots(),
            Content::Results(page) => page.table_rows().map(|_| page.held_rows())?,
            Content::Failed(_) | Content::Frozen(_) => return None,
        };
        if let Some(chosen) = chosen {
            assert!(
                chosen.is_sorted(),
                "rows are saved in the order of their slots"
            );
            rows = chosen.iter().map(|at| rows[*at as usize]).collect();
        }
        let (slots, mut held) = (
            written.as_ref().map(|it| Vec::from_iter(it.iter())),
            PageSlots::default(),
        );
        (rows.into_iter()).for_each(|row| held.insert(slots.as_ref().map_or(row, |it| it[row])));
        let replaced = written.unwrap_or_default();
        Some(Layer { replaced, held })
    }
}
