//! Remembers the values that have too many frozen rows to be split in place.
//!
//! The planner sees traffic, and a sample of the rows in memory. So only a cell can tell that an old job has
//! millions of frozen rows, once it is asked to give them up. That move is then dropped. Other hot values are
//! split without the *bulky* one, whose own split has the price of rebuilding its cell.

use std::collections::BTreeMap;

use crate::Plan;

/// A value may have been blamed wrongly, and its rows may expire.
const REMEMBERED_MS: u64 = 600_000;

/// A variable and a fingerprint.
type Value = (usize, u64);

#[derive(Debug, Default)]
pub(super) struct BulkyValues {
    until_ms: BTreeMap<Value, u64>,
    /// The last plan proposed for its gain, if its price left frozen rows out.
    pub underpriced: Option<Plan>,
}

impl BulkyValues {
    pub fn has(&self, value: Value, now_ms: u64) -> bool {
        self.until_ms
            .get(&value)
            .is_some_and(|until| now_ms < *until)
    }

    pub fn has_any(&self, now_ms: u64) -> bool {
        self.until_ms.values().any(|until| now_ms < *until)
    }

    /// Blames the values that `new` moves, if it was underpriced, and says whether it was. Which of several
    /// is bulky is not known, so the hottest is spared and gets a try of its own.
    pub fn blame(
        &mut self,
        (old, new): (&Plan, &Plan),
        rates: &[(Value, f64)],
        now_ms: u64,
    ) -> bool {
        if self.underpriced.take().as_ref() != Some(new) || !old.has_shape_of(new) {
            return false;
        }
        let mut moved = Vec::from_iter(old.moved_by(new));
        let rate = |value: &Value| {
            rates
                .iter()
                .find(|it| it.0 == *value)
                .map_or(0.0, |it| it.1)
        };
        moved.sort_by(|a, b| rate(a).total_cmp(&rate(b)));
        moved.truncate(moved.len().max(2) - 1);
        self.until_ms.retain(|_, until| now_ms < *until);
        (self.until_ms).extend(moved.into_iter().map(|it| (it, now_ms + REMEMBERED_MS)));
        true
    }
}
