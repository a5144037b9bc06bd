//! Who is alive, judged from heartbeats. A wrong judgement costs time and never an answer.
//!
//! Times here are on the coordinator's waking clock, which stands still while the coordinator is
//! paused, so that it does not wake to find everybody silent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::control::{ControlState, Member, WorkerId};
use crate::message::{Heartbeat, Report};
use crate::{Node, Role, Usage, Version};

const DEAD_AFTER: Duration = Duration::from_millis(1500);
const SUSPECT_AFTER: Duration = Duration::from_millis(600);
/// Workers that fail together were last heard up to a heartbeat apart, and a little more.
const FAILED_TOGETHER_WITHIN: Duration = Duration::from_millis(200);
/// A worker that speaks after a long silence shows that living ones can be that slow. For this
/// long, it takes a longer silence to raise suspicion.
const LAPSE_MEMORY: Duration = Duration::from_secs(30);
/// When most workers fall silent at once, the fault is more likely here than there.
const ALL_DEAD_AFTER: Duration = Duration::from_secs(6);
/// A node is dead this soon if it has hung up, or another process has been heard at its address.
const REPLACED_AFTER: Duration = Duration::from_millis(300);
/// A node that sends heartbeats but gets no versions for this long is cut off from its peers.
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
/// A coordinator that has heard no node of a role for this long may be the one that is cut off.
const IN_TOUCH_WITHIN: Duration = Duration::from_secs(1);
const FIRST_EXILE: Duration = Duration::from_secs(5);
const LONGEST_EXILE: Duration = Duration::from_secs(40);
pub const FORGOTTEN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Roster {
    pub now: Duration,
    heard: BTreeMap<Node, Heard>,
    most_are_silent: bool,
    /// The silence that has lately proved harmless, with a margin, and until when that holds.
    harmless: Option<(Duration, Duration)>,
}

#[derive(Default)]
pub struct Heard {
    pub report: Report,
    pub usage: Usage,
    /// When it last had the newest layout or was sent it.
    pub briefed_at: Duration,
    beat: u64,
    at: Duration,
    /// Whether it has closed its connection since.
    hung_up: bool,
    /// When it last moved on, was working, or was level with its peers.
    kept_up_at: Duration,
    exiled_until: Duration,
    last_exile: Duration,
}

impl Roster {
    /// Returns the sender's record, unless the heartbeat has been overtaken.
    pub fn hear(&mut self, heartbeat: Heartbeat) -> Option<&mut Heard> {
        let (
            now,
            Heartbeat {
                node,
                beat,
                usage,
                report,
            },
        ) = (self.now, heartbeat);
        if node.role == Role::Worker && self.heard.contains_key(&node) {
            self.note_lapse(self.silence(&node));
        }
        let is_router = node.role == Role::Router;
        let heard = self.heard.entry(node).or_insert_with(|| Heard {
            kept_up_at: now,
            ..Heard::default()
        });
        if beat < heard.beat {
            return None;
        }
        // A router is exiled for losing the control log, and shows by itself that it has it again.
        if is_router && !report.deaf && report.version > heard.report.version {
            heard.exiled_until = now;
        }
        if report.busy || report.version > heard.report.version {
            heard.kept_up_at = now;
        }
        (heard.beat, heard.at, heard.usage, heard.report) = (beat, now, usage, report);
        heard.hung_up = false;
        Some(heard)
    }

    fn note_lapse(&mut self, silence: Duration) {
        let harmless = silence + silence / 4;
        if silence < DEAD_AFTER && harmless >= self.suspect_after() {
            self.harmless = Some((harmless, self.now + LAPSE_MEMORY));
        }
    }

    fn suspect_after(&self) -> Duration {
        let harmless = self.harmless.filter(|(_, until)| self.now < *until);
        harmless.map_or(SUSPECT_AFTER, |(silence, _)| silence)
    }

    /// Notes that the node at `address` has closed its connection. A living one soon opens another.
    pub fn note_hangup(&mut self, address: &str) {
        for (node, heard) in &mut self.heard {
            heard.hung_up |= *node.address == *address;
        }
    }

    /// Whether `node` has hung up and stayed away, which silence alone would take longer to show.
    pub fn has_left(&self, node: &Node) -> bool {
        self.heard.get(node).is_some_and(|heard| heard.hung_up)
            && self.silence(node) > REPLACED_AFTER
    }

