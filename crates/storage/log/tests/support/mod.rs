//! What the tests share: real servers that clean up after themselves, and numbered entries.

#![allow(dead_code, reason = "each test file uses a part")]
#![allow(clippy::unwrap_used, reason = "these helpers are test code")]

pub mod disk;
pub mod embedded;
pub mod kafka;

use std::{ops::Range, time::Duration};

use bytes::Bytes;
use skewproof_log::{Entry, Log, LogError, Partition, Partitions, Reader};

pub const PARTITIONS: Partitions = Partitions { input: 3 };
pub const INPUT: Partition = Partition::input(0);
/// Only a hang takes this long.
pub const LIMIT: Duration = Duration::from_secs(60);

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

pub async fn append_all(log: &dyn Log, partition: Partition, numbers: Range<u64>, size: usize) {
    for number in numbers {
        log.append(partition, numbered(number, size)).await.unwrap();
    }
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
    let mut reader = log.read(partition, bounds.start).await.unwrap();
    let mut numbers = Vec::new();
    for offset in bounds {
        let entry = next(&mut reader).await.unwrap();
        assert_eq!(entry.offset, offset);
        numbers.push(number_of(&entry));
    }
    numbers
}

/// Retries while the log is unavailable.
pub async fn eventually<T, F>(attempt: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, LogError>>,
{
    let deadline = tokio::time::Instant::now() + LIMIT;
    loop {
        match attempt().await {
            Err(LogError::Unavailable(_)) if tokio::time::Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            result => return result.unwrap(),
        }
    }
}

pub fn run(command: &mut std::process::Command) -> String {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}
