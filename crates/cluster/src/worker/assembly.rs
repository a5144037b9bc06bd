//! Gathers frames into whole versions.
//!
//! A version is whole when it has each input partition once. Which router sent it does not matter,
//! and a second copy is dropped. Versions leave in order.
//!
//! A late frame is asked for again only once a message that was sent behind it has arrived. On a
//! link that is merely full, a second copy would only make everything later.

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
/// Frames this large may be all that keeps another waiting.
const LARGE_FRAME_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Assembly {
    /// The newest membership that frames or layouts have named.
    worker: WorkerId,
    applied: Version,
    versions: BTreeMap<Version, Parts>,
    /// When each partition last sent anything, and the newest version that it has sent.
    heard: BTreeMap<u32, (Instant, Version)>,
    asked_at: Option<Instant>,
    /// The number of the latest asking, and what it was when each partition was last called for.
    asking: u64,
    called_for: BTreeMap<u32, u64>,
    /// When a large frame last arrived that had not before.
    loaded_at: Option<Instant>,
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
            let bytes: usize = sections.iter().map(|section| section.rows.len()).sum();
            if bytes >= LARGE_FRAME_BYTES && !parts.lanes.contains_key(&partition) {
                self.loaded_at = Some(now);
            }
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

    /// Whether the worker is waiting for a link that is at work, and not for one that is cut.
    pub fn is_receiving(&self, now: Instant) -> bool {
        self.loaded_at
            .is_some_and(|at| now < at + SILENCE_BEFORE_ASKING)
    }

    fn lacks_next(&self, partition: u32) -> bool {
        let next = self.versions.get(&(self.applied + 1));
        next.is_none_or(|parts| !parts.lanes.contains_key(&partition))
    }

    /// Whether a router's answer to an asking shows that frames must be sent again. It shows nothing
    /// about those that were called for since.
    pub fn has_lost(&mut self, asking: u64, sent: &[(u32, Version)]) -> bool {
        let is_lost = |(partition, last): &(u32, Version)| {
            let is_fresh = (self.called_for.get(partition)).is_none_or(|since| asking > *since);
            is_fresh && *last > self.applied && self.lacks_next(*partition)
        };
        let has_lost = sent.iter().any(is_lost);
        if has_lost {
            (self.called_for).extend(sent.iter().map(|(partition, _)| (*partition, self.asking)));
        }
        has_lost
    }

    /// The number of a new asking, and the partitions whose frame for the next version may be lost:
    /// a later one has overtaken it, or the partition has fallen silent.
    pub fn overdue(&mut self, layout: &Layout, now: Instant) -> (u64, Vec<u32>) {
        if self
            .asked_at
            .is_some_and(|at| now < at + PAUSE_BETWEEN_ASKING)
        {
            return (self.asking, Vec::new());
        }
        let overdue: Vec<u32> = (0..layout.lanes.len() as u32)
            .filter(|partition| self.lacks_next(*partition))
            .filter(|partition| {
                let heard = self.heard.get(partition);
                heard.is_none_or(|(at, newest)| {
                    *newest > self.applied || now > *at + SILENCE_BEFORE_ASKING
                })
            })
            .collect();
        if !overdue.is_empty() {
            (self.asked_at, self.asking) = (Some(now), self.asking + 1);
        }
        (self.asking, overdue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_called_for_once_for_each_proof_that_it_was_lost() {
        let layout = Layout {
            lanes: vec![None],
            ..Layout::default()
        };
        let (mut assembly, mut now) = (Assembly::default(), Instant::now());
        let mut ask = |assembly: &mut Assembly| {
            now += PAUSE_BETWEEN_ASKING;
            assembly.overdue(&layout, now).0
        };
        let [first, second, third] = [(); 3].map(|()| ask(&mut assembly));
        assert!(!assembly.has_lost(first, &[(0, 0)]), "it was not sent yet");
        assert!(assembly.has_lost(second, &[(0, 1)]));
        assert!(
            !assembly.has_lost(third, &[(0, 1)]),
            "the copy is behind this"
        );
        let fourth = ask(&mut assembly);
        assert!(
            assembly.has_lost(fourth, &[(0, 1)]),
            "the copy was lost too"
        );
    }
}
