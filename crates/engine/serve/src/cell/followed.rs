//! The groups whose every change a cell must report. One table serves all of a gateway's watches,
//! so that a pass looks up each row once.
//!
//! A whole group is held with its key. A spanning group is held by the hash of its key alone, so
//! another group may be mistaken for it. That group's parts are then sent although nobody asked for
//! them, which is harmless: the gateway treats such a part as a nomination.

use std::collections::BTreeSet;

use hashbrown::HashTable;
use skewproof_hash::Seed;
use skewproof_query::Value;

use crate::cell::bloom::BloomFilter;
use crate::protocol::WatchId;
use crate::protocol::key_hash::hash_key;
use crate::ranking::Want;
use crate::ranking::tally::Margin;
use crate::{Key, Map};

struct Group {
    hash: u64,
    watch: WatchId,
    kind: Kind,
    /// A spanning group's key, if the cell may freeze rows. Those are found by keys, and not by hashes.
    key: Option<Key>,
}

enum Kind {
    Whole(Key),
    Spanning,
    /// It is not followed, but its parts' ceilings must keep to this, however small those are.
    Margined(Margin),
}

impl Group {
    fn is_of(&self, watch: WatchId, hash: u64) -> bool {
        (self.hash, self.watch) == (hash, watch)
    }

    fn is_whole(&self, key: &[Value]) -> bool {
        matches!(&self.kind, Kind::Whole(held) if **held == *key)
    }

    fn key(&self) -> Option<&Key> {
        match &self.kind {
            Kind::Whole(key) => Some(key),
            _ => self.key.as_ref(),
        }
    }

