//! Keeps the input of views that read other views complete, or says that it is not.
//!
//! A *dependent* view gets the changes of its *sources* at every version. They are worked out from
//! the sources' cells, and are not logged. So two things are arranged here.
//!
//! **Sources keep what is still needed.** Each cut says how far every dependent has got. Its hold
//! then keeps the sources' versions from there on, and the version of every snapshot that a build is
//! waiting for.
//!
//! **A gap interrupts the dependent.** When a source loses a cell, the changes of that cell are gone
//! for good, because its replacement answers only from a later version. The dependent's grids are
//! then *interrupted*. Their cells go on applying logged records, but take no derived rows and answer
//! no reads. Once every source can be read again, a build *resyncs* them: it delivers a snapshot of
//! the sources, which replaces the derived rows and nothing else (see the worker's `resync.rs`).
//!
//! # Why no version of a dependent is ever wrong
//!
//! A cell applies a version either with every slice of its derived input, or after it has learned
//! that its grid is interrupted, and then it answers for nothing. So it does not matter which cells
//! got which changes before an interruption, nor how soon each node hears of it. An interruption
//! covers all of a view's grids, and only a build that is started later ends it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use skewproof_query::Catalog;

use crate::lifecycle::Event;
use crate::{
    ControlState, Cut, Deployment, Grid, HistorySource, Layout, PinnedFor, Version, ViewId,
};

/// The state of a grid's rows from other views. It is always `Complete` if there are none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DerivedRows {
    /// Its cells have every change of the sources.
    Complete,
    /// Some changes are lost, so the grid answers for no version.
    Interrupted,
    /// The grid is complete, and follows one that was interrupted. The cells that it keeps replace
    /// their derived rows when it takes over.
    Resynced,
}

impl Grid {
    /// Whether changes of the view's sources have been lost, so that the grid cannot be read.
    pub fn is_interrupted(&self) -> bool {
        self.derived == DerivedRows::Interrupted
    }
}

impl Deployment {
    /// The state of the derived rows in a new grid whose history comes from `sources`.
    pub(crate) fn derived_rows(&self, sources: &[HistorySource], is_copy: bool) -> DerivedRows {
        let has_snapshot = (sources.iter()).any(|it| matches!(it, HistorySource::Views { .. }));
        let was_interrupted = self.serving().is_some_and(Grid::is_interrupted);
        match (has_snapshot, was_interrupted) {
            (true, true) => DerivedRows::Resynced,
            (false, _) if self.reads_views() && (was_interrupted || !is_copy) => {
                DerivedRows::Interrupted
            }
            _ => DerivedRows::Complete,
        }
    }

    /// The version of the snapshot that the running build is waiting for, if there is one.
    pub(crate) fn awaited_snapshot(&self) -> Option<Version> {
        let build = self
            .lifecycle
            .build()
            .filter(|it| !it.grid.is_interrupted())?;
        let mut sources = build.sources.iter();
        (sources.any(|it| matches!(it, HistorySource::Views { .. }))).then_some(build.grid.born)
    }
}

impl Layout {
    /// Whether `grid` has all its cells, and they have all their rows.
    pub fn is_readable(&self, grid: &Grid) -> bool {
        self.is_whole(grid) && !grid.is_interrupted()
    }

    /// Whether every source of `dependent` can give its rows at `version`, and its changes since.
    pub fn sources_are_readable(&self, dependent: &Deployment, version: Version) -> bool {
        let is_readable = |source: &Deployment| {
            let mut needed = source.grids.iter().filter(|grid| grid.until >= version);
            source.grid_at(version).is_some() && needed.all(|grid| self.is_readable(grid))
        };
        (dependent.sources().iter()).all(|source| self.views.get(source).is_some_and(is_readable))
    }

    /// The deployed views that `dependent` reads, directly or through others.
    pub fn all_sources(&self, dependent: &Deployment) -> Vec<&Deployment> {
        let (mut waiting, mut sources) = (
            BTreeSet::from_iter(dependent.sources().iter().copied()),
            Vec::new(),
        );
        // Taking the newest first visits each once, since a view reads only older ones.
        while let Some(id) = waiting.pop_last() {
            if let Some(source) = self.views.get(&id) {
                waiting.extend(source.sources());
                sources.push(source);
            }
        }
        sources
    }

    /// The name of a suspended view that `dependent` is waiting for, and why it is suspended.
    pub fn suspended_source(&self, dependent: &Deployment) -> Option<(&str, &str)> {
        let mut sources = self.all_sources(dependent).into_iter();
        sources.find_map(|source| Some((source.view.name.as_str(), source.suspension()?)))
    }

    /// Whether a critical view depends on `source`.
    pub(crate) fn has_critical_dependent(&self, source: ViewId) -> bool {
        self.index().under_critical.contains(&source)
    }

    /// The views that read other views, each after its sources.
    pub fn dependents(&self) -> impl Iterator<Item = &Deployment> {
        self.views.values().filter(|it| it.reads_views())
    }
}

impl Cut {
    /// The version after which `dependent` may still lack its sources' changes. It is `None` if the
    /// view has no cell that takes them.
    fn derived_through(&self, dependent: &Deployment) -> Option<Version> {
        let grids = dependent.all_grids().filter(|grid| !grid.is_interrupted());
        let born = grids.map(|grid| grid.born).min()?;
        Some(
            born.max(
                self.dependents
                    .get(&dependent.view.id)
                    .copied()
                    .unwrap_or(self.other_dependents),
            ),
        )
    }

