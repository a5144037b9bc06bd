//! Keeps the versions that subscriptions go on from, for as long as this worker can afford them.
//!
//! A pin that one worker cannot afford becomes too old for the whole cluster, since a read needs every cell. But a
//! subscription can move on to a later version, and then scans only the cells that cannot say what has changed since
//! the last. So each cell *spares* its subscriptions' versions, unless its own worker is the one that is short.

use std::collections::BTreeMap;

use skewproof_control::Version;

/// A subscription that has asked nothing for so many versions is taken to have gone.
const MAX_AGE: Version = 1024;

#[derive(Default)]
pub struct Subscribed {
    /// For each reader, the versions of its last request and of the one that is being answered.
    versions: BTreeMap<u64, [Version; 2]>,
    /// The newest version that this worker has found too old.
    given_up: Version,
}

impl Subscribed {
    pub fn note(&mut self, reader: u64, versions: [Version; 2]) {
        self.versions.insert(reader, versions);
    }

    pub fn give_up(&mut self, too_old: Version) {
        self.given_up = self.given_up.max(too_old);
    }

    /// The versions to keep at version `now`, among those that the cluster has found `too_old`.
    pub fn spared(&mut self, now: Version, too_old: Version) -> Vec<Version> {
        (self.versions).retain(|_, [_, last]| last.saturating_add(MAX_AGE) >= now);
        let all = self.versions.values().flatten().copied();
        Vec::from_iter(all.filter(|it| self.given_up < *it && *it <= too_old))
    }
}
