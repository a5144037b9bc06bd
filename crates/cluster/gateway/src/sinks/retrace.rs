//! Steps sinks through the versions that no cell has any more, in a *stand-in* of their view that a router
//! makes for the purpose (see the router's `retrace` module).
//!
//! The sinks of one provider share a stand-in. If its router is lost, they go on in a new one from where they are.
//!
//! **Invariant:** a version is given up only if a stand-in that began there has failed, or its rows are wrong for good.
//! One that fails later may only have outlived what it began from, or its time.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures::FutureExt;
use skewproof_control::Version;
use skewproof_hypercube::{CellIndex, Plan};
use skewproof_net::{Call, Reply, Retrace, lock};
use skewproof_query::OnError;
use skewproof_serve::{Cells, Request, Responses, Unavailable};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use super::Sinks;
use super::feed::Cursor;
use super::live::is_stopped;
use super::round::{Rounds, key_of, policies};
use crate::records::Errand;

/// How many stand-ins a gateway uses at a time.
pub const AT_ONCE: usize = 8;
/// Later changes wait for a stand-in, so it is given up if it cannot answer for one version in this time.
const TIME_LIMIT: Duration = Duration::from_secs(120);
const KEEP_INTERVAL: Duration = Duration::from_secs(1);
const KEEP_DEADLINE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// The cursors whose versions have yet to be retraced.
#[derive(Default)]
pub struct Queue {
    cursors: Mutex<VecDeque<Cursor>>,
    added: Notify,
}

impl Queue {
    pub fn add(&self, cursor: Cursor) {
        lock(&self.cursors).push_back(cursor);
        self.added.notify_one();
    }

    /// The first cursor, and all others of its provider.
    async fn take(&self) -> Vec<Cursor> {
        loop {
            {
                let mut cursors = lock(&self.cursors);
                if let Some(key) = cursors.front().map(key_of) {
                    let (taken, rest): (VecDeque<_>, _) =
                        cursors.drain(..).partition(|it| key_of(it) == key);
                    *cursors = rest;
                    return taken.into();
                }
            }
            self.added.notified().await;
        }
    }
}

/// A router's stand-in, at one version.
#[derive(Clone)]
struct StandIn {
    errand: Arc<Errand>,
    version: Version,
    on_error: OnError,
    plan: Plan,
    started: Instant,
    /// When it last answered for a version, or else was started.
    answered: Arc<Mutex<Instant>>,
    /// Why no router could do better, if that is so.
    verdict: Arc<OnceLock<String>>,
}

impl Sinks {
    /// Retraces one provider's missed versions after another's, for ever.
    pub(super) async fn retrace_missed(self: Arc<Self>) {
        for attempt in 0.. {
            let (cursors, state) = (self.missed.take().await, self.client.0.control.state());
            let mut rounds = Rounds::new(&state, key_of(&cursors[0]));
            for mut cursor in cursors {
                let source = state.sink_source(&cursor.sink, cursor.next);
                cursor.source = source.unwrap_or(cursor.source);
                // The cursor that follows this one begins with all the view's rows.
                let end = cursor.last.saturating_add(1);
                if key_of(&cursor) != rounds.key {
                    self.missed.add(cursor);
                } else if state.footstep(cursor.next).is_none() {
                    cursor.give_up(Some("they are too long ago".into()));
                } else if let Some((_, why)) = state.distrusted_under(rounds.key.0)
                    && !is_stopped(&state, &cursor.sink)
                {
                    cursor.give_up(Some(format!(
                        "their view was stopped and then replaced: {why}"
                    )));
                } else if end <= cursor.source.until
                    && !(cursor.next..=end).any(|it| rounds.may_change(&state, it))
                {
                    let since = rounds.next_taken(&state, cursor.next);
                    cursor.leave_to_next(since.map_or(end, |it| it.min(end)));
                } else {
                    rounds.add(cursor);
                }
            }
            if let Err(Unavailable(why)) = self.retrace(&mut rounds, attempt).await {
                tracing::debug!("sinks need another stand-in: {why}");
                sleep(RETRY_PAUSE).await;
                (rounds.remove(|it| !it.has_ended()).into_iter())
                    .for_each(|it| self.missed.add(it));
            }
        }
    }

