//! A worker holds cells. It applies versions in order, answers reads, and decides nothing.
//!
//! It never touches the log and keeps nothing on disk. A worker that was paused or cut off is
//! harmless when it wakes: its cells are still exact at the versions that they have applied, no
//! current layout names them, and it drops them as soon as it sees one.

mod amendment;
mod assembly;
mod cells;
mod errands;
mod export;
mod loader;
mod saver;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use skewproof_serve::Request;
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval};

use self::assembly::Assembly;
use self::cells::Cells;
use self::errands::Errands;
use self::loader::Loading;
use crate::control::{CellId, Layout, Patched, WorkerId};
use crate::endpoint::{Caller, HEARTBEAT_INTERVAL, Incoming};
use crate::message::{Call, Load, Notice, Reply};
use crate::{Endpoint, Version};

const MOST_PARKED_READS: usize = 4096;
/// Each source has one piece in flight to a cell, so this is passed only by repeats.
const MOST_WAITING_LOADS: usize = 2048;
const MOST_MESSAGES_AT_ONCE: usize = 256;
/// A worker that another cluster invites gives up its own after this long without a message.
const ORPHANED_AFTER: Duration = Duration::from_secs(5);

/// Runs a worker. Once its cells hold `memory_limit` bytes, the cluster refuses further input.
pub async fn run(
    endpoint: Endpoint,
    mut inbox: mpsc::Receiver<Bytes>,
    memory_limit: Option<u64>,
) -> anyhow::Result<()> {
    let mut worker = Worker {
        errands: Errands::new(endpoint.clone()),
        endpoint,
        memory_limit,
        layout: Arc::default(),
        patched: Patched::new(&Layout::default()),
        member: None,
        invited_since: None,
        assembly: Assembly::default(),
        cells: Cells::default(),
        reads: VecDeque::new(),
        loads: VecDeque::new(),
    };
    let mut ticks = interval(HEARTBEAT_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let has_work = worker.has_version() || !worker.loads.is_empty();
        let mut ticked = false;
        tokio::select! {
            biased;
            () = worker.errands.run() => {}
            _ = ticks.tick() => ticked = true,
            () = tokio::task::yield_now(), if has_work => {}
            incoming = worker.endpoint.receive(&mut inbox), if !has_work => worker.handle(incoming),
        }
        for _ in 0..MOST_MESSAGES_AT_ONCE {
            let Some(incoming) = worker.endpoint.try_receive(&mut inbox) else {
                break;
            };
            worker.handle(incoming);
        }
        anyhow::ensure!(
            (worker.invited_since).is_none_or(|(first, last)| last < first + ORPHANED_AFTER),
            "this worker's cluster is silent, and its coordinators now serve another: restart it"
        );
        worker.catch_up();
        worker.step()?;
        if ticked {
            worker.tick();
        }
    }
}

struct Worker {
    endpoint: Endpoint,
    memory_limit: Option<u64>,
    layout: Arc<Layout>,
    patched: Patched,
    member: Option<WorkerId>,
    /// The first and the last invitation from another cluster since its own sent anything.
    invited_since: Option<(Instant, Instant)>,
    assembly: Assembly,
    cells: Cells,
    reads: VecDeque<Read>,
    loads: VecDeque<(Caller, Load)>,
    errands: Errands,
}

/// A read that is waiting for its version.
struct Read {
    caller: Caller,
    version: Version,
    reader: u64,
    requests: Vec<(CellId, Request)>,
}

impl Worker {
    fn applied(&self) -> Version {
        self.assembly.applied(self.member)
    }

    fn has_version(&self) -> bool {
        self.assembly.is_ready(&self.layout, self.member)
    }

    fn tell(&self, node: &str, notice: Notice) {
        self.endpoint.host().send(node, self.endpoint.seal(notice));
    }

    fn handle(&mut self, incoming: Incoming) {
        let invited_since = self.invited_since.take();
        match incoming {
            Incoming::Notice(_, Notice::Invitation(_)) => {
                let now = Instant::now();
                self.invited_since = Some((invited_since.map_or(now, |(first, _)| first), now));
            }
            Incoming::Notice(_, Notice::Frame(frame)) => self.assembly.add(frame, Instant::now()),
            Incoming::Notice(router, Notice::Probe) => self.tell(&router, Notice::Probe),
            Incoming::Notice(router, Notice::Sent { asking, lanes }) => {
                if let Some(worker) = self.member
                    && self.assembly.has_lost(asking, &lanes)
                {
                    let after = self.applied();
                    self.tell(&router, Notice::Resend { worker, after });
                }
            }
            Incoming::Notice(_, Notice::Layout(layout)) if layout.epoch > self.patched.epoch() => {
                self.patched = Patched::new(&layout);
            }
            Incoming::Notice(_, Notice::Patch(patch)) => {
                if let Err(error) = self.patched.apply(&patch) {
                    tracing::warn!("dropped a change of layout: {error}");
                }
            }
            Incoming::Call(
                caller,
                Call::Read {
                    version,
                    reader,
                    requests,
                },
            ) => {
                if self.reads.len() == MOST_PARKED_READS {
                    self.reads.pop_front();
                }
                self.reads.push_back(Read {
                    caller,
                    version,
                    reader,
                    requests,
                });
            }
            Incoming::Call(caller, Call::Load(load)) if self.loads.len() < MOST_WAITING_LOADS => {
                self.loads.push_back((caller, load));
            }
            Incoming::Notice(..) | Incoming::Call(..) => {}
        }
    }

