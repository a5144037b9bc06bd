//! Gives a copier its messages, either as they come or [merged by time](crate::merge).

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use rdkafka::message::BorrowedMessage;
use rdkafka::{Message as _, Offset, Timestamp};

use crate::agreement::Fingerprint;
use crate::breaks::TopicConsumer;
use crate::changes::{KEY_UPDATE_HEADERS, Raw};
use crate::describe::has_header;
use crate::merge::{Merge, Waiting};
use crate::readers::{Reading, offsets_of};
use crate::registered::{Hints, Transcoder};
use crate::topics::Access;

/// The brokers are asked where the partitions end no more often than this.
const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// How long a round waits for offsets that the consumers, at a partition's end, have not been given.
/// Compaction can leave a partition with such offsets for ever.
const EMPTY_TAIL_PATIENCE: Duration = Duration::from_secs(2);

/// A message that both consumers have given.
pub struct Fetched<'a> {
    pub partition: i32,
    pub fingerprint: Fingerprint,
    pub millis: Option<i64>,
    pub is_dated_by_broker: bool,
    /// When its round of a merge began, by this gateway's clock.
    pub round_millis: u64,
    /// [`Reading::breaks`] when it came.
    pub breaks: u64,
    key: Option<Cow<'a, [u8]>>,
    json_key: Option<Vec<u8>>,
    value: Option<Cow<'a, [u8]>>,
    updates_key: bool,
    /// Why its value could not be turned into JSON.
    pub fault: Option<String>,
    hints: Hints,
}

impl<'a> Fetched<'a> {
    pub fn new(message: &'a BorrowedMessage, fingerprint: Fingerprint, breaks: u64) -> Self {
        Self {
            partition: message.partition(),
            fingerprint,
            millis: message.timestamp().to_millis(),
            is_dated_by_broker: matches!(message.timestamp(), Timestamp::LogAppendTime(_)),
            round_millis: 0,
            breaks,
            key: message.key().map(Cow::from),
            value: message.payload().map(Cow::from),
            updates_key: KEY_UPDATE_HEADERS.iter().any(|it| has_header(message, it)),
            fault: None,
            hints: Hints::default(),
            json_key: None,
        }
    }

    #[cfg(test)]
    pub fn made_up(partition: i32, fingerprint: Fingerprint, raw: Raw<'a>) -> Self {
        Self {
            partition,
            fingerprint,
            millis: None,
            is_dated_by_broker: false,
            round_millis: 0,
            breaks: 0,
            key: raw.key.map(Cow::from),
            value: raw.value.map(Cow::from),
            updates_key: raw.updates_key,
            fault: None,
            hints: Hints::default(),
            json_key: None,
        }
    }

    /// Turns its value into JSON, and its key if that is wanted.
    pub fn transcode(&mut self, transcoder: &mut Transcoder, with_key: bool) -> Result<()> {
        match self
            .value
            .as_deref()
            .map(|it| transcoder.value(it))
            .transpose()?
        {
            Some(Ok((json, hints))) => (self.value, self.hints) = (Some(json.into()), hints),
            Some(Err(why)) => self.fault = Some(why),
            None => {}
        }
        if let Some(key) = self.key.as_deref().filter(|_| with_key) {
            self.json_key = transcoder.key(key)?;
        }
        Ok(())
    }

    pub fn raw(&self) -> Raw<'_> {
        Raw {
            key: self.json_key.as_deref().or(self.key.as_deref()),
            value: self.value.as_deref(),
            updates_key: self.updates_key,
            schema: self.hints.schema.as_deref(),
            hides_nulls: self.hints.hides_nulls,
        }
    }

    /// A copy, since the client's message would keep its whole fetch in memory.
    fn into_waiting(self) -> Waiting<Fetched<'static>> {
        let [key, value] = [self.key, self.value].map(|it| it.map(Cow::into_owned));
        let bytes: usize = key.iter().chain(&value).map(Vec::len).sum();
        Waiting {
            offset: self.fingerprint.offset,
            millis: self.fingerprint.millis,
            is_ahead: (UNIX_EPOCH.elapsed())
                .is_ok_and(|now| now.as_millis() < self.fingerprint.millis.into()),
            bytes: bytes + size_of::<Waiting<Self>>(),
            message: Fetched {
                key: key.map(Cow::from),
                value: value.map(Cow::from),
                ..self
            },
        }
    }
}

