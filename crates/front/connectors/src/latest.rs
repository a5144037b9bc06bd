//! Where a stream with `start = 'latest'` begins.
//!
//! `CREATE` notes where each partition ends, and the latest timestamp in it. A partition can later be
//! rewritten below that end, as when its brokers are restored. A message there with a later timestamp
//! is one that `CREATE` did not see, so the stream begins at the first of those.
//!
//! Timestamps may be old, so `CREATE` also notes [marks](crate::marks). If those show a rewrite, the stream
//! begins no later than the first leader epoch that is known to be new, and the rejects say so.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use rdkafka::consumer::Consumer;
use rdkafka::{Offset, TopicPartitionList};
use skewproof_query::{Mark, SqlError, Topic, TopicStart};

use crate::breaks::TopicConsumer;
use crate::describe::describe;
use crate::lookups::{Known, Lookups};
use crate::marks::{Audit, Survey};
use crate::readers::{SEES_UNCOMMITTED, offsets_of};
use crate::readings::Past;
use crate::topics::{Access, BROKER_TIMEOUT};

pub const CUT_BELOW_THE_START: &str = "the partition has lost messages from before the stream began: if \
    it has new ones below this offset, they have old timestamps and no leader epoch that is known to be new, \
    and are missed";
/// Kafka aborts a transaction after a minute, unless its producer has asked for more.
const LONGEST_WAIT: Duration = Duration::from_secs(120);
const PAUSE: Duration = Duration::from_millis(50);

/// Where the topic ends now. Kafka's client cannot tell an open transaction's messages from those around
/// them, so this waits until each transaction that is open there has ended, or the caller `has_left`.
pub fn end_of(access: Access, has_left: impl Fn() -> bool) -> Result<TopicStart> {
    let (name, consumer) = (&access.topic.name, access.connect(&[])?);
    let found = describe(consumer.client(), name, BROKER_TIMEOUT)?;
    let partitions = Vec::from_iter(0..found.partitions);
    let ends_for = |it: &TopicConsumer| offsets_of(it, name, &partitions, Offset::End);
    let (ends, began) = (
        ends_for(&access.connect(&[SEES_UNCOMMITTED])?)?,
        Instant::now(),
    );
    while let Some((at, offset)) = ends_for(&consumer)?
        .into_iter()
        .find(|it| it.1 < ends[&it.0])
    {
        if began.elapsed() > LONGEST_WAIT || has_left() {
            let why = format!(
                "topic \"{name}\" has no end to start from while a transaction is open at offset {offset} \
                 of partition {at}; try again"
            );
            return Err(SqlError::new("55006", why).into());
        }
        std::thread::sleep(PAUSE);
    }
    let times = times_after_all(&consumer, name, &ends)?;
    let marks = marks_before(access, &ends)?;
    let ends = ends.into_values().zip(times).collect();
    Ok(TopicStart::Marked(halves(found.id), ends, marks))
}

/// The marks of each partition, below these ends.
fn marks_before(access: Access, ends: &BTreeMap<i32, u64>) -> Result<Vec<Mark>> {
    let mut lookups = Lookups::new(access);
    let held = lookups.all_held(&Vec::from_iter(ends.keys().copied()))?;
    let survey = |(at, end): (&i32, &u64)| (*at, Survey::new(held[at].start..*end));
    let mut surveys = BTreeMap::from_iter(ends.iter().map(survey));
    lookups.in_step(&mut surveys, Survey::wanted, Survey::note)?;
    Ok(Vec::from_iter(
        surveys.iter().flat_map(|(at, it)| it.marks(*at)),
    ))
}

/// For each partition that proves to lack one of its marks, an offset from which all its messages are new.
fn rewritten_from(
    lookups: &mut Lookups,
    marks: &[Mark],
    held: &BTreeMap<i32, Range<u64>>,
) -> Result<BTreeMap<i32, u64>> {
    let partitions = marks.chunk_by(|a, b| a.partition == b.partition);
    let mut audits = BTreeMap::from_iter(partitions.filter_map(|own| {
        let at = own[0].partition;
        Some((at, Audit::new(own, held.get(&at)?.clone())))
    }));
    lookups.in_step(&mut audits, Audit::wanted, Audit::note)?;
    let mut starts = BTreeMap::new();
    for (at, audit) in audits {
        let start = audit.new_from(&mut lookups.of(at, Known::new()))?;
        starts.extend(start.map(|it| (at, it)));
    }
    Ok(starts)
}

