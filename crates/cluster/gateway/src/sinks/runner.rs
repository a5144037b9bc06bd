//! One sink on one gateway: saves the changes from its feed in its journal, and delivers them from there.
//!
//! Whenever it is not certain what the journal holds, it drops all that it knows and reads the journal again.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skewproof_control::Version;
use skewproof_net::lock;
use skewproof_query::Sink;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::feed::{Break, Feed, Step};
use super::journal::{Journal, Record};
use super::rows::{MAX_VIEW_BYTES, too_large};
use super::{SinkProgress, Sinks};
use crate::Client;

/// While this much is undelivered, besides the view's rows, no further version is added.
const BACKLOG_BYTES: usize = 16 << 20;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_DELIVERY_PAUSE: Duration = Duration::from_secs(2);
/// Each attempt at a view that cannot be sent may read all of it.
const LONGEST_READING_PAUSE: Duration = Duration::from_secs(10);
/// A sink is failing while its receiver has taken longer than this over some changes.
const OVERDUE: Duration = Duration::from_secs(10);
/// Progress is saved at most this often. What was delivered since is repeated after a failure.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct Runner {
    sink: Arc<Sink>,
    state: Mutex<State>,
    /// Each wakes one of its loops.
    to_save: Notify,
    to_deliver: Notify,
    to_report: Notify,
}

#[derive(Default)]
struct State {
    journal: Journal,
    feed: Weak<Feed>,
    /// Whether the receiver has been told of a gap, and the view has not been read since.
    is_in_gap: bool,
    /// How many records the outbox was last seen to have.
    known_records: u64,
    view_error: Option<String>,
    receiver_error: Option<String>,
}

impl Runner {
    pub fn new(sink: Arc<Sink>) -> Self {
        let (state, to_save, to_deliver, to_report) = Default::default();
        Self {
            sink,
            state,
            to_save,
            to_deliver,
            to_report,
        }
    }

    pub fn note_journal_end(&self, records: u64) {
        let mut state = lock(&self.state);
        if records > state.journal.numbers.end {
            state.known_records = records;
            self.to_save.notify_one();
        }
    }

    /// Has its progress saved again, unless that is as `saved`.
    pub fn check_progress(&self, client: &Client, saved: &SinkProgress) {
        if self.progress(client) != *saved {
            self.to_report.notify_one();
        }
    }

    fn progress(&self, client: &Client) -> SinkProgress {
        let state = lock(&self.state);
        SinkProgress {
            delivered: state.journal.next_sequence - state.journal.backlog(),
            backlog: state.journal.backlog(),
            gateway: Some(client.0.endpoint.node().name.to_string()),
            error: state.receiver_error.clone().or(state.view_error.clone()),
            gaps: state.journal.gaps,
            ..SinkProgress::default()
        }
    }

    pub fn bytes(&self) -> usize {
        let state = lock(&self.state);
        state.journal.bytes() + state.feed.upgrade().map_or(0, |it| it.bytes())
    }

    /// See [`Feed::reached`]. Within a gap, it wants no version up to the `newest`.
    pub fn reached(&self, newest: Version) -> Option<(Version, Version)> {
        let state = lock(&self.state);
        let in_gap = state.is_in_gap.then_some((newest, newest));
        state.feed.upgrade().map(|it| it.reached()).or(in_gap)
    }

    /// Runs until it is dropped.
    pub(super) async fn run(self: Arc<Self>, sinks: Arc<Sinks>) {
        loop {
            let Err(error) = self.carry_on(&sinks).await;
            tracing::debug!(self.sink.name, "reading the journal again: {error:#}");
            *lock(&self.state) = State::default();
            sleep(4 * FIRST_PAUSE).await;
        }
    }

    async fn carry_on(&self, sinks: &Arc<Sinks>) -> Result<Infallible> {
        // A journal that is read after this has all that the state says it has.
        let control = sinks.client.fresh_state().await?;
        let saved = control.sink_version(self.sink.id);
        let next = saved.context("the sink has been dropped")? + 1;
        let (records, delivered) = sinks.client.read_journal(self.sink.id).await?;
        let first = records.keys().next().copied().unwrap_or(0);
        let mut journal = Journal::starting_at(first, delivered, control.cluster);
        for (number, body) in records {
            ensure!(number == journal.numbers.end, "the journal lacks a record");
            journal.push(serde_json::from_str(&body)?);
        }
        // The journal may have only a part of its last version.
        let next = next.max(journal.version);
        lock(&self.state).journal = journal;
        tokio::select! {
            biased;
            failure = self.save(sinks, next) => failure,
            never = self.deliver(sinks) => Ok(never),
            never = self.report(sinks) => Ok(never),
        }
    }

