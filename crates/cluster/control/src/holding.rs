//! What is kept for a view that is suspended, so that a suspension cannot lose it.
//!
//! A view needs nothing if its streams keep all their records. Any other *holds* its checkpoints, and its streams'
//! records since then, but for those that have left its range (see `pins.rs`). They stay in the log, or are archived if the log
//! is mostly other streams' (see `retention.rs`). A view that has no checkpoint yet holds all that it
//! was first built from. A running view holds in the same way while a jump of the clocks is in doubt
//! (see `rewind.rs`).
//!
//! The leader limits how much input a view may hold. Past that its streams are refused, unless it has
//! `history = 'retained'`. Such a view *lets go*: it gives up its checkpoints and its input, and `RESUME`
//! starts it afresh.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, History, Input, Stream, View};

use crate::lifecycle::Event;
use crate::pins::has_moving_pin;
use crate::retention::Needs;
use crate::{
    Checkpoint, ControlState, Cut, Deployment, Lifecycle, Retention, Subject, Version, ViewId,
};

/// Where a view was first built from.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Start {
    /// The [extent](crate::Retention::extent_for) of the last origin that offered exactly the records
    /// which the view started from.
    pub(crate) origin: u64,
    /// How many bytes its streams had logged by then.
    input_bytes: u64,
    /// Whether it did without the records that had been trimmed.
    pub(crate) skips_trimmed: bool,
    /// If it did, and there were some: it has all that were logged since this time.
    pub(crate) complete_since_micros: Option<i64>,
}

/// The ids of the streams whose records `view` can hold. No others are ever given up.
pub(crate) fn held_streams(view: &View) -> BTreeSet<u64> {
    let streams = view.logged_streams();
    let expiring = streams.filter(|it| it.retention_micros.is_some() && it.table.is_none());
    expiring.map(|stream| stream.id).collect()
}

pub(crate) fn input_bytes(view: &View, checkpoint: &Checkpoint) -> u64 {
    let streams = held_streams(view).into_iter();
    let sizes = streams.filter_map(|id| checkpoint.input_bytes.get(&id).copied());
    sizes.fold(0, u64::saturating_add)
}

impl ControlState {
    /// The names of the views whose suspension could have their streams' input refused.
    pub fn views_that_could_hold_input(&self) -> Vec<&str> {
        let views = self.catalog.views();
        let complete = views.filter(|it| self.catalog.options(it.id).history == History::Complete);
        let holding = complete.filter(|view| view.could_hold_input());
        holding.map(|view| view.name.as_str()).collect()
    }

    /// Whether `view` keeps its checkpoints and the input since, when it has no cells. Trimming, pruning
    /// and sharing all ask this.
    pub(crate) fn holds_input(&self, view: &Deployment) -> bool {
        let has_rows = !view.has_let_go && view.lifecycle.failure().is_none();
        let is_pinned = match self.rules.has_pins {
            true => has_moving_pin(&view.view),
            false => self.is_uncleared(&view.view),
        };
        self.needs_its_input(view) || (has_rows && is_pinned)
    }

