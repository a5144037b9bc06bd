//! A reader's end of a subscription. Nobody ever waits for a slow reader.
//!
//! Publishing a version only hands over its list of changes. The first reader to take the list
//! consolidates and encodes it, on behalf of all the readers that keep up. So a large update
//! delays other selections very little.

use std::fmt;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use skewproof_query::SqlError;
use tokio::time::{Instant, sleep_until};

use crate::gateway::inbox::{Inbox, lock};
use crate::gateway::updates::{SharedUpdate, Update};

/// How often a reader wants an update. Subscriptions that have clones of one pace fall due together.
#[derive(Clone, Debug, Default)]
pub struct Pace {
    every: Duration,
    /// When the first of them was first read.
    origin: Arc<OnceLock<Instant>>,
}

impl Pace {
    const SLOWEST: Duration = Duration::from_secs(3600);

    /// With zero, which is the default, a reader gets every version.
    pub fn new(every: Duration) -> Result<Self, SqlError> {
        let origin = Arc::default();
        let too_slow = || SqlError::new("22023", "a subscription's pace may be at most an hour");
        (every <= Self::SLOWEST)
            .then_some(Self { every, origin })
            .ok_or_else(too_slow)
    }

    /// The time between updates.
    pub fn every(&self) -> Duration {
        self.every
    }

    /// The first beat that is at least half a period after `now`.
    fn after(&self, now: Instant) -> Instant {
        let soonest = now + self.every / 2;
        let elapsed = soonest - *self.origin.get_or_init(|| now);
        let late = elapsed.as_nanos() % self.every.as_nanos();
        soonest + (self.every - Duration::from_nanos(late as u64))
    }
}

/// A reader's end of a standing query. Dropping it unsubscribes.
pub struct Subscription {
    inbox: Arc<Inbox>,
    condition: Option<Condition>,
    /// That of the last update returned.
    version: u64,
    pace: Option<Pace>,
    due: Option<Instant>,
}

type Condition = Box<dyn Fn() -> Result<(), SqlError> + Send + Sync>;

impl fmt::Debug for Subscription {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.inbox.fmt(f)
    }
}

impl Subscription {
    pub(super) fn of(inbox: Arc<Inbox>) -> Self {
        Self {
            inbox,
            condition: None,
            version: 0,
            pace: None,
            due: None,
        }
    }

    /// Has the versions after its first merged to this pace.
    pub fn at_pace(self, pace: &Pace) -> Self {
        let pace = (!pace.every.is_zero()).then(|| pace.clone());
        Self { pace, ..self }
    }

    /// Has it end with the error of `condition`, which is asked before each update is handed over.
    pub fn only_while(
        mut self,
        condition: impl Fn() -> Result<(), SqlError> + Send + Sync + 'static,
    ) -> Self {
        self.condition = Some(Box::new(condition));
        self
    }

    /// Waits for a later version than the last one returned. An error is final. Cancel-safe.
    pub async fn next(&mut self) -> Result<Update, SqlError> {
        let shared = self.next_shared().await?;
        Ok(Update {
            version: shared.version(),
            changes: shared.changes().to_vec(),
        })
    }

    /// The same, without making a copy.
    pub async fn next_shared(&mut self) -> Result<Arc<SharedUpdate>, SqlError> {
        loop {
            if let Some(update) = self.try_next()? {
                return Ok(update);
            }
            self.ready().await;
        }
    }

    /// The same, if that needs no waiting.
    pub fn try_next(&mut self) -> Result<Option<Arc<SharedUpdate>>, SqlError> {
        let paced = self.pace.as_ref().map(|pace| (pace, Instant::now()));
        if paced.is_some_and(|(_, now)| Some(now) < self.due) {
            return Ok(None);
        }
        let Some(update) = self.inbox.take(self.version)? else {
            return Ok(None);
        };
        self.condition.as_ref().map_or(Ok(()), |holds| holds())?;
        self.version = update.version();
        if let Some((pace, now)) = paced {
            self.due = Some(pace.after(now));
            lock(&self.inbox.unread).due = self.due;
        }
        Ok(Some(update))
    }

    /// The time before which its pace allows no update.
    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Waits until [`try_next`](Self::try_next) has something. Cancel-safe.
    pub async fn ready(&self) {
        if let Some(due) = self.due.filter(|due| *due > Instant::now()) {
            sleep_until(due).await;
        }
        self.inbox.until(|it| it.has_news(self.version)).await;
    }

    /// Keeps an update that is half written out, while the reader waits for its client. It then counts as
    /// part of the backlog, and is freed with it.
    pub fn set_aside(&mut self, update: Arc<SharedUpdate>) {
        let mut unread = lock(&self.inbox.unread);
        if !unread.is_discarded {
            unread.set_aside = Some((update, Instant::now()));
        }
    }

    /// Takes back the update that was set aside, unless the subscription was too far behind.
    pub fn take_back(&mut self) -> Result<Arc<SharedUpdate>, SqlError> {
        let mut unread = lock(&self.inbox.unread);
        unread.ignored = 0;
        let nothing = || SqlError::internal("no update was set aside");
        let update = unread.set_aside.take().map(|(update, _)| update);
        update.ok_or_else(|| unread.end.clone().unwrap_or_else(nothing))
    }
}
