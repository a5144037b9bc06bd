//! Decides when to start a checkpoint, which views it includes, and when it has completed or
//! failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Archiving, Bases, Blob, Checkpoint, CheckpointAttempt, CheckpointChange, CheckpointPart,
    ControlState, Cut, Deployment, HistorySource, Node, Placement, Saved, StepEnd, Subject,
    Unchanged, Version, ViewCheckpoint, ViewId, timing,
};

use crate::detecting::liveness::Liveness;
use crate::storage::janitor::{Archived, Findings};
use crate::storage::latecomers::Latecomers;

/// After this many attempts in a row have been given up, the next is spared where possible.
const INTERRUPTIONS_ALLOWED: u32 = 2;

/// The timing of checkpoint attempts, as this coordinator has observed it. Times are on the clock
/// of [`Liveness`].
#[derive(Default)]
pub struct CheckpointSchedule {
    running: Option<Version>,
    started_at: Duration,
    saved: Option<Version>,
    saved_at: Duration,
    failed_at: Option<Duration>,
    /// How many attempts have been given up since one last came to its end.
    interruptions: u32,
    /// The janitor's findings that have not been logged yet, and the error from its last pass.
    findings: Vec<CheckpointChange>,
    store_trouble: Option<String>,
    not_collected: Option<String>,
    /// Why archiving last failed, and when.
    not_archived: Option<(String, Duration)>,
    /// What the routers have archived. It is logged only once the janitor has found it in the store.
    pub archived: Option<Archived>,
    pub latecomers: Latecomers,
}

impl CheckpointSchedule {
    /// Records the versions of the running attempt and of the newest completed checkpoint.
    pub fn note(&mut self, running: Option<Version>, saved: Option<Version>, now: Duration) {
        if running != self.running {
            let has_failed = self.failed_at.is_some_and(|at| at >= self.started_at);
            if self.running.is_some() {
                self.interruptions = if has_failed {
                    0
                } else {
                    self.interruptions + 1
                };
            }
            (self.running, self.started_at) = (running, now);
        }
        if saved > self.saved {
            (self.saved, self.saved_at, self.interruptions) = (saved, now, 0);
        }
    }

    /// Whether attempts keep being given up, so that a router which has just come should wait for one
    /// to end before it takes partitions. It does not wait for one that is slow, or that never starts.
    pub fn needs_calm(&self, now: Duration, interval: Duration) -> bool {
        let patience = match self.running {
            Some(_) => spread(interval) + timing::SLOW_CHECKPOINT,
            None => timing::CHECKPOINT_RETRY_PAUSE,
        };
        self.interruptions >= INTERRUPTIONS_ALLOWED && now - self.started_at < patience
    }

    /// Keeps the janitor's findings for the next decision. If they never reach the log, its next
    /// pass finds them again.
    pub fn note_findings(&mut self, findings: Findings) {
        (self.findings, self.store_trouble) = (findings.changes, findings.trouble);
        self.not_collected = findings.not_collected;
    }

    /// The time over which to spread an attempt, if one should start. The full interval is waited only after a
    /// checkpoint succeeds, and not if a stop `is_waiting` for the next.
    /// An interrupted attempt is retried at once, because the input that a recovery would replay
    /// keeps growing.
    pub fn due(&self, now: Duration, interval: Duration, is_waiting: bool) -> Option<Duration> {
        let is_due = self.running.is_none()
            && (is_waiting || now - self.saved_at >= interval)
            && (self.failed_at)
                .is_none_or(|at| now - at >= interval.min(timing::CHECKPOINT_RETRY_PAUSE));
        is_due.then(|| match is_waiting {
            true => spread(interval).min(timing::LAST_CHECKPOINT_SPREAD),
            false => spread(interval),
        })
    }

