//! The checkpoints that the cluster keeps, and the problems that are known about them.
//!
//! Each view keeps its two newest checkpoints, and also its newest verified one if that is older.
//! All views are saved at common versions, so that they can share the partition states. Otherwise
//! they are independent: a view that fails to save, or whose blobs are damaged, does not affect the
//! others. A checkpoint that could not be read is kept too (see `unreadable.rs`).
//!
//! # Why a logged checkpoint is usable
//!
//! An attempt is announced in a cut. Each worker and router snapshots its part exactly at that
//! version, so the parts are consistent without any barrier between nodes. The leader logs the
//! checkpoint only after every part has been written and read back, and after every worker has
//! applied the version.
//!
//! An attempt may reuse blobs of an earlier checkpoint, its *base*. The attempt is cancelled
//! whenever a checkpoint is misread or distrusted, so a completed checkpoint never refers to a
//! base that had been dropped. Garbage collection relies on this (see the coordinator's
//! `janitor.rs`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::View;

use crate::unreadable::Misreads;
use crate::{Blob, Checkpoint, ControlState, Origin, StepEnd, Subject, Unchanged, Version, ViewId};

/// How many checkpoints each subject keeps: the newest, and one to fall back on.
pub(crate) const KEPT: usize = 2;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checkpoints {
    /// Oldest first.
    kept: Vec<Arc<Checkpoint>>,
    /// The subjects whose newest checkpoint is in doubt. Each is saved in full the next time, and
    /// no input is trimmed until that has happened.
    pub doubts: BTreeMap<Subject, Doubt>,
    /// The coordinator has seen every object of the checkpoints up to this one, in a durable store.
    pub verified: Version,
    /// Why each subject's last attempt at a checkpoint failed, until one succeeds.
    pub failures: BTreeMap<Subject, String>,
    /// What is wrong with the store as a whole.
    pub store_trouble: Option<String>,
    /// Whether that has kept the leader from finding all that is needed there.
    #[serde(default)]
    pub is_store_unchecked: bool,
    /// The version of the last attempt whose partition states could not be saved.
    #[serde(default)]
    failed_at: Version,
    /// The kept parts that could not be read.
    #[serde(default)]
    pub(crate) misreads: Misreads,
}

/// Why a subject's newest checkpoint is not trusted as the base of the next one.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// Another of its checkpoints was damaged, and the two may share the damaged blob.
    SharedDamage,
    /// It could not be read, though it is not known to be lost. A recovery prefers the log.
    Unreadable,
}

/// A decision about checkpoints.
#[derive(Serialize, Deserialize)]
pub enum CheckpointChange {
    /// Completes the running attempt. The checkpoint contains only the views that were saved.
    Complete {
        /// The parts that were saved.
        checkpoint: Checkpoint,
        /// The further views, which are as they were in their bases.
        #[serde(default)]
        unchanged: Unchanged,
        /// The reason for each view that was not saved.
        failures: BTreeMap<Subject, String>,
    },
    /// Ends the running attempt without a checkpoint, because the partition states could not be
    /// saved.
    Fail(String),
    /// The subject's part of this checkpoint is deleted. Only logs of format 26 have it.
    Discard(Subject, Version, String),
    /// More of the subject's part of this checkpoint reads wrongly than parity makes up for.
    Unreadable(Subject, Version, String),
    /// The subject's part of this checkpoint cannot be read at present.
    Distrust(Subject, Version),
    /// The leader has found every object of the checkpoint at this version in a durable store.
    Verify(Version),
    /// The routers have finished the archiving that began at this version, with these indexes.
    Archived(Version, Vec<Blob>),
    /// Records a problem with the store as a whole, or with `None` clears it.
    StoreTrouble(Option<String>),
    /// The archiving that began at this version has failed, or the store lacks what it wrote. It is
    /// planned again.
    ArchiveAgain(Version),
    /// The step that began at this version ends before its trim point.
    ShortenArchiving(Version, StepEnd),
    /// A part of an archive is beyond repair, or the origin is, from which the next would be made.
    ArchiveDamaged,
    /// Whether the leader's last check of the store has failed.
    StoreUnchecked(bool),
    /// An operator has said that what the store lacks is gone for good.
    AcceptLoss,
    /// For some suspended views, the time by which the records of this checkpoint have all left their ranges.
    Leaving(Version, BTreeMap<ViewId, i64>),
    /// A cell of the view needs a segment that reads wrongly, and that its checkpoints have had since this version.
    SegmentUnreadable(ViewId, Version, String),
}

