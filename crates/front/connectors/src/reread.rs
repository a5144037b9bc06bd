//! Finds which of a topic's changes an altered table may apply a second time.
//!
//! An older change must never replace a newer one. So a reading first scans what was copied, and applies
//! only [each key's last change](crate::last_changes).
//!
//! The topic may also have dropped a key's later change and kept an earlier one, if they were in two
//! partitions or the key was written in two ways. So the scan looks for missing offsets too. The *floor*
//! is the time of the last of those or, if that is earlier, the time since which no key has
//! [moved](crate::placement) or changed its form. Changes below it are passed over, and the rejects say so.
//!
//! Nothing of a scan is saved. A copier that resumes an unfinished reading scans again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use skewproof_input::{Producer, Progress, TopicNote};
use skewproof_query::MessageKey;

use crate::agreement::Fingerprint;
use crate::changes::Changes;
use crate::describe::Description;
use crate::feed::Fetched;
use crate::history::unpack_last;
use crate::holes::tombstone_life;
use crate::last_changes::LastChanges;
use crate::placement::Placement;
use crate::readers::{REPORTS_ENDS, Readers};
use crate::registered::Transcoder;
use crate::stretch::first_generation;
use crate::topics::Access;

pub const BELOW_THE_FLOOR: &str = "this change and those right after it are not applied again, since the \
    topic may have dropped later changes of their keys; if each key stays in one \
    partition, say key_partition = 'fixed', or else make the table again from a new snapshot";
const LONGEST_SILENCE: Duration = Duration::from_secs(30);
const TURN: Duration = Duration::from_millis(100);

/// What some readings have copied from one partition.
#[derive(Clone, Copy)]
pub struct Past {
    pub first: u64,
    pub end: u64,
    pub latest_millis: u64,
}

/// What a reading's scan has found.
#[derive(Default)]
pub struct Scanned {
    pub floor_millis: u64,
    /// Empty if the source's own versions order the changes.
    pub last_changes: LastChanges,
}

impl Past {
    /// Moves `first` past a message. Returns the time until which messages before it have been dropped, or 0.
    pub fn pass(&mut self, message: Fingerprint) -> u64 {
        let has_hole = self.first < self.end.min(message.offset);
        self.first = self.first.max(message.offset + 1);
        match has_hole {
            true => message.millis.min(self.latest_millis + 1),
            false => 0,
        }
    }
}

/// For each partition that has had a message in these `readings`.
pub fn pasts(saved: &[Progress], topic: u128, readings: Range<u32>) -> BTreeMap<i32, Past> {
    let mut pasts = BTreeMap::new();
    for it in saved {
        if let Producer::TopicNote(id, partition, note) = &it.producer
            && let TopicNote::First(span, _) | TopicNote::Last(span) | TopicNote::Latest(span) =
                **note
            && *id == topic
            && readings.contains(&(span.generation / first_generation(1)))
        {
            let past = pasts.entry(*partition).or_insert(Past {
                first: u64::MAX,
                end: 0,
                latest_millis: 0,
            });
            match **note {
                TopicNote::First(_, first) => past.first = past.first.min(first.offset),
                TopicNote::Last(_) => past.end = past.end.max(unpack_last(it.next_sequence).0 + 1),
                _ => past.latest_millis = past.latest_millis.max(it.next_sequence),
            }
        }
    }
    pasts
}

/// Scans what earlier readings have copied, unless this one has caught up with them. `may_go_on` is asked
/// now and then, with the offsets at which the partitions start. `None` if it says no.
pub fn scan(
    access: Access,
    topic: &Description,
    saved: &[Progress],
    (changes, mut transcoder): (&Changes, Option<&mut Transcoder>),
    mut may_go_on: impl FnMut(&BTreeMap<i32, u64>) -> bool,
) -> Result<Option<Scanned>> {
    let (mut scanned, rereads) = (Scanned::default(), u32::from(access.topic.rereads));
    // `first` becomes the next offset that is expected.
    let mut unread = pasts(saved, topic.id, 0..rereads);
    let again = pasts(saved, topic.id, rereads..rereads + 1);
    if (unread.iter()).all(|(at, past)| again.get(at).is_some_and(|it| it.end >= past.end)) {
        return Ok(Some(scanned));
    }
    let readers = Readers::connect(access, &[REPORTS_ENDS])?;
    let held = readers.all_held(&Vec::from_iter(0..topic.partitions))?;
    let starts = BTreeMap::from_iter(held.iter().map(|(at, it)| (*at, it.start)));
    unread.retain(|partition, _| starts.contains_key(partition));
    let is_compacted = tombstone_life(access) != Duration::MAX;
    let mut reading = readers.start(&unread.keys().map(|it| (*it, starts[it])).collect())?;
    let has_keys = access.topic.spelling.message_key != Some(MessageKey::Other);
    let (mut placement, mut dropped_until) = (Placement::new(starts.len()), 0);
    // For each form of key, the time until which it was in use.
    let mut forms = BTreeMap::<u32, u64>::new();
    let mut heard = Instant::now();
    while !unread.is_empty() {
        if !may_go_on(&starts) {
            return Ok(None);
        }
        let now = Instant::now();
        while let Some((it, message)) = reading.next(now + TURN)? {
            let mut fetched = Fetched::new(&message, it, 0);
            let partition = fetched.partition;
            let Some(past) = unread.get_mut(&partition).filter(|it| it.first < it.end) else {
                continue;
            };
            // Without compaction, a single missing offset is a transaction's marker.
            if !is_compacted && past.first >= starts[&partition] && past.first + 1 == it.offset {
                past.first = it.offset;
            }
            dropped_until = dropped_until.max(past.pass(it));
            if let Some(transcoder) = &mut transcoder {
                fetched.transcode(transcoder, true)?;
            }
            let key = fetched.stored_key().filter(|_| has_keys);
            placement.note(key, partition, it.millis);
            if let Some(key) = key {
                let until = forms.entry(changes.form_of_key(key)).or_default();
                *until = (*until).max(it.millis + 1);
            }
            if it.offset < past.end
                && let Some(key) = changes.replaced_key(fetched.raw())
            {
                scanned.last_changes.note(&key, partition, it);
            }
            heard = Instant::now();
        }
        let is_read = |at: &i32, it: &mut Past| it.first >= it.end || reading.is_at_end(*at);
        for (partition, past) in Vec::from_iter(unread.extract_if(.., is_read)) {
            if past.first < past.end {
                dropped_until = dropped_until.max(past.latest_millis + 1);
            }
            reading.set_paused(partition, true)?;
        }
        ensure!(
            now < heard + LONGEST_SILENCE,
            "the topic does not give its old messages"
        );
    }
    let fixed_since = match topic.partitions == 1 || access.topic.spelling.has_fixed_keys {
        true => 0,
        false => placement.fixed_since_millis(),
    };
    let mut ends = Vec::from_iter(forms.into_values());
    ends.sort_unstable();
    let one_form_since = ends.into_iter().nth_back(1).unwrap_or(0);
    scanned.floor_millis = dropped_until.min(fixed_since.max(one_form_since));
    Ok(Some(scanned))
}
