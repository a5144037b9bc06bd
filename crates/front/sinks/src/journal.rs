//! A sink's journal: the numbered changes that it sends, in records. It does no I/O.
//!
//! The changes add up to the rows that the receiver will have, which a new sender must know. So that old
//! records can be deleted, those rows are now and then written out in a *summary*.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::observed::{CHANGE_BYTES, Rows, Step};

/// A record, or a request to a receiver, takes no further change once it has this many bytes.
const BATCH_BYTES: usize = 256 << 10;
/// While this much is undelivered, no further version is added.
const BACKLOG_BYTES: usize = 16 << 20;
/// A summary is due after this many bytes of changes, or twice its own size if that is more.
const SUMMARY_AFTER_BYTES: usize = 32 << 10;

/// One line of what is sent. It is stored, so its fields must keep their names.
#[derive(Clone, Serialize, Deserialize)]
pub struct Change {
    pub sequence: u64,
    pub version: u64,
    pub diff: i64,
    /// `None` tells of a gap.
    pub row: Option<Arc<str>>,
}

/// Stored as JSON.
#[derive(Serialize, Deserialize)]
pub enum Record {
    Changes(Vec<Change>),
    /// A part of a summary, which counts once its last part has followed the others.
    Summary {
        is_first: bool,
        is_last: bool,
        version: u64,
        next_sequence: u64,
        rows: Vec<(Arc<str>, i64)>,
    },
}

#[derive(Default)]
pub struct Journal {
    /// The numbers of the records that are in the outbox.
    pub numbers: Range<u64>,
    /// That of the last change.
    pub version: u64,
    pub rows: Rows,
    pub next_sequence: u64,
    /// The sequence number of the first change that the receiver has not confirmed.
    pub delivered: u64,
    /// The changes from there on, each with its record's number.
    backlog: VecDeque<(u64, Change)>,
    backlog_bytes: usize,
    /// The first record of the last whole summary.
    summary: u64,
    /// The same for one that is not whole yet, with its rows.
    partial: (u64, Rows),
    bytes_since_summary: usize,
}

impl Record {
    pub fn version(&self) -> u64 {
        match self {
            Self::Changes(changes) => changes.last().map_or(0, |it| it.version),
            Self::Summary { version, .. } => *version,
        }
    }
}

impl Change {
    fn bytes(&self) -> usize {
        CHANGE_BYTES + self.row.as_ref().map_or(0, |it| it.len())
    }
}

/// Divides `items` into batches. There is always at least one.
fn batches<T>(items: impl IntoIterator<Item = T>, bytes_of: impl Fn(&T) -> usize) -> Vec<Vec<T>> {
    let (mut all, mut open, mut bytes) = (Vec::new(), Vec::new(), 0);
    for item in items {
        if bytes >= BATCH_BYTES {
            all.push(std::mem::take(&mut open));
            bytes = 0;
        }
        bytes += bytes_of(&item);
        open.push(item);
    }
    all.push(open);
    all
}

impl Journal {
    /// One whose first record will have this number.
    pub fn starting_at(number: u64, delivered: u64) -> Self {
        Self {
            numbers: number..number,
            delivered,
            ..Self::default()
        }
    }

    /// Adds the next record, which is in the outbox.
    pub fn push(&mut self, record: Record) {
        let number = self.numbers.end;
        self.numbers.end += 1;
        match record {
            Record::Changes(changes) => {
                for change in changes {
                    change
                        .row
                        .iter()
                        .for_each(|row| self.rows.add(row, change.diff));
                    (self.version, self.next_sequence) = (change.version, change.sequence + 1);
                    self.bytes_since_summary += change.bytes();
                    if change.sequence >= self.delivered {
                        self.backlog_bytes += change.bytes();
                        self.backlog.push_back((number, change));
                    }
                }
            }
            Record::Summary {
                is_first,
                is_last,
                version,
                next_sequence,
                rows,
            } => {
                if is_first {
                    self.partial = (number, Rows::default());
                }
                rows.iter()
                    .for_each(|(row, copies)| self.partial.1.add(row, *copies));
                if is_last {
                    (self.summary, self.rows) = std::mem::take(&mut self.partial);
                    (self.version, self.next_sequence, self.bytes_since_summary) =
                        (version, next_sequence, 0);
                }
            }
        }
    }

    pub fn is_full(&self) -> bool {
        self.backlog_bytes >= BACKLOG_BYTES
    }

    /// The records to add next: a summary if one is due, or else the first few of `steps`.
    pub fn next_records(&self, steps: &VecDeque<Arc<Step>>) -> Vec<Record> {
        if self.bytes_since_summary > SUMMARY_AFTER_BYTES.max(2 * self.rows.bytes()) {
            let rows = self.rows.iter().map(|(row, copies)| (row.clone(), copies));
            let parts = batches(rows, |(row, _)| row.len() + CHANGE_BYTES);
            let (count, version, next_sequence) = (parts.len(), self.version, self.next_sequence);
            let part = |(at, rows)| Record::Summary {
                is_first: at == 0,
                is_last: at + 1 == count,
                version,
                next_sequence,
                rows,
            };
            return parts.into_iter().enumerate().map(part).collect();
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for step in steps {
            let (gone, new): (Vec<_>, Vec<_>) =
                step.changes.iter().partition(|(_, diff)| *diff < 0);
            let rows = gone
                .into_iter()
                .chain(new)
                .map(|(row, diff)| (Some(row.clone()), diff));
            for (row, diff) in step
                .follows_gap
                .then_some((None, 0))
                .into_iter()
                .chain(rows)
            {
                let sequence = self.next_sequence + changes.len() as u64;
                changes.push(Change {
                    sequence,
                    version: step.version,
                    diff,
                    row,
                });
            }
            bytes += step.changes.bytes();
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        let records = batches(changes, Change::bytes).into_iter();
        records
            .filter(|it| !it.is_empty())
            .map(Record::Changes)
            .collect()
    }

    /// The next changes to deliver.
    pub fn undelivered(&self) -> Vec<Change> {
        let mut bytes = 0;
        let has_room = |it: &&Change| {
            bytes += it.bytes();
            bytes - it.bytes() < BATCH_BYTES
        };
        self.backlog
            .iter()
            .map(|(_, it)| it)
            .take_while(has_room)
            .cloned()
            .collect()
    }

    /// How many changes are undelivered.
    pub fn backlog(&self) -> u64 {
        self.backlog.len() as u64
    }

    /// Notes that the receiver has the changes up to this one.
    pub fn confirm(&mut self, sequence: u64) {
        self.delivered = sequence + 1;
        while let Some((_, change)) = self.backlog.pop_front_if(|(_, it)| it.sequence <= sequence) {
            self.backlog_bytes -= change.bytes();
        }
    }

    /// The numbers of the records that can be deleted.
    pub fn spent(&self) -> Range<u64> {
        let needed = self.backlog.front().map_or(u64::MAX, |(number, _)| *number);
        self.numbers.start..needed.min(self.summary).max(self.numbers.start)
    }
}
