//! Chooses the next entry for a coordinator to log, from the control state and the heartbeats.
//!
//! This module does no I/O, and safety depends on nothing that it remembers. Everything that a
//! successor must know is in the log, and heartbeats supply the rest again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{
    Change, CheckpointAttempt, ControlState, Cut, Decision, Entry, Node, Position, Role, Subject,
    Takers, timing,
};
use skewproof_net::Standing;

use crate::building::controller::Stability;
use crate::building::endings;
use crate::building::views::Views;
use crate::detecting::liveness::Liveness;
use crate::nodes::routers::Routers;
use crate::nodes::{departures, histories, membership, room, witnesses};
use crate::remedies::lag::LagMonitor;
use crate::storage::checkpoints;
use crate::versions::striding::Striding;
use crate::versions::{cuts, jumps};
use crate::{Policy, overview};

pub struct Decider {
    node: Node,
    pub policy: Policy,
    pub liveness: Liveness,
    pub views: Views,
    pub state: Arc<ControlState>,
    /// For how long most clocks have been far behind the versions, if they are.
    pub clocks_behind_for: Option<Duration>,
    /// The furthest that any router has read each input partition.
    positions: Vec<Position>,
    pub schedule: checkpoints::CheckpointSchedule,
    pub striding: Striding,
    pub entered: crate::versions::entering::Entered,
    pub backlog_ends: crate::versions::backlog_ends::BacklogEnds,
    pub lag: LagMonitor,
    pub routers: Routers,
    activation: crate::nodes::activation::Activation,
    /// When the next cut was due, at the last [`Self::time_limit`].
    cut_due_at: Duration,
    last: LastEvents,
    /// The witnesses that it last said it was waiting for.
    awaited: Vec<Arc<str>>,
}

/// When each kind of event last happened, on the clock of [`Liveness`].
#[derive(Default)]
struct LastEvents {
    review: Duration,
    /// The newest full version at that time.
    reviewed: skewproof_control::Version,
    cut: Duration,
    /// The time between the last two.
    cuts_apart: Duration,
    /// Whether the last came early to complete a commit. The next then keeps its usual time.
    cut_was_early: bool,
    /// A claim or a decision took effect.
    decision: Duration,
    membership_change: Duration,
    admission: Duration,
    /// The leader was new, or the cluster had workers, or no worker was available to admit.
    had_workers: Duration,
    /// A halt ended.
    resumption: Duration,
}

impl Decider {
    pub fn new(node: Node, policy: Policy, input_partitions: u32) -> Self {
        Self {
            node,
            policy,
            liveness: Liveness::default(),
            views: Views::default(),
            state: Arc::default(),
            clocks_behind_for: None,
            positions: vec![Position::default(); input_partitions as usize],
            schedule: checkpoints::CheckpointSchedule::default(),
            striding: Striding::default(),
            entered: Default::default(),
            backlog_ends: Default::default(),
            lag: LagMonitor::default(),
            routers: Routers::default(),
            activation: Default::default(),
            cut_due_at: Duration::ZERO,
            last: LastEvents::default(),
            awaited: Vec::new(),
        }
    }

    pub fn adopt(&mut self, state: Arc<ControlState>) {
        let (old, now) = (
            std::mem::replace(&mut self.state, state.clone()),
            self.liveness.now,
        );
        if let Some(count) = state.input_partitions() {
            self.positions.resize(count as usize, Position::default());
        }
        if old.chain != state.chain {
            self.last.decision = now;
        }
        if old.halted.is_some() {
            (self.last.resumption, self.last.decision) = (now, now);
        }
        if old.leader != state.leader || old.halted.is_some() {
            self.last.had_workers = now;
        }
        let running = state
            .checkpoint_attempt
            .as_ref()
            .map(|(cut, _)| cut.version);
        let saved = state.checkpoints.newest_version(Subject::Partitions);
        self.schedule.note(running, saved, now);
        if old.layout.epoch != state.layout.epoch {
            self.views.adopt(&state.layout, &self.policy);
            let members = |state: &ControlState| -> Vec<_> {
                state
                    .layout
                    .workers
                    .iter()
                    .map(|(id, member)| (*id, member.draining))
                    .collect()
            };
            if members(&old) != members(&state) {
                self.last.membership_change = now;
            }
            if state.layout.workers.keys().next_back() > old.layout.workers.keys().next_back() {
                self.last.admission = now;
            }
        }
    }

