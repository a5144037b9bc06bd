//! Stages one relation's records in their partition, and ends a stage that needs no others.
//!
//! The `input` crate's `stages.rs` has the rules that routers apply. Nothing is saved by staging, so every
//! error up to there is a clean one. A stage that is dropped is discarded.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use skewproof_control::{StageId, timing};
use skewproof_follower::home_of;
use skewproof_input::{
    Claim, Guard, Producer, Receipt, Records, Refusal, RequestId, Stage, Stamp, Verdict,
    key_hashes, stage_ending,
};
use skewproof_log::{Log, Partition};
use skewproof_query::{SqlError, Stream};
use tokio::time::{Instant, sleep};

use super::commit::{Patience, refused, requests};
use super::conflicts::{Condition, conflict};
use super::turns::{MAX_CONTENDING, PAUSE};
use super::unfinished::{Answering, InLine};
use super::written::Written;
use super::{Turns, unsaved};
use crate::ingest::Deletions;
use crate::submission::outcome_unknown;
use crate::{Client, halted, unavailable};

/// One relation's share of a commit.
pub(super) struct Part {
    pub written: Box<Written>,
    pub condition: Option<Condition>,
    /// None is empty, and there is at least one.
    pub batches: Vec<RecordBatch>,
    pub in_line: Option<InLine>,
}

/// How a commit's parts are staged.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// Whether the control log will decide them.
    pub is_joint: bool,
    /// Streams with greater ids have yet to be created.
    pub last_id: u64,
    /// Whether to wait for overload to pass.
    pub may_wait: bool,
    /// The time until a stage's deadline.
    pub allowance: Duration,
}

/// Records that wait in their partition.
pub(super) struct Staged {
    client: Client,
    pub id: StageId,
    pub deadline_micros: i64,
    pub receipt: Receipt,
    pub records: u64,
    /// Must be cleared before anything is sent that could let them enter.
    pub is_discarded_on_drop: bool,
}

/// Whether a late record could replace a newer one in this stream.
pub(super) fn last_put_wins(stream: &Stream) -> bool {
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
            let allowance = terms.allowance.as_micros() as i64;
            let stage = Stage {
                id: client.0.endpoint.unique(),
                deadline_micros: client.0.control.state().clock_micros + allowance,
                guard,
                key_slots: key_slots.clone(),
                keys: keys.clone(),
                yields: last_put_wins(stream),
                is_joint: terms.is_joint,
                is_early: stream.id > terms.last_id,
            };
            let (is_judged, started) = (stage.is_judged(), Instant::now());
            let mut staged = match self.append(client, stream, stage).await {
                Ok(staged) => staged,
                Err(Refusal::Overloaded(_)) if terms.may_wait && patience.wait().await => continue,
                Err(refusal) => {
                    client.count_records(self.written.extent.records as u64, Some(&refusal));
                    return Err(match refusal {
                        Refusal::Unknown(why) => unsaved(unavailable(why)),
                        overloaded => refused(overloaded),
                    });
                }
            };
            drop(in_line.take());
            if !is_judged
                || client.verdict(staged.receipt).await.map_err(unsaved)? == Verdict::Unchanged
            {
                turns.finish(stream.id);
                return Ok(staged);
            }
            staged.is_discarded_on_drop = false;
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
        crate::sinks::outbox::check_writer(&state, stream, &producer)?;
        if let Some(why) =
            client.refusal(&state, stream, self.batches.iter().all(crate::ingest::only_deletes), Deletions::OfRowsRead)
        {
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
        let mut staged = Staged {
            client: client.clone(),
            id,
            deadline_micros,
            receipt: Receipt::default(),
            records: self.written.extent.records as u64,
            is_discarded_on_drop: true,
        };
        staged.receipt = saving.outcome().await?;
        Ok(staged)
    }
}

impl Staged {
    /// Lets the records enter, and answers once reads see them. The answer is `false` if the stage's deadline
    /// came first, so that they never will.
    pub async fn enter(mut self, mut answer: Answering<bool>) {
        self.is_discarded_on_drop = false;
        let (client, stamp) = (&self.client, self.client.stamp());
        let entering = async {
            let receipt = loop {
                match client.end_stage(self.id, true, stamp).await {
                    Ok(receipt) => break receipt,
                    Err(error) => answer.send(Err(outcome_unknown(error))),
                }
                halted(&client.0.control.state())?;
                sleep(timing::MAX_READ_RETRY_PAUSE).await;
            };
            client.until_visible(receipt).await?;
            // A cut holds the entry, and no router can have discarded the stage before its deadline.
            Ok(
                client.0.control.state().clock_micros <= self.deadline_micros
                    || client.verdict(receipt).await? == Verdict::Unchanged,
            )
        };
        let outcome = entering.await.map_err(outcome_unknown);
        answer.send(outcome);
    }
}

impl Drop for Staged {
    fn drop(&mut self) {
        let runtime = tokio::runtime::Handle::try_current().ok();
        if let Some(runtime) = runtime.filter(|_| self.is_discarded_on_drop) {
            let (client, id) = (self.client.clone(), self.id);
            // If this is lost or comes too early, a router does it at the deadline.
            runtime.spawn(async move { client.end_stage(id, false, client.stamp()).await });
        }
    }
}

impl Client {
    fn stamp(&self) -> Stamp {
        let now = self.0.endpoint.host().wall_micros();
        Stamp {
            id: self.0.endpoint.unique(),
            time_micros: self.0.control.state().believable(now),
        }
    }

    /// It may be repeated with the same `stamp`, and then has the verdict of the first that lands.
    async fn end_stage(
        &self,
        stage: StageId,
        enters: bool,
        stamp: Stamp,
    ) -> Result<Receipt, SqlError> {
        let StageId {
            partition,
            stream,
            id,
        } = stage;
        let entry = stage_ending(stream, id, enters, stamp).map_err(SqlError::internal)?;
        let appending = self.0.backlog.append(Partition::input(partition), entry);
        Ok(Receipt {
            partition,
            offset: appending.await.map_err(|it| unavailable(it.to_string()))?,
            request: RequestId {
                entry: stamp.id,
                stream,
                index: 0,
            },
        })
    }
}