    /// Ends every cursor of `rounds`, unless it fails.
    async fn retrace(&self, rounds: &mut Rounds, attempt: usize) -> Result<(), Unavailable> {
        let Some(version) = rounds.first_wanted() else {
            return Ok(());
        };
        let stand_in = StandIn {
            errand: Errand::new(&self.client, attempt)?.into(),
            version,
            on_error: rounds.key.1,
            plan: Plan::default(),
            started: Instant::now(),
            answered: Mutex::new(Instant::now()).into(),
            verdict: Arc::default(),
        };
        let outcome = tokio::select! {
            biased;
            outcome = self.step_through(rounds, stand_in.clone()) => outcome,
            lost = stand_in.keep() => Err(lost),
        };
        if let Some(why) = stand_in.verdict.get() {
            // A cursor that begins later, or has got further, may still have what it needs.
            let hopeless = rounds.cursors().filter(|it| it.next == version);
            hopeless.for_each(|it| it.give_up(Some(why.clone())));
        }
        outcome
    }

    async fn step_through(
        &self,
        rounds: &mut Rounds,
        mut stand_in: StandIn,
    ) -> Result<(), Unavailable> {
        let mut first = None;
        while let Some(wanted) = rounds.first_wanted() {
            let state = self.client.0.control.state();
            // Cursors stay with the stand-in, since the trail would forget the versions that they had passed.
            let version = rounds.next_to_ask(&state, wanted).unwrap_or(Version::MAX);
            for mut cursor in rounds.remove(|it| it.last < version) {
                cursor.advance(cursor.last, None);
            }
            if rounds.first_wanted().is_none_or(|it| it > version) {
                continue;
            } else if first.is_none() {
                let (view, offset) = (rounds.key.0, state.mark.offset);
                let open = Retrace::Open {
                    view,
                    version,
                    offset,
                };
                stand_in.call(open, 2 * TIME_LIMIT).await?;
                first = Some(version);
            }
            stand_in.version = version;
            let lanes = policies(rounds.key.1).map(|on_error| StandIn {
                on_error,
                ..stand_in.clone()
            });
            rounds.step(self, &lanes).await?;
            *lock(&stand_in.answered) = Instant::now();
        }
        if let Some(first) = first {
            let (view, last, took) = (rounds.key.0, stand_in.version, stand_in.started.elapsed());
            tracing::info!(
                view,
                ?took,
                "sinks have retraced versions {first} to {last}"
            );
        }
        Ok(())
    }
}

impl StandIn {
    async fn call(&self, call: Retrace, time_limit: Duration) -> Result<Reply, Unavailable> {
        let Errand {
            endpoint,
            router,
            number,
        } = &*self.errand;
        match endpoint
            .call(router, Call::Retrace(*number, call), time_limit)
            .await
        {
            Reply::Impossible(why) => Err(self.condemn(why)),
            Reply::Refused(why) => Err(Unavailable(why)),
            reply => Ok(reply),
        }
    }

    fn condemn(&self, why: String) -> Unavailable {
        Unavailable(self.verdict.get_or_init(|| why).clone())
    }

    /// Tells the router now and then that the stand-in is still wanted, until it is lost or takes too long.
    async fn keep(&self) -> Unavailable {
        // Turns are counted, since the time for which this gateway was paused is not the stand-in's.
        let (mut turns, mut answered) = (0, self.started);
        while turns < TIME_LIMIT.as_millis() / KEEP_INTERVAL.as_millis() {
            let earlier = std::mem::replace(&mut answered, *lock(&self.answered));
            turns = if earlier == answered { turns + 1 } else { 0 };
            sleep(KEEP_INTERVAL).await;
            if let Err(lost) = self.call(Retrace::Keep, KEEP_DEADLINE).await {
                return lost;
            }
        }
        self.condemn(format!("retracing one takes over {TIME_LIMIT:?}"))
    }
}

impl Cells for StandIn {
    fn version(&self) -> Version {
        self.version
    }

    fn plan(&self) -> &Plan {
        &self.plan
    }

    fn on_error(&self) -> OnError {
        self.on_error
    }

    fn identity(&self, _: CellIndex) -> u64 {
        self.errand.number
    }

    fn hold_later(&self) -> Option<Version> {
        None
    }

    fn clock(&self) -> Duration {
        self.started.elapsed()
    }

    fn ask(&self, version: Version, requests: Vec<(CellIndex, Request)>) -> Responses {
        let (stand_in, count) = (self.clone(), requests.len());
        let call = Retrace::Read(version, requests.into_iter().map(|(_, it)| it).collect());
        async move {
            match stand_in.call(call, 2 * TIME_LIMIT).await? {
                Reply::Read(responses) if responses.len() == count => Ok(responses),
                other => Err(Unavailable(other.into_error())),
            }
        }
        .boxed()
    }
}
