//! Which views a checkpoint attempt saves, and which of them turned out unchanged.
//!
//! Both are logged as runs of views, so thousands of idle views cost the control log what one does.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Version, ViewId};

/// The views to save, each with the version of its base, or with `None` if it must be saved in full.
/// Under the last view of each run are its first view and their base.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bases(BTreeMap<ViewId, (ViewId, Option<Version>)>);

impl Bases {
    /// `all` must list every view of the layout in ascending order, since it cannot tell any other
    /// from its neighbours.
    pub fn new(
        all: impl Iterator<Item = ViewId>,
        saved: &BTreeMap<ViewId, Option<Version>>,
    ) -> Self {
        let runs = runs(all, |view| saved.get(&view).copied()).into_iter();
        Self(BTreeMap::from_iter(
            runs.map(|(first, last, base)| (last, (first, base))),
        ))
    }

    /// The base of `view`, if it is to be saved.
    pub fn of(&self, view: ViewId) -> Option<Option<Version>> {
        let (_, (first, base)) = self.0.range(view..).next()?;
        (*first <= view).then_some(*base)
    }
}

/// The views that a checkpoint takes as they are from earlier ones: for each run its first and last view,
/// and the earlier checkpoint's version.
#[derive(Default, Serialize, Deserialize)]
pub struct Unchanged(Vec<(ViewId, ViewId, Version)>);

impl Unchanged {
    /// Takes out of `new` the views that it shares with any of the `kept` checkpoints.
    pub fn take_from(new: &mut Checkpoint, kept: &[Arc<Checkpoint>]) -> Self {
        let mut unchanged = Vec::new();
        for old in kept.iter().rev() {
            unchanged.extend(runs(old.views.keys().copied(), |view| {
                let is_same = Arc::ptr_eq(new.views.get(&view)?, &old.views[&view]);
                is_same.then(|| new.views.remove(&view))?;
                Some(old.version)
            }));
        }
        Self(unchanged)
    }

    /// Puts them back. Another view may have inherited a place within a run meanwhile. It lacks the input
    /// since, so only the views that the attempt was `saving` on that base are taken.
    pub(crate) fn restore(
        &self,
        new: &mut Checkpoint,
        kept: &[Arc<Checkpoint>],
        saving: impl Fn(ViewId, Version) -> bool,
    ) {
        for &(first, last, version) in self.0.iter().filter(|run| run.0 <= run.1) {
            let old = kept.iter().filter(|old| old.version == version);
            let views = old.flat_map(|old| old.views.range(first..=last));
            let views = views.filter(|(view, _)| saving(**view, version));
            (new.views).extend(views.map(|(view, saved)| (*view, saved.clone())));
        }
    }
}

/// The first and last of each run of `views` that have the same value, with that value.
fn runs<T: Copy + PartialEq>(
    views: impl Iterator<Item = ViewId>,
    mut value: impl FnMut(ViewId) -> Option<T>,
) -> Vec<(ViewId, ViewId, T)> {
    let views = Vec::from_iter(views.map(|view| (view, value(view))));
    let runs = views.chunk_by(|a, b| a.1 == b.1);
    Vec::from_iter(runs.filter_map(|run| Some((run[0].0, run.last()?.0, run[0].1?))))
}

#[cfg(test)]
mod tests {
    use skewproof_sql::Define;

    use super::*;
    use crate::{CheckpointAttempt, CheckpointChange, ControlState, Cut, STORED, ViewCheckpoint};

    #[test]
    fn a_view_that_inherits_a_checkpoint_during_an_attempt_is_not_taken_for_saved() {
        let mut state = ControlState::default();
        let script = "CREATE STREAM s (a INT); CREATE MATERIALIZED VIEW heir AS SELECT a FROM s";
        Arc::make_mut(&mut state.catalog).apply_all(script).unwrap();
        state.share(Default::default());
        let heir = state.catalog.view("heir").unwrap().id;
        let complete = |version, views, unchanged| CheckpointChange::Complete {
            checkpoint: Checkpoint {
                version,
                views,
                ..Checkpoint::default()
            },
            unchanged: Unchanged(unchanged),
            failures: BTreeMap::new(),
        };
        let inherited = ViewCheckpoint {
            plan: Arc::default(),
            manifests: Vec::new(),
            attachable: Default::default(),
            bytes: 0,
            saved_by: None,
        };
        state.change_checkpoints(complete(1, [(heir, inherited.into())].into(), Vec::new()));
        let bases = Arc::new(Bases([(9, (1, Some(1)))].into()));
        let cut = Arc::new(Cut {
            checkpoint_attempt: Some(CheckpointAttempt {
                bases,
                spread_ms: 0,
            }),
            ..Cut::default()
        });
        for (version, layout, is_saved) in
            [(2, Arc::default(), false), (3, state.layout.clone(), true)]
        {
            state.checkpoint_attempt = Some((cut.clone(), layout));
            state.change_checkpoints(complete(version, BTreeMap::new(), vec![(1, 9, 1)]));
            let newest = state.checkpoints.all().last().unwrap();
            assert_eq!(newest.views.contains_key(&heir), is_saved);
        }
    }

    #[test]
    fn thousands_of_views_take_a_few_bytes_and_the_exceptions_are_kept() {
        let mut saved = BTreeMap::from_iter((1..4000).map(|view| (view, Some(7))));
        saved.remove(&20);
        saved.insert(30, None);
        let bases = Bases::new(1..4001, &saved);
        assert!((1..4001).all(|view| bases.of(view) == saved.get(&view).copied()));
        assert!(STORED.encode(&bases).len() < 40);
    }
}
