//! A log that does everything that the [`Log`] trait allows, and remembers all that it ever held.
//!
//! An append is on its way once it has been called: it lands even if its caller dies.

mod connection;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use skewproof_control::Audit;
use skewproof_log::{Log, LogError, MemoryLog, Partition, Partitions};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use self::connection::Connection;
use crate::random::{Random, lock};

/// No append lands later than this after it was called.
pub const LATEST_LANDING: Duration = Duration::from_secs(4);

/// How the log treats each request. The default is a healthy log.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogHealth {
    /// Each step takes a millisecond or two, and up to this many more.
    pub slowness_ms: u64,
    /// The chance that an append fails, and then lands never, late or twice.
    pub failure: f64,
    /// The chance that an append succeeds without saying where.
    pub missing_offset: f64,
    /// The chance that a reader is told that a partition ends sooner than it does.
    pub staleness: f64,
    pub full: bool,
    /// The chance that an altered but decodable control entry lands first. It is for fuzzing.
    pub mutation: f64,
}

/// The log itself. Clones share everything.
#[derive(Clone)]
pub struct Storage {
    state: Arc<Mutex<State>>,
    replaced: Arc<Notify>,
    partitions: Partitions,
    random: Random,
}

struct State {
    log: MemoryLog,
    health: LogHealth,
    /// Every entry, trimmed or not.
    landed: BTreeMap<Partition, Vec<Landed>>,
    /// The nodes that cannot reach the log. A node is listed once for each fault that affects it.
    cut_off: Vec<String>,
    /// A node that can append, but whose readers get nothing.
    stalled_reader: Option<String>,
    /// The first entry of a lost tail, and where it was. A retry that put it back would undo the loss.
    lost: Option<(Partition, u64, Bytes)>,
    /// What that partition held before the loss.
    whole: Vec<Landed>,
    /// How often `log` has been replaced.
    generation: u32,
    /// Entries of which no good copy can be reached for now.
    unreadable: Vec<(Partition, u64)>,
    mutated: u64,
    /// Follows the control log, to describe its changes when a seed is replayed.
    audit: Audit,
}

#[derive(Clone)]
struct Landed {
    bytes: Bytes,
    at: Instant,
    /// The first offset that its partition held at that time.
    start: u64,
}

fn at_once<T>(request: impl Future<Output = Result<T, LogError>>) -> Result<T, LogError> {
    let answer = request.now_or_never();
    answer.expect("only the readers of a log in memory wait")
}

fn trace_entry(audit: &mut Audit, entry: &[u8]) {
    let before = audit.describe();
    if let Ok(Some((version, prefix))) = audit.take(entry) {
        tracing::debug!("version {version} is {prefix:?}");
    }
    if audit.describe() != before {
        tracing::info!("{}", audit.describe());
    }
}

impl Storage {
    pub fn new(partitions: Partitions, random: Random) -> Self {
        let state = State {
            log: MemoryLog::new(partitions),
            health: LogHealth::default(),
            landed: BTreeMap::new(),
            cut_off: Vec::new(),
            stalled_reader: None,
            lost: None,
            whole: Vec::new(),
            generation: 0,
            unreadable: Vec::new(),
            mutated: 0,
            audit: Audit::default(),
        };
        Self {
            state: Arc::new(Mutex::new(state)),
            replaced: Arc::default(),
            partitions,
            random,
        }
    }

    /// The log as `node` sees it.
    pub fn connect(&self, node: &str) -> Arc<dyn Log> {
        Arc::new(Connection {
            storage: self.clone(),
            node: node.into(),
        })
    }

    pub fn set_health(&self, health: LogHealth) {
        lock(&self.state).health = health;
    }

    pub fn cut_off(&self, nodes: &[String]) {
        lock(&self.state).cut_off.extend_from_slice(nodes);
    }

    /// Undoes one [`Self::cut_off`].
    pub fn reconnect(&self, nodes: &[String]) {
        let cut_off = &mut lock(&self.state).cut_off;
        for node in nodes {
            if let Some(at) = cut_off.iter().position(|other| other == node) {
                cut_off.swap_remove(at);
            }
        }
    }

