//! Switches names to their new views once those have been built, and says which views must not be
//! dropped lightly.
//!
//! # Why readers see no gap
//!
//! A replacement takes effect in the same decision as a cut, at a version that all its views can answer.
//! So each version has one meaning for the name: the old view before that version, and the new one
//! from it on. The old view's deployment is *retired*, and stays for as long as a reader holds an
//! earlier version.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{SqlError, Stream, View};

use crate::state::push_bounded;
use crate::{ControlState, Cut, SharingChange, Subject, Version, ViewId};

/// How many outcomes of replacements are remembered, for the statements that wait for them.
const OUTCOMES_KEPT: usize = 64;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Replacing {
    /// The deployments that answered for replaced views, each with the last version that it did.
    retired: Vec<(ViewId, Version)>,
    /// The replacements that have been completed, and those that could not be built, with the reason.
    outcomes: Arc<VecDeque<(ViewId, Option<String>)>>,
}

impl Replacing {
    pub(crate) fn retired(&self) -> impl Iterator<Item = ViewId> {
        self.retired.iter().map(|(view, _)| *view)
    }
}

impl ControlState {
    /// The id of the replacement whose outcome was the last to be noted.
    pub fn last_replacement_ended(&self) -> Option<ViewId> {
        self.replacing.outcomes.back().map(|it| it.0)
    }

    /// Whether the outcome of the replacement `id`, which began after `earlier` had ended, may be forgotten.
    pub fn may_have_forgotten(&self, id: ViewId, earlier: Option<ViewId>) -> bool {
        let outcomes = &self.replacing.outcomes;
        outcomes.len() >= OUTCOMES_KEPT
            && outcomes
                .iter()
                .all(|it| it.0 != id && Some(it.0) != earlier)
    }

    /// What has become of the replacement with this id, or `None` while it is being built.
    pub fn replacement_outcome(&self, id: ViewId) -> Option<Result<(), SqlError>> {
        if self.catalog.replacements().iter().any(|it| it.id() == id) {
            return None;
        }
        let why = match self.replacing.outcomes.iter().find(|(it, _)| *it == id) {
            Some((_, None)) => return Some(Ok(())),
            Some((_, Some(why))) => why,
            None => "another definition has changed what it depends on, or has replaced the view",
        };
        let message = format!("the view was not replaced: {why}");
        Some(Err(SqlError::new("55000", message)))
    }

    /// Whether the deployment with this id is neither waiting for its name, nor has lost it, nor is
    /// a kept view, which has none that users know.
    pub fn is_current(&self, view: ViewId) -> bool {
        let is_retired = self.replacing.retired().any(|it| it == view)
            && !(self.catalog.views())
                .any(|it| self.provider(it.id).is_some_and(|it| it.view.id == view));
        !is_retired && !crate::is_kept(view) && self.catalog.pending_views().all(|it| it.id != view)
    }

    /// Drops the retired deployments that nobody can read any more.
    pub(crate) fn drop_retired(&mut self, cut: &Cut) {
        let retired = self.replacing.retired.len();
        // Readers would only wait for one that is lagging. Those that were retired with it go too,
        // since they may read it.
        let lagging = (self.replacing.retired.iter()).filter(|it| self.lagging.contains_key(&it.0));
        let abandoned = Vec::from_iter(lagging.map(|(_, until)| *until));
        let awaited = self.replacements_awaited_by_sinks();
        self.replacing.retired.retain(|(_, until)| {
            let is_read = *until > cut.settled() || cut.hold.any_within(0, *until);
            (is_read && !abandoned.contains(until)) || awaited.contains(until)
        });
        if self.replacing.retired.len() < retired {
            self.deploy();
        }
    }

