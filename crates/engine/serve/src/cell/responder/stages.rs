//! The work for one request, after its commands have been applied. It has a fixed order:
//!
//! 1. The watches from earlier requests are shown what has changed since the last one.
//! 2. New watches are shown their entries through an index, if that takes few rows.
//! 3. The others are shown one page of a scan, which they share unless they are many and deep.
//! 4. The groups that begin or cease to be mirrored are shown again.
//! 5. The watches that found anything make their reports.
//! 6. The parts of newly followed groups are gathered.
//!
//! A subscription's scan goes on in later requests, whatever their versions. Once it has ended, each
//! entry has been shown since its last change, by the scan or in the first stage.

use std::collections::BTreeMap;

use skewproof_join::Reading;

use super::{OPEN, QUEUED, Responder, SCANNING, find_watch};
use crate::cell::directory::Directory;
use crate::cell::dispatch::{Pass, RemindAll};
use crate::cell::gathering::Gathering;
use crate::cell::local::Local;
use crate::cell::share::{NO_ID, Share};
use crate::cell::watch::Watch;
use crate::protocol::key_hash::hash_key;
use crate::protocol::{Answer, PageLength, Refusal, ScanPage, WatchId, WatchReport};
use crate::ranking::{ChangeFilter, Offers};
use crate::{Key, Set};

/// An entry that is seen costs about as much as this many rows that are passed over.
const ROWS_PER_ENTRY_SEEN: usize = 16;
/// The same for probing a row's sides.
const ROWS_PER_PROBE: usize = 6;
/// Reading a frozen row costs about as much as passing over this many more.
const ROWS_PER_FROZEN_ROW: usize = 8;
/// An index may lead to one hot row in this many, and to a page of them, since a scan would read them all.
const INDEX_SHARE: usize = 4;
/// An index may lead to one frozen row in this many, since a scan could have to read them all.
const FROZEN_INDEX_SHARE: u32 = 16;
/// A short page and a spare one are these parts of a full one.
const SHORT_PAGE_DIVISOR: usize = 4;
const SPARE_PAGE_DIVISOR: usize = 8;
/// One scan serves watches that together keep about this many rows for their reports.
const MAX_SCANNED_DEPTH: usize = 256 << 10;

pub(super) struct Task {
    pub stage: Stage,
    page: ScanPage,
    is_standing: bool,
    /// The version of the last request.
    pub since: u64,
    /// The watches that this request opens, and that are in no directory yet.
    pub new: BTreeMap<WatchId, Watch>,
    /// Those that it loosens or refines. They join the new ones once they have been shown the changes.
    pub loosened: Vec<WatchId>,
    /// Whether it closes any.
    pub has_closed: bool,
    is_filter_outdated: bool,
    /// The newly followed groups that this cell may have parts of.
    pub wanted: BTreeMap<WatchId, Set<Key>>,
    /// The same for those that begin or cease to be mirrored.
    pub remirrored: BTreeMap<WatchId, Vec<Key>>,
    /// The watches that may have something to report.
    dirty: Vec<WatchId>,
    rows_by_index: usize,
    answer: Answer,
}

/// What the next step of a task does.
#[derive(Default)]
pub(super) enum Stage {
    FindChanges {
        since: u64,
    },
    ShowChanges {
        since: u64,
        offers: Offers,
    },
    #[default]
    NextNewWatch,
    ShowSlices([Directory; 1], Offers),
    Scan {
        work: usize,
        reported: usize,
    },
    NextReport,
    /// Looks up the groups that a watch has left until its report.
    GatherTouched(WatchId, Gathering),
    JudgeTouched(WatchId, Vec<(Key, Share)>),
    NextParts,
    GatherParts(WatchId, Gathering),
    ReportParts(WatchId, Vec<(Key, Share)>, Box<WatchReport>),
}

impl Task {
    pub fn new(page: ScanPage, is_standing: bool, answer: Answer) -> Self {
        Self {
            stage: Stage::NextNewWatch,
            page,
            is_standing,
            since: 0,
            new: BTreeMap::new(),
            loosened: Vec::new(),
            has_closed: false,
            is_filter_outdated: true,
            wanted: BTreeMap::new(),
            remirrored: BTreeMap::new(),
            dirty: Vec::new(),
            rows_by_index: 0,
            answer,
        }
    }
}