impl Checkpoint {
    /// Whether `subject` was saved in this checkpoint and is still kept there.
    pub fn has(&self, subject: Subject) -> bool {
        match subject {
            Subject::Partitions => true,
            Subject::View(view) => self.views.contains_key(&view),
        }
    }
}

impl Checkpoints {
    /// The checkpoints that contain `subject`, oldest first.
    pub fn of(&self, subject: Subject) -> impl DoubleEndedIterator<Item = &Arc<Checkpoint>> {
        self.kept.iter().filter(move |it| it.has(subject))
    }

    /// Oldest first.
    pub fn all(&self) -> &[Arc<Checkpoint>] {
        &self.kept
    }

    pub fn newest(&self, subject: Subject) -> Option<&Arc<Checkpoint>> {
        self.of(subject).next_back()
    }

    pub fn newest_version(&self, subject: Subject) -> Option<Version> {
        self.newest(subject).map(|checkpoint| checkpoint.version)
    }

    /// The newest checkpoint of `subject`, unless it is in doubt.
    pub fn trusted(&self, subject: Subject) -> Option<&Arc<Checkpoint>> {
        (self.newest(subject)).filter(|_| !self.doubts.contains_key(&subject))
    }

    pub fn is_healthy(&self) -> bool {
        self.failures.is_empty() && self.store_trouble.is_none()
    }

    /// Whether the store fails, or has not been verified since it did. It may have come back empty, which a
    /// checkpoint that reuses older blobs does not show.
    pub(crate) fn may_be_gone(&self) -> bool {
        self.is_store_unchecked
            || self.failures.contains_key(&Subject::Partitions)
            || self.verified < self.failed_at
    }

    /// What keeps `subject` from being saved, or from being restored.
    pub fn trouble(&self, subject: Subject) -> Option<&str> {
        let failure = (self.failures.get(&subject)).or(self.failures.get(&Subject::Partitions));
        let doubt = (self.doubts.contains_key(&subject))
            .then_some("its newest checkpoint could not be read");
        failure
            .or(self.store_trouble.as_ref())
            .map(String::as_str)
            .or(doubt)
    }

    /// What an operator is shown of `subject`. With `None`, its cells are not its only copy, as far as anyone knows.
    pub fn warning(&self, subject: Subject) -> Option<&str> {
        // A store that is not durable is never verified.
        let is_unverified = (1..self.failed_at).contains(&self.verified);
        (self.trouble(subject))
            .or(is_unverified.then_some("the store has not been checked since it failed"))
    }

    /// The version up to which the input is no longer needed to recover these views or the routers.
    ///
    /// Each subject must have its full number of checkpoints, its oldest must be verified, and its
    /// newest must not be in doubt. The result is the version of the oldest checkpoint that they
    /// keep, so that recovery can still fall back on that one.
    pub fn covers(&self, views: impl Iterator<Item = ViewId>) -> Option<Version> {
        let is_covered = |subject| {
            self.trusted(subject).is_some()
                && (subject == Subject::Partitions || !self.has_misread(subject))
                && self.of(subject).count() >= KEPT.min(self.kept.len())
                && (self.of(subject).next()).is_some_and(|oldest| oldest.version <= self.verified)
        };
        let views = Vec::from_iter(views.map(Subject::View));
        let fallback = self
            .kept
            .iter()
            .take(self.kept.len().max(KEPT) + 1 - KEPT)
            .next_back();
        let oldest = views.iter().filter_map(|view| self.last_resort(*view));
        let oldest = oldest.chain(fallback).map(|it| it.version).min()?;
        let mut subjects = views.into_iter().chain([Subject::Partitions]);
        (subjects.all(is_covered) && oldest <= self.verified).then_some(oldest)
    }

