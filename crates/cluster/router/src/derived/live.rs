//! The job that brings one dependent its sources' changes, version after version.
//!
//! It remembers nothing that it cannot work out again. It sleeps until its [`Agenda`] has a version
//! in which the sources may have changed, and is started anew if it turns out to be behind its dependent.
//!
//! A version that takes more than a moment to route takes turns with the router's other long work,
//! unless a critical view waits for it. One that outgrows the router's memory gets its view detached.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesOrdered;
use skewproof_control::{Version, ViewId, timing};
use skewproof_derive::{Response, Slices};
use skewproof_follower::Control;
use skewproof_net::Endpoint;
use skewproof_transfer::{Growth, Pace};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::fetch::Fetcher;
use super::outlet::{Draft, Outlet};
use super::questions::Step;
use super::source::{Intake, Source};

/// How many versions are asked for at once, so that a round trip need not fit between two cuts.
const VERSIONS_ASKED: usize = 4;
/// A dependent that is behind asks for up to this many, while its answers are small. Round trips are
/// long to a worker on which some other view makes calls that cannot be paused.
const MAX_VERSIONS_ASKED: usize = 32;
/// Each question that waits costs both ends time, so very many ordinary dependents share this number.
const VERSIONS_ASKED_BY_ALL: usize = 1024;
const SMALL_ANSWERS_BYTES: i64 = 256 << 10;
/// How many versions may be sent beyond the one that the dependent is known to have applied. Their
/// frames are kept until then.
const VERSIONS_UNAPPLIED: usize = 96;
/// No further version is asked for while those frames take this much.
const BYTES_UNAPPLIED: usize = 64 << 20;

/// What a dependent's job has to do.
#[derive(Default)]
pub struct Agenda {
    /// The versions to send, oldest first, each after the one that the dependent took before it.
    pub steps: RefCell<VecDeque<(Version, Version)>>,
    /// Told when there are more, or when frames have been freed.
    pub news: Notify,
    /// Whether the view is critical, or is read by one that is.
    pub is_urgent: Cell<bool>,
}

pub struct Live {
    pub endpoint: Endpoint,
    pub control: Control,
    pub pace: Pace,
    pub view: ViewId,
    pub slices: Slices,
    pub outlet: Rc<RefCell<Outlet>>,
    pub agenda: Rc<Agenda>,
    pub all: Rc<AllJobs>,
}

/// What a router's jobs for views that are not urgent have in common.
#[derive(Default)]
pub struct AllJobs {
    /// The time that they have taken.
    pub time: Cell<Duration>,
    /// Once that has passed this, they wait for the router's next turn.
    pub turn_ends: Cell<Duration>,
    pub count: Cell<usize>,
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
    pub async fn run(self, sources: Vec<Source>) -> Infallible {
        loop {
            let mut carrying = std::pin::pin!(self.carry(&sources));
            let Err(error) = std::future::poll_fn(|context| {
                let is_ordinary = !self.agenda.is_urgent.get();
                if is_ordinary && self.all.time.get() > self.all.turn_ends.get() {
                    context.waker().wake_by_ref();
                    return std::task::Poll::Pending;
                }
                let (started, poll) = (Instant::now(), carrying.as_mut().poll(context));
                self.all
                    .time
                    .update(|time| time + started.elapsed() * u32::from(is_ordinary));
                poll
            })
            .await;
            let program = self.outlet.borrow().program().clone();
            tracing::error!(
                "cannot derive the input of {}: {error:#}",
                program.view().name
            );
            tokio::time::sleep(timing::MAX_READ_RETRY_PAUSE).await;
        }
    }

    fn share_of_versions(&self) -> usize {
        match self.agenda.is_urgent.get() {
            true => usize::MAX,
            false => (VERSIONS_ASKED_BY_ALL / self.all.count.get().max(1)).max(1),
        }
    }

    /// The step after so many that are being asked for, if it may be sent.
    fn step_after(&self, asked: usize) -> Option<(Version, Version)> {
        let outlet = self.outlet.borrow();
        let has_room = outlet.kept_versions() + asked < VERSIONS_UNAPPLIED
            && outlet.kept_bytes() < BYTES_UNAPPLIED;
        self.agenda
            .steps
            .borrow()
            .get(asked)
            .copied()
            .filter(|_| has_room)
    }

    /// Sends every version on the agenda, and takes it off.
    async fn carry(&self, sources: &[Source]) -> anyhow::Result<Infallible> {
        let (mut asked, mut window, mut is_first) = (FuturesOrdered::new(), VERSIONS_ASKED, true);
        let mut intakes = Vec::from_iter(sources.iter().map(|source| self.intake(source)));
        loop {
            while let Some(step) = self
                .step_after(asked.len())
                .filter(|_| asked.len() < window.min(self.share_of_versions()))
            {
                asked.push_back(self.ask(sources, step, std::mem::take(&mut is_first)));
            }
            let (version, answers) = tokio::select! {
                biased;
                Some(answers) = asked.next() => answers,
                () = self.agenda.news.notified() => continue,
            };
            let bytes: i64 = answers.iter().map(|it| it.backlog.bytes()).sum();
            let behind = self.agenda.steps.borrow().len();
            window = match bytes < SMALL_ANSWERS_BYTES {
                true => behind.clamp(VERSIONS_ASKED, MAX_VERSIONS_ASKED),
                false => VERSIONS_ASKED,
            };
            let routing = self.route(sources, &mut intakes, answers, version);
            if self.agenda.is_urgent.get() {
                routing.await?;
            } else {
                let may_earn = !self.control.state().layout.has_critical();
                self.pace.in_turn_if_long(may_earn, routing).await?;
            }
            self.agenda.steps.borrow_mut().pop_front();
        }
    }

    fn intake<'a>(&'a self, source: &'a Source) -> Intake<'a> {
        Intake::new(
            source,
            &self.pace,
            self.endpoint.host(),
            &self.agenda.is_urgent,
        )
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
            .growth(self.view, self.agenda.is_urgent.get());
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

    /// The version that a step leads to, and every source's answers for it.
    async fn ask(
        &self,
        sources: &[Source],
        versions: (Version, Version),
        is_first: bool,
    ) -> (Version, Vec<Answered>) {
        let state = self.control.state();
        let ask = async |source: &Source| {
            // A source without a grid for the version has interrupted the dependent.
            let Some(step) = (source.asker(&state)).and_then(|it| it.step(versions, is_first))
            else {
                return std::future::pending().await;
            };
            let fetcher = Fetcher {
                endpoint: &self.endpoint,
                control: &self.control,
                dependent: self.view,
                source: source.id,
            };
            let backlog = (self.pace.footprints()).growth(self.view, self.agenda.is_urgent.get());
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
        (versions.1, join_all(sources.iter().map(ask)).await)
    }
}
