//! Parts of groups on their way to the gateway.
//!
//! One record for a side can change tens of thousands of followed parts at once, and a version
//! waits while the gateway reads them. So they travel as columns, and replace the parts that the
//! gateway holds without any allocation.

use serde::{Deserialize, Serialize};
use skewproof_aggregate::{Count, Group, State};
use skewproof_query::{Value, View};

use crate::protocol::Key;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PartList {
    /// One for each part in the columns.
    counts: Vec<Count>,
    keys: Vec<Value>,
    states: Vec<State>,
    /// The parts that have an error, or sets of distinct values.
    others: Vec<(Key, Group)>,
}

impl PartList {
    pub fn len(&self) -> usize {
        self.counts.len() + self.others.len()
    }

    pub fn push(&mut self, key: &Key, part: Group) {
        if part.partial.failure.is_some() || !part.distinct.is_empty() {
            return self.others.push((key.clone(), part));
        }
        self.counts.push(part.partial.count);
        self.keys.extend_from_slice(key);
        self.states.extend(part.partial.states);
    }

    /// Shows each part that suits `view`. `take` may swap it for another, whose memory is reused.
    pub fn unpack(self, view: &View, mut take: impl FnMut(&[Value], &mut Group)) {
        let width = view.group_keys;
        if self.keys.len() == self.counts.len() * width {
            let (mut states, mut part) = (self.states.into_iter(), Group::empty(view));
            for (at, count) in self.counts.into_iter().enumerate() {
                (part.partial.count, part.partial.failure) = (count, None);
                part.partial.states.clear();
                (part.partial.states).extend(states.by_ref().take(view.aggregates.len()));
                take(&self.keys[at * width..][..width], &mut part);
            }
        }
        for (key, mut part) in self
            .others
            .into_iter()
            .filter(|(key, _)| key.len() == width)
        {
            take(&key, &mut part);
        }
    }
}
