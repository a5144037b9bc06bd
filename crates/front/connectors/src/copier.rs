//! The thread that copies one gateway's share of one topic.
//!
//! It keeps no state across a failure, and resumes from the offsets that the cluster already holds.
//! Two rules make that correct. First, bad records are saved to the rejects stream before their
//! offsets are marked as skipped, so a crash cannot lose them. Second, after each fetch the copier
//! checks that the topic's id has not changed before it saves anything, so it cannot confuse a
//! recreated topic with the old one.
//!
//! A table also needs each partition's records in order. The records of one fetch are saved in one
//! entry, and only after all earlier offsets have been. So whichever gateway copies them, each
//! offset first enters the log after those before it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use futures::future::try_join_all;
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::error::{KafkaError, RDKafkaErrorCode};
use rdkafka::{Message as _, Offset, TopicPartitionList};
use skewproof_client::Client;
use skewproof_input::{Producer, Records, TopicPlace};
use skewproof_log::offsets_held;
use skewproof_net::{CopyProgress, Copying};
use skewproof_query::{Catalog, Stream, Topic};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::changes::Changes;
use crate::describe::{Description, describe, leader_epoch, present_epoch};
use crate::lag::{Lag, MEASURING_INTERVAL, Saved};
use crate::overlap::{self, Overlap};
use crate::stretch::{Message, Stretch, most_messages};
use crate::topics::BROKER_TIMEOUT;
use crate::{Share, Topics};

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
    topics: Topics,
    share: Share,
    state: watch::Sender<Option<Copying>>,
}

/// A handle on a running copier. Dropping it stops the copier.
pub struct Running {
    _sender: mpsc::Sender<()>,
    state: watch::Receiver<Option<Copying>>,
}

impl Running {
    /// The copier's progress or its error, once either is known.
    pub fn state(&self) -> Option<Copying> {
        self.state.borrow().clone()
    }
}

/// One partition that is being copied.
struct Partition {
    stretch: Stretch,
    overlap: Overlap,
}

type Partitions = BTreeMap<i32, Partition>;

