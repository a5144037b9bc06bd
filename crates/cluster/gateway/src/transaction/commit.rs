//! Saves what a transaction holds, and waits until reads see it.
//!
//! `order.rs` divides its steps into groups, which are taken in turn after every check that can be made
//! beforehand. Each happens wholly or not at all, whatever fails. Once one has been taken, the only error is
//! [`OUTCOME_UNKNOWN`].
//!
//! One entry of the control log decides each group, as `deciding.rs` says. Only the running statement tries
//! again, so nothing new is attempted once its client has had an answer, or has hung up.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::{OptionFuture, try_join_all};
use skewproof_control::{ControlState, Reads, timing};
use skewproof_input::{MAX_RECORDS_BYTES, Producer, Records, Refusal};
use skewproof_net::lock;
use skewproof_query::{Defined, SqlError};
use tokio::time::{Instant, sleep};

use super::conflicts::{Condition, outdated_reads};
use super::draft::Definition;
use super::joint::{Joint, note_created};
use super::line::InLine;
use super::order::{Step, in_groups};
use super::staging::{Part, Terms};
use super::{Changes, Held, Targets, Turns, UNSAVED, unsaved};
use crate::ingest::{Deletions, only_deletes};
use crate::{Client, OUTCOME_UNKNOWN, Submission, unavailable};

/// How often a group is staged, if it misses its deadline or other definitions come between.
const MAX_ATTEMPTS: u32 = 12;

/// A commit that is under way.
struct Commit<'a> {
    changes: &'a Changes,
    submission: &'a Submission,
    steps_taken: usize,
    /// Present if it is SERIALIZABLE. Only its first group depends on them.
    reads: Option<Reads>,
    /// By the ids of their tables.
    conditions: BTreeMap<u64, Condition>,
    turns: &'a mut Turns,
    /// For its next records.
    in_line: Option<InLine>,
    /// What those steps have created.
    created: Targets,
}

impl Changes {
    /// Runs one definition that is a whole transaction, and so need not be held. Returns its tag.
    pub async fn define_now(&self, sql: &str, submission: &Submission) -> Result<String, SqlError> {
        let defining = self.define_and_follow(sql, None, submission);
        Ok(Box::pin(defining).await?.tag)
    }

    /// Saves them all, and returns once a read on any gateway would see them. If this fails or is
    /// interrupted, the caller must [roll back](Self::roll_back) what is left.
    ///
    /// After a [conflict](super::is_conflict), `turns` holds other commits of those rows back, so a lone
    /// statement that is run again at once, with the same `turns`, does not lose to them twice.
    ///
    /// A SERIALIZABLE transaction says what it `reads`.
    pub async fn commit(
        &self,
        submission: &Submission,
        turns: &mut Turns,
        reads: Option<Reads>,
    ) -> Result<(), SqlError> {
        if let Some(earlier) = self.unfinished() {
            earlier.until_ended(&self.0.client).await.map_err(unsaved)?;
        }
        Box::pin(self.until_read_again()).await.map_err(unsaved)?;
        let in_line = self.line_up()?;
        Box::pin(self.check_steps()).await?;
        let Held {
            definitions,
            written,
            memory,
            eviction,
            ..
        } = std::mem::take(&mut *lock(&self.0.held));
        eviction.map_or(Ok(()), Err)?;
        (memory
            .iter()
            .try_for_each(|it| it.claim.account().protect()))
        .map_err(unsaved)?;
        for written in written.iter().filter(|it| it.has_records()) {
            written.check_versions().await?;
        }
        if definitions.is_empty() && !written.iter().any(|it| it.has_records()) {
            return Ok(());
        }
        let conditions = written.iter().filter_map(Condition::of);
        let conditions = BTreeMap::from_iter(conditions.map(|it| (it.stream.id, it)));
        let groups = Box::pin(in_groups(definitions, written)).await?;
        // Reads are checked together with the first group, and nothing could take that group back.
        let has_late_records =
            (groups.iter().skip(1).flatten()).any(|it| matches!(it, Step::Save(_)));
        if has_late_records && reads.as_ref().is_some_and(|it| !it.streams.is_empty()) {
            let why = "a SERIALIZABLE transaction that has read rows cannot write after a definition that \
                builds a view or alters a table; commit that definition separately";
            return Err(unsaved(SqlError::new("0A000", why)));
        }
        // A conflict must show before the first group. All commits claim tables in the same order.
        for condition in conditions.values().filter(|_| groups.len() > 1) {
            Box::pin(turns.take(&self.0.client, condition)).await?;
        }
        let mut commit = Commit {
            reads: reads.filter(|_| {
                groups
                    .iter()
                    .flatten()
                    .any(|it| matches!(it, Step::Save(_)))
            }),
            conditions,
            turns,
            in_line,
            changes: self,
            submission,
            steps_taken: 0,
            created: Targets::new(),
        };
        commit.check_reads(&self.0.client.0.control.state())?;
        for group in groups {
            let outcome = Box::pin(commit.take(group)).await;
            outcome.map_err(|error| commit.explain(error))?;
        }
        drop(memory);
        Ok(())
    }