    /// What there is to log about checkpoints.
    pub fn changes(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        interval: Duration,
    ) -> Vec<CheckpointChange> {
        let running_for = (self.running).map_or(Duration::ZERO, |_| liveness.now - self.started_at);
        self.latecomers.review(state, liveness.now);
        // Conclude the attempt before logging findings. A finding may cancel the attempt, which
        // must not complete after that.
        let mut changes = Vec::from_iter(conclude(
            state,
            liveness,
            &self.latecomers,
            running_for >= timing::CHECKPOINT_TIMEOUT,
        ));
        match &changes[..] {
            [CheckpointChange::Fail(_)] => self.failed_at = Some(liveness.now),
            [CheckpointChange::Complete { checkpoint, .. }] => {
                changes.extend(leaving(checkpoint, liveness));
            }
            _ => {}
        }
        changes.extend(self.review_archiving(state, liveness));
        let not_archived = self.not_archived.as_ref().map(|(why, _)| why.clone());
        changes.append(&mut self.findings);
        if self.store_trouble.is_some() != state.checkpoints.is_store_unchecked {
            changes.push(CheckpointChange::StoreUnchecked(
                self.store_trouble.is_some(),
            ));
        }
        let limit = interval + timing::SLOW_CHECKPOINT;
        let slow = || format!("a checkpoint has been running for more than {limit:?}");
        let unread = || (liveness.store_access).trouble(liveness.now, |it| !liveness.is_dead(it));
        let trouble = (self.store_trouble.clone().or(not_archived).or_else(unread))
            .or(self.not_collected.clone())
            .or((running_for > limit).then(slow));
        if trouble != state.checkpoints.store_trouble {
            changes.push(CheckpointChange::StoreTrouble(trouble));
        }
        changes
    }

    /// What there is to log about the running archiving. One that has failed is given up, which makes garbage
    /// of what it wrote. The reason is shown until another succeeds, or none is wanted.
    fn review_archiving(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
    ) -> Option<CheckpointChange> {
        self.archived = None;
        let has_paused = (self.not_archived.as_ref())
            .is_none_or(|(_, at)| liveness.now >= *at + timing::CHECKPOINT_RETRY_PAUSE);
        let Some(task) = (state.retention.archiving.as_ref()).filter(|it| it.written.is_none())
        else {
            self.not_archived.take_if(|_| has_paused);
            return None;
        };
        match conclude_archiving(task, state, liveness)? {
            Ok((_, end)) if end.positions != task.point.positions => {
                Some(CheckpointChange::ShortenArchiving(task.version, end))
            }
            Ok((archives, _)) => {
                (self.archived, self.not_archived) = (Some((task.version, archives)), None);
                None
            }
            Err(why) if has_paused => {
                self.not_archived = Some((why, liveness.now));
                Some(CheckpointChange::ArchiveAgain(task.version))
            }
            Err(_) => None,
        }
    }
}

/// Whether `change` may leave the workers with the only copy of some view.
pub fn is_bad_news(change: &CheckpointChange) -> bool {
    use CheckpointChange::{ArchiveDamaged, Distrust, Fail, StoreUnchecked, Unreadable};
    matches!(
        change,
        Fail(_) | Unreadable(..) | Distrust(..) | ArchiveDamaged | StoreUnchecked(true)
    )
}

/// The time over which an attempt's work is spread. A longer one would leave a recovery more to replay.
fn spread(interval: Duration) -> Duration {
    interval / 2
}

/// The attempt to start at `cut`, if one is possible and there is something new to save.
pub fn start(
    state: &ControlState,
    cut: &Cut,
    spread: Duration,
    lags_too_much: impl Fn(ViewId) -> bool,
) -> Option<CheckpointAttempt> {
    let (layout, checkpoints) = (&state.layout, &state.checkpoints);
    // A view is left out while a build is reading one of its checkpoints. Otherwise newer
    // checkpoints could replace that one, and it would be deleted. So is one that is being tried
    // again, or that the others would have to wait too long for.
    let can_save = |deployment: &Deployment| {
        let mut sources = (deployment.lifecycle.build().into_iter()).flat_map(|it| &it.sources);
        deployment
            .serving()
            .is_some_and(|grid| layout.is_whole(grid))
            && layout.needs_checkpoints(deployment.view.id)
            && !lags_too_much(deployment.view.id)
            && !deployment.is_stopped()
            && !sources.any(|source| {
                matches!(
                    source,
                    HistorySource::Checkpoint { .. } | HistorySource::Attach { .. }
                )
            })
    };
    let base = |view| Some(checkpoints.trusted(Subject::View(view))?.version);
    let views = layout.views.iter().filter(|(_, view)| can_save(view));
    let bases: BTreeMap<ViewId, _> = views.map(|(id, _)| (*id, base(*id))).collect();
    let is_current = checkpoints
        .trusted(Subject::Partitions)
        .is_some_and(|newest| {
            newest.positions == cut.positions
                && bases.values().all(|base| *base == Some(newest.version))
                && (newest.views.keys()).all(|view| layout.needs_checkpoints(*view))
                && checkpoints.failures.is_empty()
                && !state.awaits_pin_report()
        });
    // Input is trimmed only up to the older checkpoint, so the last records need one more.
    let is_trimmed = (state.catalog.streams()).any(|it| it.retention_micros.is_some());
    let older = checkpoints.all().iter().nth_back(1);
    let is_current =
        is_current && (!is_trimmed || older.is_some_and(|older| older.positions == cut.positions));
    let possible = !layout.workers.is_empty()
        && layout.assignment.iter().all(Option::is_some)
        && (!bases.is_empty()
            || layout
                .named()
                .all(|it| it.serving().is_none() || it.is_stopped()));
    (possible && !is_current).then(|| CheckpointAttempt {
        bases: Arc::new(Bases::new(layout.views.keys().copied(), &bases)),
        spread_ms: spread.as_millis().try_into().unwrap_or(u32::MAX),
    })
}

