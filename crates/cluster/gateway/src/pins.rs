//! Tracks the versions that this gateway's readers have pinned, and asks the cluster to keep them
//! readable.
//!
//! The gateway's *hold* consists of its pinned versions, its newest full version and all later ones.
//! Heartbeats carry the hold to the coordinator, cuts carry it to the routers, and frames carry it
//! to the workers. A version can be pinned only while it is among those, when the last
//! reported hold still covers it. So there is no moment at which the version is not held.
//!
//! A pin is for one view unless its reader may ask about any, as a transaction may. A cell copies its old
//! rows for each pin, so the readers of a view that is behind must cost no other view anything.
//!
//! If the leader does not receive this gateway's heartbeats, a version stays readable for only a
//! few cuts, and a slower read would fail however often it was retried. So a gateway that sees a
//! cut ignore one of its pins also writes its hold to the control log.
//!
//! Pins have a budget. When a worker cannot afford the oldest ones, or this gateway has too many, they
//! become *too old*, and their readers fail. So an idle transaction costs only its own answer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use skewproof_control::{Command, ControlState, Hold, PinnedFor, Version, ViewId, timing};
use skewproof_follower::Control;
use skewproof_net::{Endpoint, lock};
use tokio::time::{Instant, sleep};

/// The most versions that one gateway may pin. Each costs the workers some work with every version.
const MAX_PINNED_VERSIONS: usize = 256;

#[derive(Clone)]
pub struct Pins {
    endpoint: Endpoint,
    control: Control,
    counts: Arc<Mutex<BTreeMap<Version, BTreeMap<Pinned, usize>>>>,
    /// The newest version that has been given up because too many were pinned.
    crowded_out: Arc<AtomicU64>,
}

/// What a pin keeps readable.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pinned {
    /// Only what routers know of the input.
    Input,
    /// That, and the cells of the deployment with this id.
    View(ViewId),
    Everything,
}

impl Pinned {
    /// The newest version at which it can be read.
    pub fn head(self, state: &ControlState) -> Version {
        match self {
            Self::Input => state.head(),
            Self::View(view) => state.head_for(view),
            Self::Everything => state.last_full(),
        }
    }
}

/// Holds the newest version that `state` has of something, until it is dropped.
pub struct Pin {
    /// Set if the control state holds this version instead, and no pin is counted.
    held: Option<Version>,
    pinned: Pinned,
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

    /// Pins what `choose` finds in the newest state.
    pub fn pin_newest(&self, choose: impl FnOnce(&ControlState) -> Pinned) -> Pin {
        let mut counts = lock(&self.counts);
        let state = self.control.state();
        let pinned = choose(&state);
        *counts
            .entry(pinned.head(&state))
            .or_default()
            .entry(pinned)
            .or_default() += 1;
        if counts.len() > MAX_PINNED_VERSIONS
            && let Some(&version) = counts.keys().nth_back(MAX_PINNED_VERSIONS)
        {
            self.crowded_out.fetch_max(version, Relaxed);
        }
        Pin {
            held: None,
            pinned,
            pins: self.clone(),
            state,
        }
    }

    /// Stands for a version of `view` that is held for sinks. Its reader is offered no later one.
    pub fn held_otherwise(&self, state: Arc<ControlState>, view: ViewId, version: Version) -> Pin {
        Pin {
            held: Some(version),
            pinned: Pinned::View(view),
            pins: self.clone(),
            state,
        }
    }

    /// Puts the hold in the next heartbeat.
    pub fn report(&self) {
        let hold = self.hold();
        let mut report = self.endpoint.report();
        report.version = self.control.state().head();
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
        let mut hold = Hold {
            from: state.last_full(),
            too_old,
            ..Hold::default()
        };
        for (version, pins) in counts.range(too_old.saturating_add(1)..) {
            let views = pins.keys().filter_map(|pinned| match pinned {
                Pinned::View(view) => Some(*view),
                Pinned::Input | Pinned::Everything => None,
            });
            let views = (!pins.contains_key(&Pinned::Everything)).then(|| PinnedFor {
                views: BTreeSet::from_iter(views),
                ordinary: Vec::new(),
            });
            hold.pin(*version, views.as_ref(), &state.layout);
        }
        hold
    }
}

impl Pin {
    pub fn version(&self) -> Version {
        self.held.unwrap_or_else(|| self.pinned.head(&self.state))
    }

    /// Whether the version has been given up to keep within the budget for pins.
    pub fn is_too_old(&self) -> bool {
        self.version() <= self.pins.too_old(&self.pins.control.state())
    }

    /// Holds the newest version too, which may be this one.
    pub fn newest(&self) -> Self {
        match (self.held, self.pinned) {
            (Some(held), Pinned::View(view)) => {
                self.pins.held_otherwise(self.state.clone(), view, held)
            }
            _ => self.pins.pin_newest(|_| self.pinned),
        }
    }

    /// The version's logged time.
    pub fn time_micros(&self) -> i64 {
        let cut = self.state.cut_after(self.version().saturating_sub(1));
        cut.map_or(0, |cut| cut.time_micros)
    }

    /// How long ago the version was cut, as far as two machines' clocks can tell.
    pub fn age_ms(&self) -> i64 {
        let now = self.pins.endpoint.host().wall_micros();
        now.saturating_sub(self.time_micros()) / 1000
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        if self.held.is_some() {
            return;
        }
        let mut counts = lock(&self.pins.counts);
        let pins = counts.entry(self.version()).or_default();
        let count = pins.entry(self.pinned).or_insert(1);
        *count -= 1;
        if *count == 0 {
            pins.remove(&self.pinned);
        }
        if pins.is_empty() {
            counts.remove(&self.version());
        }
    }
}
