//! Looks up single messages of a topic, over connections that are made when they are first needed.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use skewproof_query::Topic;

use crate::Topics;
use crate::agreement::Fingerprint;
use crate::describe::present_epoch;
use crate::history::{Found, Source};
use crate::readers::Readers;
use crate::topics::BROKER_TIMEOUT;

/// These consumers fetch little, and do not wait for more.
const SETTINGS: [(&str, &str); 4] = [
    ("fetch.wait.max.ms", "1"),
    ("fetch.error.backoff.ms", "20"),
    ("max.partition.fetch.bytes", "4096"),
    ("queued.min.messages", "1"),
];
/// How often a lookup checks whether it has passed the partition's end.
const END_CHECK_INTERVAL: Duration = Duration::from_millis(10);

pub struct Lookups<'a> {
    topics: &'a Topics,
    topic: &'a Topic,
    readers: Option<Readers>,
    /// The first messages from some partitions and offsets. Each is used once.
    prepared: BTreeMap<(i32, u64), Fingerprint>,
}

impl<'a> Lookups<'a> {
    pub fn new(topics: &'a Topics, topic: &'a Topic) -> Self {
        Self {
            topics,
            topic,
            readers: None,
            prepared: BTreeMap::new(),
        }
    }

    fn readers(&mut self) -> Result<&Readers> {
        let connect = || Readers::connect(self.topics, self.topic, &SETTINGS);
        let readers = self.readers.take().map_or_else(connect, Ok)?;
        Ok(self.readers.insert(readers))
    }

    /// Looks up an offset in each of many partitions at once, which takes about as long as in one.
    /// Whatever it does not find is looked up singly, when it is needed.
    pub fn prepare(&mut self, offsets: BTreeMap<i32, u64>) {
        self.prepared.clear();
        if !offsets.is_empty() {
            let found = self.readers().and_then(|it| first_messages(it, offsets));
            // Consumers that have failed may hold more errors.
            self.readers.take_if(|_| found.is_err());
            self.prepared = found.unwrap_or_default();
        }
    }

    fn at(&mut self, partition: i32, offset: u64) -> Result<Found> {
        if let Some(message) = self.prepared.remove(&(partition, offset)) {
            return Ok(Found::Message(message));
        }
        let readers = self.readers()?;
        let held = readers.held(partition)?;
        if offset < held.start {
            return Ok(Found::Deleted);
        } else if offset >= held.end {
            return Ok(Found::End);
        }
        let mut reading = readers.start(&[(partition, offset)].into())?;
        let deadline = Instant::now() + BROKER_TIMEOUT;
        let found = loop {
            if let Some((message, _)) = reading.next(Instant::now() + END_CHECK_INTERVAL)? {
                break Found::Message(message);
            } else if reading.positions()?.get(&partition) >= Some(&held.end) {
                break Found::Nothing;
            }
            ensure!(
                Instant::now() < deadline,
                "partition {partition} does not give offset {offset}"
            );
        };
        readers.stop()?;
        Ok(found)
    }
}

fn first_messages(
    readers: &Readers,
    mut offsets: BTreeMap<i32, u64>,
) -> Result<BTreeMap<(i32, u64), Fingerprint>> {
    let (mut reading, mut found) = (readers.start(&offsets)?, BTreeMap::new());
    let deadline = Instant::now() + BROKER_TIMEOUT;
    while !offsets.is_empty()
        && let Some((fingerprint, message)) = reading.next(deadline)?
    {
        let wanted = offsets.remove_entry(&rdkafka::Message::partition(&message));
        found.extend(wanted.map(|wanted| (wanted, fingerprint)));
    }
    readers.stop()?;
    Ok(found)
}

/// The lookups in one partition.
impl Source for (&mut Lookups<'_>, i32) {
    fn at(&mut self, offset: u64) -> Result<Found> {
        self.0.at(self.1, offset)
    }

    fn present_epoch(&mut self) -> Result<i32> {
        let topic = &self.0.topic.name;
        present_epoch(self.0.readers()?.any(), topic, self.1, BROKER_TIMEOUT)
    }
}