    /// The oldest checkpoint that a recovery of `subject` may fall back on. Any before it are pinned.
    fn last_resort(&self, subject: Subject) -> Option<&Arc<Checkpoint>> {
        let mut older = self.of(subject).rev().skip(KEPT - 1);
        (older.find(|it| it.version <= self.verified)).or(self.of(subject).next())
    }

    /// Forgets the checkpoints that newer ones have replaced, and those of no use to their view.
    /// The `pinned` ones are never replaced. A misread one needs a successor that is verified, unless the log
    /// `is_whole`.
    fn prune(
        &mut self,
        (pinned, is_whole): (&BTreeSet<(ViewId, Version)>, bool),
        is_useful: impl Fn(ViewId, Version) -> bool,
    ) {
        let (marks, verified) = (self.misreads.clone(), self.verified);
        let is_replaced = |subject, version, successor: Option<Version>| {
            let mark = marks.get(&(subject, version));
            mark.map(|mark| successor > Some(mark.since))
        };
        let mut newer: BTreeMap<ViewId, usize> = BTreeMap::new();
        let (mut has_verified, mut successors) = (BTreeSet::new(), BTreeMap::new());
        let keeps = |view, version| {
            let successor = successors.get(&view).copied();
            let is_needed = is_replaced(Subject::View(view), version, successor).map(|it| !it);
            let is_needed = is_needed.unwrap_or_else(|| {
                let count = newer.entry(view).or_default();
                *count += 1;
                if version <= verified || is_whole {
                    successors.entry(view).or_insert(version);
                }
                (version <= verified && has_verified.insert(view)) || *count <= KEPT
            });
            (is_needed || pinned.contains(&(view, version))) && is_useful(view, version)
        };
        let newest = self.newest_version(Subject::Partitions);
        let successor = newest.filter(|_| is_whole).or(Some(verified));
        self.retain_parts(keeps, |version| {
            is_replaced(Subject::Partitions, version, successor) == Some(true)
        });
        let exists = |subject: &Subject| !matches!(subject, Subject::View(id) if !is_useful(*id, Version::MAX));
        self.doubts.retain(|subject, _| exists(subject));
        self.failures.retain(|subject, _| exists(subject));
    }

    /// Asks which views each checkpoint `keeps`, newest first. One that is left with none goes, unless it is
    /// among the newest. If its partition states were misread, it goes only if it `is_spare`.
    pub(crate) fn retain_parts(
        &mut self,
        mut keeps: impl FnMut(ViewId, Version) -> bool,
        is_spare: impl Fn(Version) -> bool,
    ) {
        for checkpoint in self.kept.iter_mut().rev() {
            let version = checkpoint.version;
            (Arc::make_mut(checkpoint).views).retain(|view, _| keeps(*view, version));
        }
        let mut newer = 0;
        self.kept.reverse();
        self.kept.retain(|it| {
            let is_misread = self
                .misreads
                .contains_key(&(Subject::Partitions, it.version));
            newer += usize::from(!is_misread);
            let is_fallback = match is_misread {
                true => !is_spare(it.version),
                false => newer <= KEPT,
            };
            is_fallback || !it.views.is_empty()
        });
        self.kept.reverse();
        self.misreads.retain(|(subject, version), _| {
            (self.kept.iter()).any(|it| it.version == *version && it.has(*subject))
        });
    }

    /// Adds partitions that were `empty` at every checkpoint, up to `count`.
    pub(crate) fn widen(&mut self, count: usize, empty: Blob) {
        for checkpoint in self.kept.iter_mut().map(Arc::make_mut) {
            checkpoint.positions.resize(count, Default::default());
            checkpoint.partitions.resize(count, empty);
        }
    }

