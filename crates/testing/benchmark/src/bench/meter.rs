//! Readings of a cluster's counters, from its system tables.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use serde::Serialize;
use skewproof_load::Connection;
use skewproof_load::table::Table;
use tokio_postgres::Client;

use super::footprint::OnDisk;
use super::trial::Trial;

/// A counter of each node, by name.
pub type Counters = BTreeMap<String, f64>;

/// The counters at one moment.
#[derive(Clone, Default)]
pub struct Sample {
    pub at_s: f64,
    /// By view.
    pub records_received: BTreeMap<String, Counters>,
    /// By view.
    pub bytes_received: BTreeMap<String, Counters>,
    /// By role.
    pub cpu_seconds: BTreeMap<String, Counters>,
    /// By worker, over all views.
    pub state_bytes: Counters,
    pub frozen_bytes: f64,
    /// The resident memory of all nodes.
    pub memory_bytes: f64,
    /// The same by role.
    pub memory_by_role: Counters,
    /// That of the largest gateway.
    pub gateway_bytes: f64,
    pub on_disk: OnDisk,
    pub rows_delivered: u64,
    pub nodes_down: Vec<String>,
    pub acknowledged: u64,
    pub own_cpu_seconds: f64,
}

/// Its times are seconds since the Unix epoch when read, and seconds into the run in a report.
#[derive(Serialize)]
pub struct Migration {
    pub view: String,
    pub started_at_s: f64,
    pub finished_at_s: Option<f64>,
    pub bytes: u64,
    pub reason: String,
}

/// Everything that has been read so far.
#[derive(Default)]
pub struct Meter {
    pub samples: Vec<Sample>,
    /// The cluster lists only its latest migrations, so they are collected as the run goes.
    pub migrations: Vec<Migration>,
}

impl Meter {
    /// Adds a sample, and the migrations that are new or have made progress.
    pub async fn read(&mut self, trial: &Trial) -> Result<()> {
        let read = async |client: &Connection| {
            Ok((
                Sample::take(trial, client).await?,
                migrations(client).await?,
            ))
        };
        let (sample, listed) = trial.persist(read).await?;
        self.samples.push(sample);
        self.migrations.retain(|old| {
            let is_same =
                |new: &Migration| new.view == old.view && new.started_at_s == old.started_at_s;
            !listed.iter().any(is_same)
        });
        self.migrations.extend(listed);
        Ok(())
    }

    /// Keeps what came after `warm_up_s` of a run that began at `began_s` since the Unix epoch, and
    /// counts times from that moment.
    pub fn skip_warm_up(&mut self, began_s: f64, warm_up_s: f64) {
        self.samples.retain(|sample| sample.at_s >= warm_up_s);
        for sample in &mut self.samples {
            sample.at_s -= warm_up_s;
        }
        for migration in &mut self.migrations {
            migration.started_at_s -= began_s + warm_up_s;
            migration.finished_at_s = migration
                .finished_at_s
                .map(|at_s| at_s - began_s - warm_up_s);
        }
        self.migrations
            .retain(|migration| migration.started_at_s >= 0.0);
    }
}

impl Sample {
    async fn take(trial: &Trial, client: &Client) -> Result<Self> {
        let sql = "SELECT worker, view, records_received, bytes_received, state_bytes, frozen_bytes FROM skewproof.workers";
        let workers = Table::read(client, sql).await?;
        let nodes = Table::read(
            client,
            "SELECT node, role, state, cpu_seconds, memory_bytes FROM skewproof.nodes",
        )
        .await?;
        let mut sample = Self {
            at_s: f64::from(trial.now_ms()) / 1000.0,
            acknowledged: trial.producers.totals.saved.load(Relaxed),
            rows_delivered: trial.rows_delivered.load(Relaxed),
            own_cpu_seconds: process_cpu_seconds(std::process::id()).unwrap_or(0.0),
            on_disk: OnDisk::read(&trial.cluster).await,
            ..Self::default()
        };
        for [worker, view, records, bytes, state_bytes, frozen_bytes] in workers.rows() {
            sample.frozen_bytes += frozen_bytes.parse::<f64>()?;
            note(&mut sample.records_received, view, worker, records.parse()?);
            note(&mut sample.bytes_received, view, worker, bytes.parse()?);
            *sample.state_bytes.entry(worker.to_owned()).or_default() +=
                state_bytes.parse::<f64>()?;
        }
        for [node, role, state, cpu_seconds, memory_bytes] in nodes.rows() {
            *sample.memory_by_role.entry(role.into()).or_default() +=
                memory_bytes.parse::<f64>()?;
            if role == "gateway" {
                sample.gateway_bytes = sample.gateway_bytes.max(memory_bytes.parse()?);
            }
            note(&mut sample.cpu_seconds, role, node, cpu_seconds.parse()?);
            if matches!(state, "silent" | "cut off") {
                sample.nodes_down.push(node.to_owned());
            }
        }
        // The embedded log's server reports to nobody.
        for node in trial.cluster.nodes.iter().filter(|node| node.role == "log") {
            if let Some(seconds) = node.local_pid().and_then(process_cpu_seconds) {
                note(&mut sample.cpu_seconds, &node.role, &node.id, seconds);
            }
            let memory = node.local_pid().and_then(process_memory_bytes);
            (sample.memory_by_role).extend(memory.map(|bytes| (node.role.clone(), bytes)));
        }
        sample.memory_bytes = sample.memory_by_role.values().sum();
        Ok(sample)
    }
}

fn note(groups: &mut BTreeMap<String, Counters>, group: &str, node: &str, value: f64) {
    groups
        .entry(group.to_owned())
        .or_default()
        .insert(node.to_owned(), value);
}

fn process_cpu_seconds(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<f64> = user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks? / rustix::param::clock_ticks_per_second() as f64)
}

fn process_memory_bytes(pid: u32) -> Option<f64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let kibibytes = status.split_once("RssAnon:")?.1.split_whitespace().next()?;
    Some(kibibytes.parse::<f64>().ok()? * 1024.0)
}

async fn migrations(client: &Client) -> Result<Vec<Migration>> {
    let sql = "SELECT view, started_at, finished_at, bytes, reason FROM skewproof.migrations";
    let in_seconds = |text| string_to_timestamp_nanos(text).map(|nanos| nanos as f64 / 1e9);
    let mut migrations = Vec::new();
    let table = Table::read(client, sql).await?;
    for [view, started_at, finished_at, bytes, reason] in table.rows() {
        migrations.push(Migration {
            view: view.to_owned(),
            started_at_s: in_seconds(started_at)?,
            finished_at_s: in_seconds(finished_at).ok(),
            bytes: bytes.parse()?,
            reason: reason.to_owned(),
        });
    }
    Ok(migrations)
}
