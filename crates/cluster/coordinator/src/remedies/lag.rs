//! Decides, from the workers' heartbeats, which views are lagging, and which must be detached or
//! suspended. The `control` crate's `lag.rs` says what each of those means.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{
    Change, ControlState, Cut, Deployment, Lag, LagChange, Node, Role, Version, ViewId, ViewState,
    first_to_suspend, timing,
};
use skewproof_net::{Setback, ViewStatus};

use crate::Policy;
use crate::building::placement::CellCounts;
use crate::detecting::liveness::Liveness;
use crate::detecting::suspects::Suspects;
use crate::remedies::catching_up::{CatchingUp, Progress};
use crate::remedies::large_writes::LargeWriteGrace;
use crate::remedies::lost_rows::LostRows;
use crate::remedies::narrowing::{self, Signs};
use crate::remedies::overflows::Remedy;
use crate::remedies::retries::Retries;
use crate::remedies::slowed::Slowed;
use crate::remedies::stuck_sharing::{self, StuckSharing};
use crate::remedies::{held_input, old_versions, unsharing};

/// If views hold less than this on machines that are short of memory, something else is the cause.
const WORTH_SUSPENDING_BYTES: u64 = 256 << 20;

/// A view that has a large statement to apply is given this many times as long to catch up. All of
/// its rows are in one version, so even a quick view may take long over that.
const LARGE_STATEMENT_PATIENCE: u32 = 10;

/// A critical view that has lagged within this time is likely to be overloaded still.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(10);
/// It then lags again as soon as it has this much work waiting, and catches up while it still has
/// [`timing::CAUGHT_UP_WITHIN`] of it. Going by the wait alone would let in many times more, and then leave the
/// workers idle. See journal/overload.md.
const MOST_TIME_LEFT: Duration = Duration::from_secs(2);

