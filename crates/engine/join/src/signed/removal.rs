//! Removes vacant rows when a version is sealed.
//!
//! A row of an operand's table is vacant if no relation that shares it holds anything there, and, in
//! a dimension, if no fact row links to it. A vacant row is in no term. No link to it remains either,
//! because a fact row's link to the output is cleared when its term leaves. Readers never see
//! operands, so such a row can go at once. A factor's row must wait until no version needs it.

use crate::Cell;
use crate::delta::IntersectionCache;
use crate::plan::{Node, Star};
use crate::storage::{Row, STRIDE, Table};

/// Removing rows clears a node's cache of intersections. So a node that uses its cache waits until
/// one row in this many may be vacant.
const ROWS_A_VACANCY: usize = 8;

impl Cell {
    /// Removes one seal's share of the vacant rows, and returns how many that was.
    pub(crate) fn remove_vacant_rows(&mut self) -> usize {
        let mut removed = self.remove_vacant_operands();
        for factor in &mut self.factors {
            factor.remove_vacant(|_| removed += 1);
        }
        removed
    }

    /// The same without the factors' rows.
    pub(crate) fn remove_vacant_operands(&mut self) -> usize {
        let mut removed = 0;
        for (node, cache) in self.program.nodes.iter().zip(&mut self.intersections) {
            removed += match &node.star {
                Some(star) => remove_from_star(node, star, &mut self.tables),
                None => remove_from_search(node, cache, &mut self.tables),
            };
        }
        removed
    }
}

fn remove_from_star(node: &Node, star: &Star, tables: &mut [Table]) -> usize {
    let (table, mut removed) = (|source: usize| node.sources[source].table, 0);
    let fact = table(star.fact);
    for stride in tables[fact].take_vacancies(u64::MAX).chunks(STRIDE) {
        let rows = still_vacant(&mut tables[fact], stride, Some(star.links_at));
        remove_facts(node, tables, &rows);
        removed += rows.len();
    }
    let pages = tables[fact].give_back_pages();
    for dimension in &star.dimensions {
        tables[table(dimension.source)].chains.give_back(&pages);
    }
    let dimensions = star.dimensions.iter();
    let dimensions = dimensions.map(|dimension| remove_from(&mut tables[table(dimension.source)]));
    removed + dimensions.sum::<usize>()
}

/// Removes at most a stride of a star's fact rows, which hold nothing but their keys and links.
pub(crate) fn remove_facts(node: &Node, tables: &mut [Table], rows: &[u32]) {
    let Some(star) = &node.star else {
        unreachable!("only a star has fact rows");
    };
    let table = |source: usize| node.sources[source].table;
    let fact = table(star.fact);
    for dimension in &star.dimensions {
        let parent = |&row: &u32| dimension.link.get(tables[fact].rows.words(row));
        let parents = Vec::from_iter(rows.iter().map(parent));
        let dimension = &mut tables[table(dimension.source)];
        parents
            .iter()
            .for_each(|&parent| dimension.usage.doubt_children(parent));
        for childless in dimension.unlink_children(rows, &parents) {
            if dimension
                .rows
                .get(childless)
                .after(dimension.key_width())
                .is_zero()
            {
                dimension.queue_vacancy(childless, 0);
            }
        }
    }
    for &row in rows {
        tables[fact].rows.get_mut(row).words[star.links_at..].fill(0);
    }
    tables[fact].remove(rows);
}

fn remove_from_search(node: &Node, cache: &mut IntersectionCache, tables: &mut [Table]) -> usize {
    let own = || node.sources.iter().map(|source| source.table);
    if cache.bytes() > 0 {
        let vacancies: usize = own().map(|table| tables[table].vacancies()).sum();
        if vacancies * ROWS_A_VACANCY < own().map(|table| tables[table].used_rows()).sum() {
            return 0;
        }
        *cache = IntersectionCache::default();
    }
    own().map(|table| remove_from(&mut tables[table])).sum()
}

/// For a table whose rows hold no links. The head of an empty chain is zero.
fn remove_from(table: &mut Table) -> usize {
    let mut removed = 0;
    for stride in table.take_vacancies(u64::MAX).chunks(STRIDE) {
        let rows = still_vacant(table, stride, None);
        table.remove(&rows);
        removed += rows.len();
    }
    table.give_back_pages();
    removed
}

/// Those of some queued rows that have only zeros between their keys and any links.
fn still_vacant(table: &mut Table, rows: &[u32], links_at: Option<usize>) -> Vec<u32> {
    table.prefetch_vacancies(rows);
    let (keys, mut vacant) = (table.key_width().words, Vec::with_capacity(rows.len()));
    for &number in rows {
        let row = table.rows.get(number);
        let words = &row.words[keys..links_at.unwrap_or(row.words.len())];
        match (Row { words, ..row }).is_zero() {
            true => vacant.push(number),
            false => table.release(number),
        }
    }
    vacant
}
