//! A merged group that has very many parts, as one with COUNT(DISTINCT) has: one for each value in
//! each cell. It is kept merged, so that replacing a part costs little however many others it has.

use std::collections::BTreeMap;

use skewproof_aggregate::{Group, Partial, RunningPartial, add_value, remove_value};
use skewproof_hypercube::CellIndex;
use skewproof_query::{Argument, Value, View};

use crate::protocol::part_bytes;

/// A part's cell, and its arguments of the DISTINCT aggregates.
type Name = (CellIndex, Box<[Value]>);

pub(crate) struct LargeGroup {
    parts: BTreeMap<Name, Partial>,
    total: RunningPartial<Name>,
    /// Its partial is up to date only after [`LargeGroup::settle`].
    pub merged: Group,
    /// About how much memory the parts and their values take.
    pub bytes: usize,
    /// For each percentile, which of the merged group's sets of values it reads.
    percentiles: Vec<usize>,
}

impl LargeGroup {
    pub fn new(view: &View) -> Self {
        let percentiles =
            (view.aggregates.iter()).filter_map(|it| match (&it.function, &it.argument) {
                (function, Argument::Distinct(key)) if function.reads_values() => {
                    Some(key - view.group_keys)
                }
                _ => None,
            });
        Self {
            parts: BTreeMap::new(),
            total: RunningPartial::new(view, true),
            merged: Group::empty(view),
            bytes: 0,
            percentiles: percentiles.collect(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// Replaces the part that has this name, if there is one. `None` only removes it.
    pub fn replace(&mut self, name: Name, partial: Option<Partial>) {
        let bytes = |partial: &Partial| 2 * part_bytes(&name.1, Some(partial));
        if let Some(old) = self.parts.remove(&name) {
            self.bytes -= bytes(&old);
            self.total.remove(|| name.clone(), &old);
            for (values, value) in self.merged.distinct.iter_mut().zip(&name.1) {
                remove_value(values, value, old.weight());
            }
        }
        if let Some(new) = partial {
            self.bytes += bytes(&new);
            self.total.add(|| name.clone(), &new);
            for (values, value) in self.merged.distinct.iter_mut().zip(&name.1) {
                if new.count > 0 && !value.is_null() {
                    add_value(values, value, new.weight());
                }
            }
            self.parts.insert(name, new);
        }
    }

    /// How many parts and values it takes to settle and finish it, which is at least one. A count
    /// needs none of its values, but a percentile goes through them all.
    pub fn work(&self) -> usize {
        let walked = (self.percentiles.iter()).map(|&at| self.merged.distinct[at].len());
        (walked.sum::<usize>() + self.total.unmerged()).max(1)
    }

    pub fn settle(&mut self) {
        self.merged.partial = self.total.total();
    }
}
