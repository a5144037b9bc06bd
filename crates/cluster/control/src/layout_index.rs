//! What follows from all of a layout's views together. It is worked out once for each layout, so that
//! asking about one view never takes a pass over the others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use crate::{Deployment, GridId, Layout, Stride, Version, ViewId, WorkerId, is_kept};

/// The place for a layout's index. A clone is empty, since layouts are cloned in order to be changed.
#[derive(Default)]
pub struct Indexed {
    index: OnceLock<Index>,
    building: OnceLock<(Vec<ViewId>, BTreeSet<GridId>)>,
}

impl Clone for Indexed {
    fn clone(&self) -> Self {
        Self::default()
    }
}

#[derive(Default)]
pub(crate) struct Index {
    pub has_critical: bool,
    /// The views that a critical view reads, directly or through others.
    pub under_critical: BTreeSet<ViewId>,
    /// See `strides.rs`.
    pub prompt: Arc<BTreeSet<ViewId>>,
    /// Those of them that a view which is not prompt reads.
    pub read_in_strides: BTreeSet<ViewId>,
    /// The dependents whose builds wait for a snapshot.
    pub awaiting_snapshots: Vec<ViewId>,
    /// How many views there are, apart from kept ones, and how many of those are not stopped.
    pub named: usize,
    pub running: usize,
    /// The views whose input is refused while they lag.
    pub must_keep_up: Vec<ViewId>,
    /// How many cells of the newest grids each worker has.
    pub cells: BTreeMap<WorkerId, usize>,
    /// The views that are neither being built nor live, apart from kept ones.
    pub inactive: Vec<ViewId>,
    /// Those that have started without some trimmed records, or would have.
    pub started_late: Vec<ViewId>,
}

/// All that can change the rows of the views that a dependent reads. It stays the same for as long as
/// the dependent is deployed.
#[derive(Default, serde::Serialize, serde::Deserialize)]
pub struct Upstream {
    dependent: ViewId,
    /// The views that it reads directly.
    sources: BTreeSet<ViewId>,
    streams: Vec<u64>,
    follows_time: bool,
}

impl Layout {
    pub(crate) fn index(&self) -> &Index {
        self.indexed.index.get_or_init(|| {
            let mut index = Index::default();
            for critical in self.views.values().filter(|it| it.options.is_critical()) {
                index.has_critical = true;
                (index.under_critical)
                    .extend(self.all_sources(critical).iter().map(|it| it.view.id));
            }
            let always = self
                .views
                .iter()
                .filter(|(_, it)| it.is_never_suspended() || it.feeds_sink)
                .map(|(id, _)| *id);
            let always = BTreeSet::from_iter(always.chain(index.under_critical.iter().copied()));
            let (has_prompt, mut prompt) = (|id: &ViewId| always.contains(id), BTreeSet::new());
            for (id, view) in &self.views {
                let sources = || view.sources().iter().copied();
                if has_prompt(id) || (is_kept(*id) && sources().all(|it| has_prompt(&it))) {
                    prompt.insert(*id);
                } else {
                    index.read_in_strides.extend(sources().filter(has_prompt));
                }
                index
                    .awaiting_snapshots
                    .extend(view.awaited_snapshot().map(|_| *id));
                index
                    .inactive
                    .extend((!is_kept(*id) && !view.lifecycle.is_active()).then_some(id));
                index
                    .started_late
                    .extend(view.start.filter(|it| it.skips_trimmed).map(|_| id));
                for (_, cell) in view
                    .all_grids()
                    .last()
                    .into_iter()
                    .flat_map(|it| it.copies())
                {
                    *index.cells.entry(cell.worker).or_default() += 1;
                }
                index.must_keep_up.extend(view.must_keep_up().then_some(id));
                index.named += usize::from(!is_kept(*id));
                index.running += usize::from(!is_kept(*id) && !view.is_stopped());
            }
            Index {
                prompt: Arc::new(prompt),
                ..index
            }
        })
    }

