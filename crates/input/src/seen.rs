//! The duplicate filter of one input partition.
//!
//! It keeps ranges, not a high-water mark, because the retry that fills a gap may come at any time.
//! Its state is a pure function of the entries that it has been shown.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

use crate::entry::{Entry, Section};
use crate::{Fresh, Malformed};

/// The sequence numbers that a partition has held so far. Cloning it is O(1).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    producers: OrdMap<(u64, Arc<str>), Numbers>,
}

/// Which of one producer's records a stream holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The stream's id.
    pub stream: u64,
    /// The producer's name.
    pub producer: Arc<str>,
    /// Every number below this is held, and this one is not.
    pub next_sequence: u64,
    /// The numbers held beyond the first gap, ascending. No two ranges touch.
    pub beyond: Vec<Range<u64>>,
}

impl Seen {
    /// The entry's records that have not been seen before. An error changes nothing.
    pub fn admit(&mut self, entry: Bytes) -> Result<Fresh, Malformed> {
        let entry = Entry::open(entry)?;
        let sections = entry.sections.iter();
        let rows = sections.map(|section| self.note(section)).collect();
        Ok(Fresh { entry, rows })
    }

    /// Every producer's progress, ordered by stream and name.
    pub fn producers(&self) -> Vec<Progress> {
        self.producers_since(&Self::default())
    }

    /// The progress of those that have made some since this filter was `earlier`.
    pub fn producers_since(&self, earlier: &Self) -> Vec<Progress> {
        // No producer is ever forgotten, so the earlier ones all come up, in the same order.
        let mut before = earlier.producers.iter().peekable();
        let moved = self.producers.iter().filter(|(key, numbers)| {
            let old = before.next_if(|(old, _)| old == key);
            old.is_none_or(|(_, old)| old != *numbers)
        });
        let progress = |((stream, producer), numbers): (&(u64, Arc<str>), &Numbers)| Progress {
            stream: *stream,
            producer: producer.clone(),
            next_sequence: numbers.next,
            beyond: numbers
                .beyond
                .iter()
                .map(|(&start, &end)| start..end)
                .collect(),
        };
        moved.map(progress).collect()
    }

    /// Marks a section's numbers as seen, and returns the rows of those that were new.
    fn note(&mut self, section: &Section) -> Vec<Range<usize>> {
        let mut fresh: Vec<Range<usize>> = Vec::new();
        let mut first_row = 0;
        for run in section
            .runs
            .iter()
            .filter(|run| run.rows > 0 || run.skipped > 0)
        {
            let numbers = self
                .producers
                .entry((section.stream, run.producer.clone()))
                .or_default();
            numbers.insert(run.sequence - run.skipped..run.sequence, drop);
            let row = |number: u64| first_row + (number - run.sequence) as usize;
            numbers.insert(
                run.sequence..run.sequence + u64::from(run.rows),
                |new| match fresh.last_mut() {
                    Some(last) if last.end == row(new.start) => last.end = row(new.end),
                    _ => fresh.push(row(new.start)..row(new.end)),
                },
            );
            first_row += run.rows as usize;
        }
        fresh
    }
}

/// A set of sequence numbers: all below `next`, and ranges above it that touch nothing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Numbers {
    next: u64,
    /// Each range's end, by its start.
    beyond: OrdMap<u64, u64>,
}

impl Numbers {
    /// Adds `range`, and reports in ascending order the parts of it that were missing.
    fn insert(&mut self, range: Range<u64>, mut report: impl FnMut(Range<u64>)) {
        let mut start = range.start.max(self.next);
        if start >= range.end {
            return;
        }
        // Numbers below `covered` are known to be held or have been reported.
        let mut covered = start;
        if let Some((&before, &end)) = self.beyond.get_prev(&start)
            && end >= start
        {
            self.beyond.remove(&before);
            (start, covered) = (before, end);
        }
        while let Some((&after, &end)) = self.beyond.get_next(&covered)
            && after <= range.end
        {
            self.beyond.remove(&after);
            report(covered..after);
            covered = end;
        }
        if covered < range.end {
            report(covered..range.end);
        }
        let end = covered.max(range.end);
        if start == self.next {
            self.next = end;
        } else {
            self.beyond.insert(start, end);
        }
    }
}
