//! Runs one role of the cluster as a real process, with TCP, the system clock and a directory on
//! disk.
//!
//! This crate connects the role crates (`coordinator`, `router`, `worker` and `client`) to the real
//! host in `net`. The `skewproof` binary calls the `run_` functions here. The simulator bypasses
//! this crate and gives the same roles a simulated host.
//!
//! A worker, router or coordinator runs its logic and its sockets on one thread, so receiving a
//! frame costs one wake-up. Heartbeats run on the caller's runtime, where long work cannot delay
//! them.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use skewproof_checkpoint::Store;
use skewproof_control::{Node, Role};
use skewproof_coordinator as coordinator;
use skewproof_coordinator::Policy;
use skewproof_gateway::Client;
use skewproof_log::Log;
use skewproof_net::{Endpoint, Machine, Note, Outbound, keep_notes, listen, read_note};
use skewproof_router as router;
use skewproof_security::{Listener, NodeTls};
use skewproof_worker as worker;
use tokio::sync::{mpsc, oneshot, watch};

const INBOX_MESSAGES: usize = 2048;
/// The number of a worker's blocking threads, which it uses only for DNS lookups. A migration makes
/// it look up hundreds of names at once, and a thread for each would be costly.
const NAME_LOOKUPS: usize = 2;

/// What every node is told when it starts.
#[derive(Clone, Debug)]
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
    /// With it, this node talks only to nodes that have a certificate from the same authority.
    pub tls: Option<NodeTls>,
}

/// Runs a worker until it fails.
pub async fn run_worker(config: NodeConfig, store: Store) -> anyhow::Result<()> {
    let limit = config.memory_limit;
    on_own_thread(config, Role::Worker, move |endpoint, inbox| {
        worker::run(endpoint, inbox, store, limit)
    })
    .await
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
/// gateway can do nothing without it.
pub async fn run_client(config: NodeConfig, log: Arc<dyn Log>) -> anyhow::Result<Client> {
    let memory_limit = config.memory_limit;
    let (setup, inbox) = NodeSetup::new(config, Role::Gateway)?;
    let endpoint = setup.open()?;
    tokio::spawn(endpoint.clone().heartbeats(setup.machine()));
    let (client, tasks) = Client::new(endpoint, inbox, log);
    if let Some(bytes) = memory_limit {
        client.limit_read_memory(bytes as usize);
    }
    for task in tasks {
        tokio::spawn(async move {
            if let Err(error) = tokio::spawn(task)
                .await
                .unwrap_or_else(|panic| Err(panic.into()))
            {
                tracing::error!("the gateway cannot go on: {error:#}");
                std::process::exit(1);
            }
        });
    }
    Ok(client)
}

async fn on_own_thread<F: Future<Output = anyhow::Result<()>>>(
    config: NodeConfig,
    role: Role,
    run: impl FnOnce(Endpoint, mpsc::Receiver<Bytes>) -> F + Send + 'static,
) -> anyhow::Result<()> {
    let (setup, inbox) = NodeSetup::new(config, role)?;
    let (heartbeat_host, caller) = (setup.machine(), tokio::runtime::Handle::current());
    let (finished, result) = oneshot::channel();
    let start = move || {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        if role == Role::Worker {
            runtime.max_blocking_threads(NAME_LOOKUPS);
        }
        runtime.enable_all().build()?.block_on(async {
            let endpoint = setup.open()?;
            caller.spawn(endpoint.clone().heartbeats(heartbeat_host));
            run(endpoint, inbox).await
        })
    };
    std::thread::Builder::new()
        .name(role.name().into())
        .spawn(move || drop(finished.send(start())))?;
    result.await.context("the node's thread panicked")?
}

/// The parts of a node that can be created before its runtime exists.
struct NodeSetup {
    config: NodeConfig,
    node: Node,
    inbox: mpsc::Sender<Bytes>,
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
            witnessed: self.witnessed,
            notes: self.notes.clone(),
        })
    }

    /// Starts listening on the current runtime.
    fn open(&self) -> anyhow::Result<Endpoint> {
        let listener = skewproof_security::bind(self.config.listen)?;
        let listener = Listener::new(listener, self.config.tls.clone().map(|tls| tls.acceptor));
        let tells_hangups = self.node.role == Role::Coordinator;
        tokio::spawn(listen(listener, self.inbox.clone(), tells_hangups));
        Ok(Endpoint::new(
            self.node.clone(),
            &self.config.coordinators,
            self.machine(),
        ))
    }
}