    /// Whether `view` is known to be lost without those. Only then can it have input refused.
    pub(crate) fn needs_its_input(&self, view: &Deployment) -> bool {
        let newest = self.checkpoints.newest(Subject::Partitions);
        let is_outlasting = newest.is_some_and(|it| it.outlasting.contains(&view.view.id));
        // A retention that has been made longer brings nothing back, but a view may have inherited more.
        let keeps_too_little = |input: Input<'_>| {
            let kept = |since| self.time_micros().saturating_sub(since);
            (input.stream.past.kept_since_micros)
                .is_some_and(|it| view.view.outlasts(input, kept(it)))
        };
        let reaches_too_far = match self.rules.holds_in_doubt {
            true => {
                view.view.could_hold_input() || view.view.effective_inputs().any(keeps_too_little)
            }
            false => {
                !view.is_table()
                    && view
                        .view
                        .inputs()
                        .any(|it| view.view.outlasts_retention(it))
            }
        };
        (is_outlasting || reaches_too_far || self.retention.may_have_lost(&view.view))
            && !view.has_let_go
            && view.lifecycle.failure().is_none()
    }

    /// Brings [`Deployment::is_unsaved`] up to date.
    pub(crate) fn review_unsaved(&mut self) {
        let changed =
            (self.layout.named()).filter(|it| it.is_unsaved != self.may_be_lost_with_store(it));
        for id in Vec::from_iter(changed.map(|it| it.view.id)) {
            self.edit_layout()
                .views
                .edit(id, |it| it.is_unsaved ^= true);
        }
    }

    /// Nobody can tell whether a store that fails will return.
    fn may_be_lost_with_store(&self, view: &Deployment) -> bool {
        let (saved, own) = (&self.checkpoints, Subject::View(view.view.id));
        // A failure of its own last attempt does not count, since it gets no other while it lags.
        let is_in_doubt = saved.doubts.contains_key(&own);
        let may_need_archives =
            || !self.retention.archives.is_empty() && (is_in_doubt || saved.newest(own).is_some());
        self.rules.holds_in_doubt
            && (saved.may_be_gone() || is_in_doubt)
            && (self.needs_its_input(view) || may_need_archives())
            && (view.view.logged_streams()).any(|it| self.retention.has_trimmed(it.id))
            && !self.may_let_go(view.view.id)
    }

    /// The views that hold input, each with the version after which it needs every record.
    pub(crate) fn holders(&self) -> BTreeMap<ViewId, Version> {
        let holding = (self
            .layout
            .index()
            .inactive
            .iter()
            .map(|id| &self.layout.views[id]))
        .filter(|it| self.holds_input(it));
        let pin = |view: &Deployment| {
            let saved = self.checkpoints.covers([view.view.id].into_iter());
            saved.max(self.left_through(view)).unwrap_or(0)
        };
        let replaying = (self.time.gaps.keys())
            .filter(|id| self.must_replay(**id) && !crate::is_kept(**id))
            .filter_map(|id| self.layout.views.get(id))
            .filter(|it| it.lifecycle.is_active() || self.holds_input(it));
        // What is held for the clocks' sake reaches further back, so it comes last.
        (holding.map(|it| (it.view.id, pin(it))))
            .chain(self.holders_for_jumps())
            .chain(replaying.map(|it| (it.view.id, 0)))
            .collect()
    }

    /// Whether `view` could still be built from its checkpoint at `version`.
    pub(crate) fn can_use_checkpoint(&self, view: &Deployment, version: Version) -> bool {
        match view.lifecycle {
            Lifecycle::Failed(_) => false,
            _ if view.has_let_go => false,
            // The origin passes the checkpoints of a running view only while it holds the input since.
            _ if view.lifecycle.is_active() || self.is_kept_for_jumps(view) => true,
            _ => {
                Some(version) >= self.retention.origin_version()
                    || (self.holds_input(view) && self.left_through(view) <= Some(version))
                    || self.is_within_retention(&view.view, version)
            }
        }
    }

    /// The size in the log of the input that `view` cannot do without, and that is in none of its
    /// checkpoints. It is measured at each checkpoint of the cluster.
    pub fn unsaved_input_bytes(&self, view: &Deployment) -> u64 {
        let newest = self.checkpoints.newest(Subject::Partitions);
        let Some(newest) = newest.filter(|_| self.needs_its_input(view)) else {
            return 0;
        };
        let own = self.checkpoints.newest(Subject::View(view.view.id));
        let saved = own.map(|own| input_bytes(&view.view, own));
        let started = view.start.map(|start| start.input_bytes);
        let passed = (self.bytes_before_pin(view.view.id)).max(self.released_bytes(view.view.id));
        let saved = saved.or(started.max(passed));
        saved.map_or(0, |it| input_bytes(&view.view, newest).saturating_sub(it))
    }

    /// Forgets what was known about the readers of each stream that keeps less than it did `before`.
    pub(crate) fn note_shorter_retentions(&mut self, before: &Catalog) {
        let kept = |it: &Stream| it.retention_micros.unwrap_or(i64::MAX);
        let earlier = BTreeMap::from_iter(before.streams().map(|it| (it.id, kept(it))));
        let shorter = (self.catalog.streams()).filter(|it| earlier.get(&it.id) > Some(&kept(it)));
        let shorter = BTreeSet::from_iter(shorter.map(|it| it.id));
        let readers = (self.layout.named())
            .filter(|it| it.view.logged_streams().any(|it| shorter.contains(&it.id)));
        let readers = Vec::from_iter(readers.map(|it| it.view.id));
        self.reset_pins(&readers);
        for id in readers {
            self.note_overdue(id);
        }
    }

    /// Why `stream` is refused, if some view holds too much of it.
    pub(crate) fn refusal_for_holding(&self, stream: u64) -> Option<&String> {
        let holds_it = |id| {
            let view = self.layout.views.get(id);
            view.is_some_and(|it| held_streams(&it.view).contains(&stream))
        };
        let (_, why) = self.holding_too_much.iter().find(|(id, _)| holds_it(*id))?;
        Some(why)
    }

    /// The time since which `view` has every record, if it or a view that it reads lacks older ones.
    pub fn history_from_micros(&self, view: &Deployment) -> Option<i64> {
        let views = self.layout.all_sources(view).into_iter().chain([view]);
        views.filter_map(|it| it.start?.complete_since_micros).max()
    }

    /// Whether a build of `view` from the origin may do without the records that have been trimmed. Once
    /// the view has started, that is so only while it would get the same records again.
    pub fn skips_trimmed(&self, view: &Deployment) -> bool {
        let origin = self.retention.extent_for(Some(view.view.id));
        match view.start {
            Some(start) => start.skips_trimmed && start.origin == origin,
            None => {
                view.options.history == History::Retained
                    && !(self.follows_replaced_source(view) && self.layout.is_urgent(view))
            }
        }
    }

    /// Whether `view` is being built only because a view that it reads is being replaced.
    fn follows_replaced_source(&self, Deployment { view, .. }: &Deployment) -> bool {
        let replacements = self.catalog.replacements().iter();
        let mut replacements = replacements.filter_map(|it| it.views.split_first());
        replacements.any(|((_, named), others)| {
            others.iter().any(|(_, it)| it.id == view.id)
                && !named.inner_views().contains(&view.name)
        })
    }

    /// Where `view` starts, if its first build begins now.
    pub(crate) fn start_of(&self, deployment: &Deployment) -> Start {
        let (view, skips_trimmed) = (&deployment.view, self.skips_trimmed(deployment));
        let now = self.next_time_micros();
        let origin = self.retention.origin_for(Some(view.id));
        let trimmed = view.logged_streams().filter_map(|stream| {
            let (retention, point) = (stream.retention_micros?, origin?.point);
            let is_trimmed =
                point.has_records_of(stream.id) && self.age_micros(stream.id) > retention;
            let kept = is_trimmed.then(|| retention.max(point.age(self.clock_micros)));
            let since = (stream.past.kept_since_micros).filter(|_| point.has_records_of(stream.id));
            let kept_earlier = since.map(|since| now.saturating_sub(since));
            kept.into_iter().chain(kept_earlier).min()
        });
        // What a damaged archive held is gone whatever the retention, so only the log is sure to be whole.
        let damaged = origin.filter(|origin| {
            let is_lost =
                |id| id <= self.retention.damaged_through && origin.point.has_records_of(id);
            self.rules.holds_in_doubt && view.logged_streams().any(|it| is_lost(it.id))
        });
        let trimmed = trimmed.chain(damaged.map(|it| it.point.age(self.clock_micros)));
        let newest = self.checkpoints.newest(Subject::Partitions);
        Start {
            origin: self.retention.extent_for(Some(view.id)),
            input_bytes: newest.map_or(0, |newest| input_bytes(view, newest)),
            skips_trimmed,
            complete_since_micros: (trimmed.min().filter(|_| skips_trimmed))
                .map(|kept| now.saturating_sub(kept)),
        }
    }

    /// The deployments of one statement's view and its inner views. They must start from the same
    /// records, or an outer join could lack the padding for some of its rows.
    fn with_inner_views(&self, id: ViewId) -> Vec<&Deployment> {
        let related = self.catalog.family_of(id).into_iter().map(|view| view.id);
        let related = BTreeSet::from_iter(related.chain([id]));
        Vec::from_iter(related.iter().filter_map(|id| self.layout.views.get(id)))
    }

    /// Whether its user has allowed the view with this id to be given up.
    pub fn may_let_go(&self, id: ViewId) -> bool {
        let may =
            |it: &Deployment| it.options.history == History::Retained && !self.layout.is_urgent(it);
        self.layout.views.get(&id).is_some_and(may)
            && self.with_inner_views(id).into_iter().all(may)
    }

    /// Suspends a view until `RESUME`, and keeps nothing for it.
    pub(crate) fn let_go(&mut self, id: ViewId, why: &str) {
        let ids = match self.may_let_go(id) {
            true => Vec::from_iter(self.with_inner_views(id).iter().map(|it| it.view.id)),
            false => vec![id],
        };
        self.give_up(&ids, why);
    }

    /// Gives up the views that must start again with the one with this id, and returns all their ids.
    pub(crate) fn give_up_with(&mut self, id: ViewId) -> Vec<ViewId> {
        let view = self.layout.views.get(&id);
        let late = view.filter(|it| it.options.history == History::Retained);
        let tied = (late.into_iter()).flat_map(|it| self.catalog.starting_with(id, &it.view));
        let ids = Vec::from_iter(tied.map(|view| view.id).chain([id]));
        if ids.len() > 1 {
            self.give_up(&ids, "it starts again");
        }
        ids
    }

    pub(crate) fn give_up(&mut self, ids: &[ViewId], why: &str) {
        for &id in ids {
            self.drop_cells(id, why, Event::Suspend(why.into()));
            let views = &mut self.edit_layout().views;
            views.edit(id, |it| it.has_let_go = true);
        }
        self.prune_checkpoints();
    }

    /// Moves the log's origin as far as `cut`, which is the next, allows.
    pub(crate) fn advance_origin(&mut self, cut: &Cut) {
        // If the store turns out to be lost, the log is the only other copy.
        let may_be_only_copy = self.rules.holds_in_doubt && self.checkpoints.is_store_unchecked;
        let awaits_table = self.decides_as_in_27() && self.has_suspended_table();
        if may_be_only_copy || self.do_sinks_hold_input() || awaits_table {
            return;
        }
        let (before, holders) = (self.retention.clone(), self.holders());
        let needs = Needs {
            layout: &self.layout,
            checkpoints: &self.checkpoints,
            holders: &holders,
        };
        self.retention
            .advance(&self.catalog, needs, cut, self.clock_micros, &self.rules);
        // A step keeps the version, but may give up records too.
        let point = |it: &Retention| it.origin.as_ref().map(Arc::as_ptr);
        if self.retention.origin_version() != before.origin_version()
            || (self.rules.has_pins && point(&self.retention) != point(&before))
        {
            self.prune_checkpoints();
        }
        self.review_starts(&before, &holders);
    }

    /// Notes that the origin may no longer be what it was `before`. Those of `holders` that have
    /// no checkpoint are still offered the same records. If a move has been given up, a view that started
    /// from its end would now be offered more than its cells have.
    fn review_starts(&mut self, before: &Retention, holders: &BTreeMap<ViewId, Version>) {
        let layout = self.layout.clone();
        for &id in &layout.index().started_late {
            let Some(start) = layout.views[&id].start else {
                continue;
            };
            let origin = self.retention.extent_for(Some(id));
            if start.origin == origin || self.checkpoints.newest(Subject::View(id)).is_some() {
                continue;
            }
            if start.origin > origin {
                self.let_go(
                    id,
                    "the start of the log changed before it had a checkpoint",
                );
            } else if holders.contains_key(&id) && start.origin == before.extent_for(Some(id)) {
                let views = &mut self.edit_layout().views;
                views.edit(id, |it| it.start = Some(Start { origin, ..start }));
            }
        }
    }
}
