//! Searches a compacted topic for the rows whose deletions it has dropped before they were copied.
//!
//! A [hole](crate::holes) in an old backlog is only a suspicion. But compaction keeps each key's last message,
//! unless that is a tombstone. **So a row whose key has no message left has been deleted at its source**, provided
//! that it came from a part of the topic which only compaction has thinned. That is a proof.
//!
//! The table's keys are read before the topic, and each partition is read until its end is met. What is left
//! over counts only if it is unchanged once the table has copied that far, since its deletion may be on its way.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use skewproof_input::{Producer, Progress, TopicNote, TopicPlace};
use skewproof_query::{Stream, Value};

use crate::changes::{Changes, Raw};
use crate::lag::{MEASURING_INTERVAL, Saved};
use crate::origins::{Effect, KeyHash, Origin, has_other_writers};
use crate::readers::{REPORTS_ENDS, Readers};
use crate::readings::notes;
use crate::registered::Transcoder;
use crate::rows::TableReads;
use crate::settling::Shown;
use crate::topics::Access;

pub const LOST_DELETIONS: &str = "it was further behind than its topic's delete.retention.ms, and has rows \
    whose deletions the topic has dropped; delete the rows that the source lacks, or make the table again";
/// So many keys are held in memory. A larger table takes several passes.
const KEYS_OF_A_PASS: usize = 1 << 22;
const ORIGINS_AT_ONCE: usize = 8192;
const POLL: Duration = Duration::from_millis(50);

/// Some keys that have rows, each with its row's version if there is a column for that.
type Keys = BTreeMap<KeyHash, Value>;

/// One search. It fails once it `is_cancelled`.
pub struct Audit<'a> {
    pub table: &'a Arc<Stream>,
    pub shown: TableReads<'a>,
    pub access: Access<'a>,
    /// The topic's id, and how many partitions it has.
    pub topic: (u128, i32),
    /// Present unless the topic is JSON.
    pub transcoder: Option<Transcoder>,
    pub is_cancelled: &'a dyn Fn() -> bool,
}

/// What a pass over the topic has read.
struct Pass {
    offsets: BTreeMap<i32, Range<u64>>,
    /// The partitions in which some message's key names no row. Their compaction proves nothing.
    unclear: BTreeSet<i32>,
}

impl Audit<'_> {
    /// Whether the table has such a row, once it has copied its backlog.
    pub fn finds_a_deleted_row(&mut self) -> Result<bool> {
        let readers = Readers::connect(self.access, &[REPORTS_ENDS])?;
        let partitions = Vec::from_iter(0..self.topic.1);
        self.until_copied(&readers.all_held(&partitions)?)?;
        let mut after = None;
        loop {
            let mut keys = self.keys_after(after)?;
            after = (keys.keys().next_back().copied()).filter(|_| keys.len() == KEYS_OF_A_PASS);
            let pass = self.strike_off(&mut keys, &readers, readers.all_held(&partitions)?)?;
            if !keys.is_empty() && self.has_one_of(keys, &pass)? {
                return Ok(true);
            } else if after.is_none() {
                return Ok(false);
            }
        }
    }

    fn check_not_cancelled(&self) -> Result<()> {
        ensure!(!(self.is_cancelled)(), "its copier has stopped");
        Ok(())
    }

    /// Returns the table's progress once that is at the ends of these offsets.
    fn until_copied(&self, offsets: &BTreeMap<i32, Range<u64>>) -> Result<Vec<Progress>> {
        loop {
            self.check_not_cancelled()?;
            let progress = self.shown.progress()?;
            let at = notes(&progress, self.topic.0, TopicNote::Position);
            let next = |partition| TopicPlace::from_number(*at.get(partition).unwrap_or(&0));
            if (offsets.iter()).all(|(partition, it)| next(partition).offset() >= it.end) {
                return Ok(progress);
            }
            std::thread::sleep(MEASURING_INTERVAL / 2);
        }
    }

    /// The least keys after this one.
    fn keys_after(&self, after: Option<KeyHash>) -> Result<Keys> {
        let mut keys = Keys::new();
        self.shown.each_key(|key, version| {
            keys.extend((Some(key) > after).then_some((key, version)));
            if keys.len() > KEYS_OF_A_PASS {
                keys.pop_last();
            }
        })?;
        Ok(keys)
    }

    /// Removes each key that has a message, from the starts of these `offsets` on.
    fn strike_off(
        &mut self,
        keys: &mut Keys,
        readers: &Readers,
        mut offsets: BTreeMap<i32, Range<u64>>,
    ) -> Result<Pass> {
        let (changes, mut unclear) = (Changes::new(self.table), BTreeSet::new());
        let starts = Saved::from_iter(offsets.iter().map(|(at, it)| (*at, it.start)));
        let mut reading = readers.start(&starts)?;
        while !(keys.is_empty() || starts.keys().all(|it| reading.has_met_end(*it))) {
            self.check_not_cancelled()?;
            let deadline = Instant::now() + POLL;
            while let Some((_, message)) = reading.next(deadline)? {
                let key = rdkafka::Message::key(&message);
                let json = (self.transcoder.as_mut().zip(key)).map(|(it, key)| it.key(key));
                let json = json.transpose()?.flatten();
                let raw = Raw {
                    key: json.as_deref().or(key),
                    ..Raw::default()
                };
                match changes.as_ref().and_then(|it| it.key_of_bad(raw)) {
                    Some(key) => drop(keys.remove(&KeyHash::of(&key))),
                    None => drop(unclear.insert(rdkafka::Message::partition(&message))),
                }
            }
        }
        let reached = reading.positions()?;
        readers.stop()?;
        // Retention may have taken messages just before they were read.
        for (partition, held) in readers.all_held(&Vec::from_iter(starts.into_keys()))? {
            let end = reached.get(&partition).copied().unwrap_or(0);
            offsets.insert(partition, held.start..end);
        }
        Ok(Pass { offsets, unclear })
    }

    /// Whether one of these keys, which have no message, keeps a row that came from one.
    fn has_one_of(&self, keys: Keys, pass: &Pass) -> Result<bool> {
        let progress = self.until_copied(&pass.offsets)?;
        let mut unchanged = Vec::new();
        self.shown.each_key(|key, version| {
            unchanged.extend((keys.get(&key) == Some(&version)).then_some(key));
        })?;
        // A position goes back at each new reading, and also when its partition has lost messages that were copied.
        let rereads = self.access.topic.rereads;
        let positions = notes(&progress, self.topic.0, TopicNote::Position);
        let is_sound = |partition: &i32| {
            let position = TopicPlace::from_number(*positions.get(partition).unwrap_or(&0));
            !pass.unclear.contains(partition) && position.epoch() <= i32::from(rereads)
        };
        let is_elsewhere =
            |it: &Progress| matches!(it.producer, Producer::Topic { id, .. } if id != self.topic.0);
        let has_every_row = !(has_other_writers(&progress) || progress.iter().any(is_elsewhere))
            && (pass.offsets.iter()).all(|(partition, it)| is_sound(partition) && it.start == 0);
        let is_deleted = |origin: &Option<Origin>| {
            origin.map_or(has_every_row, |it| {
                let read = pass.offsets.get(&it.partition);
                (it.effect, it.topic) == (Effect::Put, self.topic.0 as u64)
                    && is_sound(&it.partition)
                    && read.is_some_and(|read| read.contains(&it.place.offset()))
            })
        };
        for keys in unchanged.chunks(ORIGINS_AT_ONCE) {
            if self.shown.origins(keys)?.iter().any(is_deleted) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
