//! `skewproof up`: a whole cluster on one host, each node its own process.
//!
//! ```text
//! D/cluster.json     addresses and processes; there only while the cluster is
//! D/up.json          what the next `up` must know: which log, and the ports to prefer
//! D/log/             the embedded log, which must not be lost
//! D/checkpoints/     the checkpoints, which must not be lost once input has been trimmed
//! D/output/ID.log    what each node prints
//! D/locks/ID         held by that node while it runs, whoever started it
//! D/ID/              a node's own files
//! ```

mod layout;
mod ports;
mod ready;
mod saved;
mod supervisor;

use std::net::IpAddr;
use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use skewproof_load::{Access, Endpoints};

use self::layout::LocalCluster;
use self::ports::Ports;
pub use self::saved::Saved;
use self::supervisor::Supervisor;
use crate::checkpoints::Checkpoints;
use crate::credentials::{AllowedHosts, Security};
use crate::output;
use crate::tuning::Tuning;
use crate::{private, process};

#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps its files. It carries on from what is there.
    #[arg(long)]
    dir: PathBuf,
    /// Worker processes.
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(1..=10_000))]
    workers: u32,
    /// How many workers each of those runs. They share threads if there are more workers than cores.
    #[arg(long, default_value_t = 1, value_parser = crate::node::worker_threads())]
    worker_threads: u16,
    /// Router processes [default: 1, 2 from 8 workers, 4 from 64].
    #[arg(long, value_parser = value_parser!(u32).range(1..=256))]
    routers: Option<u32>,
    /// Gateway processes.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=256))]
    gateways: u32,
    /// Coordinator processes. One leads, and the others stand by.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u32).range(1..=16))]
    coordinators: u32,
    /// The IP address to listen on. With 0.0.0.0, only gateways listen beyond loopback.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1")]
    listen: IpAddr,
    /// Kafka's brokers [default: the embedded log in --dir].
    #[arg(long, value_name = "HOST:PORT,...")]
    kafka: Option<String>,
    /// Starts the names of the Kafka topics [default: made up once for --dir].
    #[arg(long, requires = "kafka")]
    kafka_prefix: Option<String>,
    /// Declares that the brokers lose no acknowledged message, although they do not run the guard.
    #[arg(long, requires = "kafka")]
    kafka_durable: bool,
    /// Partitions of the log's input, which never change [default for a new log: a multiple of the routers; at least 4, or 8 from 64 workers].
    #[arg(long, value_parser = value_parser!(u32).range(1..=1024))]
    input_partitions: Option<u32>,
    // Gains workers that refuse work instead of being killed: a backfill that had caused 86 kills
    // in 90 s caused none. Off because we cannot know a worker's share of its machine. Set it,
    // somewhat below that share, on any cluster that matters. See journal/views-apart.md.
    /// The memory that each worker may use for views. Near this size, quiet rows are frozen to disk. If
    /// that is not enough, a large view is suspended or, if none can be, input is refused.
    #[arg(long)]
    memory_limit_mib: Option<u32>,
    // Gains a bound on the disk and the store that a runaway view can fill. Off because we cannot know
    // their sizes. Set it if they are small or shared. See journal/frozen-rows.md.
    /// The most that each worker may hold in frozen rows, outside its memory. With 0, no row freezes.
    #[arg(long)]
    frozen_limit_mib: Option<u32>,
    // Gains a fault that lasts, which is nothing to measure. Off because a cluster should heal by
    // itself. Turn it on to test or watch recovery on the survivors, or to start nodes by hand. See
    // journal/processes.md.
    /// Leave dead nodes dead.
    #[arg(long)]
    no_restart: bool,
    #[command(flatten)]
    checkpoints: Checkpoints,
    #[command(flatten)]
    tuning: Tuning,
    #[command(flatten)]
    security: Security,
}

impl Args {
    fn all_workers(&self) -> u32 {
        self.workers * u32::from(self.worker_threads)
    }

    /// The defaults, on the embedded log.
    pub fn new(dir: PathBuf, workers: u32, names: AllowedHosts) -> Self {
        let mut security = Security::default();
        security.names = names;
        Self {
            dir,
            workers,
            worker_threads: 1,
            routers: None,
            gateways: 1,
            coordinators: 1,
            listen: [127, 0, 0, 1].into(),
            kafka: None,
            kafka_prefix: None,
            kafka_durable: false,
            input_partitions: None,
            memory_limit_mib: None,
            frozen_limit_mib: None,
            no_restart: false,
            checkpoints: Checkpoints::default(),
            tuning: Tuning::default(),
            security,
        }
    }
}

pub async fn run(args: Args) -> Result<()> {
    with_cluster(&args, async |endpoints| {
        output::say(format_args!(
            "Ready with {} workers. Details are in {}.",
            args.all_workers(),
            args.dir.join("cluster.json").display()
        ));
        for (sql, http) in endpoints.sql.iter().zip(&endpoints.http) {
            output::say(format_args!("  psql '{sql}'\n  {http}"));
        }
        std::future::pending().await
    })
    .await
}

/// Runs a cluster until `once_ready` ends or a signal comes, and then stops every node.
///
/// Poll it on the main thread: the kernel ends the nodes when the thread that started them ends.
pub async fn with_cluster(
    args: &Args,
    once_ready: impl AsyncFnOnce(&Endpoints) -> Result<()>,
) -> Result<()> {
    args.security.check_listening_on(args.listen)?;
    let access = args
        .security
        .folder()
        .map(|folder| Access::of_node(&folder))
        .transpose()?;
    let mut told_to_stop = std::pin::pin!(process::told_to_stop()?);
    let dir = std::path::absolute(&args.dir)?;
    for folder in [&dir, &dir.join("locks"), &dir.join("output")] {
        private::create_dir(folder)?;
    }
    let _lock = process::lock(&dir.join("up.lock"))?;
    supervisor::stop_all(&dir)?;

    let mut saved = Saved::load(&dir, args.kafka.is_some(), &args.kafka_prefix)?;
    let checkpoints = args.checkpoints.or_in(&dir.join("checkpoints"))?;
    // A mistake in its settings is shown here, and not only in the nodes' output.
    checkpoints.location().check()?;
    checkpoints.open()?;
    let mut ports = Ports::new(args.listen, saved.first_port);
    let layout = LocalCluster::new(
        args,
        &dir,
        saved.kafka_prefix.as_deref(),
        &checkpoints,
        || ports.take(),
    )?;
    saved.first_port = ports.first();
    saved.store(&dir)?;
    if args.kafka.is_none() {
        output::note(format_args!(
            "Using the embedded log in {}. It is fsynced, but not replicated.",
            dir.join("log").display()
        ));
    }
    if let Some(notice) = checkpoints.notice(args.kafka.is_some()) {
        output::note(notice);
    }

    let mut supervisor = Supervisor::new(&dir, &layout, !args.no_restart)?;
    tokio::select! {
        biased;
        () = &mut told_to_stop => return Ok(()),
        outcome = supervisor.watch() => return outcome,
        () = ready::wait(&layout, access.as_ref()) => {}
    }
    supervisor.publish()?;
    let endpoints = Endpoints::read(&dir.join("cluster.json"))?;
    tokio::select! {
        biased;
        () = told_to_stop => Ok(()),
        outcome = supervisor.watch() => outcome,
        outcome = once_ready(&endpoints) => outcome,
    }
}
