//! The panes of a row that has too many for a list, as a hot key has in a continuous range.
//!
//! Adding or dropping a pane takes amortised logarithmic time, in whatever order panes arrive.
//! The row's total is never summed again. Counts and sums are subtracted from it, and each MIN or
//! MAX is read from that aggregate's *contenders*: the values that no value which lasts at least
//! as long can match. Any other value can never be the answer. Contenders get worse in order of
//! expiry, so the first that has not expired is the answer.

use std::collections::BTreeMap;

use super::panes::{Slots, expiry_of};
use crate::payload::PayloadLayout;
use crate::storage::{NO_ROW, Row, RowMut};
use crate::weight::subtract_each;
use crate::word::{Boxes, NULL, Word};

/// About what an entry of a map takes.
const ENTRY_BYTES: usize = 24;

/// Every map is by expiry.
pub(super) struct PaneTree {
    slots: BTreeMap<i64, u32>,
    /// One for each of the payload's extremes.
    contenders: Vec<BTreeMap<i64, Word>>,
}

impl PaneTree {
    pub fn new(layout: &PayloadLayout) -> Self {
        Self {
            slots: BTreeMap::new(),
            contenders: vec![BTreeMap::new(); layout.extremes.len()],
        }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn into_slots(self) -> impl Iterator<Item = u32> {
        self.slots.into_values()
    }

    /// At most about this, which is reached if every pane contends.
    pub fn bytes_a_pane(layout: &PayloadLayout) -> usize {
        (1 + layout.extremes.len()) * ENTRY_BYTES
    }

    /// Adds a payload to the row's pane for this expiry.
    pub fn add(&mut self, slots: &mut Slots, row: u32, expiry: i64, term: Row<'_>, boxes: &Boxes) {
        match self.slots.get(&expiry).copied() {
            None => {
                let slot = slots.create(row, expiry, NO_ROW, term);
                self.enter(slots, slot, boxes);
            }
            Some(slot) if slots.add(slots.layout.form(), slot, term, boxes) => {
                self.enter(slots, slot, boxes)
            }
            // Only signed payloads cancel, and they have no extremes.
            Some(_) => drop(self.slots.remove(&expiry)),
        }
    }

    /// Takes note of a pane that is new or has grown.
    pub fn enter(&mut self, slots: &Slots, slot: u32, boxes: &Boxes) {
        let (layout, expiry) = (&slots.layout, expiry_of(slots.rows.words(slot)));
        self.slots.insert(expiry, slot);
        let values = &slots.payload(slot).words[layout.extremes_at()..];
        let extremes = layout.extremes.iter().zip(values);
        for (contenders, (extreme, &value)) in self.contenders.iter_mut().zip(extremes) {
            let beats = |a, b| extreme.winner(layout.form(), b, a, boxes) != b;
            let later = contenders.range(expiry..).next();
            if !beats(value, later.map_or(NULL, |(_, later)| *later)) {
                continue;
            }
            while let Some((&time, &earlier)) = contenders.range(..expiry).next_back()
                && !beats(earlier, value)
            {
                contenders.remove(&time);
            }
            contenders.insert(expiry, value);
        }
    }

    /// Drops the panes that have expired by `now`, and takes them out of `total`.
    pub fn expire(&mut self, slots: &mut Slots, now: i64, total: RowMut<'_>) {
        let (counts, count_words) = (slots.layout.extremes_at(), slots.layout.count_words());
        while let Some(due) = self.slots.first_entry().filter(|it| *it.key() <= now) {
            skewproof_slice::spend(1);
            let slot = due.remove();
            let leaving = slots.payload(slot);
            subtract_each(&mut total.words[..counts], leaving.words, count_words);
            for (sum, less) in total.sums.iter_mut().zip(leaving.sums) {
                sum.subtract(less);
            }
            slots.calendar.release(slot);
        }
        for (word, contenders) in total.words[counts..].iter_mut().zip(&mut self.contenders) {
            while let Some(due) = contenders.first_entry().filter(|it| *it.key() <= now) {
                due.remove();
            }
            *word = contenders.values().next().copied().unwrap_or(NULL);
        }
    }
}
