//! Has a session wait for a change of a table's columns that it has given up on.
//!
//! Such a change takes effect only once the table has been copied, which is too long for other sessions to
//! wait. A view's replacement may take hours, and harms no write, so nobody waits for that.

use skewproof_control::ControlState;
use skewproof_net::lock;
use skewproof_query::{Defined, SqlError};

use super::{Changes, Targets};
use crate::{Client, OUTCOME_UNKNOWN, Submission};

/// A session that has given up on replacements which may still take effect.
#[derive(Clone)]
pub struct Unfinished(Changes);

impl Unfinished {
    /// Returns once every later read sees those that alter tables, or none ever will.
    pub async fn until_ended(&self, client: &Client) -> Result<(), SqlError> {
        let abandoned = &self.0.0.abandoned;
        let ids = lock(abandoned).clone();
        let has_ended = |state: &ControlState| {
            let mut pending = state.catalog.replacements().iter();
            state.halted.is_some()
                || !pending.any(|it| ids.contains(&it.id()) && it.stream.is_some())
        };
        client.fresh_state().await?;
        (client.wait_for_earlier(client.0.control.until(has_ended))).await?;
        lock(abandoned).retain(|it| !ids.contains(it));
        Ok(())
    }
}

/// A definition that a session waits for. Dropping it abandons it, unless it `has_ended`.
struct Defining<'a> {
    changes: &'a Changes,
    submission: &'a Submission,
    has_ended: bool,
}

impl Drop for Defining<'_> {
    fn drop(&mut self) {
        let is_abandoned = !self.has_ended && self.submission.has_begun();
        if let Some(id) = self.submission.replacement().filter(|_| is_abandoned) {
            lock(&self.changes.0.abandoned).push(id);
        }
    }
}

impl Changes {
    /// Runs a definition, and remembers it if its outcome is left unknown.
    pub(super) async fn define_and_follow(
        &self,
        sql: &str,
        targets: Option<&Targets>,
        submission: &Submission,
    ) -> Result<Defined, SqlError> {
        let mut defining = Defining {
            changes: self,
            submission,
            has_ended: false,
        };
        let (client, author) = (&self.0.client, self.0.author.clone());
        let outcome = client.define_as(author, sql, targets, submission).await;
        defining.has_ended = !outcome.as_ref().is_err_and(|it| it.code == OUTCOME_UNKNOWN);
        outcome
    }

    /// What this session's next read or commit must wait for, if anything.
    pub fn unfinished(&self) -> Option<Unfinished> {
        (!lock(&self.0.abandoned).is_empty()).then(|| Unfinished(self.clone()))
    }
}
