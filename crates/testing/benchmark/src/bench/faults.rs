//! Killing or pausing a tenth of the workers at given times, as the loss of one machine would.
//! Other faults are in `sickness.rs`.
//!
//! It signals only processes on this host whose command is the one that `cluster.json` lists.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::{try_join, try_join_all};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use skewproof_load::{Endpoints, Node};
use tokio::time::{Instant, sleep_until};

use super::sickness::{Sickness, act};

/// One worker in this many is hit.
const SPACING: usize = 10;

/// The faults to inject. Times are seconds into the measured part of the run.
#[derive(Clone, Debug, clap::Args, Serialize)]
pub struct Faults {
    /// Kill a tenth of the workers at each of these seconds, and another tenth the next time.
    /// `up` starts them again, empty, unless it was given --no-restart.
    #[arg(long, value_delimiter = ',', value_name = "SECONDS,...")]
    kill_at: Vec<u32>,
    /// Pause a tenth of the workers at each of these seconds.
    #[arg(long, value_delimiter = ',', value_name = "SECONDS,...")]
    pause_at: Vec<u32>,
    /// Afflict a node by its name, all nodes of a role, the `leader`, or `broker-N`. The faults are pause, kill,
    /// tenth (of its speed), hiccup (0.3 s in every 3), flap (2 s in every 4) and restart (in turn, by SIGTERM).
    #[arg(long, value_delimiter = ',', value_name = "WHO:FAULT@SECOND,...")]
    sick: Vec<Sickness>,
    /// The folder in which `scripts/kafka` runs the brokers that --sick names.
    #[arg(long, value_name = "DIR")]
    kafka_dir: Option<PathBuf>,
    /// How many seconds a pause or a sickness lasts.
    #[arg(long, default_value_t = 20, value_name = "SECONDS")]
    pause_for: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    Tenth,
    Hiccup,
    Flap,
    Restart,
}

/// A fault that was injected.
#[derive(Serialize)]
pub struct Fault {
    pub at_s: u32,
    pub action: Action,
    /// The names of those that it hit, which under `--sick` need not be workers.
    pub workers: Vec<String>,
}

impl Fault {
    /// Who was hit, how and when.
    pub fn label(&self) -> String {
        let action = match self.action {
            Action::Kill => "killed",
            Action::Pause => "paused",
            Action::Tenth => "slowed",
            Action::Hiccup => "stalling",
            Action::Flap => "flapping",
            Action::Restart => "restarted",
        };
        match &self.workers[..] {
            [name] => format!("{name} {action} at {} s", self.at_s),
            all => format!("{} {action} at {} s", all.len(), self.at_s),
        }
    }
}

impl Faults {
    fn in_order(&self) -> Vec<(u32, Action)> {
        let kills = self.kill_at.iter().map(|&at_s| (at_s, Action::Kill));
        let pauses = self.pause_at.iter().map(|&at_s| (at_s, Action::Pause));
        let mut faults = Vec::from_iter(kills.chain(pauses));
        faults.sort_unstable();
        faults
    }

    /// Fails now if the faults could not be injected in a run of this length.
    pub fn validate(&self, cluster: &Endpoints, seconds: u32) -> Result<()> {
        if let Some(&(last, _)) = self.in_order().last() {
            ensure!(last < seconds, "a fault at {last} s is not within the run");
            victims(cluster, 0)?;
        }
        for sickness in &self.sick {
            let at_s = sickness.at_s;
            ensure!(at_s < seconds, "a fault at {at_s} s is not within the run");
            sickness.validate(cluster, self.kafka_dir.as_deref())?;
        }
        Ok(())
    }

    /// Injects every fault, and returns when the last pause has ended.
    pub async fn inject(&self, cluster_json: &Path, start: Instant) -> Result<Vec<Fault>> {
        let lasting = Duration::from_secs(self.pause_for.into());
        let inject = async |(turn, (at_s, action)): (usize, (u32, Action))| {
            sleep_until(start + Duration::from_secs(at_s.into())).await;
            // A worker that has been started again has a new process id.
            let (workers, processes): (Vec<_>, Vec<_>) =
                (victims(&Endpoints::read(cluster_json)?, turn)?.into_iter()).unzip();
            act(action, processes, lasting).await?;
            anyhow::Ok(Fault {
                at_s,
                action,
                workers,
            })
        };
        let afflict = async |sickness: Sickness| {
            sleep_until(start + Duration::from_secs(sickness.at_s.into())).await;
            let hit = sickness.afflict(cluster_json, self.kafka_dir.as_deref(), lasting);
            Ok(Fault {
                at_s: sickness.at_s,
                action: sickness.action,
                workers: hit.await?,
            })
        };
        let (mut faults, more) = try_join(
            try_join_all(self.in_order().into_iter().enumerate().map(inject)),
            try_join_all(self.sick.iter().cloned().map(afflict)),
        )
        .await?;
        faults.extend(more);
        faults.sort_by_key(|it| it.at_s);
        Ok(faults)
    }
}

/// The names and processes of a tenth of the workers that are running, rounded up.
fn victims(cluster: &Endpoints, turn: usize) -> Result<Vec<(String, Pid)>> {
    let process = |node: &Node| Some((node.id.clone(), Pid::from_raw(node.local_pid()? as i32)?));
    let workers = cluster.nodes.iter().filter(|node| node.role == "worker");
    let running = Vec::from_iter(workers.filter_map(process));
    ensure!(
        !running.is_empty(),
        "faults need workers that `up` runs on this host"
    );
    let count = running.len().div_ceil(SPACING);
    let in_turn = running.into_iter().cycle().skip(turn * count);
    Ok(in_turn.take(count).collect())
}

pub fn signal(processes: &[Pid], signal: Signal) -> Result<()> {
    let send = |&process| kill_process(process, signal).context("signalling a process");
    processes.iter().try_for_each(send)
}

/// Leaves no process paused, even if the run fails.
pub struct ResumeOnDrop(pub Vec<Pid>);

impl Drop for ResumeOnDrop {
    fn drop(&mut self) {
        for &process in &self.0 {
            // This fails only for a process that has ended.
            let _ = kill_process(process, Signal::CONT);
        }
    }
}
