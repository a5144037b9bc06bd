//! Threads on which a router routes for ordinary views, when those would fill its own.
//!
//! They are started when first needed, and have a low priority. So on a machine that is overloaded they
//! take only the time that the critical views' threads leave.

use std::cell::OnceCell;
use std::rc::Rc;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};

use skewproof_net::{Host, lock};
use tokio::sync::oneshot;

const MAX_THREADS: usize = 6;
/// Such a thread gets about a third of the time of an ordinary one.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 5;

type Task = Box<dyn FnOnce() + Send>;

/// Clones share the threads.
#[derive(Clone)]
pub struct Crew {
    size: usize,
    tasks: Rc<OnceCell<Sender<Task>>>,
}

impl Crew {
    pub fn new(host: &dyn Host) -> Self {
        Self {
            size: host.spare_threads().min(MAX_THREADS),
            tasks: Rc::default(),
        }
    }

    /// How many tasks can run at once. It may be zero.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Starts `work`, which must end by itself, and gives its result unless it has panicked. Without a thread
    /// for it, it is done at once.
    pub fn run<T: Send + 'static, F: FnOnce() -> T + Send + 'static>(
        &self,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (done, outcome) = oneshot::channel();
        let task = Box::new(move || drop(done.send(skewproof_slice::contain(work))));
        if let Err(refused) = self.tasks.get_or_init(|| start(self.size)).send(task) {
            refused.0();
        }
        async { outcome.await.ok().flatten() }
    }
}

fn start(threads: usize) -> Sender<Task> {
    let (sender, tasks) = channel::<Task>();
    let tasks = Arc::new(Mutex::new(tasks));
    for tasks in std::iter::repeat_n(tasks, threads) {
        let work = move || {
            // Elsewhere this would lower the whole process. If it is refused, the thread works all the same.
            #[cfg(target_os = "linux")]
            let _ = rustix::process::nice(NICENESS);
            std::iter::from_fn(|| lock(&tasks).recv().ok()).for_each(|task| task());
        };
        if let Err(error) = std::thread::Builder::new().name("crew".into()).spawn(work) {
            tracing::warn!("routing with fewer threads: {error}");
        }
    }
    sender
}
