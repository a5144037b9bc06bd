//! Saving records, refusing them when the cluster cannot keep up, and waiting until reads see them.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use futures::future::{maybe_done, try_join, try_join_all};
use skewproof_control::{ControlState, timing};
use skewproof_follower::{home_of, placed_as};
use skewproof_input::{Producer, Receipt, Records, Refusal, Request, Saving, affinity_of, pack};
use skewproof_log::{Log, Partition};
use skewproof_query::{DELETED, SqlError, Stream};
use tokio::time::{Instant, sleep, timeout};

use crate::markers::Need;
use crate::{Client, Via, halted};

fn dropped() -> Refusal {
    Refusal::Unknown("the stream was dropped meanwhile".into())
}

/// Records that have been handed to the log, and must not be acknowledged before [`Client::settle`].
pub struct Submitted {
    pub(crate) stream: u64,
    pub(crate) count: u64,
    pub(crate) saving: Saving,
}

/// Records in the form in which they wait for the log. Making it soon after they are decoded finds them in the cache.
pub struct Posted {
    /// The records.
    pub request: Request,
    pub(crate) only_deletes: bool,
}

impl From<Records> for Posted {
    fn from(records: Records) -> Self {
        Self {
            only_deletes: only_deletes(&records.batch),
            request: records.into(),
        }
    }
}

/// For a stream that is not a table.
impl From<Request> for Posted {
    fn from(request: Request) -> Self {
        Self {
            request,
            only_deletes: false,
        }
    }
}

/// What is known of the deletions among some records.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Deletions {
    /// They may name keys that have no row.
    OfAnyKeys,
    /// A statement has found their rows in the table.
    OfRowsRead,
}

/// Whether every record is a deletion, if they are a table's.
pub(crate) fn only_deletes(batch: &RecordBatch) -> bool {
    let flags = (batch.column_by_name(DELETED)).and_then(|it| it.as_boolean_opt());
    flags.is_some_and(|flags| flags.true_count() == batch.num_rows())
}

/// Whether such deletions cannot make a table larger. One with a version column remembers each
/// deletion, so there a deletion of a key that has no row takes memory.
fn only_shrink(stream: &Stream, deletions: Deletions) -> bool {
    (stream.table.as_ref()).is_some_and(|it| it.is_ordered() || deletions == Deletions::OfRowsRead)
}

/// Why these records must be refused for the sake of their stream's views, if they must. A channel
/// [waits for views that lag](Client::check_batch) before its records come here.
pub(crate) fn stream_refusal(
    state: &ControlState,
    stream: &Stream,
    only_deletes: bool,
    deletions: Deletions,
    via: Via,
) -> Option<String> {
    state.refusal(stream.id)?;
    let mut relieved = state.clone();
    if only_deletes && only_shrink(stream, deletions) {
        relieved.backpressure = Arc::default();
    }
    if via == Via::Channel {
        relieved.lagging = Arc::default();
    }
    relieved.refusal(stream.id)
}

impl Client {
    /// Where a producer's records for a stream fall among the input partitions.
    pub fn affinity(&self, stream: &Stream, producer: &Producer) -> u16 {
        affinity_of(
            &self.catalog().seed(),
            stream.id,
            placed_as(stream, producer),
        )
    }

    /// Saves records in the log, unless the cluster or their views are too far behind to take more.
    pub async fn save(&self, records: Records) -> Result<Receipt, Refusal> {
        self.save_together(vec![records]).await
    }

    /// The same for several requests of one producer for one stream. They enter the stream in this
    /// order, and in one version.
    pub async fn save_together(&self, requests: Vec<Records>) -> Result<Receipt, Refusal> {
        let submitted =
            (self.submit_together(requests, Deletions::OfAnyKeys, Via::Request)).await?;
        self.settle(vec![submitted]).await.swap_remove(0)
    }

    /// The first half of [`Self::save`], which does not wait for the log.
    pub async fn submit(&self, records: Records) -> Result<Submitted, Refusal> {
        self.submit_together(vec![records], Deletions::OfAnyKeys, Via::Request)
            .await
    }

    /// Refuses at once records that would now be refused anyway, so that overload costs no more work.
    pub fn check_room(&self, stream: &Stream, posted: &Posted, via: Via) -> Result<(), Refusal> {
        let state = self.0.control.state();
        halted(&state).map_err(|error| Refusal::Unknown(error.message))?;
        let why = self.refusal(
            &state,
            stream,
            posted.only_deletes,
            Deletions::OfAnyKeys,
            via,
        );
        (why.map(Refusal::Overloaded).map_or(Ok(()), Err))
            .inspect_err(|refusal| self.count_records(posted.request.count(), Some(refusal)))
    }

