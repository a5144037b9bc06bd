//! The changes that a receiver has refused while it took others. It has got gaps in their places, and they are
//! offered again under new numbers. This is a part of the journal, and does no I/O.
//!
//! **Invariant:** the changes of one row reach the receiver in their order. So a row's later changes are set
//! aside behind its first, and only the first is ever offered.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::SinkChange;
use super::rows::CHANGE_BYTES;

/// A change waits for as long as it has been aside, within these bounds.
const PAUSES_MS: (i64, i64) = (10_000, 600_000);
/// A fresh change waits behind at most this many late ones.
const MAX_QUEUED: usize = 16;
/// A row that has come and gone is forgotten after this long, or when there is no room.
const PASSING_ROW_LIFETIME_MS: i64 = 24 * 3_600_000;

/// It is stored, so its fields must keep their names.
#[derive(Clone, Serialize, Deserialize)]
pub struct Refused {
    /// The number that the change first had.
    pub first: u64,
    pub row: Arc<str>,
    pub diff: i64,
    pub error: Arc<str>,
    since_ms: i64,
    due_ms: i64,
    /// Its number in the backlog, while it is there.
    queued_as: Option<u64>,
}

impl Refused {
    pub fn bytes(&self) -> usize {
        CHANGE_BYTES + self.row.len() + self.error.len()
    }
}

type Queue = BTreeMap<u64, Refused>;

#[derive(Default)]
pub struct Aside {
    /// No row's queue is empty.
    rows: BTreeMap<Arc<str>, Queue>,
    bytes: usize,
}

fn has_come_and_gone(queue: &Queue) -> bool {
    queue.values().map(|it| it.diff).sum::<i64>() == 0
}

impl Aside {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = &Refused> {
        self.rows.values().flat_map(Queue::values)
    }

    /// What is to be kept of `change`, unless that is a gap.
    pub fn entry(&self, change: &SinkChange, error: &Arc<str>, now_ms: i64) -> Option<Refused> {
        let (row, first) = (change.row.clone()?, change.first_sequence());
        let earlier = self.rows.get(&row).and_then(|it| it.get(&first));
        let since_ms = earlier.map_or(now_ms, |it| it.since_ms);
        Some(Refused {
            first,
            row,
            diff: change.diff,
            error: error.clone(),
            since_ms,
            due_ms: now_ms + (now_ms - since_ms).clamp(PAUSES_MS.0, PAUSES_MS.1),
            queued_as: None,
        })
    }

    /// Adds `refused`, unless the receiver has it among the changes before the one numbered `delivered`.
    pub fn insert(&mut self, refused: Refused, delivered: u64) {
        if refused.queued_as.is_none_or(|it| it >= delivered) {
            self.bytes += refused.bytes();
            let queue = self.rows.entry(refused.row.clone()).or_default();
            let earlier = queue.insert(refused.first, refused);
            self.bytes -= earlier.map_or(0, |it| it.bytes());
        }
    }

    pub fn note_queued(&mut self, late: &SinkChange) {
        let queue = late.row.as_ref().and_then(|it| self.rows.get_mut(it));
        if let Some(refused) = queue.and_then(|it| it.get_mut(&late.first_sequence())) {
            refused.queued_as = Some(late.sequence);
        }
    }

    pub fn note_delivered(&mut self, change: &SinkChange) {
        if let (Some(row), Some(first)) = (&change.row, change.late)
            && let Some(queue) = self.rows.get_mut(row)
        {
            self.bytes -= queue.remove(&first).map_or(0, |it| it.bytes());
            if queue.is_empty() {
                self.rows.remove(row);
            }
        }
    }

    /// The earlier change of its row for which `change` must wait.
    pub fn ahead_of(&self, change: &SinkChange) -> Option<&Refused> {
        let earliest = self.rows.get(change.row.as_ref()?)?.values().next()?;
        (earliest.first < change.first_sequence()).then_some(earliest)
    }

    /// Those that should join the backlog now, in their order.
    pub fn due(&self, now_ms: i64) -> Vec<&Refused> {
        let heads = self.rows.values().filter_map(|it| it.values().next());
        let (queued, mut due): (Vec<_>, Vec<_>) = heads.partition(|it| it.queued_as.is_some());
        // One that is due much later was set aside before the clocks went back.
        due.retain(|it| !(1..=PAUSES_MS.1).contains(&(it.due_ms - now_ms)));
        due.sort_by_key(|it| it.due_ms);
        due.truncate(MAX_QUEUED.saturating_sub(queued.len()));
        due.sort_by_key(|it| it.first);
        due
    }

    /// Why the receiver's rows differ from the view's, if they do.
    pub fn error(&self) -> Option<String> {
        let mut lacking = self.rows.values().filter(|it| !has_come_and_gone(it));
        let error = &lacking.next()?.values().next()?.error;
        let count = 1 + lacking.count();
        Some(format!(
            "rows set aside: {count}, of which one because {error}"
        ))
    }

    /// Forgets the rows that have come and gone and are too old, and the oldest others past `max_bytes`.
    pub fn trim(&mut self, max_bytes: usize, now_ms: i64) {
        let passing = self.rows.values().filter(|it| has_come_and_gone(it));
        let heads = passing.filter_map(|it| it.values().next());
        let idle = heads.filter(|it| it.queued_as.is_none());
        let mut rows = Vec::from_iter(idle.map(|it| (it.since_ms, it.row.clone())));
        rows.sort_by_key(|(since_ms, _)| *since_ms);
        for (since_ms, row) in rows {
            if self.bytes > max_bytes || now_ms - since_ms > PASSING_ROW_LIFETIME_MS {
                let queue = self.rows.remove(&row).unwrap_or_default();
                self.bytes -= queue.values().map(Refused::bytes).sum::<usize>();
            }
        }
    }
}
