//! Reads the input of some versions again, for views whose deferred rows were lost with a router.
//!
//! It needs only the log, whose control state has the versions' positions and a duplicate filter from before them.
//! So it works without the checkpoint store, and beside the frames of newer versions. What it reads is queued as
//! deferred rows, and cells ignore those that they have already.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;

use anyhow::{Context, Result};
use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use skewproof_control::{ControlState, Cut, Footstep, Layout, Version, ViewId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::errands::Means;
use crate::partition_reader::Closed;
use crate::tape::Tape;

/// A job reads no further while this many of its versions are undelivered.
const VERSIONS_AHEAD: usize = 16;

/// For each of a job's views, the first version that it has yet to read.
type Wanted = RefCell<BTreeMap<ViewId, Version>>;

/// The input that some views take in one version.
pub struct Reread {
    pub views: Vec<ViewId>,
    pub cut: Cut,
    pub layout: Arc<Layout>,
    pub partitions: Vec<Closed>,
    /// To be kept until the rows have been delivered.
    pub turn: OwnedSemaphorePermit,
}

pub struct Rerouting {
    means: Means,
    jobs: FuturesUnordered<LocalBoxFuture<'static, Result<()>>>,
    wanted: Vec<Weak<Wanted>>,
    sender: mpsc::UnboundedSender<Reread>,
    read: mpsc::UnboundedReceiver<Reread>,
}

impl Rerouting {
    pub fn new(means: Means) -> Self {
        let (sender, read) = mpsc::unbounded_channel();
        Self {
            means,
            jobs: FuturesUnordered::new(),
            wanted: Vec::new(),
            sender,
            read,
        }
    }

    /// Starts on this router's partitions, for each of `views` from its version on.
    pub fn start(
        &mut self,
        state: Arc<ControlState>,
        mut views: BTreeMap<ViewId, Version>,
        through: Version,
    ) {
        let start_of = |view, from| state.start_of_rerouting(state.layout.views.get(&view)?, from);
        views.retain(|view, from| start_of(*view, *from).is_some());
        let starts = views
            .iter()
            .filter_map(|(view, from)| start_of(*view, *from));
        let Some(start) = starts.min_by_key(|it| it.version).cloned() else {
            return;
        };
        let (after, count) = (start.version, views.len());
        tracing::info!(
            "routing the versions after {after} again, up to {through}, for {count} views"
        );
        let wanted = Rc::new(RefCell::new(views));
        self.wanted.retain(|it| it.strong_count() > 0);
        self.wanted.push(Rc::downgrade(&wanted));
        let job = Job {
            means: self.means.clone(),
            sender: self.sender.clone(),
            state,
            wanted,
        };
        self.jobs.push(Box::pin(job.run(start, through)));
    }

    /// Each view with a version from which it is being read again.
    pub fn owed(&self) -> impl Iterator<Item = (ViewId, Version)> {
        self.wanted
            .iter()
            .filter_map(Weak::upgrade)
            .flat_map(|it| it.borrow().clone())
    }

    /// Runs the jobs until one has read a version. Cancel-safe.
    pub async fn next(&mut self) -> Reread {
        loop {
            tokio::select! {
                biased;
                Some(reread) = self.read.recv() => return reread,
                Some(ended) = self.jobs.next() => {
                    // The leader asks again, if the rows are still wanted.
                    if let Err(error) = ended {
                        tracing::warn!("lost rows could not be routed again: {error:#}");
                    }
                }
            }
        }
    }
}

struct Job {
    means: Means,
    sender: mpsc::UnboundedSender<Reread>,
    state: Arc<ControlState>,
    wanted: Rc<Wanted>,
}

impl Job {
    /// `start` is a full version.
    async fn run(self, start: Arc<Footstep>, through: Version) -> Result<()> {
        let (mut tapes, room) = (Vec::new(), Arc::new(Semaphore::new(VERSIONS_AHEAD)));
        for (partition, router) in (0..).zip(&self.state.layout.assignment) {
            if router.as_ref() == Some(self.means.endpoint.node()) {
                tapes.push((partition, self.tape_at(partition, &start).await?));
            }
        }
        let mut stride = Vec::<Closed>::new();
        for version in start.version + 1..=through.min(self.state.head()) {
            let step = self
                .state
                .footstep(version)
                .context("the trail has a hole")?;
            let mut closed = Vec::new();
            for (partition, tape) in &mut tapes {
                closed.push(self.close(*partition, tape, step).await?);
            }
            if step.stride.skipped == 0 {
                stride.clone_from(&closed);
            } else {
                for (whole, part) in stride.iter_mut().zip(&closed) {
                    whole.input.end = part.input.end;
                    whole.entries.extend_from_slice(&part.entries);
                }
            }
            for (is_framed, partitions) in [(true, &closed), (false, &stride)] {
                let takes = |(view, from): (&ViewId, &Version)| {
                    let is_taken = *from <= version && step.stride.is_taken_by(*view);
                    (is_taken && step.stride.frames(*view) == is_framed).then_some(*view)
                };
                let views = Vec::from_iter(self.wanted.borrow().iter().filter_map(takes));
                if !views.is_empty() {
                    // The receiver goes only with the jobs.
                    let _ = self.sender.send(Reread {
                        turn: room.clone().acquire_owned().await?,
                        views,
                        cut: step.cut(),
                        layout: self.state.layout.clone(),
                        partitions: partitions.clone(),
                    });
                }
            }
            self.means.pace.step().await;
            (self.wanted.borrow_mut().values_mut())
                .for_each(|from| *from = (version + 1).max(*from));
        }
        Ok(())
    }

    async fn tape_at(&self, partition: u32, start: &Footstep) -> Result<Tape> {
        let (means, start) = (&self.means, start.position(partition));
        let saved = match self.state.logged_filters.of(partition) {
            Some(filter) => {
                let bytes = filter.bytes().context("a logged filter is damaged")?;
                means.blobs.store().unpack(bytes).await?
            }
            None => Default::default(),
        };
        let mut tape = Tape::at(means, partition, saved);
        while tape.next_batch(start.offset, &means.pace).await?.is_some() {}
        tape.check(start)?;
        Ok(tape)
    }

    async fn close(&self, partition: u32, tape: &mut Tape, step: &Footstep) -> Result<Closed> {
        let (input, mut entries) = (tape.state().position..step.position(partition), Vec::new());
        while let Some(more) = tape.next_batch(input.end.offset, &self.means.pace).await? {
            entries.extend(more);
        }
        tape.check(input.end)?;
        Ok(Closed {
            partition,
            input,
            entries,
        })
    }
}
