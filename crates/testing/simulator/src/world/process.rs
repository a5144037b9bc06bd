//! A process is a set of tasks that stop being polled together, and are dropped together.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::rc::Rc;
use std::task::{Poll, Waker};

use tokio::sync::oneshot;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::Instant;
use tracing::{Instrument, Span};

use crate::verdict::{Promise, Verdict};

/// Virtual time moves only when every task waits, so a task that never waits would stop the run.
const MAX_POLLS_AT_ONE_INSTANT: u32 = 200_000;

/// Clones share everything.
#[derive(Clone)]
pub struct Process(Rc<Shared>);

struct Shared {
    name: String,
    span: Span,
    verdict: Verdict,
    /// How many pauses are in effect. Faults can overlap, and the process runs only when there are
    /// none.
    pauses: Cell<u32>,
    woken_while_paused: RefCell<Vec<Waker>>,
    tasks: RefCell<Vec<AbortHandle>>,
    polls: Cell<(Instant, u32)>,
}

impl Process {
    pub fn new(name: &str, verdict: Verdict) -> Self {
        Self(Rc::new(Shared {
            name: name.into(),
            span: tracing::error_span!(parent: None, "node", name),
            verdict,
            pauses: Cell::new(0),
            woken_while_paused: RefCell::default(),
            tasks: RefCell::default(),
            polls: Cell::new((Instant::now(), 0)),
        }))
    }

    /// Runs `task` in this process. Its result never comes if the process is killed first.
    pub fn spawn<T: 'static>(
        &self,
        task: impl Future<Output = T> + 'static,
    ) -> oneshot::Receiver<T> {
        let (shared, (sender, result)) = (self.0.clone(), oneshot::channel());
        let supervised = async move {
            let mut task = pin!(task);
            let output = poll_fn(|context| {
                if shared.pauses.get() > 0 {
                    (shared.woken_while_paused.borrow_mut()).push(context.waker().clone());
                    return Poll::Pending;
                }
                if shared.is_spinning() {
                    return shared.fail("is spinning");
                }
                match catch_unwind(AssertUnwindSafe(|| task.as_mut().poll(context))) {
                    Ok(poll) => poll.map(Some),
                    Err(_) => shared.fail("panicked"),
                }
            });
            output.await.map(|output| sender.send(output).is_ok())
        };
        let mut tasks = self.0.tasks.borrow_mut();
        tasks.retain(|task| !task.is_finished());
        tasks.push(spawn_local(supervised.instrument(self.0.span.clone())).abort_handle());
        result
    }

    pub fn pause(&self) {
        self.0.pauses.update(|pauses| pauses + 1);
    }

    /// Undoes one [`Self::pause`].
    pub fn resume(&self) {
        self.0.pauses.update(|pauses| pauses - 1);
        (self.0.woken_while_paused.take().into_iter()).for_each(Waker::wake);
    }

    pub fn kill(&self) {
        self.0.tasks.take().iter().for_each(AbortHandle::abort);
    }
}

impl Shared {
    fn is_spinning(&self) -> bool {
        let ((at, polls), now) = (self.polls.get(), Instant::now());
        self.polls.set((now, if at == now { polls + 1 } else { 0 }));
        polls > MAX_POLLS_AT_ONE_INSTANT
    }

    fn fail<T>(&self, how: &str) -> Poll<Option<T>> {
        (self.verdict).broken(Promise::Survives, format!("{} {how}", self.name));
        Poll::Ready(None)
    }
}
