//! Saves what a transaction holds, and waits until reads see it.
//!
//! `order.rs` divides its steps into groups, which are taken in turn after every check that can be made
//! beforehand. Each happens wholly or not at all, whatever fails. Once one has been taken, the only error is
//! [`OUTCOME_UNKNOWN`].
//!
//! | a group of | is decided by |
//! |---|---|
//! | one definition | its entry in the control log |
//! | records for one table in which a key's last put wins | the end of their stage, in their partition |
//! | records for any other one relation | their entry, since it can replace nothing if it lands late |
//! | anything more | one entry in the control log, as `joint.rs` says |

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::{OptionFuture, try_join_all};
use skewproof_control::timing;
use skewproof_input::{Guard, MAX_RECORDS_BYTES, Producer, Receipt, Records, Refusal, Verdict};
use skewproof_net::lock;
use skewproof_query::{Defined, SqlError};
use tokio::time::{Instant, sleep};

use super::conflicts::Condition;
use super::draft::Definition;
use super::joint::{Joint, note_created};
use super::order::{Step, in_groups};
use super::staging::{Part, Staged, Terms, last_put_wins};
use super::unfinished::{InLine, Underway};
use super::written::Written;
use super::{Changes, Held, Targets, Turns, UNSAVED, unsaved};
use crate::ingest::Deletions;
use crate::submission::outcome_unknown;
use crate::{Client, OUTCOME_UNKNOWN, Submission, unavailable};

/// A stage's deadline is this far ahead, and a microsecond further for each byte of its group. The rows of a
/// gateway that fails cannot be updated for so long.
const STAGE_ALLOWANCE: Duration = Duration::from_secs(10);
/// How often a group is staged, if it misses its deadline or other definitions come between.
const MAX_ATTEMPTS: u32 = 12;

