//! Reads and decodes old input once for all the replays that need it at about the same time.
//!
//! A replay asks for one *step* after another. A *convoy* is a reader that answers all who have asked at
//! its place, waits for them to come back, and moves on. A replay that takes too long over a step is left
//! behind, and a later convoy goes on from where it is. So no view's build waits for long for another's.
//!
//! A new convoy waits a little for riders if others are on its track, and longer the more those are.
//! A burst of definitions therefore takes two or three passes, and a router holds only a few steps.
//!
//! **Invariant:** what a replay gets depends only on the place that it names, and not on who rides with it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use skewproof_control::Eras;
use skewproof_follower::Control;
use skewproof_input::Fresh;
use skewproof_log::Log;
use skewproof_transfer::{Blobs, Pace};
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::track::{Fault, Place, Reader, Track};
use super::turns::Queues;
use crate::crew::Crew;
use crate::sifting::{Decoded, Sifter};

/// How many records are combined in one step. This is enough for pre-aggregation to pay, and takes only
/// a few milliseconds.
const STEP_RECORDS: usize = 32 << 10;
/// A step also ends once its records take this much when decoded.
const STEP_BYTES: usize = 8 << 20;
/// With many riders it has up to this many times the records, since waking each has a cost too.
const MAX_STEP_FACTOR: usize = 4;
/// How many ordinary replays may work on a step at once. Each holds the rows that it has projected.
const AT_WORK: usize = 16;
/// One that takes longer than this is no longer counted among those, nor waited for.
const STEP_PATIENCE: Duration = Duration::from_millis(500);
/// A convoy waits this long if there is one on its track, and four times as long for each further one.
const FIRST_WAIT: Duration = Duration::from_millis(60);
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// What a convoy must know of a replay.
pub struct Rider {
    /// Whether its view is critical, a table, or the only one.
    pub is_favoured: bool,
    /// The offset at which it ends.
    pub end: u64,
    /// No step mixes two of these, because the records of a step are combined.
    pub eras: Eras,
    /// `None` if it must decode the entries for itself.
    pub sifter: Option<Sifter>,
}

/// Some entries that follow a place.
pub struct Step {
    pub entries: Vec<Fresh>,
    /// Their records, if several riders have a sifter.
    pub decoded: Option<Decoded>,
    pub after: Place,
    pub riders: usize,
}

/// One rider's hold on a step.
pub struct Ticket {
    pub step: Rc<Step>,
    /// The convoy waits until this has been dropped.
    is_awaited: Option<mpsc::Sender<()>>,
    /// It does not end before this has.
    _is_riding: mpsc::Sender<()>,
}

struct Request {
    rider: Rc<Rider>,
    answer: oneshot::Sender<Result<Ticket, Fault>>,
}

/// A partition's track, and whether those who follow it are favoured.
type Route = ((u32, Track), bool);

/// A router's convoys.
pub struct Convoys {
    control: Control,
    log: Arc<dyn Log>,
    blobs: Blobs,
    pace: Pace,
    pub crew: Crew,
    queues: RefCell<Queues>,
    /// The requests at each place. A place is listed for exactly as long as one convoy stands there.
    stops: RefCell<BTreeMap<(Route, u64), Vec<Request>>>,
    /// The convoys that are to be started.
    new: RefCell<Vec<(Place, bool)>>,
    has_new: Notify,
    /// How many are on each route.
    running: RefCell<BTreeMap<Route, u32>>,
    has_ended: Notify,
    at_work: Semaphore,
}

fn stop_at(place: &Place, is_favoured: bool) -> (Route, u64) {
    let (track, passed) = place.key();
    ((track, is_favoured), passed)
}

