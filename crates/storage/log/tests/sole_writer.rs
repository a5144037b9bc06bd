//! A writer that fills a partition by itself, as a restore does, puts no entry anywhere but in its place.

use std::ops::Range;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use skewproof_log::{Log, LogError, MemoryLog, Partition, Partitions, Reader, Topic, open_files};

const INPUT: Partition = Partition::input(0);
const ONE: Partitions = Partitions { input: 1 };

/// Holds up the answer to the first append, while another writer adds an entry.
struct Overtaken(MemoryLog);

#[async_trait]
impl Log for Overtaken {
    fn partitions(&self, topic: Topic) -> u32 {
        self.0.partitions(topic)
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        let offset = self.0.append(partition, bytes).await?;
        if offset == Some(0) {
            self.0.append(partition, "the other's".into()).await?;
            tokio::time::advance(Duration::from_secs(60)).await;
        }
        Ok(offset)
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

fn entries() -> Vec<Bytes> {
    vec!["a".into(), "b".into(), "c".into()]
}

#[tokio::test(start_paused = true)]
async fn a_writer_that_was_held_up_adds_nothing_after_anothers_entries() {
    let log = Overtaken(MemoryLog::new(ONE));
    let error = log.append_all(INPUT, 0, entries()).await.unwrap_err();
    assert!(error.to_string().contains("another process"), "{error}");
    assert_eq!(log.bounds(INPUT).await.unwrap(), 0..2);
}

#[tokio::test]
async fn entries_are_not_written_in_the_place_of_one_that_failed() {
    let dir = tempfile::tempdir().unwrap();
    let log = open_files(dir.path(), ONE).unwrap();
    log.append_all(INPUT, 1, entries()).await.unwrap_err();
    log.append_all(INPUT, 0, entries()).await.unwrap();
    assert_eq!(log.bounds(INPUT).await.unwrap(), 0..3);
}
