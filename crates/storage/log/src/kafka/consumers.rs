//! Reads one topic. Readers of different partitions share a consumer and its connections.
//!
//! Each reader has a queue of its own, and the consumer stops fetching a partition whose queue is
//! full, so a slow reader holds up no other. A consumer outlives its readers: that makes the next
//! reader cheap to open.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use rdkafka::{
    ClientConfig, Message, Offset, TopicPartitionList,
    consumer::{BaseConsumer, Consumer, DefaultConsumerContext, base_consumer::PartitionQueue},
    error::{KafkaError, RDKafkaErrorCode},
};
use tokio::sync::Notify;

use super::{
    checksum,
    fetched::last_known_end,
    serials::{Fetch, Serial},
    settings, unavailable,
};
use crate::{Brokers, LogError, Topic, lock};

/// How often an idle reader empties its consumer's own queue.
const HOUSEKEEPING: Duration = Duration::from_millis(250);
/// More than a fetch of one partition holds, unless it is a single batch.
const MAX_TAKEN_BYTES: usize = 5 << 20;

pub struct Consumers {
    config: ClientConfig,
    name: String,
    pool: Mutex<Vec<Arc<Shared>>>,
}

struct Shared {
    consumer: Arc<BaseConsumer>,
    /// The broker that this consumer prefers to read from, or `None` for each partition's leader.
    broker: Option<i32>,
    /// The partitions that have a reader.
    taken: Mutex<BTreeSet<u32>>,
    /// Whether it has stalled or met damage, and so gets no new reader.
    is_retired: AtomicBool,
}

impl Consumers {
    pub fn new(brokers: &Brokers, topic: Topic, name: String) -> Self {
        Self {
            config: settings::consumer(brokers, topic),
            name,
            pool: Mutex::default(),
        }
    }

    /// Reads from `broker` if that is in sync, and otherwise from the leader.
    pub fn feed(
        &self,
        broker: Option<i32>,
        partition: u32,
        from: u64,
    ) -> Result<BrokerStream, LogError> {
        let index = partition as i32;
        let start = Offset::Offset(i64::try_from(from).unwrap_or(i64::MAX));
        let mut assignment = TopicPartitionList::new();
        assignment
            .add_partition_offset(&self.name, index, start)
            .map_err(unavailable)?;
        let (shared, is_reused) = self.take(broker, partition)?;
        let claim = Claim {
            shared,
            index: partition,
            assignment,
        };
        let consumer = &claim.shared.consumer;
        let queue = consumer.split_partition_queue(&self.name, index);
        let mut queue =
            queue.ok_or_else(|| unavailable(format!("no queue for partition {partition}")))?;
        let arrived = Arc::new(Notify::new());
        let signal = arrived.clone();
        queue.set_nonempty_callback(move || signal.notify_one());
        consumer
            .incremental_assign(&claim.assignment)
            .map_err(unavailable)?;
        Ok(BrokerStream {
            topic: self.name.clone(),
            offset: from,
            queue,
            arrived,
            failure: None,
            may_inherit_error: is_reused,
            claim,
        })
    }

    /// A consumer that was not reading this partition, and whether it has been used before.
    fn take(&self, broker: Option<i32>, index: u32) -> Result<(Arc<Shared>, bool), LogError> {
        let mut pool = lock(&self.pool);
        let is_retired = |shared: &Shared| shared.is_retired.load(Relaxed);
        for spent in pool.extract_if(.., |it| is_retired(it) && lock(&it.taken).is_empty()) {
            // Closing a consumer blocks.
            tokio::task::spawn_blocking(move || drop(spent));
        }
        let mut suitable = (pool.iter()).filter(|it| it.broker == broker && !is_retired(it));
        if let Some(free) = suitable.find(|shared| lock(&shared.taken).insert(index)) {
            return Ok((free.clone(), true));
        }
        let mut config = self.config.clone();
        if let Some(id) = broker {
            // Each broker is a rack of its own, and a leader sends a reader to the copy in the reader's rack.
            config.set("client.rack", format!("broker-{id}"));
        }
        let shared = Arc::new(Shared {
            consumer: Arc::new(config.create().map_err(unavailable)?),
            broker,
            taken: Mutex::new([index].into()),
            is_retired: AtomicBool::new(false),
        });
        pool.push(shared.clone());
        Ok((shared, false))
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
        // This also discards whatever was fetched ahead.
        if let Err(error) = self.shared.consumer.incremental_unassign(&self.assignment) {
            tracing::warn!(%error, "cannot stop reading a Kafka partition");
        }
        lock(&self.shared.taken).remove(&self.index);
    }
}

