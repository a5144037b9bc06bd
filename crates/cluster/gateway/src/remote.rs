//! Sends a read's requests to the workers and routers, for one pinned version.
//!
//! If a cell has two copies and the chosen one is slow, the other is asked too, and the first answer
//! is taken (see `hedging.rs`). A one-off read sends it the same request. A subscription's request
//! means nothing to a copy that lacks its watches. So that copy is only asked whether it has the
//! version, and if it answers first, the subscription opens its searches there in the next round.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures::future::{FutureExt, try_join_all};
use skewproof_control::{
    Address, CellId, ControlState, Grid, GridId, Placement, Version, ViewId, WorkerId, timing,
};
use skewproof_follower::Control;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_input::{Progress, Tally};
use skewproof_net::{Call, Endpoint, InputQuestion, JointCalls, Reply, lock};
use skewproof_query::OnError;
use skewproof_serve::{Cells, Request, Response, Responses, Unavailable};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use tracing::Level;

use crate::Cost;
use crate::copies::Choices;
use crate::hedging::{Attempt, first_answers};
use crate::pins::Pin;

/// A one-off read that involves at least this many workers lets the transport batch its calls with
/// those of subscriptions.
const WIDE_READ_WORKERS: usize = 16;
/// Sending a request and its answer costs about as much as visiting this many rows.
const ROWS_FOR_A_REQUEST: u64 = 500;

/// How a read reaches other nodes. It waits long for each: a lost message or node shows by itself,
/// and asking again would only have a busy worker work out a large answer twice.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    pub endpoint: &'a Endpoint,
    pub control: &'a Control,
    pub pin: &'a Pin,
}

/// Where a view's rows are read from, and how.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Provider {
    /// The view itself, or a shared view.
    pub view: ViewId,
    pub on_error: OnError,
}

impl Provider {
    pub fn of(state: &ControlState, view: ViewId) -> Self {
        Self {
            view: state.provider(view).map_or(view, |it| it.view.id),
            on_error: state.catalog.options(view).on_error,
        }
    }
}

/// The subscriptions to one view, as its cells know them.
pub struct Reader {
    /// Cells keep a cache for each id.
    pub id: u64,
    pub choices: Choices,
}

/// A view's cells at the pinned version. It serves one read at a time, because it remembers which
/// copies that read's scans are in.
pub struct RemoteCells<'a> {
    remote: Remote<'a>,
    provider: Provider,
    grid: &'a Grid,
    reader: Option<u64>,
    choices: Choices,
    has_asked: AtomicBool,
    /// Its `entries` are those of the largest cell that has answered.
    cost: Arc<Mutex<Cost>>,
    later: OnceLock<Pin>,
    started: Instant,
}

