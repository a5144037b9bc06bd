//! Runs one role of the cluster as a real process, with TCP, the system clock and a directory on
//! disk.
//!
//! This crate connects the role crates (`coordinator`, `router`, `worker` and `client`) to the real
//! host in `net`. The `skewproof` binary calls the `run_` functions here. The simulator bypasses
//! this crate and gives the same roles a simulated host.
//!
//! A worker, router or coordinator runs its logic and its sockets on one thread, so receiving a
//! frame costs one wake-up. Heartbeats run on the caller's runtime, where long work cannot delay
//! them. A gateway runs on the caller's runtime, so its heartbeats and its costly subscriptions have
//! threads of their own. A process with several workers has one more thread for its sockets (`workers.rs`).

mod presence;
mod workers;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use skewproof_checkpoint::Store;
use skewproof_control::{Node, Role};
use skewproof_coordinator as coordinator;
use skewproof_coordinator::Policy;
pub use skewproof_gateway::Client;
use skewproof_gateway::{Task, Thread};
use skewproof_log::Log;
use skewproof_net::{Endpoint, Machine, Note, Outbound, heartbeats, keep_notes, listen, read_note};
pub use skewproof_net::{has_memory_to_spare, note_allocation};
use skewproof_router as router;
use skewproof_security::{Listener, NodeTls};
use skewproof_worker as worker;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot, watch};

pub use crate::presence::Presence;

const INBOX_MESSAGES: usize = 2048;
/// The number of a worker's blocking threads, which it uses only for DNS lookups. A migration makes
/// it look up hundreds of names at once, and a thread for each would be costly.
const NAME_LOOKUPS: usize = 2;

/// What every node is told when it starts.
#[derive(Clone)]
pub struct NodeConfig {
    /// Unique in the cluster.
    pub name: String,
    /// Where to listen for other nodes.
    pub listen: SocketAddr,
    /// The `host:port` at which they reach it.
    pub advertise: String,
    /// The `host:port` of every coordinator.
    pub coordinators: Vec<String>,
    /// The directory for the node's own files. Deleting it loses no data.
    pub dir: PathBuf,
    /// For a worker: the bytes of state at which the cluster refuses further input. For a gateway:
    /// the bytes that its reads may fetch together.
    pub memory_limit: Option<u64>,
    /// For a worker: see [`worker::Limits`].
    pub hot_limit: Option<u64>,
    /// Likewise.
    pub frozen_limit: Option<u64>,
    /// With it, this node talks only to nodes that have a certificate from the same authority.
    pub tls: Option<NodeTls>,
    /// Where the node makes itself known to the rest of its process.
    pub presence: Presence,
}

/// Runs `count` workers on at most so many `threads`, until one of them fails.
pub async fn run_worker(
    config: NodeConfig,
    store: Store,
    count: u16,
    threads: usize,
) -> anyhow::Result<()> {
    let store = store.with_disk_in(&config.dir);
    let limit = worker::Limits {
        memory: config.memory_limit,
        hot: config.hot_limit,
        frozen: config.frozen_limit,
    };
    let run = move |endpoint, inbox| worker::run(endpoint, inbox, store, limit);
    match count {
        1 => on_own_thread(config, Role::Worker, run).await,
        _ => workers::on_threads(config, count, threads, run).await,
    }
}

/// Runs a router until it fails.
pub async fn run_router(config: NodeConfig, log: Arc<dyn Log>, store: Store) -> anyhow::Result<()> {
    on_own_thread(config, Role::Router, |endpoint, inbox| {
        router::run(endpoint, inbox, log, store)
    })
    .await
}

/// Runs a coordinator until it fails.
pub async fn run_coordinator(
    config: NodeConfig,
    log: Arc<dyn Log>,
    store: Store,
    policy: Policy,
) -> anyhow::Result<()> {
    let role = |endpoint, inbox| coordinator::run(endpoint, inbox, log, store, policy);
    on_own_thread(config, Role::Coordinator, role).await
}

