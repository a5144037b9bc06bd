//! Bounds the side factors' counts for each segment of results.
//!
//! A top-N by a count or a sum passes over a block if its own values, times the sides' counts, are too small.
//! The greatest count of a whole side would spoil that: one busy job has a thousand times the events of the
//! ended jobs in an old segment.
//!
//! **Invariant:** at every version, a segment's bound for a side is no less than the count of any row there
//! that matches one of its live rows. Bounds start at zero and never fall. They are raised when rows enter,
//! and at each seal for the side rows that have changed. An attached cell's side rows all count as changed.

use super::search::Sought;
use crate::Cell;
use crate::storage::{NO_ROW, STRIDE};

impl Cell {
    /// For at most a stride of hot root rows that are entering a segment.
    pub(super) fn bound_sides_of(&mut self, segment: usize, rows: &[u32]) {
        let (root, mut keys) = (self.tables.len(), Vec::new());
        for side in 1..self.factors.len() {
            keys.clear();
            for words in rows
                .iter()
                .map(|row| self.factors[0].table.rows.words(*row))
            {
                keys.extend(
                    self.program.factors[side]
                        .columns
                        .iter()
                        .map(|it| words[*it]),
                );
            }
            let found = &mut [NO_ROW; STRIDE][..rows.len()];
            self.factors[side].table.find_all(&keys, found);
            let found = found.iter().filter(|row| **row != NO_ROW);
            let greatest = found.map(|row| self.side_count(side, *row)).max();
            self.tier_mut(root).segments[segment].raise_side(side, greatest.unwrap_or(0));
        }
    }

    /// This must come just before the factors are sealed.
    pub(crate) fn bound_changed_sides(&mut self) {
        let root = self.tables.len();
        if self.frozen_tier(root).is_none() {
            return;
        }
        for side in 1..self.factors.len() {
            for rows in self.factors[side].unsealed().chunks(STRIDE) {
                skewproof_slice::spend(rows.len());
                let (tier, columns) = (self.tier(root), &self.program.factors[side].columns);
                let least = tier.segments.iter().map(|it| it.side_bound(side)).min();
                let (mut counts, mut ordinals) = (Vec::new(), Vec::new());
                for &row in rows
                    .iter()
                    .filter(|it| Some(self.side_count(side, **it)) > least)
                {
                    let key = &self.factors[side].table.rows.words(row)[..columns.len()];
                    ordinals.extend(
                        key.iter()
                            .map(|it| tier.layout.ordinal(*it, self.dictionary.boxes())),
                    );
                    counts.push(self.side_count(side, row));
                }
                let (ordinals, len) = (&ordinals, counts.len());
                let mut bounds = vec![0; tier.segments.len()];
                for (key, slots) in tier.slots_for(Sought {
                    columns,
                    ordinals,
                    len,
                }) {
                    (tier.segments_in(slots))
                        .for_each(|at| bounds[at] = counts[key].max(bounds[at]));
                }
                let segments = self.tier_mut(root).segments.iter_mut();
                (segments.zip(bounds)).for_each(|(it, bound)| it.raise_side(side, bound));
            }
        }
    }

    fn side_count(&self, side: usize, row: u32) -> skewproof_aggregate::Count {
        let relation = &self.program.relations[self.program.factors[side].relation];
        let words = self.factors[side].table.rows.words(row);
        relation.layout.count(&words[relation.place.words..], 0)
    }
}
