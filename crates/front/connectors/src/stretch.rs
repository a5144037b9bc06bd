//! From a run of one partition's offsets to numbered records, good and bad. No I/O.
//!
//! Every offset of a span is accounted for. One that holds no good record (a bad one, a transaction's
//! marker, a hole left by compaction or retention) is *skipped*, so that the duplicate filter keeps
//! one range of numbers for the span.
//!
//! A message's number is its [`TopicPlace`], so one that is written at an offset whose first message
//! the partition has lost is not taken for a repeat. [`History`] says which messages are new.
//!
//! A table reads its topic again after it has been altered. Each *reading* has generations and notes of
//! its own, so every message is new to it. It begins by taking all the numbers of the earlier readings, in the
//! table and in its origins at once, which shuts out their notes too. **So a message's record, its origin and
//! the note that it was met are kept together or not at all**, however late a save lands.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arrow::array::RecordBatch;
use skewproof_http::decode_objects;
use skewproof_input::{Producer, Progress, Records, SEQUENCE_LIMIT, Span, TopicNote, TopicPlace};
use skewproof_query::{Row, Stream, to_array};

use crate::agreement::Fingerprint;
use crate::filling;
use crate::history::{Doubt, History, Source, Verdict, place};
use crate::holes::{self, Backlog, Watch};
use crate::message::{Message, RECORD_BITS};
use crate::origins::Arrival;

/// The first generation of the reading that follows so many others.
pub fn first_generation(rereads: u16) -> u32 {
    u32::from(rereads) * Span::GENERATIONS_OF_A_READING
}

/// What has been fetched from one partition and not yet saved.
pub struct Stretch {
    topic: u128,
    partition: i32,
    /// The first generation of this reading. The history counts from there.
    base: u32,
    /// The generations of earlier readings whose numbers have yet to be taken.
    unclosed: BTreeSet<u32>,
    watches: Vec<Watch>,
    /// Earlier readings have copied the offsets before this.
    pub copied_before: u64,
    backlog: Backlog,
    pub history: History,
    /// The values of [`TopicNote::Position`] that were last taken, and that come after all that has
    /// been fetched.
    taken: TopicPlace,
    position: TopicPlace,
    pieces: Vec<Piece>,
    /// Rows for the rejects that stand for no message.
    notices: Vec<Message>,
    proofs: Vec<Finding>,
    /// The last offset that was deleted before this reading came to it, if there is one.
    pub missed: Option<u64>,
    /// The value of [`TopicNote::Hole`], if it has to be [audited](crate::audit) or has been since this stretch began.
    pub hole: Option<u64>,
}

/// A [proof](skewproof_gateway::Proof)'s id, and what it says.
pub type Finding = (u32, String);

/// The part of a stretch that is in one span.
struct Piece {
    span: Span,
    numbers: Range<u64>,
    /// Ascending, and within `numbers`.
    messages: Vec<Message>,
}

/// The requests that save a stretch, separated into good and bad records. The bad ones must be
/// saved first.
#[derive(Default)]
pub struct Sorted {
    pub bad: Vec<Records>,
    pub good: Vec<Records>,
    /// Those that must be logged before either.
    pub proofs: Vec<Finding>,
    /// For a table, what has become of the messages of each span.
    pub outcomes: Vec<Outcomes>,
    /// The producers of earlier readings, whose numbers it takes.
    pub closed: Vec<Producer>,
}

/// What has become of some messages of one span.
pub struct Outcomes {
    pub partition: i32,
    /// Those of the messages' first and second records in the origins.
    pub producers: [Producer; 2],
    /// The span's numbers, up to the last of these messages or beyond.
    pub covered: Range<u64>,
    /// For those that are not passed over.
    pub each: Vec<Outcome>,
}

pub struct Outcome {
    pub arrival: Box<Arrival>,
    pub turn: usize,
    pub is_applied: bool,
}

