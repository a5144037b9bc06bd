//! Readings of a cluster's counters, from its system tables.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use arrow::compute::kernels::cast_utils::string_to_timestamp_nanos;
use serde::Serialize;
use tokio_postgres::Client;

use super::trial::Trial;
use crate::Node;
use crate::table::Table;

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
    pub state_bytes: f64,
    pub nodes_down: Vec<String>,
    pub acknowledged: u64,
    pub own_cpu_seconds: f64,
}

#[derive(Serialize)]
pub struct Migration {
    pub view: String,
    pub started_at_s: f64,
    pub finished_at_s: Option<f64>,
    pub bytes: u64,
    pub reason: String,
}

impl Sample {
    pub async fn take(trial: &Trial, client: &Client) -> Result<Self> {
        let sql = "SELECT worker, view, records_received, bytes_received, state_bytes FROM skewproof.workers";
        let workers = Table::read(client, sql).await?;
        let nodes = Table::read(
            client,
            "SELECT node, role, state, cpu_seconds FROM skewproof.nodes",
        )
        .await?;
        let mut sample = Self {
            at_s: f64::from(trial.now_ms()) / 1000.0,
            acknowledged: trial.producers.totals.saved.load(Relaxed),
            own_cpu_seconds: process_cpu_seconds(std::process::id()).unwrap_or(0.0),
            ..Self::default()
        };
        for [worker, view, records, bytes, state_bytes] in workers.rows() {
            note(&mut sample.records_received, view, worker, records.parse()?);
            note(&mut sample.bytes_received, view, worker, bytes.parse()?);
            sample.state_bytes += state_bytes.parse::<f64>()?;
        }
        for [node, role, state, cpu_seconds] in nodes.rows() {
            note(&mut sample.cpu_seconds, role, node, cpu_seconds.parse()?);
            if matches!(state, "silent" | "cut off") {
                sample.nodes_down.push(node.to_owned());
            }
        }
        // The embedded log's server reports to nobody.
        for node in trial.cluster.nodes.iter().filter(|node| node.role == "log") {
            if let Some(seconds) = local_pid(node).and_then(process_cpu_seconds) {
                note(&mut sample.cpu_seconds, &node.role, &node.id, seconds);
            }
        }
        Ok(sample)
    }
}

fn note(groups: &mut BTreeMap<String, Counters>, group: &str, node: &str, value: f64) {
    groups
        .entry(group.to_owned())
        .or_default()
        .insert(node.to_owned(), value);
}

/// The node's process id, if that process is on this host.
fn local_pid(node: &Node) -> Option<u32> {
    let command = std::fs::read_to_string(format!("/proc/{}/cmdline", node.pid?)).ok()?;
    node.pid.filter(|_| {
        command
            .split_terminator('\0')
            .skip(1)
            .eq(node.command.iter().skip(1))
    })
}

fn process_cpu_seconds(pid: u32) -> Option<f64> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let user_and_system = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    let ticks: Option<f64> = user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum();
    Some(ticks? / rustix::param::clock_ticks_per_second() as f64)
}

/// The migrations that began after `start`, which is in seconds since the Unix epoch.
pub async fn migrations_since(client: &Client, start: f64) -> Result<Vec<Migration>> {
    let sql = "SELECT view, started_at, finished_at, bytes, reason FROM skewproof.migrations";
    let since_start =
        |text| string_to_timestamp_nanos(text).map(|nanos| nanos as f64 / 1e9 - start);
    let mut migrations = Vec::new();
    let table = Table::read(client, sql).await?;
    for [view, started_at, finished_at, bytes, reason] in table.rows() {
        migrations.push(Migration {
            view: view.to_owned(),
            started_at_s: since_start(started_at)?,
            finished_at_s: since_start(finished_at).ok(),
            bytes: bytes.parse()?,
            reason: reason.to_owned(),
        });
    }
    migrations.retain(|migration| migration.started_at_s >= 0.0);
    Ok(migrations)
}