/// What the nodes have reported about one view.
#[derive(Default)]
struct Reported<'a> {
    version: Option<Version>,
    /// The longest that a version has been waiting, and on which worker.
    waited: (Duration, &'a str),
    /// The longest that a worker should take over the versions that wait, and which worker.
    time_left: (Duration, &'a str),
    /// Whether some worker cannot tell that.
    has_unknown_work: bool,
    /// Whether it is a critical view of streams that has lately lagged.
    is_overloaded: bool,
    state_bytes: u64,
    /// What counts against its `memory_limit` and its owner's quota.
    limited_bytes: u64,
    /// What it holds on machines which are short of memory.
    scarce_bytes: u64,
    cpu_seconds: f64,
    rows_received: u64,
    stored_rows: u64,
    compared_rows: u64,
    has_frozen_rows: bool,
    setback: Option<(Setback, &'a str)>,
    /// The oldest version whose deferred rows a worker awaits, and the oldest that a router has.
    awaited: Option<Version>,
    deferred: Option<Version>,
    /// Whether the cause of its backlog may be a large statement, and not the view itself.
    has_large_write: bool,
    /// Whether a partition has lately changed routers, which would explain rows that are lost.
    has_new_router: bool,
    /// Whether a view that it reads has lately held it up.
    has_had_to_wait: bool,
    /// What becomes of it, if it has overfilled a worker.
    remedy: Remedy,
}

impl Reported<'_> {
    /// The work that is left on its slowest worker, if it is overloaded and all its workers can tell.
    fn work_left(&self) -> Option<(Duration, &str)> {
        (self.is_overloaded && !self.has_unknown_work).then_some(self.time_left)
    }

    fn is_behind(&self) -> bool {
        match self.work_left() {
            Some((left, _)) => {
                left > timing::with_grace(MOST_TIME_LEFT)
                    && self.waited.0 > timing::LEFT_BEHIND_AFTER
            }
            None => self.waited.0 > timing::with_grace(timing::LAGGING_AFTER),
        }
    }

    fn has_caught_up(&self) -> bool {
        let left = self.work_left().unwrap_or(self.waited).0;
        left < timing::CAUGHT_UP_WITHIN || self.waited.0 < timing::LEFT_BEHIND_AFTER
    }

    /// Adds what one node holds, of which `own_bytes` are sure not to be counted twice.
    fn add_limited(&mut self, bytes: u64, own_bytes: u64, is_scarce: bool) {
        self.limited_bytes = self.limited_bytes.saturating_add(own_bytes);
        if is_scarce {
            self.scarce_bytes = self.scarce_bytes.saturating_add(bytes);
        }
    }
}

fn gather<'a>(state: &ControlState, liveness: &'a Liveness) -> BTreeMap<ViewId, Reported<'a>> {
    let views = &state.layout.views;
    let mut all = BTreeMap::from_iter(
        views
            .iter()
            .map(|(id, it)| (*id, (it, Reported::default()))),
    );
    for (node, heard) in liveness.all().filter(|(node, _)| !liveness.is_dead(node)) {
        let (name, report) = (&*node.name, &heard.report);
        for (view, seconds) in &report.view_seconds {
            all.entry(*view)
                .and_modify(|(_, sum)| sum.cpu_seconds += seconds);
        }
        for (view, version) in &report.deferred {
            all.entry(*view)
                .and_modify(|(_, sum)| lower(&mut sum.deferred, *version));
        }
        let is_current = |view: &Deployment| report.views_epoch >= view.emptied_at;
        for (view, setback) in &report.given_up {
            if let Some((_, sum)) = all.get_mut(view).filter(|it| is_current(it.0)) {
                sum.setback = sum.setback.or(Some((*setback, name)));
            }
        }
        for (view, bytes) in &report.view_bytes {
            if let Some((_, sum)) = all.get_mut(view).filter(|it| is_current(it.0)) {
                sum.state_bytes = sum.state_bytes.saturating_add(*bytes);
                sum.add_limited(*bytes, *bytes, report.is_short_of_memory);
            }
        }
        let is_member = (report.member).is_some_and(|id| state.layout.workers.contains_key(&id));
        for work in &report.views {
            let Some((deployment, sum)) = all.get_mut(&work.view) else {
                continue;
            };
            sum.cpu_seconds += work.apply_seconds + work.build_seconds + work.read_seconds;
            sum.state_bytes = sum.state_bytes.saturating_add(work.state_bytes);
            if !is_member || !is_current(deployment) {
                continue;
            }
            sum.rows_received = sum.rows_received.saturating_add(work.records);
            sum.stored_rows = sum.stored_rows.saturating_add(work.stored_rows);
            sum.compared_rows = sum.compared_rows.saturating_add(work.compared_rows);
            sum.has_frozen_rows |= work.frozen_bytes > 0;
            if work.cells > 0 {
                lower(&mut sum.version, work.version);
            }
            if let Some(version) = work.awaited {
                lower(&mut sum.awaited, version);
            }
            sum.waited = sum.waited.max((work.waited, name));
            sum.time_left = sum
                .time_left
                .max((work.time_left.unwrap_or_default(), name));
            sum.has_unknown_work |= work.time_left.is_none();
            let own_bytes = match (deployment.serving(), deployment.lifecycle.build()) {
                // Under an earlier layout, these may be cells that have since been replaced.
                _ if report.views_epoch < state.layout.epoch => 0,
                // Each row may be in an old cell on one worker, and in a new one on another.
                (Some(_), Some(_)) => work.limited_bytes / 2,
                _ => work.limited_bytes,
            };
            sum.add_limited(work.limited_bytes, own_bytes, report.is_short_of_memory);
            sum.setback = sum.setback.or(work.setback.map(|it| (it, name)));
        }
    }
    let are_some_full = liveness
        .all()
        .any(|(_, heard)| old_versions::is_full(&heard.report));
    for (view, sum) in all.values_mut().filter(|_| are_some_full) {
        if !view.may_be_only_copy() {
            sum.setback = (sum.setback).or_else(|| old_versions::setback(state, liveness, view));
        }
    }
    (all.into_iter().map(|(id, (_, sum))| (id, sum))).collect()
}

fn lower(least: &mut Option<Version>, version: Version) {
    *least = Some(version.min(least.unwrap_or(version)));
}

