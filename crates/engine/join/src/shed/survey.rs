//! Finds a cell's rows with moved values, mostly before the version that sheds them.
//!
//! No index leads to them, and a scan of a large cell would hold that version up. So some pages are
//! searched after each version of the migration. The last version searches only the pages that had
//! such a row, or have been written since.

use super::Shedding;
use crate::storage::{PAGE_ROWS, UNSEALED};
use crate::{Cell, unless_absent};

/// One step searches this many pages, which takes about half a millisecond, or one in so many of them all.
const LEAST_PAGES: usize = 32;
const STEPS: usize = 8;

#[derive(Default)]
pub(super) struct Survey {
    /// The [generation](crate::cold::Lineage) of the cell that was searched. It says nothing of any other.
    generation: u64,
    /// For each table and each page so far, the version of its last change if it had no such row.
    clean_as_of: Vec<Vec<Option<u64>>>,
    pub inputs_found: usize,
    /// About how many frozen rows have moved values, and how many others must be read to find them.
    pub frozen: Option<(usize, usize)>,
}

impl Cell {
    /// Does a part of the search that [`Self::shed`] will need. It changes no answer.
    pub fn survey(&mut self, shedding: &mut Shedding) {
        let (tables, generation) = (self.program.relations_by_table(), self.lineage.generation);
        if shedding.survey.generation != generation {
            shedding.survey = Survey {
                generation,
                ..Survey::default()
            };
        }
        if shedding.survey.frozen.is_none() {
            shedding.survey.frozen = unless_absent(|| self.estimate_moved(&shedding.moved));
        }
        (shedding.survey.clean_as_of).resize(tables.len(), Vec::new());
        let pages = Vec::from_iter(
            tables
                .iter()
                .map(|it| self.pages_to_search(shedding, it[0])),
        );
        let mut left = LEAST_PAGES.max(pages.iter().sum::<usize>() / STEPS);
        for (table, relations) in tables.iter().enumerate() {
            let has_inputs = relations.iter().any(|it| *it < self.program.inputs.len());
            for page in (shedding.survey.clean_as_of[table].len()..pages[table]).take(left) {
                let found = self.moved_in_page(shedding, relations[0], page).len();
                let changed_at = (self.target(relations[0]).0.table_mut().rows).watch(page);
                let is_clean = found == 0 && changed_at != UNSEALED;
                shedding.survey.clean_as_of[table].push(is_clean.then_some(changed_at));
                shedding.survey.inputs_found += found * usize::from(has_inputs);
                left -= 1;
            }
        }
    }

    /// All the hot rows with moved values in a table, which stores `relation`.
    pub(super) fn moved_rows(&self, of: &Shedding, table: usize, relation: usize) -> Vec<u32> {
        let (rows, known) = (&self.table(relation).rows, of.survey.clean_as_of.get(table));
        let known = known.filter(|_| of.survey.generation == self.lineage.generation);
        let is_clean = |page: usize| {
            let as_of = known.and_then(|pages| *pages.get(page)?);
            as_of.is_some() && as_of == rows.changed_at(page)
        };
        let pages = (0..self.pages_to_search(of, relation)).filter(|page| !is_clean(*page));
        let search = |page| {
            skewproof_slice::spend(PAGE_ROWS / 16);
            self.moved_in_page(of, relation, page)
        };
        pages.flat_map(search).collect()
    }

    fn pages_to_search(&self, shedding: &Shedding, relation: usize) -> usize {
        let mut columns = shedding.moved.columns(&self.program.relations[relation]);
        let rows = columns
            .next()
            .map_or(0, |_| self.table(relation).rows.len());
        (rows as usize).div_ceil(PAGE_ROWS)
    }

    fn moved_in_page(&self, shedding: &Shedding, relation: usize, page: usize) -> Vec<u32> {
        let (rows, mut found) = (self.table(relation).rows.page(page), Vec::new());
        for column in shedding.moved.columns(&self.program.relations[relation]) {
            let moved = column.rows_in(rows, self.dictionary.boxes());
            found.extend(moved.map(|row| (page * PAGE_ROWS + row) as u32));
        }
        found.sort_unstable();
        found.dedup();
        found
    }
}
