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

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{CatalogChange, SqlError};

use crate::{Command, ControlState, OwnerEdits, Premise, SharingChange, Turn, ViewId};

/// The code of the answer to a definition that was compiled against another state. It has had no effect.
pub const OUTDATED: &str = "40001";
/// The SQLSTATE of a statement that may have taken effect, wholly or in part.
pub const OUTCOME_UNKNOWN: &str = "08007";

/// Statements that one gateway logs together. Either all of them take effect, or none does.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Definitions {
    /// Each was compiled against the result of the one before.
    pub statements: Vec<Definition>,
    /// The turn that their gateway wants, should they be outdated.
    pub turn: Option<Turn>,
    /// The transactions whose staged records take effect with them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub commits: Vec<crate::Commit>,
    /// The number of the [announcement](crate::Announced) that must still be open. Format 27 had none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub announcement: Option<u64>,
    /// Where the [fences](crate::Fences) of that announcement are. Each has an offset in place of a stage's id.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fences: Vec<crate::StageId>,
}

/// All that one statement does.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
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
    /// The views, and the streams that read topics, that it resumes.
    pub resumed: Vec<ViewId>,
    /// New views, each with the deployment whose checkpoints it starts from.
    pub heirs: Vec<(ViewId, ViewId)>,
    /// New views that are built from the log, each with a deployment none of whose records it may lack.
    pub rebuilt: Vec<(ViewId, ViewId)>,
    /// Who owns the views that it creates or gives away.
    pub owners: OwnerEdits,
    /// By a stream's id, the epoch of a [fence](crate::Fences) in the input whose announcement has been lost.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub stray_fences: BTreeMap<u64, u64>,
}

impl From<Definition> for Command {
    fn from(definition: Definition) -> Self {
        Self::Define(Definitions {
            statements: vec![definition],
            ..Definitions::default()
        })
    }
}

fn inconsistent() -> SqlError {
    SqlError::internal("the compiled statement is inconsistent")
}

impl ControlState {
    pub(crate) fn define(&mut self, definitions: Definitions) -> Result<(), SqlError> {
        let Definitions {
            statements,
            turn,
            commits,
            announcement,
            fences,
        } = definitions;
        if announcement.is_some_and(|it| !self.announcements.close(it)) {
            return Err(SqlError::new(crate::VOID, "the announcement is void"));
        }
        if !self.may_commit(&commits) {
            return Err(SqlError::new(OUTDATED, "a commit has come too late"));
        }
        let last_id = self.catalog.last_id;
        if commits.is_empty() || !statements.is_empty() {
            let answer = self.defined(statements).map(|next| *self = next);
            self.turns.note(turn, answer.is_ok(), self.clock_micros);
            answer?;
        }
        commits.into_iter().for_each(|it| self.commit(it, last_id));
        let is_uncut = |it: &crate::StageId| it.id >= self.newest_position(it.partition).offset;
        let fences = Vec::from_iter(fences.into_iter().filter(is_uncut));
        self.commits.fences.extend(fences);
        Ok(())
    }

    /// The state that these definitions would lead to.
    pub fn defined(&self, definitions: Vec<Definition>) -> Result<Self, SqlError> {
        let mut next = self.clone();
        (definitions.into_iter()).try_for_each(|it| next.change_catalog(it))?;
        next.review_sinks();
        if !self.catalog.streams.ptr_eq(&next.catalog.streams) {
            (next.fences).note_left(self, &next.catalog, next.catalog_epoch);
        }
        let is_sound = next.sharing.is_sound(&next.layout) && next.layout.is_sound(&self.layout);
        is_sound.then_some(next).ok_or_else(inconsistent)
    }

    /// Applies one definition, without a check of the resulting layout. An error changes nothing.
    pub fn change_catalog(&mut self, definition: Definition) -> Result<(), SqlError> {
        let has_donors = (definition.heirs.iter())
            .all(|(_, it)| self.donor(*it).is_some_and(|donor| donor.view.id == *it));
        if definition.epoch != self.catalog_epoch
            || !has_donors
            || !self.can_share(&definition.sharing)
        {
            return Err(SqlError::new(OUTDATED, "the catalog has changed meanwhile"));
        }
        (definition.premise.iter()).try_for_each(|premise| self.check_premise(premise))?;
        let touched = Vec::from_iter(definition.change.views_in(&self.catalog).into_keys());
        let added = definition.change.only_added(&self.catalog);
        let catalog = (self.catalog.changed(definition.change)).ok_or_else(inconsistent)?;
        let before = std::mem::replace(&mut self.catalog, Arc::new(catalog));
        self.catalog_epoch += 1;
        if !before.streams.ptr_eq(&self.catalog.streams) {
            let birth = |stream: u64| match stream > before.last_id {
                true => self.cuts.back(),
                false => self.births.get(&stream),
            };
            let streams = self.catalog.streams();
            let births = streams.filter_map(|it| Some((it.id, birth(it.id)?.clone())));
            self.births = Arc::new(births.collect());
        }
        self.fences.note_strays(&definition.stray_fences);
        Arc::make_mut(&mut self.owners).edit(definition.owners);
        match &added {
            Some(views) => self.share_added(views, definition.sharing),
            None => self.share(definition.sharing),
        }
        self.relabel(
            touched.into_iter(),
            !before.streams.ptr_eq(&self.catalog.streams),
        );
        if !before.streams.ptr_eq(&self.catalog.streams) {
            self.note_shorter_retentions(&before);
        }
        for (heir, donor) in definition.heirs {
            self.inherit(heir, donor);
        }
        for (new, old) in definition.rebuilt {
            self.start_no_later(new, old);
        }
        for &view in &definition.resumed {
            self.accept_gap(view);
            self.accept_proofs(view);
            if let Some(provider) = self.provider(view) {
                self.resume(provider.view.id);
            }
            // It may have been suspended while it was leaving a shared view, which still answers for it.
            self.resume(view);
        }
        // A new dependent has nothing to interrupt, and the next decision finds whether its source has failed.
        if added.is_none() || !definition.resumed.is_empty() {
            self.review_policies(&before);
        }
        Ok(())
    }

    /// Gives the deployments the names and retentions that the catalog now has.
    fn relabel(&mut self, changed: impl Iterator<Item = ViewId>, has_new_streams: bool) {
        let catalog = self.catalog.clone();
        let changed = std::collections::BTreeSet::from_iter(changed);
        let views =
            (catalog.views().chain(catalog.pending_views())).take_while(|_| !changed.is_empty());
        for view in views.filter(|it| changed.contains(&it.id)) {
            self.edit_layout()
                .views
                .edit(view.id, |it| it.view = view.clone());
        }
        // Shared and retired views are in no catalog.
        for stream in catalog.streams().filter(|_| has_new_streams) {
            let views = self.layout.views.values();
            for view in Vec::from_iter(views.filter_map(|it| it.view.under_retention_of(stream))) {
                self.edit_layout()
                    .views
                    .edit(view.id, |it| it.view = Arc::new(view));
            }
        }
    }

    /// The command for `sql` in this state.
    #[cfg(test)]
    pub(crate) fn compile(&self, sql: &str) -> Command {
        let mut next = (*self.catalog).clone();
        let defined = skewproof_sql::Define::apply(&mut next, sql).expect(sql);
        Command::from(Definition {
            epoch: self.catalog_epoch,
            change: self.catalog.change_to(&next),
            resumed: next.resumed_by(&defined),
            ..Definition::default()
        })
    }
}