/// What the nodes have saved for the attempt at `version`.
fn reports_at(version: Version, liveness: &Liveness) -> BTreeMap<CheckpointPart, &Saved> {
    let reports = liveness.all().flat_map(|(_, heard)| &heard.report.saved);
    // A step of archiving may have begun at the same version, and counts records too.
    (reports.filter(|it| it.version == version && !matches!(it.part, CheckpointPart::Archive(_))))
        .map(|saved| (saved.part, saved))
        .collect()
}

/// Ends the running attempt, once every part of it has been saved or has failed.
fn conclude(
    state: &ControlState,
    liveness: &Liveness,
    latecomers: &Latecomers,
    is_late: bool,
) -> Option<CheckpointChange> {
    let (cut, layout) =
        (state.checkpoint_attempt.as_ref()).filter(|(cut, _)| cut.version <= state.delivered())?;
    let reports = reports_at(cut.version, liveness);
    let unchanged = liveness.all().map(|(_, heard)| &heard.report.unchanged);
    let unchanged = unchanged.filter(|(version, _)| *version == cut.version);
    let unchanged = BTreeMap::from_iter(unchanged.flat_map(|(_, cells)| cells).copied());
    let outcome = |part| Some(reports.get(&part)?.outcome.clone());
    let gather = |parts| gather(parts, is_late);
    let partitions = (0..cut.positions.len() as u32).map(CheckpointPart::Partition);
    let partitions = match gather(partitions.map(outcome).collect())? {
        Ok(partitions) => partitions.into_iter().map(|(it, _)| it.blob).collect(),
        Err(why) => return Some(CheckpointChange::Fail(why)),
    };
    let (mut views, mut failures) = (BTreeMap::new(), BTreeMap::new());
    let bases = &cut.checkpoint_attempt.as_ref()?.bases;
    for (id, view) in &layout.views {
        let is_awaited =
            state.layout.needs_checkpoints(*id) && !latecomers.leave_out(state, liveness, *id);
        let grid = view.grid_at(cut.version).filter(|_| is_awaited);
        let Some((grid, base)) = grid.zip(bases.of(*id)) else {
            continue;
        };
        let mut kept = state.checkpoints.all().iter();
        let base = kept.find(|it| Some(it.version) == base);
        let base = base.and_then(|it| it.views.get(id));
        let of_cell = |(index, cell): (usize, &Placement)| match unchanged.get(&cell.id) {
            Some(bytes) => {
                let manifest = base.and_then(|it| Some((*it.manifests.get(index)?, *bytes)));
                Some(manifest.ok_or_else(|| "its last checkpoint has been given up".into()))
            }
            None => outcome(CheckpointPart::Cell(cell.id)),
        };
        let is_unchanged = grid.cells.iter().all(|it| unchanged.contains_key(&it.id));
        if let Some(base) = base.filter(|base| is_unchanged && base.plan == grid.plan) {
            views.insert(*id, base.clone());
            continue;
        }
        let is_attachable =
            |index: &usize| match reports.get(&CheckpointPart::Cell(grid.cells[*index].id)) {
                Some(saved) => saved.is_attachable,
                None => base.is_some_and(|it| it.attachable.contains(index)),
            };
        match gather(grid.cells.iter().enumerate().map(of_cell).collect())? {
            Ok(cells) => {
                let saved = ViewCheckpoint {
                    saved_by: None,
                    plan: grid.plan.clone(),
                    manifests: cells.iter().map(|(manifest, _)| *manifest).collect(),
                    attachable: (0..cells.len()).filter(is_attachable).collect(),
                    bytes: (cells.iter()).fold(0, |sum, (_, bytes)| bytes.saturating_add(sum)),
                };
                views.insert(*id, Arc::new(saved));
            }
            Err(why) => drop(failures.insert(Subject::View(*id), why)),
        }
    }
    // A view that has not been saved still needs the records that once made it outlasting.
    let earlier = state.checkpoints.newest(Subject::Partitions).into_iter();
    let earlier = (earlier.flat_map(|it| &it.outlasting))
        .filter(|id| state.layout.views.contains_key(id) && !views.contains_key(id));
    let outlasting = reports.values().flat_map(|saved| &saved.outlasting);
    let mut checkpoint = Checkpoint {
        version: cut.version,
        time_micros: cut.time_micros,
        positions: cut.positions.clone(),
        partitions,
        records: totals(reports.values().flat_map(|saved| &saved.records)),
        input_bytes: totals(reports.values().flat_map(|saved| &saved.input_bytes)),
        outlasting: outlasting.chain(earlier).copied().collect(),
        views,
    };
    Some(CheckpointChange::Complete {
        unchanged: Unchanged::take_from(&mut checkpoint, state.checkpoints.all()),
        checkpoint,
        failures,
    })
}

