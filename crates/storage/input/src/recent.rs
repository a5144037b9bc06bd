//! Recognises an entry that the log repeats, as it may after an append that reported failure.

use imbl::Vector;
use serde::{Deserialize, Serialize};

/// How many ids are remembered. A gateway takes at least 20 s to write that many small entries to a partition, and
/// an append is abandoned after 5 s.
const KEPT: usize = 4096;

/// The ids of the latest entries of some kind, oldest first. Repeats are listed too, so that a reader that started
/// later drops the same ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RecentIds(Vector<u64>);

impl RecentIds {
    /// Remembers an entry's id, and returns whether it was known.
    pub fn note(&mut self, id: u64) -> bool {
        let was_known = self.0.contains(&id);
        if self.0.len() >= KEPT {
            self.0.pop_front();
        }
        self.0.push_back(id);
        was_known
    }
}

impl PartialEq for RecentIds {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().eq(&other.0)
    }
}
