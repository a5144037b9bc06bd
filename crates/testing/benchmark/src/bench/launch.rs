//! A cluster of the benchmark's own, started with `skewproof up`.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use skewproof_load::SERVER_VARIABLE;
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::signal::unix::{SignalKind, signal};

const START_TIMEOUT: Duration = Duration::from_secs(180);

/// What to pass to `up`.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Launch {
    /// How many worker processes to start.
    #[arg(long, default_value_t = 16)]
    workers: u32,
    /// How many workers each of those runs. [default: 1]
    #[arg(long)]
    worker_threads: Option<u16>,
    /// How many routers. [default: as for `up`]
    #[arg(long)]
    routers: Option<u32>,
    /// How many gateways. [default: as for `up`]
    #[arg(long)]
    gateways: Option<u32>,
    /// Keep the log on these Kafka brokers.
    #[arg(long)]
    kafka: Option<String>,
    /// `hash`, `hash:VARIABLE`, `static` or `skew-aware`. [default: as for `up`]
    #[arg(long)]
    partitioning: Option<String>,
    /// Where to make the cluster's folder, which is removed afterwards. [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// More arguments for `up`, after `--`.
    #[arg(last = true)]
    up_arguments: Vec<String>,
}

pub struct LocalCluster {
    up: Child,
    dir: TempDir,
}

impl LocalCluster {
    pub fn spawn(launch: &Launch) -> Result<Self> {
        let parent = launch.dir.clone().unwrap_or_else(std::env::temp_dir);
        std::fs::create_dir_all(&parent)?;
        let dir = TempDir::with_prefix_in("skewproof-bench-", parent)?;
        let server = std::env::var_os(SERVER_VARIABLE).context("run this as `skewproof bench`")?;
        let mut up = Command::new(server);
        up.arg("up").arg("--dir").arg(dir.path());
        for (flag, value) in [
            ("--workers", Some(launch.workers.to_string())),
            (
                "--worker-threads",
                launch.worker_threads.map(|it| it.to_string()),
            ),
            ("--routers", launch.routers.map(|count| count.to_string())),
            ("--gateways", launch.gateways.map(|count| count.to_string())),
            ("--kafka", launch.kafka.clone()),
            ("--partitioning", launch.partitioning.clone()),
        ] {
            up.args(value.iter().flat_map(|value| [flag, value]));
        }
        up.args(&launch.up_arguments)
            .stdin(Stdio::null())
            .stdout(std::io::stderr());
        Ok(Self {
            up: up.spawn().context("starting a cluster")?,
            dir,
        })
    }

    /// Waits for the cluster's `cluster.json`, and returns its path.
    pub async fn ready(&mut self) -> Result<PathBuf> {
        let path = self.dir.path().join("cluster.json");
        let deadline = tokio::time::Instant::now() + START_TIMEOUT;
        while !path.exists() {
            if let Some(status) = self.up.try_wait()? {
                bail!("the cluster did not start: {status}");
            }
            if tokio::time::Instant::now() > deadline {
                bail!("the cluster was not ready after {START_TIMEOUT:?}");
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(path)
    }

    pub async fn stop(mut self) -> Result<()> {
        if let Some(pid) = self.up.id().and_then(|id| Pid::from_raw(id as i32)) {
            kill_process(pid, Signal::TERM)?;
        }
        self.up.wait().await?;
        Ok(self.dir.close()?)
    }
}

/// The run was ended by a signal.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

/// Waits for Ctrl-C or SIGTERM, so that the cluster can be stopped and not left behind.
pub async fn interrupted() -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        outcome = tokio::signal::ctrl_c() => Ok(outcome?),
        _ = terminate.recv() => Ok(()),
    }
}
