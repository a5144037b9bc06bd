//! Applies a CREATE, ALTER or DROP that a gateway has compiled.
//!
//! The entry holds results, and nothing here reads SQL or makes a choice. So a log means the same to
//! every build, whatever its compiler and its policies.
//!
//! # Why the gateway's checks still hold
//!
//! The state counts the catalog's changes in its *epoch*. A definition names the epoch that it was
//! compiled against, and is refused under any other. Its gateway then compiles it again. Names, ids,
//! owners and quotas are therefore checked against the very catalog that the entry changes.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Catalog, CatalogChange, Defined, SqlError};

use crate::{ControlState, Owner, Premise, SharingChange, Turn, ViewId};

/// The code of the answer to a definition that was compiled against another state. It has had no effect.
pub const OUTDATED: &str = "40001";

/// All that one statement does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Definition {
    /// The statement, for people who read the log.
    pub sql: String,
    /// The value of [`ControlState::catalog_epoch`] that it was compiled against.
    pub epoch: u64,
    /// What else must still be so.
    pub premise: Option<Premise>,
    /// The streams, views and options that it adds, changes and removes, with their ids.
    pub change: CatalogChange,
    /// Which views it has read from shared views.
    pub sharing: SharingChange,
    /// The views that it resumes.
    pub resumed: Vec<ViewId>,
    /// The owner of its new views, unless that is an administrator.
    pub author: Option<Owner>,
    /// The turn that its gateway wants, should it be outdated.
    pub turn: Option<Turn>,
}

impl Definition {
    /// That of an administrator's statement, which has taken the catalog of `state` to `next`. It
    /// has no premise, and shares nothing.
    pub fn new(state: &ControlState, sql: &str, next: &Catalog, defined: &Defined) -> Self {
        Self {
            sql: sql.into(),
            epoch: state.catalog_epoch,
            premise: None,
            change: state.catalog.change_to(next),
            sharing: SharingChange::default(),
            resumed: next.resumed_by(defined),
            author: None,
            turn: None,
        }
    }
}

impl ControlState {
    pub(crate) fn define(&mut self, mut definition: Definition) -> Result<(), SqlError> {
        let turn = definition.turn.take();
        let answer = self.change_catalog(definition);
        self.turns.note(turn, answer.is_ok(), self.clock_micros);
        answer
    }

    fn change_catalog(&mut self, definition: Definition) -> Result<(), SqlError> {
        if definition.epoch != self.catalog_epoch || !self.can_share(&definition.sharing) {
            return Err(SqlError::new(OUTDATED, "the catalog has changed meanwhile"));
        }
        (definition.premise.iter()).try_for_each(|premise| self.check_premise(premise))?;
        let inconsistent = || SqlError::internal("the compiled statement is inconsistent");
        let catalog = self
            .catalog
            .changed(definition.change)
            .ok_or_else(inconsistent)?;
        let owners = (self.owners).after(definition.author.as_ref(), (&self.catalog, &catalog));
        let birth = |stream: u64| match stream > self.catalog.last_id {
            true => self.cuts.back(),
            false => self.births.get(&stream),
        };
        let births = catalog
            .streams()
            .filter_map(|it| Some((it.id, birth(it.id)?.clone())));
        let mut next = self.clone();
        (next.births, next.owners) = (Arc::new(births.collect()), Arc::new(owners));
        (next.catalog, next.catalog_epoch) = (Arc::new(catalog), self.catalog_epoch + 1);
        next.share(definition.sharing);
        for view in definition.resumed {
            next.accept_gap(view);
            if let Some(provider) = next.provider(view) {
                next.resume(provider.view.id);
            }
            // It may have been suspended while it was leaving a shared view, which still answers for it.
            next.resume(view);
        }
        next.review_policies(&self.catalog);
        if !next.sharing.is_sound(&next.layout) || !next.layout.is_sound(&self.layout) {
            return Err(inconsistent());
        }
        *self = next;
        Ok(())
    }

    /// The command for `sql` in this state.
    #[cfg(test)]
    pub(crate) fn compile(&self, sql: &str) -> crate::Command {
        let mut next = Catalog::clone(&self.catalog);
        let defined = skewproof_sql::Define::apply(&mut next, sql).expect(sql);
        crate::Command::Define(Box::new(Definition::new(self, sql, &next, &defined)))
    }
}
