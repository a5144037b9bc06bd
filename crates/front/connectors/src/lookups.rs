//! Looks up single messages of a topic, over connections that are made when they are first needed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::history::{Found, Source};
use crate::readers::Readers;
use crate::topics::{Access, BROKER_TIMEOUT};

/// These consumers fetch little, and do not wait for more.
const SETTINGS: [(&str, &str); 4] = [
    ("fetch.wait.max.ms", "1"),
    ("fetch.error.backoff.ms", "20"),
    ("max.partition.fetch.bytes", "4096"),
    ("queued.min.messages", "1"),
];
/// How often a lookup checks whether it has passed the partition's end.
const END_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// What has just been found at some offsets of one partition.
pub type Known = BTreeMap<u64, Found>;

pub struct Lookups<'a> {
    access: Access<'a>,
    readers: Option<Readers>,
}

impl<'a> Lookups<'a> {
    pub fn new(access: Access<'a>) -> Self {
        Self {
            access,
            readers: None,
        }
    }

    fn readers(&mut self) -> Result<&Readers> {
        let connect = || Readers::connect(self.access, &SETTINGS);
        let readers = self.readers.take().map_or_else(connect, Ok)?;
        Ok(self.readers.insert(readers))
    }

    /// Looks up an offset in each of many partitions at once, which takes about as long as in one.
    /// Whatever it does not find is looked up singly, when it is needed.
    pub fn together(&mut self, offsets: &BTreeMap<i32, u64>) -> BTreeMap<i32, Known> {
        if offsets.is_empty() {
            return BTreeMap::new();
        }
        let found = self.readers().and_then(|it| it.first_messages(offsets));
        // Consumers that have failed may hold more errors.
        self.readers.take_if(|_| found.is_err());
        let known = |(partition, message)| {
            let offset = *offsets.get(&partition)?;
            Some((partition, [(offset, Found::Message(message))].into()))
        };
        found.into_iter().flatten().filter_map(known).collect()
    }

    /// Makes the [likely lookups](crate::history::History::likely_lookups) of partitions that hold
    /// these offsets.
    pub fn ahead(
        &mut self,
        likely: &BTreeMap<i32, (u64, Option<u64>)>,
        held: &BTreeMap<i32, Range<u64>>,
    ) -> BTreeMap<i32, Known> {
        let is_held = |(partition, offset): &(i32, u64)| held[partition].contains(offset);
        let firsts = (likely.iter()).map(|(partition, (first, _))| (*partition, *first));
        let mut all = self.together(&firsts.filter(is_held).collect());
        let mut lasts = BTreeMap::new();
        for (&partition, &(first, last)) in likely {
            let known = all.entry(partition).or_default();
            if first < held[&partition].start {
                known.insert(first, Found::Deleted);
            }
            if !matches!(known.get(&first), Some(Found::Message(it)) if it.offset == first) {
                lasts.extend(last.map(|last| (partition, last)).filter(is_held));
            }
        }
        for (partition, known) in self.together(&lasts) {
            all.entry(partition).or_default().extend(known);
        }
        all
    }

    /// The lookups in one partition, of which some are `known`.
    pub fn of(&mut self, partition: i32, known: Known) -> impl Source {
        InPartition {
            lookups: self,
            partition,
            known,
        }
    }

    fn at(&mut self, partition: i32, offset: u64) -> Result<Found> {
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

struct InPartition<'a, 'b> {
    lookups: &'a mut Lookups<'b>,
    partition: i32,
    known: Known,
}

impl Source for InPartition<'_, '_> {
    fn at(&mut self, offset: u64) -> Result<Found> {
        match self.known.remove(&offset) {
            Some(found) => Ok(found),
            None => self.lookups.at(self.partition, offset),
        }
    }
}
