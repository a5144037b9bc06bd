//! Writes to the topics of one Kafka cluster.
//!
//! **Invariant:** a partition gets no message of a delivery without those before it. librdkafka keeps that
//! promise only by giving up the whole producer when a batch is refused. So each delivery borrows a producer for
//! itself, and returns it only after a success. Nor can one sink then fill another's queue, or be blamed for
//! another's large message.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use rdkafka::ClientConfig;
use rdkafka::admin::{AdminClient, AdminOptions, ResourceSpecifier};
use rdkafka::client::DefaultClientContext;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::producer::{FutureProducer, FutureRecord};
use skewproof_gateway::Undelivered;
use skewproof_log::Brokers;
use skewproof_net::lock;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, timeout};

const LOOKUP_DEADLINE: Duration = Duration::from_secs(3);
/// What the brokers have said about a topic's compaction is believed for this long.
const POLICY_LIFETIME: Duration = Duration::from_secs(10);
/// Each producer has several threads, so another is made only if none has been returned for this long.
const WAIT_FOR_PRODUCER: Duration = Duration::from_millis(5);
const MAX_IDLE_PRODUCERS: usize = 32;

pub struct Kafka {
    config: ClientConfig,
    admin: AdminClient<DefaultClientContext>,
    /// Whether each topic may be compacted, and when that was asked.
    policies: Mutex<BTreeMap<String, (bool, Instant)>>,
    idle: Mutex<Vec<FutureProducer>>,
    /// Held by the delivery that gets the next producer.
    turn: tokio::sync::Mutex<()>,
    returned: Notify,
}

/// A producer that is closed, with all that it has queued, unless it is taken out again.
struct Borrowed(Option<FutureProducer>);

impl Drop for Borrowed {
    fn drop(&mut self) {
        if let Some(producer) = self.0.take()
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            // Closing waits for its threads.
            runtime.spawn_blocking(|| drop(producer));
        }
    }
}

fn undelivered(error: KafkaError) -> Undelivered {
    use RDKafkaErrorCode::{InvalidRecord, MessageBatchTooLarge, MessageSizeTooLarge};
    match error.rdkafka_error_code() {
        Some(MessageSizeTooLarge | MessageBatchTooLarge) => Undelivered::TooLarge(error.into()),
        Some(InvalidRecord) => Undelivered::Invalid(error.into()),
        _ => Undelivered::Failed(error.into()),
    }
}

impl Kafka {
    pub fn new(brokers: Brokers) -> Result<Self> {
        let mut config = ClientConfig::from_iter(brokers.settings);
        let admin = config
            .set("bootstrap.servers", brokers.addresses)
            .set("client.id", "skewproof")
            .set("allow.auto.create.topics", "false")
            .set("socket.nagle.disable", "true")
            .set("reconnect.backoff.max.ms", "1000")
            .create()?;
        config
            .set("enable.idempotence", "true")
            .set("enable.gapless.guarantee", "true")
            // A broker takes any first batch of a producer's, even if it has just refused the one before.
            .set("max.in.flight.requests.per.connection", "1")
            // A message that timed out could be overtaken by the next, so none ever does.
            .set("message.timeout.ms", "0")
            // The topic decides what is too large.
            .set("message.max.bytes", "100000000");
        let (policies, idle, turn, returned) = Default::default();
        Ok(Self {
            config,
            admin,
            policies,
            idle,
            turn,
            returned,
        })
    }

    /// How many partitions a topic has.
    pub async fn partitions(self: Arc<Self>, topic: String) -> Result<NonZeroU32> {
        let asking = spawn_blocking(move || {
            let metadata = (self.admin.inner()).fetch_metadata(Some(&topic), LOOKUP_DEADLINE)?;
            let found = metadata.topics().first();
            if let Some(error) = found.and_then(|it| it.error()) {
                return Err(KafkaError::MetadataFetch(error.into()).into());
            }
            let count = found.map_or(0, |it| it.partitions().len());
            NonZeroU32::new(count.try_into()?).context("the topic has no partitions")
        });
        asking.await?
    }

    /// Whether Kafka may keep only the last message of each key. It may if it does not show the topic's settings.
    pub async fn may_be_compacted(&self, topic: &str) -> Result<bool> {
        let known = lock(&self.policies).get(topic).copied();
        if let Some((policy, _)) = known.filter(|(_, at)| at.elapsed() < POLICY_LIFETIME) {
            return Ok(policy);
        }
        let options = AdminOptions::new().request_timeout(Some(LOOKUP_DEADLINE));
        let asking = (self.admin)
            .describe_configs(&[ResourceSpecifier::Topic(topic)], &options)
            .await;
        let policy = match asking {
            Ok(topics) => {
                let setting = topics
                    .iter()
                    .flatten()
                    .find_map(|it| it.get("cleanup.policy"));
                (setting.and_then(|it| it.value.as_ref())).is_none_or(|it| it.contains("compact"))
            }
            Err(error) => known.ok_or(error)?.0,
        };
        lock(&self.policies).insert(topic.into(), (policy, Instant::now()));
        Ok(policy)
    }

    /// Writes keys and values, in their order.
    pub async fn produce(
        &self,
        topic: &str,
        partition: i32,
        messages: &[(String, String)],
    ) -> Result<(), Undelivered> {
        let mut borrowed = Borrowed(None);
        let producer = borrowed.0.insert(self.producer().await?);
        let queue = |(key, value): &(String, String)| {
            let record = FutureRecord::to(topic).partition(partition);
            let queued = producer.send_result(record.key(key).payload(value));
            queued.map_err(|(error, _)| undelivered(error))
        };
        for delivery in Result::<Vec<_>, _>::from_iter(messages.iter().map(queue))? {
            let outcome = delivery.await.context("the producer has closed")?;
            outcome.map_err(|(error, _)| undelivered(error))?;
        }
        let mut idle = lock(&self.idle);
        if idle.len() < MAX_IDLE_PRODUCERS {
            idle.extend(borrowed.0.take());
            self.returned.notify_one();
        }
        Ok(())
    }

    async fn producer(&self) -> Result<FutureProducer> {
        let _turn = self.turn.lock().await;
        loop {
            if let Some(idle) = lock(&self.idle).pop() {
                return Ok(idle);
            }
            if timeout(WAIT_FOR_PRODUCER, self.returned.notified())
                .await
                .is_err()
            {
                let config = self.config.clone();
                return Ok(spawn_blocking(move || config.create()).await??);
            }
        }
    }
}
