//! Has an altered table [scan](crate::scan) what it had copied, before it reads its topic a second time.
//!
//! Nothing of a scan is saved. A copier that resumes an unfinished reading scans again.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use skewproof_input::{Producer, Progress, Span, TopicNote};

use crate::agreement::Fingerprint;
use crate::changes::Changes;
use crate::describe::Description;
use crate::feed::Fetched;
use crate::history::unpack_last;
use crate::holes::is_compacted;
use crate::readers::{REPORTS_ENDS, Readers};
use crate::registered::Transcoder;
use crate::scan::{Rejections, Scan, Scanned};
use crate::stretch::first_generation;
use crate::topics::Access;

const LONGEST_SILENCE: Duration = Duration::from_secs(30);
const TURN: Duration = Duration::from_millis(100);

/// What some readings have copied from one partition.
#[derive(Clone, Copy)]
pub struct Past {
    pub first: u64,
    pub end: u64,
    pub latest_millis: u64,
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
    pasts_of(&copied_spans(saved, topic, readings))
}

pub fn pasts_of(spans: &CopiedSpans) -> BTreeMap<i32, Past> {
    let mut pasts = BTreeMap::new();
    for ((partition, _), span) in spans {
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

/// Scans what earlier readings have copied, unless this one has caught up with them. `may_go_on` is asked
/// now and then, with the offsets at which the partitions start. `None` if it says no.
pub fn scan(
    access: Access,
    topic: &Description,
    saved: &[Progress],
    (changes, mut transcoder): (&Changes, Option<&mut Transcoder>),
    rejections: impl FnOnce() -> Rejections,
    mut may_go_on: impl FnMut(&BTreeMap<i32, u64>) -> bool,
) -> Result<Option<Scanned>> {
    let rereads = u32::from(access.topic.rereads);
    let earlier = pasts(saved, topic.id, 0..rereads);
    let again = pasts(saved, topic.id, rereads..rereads + 1);
    if (earlier.iter()).all(|(at, past)| again.get(at).is_some_and(|it| it.end >= past.end)) {
        return Ok(Some(Scanned::default()));
    }
    let readers = Readers::connect(access, &[REPORTS_ENDS])?;
    let held = readers.all_held(&Vec::from_iter(0..topic.partitions))?;
    let starts = BTreeMap::from_iter(held.iter().map(|(at, it)| (*at, it.start)));
    let is_compacted = is_compacted(access);
    let spans = copied_spans(saved, topic.id, 0..rereads);
    let mut scan = Scan::new(changes, spans, &held, is_compacted, rejections());
    let mut reading = readers.start(&scan.unread().map(|it| (it, starts[&it])).collect())?;
    let mut heard = Instant::now();
    while scan.unread().next().is_some() {
        if !may_go_on(&starts) {
            return Ok(None);
        }
        let now = Instant::now();
        while let Some((it, message)) = reading.next(now + TURN)? {
            let mut fetched = Fetched::new(&message, it, 0);
            if !scan.awaits(fetched.partition) {
                continue;
            }
            if let Some(transcoder) = &mut transcoder {
                fetched.transcode(transcoder, true)?;
            }
            scan.note(&fetched);
            heard = Instant::now();
        }
        for partition in scan.take_finished(|it| reading.is_at_end(it)) {
            reading.set_paused(partition, true)?;
        }
        ensure!(
            now < heard + LONGEST_SILENCE,
            "the topic does not give its old messages"
        );
    }
    Ok(Some(scan.finish()))
}
