//! A router's side of the protocol, for groups that no single entry of one cell can finish.
//!
//! The merger keeps every part of those groups in one slice. Without them, one changed part would
//! mean asking all the group's other cells for theirs, at every version. It is only a cache: a
//! snapshot of the parts at any retained version fills it again.

use skewproof_aggregate::{Group, Partial};
use skewproof_hash::Map;
use skewproof_hypercube::CellIndex;
use skewproof_query::{OnError, Shape, Value};

use crate::derivation::Contribution;
use crate::large_group::LargeGroup;
use crate::ordered_group::OrderedGroup;
use crate::protocol::part_bytes;
use crate::{Changes, Derivation, Part};

/// A group with DISTINCT aggregates is kept merged once it has had more parts than this.
const MAX_PARTS_MERGED_AGAIN: usize = 32;

/// The parts of one slice's merged groups.
pub struct Merger {
    on_error: OnError,
    groups: Map<Box<[Value]>, Parts>,
    /// The groups that have changed since their changes were last taken, in the order in which they
    /// did, each with what it contributed before.
    changed: Vec<(Box<[Value]>, Contribution)>,
    /// The sum of the groups' `bytes`.
    bytes: usize,
}

#[derive(Default)]
struct Parts {
    /// Sorted and without repeats, but for the replacements that follow while `is_changed`.
    list: Vec<Held>,
    /// If it is there, it has all the parts, and `list` has none.
    large: Option<Box<LargeGroup>>,
    /// Likewise, in an ordered view.
    ordered: Option<Box<OrderedGroup>>,
    is_changed: bool,
    /// About how much memory the group takes.
    bytes: usize,
}

struct Held {
    cell: CellIndex,
    /// The arguments of the DISTINCT aggregates.
    arguments: Box<[Value]>,
    partial: Option<Partial>,
}

impl Merger {
    /// The merger of `slice`, for a source with this policy. It starts with no part, and with
    /// nothing contributed.
    pub fn new(derivation: &Derivation, slice: u32, on_error: OnError) -> Self {
        let mut merger = Self {
            on_error,
            groups: Map::default(),
            changed: Vec::new(),
            bytes: 0,
        };
        // A total has no keys, which puts it in slice 0. It has a row before it has a part.
        if derivation.source.shape == Shape::Total && slice == 0 {
            merger.groups.entry(Box::default()).or_default().is_changed = true;
            merger.changed.push(Default::default());
        }
        merger
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Replaces what the cell at this index contributes to a group. Later calls win. Returns how many
    /// parts it had to look at, which may be all of the group's at the first call in a version.
    pub fn update(&mut self, derivation: &Derivation, cell: CellIndex, part: Part) -> usize {
        let Part {
            mut key, partial, ..
        } = part;
        if key.len() != derivation.source.keys.len() {
            return 1;
        }
        let bytes = part_bytes(&key, partial.as_ref());
        let arguments: Box<[Value]> = key.split_off(derivation.source.group_keys).into();
        let parts = self.groups.entry(key[..].into()).or_default();
        parts.bytes += bytes;
        self.bytes += bytes;
        let mut work = 1;
        if !std::mem::replace(&mut parts.is_changed, true) {
            work += parts.work();
            let before = parts.finish(derivation, &key, self.on_error);
            self.changed.push((key.into(), before));
        }
        if let (Some(_), [row]) = (&derivation.reach, &*arguments) {
            parts
                .ordered
                .get_or_insert_default()
                .replace(cell, row.clone(), partial);
            return work;
        }
        // Most groups have one part, and there may be millions of groups.
        if parts.list.is_empty() {
            parts.list.reserve_exact(1);
        }
        parts.list.push(Held {
            cell,
            arguments,
            partial,
        });
        let source = &derivation.source;
        let has_distinct = source.keys.len() > source.group_keys && source.ranking().is_none();
        if parts.large.is_some() || (has_distinct && parts.list.len() > MAX_PARTS_MERGED_AGAIN) {
            let large = (parts.large).get_or_insert_with(|| Box::new(LargeGroup::new(source)));
            for held in parts.list.drain(..) {
                large.replace((held.cell, held.arguments), held.partial);
            }
        }
        work
    }

    /// Whether there have been updates whose changes have not been taken.
    pub fn has_changes(&self) -> bool {
        !self.changed.is_empty()
    }

    /// The changes that the updates so far make to groups with about `limit` parts in all, or `None`
    /// if there are no more. Call it only when the merger has every cell's parts at one version.
    pub fn take_changes<'a>(
        &mut self,
        derivation: &'a Derivation,
        limit: usize,
    ) -> Option<Changes<'a>> {
        let mut changes = Changes::new(derivation);
        self.settle(limit, Some(&mut changes)).then_some(changes)
    }

    /// Like [`Self::take_changes`], but discards them. Returns whether there were any.
    pub fn skip_changes(&mut self, limit: usize) -> bool {
        self.settle(limit, None)
    }

    /// Completes changed groups until they have had `limit` parts, and gives `changes` their
    /// differences. A group of a ranking or a percentile can have thousands.
    fn settle(&mut self, limit: usize, mut changes: Option<&mut Changes>) -> bool {
        if self.changed.is_empty() {
            return false;
        }
        let mut work = 0;
        while work < limit
            && let Some((key, before)) = self.changed.pop()
        {
            let Some(parts) = self.groups.get_mut(&key) else {
                continue;
            };
            work += parts.work();
            self.bytes -= parts.bytes;
            if let Some(ordered) = &mut parts.ordered {
                ordered.settle(&key, self.on_error, changes.as_deref_mut());
            }
            parts.settle(&key);
            self.bytes += parts.bytes;
            if let Some(changes) = &mut changes {
                changes.replace(
                    before,
                    parts.finish(changes.derivation, &key, self.on_error),
                );
            }
            if parts.list.is_empty() && parts.large.is_none() && parts.ordered.is_none() {
                self.groups.remove(&key);
            }
        }
        if self.changed.is_empty() {
            self.changed.shrink_to(limit);
        }
        true
    }
}

