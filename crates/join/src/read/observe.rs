//! One pass over a cell's changes, shared by any number of standing queries.
//!
//! Nearly all the cost of an entry is in cache misses, so the pass avoids two kinds of them.
//!
//! - An observer first sees a row of the spine alone, which has the keys and bounds the score.
//!   Sides are probed only for the rows that it wants, a stride at a time. What they multiply a
//!   row by is noted, so that the row's next bound is close.
//! - One record for a side changes all the entries under it. They are visited only if the side's
//!   count has left its band, or a score is held there. Otherwise only the entries that the
//!   observer asked to be reminded of are.

use std::ops::{ControlFlow, Range};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use skewproof_query::Value;

use super::score::{Measure, band};
use super::{Entry, Outlines, Ranking, Reading, pairs};
use crate::storage::{Row, STRIDE, prefetch};

/// What a pass shows entries to.
pub trait Observer {
    /// Sets `wanted` for each entry that it must be shown. That must not depend on a side, other
    /// than through [`Outlines::best_score`].
    fn sift(&mut self, outlines: &Outlines<'_>, wanted: &mut [bool]);

    /// Looks at an entry. Returns whether to be shown it again at the next change to its sides.
    fn see(&mut self, entry: Entry<'_>) -> bool;
}

/// Which changes to sides an observer is shown. It belongs to one cell, and must be taken from
/// each version that it is used at to the next by [`Reading::observe_changes`].
#[derive(Debug, Default)]
pub struct Interest {
    /// Whether every change is wanted, reminder or not.
    pub is_total: bool,
    /// An entry is shown whenever its ceiling under one of these may have risen.
    pub rankings: Vec<Ranking>,
    /// By a side and one of its rows, some rows of the spine under that. They may repeat.
    reminders: HashMap<(u32, u32), Vec<u32>, FixedState>,
    /// For rows of the spine: no less than the product of the tops of their sides' bands.
    scales: Vec<f32>,
}

impl Interest {
    fn remind(&mut self, side: u32, number: u32, id: u32) {
        let ids = self.reminders.entry((side, number)).or_default();
        if ids.len() == ids.capacity() {
            ids.sort_unstable();
            ids.dedup();
            ids.reserve(ids.len());
        }
        ids.push(id);
    }
}

impl<'a> Reading<'a> {
    /// Offers the observer every entry with these values for these keys, newest first, if an index
    /// leads to them through no more than `most` rows. Returns how many rows that was.
    pub fn observe_slice(
        &self,
        fixed: &[(usize, Value)],
        most: usize,
        interest: &mut Interest,
        observer: &mut impl Observer,
    ) -> Option<usize> {
        let Some(fixed) = self.resolve(pairs(fixed)) else {
            return Some(0);
        };
        let slice = self.slice_within(&fixed, most)?;
        let mut rows: Vec<_> = self.matching(&slice, &fixed).map(|(id, _)| id).collect();
        rows.sort_unstable_by(|a, b| b.cmp(a));
        self.offer(&rows, interest, observer);
        Some(slice.len())
    }

    /// Offers the observer every entry with an id in this range, newest first.
    pub fn observe_ids(
        &self,
        ids: Range<u32>,
        interest: &mut Interest,
        observer: &mut impl Observer,
    ) {
        let rows: Vec<_> = (ids.start..ids.end.min(self.ids())).rev().collect();
        self.offer(&rows, interest, observer);
    }

    /// Offers the observer each entry that is new since `version`, has a changed row of the
    /// spine, or has a changed side that is of interest. If that version is gone, offers them all.
    pub fn observe_changes(
        &self,
        version: u64,
        interest: &mut Interest,
        observer: &mut impl Observer,
    ) {
        let Some(old) = self.cell.at(version).filter(|old| old.mark <= self.mark) else {
            interest.scales = Vec::new();
            return self.observe_ids(0..self.ids(), interest, observer);
        };
        if self.is_scaled(interest) {
            interest.scales.resize(self.ids() as usize, f32::INFINITY);
        } else {
            interest.scales = Vec::new();
        }
        let mut rows = self.factor(0).touched(old.mark(0), self.mark(0));
        for side in 1..self.cell.factors.len() {
            self.add_rows_under(side, old, interest, &mut rows);
        }
        // Few rows are wanted, so repeats are cheaper to drop afterwards.
        let mut wanted = Vec::new();
        for stride in rows.chunks(STRIDE) {
            self.sift(stride, interest, observer, &mut wanted);
        }
        wanted.sort_unstable();
        wanted.dedup();
        for stride in wanted.chunks(STRIDE) {
            self.show(stride, interest, observer);
        }
    }

    /// Whether the sides' counts multiply any of the rankings.
    fn is_scaled(&self, interest: &Interest) -> bool {
        let is_scaled = |ranking: &Ranking| Measure::find(self, ranking.by).is_scaled();
        self.cell.factors.len() > 1 && interest.rankings.iter().any(is_scaled)
    }

    /// Adds the rows of the spine that this side's changes since `old` call for.
    fn add_rows_under(&self, side: usize, old: Self, interest: &mut Interest, rows: &mut Vec<u32>) {
        let (place, layout) = (self.relation(side).place, &self.relation(side).layout);
        let is_held = |ranking: &Ranking| Measure::find(self, ranking.by).holder() == Some(side);
        let wants_all = interest.is_total || interest.rankings.iter().any(is_held);
        let is_scaled = self.is_scaled(interest);
        let lookup = self.cell.program.factors[side].lookup;
        let (mut keys, mut tops) = (Vec::new(), Vec::new());
        for number in self.factor(side).changed(old.mark(side), self.mark(side)) {
            let Some(new) = self.row(side, number) else {
                continue;
            };
            let top = |row: Row<'_>| band(layout.count(row.after(place).words, 0), number).1;
            let (before, after) = (old.row(side, number).map_or(0.0, top), top(new));
            let has_failed = layout.failures(new.after(place).words).next().is_some();
            if wants_all || has_failed || before == 0.0 || (is_scaled && before != after) {
                keys.extend_from_slice(&new.words[..place.words]);
                tops.push((before, after));
            }
            if let Some(reminded) = interest.reminders.remove(&(side as u32, number)) {
                rows.extend(reminded.into_iter().filter(|&row| row < self.ids()));
            }
        }
        let (lookup, ids) = (self.factor(0).table.lookup(lookup), self.ids());
        lookup.walk_all(&keys, tops.len(), |key, row| {
            if row < ids {
                rows.push(row);
                let (before, after) = tops[key];
                if let Some(scale) = interest.scales.get_mut(row as usize)
                    && before != after
                {
                    *scale = round_up(f64::from(*scale) * after / before);
                }
            }
        });
    }

    /// Goes a stride at a time, so that what the observer sees can make it want less.
    fn offer(&self, rows: &[u32], interest: &mut Interest, observer: &mut impl Observer) {
        let mut wanted = Vec::new();
        for stride in rows.chunks(STRIDE) {
            wanted.clear();
            self.sift(stride, interest, observer, &mut wanted);
            if !wanted.is_empty() {
                self.show(&wanted, interest, observer);
            }
        }
    }

    /// Adds to `wanted` those of at most a stride of rows that the observer wants.
    fn sift(
        &self,
        ids: &[u32],
        interest: &Interest,
        observer: &mut impl Observer,
        wanted: &mut Vec<u32>,
    ) {
        if !interest.scales.is_empty() {
            let scales = interest.scales.as_ptr();
            ids.iter()
                .for_each(|&id| prefetch(scales.wrapping_add(id as usize)));
        }
        let rows = &mut [&[][..]; STRIDE][..ids.len()];
        self.factor(0).words_at(ids, self.mark(0), rows);
        let outlines = Outlines {
            reading: *self,
            ids,
            rows,
            scales: &interest.scales,
        };
        let is_wanted = &mut [false; STRIDE][..ids.len()];
        observer.sift(&outlines, is_wanted);
        let chosen = ids
            .iter()
            .zip(is_wanted)
            .filter(|(_, is_wanted)| **is_wanted);
        wanted.extend(chosen.map(|(id, _)| id));
    }

    /// Shows the entries of at most a stride of rows.
    fn show(&self, ids: &[u32], interest: &mut Interest, observer: &mut impl Observer) {
        let rows = &self.matching(ids, &[]).collect::<Vec<_>>();
        self.warm_sides(rows);
        for &id in ids {
            // Stays so if the row lacks a side, until that side's first count makes it infinite.
            (interest.scales.get_mut(id as usize).into_iter()).for_each(|scale| *scale = 1.0);
        }
        self.visit(rows.iter().copied(), |entry| {
            if let Some(scale) = interest.scales.get_mut(entry.id() as usize) {
                let tops = (1..entry.parts.len()).map(|side| entry.band(side).1);
                *scale = round_up(tops.product());
            }
            if observer.see(entry) {
                for (side, (number, _)) in (0..).zip(entry.parts).skip(1) {
                    interest.remind(side, *number, entry.id());
                }
            }
            ControlFlow::Continue(())
        });
    }

    /// Probes the sides for all of these rows at once, so that their cache misses overlap.
    fn warm_sides(&self, rows: &[(u32, Row<'_>)]) {
        let mut keys = Vec::new();
        for (side, plan) in self.cell.program.factors.iter().enumerate().skip(1) {
            keys.clear();
            for (_, row) in rows {
                keys.extend(plan.columns.iter().map(|&column| row.words[column]));
            }
            self.factor(side)
                .table
                .find_all(&keys, &mut [0; STRIDE][..rows.len()]);
        }
    }
}

fn round_up(scale: f64) -> f32 {
    (scale as f32).next_up()
}