impl Convoys {
    pub fn new(control: Control, log: Arc<dyn Log>, blobs: Blobs, pace: Pace, crew: Crew) -> Self {
        Self {
            control,
            log,
            blobs,
            pace,
            crew,
            queues: RefCell::default(),
            stops: RefCell::default(),
            new: RefCell::default(),
            has_new: Notify::new(),
            running: RefCell::default(),
            has_ended: Notify::new(),
            at_work: Semaphore::new(AT_WORK),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.running.borrow().is_empty()
    }

    /// Runs them all. No step is read unless this is polled.
    pub async fn run(&self) -> Infallible {
        let mut running = FuturesUnordered::new();
        loop {
            for (place, is_favoured) in self.new.take() {
                let convoy = self.drive(place, is_favoured);
                running.push(
                    match (is_favoured, self.control.state().layout.has_critical()) {
                        (true, _) => Either::Left(convoy),
                        (false, has_critical) => {
                            Either::Right(self.pace.in_turn(!has_critical, convoy))
                        }
                    },
                );
            }
            tokio::select! {
                biased;
                () = self.has_new.notified() => {}
                Some(()) = running.next() => {}
            }
        }
    }

    /// The step after `place`, which must not be the rider's last.
    pub async fn step(&self, place: &Place, rider: &Rc<Rider>) -> Result<Ticket, Fault> {
        let (answer, answered) = oneshot::channel();
        let call_convoy = || {
            self.new
                .borrow_mut()
                .push((place.clone(), rider.is_favoured));
            self.has_new.notify_one();
            Vec::new()
        };
        (self
            .stops
            .borrow_mut()
            .entry(stop_at(place, rider.is_favoured)))
        .or_insert_with(call_convoy)
        .push(Request {
            rider: rider.clone(),
            answer,
        });
        let stopped = |_| Err(Fault::Unreadable("the router is stopping".into()));
        answered.await.unwrap_or_else(stopped)
    }

    /// Does a rider's `work` on its step, once there is room for that.
    pub async fn work_on<T>(
        &self,
        mut ticket: Ticket,
        rider: &Rider,
        work: impl Future<Output = T>,
    ) -> T {
        let room = match rider.is_favoured {
            true => None,
            false => self.at_work.acquire().await.ok(),
        };
        let mut work = pin!(work);
        if let Ok(output) = timeout(STEP_PATIENCE, &mut work).await {
            return output;
        }
        drop((room, ticket.is_awaited.take()));
        work.await
    }

    async fn drive(&self, place: Place, is_favoured: bool) {
        let ((route, _), called_at) = (stop_at(&place, is_favoured), Instant::now());
        let others = || self.running.borrow().get(&route).copied();
        while let Some(others) = others().filter(|_| !is_favoured) {
            let wait = FIRST_WAIT.saturating_mul(4_u32.saturating_pow(others - 1));
            let until = called_at + wait.min(LONGEST_WAIT);
            if timeout_at(until, self.has_ended.notified()).await.is_err() {
                break;
            }
        }
        *self.running.borrow_mut().entry(route.clone()).or_default() += 1;
        let queue = self
            .queues
            .borrow_mut()
            .of(&*self.log, place.partition, is_favoured);
        let mut reader = Reader::new(place, self.log.clone(), queue, self.blobs.clone());
        while self.advance(&mut reader, is_favoured).await.is_some() {}
        let mut running = self.running.borrow_mut();
        running.entry(route).and_modify(|count| *count -= 1);
        running.retain(|_, count| *count > 0);
        self.has_ended.notify_waiters();
    }

    /// Takes a convoy from one stop to the next. Returns `None` if it has ended instead.
    async fn advance(&self, reader: &mut Reader, is_favoured: bool) -> Option<()> {
        let stop = stop_at(&reader.place, is_favoured);
        let is_called = self
            .stops
            .borrow()
            .get(&stop)
            .is_some_and(|it| !it.is_empty());
        if is_called {
            reader.log.take_turn().await;
        }
        let requests = self.stops.borrow_mut().remove(&stop)?;
        let (riders, mut answers): (Vec<_>, Vec<_>) =
            requests.into_iter().map(|it| (it.rider, it.answer)).unzip();
        let all_have_gone = async {
            for answer in &mut answers {
                answer.closed().await;
            }
        };
        let step = tokio::select! {
            biased;
            () = all_have_gone => return None,
            step = self.read(reader, &riders) => step.map(Rc::new),
        };
        let ((is_awaited, mut awaited), (is_riding, mut riding)) =
            (mpsc::channel(1), mpsc::channel(1));
        for answer in answers {
            // A replay that has been cancelled needs no answer.
            let _ = answer.send(step.clone().map(|step| Ticket {
                step,
                is_awaited: Some(is_awaited.clone()),
                _is_riding: is_riding.clone(),
            }));
        }
        drop((step.ok()?, is_awaited, is_riding));
        let stop = stop_at(&reader.place, is_favoured);
        if self.stops.borrow().contains_key(&stop) {
            return None;
        }
        self.stops.borrow_mut().insert(stop.clone(), Vec::new());
        let is_deserted = || self.stops.borrow().get(&stop).is_none_or(Vec::is_empty);
        let returning = async {
            awaited.recv().await;
            while is_deserted() && timeout(STEP_PATIENCE, riding.recv()).await.is_err() {}
        };
        reader.log.during(returning).await;
        Some(())
    }

    async fn read(&self, reader: &mut Reader, riders: &[Rc<Rider>]) -> Result<Step, Fault> {
        let Place {
            partition, passed, ..
        } = reader.place;
        let ends = riders
            .iter()
            .map(|it| it.end.min(it.eras.at(partition, passed).1));
        let end = ends.min().unwrap_or(passed);
        let most_records = STEP_RECORDS * riders.len().min(MAX_STEP_FACTOR);
        let (mut entries, mut records, mut bytes) = (Vec::new(), 0, 0);
        while records < most_records && bytes < STEP_BYTES && !reader.place.is_last(end) {
            if let Some(fresh) = reader.next(end).await? {
                records += fresh.records();
                bytes += fresh.decoded_bytes();
                entries.push(fresh);
            }
            self.pace.step().await;
        }
        let sifters = riders.iter().filter_map(|it| it.sifter.as_ref());
        let mut decoded = None;
        if sifters.clone().count() > 1 && !entries.iter().any(Fresh::is_large) {
            let read = BTreeSet::from_iter(sifters.flat_map(|it| &it.read).copied());
            decoded = Some(Decoded::new(&[&entries], &read, &self.pace).await?);
        }
        Ok(Step {
            entries,
            decoded,
            after: reader.place.clone(),
            riders: riders.len(),
        })
    }
}
