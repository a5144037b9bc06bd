//! The thread that copies one gateway's share of one topic.
//!
//! It remembers nothing across a failure: it starts again from what the cluster holds. Two rules
//! make that right. Bad records are saved before their offsets are passed over in the stream. And
//! nothing is saved until the topic has been seen, after the fetch, to be still the same topic.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::try_join_all;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{ClientConfig, Message as _, Offset, TopicPartitionList};
use skewproof_cluster::Client;
use skewproof_input::Records;
use skewproof_log::Brokers;
use skewproof_query::{Catalog, Stream, Topic, Value};
use tokio::runtime::Handle;

use crate::Share;
use crate::describe::{Description, describe};
use crate::stretch::{Message, Stretch, most_messages};

const BROKER_PATIENCE: Duration = Duration::from_secs(5);
/// Messages are gathered for this long, or until there are this many bytes of them.
const GATHERING: Duration = Duration::from_millis(50);
const FULL_BYTES: usize = 4 << 20;
/// How often a quiet topic is checked for new partitions, or for having been made again.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(2);

pub struct Copier {
    client: Client,
    runtime: Handle,
    stream: Arc<Stream>,
    rejects: Arc<Stream>,
    topic: Topic,
    brokers: Option<Brokers>,
    share: Share,
}

/// Dropping it stops the copier.
pub struct Running {
    _sender: mpsc::Sender<()>,
}

struct Stop(mpsc::Receiver<()>);

impl Stop {
    fn comes_within(&self, wait: Duration) -> bool {
        self.0.recv_timeout(wait) != Err(RecvTimeoutError::Timeout)
    }
}

impl Copier {
    /// `None` unless the stream reads a topic.
    pub fn new(
        client: &Client,
        catalog: &Catalog,
        stream: &Arc<Stream>,
        share: Share,
        usual: Option<&Brokers>,
    ) -> Option<Self> {
        let topic = stream.topic.clone()?;
        let rejects = catalog.streams().find(|other| other.id == topic.rejects)?;
        // Brokers that SQL names are given none of the operator's credentials.
        let named = topic.brokers.clone().map(|addresses| Brokers {
            addresses,
            settings: Vec::new(),
        });
        Some(Self {
            client: client.clone(),
            runtime: Handle::current(),
            stream: stream.clone(),
            rejects: rejects.clone(),
            brokers: named.or_else(|| usual.cloned()),
            topic,
            share,
        })
    }

    pub fn start(self) -> Result<Running> {
        let (_sender, receiver) = mpsc::channel();
        let stop = Stop(receiver);
        let thread = std::thread::Builder::new().name("copier".into());
        thread.spawn(move || {
            let mut pause = Duration::ZERO;
            while !stop.comes_within(pause) {
                pause = self.copy(&stop).map_or_else(
                    |error| {
                        let (stream, topic) = (&self.stream.name, &self.topic.name);
                        tracing::warn!("stream {stream} cannot read topic {topic}: {error:#}");
                        PAUSE_AFTER_FAILURE
                    },
                    |()| Duration::ZERO,
                );
            }
        })?;
        Ok(Running { _sender })
    }

    /// Copies until it is stopped, the topic changes, or something fails.
    fn copy(&self, stop: &Stop) -> Result<()> {
        let consumer = self.connect()?;
        let description = describe(consumer.client(), &self.topic.name, BROKER_PATIENCE)?;
        let mut stretches = self.resume(&consumer, description)?;
        let mut checked = Instant::now();
        while !stop.comes_within(Duration::ZERO) {
            self.gather(&consumer, &mut stretches)?;
            if stretches.values().all(Stretch::is_empty) && checked.elapsed() < IDLE_CHECK_INTERVAL
            {
                continue;
            }
            if describe(consumer.client(), &self.topic.name, BROKER_PATIENCE)? != description {
                break;
            }
            checked = Instant::now();
            let (mut bad, mut good) = (Vec::new(), Vec::new());
            for stretch in stretches.values_mut() {
                let sorted = stretch.take(&self.stream, &self.rejects)?;
                bad.extend(sorted.bad);
                good.extend(sorted.good);
            }
            if !(self.save(&bad, stop) && self.save(&good, stop)) {
                break;
            }
        }
        Ok(())
    }

