//! Finds the watches that a row concerns by its keys, so that a pass costs the same however many
//! watches there are on other values.

use hashbrown::HashTable;
use skewproof_join::{Entry, Observer, Outlines};
use skewproof_query::{Row, Value};

use crate::Map;
use crate::digest::{Sieve, digest, digest_of, digests};
use crate::followed::Followed;
use crate::local::{Local, Marks, Stride};
use crate::protocol::WatchId;
use crate::watch::Watch;

/// The watches that fix the same keys, by the digest of their values for those keys.
struct Family {
    keys: Vec<usize>,
    members: HashTable<(u64, Vec<Watch>)>,
    sieve: Sieve,
}

impl Family {
    #[inline]
    fn find(&mut self, digest: u64) -> &mut [Watch] {
        let found = self.members.find_mut(digest, |(held, _)| *held == digest);
        found.map_or(&mut [], |(_, watches)| watches)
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
    pub fn add(&mut self, watch: Watch) {
        let keys: Vec<_> = watch.fixed().iter().map(|(key, _)| *key).collect();
        let digest = digest(watch.fixed().iter().map(|(_, value)| value.fingerprint()));
        let known = self.families.iter().position(|family| family.keys == keys);
        let index = known.unwrap_or_else(|| {
            self.families.push(Family {
                keys: keys.clone(),
                members: HashTable::new(),
                sieve: Sieve::default(),
            });
            self.families.len() - 1
        });
        let Family { members, sieve, .. } = &mut self.families[index];
        let entry = members.entry(digest, |(held, _)| *held == digest, |held| held.0);
        let (_, watches) = entry.or_insert((digest, Vec::new())).into_mut();
        watches.reserve_exact(1);
        self.places.insert(watch.id, (keys, digest));
        watches.push(watch);
        sieve.add(digest, members.iter().map(|held| held.0));
    }

    pub fn remove(&mut self, id: WatchId) -> Option<Watch> {
        let (keys, digest) = self.places.remove(&id)?;
        let index = self.families.iter().position(|f| f.keys == keys)?;
        let members = &mut self.families[index].members;
        let mut entry = members.find_entry(digest, |held| held.0 == digest).ok()?;
        let watches = &mut entry.get_mut().1;
        let watch = watches.remove(watches.iter().position(|held| held.id == id)?);
        if watches.is_empty() {
            entry.remove();
        }
        self.families.retain(|family| !family.members.is_empty());
        Some(watch)
    }

    pub fn get_mut(&mut self, id: WatchId) -> Option<&mut Watch> {
        let (keys, digest) = self.places.get(&id)?;
        let family = self.families.iter_mut().find(|f| f.keys == *keys)?;
        family.find(*digest).iter_mut().find(|held| held.id == id)
    }

    pub fn is_empty(&self) -> bool {
        self.places.is_empty()
    }

    pub fn watches(&self) -> impl Iterator<Item = &Watch> {
        let members = self.families.iter().flat_map(|family| &family.members);
        members.flat_map(|(_, watches)| watches)
    }

    /// Takes over another's watches.
    pub fn absorb(&mut self, other: Self) {
        let members = other.families.into_iter().flat_map(|family| family.members);
        for watch in members.flat_map(|(_, watches)| watches) {
            self.add(watch);
        }
    }
}

/// Shows the rows of one pass to the watches in a directory.
pub(crate) struct Pass<'a> {
    local: Local<'a>,
    directory: &'a mut Directory,
    followed: &'a mut Followed,
    /// Gains each watch that may have something to report.
    roused: &'a mut Vec<WatchId>,
    /// How many entries have been seen.
    pub seen: usize,
    /// How many items have been added to reports.
    pub told: usize,
    key: Row,
    // Columns that are used again for each stride.
    fingerprints: Vec<Vec<u64>>,
    group_digests: Vec<u64>,
    family_digests: Vec<u64>,
    scores: Vec<f64>,
    passed: Vec<usize>,
}

impl<'a> Pass<'a> {
    pub fn new(
        local: Local<'a>,
        directory: &'a mut Directory,
        followed: &'a mut Followed,
        roused: &'a mut Vec<WatchId>,
    ) -> Self {
        Self {
            local,
            directory,
            followed,
            roused,
            seen: 0,
            told: 0,
            key: vec![Value::Null; local.view.group_keys],
            fingerprints: vec![Vec::new(); local.view.group_keys],
            group_digests: Vec::new(),
            family_digests: Vec::new(),
            scores: Vec::new(),
            passed: Vec::new(),
        }
    }
}

impl Observer for Pass<'_> {
    fn sift(&mut self, outlines: &Outlines<'_>, wanted: &mut [bool]) {
        for (key, column) in self.fingerprints.iter_mut().enumerate() {
            outlines.fingerprints(key, column);
        }
        digests(&self.fingerprints, wanted.len(), &mut self.group_digests);
        self.followed
            .sift(&self.group_digests, &mut self.passed, wanted);
        let stride = Stride {
            outlines,
            fingerprints: &self.fingerprints,
            digests: &self.group_digests,
        };
        for family in &mut self.directory.families {
            if family.keys.is_empty() {
                for watch in family.find(digest([])) {
                    watch.sift(&self.local, &stride, &mut self.scores, wanted);
                }
                continue;
            }
            let columns = family.keys.iter().map(|&key| &self.fingerprints[key]);
            digests(columns, wanted.len(), &mut self.family_digests);
            family.sieve.pass(&self.family_digests, &mut self.passed);
            for &position in &self.passed {
                for watch in family.find(self.family_digests[position]) {
                    wanted[position] |= watch.wants(&self.local, &stride, position);
                }
            }
        }
    }

    fn see(&mut self, entry: Entry<'_>) -> bool {
        self.seen += 1;
        for (key, value) in self.key.iter_mut().enumerate() {
            *value = entry.key_value(key);
        }
        let fingerprint = |key: usize| self.key[key].fingerprint();
        let marks = Marks {
            id: entry.id(),
            digest: digest_of(&self.key),
            fingerprint: &fingerprint,
        };
        let mut wants_reminding = false;
        for family in &mut self.directory.families {
            let fixed = digest(family.keys.iter().map(|&key| fingerprint(key)));
            for watch in family.find(fixed) {
                let (was_roused, told) = (watch.is_roused, watch.told());
                wants_reminding |= watch.see(&self.local, entry, &self.key, &marks, self.followed);
                self.told += watch.told() - told;
                self.roused
                    .extend((watch.is_roused && !was_roused).then_some(watch.id));
            }
        }
        wants_reminding
    }
}

/// Asks to be reminded of every entry that it is shown.
pub(crate) struct Follower;

impl Observer for Follower {
    fn sift(&mut self, _: &Outlines<'_>, wanted: &mut [bool]) {
        wanted.fill(true);
    }

    fn see(&mut self, _: Entry<'_>) -> bool {
        true
    }
}