    pub fn note_positions(&mut self, positions: &[(u32, Position)]) {
        for (partition, position) in positions {
            if let Some(known) = self.positions.get_mut(*partition as usize)
                && position.offset > known.offset
            {
                *known = *position;
            }
        }
    }

    /// Whether there is input for which no cut is due yet.
    pub fn awaits_cut(&self) -> bool {
        cuts::has_input(&self.state, &self.positions) && self.liveness.now < self.cut_due_at
    }

    /// This node's term, if it leads.
    pub fn term(&self) -> Option<u64> {
        self.state
            .leader
            .as_ref()
            .filter(|(node, _)| *node == self.node)
            .map(|(_, term)| *term)
    }

    /// The entry to append now, if any. `is_log_confirmed` says that some claim or decision has
    /// taken effect since this coordinator started, in which case the witnesses need not be
    /// consulted.
    pub fn decide(&mut self, time_micros: i64, is_log_confirmed: bool) -> Option<Entry> {
        let (now, follows) = (self.liveness.now, self.state.chain);
        if self.state.mark.offset == 0 || self.state.halted.is_some() {
            return None;
        }
        // Most views can start and end builds only before the next stride begins.
        let has_stride_ended = (self.state.cuts.back()).is_some_and(|cut| {
            cut.hold.stride.takers == Takers::OthersLate && cut.version > self.last.reviewed
        });
        let review = has_stride_ended || now >= self.last.review + timing::REVIEW_INTERVAL;
        if review {
            (self.last.review, self.last.reviewed) = (now, self.state.last_full());
            self.striding.review(&self.state, &self.liveness);
            self.liveness.review(&self.state);
            if !self.state.layout.workers.is_empty()
                || self.liveness.available(Role::Worker).next().is_none()
            {
                self.last.had_workers = now;
            }
        }
        let Some(term) = self.term() else {
            self.liveness.slow_workers = Default::default();
            // A standby may take over while a view is being built again, and cannot be measured.
            if review && self.views.drains.are_under_way(&self.state.layout) {
                self.views.drains.review(&self.state, &self.liveness);
            }
            let claims =
                review && self.should_claim() && (is_log_confirmed || self.has_heard_witnesses());
            return claims.then(|| Entry::Claim {
                node: self.node.clone(),
                follows,
            });
        };
        // The heir's claim would not count if a decision came between.
        if self.liveness.is_isolated() || self.is_handing_over(&self.node) {
            return None;
        }
        let mut changes = if review { self.review() } else { Vec::new() };
        if review && changes.is_empty() {
            changes.extend(self.activation.review(&self.state, &self.liveness));
        }
        changes.splice(..0, crate::nodes::activation::shut_out_older(&self.state));
        if self.state.rules != self.policy.rules {
            changes.insert(0, Change::Rules(self.policy.rules));
        }
        if now >= self.next_cut_at()
            && self.hears_a_router()
            && histories::are_all_ours(&self.state, &self.liveness)
            && let Some(mut cut) = cuts::next(&self.state, &self.liveness, &self.positions)
        {
            self.last.cut_was_early = self.entered.would_complete(&self.state, &self.positions)
                && now < self.last.cut + cuts::default_interval(&self.state);
            let entered = self.entered.restrain(&self.state, &mut cut);
            cut.hold.stride = Arc::new(self.striding.next(&self.state, &self.policy, now));
            if changes.is_empty() {
                changes.extend(jumps::fall(
                    &self.state,
                    time_micros,
                    self.clocks_behind_for,
                ));
            }
            if changes.is_empty() {
                cut.checkpoint_attempt = self.checkpoint_attempt(&cut);
            }
            (self.last.cut, self.last.cuts_apart) = (now, now.saturating_sub(self.last.cut));
            cut.owed_after = self.lag.lost_rows.owed_after.or(self.state.owed_after());
            cuts::add_dependents(&mut cut, &self.state, &self.liveness);
            changes.extend(self.lag.outrun_again(&self.state, &cut));
            let endings = endings::changes(&self.state, cut.version);
            let is_full = cut.hold.stride.is_full();
            changes.extend(entered);
            changes.push(Change::Cut(cut));
            changes.extend(endings.take_while(|_| is_full));
            changes.extend(self.backlog_ends.change(&self.state));
        }
        // A leader that hears no router stays quiet, so that a better connected one can take over.
        let show_life =
            now >= self.last.decision + timing::SIGN_OF_LIFE_INTERVAL && self.hears_a_router();
        let decision = (show_life || !changes.is_empty()).then_some(Decision {
            term,
            follows,
            time_micros,
            changes,
        })?;
        Some(Entry::Decision(decision))
    }

