//! One sink on one gateway: follows its view and, while this gateway is its sender, saves and delivers.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skewproof_gateway::{Client, JournalEnd, SinkProgress};
use skewproof_net::lock;
use skewproof_query::{Column, Row, Selection, Sink, View};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until};

use crate::journal::Journal;
use crate::observed::{Observed, Rows};
use crate::outlet::Outlets;

const MAX_VIEW_BYTES: usize = 64 << 20;
/// A standby saves a change that the journal still lacks after this long.
const HELP_AFTER: Duration = Duration::from_secs(1);
/// A gateway that has just begun to follow an existing sink saves nothing for this long. The standby may have
/// seen earlier versions, which could not be added after later ones.
const DEFERENCE: Duration = Duration::from_secs(4);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Progress is saved at most this often. What was delivered since is repeated after a failure.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Duty {
    #[default]
    Watch,
    /// Save what the sender has missed.
    Save,
    Send,
}

pub struct Runner {
    duty: watch::Sender<Duty>,
    started: Instant,
    client: Client,
    sink: Arc<Sink>,
    gateway: String,
    outlets: Arc<Outlets>,
    state: Mutex<State>,
    /// Each wakes one of the sender's loops.
    to_save: Notify,
    to_deliver: Notify,
    to_report: Notify,
}

#[derive(Default)]
struct State {
    observed: Observed,
    journal: Journal,
    /// How many records the outbox was last seen to have.
    known_records: u64,
    view_error: Option<String>,
    receiver_error: Option<String>,
}

fn object(columns: &[Column], row: &Row) -> Arc<str> {
    let member = |(column, value): (&Column, _)| {
        format!(
            "{}:{}",
            serde_json::json!(column.name),
            skewproof_http::to_json(value, column.ty)
        )
    };
    format!(
        "{{{}}}",
        Vec::from_iter(columns.iter().zip(row).map(member)).join(",")
    )
    .into()
}

impl Runner {
    pub fn new(client: Client, sink: Arc<Sink>, gateway: String, outlets: Arc<Outlets>) -> Self {
        let (duty, state, to_save, to_deliver, to_report) = Default::default();
        Self {
            duty,
            started: Instant::now(),
            client,
            sink,
            gateway,
            outlets,
            state,
            to_save,
            to_deliver,
            to_report,
        }
    }

    /// Says whether this gateway is the sender, and where the journal ends if that is known.
    pub fn review(&self, is_sender: bool, end: Option<JournalEnd>) {
        let mut state = lock(&self.state);
        if let Some(end) = end.filter(|it| it.records > state.journal.numbers.end) {
            state.known_records = end.records;
            state.observed.forget_through(end.version);
            self.to_save.notify_one();
        }
        let duty = match state.observed.recent.front() {
            _ if is_sender => Duty::Send,
            Some(step) if step.seen_at.elapsed() > HELP_AFTER => Duty::Save,
            _ => Duty::Watch,
        };
        self.duty
            .send_if_modified(|old| std::mem::replace(old, duty) != duty);
    }