/// When the records of `checkpoint` leave the ranges of the views that every partition has reported on.
fn leaving(checkpoint: &Checkpoint, liveness: &Liveness) -> Option<CheckpointChange> {
    let mut times = BTreeMap::<ViewId, Vec<i64>>::new();
    for saved in reports_at(checkpoint.version, liveness).values() {
        (saved.leaving.iter()).for_each(|(view, at)| times.entry(*view).or_default().push(*at));
    }
    times.retain(|_, times| times.len() == checkpoint.partitions.len());
    let latest = (times.into_iter()).filter_map(|(view, it)| Some((view, it.into_iter().max()?)));
    let latest = BTreeMap::from_iter(latest);
    (!latest.is_empty()).then_some(CheckpointChange::Leaving(checkpoint.version, latest))
}

/// Collects the outcomes of some parts. The result is `None` while one is still awaited and none has failed.
fn gather<T>(
    parts: Vec<Option<Result<T, String>>>,
    is_late: bool,
) -> Option<Result<Vec<T>, String>> {
    let (count, limit) = (parts.len(), timing::CHECKPOINT_TIMEOUT);
    match Result::<Vec<_>, _>::from_iter(parts.into_iter().flatten()) {
        Ok(saved) if saved.len() < count => {
            is_late.then(|| Err(format!("it was not saved within {limit:?}")))
        }
        ended => Some(ended),
    }
}

/// The sum of the numbers for each stream.
fn totals<'a>(numbers: impl Iterator<Item = &'a (u64, u64)>) -> BTreeMap<u64, u64> {
    let mut totals = BTreeMap::<u64, u64>::new();
    for (stream, number) in numbers {
        let total = totals.entry(*stream).or_default();
        *total = total.saturating_add(*number);
    }
    totals
}

