//! The commit point of every transaction that has records.
//!
//! Its records are first staged in their partitions, unseen (see `stages.rs` in `input`). One entry of this
//! log then commits them all, with its definitions, unless their deadline has passed, their relations have
//! changed, or the entry's announcement is void (see `announcements.rs`). From the next cut on
//! it is *entering*: routers append the entries that end its stages, and no cut moves any of its partitions
//! until they have read them all. So a version has all of its records or none.
//!
//! A commit of one stage that depends on nothing else *ends alone*: at once, and holding no partition back.
//!
//! Every SERIALIZABLE transaction that has records commits here, and only if no other has written to what it
//! read since its version. So they have the effect of running one by one, in the order of this log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::Stream;

use crate::{ControlState, Cut, Version};

/// A stage's deadline is this far ahead when it is made or renewed. The rows of a gateway that fails cannot
/// be updated for so long.
pub const STAGE_LIFETIME_MICROS: i64 = 10_000_000;

/// A transaction whose records are staged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Commit {
    /// A cut holds each of them already, so every backup and checkpoint that knows the commit does too.
    pub stages: Vec<StageId>,
    /// The earliest of their deadlines, by [`ControlState::clock_micros`].
    pub deadline_micros: i64,
    /// If definitions take effect with it, a cut that precedes its stages.
    pub defined_after: Option<Arc<Cut>>,
    /// Present if it is SERIALIZABLE.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads: Option<Reads>,
    /// If no definitions come with it, its relations as its gateway last checked them. Format 27 named none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub targets: Vec<Target>,
    /// Set if it has one stage, no definitions and no `reads`. Format 27 did not log such commits.
    #[serde(default)]
    pub ends_alone: bool,
}

/// A stream or table that must still have its name, and have gained no column.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Target {
    name: String,
    id: u64,
    slots_used: usize,
}

impl Target {
    /// The stream as it is now.
    pub fn of(stream: &Stream) -> Self {
        Self {
            name: stream.name.clone(),
            id: stream.id,
            slots_used: stream.slots_used(),
        }
    }
}

/// What a SERIALIZABLE transaction has read.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Reads {
    /// The version that it held.
    pub version: Version,
    /// The ids of the streams and tables, with those beneath the views.
    pub streams: BTreeSet<u64>,
}

/// Names one relation's staged records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageId {
    /// Their input partition.
    pub partition: u32,
    /// The id of their stream.
    pub stream: u64,
    /// The stage's own id.
    pub id: u64,
}

/// The commits whose records no version holds yet.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Commits {
    /// These wait for a cut, since the leader may have yet to hear of them.
    waiting: Vec<Arc<Commit>>,
    entering: Vec<Arc<Commit>>,
    /// By a stream's id, the first version that holds the last SERIALIZABLE commit to enter it.
    #[serde(default)]
    serialized: Arc<BTreeMap<u64, Version>>,
    /// The stages of the commits that end alone.
    #[serde(default)]
    alone: Vec<StageId>,
    /// The stages whose deadlines have been moved, and have yet to pass.
    #[serde(default)]
    renewed: Vec<(StageId, i64)>,
    /// The [fences](crate::Definitions::fences) that no cut holds. Readers wait for each as for a stage.
    #[serde(default)]
    pub(crate) fences: Vec<StageId>,
}

