//! The coordinator's view controllers: one for each view in the layout.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{
    CellId, Change, ControlState, Deployment, Layout, ViewId, is_kept, timing,
};
use skewproof_hypercube::{StoredCell, Traffic};
use skewproof_net::PlanStatus;

use crate::Policy;
use crate::building::controller::{Review, Stability, ViewController};
use crate::building::gate::Gate;
use crate::building::placement::CellCounts;
use crate::building::space::Space;
use crate::detecting::full_disks::FullDisks;
use crate::detecting::liveness::Liveness;
use crate::detecting::suspects::Suspects;
use crate::nodes::drains::Drains;
use crate::remedies::overflows::Remedy;

#[derive(Default)]
pub struct Views {
    controllers: BTreeMap<ViewId, ViewController>,
    /// When all were last asked.
    asked_at: Duration,
    /// The epoch of a layout, and those of its views that are asked at every review.
    unsettled: (u64, Vec<ViewId>),
    full_disks: FullDisks,
    pub drains: Drains,
}

impl Views {
    /// Gives each new view a controller, and drops those of the views that have gone.
    pub fn adopt(&mut self, layout: &Layout, policy: &Policy) {
        self.drains.adopt(layout);
        self.controllers
            .retain(|id, _| layout.views.contains_key(id));
        for (&id, deployment) in &layout.views {
            let new = || ViewController::new(&deployment.view, policy);
            self.controllers.entry(id).or_insert_with(new);
        }
    }

    pub fn observe(&mut self, view: ViewId, now: Duration, traffic: &Traffic) {
        if let Some(controller) = self.controllers.get_mut(&view) {
            controller.observe(now, traffic);
        }
    }

    pub fn observe_stored(
        &mut self,
        view: ViewId,
        now: Duration,
        cell: CellId,
        sample: StoredCell,
    ) {
        if let Some(controller) = self.controllers.get_mut(&view) {
            controller.stored.observe(now, cell, sample);
        }
    }

    /// What to log next for each view that takes the newest version, and whether one waits for a full version.
    /// `state` must hold the layout last adopted.
    pub fn changes(
        &mut self,
        state: &ControlState,
        liveness: &Liveness,
        policy: &Policy,
        stability: Stability,
    ) -> (Vec<Change>, bool) {
        // Of very many views, those for which nothing is under way are seldom looked at.
        let pause = timing::pause_for_views(self.controllers.len());
        let is_due = state.last_full() == state.head() && liveness.now >= self.asked_at + pause;
        if is_due {
            self.asked_at = liveness.now;
        }
        if std::mem::replace(&mut self.unsettled.0, state.layout.epoch) != state.layout.epoch {
            let views =
                state.layout.views.iter().filter(|(id, it)| {
                    state.layout.is_prompt(**id) || !is_settled(&state.layout, it)
                });
            self.unsettled.1 = views.map(|(id, _)| *id).collect();
        }
        let suspects = Suspects::new(&state.layout, liveness);
        if is_due || self.drains.are_under_way(&state.layout) {
            self.drains.review(state, liveness);
        }
        let mut loads =
            CellCounts::with_draining(&state.layout, &suspects, &self.drains.needed(&state.layout));
        loads.space = Space::new(&state.layout, liveness);
        loads.space.full_disks = self.full_disks.review(&state.layout, liveness);
        let mut review = Review {
            workers: loads.workers(),
            loads,
            gate: Gate::new(state, liveness),
            suspects,
            state,
            liveness,
            policy,
            stability,
            absences: &self.drains.absences,
            awaits_full: false,
        };
        let has_news = state.last_full() == state.head() && !review.suspects.is_empty();
        let all = (is_due || has_news).then(|| Vec::from_iter(self.controllers.keys().copied()));
        let mut changes = Vec::new();
        for id in all.as_ref().unwrap_or(&self.unsettled.1) {
            if let Some(controller) = self
                .controllers
                .get_mut(id)
                .filter(|_| state.head_for(*id) == state.head())
            {
                changes.extend(controller.next(&mut review, &state.layout.views[id]));
            }
        }
        (changes, review.awaits_full)
    }

    /// What to do about `view`, which has overfilled the worker named `full`. A kept view only saves
    /// time, and is not worth another build.
    pub fn remedy(
        &mut self,
        view: ViewId,
        layout: &Layout,
        liveness: &Liveness,
        full: &str,
    ) -> Remedy {
        let controller = self.controllers.get_mut(&view).filter(|_| !is_kept(view));
        (controller.and_then(|it| it.remedy(layout, liveness, full))).unwrap_or_default()
    }

    pub fn status(&self, deployment: &Deployment) -> Option<PlanStatus> {
        self.controllers
            .get(&deployment.view.id)?
            .status(deployment)
    }
}

/// Whether only a change of its load or of the workers could call for a decision about `view`.
fn is_settled(layout: &Layout, view: &Deployment) -> bool {
    let is_whole = view
        .serving()
        .is_some_and(|it| layout.is_readable(it) && it.twins.is_empty());
    !view.lifecycle.is_active() || (is_whole && view.lifecycle.build().is_none())
}
