//! The versions that this gateway's readers hold.
//!
//! Heartbeats carry them to the coordinator, cuts to the routers, and frames to the workers. A
//! version is pinned only while it is the newest, and so still inside the gateway's last reported
//! hold: there is no moment at which nobody holds it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use crate::control::{Control, ControlState, Hold};
use crate::endpoint::lock;
use crate::{Endpoint, Version};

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
        let counts = lock(&self.counts);
        let from = self.control.state().head();
        let mut report = self.endpoint.report();
        report.version = from;
        report.hold = (from > 0).then(|| Hold {
            from,
            pinned: counts.keys().copied().collect(),
        });
    }
}

impl Pin {
    pub fn version(&self) -> Version {
        self.state.head()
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
