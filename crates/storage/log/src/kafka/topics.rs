//! Creates, checks, measures and trims the two topics.
//!
//! The control topic is created last, so if it exists, the whole log once existed. A topic that is
//! missing then has been lost, and must not be created again, because the empty topic would be
//! mistaken for the real one.

use std::{
    ops::Range,
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use rdkafka::{
    Offset, TopicPartitionList,
    admin::{AdminOptions, NewTopic, ResourceSpecifier, TopicReplication},
    client::Client,
    error::{KafkaResult, RDKafkaErrorCode},
    metadata::Metadata,
};
use tokio::time::{Instant, sleep};

use super::{
    admin::Admin,
    complaints::Complaints,
    offsets_held,
    requirements::{self, MAX_MESSAGE_BYTES, MESSAGE_LIMIT, REPLICAS},
    unavailable,
};
use crate::{Brokers, Durability, LogError, Partition, Partitions, REQUEST_TIMEOUT, Topic, lock};

const ATTEMPT: Duration = Duration::from_millis(1500);

pub struct Topics {
    admin: Arc<Admin>,
    prefix: String,
    durability: Durability,
    /// The largest message that both topics took when they were first checked.
    message_bytes: OnceLock<usize>,
    /// Why the topics were too weak when they were last reviewed, if they were.
    weakness: Mutex<Option<LogError>>,
    pub complaints: Complaints,
}

/// What a topic that has passed its check can hold.
struct Capacity {
    partitions: u32,
    message_bytes: usize,
}

impl Topics {
    pub fn connect(
        brokers: &Brokers,
        prefix: &str,
        durability: Durability,
    ) -> Result<Self, LogError> {
        let admin = Admin::new(brokers);
        Ok(Self {
            admin: Arc::new(admin.map_err(|error| LogError::Misconfigured(error.to_string()))?),
            prefix: prefix.to_owned(),
            durability,
            message_bytes: OnceLock::new(),
            weakness: Mutex::default(),
            complaints: Complaints::default(),
        })
    }

    pub fn name(&self, topic: Topic) -> String {
        format!("{}-{topic}", self.prefix)
    }

    /// The largest message that this process may send. It is 0 before the topics have been checked.
    pub fn message_bytes(&self) -> usize {
        self.message_bytes.get().copied().unwrap_or(0)
    }

    pub async fn create_if_absent(&self, counts: Partitions) -> Result<(), LogError> {
        let metadata = retry(|| self.metadata()).await?;
        if self.replicas(&metadata, Topic::Control).is_some() {
            return Ok(());
        }
        let input = self.replicas(&metadata, Topic::Input).unwrap_or_default();
        for partition in (0..input.len() as u32).map(Partition::input) {
            if self.bounds(partition).await?.end > 0 {
                // Unless another node has just made the log, its control topic was lost.
                return self.check().await.map(drop);
            }
        }
        for topic in [Topic::Input, Topic::Control] {
            retry(|| self.create(topic, counts.of(topic))).await?;
        }
        Ok(())
    }

    async fn create(&self, topic: Topic, partitions: u32) -> Result<(), LogError> {
        let mut outcome = Ok(());
        for settings in requirements::for_new_topic(self.durability) {
            outcome = self.create_with(topic, partitions, settings).await;
            if !matches!(outcome, Err(LogError::Misconfigured(_))) {
                break;
            }
        }
        outcome
    }

    async fn create_with(
        &self,
        topic: Topic,
        partitions: u32,
        settings: Vec<(&str, &str)>,
    ) -> Result<(), LogError> {
        let name = self.name(topic);
        let replication = TopicReplication::Fixed(REPLICAS as i32);
        let mut request = NewTopic::new(&name, partitions as i32, replication);
        request.config = settings;
        let admin = self.admin.client();
        let results = admin.create_topics([&request], &options()).await;
        match results.map_err(unavailable)?.pop() {
            Some(Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists))) => Ok(()),
            Some(Err((_, code))) => Err(refusal(
                code,
                &format!("create {name} on {REPLICAS} brokers"),
            )),
            None => Err(unavailable("no answer")),
        }
    }

    /// Refuses topics whose settings are too weak for the log's guarantees, and returns their
    /// partition counts.
    pub async fn check(&self) -> Result<Partitions, LogError> {
        let control = retry(|| self.check_topic(Topic::Control)).await?;
        retry(|| self.refuse_earlier_format()).await?;
        let input = retry(|| self.check_topic(Topic::Input)).await?;
        let least = control.message_bytes.min(input.message_bytes);
        self.message_bytes
            .get_or_init(|| least.min(MAX_MESSAGE_BYTES));
        Ok(Partitions {
            input: input.partitions,
        })
    }

    /// Checks the topics again, since their settings can be changed at any time. If the brokers do
    /// not say what those are, the last verdict stands.
    pub async fn review(&self) {
        let mut found = None;
        for topic in Topic::ALL {
            match self.check_topic(topic).await {
                Ok(_) => {}
                Err(weakness @ LogError::Misconfigured(_)) => found = Some(weakness),
                Err(_) => return,
            }
        }
        if std::mem::replace(&mut *lock(&self.weakness), found.clone()) != found {
            match found {
                Some(weakness) => tracing::error!("input is refused: {weakness}"),
                None => tracing::info!("the log's topics have the settings that they need again"),
            }
        }
    }

    /// Fails if the last [review](Self::review) found the topics too weak.
    pub fn last_review(&self) -> Result<(), LogError> {
        lock(&self.weakness).clone().map_or(Ok(()), Err)
    }

    /// See [`Complaints::review`].
    pub async fn review_brokers(&self) {
        self.complaints.review(&self.admin).await;
    }

    async fn check_topic(&self, topic: Topic) -> Result<Capacity, LogError> {
        let name = self.name(topic);
        let Some(replicas) = self.replicas(&self.metadata().await?, topic) else {
            return Err(unavailable(format!("there is no topic {name}")));
        };
        let resource = ResourceSpecifier::Topic(&name);
        let admin = self.admin.client();
        let described = admin.describe_configs([&resource], &options()).await;
        let config = match described.map_err(unavailable)?.pop() {
            Some(Ok(config)) if !config.entries.is_empty() => config,
            Some(Err(code)) => return Err(refusal(code, &format!("describe {name}"))),
            _ => return Err(unavailable(format!("no settings for {name}"))),
        };
        let mut faults = Vec::new();
        if replicas.iter().any(|&count| count < REPLICAS) {
            faults.push(format!("it needs {REPLICAS} replicas"));
        }
        let setting = |name: &str| config.get(name).and_then(|entry| entry.value.as_deref());
        faults.extend(requirements::faults(self.durability, setting));
        let message_bytes = setting(MESSAGE_LIMIT).and_then(|it| it.parse().ok());
        let (message_bytes, sent_bytes) = (message_bytes.unwrap_or(0), self.message_bytes());
        if faults.is_empty() && message_bytes < sent_bytes {
            faults.push(format!(
                "{MESSAGE_LIMIT} has been lowered from {sent_bytes}: raise it again, or restart the nodes"
            ));
        }
        if !faults.is_empty() {
            let faults = faults.join("; ");
            return Err(LogError::Misconfigured(format!("topic {name}: {faults}")));
        }
        Ok(Capacity {
            partitions: replicas.len() as u32,
            message_bytes,
        })
    }

    pub async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        let bounds = retry(|| {
            let name = self.name(partition.topic);
            self.blocking(move |client| {
                // The client believes for a minute that a partition has no leader, unless told to ask.
                client.fetch_metadata(Some(&name), ATTEMPT / 2)?;
                offsets_held(client, &name, partition.index as i32, ATTEMPT / 2)
            })
        });
        self.complaints.timing(bounds).await
    }

    /// A partition's leader, and all the brokers that have a copy of it.
    pub async fn placement(&self, partition: Partition) -> Result<(i32, Vec<i32>), LogError> {
        let name = self.name(partition.topic);
        let metadata = self.blocking(move |client| client.fetch_metadata(Some(&name), ATTEMPT));
        let metadata = metadata.await?;
        let mut partitions = metadata
            .topics()
            .iter()
            .flat_map(|topic| topic.partitions());
        let found = partitions.find(|it| it.id() == partition.index as i32 && it.leader() >= 0);
        let found = found.ok_or_else(|| unavailable(format!("{partition} has no leader")))?;
        Ok((found.leader(), found.replicas().to_vec()))
    }

    pub async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        let mut offsets = TopicPartitionList::new();
        let (name, before) = (self.name(partition.topic), Offset::Offset(before as i64));
        offsets
            .add_partition_offset(&name, partition.index as i32, before)
            .map_err(unavailable)?;
        let admin = self.admin.client();
        let trimmed = admin.delete_records(&offsets, &options()).await;
        let trimmed = trimmed.map_err(unavailable)?;
        let mut results = trimmed.elements().into_iter().map(|result| result.error());
        results.try_for_each(|result| result.map_err(unavailable))
    }

    /// Earlier builds kept checkpoints in a third topic. Their entries have no checksums, and would
    /// all be taken for damaged.
    async fn refuse_earlier_format(&self) -> Result<(), LogError> {
        let (name, metadata) = (
            format!("{}-checkpoints", self.prefix),
            self.metadata().await?,
        );
        match metadata.topics().iter().any(|topic| topic.name() == name) {
            true => Err(LogError::Misconfigured(format!(
                "the topic {name} shows that this log was written by an earlier build, in a format \
                 that this one does not read. Nothing in it has been changed"
            ))),
            false => Ok(()),
        }
    }

    async fn metadata(&self) -> Result<Metadata, LogError> {
        let metadata = self.blocking(|client| client.fetch_metadata(None, ATTEMPT));
        let (metadata, names) = (metadata.await?, Topic::ALL.map(|topic| self.name(topic)));
        self.complaints.learn(&metadata, &names);
        Ok(metadata)
    }

    /// How many replicas each partition has, if the topic exists.
    fn replicas(&self, metadata: &Metadata, topic: Topic) -> Option<Vec<usize>> {
        let name = self.name(topic);
        let found = metadata.topics().iter().find(|t| t.name() == name)?;
        let counts = found.partitions().iter().map(|p| p.replicas().len());
        Some(counts.collect::<Vec<_>>()).filter(|counts| !counts.is_empty())
    }

    async fn blocking<T: Send + 'static>(
        &self,
        call: impl FnOnce(&Client) -> KafkaResult<T> + Send + 'static,
    ) -> Result<T, LogError> {
        let admin = self.admin.clone();
        let result = tokio::task::spawn_blocking(move || admin.call(call)).await;
        result.map_err(unavailable)?.map_err(unavailable)
    }
}

fn options() -> AdminOptions {
    AdminOptions::new()
        .request_timeout(Some(REQUEST_TIMEOUT))
        .operation_timeout(Some(ATTEMPT))
}

fn refusal(code: RDKafkaErrorCode, action: &str) -> LogError {
    use RDKafkaErrorCode::*;
    let reason = format!("cannot {action}: {code}");
    match code {
        InvalidTopic
        | InvalidPartitions
        | InvalidConfig
        | PolicyViolation
        | TopicAuthorizationFailed => LogError::Misconfigured(reason),
        _ => unavailable(reason),
    }
}

/// Retries for long enough to outlast a leader election, or for all brokers to learn of a new
/// topic.
async fn retry<T, F>(attempt: impl Fn() -> F) -> Result<T, LogError>
where
    F: Future<Output = Result<T, LogError>>,
{
    let last_start = Instant::now() + (REQUEST_TIMEOUT - ATTEMPT);
    loop {
        match attempt().await {
            Err(LogError::Unavailable(_)) if Instant::now() < last_start => {
                sleep(Duration::from_millis(50)).await;
            }
            result => return result,
        }
    }
}
