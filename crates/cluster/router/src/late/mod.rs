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

mod arrears;
mod pass;
mod routing;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use skewproof_control::{ControlState, Layout, Version, ViewId, timing};
use skewproof_follower::Control;
use skewproof_hypercube::Traffic;
use skewproof_input::Malformed;
use skewproof_net::{Call, DeferredRows, Endpoint, LateRows, Part, Reply};
use skewproof_transfer::{Jobs, Pace};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use self::arrears::Arrears;
pub use self::pass::Pass;
use self::pass::{Outcome, Strider, Visit};
use crate::crew::Crew;
use crate::deferred;

/// Each further this many bytes earn a delivery as long again to be confirmed.
const BYTES_A_TIMEOUT: usize = 8 << 20;
/// About this much is sent at once, and the next waits for it to be confirmed, but only so long for each
/// `BYTES_A_TURN`. A connection whose queue overflowed would drop frames too.
const BYTES_AT_ONCE: usize = 16 << 20;
const LONGEST_TURN: Duration = Duration::from_millis(25);
const BYTES_A_TURN: usize = 1 << 20;
/// Even if strides are always waiting, no more than this many go before the next payment.
const PASSES_BETWEEN_PAYMENTS: u64 = 2;
/// One pass samples about this many views in turn, and those whose last pass took this long.
const SAMPLED_VIEWS: usize = 64;
const ALWAYS_SAMPLED_FROM: Duration = Duration::from_millis(5);

type Striders = BTreeMap<ViewId, Strider>;
type Routed = (Rc<Pass>, Visit, Striders, Result<Outcome, Malformed>);

pub struct Late {
    endpoint: Endpoint,
    control: Control,
    pace: Pace,
    crew: Crew,
    waiting: VecDeque<Pass>,
    /// `None` while a pass has them.
    striders: Option<Striders>,
    routing: Jobs<(), Routed>,
    arrears: Arrears,
    payment: Jobs<(), ()>,
    deliveries: Jobs<(Version, u64), ()>,
    /// How many strides have been routed, and how many had been at the last payment.
    passes: u64,
    paid_after: u64,
    traffic: Vec<(ViewId, Traffic)>,
    /// The time that all passes have taken.
    pub time: Duration,
}

