//! A sink's journal: the numbered changes that it sends, in records. It does no I/O.
//!
//! The changes add up to the rows that the receiver will have, which the next gateway must know. So that old
//! records can be deleted, those rows are now and then written out in a *summary*, as is what is set aside.
//!
//! Each record names its cluster. A restored cluster cannot know what the original has sent since the backup,
//! so to it the receiver has no rows. It still delivers the original's records, under the original's id.
//!
//! A cluster whose files have been set back to a copy cannot know that at all, and uses sequence numbers again.
//! So each change also has the time at which it was numbered, which tells it from the one that it replaces.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_control::{ClusterId, Version};

use super::alerts::{self, Alerts, Moment, Saved};
use super::aside::{Aside, Refused};
use super::feed::{Step, Steps};
use super::rows::{CHANGE_BYTES, Rows};

/// A record, or a request to a receiver, takes no further change once it has this many bytes.
pub const BATCH_BYTES: usize = 256 << 10;
/// A summary is due after this many bytes of changes, or twice its own size if that is more.
const SUMMARY_AFTER_BYTES: usize = 32 << 10;

/// One item of what a sink sends. It is stored, so its fields must keep their names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkChange {
    /// One more than that of the change before.
    pub sequence: u64,
    /// When it was numbered, in milliseconds since 1970, or its version's time if the sink pages. It is never
    /// less than that of the change before.
    #[serde(default)]
    pub time_ms: i64,
    /// The version that it is part of. For a gap, the first that is left out.
    pub version: Version,
    /// How many copies of the row are added, or removed if it is negative.
    pub diff: i64,
    /// `None` tells of a gap.
    pub row: Option<Arc<str>>,
    /// For a gap that leaves out only some rows, what is wrong with them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Arc<str>>,
    /// If the change was set aside, the number that it first had.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub late: Option<u64>,
}

/// Stored as JSON.
#[derive(Serialize, Deserialize)]
pub struct Record {
    cluster: ClusterId,
    content: Content,
}

#[derive(Serialize, Deserialize)]
enum Content {
    Changes(Vec<SinkChange>),
    /// A part of a summary, which counts once its last part has followed the others.
    Summary {
        is_first: bool,
        is_last: bool,
        version: Version,
        next_sequence: u64,
        #[serde(default)]
        time_ms: i64,
        gaps: u64,
        rows: Vec<(Arc<str>, i64)>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        aside: Vec<Refused>,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        alerts: Vec<Saved>,
        #[serde(default)]
        is_failing: bool,
    },
    /// From this version on some of the view's rows fail, or else none does. Only a sink that pages records it.
    Failing(bool, Moment),
    /// A gap takes the place of an undelivered change.
    SetAside {
        sequence: u64,
        error: Arc<str>,
        /// `None` if another cluster has numbered it, since this one sends all the rows anyway.
        kept: Option<Refused>,
    },
}

#[derive(Default)]
pub struct Journal {
    cluster: ClusterId,
    /// The numbers of the records that are in the outbox.
    pub numbers: Range<u64>,
    /// That of the last change.
    pub version: Version,
    rows: Rows,
    pub aside: Aside,
    /// Present if the sink pages.
    pub alerts: Option<Alerts>,
    pub next_sequence: u64,
    time_ms: i64,
    /// How many gaps it has ever had.
    pub gaps: u64,
    /// The receiver has confirmed the changes before this one.
    delivered: u64,
    /// The unconfirmed changes, each with its record's number and cluster.
    backlog: VecDeque<(u64, ClusterId, SinkChange)>,
    backlog_bytes: usize,
    /// The last change with a row that the receiver is known to have confirmed.
    last_taken: Option<(ClusterId, SinkChange)>,
    /// The first record of the last whole summary.
    summary: u64,
    /// The same for one that is not whole yet, with its content.
    partial: (u64, Rows, Aside),
    partial_alerts: Vec<Saved>,
    pub is_failing: bool,
    bytes_since_summary: usize,
}

