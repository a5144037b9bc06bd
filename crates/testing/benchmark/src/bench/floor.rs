//! The least staleness that the log allows, timed during the run.
//!
//! Before any dashboard can see a record, the record waits for its producer's next request, is
//! appended to the input and read back, and then a cut is appended and read back. A probe does just
//! those appends and reads, ten times a second. It must not write to the cluster's own log, so it has
//! one beside it: topics of its own on the same brokers, or an embedded log on the same disk.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use hdrhistogram::Histogram;
use skewproof_load::Endpoints;
use skewproof_log::{Brokers, Location, Log, LogError, Partition, Partitions};
use tempfile::TempDir;
use tokio::net::TcpListener;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::staleness::histogram;

const KAFKA_PREFIX: &str = "skewproof-bench-floor";
const PARTITIONS: Partitions = Partitions { input: 1 };
/// Where a probe appends, and how many bytes.
const APPENDS: [(Partition, usize); 2] = [(Partition::input(0), 4096), (Partition::CONTROL, 256)];
const PAUSE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(30);
/// Each probe is counted with this many waits to send, spread evenly over a producer's interval.
const WAITS: u32 = 20;

/// A log to time.
pub struct Floor {
    log: Arc<dyn Log>,
    _server: JoinSet<Result<(), LogError>>,
    _dir: Option<TempDir>,
}

impl Floor {
    /// Opens a log beside the cluster's. `brokers` overrides those that its nodes were given.
    pub async fn open(cluster: &Endpoints, brokers: Option<&str>) -> Result<Self> {
        let (mut server, mut dir) = (JoinSet::new(), None);
        let location = match brokers.or(cluster.given_to_nodes("--kafka")) {
            Some(brokers) => {
                let settings = cluster.given_to_nodes("--kafka-settings").map(Path::new);
                Location::Kafka {
                    // What it appends is of no value.
                    durability: skewproof_log::Durability::Declared,
                    brokers: Brokers::new(brokers.to_owned(), settings)?,
                    prefix: KAFKA_PREFIX.to_owned(),
                }
            }
            None => {
                let theirs = cluster.given_to_nodes("--log-dir").map(Path::new);
                let parent = (theirs.and_then(Path::parent))
                    .context("cluster.json does not say where the log is: give --floor-kafka")?;
                let ours = dir.insert(TempDir::with_prefix_in("floor-", parent)?);
                let listener = TcpListener::bind("127.0.0.1:0").await?;
                let address = listener.local_addr()?.to_string();
                let path = ours.path().to_owned();
                server.spawn(skewproof_log::serve(path, PARTITIONS, listener));
                Location::Embedded { address, tls: None }
            }
        };
        let log = timeout(PATIENCE, skewproof_log::open(&location, PARTITIONS, true)).await??;
        // The first append to a topic sets up its producer, and so is not timed.
        for (partition, bytes) in APPENDS {
            log.append(partition, vec![0; bytes].into()).await?;
        }
        Ok(Self {
            log,
            _server: server,
            _dir: dir,
        })
    }

    /// The milliseconds of probes between two moments, for producers that send once in `interval`.
    pub async fn measure(
        &self,
        from: Instant,
        to: Instant,
        interval: Duration,
    ) -> Result<Histogram<u64>> {
        sleep_until(from).await;
        let mut hops = Vec::new();
        for (partition, bytes) in APPENDS {
            let end = self.log.bounds(partition).await?.end;
            let reader = self.log.read(partition, end).await?;
            hops.push((partition, Bytes::from(vec![0; bytes]), reader));
        }
        let mut floor = histogram();
        while Instant::now() < to {
            let began = Instant::now();
            for (partition, entry, reader) in &mut hops {
                let append = self.log.append(*partition, entry.clone());
                let hop = async { tokio::try_join!(append, reader.next()) };
                timeout(PATIENCE, hop).await??;
            }
            let through_log = began.elapsed();
            for wait in (1..=WAITS).map(|share| interval * share / WAITS) {
                floor.saturating_record((wait + through_log).as_micros().div_ceil(1000) as u64);
            }
            sleep(PAUSE).await;
        }
        Ok(floor)
    }
}
