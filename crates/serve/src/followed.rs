//! The groups whose every change a cell must report, for all of one gateway's watches together,
//! so that a pass looks a row up once.
//!
//! A whole group is held with its key. A spanning group is held by its digest alone, so another may
//! be taken for it. That one's parts are then sent unasked, which tells more than was needed.

use std::collections::BTreeSet;

use hashbrown::HashTable;

use crate::digest::{Sieve, digest_of};
use crate::protocol::{Key, WatchId};

struct Group {
    digest: u64,
    watch: WatchId,
    whole: Option<Key>,
}

impl Group {
    fn is(&self, watch: WatchId, digest: u64, whole: Option<&Key>) -> bool {
        (self.digest, self.watch, self.whole.as_ref()) == (digest, watch, whole)
    }
}

#[derive(Default)]
pub(crate) struct Followed {
    groups: HashTable<Group>,
    sieve: Sieve,
}

impl Followed {
    /// Sets `wanted` for each group that some watch may follow. `passed` only saves an allocation.
    pub fn sift(&self, digests: &[u64], passed: &mut Vec<usize>, wanted: &mut [bool]) {
        self.sieve.pass(digests, passed);
        for &position in &*passed {
            let digest = digests[position];
            wanted[position] |= (self.groups.find(digest, |held| held.digest == digest)).is_some();
        }
    }

    pub fn may_have_for(&self, watch: WatchId, digest: u64) -> bool {
        let is_it = |held: &Group| (held.digest, held.watch) == (digest, watch);
        self.groups.find(digest, is_it).is_some()
    }

    pub fn has_whole(&self, watch: WatchId, key: &Key) -> bool {
        let digest = digest_of(key);
        let is_it = |held: &Group| held.is(watch, digest, Some(key));
        self.groups.find(digest, is_it).is_some()
    }

    pub fn add_whole(&mut self, watch: WatchId, key: &Key) {
        if !self.has_whole(watch, key) {
            self.add(watch, digest_of(key), Some(key.clone()));
        }
    }

    /// Returns whether it was there.
    pub fn remove_whole(&mut self, watch: WatchId, key: &Key) -> bool {
        self.remove(watch, digest_of(key), Some(key))
    }

    /// Groups that share a digest each get an entry.
    pub fn add_spanning(&mut self, watch: WatchId, digest: u64) {
        self.add(watch, digest, None);
    }

    pub fn remove_spanning(&mut self, watch: WatchId, digest: u64) {
        self.remove(watch, digest, None);
    }

    /// Drops all the groups of these watches.
    pub fn close(&mut self, watches: &BTreeSet<WatchId>) {
        if !watches.is_empty() {
            self.groups.retain(|held| !watches.contains(&held.watch));
        }
    }

    fn add(&mut self, watch: WatchId, digest: u64, whole: Option<Key>) {
        let group = Group {
            digest,
            watch,
            whole,
        };
        self.groups.insert_unique(digest, group, |held| held.digest);
        self.sieve
            .add(digest, self.groups.iter().map(|held| held.digest));
    }

    fn remove(&mut self, watch: WatchId, digest: u64, whole: Option<&Key>) -> bool {
        let found = (self.groups).find_entry(digest, |held| held.is(watch, digest, whole));
        found.map(|entry| entry.remove()).is_ok()
    }
}
