//! Routes the rows that were left out of frames, one view at a time, and delivers them.
//!
//! Each deferred view has a queue of versions and a job that works through it in slices. The views
//! take turns, and live work comes between the slices, so a costly view delays only itself.
//!
//! A version with a large statement is routed and delivered a portion at a time (see `portions.rs`),
//! and only once the workers have applied the view's earlier versions. It waits here meanwhile, packed.
//!
//! # Why deferred rows arrive exactly once
//!
//! A version is queued with the layout under which its frames were built, so its rows are those that
//! the frames would have held. They are sent until the worker confirms them. A cell applies a
//! version only when it has all the parts of every partition that the frames said was deferred, and
//! takes only the first copy of each.
//!
//! If this router is lost, or drops a queue that has grown too long, the cells wait for ever. The
//! coordinator sees from the heartbeats that nobody has those rows. It has the view built again, or the rows
//! read from the log and queued here once more (see `rerouting.rs`).

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use skewproof_control::{ControlState, Cut, Layout, Version, ViewId, WorkerId, timing};
use skewproof_follower::Control;
use skewproof_hypercube::Traffic;
use skewproof_input::{Fresh, Malformed};
use skewproof_net::{Call, DeferredRows, Endpoint, Reply};
use skewproof_transfer::{Jobs, Pace, Workload};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use crate::frames::CompiledView;
use crate::partition_reader::Closed;
use crate::portions::{Portion, divide};
use crate::rerouting::Reread;

/// The most input that is kept for deferred views. They share it.
const MAX_BYTES: u64 = 128 << 20;
/// The same for views that might not survive being built again. Their own input is refused meanwhile.
pub const MAX_BYTES_FOR_ONLY_COPIES: u64 = 2 << 30;
/// And besides that, the most that is kept of large statements.
const MAX_STATEMENT_BYTES: u64 = 1 << 30;
/// Versions are routed together until they have this many records, to save round trips.
const BATCH_RECORDS: usize = 32 << 10;
/// Or until their records take this much when decoded. Each further this many bytes in a delivery
/// also earn it as long again to be confirmed.
const BATCH_BYTES: usize = 8 << 20;
/// How many deliveries of more than [`BATCH_BYTES`] may be on their way. More would fill the queue to
/// a worker, which then drops them and the frames behind them.
pub const MAX_LARGE_DELIVERIES: usize = 2;
/// A batch of versions is also ended at this number, so that a costly view shows progress.
const BATCH_VERSIONS: usize = 16;

/// One version's input, which the views that were deferred in it share.
struct Input {
    cut: Cut,
    layout: Arc<Layout>,
    portions: Vec<Portion>,
    has_large_statement: bool,
    records: usize,
    decoded_bytes: usize,
    /// The size of all the input that had been deferred before this.
    before: Sizes,
    /// If it has been read again, this keeps the reading from running far ahead.
    _turn: Option<OwnedSemaphorePermit>,
}

/// The packed size of some input.
#[derive(Clone, Copy, Default)]
struct Sizes {
    ordinary: u64,
    statements: u64,
}

/// What is routed and then delivered at once: some portions, each by its version and its index there.
type Round = Vec<(Rc<Input>, usize)>;

/// One view's versions, oldest first. A version stays until its rows have been confirmed.
type Queue = Rc<RefCell<VecDeque<Rc<Input>>>>;

/// What a job has done with one batch of versions.
struct Delivered {
    view: ViewId,
    compiled: CompiledView,
    records: usize,
    time: Duration,
}

pub struct Deferred {
    endpoint: Endpoint,
    control: Control,
    pace: Pace,
    queues: BTreeMap<ViewId, Queue>,
    /// The views that have been deferred and whose jobs are not running.
    idle: BTreeMap<ViewId, CompiledView>,
    traffic: Vec<(ViewId, Traffic)>,
    jobs: Jobs<ViewId, Result<Delivered, Malformed>>,
    sizes: Sizes,
    large_deliveries: Rc<Semaphore>,
}

impl Deferred {
    pub fn new(endpoint: Endpoint, control: Control, pace: Pace) -> Self {
        Self {
            endpoint,
            control,
            pace,
            queues: BTreeMap::new(),
            idle: BTreeMap::new(),
            traffic: Vec::new(),
            jobs: Jobs::default(),
            sizes: Sizes::default(),
            large_deliveries: Rc::new(Semaphore::new(MAX_LARGE_DELIVERIES)),
        }
    }

