//! The failure detector, which judges from heartbeats which nodes are alive. A wrong judgement
//! costs time, but never makes an answer wrong.
//!
//! Times here are on a clock that advances only while the coordinator runs. A coordinator that was
//! paused therefore does not conclude that every node has been silent.
//!
//! # The judgements
//!
//! As a node's silence grows, it passes through these states:
//!
//! - *On time*: it has been heard as recently as a healthy node is.
//! - *Overdue*: it is nearly suspect. This matters only if another worker has already failed.
//! - *Suspect*: a worker's cells are rebuilt elsewhere, but it is still a member (`suspects.rs`).
//! - *Dead*: a worker is evicted, and a router loses its partitions (`membership.rs`, `routers.rs`).
//!
//! A node that sends heartbeats may still be cut off from its peers. It then falls behind them or,
//! if it is a router, reports that no worker answers it. Such a node is *quarantined* for a while.
//! So is one end of a broken link, until the link works again (`links.rs`). A router is quarantined
//! only for the sake of a better one, and a worker that misses a router waits for that link's judgement.
//!
//! The workers of one process share their heartbeats, so they pass through these states together.
//!
//! A node is *fit* to keep its duties if it is neither dead nor quarantined. It is *available* for
//! new ones if it has also been heard very recently. *In touch* serves a different purpose: a
//! coordinator that is in touch with no router and no worker takes itself to be the one cut off.

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{ControlState, Member, Node, Role, Version, ViewId, WorkerId, timing};
use skewproof_net::{Heartbeat, NodeReport, Usage};

use crate::detecting::gone::Roll;
use crate::detecting::jitter::Jitter;
use crate::detecting::links::Links;
use crate::detecting::node_map::NodeMap;
use crate::detecting::slow_workers::SlowWorkers;
use crate::detecting::starvation::Starvation;
use crate::detecting::store_access::StoreAccess;

/// A healthy router may have read this many versions fewer than the leader when the log fails.
const LEVEL_WITHIN: Version = 4;
/// While hosts are short of CPU time, a worker is not taken to be cut off until its thread has come round to
/// its messages this often in vain, or has had this long to. See journal/bug-needless-evictions.md.
const TICKS_TO_CUT_OFF: u64 = 16;
const STARVED_CUT_OFF_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Liveness {
    pub roll: Roll,
    pub now: Duration,
    pub links: Links,
    pub store_access: StoreAccess,
    pub slow_workers: SlowWorkers,
    heard: NodeMap<Heard>,
    most_are_silent: bool,
    /// A long silence from which a worker recently came back, plus a margin, and the time until
    /// which it raises the threshold for suspicion.
    tolerated: Option<(Duration, Duration)>,
    starvation: Starvation,
    jitter: Jitter,
    /// Until when unanswered probes are blamed on the workers, most of whose threads were held up.
    probes_excused_until: Duration,
    /// The newest version, and when it was first seen.
    head: (Version, Duration),
}

#[derive(Default)]
pub struct Heard {
    pub report: NodeReport,
    pub usage: Usage,
    /// When it last had the newest layout or was sent it.
    pub layout_sent_at: Duration,
    beat: u64,
    at: Duration,
    /// Whether it has closed its connection since.
    hung_up: bool,
    /// When it last made progress, was busy, or was level with its peers.
    kept_up_at: Duration,
    /// A worker's ticks at that time.
    kept_up_ticks: u64,
    /// When a worker's thread was last seen to have come round to its messages.
    ticked_at: Duration,
    quarantined_until: Duration,
    last_quarantine: Duration,
}

impl Heard {
    /// Whether a worker that is behind has had too few turns to tell why.
    fn may_lack_turns(&self) -> bool {
        self.report.ticks < self.kept_up_ticks.saturating_add(TICKS_TO_CUT_OFF)
            && self.at < self.kept_up_at + STARVED_CUT_OFF_AFTER
    }
}