/// One broker's entries of one partition, in order.
pub struct BrokerStream {
    topic: String,
    /// The offset of the next message.
    offset: u64,
    /// This must be dropped before `claim`. Otherwise dropping it would remove the callback of the
    /// next stream on this partition.
    queue: PartitionQueue<DefaultConsumerContext>,
    arrived: Arc<Notify>,
    failure: Option<FetchError>,
    /// Until the first message arrives, an error may be left over from an earlier stream that asked
    /// for a wrong offset.
    may_inherit_error: bool,
    claim: Claim,
}

/// Why a [`BrokerStream`] has ended.
#[derive(Clone, Debug)]
pub enum FetchError {
    /// The broker does not hold the offset.
    Missing(String),
    /// Like `Missing`, but the error may be left over from an earlier stream. A new stream will
    /// show whether it is real.
    Doubtful,
    /// An entry fails its checksum, or a batch cannot be parsed.
    Unreadable,
    /// An entry does not have the offset that comes next.
    Misnumbered,
}

impl BrokerStream {
    /// The next entries, and at least one. Cancel-safe.
    pub async fn fetch(&mut self) -> Result<Fetch, FetchError> {
        loop {
            if let Some(failure) = &self.failure {
                return Err(failure.clone());
            }
            let mut fetch = self.take_queued();
            if !fetch.entries.is_empty() {
                let Claim { shared, index, .. } = &self.claim;
                let end = last_known_end(&shared.consumer, &self.topic, *index);
                fetch.reaches_end = end == Some(self.offset);
                return Ok(fetch);
            } else if self.failure.is_none() {
                self.discard_events();
                let _ = tokio::time::timeout(HOUSEKEEPING, self.arrived.notified()).await;
            }
        }
    }

    /// Takes all the queued entries at once, because a batch with a wrong offset may be revealed
    /// only by the batch after it.
    fn take_queued(&mut self) -> Fetch {
        use RDKafkaErrorCode::*;
        let (mut fetch, mut bytes) = (Fetch::default(), 0);
        while self.failure.is_none()
            && (bytes < MAX_TAKEN_BYTES || fetch.entries.len() < 2)
            && let Some(polled) = self.queue.poll(Duration::ZERO)
        {
            match polled {
                Ok(message) if message.offset() as u64 == self.offset => {
                    let entry = message.payload().unwrap_or_default();
                    let is_intact = message.key() == Some(&checksum(entry));
                    let Some(Ok(serial)) = is_intact.then(|| Serial::of(&message)) else {
                        self.failure = Some(FetchError::Unreadable);
                        break;
                    };
                    (self.offset, bytes) = (self.offset + 1, bytes + entry.len());
                    self.may_inherit_error = false;
                    fetch.entries.push_back(Bytes::copy_from_slice(entry));
                    fetch.serials.push(serial);
                }
                Ok(_) => {
                    fetch = Fetch::default();
                    self.failure = Some(FetchError::Misnumbered);
                }
                Err(KafkaError::MessageConsumption(
                    code @ (AutoOffsetReset | OffsetOutOfRange | LogTruncation),
                )) => {
                    let reason = format!("it was trimmed, or the log was shortened ({code:?})");
                    self.failure = Some(match self.may_inherit_error {
                        true => FetchError::Doubtful,
                        false => FetchError::Missing(reason),
                    });
                }
                Err(KafkaError::MessageConsumption(
                    BadMessage | BadCompression | InvalidMessage | NotImplemented,
                )) => self.failure = Some(FetchError::Unreadable),
                Err(error) => tracing::debug!(%error, "Kafka will fetch again"),
            }
        }
        if let Some(FetchError::Unreadable | FetchError::Misnumbered | FetchError::Doubtful) =
            self.failure
        {
            self.retire();
        }
        fetch
    }

    /// Prevents later streams from using this stream's consumer.
    pub fn retire(&self) {
        self.claim.shared.is_retired.store(true, Relaxed);
    }

    /// Empties the consumer's own queue. That receives reports of lost connections, which the
    /// consumer repairs by itself.
    fn discard_events(&self) {
        while let Some(Err(error)) = self.claim.shared.consumer.poll(Duration::ZERO) {
            tracing::debug!(%error, "Kafka will reconnect");
        }
    }
}
