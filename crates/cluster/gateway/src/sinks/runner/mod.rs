//! One sink on one gateway: saves the changes from its feed in its journal, and delivers them from there.
//!
//! Whenever it is not certain what the journal holds, it drops all that it knows and reads the journal again.
//!
//! **Invariant:** a gateway that has been relieved of a sink does no harm when it wakes.
//!
//! - It sends changes only once it has added a record itself. So whoever had the sink before can add no more, and
//!   cannot set aside what this one delivers.
//! - It reports a version as saved only if it has read that version, or has itself recorded the end of a gap after it.
//! - It announces no gap for a version that another has saved.

mod outages;
mod paging;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skewproof_control::{ControlState, Version};
use skewproof_input::Receipt;
use skewproof_net::lock;
use skewproof_query::Sink;
use tokio::sync::{MutexGuard, Notify};
use tokio::time::{Instant, sleep, timeout};

use self::outages::Outages;
use self::paging::moment_of;
use super::courier::{Attempt, Courier};
use super::feed::{Break, Feed, Step, Steps};
use super::journal::Journal;
use super::records::Record;
use super::rows::{MAX_VIEW_BYTES, too_large};
use super::{SinkProgress, Sinks, pager};
use crate::Client;

/// While this much is undelivered, besides the view's rows, no further version is added.
const BACKLOG_BYTES: usize = 16 << 20;
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Each attempt at a view that cannot be sent may read all of it.
const LONGEST_READING_PAUSE: Duration = Duration::from_secs(10);
/// A sink is failing while its receiver has taken longer than this over some changes.
const OVERDUE: Duration = Duration::from_secs(10);
const RETRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Progress is saved at most this often. What was delivered since is repeated after a failure.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct Runner {
    /// As it was when this began, for its id and its name.
    sink: Arc<Sink>,
    /// As it is now.
    defined: Mutex<Arc<Sink>>,
    state: Mutex<State>,
    /// Held from making records for the journal until it has them.
    turn: tokio::sync::Mutex<()>,
    /// Each wakes one of its loops.
    to_save: Notify,
    to_deliver: Notify,
    to_retry: Notify,
    to_report: Notify,
    to_page: Notify,
    altered: Notify,
    /// What is wrong with its Alertmanagers, by their URLs.
    pager_errors: Mutex<BTreeMap<String, String>>,
    /// Since when its alerts have been waiting for senders to catch up, if they are.
    held_since: Mutex<Option<Instant>>,
}

#[derive(Default)]
struct State {
    journal: Journal,
    /// The newest version when the journal was read or a gap ended, and when that was.
    began: Option<(Version, Instant)>,
    feed: Weak<Feed>,
    /// Whether it has added to the journal since it read it.
    has_written: bool,
    outages: Outages,
    /// How many records the outbox was last seen to have.
    known_records: u64,
    /// The error of the view's failing rows, once the journal has a gap for it.
    failure: Option<Arc<str>>,
    view_error: Option<String>,
    receiver_error: Option<String>,
}

/// `steps` without those that repeat the `known` failure, and the failure that is known after them.
fn without_known_failures(steps: &Steps, mut known: Option<Arc<str>>) -> (Steps, Option<Arc<str>>) {
    let mut news = steps.clone();
    news.retain(|(_, step)| match &**step {
        Step::Failure(error) => known.replace(error.clone()).as_ref() != Some(error),
        step => {
            known.take_if(|_| matches!(step, Step::Rows(_)));
            true
        }
    });
    (news, known)
}

fn records_for(journal: &Journal, sinks: &Sinks, steps: &Steps) -> Option<Vec<Record>> {
    let (control, most) = (
        sinks.client.0.control.state(),
        sinks.budget.limit(MAX_VIEW_BYTES),
    );
    journal.records_for(steps, most, sinks.now_ms(), |it| moment_of(&control, it))
}

impl Runner {
    pub fn new(sink: Arc<Sink>) -> Self {
        let (state, turn, to_save, to_deliver, to_retry, to_report, altered) = Default::default();
        Self {
            defined: Mutex::new(sink.clone()),
            sink,
            state,
            turn,
            to_save,
            to_deliver,
            to_retry,
            to_report,
            to_page: Notify::new(),
            altered,
            pager_errors: Mutex::default(),
            held_since: Mutex::default(),
        }
    }