    /// The attempt to start at `cut`, if any.
    fn checkpoint_attempt(&self, cut: &Cut) -> Option<CheckpointAttempt> {
        let (now, interval) = (self.liveness.now, self.policy.checkpoint_interval);
        let is_awaited = self.views.drains.farewells.await_checkpoint();
        let spread = self.schedule.due(now, interval, is_awaited)?;
        let latecomers = &self.schedule.latecomers;
        let lags_too_much = |view| latecomers.leave_out(&self.state, &self.liveness, view);
        checkpoints::start(&self.state, cut, spread, lags_too_much)
    }

    /// How long [`Self::decide`] can wait if nothing else happens.
    pub fn time_limit(&mut self) -> Duration {
        self.cut_due_at = self.next_cut_at();
        let until_cut = self
            .cut_due_at
            .checked_sub(self.liveness.now)
            .filter(|wait| !wait.is_zero());
        until_cut
            .unwrap_or(timing::REVIEW_INTERVAL)
            .min(timing::REVIEW_INTERVAL)
    }

    fn next_cut_at(&self) -> Duration {
        let busy = self.policy.cut_interval.unwrap_or_else(|| {
            match self.last.cut_was_early
                || self.entered.would_complete(&self.state, &self.positions)
            {
                true => cuts::interval_for_commit(&self.state, self.last.cuts_apart),
                false => cuts::default_interval(&self.state),
            }
        });
        let interval = cuts::interval(&self.state, &self.liveness, &self.positions, busy);
        (self.last.cut + interval).max(self.striding.earliest_cut(&self.state, &self.policy))
    }

    fn hears_a_router(&self) -> bool {
        self.state
            .layout
            .assignment
            .iter()
            .flatten()
            .any(|router| self.liveness.is_in_touch(router) && self.liveness.is_fit(router))
    }

    /// Whether `leader` has been told to stop, and another coordinator can take its place.
    fn is_handing_over(&self, leader: &Node) -> bool {
        self.liveness.is_leaving(leader) && departures::has_heir(&self.state, &self.liveness)
    }

    /// What to tell a process that asks where it stands, if this coordinator leads.
    pub fn standing(&self, node: &Node) -> Option<Standing> {
        let (state, liveness, drains) = (&self.state, &self.liveness, &self.views.drains);
        let report = self.term().and(liveness.report(node))?;
        let is_stuck = liveness.now >= self.last.decision + timing::LEAVES_UNANSWERED_AFTER;
        let is_needed = || departures::has_work_to_hand_over(state, liveness, node);
        let must_stay = report.is_leaving
            && (drains.farewells.is_prolonged(node) || departures::may_have_only_copy(state, node));
        Some(Standing {
            state: match must_stay {
                true => Standing::ONLY_COPY.into(),
                false => overview::condition(state, liveness, drains, node, report).into(),
            },
            may_stop: report.is_leaving && (is_stuck || state.halted.is_some() || !is_needed()),
        })
    }

    fn should_claim(&self) -> bool {
        if self.liveness.is_leaving(&self.node) {
            return false;
        }
        let leader = self.state.leader.as_ref().map(|(leader, _)| leader);
        let vacant =
            leader.is_none_or(|old| old.address == self.node.address || self.is_handing_over(old));
        // A leader that is cut off from every worker evicts them all but keeps logging. So a leader
        // also counts as inactive while it has no workers and this coordinator can hear some.
        let last_active = self.last.decision.min(self.last.had_workers);
        let has_left = leader.is_some_and(|old| self.liveness.has_left(old));
        let excuse = self.liveness.excusable_delay();
        let patience = timing::with_grace(timing::TAKEOVER_AFTER_SILENCE.max(excuse));
        let is_silent =
            |old| self.liveness.heard(old).is_some() && self.liveness.silence(old) > patience;
        let time_limit = if has_left {
            timing::TAKEOVER_AFTER_HANGUP
        } else if leader.is_some_and(is_silent) {
            patience
        } else {
            // A decision needs the leader, the log and this node each to run in turn.
            timing::with_grace(timing::TAKEOVER_AFTER + excuse)
        };
        let abandoned = self.liveness.now >= last_active + time_limit
            && self.liveness.available(Role::Router).next().is_some();
        self.liveness.now >= timing::LISTEN_FIRST && (vacant || abandoned)
    }

