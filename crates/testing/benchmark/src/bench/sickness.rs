//! Making one node or broker sick at a given time, or restarting a role's nodes in turn.

use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use rustix::process::{Pid, Signal};
use serde::Serialize;
use skewproof_load::Endpoints;
use tokio::time::{Instant, sleep, sleep_until};

use super::faults::{Action, ResumeOnDrop, signal};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A node takes up to a minute to hand its work over.
const RESTART_LIMIT: Duration = Duration::from_secs(90);
/// The time that a restarted node has to get work again, before the next is stopped.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const LEADER: &str = "SELECT node FROM skewproof.nodes WHERE role = 'coordinator' AND state = 'up'";

/// One `WHO:FAULT@SECOND`.
#[derive(Clone, Debug, Serialize)]
pub struct Sickness {
    /// A node's name, a role for all its nodes, `leader`, or `broker-N`.
    pub who: String,
    pub action: Action,
    pub at_s: u32,
}

impl FromStr for Sickness {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = || {
            let (who, rest) = text.split_once(':')?;
            let (action, at_s) = rest.split_once('@')?;
            Some(Self {
                who: who.into(),
                action: Action::from_str(action, false).ok()?,
                at_s: at_s.parse().ok()?,
            })
        };
        parse().ok_or_else(|| "expected WHO:FAULT@SECOND, such as router-1:tenth@30".into())
    }
}

impl Sickness {
    /// Fails if it names nothing that can be signalled.
    pub fn validate(&self, cluster: &Endpoints, kafka_dir: Option<&Path>) -> Result<()> {
        let is_broker = self.who.starts_with("broker-");
        ensure!(
            !is_broker || self.action != Action::Restart,
            "only `scripts/kafka` can restart a broker"
        );
        let who = if self.who == "leader" {
            "coordinator"
        } else {
            &self.who
        };
        find(cluster, kafka_dir, who).map(drop)
    }

    /// Begins now, and returns the names of those that it has hit once they are well or dead.
    pub async fn afflict(
        &self,
        cluster_json: &Path,
        kafka_dir: Option<&Path>,
        lasting: Duration,
    ) -> Result<Vec<String>> {
        let (cluster, mut who) = (Endpoints::read(cluster_json)?, self.who.clone());
        if who == "leader" {
            let leaders = cluster.connect(0).await?.query(LEADER, &[]).await?;
            who = leaders
                .first()
                .context("no coordinator leads")?
                .try_get(0)?;
        }
        let (names, processes): (Vec<_>, Vec<_>) =
            find(&cluster, kafka_dir, &who)?.into_iter().unzip();
        if self.action == Action::Restart {
            for name in &names {
                restart(cluster_json, name).await?;
            }
        } else {
            act(self.action, processes, lasting).await?;
        }
        Ok(names)
    }
}

/// Does anything but a restart to these processes.
pub async fn act(action: Action, processes: Vec<Pid>, lasting: Duration) -> Result<()> {
    let millis = Duration::from_millis;
    let (stopped, period) = match action {
        Action::Kill | Action::Restart => return signal(&processes, Signal::KILL),
        Action::Pause => (lasting, lasting),
        Action::Tenth => (millis(90), millis(100)),
        Action::Hiccup => (millis(300), millis(3000)),
        Action::Flap => (millis(2000), millis(4000)),
    };
    let (processes, end) = (ResumeOnDrop(processes), Instant::now() + lasting);
    while Instant::now() < end {
        signal(&processes.0, Signal::STOP)?;
        sleep(stopped).await;
        signal(&processes.0, Signal::CONT)?;
        sleep_until(end.min(Instant::now() + period - stopped)).await;
    }
    Ok(())
}

/// Tells a node to stop, and waits until `up` has started it again.
async fn restart(cluster_json: &Path, name: &str) -> Result<()> {
    let process = || anyhow::Ok(find(&Endpoints::read(cluster_json)?, None, name)?[0].1);
    let (old, deadline) = (process()?, Instant::now() + RESTART_LIMIT);
    signal(&[old], Signal::TERM)?;
    while !process().is_ok_and(|it| it != old) {
        ensure!(Instant::now() < deadline, "{name} has not started again");
        sleep(POLL_INTERVAL).await;
    }
    sleep(SETTLING_TIME).await;
    Ok(())
}

/// The running processes that have this name or role. There is at least one.
fn find(cluster: &Endpoints, kafka_dir: Option<&Path>, who: &str) -> Result<Vec<(String, Pid)>> {
    if who.starts_with("broker-") {
        let dir = kafka_dir.context("a broker's fault needs --kafka-dir")?;
        let process = broker(&dir.join(who))
            .ok_or_else(|| anyhow!("{who} is not running in {}", dir.display()))?;
        return Ok(vec![(who.into(), process)]);
    }
    let nodes = (cluster.nodes.iter()).filter(|it| it.id == who || it.role == who);
    let found =
        nodes.filter_map(|it| Some((it.id.clone(), Pid::from_raw(it.local_pid()? as i32)?)));
    Some(Vec::from_iter(found))
        .filter(|it| !it.is_empty())
        .with_context(|| format!("`up` runs no {who} on this host"))
}

/// The broker that `scripts/kafka` has started in this folder. It keeps its pid file open, which tells
/// it from a later process with the same id.
fn broker(folder: &Path) -> Option<Pid> {
    let file = folder.join("pid").canonicalize().ok()?;
    let pid = std::fs::read_to_string(&file).ok()?.trim().parse().ok()?;
    let mut open = std::fs::read_dir(format!("/proc/{pid}/fd")).ok()?.flatten();
    let has_it_open = open.any(|it| std::fs::read_link(it.path()).is_ok_and(|it| it == file));
    Pid::from_raw(pid).filter(|_| has_it_open)
}
