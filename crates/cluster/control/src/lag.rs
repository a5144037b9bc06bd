//! What becomes of a view that cannot keep up, and whose input is refused because of it.
//!
//! A view that is far behind is *lagging*. It goes on at its own speed, from the queues in its
//! cells. If those outgrow their bound, the view is *detached*: it loses its cells, and is built
//! again from its checkpoint and the log, which are not trimmed meanwhile. If that does not help,
//! or if it takes too much memory, it is *suspended*. It then has no cells and holds nothing back,
//! until it is resumed. The exception is a view that is suspended while workers are missing. That one
//! *awaits workers*: its input is not trimmed, and it is resumed when there may be room again.
//!
//! None of this can make an answer wrong. A view with no cells answers no read, and a view gets
//! cells only from a build, which is exact whenever it starts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::lifecycle::Event;
use crate::{ControlState, Decision, Deployment, Layout, Lifecycle, STORED, ViewId, is_kept};

/// Why a view is lagging.
#[derive(Clone, Serialize, Deserialize)]
pub struct Lag {
    /// An explanation for its readers and for the operator.
    pub reason: String,
    /// When it was detached, in microseconds since the Unix epoch, if it has been since it was last
    /// up to date.
    pub detached_at: Option<i64>,
}

/// A decision about a view that cannot keep up. Most have their reason.
#[derive(Serialize, Deserialize)]
pub enum LagChange {
    /// The view is far behind.
    Behind(String),
    /// The view loses its cells, and is built again.
    Detach(String),
    /// The view loses its cells, and gets none until it is resumed.
    Suspend(String),
    /// The view is up to date again.
    CaughtUp,
    /// The view is built again, if it awaits workers.
    Resume,
    /// The views that are read from this shared view get cells of their own. It answers until they have.
    Unshare,
}

/// Precedes the limit in the reason for a suspension by `memory_limit`. The log holds such reasons,
/// and they are read back, so these words must not change.
const BEFORE_LIMIT: &str = " bytes, but its memory_limit is ";

/// Starts the reason of a view that awaits workers, and is followed by how many there were. These
/// words must not change either.
const BEFORE_WORKERS: &str = "it will be resumed once lost workers are made up for (there were ";

/// These come last in the reason of any other view that keeps its input, around a number of seconds.
const AROUND_KEPT: (&str, &str) = ("; its input is kept for ", " s");

/// The reason of a view that is too many versions behind its sources.
const OUTRUN: &str = "it cannot keep up with the changes of the views that it reads";

impl Lifecycle {
    /// For how many microseconds the view keeps the input after its last checkpoint, if it is suspended.
    pub(crate) fn keeps_input_for(&self) -> Option<i64> {
        let Self::Suspended(reason) = self else {
            return None;
        };
        let (_, seconds) = reason
            .strip_suffix(AROUND_KEPT.1)?
            .rsplit_once(AROUND_KEPT.0)?;
        seconds.parse::<i64>().ok()?.checked_mul(1_000_000)
    }

    /// How many workers there were when the view was suspended, if it awaits more.
    pub fn awaits_more_workers_than(&self) -> Option<usize> {
        let Self::Suspended(reason) = self else {
            return None;
        };
        let (workers, _) = reason.strip_prefix(BEFORE_WORKERS)?.split_once(')')?;
        workers.parse().ok()
    }
}

impl LagChange {
    /// Makes a suspension last only until there are more than this many workers. More would not help
    /// a view that has passed its own limit.
    #[must_use]
    pub fn until_more_workers_than(self, workers: usize) -> Self {
        match self {
            Self::Suspend(why) if !why.contains(BEFORE_LIMIT) => {
                Self::Suspend(format!("{BEFORE_WORKERS}{workers}): {why}"))
            }
            other => other,
        }
    }

    /// Has a view that is suspended keep its input for this long, unless it does so for longer.
    #[must_use]
    pub fn keeping_input_for(self, time: Duration) -> Self {
        let ((before, after), seconds) = (AROUND_KEPT, time.as_secs());
        match self {
            Self::Suspend(why) if !why.starts_with(BEFORE_WORKERS) => {
                Self::Suspend(format!("{why}{before}{seconds}{after}"))
            }
            other => other,
        }
    }

