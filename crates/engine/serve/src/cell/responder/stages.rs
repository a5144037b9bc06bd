//! The work for one request, after its commands have been applied. It has a fixed order:
//!
//! 1. The watches from earlier requests are shown what has changed since the last one.
//! 2. New watches are shown their entries through an index, if that takes few rows.
//! 3. The others are shown one page of a scan, which they share unless they are many and deep.
//! 4. The groups that begin or cease to be mirrored are shown again.
//! 5. The watches that found anything make their reports.
//! 6. The parts of newly followed groups are gathered.
//!
//! `opening` has the second and the third.

use std::collections::BTreeMap;

use skewproof_join::Reading;

use super::{OPEN, Responder, find_watch};
use crate::cell::answer_room::place;
use crate::cell::directory::Directory;
use crate::cell::dispatch::{Pass, RemindAll};
use crate::cell::gathering::Gathering;
use crate::cell::local::Local;
use crate::cell::share::{NO_ID, Share};
use crate::cell::watch::Watch;
use crate::protocol::key_hash::hash_key;
use crate::protocol::{Answer, BEHIND, Refusal, ScanPage, WatchId, WatchReport};
use crate::ranking::{ChangeFilter, Offers};
use crate::{Key, Set};

pub(super) struct Task {
    pub stage: Stage,
    pub page: ScanPage,
    pub is_standing: bool,
    /// The version of the last request.
    pub since: u64,
    /// The watches that this request opens, and that are in no directory yet.
    pub new: BTreeMap<WatchId, Watch>,
    /// Those that it loosens or refines. They join the new ones once they have been shown the changes.
    pub loosened: Vec<WatchId>,
    /// Whether it closes any.
    pub has_closed: bool,
    pub is_filter_outdated: bool,
    /// The newly followed groups that this cell may have parts of.
    pub wanted: BTreeMap<WatchId, Set<Key>>,
    /// The same for those that begin or cease to be mirrored.
    pub remirrored: BTreeMap<WatchId, Vec<Key>>,
    /// The watches that may have something to report.
    pub dirty: Vec<WatchId>,
    /// The rows that indexes have led to so far, and the work of searching frozen blocks for them.
    pub rows_by_index: usize,
    pub work_by_index: usize,
    pub answer: Answer,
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
            work_by_index: 0,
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
                // An index gives no place to go on from, so the next page starts a scan.
                if pass.unseen.is_some() {
                    (offers, task.answer.rest) = (Offers::default(), Some(u32::MAX));
                }
                Stage::ShowSlices(alone, offers)
            }
            Stage::Scan { work, reported } => self.scan(local, task, work, reported, rows),
            Stage::NextReport if !task.remirrored.is_empty() => self.show_remirrored(local, task),
            Stage::NextReport => self.start_report(local, task),
            Stage::GatherTouched(id, mut gathering) if gathering.has_changed_entries() => {
                gathering.replace_changed(local, earlier(task.since)?);
                Stage::GatherTouched(id, gathering)
            }
            Stage::GatherTouched(id, gathering) => self.gather_touched(local, id, gathering),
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
                None => {
                    self.keep_within_memory(local, &mut task.answer);
                    return Ok(Some(std::mem::take(&mut task.answer)));
                }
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

    fn show_remirrored(&mut self, local: Local<'_>, task: &mut Task) -> Stage {
        let Some((id, mut keys)) = task.remirrored.pop_first() else {
            return Stage::NextReport;
        };
        let most = self.rows_per_step.max(1);
        let mut ids = local.ids_of(&keys.split_off(keys.len().saturating_sub(most)));
        task.remirrored
            .extend((!keys.is_empty()).then_some((id, keys)));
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
            let touched = watch.take_touched(local, task.page.below);
            if !touched.is_empty() {
                return Stage::GatherTouched(
                    id,
                    watch.gather(local, touched, task.is_standing, &mut self.room),
                );
            }
            let report = watch.report(local, &mut self.followed);
            task.answer.reports.extend(report.map(|it| (id, it)));
            if !watch.is_behind() {
                self.behind.remove(&id);
            } else if task.is_standing {
                self.behind.insert(id);
                task.answer.rest = Some(BEHIND);
            } else {
                task.answer.rest = watch.next_place(local);
            }
        }
        Stage::NextParts
    }

    fn gather_touched(&mut self, local: Local<'_>, id: WatchId, mut gathering: Gathering) -> Stage {
        if gathering.step(local).is_none() {
            let mut groups = gathering.into_shares();
            if !local.answer.is_standing {
                groups.sort_by_cached_key(|(key, _)| place(local.view, key));
            }
            return Stage::JudgeTouched(id, groups);
        }
        if let Some((keys, left)) = gathering.shed(local)
            && let Some(watch) = find_watch(&mut self.watches, id)
        {
            watch.put_off_ungathered(keys, left);
        }
        Stage::GatherTouched(id, gathering)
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
            for (key, share) in some.into_iter().rev() {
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