impl<'a> Remote<'a> {
    /// The cells of `provider`. The `reader` is `None` for a one-off read.
    pub fn cells(
        self,
        provider: Provider,
        reader: Option<&Reader>,
    ) -> Result<RemoteCells<'a>, Unavailable> {
        let deployment = self.pin.state.layout.views.get(&provider.view);
        let deployment = deployment.filter(|it| self.pin.state.gap_under(it).is_none());
        let grid = deployment.and_then(|deployment| deployment.grid_at(self.pin.version()));
        let grid = grid.ok_or_else(|| Unavailable("the view was still being built".into()))?;
        let choices = reader.map(|it| it.choices.clone()).unwrap_or_default();
        choices.adopt(grid);
        Ok(RemoteCells {
            remote: self,
            provider,
            grid,
            reader: reader.map(|reader| reader.id),
            choices,
            has_asked: AtomicBool::new(false),
            cost: Arc::default(),
            later: OnceLock::new(),
            started: Instant::now(),
        })
    }

    /// Which records the version holds. Producers that have not moved `since` an earlier version
    /// may be left out.
    pub async fn progress(self, since: Option<Version>) -> Result<Vec<Progress>, Unavailable> {
        let mut progress = Vec::new();
        for reply in self.ask_routers(InputQuestion::Producers { since }).await? {
            match reply {
                Reply::Producers(part) => progress.extend(part),
                other => return Err(Unavailable(other.into_error())),
            }
        }
        Ok(progress)
    }

    /// The progress of every producer within one partition.
    pub async fn progress_in(self, partition: u32) -> Result<Vec<Progress>, Unavailable> {
        let question = InputQuestion::Producers { since: None };
        match self.ask_router(partition, question).await? {
            Reply::Producers(progress) => Ok(progress),
            reply => Err(Unavailable(reply.into_error())),
        }
    }

    /// The counts of each stream that the version holds any input for, by its id.
    pub async fn tallies(self) -> Result<BTreeMap<u64, Tally>, Unavailable> {
        let mut tallies = BTreeMap::<_, Tally>::new();
        let partitions = 0..self.pin.state.layout.assignment.len() as u32;
        for part in try_join_all(partitions.map(|it| self.tallies_in(it))).await? {
            for (stream, tally) in part {
                tallies.entry(stream).or_default().merge(&tally);
            }
        }
        Ok(tallies)
    }

    /// The counts of each stream within one partition.
    pub async fn tallies_in(self, partition: u32) -> Result<Vec<(u64, Tally)>, Unavailable> {
        match self.ask_router(partition, InputQuestion::Tallies).await? {
            Reply::Tallies(tallies) => Ok(tallies),
            reply => Err(Unavailable(reply.into_error())),
        }
    }

    async fn ask_routers(self, question: InputQuestion) -> Result<Vec<Reply>, Unavailable> {
        let partitions = 0..self.pin.state.layout.assignment.len() as u32;
        try_join_all(partitions.map(|partition| self.ask_router(partition, question))).await
    }

    async fn ask_router(
        self,
        partition: u32,
        question: InputQuestion,
    ) -> Result<Reply, Unavailable> {
        let router_in =
            |state: &ControlState| state.layout.assignment.get(partition as usize)?.clone();
        let router = router_in(&self.control.state());
        let gone = || Unavailable(format!("input partition {partition} has lost its router"));
        let address = &router.as_ref().ok_or_else(gone)?.address;
        let call = Call::Input {
            version: self.pin.version(),
            partition,
            question,
        };
        tokio::select! {
            biased;
            reply = self.endpoint.call(address, call, timing::READ_DEADLINE) => match reply {
                Reply::Refused(why) => Err(Unavailable(why)),
                reply => Ok(reply),
            },
            _ = self.control.until(|state| router_in(state) != router) => Err(gone()),
        }
    }
}

/// One request of a round trip.
struct Asked {
    /// Its index among the round trip's requests.
    place: usize,
    cell: CellId,
    other_copy: Option<Placement>,
    request: Request,
}

/// The outcome of the requests for one worker.
struct Answered {
    responses: Vec<(usize, Response)>,
    /// The copies that were too slow, each with the one that answered instead.
    changes: Vec<(CellId, CellId)>,
}