/// Each view's progress and costs.
pub fn status(
    state: &ControlState,
    liveness: &Liveness,
    policy: &Policy,
) -> BTreeMap<ViewId, ViewStatus> {
    let describe = |((id, sum), deployment): ((ViewId, Reported), &Deployment)| {
        let detached_at = state.lagging.get(&id).and_then(|lag| lag.detached_at);
        let detached_for = (detached_at.filter(|_| deployment.serving().is_none()))
            .map_or(0.0, |at| state.clock_micros.saturating_sub(at) as f64 / 1e6);
        let status = ViewStatus {
            version: sum.version.filter(|_| deployment.serving().is_some()),
            lag_seconds: sum.waited.0.as_secs_f64().max(detached_for),
            state_bytes: sum.state_bytes,
            cpu_seconds: sum.cpu_seconds,
            held_input_bytes: held_input::bytes(state, deployment),
            held_input_limit_bytes: policy.hold_input_bytes,
        };
        (id, status)
    };
    let views = gather(state, liveness).into_iter();
    views
        .zip(state.layout.views.values())
        .map(describe)
        .collect()
}

/// The timing of these decisions, on the clock of [`Liveness`].
#[derive(Default)]
pub struct LagMonitor {
    next_review: Duration,
    /// The earliest time at which another view may be suspended for a machine's sake.
    next_release: Duration,
    /// Since when each of these versions of a view has awaited rows that no router has.
    unclaimed: BTreeMap<(ViewId, Version), Duration>,
    /// The routers at the last review.
    routers: Vec<Option<skewproof_control::Node>>,
    /// The versions up to this one had been delivered when a router was last replaced.
    framed_by_others: Version,
    /// The newest version at that time.
    head_at_new_router: Version,
    pub lost_rows: LostRows,
    /// Since when each of these views has been far enough behind to be suspended.
    overdue: BTreeMap<ViewId, Duration>,
    /// For how long each of these views has been behind while it had the chance to catch up. A
    /// suspension ends its subscriptions, so time that is lost to a fault does not count.
    chances: BTreeMap<ViewId, Duration>,
    delivery: Delivery,
    large_writes: LargeWriteGrace,
    /// The views that had that grace at the last review.
    in_grace: BTreeSet<ViewId>,
    stuck_sharing: StuckSharing,
    catching_up: CatchingUp,
    slowed: Slowed,
    retries: Retries,
    /// When each of these views was last slow enough to hold up its readers.
    slow_at: BTreeMap<ViewId, Duration>,
    /// When each of these critical views last lagged.
    lagged_at: BTreeMap<ViewId, Duration>,
}

/// Whether versions are reaching the workers.
#[derive(Default)]
struct Delivery {
    /// The last version that every worker has received.
    received: Version,
    /// When that last rose, or was the newest.
    flowed_at: Duration,
    reviewed_at: Duration,
    /// The router of each partition, and since when it has been so.
    assignment: (Vec<Option<Node>>, Option<Duration>),
}

impl Delivery {
    /// Whether the rows that a view lacks may have been lost with a router.
    fn has_new_router(&self, now: Duration) -> bool {
        (self.assignment.1).is_some_and(|since| now < since + timing::LOST_ROUTER_BLAMED_FOR)
    }

    /// How much of the time since the last review the workers are known to have been fed.
    fn review(&mut self, state: &ControlState, liveness: &Liveness) -> Duration {
        let now = liveness.now;
        if self.assignment.0 != state.layout.assignment {
            self.assignment = (state.layout.assignment.clone(), Some(now));
        }
        let workers = state.layout.workers.iter();
        let received = workers.map(|(id, member)| liveness.received(*id, member));
        let received = received.min().unwrap_or(0);
        if received > self.received || received >= state.head() {
            self.flowed_at = now;
        }
        self.received = received;
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        let has_router = liveness.available(Role::Router).next().is_some();
        match has_router && now <= self.flowed_at + timing::DELIVERY_STALLED_AFTER {
            true => elapsed.min(timing::DELIVERY_STALLED_AFTER),
            false => Duration::ZERO,
        }
    }
}

