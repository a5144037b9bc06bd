//! Reads one topic. Readers of different partitions share a consumer and its connections.
//!
//! Each reader has a queue of its own, and the consumer stops fetching a partition whose queue is
//! full, so a slow reader holds up no other. A consumer outlives its readers: that makes the next
//! reader cheap to open.

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use rdkafka::{
    ClientConfig, Message, Offset, TopicPartitionList,
    consumer::{BaseConsumer, Consumer, DefaultConsumerContext, base_consumer::PartitionQueue},
    error::{KafkaError, RDKafkaErrorCode},
};
use tokio::sync::Notify;

use super::{settings, unavailable};
use crate::{Brokers, Entry, LogError, Partition, Reader, Topic, lock};

/// How often an idle reader empties its consumer's own queue.
const HOUSEKEEPING: Duration = Duration::from_millis(250);

pub struct Consumers {
    config: ClientConfig,
    name: String,
    pool: Mutex<Vec<Arc<Shared>>>,
}

struct Shared {
    consumer: Arc<BaseConsumer>,
    /// The partitions that have a reader.
    taken: Mutex<BTreeSet<u32>>,
}

impl Consumers {
    pub fn new(brokers: &Brokers, topic: Topic, name: String) -> Self {
        Self {
            config: settings::consumer(brokers, topic),
            name,
            pool: Mutex::default(),
        }
    }

    pub fn read(&self, partition: Partition, from: u64) -> Result<Box<dyn Reader>, LogError> {
        let index = partition.index as i32;
        let start = Offset::Offset(i64::try_from(from).unwrap_or(i64::MAX));
        let mut assignment = TopicPartitionList::new();
        assignment
            .add_partition_offset(&self.name, index, start)
            .map_err(unavailable)?;
        let claim = Claim {
            shared: self.take(partition.index)?,
            index: partition.index,
            assignment,
        };
        let consumer = &claim.shared.consumer;
        let queue = consumer.split_partition_queue(&self.name, index);
        let mut queue = queue.ok_or_else(|| unavailable(format!("no queue for {partition}")))?;
        let arrived = Arc::new(Notify::new());
        let signal = arrived.clone();
        queue.set_nonempty_callback(move || signal.notify_one());
        consumer
            .incremental_assign(&claim.assignment)
            .map_err(unavailable)?;
        Ok(Box::new(KafkaReader {
            partition,
            offset: from,
            queue,
            arrived,
            failure: None,
            claim,
        }))
    }

    /// A consumer that was not reading this partition.
    fn take(&self, index: u32) -> Result<Arc<Shared>, LogError> {
        let mut pool = lock(&self.pool);
        if let Some(free) = pool.iter().find(|shared| lock(&shared.taken).insert(index)) {
            return Ok(free.clone());
        }
        let shared = Arc::new(Shared {
            consumer: Arc::new(self.config.create().map_err(unavailable)?),
            taken: Mutex::new([index].into()),
        });
        pool.push(shared.clone());
        Ok(shared)
    }
}

/// One partition of one consumer, given back when dropped.
struct Claim {
    shared: Arc<Shared>,
    index: u32,
    assignment: TopicPartitionList,
}

impl Drop for Claim {
    fn drop(&mut self) {
        // This also voids whatever was fetched ahead.
        if let Err(error) = self.shared.consumer.incremental_unassign(&self.assignment) {
            tracing::warn!(%error, "cannot stop reading a Kafka partition");
        }
        lock(&self.shared.taken).remove(&self.index);
    }
}

struct KafkaReader {
    partition: Partition,
    offset: u64,
    /// Dropped before `claim`, or it would silence the next reader's callback.
    queue: PartitionQueue<DefaultConsumerContext>,
    arrived: Arc<Notify>,
    failure: Option<LogError>,
    claim: Claim,
}

#[async_trait]
impl Reader for KafkaReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(failure) = &self.failure {
                return Err(failure.clone());
            }
            match self.take_queued() {
                Ok(Some(entry)) => {
                    self.offset += 1;
                    return Ok(entry);
                }
                Ok(None) => {
                    self.discard_events();
                    let _ = tokio::time::timeout(HOUSEKEEPING, self.arrived.notified()).await;
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
    }
}

impl KafkaReader {
    fn take_queued(&self) -> Result<Option<Entry>, LogError> {
        use RDKafkaErrorCode::{AutoOffsetReset, BadMessage, LogTruncation, OffsetOutOfRange};
        let (partition, offset) = (self.partition, self.offset);
        let missing = |reason| LogError::Missing {
            partition,
            offset,
            reason,
        };
        while let Some(polled) = self.queue.poll(Duration::ZERO) {
            match polled {
                Ok(message) if message.offset() as u64 == offset => {
                    let bytes = Bytes::copy_from_slice(message.payload().unwrap_or_default());
                    return Ok(Some(Entry { offset, bytes }));
                }
                Ok(message) => {
                    return Err(missing(format!("Kafka went on at {}", message.offset())));
                }
                Err(KafkaError::MessageConsumption(
                    code @ (AutoOffsetReset | OffsetOutOfRange | LogTruncation),
                )) => {
                    let reason = format!("it was trimmed, or the log was shortened ({code:?})");
                    return Err(missing(reason));
                }
                Err(KafkaError::MessageConsumption(BadMessage)) => {
                    let reason = format!("entry {offset} of {partition} fails its checksum");
                    return Err(LogError::Corrupt(reason));
                }
                Err(error) => tracing::debug!(%partition, %error, "Kafka will fetch again"),
            }
        }
        Ok(None)
    }

    /// The consumer's own queue gets news of lost connections, which it mends by itself.
    fn discard_events(&self) {
        while let Some(Err(error)) = self.claim.shared.consumer.poll(Duration::ZERO) {
            tracing::debug!(%error, "Kafka will reconnect");
        }
    }
}