impl Stretch {
    /// Goes on from the progress that a stream has `saved`, in a partition that now starts at `first`.
    /// The stream has begun to read its topic again `rereads` times.
    pub fn resume(
        (topic, partition): (u128, i32),
        rereads: u16,
        saved: &[Progress],
        first: u64,
    ) -> Result<Self> {
        let base = first_generation(rereads);
        let ours = saved.iter().filter_map(|it| {
            let (id, index, note) = match &it.producer {
                Producer::Topic { id, partition } => (*id, *partition, TopicNote::Generation(0)),
                Producer::TopicNote(id, partition, note) => (*id, *partition, **note),
                _ => return None,
            };
            ((id, index) == (topic, partition)).then_some((note, it))
        });
        let ours = BTreeMap::from_iter(ours);
        let value = |note| ours.get(&note).map_or(0, |it| it.next_sequence);
        let is_open = |it: &u32| value(TopicNote::Generation(*it)) < SEQUENCE_LIMIT;
        ensure!(
            is_open(&base),
            "this gateway has not heard that the table was altered"
        );
        let used = ours
            .keys()
            .filter_map(|it| generation_of(&mut { *it }).copied());
        let earlier = (0..base).step_by(Span::GENERATIONS_OF_A_READING as usize);
        let earlier = earlier.chain(used.filter(|it| *it < base));
        let history = History::new(ours.iter().filter_map(|(&(mut note), &it)| {
            if let Some(generation) = generation_of(&mut note) {
                *generation = generation.checked_sub(base)?;
            }
            Some((note, it))
        }));
        let position = TopicPlace::from_number(value(TopicNote::Position));
        let mut stretch = Self {
            topic,
            partition,
            base,
            unclosed: earlier.filter(is_open).collect(),
            watches: Vec::new(),
            copied_before: 0,
            backlog: Backlog::since(match value(TopicNote::CopiedAt) {
                0 => holes::now().as_secs(),
                known => known,
            }),
            history,
            taken: position,
            position,
            pieces: Vec::new(),
            notices: Vec::new(),
            proofs: Vec::new(),
            missed: None,
            hole: Some(value(TopicNote::Hole)).filter(|it| *it > value(TopicNote::HoleSettled)),
        };
        // Offsets that were deleted before the stream first read the partition are not reported as
        // lost.
        if position != TopicPlace::UNSEEN {
            stretch.note_missed(position.offset()..first)?;
        }
        if !stretch.unclosed.is_empty() {
            stretch.position = place(position.epoch() + 1, first)?;
            stretch.taken = stretch.position;
        }
        stretch.reach(first)?;
        Ok(stretch)
    }

    /// Has the rejects say that these offsets were deleted before they were copied, if there are any.
    pub fn note_missed(&mut self, offsets: Range<u64>) -> Result<()> {
        let (next, Some(last)) = (offsets.start, offsets.last()) else {
            return Ok(());
        };
        self.missed = Some(last);
        let notice = format!("offsets {next} to {last} were deleted before they were copied");
        self.give_notice(last, notice)
    }

    /// Has the rejects say so if the topic has dropped some of a backlog whose wait `is_too_long`. The
    /// partition had this `end` at the time `at`, or later.
    pub fn watch_backlog(
        &mut self,
        at: Duration,
        end: u64,
        is_too_long: impl Fn(Duration) -> bool,
    ) {
        let first = self.copied_before.max(self.position.offset());
        self.backlog.note_end(at.as_secs(), end);
        self.backlog.reach(first);
        self.watches.retain(|it| !it.has_ended());
        self.watches
            .extend(self.backlog.watch(first..end, holes::now(), is_too_long));
    }

    /// The first offset that has not been taken.
    pub fn start(&self) -> u64 {
        self.taken.offset()
    }

    /// Whether the stream has `saved` more of the partition than has been taken from here.
    pub fn is_overtaken(&self, saved: &[Progress]) -> bool {
        let position = self.producer(TopicNote::Position);
        (saved.iter()).any(|it| it.producer == position && it.next_sequence > self.taken.number())
    }

    /// Whether earlier readings can add records until it has been saved.
    pub fn closes_readings(&self) -> bool {
        !self.unclosed.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.taken == self.position
            && self.unclosed.is_empty()
            && self.notices.is_empty()
            && self.pieces.is_empty()
    }

    /// The messages that have not been taken, in their order.
    pub fn messages(&mut self) -> impl Iterator<Item = &mut Message> {
        self.pieces.iter_mut().flat_map(|it| &mut it.messages)
    }

