//! What becomes of a view that cannot keep up, and whose input is refused because of it.
//!
//! A view that is far behind is *lagging*. It goes on at its own speed, from the queues in its
//! cells. If those outgrow their bound, the view is *detached*: it loses its cells, and is built
//! again from its checkpoint and the log, which are not trimmed meanwhile. If that does not help,
//! or if it takes too much memory, it is *suspended*. It then has no cells, but keeps what it needs
//! in order to get them back (see `holding.rs`), and the leader has it *tried again* from time to time.
//! Its readers are told that it is suspended until such an attempt has succeeded.
//!
//! None of this can make an answer wrong. A view with no cells answers no read, and a view gets
//! cells only from a build, which is exact whenever it starts.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::lifecycle::Event;
use crate::{ControlState, Deployment, Layout, Lifecycle, SHARED_IDS, ViewId, is_kept};

/// Why a view is lagging.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lag {
    /// An explanation for its readers and for the operator.
    pub reason: String,
    /// When it was detached, in microseconds since the Unix epoch, if it has been since it was last
    /// up to date.
    pub detached_at: Option<i64>,
}

impl Lag {
    /// The reason of a view that is too many versions behind its sources.
    pub const OUTRUN: &str = "it cannot keep up with the changes of the views that it reads";
    /// How the reason of a view that is suspended by [`LagChange::Unreadable`] begins.
    pub const UNREADABLE: &str = "what was saved of its trimmed input could not be read. \
        That is kept and tried again. If it is gone for good, restore a backup or drop this";
}

/// A decision about a view that cannot keep up. Most have their reason.
#[derive(Serialize, Deserialize)]
pub enum LagChange {
    /// The view is far behind.
    Behind(String),
    /// The view loses its cells, and is built again.
    Detach(String),
    /// The view loses its cells, and gets none until it is tried again.
    Suspend(String),
    /// The view skips to the newest version of the views that it reads, and keeps its cells.
    Resync,
    /// The view is up to date again.
    CaughtUp,
    /// The view has been tried again with success, so its suspension is over.
    Resume,
    /// The views that are read from this shared view get cells of their own. Only logs of 22415ca5 have it.
    Unshare,
    /// A narrow shared view is built from this wide one, which answers meanwhile.
    Narrow {
        /// Its definition, but for its id and name.
        view: Arc<skewproof_query::View>,
        /// The views whose records it keeps.
        members: Vec<ViewId>,
        /// The [`ControlState::catalog_epoch`] for which it was worked out. Under any other, nothing happens.
        catalog_epoch: u64,
    },
    /// The view is built again, if it is suspended.
    Retry,
    /// The view is suspended, unless its `memory_limit` has been changed by the time that this is logged.
    OverLimit {
        /// The bytes that it held.
        held: u64,
        /// The limit that it passed.
        limit: u64,
    },
    /// The view is suspended and nothing is kept for it, if its options still allow that.
    LetGo(String),
    /// The same for any view that has no checkpoint, and has turned out to need records that are gone.
    Unbuildable(String),
    /// Any view is suspended, because its checkpoints are its only copy and could not be read.
    Unreadable(String),
    /// Like [`Self::Suspend`], but the views that are read from this shared view wait until it is back.
    SuspendTogether(String),
}

/// A view's state, as users see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewState {
    /// It is new or has been resumed, and cannot be read yet.
    Building,
    /// It keeps up.
    Live,
    /// It is far behind, or has lost cells. It will catch up by itself if it can.
    Lagging,
    /// It cannot be read until it has been built again.
    Suspended,
}

impl ViewState {
    /// Its name in `skewproof.views`.
    pub fn name(self) -> &'static str {
        match self {
            Self::Building => "building",
            Self::Live => "live",
            Self::Lagging => "lagging",
            Self::Suspended => "suspended",
        }
    }
}

impl Deployment {
    /// Whether the view must be kept at any cost, so that input is refused instead. A table may be
    /// the only copy of its rows.
    pub fn is_never_suspended(&self) -> bool {
        self.options.is_critical() || self.is_table()
    }

