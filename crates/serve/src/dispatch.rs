//! Finds the watches that a row concerns by its keys, so that a pass costs the same however many
//! watches there are on other values.

use hashbrown::HashTable;
use skewproof_join::{Entry, Observer, Outline};
use skewproof_query::{Row, Value};

use crate::Map;
use crate::digest::digest;
use crate::local::{Local, Marks};
use crate::protocol::WatchId;
use crate::watch::Watch;

/// The watches that fix the same keys, by the digest of their values for those keys.
struct Family {
    keys: Vec<usize>,
    members: HashTable<(u64, Vec<(WatchId, Watch)>)>,
}

impl Family {
    #[inline]
    fn find(&mut self, digest: u64) -> &mut [(WatchId, Watch)] {
        let found = self.members.find_mut(digest, |(held, _)| *held == digest);
        found.map_or(&mut [], |(_, watches)| watches)
    }

    /// The watches that may have fixed the values with these fingerprints.
    #[inline]
    fn concerned(&mut self, fingerprints: &[u64]) -> &mut [(WatchId, Watch)] {
        self.find(digest(self.keys.iter().map(|&key| fingerprints[key])))
    }
}

/// Some watches, by their numbers and by their fixed keys.
#[derive(Default)]
pub(crate) struct Directory {
    families: Vec<Family>,
    /// Each watch's fixed keys, and the digest of its values.
    places: Map<WatchId, (Vec<usize>, u64)>,
}

impl Directory {
    pub fn add(&mut self, id: WatchId, watch: Watch) {
        let keys: Vec<_> = watch.fixed().iter().map(|(key, _)| *key).collect();
        let digest = digest(watch.fixed().iter().map(|(_, value)| value.fingerprint()));
        let known = self.families.iter().position(|family| family.keys == keys);
        let index = known.unwrap_or_else(|| {
            self.families.push(Family {
                keys: keys.clone(),
                members: HashTable::new(),
            });
            self.families.len() - 1
        });
        let members = &mut self.families[index].members;
        let entry = members.entry(digest, |(held, _)| *held == digest, |held| held.0);
        let (_, watches) = entry.or_insert((digest, Vec::new())).into_mut();
        watches.reserve_exact(1);
        watches.push((id, watch));
        self.places.insert(id, (keys, digest));
    }

    pub fn remove(&mut self, id: WatchId) -> Option<Watch> {
        let (keys, digest) = self.places.remove(&id)?;
        let index = self.families.iter().position(|f| f.keys == keys)?;
        let members = &mut self.families[index].members;
        let mut entry = members.find_entry(digest, |held| held.0 == digest).ok()?;
        let watches = &mut entry.get_mut().1;
        let (_, watch) = watches.remove(watches.iter().position(|(held, _)| *held == id)?);
        if watches.is_empty() {
            entry.remove();
        }
        self.families.retain(|family| !family.members.is_empty());
        Some(watch)
    }

    pub fn get_mut(&mut self, id: WatchId) -> Option<&mut Watch> {
        let (keys, digest) = self.places.get(&id)?;
        let family = self.families.iter_mut().find(|f| f.keys == *keys)?;
        let found = family.find(*digest).iter_mut().find(|held| held.0 == id);
        found.map(|(_, watch)| watch)
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn watches(&self) -> impl Iterator<Item = &Watch> {
        let members = self.families.iter().flat_map(|family| &family.members);
        members.flat_map(|(_, watches)| watches.iter().map(|(_, watch)| watch))
    }

    /// Takes over another's watches.
    pub fn absorb(&mut self, other: Self) {
        let members = other.families.into_iter().flat_map(|family| family.members);
        for (id, watch) in members.flat_map(|(_, watches)| watches) {
            self.add(id, watch);
        }
    }
}

/// Shows the rows of one pass to the watches in a directory.
pub(crate) struct Pass<'a> {
    local: Local<'a>,
    directory: &'a mut Directory,
    /// Gains each watch that may have something to report.
    roused: &'a mut Vec<WatchId>,
    /// How many entries have been seen.
    pub seen: usize,
    /// How many items have been added to reports.
    pub told: usize,
    key: Row,
    fingerprints: Vec<u64>,
}

impl<'a> Pass<'a> {
    pub fn new(
        local: Local<'a>,
        directory: &'a mut Directory,
        roused: &'a mut Vec<WatchId>,
    ) -> Self {
        Self {
            local,
            directory,
            roused,
            seen: 0,
            told: 0,
            key: vec![Value::Null; local.view.group_keys],
            fingerprints: vec![0; local.view.group_keys],
        }
    }
}

impl Observer for Pass<'_> {
    #[inline]
    fn wants(&mut self, outline: Outline<'_>) -> bool {
        for (key, fingerprint) in self.fingerprints.iter_mut().enumerate() {
            *fingerprint = outline.fingerprint(key);
        }
        let marks = Marks::new(outline.id(), &self.fingerprints);
        for family in &mut self.directory.families {
            for (_, watch) in family.concerned(marks.fingerprints) {
                if watch.wants(&self.local, &outline, &marks) {
                    return true;
                }
            }
        }
        false
    }

    fn see(&mut self, entry: Entry<'_>) -> bool {
        self.seen += 1;
        for (key, value) in self.key.iter_mut().enumerate() {
            *value = entry.key_value(key);
            self.fingerprints[key] = value.fingerprint();
        }
        let marks = Marks::new(entry.id(), &self.fingerprints);
        let mut wants_reminding = false;
        for family in &mut self.directory.families {
            for (id, watch) in family.concerned(marks.fingerprints) {
                let (was_roused, told) = (watch.is_roused, watch.told());
                wants_reminding |= watch.see(&self.local, entry, &self.key, &marks);
                self.told += watch.told() - told;
                self.roused
                    .extend((watch.is_roused && !was_roused).then_some(*id));
            }
        }
        wants_reminding
    }
}

/// Asks to be reminded of every entry that it is shown.
pub(crate) struct Follower;

impl Observer for Follower {
    fn wants(&mut self, _: Outline<'_>) -> bool {
        true
    }

    fn see(&mut self, _: Entry<'_>) -> bool {
        true
    }
}