impl LagMonitor {
    /// What there is to log about views that cannot keep up. `remedy` is asked about each view that has
    /// overfilled a worker, and is told that worker's name.
    pub fn changes(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        policy: &Policy,
        mut remedy: impl FnMut(ViewId, &str) -> Remedy,
    ) -> Vec<Change> {
        if liveness.now < self.next_review {
            return Vec::new();
        }
        self.next_review = liveness.now
            + timing::LAG_REVIEW_INTERVAL.max(timing::pause_for_views(state.layout.views.len()));
        let workers =
            CellCounts::new(&state.layout, &Suspects::new(&state.layout, liveness)).workers();
        let retry = self.retries.next(state, workers, liveness.now);
        let (mut changes, mut scarce) = (retry, Vec::new());
        let (unclaimed, mut sizes) = (std::mem::take(&mut self.unclaimed), BTreeMap::new());
        let overdue = std::mem::take(&mut self.overdue);
        self.note_routers(state);
        let chances = std::mem::take(&mut self.chances);
        let fed = self.delivery.review(state, liveness);
        let newest = liveness.all().map(|(_, it)| it.report.large_statement);
        (self.large_writes).review(newest.max().unwrap_or(0), liveness.now);
        self.stuck_sharing.review(state, liveness);
        self.in_grace.clear();
        (self.slow_at).retain(|_, at| liveness.now < *at + timing::LAGGING_AFTER);
        self.note_overloads(state, liveness.now);
        self.catching_up.forget_dropped(&state.layout);
        self.slowed.forget_others(state);
        self.lost_rows.begin_review(state);
        let gathered = gather(state, liveness);
        let stored_rows =
            BTreeMap::from_iter(gathered.iter().map(|(id, it)| (*id, it.stored_rows)));
        let views = state.layout.views.values().zip(gathered);
        for (view, (id, mut reported)) in views.filter(|(view, _)| view.lifecycle.is_active()) {
            reported.has_large_write = self.large_writes.covers(id, reported.version, liveness.now);
            reported.has_new_router = self.delivery.has_new_router(liveness.now);
            reported.has_had_to_wait = self.has_had_to_wait(state, view, &reported, liveness.now);
            reported.is_overloaded = self.lagged_at.contains_key(&id);
            self.in_grace.extend(reported.has_large_write.then_some(id));
            if let Some(applied) = reported.version.filter(|_| view.serving().is_some()) {
                let is_deferred = reported.deferred.or(reported.awaited).is_some();
                self.lost_rows.note(state, id, applied, is_deferred);
            }
            if self.try_another_way(state, view, &reported, &stored_rows, &mut changes) {
                continue;
            }
            let (mut has_lost_rows, mut is_overdue) = (false, false);
            let chance = self.note_chance(state, view, &reported, chances.get(&id), fed);
            let patience = patience(state, policy, view, &reported) * self.retries.patience(id);
            if reported.waited.0 > patience {
                let since = *overdue.get(&id).unwrap_or(&liveness.now);
                self.overdue.insert(id, since);
                is_overdue = liveness.now > since + timing::SUSPENSION_GRACE
                    && chance + timing::CAUGHT_UP_WITHIN >= patience;
            }
            let is_unclaimed = |awaited: &Version| reported.deferred.is_none_or(|it| it > *awaited);
            if let Some(version) = reported.awaited.filter(is_unclaimed) {
                let since = *unclaimed.get(&(id, version)).unwrap_or(&liveness.now);
                self.unclaimed.insert((id, version), since);
                has_lost_rows = liveness.now > since + self.lost_after(version)
                    && !self.route_again(state, view, version, reported.has_new_router);
                // It is not slow, but waiting for rows that were lost with a router.
                is_overdue = false;
            }
            if let Some((Setback::Memory(_), worker)) = reported.setback {
                reported.remedy = remedy(id, worker);
            }
            let overdue_after = is_overdue.then_some(patience);
            let verdict = judge(state, view, &reported, has_lost_rows, overdue_after);
            let is_well = verdict.is_none() && is_up_to_date(state, view, &reported);
            let is_back = self.retries.is_back(view, is_well, liveness.now);
            let verdict = verdict.or(is_back.then_some(LagChange::Resume));
            changes.extend(verdict.map(|it| Change::Lag(id, it)));
            // A first build that starts again is not behind, and must not have its streams' input refused.
            let is_first_build = view.serving().is_none() && !state.lagging.contains_key(&id);
            if reported.remedy == Remedy::Rebuild && is_first_build {
                changes.push(Change::Lag(id, LagChange::CaughtUp));
            }
            sizes.insert(id, reported.limited_bytes);
            if reported.scarce_bytes > 0 && state.layout.may_suspend_for_machine(view) {
                scarce.push((id, reported.scarce_bytes));
            }
        }
        changes.extend(over_quota(state, &sizes));
        changes.extend(self.release(state, &scarce, liveness.now));
        changes.extend(held_input::changes(state, policy.hold_input_bytes));
        changes
    }

