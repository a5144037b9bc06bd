//! Finds which of a topic's changes an altered table may apply a second time. No I/O.
//!
//! **An older change must never replace a newer one.** So a second reading applies only
//! [each key's last change](crate::last_changes), and only if no later one may be gone. Changes that are
//! older than the *floor* are passed over, and the rejects say so. A later change can be gone in two ways:
//!
//! - Retention or compaction dropped it and kept an earlier one, since they were in two partitions or the key
//!   was written in two ways. The floor is the time of the last missing offset or, if that is earlier, the time
//!   since which no key has [moved](crate::placement) or changed its form.
//! - Its partition lost its tail. The floor is then above all that was copied of that tail.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use skewproof_http::decode_objects;
use skewproof_input::Span;

use crate::agreement::Fingerprint;
use crate::changes::{Changes, Deletion};
use crate::feed::Fetched;
use crate::history::unpack_last;
use crate::last_changes::LastChanges;
use crate::placement::Placement;
use crate::reread::{CopiedSpan, CopiedSpans, Past, pasts_of};
use crate::stretch::first_generation;

pub const BELOW_THE_FLOOR: &str = "this change and those right after it are not applied again, since the \
    topic may have dropped later changes of their keys; if each key stays in one \
    partition, say key_partition = 'fixed', or else make the table again from a new snapshot";

/// A message's partition, offset and timestamp.
pub type Address = (i32, u64, u64);

/// What a table's rejects list. Some may be missing.
#[derive(Clone, Default)]
pub struct Rejections {
    /// A reading lists a message at most once.
    pub counts: BTreeMap<Address, usize>,
    /// The last offset that each second reading has listed, by partition and reading. It may have saved no more.
    pub reached: BTreeMap<(i32, u32), u64>,
}

/// What a scan has found.
#[derive(Default)]
pub struct Scanned {
    pub floor_millis: u64,
    /// Whether an offset that may have held a deletion is missing. A put that was applied then needs its
    /// row. The messages that are left cannot show how a missing one spelled its key, or where it put it.
    pub may_lack_deletions: bool,
    /// Empty if the source's own versions order the changes.
    pub last_changes: LastChanges,
    /// Messages that every reading so far is known to have rejected.
    pub never_applied: BTreeSet<Address>,
}

pub struct Scan<'a> {
    changes: &'a Changes,
    unread: BTreeMap<i32, Lane>,
    is_compacted: bool,
    /// Absent if no key can move.
    placement: Option<Placement>,
    /// For each form of key, the time until which it was in use.
    forms: BTreeMap<u32, u64>,
    /// The times until which messages were trimmed, offsets are missing between messages, and tails were lost.
    trimmed_until: u64,
    gaps_until: u64,
    lost_until: u64,
    has_gap: bool,
    has_long_gap: bool,
    last_changes: LastChanges,
    never_applied: BTreeSet<Address>,
}

/// A partition that is being scanned.
struct Lane {
    /// Its `first` is the next offset that is expected.
    past: Past,
    start: u64,
    /// The spans whose last messages are still to come, by the offsets of those.
    spans: BTreeMap<(u64, Span), CopiedSpan>,
    deletion: Option<Deletion>,
}

impl<'a> Scan<'a> {
    /// For a topic whose partitions hold these offsets, and of which earlier readings copied `spans`.
    pub fn new(
        changes: &'a Changes,
        spans: CopiedSpans,
        held: &BTreeMap<i32, Range<u64>>,
        is_compacted: bool,
        Rejections {
            mut counts,
            mut reached,
        }: Rejections,
    ) -> Self {
        for ((at, span), copied) in &spans {
            let last = reached
                .entry((*at, span.generation / first_generation(1)))
                .or_default();
            *last = copied.last.map_or(0, |it| unpack_last(it).0).max(*last);
        }
        counts.retain(|&(at, offset, _), count| {
            let readings = reached.range((at, 0)..=(at, u32::MAX));
            readings.filter(|it| *it.1 >= offset).count() <= *count
        });
        let lanes = pasts_of(&spans).into_iter().filter_map(|(at, past)| {
            let lane = Lane {
                past,
                start: held.get(&at)?.start,
                spans: BTreeMap::new(),
                deletion: None,
            };
            Some((at, lane))
        });
        let (mut unread, mut lost_until) = (BTreeMap::from_iter(lanes), 0);
        for ((at, span), copied) in spans {
            if let Some((lane, (last, _))) = unread.get_mut(&at).zip(copied.last.map(unpack_last)) {
                lane.spans.insert((last, span), copied);
                if last >= held[&at].end {
                    lost_until = lost_until.max(copied.latest_millis + 1);
                }
            }
        }
        let may_move = held.len() > 1 && !changes.topic().spelling.has_fixed_keys;
        Self {
            changes,
            unread,
            is_compacted,
            placement: may_move.then(|| Placement::new(held.len())),
            forms: BTreeMap::new(),
            trimmed_until: 0,
            gaps_until: 0,
            lost_until,
            has_gap: false,
            has_long_gap: false,
            last_changes: LastChanges::default(),
            never_applied: counts.into_keys().collect(),
        }
    }