    /// Enters `heir` in every checkpoint of `donor`.
    pub(crate) fn bequeath(&mut self, donor: &Arc<View>, heir: ViewId) {
        for checkpoint in self.kept.iter_mut().map(Arc::make_mut) {
            if let Some(mut saved) = checkpoint.views.get(&donor.id).cloned() {
                Arc::make_mut(&mut saved)
                    .saved_by
                    .get_or_insert_with(|| donor.clone());
                checkpoint.views.insert(heir, saved);
                let key = |view| (Subject::View(view), checkpoint.version);
                let mark = self.misreads.get(&key(donor.id)).copied();
                self.misreads.extend(mark.map(|it| (key(heir), it)));
            }
            if checkpoint.outlasting.contains(&donor.id) {
                checkpoint.outlasting.insert(heir);
            }
        }
        let doubt = self.doubts.get(&Subject::View(donor.id)).copied();
        self.doubts
            .extend(doubt.map(|it| (Subject::View(heir), it)));
    }

    /// Adds to the newest checkpoint's [outlasting](Checkpoint::outlasting) views.
    pub(crate) fn note_outlasting(&mut self, views: Vec<ViewId>) {
        if let Some(newest) = self.kept.last_mut() {
            Arc::make_mut(newest).outlasting.extend(views);
        }
    }

    /// Removes `view` from the checkpoints whose version time is after `time_micros`.
    pub(crate) fn forget_later_than(&mut self, view: ViewId, time_micros: i64) {
        for later in (self.kept.iter_mut()).filter(|it| it.time_micros > time_micros) {
            Arc::make_mut(later).views.remove(&view);
            self.misreads.remove(&(Subject::View(view), later.version));
        }
    }

    /// Removes `subject` from the checkpoint at `version`, and returns whether it was there.
    fn discard(&mut self, subject: Subject, version: Version) -> bool {
        let is_it = |it: &Arc<Checkpoint>| it.version == version && it.has(subject);
        let Some(at) = self.kept.iter().position(is_it) else {
            return false;
        };
        match subject {
            Subject::Partitions => drop(self.kept.remove(at)),
            Subject::View(view) => drop(Arc::make_mut(&mut self.kept[at]).views.remove(&view)),
        }
        true
    }
}

impl ControlState {
    /// Whether these are the partition states of the log's origin, and belong to no kept
    /// checkpoint.
    pub fn is_only_origin(&self, subject: Subject, version: Version) -> bool {
        subject == Subject::Partitions
            && self.retention.origin_version() == Some(version)
            && (self.checkpoints.kept.iter()).all(|it| it.version != version)
    }

    /// Whether the log still offers `view` every record of its streams.
    pub fn can_replay(&self, view: &View) -> bool {
        self.starts_after(view, self.retention.origin_for(Some(view.id)))
    }

    /// Whether all the records of `view`'s streams lie after `origin`.
    pub(crate) fn starts_after(&self, view: &View, origin: Option<Origin<'_>>) -> bool {
        origin.is_none_or(|origin| {
            (0..self.layout.assignment.len() as u32).all(|partition| {
                !(origin.point).is_after(partition, self.before_streams(view, partition))
            })
        })
    }

    /// Forgets the checkpoints that are no longer needed. Those of a suspended view that holds no input
    /// go when the input after them does.
    pub(crate) fn prune_checkpoints(&mut self) {
        let mut checkpoints = Checkpoints::clone(&self.checkpoints);
        let mut pinned = self.checkpoints_before_jumps();
        pinned.extend(self.checkpoints_for_sinks());
        let is_whole = self.retention.origin_for(None).is_none();
        checkpoints.prune((&pinned, is_whole), |view, version| {
            (self.layout.views.get(&view)).is_some_and(|it| self.can_use_checkpoint(it, version))
        });
        self.checkpoints = Arc::new(checkpoints);
    }

    fn complete_checkpoint(
        &mut self,
        mut checkpoint: Checkpoint,
        unchanged: &Unchanged,
        failures: BTreeMap<Subject, String>,
    ) {
        self.shorten_gaps(&checkpoint);
        let checkpoints = Arc::make_mut(&mut self.checkpoints);
        let ended = self.checkpoint_attempt.take();
        if let Some((cut, layout)) = &ended
            && let Some(attempt) = &cut.checkpoint_attempt
        {
            unchanged.restore(&mut checkpoint, &checkpoints.kept, |view, base| {
                layout.views.contains_key(&view) && attempt.bases.of(view) == Some(Some(base))
            });
        }
        (self.retention).note(&checkpoint, &self.catalog, &self.rules, self.clock_micros);
        checkpoints.doubts.retain(|it, _| !checkpoint.has(*it));
        checkpoints.failures.retain(|it, _| !checkpoint.has(*it));
        checkpoints.failures.extend(failures);
        checkpoints.kept.push(Arc::new(checkpoint));
        if let Some((_, layout)) = ended {
            self.review_clearances(&layout);
        }
        self.forget_passed_pins();
        self.prune_checkpoints();
    }

