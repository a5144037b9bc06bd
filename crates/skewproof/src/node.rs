//! `skewproof node`: one process in one role.
//!
//! Nothing that a node holds needs saving, so it may end at any moment. On SIGTERM it first hands its work
//! over, which only spares the readers a pause.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use skewproof_connectors::Topics;
use skewproof_coordinator::Policy;
use skewproof_log::{Brokers, Durability, Location, Log, LogError, Partitions};
use skewproof_node::{NodeConfig, Presence, run_client, run_coordinator, run_router, run_worker};
use skewproof_security::{Listener, NodeTls, bind};
use tokio::net::TcpStream;

use crate::checkpoints::Checkpoints;
use crate::credentials::Security;
use crate::tuning::Tuning;
use crate::{private, process};

pub const SQL_PORT: u16 = 6875;
pub const HTTP_PORT: u16 = 6876;

const MAX_RETRY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Holds a part of each view.
    Worker,
    /// Reads the input log and sends records to workers.
    Router,
    /// Serves HTTP and SQL.
    Gateway,
    /// Logs versions and plans. One leads, and any others stand by.
    Coordinator,
    /// Keeps the embedded log, where there is no Kafka.
    Log,
}

impl Role {
    pub fn name(self) -> &'static str {
        match self {
            Self::Worker => "worker",
            Self::Router => "router",
            Self::Gateway => "gateway",
            Self::Coordinator => "coordinator",
            Self::Log => "log",
        }
    }

    pub fn default_port(self) -> u16 {
        match self {
            Self::Coordinator => 6870,
            Self::Log => 6871,
            Self::Router => 6872,
            Self::Worker => 6873,
            Self::Gateway => 6874,
        }
    }
}

#[derive(clap::Args)]
pub struct Args {
    /// What this node does.
    #[arg(long, env = "SKEWPROOF_ROLE", requires_if("log", "log_dir"))]
    pub role: Role,
    /// Its name, unique in the cluster [default: its role and advertised address].
    #[arg(long, env = "SKEWPROOF_NAME")]
    name: Option<String>,
    /// Where it listens for other nodes [default: loopback, port 6870 for a coordinator, 6871 for
    /// the log, 6872 for a router, 6873 for a worker, 6874 for a gateway].
    #[arg(long, env = "SKEWPROOF_LISTEN", value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Where other nodes reach it [default: --listen].
    #[arg(long, env = "SKEWPROOF_ADVERTISE", value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Every coordinator.
    #[arg(
        long,
        env = "SKEWPROOF_COORDINATORS",
        value_name = "HOST:PORT,...",
        value_delimiter = ',',
        default_value = "127.0.0.1:6870"
    )]
    coordinators: Vec<String>,
    /// Its own files. Deleting them loses nothing [default: its name, in the temporary directory].
    #[arg(long, env = "SKEWPROOF_DIR")]
    dir: Option<PathBuf>,
    /// A file to keep locked while it runs, so that a second copy refuses to start.
    #[arg(long, env = "SKEWPROOF_LOCK_FILE")]
    lock_file: Option<PathBuf>,
    // Gains a worker that refuses work instead of being killed: a backfill that had caused 86 kills
    // in 90 s caused none. Off for a worker because we cannot know its share of its machine. Set
    // it, somewhat below that share, on any cluster that matters. See journal/views-apart.md.
    /// The memory that a worker may use for views. Near this size, quiet rows are frozen to disk. If
    /// that is not enough, a large view is suspended or, if none can be, input is refused. For a gateway,
    /// the memory for all its requests. Past that, the greediest fails [default: 8192].
    #[arg(long, env = "SKEWPROOF_MEMORY_LIMIT_MIB")]
    memory_limit_mib: Option<u32>,
    // Gains a bound on the disk and the store that a runaway view can fill. Off because we cannot know
    // their sizes. Set it if they are small or shared. See journal/frozen-rows.md.
    /// The most that a worker may hold in frozen rows, outside its memory. With 0, no row freezes.
    #[arg(long, env = "SKEWPROOF_FROZEN_LIMIT_MIB")]
    frozen_limit_mib: Option<u32>,
    /// For tests: freeze rows at this size, whatever the memory limit.
    #[arg(long, env = "SKEWPROOF_HOT_LIMIT_KIB", hide = true)]
    hot_limit_kib: Option<u32>,
    /// How many workers a worker process runs. Each has these limits for itself.
    #[arg(long, env = "SKEWPROOF_WORKER_THREADS", default_value_t = 1, value_parser = worker_threads())]
    worker_threads: u16,
    /// Threads for the log, for a process's workers, or for each of a gateway's two pools [default: one a
    /// core, up to one a worker, 4 for the log and for HTTP, and 16 for the rest of a gateway].
    #[arg(long, env = "SKEWPROOF_THREADS", value_parser = clap::value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// Where a gateway serves PostgreSQL's protocol.
    #[arg(
        long,
        env = "SKEWPROOF_SQL_LISTEN",
        value_name = "IP:PORT",
        default_value_t = ([127, 0, 0, 1], SQL_PORT).into()
    )]
    sql_listen: SocketAddr,
    /// Where a gateway serves HTTP.
    #[arg(
        long,
        env = "SKEWPROOF_HTTP_LISTEN",
        value_name = "IP:PORT",
        default_value_t = ([127, 0, 0, 1], HTTP_PORT).into()
    )]
    http_listen: SocketAddr,
    /// Where browsers reach each gateway, this one included. The console moves among these.
    #[arg(
        long,
        env = "SKEWPROOF_GATEWAY_URLS",
        value_name = "URL,...",
        value_delimiter = ','
    )]
    gateway_urls: Vec<skewproof_http::Origin>,
    // Gains probes for supervisors and load balancers. Off because it needs a free port for each node. Set it
    // where something probes. See journal/planned-stops.md.
    /// Where it answers /healthz and /readyz, in plain HTTP and to anyone [default: nowhere].
    #[arg(long, env = "SKEWPROOF_HEALTH_LISTEN", value_name = "IP:PORT")]
    health_listen: Option<SocketAddr>,
    #[arg(skip)]
    presence: Presence,
    /// Where a gateway reads the topics of streams that name no brokers [default: --kafka].
    #[arg(long, env = "SKEWPROOF_SOURCE_KAFKA", value_name = "HOST:PORT,...")]
    source_kafka: Option<String>,
    /// Like --kafka-settings, for those brokers.
    #[arg(
        long,
        env = "SKEWPROOF_SOURCE_KAFKA_SETTINGS",
        value_name = "FILE",
        requires = "source_kafka"
    )]
    source_kafka_settings: Option<PathBuf>,
    /// The URL of the schema registry of streams that name none, and how a gateway logs in to it.
    #[arg(long, env = "SKEWPROOF_SCHEMA_REGISTRY_SETTINGS", value_name = "FILE")]
    schema_registry_settings: Option<PathBuf>,
    #[command(flatten)]
    log: LogArgs,
    #[command(flatten)]
    checkpoints: Checkpoints,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    security: Security,
}