    /// Takes in the partition's next message. If it is new, `read` makes its record, if it has one.
    pub fn push(
        &mut self,
        message: Fingerprint,
        source: &mut impl Source,
        read: impl FnOnce(TopicPlace) -> Option<Message>,
    ) -> Result<Verdict> {
        let verdict = self.history.judge(message, source)?;
        if let Verdict::New { span, numbers } | Verdict::Bygone { span, numbers } = &verdict {
            let span = *span;
            if verdict.is_new() && message.offset < self.position.offset() {
                self.position = place(self.position.epoch() + 1, message.offset)?;
            }
            let piece = self.pieces.pop_if(|piece| piece.span == span);
            let mut piece = piece.unwrap_or_else(|| Piece {
                span,
                numbers: numbers.clone(),
                messages: Vec::new(),
            });
            piece.numbers.end = numbers.end;
            if verdict.is_new()
                && let Some(mut read) = read(TopicPlace::from_number(numbers.end - 1))
            {
                if let Some(arrival) = &mut read.arrival {
                    arrival.origin.position =
                        place(self.position.epoch(), message.offset)?.number();
                }
                piece.messages.push(read);
            }
            self.pieces.push(piece);
        }
        let doubt = self.history.take_doubt();
        if let Some(Doubt::Rewritten(why)) = doubt {
            // A copier that starts in that span may find the same again, at another offset.
            let span = self.history.latest_span(message.epoch);
            let span = span.map_or(0, |it| {
                u64::from(it.generation) << 32 | it.epoch as u32 as u64
            });
            self.prove(message.offset, span, why);
        }
        if let Some(Doubt::Rewritten(why) | Doubt::Unlikely(why)) = doubt {
            self.give_notice(message.offset, why.into())?;
        }
        let alarmed = Vec::from_iter(
            self.watches
                .extract_if(.., |it| it.finds_hole_before(message)),
        );
        self.reach(message.offset + 1)?;
        if let Some(watch) = alarmed.first() {
            self.give_notice(message.offset, watch.notice.into())?;
            self.hole = Some(self.position.number());
        }
        Ok(verdict)
    }

    /// Adds a row to the rejects, unless that place has one.
    pub fn give_notice(&mut self, offset: u64, notice: String) -> Result<()> {
        let place = place(self.position.epoch(), offset)?;
        self.notices.push(Message::bad(place, None, notice));
        Ok(())
    }

    /// Stops the stream's reads. Within a partition, `which` tells this proof from others that say the same.
    pub fn prove(&mut self, offset: u64, which: u64, why: &str) {
        let partition = self.partition;
        let id = proof_id(self.topic, [partition as u64, which], why);
        (self.proofs).push((
            id,
            format!("at offset {offset} of partition {partition}, {why}"),
        ));
    }

    /// Notes that no further message will come from below `offset`.
    pub fn reach(&mut self, offset: u64) -> Result<()> {
        self.position = self.position.max(place(self.position.epoch(), offset)?);
        Ok(())
    }

    /// The requests that claim its new spans. It may be [taken](Self::take) only if the log keeps them all.
    pub fn take_claims(&mut self, stream: &Stream) -> Result<Vec<Records>> {
        let mut requests = Vec::new();
        for claim in self.history.take_claims() {
            let no_rows = batch_of(stream, &[])?;
            requests.extend(number(stream, &self.producer(claim), &no_rows, &[], 0..1));
        }
        Ok(requests)
    }

