//! Looks up single messages of a topic, over connections that are made when they are first needed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::agreement::Fingerprint;
use crate::history::{Found, Source};
use crate::holes::is_compacted;
use crate::readers::{REPORTS_ENDS, Readers, SEES_UNCOMMITTED};
use crate::topics::{Access, BROKER_TIMEOUT};

/// These consumers fetch little, and do not wait for more. An aborted message where a copied one was
/// shows that the partition has been rewritten, so they see those too.
const SETTINGS: [(&str, &str); 6] = [
    SEES_UNCOMMITTED,
    REPORTS_ENDS,
    ("fetch.wait.max.ms", "1"),
    ("fetch.error.backoff.ms", "20"),
    ("max.partition.fetch.bytes", "4096"),
    ("queued.min.messages", "1"),
];
/// How often a lookup checks whether it has passed the partition's end.
const END_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// This many single lookups take about as long as asking together again.
const FEW: usize = 4;
/// How often in a row the brokers may leave all of many lookups unanswered, before that is an error.
const FRUITLESS_ROUNDS: u32 = 3;

/// What has just been found at some offsets of one partition.
pub type Known = BTreeMap<u64, Found>;

pub struct Lookups<'a> {
    access: Access<'a>,
    readers: Option<Readers>,
    may_be_compacted: Option<bool>,
}

impl<'a> Lookups<'a> {
    pub fn new(access: Access<'a>) -> Self {
        Self {
            access,
            readers: None,
            may_be_compacted: None,
        }
    }

    /// Has it take the topic for compacted, since the holes of a compaction stay when the setting goes.
    pub fn note_past_compaction(&mut self) {
        self.may_be_compacted = Some(true);
    }

    fn readers(&mut self) -> Result<&Readers> {
        let connect = || Readers::connect(self.access, &SETTINGS);
        let readers = self.readers.take().map_or_else(connect, Ok)?;
        Ok(self.readers.insert(readers))
    }

    /// The offsets that these partitions hold.
    pub fn all_held(&mut self, partitions: &[i32]) -> Result<BTreeMap<i32, Range<u64>>> {
        self.readers()?.all_held(partitions)
    }

    /// Looks up an offset in each of many partitions at once, which takes about as long as in one.
    /// Whatever it does not find is looked up singly, when it is needed.
    pub fn together(&mut self, offsets: BTreeMap<i32, u64>) -> Result<BTreeMap<i32, Known>> {
        in_rounds(offsets, |missing| self.round(missing))
    }

    /// Runs a search in each of many partitions at once, until none wants another offset.
    pub fn in_step<S>(
        &mut self,
        searches: &mut BTreeMap<i32, S>,
        wanted: impl Fn(&S) -> Option<u64>,
        note: impl Fn(&mut S, Found),
    ) -> Result<()> {
        loop {
            let offsets = searches
                .iter()
                .filter_map(|(at, it)| Some((*at, wanted(it)?)));
            let offsets = BTreeMap::from_iter(offsets);
            if offsets.is_empty() {
                return Ok(());
            }
            let mut known = self.together(offsets.clone())?;
            for (at, offset) in offsets {
                let found = (self.of(at, known.remove(&at).unwrap_or_default())).at(offset)?;
                searches.entry(at).and_modify(|it| note(it, found));
            }
        }
    }

    /// Asks once for all of these, and gives the answers of [`Readers::first_messages`].
    fn round(&mut self, offsets: &BTreeMap<i32, u64>) -> Result<Answers> {
        self.readers()?.first_messages(offsets).or_else(|_| {
            // Consumers that have failed may hold more errors.
            self.readers = None;
            // One offset that is no longer held fails the whole round, so those are left to single lookups.
            // If there is none, only single lookups can tell which partition is at fault.
            let partitions = Vec::from_iter(offsets.keys().copied());
            let held = self.readers()?.all_held(&partitions)?;
            let is_held = |it: &i32| held.get(it).is_some_and(|held| held.contains(&offsets[it]));
            let (kept, gone): (Vec<_>, Vec<_>) = partitions.into_iter().partition(is_held);
            let singly = if gone.is_empty() { kept } else { gone };
            Ok(singly.into_iter().map(|it| (it, None)).collect())
        })
    }

    /// Makes the [likely lookups](crate::history::History::likely_lookups) of partitions that hold
    /// these offsets.
    pub fn ahead(
        &mut self,
        likely: &BTreeMap<i32, (u64, Option<u64>)>,
        held: &BTreeMap<i32, Range<u64>>,
    ) -> Result<BTreeMap<i32, Known>> {
        let is_held = |(partition, offset): &(i32, u64)| held[partition].contains(offset);
        let firsts = (likely.iter()).map(|(partition, (first, _))| (*partition, *first));
        let mut all = self.together(firsts.filter(is_held).collect())?;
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
        for (partition, known) in self.together(lasts)? {
            all.entry(partition).or_default().extend(known);
        }
        Ok(all)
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

/// The first message of each partition that has answered, or `None` if only a single lookup can tell.
type Answers = BTreeMap<i32, Option<Fingerprint>>;

/// Asks again, together, for whatever a round leaves unanswered. So a stall of the brokers costs its
/// own length, and not a lookup for each partition.
fn in_rounds(
    mut missing: BTreeMap<i32, u64>,
    mut round: impl FnMut(&BTreeMap<i32, u64>) -> Result<Answers>,
) -> Result<BTreeMap<i32, Known>> {
    let (mut known, mut fruitless) = (BTreeMap::new(), 0);
    while !missing.is_empty() {
        let answers = round(&missing)?;
        fruitless = if answers.is_empty() { fruitless + 1 } else { 0 };
        for (partition, message) in answers {
            if let Some((offset, message)) = missing.remove(&partition).zip(message) {
                known.insert(partition, [(offset, Found::Message(message))].into());
            }
        }
        if missing.len() <= FEW {
            break;
        }
        ensure!(
            fruitless < FRUITLESS_ROUNDS,
            "{} partitions do not answer",
            missing.len()
        );
    }
    Ok(known)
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

    fn may_be_compacted(&mut self) -> bool {
        let access = self.lookups.access;
        *(self.lookups.may_be_compacted).get_or_insert_with(|| is_compacted(access))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wanted() -> BTreeMap<i32, u64> {
        (0..120).map(|partition| (partition, 7)).collect()
    }

    #[test]
    fn lookups_that_a_stall_left_unanswered_are_asked_together_again() {
        let message = Fingerprint {
            epoch: 0,
            offset: 7,
            millis: 0,
            checksum: 0,
        };
        let (mut asked, mut answered) = (Vec::new(), [20, 0, 100].into_iter());
        let known = in_rounds(wanted(), |missing| {
            asked.push(missing.len());
            let partitions = missing.keys().take(answered.next().unwrap());
            // The consumers disagree about partition 3.
            Ok(partitions
                .map(|&it| (it, (it != 3).then_some(message)))
                .collect())
        })
        .unwrap();
        assert_eq!(asked, [120, 100, 100]);
        assert!(known.keys().copied().eq((0..120).filter(|it| *it != 3)));
    }

    #[test]
    fn brokers_that_stay_silent_are_an_error() {
        let error = in_rounds(wanted(), |_| Ok(Answers::new())).err().unwrap();
        assert_eq!(error.to_string(), "120 partitions do not answer");
    }
}
