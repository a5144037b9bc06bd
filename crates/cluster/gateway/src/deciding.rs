//! Logs the entry that decides some statements' definitions and staged records. Nothing else commits either.
//!
//! It announces them, reads that back, raises their fences, and leaves out each statement whose client has since been answered or
//! has hung up. `announcements.rs` in `control` says why that lets a client learn the outcome by looking, and
//! `outcomes.rs` has the readers' side.
//!
//! Definitions come in the batches of `batches.rs`. Commits that have only records have batches of their own,
//! so that they wait for no compiler.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use futures::future::{OptionFuture, join_all};
use skewproof_control::{
    Announcement, Answer, Command, Commit, ControlState, Definition, Definitions, OUTDATED, Turn,
    VOID,
};
use skewproof_query::SqlError;
use tokio::sync::{mpsc, oneshot};

use crate::transaction::Staged;
use crate::{Client, OUTCOME_UNKNOWN, Submission, unavailable};

/// The most commits of only records in one entry.
const MAX_COMMITS: usize = 256;
/// A statement fails once it has been made void so often, since each time others have waited for it.
const MAX_TIMES_VOID: u32 = 3;

/// A commit, and the stages that it names.
pub(crate) struct Records {
    pub commit: Commit,
    pub staged: Arc<[Staged]>,
}

/// One statement's part of an entry.
pub(crate) struct Share {
    /// They were compiled against those of the earlier shares.
    pub definitions: Vec<Definition>,
    pub records: Option<Records>,
    submission: Submission,
    answer: oneshot::Sender<Answer>,
}

impl Share {
    /// An empty share. Its statement must drop the receiver before it answers its client.
    pub fn new(submission: &Submission) -> (Self, oneshot::Receiver<Answer>) {
        let (answer, receiver) = oneshot::channel();
        let share = Self {
            definitions: Vec::new(),
            records: None,
            submission: submission.clone(),
            answer,
        };
        (share, receiver)
    }

    fn is_awaited(&self) -> bool {
        !self.answer.is_closed() && self.submission.check_connected().is_ok()
    }

    fn set_may_be_committed(&self, may: bool) {
        let staged = self.records.iter().flat_map(|it| it.staged.iter());
        staged.for_each(|it| it.may_be_committed.store(may, SeqCst));
    }

    fn answer(self, answer: Answer) {
        let answer = answer.map_err(|refusal| match refusal.code == VOID {
            true if self.submission.count_void() < MAX_TIMES_VOID => outdated(),
            true => {
                unavailable("nothing was saved: this gateway reaches the control log too slowly")
            }
            false => refusal,
        });
        // A statement that has been cancelled needs no answer.
        let _ = self.answer.send(answer);
    }
}

fn outdated() -> SqlError {
    SqlError::new(OUTDATED, "the commit was overtaken")
}

/// Divides `shares` into those that can take effect in `state`, and the rest.
fn sift(shares: Vec<Share>, state: &ControlState) -> (Vec<Share>, Vec<Share>) {
    let (mut next, mut lacks_definitions) = (state.clone(), false);
    shares.into_iter().partition(|share| {
        let commit = share.records.as_ref().map(|it| &it.commit);
        let is_kept = !lacks_definitions
            && share.is_awaited()
            && commit.is_none_or(|it| next.may_commit(std::slice::from_ref(it)));
        match commit.filter(|it| is_kept && it.reads.is_some()) {
            Some(serializable) => next.commit(serializable.clone(), u64::MAX),
            None => lacks_definitions |= !is_kept && !share.definitions.is_empty(),
        }
        is_kept
    })
}

impl Client {
    /// Has a commit without definitions decided. After [`OUTDATED`] it has had no effect, and may be tried again.
    pub(crate) async fn commit_records(&self, records: Records, submission: &Submission) -> Answer {
        let (mut share, answer) = Share::new(submission);
        share.records = Some(records);
        submission.begin();
        let stopped = || submission.interrupted(unavailable("the gateway is stopping"));
        self.0.undecided.send(share).map_err(|_| stopped())?;
        answer.await.map_err(|_| stopped())?
    }

    /// Decides those commits, as many at a time as are waiting.
    pub(crate) async fn decide_commits(self, mut queue: mpsc::UnboundedReceiver<Share>) {
        let mut shares = Vec::new();
        while queue.recv_many(&mut shares, MAX_COMMITS).await > 0 {
            // Each has had its answer.
            let _ = (self.decide(std::mem::take(&mut shares), Announcement::default(), None)).await;
        }
    }

    /// Answers each of `shares`, whose definitions make these `alterations`. Returns the log's answer.
    pub(crate) async fn decide(
        &self,
        shares: Vec<Share>,
        alterations: Announcement,
        turn: Option<Turn>,
    ) -> Answer {
        let (id, records) = (
            self.0.endpoint.unique(),
            shares.iter().flat_map(|it| &it.records),
        );
        let announcement = Announcement {
            id,
            written: (records.flat_map(|it| &it.commit.stages).map(|it| it.stream)).collect(),
            defines: shares.iter().any(|it| !it.definitions.is_empty()),
            ..alterations
        };
        if self.command(Command::Announce(announcement)).await.is_err() {
            let silent = Err(unavailable("the control log does not answer"));
            shares.into_iter().for_each(|it| it.answer(silent.clone()));
            return silent;
        }
        let state = self.0.control.state();
        let announced = state.announced().iter().find(|it| it.what.id == id);
        let number = announced.map(|it| it.number);
        let fences = OptionFuture::from(announced.map(|it| self.raise_fences(it))).await;
        join_all(shares.iter().map(|it| it.submission.sound())).await;
        let (mut kept, left_out) = sift(shares, &self.0.control.state());
        let has_effect = |it: &Share| !it.definitions.is_empty() || it.records.is_some();
        let answer = match number.zip(fences) {
            Some((_, Ok(fences))) if kept.iter().any(has_effect) => {
                kept.iter().for_each(|it| it.set_may_be_committed(true));
                let statements = kept.iter_mut().flat_map(|it| it.definitions.drain(..));
                let definitions = Definitions {
                    statements: statements.collect(),
                    commits: (kept
                        .iter()
                        .flat_map(|it| &it.records)
                        .map(|it| it.commit.clone()))
                    .collect(),
                    turn,
                    announcement: number,
                    fences,
                };
                self.command(Command::Define(definitions)).await
            }
            Some((number, fences)) => {
                // If this fails, a reader does it.
                let _ = self.command(Command::Void(vec![number])).await;
                fences.and(Err(outdated()))
            }
            None => Err(SqlError::new(VOID, "the announcement is void")),
        };
        if answer.as_ref().is_err_and(|it| it.code != OUTCOME_UNKNOWN) {
            kept.iter().for_each(|it| it.set_may_be_committed(false));
        }
        kept.into_iter().for_each(|it| it.answer(answer.clone()));
        left_out
            .into_iter()
            .for_each(|it| it.answer(Err(outdated())));
        answer
    }
}
