//! Measures a log under Skewproof's mix: small control entries and steady input.
//! Latency runs from when an entry was due to when a reader has it.
//!
//!     cargo run --release -p skewproof-log --features kafka --example latency -- --input-mb-s 100

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use clap::Parser;
use futures::future::try_join_all;
use skewproof_log::{Brokers, Location, Log, Partition, Partitions, Topic};
use tokio::time::{Instant, sleep_until, timeout};

#[derive(Parser)]
struct Options {
    /// Kafka's bootstrap list. The default is an embedded log in a temporary directory.
    #[arg(long)]
    kafka: Option<String>,
    #[arg(long, default_value_t = 50.0)]
    input_mb_s: f64,
    #[arg(long, default_value_t = 8)]
    input_partitions: u32,
    /// How often each input partition gets an entry.
    #[arg(long, default_value_t = 10)]
    input_interval_ms: u64,
    #[arg(long, default_value_t = 8)]
    seconds: u64,
}

const WARM_UP: Duration = Duration::from_secs(2);
const TRIM_EVERY: u64 = 200;

#[tokio::main]
async fn main() -> Result<()> {
    let options = Options::parse();
    let partitions = Partitions {
        input: options.input_partitions,
    };
    let dir = tempfile::tempdir()?;
    let location = if let Some(brokers) = options.kafka {
        let prefix = format!("latency{}", partitions.input);
        let brokers = Brokers::new(brokers, None)?;
        Location::Kafka {
            brokers,
            prefix,
            durability: skewproof_log::Durability::Declared,
        }
    } else {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let dir = dir.path().to_owned();
        tokio::spawn(skewproof_log::serve(dir, partitions, listener));
        Location::Embedded { address, tls: None }
    };
    let log = skewproof_log::open(&location, partitions, true).await?;

    let length = WARM_UP + Duration::from_secs(options.seconds);
    let loads = [
        (Topic::Control, 20, 0.025),
        (Topic::Input, options.input_interval_ms, options.input_mb_s),
    ];
    let runs = loads.map(async |(topic, interval_ms, mb_s)| {
        let count = partitions.of(topic);
        let size = (mb_s * 1e3 * interval_ms as f64 / f64::from(count)) as usize;
        let interval = Duration::from_millis(interval_ms);
        let runs = (0..count).map(|index| {
            let partition = Partition { topic, index };
            measure(&log, partition, size.max(8), interval, length)
        });
        let mut latencies = try_join_all(runs).await?.concat();
        latencies.sort();
        let [p50, p99, max] = [50, 99, 100].map(|p| latencies[(latencies.len() - 1) * p / 100]);
        anyhow::Ok(format!("{topic} {p50:.1?} / {p99:.1?} / {max:.1?}"))
    });
    println!("p50 / p99 / max: {}", try_join_all(runs).await?.join(", "));
    Ok(())
}

async fn measure(
    log: &Arc<dyn Log>,
    partition: Partition,
    size: usize,
    interval: Duration,
    length: Duration,
) -> Result<Vec<Duration>> {
    let mut reader = log
        .read(partition, log.bounds(partition).await?.end)
        .await?;
    let count = length.div_duration_f64(interval) as u32;
    let start = Instant::now() + interval.mul_f64(rand::random());
    let writer = log.clone();
    tokio::spawn(async move {
        for number in 0..count {
            sleep_until(start + interval * number).await;
            let (log, mut entry) = (writer.clone(), number.to_le_bytes().to_vec());
            entry.resize(size, 1);
            tokio::spawn(async move { log.append(partition, entry.into()).await });
        }
    });
    let trimmer = log.clone();
    let reading = async move {
        let mut latencies = Vec::new();
        for _ in 0..count {
            let entry = timeout(Duration::from_secs(10), reader.next()).await??;
            let due = interval * u32::from_le_bytes(entry.bytes[..4].try_into()?);
            if due >= WARM_UP {
                latencies.push((start + due).elapsed());
            }
            if entry.offset % TRIM_EVERY == 0 {
                let log = trimmer.clone();
                tokio::spawn(async move { log.trim(partition, entry.offset).await });
            }
        }
        Ok(latencies)
    };
    tokio::spawn(reading).await?
}
