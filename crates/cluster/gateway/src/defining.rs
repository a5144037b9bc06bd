//! Runs a CREATE, ALTER or DROP: compiles it, has the result logged, and waits for its views.

use std::sync::Arc;

use skewproof_control::{Checked, ControlState, Owner, Premise, ViewId, timing};
use skewproof_define::{Author, compile};
use skewproof_query::{Defined, SqlError, View, quote_identifier};
use tokio::time::Instant;

use crate::submission::outcome_unknown;
use crate::{Client, Submission, dropping, halted, readable, transaction, unavailable};

impl Client {
    /// Says how to find the owner that `OWNER TO` names. `None` stands for an administrator.
    pub fn find_owners_with(
        &self,
        find: impl Fn(&str) -> Result<Option<Owner>, SqlError> + Send + Sync + 'static,
    ) {
        self.0.find_owner.get_or_init(|| Box::new(find));
    }

    pub(crate) fn author<'a>(&'a self, owner: Option<&'a Owner>) -> Author<'a> {
        let users = self.0.find_owner.get().map(|it| &**it);
        Author { owner, users }
    }

    /// Runs one CREATE, ALTER or DROP. For a new or resumed view, returns once it has been
    /// backfilled, and fails if it is suspended instead, or turns out to need trimmed input. A new one
    /// is then dropped again. A replacement returns once it has taken over.
    pub async fn define(&self, sql: &str) -> Result<Defined, SqlError> {
        self.define_as(None, sql, None, &Submission::default())
            .await
    }

    /// The same for a user who may change only its own views. `None` stands for an administrator.
    /// A statement that a transaction has held may drop or alter only its `targets`.
    pub async fn define_as(
        &self,
        author: Option<Owner>,
        sql: &str,
        targets: Option<&transaction::Targets>,
        submission: &Submission,
    ) -> Result<Defined, SqlError> {
        let earlier = self.0.control.state().last_replacement_ended();
        let defined = self
            .log_statement(author.as_ref(), sql, targets, submission)
            .await?;
        if let Some(id) = defined.replacement {
            let state = self.until_logged(|state| state.replacement_outcome(id).is_some());
            let state = state.await?;
            match state.replacement_outcome(id).transpose() {
                Err(_) if state.may_have_forgotten(id, earlier) => {
                    return Err(outcome_unknown(unavailable(
                        "this gateway has missed how it ended",
                    )));
                }
                outcome => outcome?,
            };
        }
        self.until_ready(&defined).await.map(|()| defined)
    }

    /// Waits for the view that a logged definition has created, resumed or found.
    pub(crate) async fn until_ready(&self, defined: &Defined) -> Result<(), SqlError> {
        if let Some(view) = defined.view.as_ref().or(defined.resumed.as_ref()) {
            self.until_built(view, defined.view.is_some()).await?;
        } else if let Some(view) = &defined.existing_view {
            self.until_name_is_built(view.clone()).await?;
        }
        Ok(())
    }

    /// Waits for the view that IF NOT EXISTS has found. That view's own CREATE may yet fail and drop
    /// it, and another may then take its name.
    async fn until_name_is_built(&self, mut view: Arc<View>) -> Result<(), SqlError> {
        loop {
            self.until_built(&view, false).await?;
            match self.catalog().view(&view.name) {
                Some(named) if named.id == view.id => return Ok(()),
                Some(named) => view = named.clone(),
                None => {
                    let message =
                        format!("view \"{}\" was dropped before it could be read", view.name);
                    return Err(SqlError::new("55000", message));
                }
            }
        }
    }

    /// Waits, for a definition that is in the log, until the state satisfies `holds`.
    async fn until_logged(
        &self,
        holds: impl Fn(&ControlState) -> bool,
    ) -> Result<Arc<ControlState>, SqlError> {
        self.fresh_state().await.map_err(outcome_unknown)?;
        let has_ended = |state: &ControlState| state.halted.is_some() || holds(state);
        let state = self.0.control.until(has_ended).await;
        halted(&state).map_err(outcome_unknown)?;
        Ok(state)
    }

