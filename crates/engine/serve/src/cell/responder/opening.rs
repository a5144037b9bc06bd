//! Shows new watches their entries, through an index or by a scan.
//!
//! One request does only a page of that work, so no answer is late, and no version is needed for long. A
//! subscription's next request goes on from there, whatever its version. Its watches are shown every change
//! meanwhile, so in the end each entry has been shown since it last changed.

use std::ops::Range;

use super::stages::{Stage, Task};
use super::{OPEN, PUT_OFF, QUEUED, Responder, SCANNING, find_watch};
use crate::cell::directory::Directory;
use crate::cell::dispatch::Pass;
use crate::cell::local::Local;
use crate::protocol::PageLength;
use crate::ranking::Offers;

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
/// Searching a frozen block counts as this many rows. That is too many if it is in the cache, and too few if not.
const ROWS_PER_BLOCK_SOUGHT: usize = 256;
/// A scan that lacks a block has the disk read this many of those that it wants, from among so many more.
const BLOCKS_AHEAD: usize = 32;
const BLOCKS_CONSIDERED: usize = 256;
/// After so many requests that lacked the same block, the next waits for it.
const MAX_STALLS: u32 = 32;

impl Responder {
    /// The work that a page may take, in rows that are passed over.
    fn most_work(&self, task: &Task) -> usize {
        let full = self.limits.rows_scanned.max(1);
        match task.page.length {
            PageLength::Full => full,
            PageLength::Short => full.div_ceil(SHORT_PAGE_DIVISOR),
            PageLength::Spare => full.div_ceil(SPARE_PAGE_DIVISOR),
            PageLength::Nothing => 0,
        }
    }

    pub(super) fn start_new_watch(
        &mut self,
        local: Local<'_>,
        task: &mut Task,
        rows: &mut usize,
    ) -> Stage {
        for id in task.loosened.drain(..) {
            let watch = (self.watches.iter_mut()).find_map(|all| all.remove(id, &local.view.seed));
            task.new.extend(watch.map(|watch| (id, watch)));
        }
        if std::mem::take(&mut task.is_filter_outdated) {
            let put_off = std::mem::take(&mut self.watches[PUT_OFF]).into_watches();
            task.new.extend(put_off.map(|watch| (watch.id, watch)));
            self.update_filter(local, &task.new, task.has_closed);
        }
        let Some((id, mut watch)) = task.new.pop_first() else {
            return Stage::Scan {
                work: 0,
                reported: 0,
            };
        };
        let is_paged = task.is_standing && !local.has_distinct();
        let blocks = is_paged.then(|| local.blocks_with(watch.keys()));
        let work = blocks.unwrap_or(0) * ROWS_PER_BLOCK_SOUGHT;
        let fits = work == 0 || task.work_by_index + work <= self.most_work(task);
        let scan_work = local.reading.id_count() as usize * (1 + ROWS_PER_FROZEN_ROW);
        let is_crowd = !fits && !task.new.is_empty() && work * task.new.len() > scan_work;
        if !fits && !is_crowd && task.work_by_index > 0 {
            watch.note_scanning(true, &mut task.dirty);
            self.watches[PUT_OFF].add(watch, &local.view.seed);
            task.answer.rest = Some(u32::MAX);
            return Stage::NextNewWatch;
        }
        // A one-off read that is partway through a scan must go on with it.
        let frozen = (local.reading.id_count() - local.reading.ids()) / FROZEN_INDEX_SHARE;
        let share = (local.reading.ids() as usize / INDEX_SHARE).min(self.limits.rows_scanned);
        let hot = self.limits.rows_by_index.max(share);
        let most = (hot + frozen as usize).saturating_sub(task.rows_by_index);
        let is_partway = task.page.below.is_some() && !local.has_distinct();
        let found = (!is_partway && !is_crowd).then(|| local.look_up(watch.keys(), most));
        let Some((ids, visited)) = found.flatten() else {
            if task.is_standing {
                watch.note_scanning(true, &mut task.dirty);
            }
            self.watches[QUEUED].add(watch, &local.view.seed);
            return Stage::NextNewWatch;
        };
        (task.rows_by_index, *rows) = (task.rows_by_index + visited, visited);
        task.work_by_index += work;
        watch.note_scanning(false, &mut task.dirty);
        debug_assert!(find_watch(&mut self.watches, id).is_none());
        let mut alone = Directory::default();
        alone.add(watch, &local.view.seed);
        Stage::ShowSlices([alone], Offers::of(ids))
    }

