//! Logs a gateway's definitions in batches, again and again until no other gateway's have come between.
//!
//! A gateway has one batch on its way at a time, since a second would be outdated by the first. The
//! statements that arrive meanwhile make up the next. Each is compiled against the state that the
//! earlier ones lead to, and so its outcome, even an error, holds only if the batch takes effect.
//! Gateways race each other, and one that has lost twice gets a [`Turn`].

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use skewproof_control::{Announcement, ControlState, Definition, OUTDATED, Owner, Turn, timing};
use skewproof_query::{Catalog, SqlError};
use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::{Mutex, MutexGuard, Notify};
use tokio::time::{Instant, sleep, timeout};

use crate::deciding::{Records, Share};
use crate::fences::fenced_streams;
use crate::{Client, Submission, unavailable};

/// For at most this long, a batch waits for the owners who were queuing when it was opened.
const OWNERS_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct Batches {
    /// Held while a definition by a user who is no administrator is compiled.
    owners_turn: Mutex<()>,
    /// Held while any definition is compiled, and while the batch is logged.
    open: Mutex<Option<Batch>>,
    opened: Notify,
    /// Held by a commit that fills a relation which it creates, since two of those would choose the same id.
    pub filling: Mutex<()>,
}

struct Batch {
    /// What its definitions lead to.
    state: ControlState,
    opened_at: Instant,
    /// The catalog that it began with.
    base: Arc<Catalog>,
    /// The first has definitions.
    shares: Vec<Share>,
}

/// The ids of the streams and tables that are dropped, renamed or altered on the way to `after`.
fn altered_streams(before: &Catalog, after: &Catalog) -> BTreeSet<u64> {
    let is_changed = |old: &&Arc<_>| {
        let old: &Arc<skewproof_query::Stream> = old;
        (after.stream(&old.name)).is_none_or(|it| !Arc::ptr_eq(it, old) && it != old)
    };
    let replaced = after
        .replacements()
        .iter()
        .filter_map(|it| it.stream.as_ref());
    (before
        .streams()
        .filter(is_changed)
        .chain(replaced)
        .map(|it| it.id))
    .collect()
}

/// Runs `work`, which may take seconds, without holding up the other tasks of this thread.
pub(crate) fn aside<T>(work: impl FnOnce() -> T) -> T {
    match Handle::current().runtime_flavor() {
        RuntimeFlavor::MultiThread => tokio::task::block_in_place(work),
        _ => work(),
    }
}

impl Client {
    /// Logs what `attempt` makes of the newest state, until that takes effect or is nothing.
    pub(crate) async fn log_definition<T>(
        &self,
        author: Option<&Owner>,
        submission: &Submission,
        attempt: impl Fn(&ControlState) -> Result<(Option<Definition>, T), SqlError>,
    ) -> Result<T, SqlError> {
        let attempt = |state: &ControlState| {
            let (definition, outcome) = attempt(state)?;
            Ok((Vec::from_iter(definition), None, outcome))
        };
        self.log_together(author, submission, attempt).await
    }

    /// The same for several definitions, and perhaps a commit of staged records, which take effect together.
    pub(crate) async fn log_together<T>(
        &self,
        author: Option<&Owner>,
        submission: &Submission,
        attempt: impl Fn(&ControlState) -> Result<(Vec<Definition>, Option<Records>, T), SqlError>,
    ) -> Result<T, SqlError> {
        loop {
            submission.check_connected()?;
            let turn = self.turn_of(author).await?;
            let mut open = self.lock_unless_outage(&self.0.batches.open).await?;
            let mut batch = match open.take() {
                Some(batch) => batch,
                None => self.new_batch().await?,
            };
            let (mut share, answer) = Share::new(submission);
            let outcome = aside(|| {
                let (definitions, records, outcome) = attempt(&batch.state)?;
                if !definitions.is_empty() {
                    let mut next = batch.state.clone();
                    (definitions.iter()).try_for_each(|it| next.change_catalog(it.clone()))?;
                    let last_id = batch.state.catalog.last_id;
                    (records.iter()).for_each(|it| next.commit(it.commit.clone(), last_id));
                    submission.begin();
                    batch.state = next;
                    (share.definitions, share.records) = (definitions, records);
                }
                Ok(outcome)
            });
            let has_logged = !share.definitions.is_empty();
            if batch.shares.is_empty() && !has_logged {
                return outcome;
            }
            batch.shares.push(share);
            *open = Some(batch);
            self.0.batches.opened.notify_one();
            drop((open, turn));
            let stopped = |_| submission.interrupted(unavailable("the gateway is stopping"));
            match answer.await.map_err(stopped)? {
                Err(refusal) if refusal.code == OUTDATED => {}
                // A statement that logged nothing need not doubt its outcome.
                Err(_) if !has_logged => drop(self.fresh_state().await?),
                answer => return answer.and(outcome),
            }
        }
    }

    async fn new_batch(&self) -> Result<Batch, SqlError> {
        let (control, gateway) = (&self.0.control, &self.0.endpoint.node().name);
        // Turns end by the cluster's clock, which stands still while there is no leader.
        let turn = control.until(|it| it.is_turn_of(gateway));
        let _ = timeout(timing::LOG_DEADLINE, turn).await;
        let state = ControlState::clone(&control.state());
        crate::halted(&state)?;
        Ok(Batch {
            base: state.catalog.clone(),
            state,
            opened_at: Instant::now(),
            shares: Vec::new(),
        })
    }

    /// Logs each batch, once the statements that were queuing for it have joined. It never returns.
    pub(crate) async fn log_batches(self) {
        let (batches, mut has_lost) = (&self.0.batches, false);
        loop {
            batches.opened.notified().await;
            drop(timeout(OWNERS_WAIT, batches.owners_turn.lock()).await);
            let mut open = batches.open.lock().await;
            let Some(batch) = open.take() else { continue };
            let length = timing::SHORTEST_TURN + 2 * batch.opened_at.elapsed();
            let turn = has_lost.then(|| Turn {
                gateway: self.0.endpoint.node().name.clone(),
                micros: length.min(timing::LONGEST_TURN).as_micros() as i64,
            });
            let alterations = Announcement {
                altered: altered_streams(&batch.base, &batch.state.catalog),
                fenced: fenced_streams(&batch.base, &batch.state.catalog),
                ..Announcement::default()
            };
            let answer = self.decide(batch.shares, alterations, turn).await;
            has_lost = answer.is_err_and(|it| it.code == OUTDATED);
        }
    }

    /// Owners take turns among themselves first, so that many of them cannot keep an administrator waiting.
    pub(crate) async fn turn_of(
        &self,
        author: Option<&Owner>,
    ) -> Result<Option<MutexGuard<'_, ()>>, SqlError> {
        let turn = &self.0.batches.owners_turn;
        match author {
            Some(_) => self.lock_unless_outage(turn).await.map(Some),
            None => Ok(None),
        }
    }

    /// If the log does not answer, all who wait fail together, and not one deadline after another.
    async fn lock_unless_outage<'a, T>(
        &self,
        lock: &'a Mutex<T>,
    ) -> Result<MutexGuard<'a, T>, SqlError> {
        let outage = async {
            loop {
                sleep(timing::MAX_READ_RETRY_PAUSE).await;
                if let Err(error) = self.fresh_state().await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            guard = lock.lock() => Ok(guard),
            error = outage => Err(error),
        }
    }
}
