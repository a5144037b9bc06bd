//! What the tests share: real servers that clean up after themselves, and numbered entries.

#![allow(dead_code, reason = "each test file uses a part")]
#![allow(clippy::unwrap_used, reason = "these helpers are test code")]

pub mod disk;
pub mod embedded;
pub mod kafka;

use std::{
    collections::BTreeSet,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use skewproof_log::{Entry, Log, LogError, Partition, Partitions, Reader};

pub const PARTITIONS: Partitions = Partitions { input: 3 };
pub const INPUT: Partition = Partition::input(0);
/// Only a hang takes this long.
pub const LIMIT: Duration = Duration::from_secs(60);
/// How long a refused entry is given to appear, once the log answers again.
const LATE_ARRIVAL: Duration = Duration::from_secs(10);

/// Whether `append_once` has had to send an entry again.
static HAS_RESENT: AtomicBool = AtomicBool::new(false);

/// An entry of at least 8 bytes that starts with its number.
pub fn numbered(number: u64, size: usize) -> Bytes {
    let mut bytes = number.to_le_bytes().to_vec();
    bytes.resize(size, number as u8 ^ 0x5a);
    bytes.into()
}

pub fn number_of(entry: &Entry) -> u64 {
    let number = u64::from_le_bytes(entry.bytes[..8].try_into().unwrap());
    assert!(entry.bytes == numbered(number, entry.bytes.len()));
    number
}

/// No append may be refused.
pub async fn append_at_once(log: &dyn Log, partition: Partition, numbers: Range<u64>, size: usize) {
    for number in numbers {
        log.append(partition, numbered(number, size)).await.unwrap();
    }
}

/// Tries again while the log is unavailable, as any caller must.
pub async fn append_all(log: &dyn Log, partition: Partition, numbers: Range<u64>, size: usize) {
    for number in numbers {
        append_once(log, partition, numbered(number, size)).await;
    }
}

/// Appends an entry that is like no other, and returns its offset if that is known.
///
/// The log may refuse an append and store it all the same. So before it is sent again, it is given
/// time to appear.
pub async fn append_once(log: &dyn Log, partition: Partition, entry: Bytes) -> Option<u64> {
    let appears = async || {
        let start = eventually(|| log.bounds(partition)).await.start;
        let mut reader = eventually(|| log.read(partition, start)).await;
        while let Ok(Ok(found)) = tokio::time::timeout(LATE_ARRIVAL, reader.next()).await {
            if found.bytes == entry {
                return Some(found.offset);
            }
        }
        HAS_RESENT.store(true, Relaxed);
        None
    };
    eventually(|| async {
        match log.append(partition, entry.clone()).await {
            Err(refusal @ LogError::Unavailable(_)) => appears().await.map(Some).ok_or(refusal),
            result => result,
        }
    })
    .await
}

pub async fn next(reader: &mut Box<dyn Reader>) -> Result<Entry, LogError> {
    tokio::time::timeout(LIMIT, reader.next()).await.unwrap()
}

pub async fn first(log: &dyn Log, partition: Partition, from: u64) -> Result<Entry, LogError> {
    next(&mut log.read(partition, from).await?).await
}

/// The numbers of all the entries that a partition holds.
pub async fn read_all(log: &dyn Log, partition: Partition) -> Vec<u64> {
    let bounds = eventually(|| log.bounds(partition)).await;
    let mut reader = eventually(|| log.read(partition, bounds.start)).await;
    let mut numbers = Vec::new();
    for offset in bounds {
        let entry = next(&mut reader).await.unwrap();
        assert_eq!(entry.offset, offset);
        numbers.push(number_of(&entry));
    }
    numbers
}

/// Each number where it first occurs. An entry whose append was tried again may land twice.
pub fn first_occurrences(mut numbers: Vec<u64>) -> Vec<u64> {
    let mut seen = BTreeSet::new();
    numbers.retain(|&number| seen.insert(number));
    numbers
}

/// Excuses a repeated number only if an entry has been sent twice.
pub fn without_resent(numbers: Vec<u64>) -> Vec<u64> {
    if HAS_RESENT.load(Relaxed) {
        first_occurrences(numbers)
    } else {
        numbers
    }
}

/// Retries while the log is unavailable, and then must succeed.
pub async fn eventually<T, F>(attempt: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, LogError>>,
{
    once_available(attempt).await.unwrap()
}

/// Retries while the log is unavailable.
pub async fn once_available<T, F>(attempt: impl Fn() -> F) -> Result<T, LogError>
where
    F: Future<Output = Result<T, LogError>>,
{
    let deadline = tokio::time::Instant::now() + LIMIT;
    loop {
        match attempt().await {
            Err(LogError::Unavailable(_)) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            result => return result,
        }
    }
}

/// Waits until something is so.
pub async fn until(what: &str, is_so: impl Fn() -> bool) {
    let waiting = || LogError::Unavailable(format!("waiting until {what}"));
    eventually(|| async { is_so().then_some(()).ok_or_else(waiting) }).await;
}

pub fn run(command: &mut std::process::Command) -> String {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}