    fn margin(&self) -> Option<Margin> {
        match self.kind {
            Kind::Margined(margin) => Some(margin),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Followed {
    groups: HashTable<Group>,
    bloom: BloomFilter,
    /// The hashes of the mirrored groups. They may be very many, so they take no more room than that.
    mirrored: HashTable<(u64, WatchId)>,
    mirrored_bloom: BloomFilter,
    /// Whether two spanning groups have shared a hash, so that the wrong one's key may have been removed.
    has_collided: bool,
}

impl Followed {
    /// How many groups it has, other than the mirrored ones.
    pub fn len(&self) -> usize {
        self.groups.len()
    }

    /// How many of those each of these watches has, if it has any.
    pub fn sizes_of(&self, watches: &BTreeSet<WatchId>) -> Vec<(usize, WatchId)> {
        let mut sizes = Map::<WatchId, usize>::default();
        if !watches.is_empty() {
            (self.groups.iter()).for_each(|held| *sizes.entry(held.watch).or_default() += 1);
        }
        let wanted = sizes.into_iter().filter(|(id, _)| watches.contains(id));
        wanted.map(|(id, size)| (size, id)).collect()
    }

    /// Sets `wanted` for each group that some watch may follow. `passed` only saves an allocation.
    pub fn prefilter(&self, hashes: &[u64], passed: &mut Vec<usize>, wanted: &mut [bool]) {
        self.bloom.pass(hashes, passed);
        for &position in &*passed {
            let hash = hashes[position];
            wanted[position] |= (self.groups.find(hash, |held| held.hash == hash)).is_some();
        }
    }

    /// The same for the groups that some watch may mirror.
    pub fn prefilter_mirrored(&self, hashes: &[u64], passed: &mut Vec<usize>, wanted: &mut [bool]) {
        self.mirrored_bloom.pass(hashes, passed);
        for &position in &*passed {
            let hash = hashes[position];
            wanted[position] |= self.mirrored.find(hash, |held| held.0 == hash).is_some();
        }
    }

    pub fn may_mirror(&self, watch: WatchId, hash: u64) -> bool {
        (self.mirrored.find(hash, |held| *held == (hash, watch))).is_some()
    }

    /// Groups that share a hash each get an entry.
    pub fn set_mirrored(&mut self, watch: WatchId, hash: u64, is_mirrored: bool) {
        if is_mirrored {
            (self.mirrored).insert_unique(hash, (hash, watch), |held| held.0);
            (self.mirrored_bloom).add(hash, self.mirrored.iter().map(|held| held.0));
        } else if let Ok(entry) = (self.mirrored).find_entry(hash, |held| *held == (hash, watch)) {
            entry.remove();
        }
    }

    pub fn may_have_for(&self, watch: WatchId, hash: u64) -> bool {
        let is_it = |held: &Group| held.is_of(watch, hash) && held.margin().is_none();
        self.groups.find(hash, is_it).is_some()
    }

    pub fn margin(&self, watch: WatchId, hash: u64) -> Option<Margin> {
        let is_it = |held: &Group| held.is_of(watch, hash) && held.margin().is_some();
        self.groups.find(hash, is_it)?.margin()
    }

    pub fn remove_margin(&mut self, watch: WatchId, hash: u64) {
        self.remove(watch, hash, |held| held.margin().is_some());
    }

    pub fn has_whole(&self, watch: WatchId, key: &[Value], seed: &Seed) -> bool {
        let hash = hash_key(key, seed);
        let is_it = |held: &Group| held.is_of(watch, hash) && held.is_whole(key);
        self.groups.find(hash, is_it).is_some()
    }

    pub fn add_whole(&mut self, watch: WatchId, key: &[Value], seed: &Seed) {
        if !self.has_whole(watch, key, seed) {
            self.add(watch, hash_key(key, seed), Kind::Whole(key.into()), None);
        }
    }

    /// Returns whether it was there.
    pub fn remove_whole(&mut self, watch: WatchId, key: &[Value], seed: &Seed) -> bool {
        self.remove(watch, hash_key(key, seed), |held| held.is_whole(key))
    }

    /// Groups that share a hash each get an entry.
    pub fn add_spanning(
        &mut self,
        watch: WatchId,
        (hash, key): (u64, Option<Key>),
        margin: Option<Margin>,
    ) {
        let is_other = |held: &Group| held.is_of(watch, hash) && held.key() != key.as_ref();
        self.has_collided |= key.is_some() && self.groups.find(hash, is_other).is_some();
        self.add(
            watch,
            hash,
            margin.map_or(Kind::Spanning, Kind::Margined),
            key,
        );
    }

    /// One for each group. It is for every entry if the group's key is not known.
    pub fn wants(&self) -> impl Iterator<Item = Want> {
        let mirrored = (!self.mirrored.is_empty()).then(Want::default);
        mirrored
            .into_iter()
            .chain(self.groups.iter().map(|group| self.want(group)))
    }

    /// The same for only those with margins. They have no floor, and no reminder for leaving a band.
    pub fn wants_of_margins(&self) -> impl Iterator<Item = Want> {
        let margined = self.groups.iter().filter(|it| it.margin().is_some());
        margined.map(|group| self.want(group))
    }

    fn want(&self, group: &Group) -> Want {
        let key = group.key().filter(|_| !self.has_collided);
        let values = key.into_iter().flat_map(|key| key.iter().cloned());
        Want {
            fixed: values.enumerate().collect(),
            least: None,
        }
    }

    pub fn remove_spanning(&mut self, watch: WatchId, hash: u64) {
        self.remove(watch, hash, |held| matches!(held.kind, Kind::Spanning));
    }

    /// Drops all the groups of these watches.
    pub fn close(&mut self, watches: &BTreeSet<WatchId>) {
        if !watches.is_empty() {
            self.groups.retain(|held| !watches.contains(&held.watch));
            (self.groups).shrink_to(2 * self.groups.len(), |held| held.hash);
            self.mirrored.retain(|held| !watches.contains(&held.1));
            self.mirrored
                .shrink_to(2 * self.mirrored.len(), |held| held.0);
        }
    }

    fn add(&mut self, watch: WatchId, hash: u64, kind: Kind, key: Option<Key>) {
        let group = Group {
            hash,
            watch,
            kind,
            key,
        };
        self.groups.insert_unique(hash, group, |held| held.hash);
        self.bloom
            .add(hash, self.groups.iter().map(|held| held.hash));
    }

    fn remove(&mut self, watch: WatchId, hash: u64, is_it: impl Fn(&Group) -> bool) -> bool {
        let found = (self.groups).find_entry(hash, |held| held.is_of(watch, hash) && is_it(held));
        found.map(|entry| entry.remove()).is_ok()
    }
}
