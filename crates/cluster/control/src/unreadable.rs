//! What becomes of a checkpoint that could not be read.
//!
//! A store can misread for a while, and no reader can tell that from damage. So a failed read only notes that a
//! checkpoint was *misread*. Builds pass it over for an older one, or for the log. If those cannot serve either, a recovery
//! still tries the parts that it needs. Otherwise the view is suspended, even if it is a table, and its next
//! attempt begins with the newest again.
//!
//! **Invariant:** a misread checkpoint stays, with the input since, until its view is dropped or let go, or has
//! a verified successor that was saved after the failure. It never counts as a reason to delete anything else.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::checkpoints::Checkpoints;
use crate::lifecycle::Event;
use crate::{Checkpoint, ControlState, Doubt, Lifecycle, Subject, Version, ViewId};

/// By subject and version. Views cannot be restored without the partition states, and count as misread with them.
pub(crate) type Misreads = BTreeMap<(Subject, Version), Misread>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Misread {
    /// The newest version when a read first failed.
    pub since: Version,
    /// Whether one has failed since the view last ran out of checkpoints to try.
    is_passed_over: bool,
}

impl Checkpoints {
    /// Whether a read of `subject` in the checkpoint at `version` has failed.
    pub fn is_misread(&self, subject: Subject, version: Version) -> bool {
        self.misreads.contains_key(&(subject, version))
    }

    /// Whether that is so for any checkpoint of `subject`.
    pub fn has_misread(&self, subject: Subject) -> bool {
        let mut own = self.misreads.range((subject, 0)..=(subject, Version::MAX));
        own.next().is_some()
    }

    /// The version of the newest misread checkpoint. None of them has a blob of a later one.
    pub fn misread_through(&self) -> Option<Version> {
        self.misreads.keys().map(|(_, version)| *version).max()
    }

    /// The checkpoints of `view` that a build may try, oldest first.
    pub fn to_restore(&self, view: ViewId) -> impl DoubleEndedIterator<Item = &Arc<Checkpoint>> {
        let subject = Subject::View(view);
        (self.of(subject)).filter(move |it| {
            (self.misreads.get(&(subject, it.version))).is_none_or(|mark| !mark.is_passed_over)
        })
    }
}

impl ControlState {
    /// A running attempt may refer to the pages of its base, so it is cancelled if this is news.
    pub(crate) fn mark_unreadable(&mut self, subject: Subject, version: Version, why: &str) {
        let (since, checkpoints) = (self.head(), Arc::make_mut(&mut self.checkpoints));
        if subject == Subject::Partitions {
            self.retention.discard(version);
        }
        let Some(saved) = checkpoints.of(subject).find(|it| it.version == version) else {
            return;
        };
        let views = saved
            .views
            .keys()
            .filter(|_| subject == Subject::Partitions);
        let views = Vec::from_iter(views.copied());
        let is_news = !checkpoints.is_misread(subject, version);
        for marked in views.iter().map(|it| Subject::View(*it)).chain([subject]) {
            let is_passed_over = true;
            let new = Misread {
                since,
                is_passed_over,
            };
            (checkpoints.misreads.entry((marked, version)).or_insert(new)).is_passed_over = true;
        }
        if !is_news {
            return;
        }
        // A view that lags is left out of the next attempt, so its cells may stay its only good copy.
        let is_bare = |view: &ViewId| checkpoints.to_restore(*view).next().is_none();
        let doubted = Vec::from_iter(views.into_iter().filter(is_bare).map(Subject::View));
        let doubted = doubted.into_iter().chain([subject]);
        (checkpoints.doubts).extend(doubted.map(|it| (it, Doubt::SharedDamage)));
        let why = format!("checkpoint {version} is beyond repair, or was misread: {why}");
        checkpoints.failures.insert(subject, why);
        self.checkpoint_attempt = None;
    }

    /// Has `view` built again, without the checkpoints from the version `since` on.
    pub(crate) fn do_without_segment(&mut self, view: ViewId, since: Version, why: &str) {
        let subject = Subject::View(view);
        let versions = Vec::from_iter(self.checkpoints.of(subject).map(|it| it.version));
        for version in versions.into_iter().filter(|it| *it >= since) {
            self.mark_unreadable(subject, version, why);
        }
        if self
            .layout
            .views
            .get(&view)
            .is_some_and(|it| it.lifecycle.is_active())
        {
            self.drop_cells(view, why, Event::Restart);
        }
    }

    /// Suspends a view that neither its checkpoints nor the log could serve.
    pub(crate) fn await_readable(&mut self, view: ViewId, why: String) {
        let own = (Subject::View(view), 0)..=(Subject::View(view), Version::MAX);
        let checkpoints = Arc::make_mut(&mut self.checkpoints);
        (checkpoints.misreads.range_mut(own)).for_each(|(_, it)| it.is_passed_over = false);
        // Its suspension reports that from now on. The store is well for the others.
        checkpoints.failures.remove(&Subject::View(view));
        self.drop_cells(view, &why, Event::Suspend(why.clone()));
    }

    /// Whether a table waits for its checkpoint. Its changes are never archived, so they must stay in the log.
    pub(crate) fn has_suspended_table(&self) -> bool {
        let inactive = self.layout.index().inactive.iter();
        (inactive.map(|id| &self.layout.views[id]))
            .any(|it| it.is_table() && matches!(it.lifecycle, Lifecycle::Suspended(_)))
    }

    /// The same state without the misread checkpoints that it can do without.
    pub fn without_spare_unreadable(mut self) -> Self {
        let saved = self.checkpoints.clone();
        let is_spare = |view, version| {
            let subject = Subject::View(view);
            saved.is_misread(subject, version)
                && ((saved.of(subject)).any(|it| !saved.is_misread(subject, it.version))
                    || (self.layout.views.get(&view)).is_some_and(|it| self.can_replay(&it.view)))
        };
        let mut checkpoints = Checkpoints::clone(&saved);
        checkpoints.retain_parts(|view, version| !is_spare(view, version), |_| true);
        self.checkpoints = Arc::new(checkpoints);
        self
    }
}
