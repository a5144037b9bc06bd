//! A router's background jobs: sending history to new cells, saving its partitions for a
//! checkpoint, archiving input, telling whether a view could be built again, and logging a halt.

use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::Either;
use skewproof_control::{
    CheckpointPart, ControlState, GridId, HistorySource, Layout, Position, Saved, Version, ViewId,
    timing,
};
use skewproof_derive::Slices;
use skewproof_follower::Control;
use skewproof_log::Log;
use skewproof_net::{Caller, Endpoint, Reply, SourceReport};
use skewproof_transfer::{Blobs, Destinations, Jobs, Pace, StateSender};

use crate::archiver::Archiver;
use crate::crew::Crew;
use crate::derived::Snapshot;
use crate::errands::Means;
use crate::history::{Convoys, History};
use crate::padding;
use crate::partition_reader::PartitionReader;
use crate::recent::Recent;
use crate::{filters, origin};

/// A check that is still running after this many more have been started is given up.
const MAX_CHECKS: u64 = 64;

pub struct Background {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    blobs: Blobs,
    control: Control,
    pub pace: Pace,
    pub crew: Crew,
    destinations: Destinations,
    convoys: Rc<Convoys>,
    /// The running jobs. One that may be started again returns its key.
    jobs: Jobs<Job, Option<Job>>,
    /// The epoch of the last layout that was adopted.
    epoch: u64,
    /// How many checks of views have been started.
    checks: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    /// A build's source, and how many times it had been taken over when this router got it.
    History(GridId, usize, Option<u32>),
    Convoys,
    SavePartition(u32),
    LogFilter(u32),
    /// The version at which the archiving began, and a partition.
    Archive(Version, u32),
    /// The answering of a gateway, in one of [`MAX_CHECKS`] places.
    Check(u64),
    Pad(u32),
    Halt,
}

impl Background {
    pub fn new(endpoint: Endpoint, log: Arc<dyn Log>, blobs: Blobs, control: Control) -> Self {
        let (pace, mut jobs) = (Pace::default(), Jobs::default());
        let crew = Crew::new(endpoint.host());
        let convoys = Rc::new(Convoys::new(
            control.clone(),
            log.clone(),
            blobs.clone(),
            pace.clone(),
            crew.clone(),
        ));
        let running = convoys.clone();
        jobs.start(Job::Convoys, async move { match running.run().await {} });
        Self {
            endpoint,
            log,
            blobs,
            control,
            pace,
            destinations: Destinations::default(),
            convoys,
            crew,
            jobs,
            epoch: 0,
            checks: 0,
        }
    }

    /// Whether some job takes a slice of time whenever the router yields.
    pub fn is_busy(&self) -> bool {
        self.pace.has_long_jobs() || !self.convoys.is_idle()
    }

    /// Runs the jobs until one of them ends. Cancel-safe.
    pub async fn run(&mut self) {
        if let Some(ended) = (&mut self.jobs).await {
            self.jobs.retain(|job| *job != ended);
        }
    }

    pub fn means(&self) -> Means {
        Means {
            convoys: self.convoys.clone(),
            room: tokio::sync::Semaphore::new(crate::errands::MAX_LARGE_STAND_INS).into(),
            endpoint: self.endpoint.clone(),
            log: self.log.clone(),
            blobs: self.blobs.clone(),
            control: self.control.clone(),
            pace: self.pace.clone(),
        }
    }

    /// Starts this router's sources in the layout's builds, and stops those of builds that have ended.
    pub fn adopt(&mut self, layout: &Layout, recent: &Recent) {
        if std::mem::replace(&mut self.epoch, layout.epoch) == layout.epoch {
            return;
        }
        self.jobs
            .retain(|job| !matches!(job, Job::History(grid, ..) if !layout.is_building(*grid)));
        self.endpoint.report().forget_ended_builds(layout);
        self.destinations.adopt(layout);
        for (deployment, build) in layout.builds() {
            for (index, source) in build.sources.iter().enumerate() {
                let grid = build.grid.id;
                let job = Job::History(grid, index, build.takeovers_of(index));
                if source.router() != Some(self.endpoint.node()) || self.jobs.has(&job) {
                    continue;
                }
                let endpoint = self.endpoint.clone();
                let state_sender = StateSender::new(
                    endpoint.clone(),
                    (layout, &self.destinations),
                    deployment.view.clone(),
                    build,
                    index,
                );
                let (pace, control) = (self.pace.clone(), self.control.clone());
                let delivery = match source {
                    HistorySource::Replay {
                        partition,
                        from,
                        to,
                        ..
                    } => {
                        let (convoys, blobs) = (self.convoys.clone(), self.blobs.clone());
                        History::new(
                            convoys,
                            blobs,
                            pace,
                            deployment,
                            (build, index),
                            state_sender,
                        )
                        .deliver((*partition, *from, *to), recent, control)
                        .boxed_local()
                    }
                    HistorySource::Views { slices, .. } => {
                        let slices = Slices {
                            count: layout.assignment.len() as u32,
                            chosen: slices.clone(),
                        };
                        Snapshot::new(deployment, build, pace, state_sender)
                            .deliver(endpoint.clone(), control, slices)
                            .boxed_local()
                    }
                    HistorySource::Cell(_)
                    | HistorySource::Checkpoint { .. }
                    | HistorySource::Attach { .. } => continue,
                };
                let delivery = self.pace.charged(deployment.view.id, delivery);
                let delivery = match layout.is_favoured(deployment) {
                    true => Either::Left(delivery),
                    false => Either::Right(self.pace.in_turn(!layout.has_critical(), delivery)),
                };
                self.jobs.start(job, async move {
                    let outcome = delivery.await;
                    endpoint.report().sources.push(SourceReport {
                        grid,
                        source: index,
                        outcome,
                    });
                    endpoint.hurry_report();
                    None
                });
            }
        }
    }

