//! The flags by which a tool finds what a stopped cluster has stored: those of `up`, or of `node`.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use skewproof_checkpoint::Store;
use skewproof_log::{Durability, Location, Log, LogError, Partitions};

use crate::checkpoints::Checkpoints;
use crate::credentials::Security;
use crate::up::Saved;
use crate::{private, process};

const STOP_IT: &str = "stop the cluster first";

#[derive(clap::Args)]
pub struct StoppedCluster {
    /// The --dir of a cluster that `up` runs.
    #[arg(long)]
    dir: Option<PathBuf>,
    /// For a deployment on the embedded log, the --log-dir of the node that keeps it.
    #[arg(long, env = "SKEWPROOF_LOG_DIR")]
    log_dir: Option<PathBuf>,
    /// Kafka's brokers, if they hold the log.
    #[arg(long, env = "SKEWPROOF_KAFKA", value_name = "HOST:PORT,...")]
    kafka: Option<String>,
    /// Starts the names of the Kafka topics [default: what --dir records, or else skewproof].
    #[arg(long, env = "SKEWPROOF_KAFKA_PREFIX")]
    kafka_prefix: Option<String>,
    /// Declares that the brokers lose no acknowledged message, although they do not run the guard.
    #[arg(long, env = "SKEWPROOF_KAFKA_DURABLE")]
    kafka_durable: bool,
    #[command(flatten)]
    checkpoints: Checkpoints,
    #[command(flatten)]
    security: Security,
}

impl StoppedCluster {
    /// Keeps `up` from starting until the result is dropped.
    pub fn lock(&self) -> Result<Option<File>> {
        let Some(dir) = &self.dir else {
            return Ok(None);
        };
        ensure!(Saved::exists(dir), "{} holds no cluster", dir.display());
        Ok(Some(process::lock(&dir.join("up.lock")).context(STOP_IT)?))
    }

    /// Like [`Self::lock`], but first makes the directory of `up` if it is new.
    pub fn create_dir(&self) -> Result<Option<File>> {
        if let Some(dir) = self.dir.as_ref().filter(|dir| !Saved::exists(dir)) {
            private::create_dir(dir)?;
            Saved::load(dir, self.kafka.is_some(), &self.kafka_prefix)?.store(dir)?;
        }
        self.lock()
    }

    pub fn is_on_kafka(&self) -> bool {
        self.kafka.is_some()
    }

    pub fn open_store(&self) -> Result<Store> {
        let Some(dir) = &self.dir else {
            ensure!(
                self.checkpoints.is_given(),
                "give the cluster's --dir or --checkpoints"
            );
            return self.checkpoints.open();
        };
        self.checkpoints.or_in(&dir.join("checkpoints"))?.open()
    }

    /// Opens the log. It must exist, unless this is given the number of input partitions for a new one.
    pub async fn open_log(&self, create: Option<u32>) -> Result<Arc<dyn Log>> {
        let partitions = Partitions {
            input: create.unwrap_or(1),
        };
        let prefix = match &self.dir {
            Some(dir) => Saved::load(dir, self.kafka.is_some(), &self.kafka_prefix)?.kafka_prefix,
            None => self.kafka_prefix.clone(),
        };
        if let Some(addresses) = self.kafka.clone() {
            let location = Location::Kafka {
                brokers: self.security.brokers(addresses)?,
                prefix: prefix.unwrap_or("skewproof".into()),
                durability: Durability::declared_if(self.kafka_durable),
            };
            return Ok(skewproof_log::open(&location, partitions, create.is_some()).await?);
        }
        let dir = (self.dir.as_ref().map(|dir| dir.join("log")))
            .or(self.log_dir.clone())
            .context("give the cluster's --dir, --log-dir or --kafka")?;
        ensure!(
            create.is_some() || dir.join("label").exists(),
            "{} holds no log",
            dir.display()
        );
        match skewproof_log::open_files(&dir, partitions) {
            Err(error @ LogError::Unavailable(_)) => Err(error).context(STOP_IT),
            opened => Ok(opened?),
        }
    }
}
