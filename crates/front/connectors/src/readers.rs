//! Reads a topic twice, over separate connections, and gives what [both readings agree](crate::agreement) on.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use rdkafka::consumer::Consumer;
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message, Offset, TopicPartitionList};
use skewproof_input::SEQUENCE_LIMIT;
use skewproof_log::offsets_held;

use crate::agreement::{Agreement, Fingerprint};
use crate::breaks::TopicConsumer;
use crate::describe::leader_epoch;
use crate::history::place;
use crate::topics::{Access, BROKER_TIMEOUT};

/// How long one consumer is waited for before the other is looked at.
const TURN: Duration = Duration::from_millis(10);

/// The setting that [`Reading::is_at_end`] needs.
pub const REPORTS_ENDS: (&str, &str) = ("enable.partition.eof", "true");
/// With this setting, a partition ends at its last message, and not at its oldest open transaction.
pub const SEES_UNCOMMITTED: (&str, &str) = ("isolation.level", "read_uncommitted");

/// Two consumers of one topic.
pub struct Readers {
    consumers: [TopicConsumer; 2],
    topic: String,
}

impl Readers {
    pub fn connect(access: Access, settings: &[(&str, &str)]) -> Result<Self> {
        let connect = || {
            access
                .connect(settings)
                .map_err(|error| anyhow!(error.message))
        };
        Ok(Self {
            consumers: [connect()?, connect()?],
            topic: access.topic.name.clone(),
        })
    }

    /// A consumer to put other questions to.
    pub fn any(&self) -> &TopicConsumer {
        &self.consumers[0]
    }

    /// The offsets that either consumer is told a partition holds. So one wrong answer cannot make
    /// a message seem to be gone.
    pub fn held(&self, partition: i32) -> Result<Range<u64>> {
        let ask = |consumer: &TopicConsumer| {
            offsets_held(consumer.client(), &self.topic, partition, BROKER_TIMEOUT)
        };
        let (one, other) = (ask(&self.consumers[0])?, ask(&self.consumers[1])?);
        Ok(one.start.min(other.start)..one.end.max(other.end))
    }

    /// The same for many partitions, in about the time that one takes.
    pub fn all_held(&self, partitions: &[i32]) -> Result<BTreeMap<i32, Range<u64>>> {
        let mut held = BTreeMap::<i32, Range<u64>>::new();
        for consumer in &self.consumers {
            let ask = |which| offsets_of(consumer, &self.topic, partitions, which);
            let (starts, ends) = (ask(Offset::Beginning)?, ask(Offset::End)?);
            for ((partition, start), end) in starts.into_iter().zip(ends.into_values()) {
                // The answers may come from different leaders.
                ensure!(start <= end, "partition {partition} ends before it starts");
                let both = held.entry(partition).or_insert(start..end);
                *both = both.start.min(start)..both.end.max(end);
            }
        }
        Ok(held)
    }

    /// The first message from each of these partitions and offsets. It is `None` where there is none, or
    /// the consumers disagree. A partition that has not answered both in time is left out.
    /// Nothing is being read afterwards.
    pub fn first_messages(
        &self,
        offsets: &BTreeMap<i32, u64>,
    ) -> Result<BTreeMap<i32, Option<Fingerprint>>> {
        self.start(offsets)?;
        let mut found = [BTreeMap::new(), BTreeMap::new()];
        let deadline = Instant::now() + BROKER_TIMEOUT;
        while Instant::now() < deadline && found.iter().any(|it| it.len() < offsets.len()) {
            for (consumer, found) in self.consumers.iter().zip(&mut found) {
                if found.len() < offsets.len() {
                    self.take_first_messages(consumer, found)?;
                }
            }
        }
        self.stop()?;
        let [one, other] = found;
        let agreed = |(partition, message): (i32, Option<Fingerprint>)| {
            let is_agreed = *other.get(&partition)? == message;
            Some((partition, message.filter(|_| is_agreed)))
        };
        Ok(one.into_iter().filter_map(agreed).collect())
    }

    /// Adds the first message of each partition that has one ready, and stops reading that partition.
    /// Its further messages would keep the others waiting.
    fn take_first_messages(
        &self,
        consumer: &TopicConsumer,
        found: &mut BTreeMap<i32, Option<Fingerprint>>,
    ) -> Result<()> {
        let mut wait = TURN;
        while let Some(message) = consumer.poll(std::mem::take(&mut wait)) {
            let (partition, first) = match message {
                Ok(message) => (message.partition(), Some(fingerprint(&message)?)),
                Err(KafkaError::PartitionEOF(partition)) => (partition, None),
                Err(error) if is_transient(&error) => break,
                Err(error) => return Err(error.into()),
            };
            if let Entry::Vacant(entry) = found.entry(partition) {
                entry.insert(first);
                let mut done = TopicPartitionList::new();
                done.add_partition(&self.topic, partition);
                consumer.incremental_unassign(&done)?;
            }
        }
        Ok(())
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
            topic: &self.topic,
            agreement: Agreement::default(),
            at_end: Default::default(),
            is_dry: false,
        })
    }

    /// Stops reading.
    pub fn stop(&self) -> Result<()> {
        Ok(self.consumers.iter().try_for_each(Consumer::unassign)?)
    }
}

