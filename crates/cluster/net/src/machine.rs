//! The [`Host`] of a real process. It uses TCP and the system clock, and keeps the witnessed prefix
//! of the control log in a file.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use skewproof_control::Address;
use tokio::sync::{mpsc, watch};

use crate::tcp::Urgency;
use crate::{Host, Note, Outbound, Usage, for_process, lock, metering};

/// A machine is short of memory when less than one part in this many is available.
const MEMORY_RESERVE_DIVISOR: u64 = 10;
/// Reading the free memory is slow, so it is not read again until it could be gone at this many bytes.
const FILLED_IN_A_MILLISECOND: u64 = 8 << 20;

/// A real machine.
pub struct Machine {
    /// The connections to other nodes.
    pub outbound: Outbound,
    /// The process's own address and inbox. Messages to that address bypass the network.
    pub own: (Address, mpsc::Sender<Bytes>),
    /// Whether the process runs several workers.
    pub is_shared: bool,
    /// The note that [`read_note`](crate::read_note) found when the process started.
    pub witnessed: Option<Note>,
    /// Passes new notes to [`keep_notes`](crate::keep_notes).
    pub notes: watch::Sender<Note>,
}

impl Host for Machine {
    fn send(&self, to: &str, message: Bytes) {
        let (to, message) = for_process(to, message);
        if to != &*self.own.0 {
            self.outbound.send(to, message, Urgency::Now);
        } else if self.own.1.try_send(message).is_err() {
            tracing::debug!("dropped a message: the inbox is full");
        }
    }

    fn send_batched(&self, to: &str, message: Bytes) {
        let (to, message) = for_process(to, message);
        self.outbound.send(to, message, Urgency::Batched);
    }

    fn wall_micros(&self) -> i64 {
        let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        since_epoch.as_micros().try_into().unwrap_or(i64::MAX)
    }

    fn spare_threads(&self) -> usize {
        std::thread::available_parallelism().map_or(0, |cores| cores.get() / 2)
    }

    fn usage(&self) -> Usage {
        Usage {
            cpu_seconds: seconds(ClockId::ProcessCPUTime),
            memory_bytes: private_memory().unwrap_or(0),
        }
    }

    fn thread_seconds(&self) -> f64 {
        match self.is_shared {
            true => metering::own_seconds(seconds(ClockId::ThreadCPUTime)),
            false => 0.0,
        }
    }

    fn own_memory(&self) -> i64 {
        match self.is_shared {
            true => metering::own_bytes(),
            false => private_memory().unwrap_or(0) as i64,
        }
    }

    fn is_short_of_memory(&self) -> bool {
        static ROOMY_UNTIL: Mutex<Option<Instant>> = Mutex::new(None);
        let now = Instant::now();
        if lock(&ROOMY_UNTIL).is_some_and(|until| now < until) {
            return false;
        }
        let pools = [machine_memory(), container_memory()].into_iter().flatten();
        let spare =
            |(available, total): (u64, u64)| available.checked_sub(total / MEMORY_RESERVE_DIVISOR);
        let Some(spare) = pools.map(spare).min().unwrap_or(Some(u64::MAX)) else {
            return true;
        };
        let lasts = Duration::from_millis((spare / FILLED_IN_A_MILLISECOND).min(1000));
        *lock(&ROOMY_UNTIL) = Some(now + lasts);
        false
    }

    fn witnessed(&self) -> Option<Note> {
        self.witnessed
    }

    fn witness(&self, note: Note) {
        self.notes.send_replace(note);
    }
}

/// Whether at least a quarter of the machine's memory is available, and of the container's.
pub fn has_memory_to_spare() -> bool {
    let mut pools = [machine_memory(), container_memory()].into_iter().flatten();
    pools.all(|(available, total)| available >= total / 4)
}

fn seconds(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn private_memory() -> Option<u64> {
    let pages = std::fs::read_to_string("/proc/self/statm").ok()?;
    let mut pages = pages.split(' ').skip(1).map(str::parse::<u64>);
    let (resident, shared) = (pages.next()?.ok()?, pages.next()?.ok()?);
    Some(resident.saturating_sub(shared) * rustix::param::page_size() as u64)
}

/// The number that follows `name` at the start of a line of `text`.
fn field(text: &str, name: &str) -> Option<u64> {
    let rest = text.lines().find_map(|line| line.strip_prefix(name))?;
    rest.split_whitespace().next()?.parse().ok()
}

/// The machine's available memory and its total, in bytes.
fn machine_memory() -> Option<(u64, u64)> {
    let info = std::fs::read_to_string("/proc/meminfo").ok()?;
    Some((
        field(&info, "MemAvailable:")? << 10,
        field(&info, "MemTotal:")? << 10,
    ))
}

/// The same for the process's control group, if that has a limit. Cached files count as available.
fn container_memory() -> Option<(u64, u64)> {
    let groups = std::fs::read_to_string("/proc/self/cgroup").ok()?;
    let group = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
    let read = |file| std::fs::read_to_string(format!("/sys/fs/cgroup{group}/{file}")).ok();
    let limit = field(&read("memory.max")?, "")?;
    let used = field(&read("memory.stat")?, "anon ")?;
    Some((limit.saturating_sub(used), limit))
}
