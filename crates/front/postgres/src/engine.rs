//! Runs ad hoc queries on threads of their own, so that a heavy one delays no subscription and no
//! ingest.
//!
//! Each query has a thread, but only [`CORES`] of them run at a time: a query holds a permit, and
//! goes to the back of the queue for it after each [`TIME_SLICE`]. So a short query waits for one
//! slice of each long one, and never for a whole one. A query ends within a few rows once nobody
//! waits for its result. All queries share one pool of memory, and nothing spills to disk.

use std::cell::Cell;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use skewproof_execute::{Budget, order_inputs, rows_bytes};
use skewproof_gateway::{Client, ReadMemory};
use skewproof_query::plan::{Plan, Query, Source};
use skewproof_query::{Expr, Row, SqlError, contain};
use skewproof_serve::Memory;
use tokio::runtime::Runtime;
use tokio::sync::{Semaphore, oneshot};
use tokio::task::JoinSet;

use crate::plans::Plans;

/// The name of the threads that run ad hoc queries. A panic on one fails only its query.
pub const QUERY_THREAD: &str = "ad-hoc-query";
/// Applies when the session has no `statement_timeout`.
pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(120);
const CORES: usize = 2;
const TIME_SLICE: Duration = Duration::from_millis(5);
/// More queries than this wait for one to end before they start.
const MAX_RUNNING: usize = 256;
/// The executor recurses once for each operator, whose number the binder bounds.
const STACK_BYTES: usize = 16 << 20;
/// A simple query over no more than this takes less time than a change of threads would.
const MAX_INLINE_BYTES: usize = 16 << 10;
const MAX_SIMPLE_TERMS: usize = 32;

/// A handle on the gateway's query processor.
#[derive(Clone)]
pub(crate) struct Engine(Arc<Shared>);

struct Shared {
    threads: Option<Runtime>,
    cores: Arc<Semaphore>,
    plans: Plans,
}

impl Drop for Shared {
    fn drop(&mut self) {
        if let Some(threads) = self.threads.take() {
            threads.shutdown_background();
        }
    }
}

/// The memory of a query, and then of its result until that has been delivered.
pub(crate) type Held = Arc<ReadMemory>;

/// The rows that a query has fetched.
pub(crate) struct Inputs {
    rows: Vec<(Source, Vec<Row>)>,
    budget: Budget,
    memory: Held,
    largest_bytes: usize,
}

impl Inputs {
    pub fn new(client: &Client) -> Self {
        let memory = Arc::new(ReadMemory::new(&client.pools().queries));
        let counted = memory.clone();
        Self {
            rows: Vec::new(),
            budget: Budget::new(Box::new(move |bytes| counted.set(bytes))),
            memory,
            largest_bytes: 0,
        }
    }

    /// All but the largest input count against the pool. That one counts only against the
    /// client's limit on what reads fetch, so any view that can be read can also be queried.
    pub fn add(&mut self, source: Source, rows: Vec<Row>) -> Result<(), SqlError> {
        let bytes = rows_bytes(&rows);
        self.budget.charge(bytes.min(self.largest_bytes))?;
        self.largest_bytes = self.largest_bytes.max(bytes);
        self.rows.push((source, rows));
        Ok(())
    }
}

impl Engine {
    pub fn start() -> io::Result<Self> {
        let threads = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(CORES)
            .max_blocking_threads(MAX_RUNNING)
            .thread_name(QUERY_THREAD)
            .thread_stack_size(STACK_BYTES)
            .enable_time()
            .build()?;
        Ok(Self(Arc::new(Shared {
            threads: Some(threads),
            cores: Arc::new(Semaphore::new(CORES)),
            plans: Plans::default(),
        })))
    }

    /// The result of `query`, and the memory that it takes. Dropping the future stops it.
    pub async fn run(
        &self,
        query: impl Into<Arc<Query>>,
        mut inputs: Inputs,
    ) -> Result<(Vec<Row>, Held), SqlError> {
        let query = query.into();
        let is_inline = inputs.largest_bytes <= MAX_INLINE_BYTES && is_simple(&query);
        let run = move |pause: &dyn Fn() -> Result<(), SqlError>| {
            order_inputs(&query, &mut inputs.rows);
            let rows = skewproof_execute::run(&query, &inputs.rows, &inputs.budget, pause)?;
            // All other memory is back in the pool before the client can send its next statement.
            inputs.budget.keep(rows_bytes(&rows))?;
            inputs.memory.finish().map(|()| (rows, inputs.memory))
        };
        if is_inline {
            return contain(|| run(&|| Ok(())));
        }
        let (sender, result) = oneshot::channel();
        let cores = self.0.cores.clone();
        let threads = self.0.threads.as_ref().ok_or_else(failed)?;
        threads.spawn_blocking(move || {
            let wait_for_core = || futures::executor::block_on(cores.acquire()).ok();
            let (core, since) = (Cell::new(wait_for_core()), Cell::new(Instant::now()));
            let pause = || {
                if sender.is_closed() {
                    return Err(SqlError::new("57014", "nobody waits for this query"));
                }
                if since.get().elapsed() >= TIME_SLICE {
                    core.set(None);
                    core.set(wait_for_core());
                    since.set(Instant::now());
                }
                Ok(())
            };
            let outcome = run(&pause);
            let _ = sender.send(outcome);
        });
        result.await.map_err(|_| failed())?
    }

    /// Runs `work` on the engine's threads. Dropping the future stops it.
    pub async fn apart<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, SqlError>> + Send + 'static,
    ) -> Result<T, SqlError> {
        self.spawn(work).outcome().await
    }

    /// The same, but it runs meanwhile.
    pub fn spawn<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T, SqlError>> + Send + 'static,
    ) -> Task<T> {
        let mut task = JoinSet::new();
        if let Some(threads) = &self.0.threads {
            task.spawn_on(work, threads.handle());
        }
        Task(task)
    }

    pub fn plans(&self) -> &Plans {
        &self.0.plans
    }
}

/// Work on the engine's threads. Dropping it stops that.
pub(crate) struct Task<T>(JoinSet<Result<T, SqlError>>);

impl<T: 'static> Task<T> {
    pub async fn outcome(&mut self) -> Result<T, SqlError> {
        (self.0.join_next().await.and_then(Result::ok)).ok_or_else(failed)?
    }
}

/// Whether a query does no more than sort and cut its one source, with expressions that take little time.
fn is_simple(query: &Query) -> bool {
    let is_simple = |node: &Plan| {
        matches!(
            node,
            Plan::Scan { .. }
                | Plan::Map { .. }
                | Plan::Filter { .. }
                | Plan::Sort { .. }
                | Plan::Limit { .. }
        ) && node.expressions().into_iter().all(Expr::is_cheap)
    };
    let terms: usize = query.plan.nodes().map(|it| it.expressions().len()).sum();
    query.computed.is_empty()
        && query.outputs.len() + terms <= MAX_SIMPLE_TERMS
        && query.plan.nodes().all(is_simple)
        && query.outputs.iter().all(Expr::is_cheap)
}

fn failed() -> SqlError {
    SqlError::internal("the query processor failed on this query")
}
