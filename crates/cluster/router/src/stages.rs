//! Ends the stages that the control log has committed, and those whose deadlines have passed.
//!
//! The control log commits and renews nothing after its deadline, so two routers never ask for opposite ends.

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

/// The stages that the control log has committed, and whose ends are due.
fn due(state: &ControlState) -> impl Iterator<Item = &StageId> {
    state.commits.entering().chain(state.commits.alone())
}

/// Whether a committed stage has ended in `read`, which is of its partition.
fn has_ended(state: &ControlState, stage: &StageId, read: &PartitionState) -> bool {
    // The newest cut holds each stage, so one that is not staged after that has ended.
    read.position.offset >= state.newest_position(stage.partition).offset
        && !(read.claims.staged().iter()).any(|it| it.stage.id == stage.id)
}

/// Whether no cut can move this partition until a stage has ended in `read`.
pub fn is_end_awaited(state: &ControlState, partition: u32, read: &PartitionState) -> bool {
    (state.commits.entering()).any(|it| it.partition == partition && !has_ended(state, it, read))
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
                let first = staged.stage.deadline_micros;
                if due(state).any(|it| *it == stage) {
                    self.end(stage, true, state);
                } else if state.commits.deadline_micros(stage, first) < state.clock_micros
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
            let ended = due(state)
                .filter(|it| it.partition == partition && has_ended(state, it, reader.newest()));
            entered.extend(ended.map(|stage| (*stage, reader.position())));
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