/// The messages of some partitions.
pub struct Reading<'a> {
    consumers: &'a [TopicConsumer; 2],
    topic: &'a str,
    agreement: Agreement,
    /// For each consumer, the partitions whose end it has met, and whether that was since their last message.
    at_end: [BTreeMap<i32, bool>; 2],
    is_dry: bool,
}

impl<'a> Reading<'a> {
    /// The next message that both consumers have given, unless the deadline comes first.
    pub fn next(
        &mut self,
        deadline: Instant,
    ) -> Result<Option<(Fingerprint, BorrowedMessage<'a>)>> {
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let polled = self.poll(left.min(TURN))?;
            self.is_dry = polled.is_none();
            let Some((consumer, message)) = polled else {
                continue;
            };
            (self.at_end[consumer].entry(message.partition())).and_modify(|it| *it = false);
            let fingerprint = fingerprint(&message)?;
            if (self.agreement).confirms(consumer, message.partition(), fingerprint)? {
                return Ok(Some((fingerprint, message)));
            }
        }
        Ok(None)
    }

    /// How many connections were lost before the messages that have been given so far.
    pub fn breaks(&self) -> u64 {
        self.consumers.iter().map(|it| it.context().count()).sum()
    }

    /// Whether both consumers last met this partition's end. They tell only with [`REPORTS_ENDS`].
    pub fn is_at_end(&self, partition: i32) -> bool {
        (self.at_end.iter()).all(|it| it.get(&partition) == Some(&true))
    }

    /// Whether each has met it at some time.
    pub fn has_met_end(&self, partition: i32) -> bool {
        self.at_end.iter().all(|it| it.contains_key(&partition))
    }

    /// Whether the consumers had no message ready when they were last asked.
    pub fn is_dry(&self) -> bool {
        self.is_dry
    }

    /// Stops fetching a partition, or goes on after the last message that each consumer gave of it.
    pub fn set_paused(&mut self, partition: i32, is_paused: bool) -> Result<()> {
        self.agreement.set_paused(partition, is_paused);
        let mut list = TopicPartitionList::new();
        list.add_partition(self.topic, partition);
        Ok(self.consumers.iter().try_for_each(|it| match is_paused {
            true => it.pause(&list),
            false => it.resume(&list),
        })?)
    }

    /// A message from either consumer, but rather from the one that is behind.
    fn poll(&mut self, wait: Duration) -> Result<Option<(usize, BorrowedMessage<'a>)>> {
        let behind = self.agreement.behind()?;
        let turns = [behind, 1 - behind].map(|consumer| (consumer, Duration::ZERO));
        for (consumer, wait) in turns.into_iter().chain([(behind, wait)]) {
            if consumer == behind || !self.agreement.is_far_ahead(consumer) {
                match self.consumers[consumer].poll(wait) {
                    Some(Ok(message)) => return Ok(Some((consumer, message))),
                    Some(Err(KafkaError::PartitionEOF(partition))) => {
                        self.at_end[consumer].insert(partition, true);
                    }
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

/// Where each of these partitions starts, or where it ends.
pub fn offsets_of(
    consumer: &TopicConsumer,
    topic: &str,
    partitions: &[i32],
    which: Offset,
) -> Result<BTreeMap<i32, u64>> {
    if partitions.is_empty() {
        return Ok(BTreeMap::new());
    }
    let mut wanted = TopicPartitionList::new();
    for &partition in partitions {
        wanted.add_partition_offset(topic, partition, which)?;
    }
    let mut offsets = BTreeMap::new();
    for found in (consumer.offsets_for_times(wanted, BROKER_TIMEOUT)?).elements() {
        found.error()?;
        let Offset::Offset(offset) = found.offset() else {
            bail!("partition {} has no offset", found.partition());
        };
        offsets.insert(found.partition(), u64::try_from(offset)?);
    }
    Ok(offsets)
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

/// Whether a consumer would not expand a batch. It does not say whether that was for its size.
pub fn is_unexpanded(error: &anyhow::Error) -> bool {
    let code = error
        .downcast_ref()
        .and_then(KafkaError::rdkafka_error_code);
    code == Some(RDKafkaErrorCode::BadCompression)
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
