//! Shares a node's single thread between live input and background jobs.
//!
//! Jobs run in short time slices, so that a version never waits long. But an overloaded node is the
//! one that most needs its migration to finish. The slices therefore grow with the time that live
//! work takes, so that jobs always get about a third of the thread.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::{Future, poll_fn};
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, LocalBoxFuture};
use futures::stream::FuturesUnordered;
use skewproof_control::{Layout, ViewId, timing};
use skewproof_join::Wait;
use skewproof_net::{Host, Setback, Work};
use skewproof_slice::Sliced;
use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, sleep};

use crate::Footprints;
use crate::shelf::{ABSENT_PAUSE, DISK_PAUSE};

/// Ends a slice even if the clock stands still, as the simulator's does.
const MAX_STEPS_IN_A_SLICE: u32 = 256;

/// The slice that a node's jobs are now using. Clones share it.
#[derive(Clone, Default)]
pub struct Pace(Rc<Slice>);

#[derive(Default)]
struct Slice {
    started: Cell<Option<Instant>>,
    steps: Cell<u32>,
    earned: Cell<Duration>,
    live: Cell<Duration>,
    seconds: RefCell<BTreeMap<ViewId, f64>>,
    /// Held by the job that has run last, among those that take turns.
    turn: Mutex<()>,
    /// Held by a computation that has overrun its slice, while it rests and through its next slice.
    overrun_turn: Mutex<()>,
    /// Has a clone in each job that [has proved long](Pace::in_turn_if_long).
    long_jobs: Rc<()>,
    footprints: Footprints,
}

/// Whose computation [runs in slices](Pace::in_slices), and what can be expected of it.
#[derive(Clone, Copy)]
pub struct Workload {
    /// The view that it is done for.
    pub view: ViewId,
    /// Whether it must go on at any cost.
    pub is_critical: bool,
    /// Whether all the expressions that it evaluates are cheap.
    pub is_cheap: bool,
}

/// Tells the wrapper of a job that the job wants another turn.
#[derive(Default)]
struct Woken(Notify);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

impl Pace {
    /// Records that live work has just run for `time`. The next slice may last half as long.
    pub fn note_live_work(&self, time: Duration) {
        self.0.earned.set(time / 2);
        self.0.live.set(self.0.live.get() + time);
    }

    /// The time that live work has taken so far.
    pub fn live_time(&self) -> Duration {
        self.0.live.get()
    }

    /// Charges `time` on this thread to `view`.
    pub fn charge(&self, view: ViewId, time: Duration) {
        *self.0.seconds.borrow_mut().entry(view).or_default() += time.as_secs_f64();
    }

    /// The time that has been charged to `view` so far.
    pub fn charged_to(&self, view: ViewId) -> Duration {
        Duration::from_secs_f64(self.0.seconds.borrow().get(&view).copied().unwrap_or(0.0))
    }

    /// The memory that the jobs hold, and the views that they have given up.
    pub fn footprints(&self) -> &Footprints {
        &self.0.footprints
    }

    /// Wraps `job`, so that the time for which it runs is charged to `view`. If it panics, the view is
    /// [given up](Footprints::given_up), and the future never ends.
    pub fn charged<F: Future>(
        &self,
        view: ViewId,
        job: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let pace = self.clone();
        async move {
            let mut job = pin!(job);
            let output = poll_fn(|context| {
                let started = Instant::now();
                let poll = skewproof_slice::contain(|| job.as_mut().poll(context));
                pace.charge(view, started.elapsed());
                poll.map_or(Poll::Ready(None), |poll| poll.map(Some))
            });
            match output.await {
                Some(output) => output,
                None => pace.footprints().give_up(view, Setback::Panic).await,
            }
        }
    }

