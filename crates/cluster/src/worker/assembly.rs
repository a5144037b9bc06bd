//! Gathers frames into whole versions.
//!
//! A version is whole when it has each input partition once. Which router sent it does not matter,
//! and a second copy is dropped. Versions leave in order.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::Version;
use crate::control::{Hold, Layout, Round, WorkerId};
use crate::message::{Frame, Section};

/// Far more than the coordinator lets be in flight; it only bounds memory.
const MOST_VERSIONS: usize = 256;
/// Longer than the gap between cuts in an idle cluster.
const SILENCE_BEFORE_ASKING: Duration = Duration::from_millis(600);
const PAUSE_BETWEEN_ASKING: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Assembly {
    /// The newest membership that frames or layouts have named.
    worker: WorkerId,
    applied: Version,
    versions: BTreeMap<Version, Parts>,
    /// When each partition last sent anything, and the newest version that it has sent.
    heard: BTreeMap<u32, (Instant, Version)>,
    asked_at: Option<Instant>,
}

/// What has arrived of one version.
pub struct Parts {
    /// The newest layout that routed any of it.
    epoch: u64,
    pub hold: Hold,
    pub round: Option<Round>,
    pub lanes: BTreeMap<u32, Vec<Section>>,
}

impl Assembly {
    /// The last version applied as `member`; 0 once frames have named a later membership.
    pub fn applied(&self, member: Option<WorkerId>) -> Version {
        if member == Some(self.worker) {
            self.applied
        } else {
            0
        }
    }

    /// Notes that this process is member `worker`, which gets the versions after `joined`.
    pub fn join(&mut self, worker: WorkerId, joined: Version) {
        if worker > self.worker {
            *self = Self {
                worker,
                ..Self::default()
            };
        }
        if worker == self.worker {
            self.applied = self.applied.max(joined);
        }
    }

    pub fn add(&mut self, frame: Frame, now: Instant) {
        self.join(frame.worker, 0);
        if frame.worker != self.worker || frame.version <= self.applied {
            return;
        }
        let Frame {
            version,
            epoch,
            hold,
            round,
            lanes,
            ..
        } = frame;
        let empty = Parts {
            epoch,
            hold,
            round,
            lanes: BTreeMap::new(),
        };
        let parts = self.versions.entry(version).or_insert(empty);
        parts.epoch = parts.epoch.max(epoch);
        for (partition, sections) in lanes {
            parts.lanes.entry(partition).or_insert(sections);
            let heard = self.heard.entry(partition).or_insert((now, version));
            *heard = (now, heard.1.max(version));
        }
        if self.versions.len() > MOST_VERSIONS {
            self.versions.pop_last();
        }
    }

    /// Whether the next version is whole, and `layout` is new enough to apply it under.
    pub fn is_ready(&self, layout: &Layout, member: Option<WorkerId>) -> bool {
        let is_whole =
            |parts: &Parts| parts.epoch <= layout.epoch && parts.lanes.len() == layout.lanes.len();
        member == Some(self.worker) && self.versions.get(&(self.applied + 1)).is_some_and(is_whole)
    }

    pub fn take(&mut self, layout: &Layout, member: Option<WorkerId>) -> Option<(Version, Parts)> {
        if !self.is_ready(layout, member) {
            return None;
        }
        self.applied += 1;
        self.versions.remove_entry(&self.applied)
    }

    /// The partitions whose frame for the next version seems lost: a later one has overtaken it, or
    /// the partition has fallen silent. One that is merely slow is left alone.
    pub fn overdue(&mut self, layout: &Layout, now: Instant) -> Vec<u32> {
        if self
            .asked_at
            .is_some_and(|at| now < at + PAUSE_BETWEEN_ASKING)
        {
            return Vec::new();
        }
        let next = self.versions.get(&(self.applied + 1));
        let overdue: Vec<u32> = (0..layout.lanes.len() as u32)
            .filter(|partition| next.is_none_or(|parts| !parts.lanes.contains_key(partition)))
            .filter(|partition| {
                let heard = self.heard.get(partition);
                heard.is_none_or(|(at, newest)| {
                    *newest > self.applied || now > *at + SILENCE_BEFORE_ASKING
                })
            })
            .collect();
        if !overdue.is_empty() {
            self.asked_at = Some(now);
        }
        overdue
    }
}
