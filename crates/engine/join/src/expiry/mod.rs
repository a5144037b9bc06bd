//! Takes records out of a cell when they leave a recent range.
//!
//! Each row of input carries the start of its records' step in each of its alias's ranges. From
//! those follows its *expiry*, the first time at which it is out of one of them. The tree never sees
//! any of this. An alias's stored row holds the total of its records, as it would without a range,
//! and beside it lie its `panes`, which are the same records added up by expiry. When panes
//! expire, the row is summed again from those that are left, and `signed` carries that change up the
//! tree like any other.
//!
//! # Why a version is exact
//!
//! **Invariant:** a stored row is the sum of its panes, and those hold exactly the rows of input
//! that the cell has been given and that expire after its time.
//!
//! [`Cell::expire`] moves the time forward and drops the panes that it passes. A row that arrives
//! after its expiry is ignored. Whether a record is in range depends only on that record and the
//! time, so the result is the same in whatever order rows arrive and time passes. In particular,
//! history and checkpoints may hold records that have expired since they were saved. A signed
//! record and its retraction have the same expiry, so either both count or neither does.
//!
//! A snapshot holds the panes and not the totals, so that a cell built from it can expire them too.

mod calendar;
mod pages;
mod panes;
mod steps;
mod tree;

use std::ops::Range;

use skewproof_query::RecentRange;

pub(crate) use pages::PanePage;
pub(crate) use panes::{HEADER as PANE_HEADER, Panes, expiry_of, is_list};
pub(crate) use steps::StepFinder;

use crate::payload::{Form, with_form};
use crate::plan::{Ledger, Relation};
use crate::signed::weights;
use crate::storage::{Batch, Block, RowMut, STRIDE, Table, Width};
use crate::word::{Boxes, SIGN, Word};
use crate::{Cell, Program};

/// Expired rows are joined after this many strides of them, while they are still in the cache.
const STRIDES_AT_ONCE: usize = 4;

/// An alias's ranges, and where their variables lie in a row of its input.
#[derive(Clone)]
pub(crate) struct Ranges {
    pub ranges: Vec<RecentRange>,
    pub columns: Range<usize>,
}

impl Ranges {
    /// `None` if the alias has no range.
    pub fn of(program: &Program, alias: usize) -> Option<Self> {
        let ranges = Vec::from_iter(program.view.ranges_of(alias).copied());
        let end = program.inputs.get(alias)?.variables();
        let columns = end - ranges.len()..end;
        (!ranges.is_empty()).then_some(Self { ranges, columns })
    }

    /// Makes `rows` the rows of `input` that expire after `now`, without the ranges' variables, and
    /// makes `expiries` their expiries.
    fn unexpired(&self, input: Batch<'_>, now: i64, rows: &mut Block, expiries: &mut Vec<i64>) {
        let inputs = || input.words.chunks_exact(input.width.words);
        expiries.clear();
        expiries.resize(input.len(), i64::MAX);
        for (range, column) in self.ranges.iter().zip(self.columns.clone()) {
            for (expiry, row) in expiries.iter_mut().zip(inputs()) {
                *expiry = (range.expiry((row[column] ^ SIGN).cast_signed())).min(*expiry);
            }
        }
        rows.resize(input.len());
        let columns = (0..self.columns.start).chain(self.columns.end..input.width.words);
        for (to, from) in columns.enumerate() {
            (rows.column_mut(to).zip(inputs())).for_each(|(word, row)| *word = row[from]);
        }
        let sums = rows.sums.len();
        rows.sums.clone_from_slice(&input.sums[..sums]);
        if expiries.iter().any(|&expiry| expiry <= now) {
            let all = std::mem::replace(rows, Block::new(rows.width));
            let kept = (0..expiries.len()).filter(|&index| expiries[index] > now);
            kept.for_each(|index| rows.push(all.row(index)));
            expiries.retain(|&expiry| expiry > now);
        }
    }
}

impl Cell {
    /// Takes out the records that have left the view's ranges by `time_micros`, and ignores any more
    /// that come. The next version to be sealed is then the view at that time. Time never goes back,
    /// so an earlier one than before has no effect.
    pub fn expire(&mut self, time_micros: i64) {
        self.now = self.now.max(time_micros);
        self.expire_hot_rows();
        while self.cold.is_some() && !self.program.view.ranges.is_empty() {
            // The rows that a join has thawed may be due too.
            let has_due = |panes: &Panes| panes.slots.calendar.has_due(self.now);
            let has_due = self.panes.iter().flatten().any(has_due);
            if !has_due {
                self.relieve(&crate::storage::RowSet::default());
            }
            let vacancies = self.factors[0].table.vacancies();
            if !has_due && !self.thaw_some_due(self.now) {
                break;
            }
            self.expire_hot_rows();
            self.factors[0].remove_unseen(vacancies);
            let removed = self.remove_vacant_operands();
            self.settle_heavy_keys(Vec::new());
            self.cold
                .iter_mut()
                .for_each(|cold| cold.removed += removed);
        }
    }

    fn expire_hot_rows(&mut self) {
        let mut rows = Vec::new();
        for alias in 0..self.panes.len() {
            for stride in 1.. {
                let is_due = |panes: &mut Panes| panes.next_due(self.now, &mut rows);
                let Some(mut panes) = self.panes[alias].take_if(is_due) else {
                    break;
                };
                self.expire_rows(alias, &mut panes, &rows);
                self.panes[alias] = Some(panes);
                if stride % STRIDES_AT_ONCE == 0 {
                    self.propagate(alias);
                }
            }
            self.propagate(alias);
            self.panes[alias].iter_mut().for_each(Panes::trim);
        }
    }

