//! `skewproof backup` and `skewproof restore`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{CommandFactory, FromArgMatches};
use serde::Deserialize;
use skewproof_backup::{Backups, Progress};
use skewproof_checkpoint::{Location, Store};
use skewproof_log::Log;

use crate::checkpoints::Checkpoints;
use crate::credentials::Security;
use crate::node::LogArgs;
use crate::stopped::StoppedCluster;
use crate::{Command, output, private};

const REPORT_INTERVAL: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The cluster.json of a cluster that `up` runs. For a deployment, give a coordinator's flags
    /// for the log and the checkpoints instead.
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Where to keep the backup: a folder, or s3://BUCKET/PREFIX. What earlier backups have put
    /// there is not copied again.
    #[arg(long, value_name = "URL|FOLDER")]
    to: Location,
    /// Like --checkpoints-settings, for that bucket.
    #[arg(long, value_name = "FILE")]
    backup_settings: Option<PathBuf>,
    #[command(flatten)]
    log: LogArgs,
    #[command(flatten)]
    checkpoints: Checkpoints,
    #[command(flatten)]
    security: Security,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// Where the backups are: a folder, or s3://BUCKET/PREFIX.
    #[arg(long, value_name = "URL|FOLDER")]
    from: Location,
    /// Like --checkpoints-settings, for that bucket.
    #[arg(long, value_name = "FILE")]
    backup_settings: Option<PathBuf>,
    /// The version of the backup to restore [default: the newest].
    #[arg(long)]
    version: Option<u64>,
    /// How many input partitions the new cluster has [default: as many as the original, which is the least].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    input_partitions: Option<u32>,
    #[command(flatten)]
    cluster: StoppedCluster,
}

pub async fn backup(args: BackupArgs) -> Result<()> {
    private::restrict_new_files();
    let (log, store) = match &args.cluster {
        Some(file) => {
            (storage_of(file).await).with_context(|| format!("reading {}", file.display()))?
        }
        None => (
            args.log.open(&args.security, false).await?,
            args.checkpoints.open()?,
        ),
    };
    let (backups, progress) = (open(&args.to, &args.backup_settings)?, Progress::default());
    let taking = skewproof_backup::take(log, &store, &backups, &progress);
    let version = showing(&progress, taking).await;
    let version = version.with_context(|| format!("no backup was made in {}", args.to))?;
    output::say(format_args!("Backed up version {version} to {}.", args.to));
    Ok(())
}

pub async fn restore(args: RestoreArgs) -> Result<()> {
    private::restrict_new_files();
    let failure = || format!("cannot restore from {}", args.from);
    if let Location::Folder(folder) = &args.from {
        ensure!(folder.is_dir(), "{}: there is no such folder", failure());
    }
    let backups = open(&args.from, &args.backup_settings)?;
    let backup = backups.open(args.version).await.with_context(failure)?;
    let had = backup.state.input_partitions().unwrap_or(1);
    let partitions = args.input_partitions.unwrap_or(had);
    ensure!(
        partitions >= had,
        "{}: the backup has {had} input partitions, and a restore can only add to them",
        failure()
    );
    let _lock = args.cluster.create_dir()?;
    let store = args.cluster.open_store()?;
    let log = args.cluster.open_log(Some(partitions)).await?;
    let progress = Progress::default();
    let locks = args
        .cluster
        .is_on_kafka()
        .then(skewproof_backup::folder_for_locks);
    let log = (log, partitions, locks.as_deref());
    let restoring = skewproof_backup::restore((&backups, &backup), log, &store, &progress);
    showing(&progress, restoring).await.with_context(failure)?;
    let version = backup.state.head();
    output::say(format_args!(
        "Restored version {version}. You can start the cluster."
    ));
    Ok(())
}

fn open(location: &Location, settings: &Option<PathBuf>) -> Result<Backups> {
    let store = skewproof_checkpoint::open(location, settings.as_deref());
    Ok(Backups::new(
        &store.with_context(|| format!("opening {location}"))?,
    ))
}

/// The log and the store that the coordinators in a `cluster.json` were started with.
async fn storage_of(file: &Path) -> Result<(Arc<dyn Log>, Store)> {
    #[derive(Deserialize)]
    struct Cluster {
        nodes: Vec<Node>,
    }
    #[derive(Deserialize)]
    struct Node {
        role: String,
        command: Vec<String>,
    }
    let Cluster { nodes } = serde_json::from_slice(&std::fs::read(file)?)?;
    let coordinator = nodes.into_iter().find(|node| node.role == "coordinator");
    // `up` hides these two variables from its nodes. They may be about another cluster.
    let as_under_up = |node: clap::Command| {
        (node.mut_arg("kafka", |it| it.env(None))).mut_arg("credentials", |it| it.env(None))
    };
    let parser = Command::command().mut_subcommand("node", as_under_up);
    let words = coordinator.context("it lists no coordinator")?.command;
    match Command::from_arg_matches(&parser.try_get_matches_from(words)?)? {
        Command::Node(node) => node.open_storage().await,
        _ => anyhow::bail!("its coordinator's command is not `skewproof node`"),
    }
}

/// Reports `progress` while `work` runs, and when it has succeeded.
async fn showing<T>(progress: &Progress, work: impl Future<Output = Result<T>>) -> Result<T> {
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(REPORT_INTERVAL, &mut work).await {
            Ok(outcome) => return outcome.inspect(|_| output::note(progress)),
            Err(_) => output::note(progress),
        }
    }
}
