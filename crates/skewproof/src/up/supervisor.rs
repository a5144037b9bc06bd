//! Starts a layout's nodes, restarts those that die, and keeps `cluster.json` true.
//!
//! A node that someone else started from its `command` is found by its lock. It is listed, left to
//! run, and stopped with the rest.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Serialize;
use serde_json::json;
use tokio::signal::unix::{self, SignalKind};

use super::layout::{LocalCluster, Node};
use crate::process;

const FIRST_PAUSE: Duration = Duration::from_millis(100);
/// The pause before a restart doubles up to this while a node keeps failing by itself.
const MAX_PAUSE: Duration = Duration::from_secs(5);
const STOP_TIMEOUT: Duration = Duration::from_secs(60);

/// Dropping it stops every node.
pub struct Supervisor<'a> {
    dir: &'a Path,
    layout: &'a LocalCluster,
    members: Vec<Member<'a>>,
    restart: bool,
    /// Whether the cluster has been ready. Until then a node's failure is the cluster's.
    published: bool,
    child_ended: unix::Signal,
}

#[derive(Serialize)]
struct Member<'a> {
    #[serde(flatten)]
    node: &'a Node,
    /// Its latest process, which may have ended.
    pid: u32,
    #[serde(skip)]
    child: Option<Child>,
    /// When it last started or ended.
    #[serde(skip)]
    since: Instant,
    #[serde(skip)]
    pause: Duration,
}

impl<'a> Supervisor<'a> {
    pub fn new(dir: &'a Path, layout: &'a LocalCluster, restart: bool) -> Result<Self> {
        let member = |node| Member {
            node,
            pid: 0,
            child: None,
            since: Instant::now(),
            pause: FIRST_PAUSE,
        };
        let members = layout.nodes.iter().map(member).collect();
        let child_ended = unix::signal(SignalKind::child())?;
        let mut supervisor = Self {
            dir,
            layout,
            members,
            restart,
            published: false,
            child_ended,
        };
        supervisor.members.iter_mut().try_for_each(Member::start)?;
        Ok(supervisor)
    }

    /// Looks after the nodes. It ends only if one fails before the cluster is ready. Cancel-safe.
    pub async fn watch(&mut self) -> Result<()> {
        loop {
            self.look()?;
            let any_down = self.members.iter().any(|member| member.child.is_none());
            tokio::select! {
                _ = self.child_ended.recv() => {}
                () = tokio::time::sleep(FIRST_PAUSE), if any_down => {}
            }
        }
    }

    fn look(&mut self) -> Result<()> {
        let mut changed = false;
        for member in &mut self.members {
            let (node, pid) = (member.node, member.pid);
            if let Some(status) = member.reap() {
                let output = node.output.display();
                if !self.published && (!self.restart || status.code().is_some()) {
                    bail!(
                        "{} ended ({status}). The end of {output}:\n{}",
                        node.id,
                        last_lines(&node.output)
                    );
                }
                tracing::warn!("{} ended ({status}); see {output}", node.id);
            }
            if member.child.is_none() {
                member.revive(self.restart);
            }
            changed |= member.pid != pid;
        }
        // A full disk must not stop the cluster.
        if changed
            && self.published
            && let Err(error) = self.publish()
        {
            tracing::warn!("{error:#}");
        }
        Ok(())
    }

    /// Writes `cluster.json` atomically, now and whenever a node's process changes.
    pub fn publish(&mut self) -> Result<()> {
        self.published = true;
        let gateways = self.layout.gateways.iter();
        let cluster = json!({
            "sql": gateways.clone().map(|gateway| self.layout.sql_url(gateway)).collect::<Vec<_>>(),
            "http": gateways.map(|gateway| self.layout.http_url(gateway)).collect::<Vec<_>>(),
            "credentials": self.layout.credentials,
            "nodes": self.members,
        });
        let (draft, path) = (
            self.dir.join("cluster.json.new"),
            self.dir.join("cluster.json"),
        );
        let written =
            fs::write(&draft, format!("{cluster:#}\n")).and_then(|()| fs::rename(&draft, &path));
        written.with_context(|| format!("writing {}", path.display()))
    }
}

impl Drop for Supervisor<'_> {
    fn drop(&mut self) {
        // These fail only for a process that has already ended.
        for child in self
            .members
            .iter_mut()
            .filter_map(|member| member.child.as_mut())
        {
            let _ = child.kill();
        }
        for child in self
            .members
            .iter_mut()
            .filter_map(|member| member.child.as_mut())
        {
            let _ = child.wait();
        }
        if let Err(error) = stop_all(self.dir) {
            tracing::warn!("{error:#}");
        }
    }
}

impl Member<'_> {
    fn start(&mut self) -> Result<()> {
        self.since = Instant::now();
        let Node {
            id,
            dir,
            output,
            command,
            ..
        } = self.node;
        let spawn = || {
            fs::create_dir_all(dir)?;
            let output = File::options().create(true).append(true).open(output)?;
            Command::new(&command[0])
                .args(&command[1..])
                .env_remove("SKEWPROOF_KAFKA")
                .env_remove("SKEWPROOF_CREDENTIALS")
                .env(process::PARENT_VARIABLE, std::process::id().to_string())
                .stdin(Stdio::null())
                .stdout(output.try_clone()?)
                .stderr(output)
                .spawn()
        };
        let child = spawn().with_context(|| format!("starting {id}"))?;
        (self.pid, self.child) = (child.id(), Some(child));
        Ok(())
    }

    /// How its process ended, if it just has.
    fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        let killed =
            std::os::unix::process::ExitStatusExt::signal(&status) == Some(Signal::KILL.as_raw());
        let keeps_failing = !killed && self.since.elapsed() < MAX_PAUSE;
        self.pause = if keeps_failing {
            MAX_PAUSE.min(2 * self.pause)
        } else {
            FIRST_PAUSE
        };
        (self.child, self.since) = (None, Instant::now());
        Some(status)
    }

    fn revive(&mut self, restart: bool) {
        if let Some(pid) = process::holder(&self.node.lock) {
            self.pid = pid.as_raw_pid().cast_unsigned();
        } else if restart
            && self.since.elapsed() >= self.pause
            && let Err(error) = self.start()
        {
            tracing::warn!("{error:#}");
            self.pause = MAX_PAUSE;
        }
    }
}

/// Withdraws `cluster.json`, and kills every node that runs in `dir`, whoever started it.
pub fn stop_all(dir: &Path) -> Result<()> {
    match fs::remove_file(dir.join("cluster.json")) {
        Err(error) if error.kind() != ErrorKind::NotFound => {
            return Err(error).context("removing cluster.json");
        }
        _ => {}
    }
    let started = Instant::now();
    loop {
        let locks = fs::read_dir(dir.join("locks"))?.flatten();
        let running: Vec<Pid> = locks
            .filter_map(|lock| process::holder(&lock.path()))
            .collect();
        if running.is_empty() {
            return Ok(());
        }
        ensure!(
            started.elapsed() < STOP_TIMEOUT,
            "these processes do not end: {running:?}"
        );
        for pid in running {
            // It may have just ended. If it cannot be killed, the time limit says so.
            let _ = kill_process(pid, Signal::KILL);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn last_lines(path: &Path) -> String {
    let text = fs::read_to_string(path).unwrap_or_default();
    let lines: Vec<_> = text.lines().collect();
    lines[lines.len().saturating_sub(10)..].join("\n")
}
