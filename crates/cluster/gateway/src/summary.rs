//! A summary of the cluster that a gateway computes from its own copy of the control state.
//!
//! It involves no other node. Unlike a [`Status`](skewproof_net::Status), it is therefore available
//! when the coordinators are down.

use std::sync::Arc;

use skewproof_control::{Deployment, Grid, Layout, Subject, Version, ViewState};
use skewproof_hypercube::Plan;
use skewproof_join::join_graph;
use skewproof_log::Damage;
use skewproof_query::{View, ViewOptions};

use crate::Client;

/// How fresh the cluster's answers are, and where its views live.
pub struct ClusterSummary {
    /// The newest version.
    pub version: Version,
    /// The time since it was logged. Versions are cut even when there is no input.
    pub version_age_seconds: f64,
    /// The newest version that the views which set the pace are known to have applied.
    pub applied_version: Version,
    /// The time since that one was logged.
    pub applied_age_seconds: f64,
    /// The version of the newest checkpoint, or 0.
    pub checkpoint_version: Version,
    /// Why the cluster is not taking input or not answering for every view.
    pub trouble: Option<String>,
    /// The damaged copies of the log that this gateway has met itself.
    pub damage: Vec<Damage>,
    /// Every view, oldest first.
    pub views: Vec<ViewSummary>,
}

/// One view and its cells.
pub struct ViewSummary {
    /// Its definition.
    pub view: Arc<View>,
    /// The view whose cells answer for it, which is itself or a shared view. Its state and its grid are that one's.
    pub provider: Arc<View>,
    /// Its options.
    pub options: ViewOptions,
    /// Whether it keeps up.
    pub state: ViewState,
    /// What is wrong with it, if anything.
    pub reason: Option<String>,
    /// `None` until it has been backfilled.
    pub grid: Option<GridSummary>,
}

/// The grid that answers for a view.
pub struct GridSummary {
    /// Its plan.
    pub plan: Arc<Plan>,
    /// Each axis's variable and share. The last varies fastest in `workers`.
    pub axes: Vec<(String, usize)>,
    /// The worker of each cell, unless it has been lost.
    pub workers: Vec<Option<Arc<str>>>,
}

/// A shared view, and how much it is used.
pub struct SharedBy {
    /// Its definition.
    pub shared: Arc<View>,
    /// How many views are read from it.
    pub views: usize,
}

impl Client {
    /// The shared view from which the view with this id is read, if it is read from one.
    pub fn sharing(&self, view: u64) -> Option<SharedBy> {
        let state = self.0.control.state();
        let provider = |view| state.provider(view).map(|it| it.view.id);
        let shared = state.provider(view).filter(|it| it.view.id != view)?;
        let readers = (state.catalog.views()).filter(|it| provider(it.id) == Some(shared.view.id));
        Some(SharedBy {
            shared: shared.view.clone(),
            views: readers.count(),
        })
    }

    /// The current summary. Its ages compare this host's clock with the leading coordinator's.
    pub fn summary(&self) -> ClusterSummary {
        let state = self.0.control.state();
        let now = self.0.endpoint.host().wall_micros();
        let age = |version: Version| {
            let cut = state.cut_after(version.saturating_sub(1));
            cut.map_or(0, |cut| now.saturating_sub(cut.time_micros).max(0)) as f64 / 1e6
        };
        let view = |view: &Arc<View>, deployment: &Deployment| ViewSummary {
            view: view.clone(),
            provider: deployment.view.clone(),
            options: state.catalog.options(view.id),
            state: state.view_state(deployment).0,
            reason: state.view_state(deployment).1.map(String::from),
            grid: deployment
                .serving()
                .map(|grid| describe(&state.layout, &deployment.view, grid)),
        };
        let views = state.catalog.views();
        let mut views =
            Vec::from_iter(views.filter_map(|it| Some(view(it, state.provider(it.id)?))));
        views.sort_unstable_by_key(|summary| summary.view.id);
        let damage = self.0.endpoint.report().damage.clone();
        ClusterSummary {
            version: state.head(),
            version_age_seconds: age(state.head()),
            applied_version: state.applied(),
            applied_age_seconds: age(state.applied()),
            checkpoint_version: state
                .checkpoints
                .newest_version(Subject::Partitions)
                .unwrap_or(0),
            trouble: self.health().err(),
            damage,
            views,
        }
    }
}

fn describe(layout: &Layout, view: &View, grid: &Grid) -> GridSummary {
    let names = join_graph(view).variables;
    let axis = |(variable, share): (usize, usize)| Some((names.get(variable)?.clone(), share));
    let members = grid
        .cells
        .iter()
        .map(|cell| layout.workers.get(&cell.worker));
    GridSummary {
        plan: grid.plan.clone(),
        axes: grid.plan.axes().filter_map(axis).collect(),
        workers: members
            .map(|member| Some(member?.node.name.clone()))
            .collect(),
    }
}
