//! The first and last message of each leader epoch that a partition had when a stream began at its end, and
//! what they show later. No I/O of its own.
//!
//! Restored brokers begin an epoch, so two histories part where one starts. The earliest mark that is
//! disproved tells which. Epochs never fall within a partition, so both searches go by halves.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use skewproof_query::Mark;

use crate::agreement::Fingerprint;
use crate::history::{Found, Source, holds};

/// The search for one partition's marks.
pub struct Survey {
    held: Range<u64>,
    found: BTreeMap<u64, Fingerprint>,
    /// The offsets that may hold a mark which has not been found. The last are searched first.
    open: Vec<Range<u64>>,
}

impl Survey {
    pub fn new(held: Range<u64>) -> Self {
        Self {
            open: Vec::from_iter([held.clone()].into_iter().filter(|it| !it.is_empty())),
            found: BTreeMap::new(),
            held,
        }
    }

    /// The offset to look up next, until it has ended.
    pub fn wanted(&self) -> Option<u64> {
        let open = self.open.last()?;
        Some(match open {
            // The last message comes just before the end, or before a transaction's marker.
            _ if self.found.is_empty() && open.end + 2 > self.held.end => open.end - 1,
            _ if open.start == self.held.start => open.start,
            _ => open.start.midpoint(open.end),
        })
    }

    /// Takes in what is at the [wanted](Self::wanted) offset.
    pub fn note(&mut self, found: Found) {
        let Some((offset, open)) = self.wanted().zip(self.open.pop()) else {
            return;
        };
        let parts = match found {
            Found::Message(it) if it.offset < open.end => {
                self.found.insert(it.offset, it);
                [open.start..offset, it.offset + 1..open.end]
            }
            Found::Deleted => [0..0, offset + 1..open.end],
            _ => [open.start..offset, 0..0],
        };
        for part in parts.into_iter().filter(|it| !it.is_empty()) {
            let before = self.found.range(..part.start).next_back();
            let around = before.zip(self.found.range(part.end..).next());
            if around.is_none_or(|(before, after)| before.1.epoch != after.1.epoch) {
                self.open.push(part);
            }
        }
    }

    pub fn marks(&self, partition: i32) -> Vec<Mark> {
        let found = Vec::from_iter(self.found.values());
        let epochs = found.chunk_by(|a, b| a.epoch == b.epoch);
        let ends = epochs.flat_map(|it| [it[0], it[it.len() - 1]]);
        let mut marks = Vec::from_iter(ends.map(|it| Mark {
            partition,
            offset: it.offset,
            epoch: it.epoch,
            checksum: it.checksum,
        }));
        marks.dedup();
        marks
    }
}

/// Compares one partition with its marks, from the last back to one that it holds.
pub struct Audit<'a> {
    marks: &'a [Mark],
    held: Range<u64>,
    /// What is at the offsets of the last marks, from the end.
    found: Vec<Found>,
}

impl<'a> Audit<'a> {
    pub fn new(marks: &'a [Mark], held: Range<u64>) -> Self {
        let beyond = marks.iter().filter(|it| it.offset >= held.end);
        Self {
            found: beyond.map(|_| Found::End).collect(),
            marks,
            held,
        }
    }

    /// The offset to look up next, until it has ended.
    pub fn wanted(&self) -> Option<u64> {
        let is_settled = (self.compared().next_back()).is_some_and(|it| it.2 == Some(true));
        let next = self.marks.iter().nth_back(self.found.len())?;
        (!is_settled && next.offset >= self.held.start).then_some(next.offset)
    }

    /// Takes in what is at the [wanted](Self::wanted) offset.
    pub fn note(&mut self, found: Found) {
        self.found.push(found);
    }

    /// From the end: a mark's index, what is there, and whether that is the mark, if anything shows it.
    fn compared(&self) -> impl DoubleEndedIterator<Item = (usize, Found, Option<bool>)> {
        let marks = self.marks.iter().enumerate().rev();
        marks.zip(&self.found).map(|((at, mark), &found)| {
            let is_held = holds(found, mark.epoch, mark.offset, |it| it == mark.checksum);
            (at, found, is_held)
        })
    }

    /// If the partition has been rewritten, an offset from which all its messages are new.
    pub fn new_from(&self, source: &mut impl Source) -> Result<Option<u64>> {
        let mut earliest = None;
        let mut is_proved = false;
        for (at, found, is_held) in self.compared() {
            // Without compaction, only a transaction's marker of another history can hide a message. But the
            // topic may have been compacted until lately, so that alone must not have old messages copied.
            let is_hidden = is_held.is_none() && !matches!(found, Found::Deleted);
            let is_telling = is_proved || at + 1 == self.marks.len();
            is_proved |= is_held == Some(false);
            if is_held == Some(false) || (is_hidden && is_telling && !source.may_be_compacted()) {
                earliest = Some((at, found));
            }
        }
        let Some((at, found)) = earliest else {
            return Ok(None);
        };
        let (mark, held) = (self.marks[at], self.held.clone());
        let is_first_since = |before: &Mark, source: &mut _| {
            before.offset + 1 == mark.offset || !Source::may_be_compacted(source)
        };
        let epoch = match at.checked_sub(1).map(|it| self.marks[it]) {
            None if mark.offset == 0 => 0,
            Some(it) if it.epoch < mark.epoch && is_first_since(&it, source) => it.epoch + 1,
            _ => mark.epoch + 1,
        };
        let start = first_of_epoch(source, epoch, held.clone())?;
        let Found::Message(other) = found else {
            return Ok(Some(start));
        };
        // The message in the mark's place is new, and so is its epoch, unless that has a mark which holds.
        let is_shared = |(at, _, is_held): (usize, _, _)| {
            is_held == Some(true) && self.marks[at].epoch == other.epoch
        };
        if other.offset > mark.offset || self.compared().any(is_shared) {
            return Ok(Some(start));
        }
        let reused = first_of_epoch(source, other.epoch, held.clone())?;
        Ok(Some(match reused > held.start {
            true => start.min(reused),
            false => start,
        }))
    }
}

