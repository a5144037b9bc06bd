//! A coordinator's mind: from the control state and what it has heard, the next entry to log.
//!
//! It does no I/O, and nothing that it remembers matters for safety: all that a successor must know
//! is in the log, and heartbeats tell it the rest again.

use std::sync::Arc;
use std::time::Duration;

use super::roster::Roster;
use super::views::{Calm, Views};
use super::{Policy, cuts, membership, rounds, witnesses};
use crate::control::{Change, ControlState, Decision, Entry, Position};
use crate::{Node, Role};

const REVIEW_INTERVAL: Duration = Duration::from_millis(25);
/// A leader with nothing to decide logs that it is alive this often.
const SIGN_OF_LIFE_INTERVAL: Duration = Duration::from_millis(400);
const TAKEOVER_AFTER: Duration = Duration::from_millis(1500);
/// If the leader has hung up. It is longer than the gap between cuts in an idle cluster.
const TAKEOVER_AFTER_HANGUP: Duration = Duration::from_millis(300);
/// A new coordinator listens this long first, so that it knows the living from the dead.
const LISTEN_FIRST: Duration = Duration::from_millis(300);
/// Every member reads each new layout, so admissions wait this long for each, up to a thousand.
const ADMISSION_SPACING: Duration = Duration::from_micros(100);

pub struct Decider {
    node: Node,
    pub policy: Policy,
    pub roster: Roster,
    pub views: Views,
    pub state: Arc<ControlState>,
    /// The furthest that any router has read each input partition.
    positions: Vec<Position>,
    checkpoint_partitions: u32,
    schedule: rounds::Schedule,
    last: Moments,
    /// The witnesses that it last said it was waiting for.
    awaited: Vec<Arc<str>>,
}

/// When things last happened, on the roster's clock.
#[derive(Default)]
struct Moments {
    review: Duration,
    cut: Duration,
    /// The log showed a claim or a decision that counted.
    decision: Duration,
    membership_change: Duration,
    admission: Duration,
    /// The leader was new, or had workers, or there were none to be had.
    staffed: Duration,
}

impl Decider {
    pub fn new(
        node: Node,
        policy: Policy,
        input_partitions: u32,
        checkpoint_partitions: u32,
    ) -> Self {
        Self {
            node,
            policy,
            roster: Roster::default(),
            views: Views::default(),
            state: Arc::default(),
            positions: vec![Position::default(); input_partitions as usize],
            checkpoint_partitions,
            schedule: rounds::Schedule::default(),
            last: Moments::default(),
            awaited: Vec::new(),
        }
    }

