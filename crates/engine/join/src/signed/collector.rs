//! Frees the boxed values that nothing in a cell refers to any more, by mark and sweep.
//!
//! Marking reads every row, so it waits until the values that could be garbage take a fair share of
//! the memory that it would read. Its cost is then a constant for each value or row that comes and
//! goes, and garbage stays a fraction of the state. A snapshot keeps its own copy of the values.

use crate::Cell;
use crate::delta::IntersectionCache;
use crate::payload::PayloadLayout;
use crate::plan::Home;
use crate::storage::{RowSet, Table, Width};
use crate::word::{Word, is_boxed};

/// A collection starts when the garbage could be one part in this many of the state.
const STATE_FOR_GARBAGE: usize = 8;

/// What a cell remembers from its last collection.
#[derive(Default)]
pub(crate) struct Collector {
    /// How many values were left.
    values: usize,
    /// How many rows have been removed since.
    removed: usize,
}

/// The boxed words that are in use.
pub(crate) struct Used(RowSet);

impl Used {
    #[inline]
    pub fn mark(&mut self, word: Word) {
        if is_boxed(word) {
            self.0.insert(word as u32);
        }
    }

    /// All these words must be values, and not counts.
    #[inline]
    pub fn mark_all(&mut self, words: &[Word]) {
        words.iter().for_each(|&word| self.mark(word));
    }

    /// Marks the extremes of the payload at `place` in each row.
    pub fn mark_extremes<'a>(
        &mut self,
        rows: impl Iterator<Item = &'a [Word]>,
        place: Width,
        layout: &PayloadLayout,
    ) {
        self.mark_rows(rows, 0, place, layout);
    }

    /// The same, and the first `keys` words of each row too.
    fn mark_rows<'a>(
        &mut self,
        rows: impl Iterator<Item = &'a [Word]>,
        keys: usize,
        place: Width,
        layout: &PayloadLayout,
    ) {
        let extremes = place.words + layout.extremes_at()..place.words + layout.width().words;
        rows.for_each(|row| {
            skewproof_slice::spend(1);
            self.mark_all(&row[..keys]);
            self.mark_all(&row[extremes.clone()]);
        });
    }
}

impl Cell {
    /// Collects if that is due, now that `removed` more rows have been removed. That is `None` if
    /// rows never leave. The words in `kept` stay in any case.
    pub(crate) fn collect_values(&mut self, removed: Option<usize>, kept: &RowSet) {
        self.collector.removed += removed.unwrap_or(0);
        let values = self.dictionary.len();
        let suspects = match removed {
            // A row that has frozen may have held many.
            Some(_) if self.cold.is_some() => {
                let of_rows = (values as f64 * self.share_removed(0)) as usize;
                values.min(values - self.collector.values + of_rows)
            }
            // A new value may have displaced another, and a removed row may have held one.
            Some(_) => values.min(values - self.collector.values + self.collector.removed),
            // Keys stay for good.
            None => self.dictionary.new_extremes(),
        };
        if suspects == 0
            || suspects * (self.dictionary.bytes() / values) * STATE_FOR_GARBAGE
                < self.state_bytes()
        {
            return;
        }
        let used = self.used_values(kept);
        self.dictionary.retain(&used.0);
        // Cached intersections are named by words, which may now come to mean other values.
        self.intersections.fill_with(IntersectionCache::default);
        self.collector = Collector {
            values: self.dictionary.len(),
            removed: 0,
        };
    }

    /// The share of all rows that have been removed since the last collection, if these go too.
    fn share_removed(&self, more: usize) -> f64 {
        let factors = self.factors.iter().map(|factor| &factor.table);
        let used: usize = self
            .tables
            .iter()
            .chain(factors)
            .map(Table::used_rows)
            .sum();
        (self.collector.removed + more) as f64 / (self.collector.removed + used).max(1) as f64
    }

    /// About the memory of the boxed values that have been collected, or that soon will be.
    pub(crate) fn spare_value_bytes(&self) -> usize {
        let (all, free) = (self.dictionary.bytes(), self.dictionary.spare_bytes());
        let share = self.share_removed(self.factors[0].table.vacancies());
        free + ((all - free) as f64 * share) as usize
    }

    /// The keys of lookups and of the least failures need no marking: other rows hold their words.
    fn used_values(&self, kept: &RowSet) -> Used {
        let mut used = Used(kept.clone());
        for (number, relation) in self.program.relations.iter().enumerate() {
            let (keys, place, layout) = (relation.keys.len(), relation.place, &relation.layout);
            if let Home::Factor(factor) = relation.home {
                used.mark_rows(self.factors[factor].all_rows(), keys, place, layout);
            } else {
                let pages = self.table(number).rows.batches();
                let rows = pages.flat_map(|page| page.words.chunks_exact(page.width.words));
                used.mark_rows(rows, keys, place, layout);
            }
            if number == 0 {
                let aside = self.deletions.rows_aside();
                used.mark_rows(aside, keys, Width::of_words(keys), layout);
            }
            self.upkeep[number].totals.mark(&mut used);
        }
        (self.panes.iter().flatten()).for_each(|panes| panes.mark(&mut used));
        self.heavy.iter().for_each(|heavy| heavy.mark(&mut used));
        (self.least_failures.values()).for_each(|&failure| used.mark(failure));
        used
    }
}