    /// Empties the stretch, which then starts where it ended.
    pub fn take(&mut self, stream: &Arc<Stream>, rejects: &Stream) -> Result<Sorted> {
        let mut sorted = Sorted::default();
        if self.is_empty() {
            return Ok(sorted);
        }
        let noticed = |it: &mut Message| Some((it.place.offset(), it.notice.take()?));
        for (offset, notice) in Vec::from_iter(self.messages().filter_map(noticed)) {
            self.give_notice(offset, notice.into())?;
        }
        let proved = |it: &mut Message| Some((it.place, it.proof?));
        for (place, why) in Vec::from_iter(self.messages().filter_map(proved)) {
            self.prove(place.offset(), place.number(), why);
        }
        sorted.proofs = std::mem::take(&mut self.proofs);
        for notice in std::mem::take(&mut self.notices) {
            let batch = batch_of(rejects, &[notice.as_reject(self.partition, "")])?;
            let (producer, at) = (self.producer(TopicNote::Notices), notice.place.number());
            (sorted.bad).extend(number(rejects, &producer, &batch, &[at], at..at + 1));
        }
        let highest_version = self.messages().filter_map(|it| it.lsn_version).max();
        for piece in std::mem::take(&mut self.pieces) {
            self.sort(piece, stream, rejects, &mut sorted)?;
        }
        self.taken = self.position;
        let mut notes = self.history.take_notes();
        notes.insert(TopicNote::Position, self.position.number());
        notes.extend(self.hole.map(|it| (TopicNote::Hole, it)));
        notes.extend(highest_version.map(|it| (TopicNote::HighestVersion, it)));
        if stream.table.is_some() {
            self.backlog.reach(self.position.offset());
            notes.insert(TopicNote::CopiedAt, self.backlog.copied_at);
        }
        let notes = Vec::from_iter(
            notes
                .into_iter()
                .map(|(it, value)| (self.producer(it), value)),
        );
        let closed = std::mem::take(&mut self.unclosed).into_iter();
        sorted.closed = Vec::from_iter(closed.map(|it| self.stored(TopicNote::Generation(it))));
        let closed = sorted.closed.iter().map(|it| (it.clone(), SEQUENCE_LIMIT));
        let no_rows = batch_of(stream, &[])?;
        for (producer, value) in notes.into_iter().chain(closed) {
            (sorted.good).extend(number(stream, &producer, &no_rows, &[], 0..value));
        }
        Ok(sorted)
    }

    fn sort(
        &self,
        mut piece: Piece,
        stream: &Arc<Stream>,
        rejects: &Stream,
        sorted: &mut Sorted,
    ) -> Result<()> {
        (sorted.good).extend(self.number_several(&mut piece, stream)?);
        (piece.messages).retain(|it| !it.is_passed_over && it.records.is_empty());
        let wanted = piece.messages.iter().filter(|it| !it.is_superseded);
        let values = Vec::from_iter(wanted.map(Message::bytes));
        let (batch, mut faults) = decode_objects(stream, &values).map_err(anyhow::Error::msg)?;
        let (mut good, mut bad, mut rows) = (Vec::new(), Vec::new(), Vec::new());
        let (mut each, mut filled, mut indexes) = (Vec::new(), Vec::new(), 0..);
        for message in &mut piece.messages {
            let index = (!message.is_superseded).then(|| indexes.next()).flatten();
            let fault = index.and_then(|it| faults.remove(&it));
            match &fault {
                None if message.is_superseded => {}
                None => {
                    filled.extend(message.filled.take().map(|row| (good.len(), row)));
                    good.push(message.place.number());
                }
                Some(fault) if message.is_listed => {
                    bad.push(message.place.number());
                    rows.push(message.as_reject(self.partition, fault));
                }
                Some(_) => {}
            }
            each.extend(message.arrival.take().map(|arrival| Outcome {
                arrival,
                turn: message.turn,
                is_applied: fault.is_none(),
            }));
        }
        let producer = self.producer(TopicNote::Generation(piece.span.generation));
        if stream.table.is_some() {
            let second = self.producer(TopicNote::Several(piece.span));
            sorted.outcomes.push(Outcomes {
                partition: self.partition,
                producers: [producer.clone(), second],
                covered: place(piece.span.epoch, 0)?.number()..piece.numbers.end,
                each,
            });
        }
        if let Some(last) = bad.last() {
            // The span's earlier bad records were saved before this stretch began, so all below can
            // be skipped.
            let covered = place(piece.span.epoch, 0)?.number()..last + 1;
            let rows = batch_of(rejects, &rows)?;
            (sorted.bad).extend(number(rejects, &producer, &rows, &bad, covered));
        }
        let batch = filling::put_in_place(stream, batch, filled)?;
        (sorted.good).extend(number(stream, &producer, &batch, &good, piece.numbers));
        Ok(())
    }