    /// Whether every witness has confirmed the log, or the time allowed for that has passed.
    fn has_heard_witnesses(&mut self) -> bool {
        let awaited = witnesses::awaited(&self.state, &self.liveness, &self.node);
        let (names, time_limit) = (awaited.join(", "), self.policy.witness_timeout);
        let is_late = self.liveness.now >= self.last.resumption + time_limit;
        if !awaited.is_empty() && is_late {
            tracing::warn!("going on without {names}, who may have seen a longer control log");
        } else if !awaited.is_empty() && awaited != self.awaited {
            tracing::info!("waiting up to {time_limit:?} for {names} to check the control log");
        }
        self.awaited = awaited;
        self.awaited.is_empty() || is_late
    }

    /// The changes from one periodic review. All other decisions depend on the membership, so a
    /// change of membership is logged first and alone.
    fn review(&mut self) -> Vec<Change> {
        let mut slow = std::mem::take(&mut self.liveness.slow_workers);
        slow.review(&self.state, &self.liveness);
        self.liveness.slow_workers = slow;
        let (state, liveness) = (&self.state, &self.liveness);
        let evictions = histories::evictions(state, liveness);
        if !evictions.is_empty() {
            return evictions;
        }
        let needs_calm = (self.schedule).needs_calm(liveness.now, self.policy.checkpoint_interval);
        let assignment = (self.routers).review(state, liveness, self.positions.len(), needs_calm);
        let mut changes = membership::changes(&state.layout, liveness);
        if changes.is_empty() {
            changes.extend(crate::building::uncopied::change(state, liveness));
        }
        if changes.is_empty() {
            changes = self.views.drains.see_off(state, liveness);
        }
        if assignment != state.layout.assignment {
            changes.push(Change::AssignRouters(assignment));
        }
        let members = state.layout.workers.len().min(1000) as u32;
        if liveness.now < self.last.admission + timing::ADMISSION_SPACING * members {
            changes.retain(|change| !matches!(change, Change::Admit(_)));
        }
        if !changes.is_empty() {
            self.views.drains.resume(&mut changes);
            (self.views.drains.absences).note_crashes(state, liveness, &changes);
            changes.extend(room::make_for_evictions(state, liveness, &changes));
            return changes;
        }
        let reports = state
            .layout
            .workers
            .values()
            .filter_map(|member| liveness.report(&member.node));
        let backpressure =
            BTreeMap::from_iter(reports.flat_map(|report| report.backpressure.clone()));
        if backpressure != *state.backpressure {
            changes.push(Change::Backpressure(backpressure));
        }
        changes.extend(witnesses::change(state, liveness));
        changes.extend(jumps::acceptance(state, liveness, &self.policy));
        let interval = self.policy.checkpoint_interval;
        let checkpoints = self.schedule.changes(&self.state, &self.liveness, interval);
        let has_bad_news = checkpoints.iter().any(checkpoints::is_bad_news);
        changes.extend(checkpoints.into_iter().map(Change::Checkpoints));
        let stability = Stability {
            since_change: self.liveness.now - self.last.membership_change,
            since_admission: self.liveness.now - self.last.admission,
        };
        let (of_views, awaits_full) =
            self.views
                .changes(&self.state, &self.liveness, &self.policy, stability);
        changes.extend(of_views);
        self.striding.is_awaited |= awaits_full;
        let (state, liveness) = (&self.state, &self.liveness);
        let remedy = |view, full: &str| self.views.remedy(view, &state.layout, liveness, full);
        // Once that is in the state, some view may have to keep its cells.
        if !has_bad_news {
            changes.extend(self.lag.changes(state, liveness, &self.policy, remedy));
        }
        changes
    }
}

#[cfg(test)]
#[path = "decider_tests.rs"]
mod tests;
