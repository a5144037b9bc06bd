//! What a gateway has seen of a sink's view: its rows, and the recent versions that changed them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tokio::time::Instant;

/// Recent changes may take this much memory, or twice as much as the rows if that is more.
const RECENT_BYTES: usize = 16 << 20;
/// About what a change takes besides its row's text.
pub const CHANGE_BYTES: usize = 64;

/// Rows as JSON objects, each with its number of copies. None has zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    copies: BTreeMap<Arc<str>, i64>,
    bytes: usize,
}

impl Rows {
    pub fn add(&mut self, row: &Arc<str>, more: i64) {
        let old = self.copies.remove(row);
        self.bytes -= old.map_or(0, |_| row.len() + CHANGE_BYTES);
        let copies = old.unwrap_or(0) + more;
        if copies != 0 {
            self.copies.insert(row.clone(), copies);
            self.bytes += row.len() + CHANGE_BYTES;
        }
    }

    /// Adds `other`, or with a `sign` of -1 subtracts it.
    pub fn add_all(&mut self, other: &Self, sign: i64) {
        other
            .iter()
            .for_each(|(row, copies)| self.add(row, sign * copies));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Arc<str>, i64)> {
        self.copies.iter().map(|(row, copies)| (row, *copies))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

/// The changes that lead to one version.
#[derive(Clone)]
pub struct Step {
    pub version: u64,
    pub changes: Rows,
    /// Whether it is the net change of versions that were not seen, or were not kept.
    pub follows_gap: bool,
    pub seen_at: Instant,
}

#[derive(Default)]
pub struct Observed {
    pub rows: Rows,
    /// That of `rows`, or zero before the first.
    pub version: u64,
    /// They lead to `rows`.
    pub recent: VecDeque<Arc<Step>>,
    recent_bytes: usize,
    /// The version of the last step that there was no room for.
    pub dropped_through: u64,
}

impl Observed {
    /// Notes the next version.
    pub fn advance(&mut self, version: u64, changes: Rows, follows_gap: bool) {
        self.version = version;
        if changes.bytes() == 0 {
            return;
        }
        self.rows.add_all(&changes, 1);
        self.recent_bytes += changes.bytes();
        self.recent.push_back(Arc::new(Step {
            version,
            changes,
            follows_gap,
            seen_at: Instant::now(),
        }));
        while self.recent_bytes > RECENT_BYTES.max(2 * self.rows.bytes()) && self.recent.len() > 1 {
            self.dropped_through = self.recent[0].version;
            self.forget_through(self.dropped_through);
        }
    }

    pub fn forget_through(&mut self, version: u64) {
        while let Some(step) = self.recent.pop_front_if(|it| it.version <= version) {
            self.recent_bytes -= step.changes.bytes();
        }
    }

    /// Makes the recent steps lead on from a journal that ends at `version`, with `rows`. It is false if that
    /// must wait for a later version.
    pub fn rebase(&mut self, version: u64, rows: &Rows) -> bool {
        self.forget_through(version);
        if self.version <= version {
            return self.version == version && version > 0 && self.rows == *rows;
        }
        let mut missing = self.rows.clone();
        missing.add_all(rows, -1);
        self.recent
            .iter()
            .for_each(|it| missing.add_all(&it.changes, -1));
        let has_overflowed = std::mem::take(&mut self.dropped_through) > version;
        if missing.bytes() == 0 && !has_overflowed {
            return true;
        }
        let first = self.recent.front().map_or(self.version, |it| it.version);
        self.recent
            .front()
            .inspect(|it| missing.add_all(&it.changes, 1));
        self.forget_through(first);
        if missing.bytes() > 0 || has_overflowed {
            self.recent_bytes += missing.bytes();
            self.recent.push_front(Arc::new(Step {
                version: first,
                changes: missing,
                follows_gap: true,
                seen_at: Instant::now(),
            }));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn rows(changes: &[(&str, i64)]) -> Rows {
        let mut rows = Rows::default();
        changes
            .iter()
            .for_each(|(row, copies)| rows.add(&Arc::from(*row), *copies));
        rows
    }

    fn after(journal: (u64, &[(&str, i64)])) -> Option<Vec<(u64, Rows, bool)>> {
        let mut observed = Observed::default();
        observed.advance(5, rows(&[("a", 1)]), false);
        observed.advance(7, rows(&[("b", 1)]), false);
        observed.advance(8, rows(&[("b", -1)]), false);
        let is_ready = observed.rebase(journal.0, &rows(journal.1));
        let steps = observed
            .recent
            .iter()
            .map(|it| (it.version, it.changes.clone(), it.follows_gap));
        is_ready.then(|| steps.collect())
    }

    #[test]
    fn a_successor_sends_each_step_that_it_saw_and_the_net_change_of_the_others() {
        let seen = vec![
            (7, rows(&[("b", 1)]), false),
            (8, rows(&[("b", -1)]), false),
        ];
        assert_eq!(after((5, &[("a", 1)])).unwrap(), seen);
        assert_eq!(after((2, &[("a", 1)])).unwrap(), seen);
        let net = (5, rows(&[("a", 1), ("z", -1)]), true);
        assert_eq!(after((2, &[("z", 1)])).unwrap(), [vec![net], seen].concat());
    }

    #[test]
    fn a_version_that_was_half_saved_is_completed_under_a_later_number() {
        assert_eq!(after((8, &[("a", 1), ("b", 1)])), None);
        assert_eq!(after((9, &[("a", 1)])), None);
        assert_eq!(after((8, &[("a", 1)])), Some(Vec::new()));
    }
}