    /// Brings the [`chance`] that `view` had `before` up to date. That of a view which is only [slowed](Slowed) starts again.
    fn note_chance(
        &mut self,
        state: &ControlState,
        view: &Deployment,
        reported: &Reported,
        before: Option<&Duration>,
        fed: Duration,
    ) -> Duration {
        let applied = reported.version.filter(|_| reported.has_frozen_rows);
        let is_gaining = applied.is_some_and(|it| self.slowed.is_gaining(state, view, it));
        let before = before.copied().filter(|_| !is_gaining).unwrap_or_default();
        let chance = chance(state, view, reported, before, fed);
        (self.chances).extend((!chance.is_zero()).then_some((view.view.id, chance)));
        chance
    }

    /// Adds the changes that narrow `view`, give it up for its members' own cells, or resync it. Returns
    /// whether nothing else is to be decided about it.
    fn try_another_way(
        &mut self,
        state: &ControlState,
        view: &Deployment,
        reported: &Reported,
        stored_rows: &BTreeMap<ViewId, u64>,
        changes: &mut Vec<Change>,
    ) -> bool {
        let id = view.view.id;
        let is_stuck = !reported.has_large_write && self.stuck_sharing.is_stuck(id);
        let signs = Signs {
            is_in_trouble: is_stuck
                || state.backpressure.contains_key(&id)
                || (view.retried_after.is_some() && self.retries.has_failed(id)),
            bytes: reported.limited_bytes,
            rows_received: reported.rows_received,
        };
        let narrowed =
            narrowing::change(state, view, &signs).filter(|_| reported.setback.is_none());
        let may_give_up = is_stuck && narrowed.is_none() && state.layout.may_suspend(view);
        changes.extend(narrowed.map(|it| Change::Lag(id, it)));
        if may_give_up && self.stuck_sharing.should_give_up(state, view) {
            let why = "its input takes it longer than building its views by themselves would";
            let all = stuck_sharing::successors(state, id).into_iter().chain([id]);
            changes.extend(all.map(|id| Change::Lag(id, LagChange::Suspend(why.into()))));
            return true;
        }
        let progress = Progress {
            version: reported.version.unwrap_or(0),
            waited: reported.waited.0,
            compared_rows: reported.compared_rows,
        };
        let rows_of = |id| stored_rows.get(&id).copied().unwrap_or(0);
        if self.catching_up.should_resync(
            (&state.layout, view, state.head_for(id)),
            progress,
            rows_of,
        ) && state.late_source(view).is_none()
        {
            changes.push(Change::Lag(id, LagChange::Resync));
            return true;
        }
        false
    }

    fn note_overloads(&mut self, state: &ControlState, now: Duration) {
        let lagging = (state.lagging.keys()).filter_map(|id| state.layout.views.get(id));
        let critical = lagging.filter(|it| it.options.is_critical() && !it.reads_views());
        (self.lagged_at).extend(critical.map(|it| (it.view.id, now)));
        (self.lagged_at).retain(|_, at| now < *at + OVERLOAD_MEMORY);
    }

    fn note_routers(&mut self, state: &ControlState) {
        if self.routers != state.layout.assignment {
            let is_first_review = self.routers.is_empty();
            self.framed_by_others = if is_first_review { 0 } else { state.frontier() };
            self.head_at_new_router = state.head();
            self.routers.clone_from(&state.layout.assignment);
        }
    }

