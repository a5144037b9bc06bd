//! The hidden views that are kept for aggregates which are read again and again.
//!
//! A gateway logs a [`NewKept`] for such an aggregate, and the leader drops it once it is unused. A
//! *kept view* then reads the aggregate's source as any dependent does, and all gateways read it. It
//! is in the layout but not in the catalog, so no statement can name it or be refused for its sake.
//!
//! **Nothing waits for a kept view.** It does not set the pace, space out the cuts, have input refused
//! or hold back trimming, and it is the first to go when memory is short. It can be dropped at any
//! moment, because a reader who cannot have it reads the source instead.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Expr, View, ViewOptions};

use crate::{ControlState, Deployment, Layout, ViewId};

/// The ids of kept views start here, which is after those of all the views that they can read.
const KEPT_IDS: ViewId = 1 << 49;

/// A request for a kept view.
#[derive(Clone, Serialize, Deserialize)]
pub struct Keep {
    /// The view that the aggregate reads.
    pub source: ViewId,
    /// The SELECT that defines the kept view.
    pub query: String,
    /// Whose share of the budget it takes.
    pub user: Arc<str>,
}

/// A kept view, as a gateway has compiled it.
#[derive(Clone, Serialize, Deserialize)]
pub struct NewKept {
    /// What was asked for.
    pub request: Keep,
    /// Its plan. It gets its id and its name when it is applied.
    pub view: View,
    /// Its options.
    pub options: ViewOptions,
    /// The newest kept view that the gateway counted when it found room. If there is a newer, this
    /// one is ignored.
    pub newest: Option<ViewId>,
}

/// What the control state knows of a kept view, besides its deployment.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeptView {
    /// The first request for it.
    pub request: Keep,
    /// When it was last asked for, in microseconds since the Unix epoch.
    pub asked_micros: i64,
    /// Whether [every group of its source spanned cells](Deployment::spreads_every_group) at first.
    pub was_spread: bool,
}

/// Whether this is the id of a kept view.
pub fn is_kept(view: ViewId) -> bool {
    view >= KEPT_IDS
}

impl Layout {
    /// The deployments of the views that users have asked for, which are all but the kept ones.
    pub fn named(&self) -> impl Iterator<Item = &Deployment> {
        self.views.range(..KEPT_IDS).map(|(_, view)| view)
    }
}

impl Deployment {
    /// Whether its plan has an axis that its groups lie across. Routers then hold a copy of the whole
    /// view for each dependent.
    pub fn spreads_every_group(&self) -> bool {
        let keys = &self.view.keys[..self.view.group_keys];
        let is_key = |variable| {
            keys.iter()
                .map(Expr::as_column)
                .any(|it| it == Some(variable))
        };
        let mut axes = self.serving().into_iter().flat_map(|grid| grid.plan.axes());
        axes.any(|(variable, share)| share > 1 && !is_key(variable))
    }
}

impl ControlState {
    /// The id of the kept view with this definition.
    pub fn find_kept(&self, source: ViewId, query: &str) -> Option<ViewId> {
        let is_it = |it: &KeptView| it.request.source == source && it.request.query == query;
        (self.kept.iter()).find_map(|(id, it)| is_it(it).then_some(*id))
    }

    /// The kept view with this id, if it keeps up and can answer for the newest version.
    pub fn readable_kept(&self, id: ViewId) -> Option<&Arc<View>> {
        let deployment = self.layout.views.get(&id)?;
        let grid = deployment.grid_at(self.head())?;
        (self.layout.is_readable(grid) && !self.lagging.contains_key(&id))
            .then_some(&deployment.view)
    }

    pub(crate) fn keep(&mut self, new: NewKept) -> Option<()> {
        let was_spread = self.own_cells(new.request.source)?.spreads_every_group();
        let number = self.last_id + 1;
        let view = Arc::new(View {
            id: KEPT_IDS + number,
            name: format!("kept#{number}"),
            ..new.view
        });
        let is_sound = view.is_sound()
            && view.sources() == [new.request.source].into()
            && self.catalog.has_sources_of(&view);
        if !is_sound || self.kept.keys().next_back().copied() > new.newest {
            return None;
        }
        let kept = KeptView {
            request: new.request,
            asked_micros: self.clock_micros,
            was_spread,
        };
        self.next_id();
        self.binding = self.mark;
        Arc::make_mut(&mut self.kept).insert(view.id, kept);
        (self.edit_layout().views).insert(view.id, Deployment::new(view, new.options));
        Some(())
    }

    pub(crate) fn keep_longer(&mut self, view: ViewId) {
        if self.is_active(view)
            && let Some(kept) = Arc::make_mut(&mut self.kept).get_mut(&view)
        {
            kept.asked_micros = self.clock_micros;
        }
    }

    /// Whether the deployment with this id is neither suspended nor failed.
    pub fn is_active(&self, view: ViewId) -> bool {
        (self.layout.views.get(&view)).is_some_and(|it| it.lifecycle.is_active())
    }

    /// The deployment of a view that is in the catalog and is not read from a shared view. Only such a
    /// view can give its changes.
    pub fn own_cells(&self, view: ViewId) -> Option<&Deployment> {
        let is_listed = |it: &&Deployment| {
            (self.catalog.view(&it.view.name)).is_some_and(|listed| listed.id == view)
        };
        (self.provider(view)).filter(|it| it.view.id == view && is_listed(it))
    }

    /// Forgets the kept views whose sources have been dropped, replaced or shared.
    pub(crate) fn forget_orphans(&mut self) {
        let orphans =
            (self.kept.iter()).filter(|(_, it)| self.own_cells(it.request.source).is_none());
        for id in Vec::from_iter(orphans.map(|(id, _)| *id)) {
            Arc::make_mut(&mut self.kept).remove(&id);
        }
    }

    pub(crate) fn drop_kept(&mut self, view: ViewId) {
        Arc::make_mut(&mut self.kept).remove(&view);
        self.deploy();
    }
}
