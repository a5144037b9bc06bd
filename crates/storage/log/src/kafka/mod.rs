//! The log in Kafka: two topics, with no transactions and no consumer groups.
//!
//! A broker serves one request at a time on each connection, so the topics share no client, and a
//! control entry never queues behind a bulk one. Each client costs a thread and a connection for
//! every broker, so none is made before it is needed.

mod admin;
mod complaints;
mod consumers;
mod fetched;
mod offsets;
mod openssl;
mod producers;
mod reader;
mod requirements;
mod security_errors;
mod serials;
mod settings;
mod topics;

use std::{
    fmt::Display,
    ops::Range,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;

use crate::{
    Brokers, Damage, Durability, Log, LogError, MAX_ENTRY_BYTES, Partition, Partitions, Reader,
    Topic, check_size, damage::DamageList,
};
use consumers::Consumers;
pub use offsets::offsets_held;
pub use openssl::keep_openssl_at_exit;
use producers::Producers;
use reader::Copies;
use topics::Topics;

/// How often a process checks that nobody has weakened the topics.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// How often it looks whether it has reason to [complain](complaints) of a broker.
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(250);
/// Each reader of a partition needs another consumer, which fetches about 20 MB ahead for it.
const MOST_READERS: usize = 3;

struct KafkaLog {
    counts: Partitions,
    place: u64,
    producers: [Producers; Topic::ALL.len()],
    copies: Arc<Copies>,
}

/// Checks the topics, first making them if they are absent and `create` gives their sizes.
pub async fn open(
    brokers: &Brokers,
    prefix: &str,
    durability: Durability,
    create: Option<Partitions>,
) -> Result<Arc<dyn Log>, LogError> {
    let topics = Topics::connect(brokers, prefix, durability)?;
    let counts = async {
        if let Some(counts) = create {
            topics.create_if_absent(counts).await?;
        }
        topics.check().await
    };
    let counts = match counts.await {
        Err(error @ LogError::Unavailable(_)) if !brokers.settings.is_empty() => {
            return Err(security_errors::find(brokers)
                .await
                .map_or(error, unavailable));
        }
        outcome => outcome?,
    };
    let log = Arc::new(KafkaLog {
        counts,
        place: place_of(brokers, prefix),
        producers: Topic::ALL.map(|topic| {
            Producers::new(brokers, topic, topics.name(topic), topics.message_bytes())
        }),
        copies: Arc::new(Copies {
            consumers: Topic::ALL.map(|topic| Consumers::new(brokers, topic, topics.name(topic))),
            topics,
            damage: DamageList::default(),
        }),
    });
    tokio::spawn(keep_reviewing(Arc::downgrade(&log.copies)));
    tokio::spawn(keep_complaining(Arc::downgrade(&log.copies)));
    Ok(log)
}

async fn keep_reviewing(copies: Weak<Copies>) {
    loop {
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let Some(copies) = copies.upgrade() else {
            return;
        };
        copies.topics.review().await;
    }
}

async fn keep_complaining(copies: Weak<Copies>) {
    loop {
        tokio::time::sleep(COMPLAINT_INTERVAL).await;
        let Some(copies) = copies.upgrade() else {
            return;
        };
        copies.topics.review_brokers().await;
    }
}

#[async_trait]
impl Log for KafkaLog {
    fn partitions(&self, topic: Topic) -> u32 {
        self.counts.of(topic)
    }

    fn max_entry_bytes(&self) -> usize {
        MAX_ENTRY_BYTES.min(self.copies.topics.message_bytes() - settings::FRAMING_BYTES)
    }

    fn most_readers(&self) -> Option<usize> {
        Some(MOST_READERS)
    }

    fn may_garble_offsets(&self) -> bool {
        true
    }

    fn lost_leader(&self) -> Option<i32> {
        self.copies.topics.complaints.lost_leader()
    }

    fn prepare(&self, topic: Topic) {
        self.producers[topic as usize].prepare(self.counts.of(topic));
    }

    async fn append(&self, partition: Partition, bytes: Bytes) -> Result<Option<u64>, LogError> {
        self.counts.check(partition)?;
        check_size(&bytes, self.max_entry_bytes())?;
        // Control entries are still taken, so that what the cluster holds can be read meanwhile.
        if partition.topic == Topic::Input {
            self.copies.topics.last_review()?;
        }
        let producers = &self.producers[partition.topic as usize];
        let append = producers.append(partition.index, &bytes);
        self.copies.topics.complaints.timing(append).await
    }

    async fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        self.counts.check(partition)?;
        self.copies.clone().read(partition, from)
    }

    async fn place(&self) -> Result<u64, LogError> {
        Ok(self.place)
    }

    async fn damage(&self) -> Vec<Damage> {
        let copies = &self.copies;
        copies.damage.review(|damage| copies.is_gone(damage)).await
    }

    async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        self.counts.check(partition)?;
        self.copies.topics.bounds(partition).await
    }

    async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        let held = self.bounds(partition).await?;
        if before <= held.start {
            return Ok(());
        }
        self.copies
            .topics
            .trim(partition, before.min(held.end))
            .await
    }
}

/// A checksum of the topics' prefix, and of the brokers' addresses in any order.
fn place_of(brokers: &Brokers, prefix: &str) -> u64 {
    let mut addresses = Vec::from_iter(brokers.addresses.split(',').map(str::trim));
    addresses.sort_unstable();
    crc32fast::hash(format!("{}/{prefix}", addresses.join(",")).as_bytes()).into()
}

/// The key of an entry's message.
fn checksum(entry: &[u8]) -> [u8; 4] {
    crc32fast::hash(entry).to_le_bytes()
}

fn unavailable(error: impl Display) -> LogError {
    LogError::Unavailable(format!("Kafka: {error}"))
}