impl Responder {
    /// Takes one step, and returns the answer if that was the last.
    pub(super) fn run_stage(
        &mut self,
        local: Local<'_>,
        task: &mut Task,
        rows: &mut usize,
    ) -> Result<Option<Answer>, Refusal> {
        // Without that version, nothing says which of the reported groups have vanished.
        let earlier = |since| local.reading.earlier(since).ok_or(Refusal::OutOfSync);
        let (reading, most) = (local.reading, self.rows_per_step.max(1));
        task.stage = match std::mem::take(&mut task.stage) {
            Stage::FindChanges { .. } if self.watches.iter().all(Directory::is_empty) => {
                self.filter = ChangeFilter::default();
                Stage::NextNewWatch
            }
            Stage::FindChanges { since } => {
                let offers = self.find_changes(local, earlier(since)?, &mut task.dirty);
                Stage::ShowChanges { since, offers }
            }
            Stage::ShowChanges { offers, .. } if offers.is_empty() => Stage::NextNewWatch,
            Stage::ShowChanges { since, mut offers } => {
                let pass = &mut Pass::new(
                    local,
                    &mut self.watches,
                    &mut self.followed,
                    &mut task.dirty,
                );
                (self.filter).offer(&mut offers, most, Some(earlier(since)?), reading, pass);
                Stage::ShowChanges { since, offers }
            }
            Stage::NextNewWatch => self.start_new_watch(local, task, rows),
            Stage::ShowSlices([alone], offers) if offers.is_empty() => {
                (alone.into_watches()).for_each(|it| self.watches[OPEN].add(it, &local.view.seed));
                Stage::NextNewWatch
            }
            Stage::ShowSlices(mut alone, mut offers) => {
                let pass = &mut Pass::new(local, &mut alone, &mut self.followed, &mut task.dirty);
                self.filter.offer(&mut offers, most, None, reading, pass);
                Stage::ShowSlices(alone, offers)
            }
            Stage::Scan { work, reported } => self.scan(local, task, work, reported, rows),
            Stage::NextReport if !task.remirrored.is_empty() => self.show_remirrored(local, task),
            Stage::NextReport => self.start_report(local, task),
            Stage::GatherTouched(id, mut gathering) if gathering.has_changed_entries() => {
                gathering.replace_changed(local, earlier(task.since)?);
                Stage::GatherTouched(id, gathering)
            }
            Stage::GatherTouched(id, mut gathering) => match gathering.step(local) {
                Some(_) => Stage::GatherTouched(id, gathering),
                None => Stage::JudgeTouched(id, gathering.into_shares()),
            },
            Stage::JudgeTouched(id, groups) => self.judge_touched(local, task, id, groups),
            Stage::NextParts => match task.wanted.pop_first() {
                Some((id, keys)) => {
                    let watch = find_watch(&mut self.watches, id);
                    Stage::GatherParts(
                        id,
                        match watch {
                            Some(watch) => {
                                watch.gather(local, keys, task.is_standing, &mut self.room)
                            }
                            None => Gathering::new(local, keys, false),
                        },
                    )
                }
                None => return Ok(Some(std::mem::take(&mut task.answer))),
            },
            Stage::GatherParts(id, mut gathering) => match gathering.step(local) {
                Some(_) => Stage::GatherParts(id, gathering),
                None => Stage::ReportParts(id, gathering.into_shares(), Box::default()),
            },
            Stage::ReportParts(id, groups, report) if groups.is_empty() => {
                (task.answer.reports).extend((report.len() > 0).then_some((id, *report)));
                Stage::NextParts
            }
            Stage::ReportParts(id, mut groups, mut report) => {
                let some = groups.split_off(groups.len().saturating_sub(most));
                self.report_parts(local, id, some, &mut report);
                Stage::ReportParts(id, groups, report)
            }
        };
        Ok(None)
    }

