//! Reads a topic twice, over separate connections, and gives what [both readings agree](crate::agreement) on.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use skewproof_input::SEQUENCE_LIMIT;
use skewproof_log::offsets_held;
use skewproof_query::Topic;

use crate::Topics;
use crate::agreement::{Agreement, Fingerprint};
use crate::describe::leader_epoch;
use crate::history::place;
use crate::topics::BROKER_TIMEOUT;

/// How long one consumer is waited for before the other is looked at.
const TURN: Duration = Duration::from_millis(10);

/// Two consumers of one topic.
pub struct Readers {
    consumers: [BaseConsumer; 2],
    topic: String,
}

impl Readers {
    pub fn connect(topics: &Topics, topic: &Topic, settings: &[(&str, &str)]) -> Result<Self> {
        let connect = || (topics.connect(topic, settings)).map_err(|error| anyhow!(error.message));
        Ok(Self {
            consumers: [connect()?, connect()?],
            topic: topic.name.clone(),
        })
    }

    /// A consumer to put other questions to.
    pub fn any(&self) -> &BaseConsumer {
        &self.consumers[0]
    }

    /// The offsets that either consumer is told a partition holds. So one wrong answer cannot make
    /// a message seem to be gone.
    pub fn held(&self, partition: i32) -> Result<Range<u64>> {
        let ask = |consumer: &BaseConsumer| {
            offsets_held(consumer.client(), &self.topic, partition, BROKER_TIMEOUT)
        };
        let (one, other) = (ask(&self.consumers[0])?, ask(&self.consumers[1])?);
        Ok(one.start.min(other.start)..one.end.max(other.end))
    }

    /// Reads these partitions from these offsets, and no others.
    pub fn start(&self, offsets: &BTreeMap<i32, u64>) -> Result<Reading<'_>> {
        let mut starts = TopicPartitionList::new();
        for (&partition, &offset) in offsets {
            let offset = Offset::Offset(offset.try_into()?);
            starts.add_partition_offset(&self.topic, partition, offset)?;
        }
        for consumer in &self.consumers {
            consumer.assign(&starts)?;
        }
        Ok(Reading {
            consumers: &self.consumers,
            agreement: Agreement::default(),
        })
    }

    /// Stops reading.
    pub fn stop(&self) -> Result<()> {
        Ok(self.consumers.iter().try_for_each(Consumer::unassign)?)
    }
}

/// The messages of some partitions.
pub struct Reading<'a> {
    consumers: &'a [BaseConsumer; 2],
    agreement: Agreement,
}

impl<'a> Reading<'a> {
    /// The next message that both consumers have given, unless the deadline comes first.
    pub fn next(
        &mut self,
        deadline: Instant,
    ) -> Result<Option<(Fingerprint, BorrowedMessage<'a>)>> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let Some((consumer, message)) = self.poll(left.min(TURN))? else {
                continue;
            };
            let fingerprint = fingerprint(&message)?;
            if (self.agreement).confirms(consumer, message.partition(), fingerprint)? {
                return Ok(Some((fingerprint, message)));
            }
        }
        Ok(None)
    }

    /// A message from either consumer, but rather from the one that is behind.
    fn poll(&self, wait: Duration) -> Result<Option<(usize, BorrowedMessage<'a>)>> {
        let behind = self.agreement.behind()?;
        let turns = [behind, 1 - behind].map(|consumer| (consumer, Duration::ZERO));
        for (consumer, wait) in turns.into_iter().chain([(behind, wait)]) {
            if consumer == behind || !self.agreement.is_far_ahead(consumer) {
                match self.consumers[consumer].poll(wait) {
                    Some(Ok(message)) => return Ok(Some((consumer, message))),
                    Some(Err(error)) if !is_transient(&error) => return Err(error.into()),
                    _ => {}
                }
            }
        }
        Ok(None)
    }

    /// The offsets below which no further message will come. They also pass the markers that end
    /// transactions, which are never delivered.
    pub fn positions(&self) -> Result<BTreeMap<i32, u64>> {
        let mut both = BTreeMap::<i32, [u64; 2]>::new();
        for (index, consumer) in self.consumers.iter().enumerate() {
            for position in consumer.position()?.elements() {
                if let Offset::Offset(next) = position.offset() {
                    both.entry(position.partition()).or_default()[index] = next.try_into()?;
                }
            }
        }
        let agreed = |(partition, both)| Ok((partition, self.agreement.position(partition, both)?));
        both.into_iter().map(agreed).collect()
    }
}

/// Saved notes depend on this checksum.
fn fingerprint(message: &BorrowedMessage) -> Result<Fingerprint> {
    let place = place(leader_epoch(message), message.offset().try_into()?)?;
    let millis = message.timestamp().to_millis().unwrap_or(0);
    let millis = u64::try_from(millis).unwrap_or(0).min(SEQUENCE_LIMIT);
    let mut checksum = crc32fast::Hasher::new();
    checksum.update(&millis.to_le_bytes());
    checksum.update(message.key().unwrap_or_default());
    checksum.update(message.payload().unwrap_or_default());
    Ok(Fingerprint {
        epoch: place.epoch(),
        offset: place.offset(),
        millis,
        checksum: checksum.finalize(),
    })
}

/// Whether an error can be ignored. The client reconnects by itself and needs no consumer group,
/// and a lasting outage makes [`crate::describe::describe`] fail.
fn is_transient(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{
        AllBrokersDown, BrokerTransportFailure, GroupAuthorizationFailed, Resolve,
    };
    matches!(
        error.rdkafka_error_code(),
        Some(AllBrokersDown | BrokerTransportFailure | GroupAuthorizationFailed | Resolve)
    )
}
