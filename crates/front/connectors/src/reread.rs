//! Finds which of a topic's changes an altered table may apply a second time.
//!
//! A change must not be applied again if its key had a later one in another partition, which the topic
//! has since dropped. So a new reading first scans what was copied for missing offsets. The *floor* is
//! the time of the last of those or, if that is earlier, the time since which
//! [no key has moved](crate::placement). Every later change of a key is still there for a change that is
//! not below the floor. Those below it are passed over, and the rejects say so.
//!
//! The floor is saved with the reading's first entry. If it rose meanwhile, a row could be taken back to
//! an earlier state and left there. So if the topic drops more during the reading, and keys may have
//! moved, all that can be done is to [say so](crate::holes).

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use skewproof_input::{Producer, Progress, TopicNote};
use skewproof_query::MessageKey;

use crate::agreement::Fingerprint;
use crate::describe::Description;
use crate::history::unpack_last;
use crate::placement::Placement;
use crate::readers::{REPORTS_ENDS, Readers};
use crate::stretch::first_generation;
use crate::topics::Access;

pub const BELOW_THE_FLOOR: &str = "this change and those right after it are not applied again, since the \
    topic may have dropped later changes of their keys from other partitions; if each key stays in one \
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
#[derive(Clone, Copy, Default)]
pub struct Scanned {
    pub floor_millis: u64,
    /// Whether a key may have moved since the floor.
    pub may_have_moved: bool,
}

impl Scanned {
    /// The value of its [`TopicNote::Floor`].
    pub fn note(self) -> u64 {
        2 * self.floor_millis + u64::from(self.may_have_moved) + 1
    }

    fn from_note(note: u64) -> Option<Self> {
        note.checked_sub(1).map(|it| Self {
            floor_millis: it / 2,
            may_have_moved: it % 2 == 1,
        })
    }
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

/// The floor of the present reading, unless it has yet to be found.
pub fn known_floor(access: Access, topic: &Description, saved: &[Progress]) -> Option<Scanned> {
    let rereads = access.topic.rereads;
    if rereads == 0 || topic.partitions == 1 || access.topic.spelling.has_fixed_keys {
        return Some(Scanned::default());
    }
    let wanted = TopicNote::Floor(first_generation(rereads));
    let floors = saved.iter().filter_map(|it| match &it.producer {
        Producer::TopicNote(id, _, note) if (*id, **note) == (topic.id, wanted) => {
            Scanned::from_note(it.next_sequence)
        }
        _ => None,
    });
    floors.min_by_key(|it| it.floor_millis)
}

/// Finds the floor. `may_go_on` is asked now and then, with the offsets at which the partitions start.
pub fn find_floor(
    access: Access,
    topic: &Description,
    saved: &[Progress],
    mut may_go_on: impl FnMut(&BTreeMap<i32, u64>) -> bool,
) -> Result<Option<Scanned>> {
    let readers = Readers::connect(access, &[REPORTS_ENDS])?;
    let held = readers.all_held(&Vec::from_iter(0..topic.partitions))?;
    let starts = BTreeMap::from_iter(held.iter().map(|(at, it)| (*at, it.start)));
    // `first` becomes the next offset that is expected.
    let mut unread = pasts(saved, topic.id, 0..access.topic.rereads.into());
    unread.retain(|partition, _| starts.contains_key(partition));
    let mut reading = readers.start(&unread.keys().map(|it| (*it, starts[it])).collect())?;
    let has_keys = access.topic.spelling.message_key != Some(MessageKey::Other);
    let (mut placement, mut dropped_until) = (Placement::new(starts.len()), 0);
    let mut heard = Instant::now();
    while !unread.is_empty() {
        if !may_go_on(&starts) {
            return Ok(None);
        }
        let now = Instant::now();
        while let Some((it, message)) = reading.next(now + TURN)? {
            use rdkafka::Message;
            if let Some(past) =
                (unread.get_mut(&message.partition())).filter(|it| it.first < it.end)
            {
                (dropped_until, heard) = (dropped_until.max(past.pass(it)), now);
                placement.note(
                    message.key().filter(|_| has_keys),
                    message.partition(),
                    it.millis,
                );
            }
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
    Ok(Some(Scanned {
        floor_millis: dropped_until.min(placement.fixed_since_millis()),
        may_have_moved: dropped_until < placement.fixed_since_millis(),
    }))
}
