//! Ends the stages that the control log has committed, and those whose deadlines have passed.
//!
//! The control log commits nothing after its deadline, so two routers never ask for opposite ends. A stage
//! that only its gateway decides races with its deadline, and the earlier entry in the partition counts.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use skewproof_control::{ControlState, Position, StageId, timing};
use skewproof_follower::PartitionState;
use skewproof_input::{Stamp, stage_ending};
use skewproof_log::{Log, Partition};
use skewproof_net::{Endpoint, Notice};

use crate::intake::Intake;

/// The entering stages of a partition, each with whether it has ended in `read`.
pub fn entering<'a>(
    state: &'a ControlState,
    partition: u32,
    read: &'a PartitionState,
) -> impl Iterator<Item = (StageId, bool)> {
    // The newest cut holds each stage, so one that is not staged after that has ended.
    let is_past = read.position.offset >= state.newest_position(partition).offset;
    let own = (state.commits.entering()).filter(move |it| it.partition == partition);
    own.map(move |own| {
        let is_staged = read.claims.staged().iter().any(|it| it.stage.id == own.id);
        (*own, is_past && !is_staged)
    })
}

pub struct Stages {
    endpoint: Endpoint,
    log: Arc<dyn Log>,
    /// Those whose ends are being appended, or have just been.
    ending: BTreeSet<StageId>,
    appends: FuturesUnordered<LocalBoxFuture<'static, StageId>>,
}

impl Stages {
    pub fn new(endpoint: Endpoint, log: Arc<dyn Log>) -> Self {
        Self {
            endpoint,
            log,
            ending: BTreeSet::new(),
            appends: FuturesUnordered::new(),
        }
    }

    /// Drives the appends. It returns when a stage that has yet to end should be reviewed again.
    pub async fn run(&mut self) {
        match self.appends.next().await {
            Some(stage) => drop(self.ending.remove(&stage)),
            None => std::future::pending().await,
        }
    }

    /// Appends the ends that are due.
    pub fn review(&mut self, state: &ControlState, intake: &Intake) {
        for (&partition, reader) in &intake.readers {
            for staged in reader.newest().claims.staged() {
                let (stream, id) = (staged.stream, staged.stage.id);
                let stage = StageId {
                    partition,
                    stream,
                    id,
                };
                if state.commits.entering().any(|it| *it == stage) {
                    self.end(stage, true, state);
                } else if staged.stage.deadline_micros < state.clock_micros
                    && !state.commits.has(&stage)
                {
                    self.end(stage, false, state);
                }
            }
        }
    }

    /// Tells the leader which entering stages have ended.
    pub fn report(&self, state: &ControlState, intake: &Intake) {
        let mut entered: Vec<(StageId, Position)> = Vec::new();
        for (&partition, reader) in &intake.readers {
            let ended = entering(state, partition, reader.newest()).filter(|it| it.1);
            entered.extend(ended.map(|(stage, _)| (stage, reader.position())));
        }
        if let Some((leader, _)) = state.leader.as_ref().filter(|_| !entered.is_empty()) {
            let report = self.endpoint.encode_notice(Notice::Entered(entered));
            self.endpoint.host().send(&leader.address, report);
        }
    }

    fn end(&mut self, stage: StageId, enters: bool, state: &ControlState) {
        if !self.ending.insert(stage) {
            return;
        }
        let stamp = Stamp {
            id: self.endpoint.unique(),
            time_micros: state.believable(self.endpoint.host().wall_micros()),
        };
        let log = self.log.clone();
        self.appends.push(Box::pin(async move {
            if let Ok(entry) = stage_ending(stage.stream, stage.id, enters, stamp) {
                // The stage stays until its end is read, so a failure only has it reviewed again.
                let _ = log.append(Partition::input(stage.partition), entry).await;
            }
            tokio::time::sleep(timing::MAX_READ_RETRY_PAUSE).await;
            stage
        }));
    }
}
