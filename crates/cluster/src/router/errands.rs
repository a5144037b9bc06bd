//! A router's background work on the log: history for new cells, checkpoint writes, and a halt.

use std::sync::Arc;

use bytes::Bytes;
use skewproof_log::Log;

use super::history::History;
use super::lane::Lane;
use super::recent::Recent;
use crate::Endpoint;
use crate::checkpoint::{self, Blob, Part, Saved};
use crate::control::{Control, GridId, Layout};
use crate::courier::Courier;
use crate::endpoint::Caller;
use crate::message::{Reply, SourceReport};
use crate::pace::{Jobs, Pace};
use crate::reading::pause_for_log;

const MOST_STORES: usize = 64;

pub struct Errands {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    control: Control,
    pub pace: Pace,
    /// A store yields its key, which is then forgotten.
    jobs: Jobs<Job, Option<Job>>,
    stores: usize,
    /// Of the layout last adopted.
    epoch: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    History(GridId, usize),
    SaveLane(u32),
    Store(u64),
    Halt,
}

impl Errands {
    pub fn new(endpoint: Endpoint, log: Arc<dyn Log>, control: Control) -> Self {
        Self {
            endpoint,
            log,
            control,
            pace: Pace::default(),
            jobs: Jobs::default(),
            stores: 0,
            epoch: 0,
        }
    }

    /// Runs the errands until one ends. Cancel-safe.
    pub async fn run(&mut self) {
        if let Some(store) = (&mut self.jobs).await {
            self.stores -= 1;
            self.jobs.retain(|job| *job != store);
        }
    }

    /// Starts this router's sources in the layout's builds, and stops those of builds that have ended.
    pub fn adopt(&mut self, layout: &Layout, recent: &Recent) {
        if std::mem::replace(&mut self.epoch, layout.epoch) == layout.epoch {
            return;
        }
        self.jobs
            .retain(|job| !matches!(job, Job::History(grid, _) if !layout.is_building(*grid)));
        self.endpoint.report().forget_ended_builds(layout);
        for (deployment, build) in layout.builds() {
            for (index, source) in build.sources.iter().enumerate() {
                let (grid, job) = (build.grid.id, Job::History(build.grid.id, index));
                if source.router() != Some(self.endpoint.node()) || self.jobs.has(&job) {
                    continue;
                }
                let endpoint = self.endpoint.clone();
                let courier = Courier::new(
                    endpoint.clone(),
                    layout,
                    deployment.view.clone(),
                    build,
                    index,
                );
                let history = History::new(
                    self.log.clone(),
                    self.pace.clone(),
                    deployment,
                    build,
                    courier,
                );
                let delivery = history.deliver(source.clone(), recent, self.control.clone());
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

    /// Saves a lane as of the version that it has just closed.
    pub fn save_lane(&mut self, index: u32, lane: &Lane) {
        let (version, state) = (lane.version(), lane.closed().clone());
        let (log, endpoint) = (self.log.clone(), self.endpoint.clone());
        self.jobs.start(Job::SaveLane(index), async move {
            let partition = checkpoint::LANE_PARTITION;
            let (bytes, checksum) = checkpoint::pack(&state);
            let offset = loop {
                match checkpoint::append(&*log, partition, bytes.clone()).await {
                    Ok(offset) => break offset,
                    Err(_) => pause_for_log().await,
                }
            };
            let (part, blob) = (
                Part::Lane(index),
                Blob {
                    partition,
                    offset,
                    checksum,
                },
            );
            let mut report = endpoint.report();
            report.saved.retain(|earlier| earlier.part != part);
            report.saved.push(Saved {
                version,
                part,
                blob,
                oldest: offset,
            });
            None
        });
    }

    /// Appends a worker's blob.
    pub fn store(&mut self, caller: Caller, partition: u32, bytes: Bytes) {
        if self.stores == MOST_STORES {
            return self
                .endpoint
                .reply(&caller, Reply::Refused("the router is busy".into()));
        }
        self.stores += 1;
        let (log, endpoint) = (self.log.clone(), self.endpoint.clone());
        let job = Job::Store(endpoint.unique());
        self.jobs.start(job, async move {
            let reply = match checkpoint::append(&*log, partition, bytes).await {
                Ok(offset) => Reply::Stored { offset },
                Err(error) => Reply::Refused(error.to_string()),
            };
            endpoint.reply(&caller, reply);
            Some(job)
        });
    }

    pub fn halt(&mut self, why: String) {
        if !self.is_halting() {
            let control = self.control.clone();
            self.jobs.start(Job::Halt, async move {
                control.halt(why).await;
                None
            });
        }
    }

    pub fn is_halting(&self) -> bool {
        self.jobs.has(&Job::Halt)
    }
}
