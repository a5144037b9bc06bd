//! Shares a node's one thread between live input and background jobs.
//!
//! Jobs run in short slices, so that a version never waits long. But an overloaded node is the one
//! that most needs its migration to finish, so the slices grow with the time that live work takes:
//! jobs always get about a third of the thread.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::future::Future;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{AbortHandle, Abortable, LocalBoxFuture};
use futures::stream::FuturesUnordered;
use tokio::time::Instant;

const SHORTEST_SLICE: Duration = Duration::from_millis(1);
/// Ends a slice even if the clock stands still, as the simulator's does.
const MOST_STEPS_IN_A_SLICE: u32 = 256;

/// The slice that a node's jobs are now using. Clones share it.
#[derive(Clone, Default)]
pub struct Pace(Rc<Slice>);

#[derive(Default)]
struct Slice {
    started: Cell<Option<Instant>>,
    steps: Cell<u32>,
    earned: Cell<Duration>,
    live: Cell<Duration>,
}

impl Pace {
    /// Notes that live work has just run for `time`.
    pub fn earn(&self, time: Duration) {
        self.0.earned.set(time / 2);
        self.0.live.set(self.0.live.get() + time);
    }

    /// The time that live work has taken so far.
    pub fn live_time(&self) -> Duration {
        self.0.live.get()
    }

    /// Called by a job between steps. Gives up the thread if the slice is spent.
    pub async fn step(&self) {
        let slice = &self.0;
        let started = slice.started.get().unwrap_or_else(Instant::now);
        slice.started.set(Some(started));
        slice.steps.set(slice.steps.get() + 1);
        if started.elapsed() > slice.earned.get().max(SHORTEST_SLICE)
            || slice.steps.get() >= MOST_STEPS_IN_A_SLICE
        {
            slice.earned.take();
            tokio::task::yield_now().await;
            slice.started.take();
            slice.steps.take();
        }
    }
}

/// Background jobs by key. A job runs at most once for as long as its key is kept.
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
    pub fn has(&self, key: &K) -> bool {
        self.started.contains_key(key)
    }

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