    /// Saves the changes of every version from `next` on, or else a gap.
    async fn save(&self, sinks: &Arc<Sinks>, mut next: Version) -> Result<Infallible> {
        let (control, mut pause) = (&sinks.client.0.control, FIRST_PAUSE);
        loop {
            let Break { version, error } = self.follow(sinks, next).await?;
            if !lock(&self.state).is_in_gap {
                let gap = lock(&self.state).journal.records_for(
                    &vec![(version, Step::Gap.into())],
                    0,
                    sinks.now_ms(),
                );
                self.append(sinks, gap.unwrap_or_default()).await?;
                (lock(&self.state).is_in_gap, pause) = (true, FIRST_PAUSE);
            }
            lock(&self.state).view_error = error;
            self.to_report.notify_one();
            sleep(pause).await;
            pause = LONGEST_READING_PAUSE.min(2 * pause);
            while !lock(&self.state)
                .journal
                .has_much_room(sinks.limit(BACKLOG_BYTES))
            {
                self.to_save.notified().await;
            }
            next = version.max(control.state().head() + 1);
        }
    }

    /// Saves what a new feed brings, until that breaks off or the journal has no room.
    async fn follow(&self, sinks: &Arc<Sinks>, next: Version) -> Result<Break> {
        let source = sinks.client.0.control.state().sink_source(&self.sink, next);
        let source = source.context("the sink has been dropped")?;
        let (feed, cursor) = Feed::new(self.sink.clone(), source, next);
        lock(&self.state).feed = Arc::downgrade(&feed);
        sinks.follow(cursor);
        loop {
            let steps = match feed.peek() {
                Ok(steps) => steps,
                Err(broken) => return Ok(broken),
            };
            let Some(&(version, _)) = steps.first() else {
                tokio::select! {
                    biased;
                    () = feed.news.notified() => {}
                    () = self.to_save.notified() => self.check_journal_end()?,
                }
                continue;
            };
            let records = {
                let mut state = lock(&self.state);
                if state.journal.is_full(sinks.limit(BACKLOG_BYTES)) {
                    return Ok(Break {
                        version,
                        error: None,
                    });
                }
                let Some(records) =
                    state
                        .journal
                        .records_for(&steps, sinks.limit(MAX_VIEW_BYTES), sinks.now_ms())
                else {
                    let error = Some(too_large());
                    return Ok(Break { version, error });
                };
                state.is_in_gap = false;
                state
                    .view_error
                    .take()
                    .inspect(|_| self.to_report.notify_one());
                records
            };
            self.append(sinks, records).await?;
            feed.pop(&steps);
        }
    }

    fn check_journal_end(&self) -> Result<()> {
        let state = lock(&self.state);
        let is_own = state.known_records <= state.journal.numbers.end;
        ensure!(is_own, "another gateway has added to the journal");
        Ok(())
    }

    /// Returns once the records are in a version, so that any backup which is taken later has them.
    async fn append(&self, sinks: &Sinks, records: Vec<Record>) -> Result<()> {
        let (client, mut last) = (&sinks.client, None);
        for record in records {
            let (number, body) = (
                lock(&self.state).journal.numbers.end,
                serde_json::to_string(&record)?,
            );
            let receipt = client.extend_journal(self.sink.id, number, &body).await?;
            let is_first = client.duplicates(receipt).await? == 0;
            ensure!(is_first, "another gateway has added to the journal");
            lock(&self.state).journal.push(record);
            self.to_deliver.notify_one();
            self.to_report.notify_one();
            last = Some(receipt);
        }
        if let Some(receipt) = last {
            client.until_visible(receipt).await?;
        }
        Ok(())
    }

    async fn deliver(&self, sinks: &Sinks) -> Infallible {
        let mut pause = FIRST_PAUSE;
        let note = |why: Option<String>| {
            let earlier = std::mem::replace(&mut lock(&self.state).receiver_error, why.clone());
            if why.is_none() || why != earlier {
                self.to_report.notify_one();
            }
        };
        loop {
            let undelivered = lock(&self.state).journal.undelivered();
            let Some((cluster, changes)) = undelivered else {
                self.to_deliver.notified().await;
                continue;
            };
            let id = format!("{cluster:08x}-{}", self.sink.id);
            let mut sending = pin!(sinks.receivers.send(&self.sink, &id, &changes));
            let outcome = match timeout(OVERDUE, &mut sending).await {
                Ok(outcome) => outcome,
                Err(_) => {
                    note(Some("the receiver does not confirm its changes".into()));
                    sending.await
                }
            };
            if let Err(error) = outcome {
                note(Some(format!("{error:#}")));
                sleep(pause).await;
                pause = LONGEST_DELIVERY_PAUSE.min(2 * pause);
            } else {
                lock(&self.state).journal.confirm(changes.len());
                note(None);
                self.to_save.notify_one();
                pause = FIRST_PAUSE;
            }
        }
    }

    async fn report(&self, Sinks { client, .. }: &Sinks) -> Infallible {
        loop {
            let progress = self.progress(client);
            let spent = lock(&self.state).journal.spent();
            match (client.note_progress(self.sink.id, &progress, spent.clone())).await {
                Ok(()) => lock(&self.state).journal.numbers.start = spent.end,
                Err(_) => self.to_report.notify_one(),
            }
            sleep(PROGRESS_INTERVAL).await;
            self.to_report.notified().await;
        }
    }
}
