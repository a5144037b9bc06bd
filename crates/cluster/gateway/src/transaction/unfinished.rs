//! Follows a commit's records until reads see them, or they can no longer enter their stream.
//!
//! A commit may end before that, by a timeout, a cancellation or a failed append. Its records then keep their
//! turn: the session's later reads and commits wait for them, and so do this gateway's other writes to a
//! table where the last record wins. A failed append may yet land, so it is made void first. The session
//! waits likewise for a definition that it has given up.
//!
//! A client may also hang up unnoticed. So the commits to such a table wait for earlier ones to be appended.

use std::sync::Mutex;
use std::time::Duration;

use skewproof_control::{ControlState, timing};
use skewproof_input::{Ending, Receipt, Records, Refusal};
use skewproof_log::{Log, Partition};
use skewproof_net::lock;
use skewproof_query::{Defined, SqlError, Stream};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, timeout};

use super::{Changes, Targets, unsaved};
use crate::ingest::Deletions;
use crate::{Client, OUTCOME_UNKNOWN, Submission, halted, unavailable};

/// A statement that has waited this long for an earlier commit fails.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// The records for one stream, or a definition.
#[derive(Clone)]
struct Write {
    stream: Option<u64>,
    /// Closed once they have ended. Nothing is ever sent.
    end: watch::Receiver<()>,
}

/// Writes that others may have to wait for.
#[derive(Default)]
pub(crate) struct Writes(Mutex<Vec<Write>>);

impl Writes {
    fn add(&self, write: Write) {
        let mut writes = lock(&self.0);
        writes.retain(|it| it.end.has_changed().is_ok());
        writes.push(write);
    }

    fn unfinished(&self, matters: impl Fn(Option<u64>) -> bool) -> Option<Unfinished> {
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

/// A commit's place among this gateway's commits for one stream. It lasts until its records are appended.
pub(super) struct InLine {
    ahead: Option<Unfinished>,
    _is_appended: watch::Sender<()>,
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

/// A definition that a session waits for. Dropping it abandons it, unless it `has_ended`.
struct Defining<'a> {
    changes: &'a Changes,
    submission: &'a Submission,
    has_ended: bool,
}

impl Drop for Defining<'_> {
    fn drop(&mut self) {
        let runtime = tokio::runtime::Handle::try_current().ok();
        let Some(runtime) = runtime.filter(|_| !self.has_ended && self.submission.has_begun())
        else {
            return;
        };
        let (client, replacement) = (self.changes.0.client.clone(), self.submission.replacement());
        let (has_ended, end) = watch::channel(());
        self.changes.0.abandoned.add(Write { stream: None, end });
        runtime.spawn(async move {
            client.until_batch_is_answered().await;
            // A view's replacement may take hours, and harms no write.
            let alters_table = |state: &ControlState| {
                let mut pending = state.catalog.replacements().iter();
                pending.any(|it| Some(it.id()) == replacement && it.stream.is_some())
            };
            client
                .0
                .control
                .until(|it| !alters_table(it) || halted(it).is_err())
                .await;
            drop(has_ended);
        });
    }
}

/// Takes the first answer of a task that may go on after giving it.
pub(super) struct Answering<T>(Option<oneshot::Sender<Result<T, SqlError>>>);

impl<T> Answering<T> {
    pub fn send(&mut self, answer: Result<T, SqlError>) {
        // The statement may have been given up.
        let _ = self.0.take().map(|it| it.send(answer));
    }
}

impl Changes {
    /// Runs a task that decides a commit, whatever becomes of the caller. The session waits until it has ended.
    pub(super) async fn decide_and_follow<T, F: Future<Output = ()> + Send + 'static>(
        &self,
        task: impl FnOnce(Answering<T>) -> F,
    ) -> Result<T, SqlError> {
        let ((has_ended, end), (sender, answer)) = (watch::channel(()), oneshot::channel());
        self.0.abandoned.add(Write { stream: None, end });
        let task = Box::pin(task(Answering(Some(sender))));
        tokio::spawn(async move {
            task.await;
            drop(has_ended);
        });
        let stopped = |_| SqlError::new(OUTCOME_UNKNOWN, "the gateway is stopping");
        answer.await.map_err(stopped)?
    }

    /// Runs a definition. If its outcome is left unknown, a task follows it to its end.
    pub(super) async fn define_and_follow(
        &self,
        sql: &str,
        targets: Option<&Targets>,
        submission: &Submission,
    ) -> Result<Defined, SqlError> {
        let mut defining = Defining {
            changes: self,
            submission,
            has_ended: false,
        };
        let outcome = self
            .0
            .client
            .define_as(self.0.author.clone(), sql, targets, submission)
            .await;
        defining.has_ended = !outcome.as_ref().is_err_and(|it| it.code == OUTCOME_UNKNOWN);
        outcome
    }

    /// What this session's next read or commit must wait for, if anything.
    pub fn unfinished(&self) -> Option<Unfinished> {
        self.0.abandoned.unfinished(|_| true)
    }

    /// Saves records for one stream. A task follows them to their end, whatever becomes of the caller.
    pub(super) async fn save_and_follow(
        &self,
        records: Vec<Records>,
        in_line: InLine,
    ) -> Result<(Receipt, Underway), Refusal> {
        let client = &self.0.client;
        let mut submitted =
            (client.submit_together(records, Deletions::OfRowsRead, crate::Via::Request)).await?;
        let (ending, follower) = (submitted.saving.follow(), client.clone());
        let ((has_ended, end), stream) = (watch::channel(()), Some(submitted.stream));
        tokio::spawn(async move {
            let ending = ending.await;
            let _in_doubt = matches!(ending, Ending::InDoubt(_)).then_some(in_line);
            // It fails only if the cluster has halted, and then so does every statement.
            let _ = follower.conclude(ending).await;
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
    /// Puts a commit behind this gateway's others for `stream`.
    pub(super) fn line_up(&self, stream: u64) -> InLine {
        let ((is_appended, end), stream) = (watch::channel(()), Some(stream));
        let ahead = self.0.appending.unfinished(|id| id == stream);
        self.0.appending.add(Write { stream, end });
        InLine {
            ahead,
            _is_appended: is_appended,
        }
    }

    /// Lines up, unless it has a `place`, and waits for the commits that must reach `stream` first.
    pub(super) async fn wait_in_line(
        &self,
        place: Option<InLine>,
        stream: &Stream,
    ) -> Result<InLine, SqlError> {
        let mut place = place.unwrap_or_else(|| self.line_up(stream.id));
        let is_ordered = stream.table.as_ref().is_some_and(|it| it.is_ordered());
        let ahead = place.ahead.take().filter(|_| is_ordered);
        for earlier in ahead.into_iter().chain(self.unfinished_in(stream.id)) {
            earlier.until_ended(self).await.map_err(unsaved)?;
        }
        Ok(place)
    }

    /// The abandoned commits that any write to `stream` must wait for.
    pub(crate) fn unfinished_in(&self, stream: u64) -> Option<Unfinished> {
        let commits = self.0.abandoned.unfinished(|id| id == Some(stream))?;
        let catalog = self.catalog();
        let table = catalog
            .streams()
            .find(|it| it.id == stream)?
            .table
            .as_ref()?;
        table.is_ordered().then_some(commits)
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
