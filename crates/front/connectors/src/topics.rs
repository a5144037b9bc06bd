//! Which brokers a stream's topic is on, and whether the stream may read it.
//!
//! A gateway reads with the operator's credentials, which usually also open the cluster's own log.
//! So that log is refused by its topics' names, whatever brokers the statement gives, since the same
//! brokers can be written in many ways.

use std::time::{Duration, Instant};

use rdkafka::ClientConfig;
use rdkafka::consumer::Consumer;
use rdkafka::error::RDKafkaErrorCode;
use skewproof_log::{Brokers, Topic as LogTopic};
use skewproof_query::{Keys, SqlError, Topic, TopicEncoding, TopicStart};
use tokio::runtime::Handle;

use crate::breaks::{Breaks, TopicConsumer};
use crate::describe::{TopicError, describe};
use crate::holes::is_said_to_be_compacted;
use crate::latest::end_of;
use crate::registered::{RegistrySettings, Transcoder};

/// How long a request to the brokers may take.
pub(crate) const BROKER_TIMEOUT: Duration = Duration::from_secs(5);
/// A broker may hear of a new topic this much later than its creator does.
const NEW_TOPIC_WAIT: Duration = Duration::from_secs(2);
/// How far a consumer may expand a batch of zstd, once the client's own 100 MB have proved too little.
/// Both readers hold the whole batch. The setting also bounds the size of an answer, by which the client
/// notices a damaged one or a listener that expects TLS, so it is not raised from the start.
const LARGEST_BATCH_BYTES: usize = 512 << 20;

/// What a gateway has been told about Kafka.
#[derive(Clone)]
pub struct Topics {
    /// The brokers of streams that name none.
    pub default_brokers: Option<Brokers>,
    /// What starts the names of the cluster's own topics, if its log is in Kafka.
    pub log_prefix: Option<String>,
    /// The schema registry of streams that name none, and how to log in to it.
    pub registry: Option<RegistrySettings>,
}

/// How to connect to the brokers of one topic.
#[derive(Clone, Copy)]
pub(crate) struct Access<'a> {
    pub topics: &'a Topics,
    pub topic: &'a Topic,
    /// Whether the topic has had a batch that a consumer would not expand.
    pub has_large_batches: bool,
}

impl Access<'_> {
    /// A consumer with some more settings.
    pub fn connect(self, settings: &[(&str, &str)]) -> Result<TopicConsumer, SqlError> {
        let (name, bytes) = ("receive.message.max.bytes", LARGEST_BATCH_BYTES.to_string());
        let operators =
            (self.topics.default_brokers.iter()).filter(|_| self.topic.brokers.is_none());
        let is_set = operators
            .flat_map(|it| &it.settings)
            .any(|(it, _)| it == name);
        let mut settings = settings.to_vec();
        if self.has_large_batches && !is_set {
            settings.push((name, &bytes));
        }
        self.topics.connect(self.topic, &settings)
    }
}

impl Topics {
    /// A consumer of the topic's brokers, with some more settings. It has not talked to them yet.
    fn connect(&self, topic: &Topic, settings: &[(&str, &str)]) -> Result<TopicConsumer, SqlError> {
        let mut config = self.settings_for(topic)?;
        for (name, value) in settings {
            config.set(*name, *value);
        }
        (config.set_log_level(Breaks::LOG_LEVEL))
            .create_with_context(Breaks::default())
            .map_err(|error| unreadable(topic, error))
    }

    pub(crate) fn settings_for(&self, topic: &Topic) -> Result<ClientConfig, SqlError> {
        let is_own =
            log_prefix_of(&topic.name).is_some_and(|it| Some(it) == self.log_prefix.as_deref());
        if is_own || topic.name.starts_with("__") {
            return Err(internal(topic));
        }
        // Brokers that SQL names are given none of the operator's credentials.
        let named = topic.brokers.clone().map(|addresses| Brokers {
            addresses,
            settings: Vec::new(),
        });
        let brokers = named.as_ref().or(self.default_brokers.as_ref());
        let brokers = brokers.ok_or_else(|| {
            let message = "a topic needs kafka_brokers, unless the gateways have --source-kafka";
            SqlError::new("22023", message)
        })?;
        Ok(consumer_settings(brokers))
    }

    /// Fails unless a new stream can read the topic now, and says where it would start. This blocks, but for
    /// only a few seconds once the caller `has_left`.
    pub(crate) fn check(
        &self,
        topic: &Topic,
        has_left: impl Fn() -> bool,
    ) -> Result<TopicStart, SqlError> {
        if topic.encoding != TopicEncoding::Json {
            Transcoder::new(topic, self.registry.as_ref(), Handle::current())
                .map_err(|error| SqlError::new("22023", format!("{error:#}")))?;
        }
        let consumer = self.connect(topic, &[])?;
        let describe = |name: &str| describe(consumer.client(), name, BROKER_TIMEOUT);
        let began = Instant::now();
        while let Err(error) = describe(&topic.name) {
            let Some(TopicError(RDKafkaErrorCode::UnknownTopicOrPartition)) = error.downcast_ref()
            else {
                return Err(unreadable(topic, error));
            };
            if began.elapsed() >= NEW_TOPIC_WAIT {
                let message = format!("Kafka topic \"{}\" does not exist", topic.name);
                return Err(SqlError::new("42704", message));
            }
            std::thread::sleep(NEW_TOPIC_WAIT / 10);
        }
        // Another cluster may keep its log on the same brokers.
        let is_log = |prefix: &str| {
            let always_there = [LogTopic::Control, LogTopic::Input];
            (always_there.iter()).all(|part| describe(&format!("{prefix}-{part}")).is_ok())
        };
        let access = Access {
            topics: self,
            topic,
            has_large_batches: false,
        };
        if topic.spelling.facts.keys == Some(Keys::Deferrable) && is_said_to_be_compacted(access) {
            let why = "a compacted topic can lose a row that has taken a deferrable key; give the topic \
                cleanup.policy=delete, or the source an immediate key";
            return Err(SqlError::new("22023", why));
        }
        match log_prefix_of(&topic.name).is_some_and(is_log) {
            true => Err(internal(topic)),
            false if topic.start != TopicStart::Latest => Ok(topic.start.clone()),
            false => end_of(access, has_left)
                .map_err(|it| it.downcast().unwrap_or_else(|it| unreadable(topic, it))),
        }
    }
}

/// The prefix of the log that a topic of this name would be part of.
fn log_prefix_of(name: &str) -> Option<&str> {
    (LogTopic::ALL.iter()).find_map(|part| name.strip_suffix(&format!("-{part}")))
}

fn internal(topic: &Topic) -> SqlError {
    let name = &topic.name;
    SqlError::new(
        "42501",
        format!("topic \"{name}\" is internal to Skewproof or Kafka, so no stream may read it"),
    )
}

fn unreadable(topic: &Topic, why: impl std::fmt::Display) -> SqlError {
    SqlError::new(
        "58000",
        format!("cannot read Kafka topic \"{}\": {why:#}", topic.name),
    )
}

fn consumer_settings(brokers: &Brokers) -> ClientConfig {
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
    config
}
