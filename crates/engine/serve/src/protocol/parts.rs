//! Parts of groups on their way to the gateway.
//!
//! One record for a side factor can change tens of thousands of followed parts at once, and
//! subscribers wait while the gateway reads them. So parts travel as columns, and replace those
//! that the gateway holds without allocating memory.

use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Count, Group, State};
use skewproof_query::{Value, View};

use crate::Key;
use crate::protocol::values_bytes;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartList {
    /// One for each part in the columns.
    counts: Vec<Count>,
    keys: Vec<Value>,
    states: Vec<State>,
    /// The parts that have an error, or sets of distinct values.
    others: Vec<(Key, Group)>,
    /// Parts that list only the values that have changed since the part was last sent, each with its
    /// new count. That is zero if the value has gone.
    changes: Vec<(Key, Group)>,
    /// What the tallies among `states` have allocated.
    pub tally_bytes: usize,
}

impl PartList {
    pub fn len(&self) -> usize {
        self.counts.len() + self.others.len() + self.changes.len()
    }

    /// About the memory that their keys and states take.
    pub fn bytes(&self) -> usize {
        let sets = self.others.iter().flat_map(|(_, part)| &part.distinct);
        let distinct = sets.map(|values| 2 * values.len() * size_of::<Value>());
        values_bytes(&self.keys)
            + size_of_val(&self.states[..])
            + distinct.sum::<usize>()
            + self.tally_bytes
    }

    pub fn push(&mut self, key: &[Value], part: Group) {
        if part.partial.failure.is_some() || !part.distinct.is_empty() {
            return self.others.push((key.into(), part));
        }
        self.counts.push(part.partial.count);
        self.keys.extend_from_slice(key);
        for state in &part.partial.states {
            if let State::Sum { total, .. } = state {
                self.tally_bytes += total.tally_bytes();
            }
        }
        self.states.extend(part.partial.states);
    }

    pub fn push_changes(&mut self, key: &[Value], changes: Group) {
        self.changes.push((key.into(), changes));
    }

    /// Removes the parts that were given as changes. No group has both those and a part in full.
    pub fn take_changes(&mut self) -> Vec<(Key, Group)> {
        std::mem::take(&mut self.changes)
    }

    /// Says only that a group has a part here. Either all or none of a list's parts are added so.
    pub fn push_key(&mut self, key: &[Value]) {
        self.counts.push(1);
        self.keys.extend_from_slice(key);
    }

    /// Shows each part that suits `view`. `take` may swap it for another, whose memory is reused.
    pub fn unpack(self, view: &View, mut take: impl FnMut(&[Value], &mut Group)) {
        self.unpack_with_next(view, |key, part, _| take(key, part));
    }

    /// The same, but `take` also gets the keys of some of the parts that come next, one after another.
    pub fn unpack_with_next(
        self,
        view: &View,
        mut take: impl FnMut(&[Value], &mut Group, &[Value]),
    ) {
        let width = view.group_keys;
        if self.keys.len() == self.counts.len() * width {
            let (mut states, mut part) = (self.states.into_iter(), Group::empty(view));
            for (at, count) in self.counts.into_iter().enumerate() {
                (part.partial.count, part.partial.failure) = (count, None);
                part.partial.states.clear();
                (part.partial.states).extend(states.by_ref().take(view.aggregates.len()));
                let (key, next) = self.keys[at * width..].split_at(width);
                take(key, &mut part, next);
            }
        }
        for (key, mut part) in self
            .others
            .into_iter()
            .filter(|(key, _)| key.len() == width)
        {
            take(&key, &mut part, &[]);
        }
    }
}
