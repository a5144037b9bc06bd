//! Routes and delivers the rows of the views that are not prompt, a stride at a time.
//!
//! This work takes turns with the frames of later versions, so no number of such views delays a critical
//! one. Each worker gets one call for the stride, which is repeated until it is confirmed.
//!
//! # Why late rows arrive exactly once
//!
//! Like a frame, a partition's late rows follow from the log, so a cell takes the first copy. The cuts
//! say how far every worker has all of them. The control state keeps each later stride, and no checkpoint
//! counts before then, so a router that takes over a partition routes those strides again.

mod pass;
mod sieve;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use futures::future::join_all;
use skewproof_control::{ControlState, Version, ViewId, timing};
use skewproof_follower::Control;
use skewproof_hypercube::Traffic;
use skewproof_input::Malformed;
use skewproof_net::{Call, Endpoint, LateRows, Reply};
use skewproof_transfer::{Jobs, Pace};
use tokio::time::sleep;

pub use self::pass::Pass;
use self::pass::{Outcome, Strider};

/// Each further this many bytes earn a delivery as long again to be confirmed.
const BYTES_A_TIMEOUT: usize = 8 << 20;
/// One pass reports the samples of at most about this many views, in turn.
const SAMPLED_VIEWS: usize = 128;

type Striders = BTreeMap<ViewId, Strider>;

pub struct Late {
    endpoint: Endpoint,
    control: Control,
    pace: Pace,
    waiting: VecDeque<Pass>,
    /// `None` while a pass has them.
    striders: Option<Striders>,
    routing: Jobs<(), (Pass, Striders, Result<Outcome, Malformed>)>,
    deliveries: Jobs<(Version, u64), ()>,
    passes: u64,
    traffic: Vec<(ViewId, Traffic)>,
    /// The time that all passes have taken.
    pub time: Duration,
}

impl Late {
    pub fn new(endpoint: Endpoint, control: Control, pace: Pace) -> Self {
        Self {
            endpoint,
            control,
            pace,
            waiting: VecDeque::new(),
            striders: Some(Striders::new()),
            routing: Jobs::default(),
            deliveries: Jobs::default(),
            passes: 0,
            traffic: Vec::new(),
            time: Duration::ZERO,
        }
    }

    pub fn is_routing(&self) -> bool {
        self.striders.is_none()
    }

    pub fn add(&mut self, pass: Pass) {
        self.waiting.push_back(pass);
        self.start_next();
    }

    fn start_next(&mut self) {
        if let Some(mut striders) = self.striders.take_if(|_| !self.waiting.is_empty())
            && let Some(pass) = self.waiting.pop_front()
        {
            let pace = self.pace.clone();
            let job = async move {
                let outcome = pass.run(&mut striders, &pace).await;
                (pass, striders, outcome)
            };
            self.routing.start((), self.pace.in_own_slices(job));
        }
    }

    /// Runs until a pass has been routed. Returns it, and the views that it has left out. Cancel-safe.
    pub async fn run(&mut self) -> Result<(Pass, Vec<ViewId>), Malformed> {
        let (pass, mut striders, outcome) = loop {
            tokio::select! {
                biased;
                () = &mut self.deliveries => {}
                routed = &mut self.routing => break routed,
            }
        };
        let (outcome, delivered) = (outcome?, self.control.state().delivered());
        (self.passes, self.time) = (self.passes + 1, self.time + outcome.time);
        let turns = striders.len().div_ceil(SAMPLED_VIEWS).max(1);
        let sampled = striders
            .iter_mut()
            .skip(self.passes as usize % turns)
            .step_by(turns);
        let sampled = sampled.map(|(id, it)| (*id, it.compiled.take_traffic()));
        self.traffic
            .extend(sampled.filter(|(_, traffic)| !traffic.is_empty()));
        self.striders = Some(striders);
        self.start_next();
        let (endpoint, control) = (self.endpoint.clone(), self.control.clone());
        self.deliveries.retain(|(version, _)| *version > delivered);
        self.deliveries
            .start((pass.cut.version, self.passes), async move {
                join_all(
                    outcome
                        .rows
                        .into_values()
                        .map(|rows| deliver(&endpoint, &control, rows)),
                )
                .await;
            });
        Ok((pass, outcome.deferred))
    }

    pub fn take_traffic(&mut self) -> Vec<(ViewId, Traffic)> {
        std::mem::take(&mut self.traffic)
    }
}

/// Sends `rows` until their worker has them, or has gone.
async fn deliver(endpoint: &Endpoint, control: &Control, rows: LateRows) {
    let address = |state: &ControlState| {
        let member = state.layout.workers.get(&rows.worker);
        member
            .filter(|_| state.delivered() < rows.version)
            .map(|it| it.node.address.clone())
    };
    let sections = rows.partitions.iter().flat_map(|(_, sections)| sections);
    let bytes: usize = sections.map(|section| section.rows.len()).sum();
    let mut time_limit = timing::FIRST_LOAD_TIMEOUT;
    while let Some(address) = address(&control.state()) {
        let call = endpoint.call(
            &address,
            Call::Late(rows.clone()),
            time_limit * (1 + bytes / BYTES_A_TIMEOUT) as u32,
        );
        if let Reply::Loaded = call.await {
            return;
        }
        time_limit = timing::MAX_LOAD_TIMEOUT.min(2 * time_limit);
        sleep(timing::LOAD_RETRY_PAUSE).await;
    }
}
