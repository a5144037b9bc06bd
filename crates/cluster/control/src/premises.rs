//! Definitions that take effect only if what their author has checked is still so.
//!
//! A gateway knows more than the control state does: what times the trimmed records had, and whether a
//! view was ever live. But its append may be delayed for any length of time, and cannot be taken back.
//! So the entry names the part of the state on which the gateway's finding rests, and every node
//! compares that with the state at the entry's place in the log.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use skewproof_query::{Defined, SqlError, Stream, View};

use crate::{ControlState, OUTDATED, ViewId};

/// What must still be so when a definition is applied.
#[derive(Clone, Serialize, Deserialize)]
pub enum Premise {
    /// Of the views that a `DROP` removes without `FORCE`, any that may be the only record of some input
    /// is one that has been checked, and no more input has been given up since.
    Rebuildable {
        /// The views that it names.
        unforced: BTreeSet<ViewId>,
        /// Those that go with a stream or a table.
        cascaded: BTreeSet<ViewId>,
        /// The ids of all that it drops.
        dropped: Vec<u64>,
        /// What the routers have said.
        checked: Checked,
    },
    /// What kept `view` from being read has done so ever since.
    Stopped {
        /// The view that is to be discarded.
        view: ViewId,
        /// The deployment that was suspended or had failed: the view's own, or one that it reads.
        cause: ViewId,
        /// That one's [`emptied_at`](crate::Deployment::emptied_at), which changes when it is resumed.
        since: u64,
    },
}

/// What the routers have said of the views that a `DROP` removes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Checked {
    /// The views that a router has found could be built again.
    pub views: BTreeSet<ViewId>,
    /// The value of [`ControlState::new_origin`] before the router was asked.
    pub origin: Option<u64>,
}

impl ControlState {
    /// The [extent](crate::Retention::extent_for) of the origin for a view that is defined now.
    pub fn new_origin(&self) -> Option<u64> {
        (self.retention.origin_for(None)).map(|_| self.retention.extent_for(None))
    }

    /// The views that a statement drops without `FORCE`, and that may be the only record of input
    /// which it does not drop.
    pub fn views_at_risk<'a>(&'a self, defined: &'a Defined) -> impl Iterator<Item = &'a View> {
        let has_trimmed_input = |it: &Stream| {
            it.retention_micros.is_some()
                && self.retention.has_passed(it.id)
                && !defined.dropped.contains(&it.id)
        };
        let cascaded =
            (defined.cascaded.iter()).filter(move |it| it.logged_streams().any(has_trimmed_input));
        let views = defined.unforced.iter().chain(cascaded).map(|it| &**it);
        views.filter(|it| self.may_be_only_record(it))
    }

    /// The premise that `view` stays stopped as it is now, if it is.
    pub fn stoppage(&self, view: ViewId) -> Option<Premise> {
        let (cause, since) = self.stopping(view).next()?;
        Some(Premise::Stopped { view, cause, since })
    }

    /// The deployments that `view` needs and that are suspended or have failed, each with since when.
    fn stopping(&self, view: ViewId) -> impl Iterator<Item = (ViewId, u64)> {
        let provider = self.provider(view);
        let sources = (provider.into_iter()).flat_map(|it| self.layout.all_sources(it));
        (provider.into_iter().chain(sources))
            .filter(|it| it.is_stopped())
            .map(|it| (it.view.id, it.emptied_at))
    }

    /// Fails, as [`OUTDATED`], unless `premise` holds.
    pub fn check_premise(&self, premise: &Premise) -> Result<(), SqlError> {
        let why = match premise {
            Premise::Rebuildable {
                unforced,
                cascaded,
                dropped,
                checked: Checked { views, origin },
            } => {
                let is_checked = |view| views.contains(&view) && *origin == self.new_origin();
                let [unforced, cascaded] = [unforced, cascaded].map(|ids| {
                    Vec::from_iter(
                        self.catalog
                            .views()
                            .filter(|it| ids.contains(&it.id))
                            .cloned(),
                    )
                });
                let defined = Defined {
                    unforced,
                    cascaded,
                    dropped: dropped.clone(),
                    ..Defined::default()
                };
                let mut at_risk = self.views_at_risk(&defined);
                (at_risk.find(|it| !is_checked(it.id))).map(|view| {
                    let name = &view.name;
                    format!("input of view \"{name}\" was trimmed while the statement was logged")
                })
            }
            Premise::Stopped { view, cause, since } => {
                let exists = self.catalog.views().any(|it| it.id == *view);
                let is_stopped = self.stopping(*view).any(|it| it == (*cause, *since));
                (exists && !is_stopped)
                    .then(|| "the view could not be built, but has since been resumed".into())
            }
        };
        why.map_or(Ok(()), |why| Err(SqlError::new(OUTDATED, why)))
    }
}
