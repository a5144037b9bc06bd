//! Asks workers and routers about one version.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use futures::future::try_join_all;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_input::Progress;
use skewproof_query::Row;
use skewproof_serve::{Cells, Request, Response, Responses, Unavailable};
use tokio::time::sleep;

use super::convoy::{Convoy, LONGEST_WAIT};
use super::pins::Pin;
use super::{READ_DEADLINE, producers};
use crate::control::{Control, ControlState, Grid, ViewId, WorkerId};
use crate::message::{Call, Reply};
use crate::node::Address;
use crate::{Endpoint, Version};

/// How a read reaches other nodes. It waits long for each: a lost message or node shows by itself,
/// and asking again would only have a busy worker work out a large answer twice.
#[derive(Clone, Copy)]
pub struct Remote<'a> {
    pub endpoint: &'a Endpoint,
    pub control: &'a Control,
    pub convoy: &'a Arc<Convoy>,
    pub pin: &'a Pin,
}

/// A view's cells at the pinned version.
pub struct RemoteCells<'a> {
    remote: Remote<'a>,
    view: ViewId,
    grid: &'a Grid,
    reader: Option<u64>,
    has_asked: AtomicBool,
    later: OnceLock<Pin>,
}

impl<'a> Remote<'a> {
    /// The cells of `view`, which keep a cache for each `reader`. A one-off read is none.
    pub fn cells(self, view: ViewId, reader: Option<u64>) -> Result<RemoteCells<'a>, Unavailable> {
        let deployment = self.pin.state.layout.views.get(&view);
        let grid = deployment.and_then(|deployment| deployment.grid_at(self.pin.version()));
        let grid = grid.ok_or_else(|| Unavailable("the view was still being built".into()))?;
        Ok(RemoteCells {
            remote: self,
            view,
            grid,
            reader,
            has_asked: AtomicBool::new(false),
            later: OnceLock::new(),
        })
    }

    /// Which records of one partition the version holds. Producers that have not moved `since` an
    /// earlier version may be left out.
    pub async fn progress(
        self,
        partition: u32,
        since: Option<Version>,
    ) -> Result<Vec<Progress>, Unavailable> {
        let router_in = |state: &ControlState| state.layout.lanes.get(partition as usize)?.clone();
        let router = router_in(&self.control.state());
        let gone = || Unavailable(format!("input partition {partition} has lost its router"));
        let address = &router.as_ref().ok_or_else(gone)?.address;
        let call = Call::Producers {
            version: self.pin.version(),
            partition,
            since,
        };
        tokio::select! {
            biased;
            reply = self.endpoint.call(address, call, READ_DEADLINE) => match reply {
                Reply::Producers(progress) => Ok(progress),
                other => Err(Unavailable(other.complaint())),
            },
            _ = self.control.until(|state| router_in(state) != router) => Err(gone()),
        }
    }

    /// The same for every partition.
    pub async fn all_progress(self, since: Option<Version>) -> Result<Vec<Progress>, Unavailable> {
        let partitions = 0..self.pin.state.layout.lanes.len() as u32;
        let asks = partitions.map(|partition| self.progress(partition, since));
        Ok(try_join_all(asks).await?.into_iter().flatten().collect())
    }

    /// The rows of `skewproof.producers`.
    pub async fn producers(self) -> Result<Vec<Row>, Unavailable> {
        let rows = producers::rows(&self.pin.state.catalog, self.all_progress(None).await?);
        Ok(rows.map(|(_, row)| row).collect())
    }
}