/// Why an attempt has ended, if it did not fail.
#[derive(PartialEq)]
enum Ended {
    StoppedOrChanged,
    StartedTooLate,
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
        topics: &Topics,
    ) -> Option<Self> {
        let topic = stream.topic.clone()?;
        let rejects = catalog.streams().find(|other| other.id == topic.rejects)?;
        Some(Self {
            client: client.clone(),
            runtime: Handle::current(),
            stream: stream.clone(),
            rejects: rejects.clone(),
            topics: topics.clone(),
            state: watch::Sender::new(None),
            topic,
            share,
        })
    }

    pub fn start(self) -> Result<Running> {
        let (_sender, receiver) = mpsc::channel();
        let (stop, state) = (Stop(receiver), self.state.subscribe());
        let thread = std::thread::Builder::new().name("copier".into());
        thread.spawn(move || {
            let (mut pause, mut distance) = (Duration::ZERO, overlap::STEP);
            while !stop.comes_within(pause) {
                let ended = self.attempt(distance, &stop);
                distance = match ended {
                    Ok(Ended::StartedTooLate) => distance.saturating_mul(overlap::STEP),
                    _ => overlap::STEP,
                };
                pause = ended.map_or_else(
                    |error| {
                        let (stream, topic) = (&self.stream.name, &self.topic.name);
                        tracing::warn!("stream {stream} cannot read topic {topic}: {error:#}");
                        self.report(Err(error));
                        PAUSE_AFTER_FAILURE
                    },
                    |_| Duration::ZERO,
                );
            }
        })?;
        Ok(Running { _sender, state })
    }

    fn report(&self, state: Result<CopyProgress>) {
        (self.state).send_replace(Some(state.map_err(|error| format!("{error:#}"))));
    }

    /// Copies, and measures its lag, until it is stopped, the topic changes, or something fails.
    /// It starts `distance` offsets before those that the cluster lacks.
    fn attempt(&self, distance: u64, stop: &Stop) -> Result<Ended> {
        let consumer =
            (self.topics.connect(&self.topic)).map_err(|error| anyhow!(error.message))?;
        let description = describe(consumer.client(), &self.topic.name, BROKER_TIMEOUT)?;
        let partitions = self.resume(&consumer, description, distance)?;
        let saved = &watch::Sender::new(starts(&partitions));
        let mut lag = Lag::new(&consumer, &self.topic.name, description.partitions);
        std::thread::scope(|scope| {
            let (_sender, receiver) = mpsc::channel();
            let copying_ends = Stop(receiver);
            let thread = std::thread::Builder::new().name("lag".into());
            thread.spawn_scoped(scope, move || {
                // Wait before the first measurement, so that a copier that fails at once is never
                // reported as healthy.
                while !copying_ends.comes_within(MEASURING_INTERVAL) {
                    self.report(lag.measure(|| saved.borrow().clone()));
                }
            })?;
            self.copy(&consumer, description, partitions, saved, stop)
        })
    }

    /// Keeps `saved` at the partitions' next offsets to save.
    fn copy(
        &self,
        consumer: &BaseConsumer,
        description: Description,
        mut partitions: Partitions,
        saved: &watch::Sender<Saved>,
        stop: &Stop,
    ) -> Result<Ended> {
        let (mut checked, mut changes) = (Instant::now(), Changes::new(&self.stream));
        while !stop.comes_within(Duration::ZERO) {
            self.gather(consumer, &mut partitions, changes.as_mut())?;
            if partitions
                .values()
                .any(|it| it.overlap == Overlap::TooShort)
            {
                return Ok(Ended::StartedTooLate);
            }
            let is_idle = partitions.values().all(|it| it.stretch.is_empty());
            if is_idle && checked.elapsed() < IDLE_CHECK_INTERVAL {
                continue;
            }
            if describe(consumer.client(), &self.topic.name, BROKER_TIMEOUT)? != description {
                break;
            }
            checked = Instant::now();
            let (mut bad, mut good) = (Vec::new(), Vec::new());
            for it in partitions.values_mut() {
                let sorted = it.stretch.take(&self.stream, &self.rejects)?;
                bad.push(sorted.bad);
                good.push(sorted.good);
            }
            if !(self.save(&bad, stop) && self.save(&good, stop)) {
                break;
            }
            saved.send_replace(starts(&partitions));
        }
        Ok(Ended::StoppedOrChanged)
    }

    /// Points the consumer before the first offset that the cluster lacks, in each of our partitions.
    fn resume(
        &self,
        consumer: &BaseConsumer,
        topic: Description,
        distance: u64,
    ) -> Result<Partitions> {
        let snapshot = self.runtime.block_on(self.client.snapshot())?;
        let held = self.runtime.block_on(snapshot.progress())?;
        let (mut partitions, mut starts) = (BTreeMap::new(), TopicPartitionList::new());
        for partition in (0..topic.partitions).filter(|&p| self.share.holds(self.stream.id, p)) {
            let producer = Producer::Topic {
                id: topic.id,
                partition,
            };
            let ours =
                (held.iter()).find(|it| it.stream == self.stream.id && it.producer == producer);
            let next = TopicPlace::from_number(ours.map_or(0, |ours| ours.next_sequence));
            let offsets = offsets_held(
                consumer.client(),
                &self.topic.name,
                partition,
                BROKER_TIMEOUT,
            )?;
            let (start, overlap) = Overlap::start(next, &offsets, distance);
            let start = Offset::Offset(start.try_into()?);
            starts.add_partition_offset(&self.topic.name, partition, start)?;
            let stretch = Stretch::resume(producer, partition, next, offsets.start)?;
            partitions.insert(partition, Partition { stretch, overlap });
        }
        consumer.assign(&starts)?;
        Ok(partitions)
    }

    fn gather(
        &self,
        consumer: &BaseConsumer,
        partitions: &mut Partitions,
        mut changes: Option<&mut Changes>,
    ) -> Result<()> {
        let deadline = Instant::now() + GATHERING;
        let (mut room, mut bytes) = (most_messages(&self.stream), 0);
        while room > 0
            && bytes < FULL_BYTES
            && let Some(wait) = deadline.checked_duration_since(Instant::now())
        {
            let message = match consumer.poll(wait) {
                Some(Ok(message)) => message,
                Some(Err(error)) if !is_transient(&error) => return Err(error.into()),
                _ => continue,
            };
            let it = partitions.get_mut(&message.partition());
            let Partition { stretch, overlap } =
                it.context("a message came from another partition")?;
            let (epoch, offset) = (leader_epoch(&message), message.offset().try_into()?);
            let place = stretch.place_of(epoch, offset, || {
                present_epoch(
                    consumer,
                    &self.topic.name,
                    message.partition(),
                    BROKER_TIMEOUT,
                )
            })?;
            let millis = message.timestamp().to_millis();
            overlap.meet(place);
            let read = match &mut changes {
                None => Some(Message::new(place, millis, message.payload())),
                Some(changes) => {
                    Message::of_change(place, millis, (message.key(), message.payload()), changes)
                }
            };
            (room, bytes) = (
                room - 1,
                bytes + read.as_ref().map_or(0, |it| it.bytes().len()),
            );
            match read {
                Some(read) => stretch.push(read),
                None => stretch.pass(place),
            }
        }
        // The position also passes the markers that end transactions, which are never delivered.
        for position in consumer.position()?.elements() {
            if let Offset::Offset(next) = position.offset()
                && let Some(it) = partitions.get_mut(&position.partition())
            {
                it.overlap.reach(next.try_into()?);
                it.stretch.reach(next.try_into()?)?;
            }
        }
        Ok(())
    }

    /// Retries until each partition's requests are saved. Returns false if the copier was stopped
    /// first.
    fn save(&self, partitions: &[Vec<Records>], stop: &Stop) -> bool {
        let requests = Vec::from_iter(partitions.iter().filter(|requests| !requests.is_empty()));
        let save = |requests: &&Vec<Records>| self.client.save_together(requests.to_vec());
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

fn starts(partitions: &Partitions) -> Saved {
    Saved::from_iter((partitions.iter()).map(|(partition, it)| (*partition, it.stretch.start())))
}

/// Whether an error can be ignored. The client reconnects by itself and needs no consumer group,
/// and a lasting outage makes [`describe`] fail.
fn is_transient(error: &KafkaError) -> bool {
    use RDKafkaErrorCode::{
        AllBrokersDown, BrokerTransportFailure, GroupAuthorizationFailed, Resolve,
    };
    matches!(
        error.rdkafka_error_code(),
        Some(AllBrokersDown | BrokerTransportFailure | GroupAuthorizationFailed | Resolve)
    )
}
