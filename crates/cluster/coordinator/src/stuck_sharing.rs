//! Tells when a shared view has kept its views waiting for longer than building them would take.
//!
//! A shared view joins rows that none of its views selects, and those may be very costly. Suspending
//! it only has each view built by itself. But the views cannot be read meanwhile, and are never shared
//! again. So only the time that a worker has spent on the shared view itself counts, and not a wait for
//! a paused worker or for other views. Ordinary input never reaches the limit, which grows with the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{ControlState, Deployment, Subject, ViewId, timing};
use skewproof_net::ViewWork;

use crate::liveness::Liveness;

/// The work of the shared views, by view and worker.
#[derive(Default)]
pub struct StuckSharing(BTreeMap<ViewId, BTreeMap<Arc<str>, Effort>>);

/// What one worker has done for one shared view.
#[derive(Clone, Copy)]
struct Effort {
    last: ViewWork,
    /// The time that it has spent on the view while the view's oldest input has been waiting.
    spent: Duration,
}

impl Effort {
    fn then(self, work: ViewWork) -> Self {
        let more = Duration::try_from_secs_f64(work.apply_seconds - self.last.apply_seconds);
        // A worker that was paused in the middle of a slice charges all that time to the view.
        let more = more.unwrap_or_default().min(2 * timing::HEARTBEAT_INTERVAL);
        Self {
            last: work,
            spent: (self.spent + more).min(work.waited),
        }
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
            let (name, report) = (&member.node.name, liveness.report(&member.node));
            for &work in report.iter().flat_map(|it| &it.views).filter(is_shared) {
                let first = Effort {
                    last: work,
                    spent: Duration::ZERO,
                };
                let known = before.get(&work.view).and_then(|it| it.get(name));
                let effort = known.unwrap_or(&first).then(work);
                (self.0.entry(work.view).or_default()).insert(name.clone(), effort);
            }
        }
    }

    /// Whether `view` is a shared view whose views would be better off by themselves.
    pub fn should_give_up(&self, state: &ControlState, view: &Deployment) -> bool {
        let efforts = || (self.0.get(&view.view.id).into_iter()).flat_map(BTreeMap::values);
        let spent = efforts().map(|it| it.spent).max().unwrap_or_default();
        if spent < timing::STUCK_SHARED_AFTER {
            return false;
        }
        // The newest checkpoint may be from before a burst, and workers count only since they started.
        let checkpoint = state.checkpoints.newest(Subject::Partitions);
        let logged = checkpoint.iter().flat_map(|it| it.records.values());
        let delivered = efforts().map(|it| it.last.records as f64).sum();
        let records = logged.map(|it| *it as f64).sum::<f64>().max(delivered);
        let one_build = timing::LEAST_BUILD_TIME.as_secs_f64()
            + timing::BUILD_TIME_A_RECORD.as_secs_f64() * records;
        let readers = readers(state, view.view.id);
        readers > 0
            && spent.as_secs_f64() >= one_build * f64::from(readers)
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