/// For each partition, the least timestamp that is later than all before its end.
fn times_after_all(
    consumer: &TopicConsumer,
    topic: &str,
    ends: &BTreeMap<i32, u64>,
) -> Result<Vec<u64>> {
    let mut bounds = BTreeMap::from_iter(ends.keys().map(|at| (*at, 0..i64::MAX as u64)));
    loop {
        let open = bounds.iter().filter(|it| !it.1.is_empty());
        let middles = BTreeMap::from_iter(open.map(|(at, it)| (*at, it.start.midpoint(it.end))));
        if middles.is_empty() {
            return Ok(bounds.into_values().map(|it| it.end).collect());
        }
        let found = firsts_since(consumer, topic, &middles)?;
        for (at, middle) in middles {
            let has_later = found.get(&at).is_some_and(|it| *it < ends[&at]);
            bounds.entry(at).and_modify(|it| match has_later {
                true => it.start = middle + 1,
                false => it.end = middle,
            });
        }
    }
}

/// The first offset that is dated at or after each partition's time, if it has one.
fn firsts_since(
    consumer: &TopicConsumer,
    topic: &str,
    times: &BTreeMap<i32, u64>,
) -> Result<BTreeMap<i32, u64>> {
    let (mut wanted, mut offsets) = (TopicPartitionList::new(), BTreeMap::new());
    for (&partition, &millis) in times {
        wanted.add_partition_offset(topic, partition, Offset::Offset(millis.try_into()?))?;
    }
    if times.is_empty() {
        return Ok(offsets);
    }
    for found in consumer
        .offsets_for_times(wanted, BROKER_TIMEOUT)?
        .elements()
    {
        found.error()?;
        if let Offset::Offset(offset) = found.offset() {
            offsets.insert(found.partition(), offset.try_into()?);
        }
    }
    Ok(offsets)
}

/// Takes what the stream does not want out of the offsets that are `held`, while its topic has this `id`.
/// Returns the partitions that have just been found rewritten before where the stream began.
pub fn keep_wanted(
    (consumer, lookups): (&TopicConsumer, &mut Lookups),
    (topic, id): (&Topic, u128),
    copied: &BTreeMap<i32, Past>,
    held: &mut BTreeMap<i32, Range<u64>>,
) -> Result<Vec<i32>> {
    let (mut firsts, mut times, mut cut) = (BTreeMap::new(), BTreeMap::new(), Vec::new());
    let rewritten = match &topic.start {
        TopicStart::Marked(of, _, marks) if *of == halves(id) => {
            rewritten_from(lookups, marks, held)?
        }
        _ => BTreeMap::new(),
    };
    for (&at, offsets) in &*held {
        let Some((end, millis)) = start_in(topic, id, at) else {
            continue;
        };
        let first = copied.get(&at).map_or(end, |it| it.first.min(end));
        let is_cut = offsets.end < first;
        let after_copied = copied
            .get(&at)
            .map(|it| it.latest_millis)
            .filter(|_| is_cut);
        let millis = millis.or(after_copied).filter(|_| offsets.start < first);
        times.extend(millis.map(|it| (at, it)));
        let new_from = rewritten.get(&at).copied();
        cut.extend((is_cut || (new_from.is_some() && first == end)).then_some(at));
        firsts.insert(at, new_from.map_or(first, |it| it.min(first)));
    }
    let newer = firsts_since(consumer, &topic.name, &times)?;
    for (at, offsets) in held {
        let first = firsts.get(at).into_iter().chain(newer.get(at)).min();
        offsets.start = (*first.unwrap_or(&0)).clamp(offsets.start, offsets.end);
    }
    Ok(cut)
}

/// Where a partition ended during `CREATE`, and a time after all its messages, if that was noted.
fn start_in(topic: &Topic, id: u128, partition: i32) -> Option<(u64, Option<u64>)> {
    let at = partition as usize;
    match &topic.start {
        TopicStart::Offsets(of, ends) if *of == halves(id) => Some((*ends.get(at)?, None)),
        TopicStart::Ends(of, ends) | TopicStart::Marked(of, ends, _) if *of == halves(id) => {
            ends.get(at).map(|it| (it.0, Some(it.1)))
        }
        _ => None,
    }
}

fn halves(id: u128) -> [u64; 2] {
    [(id >> 64) as u64, id as u64]
}
