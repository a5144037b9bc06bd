//! A real [`Host`]: TCP, the system's clock, and a witness file.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::sync::{mpsc, watch};

use super::tcp::Outbound;
use crate::node::Address;
use crate::{Host, Mark, Usage, wire};

const WITNESS_FILE: &str = "witness";
/// More than any mark needs.
const WITNESS_BYTES: usize = 28;
const WITNESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct Machine {
    pub outbound: Outbound,
    /// Messages to the node's own address skip the network.
    pub own: (Address, mpsc::Sender<Bytes>),
    pub witnessed: Option<Mark>,
    pub marks: watch::Sender<Mark>,
}

impl Host for Machine {
    fn send(&self, to: &str, message: Bytes) {
        if to != &*self.own.0 {
            self.outbound.send(to, message);
        } else if self.own.1.try_send(message).is_err() {
            tracing::debug!("dropped a message: the inbox is full");
        }
    }

    fn wall_micros(&self) -> i64 {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        since_epoch.as_micros().try_into().unwrap_or(i64::MAX)
    }

    fn usage(&self) -> Usage {
        let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        let cpu_seconds = cpu.tv_sec as f64 + cpu.tv_nsec as f64 / 1e9;
        Usage {
            cpu_seconds,
            memory_bytes: private_memory().unwrap_or(0),
        }
    }

    fn witnessed(&self) -> Option<Mark> {
        self.witnessed
    }

    fn witness(&self, mark: Mark) {
        self.marks.send_replace(mark);
    }
}

fn private_memory() -> Option<u64> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<u64>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size() as u64)
}

/// The mark in `dir`. A missing or damaged file is no mark: a node's disk is only a cache.
pub fn read_witness(dir: &Path) -> Option<Mark> {
    let bytes = std::fs::read(dir.join(WITNESS_FILE)).ok()?;
    let (body, checksum) = bytes.split_last_chunk()?;
    (crc32fast::hash(body).to_le_bytes() == *checksum).then(|| wire::decode(body).ok())?
}

/// Writes the newest mark to `dir` a few times a second, off the node's own thread.
pub async fn keep_witness(dir: PathBuf, mut marks: watch::Receiver<Mark>) {
    while marks.changed().await.is_ok() {
        let (dir, mark) = (dir.clone(), *marks.borrow_and_update());
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || write_witness(&dir, mark)).await
        {
            tracing::debug!("cannot note the control log's length on disk: {error}");
        }
        tokio::time::sleep(WITNESS_INTERVAL).await;
    }
}

/// Overwrites the file in place, within one sector, so that this works on a full disk too.
fn write_witness(dir: &Path, mark: Mark) -> std::io::Result<()> {
    let mut bytes = wire::encode(&mark).to_vec();
    bytes.resize(WITNESS_BYTES, 0);
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    std::fs::create_dir_all(dir)?;
    let mut file = File::options()
        .write(true)
        .create(true)
        .truncate(false)
        .open(dir.join(WITNESS_FILE))?;
    file.write_all(&bytes)?;
    file.sync_data()
}