/// Starts a gateway's client on the current runtime. If the client breaks, the process exits, as a
/// gateway can do nothing without it. `ingest` is the runtime on which most records arrive.
pub async fn run_client(
    config: NodeConfig,
    log: Arc<dyn Log>,
    ingest: &Handle,
) -> anyhow::Result<Client> {
    let memory_limit = config.memory_limit;
    let (setup, inbox) = NodeSetup::new(config, Role::Gateway)?;
    let endpoint = setup.open()?;
    start_heartbeats(endpoint.clone(), &setup)?;
    let (client, tasks) = Client::new(endpoint, inbox, log);
    (setup.config.presence.client).get_or_init(|| client.clone());
    if let Some(bytes) = memory_limit {
        client.limit_read_memory(bytes as usize);
    }
    for (thread, task) in tasks {
        let ended = start(thread, task, ingest)?;
        tokio::spawn(async move {
            if let Err(error) = ended.await.context("a task panicked").flatten() {
                tracing::error!("the gateway cannot go on: {error:#}");
                std::process::exit(1);
            }
        });
    }
    Ok(client)
}

/// Runs a gateway's sinks on a thread of their own. It returns only if that fails.
pub async fn run_sinks(
    client: Client,
    receivers: Arc<dyn skewproof_gateway::Receivers>,
) -> anyhow::Result<()> {
    let sinks = Box::pin(async move { match client.run_sinks(receivers).await {} });
    let ended = start(Thread::Own, sinks, &Handle::current())?;
    ended.await.context("the sinks' thread panicked")?
}

/// Starts a gateway's task, and returns its outcome. Spare threads in the runtime would not make a long
/// poll harmless: if the thread that was watching the sockets and timers takes it, no other takes over.
fn start(
    thread: Thread,
    task: Task,
    ingest: &Handle,
) -> anyhow::Result<oneshot::Receiver<anyhow::Result<()>>> {
    let (runtime, (finished, outcome)) = (Handle::current(), oneshot::channel());
    let task = async move { drop(finished.send(task.await)) };
    match thread {
        Thread::Shared => drop(runtime.spawn(task)),
        Thread::Ingest => drop(ingest.spawn(task)),
        Thread::Own => spawn_thread("lane-apart", move || runtime.block_on(task))?,
    }
    Ok(outcome)
}

/// Sends a gateway's heartbeats from a runtime of their own. They keep its readers' versions readable,
/// so they must go on however busy it is.
fn start_heartbeats(endpoint: Endpoint, setup: &NodeSetup) -> anyhow::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let host = {
        let _entered = runtime.enter();
        setup.machine()
    };
    spawn_thread("heartbeats", move || {
        runtime.block_on(heartbeats(vec![endpoint], host))
    })
}

fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> anyhow::Result<()> {
    std::thread::Builder::new().name(name.into()).spawn(run)?;
    Ok(())
}

async fn on_own_thread<F: Future<Output = anyhow::Result<()>>>(
    config: NodeConfig,
    role: Role,
    run: impl FnOnce(Endpoint, mpsc::Receiver<Bytes>) -> F + Send + 'static,
) -> anyhow::Result<()> {
    let (setup, inbox) = NodeSetup::new(config, role)?;
    let (heartbeat_host, caller) = (setup.machine(), Handle::current());
    let (finished, result) = oneshot::channel();
    let start = move || {
        let mut runtime = Builder::new_current_thread();
        if role == Role::Worker {
            runtime.max_blocking_threads(NAME_LOOKUPS);
        }
        runtime.enable_all().build()?.block_on(async {
            let endpoint = setup.open()?;
            caller.spawn(heartbeats(vec![endpoint.clone()], heartbeat_host));
            run(endpoint, inbox).await
        })
    };
    spawn_thread(role.name(), move || drop(finished.send(start())))?;
    result.await.context("the node's thread panicked")?
}

/// The parts of a node that can be created before its runtime exists.
struct NodeSetup {
    config: NodeConfig,
    node: Node,
    inbox: mpsc::Sender<Bytes>,
    /// Whether several workers share the process.
    is_shared: bool,
    witnessed: Option<Note>,
    notes: watch::Sender<Note>,
}

