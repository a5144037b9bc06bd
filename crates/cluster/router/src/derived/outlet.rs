//! Routes one dependent's derived rows, sends them in frames, and keeps those until they are applied.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_control::{Deployment, Layout, Version, WorkerId, timing};
use skewproof_hypercube::Traffic;
use skewproof_join::{Inputs, Program};
use skewproof_net::{DerivedFrame, Endpoint, Notice, Section};
use skewproof_transfer::Routable;
use tokio::time::Instant;

use crate::frames::{CompiledView, fed_cells};

/// A worker accepts a message of 1 GiB.
const MAX_FRAME_BYTES: usize = 900 << 20;

pub struct Outlet {
    view: CompiledView,
    sent: BTreeMap<Version, BTreeMap<WorkerId, Bytes>>,
    /// The size of the frames in `sent`.
    sent_bytes: usize,
    /// For each worker, the version from which frames were last repeated, when that was, and how
    /// long it must wait for another copy.
    repeated: BTreeMap<WorkerId, (Version, Instant, Duration)>,
}

/// The rows of one version that have been routed so far, by worker and slice.
pub struct Draft {
    version: Version,
    sections: BTreeMap<(WorkerId, u32), Vec<Section>>,
    /// The size of each worker's sections.
    bytes: BTreeMap<WorkerId, usize>,
}

impl Draft {
    pub fn new(version: Version) -> Self {
        Self {
            version,
            sections: BTreeMap::new(),
            bytes: BTreeMap::new(),
        }
    }

    /// Whether some worker would refuse its frame.
    pub fn is_too_large(&self) -> bool {
        self.bytes.values().any(|bytes| *bytes > MAX_FRAME_BYTES)
    }
}

impl Outlet {
    pub fn new(deployment: &Deployment) -> Self {
        Self {
            view: CompiledView::new(deployment),
            sent: BTreeMap::new(),
            sent_bytes: 0,
            repeated: BTreeMap::new(),
        }
    }

    pub fn program(&self) -> &Arc<Program> {
        self.view.program()
    }

    /// The size of the frames that are kept until they have been applied.
    pub fn kept_bytes(&self) -> usize {
        self.sent_bytes
    }

    /// How many versions those frames are of.
    pub fn kept_versions(&self) -> usize {
        self.sent.len()
    }

    /// Adds rows of `slice` to a draft, and returns by how many bytes it grew. The layout may change
    /// between calls, since every cell that takes the draft's version was in the layout before that
    /// version was cut.
    pub fn route(
        &mut self,
        layout: &Layout,
        draft: &mut Draft,
        slice: u32,
        inputs: Inputs,
    ) -> usize {
        let Some(deployment) = layout.views.get(&self.program().view().id) else {
            return 0;
        };
        self.view.adopt(deployment);
        let routable = Routable::new(&deployment.view, inputs);
        let (fed, mut bytes) = (fed_cells(deployment, draft.version), 0);
        self.view.route(&routable, &fed, |_, worker, section| {
            let sections = draft.sections.entry((worker, slice)).or_default();
            bytes += section.rows.len();
            *draft.bytes.entry(worker).or_default() += section.rows.len();
            sections.push(section);
        });
        bytes
    }

    /// Sends a frame with these slices to every worker that waits for the draft's version.
    pub fn send(&mut self, endpoint: &Endpoint, layout: &Layout, mut draft: Draft, slices: &[u32]) {
        let (view, version) = (self.program().view().id, draft.version);
        let grids = layout
            .views
            .get(&view)
            .into_iter()
            .flat_map(|it| it.all_grids());
        let grids =
            grids.filter(|it| !it.is_interrupted() && it.born < version && version <= it.until);
        let workers = grids.flat_map(|grid| grid.copies().map(|(_, cell)| cell.worker));
        let mut frames = BTreeMap::new();
        for worker in BTreeSet::from_iter(workers) {
            let Some(member) = layout.workers.get(&worker) else {
                continue;
            };
            let mut sections = |slice| draft.sections.remove(&(worker, slice)).unwrap_or_default();
            let frame = endpoint.encode_notice(Notice::Derived(DerivedFrame {
                worker,
                view,
                version,
                epoch: layout.epoch,
                slices: slices.iter().map(|&it| (it, sections(it))).collect(),
            }));
            endpoint.host().send(&member.node.address, frame.clone());
            frames.insert(worker, frame);
        }
        self.sent_bytes += size(&frames);
        self.sent_bytes -= self
            .sent
            .insert(version, frames)
            .map_or(0, |old| size(&old));
    }

    /// Frees the frames up to `applied`.
    pub fn forget_through(&mut self, applied: Version) {
        let is_needed = |version| version > applied;
        let freed = self.sent.extract_if(.., |version, _| !is_needed(*version));
        self.sent_bytes -= freed.map(|(_, frames)| size(&frames)).sum::<usize>();
        self.repeated.retain(|_, (version, ..)| is_needed(*version));
    }

    /// The frames for a worker that lacks `version`. They may only be late on a congested link, so
    /// each further copy of the same ones waits twice as long.
    pub fn frames_to_repeat(&mut self, worker: WorkerId, version: Version) -> Vec<Bytes> {
        let now = Instant::now();
        let pause = match self.repeated.get(&worker) {
            _ if !self.sent.contains_key(&version) => return Vec::new(),
            Some(&(last, at, pause)) if last == version && now < at + pause => return Vec::new(),
            Some(&(last, _, pause)) if last == version => timing::MAX_LOAD_TIMEOUT.min(2 * pause),
            _ => timing::FRAME_INQUIRY_INTERVAL,
        };
        self.repeated.insert(worker, (version, now, pause));
        let frames = self.sent.range(version..);
        Vec::from_iter(frames.filter_map(|(_, frames)| frames.get(&worker).cloned()))
    }

    pub fn take_traffic(&mut self) -> Option<Traffic> {
        Some(self.view.take_traffic()).filter(|traffic| !traffic.is_empty())
    }
}

fn size(frames: &BTreeMap<WorkerId, Bytes>) -> usize {
    frames.values().map(Bytes::len).sum()
}
