//! Runs several workers in one process.
//!
//! Each stays on one thread, and shares no cell with the others. Workers beyond the number of cores share
//! threads, on which they take turns: a version then costs one wake-up for each core. One more thread has
//! the process's sockets, so that no long task delays the messages. The process ends when any worker does.

use anyhow::Context;
use bytes::Bytes;
use skewproof_control::Role;
use skewproof_net::{Endpoint, dispatch, heartbeats, metered};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, LocalSet};

use crate::{NAME_LOOKUPS, NodeConfig, NodeSetup, spawn_thread};

/// A full inbox drops frames too, so it has room for the calls of thousands of views at the end of a stride.
const THREAD_INBOX_MESSAGES: usize = 16 << 10;

type Outcomes = mpsc::UnboundedSender<anyhow::Result<()>>;

pub async fn on_threads<F: Future<Output = anyhow::Result<()>> + 'static>(
    config: NodeConfig,
    count: u16,
    threads: usize,
    run: impl FnOnce(Endpoint, mpsc::Receiver<Bytes>) -> F + Clone + Send + 'static,
) -> anyhow::Result<()> {
    let (mut setup, inbox) = NodeSetup::new(config, Role::Worker)?;
    setup.is_shared = true;
    let (heartbeat_host, caller) = (setup.machine(), Handle::current());
    let (outcomes, mut ended) = mpsc::unbounded_channel();
    start("network", outcomes.clone(), move || async move {
        let machine = setup.machine();
        let first = setup.open_on(machine.clone())?;
        let others = (1..count).map(|thread| first.on_thread(thread, machine.clone()));
        let endpoints = Vec::from_iter([first.clone()].into_iter().chain(others));
        let channels = (0..count).map(|_| mpsc::channel(THREAD_INBOX_MESSAGES));
        let (inboxes, receivers): (Vec<_>, Vec<_>) = channels.unzip();
        let mut workers = endpoints.clone().into_iter().zip(receivers);
        for threads_left in (1..=threads.min(count.into())).rev() {
            let (run, share) = (run.clone(), workers.len() / threads_left);
            let own = Vec::from_iter(workers.by_ref().take(share));
            start("worker", outcomes.clone(), move || async move {
                let mut running = JoinSet::new();
                for (endpoint, inbox) in own {
                    running.spawn_local(metered(run.clone()(endpoint, inbox)));
                }
                running
                    .join_next()
                    .await
                    .context("a thread has no worker")??
            })?;
        }
        caller.spawn(heartbeats(endpoints, heartbeat_host));
        dispatch(first, inbox, inboxes).await;
        Ok(())
    })?;
    ended
        .recv()
        .await
        .context("the workers' threads panicked")?
}

/// Runs `work` on a thread and a runtime of its own.
fn start<F: Future<Output = anyhow::Result<()>>>(
    name: &str,
    outcomes: Outcomes,
    work: impl FnOnce() -> F + Send + 'static,
) -> anyhow::Result<()> {
    let run = move || {
        let mut runtime = Builder::new_current_thread();
        let runtime = runtime.max_blocking_threads(NAME_LOOKUPS).enable_all();
        LocalSet::new().block_on(&runtime.build()?, async { work().await })
    };
    spawn_thread(name, move || drop(outcomes.send(run())))
}
