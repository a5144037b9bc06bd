//! Saving records, and refusing them when the cluster cannot keep up.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::try_join;
use skewproof_input::{Progress, Records, Refusal, partition_of};
use skewproof_query::SqlError;
use tokio::time::timeout;

use super::{CATALOG_TRUSTED_FOR, Client, LOG_DEADLINE, halted};
use crate::control::ControlState;
use crate::endpoint::lock;

/// Ingest is refused while saved records have waited this long. A lost node is replaced sooner.
const MOST_LAG: Duration = Duration::from_secs(3);

impl Client {
    /// Saves records in the log, unless the cluster is too far behind to take more.
    pub async fn save(&self, records: Records) -> Result<(), Refusal> {
        let state = self.0.control.state();
        halted(&state).map_err(|error| Refusal::Unknown(error.message))?;
        let (stream, count) = (records.stream, records.batch.num_rows() as u64);
        let outcome = match self.overload(&state) {
            Some(why) => Err(Refusal::Overloaded(why)),
            None => try_join(self.0.appender.save(records), self.confirm(stream))
                .await
                .map(drop),
        };
        let mut report = self.0.endpoint.report();
        let admission = report.admission.get_or_insert_default();
        match outcome {
            Ok(()) => admission.saved += count,
            Err(Refusal::Overloaded(_)) => admission.refused += count,
            Err(Refusal::Unknown(_)) => admission.unconfirmed += count,
        }
        outcome
    }

    /// Fails if `stream` has been dropped, since a retry may then belong to a new one of its name.
    async fn confirm(&self, stream: u64) -> Result<(), Refusal> {
        let marked_at = *lock(&self.0.marked_at);
        if marked_at.is_none_or(|at| at.elapsed() >= CATALOG_TRUSTED_FOR) {
            // Boxed, so that the requests which pass it by need not carry its state.
            let fresh = Box::pin(self.fresh_state()).await;
            fresh.map_err(|error| Refusal::Unknown(error.message))?;
        }
        match self.catalog().streams().any(|known| known.id == stream) {
            true => Ok(()),
            false => Err(Refusal::Unknown("the stream was dropped meanwhile".into())),
        }
    }

    /// Puts the backlog's age in the next heartbeat.
    pub(super) fn report_lag(&self, state: &ControlState) {
        let lag = self.0.backlog.age(state).as_secs_f64();
        let mut report = self.0.endpoint.report();
        report.admission.get_or_insert_default().lag_seconds = lag;
    }

    pub(super) fn overload(&self, state: &ControlState) -> Option<String> {
        let lag = self.0.backlog.age(state);
        let behind = || format!("the views are {:.1} s behind the input", lag.as_secs_f64());
        state
            .strain
            .clone()
            .or_else(|| (lag > MOST_LAG).then(behind))
    }

    /// Saves the rows of an INSERT, and returns once a read would see them.
    pub async fn insert(&self, stream: u64, batch: RecordBatch) -> Result<(), SqlError> {
        if batch.num_rows() == 0 {
            return Ok(());
        }
        let node = self.0.endpoint.node();
        let producer: Arc<str> = format!("insert-{}-{:x}", node.name, node.incarnation).into();
        let sequence = {
            let mut inserted = lock(&self.0.inserted);
            let next = inserted.entry(stream).or_default();
            std::mem::replace(next, *next + batch.num_rows() as u64)
        };
        let saved = self
            .save(Records {
                stream,
                producer: producer.clone(),
                sequence,
                skipped: 0,
                batch,
            })
            .await;
        saved.map_err(|refusal| match refusal {
            Refusal::Overloaded(why) => SqlError::new("53000", format!("nothing was saved: {why}")),
            Refusal::Unknown(why) => {
                SqlError::new("08007", format!("the rows may be saved: {why}"))
            }
        })?;
        // The rows are saved, so the statement has succeeded even if they are slow to show.
        let _ = timeout(
            LOG_DEADLINE,
            self.until_visible(stream, &producer, sequence),
        )
        .await;
        Ok(())
    }

    async fn until_visible(&self, stream: u64, producer: &str, sequence: u64) {
        let holds = |progress: &Progress| {
            (progress.stream, &*progress.producer) == (stream, producer)
                && (sequence < progress.next_sequence
                    || progress
                        .beyond
                        .iter()
                        .any(|range| range.contains(&sequence)))
        };
        loop {
            let pin = self.0.pins.pin_newest();
            let partition =
                partition_of(stream, producer, pin.state.layout.lanes.len().max(1) as u32);
            let progress = self.remote(&pin).progress(partition, None).await;
            if progress.is_ok_and(|progress| progress.iter().any(holds)) {
                return;
            }
            self.0
                .control
                .until(|state| state.head() > pin.version())
                .await;
        }
    }
}
