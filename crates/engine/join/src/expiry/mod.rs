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
pub(crate) use panes::Panes;
pub(crate) use steps::StepFinder;

use crate::Cell;
use crate::payload::with_form;
use crate::plan::{Ledger, Relation};
use crate::signed::weights;
use crate::storage::{Batch, Block, STRIDE, Table, Width};
use crate::word::{SIGN, Word};

/// Expired rows are joined after this many strides of them, while they are still in the cache.
const STRIDES_AT_ONCE: usize = 4;

/// An alias's ranges, and where their variables lie in a row of its input.
#[derive(Clone)]
pub(crate) struct Ranges {
    pub ranges: Vec<RecentRange>,
    pub columns: Range<usize>,
}

impl Ranges {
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
        let mut rows = Vec::new();
        for alias in 0..self.panes.len() {
            let Some(mut panes) = self.panes[alias].take() else {
                continue;
            };
            for stride in 1.. {
                if !panes.next_due(self.now, &mut rows) {
                    break;
                }
                self.expire_rows(alias, &mut panes, &rows);
                if stride % STRIDES_AT_ONCE == 0 {
                    self.propagate(alias);
                }
            }
            self.propagate(alias);
            panes.trim();
            self.panes[alias] = Some(panes);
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
        let (layout, head) = (&relation.layout, relation.stored_width().words - 1);
        let (mut target, boxes) = self.target(alias);
        with_form!(layout.form_under(boxes), |form| {
            target.edit(rows, |index, mut stored| {
                let (row, mut list) = (rows[index], stored.words[head]);
                if let Ledger::Weights { values } = relation.ledger {
                    let (sum, own) = (
                        stored.reborrow().after(layout.width()),
                        panes.layout().form(),
                    );
                    panes.expire(own, row, &mut list, now, sum, boxes);
                    let values = &all_values[index * values..][..values];
                    weights::derive(layout, form, stored.reborrow(), values);
                } else {
                    panes.expire(form, row, &mut list, now, stored.reborrow(), boxes);
                }
                stored.words[head] = list;
            })
        });
    }

    /// Adds rows of input to an alias that has ranges.
    pub(crate) fn insert_in_range(&mut self, alias: usize, input: Batch<'_>) {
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

/// Where an alias's stored row has the head of its list of panes.
fn head_of(relation: &Relation) -> usize {
    (relation.place + relation.stored_width()).words - 1
}

fn heads(relation: &Relation, table: &Table, rows: &[u32]) -> impl Iterator<Item = Word> {
    let head = head_of(relation);
    rows.iter().map(move |&row| table.rows.words(row)[head])
}