    pub fn redefine(&self, sink: &Arc<Sink>) {
        if std::mem::replace(&mut *lock(&self.defined), sink.clone()) != *sink {
            self.altered.notify_one();
            self.to_page.notify_one();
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
            error: (state.receiver_error.clone().or(state.view_error.clone()))
                .or(state.failure.as_deref().map(String::from))
                .or_else(|| lock(&self.pager_errors).values().next().cloned())
                .or_else(|| state.journal.aside.error()),
            gaps: state.journal.gaps,
            ..SinkProgress::default()
        }
    }

    pub fn bytes(&self) -> usize {
        let state = lock(&self.state);
        state.journal.bytes() + state.feed.upgrade().map_or(0, |it| it.bytes())
    }

    /// See [`Feed::reached`]. Within a gap, it wants no version up to the `newest`. But it cannot call any saved,
    /// since another gateway may have ended that gap.
    pub fn reached(&self, newest: Version) -> Option<(Version, Version)> {
        let state = lock(&self.state);
        let reached = state.feed.upgrade().map(|it| it.reached());
        match state.journal.is_in_gap {
            true => Some((0, reached.map_or(newest, |(_, read)| read))),
            false => reached,
        }
    }

    /// Runs until it is dropped.
    pub(super) async fn run(self: Arc<Self>, sinks: Arc<Sinks>) {
        tokio::select! {
            biased;
            never = self.keep_journal(&sinks) => match never {},
            never = pager::run(&self, &sinks) => match never {},
        }
    }

    async fn keep_journal(&self, sinks: &Arc<Sinks>) -> Infallible {
        loop {
            let Err(error) = self.carry_on(sinks).await;
            tracing::debug!(self.sink.name, "reading the journal again: {error:#}");
            *lock(&self.state) = State::default();
            sleep(4 * FIRST_PAUSE).await;
        }
    }

    async fn carry_on(&self, sinks: &Arc<Sinks>) -> Result<Infallible> {
        let has_begun = |it: &ControlState| it.sink_beginning(self.sink.id).is_some();
        sinks.client.0.control.until(has_begun).await;
        // A journal that is read after this has all that the state says it has.
        let control = sinks.client.fresh_state().await?;
        let saved = control.sink_version(self.sink.id);
        let saved = saved.context("the sink has been dropped")?;
        let (records, progress) = sinks.client.read_journal(self.sink.id).await?;
        let first = records.keys().next().copied().unwrap_or(0);
        let mut journal = Journal::starting_at(first, progress.delivered, control.cluster);
        let sink = lock(&self.defined).clone();
        let pages = sink.destination.alerting().is_some();
        journal.presume(sink.destination.alerting());
        for (number, body) in records {
            ensure!(number == journal.numbers.end, "the journal lacks a record");
            journal.push(serde_json::from_str(&body)?);
        }
        // A lifted halt has set the versions back, and their numbers will be used again.
        let coming = sinks.client.0.control.state().head() + 1;
        let start = match journal.version > coming {
            true => Err(Break {
                version: coming,
                error: None,
            }),
            // The journal may have only a part of its last version.
            false => Ok((journal.version.max(saved + 1))
                .max(control.sink_beginning(self.sink.id).unwrap_or(0))),
        };
        journal.presume(None);
        *lock(&self.state) = State {
            outages: match journal.numbers.end {
                0 => Outages::default(),
                _ => Outages::since(&control, saved),
            },
            journal,
            began: Some((control.head(), Instant::now())),
            ..State::default()
        };
        tokio::select! {
            biased;
            failure = self.save(sinks, &sink, start) => failure,
            failure = self.keep_paging_recorded(sinks), if pages => failure,
            failure = self.retry(sinks) => failure,
            failure = self.deliver(sinks, pages) => failure,
            never = self.report(sinks) => Ok(never),
        }
    }

