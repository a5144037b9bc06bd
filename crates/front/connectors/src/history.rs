//! Decides whether a message has been copied before, although its partition's history may have
//! been rewritten since. It does no I/O of its own.
//!
//! A partition is a series of [`Span`]s, one for each leader epoch, and the log keeps how far each
//! has been copied. That is enough for a tail that is lost, or that comes back. But brokers that are
//! restored from a backup use epochs again. So the log also keeps a fingerprint of each span's first
//! and last message. If the partition proves not to hold that span, its messages of the same epoch
//! are a new *generation*, with numbers of their own.
//!
//! Only proof starts a generation: another message where the fingerprinted one was, or a partition
//! that ends before it. A message that compaction or retention may have removed proves nothing.
//!
//! **Two histories never share a span.** A copier takes the lowest generation that is unused, and saves
//! a *claim* to it that names its first message. The log keeps only a span's first claim, and the copier
//! saves messages only once it has seen its own there. So it does not matter how late a save lands.
//!
//! History can also be rewritten within an epoch, if the brokers have no epochs, or resume from an
//! image of their memory. A generation then *forks* at the first message that is provably new.
//!
//! Deleted messages can come back, if the brokers crash before they have saved the deletion. Those
//! that lie before a copied message which the partition still holds are *bygone*: they would be
//! applied out of order, so their numbers are taken without a record. If compaction has removed the
//! fingerprinted messages, another of their span stands in for them, and the rejects say so.

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use skewproof_input::{FirstMessage, Progress, Span, TopicNote, TopicPlace};

use crate::agreement::Fingerprint;

/// As much of a checksum as fits in a sequence number beside an offset.
const LAST_CHECKSUM_BITS: u32 = 17;
const LAST_CHECKSUM_MASK: u32 = (1 << LAST_CHECKSUM_BITS) - 1;

pub fn place(epoch: i32, offset: u64) -> Result<TopicPlace> {
    TopicPlace::new(epoch, offset).with_context(|| format!("offset {offset} is too large"))
}

/// What a partition holds at an offset, or next after it.
#[derive(Clone, Copy)]
pub enum Found {
    Message(Fingerprint),
    /// Only offsets that hold no message follow.
    Nothing,
    /// The partition starts after the offset.
    Deleted,
    /// The partition does not reach the offset.
    End,
}

/// The partition as it is now.
pub trait Source {
    /// It finds aborted messages too, but no transaction's marker.
    fn at(&mut self, offset: u64) -> Result<Found>;

    /// Whether the brokers may remove a message from between others.
    fn may_be_compacted(&mut self) -> bool;
}

/// What to do with a message.
#[derive(Debug, PartialEq)]
pub enum Verdict {
    Repeat,
    New {
        span: Span,
        /// The message's number is the last of these, and the others hold no message.
        numbers: Range<u64>,
    },
    /// It was not there when a later message was copied. Its numbers are as for a new one.
    Bygone {
        span: Span,
        numbers: Range<u64>,
    },
}

impl Verdict {
    pub fn is_new(&self) -> bool {
        matches!(self, Self::New { .. })
    }
}