    fn connect(&self) -> Result<BaseConsumer> {
        let brokers = self.brokers.as_ref();
        let brokers = brokers.context("it needs kafka_brokers, or this gateway --source-kafka")?;
        let mut config = ClientConfig::new();
        config
            .set("bootstrap.servers", &brokers.addresses)
            .set("client.id", "skewproof")
            // The client insists on a group's name, but never joins it or commits to it.
            .set("group.id", "skewproof")
            .set("enable.auto.commit", "false")
            .set("allow.auto.create.topics", "false")
            .set("auto.offset.reset", "error")
            .set("isolation.level", "read_committed")
            .set("check.crcs", "true")
            .set("fetch.wait.max.ms", "100")
            .set("fetch.queue.backoff.ms", "10")
            .set("queued.max.messages.kbytes", (16 << 10).to_string());
        config.extend(brokers.settings.iter().cloned());
        // The error for a bad setting quotes its value, which may be a password.
        config.create().map_err(|error| match error {
            KafkaError::ClientConfig(_, _, name, _) => {
                anyhow!("the setting {name} is not accepted")
            }
            other => other.into(),
        })
    }

    /// Points the consumer at the first offset that the cluster lacks, in each of our partitions.
    fn resume(
        &self,
        consumer: &BaseConsumer,
        topic: Description,
    ) -> Result<BTreeMap<i32, Stretch>> {
        let snapshot = self.runtime.block_on(self.client.snapshot())?;
        // Producers are listed by stream name, and another stream's progress would leave a gap.
        let named = snapshot.catalog().stream(&self.stream.name).map(|s| s.id);
        ensure!(named == Some(self.stream.id), "the name is another's now");
        let held = self.runtime.block_on(snapshot.producers())?;
        let (mut stretches, mut starts) = (BTreeMap::new(), TopicPartitionList::new());
        for partition in (0..topic.partitions).filter(|&p| self.share.holds(self.stream.id, p)) {
            let producer = format!("kafka-{:032x}-{partition}", topic.id);
            let key = [&self.stream.name, &producer].map(|name| Value::from(name.as_str()));
            let next = match held.iter().find(|row| row.starts_with(&key)) {
                Some(row) if let Some(&Value::Int(next)) = row.get(2) => next,
                _ => 0,
            };
            let (first, end) =
                consumer.fetch_watermarks(&self.topic.name, partition, BROKER_PATIENCE)?;
            ensure!(
                next <= end,
                "partition {partition} has lost records: it ends at {end}, and had reached {next}"
            );
            let start = Offset::Offset(next.max(first));
            starts.add_partition_offset(&self.topic.name, partition, start)?;
            let stretch = Stretch::resume(producer, partition, next.try_into()?, first.try_into()?);
            stretches.insert(partition, stretch);
        }
        consumer.assign(&starts)?;
        Ok(stretches)
    }

    fn gather(
        &self,
        consumer: &BaseConsumer,
        stretches: &mut BTreeMap<i32, Stretch>,
    ) -> Result<()> {
        let deadline = Instant::now() + GATHERING;
        let (mut room, mut bytes) = (most_messages(&self.stream), 0);
        while room > 0
            && bytes < FULL_BYTES
            && let Some(wait) = deadline.checked_duration_since(Instant::now())
        {
            let message = match consumer.poll(wait) {
                Some(Ok(message)) => message,
                Some(Err(error)) if !is_passing(&error) => return Err(error.into()),
                _ => continue,
            };
            let stretch = stretches.get_mut(&message.partition());
            let stretch = stretch.context("a message came from another partition")?;
            stretch.push(Message::new(
                message.offset().try_into()?,
                message.timestamp().to_millis(),
                message.payload(),
            ));
            (room, bytes) = (room - 1, bytes + message.payload_len());
        }
        // The position also passes the markers that end transactions, which are never delivered.
        for position in consumer.position()?.elements() {
            if let Offset::Offset(next) = position.offset()
                && let Some(stretch) = stretches.get_mut(&position.partition())
            {
                stretch.reach(next.try_into()?);
            }
        }
        Ok(())
    }

    /// Tries until all are saved. False if the copier was stopped first.
    fn save(&self, requests: &[Records], stop: &Stop) -> bool {
        let save = |records: &Records| self.client.save(records.clone());
        while (self
            .runtime
            .block_on(try_join_all(requests.iter().map(save))))
        .is_err()
        {
            if stop.comes_within(PAUSE_AFTER_REFUSAL) {
                return false;
            }
        }
        true
    }
}

/// The client reconnects by itself, and needs no group. A lasting outage fails [`describe`].
fn is_passing(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{
        AllBrokersDown, BrokerTransportFailure, GroupAuthorizationFailed, Resolve,
    };
    matches!(
        error.rdkafka_error_code(),
        Some(AllBrokersDown | BrokerTransportFailure | GroupAuthorizationFailed | Resolve)
    )
}