    /// Whether it might be lost with its cells, so that input is refused instead.
    pub fn may_be_only_copy(&self) -> bool {
        self.is_unsaved && self.serving().is_some() && !self.gives_way()
    }

    /// Whether its input is refused while it lags.
    pub(crate) fn must_keep_up(&self) -> bool {
        self.is_never_suspended() || self.may_be_only_copy()
    }

    /// Whether it goes before any other when memory is short, because no reader depends on it.
    pub fn gives_way(&self) -> bool {
        is_kept(self.view.id) || self.retried_after.is_some()
    }
}

impl Layout {
    /// Whether `view` may be suspended to spare the others. That is pointless if it is being read
    /// and there are no others.
    pub fn may_suspend(&self, view: &Deployment) -> bool {
        !view.may_be_only_copy() && self.may_suspend_for_machine(view)
    }

    /// The same when a machine is about to run out of memory, which would lose its cells anyway.
    pub fn may_suspend_for_machine(&self, view: &Deployment) -> bool {
        let is_running = !is_kept(view.view.id) && !view.is_stopped();
        // A shared view may be slow for rows that none of its views selects.
        let is_shared = !view.view.lifted.is_empty();
        !view.is_never_suspended()
            && !self.has_critical_dependent(view.view.id)
            && (is_shared
                || view.gives_way()
                || view.serving().is_none()
                || self.index().running > usize::from(is_running))
    }

    /// Whether `view` is critical, or is read by a view that is.
    pub fn is_urgent(&self, view: &Deployment) -> bool {
        view.options.is_critical() || self.has_critical_dependent(view.view.id)
    }

    /// Whether any view is critical.
    pub fn has_critical(&self) -> bool {
        self.index().has_critical
    }

    /// Whether routers do `view`'s work before that of others, or have no other view's to do.
    pub fn is_favoured(&self, view: &Deployment) -> bool {
        view.is_never_suspended() || (!is_kept(view.view.id) && self.index().named == 1)
    }

    /// The views that are not suspended and that depend on `stream`, even through other views.
    fn views_of(&self, stream: u64) -> Vec<&Deployment> {
        let (mut reached, mut views) = (BTreeSet::from([stream]), Vec::new());
        for deployment in self.named() {
            let mut streams = deployment.view.streams();
            if deployment.lifecycle.is_active() && streams.any(|it| reached.contains(&it.id)) {
                reached.insert(deployment.view.id);
                views.push(deployment);
            }
        }
        views
    }
}