impl RemoteCells<'_> {
    /// The later version that the cells have been asked about, if any.
    pub fn into_later(self) -> Option<Pin> {
        self.later.into_inner()
    }

    fn address(&self, worker: WorkerId) -> Option<Address> {
        let member = self.remote.pin.state.layout.workers.get(&worker)?;
        Some(member.node.address.clone())
    }

    /// Whether calls to this many workers are to wait for the convoy. A read's later rounds never do.
    fn may_wait(&self, workers: usize) -> bool {
        if self.reader.is_some() {
            self.remote.convoy.note_round(workers);
            return false;
        }
        !self.has_asked.swap(true, Ordering::Relaxed) && self.remote.convoy.takes(workers)
    }

    /// Asks one worker about its cells. Each request and response has its place in the whole ask.
    fn ask_worker(
        &self,
        version: Version,
        worker: WorkerId,
        may_wait: bool,
        requests: Vec<(usize, (CellIndex, Request))>,
    ) -> impl Future<Output = Result<Vec<(usize, Response)>, Unavailable>> + use<> {
        let Remote {
            endpoint, convoy, ..
        } = self.remote;
        let (places, requests): (Vec<_>, Vec<_>) = (requests.into_iter())
            .map(|(place, (index, request))| (place, (self.grid.cells[index].id, request)))
            .unzip();
        let call = Call::Read {
            version,
            reader: self.reader.unwrap_or(endpoint.node().incarnation),
            requests,
        };
        let started = self.address(worker).map(|address| {
            let (message, waiting) = endpoint.prepare_call(call);
            match may_wait {
                true => convoy.board(&address, message),
                false => convoy.lead(endpoint.host(), &address, message),
            }
            (waiting, address)
        });
        async move {
            let (waiting, address) = started.ok_or_else(worker_lost)?;
            match waiting.reply(&address, READ_DEADLINE).await {
                Reply::Read(responses) if responses.len() == places.len() => {
                    Ok(places.into_iter().zip(responses).collect())
                }
                other => Err(Unavailable(other.complaint())),
            }
        }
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

    fn identity(&self, cell: CellIndex) -> u64 {
        self.grid.cells[cell].id
    }

    fn hold_later(&self) -> Option<Version> {
        let pin = self.remote.pin.newest();
        let grid = pin
            .state
            .layout
            .views
            .get(&self.view)?
            .grid_at(pin.version())?;
        let is_same = grid.id == self.grid.id;
        (is_same && pin.version() > self.version())
            .then(|| self.later.get_or_init(|| pin).version())
    }

    fn ask(&self, version: Version, requests: Vec<(CellIndex, Request)>) -> Responses {
        let mut by_worker: BTreeMap<WorkerId, Vec<_>> = BTreeMap::new();
        for (place, request) in requests.into_iter().enumerate() {
            by_worker
                .entry(self.grid.cells[request.0].worker)
                .or_default()
                .push((place, request));
        }
        let workers: Vec<WorkerId> = by_worker.keys().copied().collect();
        let may_wait = self.may_wait(workers.len());
        let boarded = workers.iter().filter(|_| may_wait);
        let boarded = Vec::from_iter(boarded.filter_map(|worker| self.address(*worker)));
        let (convoy, endpoint) = (self.remote.convoy.clone(), self.remote.endpoint.clone());
        let late_flush = async move {
            sleep(LONGEST_WAIT).await;
            convoy.flush(endpoint.host(), boarded.iter());
            std::future::pending().await
        };
        let one_is_lost = move |state: &ControlState| {
            workers
                .iter()
                .any(|id| !state.layout.workers.contains_key(id))
        };
        let ask = |(worker, requests)| self.ask_worker(version, worker, may_wait, requests);
        let asks = try_join_all(Vec::from_iter(by_worker.into_iter().map(ask)));
        let control = self.remote.control.clone();
        Box::pin(async move {
            let mut responses: Vec<_> = tokio::select! {
                biased;
                _ = control.until(one_is_lost) => return Err(worker_lost()),
                never = late_flush, if may_wait => never,
                responses = asks => responses?.into_iter().flatten().collect(),
            };
            responses.sort_unstable_by_key(|(place, _)| *place);
            Ok(responses
                .into_iter()
                .map(|(_, response)| response)
                .collect())
        })
    }
}
