//! Decides which hot rows may freeze: those that have not been written lately, and that nothing hot
//! refers to by number.
//!
//! Age is counted in *ticks*, which pass as rows are written and not with time.

use super::layout::Role;
use super::record::terms_at;
use crate::Cell;
use crate::expiry::{head_of, is_list};
use crate::plan::Ledger;
use crate::storage::{NO_ROW, RowSet, Width};

/// Ticks wrap around. A row that seems older than this may have been written since the round began.
pub(super) const MAX_AGE: u16 = 3 << 14;
/// A row that sums more terms would make its block slow to read.
const MAX_TERMS: u64 = 4096;
const SAMPLED_ROWS: usize = 2048;

/// The test for one round of freezing.
pub(super) struct Quiet {
    /// The tick that began with the round.
    pub start: u16,
    min_age: u16,
    /// The rows of the table in hand that hot fact rows add to, or may come to.
    pub pinned: RowSet,
}

impl Quiet {
    /// Admits about the oldest `share` of the cell's rows.
    pub fn new(cell: &Cell, start: u16, share: f64) -> Self {
        let mut quiet = Self {
            start,
            min_age: 1,
            pinned: RowSet::default(),
        };
        // The rows of the other tables follow the fact rows that refer to them.
        let mut tables = Vec::from_iter(cell.tables_that_freeze());
        tables.retain(|&table| {
            let layout = &cell.tier(table).layout;
            layout.producers.is_empty()
                && !matches!(layout.role, Role::Dimension { .. } | Role::Side { .. })
        });
        let slots = |table: &usize| cell.numbered(*table).rows.len() as usize;
        let step = (tables.iter().map(slots).sum::<usize>() / SAMPLED_ROWS) | 1;
        let used: usize = tables.iter().map(|it| cell.numbered(*it).kept_rows()).sum();
        let mut ages = Vec::new();
        for table in &tables {
            let rows = (0..slots(table) as u32).step_by(step);
            ages.extend(rows.filter_map(|row| quiet.age(cell, *table, row)));
        }
        ages.sort_unstable();
        let younger = ages
            .len()
            .saturating_sub(1 + (used as f64 * share) as usize / step);
        quiet.min_age = ages.get(younger).copied().unwrap_or(1);
        quiet
    }

    pub fn admits(&self, cell: &Cell, table: usize, row: u32) -> bool {
        self.age(cell, table, row).is_some()
    }

    /// Asks for all the memory that judging some rows will need, so that their cache misses overlap.
    pub fn prefetch(cell: &Cell, number: usize, rows: impl Iterator<Item = u32> + Clone) {
        let (table, rows) = (cell.numbered(number), rows.filter(|row| *row != NO_ROW));
        for row in rows.clone() {
            table.rows.prefetch(row);
            table.usage.prefetch(row);
        }
        let Role::Fact { node } = cell.tier(number).layout.role else {
            return;
        };
        let node = &cell.program.nodes[node];
        for dimension in node.star.iter().flat_map(|star| &star.dimensions) {
            let usage = &cell.tables[node.sources[dimension.source].table].usage;
            (rows.clone())
                .for_each(|row| usage.prefetch(dimension.link.get(table.rows.words(row))));
        }
    }

    /// How long a row has been quiet, if it may freeze.
    fn age(&self, cell: &Cell, number: usize, row: u32) -> Option<u16> {
        let age_of = |table: usize, row| {
            let age = (self.start).wrapping_sub(cell.numbered(table).usage.written_at(row));
            (self.min_age..=MAX_AGE).contains(&age).then_some(age)
        };
        let mut age = age_of(number, row)?;
        let (layout, table) = (&*cell.tier(number).layout, cell.numbered(number));
        if self.pinned.contains(row) || table.is_queued(row) {
            return None;
        }
        let stored = table.rows.get(row);
        let payloads = stored
            .first(layout.width)
            .after(Width::of_words(layout.keys));
        if payloads.is_zero() {
            return None;
        }
        match layout.role {
            Role::Root if !cell.heavy.terms(row).is_empty() => return None,
            Role::Side { side } if !cell.is_orphan(side, row) => return None,
            Role::Dimension { .. } if table.chain(row).len > 0 => return None,
            // A change to one of its dimensions would thaw it.
            Role::Fact { node } => {
                let node = &cell.program.nodes[node];
                for dimension in node.star.iter().flat_map(|star| &star.dimensions) {
                    let source = &node.sources[dimension.source];
                    let parent = dimension.link.get(stored.words);
                    age = age.min(age_of(source.table, parent)?);
                    let is_heavy = |it: &usize| cell.heavy.slot_of((*it, parent)).is_some();
                    if source.relations.iter().any(is_heavy) {
                        return None;
                    }
                }
            }
            _ => {}
        }
        let stays = layout.relations.iter().any(|(number, relation)| {
            let (totals, layout) = (&cell.upkeep[*number].totals, &relation.layout);
            let has_many_terms = || {
                !layout.extremes.is_empty()
                    && totals.terms(stored.words[terms_at(relation)], layout) > MAX_TERMS
            };
            (relation.has_slices && !is_list(stored.words[head_of(relation)]))
                || (*number == 0 && cell.deletions.is_contested(row))
                || (relation.ledger == Ledger::Terms
                    && (has_many_terms() || totals.has_overflow(row, layout)))
        });
        (!stays).then_some(age)
    }
}