    /// Drops the expired panes of at most a stride of rows, and sums those rows again.
    fn expire_rows(&mut self, alias: usize, panes: &mut Panes, rows: &[u32]) {
        skewproof_slice::spend(rows.len());
        let (now, table) = (self.now, self.table(alias));
        let relation = &*self.program.relations[alias].clone();
        rows.iter().for_each(|&row| table.rows.prefetch(row));
        panes.prefetch(heads(relation, table, rows), u32::MAX);
        // A signed row's payload depends on the values that end its key, which an edit cannot see.
        let values = relation.variables()..relation.keys.len();
        let words = |&row: &u32| &table.rows.words(row)[values.clone()];
        let all_values = Vec::from_iter(rows.iter().flat_map(words).copied());
        let layout = &relation.layout;
        let (mut target, boxes) = self.target(alias);
        with_form!(layout.form_under(boxes), |form| {
            target.edit(rows, |index, stored| {
                let values = &all_values[index * values.len()..][..values.len()];
                expire_row(
                    (relation, form),
                    panes,
                    (rows[index], stored),
                    values,
                    now,
                    boxes,
                );
            })
        });
    }

    /// Gives some `records` that are thawing into `rows` their `panes` back, each of which names its
    /// record. A record that `is_in_no_term` loses the panes that have expired meanwhile, without a join.
    pub(crate) fn restore_panes(
        &mut self,
        alias: usize,
        panes: Batch<'_>,
        records: &mut Block,
        rows: &[u32],
        is_in_no_term: impl Fn(usize) -> bool,
    ) {
        let Some(held) = &mut self.panes[alias] else {
            unreachable!("an alias with a range has panes");
        };
        let (relation, boxes) = (&*self.program.relations[alias], self.dictionary.boxes());
        let (head, form, mut expired) = (head_of(relation), held.layout().form(), Vec::new());
        records.column_mut(head).for_each(|head| *head = 0);
        for pane in (0..panes.len()).rev().map(|at| panes.row(at)) {
            let (at, expiry) = (panes::row_of(pane.words) as usize, expiry_of(pane.words));
            let head = &mut records.row_mut(at).words[head];
            held.add(form, rows[at], head, expiry, pane.after(PANE_HEADER), boxes);
            expired.extend((expiry <= self.now && is_in_no_term(at)).then_some(at));
        }
        expired.dedup();
        for at in expired {
            let values = records.row(at).words[relation.variables()..relation.keys.len()].to_vec();
            let stored = (rows[at], records.row_mut(at).after(relation.place));
            expire_row(
                (relation, relation.layout.form()),
                held,
                stored,
                &values,
                self.now,
                boxes,
            );
        }
    }

    /// Adds rows of input to an alias that has ranges.
    pub(crate) fn insert_in_range(&mut self, alias: usize, input: Batch<'_>) {
        self.thaw_keys_of(alias, input);
        let Some(mut panes) = self.panes[alias].take() else {
            unreachable!("an alias with a range has panes");
        };
        let relation = &*self.program.relations[alias].clone();
        let (key, head) = (Width::of_words(relation.keys.len()), head_of(relation));
        let (mut rows, mut expiries) = (Block::new(key + panes.layout().width()), Vec::new());
        for stride in input.chunks(STRIDE) {
            (panes.ranges).unexpired(stride, self.now, &mut rows, &mut expiries);
            let (rows, found) = (rows.batch(), &mut [0; STRIDE]);
            let found = self.target(alias).0.table_mut().locate(rows, found);
            panes.prefetch(heads(relation, self.table(alias), found), 1);
            self.add_at(alias, found, rows);
            // No reader looks at a head, so it is written without an undo record of its own.
            let (mut target, boxes) = self.target(alias);
            let mut stored = target.table_mut().rows.write(found.iter().copied());
            with_form!(panes.layout().form_under(boxes), |form| {
                for (index, (&row, &expiry)) in found.iter().zip(&expiries).enumerate() {
                    let (head, term) = (&mut stored.get(row).words[head], rows.row(index));
                    panes.add(form, row, head, expiry, term.after(key), boxes);
                }
            });
        }
        self.panes[alias] = Some(panes);
        self.propagate(alias);
    }
}

/// Drops one row's expired panes, and sums it again. `values` are those that end its key.
#[inline(always)]
fn expire_row(
    (relation, form): (&Relation, Form),
    panes: &mut Panes,
    (row, mut stored): (u32, RowMut<'_>),
    values: &[Word],
    now: i64,
    boxes: &Boxes,
) {
    let (layout, own) = (&relation.layout, panes.layout().form());
    let is_signed = matches!(relation.ledger, Ledger::Weights { .. });
    let head = form.extremes_at() + form.extremes + if is_signed { own.extremes_at() } else { 0 };
    let mut list = stored.words[head];
    if is_signed {
        let sum = stored.reborrow().after(layout.width());
        panes.expire(own, row, &mut list, now, sum, boxes);
        weights::derive(layout, form, stored.reborrow(), values);
    } else {
        panes.expire(form, row, &mut list, now, stored.reborrow(), boxes);
    }
    stored.words[head] = list;
}

/// Where an alias's stored row has the head of its list of panes.
pub(crate) fn head_of(relation: &Relation) -> usize {
    (relation.place + relation.stored_width()).words - 1
}

fn heads(relation: &Relation, table: &Table, rows: &[u32]) -> impl Iterator<Item = Word> {
    let head = head_of(relation);
    rows.iter().map(move |&row| table.rows.words(row)[head])
}
