//! Saves the records of one SQL statement, and waits until reads see them.
//!
//! Batches are saved one after another, so they keep their order. A statement with several can be
//! seen in part, and can fail in part. Its error then says how many records were saved.

use arrow::array::RecordBatch;
use skewproof_control::timing;
use skewproof_input::{Receipt, Records, Refusal};
use skewproof_query::SqlError;
use tokio::time::sleep;

use crate::{Client, OUTCOME_UNKNOWN, Submission};

/// The writes of one statement to one stream.
pub struct Writer {
    client: Client,
    stream: u64,
    submission: Submission,
    saved: usize,
    last: Option<Receipt>,
}

impl Client {
    /// Begins a statement that writes to the stream with this id.
    pub fn writer(&self, stream: u64, submission: &Submission) -> Writer {
        Writer {
            client: self.clone(),
            stream,
            submission: submission.clone(),
            saved: 0,
            last: None,
        }
    }
}

impl Writer {
    /// Saves records after those already saved. Overload refuses the statement only while none of it
    /// has been saved. After that, the statement waits.
    pub async fn save(&mut self, batches: Vec<RecordBatch>) -> Result<(), SqlError> {
        for batch in batches.into_iter().filter(|batch| batch.num_rows() > 0) {
            let count = batch.num_rows();
            let records = Records {
                stream: self.stream,
                producer: self.client.unnumbered_producer(),
                sequence: 0,
                skipped: 0,
                batch,
            };
            self.submission.begin();
            self.last = Some(loop {
                match self.client.save(records.clone()).await {
                    Ok(receipt) => break receipt,
                    Err(Refusal::Overloaded(_)) if self.saved > 0 => {
                        sleep(timing::READ_RETRY_PAUSE).await;
                    }
                    Err(Refusal::Overloaded(why)) => {
                        return Err(SqlError::new("53000", format!("nothing was saved: {why}")));
                    }
                    Err(Refusal::Unknown(why)) => {
                        let message = format!("the rows may be saved: {why}");
                        return Err(self.qualify(SqlError::new(OUTCOME_UNKNOWN, message)));
                    }
                }
            });
            self.saved += count;
        }
        Ok(())
    }

    /// Adds to the statement's error how much of it has taken effect, if any has. The error's own
    /// code would then wrongly say that the statement can be run again.
    pub fn qualify(&self, mut error: SqlError) -> SqlError {
        if self.saved > 0 {
            error.code = OUTCOME_UNKNOWN.into();
            error.message += &format!(" (the first {} rows are saved)", self.saved);
        }
        error
    }

    /// Returns once a read would see everything that was saved.
    pub async fn finish(self) -> Result<(), SqlError> {
        let Some(receipt) = self.last else {
            return Ok(());
        };
        self.client.until_visible(receipt).await.map_err(|error| {
            let message = format!("the rows are saved, but cannot be read: {}", error.message);
            SqlError::new(OUTCOME_UNKNOWN, message)
        })
    }
}
