//! Reads one partition from its leader, and falls back on the other brokers for entries that are
//! damaged on the leader.
//!
//! Damage shows in three ways. Each entry's key is its checksum, so damage to an entry itself
//! causes a mismatch. Damage to a batch's offsets gives its entries the wrong numbers. Damage to a
//! length or an index can leave a reader with nothing at all, although the partition has more
//! entries.
//!
//! A batch whose offset is wrong by less than its size can look right from here, until the next one arrives. So
//! the guard's broker refuses to serve such a batch (see docs/operating/kafka.md), which gives an error too.
//! The same damage on the way from a broker is caught by [`Continuity`].
//!
//! In each case, every broker is asked for the entry. The reader takes one fetch from an intact
//! copy and then returns to the leader, since only the leader is sure to have the newest entries. A
//! follower serves only committed entries, so any intact copy is correct.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{
    consumers::{BrokerStream, Consumers, FetchError},
    serials::Continuity,
    topics::Topics,
};
use crate::{
    Damage, Entry, LogError, Partition, Reader, Topic, damage::DamageList,
    stream_reader::StreamReader,
};

/// A reader that has had nothing for this long asks whether the partition goes further.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// If it does, the entry has this long to arrive.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// How long one broker has to give an entry that it is known to hold.
const REPLICA_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// What a process's readers share.
pub struct Copies {
    pub topics: Topics,
    pub consumers: [Consumers; Topic::ALL.len()],
    pub damage: DamageList,
}

/// A fetch from one broker. `None` if nothing came in time.
type Fetched = Option<Result<VecDeque<Bytes>, FetchError>>;

impl Copies {
    pub fn read(
        self: Arc<Self>,
        partition: Partition,
        from: u64,
    ) -> Result<Box<dyn Reader>, LogError> {
        let reader = KafkaReader {
            feed: Some(self.feed(None, partition, from)?),
            copies: self,
            partition,
            offset: from,
            fetched: VecDeque::new(),
            last: None,
            continuity: Continuity::default(),
        };
        let entries = futures::stream::unfold(reader, async |mut reader| {
            Some((reader.next().await, reader))
        });
        Ok(StreamReader::boxed(entries))
    }

    /// Whether the broker now gives the entry, or has been taken out of service, or the entry is trimmed.
    pub async fn is_gone(&self, damage: Damage) -> bool {
        let fetched = self.fetch(damage.broker, damage.partition, damage.offset);
        matches!(fetched.await, Some(Ok(_) | Err(FetchError::Missing(_))))
    }

    fn feed(
        &self,
        broker: Option<i32>,
        partition: Partition,
        from: u64,
    ) -> Result<BrokerStream, LogError> {
        self.consumers[partition.topic as usize].feed(broker, partition.index, from)
    }

    async fn fetch(&self, broker: Option<i32>, partition: Partition, from: u64) -> Fetched {
        let mut feed = self.feed(broker, partition, from).ok()?;
        let fetched = timeout(REPLICA_TIMEOUT, feed.fetch()).await.ok();
        if fetched.is_none() {
            // The fault may be the consumer's: see `admin`.
            feed.retire();
        }
        Some(fetched?.map(|fetch| fetch.entries))
    }

