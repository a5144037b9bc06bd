//! Compiles a statement and logs the result, again and again until no other has come in between.
//!
//! A gateway has one definition on its way at a time, since a second would be outdated by the first.
//! Gateways race each other, and one that has lost twice asks for a [`Turn`].

use std::collections::BTreeSet;
use std::time::Duration;

use skewproof_control::{
    Checked, Command, ControlState, Definition, OUTDATED, Owner, Premise, Turn, ViewId, timing,
};
use skewproof_define::compile;
use skewproof_query::{Defined, SqlError, quote_identifier};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::{Instant, sleep, timeout};

use crate::{Client, Submission, dropping, transaction};

impl Client {
    /// Returns once `sql` has changed the catalog.
    pub(crate) async fn log_statement(
        &self,
        author: Option<&Owner>,
        sql: &str,
        may_drop: Option<&BTreeSet<u64>>,
        submission: &Submission,
    ) -> Result<Defined, SqlError> {
        let (mut is_stream_checked, mut checked, mut deadline) = (false, Checked::default(), None);
        loop {
            self.fresh_state().await?;
            let turn = self.turn_of(author).await?;
            let attempt = |state: &ControlState| {
                let (mut definition, defined) = compile(state, author, sql)?;
                if let Some(ids) = may_drop {
                    transaction::check_dropped(&state.catalog, &defined, ids)?;
                }
                definition.premise = dropping::premise(&defined, &checked);
                let droppable =
                    (definition.premise.iter()).try_for_each(|it| state.check_premise(it));
                if let Err(refusal) = &droppable
                    && deadline.is_some_and(|it| Instant::now() > it)
                {
                    return Err(dropping::undecided(refusal.message.clone()));
                }
                let is_checked =
                    droppable.is_ok() && (is_stream_checked || defined.stream.is_none());
                Ok((is_checked.then_some(definition), (is_checked, defined)))
            };
            let (is_logged, defined) = self.log_definition(submission, attempt).await?;
            if is_logged {
                return Ok(defined);
            }
            // These checks may wait long for a router or for Kafka, which is no reason for others to wait.
            drop(turn);
            deadline.get_or_insert(Instant::now() + timing::DROP_CHECK_DEADLINE);
            checked = self
                .check_droppable(&self.0.control.state(), &defined)
                .await?;
            self.check_topic(&defined).await?;
            is_stream_checked = defined.stream.is_some();
        }
    }

    /// Drops the view with this id, whose CREATE is being refused, if `stoppage` still holds and nobody
    /// is replacing it. Ids are never reused, so however late this comes, it cannot drop another view.
    pub(crate) async fn discard(
        &self,
        id: ViewId,
        stoppage: Option<Premise>,
    ) -> Result<(), SqlError> {
        let Some(stoppage) = stoppage else {
            return Ok(());
        };
        let attempt = |state: &ControlState| {
            state.check_premise(&stoppage)?;
            let mut replaced = state.catalog.replacements().iter().flat_map(|it| &it.views);
            let view = state.catalog.views().find(|it| it.id == id);
            let Some(view) = view.filter(|_| replaced.all(|(old, _)| *old != id)) else {
                return Ok((None, ()));
            };
            let sql = format!(
                "DROP MATERIALIZED VIEW {} FORCE",
                quote_identifier(&view.name)
            );
            let (mut definition, _) = compile(state, None, &sql)?;
            definition.premise = Some(stoppage.clone());
            Ok((Some(definition), ()))
        };
        self.log_definition(&Submission::default(), attempt).await
    }

    /// Logs what `attempt` makes of the newest state, until that takes effect or is nothing.
    async fn log_definition<T>(
        &self,
        submission: &Submission,
        attempt: impl Fn(&ControlState) -> Result<(Option<Definition>, T), SqlError>,
    ) -> Result<T, SqlError> {
        let _defining = self.lock_unless_outage(&self.0.defining).await?;
        let (control, gateway) = (&self.0.control, &self.0.endpoint.node().name);
        let mut last_took: Option<Duration> = None;
        loop {
            // Turns end by the cluster's clock, which stands still while there is no leader.
            let _ = timeout(
                timing::LOG_DEADLINE,
                control.until(|it| it.is_turn_of(gateway)),
            )
            .await;
            let (state, started) = (control.state(), Instant::now());
            crate::halted(&state)?;
            let (definition, outcome) = attempt(&state)?;
            let Some(mut definition) = definition else {
                return Ok(outcome);
            };
            definition.turn = last_took.map(|took| Turn {
                gateway: gateway.clone(),
                micros: (timing::SHORTEST_TURN + 2 * took)
                    .min(timing::LONGEST_TURN)
                    .as_micros() as i64,
            });
            submission.begin();
            match self.command(Command::Define(Box::new(definition))).await {
                Err(refusal) if refusal.code == OUTDATED => last_took = Some(started.elapsed()),
                answer => return answer.map(|()| outcome),
            }
        }
    }

    /// Owners take turns among themselves first, so that many of them cannot keep an administrator waiting.
    pub(crate) async fn turn_of(
        &self,
        author: Option<&Owner>,
    ) -> Result<Option<MutexGuard<'_, ()>>, SqlError> {
        match author {
            Some(_) => self.lock_unless_outage(&self.0.owners_turn).await.map(Some),
            None => Ok(None),
        }
    }

    /// If the log does not answer, all who wait fail together, and not one deadline after another.
    async fn lock_unless_outage<'a>(
        &self,
        lock: &'a Mutex<()>,
    ) -> Result<MutexGuard<'a, ()>, SqlError> {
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
