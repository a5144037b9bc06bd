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

use skewproof_control::{ClusterId, Version};
use skewproof_query::Alerting;

use super::alerts::{self, Alerts, Saved};
use super::aside::{Aside, Refused};
use super::feed::{Step, Steps};
use super::records::{Content, Record, SinkChange, SummaryPart};
use super::rows::{CHANGE_BYTES, Rows};
use super::timing::Moment;

/// A record, or a request to a receiver, takes no further change once it has this many bytes.
pub const BATCH_BYTES: usize = 256 << 10;
/// A summary is due after this many bytes of changes, or twice its own size if that is more.
const SUMMARY_AFTER_BYTES: usize = 32 << 10;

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
    /// What the alerts go by until the journal has a rule, which format 27 did not store.
    presumed_rule: Option<Alerting>,
    /// Whether versions are being left out, and the receiver will have been told so.
    pub is_in_gap: bool,
    /// The number of the address to which changes were last sent.
    pub address: u64,
    pub next_sequence: u64,
    time_ms: i64,
    /// How many gaps it has ever had.
    pub gaps: u64,
    /// The receiver has confirmed the changes before this one.
    delivered: u64,
    /// The unconfirmed changes, each with its record's number and cluster.
    backlog: VecDeque<(u64, ClusterId, SinkChange)>,
    backlog_bytes: usize,
    /// The last change with a row that the receiver at that address is known to have confirmed.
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

fn in_batches(changes: Vec<SinkChange>) -> impl Iterator<Item = Content> {
    batches(changes, SinkChange::bytes).map(Content::Changes)
}

