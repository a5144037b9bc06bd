//! Saves the records of one SQL statement, and waits until reads see them.
//!
//! They are saved as one entry, so they enter one version or none, whatever fails. A statement that is
//! too large for that is refused.

use arrow::array::RecordBatch;
use skewproof_control::timing;
use skewproof_input::{MAX_RECORDS_BYTES, MAX_TOGETHER_BYTES, Receipt, Records, Refusal};
use skewproof_query::SqlError;
use skewproof_serve::Claim;
use skewproof_sql::{MAX_WRITTEN_BYTES, too_much_written};
use tokio::time::{Instant, sleep};

use crate::{Client, OUTCOME_UNKNOWN, Submission};

/// Batches are cut into slices of about this size, since readers take a large entry a few slices at a time.
const SLICE_BYTES: usize = 2 << 20;

const _: () = assert!(MAX_WRITTEN_BYTES == MAX_TOGETHER_BYTES);

/// The writes of one statement to one stream.
pub struct Writer {
    client: Client,
    stream: u64,
    submission: Submission,
    records: Vec<Records>,
    bytes: usize,
    /// The same bytes, counted against the gateway's limit.
    memory: Claim,
}

impl Client {
    /// Begins a statement of `user` that writes to the stream with this id.
    pub fn writer(&self, stream: u64, user: &str, submission: &Submission) -> Writer {
        Writer {
            client: self.clone(),
            stream,
            submission: submission.clone(),
            records: Vec::new(),
            bytes: 0,
            memory: self.0.pools.writes.account(user).claim(),
        }
    }
}

impl Writer {
    /// Adds records after those that it has. Nothing is saved yet.
    pub fn add(&mut self, batches: Vec<RecordBatch>) -> Result<(), SqlError> {
        for batch in batches.into_iter().filter(|batch| batch.num_rows() > 0) {
            let whole = Records {
                stream: self.stream,
                producer: self.client.unnumbered_producer(),
                sequence: 0,
                skipped: 0,
                batch,
            };
            let (rows, bytes) = (whole.batch.num_rows(), whole.bytes());
            let slice_rows = rows.div_ceil(bytes.div_ceil(SLICE_BYTES));
            for first in (0..rows).step_by(slice_rows) {
                let batch = whole.batch.slice(first, slice_rows.min(rows - first));
                let slice = Records {
                    batch,
                    ..whole.clone()
                };
                self.bytes += slice.bytes();
                self.records.push(slice);
            }
        }
        if self.bytes > MAX_TOGETHER_BYTES {
            return Err(too_much_written());
        }
        self.hold(0)
    }

    /// Counts its records against the gateway's memory, with `more_bytes` that will become records.
    pub fn hold(&mut self, more_bytes: usize) -> Result<(), SqlError> {
        self.memory.set(self.bytes + more_bytes).map_err(unsaved)
    }

    /// Returns if another user needs its memory. It can then save nothing, and must be dropped.
    pub fn evicted(&self) -> impl Future<Output = SqlError> + use<> {
        let account = self.memory.account().clone();
        async move { unsaved(account.evicted().await) }
    }

    /// Saves all the records or none, and returns once a read would see them.
    pub async fn save(self) -> Result<(), SqlError> {
        if self.records.is_empty() {
            return Ok(());
        }
        self.memory.account().protect().map_err(unsaved)?;
        self.submission.begin();
        let receipt = self.append().await;
        drop((self.records, self.memory));
        let receipt = receipt.map_err(|refusal| match refusal {
            Refusal::Overloaded(why) => SqlError::new("53000", format!("nothing was saved: {why}")),
            Refusal::Unknown(why) => {
                SqlError::new(OUTCOME_UNKNOWN, format!("the rows may be saved: {why}"))
            }
        })?;
        self.client.until_visible(receipt).await.map_err(|error| {
            let message = format!("the rows are saved, but cannot be read: {}", error.message);
            SqlError::new(OUTCOME_UNKNOWN, message)
        })
    }

    /// Overload refuses a small statement at once. A large one waits a while, since it is costly to
    /// send again, and the cause is often the statement before it.
    async fn append(&self) -> Result<Receipt, Refusal> {
        let deadline = Instant::now() + timing::LARGE_STATEMENT_WAIT;
        loop {
            let may_wait = self.bytes > MAX_RECORDS_BYTES && Instant::now() < deadline;
            match self.client.save_together(self.records.clone()).await {
                Err(Refusal::Overloaded(_)) if may_wait => {
                    sleep(timing::MAX_READ_RETRY_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }
}

fn unsaved(error: SqlError) -> SqlError {
    let message = format!("nothing was saved: {}", error.message);
    SqlError { message, ..error }
}