    pub(crate) fn end_replacement(&mut self, id: ViewId, verdict: Result<(), String>) {
        let Some(replacement) = self.catalog.replacements().iter().find(|it| it.id() == id) else {
            return;
        };
        let before = self.catalog.clone();
        if verdict.is_err() {
            Arc::make_mut(&mut self.catalog).cancel_replacement(id);
        } else if replacement
            .views
            .iter()
            .all(|(_, new)| self.is_built(new.id))
        {
            let replaced = BTreeSet::from_iter(replacement.views.iter().map(|(old, _)| *old));
            // An old view still reads the inner views that its successor does without.
            // Format 26 dropped those at once, and only its leaders logged no pins.
            let outer = (replacement.views.iter()).filter_map(|(_, new)| before.view(&new.name));
            let outer = outer.filter(|_| self.rules.has_pins);
            let mut parts = replaced.clone();
            parts.extend(outer.flat_map(|it| before.inner_views(it)).map(|it| it.id));
            let old = parts.into_iter().flat_map(|it| self.providers(it));
            let old = Vec::from_iter(old.map(|it| (it, self.head().saturating_sub(1))));
            self.replacing.retired.extend(old);
            self.note_replaced_for_sinks(&replaced);
            Arc::make_mut(&mut self.catalog).complete_replacement(id);
        } else {
            // Something that was logged just before has taken its cells away.
            return;
        }
        let change = before.change_to(&self.catalog);
        let gone = self.owners.edits(None, (&before, &self.catalog), &change);
        Arc::make_mut(&mut self.owners).edit(gone);
        self.catalog_epoch += 1;
        push_bounded(
            &mut self.replacing.outcomes,
            (id, verdict.err()),
            OUTCOMES_KEPT,
        );
        self.share(SharingChange::default());
    }

    /// Whether the view with this id has cells that answer for the newest version.
    pub fn is_built(&self, view: ViewId) -> bool {
        let grid = self.provider(view).and_then(|it| it.grid_at(self.head()));
        grid.is_some_and(|it| !it.is_interrupted())
    }

    /// Whether `view` holds something, and the log no longer starts before its streams did.
    fn predates_log(&self, view: &View) -> bool {
        let has_contents = self.provider(view.id).is_some_and(|it| {
            it.serving().is_some() || self.checkpoints.newest(Subject::View(it.view.id)).is_some()
        });
        has_contents && !self.starts_after(view, self.retention.origin_for(None))
    }

    /// Whether `view` holds records that are no longer in the log. Only the checkpoint store can tell
    /// whether they are archived, or have all left the view's range.
    pub fn may_be_only_record(&self, view: &View) -> bool {
        self.predates_log(view)
            && (view.logged_streams()).any(|it| self.retention.has_passed(it.id))
    }

    /// Fails if this state alone shows that `view` holds something that would be lost with it. It cannot
    /// show that of a range within its stream's retention: see [`Self::may_be_only_record`].
    pub fn check_rebuildable(&self, view: &View) -> Result<(), SqlError> {
        let Some(stream) = self.trimmed_input(view).filter(|_| self.predates_log(view)) else {
            return Ok(());
        };
        let (view, stream) = (&view.name, &stream.name);
        let message = format!(
            "view \"{view}\" could not be built again, because old records of \"{stream}\" \
             have been trimmed: add FORCE to drop it all the same"
        );
        Err(SqlError::new("55000", message))
    }

    /// A stream of which `view` reaches back to records that the retention has given up.
    pub fn trimmed_input<'a>(&self, view: &'a View) -> Option<&'a Stream> {
        let (stream, _) = outlived_inputs(view).find(|(stream, retention)| {
            self.retention.has_passed(stream.id) && self.age_micros(stream.id) > *retention
        })?;
        Some(stream)
    }
}

/// The streams whose records `view` needs for longer than the log keeps them, each with its retention.
fn outlived_inputs(view: &View) -> impl Iterator<Item = (&Stream, i64)> {
    view.effective_inputs().filter_map(|input| {
        let retention = input.stream.retention_micros?;
        let mut ranges = view.ranges_of(input.alias);
        let is_covered = ranges.any(|range| range.step.saturating_sub(range.shift) <= retention);
        (!is_covered).then_some((&**input.stream, retention))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forgotten_outcome_is_not_taken_for_a_cancellation() {
        let mut state = ControlState::default();
        assert!(!state.may_have_forgotten(2, None));
        for id in 1..=OUTCOMES_KEPT as ViewId + 2 {
            push_bounded(&mut state.replacing.outcomes, (id, None), OUTCOMES_KEPT);
        }
        assert!(state.may_have_forgotten(2, Some(1)));
        assert!(!state.may_have_forgotten(3, Some(1)));
        assert!(!state.may_have_forgotten(1000, Some(3)));
    }
}