    /// Shows some more entries to the watches that are being scanned for, newest first.
    pub(super) fn scan(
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
            let below = task.page.below.filter(|_| !local.has_distinct());
            self.scan_below = below.unwrap_or(u32::MAX);
        }
        let most_work = self.most_work(task);
        let is_full = reported >= task.page.items as usize || local.answer.is_full();
        let is_spent = work >= most_work
            || (work > 0 && is_full)
            || (self.behind.iter()).any(|id| self.watches[SCANNING].has(*id));
        // With COUNT(DISTINCT), each page would gather the same large groups again.
        if self.scan_below > 0 && is_spent && !local.has_distinct() {
            task.answer.rest = Some(self.scan_below);
            return Stage::NextReport;
        }
        let most = (self.rows_per_step.min(self.limits.rows_scanned)).max(1);
        let mut ids = local.ids_at(self.scan_below, most);
        match self.frozen_block(local, ids.start) {
            Some((block, false)) => {
                (ids, work) = (block.start..block.start, work + ROWS_PER_ENTRY_SEEN)
            }
            Some((block, true)) => {
                if !local.reading.is_at_hand(ids.clone()) {
                    self.read_ahead(local, block.start);
                    let can_stop = task.is_standing && !local.has_distinct();
                    if can_stop && task.page.length != PageLength::Full && self.stalls < MAX_STALLS
                    {
                        self.stalls += 1;
                        task.answer.rest = Some(self.scan_below);
                        return Stage::NextReport;
                    }
                }
                self.stalls = 0;
                work += ROWS_PER_ENTRY_SEEN + ids.len() * ROWS_PER_FROZEN_ROW;
            }
            None => {}
        }
        (self.scan_below, *rows) = (local.cursor_after(ids.start), ids.len());
        let scanning = &mut self.watches[SCANNING..=SCANNING];
        let pass = &mut Pass::new(local, scanning, &mut self.followed, &mut task.dirty);
        self.filter.observe_ids(local.reading, ids, pass);
        work += *rows + pass.seen * ROWS_PER_ENTRY_SEEN;
        work += pass.prefiltered.saturating_sub(*rows) * ROWS_PER_PROBE;
        reported += pass.reported;
        if let Some(id) = pass.unseen {
            self.scan_below = local.cursor_after(id + 1);
        }
        if self.scan_below == 0 {
            for mut watch in std::mem::take(&mut self.watches[SCANNING]).into_watches() {
                watch.note_scanning(false, &mut task.dirty);
                work += watch.most_kept(local);
                self.watches[OPEN].add(watch, &local.view.seed);
            }
        }
        Stage::Scan { work, reported }
    }

    /// The ids of the block that holds a frozen one, and whether the scan must read it.
    fn frozen_block(&mut self, local: Local<'_>, id: u32) -> Option<(Range<u32>, bool)> {
        let (ids, bounds) = local.reading.block_at(id)?;
        let mut watches = self.watches[SCANNING].watches.iter_mut().flatten();
        Some((
            ids,
            watches.any(|watch| watch.may_want_block(&local, bounds)),
        ))
    }

    /// Has the disk begin on the next blocks that the scan will want, below this frozen id.
    fn read_ahead(&mut self, local: Local<'_>, mut below: u32) {
        let next = |_| {
            let (ids, is_wanted) =
                self.frozen_block(local, local.reading.ids_below(below, 1).start)?;
            below = ids.start;
            Some(is_wanted.then_some(ids))
        };
        for ids in (0..BLOCKS_CONSIDERED)
            .map_while(next)
            .flatten()
            .take(BLOCKS_AHEAD)
        {
            local.reading.is_at_hand(ids);
        }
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
}