    /// Every record passes here, so the log gets none that its readers could not take for its stream's.
    pub(crate) async fn submit_together(
        &self,
        requests: Vec<impl Into<Posted>>,
        deletions: Deletions,
        via: Via,
    ) -> Result<Submitted, Refusal> {
        let state = self.0.control.state();
        halted(&state).map_err(|error| Refusal::Unknown(error.message))?;
        let posted: Vec<Posted> = requests.into_iter().map(Into::into).collect();
        let requests = || posted.iter().map(|it| &it.request);
        let only_deletes_in =
            |stream: u64| (posted.iter()).all(|it| it.only_deletes || it.request.stream != stream);
        let first = requests().next().expect("there is a request");
        let count: u64 = requests().map(Request::count).sum();
        // The caller found the stream in this state or an earlier one, so the cluster's seed has
        // been set.
        let stream = first.stream;
        let known = (state.catalog.streams()).find(|known| known.id == stream);
        let known = known.ok_or_else(dropped)?;
        // A copier's origins come after its table's records.
        let origins = state.catalog.origins_of(known);
        let fits = |it: &Request| {
            let own = origins.filter(|origins| origins.id == it.stream);
            matches!(
                it.producer(),
                Producer::Guarded(skewproof_input::Guard::Held(..))
            ) || own.unwrap_or(known).fits(it.schema())
        };
        if !requests().all(fits) {
            let why = format!("the records do not fit the columns of \"{}\"", known.name);
            return Err(Refusal::Unknown(why));
        }
        let is_ordered = known.table.as_ref().is_some_and(|it| it.is_ordered());
        check_writer(&state, known, first.producer())?;
        let partitions = match state.input_partitions() {
            Some(count) => count,
            None => self.input_partitions().await?,
        };
        let partition = home_of(&state, known, first.producer(), partitions);
        let refusal = self.refusal(&state, known, only_deletes_in(stream), deletions, via);
        let refusal = refusal.or_else(|| {
            let origins = origins.filter(|it| requests().any(|own| own.stream == it.id))?;
            self.refusal(&state, origins, only_deletes_in(origins.id), deletions, via)
        });
        let requests = Vec::from_iter(posted.into_iter().map(|it| it.request));
        let saving = match (refusal, via) {
            (Some(why), _) => Err(Refusal::Overloaded(why)),
            (None, Via::Channel) => {
                (self.0.appender.patient()).submit(partition, requests, is_ordered)
            }
            (None, Via::Request) => {
                self.0
                    .backlog
                    .meter
                    .add(via, requests.iter().map(|it| it.bytes).sum());
                self.0.appender.submit(partition, requests, false)
            }
        };
        Ok(Submitted {
            stream,
            count,
            saving: saving.inspect_err(|refusal| self.count_records(count, Some(refusal)))?,
        })
    }

    /// The second half of [`Self::save`]: waits until each is durable, or has failed.
    ///
    /// It also checks that their streams had not been dropped when they came. Otherwise they might have
    /// been meant for a new stream with the same name. Only a marker that is appended afterwards can
    /// show that: this gateway's clock would not notice if its machine had been suspended.
    pub async fn settle(&self, submitted: Vec<Submitted>) -> Vec<Result<Receipt, Refusal>> {
        let marker = self.after_marker(Need::Records, Instant::now());
        let mut marker = pin!(maybe_done(marker));
        let (mut outcomes, mut saved) = (Vec::with_capacity(submitted.len()), 0);
        for Submitted {
            stream,
            count,
            saving,
        } in submitted
        {
            let confirm = async {
                marker.as_mut().await;
                match marker.as_mut().output_mut().expect("it has been awaited") {
                    Ok(state) if state.catalog.streams().any(|it| it.id == stream) => Ok(()),
                    Ok(_) => Err(dropped()),
                    Err(error) => Err(Refusal::Unknown(error.message.clone())),
                }
            };
            let outcome = try_join(saving.outcome(), confirm).await;
            match &outcome {
                Ok(_) => saved += count,
                Err(refusal) => self.count_records(count, Some(refusal)),
            }
            outcomes.push(outcome.map(|(receipt, ())| receipt));
        }
        self.count_records(saved, None);
        outcomes
    }

    /// Counts records as saved, or as refused for this reason.
    pub fn count_records(&self, count: u64, refusal: Option<&Refusal>) {
        let mut report = self.0.endpoint.report();
        let admission = report.admission.get_or_insert_default();
        match refusal {
            None => admission.saved += count,
            Some(Refusal::Overloaded(_)) => admission.refused += count,
            Some(Refusal::Unknown(_)) => admission.unconfirmed += count,
        }
    }

