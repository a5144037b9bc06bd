//! The durable log that holds a cluster's input and its control decisions.
//!
//! [`Log`] is the only interface, and it has three implementations. A cluster on several machines
//! uses Kafka. A cluster on one host uses an embedded log in files (see [`serve`]). The simulator
//! uses a [`MemoryLog`]. One conformance suite tests all three.
//!
//! The crate treats entries as opaque bytes, and depends only on `security`, for TLS. Start with
//! the contract of [`Log`] and [`Reader`] in this file, and then read `embedded/mod.rs` or
//! `kafka/mod.rs`.

mod brokers;
mod damage;
mod embedded;
mod error;
#[cfg(feature = "kafka")]
mod kafka;
mod memory;
mod partition;
mod stream_reader;

use std::{
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_security::NodeTls;
use tokio::time::Instant;

pub use brokers::Brokers;
pub use damage::Damage;
pub use embedded::{open_files, partitions_in, serve};
pub use error::LogError;
#[cfg(feature = "kafka")]
pub use kafka::{keep_openssl_at_exit, offsets_held};
pub use memory::MemoryLog;
pub use partition::{Partition, Partitions, Topic};

/// No log accepts a larger entry. See also [`Log::max_entry_bytes`].
pub const MAX_ENTRY_BYTES: usize = 32 << 20;

/// How long any one request to a log may take.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A sole writer that has been held up for longer looks whether another has taken over.
const END_TRUSTED_FOR: Duration = Duration::from_secs(2);

/// One record of a partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Counts entries from 0, with no gaps.
    pub offset: u64,
    /// What was appended.
    pub bytes: Bytes,
}

/// A fixed set of partitions, each an ordered sequence of durable entries.
#[async_trait]
pub trait Log: Send + Sync {
    /// How many partitions a topic had when this process opened the log. An operator can add to
    /// Kafka's, so two processes may differ. None can be removed.
    fn partitions(&self, topic: Topic) -> u32;

    /// The largest entry that it accepts, which is never less than 960 KiB.
    fn max_entry_bytes(&self) -> usize {
        MAX_ENTRY_BYTES
    }

    /// How many readers of old entries a process should have open on one partition, if they are costly.
    fn most_readers(&self) -> Option<usize> {
        None
    }

    /// Whether the offsets in its answers travel without a checksum, so that one may be wrong.
    fn may_garble_offsets(&self) -> bool {
        false
    }

    /// Whether the control partition's [`bounds`](Log::bounds) always include every entry that anybody has read.
    fn is_end_certain(&self) -> bool {
        false
    }

    /// A broker that leads a partition, although this process has long had no answer from it.
    fn lost_leader(&self) -> Option<i32> {
        None
    }

    /// Says that this process will append to a topic, so that its first entry need not wait for set-up.
    fn prepare(&self, _topic: Topic) {}

    /// Adds an entry, and returns once it is fsynced (and replicated), with its offset if known.
    ///
    /// Ends within about five seconds. After an error or a cancellation the entry may still
    /// appear, even twice. Concurrent appends share fsyncs and land in no particular order.
    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError>;

    /// Adds entries at the offsets from `first` on. After an error, the first few may have been added.
    ///
    /// It stops once it finds that another writer has taken one of those offsets.
    async fn append_all(
        &self,
        partition: Partition,
        first: u64,
        entries: Vec<Bytes>,
    ) -> Result<(), LogError> {
        // When the last request that confirmed the partition's end was sent.
        let mut confirmed: Option<Instant> = None;
        for (entry, offset) in entries.into_iter().zip(first..) {
            while confirmed.is_none_or(|at| at.elapsed() > END_TRUSTED_FOR) {
                confirmed = Some(Instant::now());
                check_unclaimed(partition, offset, self.bounds(partition).await?.end)?;
            }
            let sent = Instant::now();
            confirmed = None;
            if let Some(landed) = self.append(partition, entry).await? {
                check_unclaimed(partition, offset, landed)?;
                confirmed = Some(sent);
            }
        }
        Ok(())
    }

    /// Opens a reader whose first entry is `from`, which must be within [`Log::bounds`] or at
    /// their end. If it is not, this call or the reader's first fails with [`LogError::Missing`].
    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError>;