pub struct Feed<'a> {
    reading: Reading<'a>,
    merging: Option<Merging<'a>>,
}

struct Merging<'a> {
    merge: Merge<Fetched<'static>>,
    /// It asks where the partitions end. It fetches nothing, so its questions do not wait behind a fetch.
    asker: TopicConsumer,
    topic: &'a str,
    partitions: Vec<i32>,
    round_began: Instant,
    round_millis: u64,
    /// Since when the round has waited for each partition and end that may have nothing before it.
    awaited_since: BTreeMap<(i32, u64), Instant>,
}

impl<'a> Feed<'a> {
    pub fn as_fetched(reading: Reading<'a>) -> Self {
        Self {
            reading,
            merging: None,
        }
    }

    /// Merges partitions that have been `copied` up to these offsets.
    pub fn merged(
        reading: Reading<'a>,
        access: Access<'a>,
        copied: &BTreeMap<i32, u64>,
    ) -> Result<Self> {
        let merging = Some(Merging {
            merge: Merge::new(copied),
            asker: access.connect(&[])?,
            topic: &access.topic.name,
            partitions: copied.keys().copied().collect(),
            round_began: Instant::now(),
            round_millis: 0,
            awaited_since: BTreeMap::new(),
        });
        Ok(Self { reading, merging })
    }

    /// Gives messages to `take` until it returns false, or the deadline comes.
    pub fn deliver(
        &mut self,
        deadline: Instant,
        mut take: impl FnMut(Fetched) -> Result<bool>,
    ) -> Result<()> {
        let reading = &mut self.reading;
        let Some(merging) = &mut self.merging else {
            while let Some((fingerprint, message)) = reading.next(deadline)?
                && take(Fetched::new(&message, fingerprint, reading.breaks()))?
            {}
            return Ok(());
        };
        while let Some(message) = merging.next(reading, deadline)?
            && take(message)?
        {}
        Ok(())
    }

    /// For some partitions, the offsets below which no further message will be delivered.
    pub fn positions(&mut self) -> Result<BTreeMap<i32, u64>> {
        let mut positions = self.reading.positions()?;
        if let Some(merging) = &mut self.merging {
            merging.reach(&positions, &self.reading);
            positions.retain(|partition, _| !merging.merge.holds(*partition));
        }
        Ok(positions)
    }
}

impl Merging<'_> {
    fn next(
        &mut self,
        reading: &mut Reading,
        deadline: Instant,
    ) -> Result<Option<Fetched<'static>>> {
        while let Some(now) = Some(Instant::now()).filter(|now| *now < deadline) {
            while let Some((partition, is_full)) = self.merge.take_fullness() {
                reading.set_paused(partition, is_full)?;
            }
            if let Some(message) = self.merge.pop() {
                let round_millis = self.round_millis;
                return Ok(Some(Fetched {
                    round_millis,
                    ..message
                }));
            }
            let until = match self.merge.needs_round() {
                true => deadline.min(self.round_began + ROUND_INTERVAL),
                false => deadline,
            };
            if until <= now {
                let ends = offsets_of(&self.asker, self.topic, &self.partitions, Offset::End)?;
                self.merge.begin_round(ends);
                self.round_millis = crate::holes::now().as_millis() as u64;
                self.round_began = Instant::now();
            } else if let Some((fingerprint, message)) = reading.next(until)? {
                let fetched = Fetched::new(&message, fingerprint, reading.breaks());
                self.merge.push(fetched.partition, fetched.into_waiting());
            }
        }
        Ok(None)
    }

    fn reach(&mut self, positions: &BTreeMap<i32, u64>, reading: &Reading) {
        for (&partition, &offset) in positions {
            self.merge.reach(partition, offset);
        }
        let mut awaited = self.merge.awaited();
        awaited.retain(|(partition, _)| reading.is_at_end(*partition));
        let since = |it| self.awaited_since.get(&it).copied();
        let awaited = awaited
            .into_iter()
            .map(|it| (it, since(it).unwrap_or_else(Instant::now)));
        self.awaited_since = awaited.collect();
        for (&(partition, end), since) in &self.awaited_since {
            if reading.is_dry() && since.elapsed() > EMPTY_TAIL_PATIENCE {
                self.merge.reach(partition, end);
            }
        }
    }
}
