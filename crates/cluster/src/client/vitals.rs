//! What a gateway knows of the cluster from the control log alone.
//!
//! It asks nobody, so unlike a [`Status`](crate::Status) it is there when the coordinators are not.

use std::sync::Arc;

use skewproof_hypercube::Plan;
use skewproof_query::View;

use super::Client;
use crate::control::{Deployment, Grid, Layout};
use crate::{Version, join_graph};

/// How fresh the cluster's answers are, and where its views live.
pub struct Vitals {
    /// The newest version.
    pub version: Version,
    /// The time since it was logged. Versions are cut even when there is no input.
    pub version_age_seconds: f64,
    /// The newest version that every worker is known to have applied.
    pub applied_version: Version,
    /// The time since that one was logged.
    pub applied_age_seconds: f64,
    /// The version of the newest checkpoint, or 0.
    pub checkpoint_version: Version,
    /// Why the cluster is not taking input or not answering for every view.
    pub trouble: Option<String>,
    /// Every view, oldest first.
    pub views: Vec<ViewVitals>,
}

/// One view and its cells.
pub struct ViewVitals {
    /// Its definition.
    pub view: Arc<View>,
    /// `None` until it has been backfilled.
    pub grid: Option<GridVitals>,
}

/// The grid that answers for a view.
pub struct GridVitals {
    /// Its plan.
    pub plan: Arc<Plan>,
    /// Each axis's variable and share. The last varies fastest in `workers`.
    pub axes: Vec<(String, usize)>,
    /// The worker of each cell, unless it has been lost.
    pub workers: Vec<Option<Arc<str>>>,
}

impl Client {
    /// The cluster's vital signs. Ages compare this host's clock with the leading coordinator's.
    pub fn vitals(&self) -> Vitals {
        let state = self.0.control.state();
        let now = self.0.endpoint.host().wall_micros();
        let age = |version: Version| {
            let cut = state.cut_after(version.saturating_sub(1));
            cut.map_or(0, |cut| now.saturating_sub(cut.time_micros).max(0)) as f64 / 1e6
        };
        let view = |deployment: &Deployment| ViewVitals {
            view: deployment.view.clone(),
            grid: deployment
                .serving()
                .map(|grid| describe(&state.layout, &deployment.view, grid)),
        };
        Vitals {
            version: state.head(),
            version_age_seconds: age(state.head()),
            applied_version: state.floor(),
            applied_age_seconds: age(state.floor()),
            checkpoint_version: state.checkpoints.last().map_or(0, |saved| saved.version),
            trouble: self.health().err(),
            views: state.layout.views.values().map(view).collect(),
        }
    }
}

fn describe(layout: &Layout, view: &View, grid: &Grid) -> GridVitals {
    let names = join_graph(view).variables;
    let axis = |(variable, share): (usize, usize)| Some((names.get(variable)?.clone(), share));
    let members = grid
        .cells
        .iter()
        .map(|cell| layout.workers.get(&cell.worker));
    GridVitals {
        plan: grid.plan.clone(),
        axes: grid.plan.axes().filter_map(axis).collect(),
        workers: members
            .map(|member| Some(member?.node.name.clone()))
            .collect(),
    }
}