/// The first of these offsets from which no message is of an earlier epoch.
fn first_of_epoch(source: &mut impl Source, epoch: i32, mut offsets: Range<u64>) -> Result<u64> {
    while !offsets.is_empty() {
        let middle = offsets.start.midpoint(offsets.end);
        match source.at(middle)? {
            Found::Message(it) if it.epoch < epoch => offsets.start = middle + 1,
            Found::Deleted => offsets.start = middle + 1,
            _ => offsets.end = middle,
        }
    }
    Ok(offsets.end)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// An offset with no message has a transaction's marker, or has been compacted.
    #[derive(Clone, Default)]
    struct Log {
        offsets: Vec<Option<Fingerprint>>,
        is_compacted: bool,
    }

    impl Source for Log {
        fn at(&mut self, offset: u64) -> Result<Found> {
            let rest = self.offsets.get(offset as usize..).unwrap_or_default();
            Ok(match rest.iter().flatten().next() {
                Some(it) => Found::Message(*it),
                None if rest.is_empty() => Found::End,
                None => Found::Nothing,
            })
        }

        fn may_be_compacted(&mut self) -> bool {
            self.is_compacted
        }
    }

    impl Log {
        /// Each step raises the epoch by so much, and then writes a message or a marker.
        fn write(&mut self, mut epoch: i32, steps: &[(i32, bool)], checksum: u32) {
            for &(rise, is_message) in steps {
                epoch += rise;
                let offset = self.offsets.len() as u64;
                self.offsets.push(is_message.then_some(Fingerprint {
                    epoch,
                    offset,
                    millis: 1,
                    checksum,
                }));
            }
        }

        fn marks(&mut self) -> Vec<Mark> {
            let mut survey = Survey::new(0..self.offsets.len() as u64);
            while let Some(offset) = survey.wanted() {
                survey.note(self.at(offset).unwrap());
            }
            survey.marks(0)
        }

        /// The first message that is taken for new, if any mark is disproved.
        fn first_new(&mut self, marks: &[Mark]) -> Option<Option<u64>> {
            let mut audit = Audit::new(marks, 0..self.offsets.len() as u64);
            while let Some(offset) = audit.wanted() {
                audit.note(self.at(offset).unwrap());
            }
            let start = audit.new_from(self).unwrap()?;
            Some(self.first_from(start as usize))
        }

        fn first_from(&self, offset: usize) -> Option<u64> {
            Some(self.offsets[offset..].iter().flatten().next()?.offset)
        }
    }

    fn steps() -> impl Strategy<Value = Vec<(i32, bool)>> {
        let rise = prop_oneof![4 => Just(0), 1 => 1..3];
        prop::collection::vec((rise, prop::bool::weighted(0.8)), 0..30)
    }

    /// The partition when the stream began, and after its first messages have been restored and written to.
    fn histories([kept, lost, new]: [&[(i32, bool)]; 3]) -> [Log; 2] {
        let mut original = Log::default();
        original.write(0, &[&[(0, true)], kept].concat(), 1);
        let (mut restored, epoch) = (original.clone(), kept.iter().map(|it| it.0).sum());
        original.write(epoch, &[lost, &[(0, true)]].concat(), 1);
        restored.write(epoch + 1, new, 2);
        [original, restored]
    }

    proptest! {
        #[test]
        fn a_restored_partition_is_new_from_just_where_its_backup_ended(
            kept in steps(), lost in steps(), new in steps(),
        ) {
            let [mut original, mut restored] = histories([&kept, &lost, &new]);
            let marks = original.marks();
            prop_assert_eq!(original.first_new(&marks), None);
            let first = restored.first_from(kept.len() + 1);
            let is_contradicted = |it: &Mark| {
                restored.offsets.get(it.offset as usize).is_none_or(|it| it.is_some_and(|it| it.checksum == 2))
            };
            let (is_plain, found) = (marks.iter().any(is_contradicted), restored.first_new(&marks));
            // Markers in the places of all the lost marks could be a past compaction's holes.
            let is_reported = found.is_some_and(|it| it.is_none_or(|it| Some(it) >= first));
            prop_assert!(found == Some(first) || (!is_plain && is_reported));
        }

        #[test]
        fn compaction_never_makes_an_old_message_new(
            kept in steps(), lost in steps(), new in steps(), removed: [u128; 2],
        ) {
            let mut logs = histories([&kept, &lost, &new]);
            for (log, removed) in logs.iter_mut().zip(removed) {
                log.is_compacted = true;
                for (at, it) in log.offsets.iter_mut().enumerate() {
                    it.take_if(|_| removed >> at & 1 == 1);
                }
            }
            let [mut original, mut restored] = logs;
            let first = restored.first_new(&original.marks()).flatten();
            prop_assert!(first.is_none_or(|it| it as usize > kept.len()));
        }
    }
}
