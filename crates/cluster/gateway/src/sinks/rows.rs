//! A view's rows as a sink sends them, or the difference between two sets of those.

use std::collections::BTreeMap;
use std::sync::Arc;

/// A gateway keeps all the rows of a sink's view, and they may take this much.
pub const MAX_VIEW_BYTES: usize = 64 << 20;
/// A journal's record has a row's text in quotes, which may double it, and must fit in one request for input.
pub const MAX_ROW_BYTES: usize = skewproof_input::MAX_RECORDS_BYTES / 2 - (1 << 20);
/// About what a change takes besides its row's text.
pub const CHANGE_BYTES: usize = 64;

/// Rows as texts, each with its number of copies. None has zero.
#[derive(Clone, Default)]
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

    /// The changes that lead here from `earlier`.
    pub fn since<'a>(&'a self, earlier: &'a Self) -> impl Iterator<Item = (&'a Arc<str>, i64)> {
        let gone = earlier
            .iter()
            .filter(|(row, _)| !self.copies.contains_key(*row));
        let changed =
            (self.iter()).map(|(row, now)| (row, now - earlier.copies.get(row).unwrap_or(&0)));
        (gone.map(|(row, copies)| (row, -copies))).chain(changed.filter(|(_, more)| *more != 0))
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Arc<str>, i64)> {
        self.copies.iter().map(|(row, copies)| (row, *copies))
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

pub fn too_large() -> String {
    format!(
        "the view's rows take over {} MiB as JSON, or the gateway's sinks have used up their memory",
        MAX_VIEW_BYTES >> 20
    )
}
