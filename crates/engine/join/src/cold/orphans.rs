//! Freezes the *orphans* of a side factor: its rows that no root row matches, at any readable version.
//!
//! A job stays in a view for good, though its tasks leave their range. An orphan is in no entry, so no reader
//! misses it, and readers need never look for a side's row in a segment.
//!
//! **Invariant:** no root row, hot or frozen, matches a frozen side row, whenever a version is sealed or root rows
//! freeze. The root factor's lookups note the keys that they gain, and those thaw just before.

use std::collections::BTreeMap;

use super::search::Sought;
use crate::Cell;
use crate::storage::STRIDE;

impl Cell {
    /// The sides that can freeze, each with the number of its table.
    pub(super) fn sides_that_freeze(&self) -> Vec<(usize, usize)> {
        let root = self.tables.len();
        let tables = self.tables_that_freeze().filter(|table| *table > root);
        tables.map(|table| (table - root, table)).collect()
    }

    /// It may say no of an orphan, since it reads no segment.
    pub(super) fn is_orphan(&self, side: usize, row: u32) -> bool {
        let (plan, root) = (&self.program.factors[side], self.tables.len());
        let key = &self.factors[side].table.rows.words(row)[..plan.columns.len()];
        if self.factors[0]
            .table
            .lookup(plan.lookup)
            .find(key)
            .is_some()
        {
            return false;
        }
        let Some(tier) = self.frozen_tier(root) else {
            return true;
        };
        let sought = Sought {
            columns: &plan.columns,
            ordinals: &self.ordinals(root, key),
            len: 1,
        };
        let doubtful = Vec::from_iter(tier.segments_for(sought));
        // A segment whose listing is not entered may seem to have every key.
        for segment in doubtful
            .iter()
            .filter(|_| self.program.view.rows_can_leave())
        {
            tier.note_in_vain(*segment, sought, 1);
        }
        doubtful.is_empty()
    }

    /// Thaws the side rows that root rows have come to match.
    pub(crate) fn thaw_adopted(&mut self) {
        // Two sides may share a lookup.
        let mut gained = BTreeMap::new();
        for (side, table) in self.sides_that_freeze() {
            let (plan, root) = (&self.program.factors[side], &mut self.factors[0].table);
            let keys =
                (gained.entry(plan.lookup)).or_insert_with(|| root.take_gained_keys(plan.lookup));
            let strides = keys.chunks(STRIDE * plan.columns.len());
            if self.frozen_tier(table).is_some() {
                strides.for_each(|keys| self.thaw_keys(table, keys));
            }
        }
    }

    /// The memory of the side factors that no freezing would free.
    pub(super) fn fixed_side_bytes(&self) -> usize {
        let fixed = |table: usize| {
            let tier = self.cold.as_ref().and_then(|it| it.tiers[table].as_ref());
            let hot = self.numbered(table);
            (hot.bytes() - hot.spare_bytes()).min(tier.map_or(usize::MAX, |it| it.bytes_left))
        };
        (self.tables.len() + 1..self.all_tables().end)
            .map(fixed)
            .sum()
    }
}
