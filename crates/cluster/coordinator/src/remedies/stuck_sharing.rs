//! Tells when a shared view has kept its views waiting for longer than building them would take.
//!
//! A shared view joins rows that none of its views selects, and those may be very costly. Suspending
//! it only has each view built by itself. But the views cannot be read meanwhile, and are never shared
//! again. So only the CPU time that a worker has spent on one version of the shared view counts, and not
//! a backlog of versions, or a wait for a busy host or for other views. The limit grows with that
//! version and with the log. It does not apply if the views might lack the memory to be apart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ControlState, Deployment, Instance, SHARED_IDS, Subject, ViewId, timing};
use skewproof_net::ViewWork;

use crate::detecting::liveness::{Heard, Liveness};

/// A stuck shared view is given up this much later if a narrow one is being built in its place.
const SUCCESSOR_AWAITED_FOR: Duration = Duration::from_millis(500);

/// The work of the shared views, by view and worker.
#[derive(Default)]
pub struct StuckSharing(BTreeMap<ViewId, BTreeMap<Arc<str>, Effort>>);

/// What one worker has done for one shared view.
#[derive(Clone, Copy)]
struct Effort {
    last: ViewWork,
    /// The CPU time of its whole process when the view reached its version.
    cpu_seconds_before: f64,
    /// The time that it has spent on the view's next version.
    spent: Duration,
    /// The memory that it has left, if it has a limit.
    room: Option<u64>,
}

impl Effort {
    fn new(work: ViewWork, heard: &Heard, earlier: Option<&Self>) -> Self {
        let held =
            (heard.report.views.iter().map(|it| it.limited_bytes)).fold(0, u64::saturating_add);
        let first = Self {
            last: work,
            cpu_seconds_before: heard.usage.cpu_seconds,
            spent: Duration::ZERO,
            room: (heard.report.memory_limit).map(|limit| limit.saturating_sub(held)),
        };
        let Some(earlier) = earlier.filter(|it| it.last.version == work.version) else {
            return first;
        };
        let cpu = Duration::try_from_secs_f64(heard.usage.cpu_seconds - earlier.cpu_seconds_before);
        let more = Duration::try_from_secs_f64(work.apply_seconds - earlier.last.apply_seconds);
        // A worker that was paused in the middle of a slice charges all that time to the view.
        let more = more.unwrap_or_default().min(2 * timing::HEARTBEAT_INTERVAL);
        Self {
            cpu_seconds_before: earlier.cpu_seconds_before,
            spent: (earlier.spent + more)
                .min(work.waited)
                .min(cpu.unwrap_or_default()),
            ..first
        }
    }

    /// Whether the version is taking longer than its size explains.
    fn is_stuck(&self) -> bool {
        let ordinary = timing::ORDINARY_TIME_A_BYTE.as_secs_f64() * self.last.applying_bytes as f64;
        self.spent >= timing::STUCK_SHARED_AFTER && self.spent.as_secs_f64() >= ordinary
    }
}

impl StuckSharing {
    /// Takes in the newest heartbeats.
    pub fn review(&mut self, state: &ControlState, liveness: &Liveness) {
        let before = std::mem::take(&mut self.0);
        let views = &state.layout.views;
        let is_shared =
            |work: &&ViewWork| (views.get(&work.view)).is_some_and(|it| !it.view.lifted.is_empty());
        for member in state.layout.workers.values() {
            let (name, Some(heard)) = (&member.node.name, liveness.heard(&member.node)) else {
                continue;
            };
            for &work in heard.report.views.iter().filter(is_shared) {
                let known = before.get(&work.view).and_then(|it| it.get(name));
                let effort = Effort::new(work, heard, known);
                (self.0.entry(work.view).or_default()).insert(name.clone(), effort);
            }
        }
    }

    /// Whether `view` is a shared view that some worker has spent far too long on one version of.
    pub fn is_stuck(&self, view: ViewId) -> bool {
        self.0
            .get(&view)
            .is_some_and(|it| it.values().any(Effort::is_stuck))
    }

    /// Whether `view` is a shared view whose views would be better off by themselves.
    pub fn should_give_up(&self, state: &ControlState, view: &Deployment) -> bool {
        let efforts = || (self.0.get(&view.view.id).into_iter()).flat_map(BTreeMap::values);
        let stuck = efforts().filter(|it| it.is_stuck());
        let Some(spent) = stuck.map(|it| it.spent).max() else {
            return false;
        };
        // The newest checkpoint may be from before a burst, and workers count only since they started.
        let checkpoint = state.checkpoints.newest(Subject::Partitions);
        let logged = checkpoint.iter().flat_map(|it| it.records.values());
        let delivered = efforts().map(|it| it.last.records as f64).sum();
        let records = logged.map(|it| *it as f64).sum::<f64>().max(delivered);
        let readers = readers(state, view.view.id);
        let members = members(state, view.view.id);
        // They have all left, but reads that began before are still waiting for it.
        if members.clone().next().is_none() {
            return true;
        }
        // The log is read once for them all, but each keeps its own copy of an input that has no condition.
        let copies = members
            .filter(|it| it.template.has_unfiltered_input())
            .count()
            .max(1);
        let mut builds = timing::LEAST_BUILD_TIME.as_secs_f64() * f64::from(readers)
            + timing::BUILD_TIME_A_RECORD.as_secs_f64() * records * copies as f64;
        if !successors(state, view.view.id).is_empty() {
            builds += (timing::STUCK_SHARED_AFTER + SUCCESSOR_AWAITED_FOR).as_secs_f64();
        }
        // Each view may take as much as the shared view, if it keeps some input whole.
        let has_room = |it: &Effort| {
            let more = (it.last.limited_bytes).saturating_mul(u64::from(readers) - 1);
            it.room.is_none_or(|room| more < room)
        };
        readers > 0
            && efforts().all(has_room)
            && spent.as_secs_f64() >= builds
            && state.check_rebuildable(&view.view).is_ok()
    }
}

/// How many views are read from the deployment `id`.
pub fn readers(state: &ControlState, id: ViewId) -> u32 {
    let providers = state.catalog.views().filter_map(|it| state.provider(it.id));
    providers.filter(|it| it.view.id == id).count() as u32
}

#[cfg(test)]
#[path = "stuck_sharing_tests.rs"]
mod tests;

/// The views that are read from the shared view `id`, or are about to be.
fn members(state: &ControlState, id: ViewId) -> impl Iterator<Item = &Instance> + Clone {
    let is_read = move |view| state.provider(view).is_some_and(|it| it.view.id == id);
    let members =
        (state.instances().iter()).filter(move |(view, it)| it.wanted == id || is_read(**view));
    members.map(|(_, it)| it)
}

/// The shared views that are being built for those. They must go with it, since the same rows may hold them up.
pub fn successors(state: &ControlState, id: ViewId) -> BTreeSet<ViewId> {
    let wanted = members(state, id).map(|it| it.wanted);
    wanted.filter(|it| *it != id && *it >= SHARED_IDS).collect()
}
