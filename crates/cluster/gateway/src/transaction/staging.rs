//! Stages one relation's records in their partition, and keeps them there until their commit is decided.
//!
//! The `input` crate's `stages.rs` has the rules that routers apply. Nothing is saved by staging, so every
//! error up to there is a clean one. A stage is renewed for as long as it is held, and discarded when it is
//! dropped, unless it may have been committed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use arrow::array::RecordBatch;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use skewproof_control::{Command, ControlState, STAGE_LIFETIME_MICROS, StageId, timing};
use skewproof_follower::home_of;
use skewproof_input::{
    Claim, Guard, Producer, Receipt, Records, Refusal, Stage, Verdict, key_hashes, stage_ending,
};
use skewproof_log::{Log, Partition};
use skewproof_query::{SqlError, Stream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::commit::{Patience, refused, requests};
use super::conflicts::{Condition, conflict};
use super::line::InLine;
use super::turns::{MAX_CONTENDING, PAUSE};
use super::written::Written;
use super::{Turns, unsaved};
use crate::ingest::{Deletions, only_deletes};
use crate::{Client, halted};

/// One relation's share of a commit.
pub(super) struct Part {
    pub written: Box<Written>,
    pub condition: Option<Condition>,
    /// None is empty. There are none only if it has emptied a table that had no rows.
    pub batches: Vec<RecordBatch>,
    pub in_line: Option<InLine>,
}

/// How a commit's parts are staged.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// Whether they enter together with other records or definitions, or in a serial order.
    pub is_joint: bool,
    /// Streams with greater ids have yet to be created.
    pub last_id: u64,
    /// Whether to wait for overload to pass.
    pub may_wait: bool,
}

/// Records that wait in their partition.
pub(crate) struct Staged {
    client: Client,
    pub id: StageId,
    first_deadline_micros: i64,
    pub receipt: Receipt,
    appended: Shared<BoxFuture<'static, Result<Receipt, Refusal>>>,
    /// Must be set before anything is sent that could commit them, and may be cleared once that is refused.
    pub may_be_committed: AtomicBool,
    _renewing: JoinSet<()>,
}

/// Whether a late record could replace a newer one in this stream.
fn last_put_wins(stream: &Stream) -> bool {
    (stream.table.as_ref()).is_some_and(|it| it.is_ordered() && !it.key.is_empty())
}

impl Part {
    /// The slots of its table's key, and the keys that guarded commits must wait for.
    async fn keys(&self) -> (Vec<usize>, Option<Vec<u64>>) {
        let stream = &self.written.stream;
        let Some(table) = stream.table.as_ref().filter(|_| last_put_wins(stream)) else {
            let Some(condition) = &self.condition else {
                return (Vec::new(), Some(Vec::new()));
            };
            let claim = condition.claim(0).await;
            return (claim.key_slots, claim.keys);
        };
        let slots = table.key.iter().map(|at| stream.slot(*at)).collect();
        let extent = &self.written.extent;
        if extent.records > Claim::MAX_KEYS || extent.emptied.is_some() {
            return (slots, None);
        }
        let mut keys = Vec::new();
        for batch in &self.batches {
            keys.extend(key_hashes(batch, &table.key));
            tokio::task::yield_now().await;
        }
        keys.sort_unstable();
        keys.dedup();
        (slots, Some(keys))
    }