    /// Saves a partition's state as of the version that its reader has just closed.
    pub fn save_partition(&mut self, index: u32, reader: &PartitionReader) {
        let (version, state) = (reader.version(), reader.closed().clone());
        let (blobs, endpoint) = (self.blobs.clone(), self.endpoint.clone());
        let control = self.control.state();
        self.jobs.start(Job::SavePartition(index), async move {
            let seen = &state.seen;
            let records = seen.streams().map(|id| (id, seen.records(id))).collect();
            let input_bytes = Vec::from_iter(state.input_bytes.clone());
            let outlasting = origin::outlasting_views(&state, &control);
            let leaving = origin::leaving_times(&state, &control);
            let outcome = blobs.write(version, state).await;
            let saved = Saved {
                version,
                part: CheckpointPart::Partition(index),
                outcome: outcome.map(|blob| (blob.into(), blob.bytes())),
                records,
                input_bytes,
                outlasting,
                leaving,
                end: None,
                is_attachable: false,
            };
            report_saved(&endpoint, saved);
            None
        });
    }

    /// Brings the control log's copy of a partition's filter up to the newest checkpoint.
    pub fn log_filter(&mut self, index: u32, reader: &mut PartitionReader, state: &ControlState) {
        let job = Job::LogFilter(index);
        if let Some(start) = (reader.unlogged_filter(state)).filter(|_| !self.jobs.has(&job)) {
            let (blobs, control, start) = (self.blobs.clone(), self.control.clone(), start.clone());
            self.jobs.start(job, async move {
                filters::log_copy(&blobs, &control, index, start).await;
                Some(job)
            });
        }
    }

    /// Archives this router's partitions if the control state asks for that. Each is tried once.
    /// If that fails, the leader asks again, for less.
    pub fn archive(&mut self, state: &Arc<ControlState>) {
        let task = (state.retention.archiving.as_ref()).filter(|task| task.written.is_none());
        let own = (0..).zip(&state.layout.assignment);
        let own = own.filter(|(_, router)| router.as_ref() == Some(self.endpoint.node()));
        let wanted = own.filter_map(|(partition, _)| Some((task?, partition)));
        let wanted = Vec::from_iter(wanted);
        self.jobs.retain(|job| match *job {
            Job::Archive(version, partition) => {
                (wanted.iter()).any(|(task, own)| (task.version, *own) == (version, partition))
            }
            _ => true,
        });
        for (task, partition) in wanted {
            let job = Job::Archive(task.version, partition);
            if self.jobs.has(&job) {
                continue;
            }
            let archiver = Archiver {
                log: self.log.clone(),
                blobs: self.blobs.clone(),
                pace: self.pace.clone(),
                state: state.clone(),
                task: task.clone(),
                partition,
            };
            let endpoint = self.endpoint.clone();
            self.jobs.start(job, async move {
                let part = CheckpointPart::Archive(partition);
                let failed = |why| Saved::new(archiver.task.version, part, Err(why));
                report_saved(&endpoint, archiver.run().await.unwrap_or_else(failed));
                None
            });
        }
    }

    /// Appends some empty entries to a partition, in place of any that are still on their way.
    pub fn pad(&mut self, partition: u32) {
        let log = self.log.clone();
        self.jobs.start(Job::Pad(partition), async move {
            padding::pad(&*log, partition).await;
            None
        });
    }

    /// Tells `caller` whether `view` could be built again, once `offset` control entries have been read.
    pub fn check_rebuildable(&mut self, caller: Caller, view: ViewId, offset: u64) {
        let (blobs, control) = (self.blobs.clone(), self.control.clone());
        let endpoint = self.endpoint.clone();
        let checking = async move {
            loop {
                let state = control.until(|state| state.mark.offset >= offset).await;
                let answer = origin::check(&blobs, &state, view).await;
                // The blobs of an origin that has been left may have been deleted while they were read.
                if answer.is_ok() || control.state().new_origin() == state.new_origin() {
                    return answer;
                }
            }
        };
        self.checks += 1;
        let job = Job::Check(self.checks % MAX_CHECKS);
        self.jobs.start(job, async move {
            let answer = tokio::time::timeout(timing::REBUILD_CHECK_DEADLINE, checking).await;
            let late = |_| Reply::Refused("the checkpoint store does not answer".into());
            endpoint.reply(&caller, answer.map_or_else(late, Reply::Rebuildable));
            None
        });
    }

    /// Logs a loss. See [`Control::halt`].
    pub fn halt(&mut self, partition: u32, read: Position, why: String) {
        let control = self.control.clone();
        self.jobs.start(Job::Halt, async move {
            control.halt(partition, read, why).await;
            Some(Job::Halt)
        });
    }

    pub fn is_halting(&self) -> bool {
        self.jobs.has(&Job::Halt)
    }
}

/// Puts a part's outcome in the heartbeats, in place of its previous one.
fn report_saved(endpoint: &Endpoint, saved: Saved) {
    let mut report = endpoint.report();
    report.saved.retain(|earlier| earlier.part != saved.part);
    report.saved.push(saved);
}