    /// Gives `job` one slice at once, and has it [take turns](Self::in_turn) if that is not enough.
    pub async fn in_turn_if_long<F: Future>(&self, may_earn: bool, job: F) -> F::Output {
        let mut job = pin!(job);
        self.0.started.take();
        self.0.steps.take();
        match poll_fn(|context| Poll::Ready(job.as_mut().poll(context))).await {
            Poll::Ready(output) => output,
            Poll::Pending => {
                let _counted = self.0.long_jobs.clone();
                self.in_turn(may_earn, job).await
            }
        }
    }

    /// Wraps `job`, so that it has a whole slice whenever it runs, however many others take turns.
    pub fn in_own_slices<F: Future>(&self, job: F) -> impl Future<Output = F::Output> + use<F> {
        let shared = self.0.clone();
        async move {
            let mut job = pin!(job);
            poll_fn(|context| {
                shared.started.take();
                job.as_mut().poll(context)
            })
            .await
        }
    }

    /// Whether any job that [has proved long](Self::in_turn_if_long) is running.
    pub fn has_long_jobs(&self) -> bool {
        Rc::strong_count(&self.0.long_jobs) > 1
    }

    /// Wraps `job`, so that it takes turns with the others that are wrapped so. Live work runs after
    /// each turn, however many they are. Unless it `may_earn`, its slices are always the shortest.
    pub fn in_turn<F: Future>(
        &self,
        may_earn: bool,
        job: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let (shared, woken) = (self.0.clone(), Arc::new(Woken::default()));
        async move {
            let (mut job, waker) = (pin!(job), Waker::from(woken.clone()));
            loop {
                let turn = shared.turn.lock().await;
                let withheld = (!may_earn).then(|| shared.earned.take());
                shared.started.take();
                let poll = job.as_mut().poll(&mut Context::from_waker(&waker));
                shared.earned.update(|earned| withheld.unwrap_or(earned));
                if let Poll::Ready(output) = poll {
                    return output;
                }
                tokio::task::yield_now().await;
                drop(turn);
                woken.0.notified().await;
            }
        }
    }

    /// The seconds that have been charged to each view of `layout`. Other views are forgotten.
    pub fn charges(&self, layout: &Layout) -> BTreeMap<ViewId, f64> {
        let mut seconds = self.0.seconds.borrow_mut();
        seconds.retain(|view, _| layout.views.contains_key(view));
        seconds.clone()
    }

    /// Runs `work` in slices, however long it takes. Dropping the future cancels it.
    ///
    /// One call of a costly function cannot be paused, so a slice can overrun. The work then rests for as long
    /// as it overran. All such work together thus leaves half of the thread to everything else.
    ///
    /// If it takes too much memory, and is not critical or would end the node, the view is
    /// [given up](Footprints::given_up), and the future never ends.
    pub async fn in_slices<T: 'static>(
        &self,
        host: &dyn Host,
        workload: Workload,
        work: impl FnOnce() -> T + 'static,
    ) -> T {
        let Workload {
            view,
            is_critical,
            is_cheap,
        } = workload;
        let (mut work, growth) = (
            Sliced::new(work),
            self.footprints().growth(view, is_critical),
        );
        let (memory, mut time) = (|| host.own_memory(), Duration::ZERO);
        let (mut first_memory, mut overrun_turn) = (None, None);
        while !growth.is_excessive() && !growth.is_fatal(host) {
            let length = self.0.earned.take().max(timing::MIN_BACKGROUND_SLICE);
            let (started, before) = (host.now(), (time > timing::LONG_TASK).then(memory));
            let outcome = work.run_while(|| {
                host.note_work(Work::Step);
                host.now() < started + length
            });
            let took = host.now() - started;
            time += took;
            overrun_turn.take();
            if let Some(before) = before {
                // What it has freed may be returned to the system only between its slices.
                let (now, first) = (memory(), *first_memory.get_or_insert(before));
                growth.add((now - before).min(now - first - growth.bytes()));
            }
            tokio::task::yield_now().await;
            if let Some(result) = outcome {
                return result;
            }
            if took > length + timing::TOLERATED_OVERRUN && !is_critical && !is_cheap {
                overrun_turn = Some(self.0.overrun_turn.lock().await);
                sleep(took - length).await;
            }
        }
        drop((work, growth, overrun_turn));
        (self.footprints().give_up(view, Setback::Expressions)).await
    }

    /// Runs `work` in steps, and waits for any bytes of segments that it finds absent.
    pub(crate) async fn with_segments<T: 'static>(&self, work: impl FnOnce() -> T + 'static) -> T {
        // Only small values can pass to and from a computation's stack.
        let work = Box::new(work);
        let mut work = Sliced::new(move || Box::new(work()));
        loop {
            match (work.step(), Wait::take()) {
                (Some(result), _) => return *result,
                (None, Some(Wait::Absent)) => sleep(ABSENT_PAUSE).await,
                (None, Some(Wait::Disk)) => sleep(DISK_PAUSE).await,
                (None, None) => self.step().await,
            }
        }
    }

    /// A job calls this between its steps. It yields the thread if the current slice is used up.
    pub async fn step(&self) {
        let slice = &self.0;
        let started = slice.started.get().unwrap_or_else(Instant::now);
        slice.started.set(Some(started));
        slice.steps.set(slice.steps.get() + 1);
        if started.elapsed() > slice.earned.get().max(timing::MIN_BACKGROUND_SLICE)
            || slice.steps.get() >= MAX_STEPS_IN_A_SLICE
        {
            slice.earned.take();
            tokio::task::yield_now().await;
            slice.started.take();
            slice.steps.take();
        }
    }
}

