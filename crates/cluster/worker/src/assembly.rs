//! Collects frames into complete versions, and releases the versions in order.
//!
//! A version is complete when it has the rows of every input partition. All copies of a partition's
//! rows for a version are equivalent (see the router's `frames.rs`), so the first is kept and any
//! other is dropped. Each version is released once, after its predecessor. Together, these rules
//! apply each record exactly once, however frames are repeated, reordered or sent by two routers.
//!
//! A late frame is not requested again merely because time has passed. On a congested link, a
//! second copy would only add to the delay. Instead the worker asks the router what it has sent.
//! That answer travels behind the frames, so if it lists a frame that has not arrived, the frame
//! was lost.

use std::collections::BTreeMap;

use skewproof_control::{
    CellId, CheckpointAttempt, Hold, Layout, Version, ViewId, WorkerId, timing,
};
use skewproof_net::{Frame, Section};
use tokio::time::Instant;

/// The most incomplete versions that are buffered. It only bounds memory, and is far more than the
/// coordinator allows in flight.
const MAX_VERSIONS: usize = 256;
/// A frame of at least this size may be what is delaying another one on the link.
const LARGE_FRAME_BYTES: usize = 16 << 10;

#[derive(Default)]
pub struct Assembly {
    /// The newest membership that frames or layouts have named.
    worker: WorkerId,
    received: Version,
    versions: BTreeMap<Version, VersionInput>,
    /// When each partition last sent anything, and the newest version that it has sent.
    heard: BTreeMap<u32, (Instant, Version)>,
    asked_at: Option<Instant>,
    /// The id of the latest `Overdue` request, and for each partition, the value that this had when
    /// a resend was last requested.
    request_id: u64,
    resend_requested: BTreeMap<u32, u64>,
    /// When a large frame that was not a repeat last arrived.
    large_frame_at: Option<Instant>,
}

/// What has arrived of one version.
pub struct VersionInput {
    /// The newest layout that routed any of it.
    epoch: u64,
    /// The layout that routed each partition.
    epochs: BTreeMap<u32, u64>,
    pub time_micros: i64,
    pub hold: Hold,
    pub checkpoint_attempt: Option<CheckpointAttempt>,
    pub partitions: BTreeMap<u32, Vec<Section>>,
    /// For each view, the partitions whose rows are still to come.
    pub deferred: BTreeMap<ViewId, Vec<u32>>,
}

impl VersionInput {
    /// A cell that gets rows under `layout` itself, and yet is not known. Rows that were routed under
    /// an earlier layout prove nothing, because their cell may have been removed since.
    pub fn stray_cell(&self, layout: &Layout, is_known: impl Fn(CellId) -> bool) -> Option<CellId> {
        (self.partitions.iter())
            .filter(|(partition, _)| self.epochs.get(partition) == Some(&layout.epoch))
            .flat_map(|(_, sections)| sections.iter().map(|section| section.cell))
            .find(|cell| !is_known(*cell))
    }
}

impl Assembly {
    /// The last version released as `member`; 0 once frames have named a later membership.
    pub fn received(&self, member: Option<WorkerId>) -> Version {
        if member == Some(self.worker) {
            self.received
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
            self.received = self.received.max(joined);
        }
    }

    pub fn add(&mut self, frame: Frame, now: Instant) {
        self.join(frame.worker, 0);
        if frame.worker != self.worker || frame.version <= self.received {
            return;
        }
        let Frame {
            version,
            epoch,
            time_micros,
            hold,
            checkpoint_attempt,
            partitions,
            deferred,
            ..
        } = frame;
        let empty = VersionInput {
            epoch,
            epochs: BTreeMap::new(),
            time_micros,
            hold,
            checkpoint_attempt,
            partitions: BTreeMap::new(),
            deferred: BTreeMap::new(),
        };
        let input = self.versions.entry(version).or_insert(empty);
        input.epoch = input.epoch.max(epoch);
        for (partition, sections) in partitions {
            let bytes: usize = sections.iter().map(|section| section.rows.len()).sum();
            if bytes >= LARGE_FRAME_BYTES && !input.partitions.contains_key(&partition) {
                self.large_frame_at = Some(now);
            }
            input.partitions.entry(partition).or_insert_with(|| {
                input.epochs.insert(partition, epoch);
                for view in &deferred {
                    input.deferred.entry(*view).or_default().push(partition);
                }
                sections
            });
            let heard = self.heard.entry(partition).or_insert((now, version));
            *heard = (now, heard.1.max(version));
        }
        if self.versions.len() > MAX_VERSIONS {
            self.versions.pop_last();
        }
    }

