//! What the appender answers, against logs that work, fail and stall.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use skewproof_hash::Seed;
use skewproof_input::{Appender, Ending, Producer, Receipt, Records, Refusal, Seen, Stamp};
use skewproof_log::{Log, LogError, MemoryLog, Partition, Partitions, Reader, Topic};

/// Saves every entry, then takes five seconds to say that it failed.
struct Doubtful(MemoryLog);

#[async_trait]
impl Log for Doubtful {
    fn partitions(&self, topic: Topic) -> u32 {
        self.0.partitions(topic)
    }
    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        self.0.append(partition, bytes).await?;
        tokio::time::sleep(Duration::from_secs(5)).await;
        Err(LogError::Full("no room".into()))
    }
    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        self.0.read(partition, from).await
    }
    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        self.0.bounds(partition).await
    }
    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        self.0.trim(partition, before).await
    }
}

fn new_log() -> MemoryLog {
    MemoryLog::new(Partitions { input: 1 })
}

/// Sends `count` requests at once, each from a producer named after its number.
async fn send(log: impl Log + 'static, count: usize, rows: usize) -> Vec<Result<Receipt, Refusal>> {
    let (appender, driver) = Appender::new(Arc::new(log), Stamp::default);
    tokio::spawn(driver);
    let column: ArrayRef = Arc::new(Int64Array::from(vec![7; rows]));
    let batch = RecordBatch::try_from_iter([("n", column)]).expect("one column");
    let request = |n: usize| Records {
        stream: 1,
        producer: n.to_string().as_str().into(),
        sequence: 0,
        skipped: 0,
        batch: batch.clone(),
    };
    let seed = Seed::default();
    join_all((0..count).map(|n| appender.save(request(n), &seed))).await
}

/// The number of entries, and the producers that they hold.
async fn saved(log: &MemoryLog) -> anyhow::Result<(u64, Vec<usize>)> {
    let entries = log.bounds(Partition::input(0)).await?.end;
    let (mut reader, mut seen) = (log.read(Partition::input(0), 0).await?, Seen::default());
    for _ in 0..entries {
        seen.admit(reader.next().await?.bytes)?;
    }
    let producers = seen
        .producers()
        .into_iter()
        .map(|progress| progress.producer.name().parse());
    Ok((entries, producers.collect::<Result<_, _>>()?))
}

#[tokio::test(start_paused = true)]
async fn small_requests_share_entries() {
    let log = new_log();
    assert!(send(log.clone(), 1000, 3).await.iter().all(Result::is_ok));
    let (entries, producers) = saved(&log).await.unwrap();
    assert!(entries <= 10, "{entries} entries");
    assert_eq!(producers.len(), 1000);
}

#[tokio::test(start_paused = true)]
async fn only_what_never_reached_the_log_is_overload() {
    let log = new_log();
    let answers = send(Doubtful(log.clone()), 400, 100_000).await;
    let (_, producers) = saved(&log).await.unwrap();
    assert!((1..100).contains(&producers.len()));
    for (producer, answer) in answers.iter().enumerate() {
        match answer {
            Err(Refusal::Unknown(_)) => assert!(producers.contains(&producer)),
            Err(Refusal::Overloaded(_)) => assert!(!producers.contains(&producer)),
            Ok(_) => panic!("a failed append was acknowledged"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_append_counts_only_if_it_lands_before_its_voiding_entry() -> anyhow::Result<()> {
    let log = new_log();
    let (appender, driver) = Appender::new(Arc::new(Doubtful(log.clone())), Stamp::default);
    tokio::spawn(driver);
    let ending = appender.submit(0, vec![unnumbered(3)?], false)?.follow();
    let Ending::InDoubt(doubt) = ending.await else {
        panic!("the append failed");
    };
    let late = log.read(Partition::input(0), 0).await?.next().await?.bytes;
    let void = doubt.voiding_entry()?;
    for (entries, count) in [([&late, &void, &late], 3), ([&void, &late, &late], 0)] {
        let mut seen = Seen::default();
        for entry in entries {
            seen.admit(entry.clone())?.decode(|_, _| true, |_, _| {})?;
        }
        assert_eq!(seen.records(1), count);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_request_in_turn_waits_for_the_append_before_it() -> anyhow::Result<()> {
    for (is_in_turn, entries) in [(true, 1), (false, 2)] {
        let log = new_log();
        let (appender, driver) = Appender::new(Arc::new(Doubtful(log.clone())), Stamp::default);
        tokio::spawn(driver);
        for _ in 0..2 {
            appender.submit(0, vec![unnumbered(1)?], is_in_turn)?;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(log.bounds(Partition::input(0)).await?.end, entries);
    }
    Ok(())
}

fn unnumbered(rows: usize) -> anyhow::Result<Records> {
    let column: ArrayRef = Arc::new(Int64Array::from(vec![7; rows]));
    Ok(Records {
        stream: 1,
        producer: Producer::unnumbered("gateway"),
        sequence: 0,
        skipped: 0,
        batch: RecordBatch::try_from_iter([("n", column)])?,
    })
}