impl Late {
    pub fn new(endpoint: Endpoint, control: Control, pace: Pace, crew: Crew) -> Self {
        Self {
            endpoint,
            control,
            pace,
            crew,
            waiting: VecDeque::new(),
            striders: Some(Striders::new()),
            routing: Jobs::default(),
            arrears: Arrears::default(),
            payment: Jobs::default(),
            deliveries: Jobs::default(),
            passes: 0,
            paid_after: 0,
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

    pub fn adopt(&mut self, layout: &Layout) {
        self.arrears.adopt(layout);
    }

    /// See [`Arrears::oldest`].
    pub fn owed(&self) -> impl Iterator<Item = (ViewId, Version)> {
        self.arrears.oldest()
    }

    fn start_next(&mut self) -> Option<()> {
        let known = self.striders.as_ref()?;
        let threads = self.crew.size().max(1) as u32;
        let cost_of = |view| {
            known
                .get(&view)
                .map_or(Duration::ZERO, |it| it.last_time / threads)
        };
        let may_pay =
            self.waiting.is_empty() || self.paid_after + PASSES_BETWEEN_PAYMENTS <= self.passes;
        let (pass, visit) = match may_pay.then(|| self.arrears.pay(cost_of)).flatten() {
            Some((pass, views)) => {
                self.paid_after = self.passes;
                (pass, Visit::Again(views))
            }
            None => (
                Rc::new(self.waiting.pop_front()?),
                Visit::First(self.arrears.views()),
            ),
        };
        let (mut striders, pace, crew) =
            (self.striders.take()?, self.pace.clone(), self.crew.clone());
        let job = async move {
            let outcome = pass.run(&visit, &mut striders, &pace, &crew).await;
            (pass, visit, striders, outcome)
        };
        self.routing.start((), self.pace.in_own_slices(job));
        Some(())
    }

    /// Runs until a pass has been routed. Returns it, and the views that must be deferred. Cancel-safe.
    pub async fn run(&mut self) -> Result<(Rc<Pass>, Vec<ViewId>), Malformed> {
        let (pass, visit, mut striders, outcome) = loop {
            tokio::select! {
                biased;
                () = &mut self.deliveries => {}
                () = &mut self.payment => {
                    self.arrears.paying = None;
                    self.start_next();
                }
                routed = &mut self.routing => break routed,
            }
        };
        let outcome = outcome?;
        let rows = outcome.rows.into_values().collect();
        match visit {
            Visit::First(_) => {
                self.sample(&mut striders);
                self.send(pass.cut.version, rows);
            }
            Visit::Again(mut views) => {
                // A cell that is named takes its rows for complete, even if there are none.
                views.retain(|it| !outcome.deferred.contains(it) && !outcome.owed.contains(it));
                self.pay(views.into_iter().collect(), rows);
            }
        }
        self.arrears.add(&pass, &outcome.owed);
        (self.striders, self.time) = (Some(striders), self.time + outcome.time);
        self.start_next();
        Ok((pass, outcome.deferred))
    }

    /// Sends `views` the rows that they were owed.
    fn pay(&mut self, views: Vec<ViewId>, all: Vec<LateRows>) {
        let (endpoint, control) = (self.endpoint.clone(), self.control.clone());
        self.payment.start((), async move {
            let large = Semaphore::new(deferred::MAX_LARGE_DELIVERIES);
            let deliver = |LateRows {
                               worker,
                               version,
                               partitions,
                               ..
                           }| {
                let part = Part {
                    index: 0,
                    is_last: true,
                };
                let rows = partitions
                    .into_iter()
                    .map(|(partition, sections)| DeferredRows {
                        version,
                        partition,
                        part,
                        sections,
                    });
                deferred::deliver(&endpoint, &control, &large, &views, worker, rows.collect())
            };
            in_turn(all, deliver).await;
        });
    }

    fn sample(&mut self, striders: &mut Striders) {
        self.passes += 1;
        let turns = striders.len().div_ceil(SAMPLED_VIEWS).max(1);
        for (number, (id, strider)) in (self.passes as usize..).zip(striders) {
            let is_next = number % turns == 0 || strider.last_time >= ALWAYS_SAMPLED_FROM;
            if std::mem::replace(&mut strider.compiled.is_sampled, is_next) {
                let traffic = Some(strider.compiled.take_traffic()).filter(|it| !it.is_empty());
                self.traffic.extend(traffic.map(|it| (*id, it)));
            }
        }
    }

    fn send(&mut self, version: Version, all: Vec<LateRows>) {
        let (endpoint, control) = (self.endpoint.clone(), self.control.clone());
        let delivered = control.state().delivered();
        self.deliveries.retain(|(version, _)| *version > delivered);
        self.deliveries.start((version, self.passes), async move {
            in_turn(all, |rows| deliver(&endpoint, &control, rows)).await;
        });
    }

    pub fn take_traffic(&mut self) -> Vec<(ViewId, Traffic)> {
        std::mem::take(&mut self.traffic)
    }
}

/// Delivers each worker's rows, but only a few megabytes at a time, so that no frame waits long behind them.
async fn in_turn<F: Future<Output = ()>>(all: Vec<LateRows>, deliver: impl Fn(LateRows) -> F) {
    let room = Semaphore::new(BYTES_AT_ONCE);
    let deliver = async |rows: LateRows| {
        let turn = room
            .acquire_many(size_of_rows(&rows).min(BYTES_AT_ONCE / 2) as u32)
            .await;
        let patience = LONGEST_TURN * (1 + size_of_rows(&rows) / BYTES_A_TURN) as u32;
        let mut delivering = std::pin::pin!(deliver(rows));
        if timeout(patience, &mut delivering).await.is_err() {
            drop(turn);
            delivering.await;
        }
    };
    join_all(all.into_iter().map(deliver)).await;
}

fn size_of_rows(rows: &LateRows) -> usize {
    let sections = rows.partitions.iter().flat_map(|(_, sections)| sections);
    sections.map(|section| section.rows.len()).sum()
}

/// Sends `rows` until their worker has them, or has gone.
async fn deliver(endpoint: &Endpoint, control: &Control, rows: LateRows) {
    let address = |state: &ControlState| {
        let member = state.layout.workers.get(&rows.worker);
        member
            .filter(|_| state.delivered() < rows.version)
            .map(|it| it.node.address.clone())
    };
    let bytes = size_of_rows(&rows);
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
