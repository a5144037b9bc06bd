//! Tells whether the other workers have the memory for the cells of those that have bad links.
//!
//! A recovery puts each lost cell on one worker, whole. That fits if the cell is small, or if the
//! worker has much room. Otherwise the view may still fit if it is spread evenly over the workers
//! that stay. It is then detached together with the eviction, and so built again under a new plan.
//! Memory that a cell would give up by freezing rows counts as free, unless the worker is expected back.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_control::{Change, ControlState, Deployment, LagChange, Node, ViewId};
use skewproof_join::join_graph;
use skewproof_net::{NodeReport, ViewWork};
use skewproof_query::Replicas;

use crate::detecting::liveness::Liveness;

/// The part of a worker's memory limit that may be planned for.
pub const USABLE: f64 = 0.95;
/// A worker that has frozen rows fills this part of its limit again, however little it holds just now.
const REFILLED: f64 = 0.75;
/// A view is not worth a whole build if its lost cells take less than this part of a limit.
const WORTH_SPREADING: f64 = 0.02;
const SPREADING: &str = "it is being spread over fewer workers, since one has broken links";

/// What the members have reported.
pub struct Room<'a> {
    state: &'a ControlState,
    reports: BTreeMap<&'a Node, &'a NodeReport>,
}

/// The memory that one view takes on each worker that holds any of it.
type Sizes<'a> = BTreeMap<&'a Node, f64>;

impl<'a> Room<'a> {
    pub fn new(state: &'a ControlState, liveness: &'a Liveness) -> Self {
        let members = state.layout.workers.values().map(|member| &member.node);
        let reports = members.filter_map(|node| Some((node, liveness.report(node)?)));
        Self {
            state,
            reports: reports.collect(),
        }
    }

    /// Whether the cluster could do with these workers alone.
    pub fn suffices(&self, staying: &BTreeSet<&Node>) -> bool {
        self.views_to_spread(staying).is_some()
    }

    /// The same, without building any view again.
    pub fn suffices_as_it_is(&self, staying: &BTreeSet<&Node>) -> bool {
        self.views_to_spread(staying)
            .is_some_and(|it| it.is_empty())
    }

    /// Whether these workers can take the cells of all the others, as they are, without a wave of freezing. Cells are
    /// placed evenly, so one gets its share of them, and at worst one of the largest more.
    pub fn takes_over(&self, staying: &BTreeSet<&Node>) -> bool {
        let views = self.sizes_by(refilled_bytes);
        let all = views.values().flatten();
        let gone = all.filter(|(node, _)| !staying.contains(**node));
        let (lost, largest) = gone.fold((0.0, 0.0_f64), |(sum, most), (_, it)| {
            (sum + it, most.max(*it))
        });
        let gained = (lost / staying.len().max(1) as f64 + largest).min(lost);
        let has_room = |worker: &&Node| {
            let held: f64 = views.values().filter_map(|sizes| sizes.get(*worker)).sum();
            let limit = self.reports.get(*worker).and_then(|it| it.memory_limit);
            limit.is_none_or(|limit| held + gained <= limit as f64 * USABLE)
        };
        lost == 0.0 || staying.iter().all(has_room)
    }

    /// The views that must be built again to fit on these workers. `None` if they might not fit at all.
    fn views_to_spread(&self, staying: &BTreeSet<&Node>) -> Option<Vec<ViewId>> {
        // Such a view has yet to show its size.
        if (self.state.lagging.values()).any(|lag| lag.reason == SPREADING) {
            return None;
        }
        if !self.reports.values().copied().any(is_half_full) {
            return Some(Vec::new());
        }
        let limits = (self
            .reports
            .iter()
            .filter(|(node, _)| staying.contains(**node)))
        .filter_map(|(node, report)| Some((*node, report.memory_limit? as f64)));
        let limits = Sizes::from_iter(limits);
        let views = self.sizes();
        let lost = |sizes: &Sizes| -> f64 {
            let gone = sizes.iter().filter(|(node, _)| !staying.contains(**node));
            gone.map(|(_, bytes)| bytes).sum()
        };
        let fit = |spread: &[ViewId]| {
            limits.iter().all(|(worker, limit)| {
                let most = |(view, sizes): (&ViewId, &Sizes)| match spread.contains(view) {
                    true => {
                        let fullest = sizes.values().copied().fold(0.0, f64::max);
                        fullest * sizes.len() as f64 / staying.len() as f64
                    }
                    false => sizes.get(worker).unwrap_or(&0.0) + lost(sizes),
                };
                views.iter().map(most).sum::<f64>() <= limit * USABLE
            })
        };
        let least_limit = limits.values().copied().fold(f64::INFINITY, f64::min);
        let large = views.iter().filter(|(view, sizes)| {
            lost(sizes) >= least_limit * WORTH_SPREADING
                && sizes.len() > staying.len()
                && self.spreads_evenly(**view)
                && !self.must_keep_its_copies(**view)
        });
        let large = large.map(|(view, _)| *view).collect();
        [Vec::new(), large].into_iter().find(|spread| fit(spread))
    }

