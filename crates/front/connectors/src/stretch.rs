//! From a run of one partition's offsets to numbered records, good and bad. No I/O.
//!
//! Every offset of a span is accounted for. One that holds no good record (a bad one, a transaction's
//! marker, a hole left by compaction or retention) is *skipped*, so that the duplicate filter keeps
//! one range of numbers for the span.
//!
//! A message's number is its [`TopicPlace`], so one that is written at an offset whose first message
//! the partition has lost is not taken for a repeat. [`History`] says which messages are new.

use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use arrow::array::RecordBatch;
use skewproof_http::{decode_objects, decoded_bytes};
use skewproof_input::{Producer, Progress, Records, Span, TopicNote, TopicPlace};
use skewproof_query::{Row, Stream, Value, to_array};

use crate::agreement::Fingerprint;
use crate::changes::{Changes, Preceding};
use crate::history::{History, Source, Verdict, place};

const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// With the copier's own limit on bytes, these keep a stretch within `MAX_RECORDS_BYTES`.
const MAX_DECODED_BYTES: usize = 16 << 20;
const MAX_VALUES: usize = 1 << 18;
const MAX_MESSAGES: usize = 8192;
/// How much of a bad record, and of its error, is kept.
const QUOTED_BYTES: usize = 400;
/// The years 1970 to 9999.
const PLAUSIBLE_MILLIS: Range<i64> = 0..253_402_300_800_000;

pub fn most_messages(stream: &Stream) -> usize {
    MAX_MESSAGES.min(MAX_VALUES / stream.columns.len())
}

pub struct Message {
    place: TopicPlace,
    millis: Option<i64>,
    /// The value, or why there is none to decode.
    value: Result<Vec<u8>, String>,
    /// The start of the value as the topic has it, if `value` is a table's record made from that.
    original: Option<Vec<u8>>,
    /// Whether it must be compared with its row.
    pub has_doubtful_version: bool,
    /// The columns whose null may stand for an array that its row holds.
    pub unclear_nulls: Vec<usize>,
    /// Whether it is a deletion whose key may be made up.
    pub has_doubtful_key: bool,
    /// What [`crate::changes::LsnOrder`] gave it.
    lsn_version: Option<u64>,
}

impl Message {
    pub fn new(place: TopicPlace, millis: Option<i64>, value: Option<&[u8]>) -> Self {
        let value = match value {
            None => Err("expected a value, found a tombstone: a stream cannot delete".into()),
            Some(value) if value.len() > MAX_MESSAGE_BYTES => Err(format!(
                "expected at most {MAX_MESSAGE_BYTES} bytes, found {}",
                value.len()
            )),
            Some(value) => Ok(value.into()),
        };
        Self {
            place,
            millis,
            value,
            original: None,
            has_doubtful_version: false,
            unclear_nulls: Vec::new(),
            has_doubtful_key: false,
            lsn_version: None,
        }
    }

    /// A message of a table's topic, unless it changes nothing.
    pub fn of_change(
        place: TopicPlace,
        millis: Option<i64>,
        (key, value): (Option<&[u8]>, Option<&[u8]>),
        changes: &mut Changes,
        preceding: &mut Preceding,
    ) -> Option<Self> {
        let message = match changes.record(key, value, preceding).transpose()? {
            Ok(change) => Self {
                has_doubtful_version: change.has_doubtful_version,
                lsn_version: change.lsn_version,
                unclear_nulls: change.unclear_nulls,
                has_doubtful_key: change.has_doubtful_key,
                ..Self::new(place, millis, Some(&change.json))
            },
            Err(why) => Self {
                value: Err(why),
                ..Self::new(place, millis, None)
            },
        };
        let original = value
            .or(key)
            .map(|it| it[..it.len().min(QUOTED_BYTES)].to_vec());
        Some(Self {
            original,
            ..message
        })
    }

    /// The room that its record takes. One that would take too much is rejected.
    pub fn weigh(&mut self, stream: &Stream) -> usize {
        let bytes = decoded_bytes(stream, self.bytes(), MAX_MESSAGE_BYTES);
        if bytes > MAX_DECODED_BYTES {
            let start = self.bytes().iter().take(QUOTED_BYTES).copied().collect();
            self.original.get_or_insert(start);
            self.reject(&format!(
                "expected at most {MAX_DECODED_BYTES} bytes once decoded, found {bytes}"
            ));
        }
        bytes
    }

    pub fn reject(&mut self, why: &str) {
        self.value = Err(why.into());
    }

    pub fn bytes(&self) -> &[u8] {
        self.value.as_deref().unwrap_or_default()
    }
}

/// What has been fetched from one partition and not yet saved.
pub struct Stretch {
    topic: u128,
    partition: i32,
    pub history: History,
    /// The values of [`TopicNote::Position`] that were last taken, and that come after all that has
    /// been fetched.
    taken: TopicPlace,
    position: TopicPlace,
    pieces: Vec<Piece>,
    /// Rows for the rejects that stand for no message.
    notices: Vec<Message>,
}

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
}