#[derive(clap::Args)]
#[command(next_help_heading = "The log (workers need none of these)")]
pub struct LogArgs {
    /// Kafka's brokers. Without them the embedded log is used.
    #[arg(long, env = "SKEWPROOF_KAFKA", value_name = "HOST:PORT,...")]
    kafka: Option<String>,
    /// Starts the names of this cluster's Kafka topics.
    #[arg(long, env = "SKEWPROOF_KAFKA_PREFIX", default_value = "skewproof")]
    kafka_prefix: String,
    // Gains a log on a managed Kafka, which cannot run the guard. Off because plain Kafka lost 480 of 720
    // acknowledged entries to one old disk. Turn it on if the service promises that it loses none. See
    // journal/managed-kafka.md.
    /// Declares that the brokers lose no acknowledged message, although they do not run the guard.
    #[arg(long, env = "SKEWPROOF_KAFKA_DURABLE")]
    kafka_durable: bool,
    /// The node that keeps the embedded log.
    #[arg(
        long,
        env = "SKEWPROOF_LOG",
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:6871"
    )]
    log: String,
    /// Where that node keeps it. This is the cluster's only copy of its data.
    #[arg(long, env = "SKEWPROOF_LOG_DIR")]
    log_dir: Option<PathBuf>,
    /// Partitions of the log's input, which never change [default for a new log: 12]. Routers share
    /// them, so choose a multiple of their number.
    #[arg(long, env = "SKEWPROOF_INPUT_PARTITIONS", value_parser = clap::value_parser!(u32).range(1..=1024))]
    input_partitions: Option<u32>,
    /// Those of a new log, if `--input-partitions` is not given. `up` chooses by the cluster's size.
    #[arg(long, hide = true, default_value_t = 12)]
    default_input_partitions: u32,
}

pub fn worker_threads() -> impl clap::builder::TypedValueParser {
    clap::value_parser!(u16).range(1..=1024)
}

impl Args {
    /// The size of the runtime's pool. Most roles have none, so that a thousand fit on a host.
    pub fn threads(&self) -> Option<usize> {
        let most = match self.role {
            Role::Gateway => 16,
            Role::Log => 4,
            Role::Worker | Role::Router | Role::Coordinator => return None,
        };
        Some(self.threads.map_or(process::cores().min(most), usize::from))
    }

    /// More threads cost more for each request, and one takes about 20,000 requests a second.
    fn http_threads(&self) -> usize {
        self.threads.map_or(process::cores().min(4), usize::from)
    }