    /// Waits for the [second readings](crate::rereading) that others have begun since it wrote their tables.
    async fn until_read_again(&self) -> Result<(), SqlError> {
        let followed = Vec::from_iter(
            (self.held()?.written.iter())
                .filter(|it| it.has_records() && !it.is_new && it.stream.follows_topic())
                .map(|it| it.stream.id),
        );
        if followed.is_empty() {
            return Ok(());
        }
        let catalog = self.0.client.fresh_catalog().await?;
        for table in catalog.streams().filter(|it| followed.contains(&it.id)) {
            self.0.client.until_read_again(table, &catalog).await?;
        }
        Ok(())
    }

    /// Takes the place of a commit of one step at once. Any other might hold it for as long as a view is built.
    fn line_up(&self) -> Result<Option<InLine>, SqlError> {
        let held = self.held()?;
        Ok(match (&held.definitions[..], &held.written[..]) {
            ([], [only]) => Some(self.0.client.line_up(only.stream.id)),
            _ => None,
        })
    }

    /// Fails if a step is known to be impossible, so that none is taken. Records that are the only step
    /// are checked as they are saved.
    async fn check_steps(&self) -> Result<(), SqlError> {
        let (client, patience) = (&self.0.client, Patience::new());
        let needs_check = |held: &Held| !held.definitions.is_empty() || held.written.len() > 1;
        while needs_check(&*self.held()?) {
            let state = client.fresh_state().await?;
            let draft = self.draft(&state).await?;
            let (mut refusal, mut bytes) = (None, 0);
            for written in self.held()?.written.iter().filter(|it| it.has_records()) {
                let (stream, batches) = (written.target(draft.catalog())?, written.since(0));
                let why = || {
                    client.refusal(
                        &state,
                        stream,
                        batches.iter().all(only_deletes),
                        Deletions::OfRowsRead,
                        crate::Via::Request,
                    )
                };
                refusal = refusal.or_else(why);
                bytes += written.extent.bytes;
            }
            match refusal {
                Some(_) if bytes > MAX_RECORDS_BYTES && patience.wait().await => {}
                Some(why) => return Err(refused(Refusal::Overloaded(why))),
                None => break,
            }
        }
        Ok(())
    }
}