/// A commit that is under way.
struct Commit<'a> {
    changes: &'a Changes,
    submission: &'a Submission,
    steps_taken: usize,
    /// By the ids of their tables.
    conditions: BTreeMap<u64, Condition>,
    turns: &'a mut Turns,
    /// For its next records.
    in_line: Option<InLine>,
    /// What those steps have created.
    created: Targets,
    /// Of the records that are saved, and that reads may not see yet.
    receipt: Option<(Receipt, Underway)>,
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
    pub async fn commit(&self, submission: &Submission, turns: &mut Turns) -> Result<(), SqlError> {
        if let Some(earlier) = self.unfinished() {
            earlier.until_ended(&self.0.client).await.map_err(unsaved)?;
        }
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
        let conditions = written.iter().filter_map(Condition::of);
        let conditions = BTreeMap::from_iter(conditions.map(|it| (it.stream.id, it)));
        let groups = Box::pin(in_groups(definitions, written)).await?;
        // A conflict must show before the first group. All commits claim tables in the same order.
        for condition in conditions.values().filter(|_| groups.len() > 1) {
            Box::pin(turns.take(&self.0.client, condition)).await?;
        }
        let mut commit = Commit {
            conditions,
            turns,
            in_line,
            changes: self,
            submission,
            steps_taken: 0,
            created: Targets::new(),
            receipt: None,
        };
        for group in groups {
            let outcome = Box::pin(commit.take(group)).await;
            outcome.map_err(|error| commit.explain(error))?;
        }
        drop(memory);
        commit.until_visible().await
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
                let why = || client.refusal(&state, stream, batches.iter().all(crate::ingest::only_deletes), Deletions::OfRowsRead);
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

    async fn take(&mut self, group: Vec<Step>) -> Result<(), SqlError> {
        // A cut may hold a later entry of one partition, and lack an earlier one of another.
        self.until_visible().await?;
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
                    parts.extend((!part.batches.is_empty()).then_some((definitions.len(), part)));
                }
            }
        }
        let steps = definitions.len() + parts.len();
        let mut unbuilt = Vec::new();
        match (&definitions[..], &mut parts[..]) {
            ([], []) => {}
            ([definition], []) => {
                let (sql, targets) = (&definition.sql, &definition.targets | &self.created);
                let defining =
                    (self.changes).define_and_follow(sql, Some(&targets), self.submission);
                note_created(&mut self.created, &Box::pin(defining).await?);
            }
            ([], [(_, part)]) if !last_put_wins(&part.written.stream) => {
                Box::pin(self.append(part)).await?
            }
            _ => unbuilt = Box::pin(self.stage_and_decide(&definitions, parts)).await?,
        }
        self.steps_taken += steps;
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

    /// Saves a part in one entry.
    async fn append(&mut self, part: &mut Part) -> Result<(), SqlError> {
        self.check_versioned(part).await?;
        let (client, written) = (&self.changes.0.client, &part.written);
        let catalog = client.fresh_catalog().await.map_err(unsaved)?;
        let stream = written.target(&catalog)?;
        self.in_line = Some(client.wait_in_line(part.in_line.take(), stream).await?);
        let may_wait = written.extent.bytes > MAX_RECORDS_BYTES || self.steps_taken > 0;
        let batches = std::mem::take(&mut part.batches);
        self.receipt = Some(match &part.condition {
            Some(condition) => {
                Box::pin(self.save_if(written, condition, batches, may_wait)).await?
            }
            None => {
                let records = requests(stream.id, client.unnumbered_producer(), batches);
                self.save(written, &records, may_wait).await?
            }
        });
        Ok(())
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
            let skipped_ids = u64::from(2 * attempt).pow(3);
            let plan = Joint::plan(changes, (definitions, &self.created), &parts, skipped_ids);
            let (joint, mut staged) = (plan.await?, Vec::new());
            let terms = Terms {
                is_joint: !definitions.is_empty() || parts.len() > 1,
                last_id: joint.last_id(),
                may_wait: bytes > MAX_RECORDS_BYTES || self.steps_taken > 0,
                allowance: (STAGE_ALLOWANCE + Duration::from_micros(bytes as u64)) * (attempt + 1),
            };
            for ((_, part), stream) in parts.iter_mut().zip(joint.streams()) {
                self.check_versioned(part).await?;
                staged.push(Box::pin(part.stage(client, stream, terms, self.turns)).await?);
            }
            if terms.is_joint {
                let cut = staged.iter().map(|it| client.until_visible(it.receipt));
                try_join_all(cut).await.map_err(unsaved)?;
            }
            // The names may have passed to others during any wait.
            let catalog = client.fresh_catalog().await.map_err(unsaved)?;
            for ((_, part), staged) in parts.iter().zip(&staged).filter(|_| definitions.is_empty())
            {
                if part.written.target(&catalog)?.id != staged.id.stream {
                    return Err(super::altered_meanwhile(&part.written.stream.name));
                }
            }
            if let Some(defined) = self.decide(joint, staged, terms).await? {
                return Ok(defined);
            }
        }
        Err(unsaved(unavailable(
            "the commit was overtaken again and again",
        )))
    }

    /// `None` if it has had no effect, and may be tried again.
    async fn decide(
        &self,
        joint: Joint,
        mut staged: Vec<Staged>,
        terms: Terms,
    ) -> Result<Option<Vec<Defined>>, SqlError> {
        let records = staged.iter().map(|it| it.records).sum();
        self.submission.begin();
        let outcome = match staged.pop_if(|_| !terms.is_joint) {
            Some(only) => {
                let entering = self.changes.decide_and_follow(|answer| only.enter(answer));
                entering.await.map(|has_entered| has_entered.then(Vec::new))
            }
            None => {
                (self
                    .changes
                    .decide_and_follow(|answer| joint.decide(staged, answer)))
                .await
            }
        };
        match &outcome {
            Ok(Some(_)) => self.client().count_records(records, None),
            Err(error) if error.code == OUTCOME_UNKNOWN => {
                let refusal = Refusal::Unknown(error.message.clone());
                self.client().count_records(records, Some(&refusal));
            }
            _ if self.steps_taken == 0 => self.submission.withdraw(),
            _ => {}
        }
        outcome
    }

    /// Sends the records until routers let them in, or `condition` is found false.
    async fn save_if(
        &mut self,
        written: &Written,
        condition: &Condition,
        batches: Vec<RecordBatch>,
        may_wait: bool,
    ) -> Result<(Receipt, Underway), SqlError> {
        let (client, table) = (&self.changes.0.client, condition.stream.id);
        let mut records = requests(table, Producer::Guarded(Guard::Continued), batches);
        loop {
            records[0].producer = Producer::Guarded(self.turns.guard(condition).await);
            let (receipt, underway) = self.save(written, &records, may_wait).await?;
            if client.verdict(receipt).await.map_err(outcome_unknown)? == Verdict::Unchanged {
                self.turns.finish(table);
                return Ok((receipt, underway));
            }
            underway.finish();
            if self.steps_taken == 0 {
                self.submission.withdraw();
            }
            self.turns.take(client, condition).await?;
        }
    }

    /// Overload refuses a few records at once. Many wait a while, since they are costly to send again,
    /// and the cause is often the statement before. So do those that others have gone ahead of.
    async fn save(
        &mut self,
        written: &Written,
        records: &[Records],
        may_wait: bool,
    ) -> Result<(Receipt, Underway), SqlError> {
        let patience = Patience::new();
        loop {
            // The names may have passed to others during any wait.
            let stream = written.target(&self.client().catalog())?.id;
            let in_line = self
                .in_line
                .take()
                .unwrap_or_else(|| self.client().line_up(stream));
            self.submission.begin();
            match self
                .changes
                .save_and_follow(records.to_vec(), in_line)
                .await
            {
                Err(Refusal::Overloaded(_)) if may_wait && patience.wait().await => {}
                outcome => return outcome.map_err(refused),
            }
        }
    }

    async fn until_visible(&mut self) -> Result<(), SqlError> {
        if let Some((receipt, underway)) = self.receipt.take() {
            (self.client().until_visible(receipt).await).map_err(|error| {
                let message = format!("the rows are saved, but cannot be read: {}", error.message);
                SqlError::new(OUTCOME_UNKNOWN, message)
            })?;
            underway.finish();
        }
        Ok(())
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

pub(super) fn refused(refusal: Refusal) -> SqlError {
    match refusal {
        Refusal::Overloaded(why) => unsaved(SqlError::new("53000", why)),
        Refusal::Unknown(why) => {
            SqlError::new(OUTCOME_UNKNOWN, format!("the rows may be saved: {why}"))
        }
    }
}