    /// Waits until `view` can be read, or fails with the reason why it will not be. If the caller has
    /// just created it and nobody can have read it, it is dropped again, or else the error says that
    /// the outcome is unknown.
    async fn until_built(&self, view: &View, is_new: bool) -> Result<(), SqlError> {
        let settled = |state: &ControlState| {
            let has_stopped = state
                .provider(view.id)
                .is_none_or(|d| d.is_stopped() || state.layout.suspended_source(d).is_some());
            has_stopped || state.is_built(view.id)
        };
        let state = self.until_logged(settled).await?;
        let (Some(_), Err(mut refusal)) = (state.provider(view.id), readable(&state, view)) else {
            return Ok(());
        };
        if is_new {
            // A gateway that has stalled sees only the newest state, and may have missed the success.
            match self.0.control.has_been_built(view.id) {
                Some(true) => return Ok(()),
                Some(false) => {}
                None => return Err(outcome_unknown(refusal)),
            }
            let discarding = self.discard(view.id, state.stoppage(view.id));
            discarding.await.map_err(outcome_unknown)?;
            if self.catalog().views().any(|it| it.id == view.id) {
                return Err(outcome_unknown(refusal));
            }
            refusal.message += " (so it has not been created)";
        }
        Err(refusal)
    }

    /// Returns once `sql` has changed the catalog.
    async fn log_statement(
        &self,
        author: Option<&Owner>,
        sql: &str,
        targets: Option<&transaction::Targets>,
        submission: &Submission,
    ) -> Result<Defined, SqlError> {
        let (mut is_stream_checked, mut checked, mut deadline) = (false, Checked::default(), None);
        let mut start = None;
        let names_an_address = |it: &Defined| it.stream.is_some() || it.sink.is_some();
        loop {
            self.fresh_state().await?;
            let attempt = |state: &ControlState| {
                let (mut definition, defined) = compile(state, self.author(author), sql)?;
                if let Some(targets) = targets {
                    transaction::check_targets(&state.catalog, &defined, targets)?;
                }
                if defined.awaited.is_some() {
                    return Ok((None, (false, defined)));
                }
                if let Some((stream, start)) = defined.stream.as_ref().zip(start.clone()) {
                    definition.change.set_start(&stream.name, start);
                }
                submission.note_replacement(defined.replacement);
                definition.premise = dropping::premise(&defined, &checked);
                let droppable =
                    (definition.premise.iter()).try_for_each(|it| state.check_premise(it));
                if let Err(refusal) = &droppable
                    && deadline.is_some_and(|it| Instant::now() > it)
                {
                    return Err(dropping::undecided(refusal.message.clone()));
                }
                let is_checked =
                    droppable.is_ok() && (is_stream_checked || !names_an_address(&defined));
                Ok((is_checked.then_some(definition), (is_checked, defined)))
            };
            let (is_logged, defined) = self.log_definition(author, submission, attempt).await?;
            if is_logged {
                return Ok(defined);
            }
            if let Some(id) = defined.awaited {
                let has_ended =
                    |it: &ControlState| it.halted.is_some() || it.replacement_outcome(id).is_some();
                halted(&*self.0.control.until(has_ended).await)?;
                continue;
            }
            // These checks may wait long for a router or for Kafka, so they are made outside a batch.
            deadline.get_or_insert(Instant::now() + timing::DROP_CHECK_DEADLINE);
            checked = self
                .check_droppable(&self.0.control.state(), &defined)
                .await?;
            start = self.check_topic(&defined).await?;
            is_stream_checked = names_an_address(&defined);
        }
    }

    /// Drops the view with this id, whose CREATE is being refused, if `stoppage` still holds and nobody
    /// is replacing it. Ids are never reused, so however late this comes, it cannot drop another view.
    async fn discard(&self, id: ViewId, stoppage: Option<Premise>) -> Result<(), SqlError> {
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
            let (mut definition, _) = compile(state, Author::default(), &sql)?;
            definition.premise = Some(stoppage.clone());
            Ok((Some(definition), ()))
        };
        self.log_definition(None, &Submission::default(), attempt)
            .await
    }
}