impl Liveness {
    /// Records a heartbeat and returns the sender's record. Returns `None` if a newer heartbeat has
    /// already arrived.
    pub fn hear(&mut self, mut heartbeat: Heartbeat) -> Option<&mut Heard> {
        heartbeat.report.sources.sort_by_key(|it| it.grid);
        let (
            now,
            Heartbeat {
                node,
                beat,
                usage,
                report,
            },
        ) = (self.now, heartbeat);
        if node.thread() == 0 && self.heard.contains_key(&node) {
            let silence = self.silence(&node);
            self.jitter.hear(now, node.incarnation, silence);
            if node.role == Role::Worker {
                self.note_survived_silence(silence);
                self.starvation.hear(now, node.incarnation, silence);
            }
        }
        if (self.report(&node)).is_some_and(|old| report.failed_reads > old.failed_reads) {
            (self.store_access).note_failure(&node, &report.read_error, report.lacks_marker, now);
        }
        if (self.report(&node)).is_some_and(|old| report.marker_reads > old.marker_reads) {
            self.store_access.note_marker_read(now);
        }
        let is_router = node.role == Role::Router;
        let heard = self.heard.get_or_insert_with(node, || Heard {
            kept_up_at: now,
            ..Heard::default()
        });
        if beat < heard.beat {
            return None;
        }
        // A router is quarantined when it stops following the control log. A newer version shows
        // that it has recovered, so the quarantine ends early.
        if is_router && !report.isolated && report.version > heard.report.version {
            heard.quarantined_until = now;
        }
        if report.busy || report.version > heard.report.version {
            (heard.kept_up_at, heard.kept_up_ticks) = (now, report.ticks);
        }
        if report.ticks != heard.report.ticks {
            heard.ticked_at = now;
        }
        (heard.beat, heard.at, heard.usage, heard.report) = (beat, now, usage, report);
        heard.hung_up = false;
        Some(heard)
    }

    fn note_survived_silence(&mut self, silence: Duration) {
        let tolerated = silence + silence / 4;
        if silence < timing::DEAD_AFTER && tolerated >= self.tolerated_silence() {
            self.tolerated = Some((tolerated, self.now + timing::SLOW_HEARTBEAT_MEMORY));
        }
    }

    fn suspect_after(&self) -> Duration {
        // Cells that are rebuilt on suspicion get their worker evicted, so this must stretch as well.
        timing::with_grace(self.tolerated_silence().max(self.starved_silence()))
    }

    /// How long a healthy worker may be kept from running, if hosts are short of CPU time.
    pub fn starved_silence(&self) -> Duration {
        self.starvation.dead_after().unwrap_or_default() * 2 / 3
    }

    /// How long a healthy node of any role may be held up, as things are on most hosts.
    pub fn excusable_delay(&self) -> Duration {
        self.starved_silence().max(self.jitter.excuse())
    }

    fn dead_after(&self) -> Duration {
        timing::with_grace(match self.most_are_silent {
            true => timing::ALL_DEAD_AFTER,
            false => timing::DEAD_AFTER.max(self.starvation.dead_after().unwrap_or_default()),
        })
    }

    fn tolerated_silence(&self) -> Duration {
        let tolerated = self.tolerated.filter(|(_, until)| self.now < *until);
        tolerated.map_or(timing::SUSPECT_AFTER, |(silence, _)| silence)
    }

    /// Notes that the process at `address` has closed its connection. A living one soon opens another.
    pub fn note_hangup(&mut self, address: &str) {
        for (node, heard) in self.heard.iter_mut() {
            heard.hung_up |= node.process().0 == address;
        }
    }

    /// Whether `node` has closed its connection and not come back. This detects a dead process
    /// sooner than silence does.
    pub fn has_left(&self, node: &Node) -> bool {
        self.heard.get(node).is_some_and(|heard| heard.hung_up)
            && self.silence(node) > timing::REPLACED_AFTER
    }