    pub fn sizes(&self) -> BTreeMap<ViewId, Sizes<'a>> {
        self.sizes_by(|_, work| work.needed_bytes() as f64)
    }

    fn sizes_by(
        &self,
        size: impl Fn(&NodeReport, &ViewWork) -> f64,
    ) -> BTreeMap<ViewId, Sizes<'a>> {
        let mut views = BTreeMap::<_, Sizes>::new();
        for (&node, report) in &self.reports {
            for work in report.views.iter().filter(|work| work.limited_bytes > 0) {
                (views.entry(work.view).or_default()).insert(node, size(report, work));
            }
        }
        views
    }

    /// Second copies are meant to outlive a worker without the checkpoint, which may be damaged. They are
    /// not given up if that is the only other record of the view's input. Nor are cells that may be its only copy.
    fn must_keep_its_copies(&self, view: ViewId) -> bool {
        (self.state.layout.views.get(&view)).is_some_and(|it| {
            it.may_be_only_copy()
                || (it.options.replicas == Replicas::Two && !self.state.can_replay(&it.view))
        })
    }

    /// Whether the view's plan puts each row in one cell. The size of any other plan depends on its
    /// shape, and so cannot be told for fewer workers.
    fn spreads_evenly(&self, view: ViewId) -> bool {
        let deployment = self.state.layout.views.get(&view);
        let Some((deployment, grid)) = deployment.and_then(|it| Some((it, it.serving()?))) else {
            return false;
        };
        let aliases = join_graph(&deployment.view).aliases;
        let mut axes = grid.plan.axes();
        grid.plan.hot_values() == 0
            && axes.all(|(variable, _)| aliases.iter().all(|it| it.contains(&variable)))
    }
}

/// What a view takes of a worker once that has grown back after freezing.
fn refilled_bytes(report: &NodeReport, work: &ViewWork) -> f64 {
    let limit = report.memory_limit.filter(|_| work.frozen_bytes > 0);
    let regained = limit.map_or(0.0, |limit| {
        let held: f64 = report.views.iter().map(|it| it.limited_bytes as f64).sum();
        let freezing = report.views.iter().filter(|it| it.frozen_bytes > 0).count();
        (limit as f64 * REFILLED - held).max(0.0) / freezing as f64
    });
    work.limited_bytes as f64 + regained
}

/// Whether `view` is suspended, and more room might bring it back.
pub fn may_be_waiting(view: &Deployment) -> bool {
    view.suspension().is_some() && !view.has_let_go && view.options.memory_limit.is_none()
}

/// While no worker is, any one has room for all the cells of another.
fn is_half_full(report: &NodeReport) -> bool {
    let held = (report.views.iter().map(|work| work.state_bytes)).fold(0, u64::saturating_add);
    report.memory_limit.is_some_and(|limit| held > limit / 2)
}

/// What must be logged with `changes`, so that the workers which they evict for their links leave no
/// other too full.
pub fn make_for_evictions(
    state: &ControlState,
    liveness: &Liveness,
    changes: &[Change],
) -> Vec<Change> {
    let members = &state.layout.workers;
    let is_for_links = |change: &Change| match change {
        Change::Evict(id) => (members.get(id)).is_some_and(|it| liveness.links.leave_out(&it.node)),
        _ => false,
    };
    if !changes.iter().any(is_for_links) {
        return Vec::new();
    }
    let staying = (members.values()).filter(|it| !it.draining && liveness.is_fit(&it.node));
    let staying = staying.map(|member| &member.node).collect();
    let views = Room::new(state, liveness).views_to_spread(&staying);
    let detach = |view| Change::Lag(view, LagChange::Detach(SPREADING.into()));
    views.into_iter().flatten().map(detach).collect()
}