    /// Suspends a view that holds more than its `memory_limit`, unless that limit has been changed
    /// by the time that this is logged.
    pub fn over_limit(held: u64, limit: u64) -> Self {
        Self::Suspend(format!("it held {held}{BEFORE_LIMIT}{limit} bytes"))
    }
}

/// Whether `reason` is that a view has passed a `memory_limit` which it no longer has.
fn names_old_limit(reason: &str, view: &Deployment) -> bool {
    let current = (view.options.memory_limit).map(|limit| format!("{limit} bytes"));
    let named = reason
        .strip_prefix("it held ")
        .and_then(|rest| rest.split_once(BEFORE_LIMIT));
    named.is_some_and(|(_, limit)| limit.split(AROUND_KEPT.0).next() != current.as_deref())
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
    /// It cannot be read until it is resumed.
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
        self.options.is_critical() || self.view.table().is_some()
    }
}

impl Layout {
    /// Whether the input since `view`'s checkpoints must stay in the log.
    pub fn holds_input(&self, view: ViewId) -> bool {
        let awaits_workers = |it: &Deployment| it.lifecycle.awaits_more_workers_than().is_some();
        self.needs_checkpoints(view) || self.views.get(&view).is_some_and(awaits_workers)
    }

    /// Whether `view` may be suspended to spare the others. That is pointless if it is being read
    /// and there are no others.
    pub fn may_suspend(&self, view: &Deployment) -> bool {
        let is_other = |it: &Deployment| it.view.id != view.view.id && it.lifecycle.is_active();
        // A shared view may be slow for rows that none of its views selects.
        let is_shared = !view.view.lifted.is_empty();
        !view.is_never_suspended()
            && !self.has_critical_dependent(view.view.id)
            && (is_shared
                || is_kept(view.view.id)
                || view.serving().is_none()
                || self.named().any(is_other))
    }

    /// Whether `view` is critical, or is read by a view that is.
    pub fn is_urgent(&self, view: &Deployment) -> bool {
        view.options.is_critical() || self.has_critical_dependent(view.view.id)
    }

    /// Whether any view is critical.
    pub fn has_critical(&self) -> bool {
        self.views.values().any(|it| it.options.is_critical())
    }