    /// Has the lost rows of `view` routed again from this version on, unless it is better built again. That is
    /// so if a router has dropped them for being too many, while the store works.
    fn route_again(
        &mut self,
        state: &ControlState,
        view: &Deployment,
        from: Version,
        has_new_router: bool,
    ) -> bool {
        let needs_store = !state.can_replay(&view.view) && !view.gives_way();
        let through = Some(self.head_at_new_router).filter(|it| from <= *it);
        let is_asked = (view.may_be_only_copy() || (needs_store && has_new_router))
            && (self.lost_rows).route_again(state, view, from, through.unwrap_or(state.head()));
        if is_asked {
            self.unclaimed.remove(&(view.view.id, from));
        }
        is_asked
    }

    /// For how long no router may claim to have the deferred rows of `version`.
    fn lost_after(&self, version: Version) -> Duration {
        match version <= self.framed_by_others {
            true => timing::DEFERRED_LOST_WITH_ROUTER_AFTER,
            false => timing::DEFERRED_LOST_AFTER,
        }
    }

    /// Suspends one of these views, each with what it holds on machines that are short of memory.
    fn release(
        &mut self,
        state: &ControlState,
        scarce: &[(ViewId, u64)],
        now: Duration,
    ) -> Option<Change> {
        let gives_way = |id| state.layout.views[&id].gives_way();
        let view = first_to_suspend(scarce, WORTH_SUSPENDING_BYTES, gives_way)
            .filter(|_| now >= self.next_release)?;
        self.next_release = now + timing::MEMORY_RELEASE_TIME;
        let why = "it is large, and its workers' machines have almost no memory left";
        let suspension = unsharing::suspension(state, &state.layout.views[&view], why.into());
        Some(Change::Lag(view, suspension))
    }

    /// Whether a source of `view` has lately been slow, which need not have been logged yet. A suspended
    /// one holds up nothing. It must be asked about each view after its sources.
    fn has_had_to_wait(
        &mut self,
        state: &ControlState,
        view: &Deployment,
        reported: &Reported,
        now: Duration,
    ) -> bool {
        let is_late = state.view_state(view).0 != ViewState::Live
            && state.layout.suspended_source(view).is_none();
        if is_late || reported.waited.0 > timing::CAUGHT_UP_WITHIN {
            self.slow_at.insert(view.view.id, now);
        }
        let sources = state.layout.all_sources(view).into_iter();
        let mut times = sources.filter_map(|it| self.slow_at.get(&it.view.id));
        times.any(|at| now < *at + timing::LAGGING_AFTER)
    }

    /// The suspensions of the views that `cut` leaves too far behind their sources, although they have been
    /// detached already. Otherwise a view that can never keep up would be resynced without a pause.
    pub fn outrun_again(&self, state: &ControlState, cut: &Cut) -> Vec<Change> {
        let detached = (state.lagging.iter())
            .filter(|(id, lag)| lag.detached_at.is_some() && !self.in_grace.contains(id))
            .filter_map(|(id, _)| state.layout.views.get(id));
        let outrun = detached.filter(|it| it.view.reads_views() && cut.outruns(it, &state.rules));
        outrun
            .filter(|it| state.late_source(it).is_none() && state.layout.may_suspend(it))
            .map(|it| {
                Change::Lag(
                    it.view.id,
                    unsharing::suspension(state, it, Lag::OUTRUN.into()),
                )
            })
            .collect()
    }
}

/// For how long `view` has been behind while it had the chance to catch up. That was `before` at the last
/// review, since when the workers have been `fed` for this long.
fn chance(
    state: &ControlState,
    view: &Deployment,
    reported: &Reported,
    before: Duration,
    fed: Duration,
) -> Duration {
    let more = match reported.waited.0 {
        waited if waited <= timing::CAUGHT_UP_WITHIN => return Duration::ZERO,
        _ if state.late_source(view).is_some() => Duration::ZERO,
        _ if reported.has_large_write => fed / LARGE_STATEMENT_PATIENCE,
        _ => fed,
    };
    // Time that the view has made up for must not be held against it in a later fault.
    (before + more).min(reported.waited.0)
}

