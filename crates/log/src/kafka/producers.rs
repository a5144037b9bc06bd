//! Appends to one topic, over a few producers so that partitions on one broker fsync side by side.

use std::{sync::Mutex, time::Duration};

use rdkafka::{
    ClientConfig,
    producer::{FutureProducer, FutureRecord, Producer},
};

use super::{settings, unavailable};
use crate::{Brokers, LogError, PATIENCE, Topic, lock};

const INPUT_LANES: usize = 4;

pub struct Producers {
    config: ClientConfig,
    name: String,
    lanes: Vec<Mutex<Option<FutureProducer>>>,
}

impl Producers {
    pub fn new(brokers: &Brokers, topic: Topic, name: String) -> Self {
        let lanes = match topic {
            Topic::Input => INPUT_LANES,
            Topic::Control | Topic::Checkpoints => 1,
        };
        Self {
            config: settings::producer(brokers, topic),
            name,
            lanes: (0..lanes).map(|_| Mutex::default()).collect(),
        }
    }

    /// Makes the producers of this many partitions. A new one takes half a second or more to get its id.
    pub fn prepare(&self, partitions: u32) {
        for index in (0..partitions).take(self.lanes.len()) {
            // If it fails, so will the first append, which has someone to tell.
            let _ = self.producer(index);
        }
    }

    pub async fn append(&self, index: u32, entry: &[u8]) -> Result<Option<u64>, LogError> {
        let record = FutureRecord::<(), _>::to(&self.name)
            .partition(index as i32)
            .payload(entry);
        let queued = self.producer(index)?.send_result(record);
        let report = queued.map_err(|(error, _)| unavailable(error))?;
        // The client looks for expired entries only about once a second.
        let report = tokio::time::timeout(PATIENCE + Duration::from_millis(100), report).await;
        match report {
            // After a retry, a successful report may have no offset.
            Ok(Ok(Ok(delivery))) => Ok(u64::try_from(delivery.offset).ok()),
            Ok(Ok(Err((error, _)))) => Err(unavailable(error)),
            Ok(Err(_)) | Err(_) => Err(unavailable(format!(
                "two replicas of {}-{index} did not acknowledge in {PATIENCE:?}",
                self.name
            ))),
        }
    }

    /// The partition's producer. One that has lost track of its sequence numbers is replaced.
    fn producer(&self, index: u32) -> Result<FutureProducer, LogError> {
        let mut lane = lock(&self.lanes[index as usize % self.lanes.len()]);
        if let Some(producer) = lane.as_ref() {
            let Some((_, reason)) = producer.client().fatal_error() else {
                return Ok(producer.clone());
            };
            tracing::warn!(topic = self.name, reason, "replacing a Kafka producer");
        }
        let producer = self.config.create().map_err(unavailable)?;
        Ok(lane.insert(producer).clone())
    }
}
