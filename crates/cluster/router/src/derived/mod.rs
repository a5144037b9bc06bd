//! Carries the changes of views to the views that read them.
//!
//! A derived stream has one *slice* for each input partition, and a router has the slices of its
//! partitions. For every version in which they may have changed,
//! it asks the sources' cells for those slices' changes, merges the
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

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use skewproof_control::{ControlState, Deployment, Upstream, Version, ViewId, WorkerId};
use skewproof_derive::Slices;
use skewproof_follower::Control;
use skewproof_hypercube::Traffic;
use skewproof_net::Endpoint;
use skewproof_query::OnError;
use skewproof_transfer::{Jobs, Pace};

use self::live::{Agenda, AllJobs, Live};
use self::outlet::Outlet;
pub use self::snapshot::Snapshot;
use self::source::{Source, policy_of};

/// Ordinary dependents keep the router from its other work for about this long at a time.
const TURN: Duration = Duration::from_millis(2);

/// The live derived streams of this router: one job for each dependent view.
pub struct DerivedStreams {
    endpoint: Endpoint,
    control: Control,
    pace: Pace,
    slices: Slices,
    jobs: Jobs<ViewId, Infallible>,
    dependents: BTreeMap<ViewId, Dependent>,
    /// The epoch of the last layout that was adopted, and the newest full version then.
    adopted: (u64, Version),
    all: Rc<AllJobs>,
}

/// A dependent that has cells which take its sources' changes.
struct Dependent {
    /// The agenda has had every version up to this one that it needs.
    planned: Version,
    /// The view's `emptied_at`, and its sources' policies. A change to those calls for a new job.
    premises: (u64, Vec<OnError>),
    upstream: Upstream,
    agenda: Rc<Agenda>,
    /// Set once its job has been started.
    outlet: Option<Rc<RefCell<Outlet>>>,
}

impl DerivedStreams {
    pub fn new(endpoint: Endpoint, control: Control, pace: Pace) -> Self {
        Self {
            endpoint,
            control,
            pace,
            slices: Slices::default(),
            jobs: Jobs::default(),
            dependents: BTreeMap::new(),
            adopted: (0, 0),
            all: Rc::default(),
        }
    }

    /// Runs the jobs. Cancel-safe.
    pub async fn run(&mut self) -> Infallible {
        self.all.count.set(self.dependents.len());
        std::future::poll_fn(|context| {
            self.all.turn_ends.set(self.all.time.get() + TURN);
            std::pin::pin!(&mut self.jobs).poll(context)
        })
        .await
    }

    /// Whether the jobs have used up their last turn.
    pub fn is_busy(&self) -> bool {
        self.all.time.get() > self.all.turn_ends.get()
    }

    /// The time that the jobs have taken for views that are not urgent.
    pub fn time(&self) -> Duration {
        self.all.time.get()
    }

    /// Starts and stops jobs as views and partitions come and go, and tells them of new versions.
    pub fn adopt(&mut self, state: &ControlState) {
        let layout = &state.layout;
        let previous = std::mem::replace(&mut self.adopted, (layout.epoch, state.last_full()));
        if previous.0 != layout.epoch {
            let slices = Slices {
                count: layout.assignment.len() as u32,
                chosen: layout.partitions_of(self.endpoint.node()),
            };
            self.dependents.retain(|view, known| {
                let is_same = |it: &Deployment| {
                    it.emptied_at == known.premises.0
                        && policies(state, it).eq(known.premises.1.iter().copied())
                };
                slices == self.slices && layout.views.get(view).is_some_and(is_same)
            });
            self.jobs.retain(|view| self.dependents.contains_key(view));
            self.slices = slices;
        }
        match state.cuts.back().filter(|_| !self.slices.chosen.is_empty()) {
            Some(_) if previous.1 != state.last_full() => {
                layout.dependents().for_each(|it| self.review(state, it))
            }
            Some(cut) => (layout
                .framed(&cut.hold.stride)
                .filter(|it| it.reads_views()))
            .for_each(|it| self.review(state, it)),
            None => {}
        }
    }

    /// Puts the new versions on a dependent's agenda, and frees the frames that it has applied.
    fn review(&mut self, state: &ControlState, deployment: &Deployment) {
        let (view, layout) = (deployment.view.id, &state.layout);
        let through = state.derived_through(view);
        // Another router has sent versions that this one's mergers lack.
        let is_obsolete = |it: &Dependent| {
            let next = it
                .agenda
                .steps
                .borrow()
                .front()
                .map_or(it.planned + 1, |step| step.1);
            through.is_none_or(|through| through >= next)
        };
        if self.dependents.get(&view).is_some_and(is_obsolete) {
            self.dependents.remove(&view);
            self.jobs.stop(&view);
        }
        let Some(through) = through else {
            return;
        };
        let dependent = self.dependents.entry(view).or_insert_with(|| Dependent {
            planned: through,
            premises: (deployment.emptied_at, policies(state, deployment).collect()),
            upstream: Upstream::of(deployment, layout),
            agenda: Rc::default(),
            outlet: None,
        });
        let (agenda, newest) = (
            &dependent.agenda,
            state.head_for(view).max(dependent.planned),
        );
        agenda.is_urgent.set(layout.is_urgent(deployment));
        let (mut steps, mut version) = (agenda.steps.borrow_mut(), newest);
        let place = steps.len();
        while version > dependent.planned {
            let stride = state.stride_at(version);
            let before = stride.before(version, view);
            if dependent.upstream.is_stirred(layout, version, stride) {
                steps.insert(place, (before, version));
            }
            version = before;
        }
        dependent.planned = newest;
        if let Some(outlet) = &dependent.outlet {
            outlet.borrow_mut().forget_through(through);
        } else if !steps.is_empty() {
            let outlet = dependent
                .outlet
                .insert(Rc::new(RefCell::new(Outlet::new(deployment))));
            let sources = Source::all(state, outlet.borrow().program(), &self.slices);
            let live = Live {
                endpoint: self.endpoint.clone(),
                control: self.control.clone(),
                pace: self.pace.clone(),
                view,
                slices: self.slices.clone(),
                outlet: outlet.clone(),
                agenda: agenda.clone(),
                all: self.all.clone(),
            };
            self.jobs.start(
                view,
                self.pace
                    .charged(view, live.run(sources.unwrap_or_default())),
            );
        }
        if !steps.is_empty() {
            agenda.news.notify_one();
        }
    }

    fn outlet(&self, view: ViewId) -> Option<&Rc<RefCell<Outlet>>> {
        self.dependents.get(&view)?.outlet.as_ref()
    }

    /// Sends `worker` its frames for `view` again, from `version` on.
    pub fn resend(&self, view: ViewId, worker: WorkerId, version: Version, address: &str) {
        if let Some(outlet) = self.outlet(view) {
            for frame in outlet.borrow_mut().frames_to_repeat(worker, version) {
                self.endpoint.host().send(address, frame);
            }
        }
    }

    /// The samples of the rows that have been routed since the last call.
    pub fn take_traffic(&mut self) -> impl Iterator<Item = (ViewId, Traffic)> {
        let dependents = self.dependents.iter();
        dependents.filter_map(|(view, it)| {
            Some((*view, it.outlet.as_ref()?.borrow_mut().take_traffic()?))
        })
    }
}

fn policies(state: &ControlState, dependent: &Deployment) -> impl Iterator<Item = OnError> {
    (dependent.view.derived_aliases()).map(|(_, source)| policy_of(state, source))
}