    /// Forgets the long dead, and exiles nodes that are alive but cut off from their peers.
    pub fn review(&mut self, state: &ControlState) {
        let now = self.now;
        self.heard
            .retain(|_, heard| now < heard.at + FORGOTTEN_AFTER);
        let members = &state.layout.workers;
        let silent = members
            .values()
            .filter(|m| self.silence(&m.node) > REPLACED_AFTER)
            .count();
        self.most_are_silent = silent > 1 && silent * 2 > members.len();
        let mut applied: Vec<_> = members.iter().map(|(id, m)| self.applied(*id, m)).collect();
        applied.sort_unstable();
        let usual = applied.get(applied.len() / 2).copied().unwrap_or_default();
        let admitted: BTreeSet<_> = members.values().map(|member| &member.node).collect();
        let hears = |router| self.report(router).is_some_and(|report| !report.deaf);
        let some_router_hears = self.available(Role::Router).any(hears);
        for (node, heard) in &mut self.heard {
            // A deaf router still sends frames, so it is better than none.
            if heard.report.deaf && some_router_hears {
                heard.exiled_until = heard.exiled_until.max(now + REPLACED_AFTER);
            }
            let expected = match node.role {
                Role::Worker => admitted.contains(node).then_some(usual),
                Role::Router => Some(state.head()),
                Role::Coordinator | Role::Gateway => None,
            };
            if expected.is_none_or(|version| heard.report.version >= version) {
                heard.kept_up_at = now;
            } else if heard.at > heard.kept_up_at + CUT_OFF_AFTER && now >= heard.exiled_until {
                heard.last_exile = (heard.last_exile * 2).clamp(FIRST_EXILE, LONGEST_EXILE);
                heard.exiled_until = now + heard.last_exile;
            }
        }
    }

    /// A node that was never heard has been silent since this coordinator started.
    pub fn silence(&self, node: &Node) -> Duration {
        self.now
            - self
                .heard
                .get(node)
                .map_or(Duration::ZERO, |heard| heard.at)
    }

    /// Whether `node` has been heard lately.
    pub fn is_in_touch(&self, node: &Node) -> bool {
        self.heard.contains_key(node) && self.silence(node) < IN_TOUCH_WITHIN
    }

    /// Whether this coordinator hears no router and no worker, and so can judge none of them.
    pub fn is_deaf(&self) -> bool {
        let judged = |node: &&Node| matches!(node.role, Role::Router | Role::Worker);
        !(self.heard.keys().filter(judged)).any(|node| self.is_in_touch(node))
    }

    pub fn is_exiled(&self, node: &Node) -> bool {
        self.heard
            .get(node)
            .is_some_and(|heard| self.now < heard.exiled_until)
    }

    /// Whether `node` has missed several heartbeats that its peers have not.
    pub fn is_suspect(&self, node: &Node) -> bool {
        !self.most_are_silent && self.silence(node) > self.suspect_after()
    }

    /// Whether `node` has been heard as recently as a healthy one is.
    pub fn is_prompt(&self, node: &Node) -> bool {
        self.silence(node) + FAILED_TOGETHER_WITHIN <= SUSPECT_AFTER
    }

    /// Whether `node` may have failed along with one that is suspected or dead by now.
    pub fn is_fading(&self, node: &Node) -> bool {
        let hung_up = self.heard.get(node).is_some_and(|heard| heard.hung_up);
        let is_late = self.silence(node) + FAILED_TOGETHER_WITHIN > self.suspect_after();
        !self.most_are_silent && (hung_up || is_late)
    }

    pub fn is_dead(&self, node: &Node) -> bool {
        let silence = self.silence(node);
        let replaced = || {
            let mut others = self
                .heard
                .keys()
                .filter(|other| other.address == node.address);
            others.any(|other| self.silence(other) < silence)
        };
        silence
            > if self.most_are_silent {
                ALL_DEAD_AFTER
            } else {
                DEAD_AFTER
            }
            || (silence > REPLACED_AFTER && (self.has_left(node) || replaced()))
    }

    /// Whether `node` can keep its duties.
    pub fn is_fit(&self, node: &Node) -> bool {
        !self.is_dead(node) && !self.is_exiled(node)
    }

    /// Why `node` was found unfit, for the operator.
    pub fn grievance(&self, node: &Node) -> String {
        let report = self.report(node);
        if self.has_left(node) {
            "it closed its connection, and opened no other".into()
        } else if self.is_dead(node) || !self.is_exiled(node) {
            format!("no heartbeat for {} ms", self.silence(node).as_millis())
        } else if report.is_some_and(|report| report.deaf) {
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
                && self.now <= heard.at + REPLACED_AFTER
                && self.now >= heard.exiled_until
        };
        self.heard.iter().filter(is_available).map(|(node, _)| node)
    }

    pub fn all(&self) -> impl Iterator<Item = (&Node, &Heard)> {
        self.heard.iter()
    }

    pub fn heard(&self, node: &Node) -> Option<&Heard> {
        self.heard.get(node)
    }

    pub fn report(&self, node: &Node) -> Option<&Report> {
        self.heard.get(node).map(|heard| &heard.report)
    }

    /// The last version that a member is known to have applied.
    pub fn applied(&self, id: WorkerId, member: &Member) -> Version {
        let report = self
            .report(&member.node)
            .filter(|report| report.member == Some(id));
        report.map_or(0, |report| report.version).max(member.joined)
    }
}