    /// Forgets nodes that have long been silent, and quarantines nodes that are alive but cut off
    /// from their peers.
    pub fn review(&mut self, state: &ControlState) {
        let now = self.now;
        self.heard
            .retain(|heard| now < heard.at + timing::FORGOTTEN_AFTER);
        (self.store_access).retain(|node| self.heard.contains_key(node));
        let members = &state.layout.workers;
        let silent = members
            .values()
            .filter(|m| self.silence(&m.node) > timing::REPLACED_AFTER)
            .count();
        self.most_are_silent = silent > 1 && silent * 2 > members.len();
        self.starvation.review(now);
        self.jitter.review(now);
        self.excuse_outage(state.head());
        let mut roll = std::mem::take(&mut self.roll);
        roll.call(state, self);
        self.roll = roll;
        let is_held_up = |member: &&Member| {
            let heard = self.heard.get(&member.node);
            heard.is_some_and(|heard| heard.at > heard.ticked_at + timing::SUSPECT_AFTER)
        };
        if members.values().filter(is_held_up).count() * 2 > members.len() {
            self.probes_excused_until = now + timing::PROBES_EXCUSED_FOR;
        }
        self.quarantine_those_behind(state);
        let mut links = std::mem::take(&mut self.links);
        links.review(state, self);
        self.links = links;
    }

    fn quarantine_those_behind(&mut self, state: &ControlState) {
        let (now, members) = (self.now, &state.layout.workers);
        let are_starved = self.excusable_delay() > timing::SUSPECT_AFTER;
        let mut received = Vec::from_iter(members.iter().map(|(id, m)| self.received(*id, m)));
        received.sort_unstable();
        let usual = received
            .get(received.len() / 2)
            .copied()
            .unwrap_or_default();
        let admitted = BTreeSet::from_iter(members.values().map(|it| it.node.incarnation));
        let hears = |router| self.report(router).is_some_and(|report| !report.isolated);
        let some_router_hears = self.available(Role::Router).any(hears);
        let keeps_up = |(node, heard): (&Node, &Heard)| {
            let is_recent = now < heard.at.min(heard.kept_up_at) + timing::IN_TOUCH_WITHIN;
            node.role == Role::Router && is_recent
        };
        let some_router_keeps_up = self.heard.iter().any(keeps_up);
        for (node, heard) in self.heard.iter_mut() {
            // An isolated router may still be able to send frames, so it is quarantined only if a
            // better one exists.
            if heard.report.isolated && some_router_hears && now >= self.probes_excused_until {
                heard.quarantined_until = heard.quarantined_until.max(now + timing::REPLACED_AFTER);
            }
            let expected = match node.role {
                Role::Worker => admitted.contains(&node.incarnation).then_some(usual),
                Role::Router => Some(state.head()),
                Role::Coordinator | Role::Gateway => None,
            };
            if expected.is_none_or(|version| heard.report.version >= version) {
                (heard.kept_up_at, heard.kept_up_ticks) = (now, heard.report.ticks);
            } else if heard.at > heard.kept_up_at + timing::with_grace(timing::CUT_OFF_AFTER)
                && now >= heard.quarantined_until
                && match node.role {
                    Role::Router => some_router_keeps_up,
                    _ => !(are_starved && heard.may_lack_turns()),
                }
                && (heard.at > heard.kept_up_at + timing::CUT_OFF_BESIDE_BAD_LINK_AFTER
                    || !self.links.may_blame_a_router_for(node))
            {
                heard.last_quarantine = (heard.last_quarantine * 2)
                    .clamp(timing::FIRST_QUARANTINE, timing::MAX_QUARANTINE);
                heard.quarantined_until = now + heard.last_quarantine;
            }
        }
    }

    /// When versions resume after a pause, the routers that were level before it get their full time
    /// again. Each finds a new broker at its own moment, and the last must not pass for stuck.
    fn excuse_outage(&mut self, head: Version) {
        if head == self.head.0 {
            return;
        }
        let (before, seen_at) = std::mem::replace(&mut self.head, (head, self.now));
        if self.now > seen_at + timing::IN_TOUCH_WITHIN {
            for (node, heard) in self.heard.iter_mut() {
                if node.role == Role::Router
                    && heard.report.version.saturating_add(LEVEL_WITHIN) >= before
                {
                    heard.kept_up_at = self.now;
                }
            }
        }
    }