    /// Whether the next version is complete, and `layout` is new enough to apply it under.
    fn is_ready(&self, layout: &Layout, member: Option<WorkerId>) -> bool {
        let is_complete = |input: &VersionInput| {
            input.epoch <= layout.epoch && input.partitions.len() == layout.assignment.len()
        };
        member == Some(self.worker)
            && self
                .versions
                .get(&(self.received + 1))
                .is_some_and(is_complete)
    }

    pub fn take(
        &mut self,
        layout: &Layout,
        member: Option<WorkerId>,
    ) -> Option<(Version, VersionInput)> {
        if !self.is_ready(layout, member) {
            return None;
        }
        self.received += 1;
        self.versions.remove_entry(&self.received)
    }

    /// Whether large frames are still arriving. If so, the worker is behind because its link is
    /// busy, and not because it is cut off.
    pub fn is_receiving(&self, now: Instant) -> bool {
        self.large_frame_at
            .is_some_and(|at| now < at + timing::FRAME_OVERDUE_AFTER)
    }

    fn lacks_next(&self, partition: u32) -> bool {
        let next = self.versions.get(&(self.received + 1));
        next.is_none_or(|input| !input.partitions.contains_key(&partition))
    }

    /// Whether a router's answer to an `Overdue` request shows that frames were lost. An answer is
    /// ignored for a partition whose resend was requested after that request, since the new copies
    /// may still be in flight.
    pub fn has_lost(&mut self, request_id: u64, sent: &[(u32, Version)]) -> bool {
        let is_lost = |(partition, last): &(u32, Version)| {
            let is_fresh =
                (self.resend_requested.get(partition)).is_none_or(|since| request_id > *since);
            is_fresh && *last > self.received && self.lacks_next(*partition)
        };
        let has_lost = sent.iter().any(is_lost);
        if has_lost {
            (self.resend_requested).extend(
                sent.iter()
                    .map(|(partition, _)| (*partition, self.request_id)),
            );
        }
        has_lost
    }

    /// The id for a new `Overdue` request, and the partitions whose frame for the next version may
    /// be lost. That is suspected when a later frame has arrived first, or when the partition has
    /// been silent for a while.
    pub fn overdue(&mut self, layout: &Layout, now: Instant) -> (u64, Vec<u32>) {
        if self
            .asked_at
            .is_some_and(|at| now < at + timing::FRAME_INQUIRY_INTERVAL)
        {
            return (self.request_id, Vec::new());
        }
        let overdue: Vec<u32> = (0..layout.assignment.len() as u32)
            .filter(|partition| self.lacks_next(*partition))
            .filter(|partition| {
                let heard = self.heard.get(partition);
                heard.is_none_or(|(at, newest)| {
                    *newest > self.received || now > *at + timing::FRAME_OVERDUE_AFTER
                })
            })
            .collect();
        if !overdue.is_empty() {
            (self.asked_at, self.request_id) = (Some(now), self.request_id + 1);
        }
        (self.request_id, overdue)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_called_for_once_for_each_proof_that_it_was_lost() {
        let layout = Layout {
            assignment: vec![None],
            ..Layout::default()
        };
        let (mut assembly, mut now) = (Assembly::default(), Instant::now());
        let mut ask = |assembly: &mut Assembly| {
            now += timing::FRAME_INQUIRY_INTERVAL;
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
