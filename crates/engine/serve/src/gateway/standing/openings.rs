//! Has new selections take turns if they may bring many distinct values.
//!
//! A group's values come all at once, and only then count against the gateway's memory. So one advance
//! opens new selections only until they are expected to bring [`OPENING_VALUES`]. In a view without
//! GROUP BY each brings them all. In any other, the first few show what to expect of those that wait.

use std::collections::BTreeMap;

use crate::gateway::shared_selection::SharedSelection;
use crate::protocol::WatchId;

const OPENING_VALUES: usize = 1 << 20;
/// How many are opened while nothing is known, and how many times as many after those proved small.
const GROWTH: usize = 8;

#[derive(Default)]
pub(super) struct Openings {
    /// The values that are expected of one selection, and of this advance's so far.
    each: usize,
    coming: usize,
    /// The last ones that were opened, until they have been measured.
    opened: Vec<WatchId>,
    has_queue: bool,
}

impl Openings {
    /// Begins an advance, in which no selection can bring more than `listed` values, if that is known.
    pub fn begin(
        &mut self,
        listed: Option<usize>,
        has_one_group: bool,
        selections: &BTreeMap<WatchId, Box<SharedSelection>>,
    ) {
        let opened = || self.opened.iter().filter_map(|id| selections.get(id));
        let largest = opened().map(|it| it.tracker.held.listed_values()).max();
        // One that has gone may have been refused for its size.
        let are_measured =
            opened().filter(|it| it.tracker.has_settled).count() == self.opened.len();
        let expected = match (self.has_queue, are_measured) {
            (false, _) => OPENING_VALUES / GROWTH,
            (true, true) => self.each / GROWTH,
            (true, false) => self.each,
        };
        let expected = expected.max(largest.filter(|_| self.has_queue).unwrap_or(0));
        self.each = match listed {
            Some(all) if has_one_group => all,
            _ => expected.min(listed.unwrap_or(usize::MAX)),
        };
        (self.coming, self.has_queue) = (0, false);
        self.opened.clear();
    }

    /// Whether it is this new selection's turn.
    pub fn admit(&mut self, id: WatchId) -> bool {
        self.has_queue |= self.coming >= OPENING_VALUES;
        if !self.has_queue && self.each > 0 {
            self.coming += self.each;
            self.opened.push(id);
        }
        !self.has_queue
    }
}
