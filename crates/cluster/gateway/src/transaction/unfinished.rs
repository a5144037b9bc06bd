//! Follows a commit's records until reads see them, or they can no longer enter their stream.
//!
//! A commit may end before that, by a timeout, a cancellation, a hang-up or a failed append. Its records
//! then keep their turn: the session's later reads and commits wait for them, and so do this gateway's other
//! commits to a table where the last record wins. A failed append may yet land, so it is made void first.

use std::sync::Mutex;
use std::time::Duration;

use skewproof_control::timing;
use skewproof_input::{Ending, Receipt, Records, Refusal};
use skewproof_log::{Log, Partition};
use skewproof_net::lock;
use skewproof_query::{SqlError, Stream};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Changes;
use crate::ingest::Deletions;
use crate::{Client, halted, unavailable};

/// A statement that has waited this long for an earlier commit fails.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// The records for one stream.
#[derive(Clone)]
struct Write {
    stream: u64,
    /// Closed once they have ended. Nothing is ever sent.
    end: watch::Receiver<()>,
}

/// The writes that their commits no longer wait for.
#[derive(Default)]
pub(crate) struct Abandoned(Mutex<Vec<Write>>);

impl Abandoned {
    fn add(&self, write: Write) {
        let mut writes = lock(&self.0);
        writes.retain(|it| it.end.has_changed().is_ok());
        writes.push(write);
    }

    fn unfinished(&self, matters: impl Fn(u64) -> bool) -> Option<Unfinished> {
        let is_awaited = |it: &&Write| matters(it.stream) && it.end.has_changed().is_ok();
        let writes = Vec::from_iter(lock(&self.0).iter().filter(is_awaited).cloned());
        (!writes.is_empty()).then_some(Unfinished(writes))
    }
}

/// Records of commits that have ended, which may still take effect.
#[derive(Clone)]
pub struct Unfinished(Vec<Write>);

impl Unfinished {
    /// Returns once every later read sees them, or none ever will.
    pub async fn until_ended(&self, client: &Client) -> Result<(), SqlError> {
        let deadline = Instant::now() + MAX_WAIT;
        for write in &self.0 {
            let mut end = write.end.clone();
            while timeout(timing::MAX_READ_RETRY_PAUSE, end.changed())
                .await
                .is_err()
            {
                // While the log does not answer, this fails as soon as any other statement.
                Box::pin(client.fresh_state()).await?;
                if Instant::now() > deadline {
                    return Err(unavailable("an earlier COMMIT may yet take effect"));
                }
            }
        }
        Ok(())
    }
}

/// Records that a commit waits for. Dropping it abandons them.
pub(super) struct Underway {
    changes: Changes,
    write: Option<Write>,
}

impl Underway {
    /// Says that reads see them, or that routers have discarded them.
    pub fn finish(mut self) {
        self.write = None;
    }
}

impl Drop for Underway {
    fn drop(&mut self) {
        if let Some(write) = self.write.take() {
            self.changes.0.client.0.abandoned.add(write.clone());
            self.changes.0.abandoned.add(write);
        }
    }
}

impl Changes {
    /// What this session's next read or commit must wait for, if anything.
    pub fn unfinished(&self) -> Option<Unfinished> {
        self.0.abandoned.unfinished(|_| true)
    }

    /// Saves records for one stream. A task follows them to their end, whatever becomes of the caller.
    pub(super) async fn save_and_follow(
        &self,
        records: Vec<Records>,
    ) -> Result<(Receipt, Underway), Refusal> {
        let client = &self.0.client;
        let mut submitted = (client.submit_together(records, Deletions::OfRowsRead, false)).await?;
        let (ending, follower) = (submitted.saving.follow(), client.clone());
        let ((has_ended, end), stream) = (watch::channel(()), submitted.stream);
        tokio::spawn(async move {
            // It fails only if the cluster has halted, and then so does every statement.
            let _ = follower.conclude(ending.await).await;
            drop(has_ended);
        });
        let underway = Underway {
            changes: self.clone(),
            write: Some(Write { stream, end }),
        };
        let receipt = client.settle(vec![submitted]).await.swap_remove(0)?;
        Ok((receipt, underway))
    }
}

impl Client {
    /// What any commit to `stream` must wait for, if anything.
    pub(super) fn unfinished_in(&self, stream: &Stream) -> Option<Unfinished> {
        stream.table.as_ref().filter(|it| it.is_ordered())?;
        self.0.abandoned.unfinished(|id| id == stream.id)
    }

    async fn conclude(&self, ending: Ending) -> Result<(), SqlError> {
        let receipt = match ending {
            Ending::Unsaved => return Ok(()),
            Ending::Saved(receipt) => receipt,
            Ending::InDoubt(doubt) => loop {
                let entry = doubt.voiding_entry().map_err(SqlError::internal)?;
                let partition = doubt.partition;
                if let Ok(offset) = self
                    .0
                    .backlog
                    .append(Partition::input(partition), entry)
                    .await
                {
                    break Receipt {
                        partition,
                        offset,
                        ..Receipt::default()
                    };
                }
                halted(&self.0.control.state())?;
                sleep(timing::MAX_READ_RETRY_PAUSE).await;
            },
        };
        self.until_visible(receipt).await
    }
}