    /// Returns once its records are staged for `stream`, and its condition holds there.
    pub async fn stage(
        &mut self,
        client: &Client,
        stream: &Stream,
        terms: Terms,
        turns: &mut Turns,
    ) -> Result<Staged, SqlError> {
        let (patience, deadline) = (Patience::new(), Instant::now() + MAX_CONTENDING);
        let (key_slots, keys) = self.keys().await;
        let in_line = self.in_line.take();
        let mut in_line = Some(client.wait_in_line(in_line, stream).await?);
        loop {
            let guard = match &self.condition {
                Some(condition) => Some(turns.guard(condition).await),
                None => None,
            };
            let stage = Stage {
                id: client.0.endpoint.unique(),
                deadline_micros: client.0.control.state().clock_micros + STAGE_LIFETIME_MICROS,
                guard,
                key_slots: key_slots.clone(),
                keys: keys.clone(),
                yields: last_put_wins(stream),
                is_joint: terms.is_joint,
                is_early: stream.id > terms.last_id,
            };
            let (is_judged, started) = (stage.is_judged(), Instant::now());
            let staged = match self.append(client, stream, stage).await {
                Ok(staged) => staged,
                Err(Refusal::Overloaded(_)) if terms.may_wait && patience.wait().await => continue,
                Err(refusal) => {
                    client.count_records(self.written.extent.records as u64, Some(&refusal));
                    return Err(refused(refusal));
                }
            };
            drop(in_line.take());
            if !is_judged
                || client.verdict(staged.receipt).await.map_err(unsaved)? == Verdict::Unchanged
            {
                turns.finish(stream.id);
                return Ok(staged);
            }
            staged.forget();
            match &self.condition {
                _ if Instant::now() > deadline => return Err(conflict(stream)),
                Some(condition) => turns.take(client, condition).await?,
                None => sleep(started.elapsed().max(PAUSE)).await,
            }
        }
    }

    async fn append(
        &self,
        client: &Client,
        stream: &Stream,
        stage: Stage,
    ) -> Result<Staged, Refusal> {
        let producer = match self.condition {
            Some(_) => Producer::ALL,
            None => client.unnumbered_producer(),
        };
        let state = client.0.control.state();
        halted(&state).map_err(|error| Refusal::Unknown(error.message))?;
        let partitions = client.input_partitions().await?;
        crate::ingest::check_writer(&state, stream, &producer)?;
        if let Some(why) = client.refusal(
            &state,
            stream,
            self.batches.iter().all(only_deletes),
            Deletions::OfRowsRead,
            crate::Via::Request,
        ) {
            return Err(Refusal::Overloaded(why));
        }
        let id = StageId {
            partition: home_of(&state, stream, &producer, partitions),
            stream: stream.id,
            id: stage.id,
        };
        let deadline_micros = stage.deadline_micros;
        let head = Records::none(stream.id, Producer::Guarded(Guard::Stage(Arc::new(stage))));
        let records = requests(stream.id, producer, self.batches.clone());
        let records = Vec::from_iter([head].into_iter().chain(records));
        let saving = client.0.appender.submit(id.partition, records, false)?;
        let mut renewing = JoinSet::new();
        renewing.spawn(client.clone().keep_renewing(id, deadline_micros));
        let mut staged = Staged {
            client: client.clone(),
            id,
            first_deadline_micros: deadline_micros,
            receipt: Receipt::default(),
            appended: saving.outcome().boxed().shared(),
            may_be_committed: AtomicBool::new(false),
            _renewing: renewing,
        };
        staged.receipt = staged.appended.clone().await?;
        Ok(staged)
    }
}

impl Staged {
    pub fn deadline_micros(&self, state: &ControlState) -> i64 {
        (state.commits).deadline_micros(self.id, self.first_deadline_micros)
    }

    /// For a stage that routers have turned away, and that so needs no end.
    fn forget(self) {
        self.may_be_committed.store(true, SeqCst);
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        let runtime = tokio::runtime::Handle::try_current().ok();
        if let Some(runtime) = runtime.filter(|_| !self.may_be_committed.load(SeqCst)) {
            let (client, id, appended) = (self.client.clone(), self.id, self.appended.clone());
            runtime.spawn(async move {
                // An end that came before its stage would have no effect.
                let _ = appended.await;
                client.discard_stage(id).await;
            });
        }
    }
}

impl Client {
    async fn keep_renewing(self, stage: StageId, first_deadline_micros: i64) {
        loop {
            sleep(timing::STAGE_RENEWAL_INTERVAL).await;
            let renewal = Command::RenewStage(stage, first_deadline_micros);
            // It is never refused. If it comes too late, so does the commit.
            let _ = self.0.control.command(renewal).await;
        }
    }

    /// If this fails, a router does it at the stage's deadline.
    async fn discard_stage(&self, stage: StageId) {
        if let Ok(entry) = stage_ending(stage.stream, stage.id, false, self.stamp()) {
            let _ = (self
                .0
                .backlog
                .append(Partition::input(stage.partition), entry))
            .await;
        }
    }
}