impl Commit<'_> {
    fn client(&self) -> &Client {
        &self.changes.0.client
    }

    /// The control log has the last word. This only spares the staging, and gives the reason.
    fn check_reads(&self, state: &ControlState) -> Result<(), SqlError> {
        match self.reads.as_ref().is_some_and(|it| state.has_outdated(it)) {
            true => Err(outdated_reads()),
            false => Ok(()),
        }
    }

    async fn take(&mut self, group: Vec<Step>) -> Result<(), SqlError> {
        let (mut definitions, mut parts) = (Vec::new(), Vec::new());
        for step in group {
            match step {
                Step::Define(definition) => definitions.push(definition),
                Step::Save(written) => {
                    let condition = self.conditions.remove(&written.stream.id);
                    let part = Part {
                        batches: written.settled_batches()?,
                        in_line: self.in_line.take(),
                        condition,
                        written,
                    };
                    let empties = part
                        .condition
                        .as_ref()
                        .is_some_and(|it| it.emptied.is_some());
                    let is_needed = empties || !part.batches.is_empty();
                    parts.extend(is_needed.then_some((definitions.len(), part)));
                }
            }
        }
        let steps = definitions.len() + parts.len();
        let mut unbuilt = Vec::new();
        match (&definitions[..], &parts[..]) {
            ([], []) => {}
            ([definition], []) => {
                let (sql, targets) = (&definition.sql, &definition.targets | &self.created);
                let defining =
                    (self.changes).define_and_follow(sql, Some(&targets), self.submission);
                note_created(&mut self.created, &Box::pin(defining).await?);
            }
            _ => unbuilt = Box::pin(self.stage_and_decide(&definitions, parts)).await?,
        }
        self.steps_taken += steps;
        if let Some(reads) = self.reads.as_mut().filter(|_| steps > 0) {
            reads.streams.clear();
        }
        for mut defined in unbuilt {
            note_created(&mut self.created, &defined);
            let catalog = self.client().catalog();
            (defined.existing_view).take_if(|it| catalog.view(&it.name).is_none());
            Box::pin(self.client().until_ready(&defined)).await?;
        }
        Ok(())
    }

    /// Puts reach a table with a version column through other partitions than its claims, so its rows are
    /// always read again.
    async fn check_versioned(&mut self, part: &Part) -> Result<(), SqlError> {
        match (part.condition.as_ref()).filter(|it| it.version_column().is_some()) {
            Some(condition) => Box::pin(self.turns.take(&self.changes.0.client, condition)).await,
            None => Ok(()),
        }
    }

    /// Takes a group whose records are staged, each part after so many of its definitions. Returns once reads
    /// see those records, with what the definitions have done.
    async fn stage_and_decide(
        &mut self,
        definitions: &[Arc<Definition>],
        mut parts: Vec<(usize, Part)>,
    ) -> Result<Vec<Defined>, SqlError> {
        let (changes, client) = (self.changes, &self.changes.0.client);
        // All commits stage tables in the same order, so none waits for another in a circle.
        parts.sort_by_key(|(_, it)| (it.written.is_new, it.written.stream.id));
        let bytes: usize = parts.iter().map(|it| it.1.written.extent.bytes).sum();
        let fills_new = !definitions.is_empty() && parts.iter().any(|it| it.1.written.is_new);
        let _filling = OptionFuture::from(fills_new.then(|| client.0.batches.filling.lock())).await;
        for attempt in 0..MAX_ATTEMPTS {
            self.submission.check_connected()?;
            let skipped_ids = u64::from(2 * attempt).pow(3);
            let plan = Joint::plan(changes, (definitions, &self.created), &parts, skipped_ids);
            let (joint, mut staged) = (plan.await?, Vec::new());
            let terms = Terms {
                is_joint: !definitions.is_empty() || parts.len() > 1 || self.reads.is_some(),
                last_id: joint.last_id(),
                may_wait: bytes > MAX_RECORDS_BYTES || self.steps_taken > 0,
            };
            for ((_, part), stream) in parts.iter_mut().zip(joint.streams()) {
                self.check_versioned(part).await?;
                staged.push(Box::pin(part.stage(client, stream, terms, self.turns)).await?);
            }
            let cut = staged.iter().map(|it| client.until_visible(it.receipt));
            try_join_all(cut).await.map_err(unsaved)?;
            let records = parts
                .iter()
                .map(|it| it.1.written.extent.records as u64)
                .sum();
            let reads = self.reads.as_ref();
            match joint
                .decide(&parts, staged.into(), reads, self.submission)
                .await
            {
                Ok(Some(defined)) => {
                    client.count_records(records, None);
                    return Ok(defined);
                }
                Err(error) if error.code == OUTCOME_UNKNOWN => {
                    client.count_records(records, Some(&Refusal::Unknown(error.message.clone())));
                    return Err(error);
                }
                refused => {
                    if self.steps_taken == 0 {
                        self.submission.withdraw();
                    }
                    refused?;
                }
            }
            self.check_reads(&*client.fresh_state().await.map_err(unsaved)?)?;
        }
        Err(unsaved(unavailable(
            "the commit was overtaken again and again",
        )))
    }

    /// The commit's error, given that of its next step.
    fn explain(&self, error: SqlError) -> SqlError {
        if self.steps_taken == 0 {
            return error;
        }
        let (taken, SqlError { code, message, .. }) = (self.steps_taken, error);
        let message = message.trim_start_matches(UNSAVED);
        let message = format!(
            "the transaction may have taken effect only in part: after {taken} of its definitions \
             and written relations, the next failed with {code}: {message}"
        );
        SqlError::new(OUTCOME_UNKNOWN, message)
    }
}

/// Bounds the wait for overload to pass.
pub(super) struct Patience(Instant);

impl Patience {
    pub fn new() -> Self {
        Self(Instant::now() + timing::LARGE_STATEMENT_WAIT)
    }

    /// Pauses, and says whether to try again.
    pub async fn wait(&self) -> bool {
        sleep(timing::MAX_READ_RETRY_PAUSE).await;
        Instant::now() < self.0
    }
}

pub(super) fn requests(stream: u64, producer: Producer, batches: Vec<RecordBatch>) -> Vec<Records> {
    Vec::from_iter(batches.into_iter().map(|batch| Records {
        stream,
        producer: producer.clone(),
        sequence: 0,
        skipped: 0,
        batch,
    }))
}

/// The error of a commit whose records were not staged.
pub(super) fn refused(refusal: Refusal) -> SqlError {
    unsaved(match refusal {
        Refusal::Overloaded(why) => SqlError::new("53000", why),
        Refusal::Unknown(why) => unavailable(why),
    })
}