    /// Saves the changes of every version from `next` on, or else a gap. It may have to begin with one.
    async fn save(
        &self,
        sinks: &Arc<Sinks>,
        sink: &Arc<Sink>,
        mut next: Result<Version, Break>,
    ) -> Result<Infallible> {
        let (control, mut pause) = (&sinks.client.0.control, FIRST_PAUSE);
        loop {
            let Break { version, error } = match next {
                Ok(next) => self.follow(sinks, sink, next).await?,
                Err(broken) => broken,
            };
            if !lock(&self.state).journal.is_in_gap {
                let gap = vec![(version, Step::Gap.into())];
                self.prepare_for(sinks, &gap).await?;
                let turn = self.turn.lock().await;
                let records = records_for(&lock(&self.state).journal, sinks, &gap);
                (self.append_visibly(sinks, turn, records.unwrap_or_default())).await?;
                pause = FIRST_PAUSE;
            }
            lock(&self.state).view_error = error;
            self.to_report.notify_one();
            sleep(pause).await;
            pause = LONGEST_READING_PAUSE.min(2 * pause);
            while !lock(&self.state)
                .journal
                .has_much_room(sinks.budget.limit(BACKLOG_BYTES))
            {
                self.to_save.notified().await;
                self.check_journal_end().await?;
            }
            next = Ok(version.max(control.state().head() + 1));
        }
    }

    /// Does what must come before `steps` are saved.
    async fn prepare_for(&self, sinks: &Sinks, steps: &Steps) -> Result<()> {
        let saved = sinks.client.0.control.state().sink_version(self.sink.id);
        let is_needless = |(version, step): &(Version, Arc<Step>)| {
            matches!(**step, Step::Gap) && Some(*version) <= saved
        };
        ensure!(
            !steps.iter().any(is_needless),
            "another gateway has got further"
        );
        self.record_paging(sinks).await
    }

