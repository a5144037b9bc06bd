//! The job that brings one dependent its sources' changes, version after version.
//!
//! It remembers nothing that it cannot work out again. It starts after the version that the control
//! log says the dependent has applied, and starts over whenever it finds itself behind that.
//!
//! A version that takes more than a moment to route takes turns with the router's other long work,
//! unless a critical view waits for it. One that outgrows the router's memory gets its view detached.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::rc::Rc;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesOrdered;
use skewproof_control::{ControlState, Version, ViewId, timing};
use skewproof_derive::{Response, Slices};
use skewproof_follower::Control;
use skewproof_net::Endpoint;
use skewproof_transfer::{Growth, Pace};

use super::fetch::Fetcher;
use super::outlet::{Draft, Outlet};
use super::questions::Step;
use super::source::{Intake, Source};

/// How many versions are asked for at once, so that a round trip need not fit between two cuts.
const VERSIONS_ASKED: usize = 4;
/// A dependent that is behind asks for up to this many, while its answers are small. Round trips are
/// long to a worker on which some other view makes calls that cannot be paused.
const MAX_VERSIONS_ASKED: usize = 32;
const SMALL_ANSWERS_BYTES: i64 = 256 << 10;
/// How many versions may be sent beyond the one that the dependent is known to have applied. Their
/// frames are kept until then.
const VERSIONS_UNAPPLIED: Version = 96;
/// No further version is asked for while those frames take this much.
const BYTES_UNAPPLIED: usize = 64 << 20;

pub struct Live {
    pub endpoint: Endpoint,
    pub control: Control,
    pub pace: Pace,
    pub view: ViewId,
    pub slices: Slices,
    pub outlet: Rc<RefCell<Outlet>>,
    /// Whether the view is critical, or is read by one that is.
    pub is_urgent: Rc<Cell<bool>>,
}

/// One source's answers for one version.
struct Answered {
    step: Step,
    refill: Vec<Vec<Response>>,
    changes: Vec<Vec<Response>>,
    /// Counts the memory of `changes`.
    backlog: Growth,
}

impl Live {
    pub async fn run(self) -> Infallible {
        let program = self.outlet.borrow().program().clone();
        loop {
            let is_fed = |state: &ControlState| state.derived_through(self.view).is_some();
            let state = self.control.until(is_fed).await;
            let first = state.derived_through(self.view).unwrap_or_default() + 1;
            let sources = Source::all(&state, &program, &self.slices).unwrap_or_default();
            let next = Cell::new(first);
            let is_obsolete = |state: &ControlState| {
                (state.derived_through(self.view)).is_none_or(|through| through >= next.get())
                    || (sources.iter())
                        .any(|it| it.on_error != super::source::policy_of(state, it.id))
            };
            // The first branch is polled first, so that the second never acts on such a state.
            tokio::select! {
                biased;
                _ = self.control.until(is_obsolete) => {}
                Err(error) = self.carry(&sources, &next) => {
                    let view = &program.view().name;
                    tracing::error!("cannot derive the input of {view}: {error:#}");
                    tokio::time::sleep(timing::MAX_READ_RETRY_PAUSE).await;
                }
            }
        }
    }

    /// Sends every version from `next` on, and counts them there.
    async fn carry(&self, sources: &[Source], next: &Cell<Version>) -> anyhow::Result<Infallible> {
        let first = next.get();
        let (mut asked, mut window) = (FuturesOrdered::new(), VERSIONS_ASKED);
        let mut intakes = Vec::from_iter(sources.iter().map(|source| self.intake(source)));
        loop {
            while asked.len() < window {
                let version = next.get() + asked.len() as Version;
                asked.push_back(self.ask(sources, version, version == first));
            }
            let answers = asked.next().await.unwrap_or_default();
            let bytes: i64 = answers.iter().map(|it| it.backlog.bytes()).sum();
            let behind = self.control.state().head().saturating_sub(next.get()) as usize;
            window = match bytes < SMALL_ANSWERS_BYTES {
                true => behind.clamp(VERSIONS_ASKED, MAX_VERSIONS_ASKED),
                false => VERSIONS_ASKED,
            };
            let routing = self.route(sources, &mut intakes, answers, next.get());
            if self.is_urgent.get() {
                routing.await?;
            } else {
                let may_earn = !self.control.state().layout.has_critical();
                self.pace.in_turn_if_long(may_earn, routing).await?;
            }
            next.set(next.get() + 1);
        }
    }

    fn intake<'a>(&'a self, source: &'a Source) -> Intake<'a> {
        Intake::new(source, &self.pace, self.endpoint.host(), &self.is_urgent)
    }

    /// Turns every source's answers for `version` into frames, and sends them.
    async fn route<'a>(
        &'a self,
        sources: &'a [Source],
        intakes: &mut [Intake<'a>],
        answers: Vec<Answered>,
        version: Version,
    ) -> anyhow::Result<()> {
        let mut draft = Draft::new(version);
        let drafted = self
            .pace
            .footprints()
            .growth(self.view, self.is_urgent.get());
        for ((source, intake), answered) in sources.iter().zip(intakes).zip(answers) {
            if let Some(questions) = &answered.step.refill {
                *intake = self.intake(source);
                intake.add_all(questions, answered.refill).await?;
                intake.skip().await;
            }
            intake
                .add_all(&answered.step.changes, answered.changes)
                .await?;
            drop(answered.backlog);
            while let Some((slice, batches)) = intake.next().await? {
                let layout = &self.control.state().layout;
                let route =
                    |inputs| (self.outlet.borrow_mut()).route(layout, &mut draft, slice, inputs);
                let bytes = batches.into_iter().map(route).sum();
                drafted.add_backlog(bytes).await;
                if draft.is_too_large() {
                    drafted.give_up().await;
                }
                self.pace.step().await;
            }
        }
        let layout = &self.control.state().layout;
        (self.outlet.borrow_mut()).send(&self.endpoint, layout, draft, &self.slices.chosen);
        Ok(())
    }

    /// Every source's answers for `version`, once it has been cut and may be sent.
    async fn ask(&self, sources: &[Source], version: Version, is_first: bool) -> Vec<Answered> {
        let is_due = |state: &ControlState| {
            let through = state.derived_through(self.view).unwrap_or_default();
            version <= state.head()
                && version <= through + VERSIONS_UNAPPLIED
                && (version <= through + 1 || self.outlet.borrow().kept_bytes() < BYTES_UNAPPLIED)
        };
        let state = self.control.until(is_due).await;
        let ask = async |source: &Source| {
            // A source without a grid for the version has interrupted the dependent.
            let Some(step) = (source.asker(&state)).and_then(|it| it.step(version, is_first))
            else {
                return std::future::pending().await;
            };
            let fetcher = Fetcher {
                endpoint: &self.endpoint,
                control: &self.control,
                dependent: self.view,
                source: source.id,
            };
            let backlog = (self.pace.footprints()).growth(self.view, self.is_urgent.get());
            // A refill is as large as the parts that the mergers keep, so it is no backlog.
            let refill = fetcher.answers(step.refill.as_deref().unwrap_or_default(), None);
            let changes = fetcher.answers(&step.changes, Some(&backlog));
            let (refill, changes) = join(refill, changes).await;
            Answered {
                step,
                refill,
                changes,
                backlog,
            }
        };
        join_all(sources.iter().map(ask)).await
    }
}