/// Background jobs, identified by keys. A key is remembered after its job finishes, so that the
/// caller can avoid starting the job twice.
pub struct Jobs<K, T> {
    running: FuturesUnordered<Abortable<LocalBoxFuture<'static, T>>>,
    started: BTreeMap<K, AbortHandle>,
}

impl<K, T> Default for Jobs<K, T> {
    fn default() -> Self {
        Self {
            running: FuturesUnordered::new(),
            started: BTreeMap::new(),
        }
    }
}

impl<K: Ord, T> Jobs<K, T> {
    /// Whether a job has been started under `key` and not forgotten. It may have finished.
    pub fn has(&self, key: &K) -> bool {
        self.started.contains_key(key)
    }

    /// Cancels the job with this key, and forgets it.
    pub fn stop(&mut self, key: &K) {
        if let Some(job) = self.started.remove(key) {
            job.abort();
        }
    }

    /// Starts `job`, and cancels any earlier job with the same key.
    pub fn start(&mut self, key: K, job: impl Future<Output = T> + 'static) {
        let (handle, registration) = AbortHandle::new_pair();
        if let Some(replaced) = self.started.insert(key, handle) {
            replaced.abort();
        }
        self.running
            .push(Abortable::new(Box::pin(job), registration));
    }

    /// Stops and forgets the jobs whose keys are not to be kept.
    pub fn retain(&mut self, keep: impl Fn(&K) -> bool) {
        self.started.retain(|key, handle| {
            let kept = keep(key);
            if !kept {
                handle.abort();
            }
            kept
        });
    }
}

/// Runs the jobs until one finishes. Cancel-safe, and may be awaited again and again.
impl<K, T> Future for &mut Jobs<K, T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        loop {
            match self.running.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(output))) => return Poll::Ready(output),
                Poll::Ready(Some(Err(_aborted))) => {}
                Poll::Ready(None) | Poll::Pending => return Poll::Pending,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_job_that_panics_gets_its_view_given_up() {
        skewproof_slice::enable_containment();
        let pace = Pace::default();
        let mut job = Box::pin(pace.charged(7, async { panic!("a bug") }));
        assert_eq!((&mut job).now_or_never(), None::<()>);
        assert_eq!(pace.footprints().given_up(), [(7, Setback::Panic)].into());
    }
}