    /// Saves what a new feed brings, until that breaks off or the journal has no room.
    async fn follow(&self, sinks: &Arc<Sinks>, sink: &Arc<Sink>, next: Version) -> Result<Break> {
        let source = sinks.client.0.control.state().sink_source(&self.sink, next);
        let source = source.context("the sink has been dropped")?;
        let (feed, cursor) = Feed::new(sink.clone(), source, next);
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
                    () = self.to_save.notified() => self.check_journal_end().await?,
                }
                continue;
            };
            self.prepare_for(sinks, &steps).await?;
            let turn = self.turn.lock().await;
            let records = {
                let mut state = lock(&self.state);
                if state.journal.is_full(sinks.budget.limit(BACKLOG_BYTES)) {
                    return Ok(Break {
                        version,
                        error: None,
                    });
                }
                let (news, failure) = without_known_failures(&steps, state.failure.clone());
                let Some(records) = records_for(&state.journal, sinks, &news) else {
                    let error = Some(too_large());
                    return Ok(Break { version, error });
                };
                if state.journal.is_in_gap {
                    state.began = Some((version, Instant::now()));
                }
                if state.view_error.take().is_some() || state.failure != failure {
                    self.to_report.notify_one();
                }
                state.failure = failure;
                records
            };
            self.append_visibly(sinks, turn, records).await?;
            feed.pop(&steps);
        }
    }

    async fn check_journal_end(&self) -> Result<()> {
        // The end that was seen may be that of a record which is just being saved here.
        let _turn = self.turn.lock().await;
        let state = lock(&self.state);
        let is_own = state.known_records <= state.journal.numbers.end;
        ensure!(is_own, "another gateway has added to the journal");
        Ok(())
    }

    /// Returns once the records are in a version, so that any backup which is taken later has them.
    async fn append_visibly(
        &self,
        sinks: &Sinks,
        turn: MutexGuard<'_, ()>,
        records: Vec<Record>,
    ) -> Result<()> {
        if let Some(receipt) = self.append(sinks, turn, records).await? {
            sinks.client.until_visible(receipt).await?;
        }
        Ok(())
    }

    /// Saves records that were made in this `_turn`, and returns the receipt of the last.
    async fn append(
        &self,
        sinks: &Sinks,
        _turn: MutexGuard<'_, ()>,
        records: Vec<Record>,
    ) -> Result<Option<Receipt>> {
        let (client, mut last) = (&sinks.client, None);
        for record in records {
            let (number, body) = (
                lock(&self.state).journal.numbers.end,
                serde_json::to_string(&record)?,
            );
            let receipt = client.extend_journal(self.sink.id, number, &body).await?;
            let is_first = client.duplicates(receipt).await? == 0;
            ensure!(is_first, "another gateway has added to the journal");
            {
                let mut state = lock(&self.state);
                state.journal.push(record);
                state.has_written = true;
            }
            self.to_deliver.notify_one();
            self.to_report.notify_one();
            last = Some(receipt);
        }
        Ok(last)
    }

    /// Puts the changes that were set aside in the backlog again, as they fall due.
    async fn retry(&self, sinks: &Sinks) -> Result<Infallible> {
        loop {
            let turn = self.turn.lock().await;
            let (records, is_idle) = {
                let (journal, now_ms) = (&mut lock(&self.state).journal, sinks.now_ms());
                (journal.aside).trim(sinks.budget.limit(BACKLOG_BYTES), now_ms);
                (
                    journal.records_for_retries(now_ms),
                    journal.aside.bytes() == 0,
                )
            };
            let pause = if records.is_empty() {
                RETRY_CHECK_INTERVAL
            } else {
                FIRST_PAUSE
            };
            self.append(sinks, turn, records).await?;
            match is_idle {
                true => self.to_retry.notified().await,
                false => sleep(pause).await,
            }
        }
    }

    /// Delivers as the sink is defined now, and starts again whenever that changes.
    async fn deliver(&self, sinks: &Sinks, pages: bool) -> Result<Infallible> {
        loop {
            let sink = lock(&self.defined).clone();
            self.record_paging(sinks).await?;
            let is_same_kind = pages == sink.destination.alerting().is_some();
            ensure!(is_same_kind, "it has become another kind of sink");
            let mut courier = Courier::new(&*sinks.receivers, &sink);
            loop {
                let error = tokio::select! {
                    biased;
                    () = self.altered.notified() => break,
                    never = self.pass_over_changes(), if pages => match never {},
                    error = self.deliver_to(sinks, &sink, &mut courier), if !pages && !sink.is_paused => error?,
                };
                // This must not be cancelled, or the change might be sent both now and later.
                let turn = self.turn.lock().await;
                let record = (lock(&self.state).journal).record_for_refusal(error, sinks.now_ms());
                self.append(sinks, turn, Vec::from_iter(record)).await?;
                self.to_retry.notify_one();
            }
            self.note_receiver(None);
        }
    }

    /// Returns why the next change is to be set aside, once one is.
    async fn deliver_to(
        &self,
        sinks: &Sinks,
        sink: &Sink,
        courier: &mut Courier<'_>,
    ) -> Result<Arc<str>> {
        let mut is_placed = sink.partition.is_some();
        loop {
            let undelivered = lock(&self.state).journal.undelivered(courier.max_bytes());
            let delivery = match undelivered {
                Some(Ok(delivery)) => delivery,
                Some(Err(error)) => return Ok(error),
                None => {
                    self.to_deliver.notified().await;
                    continue;
                }
            };
            if !self.may_send_to(sink) {
                let turn = self.turn.lock().await;
                let records = lock(&self.state).journal.records_for_sending(sink.address);
                self.append(sinks, turn, records).await?;
                continue;
            }
            let id = super::id_of(delivery.cluster, sink);
            let sending = async {
                match is_placed {
                    false if let Err(error) = sinks.place_in_topic(sink).await => {
                        courier.put_off(&error.into())
                    }
                    _ => courier.deliver(&id, &delivery).await,
                }
            };
            match self.watch(sending).await {
                Attempt::Confirmed(changes) => {
                    lock(&self.state).journal.confirm(changes);
                    self.note_receiver(None);
                    self.to_save.notify_one();
                    is_placed = true;
                }
                Attempt::Refused(why) => return Ok(why.into()),
                Attempt::Failed { why, pause } => {
                    self.note_receiver(Some(why));
                    // The topic may have been made again, with fewer partitions.
                    is_placed = false;
                    sleep(pause).await;
                }
            }
        }
    }

    fn may_send_to(&self, sink: &Sink) -> bool {
        let state = lock(&self.state);
        state.has_written && state.journal.address == sink.address
    }

    /// Waits for `sending`, and says so if that takes long.
    async fn watch(&self, sending: impl Future<Output = Attempt>) -> Attempt {
        let mut sending = pin!(sending);
        if let Ok(attempt) = timeout(OVERDUE, &mut sending).await {
            return attempt;
        }
        self.note_receiver(Some("the receiver does not confirm its changes".into()));
        sending.await
    }

    fn note_receiver(&self, error: Option<String>) {
        let earlier = std::mem::replace(&mut lock(&self.state).receiver_error, error.clone());
        if error.is_none() || error != earlier {
            self.to_report.notify_one();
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
