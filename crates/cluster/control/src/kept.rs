//! The hidden views that are kept for aggregates which are read again and again.
//!
//! A gateway logs a [`Keep`] for such an aggregate, and logs it again while the aggregate is in use. A
//! *kept view* then reads the aggregate's source as any dependent does, and all gateways read it. It
//! is in the layout but not in the catalog, so no statement can name it or be refused for its sake.
//!
//! **Nothing waits for a kept view.** It does not set the pace, space out the cuts, have input refused
//! or hold back trimming, and it is the first to go when memory is short. It can be dropped at any
//! moment, because a reader who cannot have it reads the source instead.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_query::{Expr, View, ViewOptions, contain};
use skewproof_sql::Define;

use crate::definitions::try_view;
use crate::sharing::SHARED_IDS;
use crate::{ControlState, Deployment, Layout, ViewId, timing};

/// The ids of kept views start here, which is after those of all the views that they can read.
const KEPT_IDS: ViewId = 2 * SHARED_IDS;
/// The most kept views that may have cells. Each costs a call to every cell of its source for every version.
const MAX_ACTIVE: usize = 8;
/// The most that are on record, with those that have been suspended.
const MAX_KNOWN: usize = 64;
/// One user may have asked for this many quarters of either.
const QUARTERS_FOR_A_USER: usize = 3;
/// A kept view that holds more is suspended.
const MEMORY_LIMIT_BYTES: u64 = 512 << 20;
const MAX_QUERY_BYTES: usize = 4096;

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

/// What the control state knows of a kept view, besides its deployment.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeptView {
    /// The first request for it.
    pub request: Keep,
    /// When it was last asked for, in microseconds since the Unix epoch.
    pub asked_micros: i64,
    /// Whether [every group of its source spanned cells](Deployment::spreads_every_group) at first.
    was_spread: bool,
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

    /// Whether logging `request` now would make a kept view, or put off the end of one.
    pub fn would_keep(&self, request: &Keep) -> bool {
        match self.find_kept(request.source, &request.query) {
            Some(id) => {
                let renewed_after = timing::KEPT_RENEWED_AFTER.as_micros() as i64;
                self.is_active(id) && self.unused_micros(&self.kept[&id]) > renewed_after
            }
            None => self.has_room_for(&request.user) && self.compile_kept(request).is_some(),
        }
    }

    /// Repeating a request does no harm, since it only has the view kept for longer.
    pub(crate) fn keep(&mut self, request: Keep) -> Option<()> {
        let asked_micros = self.clock_micros;
        if let Some(id) = self.find_kept(request.source, &request.query) {
            if self.is_active(id) {
                Arc::make_mut(&mut self.kept).get_mut(&id)?.asked_micros = asked_micros;
            }
            return Some(());
        }
        let view = (self.compile_kept(&request)).filter(|_| self.has_room_for(&request.user))?;
        let kept = KeptView {
            was_spread: self.own_cells(request.source)?.spreads_every_group(),
            request,
            asked_micros,
        };
        let options = ViewOptions {
            memory_limit: Some(MEMORY_LIMIT_BYTES),
            ..ViewOptions::default()
        };
        self.next_id();
        self.binding = self.mark;
        Arc::make_mut(&mut self.kept).insert(view.id, kept);
        (self.edit_layout().views).insert(view.id, Deployment::new(view, options));
        Some(())
    }

    /// The view that `request` would make, under the next id.
    fn compile_kept(&self, request: &Keep) -> Option<Arc<View>> {
        let source = self.own_cells(request.source)?;
        if request.query.len() > MAX_QUERY_BYTES || source.serving().is_none() {
            return None;
        }
        let number = self.last_id + 1;
        let name = (KEPT_IDS + number, &*format!("kept#{number}"));
        let view = contain(|| (self.catalog).unlisted_view(name, &source.view, &request.query));
        view.ok().filter(|view| try_view(view).is_ok())
    }

    fn has_room_for(&self, user: &str) -> bool {
        let is_within = |limit: usize, counts: &dyn Fn(ViewId) -> bool| {
            let counted = || self.kept.iter().filter(|(id, _)| counts(**id));
            let own = counted().filter(|(_, it)| *it.request.user == *user);
            counted().count() < limit && own.count() < limit * QUARTERS_FOR_A_USER / 4
        };
        is_within(MAX_ACTIVE, &|id| self.is_active(id)) && is_within(MAX_KNOWN, &|_| true)
    }

    fn is_active(&self, view: ViewId) -> bool {
        (self.layout.views.get(&view)).is_some_and(|it| it.lifecycle.is_active())
    }

    fn unused_micros(&self, kept: &KeptView) -> i64 {
        self.clock_micros.saturating_sub(kept.asked_micros)
    }

    /// The deployment of a view that is in the catalog and is not read from a shared view. Only such a
    /// view can give its changes.
    fn own_cells(&self, view: ViewId) -> Option<&Deployment> {
        let is_listed = |it: &&Deployment| {
            (self.catalog.view(&it.view.name)).is_some_and(|listed| listed.id == view)
        };
        (self.provider(view)).filter(|it| it.view.id == view && is_listed(it))
    }

    /// Forgets the kept views whose sources have been dropped, replaced or shared.
    pub(crate) fn forget_orphans(&mut self) {
        self.forget_kept(|state, _, kept| state.own_cells(kept.request.source).is_none());
    }

    /// Drops the kept views that are unused, and those whose sources have come to be far dearer to read.
    pub(crate) fn review_kept(&mut self) {
        let has_changed = self.forget_kept(|state, id, kept| {
            let lifetime = match state.is_active(id) {
                true => timing::KEPT_FOR,
                false => timing::KEPT_RETRIED_AFTER,
            };
            let source = state.layout.views.get(&kept.request.source);
            state.unused_micros(kept) > lifetime.as_micros() as i64
                || (!kept.was_spread && source.is_some_and(Deployment::spreads_every_group))
        });
        if has_changed {
            self.deploy();
        }
    }

    /// Returns whether there were any. Their deployments stay until [`Self::deploy`] has run.
    fn forget_kept(&mut self, is_doomed: impl Fn(&Self, ViewId, &KeptView) -> bool) -> bool {
        let doomed = self
            .kept
            .iter()
            .filter(|(id, it)| is_doomed(self, **id, it));
        let doomed = Vec::from_iter(doomed.map(|(id, _)| *id));
        for id in &doomed {
            Arc::make_mut(&mut self.kept).remove(id);
        }
        !doomed.is_empty()
    }
}