impl Parts {
    /// How many parts or values it takes to finish the group.
    fn work(&self) -> usize {
        let listed = self
            .ordered
            .as_deref()
            .map_or(self.list.len(), OrderedGroup::work);
        (self.large.as_deref()).map_or(listed, LargeGroup::work)
    }

    /// Keeps the last replacement of each part, and drops the parts that have gone.
    fn settle(&mut self, key: &[Value]) {
        self.is_changed = false;
        self.ordered.take_if(|ordered| ordered.is_empty());
        if let Some(ordered) = &self.ordered {
            self.bytes = ordered.bytes() + part_bytes(key, None);
            return;
        }
        self.large.take_if(|large| large.is_empty());
        if let Some(large) = &mut self.large {
            large.settle();
            self.bytes = large.bytes + part_bytes(key, None);
            return;
        }
        // The sort is stable, and quick on a list that is sorted but for its end.
        (self.list).sort_by(|a, b| (a.cell, &a.arguments).cmp(&(b.cell, &b.arguments)));
        self.list.dedup_by(|later, kept| {
            let is_same = (later.cell, &later.arguments) == (kept.cell, &kept.arguments);
            if is_same {
                kept.partial = later.partial.take();
            }
            is_same
        });
        self.list.retain(|held| held.partial.is_some());
        let parts = (self.list.iter()).map(|it| part_bytes(&it.arguments, it.partial.as_ref()));
        let group = (!self.list.is_empty()).then(|| part_bytes(key, None));
        self.bytes = parts.chain(group).sum();
    }

    fn finish(&self, derivation: &Derivation, key: &[Value], on_error: OnError) -> Contribution {
        // An ordered group gives its own changes.
        if derivation.reach.is_some() {
            return Contribution::default();
        }
        if let Some(large) = &self.large {
            return derivation.finish(key, &large.merged, on_error);
        }
        let mut parts = (self.list.iter()).filter_map(|held| Some((held, held.partial.as_ref()?)));
        let mut group = match parts.next() {
            Some((held, partial)) => Group::new(&held.arguments, partial.clone()),
            None => Group::empty(&derivation.source),
        };
        for (held, partial) in parts {
            group.merge_entry(&held.arguments, partial);
        }
        derivation.finish(key, &group, on_error)
    }
}

#[cfg(test)]
#[path = "merger_tests.rs"]
mod tests;