    pub fn adopt(&mut self, state: Arc<ControlState>) {
        let (old, now) = (
            std::mem::replace(&mut self.state, state.clone()),
            self.roster.now,
        );
        if old.chain != state.chain {
            self.last.decision = now;
        }
        if old.leader != state.leader {
            self.last.staffed = now;
        }
        let running = state.round.as_ref().map(|(cut, _)| cut.version);
        let saved = state.checkpoints.last().map(|saved| saved.version);
        self.schedule.note(running, saved, now);
        if old.layout.epoch != state.layout.epoch {
            self.views.adopt(&state.layout, &self.policy, now);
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

    /// This node's term, if it leads.
    pub fn term(&self) -> Option<u64> {
        self.state
            .leader
            .as_ref()
            .filter(|(node, _)| *node == self.node)
            .map(|(_, term)| *term)
    }

    /// The entry to append now, if any. `is_vouched_for` says that another coordinator, or this one,
    /// has acted on the log since this one started.
    pub fn decide(&mut self, time_micros: i64, is_vouched_for: bool) -> Option<Entry> {
        let (now, follows) = (self.roster.now, self.state.chain);
        if self.state.mark.offset == 0 || self.state.halted.is_some() {
            return None;
        }
        let review = now >= self.last.review + REVIEW_INTERVAL;
        if review {
            self.last.review = now;
            self.roster.review(&self.state);
            if !self.state.layout.workers.is_empty()
                || self.roster.available(Role::Worker).next().is_none()
            {
                self.last.staffed = now;
            }
        }
        let Some(term) = self.term() else {
            let claims =
                review && self.should_claim() && (is_vouched_for || self.has_heard_witnesses());
            return claims.then(|| Entry::Claim {
                node: self.node.clone(),
                follows,
            });
        };
        if self.roster.is_deaf() {
            return None;
        }
        let mut changes = if review { self.review() } else { Vec::new() };
        if now >= self.next_cut_at()
            && self.hears_a_router()
            && let Some(mut cut) = cuts::next(&self.state, &self.roster, self.cuttable())
        {
            let interval = self.policy.checkpoint_interval;
            if changes.is_empty() && self.schedule.is_due(now, interval) {
                cut.round = rounds::start(&self.state, &cut, interval, self.checkpoint_partitions);
            }
            self.last.cut = now;
            changes.push(Change::Cut(cut));
        }
        // A leader that hears no router stays quiet, so that a better connected one can take over.
        let show_life = now >= self.last.decision + SIGN_OF_LIFE_INTERVAL && self.hears_a_router();
        (show_life || !changes.is_empty()).then_some(Entry::Decision(Decision {
            term,
            follows,
            time_micros,
            changes,
        }))
    }

    /// How long [`Self::decide`] can wait if nothing else happens.
    pub fn patience(&self) -> Duration {
        let until_cut = self
            .next_cut_at()
            .checked_sub(self.roster.now)
            .filter(|wait| !wait.is_zero());
        until_cut.unwrap_or(REVIEW_INTERVAL).min(REVIEW_INTERVAL)
    }

    fn next_cut_at(&self) -> Duration {
        let busy = self
            .policy
            .cut_interval
            .unwrap_or_else(|| cuts::default_interval(&self.state.layout));
        self.last.cut + cuts::interval(&self.state, &self.roster, self.cuttable(), busy)
    }

    /// How far the next cut may reach in each input partition.
    fn cuttable(&self) -> &[Position] {
        let is_held = self.views.hold_input(&self.state.layout, self.roster.now);
        let last = self.state.cuts.back().filter(|_| is_held);
        last.map_or(&self.positions, |cut| &cut.positions)
    }

    fn hears_a_router(&self) -> bool {
        self.state
            .layout
            .lanes
            .iter()
            .flatten()
            .any(|router| self.roster.is_in_touch(router) && self.roster.is_fit(router))
    }

    fn should_claim(&self) -> bool {
        let vacant = self
            .state
            .leader
            .as_ref()
            .is_none_or(|(old, _)| old.address == self.node.address);
        // A leader that is cut off from every worker evicts them all, and goes on logging.
        let last_of_use = self.last.decision.min(self.last.staffed);
        let has_left =
            (self.state.leader.as_ref()).is_some_and(|(old, _)| self.roster.has_left(old));
        let patience = if has_left {
            TAKEOVER_AFTER_HANGUP
        } else {
            TAKEOVER_AFTER
        };
        let abandoned = self.roster.now >= last_of_use + patience
            && self.roster.available(Role::Router).next().is_some();
        self.roster.now >= LISTEN_FIRST && (vacant || abandoned)
    }

    /// Whether every node that may know of a loss has spoken, or has had its time to.
    fn has_heard_witnesses(&mut self) -> bool {
        let awaited = witnesses::awaited(&self.state, &self.roster, &self.node);
        let (names, patience) = (awaited.join(", "), self.policy.witness_patience);
        let is_late = self.roster.now >= patience;
        if !awaited.is_empty() && is_late {
            tracing::warn!("going on without {names}, who may have seen a longer control log");
        } else if !awaited.is_empty() && awaited != self.awaited {
            tracing::info!("waiting up to {patience:?} for {names} to check the control log");
        }
        self.awaited = awaited;
        self.awaited.is_empty() || is_late
    }

    /// Everything else is decided on the membership, so a change of that is logged first, alone.
    fn review(&mut self) -> Vec<Change> {
        let Self { state, roster, .. } = &*self;
        let mut changes = membership::changes(&state.layout, roster, self.positions.len());
        let members = state.layout.workers.len().min(1000) as u32;
        if roster.now < self.last.admission + ADMISSION_SPACING * members {
            changes.retain(|change| !matches!(change, Change::Admit(_)));
        }
        if !changes.is_empty() {
            return changes;
        }
        let mut reports = state
            .layout
            .workers
            .values()
            .filter_map(|member| roster.report(&member.node));
        let strain = reports.find_map(|report| report.strain.clone());
        if strain != state.strain {
            changes.push(Change::Strain(strain));
        }
        changes.extend(witnesses::change(state, roster));
        changes.extend(rounds::complete(state, roster).map(Change::Checkpointed));
        let calm = Calm {
            since_change: roster.now - self.last.membership_change,
            since_admission: roster.now - self.last.admission,
        };
        changes.extend(
            self.views
                .changes(&self.state, &self.roster, &self.policy, calm),
        );
        changes
    }
}