impl NodeSetup {
    fn new(config: NodeConfig, role: Role) -> anyhow::Result<(Self, mpsc::Receiver<Bytes>)> {
        let witnessed = match role {
            Role::Worker => None,
            Role::Coordinator | Role::Gateway | Role::Router => read_note(&config.dir)?,
        };
        let (name, address) = (
            config.name.as_str().into(),
            config.advertise.as_str().into(),
        );
        let node = Node {
            name,
            incarnation: rand::random(),
            role,
            address,
        };
        let (inbox, receiver) = mpsc::channel(INBOX_MESSAGES);
        let (notes, to_keep) = watch::channel(Note::default());
        tokio::spawn(keep_notes(config.dir.clone(), to_keep));
        let setup = Self {
            config,
            node,
            inbox,
            is_shared: false,
            witnessed,
            notes,
        };
        Ok((setup, receiver))
    }

    /// A host whose connections run on the current runtime.
    fn machine(&self) -> Arc<Machine> {
        Arc::new(Machine {
            outbound: Outbound::new(self.config.tls.clone()),
            own: (self.node.address.clone(), self.inbox.clone()),
            is_shared: self.is_shared,
            witnessed: self.witnessed,
            notes: self.notes.clone(),
        })
    }

    /// Starts listening on the current runtime.
    fn open(&self) -> anyhow::Result<Endpoint> {
        self.open_on(self.machine())
    }

    fn open_on(&self, machine: Arc<Machine>) -> anyhow::Result<Endpoint> {
        let listener = skewproof_security::bind(self.config.listen)?;
        let listener = Listener::new(listener, self.config.tls.clone().map(|tls| tls.acceptor));
        let tells_hangups = self.node.role == Role::Coordinator;
        tokio::spawn(listen(listener, self.inbox.clone(), tells_hangups));
        let endpoint = Endpoint::new(self.node.clone(), &self.config.coordinators, machine);
        (self.config.presence.endpoint).get_or_init(|| endpoint.clone());
        Ok(endpoint)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::TcpListener;
    use std::sync::mpsc::channel;
    use std::time::Duration;

    use skewproof_log::{MemoryLog, Partitions};

    use super::*;

    const PATIENCE: Duration = Duration::from_secs(30);

    #[tokio::test]
    async fn a_gateway_sends_heartbeats_while_its_runtime_is_held_up() -> anyhow::Result<()> {
        let (coordinator, dir) = (TcpListener::bind("127.0.0.1:0")?, tempfile::tempdir()?);
        let config = NodeConfig {
            name: "gateway-0".into(),
            listen: "127.0.0.1:0".parse()?,
            advertise: "127.0.0.1:0".into(),
            coordinators: vec![coordinator.local_addr()?.to_string()],
            dir: dir.path().into(),
            memory_limit: None,
            hot_limit: None,
            frozen_limit: None,
            tls: None,
            presence: Presence::default(),
        };
        let (hear, heard) = channel();
        std::thread::spawn(move || {
            let several_heartbeats = &mut [0; 1000];
            hear.send((coordinator.accept()).and_then(|mut it| it.0.read_exact(several_heartbeats)))
        });
        let _client = run_client(
            config,
            Arc::new(MemoryLog::new(Partitions { input: 1 })),
            &Handle::current(),
        )
        .await?;
        // This blocks the runtime's only thread.
        Ok(heard.recv_timeout(PATIENCE)??)
    }

    #[tokio::test]
    async fn timers_go_on_during_a_long_poll_of_a_lane_apart() -> anyhow::Result<()> {
        let (release, released) = channel();
        let long_poll = async move { Ok(released.recv_timeout(PATIENCE)?) };
        let outcome = start(Thread::Own, Box::pin(long_poll), &Handle::current())?;
        tokio::time::sleep(Duration::from_millis(10)).await;
        release.send(())?;
        outcome.await?
    }
}
