//! What a table notes about each partition, for the keys that have no origin. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use skewproof_input::{Producer, Progress, SEQUENCE_LIMIT, TopicNote};

use super::{Arrival, Effect, Origin};
use crate::snapshots::SnapshotEnd;

pub struct Past {
    topic: u128,
    /// For how long a deletion is sure to be remembered, with slack for the gateways' clocks.
    remembered_millis: u64,
    /// If an earlier release has copied changes, the time of the first that was read again in each partition.
    recalled_from: BTreeMap<i32, u64>,
    /// The greatest [`TopicNote::SnapshotBegan`], and up to two of the [`TopicNote::SourceTable`]s.
    began: u64,
    sources: BTreeSet<u32>,
    notes: BTreeMap<(TopicNote, i32), u64>,
    unsaved: BTreeMap<(TopicNote, i32), u64>,
}

impl Past {
    pub fn new(topic: u128, saved: &[Progress], remembered_millis: u64) -> Self {
        let (mut notes, mut began, mut sources) = (BTreeMap::new(), 0, BTreeSet::new());
        for it in saved {
            let Producer::TopicNote(id, partition, note) = &it.producer else {
                continue;
            };
            let is_own = matches!(
                **note,
                TopicNote::Unkeyed
                    | TopicNote::FirstDeletion
                    | TopicNote::LatestDeletion
                    | TopicNote::SnapshotBegan
                    | TopicNote::SnapshotEnded
                    | TopicNote::SnapshotsSettled
                    | TopicNote::SnapshotFollowed
                    | TopicNote::SourceTable(_)
                    | TopicNote::WasCompacted
            );
            if is_own && *id == topic {
                notes.insert((**note, *partition), it.next_sequence);
                match **note {
                    TopicNote::SnapshotBegan => began = began.max(it.next_sequence),
                    TopicNote::SourceTable(source) => drop(sources.insert(source)),
                    _ => {}
                }
            }
        }
        Self {
            topic,
            remembered_millis: remembered_millis / 2,
            recalled_from: BTreeMap::new(),
            began,
            sources,
            notes,
            unsaved: BTreeMap::new(),
        }
    }

    /// Notes what has become of a message.
    pub fn note(&mut self, new: &Arrival, is_applied: bool, now_millis: u64) {
        let it = &new.origin;
        if let Some(source) = new.source_table.filter(|_| self.sources.len() < 2)
            && self.sources.insert(source)
        {
            self.raise(TopicNote::SourceTable(source), it.partition, 1);
        }
        match (new.snapshot_end, it.times.source) {
            _ if new.is_old => {}
            // Its row is in the snapshot whatever becomes of it.
            (None, Some(made)) if !made.is_snapshot && made.millis >= self.began => {
                self.raise(TopicNote::SnapshotFollowed, it.partition, self.began);
            }
            (None, Some(made)) if !made.is_snapshot => {}
            _ if !is_applied => {
                self.settle_snapshots(it.partition, it.times.millis.saturating_add(1))
            }
            (Some(SnapshotEnd::First), Some(made)) => {
                let began = made.millis.min(it.times.millis);
                self.raise(TopicNote::SnapshotBegan, it.partition, began);
                self.began = self.began.max(began);
            }
            (Some(SnapshotEnd::Last), Some(made)) => {
                self.raise(TopicNote::SnapshotEnded, it.partition, made.millis);
            }
            _ => {}
        }
        if new.key.is_none() {
            self.raise(TopicNote::Unkeyed, it.partition, it.place.offset() + 1);
        } else if is_applied && it.effect == Effect::Deletion {
            let first = SEQUENCE_LIMIT - now_millis / 1000;
            self.raise(TopicNote::FirstDeletion, it.partition, first);
            let latest = it.times.millis.saturating_add(1);
            self.raise(TopicNote::LatestDeletion, it.partition, latest);
        }
    }

