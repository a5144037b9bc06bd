//! The claims that a commit holds on the keys of its rows, and how it waits for their turns.
//!
//! The `input` crate's `claims.rs` has the rules that routers apply to them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use skewproof_follower::home_of;
use skewproof_input::{Claim, Guard, Producer, Reach, Receipt, Records, Refusal, Saving, Verdict};
use skewproof_query::{SqlError, Stream};
use skewproof_serve::ReadError;
use tokio::time::{Instant, sleep};

use super::conflicts::{Condition, Emptied, conflict};
use super::unsaved;
use crate::{Client, Snapshot, unavailable};

/// A commit fails once it has contended for its rows for this long.
pub(super) const MAX_CONTENDING: Duration = Duration::from_secs(60);
/// The least pause before a claim that is behind another is logged again.
pub(super) const PAUSE: Duration = Duration::from_millis(10);

/// The claims of one transaction, by table. Dropping it releases them.
#[derive(Default)]
pub struct Turns {
    claims: BTreeMap<u64, Turn>,
    /// Set once the first claim has had its answer, or the statement has lost.
    deadline: Option<Instant>,
    reruns: u32,
}

pub(super) struct Turn {
    pub client: Client,
    pub table: u64,
    partition: u32,
    pub claim: Arc<Claim>,
    reach: Reach,
    pub round: u32,
    pub is_open: bool,
}

impl Turn {
    pub fn new(client: &Client, table: &Stream, claim: Arc<Claim>, reach: Reach) -> Self {
        Self {
            client: client.clone(),
            table: table.id,
            partition: client.guarded_home(table),
            claim,
            reach,
            round: 0,
            is_open: true,
        }
    }

    fn log(&self, guard: Guard) -> Result<Saving, Refusal> {
        let request = Records::none(self.table, Producer::Guarded(guard));
        (self.client.0.appender).submit(self.partition, vec![request], false)
    }

    /// Logs the claim. `None` if a fault hides the verdict.
    pub async fn renew(&mut self) -> Option<(Receipt, Verdict)> {
        self.round += 1;
        let saving = self
            .log(Guard::Claim(self.claim.clone(), self.round, self.reach))
            .ok()?;
        let receipt = saving.outcome().await.ok()?;
        Some((receipt, self.client.verdict(receipt).await.ok()?))
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if self.is_open {
            // If this is lost, the claim lapses.
            let _ = self.log(Guard::Release(self.claim.id));
        }
    }
}

impl Turns {
    /// Says after a conflict whether there is time to run the statement again. One that has lost in its own
    /// turn has lost to puts, which do not wait, so it lets other commits pass.
    pub async fn may_rerun(&mut self) -> bool {
        self.reruns += 1;
        self.deadline.get_or_insert(Instant::now() + MAX_CONTENDING);
        if self.reruns.is_multiple_of(2) {
            self.claims.clear();
            sleep(self.reruns * PAUSE).await;
        }
        self.deadline.is_none_or(|it| Instant::now() < it)
    }

    /// The guard for a commit of `condition`. A claim that an earlier run of the statement has left is
    /// used if it has the same keys, since this run has read them after it was logged.
    pub(super) async fn guard(&mut self, condition: &Condition) -> Guard {
        let table = condition.stream.id;
        if let Some(turn) = self.claims.get(&table)
            && (turn.reach != condition.reach()
                || turn.claim.keys != condition.claim_on_rows(turn.claim.id).await.keys)
        {
            self.claims.remove(&table);
        }
        let since = condition.since;
        let claim = self.claims.get(&table).map(|it| (it.claim.id, it.round));
        match condition.emptied {
            Some(Emptied { guarded, .. }) => Guard::Emptying {
                guarded,
                since,
                claim,
            },
            None => Guard::Commit { since, claim },
        }
    }

    /// Notes that the commit has entered `table`, which has ended its claim.
    pub(super) fn finish(&mut self, table: u64) {
        if let Some(mut turn) = self.claims.remove(&table) {
            turn.is_open = false;
        }
    }

    /// Returns once other commits of these rows wait for this one. Fails if one of the rows has changed.
    pub(super) async fn take(
        &mut self,
        client: &Client,
        condition: &Condition,
    ) -> Result<(), SqlError> {
        let (stream, table) = (&condition.stream, condition.stream.id);
        let turn = match self.claims.entry(table) {
            Entry::Occupied(turn) => turn.into_mut(),
            Entry::Vacant(place) => {
                let claim = condition.claim_on_rows(client.0.endpoint.unique()).await;
                place.insert(Turn::new(
                    client,
                    stream,
                    Arc::new(claim),
                    condition.reach(),
                ))
            }
        };
        while self.deadline.is_none_or(|it| Instant::now() < it) {
            let started = Instant::now();
            let answer = turn.renew().await;
            self.deadline.get_or_insert(Instant::now() + MAX_CONTENDING);
            match answer {
                Some((_, Verdict::Behind)) => {}
                Some((receipt, verdict))
                    if verdict == Verdict::InDoubt || condition.emptied.is_some() =>
                {
                    client.until_visible(receipt).await.map_err(unsaved)?;
                    return condition.check(client).await;
                }
                Some(_) if condition.version_column().is_none() => return Ok(()),
                Some(_) => return condition.check(client).await,
                // While the log does not answer, this fails as soon as any other statement.
                None => drop(client.fresh_state().await.map_err(unsaved)?),
            }
            sleep(started.elapsed().clamp(PAUSE, 100 * PAUSE)).await;
        }
        Err(conflict(stream))
    }
}

impl Client {
    /// The partition of all a table's guarded commits.
    fn guarded_home(&self, table: &Stream) -> u32 {
        let state = self.0.control.state();
        home_of(
            &state,
            table,
            &Producer::ALL,
            state.input_partitions().unwrap_or(1),
        )
    }

    /// What routers made of the commit or the claim of `receipt`.
    pub(super) async fn verdict(&self, receipt: Receipt) -> Result<Verdict, SqlError> {
        Verdict::from_discards(self.duplicates(receipt).await?)
            .ok_or_else(|| unavailable("no router remembers the request"))
    }
}

impl Snapshot {
    /// How many records of guarded commits this version holds for a table.
    pub async fn guarded_record_count(&self, table: &Stream) -> Result<u64, SqlError> {
        let (partition, remote) = (
            self.client.guarded_home(table),
            self.client.remote(&self.pin),
        );
        let ask = || {
            remote
                .progress_in(partition)
                .map_err(ReadError::Unavailable)
        };
        let mut producers = self.with_retries(ask).await?.into_iter();
        let own = producers.find(|it| it.stream == table.id && it.producer == Producer::ALL);
        Ok(own.map_or(0, |it| it.next_sequence))
    }

    /// How many records this version holds in the partition of a table's guarded commits. It is 0 if the
    /// router does not say, which only makes a commit read its rows again.
    pub async fn least_record_count(&self, table: &Stream) -> u64 {
        let partition = self.client.guarded_home(table);
        let tallies = self.client.remote(&self.pin).tallies_in(partition).await;
        let own = tallies.into_iter().flatten().find(|it| it.0 == table.id);
        own.map_or(0, |it| it.1.records.total())
    }
}
