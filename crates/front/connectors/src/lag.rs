//! Measures how far a copier is behind its topic.
//!
//! It runs on a thread beside the copier's. So the lag keeps growing while the cluster refuses the
//! copier's records, and a partition that has lost its leader is reported without holding up the rest.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::{Offset, TopicPartitionList};
use skewproof_net::CopyProgress;

use crate::topics::BROKER_TIMEOUT;

pub const MEASURING_INTERVAL: Duration = Duration::from_secs(1);
/// A copier is behind if it has not reached where the topic ended this many measurements ago.
const MEASUREMENTS_OF_GRACE: usize = 2;

/// Compares the ends of a gateway's partitions with what it has saved, each summed over them.
pub struct Lag<'a> {
    consumer: &'a BaseConsumer,
    topic: &'a str,
    partitions: Vec<i32>,
    all_partitions: i32,
    /// The latest ends, oldest first.
    ends: VecDeque<u64>,
}

impl<'a> Lag<'a> {
    pub fn new(
        consumer: &'a BaseConsumer,
        topic: &'a str,
        partitions: Vec<i32>,
        all_partitions: i32,
    ) -> Self {
        Self {
            consumer,
            topic,
            partitions,
            all_partitions,
            ends: VecDeque::new(),
        }
    }

    /// `saved` gives the sum of the partitions' next offsets to save.
    pub fn measure(&mut self, saved: impl Fn() -> u64) -> Result<CopyProgress> {
        let end = self.end().map_err(|error| {
            anyhow!(
                "the brokers do not say where the topic ends ({})",
                error.root_cause()
            )
        })?;
        if self.ends.len() > MEASUREMENTS_OF_GRACE {
            self.ends.pop_front();
        }
        self.ends.push_back(end);
        let saved = saved();
        Ok(CopyProgress {
            partitions: self.partitions.len().try_into()?,
            all_partitions: self.all_partitions.try_into()?,
            lag: end.saturating_sub(saved),
            is_behind: self.ends.front().is_some_and(|&earlier| saved < earlier),
        })
    }

    fn end(&self) -> Result<u64> {
        if self.partitions.is_empty() {
            return Ok(0);
        }
        let mut wanted = TopicPartitionList::new();
        for &partition in &self.partitions {
            wanted.add_partition_offset(self.topic, partition, Offset::End)?;
        }
        let mut sum = 0;
        for found in (self.consumer.offsets_for_times(wanted, BROKER_TIMEOUT)?).elements() {
            found.error()?;
            let Offset::Offset(end) = found.offset() else {
                bail!("partition {} has no end", found.partition());
            };
            sum += u64::try_from(end)?;
        }
        Ok(sum)
    }
}