impl RemoteCells<'_> {
    /// The later version that the cells have already been asked about, if any.
    pub fn into_later(self) -> Option<Pin> {
        self.later.into_inner()
    }

    /// Fails if the grid is interrupted. Its workers refuse too, but only once they have heard of it,
    /// and until then they answer under the `on_error` that the view's sources had before.
    pub fn check_complete(&self) -> Result<(), Unavailable> {
        match self.grid.is_interrupted() {
            true => Err(Unavailable(
                "the view was catching up with its sources".into(),
            )),
            false => Ok(()),
        }
    }

    /// What the cells have done for this read so far.
    pub fn cost(&self) -> Cost {
        let cost = *lock(&self.cost);
        Cost {
            entries: cost.entries * self.grid.cells.len() as u64,
            ..cost
        }
    }

    fn address(&self, worker: WorkerId) -> Option<&Address> {
        let member = self.remote.pin.state.layout.workers.get(&worker)?;
        Some(&member.node.address)
    }

    fn call(&self, version: Version, requests: Vec<(CellId, Request)>) -> Call {
        Call::Read {
            version,
            reader: (self.reader).unwrap_or(self.remote.endpoint.node().incarnation),
            requests,
        }
    }

    /// Adds the requests for one worker's cells to `calls`.
    ///
    /// If the worker fails, a one-off read fails with it. A subscription is given missing responses
    /// instead, so that it hears the other workers out and keeps its watches there.
    fn ask_worker<'a>(
        &'a self,
        version: Version,
        worker: WorkerId,
        calls: &mut JointCalls<'a>,
        requests: Vec<Asked>,
        departure: oneshot::Receiver<()>,
    ) -> Attempt<Answered> {
        let is_standing = self.reader.is_some();
        let cells = Vec::from_iter(requests.iter().map(|asked| asked.cell));
        let (places, requests): (Vec<_>, Vec<_>) = (requests.into_iter())
            .map(|asked| (asked.place, (asked.cell, asked.request)))
            .unzip();
        let (call, choices) = (self.call(version, requests), self.choices.clone());
        let sent = self.address(worker).map(|to| calls.add(to, &call));
        Box::pin(async move {
            // The round trip before this one may have given up on the worker since the call was sent.
            let reply = match sent.filter(|_| !cells.iter().all(|cell| choices.has_left(*cell))) {
                None => None,
                Some(waiting) => tokio::select! {
                    biased;
                    reply = waiting.reply(timing::READ_DEADLINE) => Some(reply),
                    _ = departure => None,
                },
            };
            let responses =
                responses_in(reply, places.len()).or_else(
                    |Unavailable(why)| match is_standing {
                        true => Ok(vec![Response::missing(why); places.len()]),
                        false => Err(Unavailable(why)),
                    },
                )?;
            Ok(Answered {
                responses: places.into_iter().zip(responses).collect(),
                changes: Vec::new(),
            })
        })
    }

    /// The alternative to a call with these requests, if other copies can take all of them.
    fn ask_other_copies(
        &self,
        version: Version,
        requests: &[Asked],
        patience: Duration,
    ) -> Option<Attempt<Answered>> {
        let is_standing = self.reader.is_some();
        let (mut calls, mut changes) = (Vec::new(), Vec::new());
        for asked in requests {
            let other =
                (asked.other_copy).filter(|_| is_standing || !asked.request.continues_scan())?;
            let request = (!is_standing).then(|| (other.id, asked.request.clone()));
            let call = self.call(version, Vec::from_iter(request));
            calls.push((
                asked.place,
                other.worker,
                self.address(other.worker)?.clone(),
                call,
            ));
            changes.push((asked.cell, other.id));
        }
        let (endpoint, control) = (self.remote.endpoint.clone(), self.remote.control.clone());
        let ask = move |(place, worker, address, call): (usize, WorkerId, Address, Call)| {
            let (endpoint, control) = (endpoint.clone(), control.clone());
            async move {
                let reply = tokio::select! {
                    biased;
                    reply = endpoint.call(&address, call, timing::READ_DEADLINE) => Some(reply),
                    _ = control.until(|state| !state.layout.workers.contains_key(&worker)) => None,
                };
                let response = responses_in(reply, usize::from(!is_standing))?.pop();
                if is_standing {
                    // Both copies may only just have got the version, and this one had less to do.
                    sleep(patience / 2).await;
                }
                let slower = || Response::missing("another copy of a cell is faster".into());
                Ok((place, response.unwrap_or_else(slower)))
            }
        };
        Some(Box::pin(async move {
            let responses = try_join_all(calls.into_iter().map(ask)).await?;
            Ok(Answered { responses, changes })
        }))
    }
}

fn responses_in(reply: Option<Reply>, expected: usize) -> Result<Vec<Response>, Unavailable> {
    match reply {
        Some(Reply::Read(responses)) if responses.len() == expected => Ok(responses),
        Some(other) => Err(Unavailable(other.into_error())),
        None => Err(worker_lost()),
    }
}

/// The workers that may still answer for a grid. They are members, and have not been left behind.
fn holders(state: &ControlState, view: ViewId, grid: GridId) -> impl Fn(&WorkerId) -> bool {
    let mut grids = state
        .layout
        .views
        .get(&view)
        .into_iter()
        .flat_map(|it| &it.grids);
    let holders = (grids.find(|it| it.id == grid))
        .map(|grid| BTreeSet::from_iter(grid.copies().map(|(_, copy)| copy.worker)));
    move |worker| {
        state.layout.workers.contains_key(worker)
            && holders.as_ref().is_none_or(|all| all.contains(worker))
    }
}

/// Tells each call when its worker has been evicted or left behind. One wait on the control state
/// thus serves all the calls of a round trip, which are not each woken by every cut.
async fn tell_departures(
    control: Control,
    asked_under: Arc<ControlState>,
    (view, grid): (ViewId, GridId),
    mut calls: BTreeMap<WorkerId, oneshot::Sender<()>>,
) -> Infallible {
    let mut epoch = asked_under.layout.epoch;
    loop {
        let state = control.layout_after(epoch).await;
        let may_answer = holders(&state, view, grid);
        // Dropping the sender is the signal.
        calls.retain(|worker, _| may_answer(worker));
        epoch = state.layout.epoch;
    }
}

fn worker_lost() -> Unavailable {
    Unavailable("a worker that held part of the view was lost".into())
}