impl Commits {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.stages().next().is_none()
    }

    /// Whether one of them has this stage.
    pub fn has(&self, stage: &StageId) -> bool {
        self.stages().any(|it| it == stage)
    }

    /// The stages of all of them, and their fences.
    pub fn stages(&self) -> impl Iterator<Item = &StageId> {
        let joint = (self.waiting.iter().chain(&self.entering)).flat_map(|it| &it.stages);
        joint.chain(&self.alone).chain(&self.fences)
    }

    /// The fences that no cut holds.
    pub fn fences(&self) -> &[StageId] {
        &self.fences
    }

    /// The stages that may end now, each by itself.
    pub fn alone(&self) -> &[StageId] {
        &self.alone
    }

    /// The deadline of a stage that was made with the `first`.
    pub fn deadline_micros(&self, stage: StageId, first: i64) -> i64 {
        let renewed = self.renewed.iter().find(|it| it.0 == stage);
        renewed.map_or(first, |it| it.1)
    }

    /// A router may have discarded a stage whose deadline has passed, so nothing brings that back.
    pub(crate) fn renew(&mut self, stage: StageId, first: i64, now_micros: i64) {
        if self.deadline_micros(stage, first) >= now_micros {
            self.renewed.retain(|it| it.0 != stage);
            (self.renewed).push((stage, first.max(now_micros + STAGE_LIFETIME_MICROS)));
        }
    }

    pub(crate) fn note_entered_alone(&mut self, stages: &[StageId]) {
        self.alone.retain(|it| !stages.contains(it));
    }

    /// The stages that the next cut to move any of their partitions must all have let in.
    pub fn entering(&self) -> impl Iterator<Item = &StageId> {
        self.entering.iter().flat_map(|it| &it.stages)
    }

    /// The stages that belong with definitions which are in the catalog already.
    pub fn behind_catalog(&self) -> impl Iterator<Item = &StageId> {
        (self.waiting.iter().chain(&self.entering))
            .filter(|it| it.defined_after.is_some())
            .flat_map(|it| &it.stages)
    }

    fn have_outdated(&self, reads: &Reads) -> bool {
        let mut unseen = (self.serialized.iter())
            .filter_map(|(stream, version)| (*version > reads.version).then_some(*stream))
            .chain(serialized_streams(&self.waiting))
            .chain(serialized_streams(&self.entering));
        unseen.any(|it| reads.streams.contains(&it))
    }

    pub(crate) fn note_cut(&mut self, cut: &Cut, now_micros: i64) {
        (self.fences).retain(|it| it.id >= cut.position(it.partition).offset);
        self.renewed.retain(|it| it.1 >= now_micros);
        if self.entering.is_empty() {
            self.entering = std::mem::take(&mut self.waiting);
        }
    }
}

fn serialized_streams(commits: &[Arc<Commit>]) -> impl Iterator<Item = u64> {
    (commits.iter().filter(|it| it.reads.is_some()))
        .flat_map(|it| &it.stages)
        .map(|it| it.stream)
}

impl ControlState {
    /// Whether one of those streams is gone, or has had a SERIALIZABLE commit that the version lacks.
    pub fn has_outdated(&self, reads: &Reads) -> bool {
        let kept = (self.catalog.streams()).filter(|it| reads.streams.contains(&it.id));
        kept.count() < reads.streams.len() || self.commits.have_outdated(reads)
    }

    pub(crate) fn note_commits_entered(&mut self) {
        let (version, entered) = (self.head() + 1, std::mem::take(&mut self.commits.entering));
        if serialized_streams(&entered).next().is_some() {
            let kept = BTreeSet::from_iter(self.catalog.streams().map(|it| it.id));
            let serialized = Arc::make_mut(&mut self.commits.serialized);
            serialized.extend(serialized_streams(&entered).map(|it| (it, version)));
            serialized.retain(|it, _| kept.contains(it));
        }
    }

    /// Whether these commits may take effect now, one after the other.
    pub fn may_commit(&self, commits: &[Commit]) -> bool {
        let mut written = BTreeSet::new();
        commits.iter().all(|commit| {
            let is_current = commit.reads.as_ref().is_none_or(|reads| {
                let is_current = !self.has_outdated(reads) && written.is_disjoint(&reads.streams);
                written.extend(commit.stages.iter().map(|it| it.stream));
                is_current
            });
            let stands = |target: &Target| {
                (self.catalog.stream(&target.name)).is_some_and(|it| Target::of(it) == *target)
            };
            is_current
                && commit.deadline_micros >= self.clock_micros
                && commit.targets.iter().all(stands)
        })
    }

    /// Takes a commit whose definitions have been applied. Streams after `last_id` were created with it.
    pub fn commit(&mut self, commit: Commit, last_id: u64) {
        let created = commit.stages.iter().filter(|it| it.stream > last_id);
        for (stage, cut) in created.filter_map(|it| Some((it, commit.defined_after.as_ref()?))) {
            if let Some(birth) = Arc::make_mut(&mut self.births).get_mut(&stage.stream) {
                birth.clone_from(cut);
            }
        }
        match commit.ends_alone {
            true => self.commits.alone.extend(commit.stages),
            false => self.commits.waiting.push(Arc::new(commit)),
        }
    }
}
