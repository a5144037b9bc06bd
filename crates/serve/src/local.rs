//! One cell at one version, seen as groups.
//!
//! A cell has an entry for each value of all the view's keys. Without COUNT(DISTINCT) that is
//! one entry a group. With it, a group's entries must be gathered first.

use std::ops::ControlFlow;

use skewproof_aggregate::Group;
use skewproof_hypercube::Spans;
use skewproof_join::{Entry, Outlines, Reading};
use skewproof_query::{Value, View};

use crate::protocol::Key;
use crate::{Map, Set};

#[derive(Clone, Copy)]
pub(crate) struct Local<'a> {
    pub reading: Reading<'a>,
    pub view: &'a View,
    pub version: u64,
    pub spans: Option<&'a Spans>,
}

/// What is known of a group without making its key.
pub(crate) struct Marks<'a> {
    /// The id of one of its entries.
    pub id: u32,
    pub digest: u64,
    /// Gives the fingerprint of each key.
    pub fingerprint: &'a dyn Fn(usize) -> u64,
}

/// Some rows of a pass, with their keys' fingerprints.
pub(crate) struct Stride<'a> {
    pub outlines: &'a Outlines<'a>,
    /// A column for each of the group's keys.
    pub fingerprints: &'a [Vec<u64>],
    pub digests: &'a [u64],
}

impl Local<'_> {
    pub fn has_distinct(&self) -> bool {
        self.view.keys.len() > self.view.group_keys
    }

    /// How many cells a group may lie in, given the fingerprint of each of its keys.
    #[inline]
    pub fn span(&self, fingerprint: impl Fn(usize) -> u64) -> usize {
        self.spans.map_or(1, |spans| spans.of(fingerprint))
    }

    fn scan(&self, fixed: &[(usize, Value)], mut visit: impl FnMut(Entry<'_>)) {
        self.reading.scan(fixed, |entry| {
            visit(entry);
            ControlFlow::Continue(())
        });
    }

    /// This cell's share of each of these groups that it has any of, with its oldest entry's id.
    pub fn groups(&self, keys: Set<Key>) -> Vec<(Key, (u32, Group))> {
        let mut groups = Map::<Key, (u32, Group)>::default();
        let mut gather = |key: &Key, entry: Entry<'_>| {
            let part = Group::new(&entry.key()[self.view.group_keys..], entry.partial());
            let (id, group) = groups
                .entry(key.clone())
                .or_insert_with(|| (u32::MAX, Group::empty(self.view)));
            *id = entry.id().min(*id);
            group.merge(&part);
        };
        let group_keys: Vec<_> = (0..self.view.group_keys).collect();
        if keys.len() <= 1 || self.reading.is_indexed(&group_keys) {
            for key in &keys {
                let fixed: Vec<_> = key.iter().cloned().enumerate().collect();
                self.scan(&fixed, |entry| gather(key, entry));
            }
        } else {
            self.scan(&[], |entry| {
                let key: Vec<_> = group_keys
                    .iter()
                    .map(|&index| entry.key_value(index))
                    .collect();
                if let Some(key) = keys.get(&key[..]) {
                    gather(key, entry);
                }
            });
        }
        groups.into_iter().collect()
    }
}
