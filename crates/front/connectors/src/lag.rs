//! Measures how far a copier is behind its topic.
//!
//! It runs on a thread beside the copier's. So the lag keeps growing while the cluster refuses the
//! copier's records, and a partition that has lost its leader is reported without holding up the rest.
//!
//! It has a consumer of its own, which is told where partitions really end. The copier's are told only
//! where the oldest open transaction starts, so the messages that wait behind one would not count.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rdkafka::Offset;
use skewproof_net::CopyProgress;
use tokio::sync::watch;

use crate::breaks::TopicConsumer;
use crate::readers::{SEES_UNCOMMITTED, offsets_of};
use crate::topics::Access;

pub const MEASURING_INTERVAL: Duration = Duration::from_secs(1);
/// A copier is behind if it has not reached where the topic ended this many measurements ago.
const MEASUREMENTS_OF_GRACE: usize = 2;

/// The next offset to save from each of a gateway's partitions.
pub type Saved = BTreeMap<i32, u64>;

/// A time since 1970, and where those partitions ended just after it.
pub type Ends = (Duration, BTreeMap<i32, u64>);

/// Compares the ends of a gateway's partitions with what it has saved, each summed over them.
pub struct Lag<'a> {
    consumer: TopicConsumer,
    topic: &'a str,
    all_partitions: i32,
    /// The latest ends, oldest first.
    ends: VecDeque<u64>,
    pub newest: watch::Sender<Ends>,
}

impl<'a> Lag<'a> {
    pub fn connect(access: Access<'a>, all_partitions: i32) -> Result<Self> {
        Ok(Self {
            consumer: access.connect(&[SEES_UNCOMMITTED])?,
            topic: &access.topic.name,
            all_partitions,
            ends: VecDeque::new(),
            newest: watch::Sender::default(),
        })
    }

    /// Fails too while a partition is shorter than what has been copied from it. That lasts until
    /// the partition's next message.
    pub fn measure(&mut self, saved: impl Fn() -> Saved) -> Result<CopyProgress> {
        let (before, asked_at) = (saved(), crate::holes::now());
        let ends = self.ends_of(&before).map_err(|error| {
            anyhow!(
                "the brokers do not say where the topic ends ({})",
                error.root_cause()
            )
        })?;
        for ((partition, next), end) in before.iter().zip(&ends) {
            ensure!(
                next <= end,
                "partition {partition} has lost records: it ends at {end}, and had reached {next}"
            );
        }
        let each = before.keys().copied().zip(ends.iter().copied());
        self.newest.send_replace((asked_at, each.collect()));
        let end = ends.iter().sum();
        if self.ends.len() > MEASUREMENTS_OF_GRACE {
            self.ends.pop_front();
        }
        self.ends.push_back(end);
        let saved = saved().values().sum();
        Ok(CopyProgress {
            partitions: ends.len().try_into()?,
            all_partitions: self.all_partitions.try_into()?,
            lag: end.saturating_sub(saved),
            is_behind: self.ends.front().is_some_and(|&earlier| saved < earlier),
        })
    }

    /// The ends of these partitions, in the same order.
    fn ends_of(&self, partitions: &Saved) -> Result<Vec<u64>> {
        let partitions = Vec::from_iter(partitions.keys().copied());
        let ends = offsets_of(&self.consumer, self.topic, &partitions, Offset::End)?;
        Ok(ends.into_values().collect())
    }
}