impl ControlState {
    /// The state of `view`, and the reason for it if something is wrong.
    pub fn view_state<'a>(&'a self, view: &'a Deployment) -> (ViewState, Option<&'a str>) {
        let lag = self.lagging.get(&view.view.id);
        let reason = lag.map(|lag| lag.reason.as_str());
        match (
            view.suspension().or(view.lifecycle.failure()),
            view.serving(),
        ) {
            (Some(why), _) => (ViewState::Suspended, Some(why)),
            _ if self.layout.suspended_source(view).is_some() => (
                ViewState::Lagging,
                Some("a view that it reads is suspended"),
            ),
            _ if self.gap_end_micros(view.view.id).is_some() => {
                (ViewState::Building, Some(crate::GAP_REASON))
            }
            (_, None) if lag.is_none_or(|lag| lag.detached_at.is_none()) => {
                (ViewState::Building, reason)
            }
            _ if lag.is_some() => (ViewState::Lagging, reason),
            (_, Some(grid)) if !self.layout.is_whole(grid) => {
                (ViewState::Lagging, Some("it is recovering lost cells"))
            }
            (_, Some(grid)) if grid.is_interrupted() => (
                ViewState::Lagging,
                Some("it is resyncing with the views that it reads"),
            ),
            _ => (ViewState::Live, None),
        }
    }

    /// The name of a view that `dependent` reads, and that is behind or has lost cells. The dependent
    /// is then late through no fault of its own.
    pub fn late_source(&self, dependent: &Deployment) -> Option<&str> {
        let mut oldest_first = self.layout.all_sources(dependent).into_iter().rev();
        let late = oldest_first.find(|it| self.view_state(it).0 != ViewState::Live)?;
        Some(&late.view.name)
    }

    /// Whether some view keeps up with `stream`, and every view that lags may be left behind. Each
    /// request asks for a refusal, and this settles most without a walk over all views.
    fn is_well_read(&self, stream: u64) -> bool {
        let keeps_up = |it: &Deployment| {
            it.logged_streams().contains(&stream)
                && !it.is_stopped()
                && !self.lagging.contains_key(&it.view.id)
        };
        let mut needed = self.layout.index().must_keep_up.iter();
        !needed.any(|id| self.lagging.contains_key(id)) && self.layout.named().any(keeps_up)
    }

    /// Why the input of `stream` must be refused for the sake of its views, if it must.
    pub fn refusal(&self, stream: u64) -> Option<String> {
        if let Some(why) = self.refusal_for_holding(stream) {
            return Some(why.clone());
        }
        if self.backpressure.is_empty() && (self.lagging.is_empty() || self.is_well_read(stream)) {
            return None;
        }
        let mut views = self.layout.views_of(stream);
        if let Some(why) = (views.iter()).find_map(|it| self.backpressure.get(&it.view.id)) {
            return Some(why.clone());
        }
        views.retain(|view| !view.is_stopped() || view.is_never_suspended());
        let lag = |view: &Deployment| self.lagging.get(&view.view.id);
        let are_all_behind = views.iter().all(|view| lag(view).is_some());
        let mut deciding = (views.iter()).filter(|it| are_all_behind || it.must_keep_up());
        deciding.find_map(|view| {
            let (name, reason) = (&view.view.name, &lag(view)?.reason);
            Some(format!("view \"{name}\" is far behind: {reason}"))
        })
    }

    /// A view may have been dropped, made critical or given another limit since the change was decided.
    pub(crate) fn change_lag(&mut self, view: ViewId, change: LagChange) {
        let deployment = self.layout.views.get(&view);
        let applies = |it: &&Deployment| match change {
            LagChange::Retry => matches!(it.lifecycle, Lifecycle::Suspended(_)) && !it.has_let_go,
            _ => it.lifecycle.is_active(),
        };
        let Some(deployment) = deployment.filter(applies) else {
            return;
        };
        let (reason, detached_at) = match change {
            LagChange::Behind(reason) => (reason, None),
            LagChange::Detach(reason) => {
                self.drop_cells(view, &reason, Event::Restart);
                (reason, Some(self.clock_micros))
            }
            LagChange::Suspend(_) | LagChange::SuspendTogether(_)
                if deployment.is_never_suspended() =>
            {
                return;
            }
            LagChange::SuspendTogether(reason) => {
                self.drop_cells(view, &reason, Event::Suspend(reason.clone()));
                return (self.edit_layout().views).edit(view, |it| it.keeps_members = true);
            }
            LagChange::Suspend(reason) => {
                return self.drop_cells(view, &reason, Event::Suspend(reason.clone()));
            }
            LagChange::CaughtUp => return drop(Arc::make_mut(&mut self.lagging).remove(&view)),
            LagChange::Resync if deployment.reads_views() => return self.interrupt(view),
            LagChange::Resume => return self.resume(view),
            LagChange::Retry => return self.retry(view),
            LagChange::OverLimit { held, limit }
                if deployment.options.memory_limit == Some(limit) =>
            {
                let why = format!("it held {held} bytes, but its memory_limit is {limit} bytes");
                return self.change_lag(view, LagChange::Suspend(why));
            }
            LagChange::LetGo(why) if self.may_let_go(view) => return self.let_go(view, &why),
            LagChange::OverLimit { .. } | LagChange::LetGo(_) | LagChange::Resync => return,
            LagChange::Unbuildable(why) => return self.let_go(view, &why),
            LagChange::Unreadable(why) => return self.await_readable(view, why),
            LagChange::Unshare => return self.unshare(view),
            LagChange::Narrow { catalog_epoch, .. } if catalog_epoch != self.catalog_epoch => {
                return;
            }
            LagChange::Narrow {
                view: narrow,
                members,
                ..
            } => return self.narrow(view, &narrow, members),
        };
        let lag = Lag {
            reason,
            detached_at,
        };
        Arc::make_mut(&mut self.lagging).insert(view, lag);
    }

    /// Notes that `view` must be resynced because it is too far behind its sources. That counts as
    /// being detached, unless they were late themselves.
    pub(crate) fn note_outrun(&mut self, view: ViewId) {
        if (self.layout.views.get(&view)).is_some_and(|it| self.late_source(it).is_none()) {
            let lag = Lag {
                reason: Lag::OUTRUN.into(),
                detached_at: Some(self.clock_micros),
            };
            Arc::make_mut(&mut self.lagging).insert(view, lag);
        }
    }

    fn retry(&mut self, view: ViewId) {
        if let Some(deployment) = self.edit_layout().views.get_mut(&view) {
            deployment.retried_after = deployment.suspension().map(String::from);
            deployment.lifecycle.apply(Event::Restart);
        }
    }

    /// Has the readers of a view that is suspended, or that could not be built, wait for it again. It is
    /// built unless that has begun. One for which nothing has been kept starts afresh. So does one whose
    /// checkpoints could not be read, if its user has allowed that.
    pub(crate) fn resume(&mut self, view: ViewId) {
        let why = self.layout.views.get(&view).and_then(|it| it.suspension());
        if why.is_some_and(|it| it.starts_with(Lag::UNREADABLE)) && self.may_let_go(view) {
            self.give_up(&[view], "it starts again");
        }
        let Some(old) = self.layout.views.get(&view).filter(|it| it.is_stopped()) else {
            return;
        };
        let (start, views) = match old.has_let_go || old.lifecycle.failure().is_some() {
            true => (None, self.give_up_with(view)),
            false => (old.start, vec![view]),
        };
        for view in views {
            if (self.layout.views.get(&view)).is_some_and(|it| !it.lifecycle.is_active()) {
                self.drop_cells(view, "", Event::Restart);
            }
            if let Some(it) = self.edit_layout().views.get_mut(&view) {
                (it.retried_after, it.has_let_go, it.start) = (None, false, start);
            }
        }
    }

    /// Takes away all the cells of `view`, which then goes through `event`.
    pub(crate) fn drop_cells(&mut self, view: ViewId, why: &str, event: Event) {
        self.abort_build(view, why);
        // Only an attempt that waits for these cells is cancelled. Otherwise views that keep failing
        // could keep every checkpoint from completing.
        self.checkpoint_attempt.take_if(|(cut, _)| {
            (cut.checkpoint_attempt.as_ref()).is_none_or(|it| it.bases.of(view).is_some())
        });
        Arc::make_mut(&mut self.lagging).remove(&view);
        let layout = self.edit_layout();
        if let Some(deployment) = layout.views.get_mut(&view) {
            deployment.grids.clear();
            deployment.keeps_members = false;
            deployment.emptied_at = layout.epoch;
            deployment.lifecycle.apply(event);
            (deployment.retried_after).take_if(|_| !deployment.lifecycle.is_active());
        }
    }
}