    /// Moves to the newest layout that has come, or forgets it if it is not sound.
    fn catch_up(&mut self) {
        let epoch = self.patched.epoch();
        if epoch == self.layout.epoch {
            return;
        }
        let is_next = |layout: &Layout| {
            layout.epoch == epoch && epoch > self.layout.epoch && layout.is_sound(&self.layout)
        };
        match self.patched.decode().ok().filter(is_next) {
            Some(layout) => self.adopt(Arc::new(layout)),
            None => self.patched = Patched::new(&self.layout),
        }
    }

    fn adopt(&mut self, layout: Arc<Layout>) {
        let member = layout.member(self.endpoint.node());
        self.member = member.map(|(id, _)| id);
        if self.member.is_none() {
            self.endpoint.hurry_report();
        }
        if let Some((id, member)) = member {
            self.assembly.join(id, member.joined);
        }
        self.cells.adopt(&layout, self.member);
        self.errands.adopt(&layout, &self.cells);
        self.layout = layout;
        self.start_exports();
    }

    /// Applies at most one version, so that messages are never kept waiting for more than that.
    fn step(&mut self) -> anyhow::Result<()> {
        let started = Instant::now();
        self.report_progress(true);
        self.answer_reads();
        if let Some((version, parts)) = self.assembly.take(&self.layout, self.member) {
            self.cells.apply(version, &parts)?;
            self.answer_reads();
            self.start_exports();
            if let Some(round) = parts.round {
                self.errands
                    .start_saves(&self.layout, &mut self.cells, version, round);
            }
            self.errands.pace.earn(started.elapsed());
        }
        let deadline = Instant::now() + started.elapsed() / 2;
        while let Some((caller, load)) = self.loads.pop_front() {
            let from_afar = caller.address != self.endpoint.node().address;
            match self.cells.load(&load, from_afar)? {
                Loading::Unfinished => self.loads.push_front((caller, load)),
                Loading::Finished => self.endpoint.reply(&caller, Reply::Loaded),
                Loading::Refused => {
                    let refusal = Reply::Refused("the cell is not here".into());
                    self.endpoint.reply(&caller, refusal);
                }
            }
            if Instant::now() >= deadline {
                break;
            }
        }
        self.report_progress(self.has_version() || self.assembly.is_receiving(Instant::now()));
        Ok(())
    }

    fn answer_reads(&mut self) {
        let applied = self.applied();
        for _ in 0..self.reads.len() {
            let Some(read) = self.reads.pop_front() else {
                break;
            };
            if read.version > applied {
                self.reads.push_back(read);
                continue;
            }
            let Read {
                caller,
                version,
                reader,
                requests,
            } = read;
            let responses = (requests.into_iter())
                .map(|(cell, request)| self.cells.answer(cell, reader, version, request))
                .collect::<Option<_>>();
            let refusal = || Reply::Refused(format!("a cell no longer holds version {version}"));
            self.endpoint
                .reply(&caller, responses.map_or_else(refusal, Reply::Read));
        }
    }

    fn start_exports(&mut self) {
        let applied = self.applied();
        self.errands
            .start_exports(&self.layout, &mut self.cells, applied);
    }

    fn report_progress(&self, busy: bool) {
        let mut report = self.endpoint.report();
        (report.member, report.epoch) = (self.member, self.layout.epoch);
        (report.version, report.busy) = (self.applied(), busy);
    }

    fn tick(&mut self) {
        let now = Instant::now();
        self.cells.forget_idle_readers(now);
        if self.member.is_some() {
            let (asking, overdue) = self.assembly.overdue(&self.layout, now);
            let routers = overdue
                .iter()
                .filter_map(|lane| self.layout.lanes[*lane as usize].as_ref());
            for router in BTreeSet::from_iter(routers.map(|router| &router.address)) {
                self.tell(router, Notice::Overdue { asking });
            }
        }
        let views = self.cells.work();
        let held: u64 = views.iter().map(|view| view.state_bytes).sum();
        let mut report = self.endpoint.report();
        report.strain = self
            .memory_limit
            .filter(|limit| held >= *limit)
            .map(|limit| {
                format!(
                    "{} has reached its memory limit of {limit} bytes",
                    self.endpoint.node().name
                )
            });
        report.views = views;
    }
}