    /// Why these records must be refused, if they must. Lack of memory is no reason to refuse those
    /// that free some, as they may if they are [`only_deletes`].
    pub(crate) fn refusal(
        &self,
        state: &ControlState,
        stream: &Stream,
        only_deletes: bool,
        deletions: Deletions,
        via: Via,
    ) -> Option<String> {
        let why = stream_refusal(state, stream, only_deletes, deletions, via);
        // Pages matter most under overload, and each sink waits for one record before it sends the next.
        let is_exempt = || crate::sinks::outbox::is_outbox(state, stream);
        why.or_else(|| self.overload(state, via).filter(|_| !is_exempt()))
    }

    /// The number of input partitions. A new cluster has none until a coordinator has led it.
    pub(crate) async fn input_partitions(&self) -> Result<u32, Refusal> {
        let control = &self.0.control;
        if let Some(count) = control.state().input_partitions() {
            return Ok(count);
        }
        let decided = control.until(|state| state.input_partitions().is_some());
        let state = Box::pin(timeout(timing::MAX_INGEST_LAG, decided)).await;
        (state.ok().and_then(|state| state.input_partitions()))
            .ok_or_else(|| Refusal::Overloaded("no coordinator has led the cluster yet".into()))
    }

    /// Puts the backlog's age, and whether the log is full, in the next heartbeat.
    pub(super) fn report_lag(&self, state: &ControlState) {
        let lag = self.0.backlog.age(state).as_secs_f64();
        let mut report = self.0.endpoint.report();
        let admission = report.admission.get_or_insert_default();
        (admission.lag_seconds, admission.is_log_full) = (lag, self.0.backlog.is_full());
    }

    /// The producer of the records that come to this gateway without numbers.
    pub fn unnumbered_producer(&self) -> Producer {
        Producer::unnumbered(&self.0.endpoint.node().name)
    }

    /// Returns once a read on any gateway will see the records of `receipt`. It has no time limit,
    /// and fails only if the cluster halts.
    ///
    /// It waits for a cut that holds their entry. Every later read is served at that cut or a later
    /// one, because its marker follows the cut in the control log. Records that were duplicates are
    /// seen too, since their first copies are earlier in the same partition.
    pub async fn until_visible(&self, receipt: Receipt) -> Result<(), SqlError> {
        let offset = self.confirmed_offset(receipt).await?;
        let is_cut =
            |state: &ControlState| state.newest_position(receipt.partition).offset > offset;
        let has_ended = |state: &ControlState| is_cut(state) || halted(state).is_err();
        halted(&*self.0.control.until(has_ended).await)
    }

    /// Returns once a read on any gateway will see all that these producers have saved in a stream
    /// so far, through whichever gateway. It has no time limit.
    pub async fn until_all_visible(
        &self,
        stream: &Stream,
        producers: impl Iterator<Item = Producer>,
    ) -> Result<(), SqlError> {
        let count = self.input_partitions().await.map_err(SqlError::internal)?;
        let state = self.0.control.state();
        let partition = |it| home_of(&state, stream, &it, count);
        let ends = BTreeSet::from_iter(producers.map(partition)).into_iter();
        let ends = ends.map(|partition| Receipt {
            partition,
            ..Receipt::default()
        });
        let waits = ends.map(|end| self.until_visible(end));
        try_join_all(waits).await.map(drop)
    }

    /// An offset that exists, and is no earlier than that of the entry of `receipt`.
    pub(crate) async fn confirmed_offset(&self, mut receipt: Receipt) -> Result<u64, SqlError> {
        loop {
            let offset = match receipt.offset {
                Some(offset) => offset,
                None => self.later_offset(receipt.partition).await?,
            };
            receipt.offset = match self.0.backlog.confirm(receipt.partition, offset).await {
                Ok(Some(confirmed)) => return Ok(confirmed),
                Ok(None) => None,
                Err(_) => Some(offset),
            };
            halted(&self.0.control.state())?;
            sleep(timing::MAX_READ_RETRY_PAUSE).await;
        }
    }

    /// An offset after every entry that has been saved in an input partition. Asking for the
    /// partition's end would not do, since a deposed broker may put that too early.
    async fn later_offset(&self, partition: u32) -> Result<u64, SqlError> {
        let no_records = pack(&[]).map_err(SqlError::internal)?;
        loop {
            let append = (self.0.backlog).append(Partition::input(partition), no_records.clone());
            if let Ok(Some(offset)) = append.await {
                return Ok(offset);
            }
            sleep(timing::READ_RETRY_PAUSE).await;
        }
    }
}

/// Refuses records for a stream that only the cluster writes. A copier's origins follow other records.
pub(crate) fn check_writer(
    state: &ControlState,
    stream: &Stream,
    producer: &Producer,
) -> Result<(), Refusal> {
    if let Some(table) = state.catalog.table_of_origins(stream) {
        let why = format!("only the copier of \"{}\" writes its origins", table.name);
        return Err(Refusal::Overloaded(why));
    }
    crate::sinks::outbox::check_writer(state, stream, producer)
}
