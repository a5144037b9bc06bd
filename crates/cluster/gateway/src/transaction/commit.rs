//! Saves what a transaction holds, and waits until reads see it.
//!
//! Each definition is one entry of the control log, and all the records for one stream are one entry
//! of the input log. So each of those *steps* happens wholly or not at all, whatever fails. They are
//! taken in the order of `order.rs`, after every check that can be made beforehand. Once one has been
//! taken, the only error is [`OUTCOME_UNKNOWN`].

use std::collections::BTreeMap;

use arrow::array::RecordBatch;
use skewproof_control::timing;
use skewproof_input::{Guard, MAX_RECORDS_BYTES, Producer, Receipt, Records, Refusal, Verdict};
use skewproof_net::lock;
use skewproof_query::SqlError;
use tokio::time::{Instant, sleep};

use super::conflicts::Condition;
use super::order::{Step, in_order};
use super::unfinished::{InLine, Underway};
use super::written::Written;
use super::{Changes, Held, Targets, Turns, UNSAVED, unsaved};
use crate::ingest::Deletions;
use crate::submission::outcome_unknown;
use crate::{Client, OUTCOME_UNKNOWN, Submission};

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
        let steps = Box::pin(in_order(definitions, written)).await?;
        // A conflict must show before the first step. All commits claim tables in the same order.
        for condition in conditions.values() {
            if steps.len() > 1 || condition.version_column().is_some() {
                Box::pin(turns.take(&self.0.client, condition)).await?;
            }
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
        for step in steps {
            let outcome = Box::pin(commit.take(step)).await;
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
                let why = || client.refusal(&state, stream, batches.iter(), Deletions::OfRowsRead);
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

    async fn take(&mut self, step: Step) -> Result<(), SqlError> {
        // A cut may hold a later entry of one partition, and lack an earlier one of another.
        self.until_visible().await?;
        match step {
            Step::Define(definition) => {
                let (sql, targets) = (&definition.sql, &definition.targets | &self.created);
                let defining = self
                    .changes
                    .define_and_follow(sql, Some(&targets), self.submission);
                let defined = Box::pin(defining).await?;
                self.created.extend(
                    defined
                        .new_ids
                        .into_iter()
                        .map(|id| (id, None))
                        .chain(defined.added),
                );
            }
            Step::Save(written) => {
                let client = &self.changes.0.client;
                let catalog = client.fresh_catalog().await.map_err(unsaved)?;
                let stream = written.target(&catalog)?;
                let in_line = self
                    .in_line
                    .get_or_insert_with(|| client.line_up(stream.id));
                let is_ordered = stream.table.as_ref().is_some_and(|it| it.is_ordered());
                let ahead = in_line.ahead.take().filter(|_| is_ordered);
                for earlier in ahead.into_iter().chain(client.unfinished_in(stream.id)) {
                    earlier.until_ended(client).await.map_err(unsaved)?;
                }
                let stream = stream.id;
                let is_large = written.extent.bytes > MAX_RECORDS_BYTES;
                let batches = written.settled_batches()?;
                if batches.is_empty() {
                    return Ok(());
                }
                let may_wait = is_large || self.steps_taken > 0;
                self.receipt = Some(match self.conditions.remove(&stream) {
                    Some(condition) => {
                        Box::pin(self.save_if(&written, &condition, batches, may_wait)).await?
                    }
                    None => {
                        let records =
                            requests(stream, self.client().unnumbered_producer(), batches);
                        self.save(&written, &records, may_wait).await?
                    }
                });
            }
        }
        self.steps_taken += 1;
        Ok(())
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
struct Patience(Instant);

impl Patience {
    fn new() -> Self {
        Self(Instant::now() + timing::LARGE_STATEMENT_WAIT)
    }

    /// Pauses, and says whether to try again.
    async fn wait(&self) -> bool {
        sleep(timing::MAX_READ_RETRY_PAUSE).await;
        Instant::now() < self.0
    }
}

fn requests(stream: u64, producer: Producer, batches: Vec<RecordBatch>) -> Vec<Records> {
    Vec::from_iter(batches.into_iter().map(|batch| Records {
        stream,
        producer: producer.clone(),
        sequence: 0,
        skipped: 0,
        batch,
    }))
}

fn refused(refusal: Refusal) -> SqlError {
    match refusal {
        Refusal::Overloaded(why) => unsaved(SqlError::new("53000", why)),
        Refusal::Unknown(why) => {
            SqlError::new(OUTCOME_UNKNOWN, format!("the rows may be saved: {why}"))
        }
    }
}