    /// The entries from `offset` onwards, from the broker that returns the most. An empty result
    /// means that the caller should try again.
    ///
    /// Only the leader is ever reported as damaged. It answers in place of a follower that is not
    /// in sync, so a failed fetch from a follower proves nothing about that follower.
    async fn good_copy(
        &self,
        partition: Partition,
        offset: u64,
    ) -> Result<VecDeque<Bytes>, LogError> {
        let Ok((leader, replicas)) = self.topics.placement(partition).await else {
            return Ok(VecDeque::new());
        };
        let fetch = async |broker| (broker, self.fetch(Some(broker), partition, offset).await);
        let (mut best, mut is_silent, mut is_damaged) = (VecDeque::new(), false, false);
        for (broker, fetched) in join_all(replicas.into_iter().map(fetch)).await {
            match fetched {
                Some(Ok(entries)) if entries.len() > best.len() => best = entries,
                Some(Err(FetchError::Unreadable | FetchError::Misnumbered)) => {
                    is_damaged |= broker == leader
                }
                Some(Err(FetchError::Missing(reason))) if broker == leader => {
                    return Err(missing(partition, offset, reason));
                }
                None => is_silent |= broker == leader,
                Some(_) => {}
            }
        }
        let damage = Damage {
            broker: Some(leader),
            partition,
            has_good_copy: !best.is_empty(),
            offset,
        };
        // The leader must be up if it redirected a reader to a follower, so its own silence
        // indicates damage.
        if is_damaged || (is_silent && damage.has_good_copy) {
            self.damage.note(damage.clone());
        }
        if is_damaged && !damage.has_good_copy {
            return Err(LogError::Corrupt(damage.to_string()));
        }
        Ok(best)
    }

    /// Returns once the entry at `offset` exists, and has had time to arrive.
    async fn until_overdue(&self, partition: Partition, offset: u64) {
        loop {
            sleep(IDLE_CHECK_INTERVAL).await;
            if (self.topics.bounds(partition).await).is_ok_and(|held| held.end > offset) {
                return sleep(STALL_TIMEOUT).await;
            }
        }
    }
}

fn missing(partition: Partition, offset: u64, reason: String) -> LogError {
    LogError::Missing {
        partition,
        offset,
        reason,
    }
}

struct KafkaReader {
    copies: Arc<Copies>,
    partition: Partition,
    /// The offset of the next entry to return, which is the first of `fetched`.
    offset: u64,
    fetched: VecDeque<Bytes>,
    /// The entry before `offset`, if this reader has returned it.
    last: Option<Bytes>,
    /// The leader's entries after `fetched`.
    feed: Option<BrokerStream>,
    continuity: Continuity,
}

impl KafkaReader {
    async fn next(&mut self) -> Result<Entry, LogError> {
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(bytes) = self.fetched.pop_front() {
                let offset = self.offset;
                (self.offset, self.last) = (offset + 1, Some(bytes.clone()));
                return Ok(Entry { offset, bytes });
            }
            self.fetched = self.fetch().await?;
            if self.fetched.is_empty() {
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    async fn fetch(&mut self) -> Result<VecDeque<Bytes>, LogError> {
        let (copies, partition, offset) = (&*self.copies, self.partition, self.offset);
        let reopened = || copies.feed(None, partition, offset).ok();
        let Some(mut feed) = self.feed.take().or_else(reopened) else {
            return Ok(VecDeque::new());
        };
        let elsewhere = async {
            copies.until_overdue(partition, offset).await;
            Box::pin(copies.good_copy(partition, offset)).await
        };
        let fetched = tokio::select! {
            biased;
            fetched = feed.fetch() => fetched,
            entries = elsewhere => {
                feed.retire();
                return entries;
            }
        };
        match (fetched, &self.last) {
            (Ok(fetch), _) => {
                let (entries, is_in_doubt) = self.continuity.believe(offset, fetch);
                self.feed = (!is_in_doubt).then_some(feed);
                Ok(entries)
            }
            (Err(FetchError::Missing(reason)), _) => Err(missing(partition, offset, reason)),
            (Err(FetchError::Doubtful), _) => Ok(VecDeque::new()),
            // A batch at the end of the last fetch may be the misnumbered one, so its last entry is checked.
            (Err(FetchError::Misnumbered), Some(last)) => {
                let mut entries = copies.good_copy(partition, offset - 1).await?;
                if entries.pop_front().is_some_and(|good| good != last) {
                    let reason = format!("{partition} was misnumbered before entry {offset}");
                    return Err(LogError::Corrupt(reason));
                }
                Ok(entries)
            }
            (Err(_), _) => copies.good_copy(partition, offset).await,
        }
    }
}