/// The indexes that `task` has written and where they end, once every partition has one, or why it has failed.
fn conclude_archiving(
    task: &Archiving,
    state: &ControlState,
    liveness: &Liveness,
) -> Option<Result<(Vec<Blob>, StepEnd), String>> {
    let report = |(partition, router): (u32, &Option<Node>)| {
        let mut saved = liveness.report(router.as_ref()?)?.saved.iter();
        saved.find(|it| (it.version, it.part) == (task.version, CheckpointPart::Archive(partition)))
    };
    let reports = Vec::from_iter((0..).zip(&state.layout.assignment).filter_map(report));
    let mut written =
        match Result::<Vec<_>, _>::from_iter(reports.iter().map(|it| it.outcome.clone())) {
            Ok(written) if written.len() < state.layout.assignment.len() => return None,
            Ok(written) => written,
            Err(why) => return Some(Err(format!("input cannot be archived: {why}"))),
        };
    if written.iter().all(|(_, bytes)| *bytes == 0) {
        written.clear();
    }
    let archives = written.into_iter().map(|(index, _)| index.blob).collect();
    let (positions, partitions) = Option::from_iter(reports.iter().map(|it| it.end))?;
    let end = StepEnd {
        positions,
        partitions,
        records: totals(reports.iter().flat_map(|it| &it.records)),
    };
    Some(Ok((archives, end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn routers_wait_for_an_attempt_only_after_two_were_given_up_and_not_for_long() {
        let (at, interval) = (Duration::from_secs, Duration::from_secs(30));
        let mut schedule = CheckpointSchedule::default();
        let attempts = [Some(1), None, Some(2), None, Some(3)];
        let needs_calm = attempts.map(|running| {
            schedule.note(running, None, at(1));
            schedule.needs_calm(at(1), interval)
        });
        assert_eq!(needs_calm, [false, false, false, true, true]);
        assert!(schedule.needs_calm(at(25), interval));
        assert!(!schedule.needs_calm(at(26), interval));
        schedule.note(None, Some(3), at(5));
        assert!(!schedule.needs_calm(at(5), interval));
    }

    #[test]
    fn a_step_that_began_at_the_same_version_adds_nothing_to_a_checkpoints_counts() {
        use skewproof_control::{Format, Role};
        let blob: Blob = Format(0).decode(&[0; 8]).unwrap();
        let saved = [CheckpointPart::Partition(0), CheckpointPart::Archive(0)].map(|part| Saved {
            records: vec![(1, 4)],
            ..Saved::new(0, part, Ok((blob.into(), 0)))
        });
        let mut liveness = Liveness::default();
        liveness.hear(skewproof_net::Heartbeat {
            node: Node {
                name: "router".into(),
                incarnation: 1,
                role: Role::Router,
                address: "router".into(),
            },
            beat: 0,
            usage: Default::default(),
            report: skewproof_net::NodeReport {
                saved: saved.into(),
                ..Default::default()
            },
        });
        let cut = Cut {
            positions: vec![Default::default()],
            checkpoint_attempt: Some(CheckpointAttempt {
                bases: Arc::new(Bases::new(std::iter::empty(), &BTreeMap::new())),
                spread_ms: 0,
            }),
            ..Cut::default()
        };
        let mut state = ControlState::default();
        state.checkpoint_attempt = Some((Arc::new(cut), Arc::default()));
        let Some(CheckpointChange::Complete { checkpoint, .. }) =
            conclude(&state, &liveness, &Latecomers::default(), false)
        else {
            panic!("every part has been saved");
        };
        assert_eq!(checkpoint.records, [(1, 4)].into());
    }

    #[test]
    fn garbage_that_cannot_be_deleted_is_shown_and_leaves_the_store_checked() {
        let mut schedule = CheckpointSchedule::default();
        schedule.note_findings(Findings {
            not_collected: Some("it is busy".into()),
            ..Findings::default()
        });
        let changes = schedule.changes(
            &ControlState::default(),
            &Liveness::default(),
            Duration::ZERO,
        );
        assert!(matches!(
            changes[..],
            [CheckpointChange::StoreTrouble(Some(_))]
        ));
    }

    #[test]
    fn a_round_that_is_given_up_is_tried_again_at_once() {
        let (at, interval) = (Duration::from_secs, Duration::from_secs(10));
        let mut schedule = CheckpointSchedule::default();
        schedule.note(None, Some(1), at(3));
        assert!(schedule.due(at(12), interval, false).is_none());
        assert!(schedule.due(at(13), interval, false).is_some());

        schedule.note(Some(2), Some(1), at(13));
        assert!(schedule.due(at(15), interval, false).is_none());
        schedule.note(None, Some(1), at(15));
        assert!(schedule.due(at(15), interval, false).is_some());

        schedule.note(Some(3), Some(1), at(16));
        schedule.note(None, Some(3), at(19));
        assert!(schedule.due(at(28), interval, false).is_none());
    }
}