/// What a sink has to deliver next.
pub struct Delivery {
    /// The cluster that has numbered them.
    pub cluster: ClusterId,
    /// There is at least one.
    pub changes: Vec<SinkChange>,
    /// Whether the first is all of the backlog.
    pub is_alone: bool,
    /// An earlier change with a row, which the receiver has confirmed.
    pub taken: Option<SinkChange>,
}

impl SinkChange {
    pub(super) fn first_sequence(&self) -> u64 {
        self.late.unwrap_or(self.sequence)
    }

    pub(super) fn bytes(&self) -> usize {
        let text = self.row.as_ref().or(self.error.as_ref());
        CHANGE_BYTES + text.map_or(0, |it| it.len())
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
    /// One whose first record will have this number, as `cluster` sees it.
    pub fn starting_at(number: u64, delivered: u64, cluster: ClusterId) -> Self {
        Self {
            numbers: number..number,
            delivered,
            cluster,
            ..Self::default()
        }
    }

    /// Adds the next record, which is in the outbox.
    pub fn push(&mut self, Record { cluster, content }: Record) {
        let number = self.numbers.end;
        self.numbers.end += 1;
        match content {
            Content::Changes(changes) => {
                (changes.into_iter()).for_each(|it| self.push_change(number, cluster, it));
            }
            Content::Failing(is_failing, now) => {
                (self.is_failing, self.version, self.time_ms) = (is_failing, now.version, now.ms);
                self.bytes_since_summary += CHANGE_BYTES;
                (self.alerts.iter_mut()).for_each(|it| it.note_failing(is_failing, now));
            }
            Content::SetAside {
                sequence,
                error,
                kept,
            } => {
                let found = (self.backlog).binary_search_by_key(&sequence, |(.., it)| it.sequence);
                if let Ok(at) = found {
                    let change = &mut self.backlog[at].2;
                    self.backlog_bytes -= change.bytes();
                    (change.diff, change.row, change.error) = (0, None, Some(error));
                    self.backlog_bytes += change.bytes();
                }
                self.last_taken.take_if(|(_, it)| it.sequence == sequence);
                self.gaps += 1;
                if let Some(refused) = kept {
                    self.bytes_since_summary += refused.bytes();
                    self.aside.insert(refused, self.delivered);
                }
            }
            Content::Summary {
                is_first,
                is_last,
                version,
                next_sequence,
                time_ms,
                gaps,
                rows,
                aside,
                alerts,
                is_failing,
            } => {
                if is_first {
                    self.partial_alerts.clear();
                    self.partial = (number, Rows::default(), Aside::default());
                }
                (rows.iter()).for_each(|(row, copies)| self.partial.1.add(row, *copies));
                (aside.into_iter()).for_each(|it| self.partial.2.insert(it, self.delivered));
                self.partial_alerts.extend(alerts);
                if is_last {
                    (self.summary, self.rows, self.aside) = std::mem::take(&mut self.partial);
                    (self.version, self.next_sequence, self.gaps) = (version, next_sequence, gaps);
                    (self.time_ms, self.bytes_since_summary) = (time_ms, 0);
                    self.is_failing = is_failing;
                    self.restore_alerts();
                }
            }
        }
        if cluster != self.cluster {
            (self.rows, self.aside) = Default::default();
            self.restore_alerts();
        }
    }

    fn push_change(&mut self, number: u64, cluster: ClusterId, change: SinkChange) {
        match &change.row {
            Some(_) if change.late.is_some() => self.aside.note_queued(&change),
            Some(row) => self.rows.add(row, change.diff),
            None => self.gaps += 1,
        }
        (self.version, self.next_sequence) = (change.version, change.sequence + 1);
        self.time_ms = change.time_ms;
        let (now, row) = (self.moment(), change.row.as_ref());
        if let Some((alerts, row)) = self.alerts.as_mut().zip(row)
            && change.late.is_none()
        {
            alerts.add(row, change.diff, now);
        }
        self.bytes_since_summary += change.bytes();
        if change.sequence >= self.delivered {
            self.backlog_bytes += change.bytes();
            self.backlog.push_back((number, cluster, change));
        } else {
            self.note_taken(cluster, change);
        }
    }

    /// The version and the time of its last change.
    pub fn moment(&self) -> Moment {
        Moment {
            version: self.version,
            ms: self.time_ms,
        }
    }

    fn restore_alerts(&mut self) {
        let (saved, now) = (std::mem::take(&mut self.partial_alerts), self.moment());
        if let Some(alerts) = &mut self.alerts {
            alerts.restore(saved, &self.rows, self.is_failing, now);
        }
    }

    fn note_taken(&mut self, cluster: ClusterId, change: SinkChange) {
        self.aside.note_delivered(&change);
        if change.row.is_some() {
            self.last_taken = Some((cluster, change));
        }
    }

    pub fn bytes(&self) -> usize {
        self.backlog_bytes + self.summary_bytes()
    }

    fn summary_bytes(&self) -> usize {
        self.rows.bytes() + self.aside.bytes() + self.alerts.as_ref().map_or(0, Alerts::bytes)
    }

    pub fn is_full(&self, max_backlog: usize) -> bool {
        self.backlog_bytes >= max_backlog + self.rows.bytes()
    }

    pub fn has_much_room(&self, max_backlog: usize) -> bool {
        self.backlog_bytes < max_backlog / 2
    }

    /// The records that save `steps`, after a summary if one is due. It is `None` if the view would grow past `max_bytes`.
    pub fn records_for(
        &self,
        steps: &Steps,
        max_bytes: usize,
        time_of: impl Fn(Version) -> i64,
    ) -> Option<Vec<Record>> {
        let mut time_ms = self.time_ms;
        let (mut changes, mut view_bytes) = (Vec::new(), self.rows.bytes());
        for (version, step) in steps {
            let mut rows: Vec<_> = match &**step {
                Step::Rows(all) | Step::GoodRows(all) => all
                    .since(&self.rows)
                    .map(|(row, n)| (Some(row), n))
                    .collect(),
                Step::Changes(some) => some.iter().map(|(row, n)| (Some(row), n)).collect(),
                Step::Gap | Step::Failure(_) | Step::Omission(_) => vec![(None, 0)],
            };
            time_ms = time_ms.max(time_of(*version));
            rows.sort_by_key(|(_, diff)| *diff > 0);
            for (row, diff) in rows {
                let change = SinkChange {
                    sequence: self.next_sequence + changes.len() as u64,
                    time_ms,
                    version: *version,
                    diff,
                    row: row.cloned(),
                    error: step.error().cloned(),
                    late: None,
                };
                let growth = change.bytes() as isize * diff.signum() as isize;
                view_bytes = view_bytes.saturating_add_signed(growth);
                changes.push(change);
            }
        }
        if view_bytes > max_bytes.max(self.rows.bytes()) {
            return None;
        }
        let mut records = self.records_of(changes);
        records.extend(self.record_of_failing(steps, time_ms));
        Some(records)
    }

    /// Says so if rows begin or cease to fail within `steps`. It follows their changes, of which those that
    /// a failure causes come only with the next steps.
    fn record_of_failing(&self, steps: &Steps, ms: i64) -> Option<Record> {
        let is_failing = steps.iter().rev().find_map(|(_, step)| match **step {
            Step::Failure(_) | Step::GoodRows(_) => Some(true),
            Step::Rows(_) => Some(false),
            _ => None,
        });
        let is_failing = is_failing.filter(|it| self.alerts.is_some() && *it != self.is_failing)?;
        let (cluster, version) = (self.cluster, steps.last()?.0);
        let content = Content::Failing(is_failing, Moment { version, ms });
        Some(Record { cluster, content })
    }

    /// The records that put those changes in the backlog again that were set aside and are due.
    pub fn records_for_retries(&self, now_ms: i64) -> Vec<Record> {
        let late = |(sequence, refused): (u64, &Refused)| SinkChange {
            sequence,
            time_ms: now_ms.max(self.time_ms),
            version: self.version,
            diff: refused.diff,
            row: Some(refused.row.clone()),
            error: None,
            late: Some(refused.first),
        };
        match Vec::from_iter((self.next_sequence..).zip(self.aside.due(now_ms)).map(late)) {
            none if none.is_empty() => Vec::new(),
            changes => self.records_of(changes),
        }
    }

    /// The record that sets the first undelivered change aside.
    pub fn record_for_refusal(&self, error: Arc<str>, now_ms: i64) -> Option<Record> {
        let (_, cluster, change) = self.backlog.front()?;
        let content = Content::SetAside {
            sequence: change.sequence,
            kept: (self.aside.entry(change, &error, now_ms)).filter(|_| *cluster == self.cluster),
            error,
        };
        let cluster = self.cluster;
        Some(Record { cluster, content })
    }

    fn records_of(&self, changes: Vec<SinkChange>) -> Vec<Record> {
        let changes = batches(changes, SinkChange::bytes).into_iter();
        let changes = changes.filter(|it| !it.is_empty()).map(Content::Changes);
        let (contents, cluster) = (self.due_summary().into_iter().chain(changes), self.cluster);
        Vec::from_iter(contents.map(|content| Record { cluster, content }))
    }

    fn due_summary(&self) -> Vec<Content> {
        if self.bytes_since_summary <= SUMMARY_AFTER_BYTES.max(2 * self.summary_bytes()) {
            return Vec::new();
        }
        let rows = self.rows.iter().map(|(row, copies)| (row.clone(), copies));
        let rows = batches(rows, |(row, _)| row.len() + CHANGE_BYTES).into_iter();
        let aside = batches(self.aside.iter().cloned(), Refused::bytes).into_iter();
        let aside = aside
            .filter(|it| !it.is_empty())
            .map(|it| (vec![], it, vec![]));
        let alerts = batches(self.alerts.iter().flat_map(Alerts::saved), alerts::bytes_of);
        let alerts =
            (alerts.into_iter().filter(|it| !it.is_empty())).map(|it| (vec![], vec![], it));
        let parts = Vec::from_iter(
            rows.map(|it| (it, vec![], vec![]))
                .chain(aside)
                .chain(alerts),
        );
        let count = parts.len();
        let part = |(at, (rows, aside, alerts))| Content::Summary {
            is_first: at == 0,
            is_last: at + 1 == count,
            version: self.version,
            next_sequence: self.next_sequence,
            time_ms: self.time_ms,
            gaps: self.gaps,
            rows,
            aside,
            alerts,
            is_failing: self.is_failing,
        };
        parts.into_iter().enumerate().map(part).collect()
    }

    /// The next changes to deliver, if there are any. The last may take them past `max_bytes`. If the first
    /// must be set aside behind another of its row, this fails with the reason for which that one was.
    pub fn undelivered(&self, max_bytes: usize) -> Option<Result<Delivery, Arc<str>>> {
        let ((_, cluster, first), mut bytes) = (self.backlog.front()?, 0);
        if let Some(earlier) = self.aside.ahead_of(first) {
            return Some(Err(earlier.error.clone()));
        }
        let batch = self.backlog.iter().take_while(|(_, its, change)| {
            let has_room = bytes < max_bytes;
            bytes += change.bytes();
            has_room && its == cluster && self.aside.ahead_of(change).is_none()
        });
        let taken = self.last_taken.as_ref().filter(|(its, _)| its == cluster);
        Some(Ok(Delivery {
            cluster: *cluster,
            changes: batch.map(|(.., it)| it.clone()).collect(),
            is_alone: self.backlog.len() == 1,
            taken: taken.map(|(_, it)| it.clone()),
        }))
    }

    /// How many changes are undelivered.
    pub fn backlog(&self) -> u64 {
        self.backlog.len() as u64
    }

    /// Notes that the receiver has the first `count` of those.
    pub fn confirm(&mut self, count: usize) {
        for (_, cluster, change) in Vec::from_iter(self.backlog.drain(..count)) {
            self.backlog_bytes -= change.bytes();
            self.delivered = change.sequence + 1;
            self.note_taken(cluster, change);
        }
    }

    /// The numbers of the records that can be deleted.
    pub fn spent(&self) -> Range<u64> {
        let needed = self
            .backlog
            .front()
            .map_or(u64::MAX, |(number, ..)| *number);
        self.numbers.start..needed.min(self.summary).max(self.numbers.start)
    }
}