    /// Runs until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let following = async {
            loop {
                if let Err(error) = self.follow().await {
                    lock(&self.state).view_error = Some(format!("{error:#}"));
                    self.to_report.notify_one();
                    sleep(LONGEST_PAUSE).await;
                }
            }
        };
        let sending = async {
            let mut duties = self.duty.subscribe();
            while let Ok(duty) = duties.wait_for(|it| *it != Duty::Watch).await.map(|it| *it) {
                tokio::select! {
                    Err(error) = self.carry_on(duty) => tracing::debug!(self.sink.name, "reading the journal again: {error:#}"),
                    _ = duties.changed() => {}
                }
                lock(&self.state).journal = Journal::default();
                sleep(4 * FIRST_PAUSE).await;
            }
        };
        tokio::join!(following, sending);
    }

    /// Its view as it is now, under whatever name.
    fn view(&self) -> Option<Arc<View>> {
        let catalog = self.client.catalog();
        let sink = catalog
            .sinks
            .get(&self.sink.name)
            .filter(|it| it.id == self.sink.id)?;
        catalog.view(&sink.view).cloned()
    }

    /// Subscribes, and returns if the view comes to have other columns.
    async fn follow(&self) -> Result<()> {
        let view = self.view().context("the sink has been dropped")?;
        let (columns, mut all) = (view.visible_columns(), Selection::all(view.clone()));
        all.outputs.truncate(columns.len());
        all.columns.truncate(columns.len());
        let (mut subscription, mut is_first) = (self.client.subscribe(all, "sinks#").await?, true);
        let mut checked = None;
        loop {
            let (update, catalog) = (subscription.next().await, self.client.catalog());
            if !checked
                .replace(catalog.clone())
                .is_some_and(|it| Arc::ptr_eq(&it, &catalog))
                && self
                    .view()
                    .is_some_and(|now| now.visible_columns() != columns)
            {
                return Ok(());
            }
            let (update, mut changes) = (update?, Rows::default());
            (update.changes.iter())
                .for_each(|(row, diff)| changes.add(&object(columns, row), *diff));
            let (mut state, has_news) = (lock(&self.state), is_first || changes.bytes() > 0);
            let follows_gap = is_first && state.observed.version > 0;
            if std::mem::take(&mut is_first) {
                // Two steps with one number could not be told apart.
                if update.version <= state.observed.version {
                    return Ok(());
                }
                changes.add_all(&state.observed.rows, -1);
                state.view_error = None;
                self.to_report.notify_one();
            }
            state.observed.advance(update.version, changes, follows_gap);
            if state.observed.rows.bytes() > MAX_VIEW_BYTES {
                state.observed = Observed::default();
                // The next step starts from no rows, so it must be compared with the journal's.
                state.observed.dropped_through = u64::MAX;
                anyhow::bail!(
                    "the view's rows take over {} MiB as JSON",
                    MAX_VIEW_BYTES >> 20
                );
            } else if has_news {
                self.to_save.notify_one();
            }
        }
    }

    /// Reads the journal and carries it on, until it is no longer certain what that holds.
    async fn carry_on(&self, duty: Duty) -> Result<Infallible> {
        let (records, delivered) = self.client.read_journal(self.sink.id).await?;
        let (has_begun, delivered) = (delivered.is_some(), delivered.unwrap_or(0));
        let mut journal =
            Journal::starting_at(records.keys().next().copied().unwrap_or(0), delivered);
        for (number, body) in records {
            ensure!(number == journal.numbers.end, "the journal lacks a record");
            journal.push(serde_json::from_str(&body)?);
        }
        lock(&self.state).journal = journal;
        let saving = async {
            if duty == Duty::Send && has_begun {
                sleep_until(self.started + DEFERENCE).await;
            }
            self.save().await
        };
        tokio::select! {
            failure = saving => failure,
            never = self.deliver(), if duty == Duty::Send => Ok(never),
            never = self.report(), if duty == Duty::Send => Ok(never),
        }
    }

    async fn save(&self) -> Result<Infallible> {
        let mut is_based = false;
        loop {
            let records = {
                let State {
                    observed,
                    journal,
                    known_records,
                    ..
                } = &mut *lock(&self.state);
                ensure!(
                    *known_records <= journal.numbers.end,
                    "another gateway has added to the journal"
                );
                observed.forget_through(journal.version);
                if journal.is_full() {
                    Some(Vec::new())
                } else {
                    is_based = is_based && observed.dropped_through <= journal.version
                        || observed.rebase(journal.version, &journal.rows);
                    is_based.then(|| journal.next_records(&observed.recent))
                }
            };
            match &records {
                None => sleep(FIRST_PAUSE).await,
                Some(records) if records.is_empty() => self.to_save.notified().await,
                Some(_) => {}
            }
            for record in records.into_iter().flatten() {
                let (number, body) = (
                    lock(&self.state).journal.numbers.end,
                    serde_json::to_string(&record)?,
                );
                let is_first = self
                    .client
                    .extend_journal(self.sink.id, (number, record.version()), &body)
                    .await?;
                ensure!(is_first, "another gateway has added to the journal");
                lock(&self.state).journal.push(record);
                self.to_deliver.notify_one();
                self.to_report.notify_one();
            }
        }
    }

    async fn deliver(&self) -> Infallible {
        let (identity, mut pause) = (self.client.identity_of(&self.sink), FIRST_PAUSE);
        loop {
            let changes = lock(&self.state).journal.undelivered();
            let Some(last) = changes.last() else {
                lock(&self.state).receiver_error = None;
                self.to_deliver.notified().await;
                continue;
            };
            let note = |why: Option<String>| {
                lock(&self.state).receiver_error = why;
                self.to_report.notify_one();
            };
            let sending = self
                .outlets
                .send((&self.sink, &identity), &changes, |why| note(Some(why)));
            if let Err(error) = sending.await {
                note(Some(format!("{error:#}")));
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            } else {
                lock(&self.state).journal.confirm(last.sequence);
                note(None);
                self.to_save.notify_one();
                pause = FIRST_PAUSE;
            }
        }
    }

    /// Says nothing before the view has been read or has failed, since `CREATE SINK` waits for that.
    async fn report(&self) -> Infallible {
        loop {
            let news = {
                let state = lock(&self.state);
                let progress = SinkProgress {
                    delivered: state.journal.next_sequence - state.journal.backlog(),
                    backlog: state.journal.backlog(),
                    gateway: self.gateway.clone(),
                    error: state.receiver_error.clone().or(state.view_error.clone()),
                };
                (state.observed.version > 0 || progress.error.is_some())
                    .then(|| (progress, state.journal.spent()))
            };
            if let Some((progress, spent)) = news {
                match self
                    .client
                    .note_progress(self.sink.id, &progress, spent.clone())
                    .await
                {
                    Ok(()) => lock(&self.state).journal.numbers.start = spent.end,
                    Err(_) => self.to_report.notify_one(),
                }
                sleep(PROGRESS_INTERVAL).await;
            }
            self.to_report.notified().await;
        }
    }
}