    fn find_changes<'a>(
        &mut self,
        local: Local<'a>,
        old: Reading<'a>,
        dirty: &mut Vec<WatchId>,
    ) -> Offers {
        self.forget_reseated(local.reading.reseated_ids(old), dirty);
        for &id in &self.mirroring {
            if let Some(watch) = find_watch(&mut self.watches, id) {
                watch.update_bases(local, dirty);
            }
        }
        let pass = Pass::new(local, &mut self.watches, &mut self.followed, dirty);
        self.filter.changes(old, local.reading, &pass)
    }

    /// Has every watch judge these entries afresh, since their groups may span other cells than before.
    fn forget_reseated(
        &mut self,
        ids: impl Iterator<Item = u32> + Clone,
        dirty: &mut Vec<WatchId>,
    ) {
        if ids.clone().next().is_some() {
            let watches = self.watches.iter_mut().flat_map(|it| &mut it.watches);
            (watches.flatten()).for_each(|watch| watch.forget_ids_at_once(ids.clone(), dirty));
        }
    }

    fn start_new_watch(&mut self, local: Local<'_>, task: &mut Task, rows: &mut usize) -> Stage {
        for id in task.loosened.drain(..) {
            let watch = (self.watches.iter_mut()).find_map(|all| all.remove(id, &local.view.seed));
            task.new.extend(watch.map(|watch| (id, watch)));
        }
        if std::mem::take(&mut task.is_filter_outdated) {
            self.update_filter(local, &task.new, task.has_closed);
        }
        let Some((id, mut watch)) = task.new.pop_first() else {
            return Stage::Scan {
                work: 0,
                reported: 0,
            };
        };
        // A one-off read that is partway through a scan must go on with it.
        let frozen = (local.reading.id_count() - local.reading.ids()) / FROZEN_INDEX_SHARE;
        let share = (local.reading.ids() as usize / INDEX_SHARE).min(self.limits.rows_scanned);
        let hot = self.limits.rows_by_index.max(share);
        let most = (hot + frozen as usize).saturating_sub(task.rows_by_index);
        let found = (task.page.below.is_none()).then(|| local.look_up(watch.keys(), most));
        let Some((ids, visited)) = found.flatten() else {
            if task.is_standing {
                watch.note_scanning(true, &mut task.dirty);
            }
            self.watches[QUEUED].add(watch, &local.view.seed);
            return Stage::NextNewWatch;
        };
        (task.rows_by_index, *rows) = (task.rows_by_index + visited, visited);
        watch.note_scanning(false, &mut task.dirty);
        debug_assert!(find_watch(&mut self.watches, id).is_none());
        let mut alone = Directory::default();
        alone.add(watch, &local.view.seed);
        Stage::ShowSlices([alone], Offers::of(ids))
    }

    /// Shows some more entries to the watches that are being scanned for, newest first.
    fn scan(
        &mut self,
        local: Local<'_>,
        task: &mut Task,
        mut work: usize,
        mut reported: usize,
        rows: &mut usize,
    ) -> Stage {
        if self.watches[SCANNING].is_empty() {
            if self.watches[QUEUED].is_empty() {
                return Stage::NextReport;
            }
            self.admit_to_scan(local);
            self.scan_below = task.page.below.unwrap_or(u32::MAX);
        }
        let most_work = match task.page.length {
            PageLength::Full => self.limits.rows_scanned.max(1),
            PageLength::Short => self.limits.rows_scanned.div_ceil(SHORT_PAGE_DIVISOR),
            PageLength::Spare => self.limits.rows_scanned.div_ceil(SPARE_PAGE_DIVISOR),
            PageLength::Nothing => 0,
        };
        let is_spent = work >= most_work || (work > 0 && reported >= task.page.items as usize);
        // With COUNT(DISTINCT), each page would gather the same large groups again.
        if self.scan_below > 0 && is_spent && !local.has_distinct() {
            task.answer.rest = Some(self.scan_below);
            return Stage::NextReport;
        }
        let most = (self.rows_per_step.min(self.limits.rows_scanned)).max(1);
        let mut ids = local.ids_at(self.scan_below, most);
        if let Some((block, bounds)) = local.reading.block_at(ids.start) {
            let mut watches = self.watches[SCANNING].watches.iter_mut().flatten();
            work += ROWS_PER_ENTRY_SEEN;
            match watches.any(|watch| watch.may_want_block(&local, bounds)) {
                true => work += ids.len() * ROWS_PER_FROZEN_ROW,
                false => ids = block.start..block.start,
            }
        }
        (self.scan_below, *rows) = (local.cursor_after(ids.start), ids.len());
        let scanning = &mut self.watches[SCANNING..=SCANNING];
        let pass = &mut Pass::new(local, scanning, &mut self.followed, &mut task.dirty);
        self.filter.observe_ids(local.reading, ids, pass);
        work += *rows + pass.seen * ROWS_PER_ENTRY_SEEN;
        work += pass.prefiltered.saturating_sub(*rows) * ROWS_PER_PROBE;
        reported += pass.reported;
        if self.scan_below == 0 {
            for mut watch in std::mem::take(&mut self.watches[SCANNING]).into_watches() {
                watch.note_scanning(false, &mut task.dirty);
                work += watch.most_kept(local);
                self.watches[OPEN].add(watch, &local.view.seed);
            }
        }
        Stage::Scan { work, reported }
    }

    /// Has the next scan serve as many of the queued watches as it has room for.
    fn admit_to_scan(&mut self, local: Local<'_>) {
        let queued = self.watches[QUEUED].iter().map(|it| it.most_kept(local));
        if queued.sum::<usize>() <= MAX_SCANNED_DEPTH {
            return self.watches.swap(SCANNING, QUEUED);
        }
        let mut kept = 0;
        for watch in std::mem::take(&mut self.watches[QUEUED]).into_watches() {
            let directory = if kept < MAX_SCANNED_DEPTH {
                SCANNING
            } else {
                QUEUED
            };
            kept += watch.most_kept(local);
            self.watches[directory].add(watch, &local.view.seed);
        }
    }

    fn show_remirrored(&mut self, local: Local<'_>, task: &mut Task) -> Stage {
        let Some((id, mut keys)) = task.remirrored.pop_first() else {
            return Stage::NextReport;
        };
        let (most, mut ids) = (self.rows_per_step.max(1), Vec::new());
        for key in keys.drain(keys.len().saturating_sub(most)..) {
            let fixed = Vec::from_iter(key.iter().cloned().enumerate());
            let found = local.reading.lookup(&fixed, usize::MAX);
            ids.extend(found.into_iter().flat_map(|it| it.0));
        }
        task.remirrored
            .extend((!keys.is_empty()).then_some((id, keys)));
        ids.sort_unstable();
        ids.dedup();
        if let Some(watch) = find_watch(&mut self.watches, id) {
            ids.iter().for_each(|&id| watch.forget_skip_bound(id));
        }
        let mut offers = Offers::of_changed(ids);
        let pass = Pass::new(
            local,
            &mut self.watches,
            &mut self.followed,
            &mut task.dirty,
        );
        let pass = &mut pass.only_for(id);
        while !offers.is_empty() {
            (self.filter).offer(&mut offers, most, None, local.reading, pass);
        }
        Stage::NextReport
    }

    fn start_report(&mut self, local: Local<'_>, task: &mut Task) -> Stage {
        while let Some(id) = task.dirty.pop() {
            let Some(watch) = find_watch(&mut self.watches, id) else {
                continue;
            };
            let touched = watch.take_touched();
            if !touched.is_empty() {
                return Stage::GatherTouched(
                    id,
                    watch.gather(local, touched, task.is_standing, &mut self.room),
                );
            }
            let report = watch.report(local, &mut self.followed);
            task.answer.reports.extend(report.map(|it| (id, it)));
        }
        Stage::NextParts
    }

    fn judge_touched(
        &mut self,
        local: Local<'_>,
        task: &mut Task,
        id: WatchId,
        mut groups: Vec<(Key, Share)>,
    ) -> Stage {
        let some = groups.split_off(groups.len().saturating_sub(self.rows_per_step.max(1)));
        if let Some(watch) = find_watch(&mut self.watches, id) {
            for (key, share) in some {
                watch.judge_gathered(local, key, share, &mut self.room, &mut self.followed);
            }
        }
        if !groups.is_empty() {
            return Stage::JudgeTouched(id, groups);
        }
        task.dirty.push(id);
        Stage::NextReport
    }

    /// Adds this cell's parts of some newly followed groups to a watch's report.
    fn report_parts(
        &mut self,
        local: Local<'_>,
        watch: WatchId,
        groups: Vec<(Key, Share)>,
        report: &mut WatchReport,
    ) {
        for (key, mut share) in groups.into_iter().filter(|(_, share)| share.id != NO_ID) {
            let id = share.id;
            // In a view with COUNT(DISTINCT), watches ask to be reminded of every entry anyway.
            if !local.has_distinct() {
                (self.filter).observe_ids(local.reading, id..id + 1, &mut RemindAll);
            }
            let Some(watch) = find_watch(&mut self.watches, watch) else {
                report.parts.push(&key, share.group);
                continue;
            };
            let hash = hash_key(&key, &local.view.seed);
            if let Some(margin) = self.followed.margin(watch.id, hash)
                && !self.followed.may_have_for(watch.id, hash)
            {
                watch.announce(
                    local,
                    (id, &key),
                    &share.group,
                    margin,
                    &mut report.ceilings,
                );
                continue;
            }
            watch.lower_ceiling(local, id, &key, &share.group, &mut report.ceilings);
            share.forget_sending();
            if self.room.admit(&share) {
                share.send(&key, &mut report.parts);
                watch.keep(key, share);
            } else {
                report.parts.push(&key, share.group);
            }
        }
    }
}