    /// How long `node` has been silent. One that was never heard has been silent since this
    /// coordinator started.
    pub fn silence(&self, node: &Node) -> Duration {
        self.now
            - self
                .heard
                .get(node)
                .map_or(Duration::ZERO, |heard| heard.at)
    }

    /// Whether `node` has been heard lately.
    pub fn is_in_touch(&self, node: &Node) -> bool {
        self.heard.contains_key(node) && self.silence(node) < timing::IN_TOUCH_WITHIN
    }

    /// Whether this coordinator hears no router and no worker, and so can judge none of them.
    pub fn is_isolated(&self) -> bool {
        let judged = |node: &&Node| matches!(node.role, Role::Router | Role::Worker);
        !(self.heard.keys().filter(judged)).any(|node| self.is_in_touch(node))
    }

    pub fn is_quarantined(&self, node: &Node) -> bool {
        self.has_fallen_behind(node) || self.links.leave_out(node)
    }

    /// Whether `node` is quarantined for its lack of progress, whatever is known of its links.
    pub fn has_fallen_behind(&self, node: &Node) -> bool {
        self.heard
            .get(node)
            .is_some_and(|heard| self.now < heard.quarantined_until)
    }

    /// Whether `node` has missed several heartbeats that its peers have not.
    pub fn is_suspect(&self, node: &Node) -> bool {
        !self.most_are_silent && self.silence(node) > self.suspect_after()
    }

    /// Whether `node` has been heard as recently as a healthy one is.
    pub fn is_on_time(&self, node: &Node) -> bool {
        self.silence(node) + timing::FAILED_TOGETHER_WITHIN <= timing::SUSPECT_AFTER
    }

    /// Whether `node` has hung up or is nearly suspect. It may have failed together with a node
    /// that is already suspect or dead.
    pub fn is_overdue(&self, node: &Node) -> bool {
        let hung_up = self.heard.get(node).is_some_and(|heard| heard.hung_up);
        let is_late = self.silence(node) + timing::FAILED_TOGETHER_WITHIN > self.suspect_after();
        !self.most_are_silent && (hung_up || is_late)
    }

    pub fn is_dead(&self, node: &Node) -> bool {
        self.silence(node) > self.dead_after() || self.has_ended(node)
    }

    /// Whether the process of `node` is gone from a machine that is still there.
    pub fn has_ended(&self, node: &Node) -> bool {
        let silence = self.silence(node);
        let replaced = || {
            let address = node.process().0;
            let mut others = self.heard.keys().filter(|it| *it.address == *address);
            others.any(|other| self.silence(other) < silence)
        };
        silence > timing::REPLACED_AFTER && (self.has_left(node) || replaced())
    }

    /// Whether `node` can keep its duties.
    pub fn is_fit(&self, node: &Node) -> bool {
        !self.is_dead(node) && !self.is_quarantined(node)
    }

    /// Whether `node` has lately been unable to read a checkpoint store that was sound.
    pub fn lacks_store(&self, node: &Node) -> bool {
        self.store_access.is_shut_out(node, self.now)
    }

    /// Whether `node` holds cells that lack some of their frozen rows.
    pub fn has_lost_segments(&self, node: &Node) -> bool {
        self.report(node).is_some_and(|it| it.lost_segments > 0)
    }

    /// Why `node` was found unfit, for the operator.
    pub fn eviction_reason(&self, node: &Node) -> String {
        let report = self.report(node);
        if self.is_leaving(node) {
            "it was told to stop".into()
        } else if self.has_left(node) {
            "it closed its connection, and opened no other".into()
        } else if self.has_lost_segments(node) {
            "its disk lost rows that had been frozen".into()
        } else if self.lacks_store(node) && self.is_fit(node) && self.is_on_time(node) {
            "it alone cannot read the store, which has some of its frozen rows".into()
        } else if self.slow_workers.is_sick(node) && self.is_on_time(node) {
            "it was far slower than the other workers".into()
        } else if self.is_dead(node) || !self.is_quarantined(node) {
            format!("no heartbeat for {} ms", self.silence(node).as_millis())
        } else if self.links.leave_out(node) {
            let peers = self.links.lost_peers(node).join(", ");
            format!("its links to these nodes are broken: {peers}")
        } else if report.is_some_and(|report| report.isolated) {
            "it reaches no worker".into()
        } else {
            let version = report.map_or(0, |report| report.version);
            format!("it is alive, but stuck at version {version} while others move on")
        }
    }