/// Why messages around one may have been missed, or count twice.
#[derive(Clone, Copy, PartialEq)]
pub enum Doubt {
    /// The partition's history has visibly changed, and any guess at how may be wrong.
    Rewritten(&'static str),
    /// An ordinary fault or a restore explains what is seen, and only a rare coincidence makes that guess wrong.
    Unlikely(&'static str),
}

const ONCE_COMPACTED: Doubt = Doubt::Unlikely(
    "the partition lacks messages that were copied from it, so it is taken to have been compacted, \
     although it is not now; if it was restored instead, new messages from this offset on are missed",
);

/// What the log holds of one span.
#[derive(Default)]
struct Copied {
    /// The number after that of its last message. Zero until it has been looked up.
    next: u64,
    first: Option<FirstMessage>,
    last: Option<u64>,
    latest_millis: u64,
}

/// The outcome of a search for a copied message after those of one epoch.
#[derive(Clone, Copy)]
struct Later {
    than_epoch: i32,
    found: Option<Fingerprint>,
}

/// What has been copied from one partition, with what is about to be.
#[derive(Default)]
pub struct History {
    /// The numbers that each generation held when the copier started.
    held: BTreeMap<u32, Vec<Range<u64>>>,
    spans: BTreeMap<Span, Copied>,
    /// The message that was judged last.
    previous: Option<Fingerprint>,
    /// Messages after which the epoch changed, or a connection broke. The partition may have been
    /// rewritten there.
    unchecked: Vec<Fingerprint>,
    /// The spans of its epoch that the partition holds, by the offset where each starts.
    present: BTreeMap<u64, Span>,
    /// A copied message of a later epoch that the partition holds, once one has been looked for.
    later: Option<Later>,
    /// The last message that was found bygone, and the later one that showed it.
    bygone: Option<[Fingerprint; 2]>,
    unsaved: BTreeMap<TopicNote, u64>,
    /// The claims to the spans that have been begun, until they are taken.
    claims: Vec<TopicNote>,
    /// Why messages around the last one may have been missed.
    doubt: Option<Doubt>,
}

impl History {
    /// From the progress of one partition's generations and notes.
    pub fn new<'a>(saved: impl IntoIterator<Item = (TopicNote, &'a Progress)>) -> Self {
        let mut history = Self::default();
        for (note, progress) in saved {
            let (value, spans) = (progress.next_sequence, &mut history.spans);
            match note {
                TopicNote::Generation(generation) => {
                    let ranges = std::iter::once(0..value).chain(progress.beyond.iter().cloned());
                    history.held.insert(generation, ranges.collect());
                }
                TopicNote::First(span, first) | TopicNote::Claim(span, first) => {
                    // A span without a claim can have two, if it was being compacted.
                    let known = &mut spans.entry(span).or_default().first;
                    *known = Some(known.map_or(first, |other| other.min(first)));
                }
                TopicNote::Last(span) => spans.entry(span).or_default().last = Some(value),
                TopicNote::Latest(span) => spans.entry(span).or_default().latest_millis = value,
                TopicNote::Position
                | TopicNote::Notices
                | TopicNote::HighestVersion
                | TopicNote::CopiedAt
                | TopicNote::Unkeyed
                | TopicNote::FirstDeletion
                | TopicNote::LatestDeletion
                | TopicNote::WasCompacted
                | TopicNote::SnapshotBegan
                | TopicNote::SnapshotEnded
                | TopicNote::SnapshotFollowed
                | TopicNote::SourceTable(_)
                | TopicNote::Hole
                | TopicNote::HoleSettled
                | TopicNote::SnapshotsSettled
                | TopicNote::Floor(_)
                | TopicNote::Several(_) => {}
            }
        }
        history
    }

    /// The notes to save with the messages that have been found new since the last call.
    pub fn take_notes(&mut self) -> BTreeMap<TopicNote, u64> {
        std::mem::take(&mut self.unsaved)
    }

    /// The claims that the log must hold before the messages that have been found new are saved.
    pub fn take_claims(&mut self) -> Vec<TopicNote> {
        std::mem::take(&mut self.claims)
    }

    /// Why messages around the one just judged may have been missed, if they may.
    pub fn take_doubt(&mut self) -> Option<Doubt> {
        self.doubt.take()
    }

    /// The latest span of a leader epoch.
    pub fn latest_span(&self, epoch: i32) -> Option<Span> {
        self.spans.keys().rfind(|span| span.epoch == epoch).copied()
    }

    /// What a copier that resumes at `start` is likely to look up: the offset of the first message of
    /// the span that it is in, and that of the last, in case the first has been removed.
    pub fn likely_lookups(&self, start: u64) -> Option<(u64, Option<u64>)> {
        self.spans.values().rev().find_map(|copied| {
            let first = copied.first.filter(|first| first.offset < start)?;
            Some((first.offset, copied.last.map(|last| unpack_last(last).0)))
        })
    }

    /// Notes that the next message comes over another connection than the last.
    pub fn doubt_previous(&mut self) {
        self.unchecked.extend(self.previous);
        self.later = None;
    }

    /// The first offset that [`Self::is_continuous`] will look up, if it needs any.
    pub fn first_unchecked(&self) -> Option<u64> {
        Some(self.unchecked.first()?.offset)
    }