    /// Applies a decision about checkpoints. A running attempt may refer to the pages of its base,
    /// so it is cancelled when a checkpoint is misread or distrusted. The leader then starts
    /// another.
    pub(crate) fn change_checkpoints(&mut self, change: CheckpointChange) {
        let checkpoints = Arc::make_mut(&mut self.checkpoints);
        match change {
            CheckpointChange::Complete {
                checkpoint,
                unchanged,
                failures,
            } => self.complete_checkpoint(checkpoint, &unchanged, failures),
            CheckpointChange::Fail(why) => {
                if let Some((cut, _)) = self.checkpoint_attempt.take() {
                    checkpoints.failed_at = cut.version;
                }
                checkpoints.failures.insert(Subject::Partitions, why);
            }
            CheckpointChange::Discard(subject, version, why) => {
                self.discard_checkpoint(subject, version, &why)
            }
            CheckpointChange::Unreadable(subject, version, why) => {
                self.mark_unreadable(subject, version, &why)
            }
            CheckpointChange::SegmentUnreadable(view, since, why) => {
                self.do_without_segment(view, since, &why)
            }
            CheckpointChange::Leaving(version, times) => self.note_leaving(version, times),
            CheckpointChange::AcceptLoss => self.retention.may_lose_archives = true,
            CheckpointChange::Distrust(subject, version) => {
                if checkpoints.newest_version(subject) == Some(version)
                    && checkpoints
                        .doubts
                        .insert(subject, Doubt::Unreadable)
                        .is_none()
                {
                    self.checkpoint_attempt = None;
                }
            }
            CheckpointChange::Verify(version) => {
                checkpoints.verified = version;
                if !checkpoints.misreads.is_empty() {
                    self.prune_checkpoints();
                }
            }
            CheckpointChange::ArchiveAgain(version) => {
                self.retention.give_up_archiving(version, &self.rules)
            }
            CheckpointChange::ShortenArchiving(version, end) => {
                self.retention.shorten_archiving(version, end)
            }
            CheckpointChange::Archived(version, archives) => {
                self.retention.note_archives(version, archives);
            }
            CheckpointChange::ArchiveDamaged => {
                self.retention.damaged_through = self.catalog.last_id
            }
            CheckpointChange::StoreTrouble(trouble) => checkpoints.store_trouble = trouble,
            CheckpointChange::StoreUnchecked(is_so) => checkpoints.is_store_unchecked = is_so,
        }
        self.review_unsaved();
    }

