//! What the readings of a topic have copied. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use skewproof_input::{Producer, Progress, SEQUENCE_LIMIT, Span, TopicNote, TopicPlace};

use crate::agreement::Fingerprint;
use crate::history::unpack_last;
use crate::stretch::first_generation;

/// What the rejects say when a table begins to read a partition again.
pub const NO_LONGER_HELD: &str = "the table has been altered, but the partition no longer has its messages \
    up to this offset, so the rows that they left stay as they were; if that matters, write those rows \
    again, or take a new snapshot";
pub const NOT_RECORDED: &str = "the table has been altered, but an earlier release made it, so the rows \
    that have not changed since the upgrade stay as they were; if that matters, make the table again";
pub const MISSED: &str = "the topic dropped changes before they were copied; write those rows again, or make \
    the table again from a new snapshot";

/// Whether a stream that has `saved` this progress has ever seen its topic compacted.
pub fn was_compacted(saved: &[Progress], topic: u128) -> bool {
    !notes(saved, topic, TopicNote::WasCompacted).is_empty()
}

/// What some readings have copied from one partition.
#[derive(Clone, Copy)]
pub struct Past {
    pub first: u64,
    pub end: u64,
    pub latest_millis: u64,
}

/// What has been copied of one span.
#[derive(Clone, Copy, Default)]
pub struct CopiedSpan {
    pub first: Option<u64>,
    /// Its [`TopicNote::Last`].
    pub last: Option<u64>,
    pub latest_millis: u64,
}

/// By partition and span.
pub type CopiedSpans = BTreeMap<(i32, Span), CopiedSpan>;

pub fn copied_spans(saved: &[Progress], topic: u128, readings: Range<u32>) -> CopiedSpans {
    let mut spans = CopiedSpans::new();
    for it in saved {
        if let Producer::TopicNote(id, partition, note) = &it.producer
            && let TopicNote::First(span, _) | TopicNote::Last(span) | TopicNote::Latest(span) =
                **note
            && *id == topic
            && readings.contains(&(span.generation / first_generation(1)))
        {
            let copied = spans.entry((*partition, span)).or_default();
            match **note {
                TopicNote::First(_, first) => {
                    copied.first = copied.first.into_iter().chain([first.offset]).min();
                }
                TopicNote::Last(_) => copied.last = Some(it.next_sequence),
                _ => copied.latest_millis = it.next_sequence,
            }
        }
    }
    spans
}

/// For each partition that has had a message in these `readings`.
pub fn pasts(saved: &[Progress], topic: u128, readings: Range<u32>) -> BTreeMap<i32, Past> {
    let mut pasts = BTreeMap::new();
    for ((partition, _), span) in &copied_spans(saved, topic, readings) {
        let past = pasts.entry(*partition).or_insert(Past {
            first: u64::MAX,
            end: 0,
            latest_millis: 0,
        });
        past.first = past.first.min(span.first.unwrap_or(u64::MAX));
        past.end = past
            .end
            .max(span.last.map_or(0, |it| unpack_last(it).0 + 1));
        past.latest_millis = past.latest_millis.max(span.latest_millis);
    }
    pasts
}

/// Whether a table that has `saved` this progress has shut out the readings before this one, and has since come
/// past all that they met. Only the topic that it reads now can show that, if one has been made again.
pub fn is_read_again(saved: &[Progress], reading: u16) -> bool {
    let previous = first_generation(reading.saturating_sub(1));
    let topic_of = |it: &Progress| match &it.producer {
        Producer::Topic { id, .. } => (previous == 0).then_some(*id),
        Producer::TopicNote(id, _, note) => {
            (**note == TopicNote::Generation(previous)).then_some(*id)
        }
        _ => None,
    };
    let lasts = |topic, readings| {
        let spans = copied_spans(saved, topic, readings).into_iter();
        spans.filter_map(|((at, span), it)| Some((at, (span.epoch, unpack_last(it.last?).0))))
    };
    let has_passed_all = |topic| {
        let positions = notes(saved, topic, TopicNote::Position);
        let mut reached = BTreeMap::new();
        for (partition, last) in lasts(topic, reading.into()..u32::MAX) {
            let known = reached.entry(partition).or_insert(last);
            *known = last.max(*known);
        }
        // A position passes dropped messages, and a later epoch passes a tail that was lost.
        lasts(topic, 0..reading.into()).all(|(partition, last)| {
            let position = positions.get(&partition);
            position.is_some_and(|it| TopicPlace::from_number(*it).offset() > last.1)
                || reached.get(&partition) >= Some(&last)
        })
    };
    let closed = saved.iter().filter(|it| it.next_sequence == SEQUENCE_LIMIT);
    let topics = BTreeSet::from_iter(closed.filter_map(topic_of));
    reading == 0 || topics.into_iter().any(has_passed_all)
}

/// Whether the readings that copied these `spans` have come to a message.
pub fn has_met(spans: &CopiedSpans, partition: i32, message: Fingerprint) -> bool {
    let of_epoch = |generation| {
        let epoch = message.epoch;
        (partition, Span { epoch, generation })
    };
    spans
        .range(of_epoch(0)..=of_epoch(u32::MAX))
        .any(|(_, it)| {
            it.last
                .is_some_and(|last| message.offset <= unpack_last(last).0)
                && message.millis <= it.latest_millis
        })
}

/// The value of a note in each partition of this topic that has one.
pub fn notes(progress: &[Progress], topic: u128, wanted: TopicNote) -> BTreeMap<i32, u64> {
    let value = |it: &Progress| match &it.producer {
        Producer::TopicNote(id, partition, note) if (*id, **note) == (topic, wanted) => {
            Some((*partition, it.next_sequence))
        }
        _ => None,
    };
    progress.iter().filter_map(value).collect()
}