    fn listen(&self) -> SocketAddr {
        self.listen
            .unwrap_or(([127, 0, 0, 1], self.role.default_port()).into())
    }

    fn tls(&self) -> Result<Option<NodeTls>> {
        self.security
            .folder()
            .map(|folder| folder.node_tls())
            .transpose()
    }

    pub fn check_addresses(&self) -> Result<()> {
        let mut addresses = vec![self.listen()];
        addresses.extend(self.health_listen);
        if self.role == Role::Gateway {
            addresses.extend([self.sql_listen, self.http_listen]);
        }
        addresses
            .iter()
            .try_for_each(|address| self.security.check_listening_on(address.ip()))
    }

    /// Refuses brokers that it would not use for its log.
    pub fn check_brokers(&self) -> Result<()> {
        match (self.role, &self.log.kafka) {
            (Role::Worker | Role::Log, _) | (_, None) => Ok(()),
            (_, Some(addresses)) => self.security.check_brokers(addresses),
        }
    }

    fn source_topics(&self) -> Result<Topics> {
        let default_brokers = match (self.source_kafka.clone(), self.log.kafka.clone()) {
            (Some(own), _) => Some(Brokers::new(own, self.source_kafka_settings.as_deref())?),
            (None, of_log) => of_log.map(|it| self.security.brokers(it)).transpose()?,
        };
        Ok(Topics {
            default_brokers,
            registry: (self
                .schema_registry_settings
                .as_deref()
                .map(skewproof_connectors::RegistrySettings::read))
            .transpose()?,
            log_prefix: (self.log.kafka.as_ref()).map(|_| self.log.kafka_prefix.clone()),
        })
    }

    async fn open_log(&self, create: bool) -> Result<Arc<dyn Log>> {
        retry_while_unavailable(async || self.log.open(&self.security, create).await).await
    }

    /// Its log and its checkpoint store, for a tool, which does not wait for the log to come up.
    pub async fn open_storage(&self) -> Result<(Arc<dyn Log>, skewproof_checkpoint::Store)> {
        Ok((
            self.log.open(&self.security, false).await?,
            self.checkpoints.open()?,
        ))
    }

    fn config(&self) -> Result<NodeConfig> {
        let listen = self.listen();
        let reachable = !listen.ip().is_unspecified() && listen.port() != 0;
        ensure!(
            reachable || self.advertise.is_some(),
            "other nodes cannot reach {listen}: give --advertise"
        );
        let advertise = self.advertise.clone().unwrap_or_else(|| listen.to_string());
        let name = self
            .name
            .clone()
            .unwrap_or_else(|| format!("{}-{advertise}", self.role.name()));
        let dir = self
            .dir
            .clone()
            .unwrap_or_else(|| std::env::temp_dir().join(format!("skewproof-{name}")));
        match self.dir {
            Some(_) => private::create_dir(&dir)?,
            None => private::claim_dir(&dir).context("give this node a --dir")?,
        }
        let memory_limit = self.memory_limit_mib.map(|mib| u64::from(mib) << 20);
        Ok(NodeConfig {
            name,
            listen,
            advertise,
            coordinators: self.coordinators.clone(),
            dir,
            memory_limit,
            hot_limit: self.hot_limit_kib.map(|kib| u64::from(kib) << 10),
            frozen_limit: self.frozen_limit_mib.map(|mib| u64::from(mib) << 20),
            tls: self.tls()?,
            presence: self.presence.clone(),
        })
    }
}

impl LogArgs {
    pub async fn open(&self, security: &Security, create: bool) -> Result<Arc<dyn Log>> {
        let location = match self.kafka.clone() {
            Some(addresses) => Location::Kafka {
                brokers: security.brokers(addresses)?,
                prefix: self.kafka_prefix.clone(),
                durability: Durability::declared_if(self.kafka_durable),
            },
            None => Location::Embedded {
                address: self.log.clone(),
                tls: security.folder().map(|it| it.node_tls()).transpose()?,
            },
        };
        Ok(skewproof_log::open(&location, self.partitions(), create).await?)
    }

    fn partitions(&self) -> Partitions {
        Partitions {
            input: self
                .input_partitions
                .unwrap_or(self.default_input_partitions),
        }
    }
}

/// Tries again for as long as the log is unavailable, so that nodes can start in any order.
async fn retry_while_unavailable<T>(attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let mut pause = Duration::from_millis(20);
    loop {
        match attempt().await {
            Err(error) if matches!(error.downcast_ref(), Some(LogError::Unavailable(_))) => {
                tracing::info!("waiting: {error}");
            }
            outcome => return outcome,
        }
        tokio::time::sleep(pause).await;
        pause = MAX_RETRY.min(2 * pause);
    }
}

