//! Long jobs that a router does for gateways. Each has a number that its gateway chose, and takes that
//! gateway's calls in order.
//!
//! **Invariant:** an errand ends soon after its gateway falls silent, and one that panics ends alone.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use skewproof_control::timing;
use skewproof_follower::Control;
use skewproof_log::Log;
use skewproof_net::{Caller, Endpoint, Reply, Retrace, Scan, Stretch, Work};
use skewproof_slice::Sliced;
use skewproof_transfer::{Blobs, Jobs, Pace};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::landmarks::Landmarks;
use crate::{retrace, scans};

const MAX_STAND_INS: usize = 16;
pub const MAX_LARGE_STAND_INS: usize = 2;
const MAX_SCANS: usize = 128;
const MAX_WAITING_CALLS: usize = 64;
const MAX_SILENCE: Duration = Duration::from_secs(5);

/// What an errand needs in order to read stored input and checkpoints beside the router's live work.
#[derive(Clone)]
pub struct Means {
    pub convoys: std::rc::Rc<crate::history::Convoys>,
    pub endpoint: Endpoint,
    pub log: Arc<dyn Log>,
    pub blobs: Blobs,
    pub control: Control,
    pub pace: Pace,
    /// Each large stand-in holds a permit.
    pub room: Arc<tokio::sync::Semaphore>,
}

pub struct Errands {
    means: Means,
    stand_ins: Running<Retrace, MAX_STAND_INS>,
    scans: Running<u64, MAX_SCANS>,
    pub landmarks: Landmarks,
}

impl Means {
    /// Runs `work` in the shortest slices. It is given up if it takes more than `max_bytes` meanwhile.
    pub async fn in_slices<T: 'static>(
        &self,
        max_bytes: usize,
        work: impl FnOnce() -> T + 'static,
    ) -> Option<T> {
        let (host, mut work, mut first_memory) = (self.endpoint.host(), Sliced::new(work), None);
        let started = host.now();
        loop {
            let end = host.now() + timing::MIN_BACKGROUND_SLICE;
            let outcome = work.run_while(|| {
                host.note_work(Work::Step);
                host.now() < end
            });
            // One call of a costly function cannot be paused.
            let overrun = host.now().saturating_duration_since(end);
            if overrun > timing::TOLERATED_OVERRUN {
                tokio::time::sleep(overrun).await;
            }
            if outcome.is_some() {
                self.pace.step().await;
                return outcome;
            } else if host.now() > started + timing::LONG_TASK {
                let memory = host.own_memory();
                if memory - *first_memory.get_or_insert(memory) > max_bytes as i64 {
                    return None;
                }
            }
            tokio::task::yield_now().await;
        }
    }
}

impl Errands {
    pub fn new(means: Means) -> Self {
        let (stand_ins, scans, landmarks) = Default::default();
        Self {
            means,
            stand_ins,
            scans,
            landmarks,
        }
    }

    /// Runs them until one ends. Cancel-safe.
    pub async fn run(&mut self) {
        tokio::select! {
            biased;
            () = self.stand_ins.run() => {}
            () = self.scans.run() => {}
        }
    }

    pub fn retrace(&mut self, errand: u64, caller: Caller, call: Retrace) {
        let means = &self.means;
        if matches!(call, Retrace::Open { .. }) {
            let may_earn = !means.control.state().layout.has_critical();
            let serve = |calls| {
                means
                    .pace
                    .in_turn(may_earn, retrace::serve(means.clone(), calls))
            };
            self.stand_ins.begin(errand, serve);
        }
        let call = Some(call).filter(|it| !matches!(it, Retrace::Keep));
        self.stand_ins.pass(errand, &means.endpoint, caller, call);
    }

    pub fn scan(&mut self, errand: u64, caller: Caller, page: u64, scan: Option<Box<Scan>>) {
        let means = &self.means;
        if let Some(scan) = scan {
            let landmark = match scan.stretch {
                Stretch::Log(start, _, end) => self
                    .landmarks
                    .last_within(scan.partition, start.offset..end.offset)
                    .cloned(),
                Stretch::Archive(..) => None,
            };
            let serve = |calls| {
                means
                    .pace
                    .in_turn(false, scans::serve(means.clone(), *scan, landmark, calls))
            };
            self.scans.begin(errand, serve);
        }
        self.scans.pass(errand, &means.endpoint, caller, Some(page));
    }

    pub fn end(&mut self, errand: u64) {
        self.stand_ins.end(errand);
        self.scans.end(errand);
    }

    pub fn end_abandoned(&mut self) {
        self.stand_ins.end_abandoned();
        self.scans.end_abandoned();
    }
}

/// Up to `MOST` errands, whose calls are of type `C`.
struct Running<C, const MOST: usize> {
    /// Each one's calls, and when its gateway was last heard.
    open: BTreeMap<u64, (mpsc::Sender<(Caller, C)>, Instant)>,
    jobs: Jobs<u64, u64>,
}

impl<C, const MOST: usize> Default for Running<C, MOST> {
    fn default() -> Self {
        let (open, jobs) = Default::default();
        Self { open, jobs }
    }
}

impl<C, const MOST: usize> Running<C, MOST> {
    /// Runs them until one ends. Cancel-safe.
    async fn run(&mut self) {
        let ended = (&mut self.jobs).await;
        self.end(ended);
    }

    /// Starts an errand, unless it is running or there are too many.
    fn begin<F: Future<Output = ()> + 'static>(
        &mut self,
        errand: u64,
        serve: impl FnOnce(mpsc::Receiver<(Caller, C)>) -> F,
    ) {
        if self.open.len() < MOST && !self.open.contains_key(&errand) {
            let (sender, calls) = mpsc::channel(MAX_WAITING_CALLS);
            let mut serving = Box::pin(serve(calls));
            let contained = poll_fn(move |context| {
                let poll = skewproof_slice::contain(|| serving.as_mut().poll(context));
                poll.unwrap_or(Poll::Ready(())).map(|()| errand)
            });
            self.jobs.start(errand, contained);
            self.open.insert(errand, (sender, Instant::now()));
        }
    }

    /// Gives an errand a call. Without one, it only confirms that the errand goes on.
    fn pass(&mut self, errand: u64, endpoint: &Endpoint, caller: Caller, call: Option<C>) {
        let Some((calls, heard)) = self.open.get_mut(&errand) else {
            let why = "the router is busy, or has lost the work".into();
            return endpoint.reply(&caller, Reply::Refused(why));
        };
        *heard = Instant::now();
        match call {
            // A call that is dropped shows as lost.
            Some(call) => drop(calls.try_send((caller, call))),
            None => endpoint.reply(&caller, Reply::Loaded),
        }
    }

    fn end(&mut self, errand: u64) {
        self.open.remove(&errand);
        self.jobs.stop(&errand);
    }

    fn end_abandoned(&mut self) {
        self.open
            .retain(|_, (_, heard)| heard.elapsed() < MAX_SILENCE);
        self.jobs.retain(|it| self.open.contains_key(it));
    }
}
