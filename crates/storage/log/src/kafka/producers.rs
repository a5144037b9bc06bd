//! Appends to one topic, over a few producers so that partitions on one broker fsync side by side.
//!
//! After every broker has been down, a producer may never connect again (see `admin`). So one that has
//! delivered nothing for a long time is replaced.

use std::{collections::HashMap, sync::Mutex, time::Duration};

use futures::future::{BoxFuture, FutureExt, Shared};
use rdkafka::{
    ClientConfig,
    producer::{FutureProducer, FutureRecord, Producer},
};
use tokio::time::Instant;

use super::{checksum, serials::Serial, settings, unavailable};
use crate::{Brokers, LogError, REQUEST_TIMEOUT, Topic, lock};

const INPUT_PRODUCERS: usize = 4;
const REPLACED_AFTER_FAILING: Duration = Duration::from_secs(10);

/// The outcome of one append.
type Delivery = Shared<BoxFuture<'static, Result<Option<u64>, LogError>>>;

pub struct Producers {
    config: ClientConfig,
    name: String,
    pool: Vec<Mutex<Option<PooledProducer>>>,
}

struct PooledProducer {
    producer: FutureProducer,
    /// Tells its entries from those of every other producer.
    id: u64,
    /// How many entries it has queued for each partition.
    counts: HashMap<u32, u64>,
    /// One recent append, by which the producer's health is judged. It is kept here because its
    /// caller may stop waiting.
    sample: Option<Delivery>,
    /// When the first append since the last successful sample was sent.
    failing_since: Option<Instant>,
}

impl PooledProducer {
    /// Why the producer must be replaced, if it must.
    fn fault(&mut self) -> Option<String> {
        if let Some(outcome) = self.sample.clone().and_then(FutureExt::now_or_never) {
            self.sample = None;
            self.failing_since.take_if(|_| outcome.is_ok());
        }
        if let Some((_, reason)) = self.producer.client().fatal_error() {
            return Some(reason);
        }
        let failing = self.failing_since?.elapsed();
        (failing > REPLACED_AFTER_FAILING)
            .then(|| format!("it has delivered nothing for {failing:.0?}"))
    }
}

impl Producers {
    pub fn new(brokers: &Brokers, topic: Topic, name: String, message_bytes: usize) -> Self {
        let pool = match topic {
            Topic::Input => INPUT_PRODUCERS,
            Topic::Control => 1,
        };
        Self {
            config: settings::producer(brokers, topic, message_bytes),
            name,
            pool: (0..pool).map(|_| Mutex::default()).collect(),
        }
    }

    /// Makes the producers of this many partitions. A new one takes half a second or more to get its id.
    pub fn prepare(&self, partitions: u32) {
        for index in (0..partitions).take(self.pool.len()) {
            // If this fails, the first append will fail too, and its caller gets the error.
            let _ = self.with_producer(index, |_| ());
        }
    }

    pub async fn append(&self, index: u32, entry: &[u8]) -> Result<Option<u64>, LogError> {
        let key = checksum(entry);
        let record = FutureRecord::to(&self.name)
            .key(&key)
            .partition(index as i32)
            .payload(entry);
        // Entries are queued under the lock, so that they are in the order of their serials.
        let queued = self.with_producer(index, |pooled| {
            let count = pooled.counts.entry(index).or_default();
            let serial = Serial {
                producer: pooled.id,
                count: *count,
            };
            let queued = pooled
                .producer
                .send_result(record.headers(serial.headers()));
            *count += u64::from(queued.is_ok());
            queued.map_err(|(error, _)| unavailable(error))
        })?;
        let report = queued?;
        let delivery = report.map(|report| match report {
            Ok(Ok(delivery)) => confirmed(delivery.offset).map(Some),
            Ok(Err((error, _))) => Err(unavailable(error)),
            Err(_) => Err(unavailable("the producer was replaced")),
        });
        let delivery = delivery.boxed().shared();
        self.with_producer(index, |pooled| {
            pooled.sample.get_or_insert_with(|| delivery.clone());
            pooled.failing_since.get_or_insert_with(Instant::now);
        })?;
        // The client looks for expired entries only about once a second.
        let outcome =
            tokio::time::timeout(REQUEST_TIMEOUT + Duration::from_millis(100), delivery).await;
        outcome.unwrap_or_else(|_| {
            Err(unavailable(format!(
                "two replicas of {}-{index} did not acknowledge in {REQUEST_TIMEOUT:?}",
                self.name
            )))
        })
    }

    /// Runs `act` on the partition's producer, first creating one if there is none that works.
    fn with_producer<T>(
        &self,
        index: u32,
        act: impl FnOnce(&mut PooledProducer) -> T,
    ) -> Result<T, LogError> {
        let mut slot = lock(&self.pool[index as usize % self.pool.len()]);
        if let Some(pooled) = slot.as_mut() {
            let Some(reason) = pooled.fault() else {
                return Ok(act(pooled));
            };
            tracing::warn!(topic = self.name, reason, "replacing a Kafka producer");
            // Closing a producer blocks.
            let spent = slot.take();
            std::thread::spawn(move || drop(spent));
        }
        Ok(act(slot.insert(PooledProducer {
            producer: self.config.create().map_err(unavailable)?,
            id: rand::random(),
            counts: HashMap::new(),
            sample: None,
            failing_since: None,
        })))
    }
}

/// A success without an offset is only the client's inference from a later entry's.
fn confirmed(offset: i64) -> Result<u64, LogError> {
    u64::try_from(offset).map_err(|_| unavailable("no broker has confirmed the entry"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_without_an_offset_has_an_unknown_outcome() {
        assert!(matches!(confirmed(0), Ok(0)));
        assert!(matches!(confirmed(-1001), Err(LogError::Unavailable(_))));
    }
}