    /// The offsets that can be read now. They include every acknowledged, untrimmed entry.
    ///
    /// But a Kafka leader that has been deposed answers from its old copy until it finds out. So this,
    /// and a reader's [`LogError::Missing`], may put the end too early. An append's offset never does.
    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError>;

    /// Lets the log drop the entries before an offset. It may keep more.
    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError>;

    /// A number for where this log is kept. It survives a restart, and a copy that is kept elsewhere
    /// has another, although its entries are the same.
    async fn place(&self) -> Result<u64, LogError> {
        Ok(0)
    }

    /// The damaged copies that this process's readers have met. Each is read again first, and is
    /// forgotten if it has been mended.
    async fn damage(&self) -> Vec<Damage> {
        Vec::new()
    }
}

/// Follows one partition, with bounded read-ahead.
#[async_trait]
pub trait Reader: Send {
    /// The next durable entry, waiting at the end of the partition. Cancel-safe.
    ///
    /// A reader reconnects by itself, and takes a damaged entry from another copy if there is one. So it
    /// fails only with [`LogError::Missing`] or [`LogError::Corrupt`], and then for good. A new reader
    /// may succeed once the log has been mended.
    async fn next(&mut self) -> Result<Entry, LogError>;
}

/// Where a log is.
#[derive(Clone, Debug)]
pub enum Location {
    /// A process that runs [`serve`].
    Embedded {
        /// Its `host:port`.
        address: String,
        /// The TLS settings, which are required if and only if the server uses TLS.
        tls: Option<NodeTls>,
    },
    /// A Kafka cluster. Needs this crate's `kafka` feature.
    Kafka {
        /// How to reach it.
        brokers: Brokers,
        /// The prefix of each topic's name, which lets several clusters share the same brokers.
        prefix: String,
        /// Why the brokers can be trusted with acknowledged entries.
        durability: Durability,
    },
}

/// The grounds for trusting Kafka, which by itself can lose entries that it has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// The brokers must run the guard, and fsync every entry.
    Guarded,
    /// The operator vouches for the brokers.
    Declared,
}

impl Durability {
    /// The grounds, given whether the operator has vouched for the brokers.
    pub fn declared_if(is_vouched_for: bool) -> Self {
        match is_vouched_for {
            true => Self::Declared,
            false => Self::Guarded,
        }
    }
}

/// Connects to a log.
///
/// With `create`, missing Kafka topics are made with `partitions`. A log that exists keeps the
/// counts that it has: ask [`Log::partitions`]. [`LogError::Unavailable`] is worth a retry.
pub async fn open(
    location: &Location,
    partitions: Partitions,
    create: bool,
) -> Result<Arc<dyn Log>, LogError> {
    match location {
        Location::Embedded { address, tls } => Ok(Arc::new(
            embedded::Client::connect(address, tls.clone()).await?,
        )),
        Location::Kafka {
            brokers,
            prefix,
            durability,
        } => kafka::open(brokers, prefix, *durability, create.then_some(partitions)).await,
    }
}

#[cfg(not(feature = "kafka"))]
mod kafka {
    use super::{Arc, Brokers, Durability, Log, LogError, Partitions};

    pub async fn open(
        _: &Brokers,
        _: &str,
        _: Durability,
        _: Option<Partitions>,
    ) -> Result<Arc<dyn Log>, LogError> {
        let reason = "this build lacks the `kafka` feature";
        Err(LogError::Misconfigured(reason.into()))
    }
}

/// Fails if a partition that should end at `offset` has been seen to end at a later one.
fn check_unclaimed(partition: Partition, offset: u64, end: u64) -> Result<(), LogError> {
    if end > offset {
        let reason = format!("another process has written to {partition}");
        return Err(LogError::Misconfigured(reason));
    }
    Ok(())
}

fn check_size(entry: &[u8], limit: usize) -> Result<(), LogError> {
    if entry.len() > limit {
        return Err(LogError::Misconfigured(format!(
            "an entry of {} bytes is over the limit of {limit}",
            entry.len()
        )));
    }
    Ok(())
}

/// Locks a mutex. No critical section in this crate can panic halfway through a change.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
