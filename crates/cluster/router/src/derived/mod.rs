//! Carries the changes of views to the views that read them.
//!
//! A derived stream has one *slice* for each input partition, and a router has the slices of its
//! partitions. For every version it asks the sources' cells for those slices' changes, merges the
//! groups that span cells, routes the rows under the dependent's plan, and sends each of the
//! dependent's workers one frame. So the only links are between routers and workers, and each level
//! of views adds one round trip but no version. The `derive` crate explains why the rows are right.
//!
//! # Why any router's copy of a slice will do
//!
//! Which groups a slice has at a version follows from the source's grids, which the control log
//! fixes before the cut. What those groups contribute is a function of the log. So every router that
//! works out a slice gives each cell the same sum of rows, and a worker keeps the first copy.
//!
//! `questions.rs` says what to ask of which cell, and `fetch.rs` asks it. `live.rs` does that for
//! each version, and `snapshot.rs` for the history of a build. `outlet.rs` sends the frames.

mod fetch;
mod live;
mod outlet;
mod questions;
mod snapshot;
mod source;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;

use skewproof_control::{ControlState, Version, ViewId, WorkerId};
use skewproof_derive::Slices;
use skewproof_follower::Control;
use skewproof_hypercube::Traffic;
use skewproof_net::Endpoint;
use skewproof_transfer::{Jobs, Pace};

use self::live::Live;
use self::outlet::Outlet;
pub use self::snapshot::Snapshot;

/// The live derived streams of this router: one job for each dependent view.
pub struct DerivedStreams {
    endpoint: Endpoint,
    control: Control,
    pace: Pace,
    slices: Slices,
    jobs: Jobs<ViewId, Infallible>,
    outlets: BTreeMap<ViewId, Rc<RefCell<Outlet>>>,
    /// Tells each job whether its view is urgent under the newest layout.
    urgent: BTreeMap<ViewId, Rc<Cell<bool>>>,
    /// The epoch of the last layout that was adopted.
    epoch: u64,
}

impl DerivedStreams {
    pub fn new(endpoint: Endpoint, control: Control, pace: Pace) -> Self {
        Self {
            endpoint,
            control,
            pace,
            slices: Slices::default(),
            jobs: Jobs::default(),
            outlets: BTreeMap::new(),
            urgent: BTreeMap::new(),
            epoch: 0,
        }
    }

    /// Runs the jobs. Cancel-safe.
    pub async fn run(&mut self) -> Infallible {
        (&mut self.jobs).await
    }

    /// Starts and stops jobs as views and partitions come and go, and frees the frames that every
    /// worker has applied.
    pub fn adopt(&mut self, state: &ControlState) {
        for (view, outlet) in &self.outlets {
            (outlet.borrow_mut()).forget_through(state.derived_through(*view));
        }
        let layout = &state.layout;
        let previous = std::mem::replace(&mut self.epoch, layout.epoch);
        if previous == layout.epoch {
            return;
        }
        let slices = Slices {
            count: layout.assignment.len() as u32,
            chosen: layout.partitions_of(self.endpoint.node()),
        };
        // A view that has lost all its cells gets a new job, since the old one may have been given up.
        let is_kept = |view: &ViewId| {
            slices == self.slices
                && (layout.views.get(view)).is_some_and(|it| it.emptied_at <= previous)
        };
        self.jobs.retain(is_kept);
        self.outlets.retain(|view, _| is_kept(view));
        self.urgent.retain(|view, _| is_kept(view));
        self.slices = slices;
        for dependent in layout.dependents() {
            let view = dependent.view.id;
            let is_urgent = self.urgent.entry(view).or_default();
            is_urgent.set(layout.is_urgent(dependent));
            if self.slices.chosen.is_empty() || self.jobs.has(&view) {
                continue;
            }
            let outlet = Rc::new(RefCell::new(Outlet::new(dependent)));
            self.outlets.insert(view, outlet.clone());
            let live = Live {
                endpoint: self.endpoint.clone(),
                control: self.control.clone(),
                pace: self.pace.clone(),
                view,
                slices: self.slices.clone(),
                outlet,
                is_urgent: is_urgent.clone(),
            };
            self.jobs.start(view, self.pace.charged(view, live.run()));
        }
    }

    /// Sends `worker` its frames for `view` again, from `version` on.
    pub fn resend(&self, view: ViewId, worker: WorkerId, version: Version, address: &str) {
        if let Some(outlet) = self.outlets.get(&view) {
            for frame in outlet.borrow_mut().frames_to_repeat(worker, version) {
                self.endpoint.host().send(address, frame);
            }
        }
    }

    /// The samples of the rows that have been routed since the last call.
    pub fn take_traffic(&mut self) -> impl Iterator<Item = (ViewId, Traffic)> {
        let outlets = self.outlets.iter();
        outlets.filter_map(|(view, outlet)| Some((*view, outlet.borrow_mut().take_traffic()?)))
    }
}