/// Whether `view` has cells that answer, and no backlog.
fn is_up_to_date(state: &ControlState, view: &Deployment, reported: &Reported) -> bool {
    view.serving().is_some()
        && reported.version.is_some()
        && reported.waited.0 < timing::LAGGING_AFTER
        && !state.lagging.contains_key(&view.view.id)
}

/// Whether `view` may be suspended for its own limit, or for its owner's.
fn is_limited(state: &ControlState, view: &Deployment) -> bool {
    !view.is_never_suspended() && !state.layout.is_urgent(view) && !view.may_be_only_copy()
}

/// Suspends one view of each user whose views hold more than its quota, given the size of each
/// deployment. A shared view's size is divided among its views. If that is most of what a user holds,
/// and they are all that user's, it goes. Its views are then built apart, and charged only for the rows that they select.
fn over_quota(state: &ControlState, sizes: &BTreeMap<ViewId, u64>) -> Vec<Change> {
    if state.owners.is_empty() {
        return Vec::new();
    }
    let provider = |view| state.provider(view).map(|it| it.view.id);
    // A replacement is charged in place of the view that it replaces.
    let replacements = state.catalog.replacements().iter();
    let replaced = BTreeSet::from_iter(replacements.flat_map(|it| &it.views).map(|(old, _)| *old));
    let views = || state.defined_views();
    let mut readers = BTreeMap::<_, u64>::new();
    for view in views() {
        *readers.entry(provider(view.id)).or_default() += 1;
    }
    let mut users = BTreeMap::<_, BTreeMap<ViewId, u64>>::new();
    for view in views().filter(|it| !replaced.contains(&it.id)) {
        if let (Some(owner), Some(deployment)) = (state.owners.of(view.id), state.provider(view.id))
            && let Some(bytes) = sizes.get(&deployment.view.id)
        {
            let charges = users.entry((&owner.name, owner.max_bytes)).or_default();
            // Suspending the others could not make up for a view that must stay.
            if is_limited(state, deployment) {
                *charges.entry(deployment.view.id).or_default() +=
                    bytes / readers[&provider(view.id)];
            }
        }
    }
    let sum =
        |charges: &[(ViewId, u64)]| charges.iter().map(|it| it.1).fold(0, u64::saturating_add);
    let changes = users.into_iter().filter_map(|((user, limit), charges)| {
        let is_own = |(id, _): &(ViewId, u64)| state.layout.views[id].view.lifted.is_empty();
        let (own, shared): (Vec<_>, Vec<_>) = charges.into_iter().partition(is_own);
        let total = Some(sum(&own).saturating_add(sum(&shared))).filter(|total| *total > limit)?;
        let is_others = |view: ViewId| state.owners.of(view).is_none_or(|it| it.name != *user);
        let is_only_theirs = |shared: &ViewId| {
            !views().any(|it| is_others(it.id) && provider(it.id) == Some(*shared))
        };
        let gives_way = |id| state.layout.views[&id].gives_way();
        let view = match sum(&own) > limit.min(sum(&shared)) {
            true => first_to_suspend(&own, 1, gives_way)?,
            // Built apart, others' views might each hold as much, and cost their owners their quotas.
            false => first_to_suspend(&shared, 1, gives_way).filter(is_only_theirs)?,
        };
        let why =
            format!("the views of user \"{user}\" held {total} bytes, and its limit is {limit}");
        Some(Change::Lag(view, LagChange::Suspend(why)))
    });
    changes.collect()
}

/// How long a view's input may wait before the view is suspended.
///
/// A shared view may be slow for rows that none of its views selects, and suspending it may only have them
/// built by themselves. That happens sooner, provided that they can be built cheaply, and that it is this
/// view's own work which is slow: more builds would not help a cluster that is overloaded.
fn patience(
    state: &ControlState,
    policy: &Policy,
    view: &Deployment,
    reported: &Reported,
) -> Duration {
    let id = view.view.id;
    let is_other = |it: &Deployment| it.view.id != id && it.serving().is_some();
    let is_slow_alone = !view.view.lifted.is_empty()
        && reported.awaited.is_none()
        && state.lagging.contains_key(&id)
        // The other may be the narrow one that is to replace it, or the wide one that it is to replace.
        && state.lagging.len() <= 2
        && state.lagging.keys().all(|it| *it >= skewproof_control::SHARED_IDS)
        && state.layout.views.values().any(is_other);
    if !is_slow_alone
        || !unsharing::is_cheap(state, view)
        || state.check_rebuildable(&view.view).is_err()
    {
        return policy.suspend_after;
    }
    let readers = stuck_sharing::readers(state, id);
    let patience = (timing::SHARED_PATIENCE_A_VIEW * readers).max(timing::MIN_SHARED_PATIENCE);
    patience.min(policy.suspend_after)
}

