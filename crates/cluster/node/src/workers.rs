//! Runs several workers in one process.
//!
//! Each has a thread, and shares no cell with the others. One more thread has the process's sockets, so
//! that no worker's long task delays the messages of another. The process ends when any of them does.

use anyhow::Context;
use bytes::Bytes;
use skewproof_control::Role;
use skewproof_net::{Endpoint, dispatch, heartbeats};
use tokio::runtime::{Builder, Handle};
use tokio::sync::mpsc;

use crate::{INBOX_MESSAGES, NAME_LOOKUPS, NodeConfig, NodeSetup, spawn_thread};

type Outcomes = mpsc::UnboundedSender<anyhow::Result<()>>;

pub async fn on_threads<F: Future<Output = anyhow::Result<()>>>(
    config: NodeConfig,
    threads: u16,
    run: impl FnOnce(Endpoint, mpsc::Receiver<Bytes>) -> F + Clone + Send + 'static,
) -> anyhow::Result<()> {
    let (mut setup, inbox) = NodeSetup::new(config, Role::Worker)?;
    setup.is_shared = true;
    let (heartbeat_host, caller) = (setup.machine(), Handle::current());
    let (outcomes, mut ended) = mpsc::unbounded_channel();
    start("network", outcomes.clone(), move || async move {
        let machine = setup.machine();
        let first = setup.open_on(machine.clone())?;
        let others = (1..threads).map(|thread| first.on_thread(thread, machine.clone()));
        let endpoints = Vec::from_iter([first.clone()].into_iter().chain(others));
        let mut inboxes = Vec::new();
        for endpoint in endpoints.clone() {
            let (run, (sender, inbox)) = (run.clone(), mpsc::channel(INBOX_MESSAGES));
            inboxes.push(sender);
            start("worker", outcomes.clone(), move || run(endpoint, inbox))?;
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
        runtime.build()?.block_on(async { work().await })
    };
    spawn_thread(name, move || drop(outcomes.send(run())))
}