    /// Whether routers do `view`'s work before that of others, or have no other view's to do.
    pub fn is_favoured(&self, view: &Deployment) -> bool {
        view.is_never_suspended() || (!is_kept(view.view.id) && self.named().count() == 1)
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
        match (&view.lifecycle, view.serving()) {
            (Lifecycle::Suspended(why) | Lifecycle::Failed(why), _) => {
                (ViewState::Suspended, Some(why))
            }
            _ if self.layout.suspended_source(view).is_some() => (
                ViewState::Lagging,
                Some("a view that it reads is suspended"),
            ),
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

    /// Why the input of `stream` must be refused for the sake of its views, if it must.
    pub fn refusal(&self, stream: u64) -> Option<String> {
        if self.lagging.is_empty() && self.backpressure.is_empty() {
            return None;
        }
        let views = self.layout.views_of(stream);
        if let Some(why) = (views.iter()).find_map(|it| self.backpressure.get(&it.view.id)) {
            return Some(why.clone());
        }
        let lag = |view: &Deployment| self.lagging.get(&view.view.id);
        let are_all_behind = views.iter().all(|view| lag(view).is_some());
        let mut deciding = (views.iter()).filter(|it| are_all_behind || it.is_never_suspended());
        deciding.find_map(|view| {
            let (name, reason) = (&view.view.name, &lag(view)?.reason);
            Some(format!("view \"{name}\" is far behind: {reason}"))
        })
    }

    /// A view may have been dropped, made critical or given another limit since the change was decided.
    pub(crate) fn change_lag(&mut self, view: ViewId, change: LagChange) {
        let deployment = self.layout.views.get(&view);
        let applies = |it: &&Deployment| match change {
            LagChange::Resume => it.lifecycle.awaits_more_workers_than().is_some(),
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
            LagChange::Suspend(_) if deployment.is_never_suspended() => return,
            LagChange::Suspend(reason) if names_old_limit(&reason, deployment) => return,
            LagChange::Suspend(reason) => {
                return self.drop_cells(view, &reason, Event::Suspend(reason.clone()));
            }
            LagChange::CaughtUp => return drop(Arc::make_mut(&mut self.lagging).remove(&view)),
            LagChange::Resume => return self.resume(view),
            LagChange::Unshare => return self.unshare(view),
        };
        let lag = Lag {
            reason,
            detached_at,
        };
        Arc::make_mut(&mut self.lagging).insert(view, lag);
    }

    /// Notes that `view` must be resynced because it is too far behind its sources. That counts as
    /// being detached, so a view that can never keep up is not resynced for ever.
    pub(crate) fn note_outrun(&mut self, view: ViewId) {
        let deployment = self.layout.views.get(&view);
        let Some(deployment) = deployment.filter(|it| self.late_source(it).is_none()) else {
            return;
        };
        let reason = OUTRUN.into();
        let was_detached = (self.lagging.get(&view)).is_some_and(|it| it.detached_at.is_some());
        if was_detached && self.layout.may_suspend(deployment) {
            return self.change_lag(view, LagChange::Suspend(reason));
        }
        let detached_at = Some(self.clock_micros);
        Arc::make_mut(&mut self.lagging).insert(
            view,
            Lag {
                reason,
                detached_at,
            },
        );
    }

    /// The suspensions of views that `decision` leaves too far behind their sources. Applying it
    /// makes those by itself, but keeps no input for them. So the leader logs them with it.
    pub fn implied_suspensions(&self, decision: &Decision) -> Vec<(ViewId, LagChange)> {
        let is_at_risk =
            |id: &ViewId| (self.lagging.get(id)).is_some_and(|lag| lag.detached_at.is_some());
        let dependents = self.layout.dependents().map(|it| it.view.id);
        let at_risk = Vec::from_iter(dependents.filter(is_at_risk));
        if at_risk.is_empty() {
            return Vec::new();
        }
        let copy = STORED.decode(&STORED.encode(decision)).ok();
        let Some(next) = copy.and_then(|decision| self.after(decision)) else {
            return Vec::new();
        };
        let is_outrun = |id: &ViewId| {
            let lifecycle = next.layout.views.get(id).map(|it| &it.lifecycle);
            matches!(lifecycle, Some(Lifecycle::Suspended(why)) if why == OUTRUN)
        };
        let outrun = at_risk.into_iter().filter(is_outrun);
        (outrun.map(|id| (id, LagChange::Suspend(OUTRUN.into())))).collect()
    }

    /// Has a view that is suspended, or that could not be built, built again.
    pub(crate) fn resume(&mut self, view: ViewId) {
        if (self.layout.views.get(&view)).is_some_and(|it| !it.lifecycle.is_active()) {
            self.drop_cells(view, "", Event::Restart);
        }
    }

    /// Takes away all the cells of `view`, which then goes through `event`.
    pub(crate) fn drop_cells(&mut self, view: ViewId, why: &str, event: Event) {
        self.abort_build(view, why);
        // Only an attempt that waits for these cells is cancelled. Otherwise views that keep failing
        // could keep every checkpoint from completing.
        self.checkpoint_attempt.take_if(|(cut, _)| {
            (cut.checkpoint_attempt.as_ref()).is_none_or(|it| it.bases.contains_key(&view))
        });
        Arc::make_mut(&mut self.lagging).remove(&view);
        let layout = self.edit_layout();
        if let Some(deployment) = layout.views.get_mut(&view) {
            deployment.grids.clear();
            deployment.emptied_at = layout.epoch;
            deployment.lifecycle.apply(event);
        }
    }
}

/// Which of these views, each with its size, to suspend in order to free memory. There is none if
/// together they hold less than `worthwhile_bytes`.
///
/// It is the newest of those that are at least a quarter as large as the largest. A view that has
/// been running for a long time is more likely to be relied on, and less likely to be the cause.
/// But kept views go before any other, whatever their size.
pub fn first_to_suspend(sizes: &[(ViewId, u64)], worthwhile_bytes: u64) -> Option<ViewId> {
    let bytes = || sizes.iter().map(|(_, bytes)| *bytes);
    let largest = bytes().max().filter(|largest| *largest > 0)?;
    let large = (sizes.iter())
        .filter(|(view, bytes)| *bytes > if is_kept(*view) { 0 } else { largest / 4 });
    let newest = large.map(|(view, _)| *view).max();
    newest.filter(|_| bytes().fold(0, u64::saturating_add) >= worthwhile_bytes)
}