    /// Holds up this node's readers, and no other's.
    pub fn stall_reader(&self, node: Option<&str>) {
        lock(&self.state).stalled_reader = node.map(String::from);
    }

    /// An entry, even if it has been trimmed.
    pub fn entry(&self, partition: Partition, offset: usize) -> Option<Bytes> {
        let state = lock(&self.state);
        Some(state.landed.get(&partition)?.get(offset)?.bytes.clone())
    }

    pub fn bounds(&self, partition: Partition) -> Range<u64> {
        at_once(lock(&self.state).log.bounds(partition)).unwrap_or_default()
    }

    /// How many altered control entries have landed.
    pub fn mutated(&self) -> u64 {
        lock(&self.state).mutated
    }

    /// Leaves no good copy of one entry of the control log or the input, until [`Self::heal`].
    pub fn damage(&self) -> (Partition, u64) {
        let input = Partition::input(self.random.within(0..self.partitions.input));
        let partition = self.random.pick(&[Partition::CONTROL, input]);
        let held = self.bounds(partition);
        let place = (partition, self.random.within(held.start..held.end + 1));
        lock(&self.state).unreadable.push(place);
        place
    }

    pub fn heal(&self, place: (Partition, u64)) {
        lock(&self.state).unreadable.retain(|other| *other != place);
    }

    /// Puts a partition back as it was when it had `length` entries. A run does this at most once.
    pub fn shorten(&self, partition: Partition, length: u64) {
        let state = &mut *lock(&self.state);
        let entries = state.landed.entry(partition).or_default();
        let first = entries.get(length as usize);
        state.lost = first.map(|entry| (partition, length, entry.bytes.clone()));
        state.whole = entries.clone();
        entries.truncate(length as usize);
        self.replace_log(state);
    }

    /// Undoes [`Self::shorten`]. What the partition has gained since then goes.
    pub fn restore(&self) {
        let state = &mut *lock(&self.state);
        let (partition, ..) = state.lost.take().expect("a partition has been shortened");
        (state.landed).insert(partition, std::mem::take(&mut state.whole));
        self.replace_log(state);
    }

    fn replace_log(&self, state: &mut State) {
        let log = MemoryLog::new(self.partitions);
        for (&partition, entries) in &state.landed {
            for entry in entries {
                at_once(log.append(partition, entry.bytes.clone())).expect("it was taken before");
                at_once(log.trim(partition, entry.start)).expect("the partition exists");
            }
        }
        (state.log, state.generation) = (log, state.generation + 1);
        self.replaced.notify_waiters();
    }

    fn latency(&self) -> Duration {
        let slowness = lock(&self.state).health.slowness_ms;
        self.random.millis(1..3 + slowness)
    }

    fn land(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        let (Range { start, end }, state) = (self.bounds(partition), &mut *lock(&self.state));
        if state.lost == Some((partition, end, bytes.clone())) {
            return Err(LogError::Unavailable("the append timed out".into()));
        }
        let offset = at_once(state.log.append(partition, bytes.clone()))?;
        if partition == Partition::CONTROL && tracing::enabled!(tracing::Level::INFO) {
            trace_entry(&mut state.audit, &bytes);
        }
        let at = Instant::now();
        (state.landed.entry(partition).or_default()).push(Landed { bytes, at, start });
        Ok(offset)
    }

    /// An entry that no node can decode stops them all, which would end the fuzzing.
    fn land_mutant(&self, bytes: &[u8]) {
        let mut mutants = (0..8).map(|_| self.random.mutate(bytes));
        if let Some(mutant) = mutants.find(|mutant| Audit::default().take(mutant).is_ok()) {
            let landed = self.land(Partition::CONTROL, mutant.into());
            lock(&self.state).mutated += u64::from(landed.is_ok());
        }
    }

    fn land_after(
        &self,
        delay: Duration,
        partition: Partition,
        bytes: Bytes,
    ) -> tokio::task::JoinHandle<Result<Option<u64>, LogError>> {
        let storage = self.clone();
        tokio::spawn(async move {
            sleep(delay).await;
            storage.land(partition, bytes)
        })
    }
}