    /// Whether some of `view`'s rows have yet to be delivered.
    pub fn has(&self, view: ViewId) -> bool {
        self.queues.contains_key(&view)
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    /// The oldest version that each such view is owed.
    pub fn oldest(&self) -> BTreeMap<ViewId, Version> {
        let oldest =
            |(view, queue): (&ViewId, &Queue)| Some((*view, queue.borrow().front()?.cut.version));
        self.queues.iter().filter_map(oldest).collect()
    }

    /// Queues a version for each of `views`. Its frames were built under `layout`.
    pub fn add(
        &mut self,
        views: &[ViewId],
        cut: &Cut,
        layout: &Arc<Layout>,
        partitions: Vec<Closed>,
    ) -> Result<(), Malformed> {
        self.queue(views, cut, layout, partitions, None)
    }

    /// Queues a version that has been read again, for those of its views that `now` has the same cells of.
    pub fn add_reread(&mut self, mut it: Reread, now: &Layout) -> Result<(), Malformed> {
        let has_cells = |view: &ViewId| {
            now.views
                .get(view)
                .is_some_and(|view| view.emptied_at <= it.layout.epoch)
        };
        it.views.retain(has_cells);
        self.queue(&it.views, &it.cut, &it.layout, it.partitions, Some(it.turn))
    }

    fn queue(
        &mut self,
        views: &[ViewId],
        cut: &Cut,
        layout: &Arc<Layout>,
        partitions: Vec<Closed>,
        _turn: Option<OwnedSemaphorePermit>,
    ) -> Result<(), Malformed> {
        if views.is_empty() {
            return Ok(());
        }
        let entries = || partitions.iter().flat_map(|closed| &closed.entries);
        let (before, records) = (self.sizes, entries().map(Fresh::records).sum());
        self.sizes.ordinary += size_of::<Input>() as u64;
        for fresh in entries() {
            match fresh.is_large() {
                true => self.sizes.statements += fresh.bytes() as u64,
                false => self.sizes.ordinary += fresh.bytes() as u64,
            }
        }
        let has_large_statement = self.sizes.statements > before.statements;
        if has_large_statement {
            let mut report = self.endpoint.report();
            report.large_statement = report.large_statement.max(cut.version);
        }
        self.retain(|oldest, view| {
            let is_spared = layout
                .views
                .get(&view)
                .is_some_and(|it| it.may_be_only_copy());
            before.ordinary - oldest.before.ordinary
                < if is_spared {
                    MAX_BYTES_FOR_ONLY_COPIES
                } else {
                    MAX_BYTES
                }
                && before.statements - oldest.before.statements < MAX_STATEMENT_BYTES
        });
        let decoded_bytes = entries().map(Fresh::decoded_bytes).sum();
        let mut portions = Vec::new();
        for closed in partitions {
            portions.extend(divide(closed)?);
        }
        let input = Rc::new(Input {
            cut: cut.clone(),
            layout: layout.clone(),
            portions,
            has_large_statement,
            records,
            decoded_bytes,
            before,
            _turn,
        });
        for &view in views {
            let is_new = !self.has(view);
            let mut queue = self.queues.entry(view).or_default().borrow_mut();
            let at = queue.partition_point(|it| it.cut.version <= cut.version);
            // A version that was read again may be the very one for which the job's large statement waits.
            let overtakes_job = at < queue.len().min(BATCH_VERSIONS);
            queue.insert(at, input.clone());
            drop(queue);
            if is_new || overtakes_job {
                let compiled = self.idle.remove(&view);
                self.start(
                    view,
                    compiled.unwrap_or_else(|| CompiledView::new(&layout.views[&view])),
                );
            }
        }
        Ok(())
    }

    /// Cancels the work for views that have been dropped, or have lost their cells.
    pub fn adopt(&mut self, layout: &Layout) {
        self.idle.retain(|view, _| layout.needs_checkpoints(*view));
        self.retain(|oldest, view| {
            (layout.views.get(&view)).is_some_and(|it| it.emptied_at <= oldest.layout.epoch)
        });
    }

    /// Drops the queues, and cancels the jobs, of the views that fail `keep` with their oldest input.
    fn retain(&mut self, keep: impl Fn(&Input, ViewId) -> bool) {
        (self.queues).retain(|view, queue| queue.borrow().front().is_none_or(|it| keep(it, *view)));
        self.jobs.retain(|view| self.queues.contains_key(view));
    }

    /// The traffic that has been routed since the last call.
    pub fn take_traffic(&mut self) -> Vec<(ViewId, Traffic)> {
        let idle = self
            .idle
            .iter_mut()
            .map(|(view, it)| (*view, it.take_traffic()));
        let all = std::mem::take(&mut self.traffic).into_iter().chain(idle);
        all.filter(|(_, traffic)| !traffic.is_empty()).collect()
    }

    /// Runs the jobs until one has delivered a batch. Returns its view, the time that routing it
    /// took, and its number of records. Cancel-safe.
    pub async fn run(&mut self) -> Result<(ViewId, Duration, usize), Malformed> {
        let mut done = (&mut self.jobs).await?;
        let view = done.view;
        if self
            .queues
            .get(&view)
            .is_some_and(|it| !it.borrow().is_empty())
        {
            if self.traffic.iter().all(|(sampled, _)| *sampled != view) {
                self.traffic.push((view, done.compiled.take_traffic()));
            }
            self.start(view, done.compiled);
        } else {
            self.queues.remove(&view);
            self.idle.insert(view, done.compiled);
        }
        Ok((view, done.time, done.records))
    }

    /// Starts a job for the oldest versions in `view`'s queue.
    fn start(&mut self, view: ViewId, mut compiled: CompiledView) {
        let (queue, mut batch, mut records) = (self.queues[&view].clone(), Vec::new(), 0);
        let mut bytes = 0;
        for input in queue.borrow().iter().take(BATCH_VERSIONS) {
            if records < BATCH_RECORDS && bytes < BATCH_BYTES {
                records += input.records;
                bytes += input.decoded_bytes;
                batch.push(input.clone());
            }
        }
        let (endpoint, control, pace) = (
            self.endpoint.clone(),
            self.control.clone(),
            self.pace.clone(),
        );
        let turns = self.large_deliveries.clone();
        self.jobs.start(view, async move {
            let versions = batch.len();
            let is_critical = batch[0].layout.views[&view].is_never_suspended();
            let is_cheap = compiled.program().is_cheap_to_project();
            let workload = Workload {
                view,
                is_critical,
                is_cheap,
            };
            let mut time = Duration::ZERO;
            for round in rounds(batch) {
                let routing = pace.in_slices(endpoint.host(), workload, move || {
                    let mut rows = BTreeMap::new();
                    for (input, at) in round {
                        let portion = &input.portions[at];
                        compiled.route_deferred(&input.layout, &input.cut, portion, &mut rows)?;
                    }
                    Ok((compiled, rows))
                });
                let before = pace.charged_to(view);
                let routing = pace.in_turn(is_critical, pace.charged(view, routing));
                let (routed_by, rows) = routing.await?;
                compiled = routed_by;
                time += pace.charged_to(view).saturating_sub(before);
                let deliver = |(worker, rows)| {
                    deliver(
                        &endpoint,
                        &control,
                        &turns,
                        std::slice::from_ref(&view),
                        worker,
                        rows,
                    )
                };
                join_all(rows.into_iter().map(deliver)).await;
            }
            queue.borrow_mut().drain(..versions);
            Ok(Delivered {
                view,
                compiled,
                records,
                time,
            })
        });
    }
}

/// Ordinary versions share a round. Each portion of one with a large statement has its own.
fn rounds(batch: Vec<Rc<Input>>) -> Vec<Round> {
    let portions = |input: Rc<Input>| (0..input.portions.len()).map(move |at| (input.clone(), at));
    let portions = Vec::from_iter(batch.into_iter().flat_map(portions));
    let rounds =
        portions.chunk_by(|(a, _), (b, _)| !a.has_large_statement && !b.has_large_statement);
    rounds.map(<[_]>::to_vec).collect()
}

/// Sends `rows` until `worker` confirms them, or no longer has a cell of any of `views`.
pub async fn deliver(
    endpoint: &Endpoint,
    control: &Control,
    large_deliveries: &Semaphore,
    views: &[ViewId],
    worker: WorkerId,
    rows: Vec<DeferredRows>,
) {
    let address = |state: &ControlState| {
        let mut cells = (views.iter().filter_map(|it| state.layout.views.get(it)))
            .flat_map(|it| it.all_grids())
            .flat_map(|grid| grid.copies());
        let member = state.layout.workers.get(&worker);
        member
            .filter(|_| cells.any(|(_, cell)| cell.worker == worker))
            .map(|it| it.node.address.clone())
    };
    let sections = rows.iter().flat_map(|rows| &rows.sections);
    let bytes: usize = sections.map(|section| section.rows.len()).sum();
    let time_limit = timing::FIRST_LOAD_TIMEOUT * (1 + bytes / BATCH_BYTES) as u32;
    while let Some(address) = address(&control.state()) {
        let turn = match bytes > BATCH_BYTES {
            true => large_deliveries.acquire().await.ok(),
            false => None,
        };
        let call = Call::Deferred(views.to_vec(), rows.clone());
        if let Reply::Loaded = endpoint.call(&address, call, time_limit).await {
            return;
        }
        drop(turn);
        sleep(timing::LOAD_RETRY_PAUSE).await;
    }
}
