//! The coordinator's view controllers: one for each view in the layout.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_control::{
    CellId, Change, ControlState, Deployment, Layout, ViewId, is_kept, timing,
};
use skewproof_hypercube::{StoredCell, Traffic};
use skewproof_net::PlanStatus;

use crate::Policy;
use crate::controller::{Review, Stability, ViewController};
use crate::liveness::Liveness;
use crate::overflows::Remedy;
use crate::placement::CellCounts;
use crate::room::Room;
use crate::space::Space;
use crate::suspects::Suspects;

#[derive(Default)]
pub struct Views {
    controllers: BTreeMap<ViewId, ViewController>,
    /// The full version and the layout under which all were last asked, and when that was.
    asked: ((u64, u64), Duration),
}

impl Views {
    /// Gives each new view a controller, and drops those of the views that have gone.
    pub fn adopt(&mut self, layout: &Layout, policy: &Policy) {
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
        // Of very many views, each is looked at once for each full version or layout, and seldom between.
        let (seen, pause) = (
            (state.last_full(), state.layout.epoch),
            timing::pause_for_views(self.controllers.len()),
        );
        let is_due = state.last_full() == state.head()
            && (self.asked.0 != seen || liveness.now >= self.asked.1 + pause);
        if is_due {
            self.asked = (seen, liveness.now);
        }
        let suspects = Suspects::new(&state.layout, liveness);
        let needed = Room::new(state, liveness).drains_that_must_wait();
        let mut loads = CellCounts::with_draining(&state.layout, &suspects, &needed);
        loads.space = Space::new(&state.layout, liveness);
        let mut review = Review {
            workers: loads.workers(),
            loads,
            suspects,
            state,
            liveness,
            policy,
            stability,
            awaits_full: false,
        };
        let views = self.controllers.iter_mut().zip(state.layout.views.values());
        let views = views.filter(|((id, _), view)| {
            is_due
                || (state.head_for(**id) == state.head()
                    && (view.lifecycle.build().is_some() || state.layout.is_prompt(**id)))
        });
        let changes = views
            .flat_map(|((_, controller), deployment)| controller.next(&mut review, deployment));
        (changes.collect(), review.awaits_full)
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