impl Cells for RemoteCells<'_> {
    fn version(&self) -> Version {
        self.remote.pin.version()
    }

    fn plan(&self) -> &Plan {
        &self.grid.plan
    }

    fn shared_plan(&self) -> Arc<Plan> {
        self.grid.plan.clone()
    }

    fn on_error(&self) -> OnError {
        self.provider.on_error
    }

    fn identity(&self, cell: CellIndex) -> u64 {
        self.choices.at(self.grid, cell).0.id
    }

    fn hold_later(&self) -> Option<Version> {
        let pin = self.remote.pin.newest();
        let grid = pin
            .state
            .layout
            .views
            .get(&self.provider.view)?
            .grid_at(pin.version())?;
        let is_same = (grid.id, &grid.cells, &grid.twins)
            == (self.grid.id, &self.grid.cells, &self.grid.twins);
        (is_same && pin.version() > self.version())
            .then(|| self.later.get_or_init(|| pin).version())
    }

    fn clock(&self) -> Duration {
        self.started.elapsed()
    }

    fn ask(&self, version: Version, requests: Vec<(CellIndex, Request)>) -> Responses {
        let mut by_worker: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
        for (place, (index, request)) in requests.into_iter().enumerate() {
            let (cell, other_copy) = self.choices.at(self.grid, index);
            by_worker.entry(cell.worker).or_default().push(Asked {
                place,
                cell: cell.id,
                other_copy,
                request,
            });
        }
        // Only a read's first round may wait to be batched. Otherwise every page of a large result
        // would wait.
        let is_first = !self.has_asked.swap(true, Ordering::Relaxed);
        let is_batched = self.reader.is_none() && is_first && by_worker.len() >= WIDE_READ_WORKERS;
        let members = &self.remote.control.state().layout.workers;
        let is_lost = |(worker, requests): (&WorkerId, &Vec<Asked>)| {
            !members.contains_key(worker) && requests.iter().any(|it| it.other_copy.is_none())
        };
        if self.reader.is_none() && by_worker.iter().any(is_lost) {
            // The read cannot succeed, so the other workers are spared their part of it.
            return Box::pin(std::future::ready(Err(worker_lost())));
        }
        let patience = match self.reader {
            Some(_) => self.choices.subscription_patience(),
            None => timing::HEDGE_READ_AFTER + timing::MAX_LINGER * u32::from(is_batched),
        };
        let mut departures = BTreeMap::new();
        let mut calls = JointCalls::new(self.remote.endpoint, version);
        let ask = |(worker, requests): (WorkerId, Vec<Asked>)| {
            let (sender, departure) = oneshot::channel();
            departures.insert(worker, sender);
            let alternative = self.ask_other_copies(version, &requests, patience);
            let call = self.ask_worker(version, worker, &mut calls, requests, departure);
            (call, alternative)
        };
        let answers = first_answers(by_worker.into_iter().map(ask).collect(), patience);
        // The calls are sent now, so that they keep their order among others even if they are awaited late.
        calls.send(is_batched);
        let (control, state) = (self.remote.control.clone(), self.remote.pin.state.clone());
        let watching = tell_departures(
            control,
            state,
            (self.provider.view, self.grid.id),
            departures,
        );
        let (choices, cost) = (self.choices.clone(), self.cost.clone());
        let traced = (self.reader.is_some() && tracing::enabled!(target: "stages", Level::TRACE))
            .then(|| (self.remote.endpoint.clone(), self.remote.pin.time_micros()))
            .filter(|_| version == self.version());
        let trace = move |stage: &str| {
            if let Some((endpoint, cut_micros)) = &traced {
                let age_us = endpoint.host().wall_micros().saturating_sub(*cut_micros);
                tracing::trace!(target: "stages", version, age_us, "{stage}");
            }
        };
        trace("asked");
        async move {
            let answers = tokio::select! {
                biased;
                never = watching => match never {},
                answers = answers => answers?,
            };
            trace("answered");
            let (mut responses, mut changes) = (Vec::new(), Vec::new());
            for answered in answers {
                responses.extend(answered.responses);
                changes.extend(answered.changes);
            }
            choices.change(&changes);
            let mut cost = lock(&cost);
            for (_, response) in &responses {
                cost.rows += ROWS_FOR_A_REQUEST + u64::from(response.rows_read);
                cost.entries = cost.entries.max(response.entries.into());
            }
            responses.sort_unstable_by_key(|(place, _)| *place);
            Ok(responses.into_iter().map(|(_, it)| it).collect())
        }
        .boxed()
    }
}