    /// The views that have a build, and the grids of those.
    pub(crate) fn building(&self) -> &(Vec<ViewId>, BTreeSet<GridId>) {
        let builds = self
            .views
            .iter()
            .filter_map(|(id, it)| Some((*id, it.lifecycle.build()?.grid.id)));
        self.indexed.building.get_or_init(|| builds.unzip())
    }

    /// The views that the frames of a version in this stride are for.
    pub fn framed<'a>(&'a self, stride: &'a Stride) -> impl Iterator<Item = &'a Deployment> {
        let all = self
            .views
            .values()
            .take_while(|_| stride.takers == crate::Takers::All);
        all.chain(stride.prompt.iter().filter_map(|id| self.views.get(id)))
    }

    /// Whether a view that is the same in `other` is surely as urgent there, and as free to be suspended.
    pub fn has_priorities_of(&self, other: &Self) -> bool {
        let (own, other) = (self.index(), other.index());
        own.under_critical == other.under_critical && own.running.min(2) == other.running.min(2)
    }

    /// How many cells `worker` has in the newest grids of all views.
    pub fn cells_on(&self, worker: WorkerId) -> usize {
        self.index().cells.get(&worker).copied().unwrap_or(0)
    }

    /// How many views would skip partial versions.
    pub fn striders(&self) -> usize {
        self.views.len() - self.index().prompt.len()
    }

    /// Whether `view` would take them.
    pub fn is_prompt(&self, view: ViewId) -> bool {
        self.index().prompt.contains(&view)
    }

    /// Whether `view` is prompt, and is read by a view that is not.
    pub fn is_read_in_strides(&self, view: ViewId) -> bool {
        self.index().read_in_strides.contains(&view)
    }
}

impl Upstream {
    /// That of `dependent`.
    pub fn of(dependent: &Deployment, layout: &Layout) -> Self {
        Self {
            dependent: dependent.view.id,
            sources: dependent.view.sources(),
            ..Self::of_all(layout.all_sources(dependent))
        }
    }

    /// That of a sink which reads the deployment with this id.
    pub fn of_rows(view: ViewId, layout: &Layout) -> Self {
        let mut upstream = Self::of_all(layout.with_sources(view));
        upstream.follows_time |= !layout.views.contains_key(&view);
        upstream
    }

    /// Whether the rows that such a sink reads may change at `step`, or earlier in its stride.
    pub fn may_change_at(&self, step: &crate::Footstep) -> bool {
        let is_fed = || self.streams.iter().any(|it| step.stride.feeds(*it));
        self.follows_time || ((step.has_input || step.stride.skipped > 0) && is_fed())
    }

    /// Whether the rows may change with the clock alone.
    pub fn follows_time(&self) -> bool {
        self.follows_time
    }

    /// Whether the rows may change in a stride so far.
    pub fn may_change_in(&self, stride: &Stride) -> bool {
        self.follows_time || self.streams.iter().any(|it| stride.feeds(*it))
    }

    pub(crate) fn of_all(views: Vec<&Deployment>) -> Self {
        let mut upstream = Self::default();
        for source in views {
            upstream.follows_time |= !source.view.ranges.is_empty();
            upstream
                .streams
                .extend(source.view.logged_streams().map(|it| it.id));
        }
        upstream.streams.sort_unstable();
        upstream.streams.dedup();
        upstream
    }

    /// Whether the sources may have changed since the version that the dependent took before this one.
    /// If not, no router asks them, and its cells wait for nothing from them. Every layout since the
    /// version's cut gives the same answer, for as long as the dependent can use it.
    pub fn is_stirred(&self, layout: &Layout, version: Version, stride: &Stride) -> bool {
        let since = stride.before(version, self.dependent) + 1..=version;
        let has_moved = |id| {
            (layout.views.get(id))
                .is_none_or(|it| it.grids.iter().any(|grid| since.contains(&grid.from)))
        };
        stride.is_taken_by(self.dependent)
            && (self.may_change_in(stride) || self.sources.iter().any(has_moved))
    }
}