/// Divides `items` into batches, of which none is empty.
fn batches<T>(
    items: impl IntoIterator<Item = T>,
    bytes_of: impl Fn(&T) -> usize,
) -> impl Iterator<Item = Vec<T>> {
    let (mut all, mut open, mut bytes) = (Vec::new(), Vec::new(), 0);
    for item in items {
        if bytes >= BATCH_BYTES {
            all.push(std::mem::take(&mut open));
            bytes = 0;
        }
        bytes += bytes_of(&item);
        open.push(item);
    }
    all.into_iter().chain((!open.is_empty()).then_some(open))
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

    /// Has the records that follow go by `rule`, until one of them has its own.
    pub fn presume(&mut self, rule: Option<&Alerting>) {
        self.presumed_rule = rule.cloned();
    }

    /// Adds the next record, which is in the outbox.
    pub fn push(
        &mut self,
        Record {
            cluster,
            content,
            moments,
        }: Record,
    ) {
        let number = self.numbers.end;
        self.numbers.end += 1;
        self.bytes_since_summary += CHANGE_BYTES;
        if self.alerts.is_none() && !matches!(content, Content::Summary(_)) {
            self.presume_alerts(Vec::new());
        }
        let moment = |version, ms| match moments.binary_search_by_key(&version, |it| it.version) {
            Ok(at) => moments[at],
            Err(_) => Moment {
                version,
                ms,
                step_ms: 0,
            },
        };
        match content {
            Content::Changes(changes) => {
                for change in changes {
                    let now = moment(change.version, change.time_ms);
                    self.push_change(number, cluster, change, now);
                }
            }
            Content::Failing(is_failing, Moment { version, ms, .. }) => {
                (self.is_failing, self.version, self.time_ms) = (is_failing, version, ms);
                (self.alerts.iter_mut())
                    .for_each(|it| it.note_failing(is_failing, moment(version, ms)));
            }
            Content::GapEnded(version) => {
                self.version = self.version.max(version);
                self.end_gap(moment(version, self.time_ms));
            }
            Content::Sending { sequence, address } => {
                if std::mem::replace(&mut self.address, address) != address {
                    self.last_taken.take_if(|(_, it)| it.sequence < sequence);
                }
            }
            Content::Hold(whole, until_ms) => {
                (self.alerts.iter_mut()).for_each(|it| it.hold(whole, until_ms));
            }
            Content::SetAside {
                sequence,
                error,
                kept,
            } => self.set_aside(sequence, error, kept),
            Content::Summary(part) => self.push_summary(number, *part),
        }
        if cluster != self.cluster {
            (self.rows, self.aside, self.alerts, self.is_in_gap) = Default::default();
        }
    }

    fn set_aside(&mut self, sequence: u64, error: Arc<str>, kept: Option<Refused>) {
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

    fn push_summary(&mut self, number: u64, part: SummaryPart) {
        if part.is_first {
            self.partial_alerts.clear();
            self.partial = (number, Rows::default(), Aside::default());
        }
        (part.rows.iter()).for_each(|(row, copies)| self.partial.1.add(row, *copies));
        (part.aside.into_iter()).for_each(|it| self.partial.2.insert(it, self.delivered));
        self.partial_alerts.extend(part.alerts);
        if !part.is_last {
            return;
        }
        (self.summary, self.rows, self.aside) = std::mem::take(&mut self.partial);
        (self.version, self.next_sequence) = (part.version, part.next_sequence);
        (self.time_ms, self.gaps, self.address) = (part.time_ms, part.gaps, part.address);
        (self.is_failing, self.is_in_gap) = (part.is_failing, part.is_in_gap);
        self.bytes_since_summary = 0;
        let saved = std::mem::take(&mut self.partial_alerts);
        let Some(paging) = part.paging else {
            return self.presume_alerts(saved);
        };
        self.alerts = Some(Alerts::restored(paging, saved, &self.rows, self.is_failing));
        self.presumed_rule = None;
    }

    fn presume_alerts(&mut self, saved: Vec<Saved>) {
        let (version, ms, step_ms) = (self.version, self.time_ms, 0);
        let last = Moment {
            version,
            ms,
            step_ms,
        };
        self.alerts = (self.presumed_rule.as_ref())
            .map(|rule| Alerts::presumed(rule, last, saved, &self.rows, self.is_failing));
    }

    fn end_gap(&mut self, now: Moment) {
        if std::mem::take(&mut self.is_in_gap) {
            (self.alerts.iter_mut()).for_each(|it| it.end_gap(now));
        }
    }

    fn push_change(&mut self, number: u64, cluster: ClusterId, change: SinkChange, now: Moment) {
        match &change.row {
            Some(_) if change.late.is_some() => self.aside.note_queued(&change),
            Some(row) => {
                // Format 27 has no record for the end of a gap.
                self.end_gap(now);
                self.rows.add(row, change.diff);
                (self.alerts.iter_mut()).for_each(|it| it.add(row, change.diff, now));
            }
            None => self.gaps += 1,
        }
        if change.leaves_out_versions() {
            self.is_in_gap = true;
            (self.alerts.iter_mut()).for_each(|it| it.begin_gap(now));
        }
        (self.version, self.next_sequence) = (change.version, change.sequence + 1);
        self.time_ms = change.time_ms;
        self.bytes_since_summary += change.bytes();
        if change.sequence >= self.delivered {
            self.backlog_bytes += change.bytes();
            self.backlog.push_back((number, cluster, change));
        } else {
            self.note_taken(cluster, change);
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

    /// The records that save `steps`, after a summary if one is due. It is `None` if the view would grow past
    /// `max_bytes`. `moment_of` gives a version's running time, if that is known.
    pub fn records_for(
        &self,
        steps: &Steps,
        max_bytes: usize,
        now_ms: i64,
        moment_of: impl Fn(Version) -> Option<Moment>,
    ) -> Option<Vec<Record>> {
        let time_ms = self.time_ms.max(now_ms);
        let (mut changes, mut view_bytes) = (Vec::new(), self.rows.bytes());
        let (mut is_in_gap, mut gap_end) = (self.is_in_gap, None);
        for (version, step) in steps {
            let mut rows: Vec<_> = match &**step {
                Step::Rows(all) | Step::GoodRows(all) => {
                    gap_end = std::mem::take(&mut is_in_gap).then_some(Content::GapEnded(*version));
                    (all.since(&self.rows).map(|(row, n)| (Some(row), n))).collect()
                }
                Step::Changes(some) => some.iter().map(|(row, n)| (Some(row), n)).collect(),
                Step::Gap if std::mem::replace(&mut is_in_gap, true) => Vec::new(),
                Step::Gap | Step::Failure(_) | Step::Omission(_) => vec![(None, 0)],
            };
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
        let contents = gap_end.into_iter().chain(in_batches(changes));
        let mut records = self.records_of(contents.chain(self.change_of_failing(steps, time_ms)));
        let moments = self.moments(steps, moment_of);
        (records.iter_mut()).for_each(|it| it.moments.clone_from(&moments));
        Some(records)
    }

    /// Those of the versions of `steps`, if the sink pages. An unknown one gets the time of the one before.
    fn moments(&self, steps: &Steps, of: impl Fn(Version) -> Option<Moment>) -> Vec<Moment> {
        let Some(mut last) = self.alerts.as_ref().map(Alerts::last_whole) else {
            return Vec::new();
        };
        let next = |(version, _): &(Version, _)| {
            last = of(*version).unwrap_or(Moment {
                version: *version,
                step_ms: 0,
                ..last
            });
            last
        };
        steps.iter().map(next).collect()
    }

    /// Says so if rows begin or cease to fail within `steps`. It follows their changes, of which those that
    /// a failure causes come only with the next steps.
    fn change_of_failing(&self, steps: &Steps, ms: i64) -> Option<Content> {
        let is_failing = steps.iter().rev().find_map(|(_, step)| match **step {
            Step::Failure(_) | Step::GoodRows(_) => Some(true),
            Step::Rows(_) => Some(false),
            _ => None,
        });
        let is_failing = is_failing.filter(|it| self.alerts.is_some() && *it != self.is_failing)?;
        let (version, step_ms) = (steps.last()?.0, 0);
        Some(Content::Failing(
            is_failing,
            Moment {
                version,
                ms,
                step_ms,
            },
        ))
    }

    /// A summary after which the alerts go by `rule`, or there are none. It takes effect after the version `whole`.
    /// Running times are `shift_ms` later than times of day.
    pub fn records_for_rule(
        &self,
        rule: Option<&Alerting>,
        whole: Moment,
        shift_ms: i64,
    ) -> Vec<Record> {
        let alerts = rule.map(|rule| {
            let mut alerts = self.alerts.clone().unwrap_or_else(|| {
                let mut new = Alerts::new(rule, whole);
                if self.is_in_gap {
                    new.begin_gap(whole);
                }
                new
            });
            alerts.convert(shift_ms, whole);
            alerts.under(rule, whole, &self.rows)
        });
        let parts = self.summary(alerts.as_ref()).into_iter();
        parts.map(|it| self.record(it)).collect()
    }

    pub fn record_for_hold(&self, whole: Moment, until_ms: i64) -> Record {
        self.record(Content::Hold(whole, until_ms))
    }

    /// The records that say that the backlog is about to be sent to the address with this number.
    pub fn records_for_sending(&self, address: u64) -> Vec<Record> {
        let sequence = self.next_sequence - self.backlog();
        vec![self.record(Content::Sending { sequence, address })]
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
        let changes = (self.next_sequence..).zip(self.aside.due(now_ms)).map(late);
        self.records_of(in_batches(changes.collect()))
    }

    /// The record that sets the first undelivered change aside.
    pub fn record_for_refusal(&self, error: Arc<str>, now_ms: i64) -> Option<Record> {
        let (_, cluster, change) = self.backlog.front()?;
        let content = Content::SetAside {
            sequence: change.sequence,
            kept: (self.aside.entry(change, &error, now_ms)).filter(|_| *cluster == self.cluster),
            error,
        };
        Some(self.record(content))
    }

    fn record(&self, content: Content) -> Record {
        Record {
            cluster: self.cluster,
            content,
            moments: Vec::new(),
        }
    }

    /// The records of `contents`, after a summary if there are any and one is due.
    fn records_of(&self, contents: impl Iterator<Item = Content>) -> Vec<Record> {
        let mut contents = Vec::from_iter(contents);
        let is_due = self.bytes_since_summary > SUMMARY_AFTER_BYTES.max(2 * self.summary_bytes());
        if is_due && !contents.is_empty() {
            contents.splice(..0, self.summary(self.alerts.as_ref()));
        }
        contents.into_iter().map(|it| self.record(it)).collect()
    }

    fn summary(&self, alerts: Option<&Alerts>) -> Vec<Content> {
        let empty = || SummaryPart {
            version: self.version,
            next_sequence: self.next_sequence,
            time_ms: self.time_ms,
            gaps: self.gaps,
            is_failing: self.is_failing,
            is_in_gap: self.is_in_gap,
            address: self.address,
            paging: alerts.and_then(Alerts::paging).cloned(),
            ..SummaryPart::default()
        };
        let rows = self.rows.iter().map(|(row, copies)| (row.clone(), copies));
        let rows = batches(rows, |(row, _)| row.len() + CHANGE_BYTES);
        let aside = batches(self.aside.iter().cloned(), Refused::bytes);
        let saved = batches(alerts.into_iter().flat_map(Alerts::saved), alerts::bytes_of);
        let mut parts = Vec::from_iter(rows.map(|rows| SummaryPart { rows, ..empty() }));
        parts.extend(aside.map(|aside| SummaryPart { aside, ..empty() }));
        parts.extend(saved.map(|alerts| SummaryPart { alerts, ..empty() }));
        parts.extend(parts.is_empty().then(empty));
        let last = parts.len() - 1;
        let content = |(at, mut part): (usize, SummaryPart)| {
            (part.is_first, part.is_last) = (at == 0, at == last);
            Content::Summary(part.into())
        };
        parts.into_iter().enumerate().map(content).collect()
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