impl Stretch {
    /// Goes on from the progress that a stream has `saved`, in a partition that now starts at `first`.
    pub fn resume(topic: u128, partition: i32, saved: &[Progress], first: u64) -> Result<Self> {
        let is_ours = |it: &&Progress| match it.producer {
            Producer::Topic {
                id,
                partition: index,
            }
            | Producer::TopicNote(id, index, _) => (id, index) == (topic, partition),
            _ => false,
        };
        let history = History::new(saved.iter().filter(is_ours));
        let note = Producer::TopicNote(topic, partition, Arc::new(TopicNote::Position));
        let position = saved.iter().find(|it| it.producer == note);
        let position = TopicPlace::from_number(position.map_or(0, |it| it.next_sequence));
        let mut stretch = Self {
            topic,
            partition,
            history,
            taken: position,
            position,
            pieces: Vec::new(),
            notices: Vec::new(),
        };
        // Offsets that were deleted before the stream first read the partition are not reported as
        // lost.
        if position != TopicPlace::UNSEEN && position.offset() < first {
            let (next, last) = (position.offset(), first - 1);
            let notice = format!("offsets {next} to {last} were deleted before they were copied");
            stretch.give_notice(last, notice)?;
        }
        stretch.reach(first)?;
        Ok(stretch)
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

    pub fn is_empty(&self) -> bool {
        self.taken == self.position && self.notices.is_empty() && self.pieces.is_empty()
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
            if verdict.is_new() {
                (piece.messages).extend(read(TopicPlace::from_number(numbers.end - 1)));
            }
            self.pieces.push(piece);
        }
        if let Some(doubt) = self.history.take_doubt() {
            self.give_notice(message.offset, doubt.into())?;
        }
        self.reach(message.offset + 1)?;
        Ok(verdict)
    }

    fn give_notice(&mut self, offset: u64, notice: String) -> Result<()> {
        self.notices.push(Message {
            place: place(self.position.epoch(), offset)?,
            millis: None,
            value: Err(notice),
            original: None,
            has_doubtful_version: false,
            unclear_nulls: Vec::new(),
            has_doubtful_key: false,
            lsn_version: None,
        });
        Ok(())
    }

    /// Notes that no further message will come from below `offset`.
    pub fn reach(&mut self, offset: u64) -> Result<()> {
        self.position = self.position.max(place(self.position.epoch(), offset)?);
        Ok(())
    }

    /// Empties the stretch, which then starts where it ended.
    pub fn take(&mut self, stream: &Stream, rejects: &Stream) -> Result<Sorted> {
        let mut sorted = Sorted::default();
        if self.is_empty() {
            return Ok(sorted);
        }
        for notice in std::mem::take(&mut self.notices) {
            let batch = batch_of(rejects, &[self.reject(&notice, "")])?;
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
        notes.extend(highest_version.map(|it| (TopicNote::HighestVersion, it)));
        let no_rows = batch_of(stream, &[])?;
        for (note, value) in notes {
            (sorted.good).extend(number(
                stream,
                &self.producer(note),
                &no_rows,
                &[],
                0..value,
            ));
        }
        Ok(sorted)
    }

    fn sort(
        &self,
        piece: Piece,
        stream: &Stream,
        rejects: &Stream,
        sorted: &mut Sorted,
    ) -> Result<()> {
        let values: Vec<_> = piece.messages.iter().map(Message::bytes).collect();
        let (batch, mut faults) = decode_objects(stream, &values).map_err(anyhow::Error::msg)?;
        let (mut good, mut bad, mut rows) = (Vec::new(), Vec::new(), Vec::new());
        for (index, message) in piece.messages.iter().enumerate() {
            match faults.remove(&index) {
                None => good.push(message.place.number()),
                Some(fault) => {
                    bad.push(message.place.number());
                    rows.push(self.reject(message, &fault));
                }
            }
        }
        let producer = self.producer(TopicNote::Generation(piece.span.generation));
        if let Some(last) = bad.last() {
            // The span's earlier bad records were saved before this stretch began, so all below can
            // be skipped.
            let covered = place(piece.span.epoch, 0)?.number()..last + 1;
            let rows = batch_of(rejects, &rows)?;
            (sorted.bad).extend(number(rejects, &producer, &rows, &bad, covered));
        }
        (sorted.good).extend(number(stream, &producer, &batch, &good, piece.numbers));
        Ok(())
    }

    fn producer(&self, note: TopicNote) -> Producer {
        let (id, partition) = (self.topic, self.partition);
        match note {
            TopicNote::Generation(0) => Producer::Topic { id, partition },
            note => Producer::TopicNote(id, partition, Arc::new(note)),
        }
    }

    /// A row in the columns of [`skewproof_query::Topic::rejects`].
    fn reject(&self, message: &Message, fault: &str) -> Row {
        let quote = |bytes: &[u8]| {
            let text = String::from_utf8_lossy(&bytes[..bytes.len().min(QUOTED_BYTES)]);
            Value::from(text.replace('\0', "\u{fffd}").as_str())
        };
        let millis = message.millis.filter(|at| PLAUSIBLE_MILLIS.contains(at));
        let error = message.value.as_ref().err().map_or(fault, String::as_str);
        let record = (message.original.as_ref()).or(message.value.as_ref().ok());
        let record = record.map_or(Value::Null, |record| quote(record));
        vec![
            Value::Int(self.partition.into()),
            Value::Int(message.place.offset().cast_signed()),
            millis.map_or(Value::Null, |at| Value::Timestamp(at * 1000)),
            quote(error.as_bytes()),
            record,
        ]
    }
}

/// Numbers `batch`'s rows with `numbers`, and skips the rest of `covered`.
fn number(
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

fn batch_of(stream: &Stream, rows: &[Row]) -> Result<RecordBatch> {
    let columns = stream.columns.iter().enumerate();
    let arrays =
        columns.map(|(index, column)| to_array(column.ty, rows.iter().map(|row| &row[index])));
    let arrays = arrays.collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new(stream.schema(), arrays)?)
}

#[cfg(test)]
mod tests;