    /// Whether `dependent` is so far behind at this cut that it is interrupted.
    pub fn outruns(&self, dependent: &Deployment, rules: &crate::Rules) -> bool {
        (self.derived_through(dependent))
            .is_some_and(|it| it + rules.max_dependent_lag < self.version)
    }

    /// Adds to the hold what the dependents in `layout` need. Returns a version that all have applied.
    pub(crate) fn hold_for_dependents(&mut self, layout: &Layout) -> Version {
        let (index, others) = (
            layout.index(),
            Some(self.other_dependents).filter(|it| *it > 0),
        );
        let mut views = BTreeMap::<ViewId, Version>::new();
        let were_prompt = self.hold.stride.prompt.difference(&index.prompt);
        views.extend(
            index
                .read_in_strides
                .iter()
                .chain(were_prompt)
                .filter_map(|view| Some((*view, others?))),
        );
        // A view may have become prompt since the leader listed them.
        for dependent in self
            .dependents
            .keys()
            .chain(&*index.prompt)
            .filter_map(|id| layout.views.get(id))
        {
            let Some(through) = self
                .derived_through(dependent)
                .filter(|_| dependent.reads_views())
            else {
                continue;
            };
            // The dependent keeps its own old grids too, since routers still send rows to them.
            let sources = dependent.view.derived_aliases().map(|(_, source)| source);
            for view in sources.chain([dependent.view.id]) {
                let from = views.entry(view).or_insert(through);
                *from = through.min(*from);
            }
        }
        for dependent in index.awaiting_snapshots.iter().map(|id| &layout.views[id]) {
            let sources = PinnedFor {
                views: dependent.view.sources(),
                ordinary: Vec::new(),
            };
            if let Some(version) = dependent.awaited_snapshot() {
                self.hold.pin(version, Some(&sources), layout);
            }
        }
        let applied = views.values().copied().chain(others).min();
        views.retain(|_, from| *from < self.hold.from);
        (self.hold.views, self.hold.ordinary_from) = (views, others);
        applied.unwrap_or(self.version)
    }
}

impl ControlState {
    /// The version after which `dependent` may still lack its sources' changes. It is `None` if the
    /// view has no cell that takes them.
    pub fn derived_through(&self, dependent: ViewId) -> Option<Version> {
        (self.cuts.back()?).derived_through(self.layout.views.get(&dependent)?)
    }

    /// Interrupts every dependent whose sources cannot give it what it still needs, and fails those
    /// whose sources have failed.
    pub(crate) fn review_dependents(&mut self) {
        for id in Vec::from_iter(self.layout.dependents().map(|it| it.view.id)) {
            let (layout, dependent) = (&self.layout, &self.layout.views[&id]);
            let failed = dependent.sources().iter().find_map(|source| {
                let source = layout.views.get(source)?;
                let why = source.lifecycle.failure()?;
                Some(format!("it reads \"{}\", and {why}", source.view.name))
            });
            let mut needed =
                (self.derived_through(id).into_iter()).chain(dependent.awaited_snapshot());
            let is_behind =
                (self.cuts.back()).is_some_and(|cut| cut.outruns(dependent, &self.rules));
            // A build without a snapshot leaves the whole view interrupted.
            let is_mixed = dependent.lifecycle.build().is_some_and(|build| {
                build.grid.is_interrupted() && dependent.grids.iter().any(|it| !it.is_interrupted())
            });
            match failed {
                Some(why) if dependent.lifecycle.failure().is_none() => {
                    self.drop_cells(id, &why, Event::Fail(why.clone()));
                }
                _ if is_behind && crate::is_kept(id) => {
                    let why = "it cannot keep up with the view that it reads";
                    self.drop_cells(id, why, Event::Suspend(why.into()));
                }
                _ if is_behind => {
                    self.interrupt(id);
                    self.note_outrun(id);
                }
                _ if is_mixed
                    || needed.any(|version| !layout.sources_are_readable(dependent, version)) =>
                {
                    self.interrupt(id);
                }
                _ => {}
            }
        }
    }

    /// Interrupts the views whose sources have another `on_error` than they had in `before`, because
    /// that decides whether errors are passed on.
    pub(crate) fn review_policies(&mut self, before: &Catalog) {
        let has_changed = |id| before.options(id).on_error != self.catalog.options(id).on_error;
        let dependents = self.layout.dependents();
        let dependents = dependents.filter(|it| it.view.sources().into_iter().any(has_changed));
        for id in Vec::from_iter(dependents.map(|it| it.view.id)) {
            self.interrupt(id);
        }
        self.review_dependents();
    }

    /// A running build goes on, since what it loads from the log and the checkpoints is still good.
    pub(crate) fn interrupt(&mut self, view: ViewId) {
        if let Some(deployment) = self.edit_layout().views.get_mut(&view) {
            let building = deployment.lifecycle.build_mut().map(|it| &mut it.grid);
            for grid in deployment.grids.iter_mut().chain(building) {
                grid.derived = DerivedRows::Interrupted;
            }
        }
    }
}