    fn discard_checkpoint(&mut self, subject: Subject, version: Version, why: &str) {
        let checkpoints = Arc::make_mut(&mut self.checkpoints);
        if subject == Subject::Partitions {
            self.retention.discard(version);
        }
        let active = self.layout.named().filter(|it| it.lifecycle.is_active());
        let mut saved = Vec::from_iter(active.map(|it| Subject::View(it.view.id)));
        saved.retain(|it| subject == Subject::Partitions && checkpoints.newest(*it).is_some());
        if checkpoints.discard(subject, version) {
            // Views go with the partition states, and one that lags is left out of the next attempt.
            saved.retain(|it| self.rules.holds_in_doubt && checkpoints.newest(*it).is_none());
            (checkpoints.doubts).extend(saved.iter().map(|it| (*it, Doubt::SharedDamage)));
            self.checkpoint_attempt = None;
            let why = format!("checkpoint {version} is beyond repair: {why}");
            checkpoints.failures.insert(subject, why);
            checkpoints.doubts.insert(subject, Doubt::SharedDamage);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ViewCheckpoint;

    /// What is kept after attempts at versions 1, 2, ... that saved these views.
    fn after(rounds: &[&[ViewId]]) -> Checkpoints {
        let mut checkpoints = Checkpoints::default();
        let saved = Arc::new(ViewCheckpoint {
            saved_by: None,
            plan: Arc::default(),
            manifests: Vec::new(),
            attachable: Default::default(),
            bytes: 0,
        });
        for (version, views) in (1..).zip(rounds) {
            checkpoints.kept.push(Arc::new(Checkpoint {
                version,
                time_micros: 0,
                positions: Vec::new(),
                partitions: Vec::new(),
                records: BTreeMap::new(),
                input_bytes: BTreeMap::new(),
                outlasting: BTreeSet::new(),
                views: views.iter().map(|view| (*view, saved.clone())).collect(),
            }));
            checkpoints.prune((&BTreeSet::new(), false), |_, _| true);
        }
        checkpoints
    }

    fn versions(checkpoints: &Checkpoints, subject: Subject) -> Vec<Version> {
        checkpoints.of(subject).map(|it| it.version).collect()
    }

    #[test]
    fn a_view_that_fails_to_save_keeps_its_old_checkpoints_while_others_move_on() {
        let checkpoints = after(&[&[7, 8], &[7, 8], &[7], &[7], &[7]]);
        assert_eq!(versions(&checkpoints, Subject::View(7)), [4, 5]);
        assert_eq!(versions(&checkpoints, Subject::View(8)), [1, 2]);
        assert_eq!(versions(&checkpoints, Subject::Partitions), [1, 2, 4, 5]);
    }

    #[test]
    fn checkpoints_that_nobody_has_verified_do_not_displace_one_that_has_been() {
        let mut checkpoints = after(&[&[7], &[7]]);
        checkpoints.verified = 2;
        for version in 3..6 {
            let newest = Checkpoint::clone(&checkpoints.kept[0]);
            checkpoints
                .kept
                .push(Arc::new(Checkpoint { version, ..newest }));
            checkpoints.prune((&BTreeSet::new(), false), |_, _| true);
        }
        assert_eq!(versions(&checkpoints, Subject::View(7)), [2, 4, 5]);
    }

    #[test]
    fn a_store_that_has_failed_is_trusted_only_once_a_later_checkpoint_is_verified() {
        let cut = crate::Cut {
            version: 2,
            ..Default::default()
        };
        let mut state = ControlState::default();
        state.change_checkpoints(CheckpointChange::Verify(1));
        state.checkpoint_attempt = Some((Arc::new(cut), Arc::default()));
        let complete = CheckpointChange::Complete {
            checkpoint: Checkpoint {
                version: 3,
                ..Checkpoint::default()
            },
            unchanged: Unchanged::default(),
            failures: BTreeMap::new(),
        };
        let changes = [
            CheckpointChange::Fail("it is down".into()),
            complete,
            CheckpointChange::Verify(3),
        ];
        let may_be_gone = changes.map(|change| {
            state.change_checkpoints(change);
            let warning = state.checkpoints.warning(Subject::Partitions);
            assert_eq!(warning.is_some(), state.checkpoints.may_be_gone());
            warning.is_some()
        });
        assert_eq!(may_be_gone, [true, true, false]);
    }

    #[test]
    fn damage_to_one_view_costs_no_other_its_checkpoint() {
        let mut checkpoints = after(&[&[7, 8], &[7, 8]]);
        assert!(checkpoints.discard(Subject::View(8), 2));
        assert_eq!(versions(&checkpoints, Subject::View(7)), [1, 2]);
        assert_eq!(versions(&checkpoints, Subject::View(8)), [1]);
    }

    #[test]
    fn input_is_covered_only_by_checkpoints_that_are_verified_and_trusted() {
        let mut checkpoints = after(&[&[7], &[7], &[7, 8]]);
        assert_eq!(checkpoints.covers([7].into_iter()), None);
        checkpoints.verified = 3;
        assert_eq!(checkpoints.covers([7].into_iter()), Some(2));
        assert_eq!(checkpoints.covers([7, 8].into_iter()), None);
        checkpoints
            .doubts
            .insert(Subject::View(7), Doubt::Unreadable);
        assert_eq!(checkpoints.covers([7].into_iter()), None);
    }
}