    /// When the latest [snapshot](crate::snapshots) began, if it is due to be compared with the table.
    pub fn unchecked_snapshot(&self) -> Option<u64> {
        let has_reached = |note| self.all(note).any(|it| it.1 >= self.began);
        let is_due = has_reached(TopicNote::SnapshotEnded)
            && has_reached(TopicNote::SnapshotFollowed)
            && !has_reached(TopicNote::SnapshotsSettled);
        (is_due && self.began > 0 && self.only_source().is_some()).then_some(self.began)
    }

    /// The same if it has been compared. A rejected row of it would have settled it at a later time.
    pub fn checked_snapshot(&self) -> Option<u64> {
        let latest = |note| self.all(note).map(|it| it.1).max();
        let is_checked = latest(TopicNote::SnapshotsSettled) == Some(self.began)
            && latest(TopicNote::SnapshotEnded) >= Some(self.began)
            && latest(TopicNote::SnapshotFollowed) >= Some(self.began);
        (is_checked && self.only_source().is_some()).then_some(self.began)
    }

    pub fn only_source(&self) -> Option<u32> {
        (self.sources.first().copied()).filter(|_| !self.has_several_sources())
    }

    pub fn has_several_sources(&self) -> bool {
        self.sources.len() > 1
    }

    /// Whether the topic has a snapshot from its first row on, and so should have each row before its updates.
    pub fn has_every_row(&self) -> bool {
        self.began > 0 && self.all(TopicNote::WasCompacted).next().is_none()
    }

    pub fn settle_snapshots(&mut self, partition: i32, until_millis: u64) {
        self.raise(TopicNote::SnapshotsSettled, partition, until_millis);
    }

    pub fn note_recalled(&mut self, it: &Origin) {
        (self.recalled_from.entry(it.partition)).or_insert(it.times.millis);
    }

    fn raise(&mut self, note: TopicNote, partition: i32, value: u64) {
        let value = value.min(SEQUENCE_LIMIT);
        let known = self.notes.entry((note, partition)).or_default();
        if value > *known {
            *known = value;
            self.unsaved.insert((note, partition), value);
        }
    }

    /// The notes of a partition that have risen since the last call.
    pub fn take_notes(&mut self, partition: i32) -> Vec<(Producer, u64)> {
        let own = self.unsaved.extract_if(.., |it, _| it.1 == partition);
        let producer = |note: TopicNote| Producer::TopicNote(self.topic, partition, note.into());
        Vec::from_iter(own.map(|((note, _), value)| (producer(note), value)))
    }

    fn all(&self, note: TopicNote) -> impl Iterator<Item = (i32, u64)> {
        let notes = self.notes.range((note, 0)..=(note, i32::MAX));
        notes.map(|(at, value)| (at.1, *value))
    }

    /// Whether an earlier reading may have rejected this message without knowing its key.
    pub fn may_have_had_no_key(&self, message: &Origin) -> bool {
        let until = self.notes.get(&(TopicNote::Unkeyed, message.partition));
        until.is_some_and(|it| message.place.offset() < *it)
    }

    /// Whether a deletion may have been forgotten.
    pub fn may_have_forgotten(&self, now_millis: u64) -> bool {
        let is_old =
            |(_, first)| (SEQUENCE_LIMIT - first) * 1000 + self.remembered_millis <= now_millis;
        self.all(TopicNote::FirstDeletion).any(is_old)
    }

    /// Whether another partition may have had a later change of this key, which has no origin.
    pub fn may_have_overtaken(&self, change: &Origin, now_millis: u64) -> bool {
        let millis = change.times.millis;
        let is_later = |(at, until)| at != change.partition && millis < until;
        let may_revive = change.effect == Effect::Put
            && millis.saturating_add(self.remembered_millis) <= now_millis
            && self.may_have_forgotten(now_millis)
            && self.all(TopicNote::LatestDeletion).any(is_later);
        may_revive || (self.recalled_from.iter()).any(|(at, from)| is_later((*at, *from)))
    }
}