pub async fn run(args: Args) -> Result<()> {
    args.check_addresses()?;
    args.security.watch_expiry()?;
    process::follow_parent()?;
    let told_to_stop = process::told_to_leave(args.presence.leave())?;
    let _lock = args.lock_file.as_deref().map(process::lock).transpose()?;
    tracing::info!("starting as a {} on {}", args.role.name(), args.listen());
    tokio::select! {
        () = told_to_stop => Ok(()),
        outcome = play(&args) => outcome,
        outcome = serve_health(&args) => outcome,
    }
}

async fn serve_health(args: &Args) -> Result<()> {
    let Some(address) = args.health_listen else {
        return std::future::pending().await;
    };
    let (presence, role, listen) = (args.presence.clone(), args.role, args.listen());
    let check = move || {
        let presence = presence.clone();
        async move {
            match role {
                // The log is no member of the cluster, and so has no leader to ask.
                Role::Log => (TcpStream::connect(listen).await.map(drop))
                    .map_err(|error| format!("the log takes no connections: {error}")),
                _ => presence.readiness().await,
            }
        }
    };
    let limits = args.security.connection_limits();
    Ok(skewproof_http::serve_health(bind(address)?, limits, check).await?)
}

async fn play(args: &Args) -> Result<()> {
    let log = &args.log;
    let threads = args.threads.map_or_else(process::cores, usize::from);
    if matches!(args.role, Role::Router | Role::Gateway | Role::Log) {
        crate::allocator::keep_freed_memory();
    }
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    if matches!(args.role, Role::Worker | Role::Router) {
        let workers = if args.role == Role::Worker {
            args.worker_threads
        } else {
            1
        };
        crate::allocator::huge_pages::take_once_large(threads.min(workers.into()))?;
        if args.role == Role::Worker {
            crate::allocator::give_back_after_peaks()?;
        }
    }
    match args.role {
        Role::Worker => {
            let store = args.checkpoints.open()?;
            run_worker(args.config()?, store, args.worker_threads, threads).await?
        }
        Role::Router => {
            let store = args.checkpoints.open()?;
            run_router(args.config()?, args.open_log(false).await?, store).await?
        }
        Role::Coordinator => {
            let (store, on_kafka) = (args.checkpoints.open()?, log.kafka.is_some());
            if let Some(notice) = args.checkpoints.notice(on_kafka) {
                tracing::info!("{notice}");
            }
            let policy = Policy {
                durable_checkpoints: args.checkpoints.may_replace_input(on_kafka),
                private_checkpoints: args.checkpoints.is_cloned_with_log(on_kafka),
                input_partitions: log.input_partitions,
                ..args.tuning.policy()
            };
            run_coordinator(args.config()?, args.open_log(true).await?, store, policy).await?
        }
        Role::Gateway => run_gateway(args).await?,
        Role::Log => {
            let dir = log.log_dir.as_ref().context("the log needs --log-dir")?;
            private::create_dir(dir)?;
            if let Some(existing) = skewproof_log::partitions_in(dir) {
                existing.confirm(log.input_partitions)?;
            }
            let tls = args.tls()?.map(|tls| tls.acceptor);
            retry_while_unavailable(async || {
                let listener = Listener::new(bind(args.listen())?, tls.clone());
                Ok(skewproof_log::serve(dir, log.partitions(), listener).await?)
            })
            .await?;
        }
    }
    bail!("the {} stopped by itself", args.role.name())
}

/// Returns once any of a gateway's services has ended.
async fn run_gateway(args: &Args) -> Result<()> {
    let gate = args
        .security
        .folder()
        .map(|folder| folder.gate())
        .transpose()?;
    let mut hosts = args.security.hosts(&args.config()?.advertise)?;
    hosts.siblings = args.gateway_urls.clone().into();
    let limits = args.security.connection_limits();
    let http_pool = process::batching_pool("http", args.http_threads())?;
    let address = args.http_listen;
    let http = http_pool.spawn(async move { bind(address) }).await??;
    let sql = bind(args.sql_listen)?;
    let client = run_client(args.config()?, args.open_log(false).await?, &http_pool).await?;
    let topics = args.source_topics()?;
    skewproof_connectors::check_statements(&client, topics.clone());
    let outlets = skewproof_sinks::Outlets::new(topics.default_brokers.clone());
    let sinking = skewproof_node::run_sinks(client.clone(), std::sync::Arc::new(outlets));
    let copying = skewproof_connectors::run(client.clone(), args.config()?.name, topics);
    crate::allocator::give_back_under_load(client.clone())?;
    tokio::select! {
        outcome = tokio::spawn(copying) => outcome??,
        outcome = sinking => outcome?,
        outcome = tokio::spawn(skewproof_postgres::serve(sql, client.clone(), gate.clone(), limits.clone())) => outcome??,
        outcome = http_pool.spawn(skewproof_http::serve(http, client, gate, hosts, limits)) => outcome??,
    }
    Ok(())
}