    /// The partitions that have not been [finished](Self::take_finished).
    pub fn unread(&self) -> impl Iterator<Item = i32> {
        self.unread.keys().copied()
    }

    /// Whether it needs a partition's next message.
    pub fn awaits(&self, partition: i32) -> bool {
        (self.unread.get(&partition)).is_some_and(|it| it.past.first < it.past.end)
    }

    /// Takes the next message of a partition that it [awaits](Self::awaits).
    pub fn note(&mut self, fetched: &Fetched) {
        let (partition, it, changes) = (fetched.partition, fetched.fingerprint, self.changes);
        let Some(lane) = self.unread.get_mut(&partition) else {
            return;
        };
        self.lost_until = self.lost_until.max(lane.lost_until(it));
        let (expected, missing_until) = (lane.past.first, lane.past.pass(it));
        if expected < lane.start {
            self.trimmed_until = self.trimmed_until.max(missing_until);
        } else if missing_until > 0 {
            self.gaps_until = self.gaps_until.max(missing_until);
            self.has_gap = true;
            self.has_long_gap |= expected + 1 < it.offset;
        }
        let key = changes.placed_key(fetched.stored_key());
        if let Some(placement) = &mut self.placement {
            placement.note(key, partition, it.millis);
        }
        if let Some(key) = key {
            let until = self.forms.entry(changes.form_of_key(key)).or_default();
            *until = (*until).max(it.millis + 1);
        }
        let (raw, stream) = (fetched.raw(), changes.stream());
        if it.offset >= lane.past.end || changes.table().version != stream.lsn_version() {
            return;
        }
        // A message that is bad again stands in no earlier change's way.
        let was_bad = self
            .never_applied
            .contains(&(partition, it.offset, it.millis));
        match changes.read_after(raw, &mut lane.deletion) {
            Ok(Some(mut change)) if let Some(key) = changes.key_of(&change.values) => {
                if let Some(at) = stream.lsn_version() {
                    change.values[at] = change.values[at].take().and(Some("0".into()));
                }
                let decode = || decode_objects(stream, &[change.to_json(stream).as_bytes()]);
                if !was_bad || decode().is_ok_and(|(_, faults)| faults.is_empty()) {
                    let row = changes.outline(&change, raw.key);
                    (self.last_changes).note(
                        (&key, partition, it),
                        (&change, was_bad),
                        row,
                        stream,
                    );
                }
            }
            Err(_) if !was_bad && let Some(key) = changes.key_of_bad(raw) => {
                self.last_changes.note_bad((&key, partition, it));
            }
            // Its schema is gone, so it may be any key's last change.
            Err(_) if !was_bad && fetched.fault.is_some() => {
                self.lost_until = self.lost_until.max(it.millis + 1);
            }
            _ => {}
        }
    }

    /// The partitions that have just shown all that is left of what was copied from them.
    pub fn take_finished(&mut self, is_at_end: impl Fn(i32) -> bool) -> Vec<i32> {
        let is_read = |at: &i32, it: &mut Lane| it.past.first >= it.past.end || is_at_end(*at);
        let mut finished = Vec::new();
        for (partition, Lane { past, .. }) in self.unread.extract_if(.., is_read) {
            if past.first < past.end {
                self.has_gap = true;
                self.trimmed_until = self.trimmed_until.max(past.latest_millis + 1);
            }
            finished.push(partition);
        }
        finished
    }

    pub fn finish(self) -> Scanned {
        // A transaction's marker leaves a gap of one. A longer one may show that the topic was once compacted.
        let dropped_until = match self.is_compacted || self.has_long_gap {
            true => self.trimmed_until.max(self.gaps_until),
            false => self.trimmed_until,
        };
        let may_lack_deletions =
            self.has_gap || (self.trimmed_until > 0 && self.placement.is_some());
        let fixed_since = self.placement.map_or(0, |it| it.fixed_since_millis());
        let mut ends = Vec::from_iter(self.forms.into_values());
        ends.sort_unstable();
        let one_form_since = ends.into_iter().nth_back(1).unwrap_or(0);
        // Saying that keys are fixed is how a user applies what was passed over, which has no row.
        let is_vouched_for = self.changes.topic().spelling.has_fixed_keys && one_form_since == 0;
        Scanned {
            may_lack_deletions: may_lack_deletions && !is_vouched_for,
            floor_millis: (dropped_until.min(fixed_since.max(one_form_since))).max(self.lost_until),
            last_changes: self.last_changes,
            never_applied: self.never_applied,
        }
    }
}

impl Lane {
    /// The time until which changes are lost, if this message stands where another was copied. Otherwise 0.
    fn lost_until(&mut self, message: Fingerprint) -> u64 {
        let mut until = 0;
        while let Some(entry) = (self.spans.first_entry()).filter(|it| it.key().0 <= message.offset)
        {
            let ((offset, span), copied) = entry.remove_entry();
            let is_same =
                |last| span.epoch == message.epoch && unpack_last(last).1(message.checksum);
            if offset == message.offset && !copied.last.is_some_and(is_same) {
                until = until.max(copied.latest_millis + 1);
            }
        }
        until
    }
}

#[cfg(test)]
mod tests;