    /// Numbers the records of each message that has several, or rejects it if any is bad.
    fn number_several(&self, piece: &mut Piece, stream: &Stream) -> Result<Vec<Records>> {
        // The span's earlier messages were saved before this stretch began, so all below can be skipped.
        let (mut requests, mut next) = (Vec::new(), 0);
        for message in piece
            .messages
            .iter_mut()
            .filter(|it| !it.records.is_empty())
        {
            let records = Vec::from_iter(message.records.iter().map(Vec::as_slice));
            let (batch, faults) = decode_objects(stream, &records).map_err(anyhow::Error::msg)?;
            if let Some((index, fault)) = faults.first_key_value() {
                message.reject(format!("record {} of the message: {fault}", index + 1));
                continue;
            }
            let sequence = message.place.offset() << RECORD_BITS;
            requests.push(Records {
                stream: stream.id,
                producer: self.producer(TopicNote::Several(piece.span)),
                sequence,
                skipped: sequence
                    - std::mem::replace(&mut next, sequence + batch.num_rows() as u64),
                batch,
            });
        }
        Ok(requests)
    }

    /// The producer of a note whose generation counts from this reading's first.
    fn producer(&self, mut note: TopicNote) -> Producer {
        if let Some(generation) = generation_of(&mut note) {
            *generation += self.base;
        }
        self.stored(note)
    }

    fn stored(&self, note: TopicNote) -> Producer {
        let (id, partition) = (self.topic, self.partition);
        match note {
            TopicNote::Generation(0) => Producer::Topic { id, partition },
            note => Producer::TopicNote(id, partition, Arc::new(note)),
        }
    }
}

/// The requests that raise a note of a stream's to this value.
pub fn note_of(stream: &Stream, note: &Producer, value: u64) -> Result<Vec<Records>> {
    Ok(number(stream, note, &batch_of(stream, &[])?, &[], 0..value))
}

pub fn proof_id(topic: u128, numbers: [u64; 2], why: &str) -> u32 {
    let numbers = numbers.map(u64::to_le_bytes).concat();
    crc32fast::hash(&[&topic.to_le_bytes(), &numbers[..], why.as_bytes()].concat())
}

/// Whether a stream that has `saved` this progress has kept a claim.
pub fn is_granted(claim: &Records, saved: &[Progress]) -> bool {
    saved.iter().any(|it| it.producer == claim.producer)
}

fn generation_of(note: &mut TopicNote) -> Option<&mut u32> {
    match note {
        TopicNote::Generation(generation) | TopicNote::Floor(generation) => Some(generation),
        TopicNote::First(span, _)
        | TopicNote::Claim(span, _)
        | TopicNote::Last(span)
        | TopicNote::Latest(span)
        | TopicNote::Several(span) => Some(&mut span.generation),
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
        | TopicNote::SnapshotsSettled => None,
    }
}

/// Numbers `batch`'s rows with `numbers`, and skips the rest of `covered`.
pub fn number(
    stream: &Stream,
    producer: &Producer,
    batch: &RecordBatch,
    numbers: &[u64],
    covered: Range<u64>,
) -> Vec<Records> {
    let runs = numbers.chunk_by(|a, b| a + 1 == *b);
    let runs = runs.map(|run| (run[0], run.len()));
    let (mut requests, mut next, mut row) = (Vec::new(), covered.start, 0);
    for (sequence, rows) in runs.chain([(covered.end, 0)]) {
        if rows > 0 || next < sequence {
            requests.push(Records {
                stream: stream.id,
                producer: producer.clone(),
                sequence,
                skipped: sequence - next,
                batch: batch.slice(row, rows),
            });
        }
        (next, row) = (sequence + rows as u64, row + rows);
    }
    requests
}

/// A row has a value for each slot that the stream was created with. Later ones are NULL.
pub fn batch_of(stream: &Stream, rows: &[Row]) -> Result<RecordBatch> {
    let arrays = stream.columns.iter().enumerate().map(|(index, column)| {
        let value = |row: &Row| row.get(stream.slot(index)).cloned().unwrap_or_default();
        to_array(column.ty, rows.iter().map(value))
    });
    let arrays = arrays.collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new(stream.schema(), arrays)?)
}

#[cfg(test)]
mod tests;