/// Rises with the time at which a view was made. A shared view is as old as the view that called for it.
fn newness(view: ViewId) -> ViewId {
    if is_kept(view) {
        view
    } else {
        view % SHARED_IDS
    }
}

/// Which of these views, each with its size, to suspend in order to free memory. There is none if
/// together they hold less than `worthwhile_bytes`.
///
/// It is the newest of those that are at least a quarter as large as the largest. A view that has
/// been running for a long time is more likely to be relied on, and less likely to be the cause.
/// But views that [give way](Deployment::gives_way) go before any other, whatever their size.
pub fn first_to_suspend(
    sizes: &[(ViewId, u64)],
    worthwhile_bytes: u64,
    gives_way: impl Fn(ViewId) -> bool,
) -> Option<ViewId> {
    let bytes = || sizes.iter().map(|(_, bytes)| *bytes);
    let largest = bytes().max().filter(|largest| *largest > 0)?;
    let large = (sizes.iter())
        .filter(|(view, bytes)| *bytes > if gives_way(*view) { 0 } else { largest / 4 });
    let first = large
        .map(|(view, _)| *view)
        .max_by_key(|view| (gives_way(*view), newness(*view)));
    first.filter(|_| bytes().fold(0, u64::saturating_add) >= worthwhile_bytes)
}