    /// Whether the messages that have been judged all come from one history. If not, the verdicts
    /// must not be saved.
    pub fn is_continuous(&mut self, source: &mut impl Source) -> Result<bool> {
        (self.unchecked).extend(self.bygone.take().into_iter().flatten());
        for it in std::mem::take(&mut self.unchecked) {
            let found = source.at(it.offset)?;
            if holds(found, it.epoch, it.offset, |sum| sum == it.checksum) == Some(false) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Judges the next message that the partition has given.
    pub fn judge(&mut self, message: Fingerprint, source: &mut impl Source) -> Result<Verdict> {
        let previous = self.previous.replace(message);
        if previous.is_none_or(|it| it.epoch != message.epoch) {
            self.unchecked.extend(previous);
            self.enter_epoch(message, previous.map_or(0, |it| it.offset + 1), source)?;
        }
        let found = self.present.range(..=message.offset).next_back();
        let mut span = *found.context("a message is in no span")?.1;
        let number = place(message.epoch, message.offset)?.number();
        if number < self.next(span)? {
            if !self.forks_at(message, span, source)? {
                return Ok(Verdict::Repeat);
            }
            if previous.is_none_or(|it| it.epoch == message.epoch) {
                self.doubt = Some(Doubt::Rewritten(
                    "the partition was rewritten within a leader epoch: new messages before this \
                 offset were missed if their timestamps were no later than those already copied",
                ));
            }
            span = self.begin(message, message.offset, true);
        }
        let is_later = |(span, copied): (&Span, &Copied)| {
            let last = copied.last.map(|it| unpack_last(it).0);
            span.epoch > message.epoch && last.is_some_and(|it| it < message.offset)
        };
        if previous.is_none() && self.spans.iter().any(is_later) {
            self.doubt = self.doubt.or(Some(Doubt::Rewritten(
                "the partition has gone back to an earlier leader epoch, and has deleted all before this \
                 offset; if it was restored, the new messages there were missed",
            )));
        }
        let numbers = self.next(span)?..number + 1;
        let copied = self.spans.entry(span).or_default();
        if let (Some(first), None) = (copied.first, copied.last) {
            self.unsaved.insert(TopicNote::First(span, first), 1);
        }
        let last = pack_last(message);
        (copied.next, copied.last) = (numbers.end, Some(last));
        copied.latest_millis = copied.latest_millis.max(message.millis);
        self.unsaved.insert(TopicNote::Last(span), last);
        (self.unsaved).insert(TopicNote::Latest(span), copied.latest_millis);
        let Some(later) = self.copied_after(message, source)? else {
            return Ok(Verdict::New { span, numbers });
        };
        self.bygone = Some([message, later]);
        Ok(Verdict::Bygone { span, numbers })
    }

    /// A copied message of a later epoch that the partition holds after this one. Within an epoch
    /// none is needed, since a span takes all the numbers before its first message.
    fn copied_after(
        &mut self,
        message: Fingerprint,
        source: &mut impl Source,
    ) -> Result<Option<Fingerprint>> {
        let than_epoch = message.epoch;
        let found = match self.later.filter(|it| it.than_epoch == than_epoch) {
            Some(later) => later.found,
            None => self.find_later(message, source)?,
        };
        self.later = Some(Later { than_epoch, found });
        Ok(found.filter(|later| later.offset > message.offset))
    }

    fn find_later(
        &mut self,
        message: Fingerprint,
        source: &mut impl Source,
    ) -> Result<Option<Fingerprint>> {
        let later = (self.spans.iter().rev()).take_while(|(span, _)| span.epoch > message.epoch);
        let later = later.filter(|(_, copied)| copied.last.is_some());
        for (span, copied) in later.clone() {
            if let Some(held) = held_after(*span, copied, message.offset, source)? {
                return Ok(Some(held));
            }
        }
        for (span, copied) in later {
            let Some(survivor) = survivor_after(*span, copied, message.offset, source)? else {
                continue;
            };
            // A restored partition could have such a message too, but it would be written later.
            let is_old = |it: Fingerprint| (1..=copied.latest_millis).contains(&it.millis);
            if is_old(message) && is_old(survivor) {
                self.doubt = Some(Doubt::Unlikely(
                    "deleted messages have come back from this offset on, and are passed over; \
                     if the partition was restored instead, they are missed",
                ));
                return Ok(Some(survivor));
            }
            self.doubt = Some(Doubt::Rewritten(
                "the partition was restored, and is copied from this offset on; if deleted \
                 messages have come back instead, they are applied after later ones",
            ));
        }
        Ok(None)
    }

    /// The first number of a span that has not been copied.
    fn next(&mut self, span: Span) -> Result<u64> {
        let copied = self.spans.entry(span).or_default();
        if copied.next == 0 {
            let start = place(span.epoch, 0)?.number();
            let mut held = self.held.get(&span.generation).into_iter().flatten();
            copied.next = (held.find(|it| it.contains(&start))).map_or(start, |it| it.end);
        }
        Ok(copied.next)
    }

    /// Finds which of the spans that were copied under this message's epoch the partition holds.
    fn enter_epoch(
        &mut self,
        message: Fingerprint,
        floor: u64,
        source: &mut impl Source,
    ) -> Result<()> {
        let epoch = message.epoch;
        let original = Span {
            epoch,
            generation: 0,
        };
        if self.next(original)? == place(epoch, 0)?.number()
            && self.spans[&original].first.is_none()
        {
            self.spans.remove(&original);
        }
        self.present.clear();
        let (mut is_proved, mut doubt) = (false, None);
        for (span, copied) in self.spans.iter().filter(|(span, _)| span.epoch == epoch) {
            let is_held = is_held(copied, message, source, &mut doubt)?;
            match copied.first {
                _ if is_held == Some(false) => {}
                Some(first) if first.is_fork => drop(self.present.insert(first.floor, *span)),
                _ if is_proved => {}
                _ => {
                    self.present.insert(0, *span);
                    is_proved = is_held.is_some();
                }
            }
        }
        if !self.present.contains_key(&0) {
            self.begin(message, floor, false);
            self.doubt = self.doubt.or(doubt);
        } else if !is_proved && doubt == Some(ONCE_COMPACTED) {
            self.doubt = doubt;
        }
        Ok(())
    }

    /// Starts a span with this message.
    fn begin(&mut self, message: Fingerprint, floor: u64, is_fork: bool) -> Span {
        let epoch = message.epoch;
        let used = self.latest_span(epoch);
        let span = Span {
            epoch,
            generation: used.map_or(0, |span| span.generation + 1),
        };
        let first = FirstMessage {
            offset: message.offset,
            checksum: message.checksum,
            floor,
            is_fork,
        };
        self.spans.entry(span).or_default().first = Some(first);
        self.claims.push(TopicNote::Claim(span, first));
        let start = if is_fork { floor } else { 0 };
        self.present.retain(|other, _| *other < start);
        self.present.insert(start, span);
        span
    }

    /// Whether a message is new, although its span has been copied beyond its offset.
    fn forks_at(
        &mut self,
        message: Fingerprint,
        span: Span,
        source: &mut impl Source,
    ) -> Result<bool> {
        let copied = self.spans.entry(span).or_default();
        let Some((offset, matches)) = copied.last.map(unpack_last) else {
            return Ok(false);
        };
        let is_replaced = message.offset == offset && !matches(message.checksum);
        let mut is_new = is_replaced;
        // The latest timestamp is known only for a span that has had notes from its start.
        if let Some(first) = copied.first.filter(|_| !is_replaced)
            && message.millis > copied.latest_millis
        {
            // If compaction has removed the last, a message among the copied ones is new by its time alone.
            let holds_last = holds(source.at(offset)?, span.epoch, offset, matches);
            let may_have_come_back = message.offset < first.offset && first.floor == 0;
            is_new = !holds_last.unwrap_or(may_have_come_back);
        }
        Ok(is_new)
    }
}

/// The value of a [`TopicNote::Last`].
pub fn pack_last(message: Fingerprint) -> u64 {
    message.offset << LAST_CHECKSUM_BITS | u64::from(message.checksum & LAST_CHECKSUM_MASK)
}

/// The offset in a [`TopicNote::Last`], and a test for its checksum.
pub fn unpack_last(last: u64) -> (u64, impl Fn(u32) -> bool) {
    let matches = move |checksum: u32| (checksum ^ last as u32) & LAST_CHECKSUM_MASK == 0;
    (last >> LAST_CHECKSUM_BITS, matches)
}

/// The first or last message that was copied from a span, if the partition holds it after `offset`.
fn held_after(
    span: Span,
    copied: &Copied,
    offset: u64,
    source: &mut impl Source,
) -> Result<Option<Fingerprint>> {
    let mut held_at = |at: u64, matches: &dyn Fn(u32) -> bool| -> Result<_> {
        Ok(match (at > offset).then(|| source.at(at)).transpose()? {
            Some(Found::Message(it)) if (it.epoch, it.offset) == (span.epoch, at) => {
                matches(it.checksum).then_some(it)
            }
            _ => None,
        })
    };
    if let Some(first) = copied.first
        && let Some(held) = held_at(first.offset, &|sum| sum == first.checksum)?
    {
        return Ok(Some(held));
    }
    let last = copied.last.map(unpack_last);
    last.map_or(Ok(None), |(at, matches)| held_at(at, &matches))
}

/// A message that lies between a span's first and last, after `offset`, if compaction may have removed
/// those two.
fn survivor_after(
    span: Span,
    copied: &Copied,
    offset: u64,
    source: &mut impl Source,
) -> Result<Option<Fingerprint>> {
    let first = copied.first.filter(|first| first.offset > offset);
    let Some((first, (last, matches))) = first.zip(copied.last.map(unpack_last)) else {
        return Ok(None);
    };
    let Found::Message(next) = source.at(first.offset)? else {
        return Ok(None);
    };
    let is_within = next.epoch == span.epoch && (first.offset + 1..last).contains(&next.offset);
    let survives = is_within && holds(source.at(last)?, span.epoch, last, matches) != Some(false);
    Ok(survives.then_some(next))
}

/// Whether the partition that has given `message` holds a span of the same epoch. `None` if
/// nothing shows that. It sets `doubt` if the answer rests on the topic's present settings.
fn is_held(
    copied: &Copied,
    message: Fingerprint,
    source: &mut impl Source,
    doubt: &mut Option<Doubt>,
) -> Result<Option<bool>> {
    let Some(first) = copied.first else {
        return Ok(None);
    };
    if !first.is_fork && message.offset < first.floor {
        return Ok(Some(false));
    }
    let found = match message.offset == first.offset {
        true => Found::Message(message),
        false => source.at(first.offset)?,
    };
    // A deposed leader may say that the partition ends before a message that it is known to hold.
    let is_stale = matches!(found, Found::End) && first.offset < message.offset;
    ensure!(!is_stale, "the brokers disagree on where a partition ends");
    let matches = |checksum| checksum == first.checksum;
    if let Some(is_held) = holds(found, message.epoch, first.offset, matches) {
        return Ok(Some(is_held));
    }
    // A copied message was committed, so a transaction's marker in its place is of another history.
    let is_hidden = !matches!(found, Found::Deleted);
    let Some((offset, matches)) = copied.last.map(unpack_last) else {
        return Ok((is_hidden && !source.may_be_compacted()).then_some(false));
    };
    // Without its last message it may still be the same span, which has lost its tail. But that
    // would not put another message of the same epoch there.
    let at_last = source.at(offset)?;
    Ok(match at_last {
        Found::Message(last) if (last.epoch, last.offset) == (message.epoch, offset) => {
            let is_same = matches(last.checksum);
            (is_same || !matches!(found, Found::Deleted)).then_some(is_same)
        }
        _ if is_hidden && !source.may_be_compacted() => {
            // Compaction that has been turned off again leaves only old messages, between two holes.
            let is_earlier =
                |it: Fingerprint| it.epoch == message.epoch && it.offset < first.offset;
            if (first.offset..offset).contains(&message.offset)
                && message.millis <= copied.latest_millis
                && holds(at_last, message.epoch, offset, matches).is_none()
                && !matches!(source.at(first.floor)?, Found::Message(it) if is_earlier(it))
            {
                *doubt = Some(ONCE_COMPACTED);
                return Ok(None);
            }
            *doubt = Some(Doubt::Unlikely(
                "the partition lacks messages that were copied from it, so it is taken to have been \
                 restored, and is copied from this offset on; if the topic was compacted until lately \
                 instead, some messages count twice",
            ));
            Some(false)
        }
        _ => None,
    })
}

/// Whether what was `found` at `offset` is a certain message of `epoch`. `None` if that message may
/// have been removed by compaction or retention.
pub fn holds(found: Found, epoch: i32, offset: u64, matches: impl Fn(u32) -> bool) -> Option<bool> {
    match found {
        Found::Message(it) if it.offset == offset => {
            Some(it.epoch == epoch && matches(it.checksum))
        }
        Found::Message(later) => (later.epoch < epoch).then_some(false),
        Found::End => Some(false),
        Found::Nothing | Found::Deleted => None,
    }
}
