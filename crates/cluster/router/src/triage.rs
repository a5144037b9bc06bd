//! Decides which views a router routes at once, and which it defers.
//!
//! All views share one frame, so the time spent on any of them delays them all. Two rules bound
//! that delay:
//!
//! - **A sudden cost.** Each view has an allowance of work in each version. If it uses that up, its
//!   work is cancelled there and then, and it is deferred.
//! - **A lasting cost.** The router measures each view's time for a record. If the views together
//!   would take more than most of its time, it keeps the critical ones, then the oldest, and then
//!   the cheapest that fit.
//!
//! Being deferred makes a view's rows late, and never changes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use skewproof_control::{Deployment, Layout, ViewId, timing};
use tokio::time::Instant;

/// A view's allowance in one version, in units of [`skewproof_slice::spend`]. It is about ten
/// milliseconds, and several times what an ordinary view takes for each record.
const UNITS_A_VERSION: usize = 400_000;
const UNITS_A_RECORD: usize = 16;
/// A view that is critical, or alone, may take this many times as much.
const FAVOURED_FACTOR: usize = 32;
/// The most of the router's time that the views in its frames may take.
const MAX_LOAD: f64 = 0.7;
/// A view that takes less than one part in this many of that is kept, since deferring it costs more.
const NEGLIGIBLE_DIVISOR: f64 = 1000.0;
/// Unless some view is critical, views that together take less than this for a record are never
/// deferred. The router is then simply short of capacity, and the input waits in the log.
const ORDINARY_RECORD_SECONDS: f64 = 1e-6;

/// What one view has used in one version.
pub struct Cost {
    /// `None` once the allowance has run out.
    allowance: Option<usize>,
    time: Duration,
}

impl Cost {
    /// For a version of this many records.
    pub fn new(layout: &Layout, view: &Deployment, records: usize) -> Self {
        let factor = if layout.is_favoured(view) {
            FAVOURED_FACTOR
        } else {
            1
        };
        Self {
            allowance: Some((UNITS_A_VERSION + UNITS_A_RECORD * records) * factor),
            time: Duration::ZERO,
        }
    }

    /// Does `work`, as far as the allowance lasts. A panic uses it up, so that the view is deferred
    /// and meets its bug again where that harms no other.
    pub fn attempt(&mut self, work: &mut dyn FnMut()) {
        let started = Instant::now();
        let attempt = |mut left| skewproof_slice::attempt(&mut left, work).map(|()| left);
        self.allowance = skewproof_slice::contain(|| self.allowance.and_then(attempt)).flatten();
        self.time += started.elapsed();
    }

    pub fn time(&self) -> Duration {
        self.time
    }

    pub fn is_exhausted(&self) -> bool {
        self.allowance.is_none()
    }
}

#[derive(Default)]
pub struct Triage {
    /// For each view, the seconds spent on it and the records of all streams that they were spent
    /// on. Both are halved at each review, as `input` is.
    work: BTreeMap<ViewId, (f64, f64)>,
    /// The records that have been closed, and the seconds over which they were.
    input: (f64, f64),
    reviewed_at: Option<Instant>,
    /// The time that frames have spent on each view since the last review.
    spent: BTreeMap<ViewId, Duration>,
    deferred: BTreeSet<ViewId>,
}

impl Triage {
    /// Beside a critical view, a new one is deferred until its cost is known.
    pub fn defers(&self, layout: &Layout, view: &Deployment) -> bool {
        let is_unknown = !self.work.contains_key(&view.view.id);
        self.deferred.contains(&view.view.id)
            || (is_unknown && layout.has_critical() && !layout.is_favoured(view))
    }

    pub fn note_input(&mut self, records: usize) {
        self.input.0 += records as f64;
    }

    /// Notes that `view` took `time` over versions of this many records.
    pub fn note_work(&mut self, view: ViewId, time: Duration, records: usize) {
        let work = self.work.entry(view).or_default();
        *work = (work.0 + time.as_secs_f64(), work.1 + records as f64);
    }

    /// The same for a view that was tried in the frames of a version.
    pub fn note_cost(&mut self, view: ViewId, cost: &Cost, records: usize) {
        if !cost.time.is_zero() || self.work.contains_key(&view) {
            self.note_work(view, cost.time, records);
        }
        *self.spent.entry(view).or_default() += cost.time;
    }

    /// Chooses again which views to defer. Returns the time that frames have spent on each since
    /// the last review.
    pub fn review(&mut self, layout: &Layout, now: Instant) -> BTreeMap<ViewId, Duration> {
        let elapsed =
            (self.reviewed_at.replace(now)).map_or(timing::TRAFFIC_INTERVAL, |at| now - at);
        self.input.1 += elapsed.as_secs_f64();
        self.work.retain(|view, _| layout.needs_checkpoints(*view));
        let costs = self.work.iter().map(|(view, (seconds, records))| {
            let is_favoured = layout.views[view].is_never_suspended();
            (*view, is_favoured, seconds / records.max(1.0))
        });
        let rate = self.input.0 / self.input.1.max(f64::EPSILON);
        self.deferred = choose(costs.collect(), rate, layout.has_critical());
        for (seconds, records) in self.work.values_mut().chain([&mut self.input]) {
            (*seconds, *records) = (*seconds / 2.0, *records / 2.0);
        }
        std::mem::take(&mut self.spent)
    }
}

/// The views to defer when `rate` records come in a second. Each view is given with whether it must
/// be kept and its seconds for a record, oldest first.
fn choose(mut costs: Vec<(ViewId, bool, f64)>, rate: f64, has_critical: bool) -> BTreeSet<ViewId> {
    let floor = if has_critical {
        0.0
    } else {
        ORDINARY_RECORD_SECONDS
    };
    let (budget, is_alone) = ((MAX_LOAD / rate).max(floor), costs.len() == 1);
    costs.sort_by_key(|(_, is_kept, _)| !is_kept);
    if let Some(oldest) = costs.iter().position(|(_, is_kept, _)| !is_kept) {
        costs[oldest + 1..].sort_by(|a, b| a.2.total_cmp(&b.2));
    }
    let (mut total, mut deferred) = (0.0, BTreeSet::new());
    for (view, is_kept, seconds) in costs {
        if is_kept || is_alone || total + seconds <= budget || seconds < budget / NEGLIGIBLE_DIVISOR
        {
            total += seconds;
        } else {
            deferred.insert(view);
        }
    }
    deferred
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn critical_views_are_kept_and_then_the_oldest_and_the_cheapest_that_fit() {
        let costs = |is_critical| {
            let nanos = [
                (1, false, 300),
                (2, false, 5000),
                (3, false, 100),
                (4, is_critical, 500),
            ];
            Vec::from_iter(nanos.map(|(view, is_kept, it)| (view, is_kept, f64::from(it) / 1e9)))
        };
        assert_eq!(choose(costs(true), 1e4, true), [].into());
        assert_eq!(choose(costs(true), 1e6, true), [1, 2].into());
        assert_eq!(choose(costs(false), 1e6, false), [2].into());
    }
}
