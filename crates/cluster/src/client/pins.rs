//! The versions that this gateway's readers hold.
//!
//! Heartbeats carry them to the coordinator, cuts to the routers, and frames to the workers. A
//! version is pinned only while it is the newest, and so still inside the gateway's last reported
//! hold: there is no moment at which nobody holds it.
//!
//! If the leader does not hear this gateway, a version lasts only a few cuts, and a slower read would
//! fail however often it was tried. So a gateway that sees a pin ignored puts its hold in the log too.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::control::{Control, ControlState, Hold, Order};
use crate::endpoint::lock;
use crate::{Endpoint, Version};

const LOGGING_INTERVAL: Duration = Duration::from_millis(250);
/// Longer than any one read may take.
const LOGGING_SPELL: Duration = super::READ_DEADLINE.saturating_mul(2);

#[derive(Clone)]
pub struct Pins {
    endpoint: Endpoint,
    control: Control,
    counts: Arc<Mutex<BTreeMap<Version, usize>>>,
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
        }
    }

    /// How many different versions are pinned.
    pub fn versions(&self) -> usize {
        lock(&self.counts).len()
    }

    pub fn pin_newest(&self) -> Pin {
        let mut counts = lock(&self.counts);
        let state = self.control.state();
        *counts.entry(state.head()).or_default() += 1;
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
            !counts.keys().all(is_kept)
        };
        loop {
            self.control.until(is_ignored).await;
            tracing::warn!("the leader has let a pinned version go: sending pins through the log");
            let started = Instant::now();
            while started.elapsed() < LOGGING_SPELL {
                let order = Order::Hold(self.endpoint.node().name.clone(), self.hold());
                // A hold is never refused.
                let _ = self.control.order(order).await;
                sleep(LOGGING_INTERVAL).await;
            }
        }
    }

    fn hold(&self) -> Hold {
        let counts = lock(&self.counts);
        Hold {
            from: self.control.state().head(),
            pinned: counts.keys().copied().collect(),
        }
    }
}

impl Pin {
    pub fn version(&self) -> Version {
        self.state.head()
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
