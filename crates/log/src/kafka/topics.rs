//! Creates, checks, measures and trims the three topics.
//!
//! The control topic is made last. If it exists the log does, and a topic missing then was lost:
//! making it again would pass off an empty log as the real one.

use std::{ops::Range, sync::Arc, time::Duration};

use rdkafka::{
    Offset, TopicPartitionList,
    admin::{AdminClient, AdminOptions, NewTopic, ResourceSpecifier, TopicReplication},
    client::{Client, DefaultClientContext},
    error::{KafkaResult, RDKafkaErrorCode},
    metadata::Metadata,
};
use tokio::time::{Instant, sleep};

use super::{
    settings::{self, PREFERENCES, REPLICAS, REQUIREMENTS},
    unavailable,
};
use crate::{Brokers, LogError, PATIENCE, Partition, Partitions, Topic};

const ATTEMPT: Duration = Duration::from_millis(1500);

pub struct Topics {
    admin: Arc<AdminClient<DefaultClientContext>>,
    prefix: String,
}

impl Topics {
    pub fn connect(brokers: &Brokers, prefix: &str) -> Result<Self, LogError> {
        let admin = settings::client(brokers).create();
        Ok(Self {
            admin: Arc::new(admin.map_err(|error| LogError::Misconfigured(error.to_string()))?),
            prefix: prefix.to_owned(),
        })
    }

    pub fn name(&self, topic: Topic) -> String {
        format!("{}-{topic}", self.prefix)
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
        for topic in [Topic::Input, Topic::Checkpoints, Topic::Control] {
            retry(|| self.create(topic, counts.of(topic))).await?;
        }
        Ok(())
    }

    async fn create(&self, topic: Topic, partitions: u32) -> Result<(), LogError> {
        let name = self.name(topic);
        let replication = TopicReplication::Fixed(REPLICAS as i32);
        let mut request = NewTopic::new(&name, partitions as i32, replication);
        request.config.extend(PREFERENCES);
        request
            .config
            .extend(REQUIREMENTS.map(|r| (r.name, r.value)));
        let results = self.admin.create_topics([&request], &options()).await;
        match results.map_err(unavailable)?.pop() {
            Some(Ok(_) | Err((_, RDKafkaErrorCode::TopicAlreadyExists))) => Ok(()),
            Some(Err((_, code))) => Err(refusal(
                code,
                &format!("create {name} on {REPLICAS} brokers"),
            )),
            None => Err(unavailable("no answer")),
        }
    }

    /// Refuses topics too weak for the promises, and counts their partitions.
    pub async fn check(&self) -> Result<Partitions, LogError> {
        retry(|| self.check_topic(Topic::Control)).await?;
        Ok(Partitions {
            input: retry(|| self.check_topic(Topic::Input)).await?,
            checkpoints: retry(|| self.check_topic(Topic::Checkpoints)).await?,
        })
    }

    async fn check_topic(&self, topic: Topic) -> Result<u32, LogError> {
        let name = self.name(topic);
        let Some(replicas) = self.replicas(&self.metadata().await?, topic) else {
            return Err(unavailable(format!("there is no topic {name}")));
        };
        let resource = ResourceSpecifier::Topic(&name);
        let described = self.admin.describe_configs([&resource], &options()).await;
        let config = match described.map_err(unavailable)?.pop() {
            Some(Ok(config)) if !config.entries.is_empty() => config,
            Some(Err(code)) => return Err(refusal(code, &format!("describe {name}"))),
            _ => return Err(unavailable(format!("no settings for {name}"))),
        };
        let mut faults = Vec::new();
        if replicas.iter().any(|&count| count < REPLICAS) {
            faults.push(format!("it needs {REPLICAS} replicas"));
        }
        if topic == Topic::Control && replicas.len() != 1 {
            faults.push("it must have one partition".into());
        }
        for required in REQUIREMENTS {
            let found = config.get(required.name).and_then(|e| e.value.as_deref());
            let found = found.unwrap_or("unset");
            if !required.is_met_by(found) {
                faults.push(format!(
                    "{} is {found} and must be {}, or {}",
                    required.name, required.value, required.otherwise
                ));
            }
        }
        if !faults.is_empty() {
            let faults = faults.join("; ");
            return Err(LogError::Misconfigured(format!("topic {name}: {faults}")));
        }
        Ok(replicas.len() as u32)
    }

    pub async fn bounds(&self, partition: Partition) -> Result<Range<u64>, LogError> {
        let (start, end) = retry(|| {
            let name = self.name(partition.topic);
            self.blocking(move |client| {
                // The client believes for a minute that a partition has no leader, unless told to ask.
                client.fetch_metadata(Some(&name), ATTEMPT / 2)?;
                client.fetch_watermarks(&name, partition.index as i32, ATTEMPT / 2)
            })
        })
        .await?;
        Ok(u64::try_from(start).map_err(unavailable)?..u64::try_from(end).map_err(unavailable)?)
    }

    pub async fn trim(&self, partition: Partition, before: u64) -> Result<(), LogError> {
        let mut offsets = TopicPartitionList::new();
        let (name, before) = (self.name(partition.topic), Offset::Offset(before as i64));
        offsets
            .add_partition_offset(&name, partition.index as i32, before)
            .map_err(unavailable)?;
        let trimmed = self.admin.delete_records(&offsets, &options()).await;
        let trimmed = trimmed.map_err(unavailable)?;
        let mut results = trimmed.elements().into_iter().map(|result| result.error());
        results.try_for_each(|result| result.map_err(unavailable))
    }

    async fn metadata(&self) -> Result<Metadata, LogError> {
        self.blocking(|client| client.fetch_metadata(None, ATTEMPT))
            .await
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
        let result = tokio::task::spawn_blocking(move || call(admin.inner())).await;
        result.map_err(unavailable)?.map_err(unavailable)
    }
}

fn options() -> AdminOptions {
    AdminOptions::new()
        .request_timeout(Some(PATIENCE))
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

/// Rides out an election, or a new topic that not every broker has heard of.
async fn retry<T, F>(attempt: impl Fn() -> F) -> Result<T, LogError>
where
    F: Future<Output = Result<T, LogError>>,
{
    let last_start = Instant::now() + (PATIENCE - ATTEMPT);
    loop {
        match attempt().await {
            Err(LogError::Unavailable(_)) if Instant::now() < last_start => {
                sleep(Duration::from_millis(50)).await;
            }
            result => return result,
        }
    }
}
