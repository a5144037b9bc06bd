//! Finds watches by their numbers and by the keys of a row, so that a pass costs the same however
//! many watches there are on other values.

use hashbrown::HashTable;
use skewproof_hash::Seed;
use skewproof_query::Row;

use crate::Map;
use crate::cell::bloom::BloomFilter;
use crate::cell::watch::Watch;
use crate::protocol::WatchId;
use crate::protocol::key_hash::hash_fingerprints;

/// The slices that fix the same keys. Each leads to the positions of its watches, by the hash of its
/// values for those keys.
pub(crate) struct Family {
    pub keys: Vec<usize>,
    members: HashTable<(u64, Vec<usize>)>,
    pub bloom: BloomFilter,
}

impl Family {
    #[inline]
    pub fn find(&self, hash: u64) -> &[usize] {
        let found = self.members.find(hash, |(held, _)| *held == hash);
        found.map_or(&[], |(_, positions)| positions)
    }

    fn add(&mut self, hash: u64, position: usize) {
        let entry = (self.members).entry(hash, |held| held.0 == hash, |held| held.0);
        (entry.or_insert((hash, Vec::new())).into_mut().1).push(position);
        self.bloom.add(hash, self.members.iter().map(|held| held.0));
    }

    fn remove(&mut self, hash: u64, position: usize) {
        if let Ok(mut entry) = self.members.find_entry(hash, |held| held.0 == hash) {
            entry.get_mut().1.retain(|held| *held != position);
            if entry.get().1.is_empty() {
                entry.remove();
            }
        }
    }
}

/// Some watches. Each is listed under every slice that it wants.
#[derive(Default)]
pub(crate) struct Directory {
    pub families: Vec<Family>,
    /// By position. A watch keeps its position until it is removed.
    pub watches: Vec<Option<Watch>>,
    positions: Map<WatchId, usize>,
    free: Vec<usize>,
}

impl Directory {
    pub fn add(&mut self, watch: Watch, seed: &Seed) {
        let position = self.free.pop().unwrap_or_else(|| {
            self.watches.push(None);
            self.watches.len() - 1
        });
        for lookup in watch.keys().lookups() {
            let known = self.families.iter().position(|it| it.keys == lookup.keys);
            let index = known.unwrap_or_else(|| {
                self.families.push(Family {
                    keys: lookup.keys.clone(),
                    members: HashTable::new(),
                    bloom: BloomFilter::default(),
                });
                self.families.len() - 1
            });
            for values in &lookup.values {
                self.families[index].add(hash_values(values, seed), position);
            }
        }
        self.positions.insert(watch.id, position);
        self.watches[position] = Some(watch);
    }

    pub fn remove(&mut self, id: WatchId, seed: &Seed) -> Option<Watch> {
        let position = self.positions.remove(&id)?;
        let watch = self.watches[position].take()?;
        self.free.push(position);
        for lookup in watch.keys().lookups() {
            for family in (self.families.iter_mut()).filter(|it| it.keys == lookup.keys) {
                for values in &lookup.values {
                    family.remove(hash_values(values, seed), position);
                }
            }
        }
        self.families.retain(|family| !family.members.is_empty());
        Some(watch)
    }

    pub fn get_mut(&mut self, id: WatchId) -> Option<&mut Watch> {
        self.watches[*self.positions.get(&id)?].as_mut()
    }

    pub fn has(&self, id: WatchId) -> bool {
        self.positions.contains_key(&id)
    }

    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &Watch> {
        self.watches.iter().flatten()
    }

    pub fn into_watches(self) -> impl Iterator<Item = Watch> {
        self.watches.into_iter().flatten()
    }
}

fn hash_values(values: &Row, seed: &Seed) -> u64 {
    hash_fingerprints(values.iter().map(|value| value.fingerprint(seed)))
}