/// The next decision about one view, if one is due. `overdue_after` is how long its input may wait, if it
/// has waited longer.
fn judge(
    state: &ControlState,
    view: &Deployment,
    reported: &Reported,
    has_lost_rows: bool,
    overdue_after: Option<Duration>,
) -> Option<LagChange> {
    let (lag, (_, worker)) = (state.lagging.get(&view.view.id), reported.waited);
    let was_detached = lag.is_some_and(|lag| lag.detached_at.is_some());
    let is_to_blame = was_detached && !reported.has_large_write && !reported.has_had_to_wait;
    let may_suspend = || state.layout.may_suspend(view);
    let memory_limit = (view.options.memory_limit).filter(|_| is_limited(state, view));
    if let Some(limit) = memory_limit.filter(|limit| reported.limited_bytes > *limit) {
        let held = reported.limited_bytes;
        return Some(LagChange::OverLimit { held, limit });
    }
    let lost = "its routers could not keep up with it, or one was lost with input for it";
    let setback = match reported.setback {
        Some((Setback::Memory(_), _)) if reported.remedy == Remedy::Wait => return None,
        Some((Setback::Memory(limit), node)) => Some((
            format!("it is large, and {node} reached its memory limit of {limit} bytes"),
            reported.remedy == Remedy::Suspend,
        )),
        Some((Setback::Backlog(bytes), node)) => Some((
            format!("it cannot keep up: {bytes} bytes of input were waiting for it on {node}"),
            is_to_blame,
        )),
        Some((Setback::Expressions, node)) => Some((
            format!("its expressions take too much memory on {node}"),
            true,
        )),
        Some((Setback::Panic, node)) => Some((
            format!("its work met an internal error on {node}, whose log has the details"),
            was_detached,
        )),
        None => has_lost_rows.then(|| (lost.into(), is_to_blame && !reported.has_new_router)),
    };
    if let Some((why, is_final)) = setback {
        return Some(match is_final && may_suspend() {
            true => unsharing::suspension(state, view, why),
            false => LagChange::Detach(why),
        });
    }
    let behind = |time: Duration| {
        if let Some(source) = state.late_source(view) {
            return format!("it has had to wait for \"{source}\", which it reads");
        }
        let seconds = time.as_secs_f64();
        let place = reported.awaited.map_or(worker, |_| "a router");
        format!("it cannot keep up: its input has waited more than {seconds} s on {place}")
    };
    if let Some(patience) = overdue_after
        && may_suspend()
        && state.late_source(view).is_none()
    {
        let why = behind(patience);
        // A source's old versions cost more the older they are, so starting from its newest may help.
        Some(match view.reads_views() && !was_detached {
            true => LagChange::Detach(why),
            false => unsharing::suspension(state, view, why),
        })
    } else if lag.is_none() {
        let why = || match reported.work_left() {
            Some((_, worker)) => {
                let seconds = MOST_TIME_LEFT.as_secs_f64();
                format!("it cannot keep up: more than {seconds} s of work is waiting on {worker}")
            }
            None => behind(timing::LAGGING_AFTER),
        };
        reported.is_behind().then(|| LagChange::Behind(why()))
    } else {
        // Below a suspended view, a grid stays interrupted however well it keeps up with the rest.
        let cannot_resync = state.layout.suspended_source(view).is_some();
        let is_rebuilt = (view.serving()).is_some_and(|it| cannot_resync || !it.is_interrupted())
            && reported.version.is_some();
        (reported.has_caught_up() && (is_rebuilt || !was_detached)).then_some(LagChange::CaughtUp)
    }
}

#[cfg(test)]
#[path = "lag_tests.rs"]
mod tests;
