//! Tracks the versions that this gateway's readers have pinned, and asks the cluster to keep them
//! readable.
//!
//! The gateway's *hold* consists of its pinned versions, its newest version and all later ones.
//! Heartbeats carry the hold to the coordinator, cuts carry it to the routers, and frames carry it
//! to the workers. A version can be pinned only while it is the gateway's newest, when the last
//! reported hold still covers it. So there is no moment at which the version is not held.
//!
//! If the leader does not receive this gateway's heartbeats, a version stays readable for only a
//! few cuts, and a slower read would fail however often it was retried. So a gateway that sees a
//! cut ignore one of its pins also writes its hold to the control log.
//!
//! Pins have a budget. When a worker cannot afford the oldest ones, or this gateway has too many, they
//! become *too old*, and their readers fail. So an idle transaction costs only its own answer.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use skewproof_control::{Command, ControlState, Hold, Version, timing};
use skewproof_follower::Control;
use skewproof_net::{Endpoint, lock};
use tokio::time::{Instant, sleep};

/// The most versions that one gateway may pin. Each costs the workers some work with every version.
const MAX_PINNED_VERSIONS: usize = 256;

#[derive(Clone)]
pub struct Pins {
    endpoint: Endpoint,
    control: Control,
    counts: Arc<Mutex<BTreeMap<Version, usize>>>,
    /// The newest version that has been given up because too many were pinned.
    crowded_out: Arc<AtomicU64>,
}

/// Holds the newest version of `state` until it is dropped.
pub struct Pin {
    pins: Pins,
    pub state: Arc<ControlState>,
}

impl Pins {
    pub fn new(endpoint: Endpoint, control: Control) -> Self {
        Self {
            endpoint,
            control,
            counts: Arc::default(),
            crowded_out: Arc::default(),
        }
    }

    /// The newest version whose pins no longer hold it.
    fn too_old(&self, state: &ControlState) -> Version {
        let logged = state.cuts.back().map_or(0, |cut| cut.hold.too_old);
        logged.max(self.crowded_out.load(Relaxed))
    }

    pub fn pin_newest(&self) -> Pin {
        let mut counts = lock(&self.counts);
        let state = self.control.state();
        *counts.entry(state.head()).or_default() += 1;
        if counts.len() > MAX_PINNED_VERSIONS
            && let Some(&version) = counts.keys().nth_back(MAX_PINNED_VERSIONS)
        {
            self.crowded_out.fetch_max(version, Relaxed);
        }
        Pin {
            pins: self.clone(),
            state,
        }
    }

    /// Puts the hold in the next heartbeat.
    pub fn report(&self) {
        let hold = self.hold();
        let mut report = self.endpoint.report();
        report.version = hold.from;
        report.hold = (hold.from > 0).then_some(hold);
    }

    /// Logs the hold for a while, each time that a cut leaves out a pinned version. Never returns.
    pub async fn log_if_unheard(self) {
        let is_ignored = |state: &ControlState| {
            let counts = lock(&self.counts);
            let is_kept =
                |pin: &Version| state.cuts.back().is_none_or(|cut| cut.hold.contains(*pin));
            !(counts.range(self.too_old(state).saturating_add(1)..)).all(|(pin, _)| is_kept(pin))
        };
        loop {
            self.control.until(is_ignored).await;
            tracing::warn!("the leader has let a pinned version go: sending pins through the log");
            let started = Instant::now();
            while started.elapsed() < timing::HOLD_LOGGING_PERIOD {
                let command = Command::Hold(self.endpoint.node().name.clone(), self.hold());
                // A hold is never refused.
                let _ = self.control.command(command).await;
                sleep(timing::HOLD_LOGGING_INTERVAL).await;
            }
        }
    }

    fn hold(&self) -> Hold {
        let counts = lock(&self.counts);
        let state = self.control.state();
        let too_old = self.too_old(&state);
        let pinned = counts.range(too_old.saturating_add(1)..);
        Hold {
            from: state.head(),
            pinned: pinned.map(|(version, _)| *version).collect(),
            too_old,
            ..Hold::default()
        }
    }
}

impl Pin {
    pub fn version(&self) -> Version {
        self.state.head()
    }

    /// Whether the version has been given up to keep within the budget for pins.
    pub fn is_too_old(&self) -> bool {
        self.version() <= self.pins.too_old(&self.pins.control.state())
    }

    /// Holds the newest version too, which may be this one.
    pub fn newest(&self) -> Self {
        self.pins.pin_newest()
    }

    /// The version's logged time.
    pub fn time_micros(&self) -> i64 {
        self.state.time_micros()
    }

    /// How long ago the version was cut, as far as two machines' clocks can tell.
    pub fn age_ms(&self) -> i64 {
        let now = self.pins.endpoint.host().wall_micros();
        now.saturating_sub(self.time_micros()) / 1000
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        let mut counts = lock(&self.pins.counts);
        let count = counts.entry(self.version()).or_insert(1);
        *count -= 1;
        if *count == 0 {
            counts.remove(&self.version());
        }
    }
}