    /// The nodes of a role that can be given new duties.
    pub fn available(&self, role: Role) -> impl Iterator<Item = &Node> {
        let is_available = move |(node, heard): &(&Node, &Heard)| {
            node.role == role
                && self.now <= heard.at + timing::REPLACED_AFTER
                && self.now >= heard.quarantined_until
                && !self.links.leave_out(node)
        };
        self.heard.iter().filter(is_available).map(|(node, _)| node)
    }

    /// Those of them that have not been told to stop.
    pub fn staying(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.available(role).filter(|node| !self.is_leaving(node))
    }

    /// Whether `node` has been told to stop, and waits for its work to be taken over.
    pub fn is_leaving(&self, node: &Node) -> bool {
        self.report(node).is_some_and(|it| it.is_leaving)
    }

    pub fn all(&self) -> impl Iterator<Item = (&Node, &Heard)> {
        self.heard.iter()
    }

    pub fn heard(&self, node: &Node) -> Option<&Heard> {
        self.heard.get(node)
    }

    pub fn report(&self, node: &Node) -> Option<&NodeReport> {
        self.heard.get(node).map(|heard| &heard.report)
    }

    /// What `node` has reported of its sources in the build of `grid`.
    pub fn sources_of(&self, node: &Node, grid: u64) -> &[skewproof_net::SourceReport] {
        let all = self.report(node).map_or(&[][..], |it| &it.sources);
        &all[all.partition_point(|it| it.grid < grid)..all.partition_point(|it| it.grid <= grid)]
    }

    fn report_as(&self, id: WorkerId, member: &Member) -> Option<&NodeReport> {
        (self.report(&member.node)).filter(|report| report.member == Some(id))
    }

    /// The last version that a member is known to have received.
    pub fn received(&self, id: WorkerId, member: &Member) -> Version {
        let report = self.report_as(id, member);
        report.map_or(0, |report| report.version).max(member.joined)
    }

    /// The same for its late rows.
    pub fn delivered(&self, id: WorkerId, member: &Member) -> Version {
        let awaited = self
            .report_as(id, member)
            .and_then(|report| report.awaits_late);
        awaited.map_or_else(|| self.received(id, member), |it| it.saturating_sub(1))
    }

    fn work_on(
        &self,
        view: ViewId,
        id: WorkerId,
        member: &Member,
    ) -> Option<&skewproof_net::ViewWork> {
        let all = &self.report_as(id, member)?.views;
        all.get(all.binary_search_by_key(&view, |work| work.view).ok()?)
    }

    /// The last version that a member is known to have applied in `view`, or a slightly earlier one.
    pub fn applied_in(&self, view: ViewId, id: WorkerId, member: &Member) -> Version {
        // The figures for each view are older than the worker's own, so they count only when the
        // view has stopped setting the pace.
        let late = self
            .work_on(view, id, member)
            .filter(|it| it.waited > timing::LEFT_BEHIND_AFTER);
        late.map_or_else(|| self.applied(id, member), |work| work.version)
    }

    /// The last version that a member has itself reported as applied in `view`. This may be older
    /// than an estimate from its other figures, but is never too high.
    pub fn reported_in(&self, view: ViewId, id: WorkerId, member: &Member) -> Version {
        self.work_on(view, id, member).map_or(0, |it| it.version)
    }

    /// The last version that a member is known to have applied, in the views that set the pace.
    pub fn applied(&self, id: WorkerId, member: &Member) -> Version {
        let report = self.report_as(id, member);
        report.map_or(0, |report| report.applied).max(member.joined)
    }
}
