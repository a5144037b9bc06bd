//! From a run of one partition's offsets to numbered records, good and bad. No I/O.
//!
//! Every offset is accounted for. One that holds no good record (a bad one, a transaction's marker,
//! a hole left by compaction or retention) is *skipped*, so that a producer's `next_sequence` is
//! always the place to resume from, and the duplicate filter keeps one number for it.
//!
//! A message's number is its [`TopicPlace`], so one that is written at an offset whose first message
//! the partition has lost is not taken for a repeat.

use std::ops::Range;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use skewproof_http::decode_objects;
use skewproof_input::{Producer, Records, TopicPlace};
use skewproof_query::{Row, Stream, Value, to_array};

use crate::changes::Changes;

/// With the copier's own limit on bytes, these keep a stretch within `MAX_RECORDS_BYTES`.
const MAX_MESSAGE_BYTES: usize = 8 << 20;
const MAX_VALUES: usize = 1 << 18;
const MAX_MESSAGES: usize = 8192;
/// How much of a bad record, and of its error, is kept.
const QUOTED_BYTES: usize = 400;
/// The years 1970 to 9999.
const PLAUSIBLE_MILLIS: Range<i64> = 0..253_402_300_800_000;

pub fn most_messages(stream: &Stream) -> usize {
    MAX_MESSAGES.min(MAX_VALUES / stream.columns.len())
}

pub fn place(epoch: i32, offset: u64) -> Result<TopicPlace> {
    TopicPlace::new(epoch, offset).with_context(|| format!("offset {offset} is too large"))
}

pub struct Message {
    place: TopicPlace,
    millis: Option<i64>,
    /// The value, or why there is none to decode.
    value: Result<Vec<u8>, String>,
    /// The start of the value as the topic has it, if `value` is a table's record made from that.
    original: Option<Vec<u8>>,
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
        }
    }

    /// A message of a table's topic, unless it changes nothing.
    pub fn of_change(
        place: TopicPlace,
        millis: Option<i64>,
        (key, value): (Option<&[u8]>, Option<&[u8]>),
        changes: &mut Changes,
    ) -> Option<Self> {
        let message = match changes.record(key, value).transpose()? {
            Ok(record) => Self::new(place, millis, Some(&record)),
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

    pub fn bytes(&self) -> &[u8] {
        self.value.as_deref().unwrap_or_default()
    }
}

/// What has been fetched from one partition and not yet saved.
pub struct Stretch {
    producer: Producer,
    partition: i32,
    numbers: Range<u64>,
    /// Ascending, and within `numbers`.
    messages: Vec<Message>,
    /// An epoch that had been reached, and whether the partition's leader then had a later one.
    is_superseded: Option<(i32, bool)>,
}

/// The requests that save a stretch, separated into good and bad records. The bad ones must be
/// saved first.
#[derive(Default)]
pub struct Sorted {
    pub bad: Vec<Records>,
    pub good: Vec<Records>,
}

impl Stretch {
    /// Starts at `next`, in a partition that now starts at `first`.
    pub fn resume(
        producer: Producer,
        partition: i32,
        next: TopicPlace,
        first: u64,
    ) -> Result<Self> {
        let mut stretch = Self {
            producer,
            partition,
            numbers: next.number()..next.number(),
            messages: Vec::new(),
            is_superseded: None,
        };
        // Offsets that were deleted before the stream first read the partition are not reported as
        // lost.
        if next != TopicPlace::UNSEEN && next.offset() < first {
            let (epoch, next, last) = (next.epoch(), next.offset(), first - 1);
            stretch.push(Message {
                place: place(epoch, last)?,
                millis: None,
                value: Err(format!(
                    "offsets {next} to {last} were deleted before they were copied"
                )),
                original: None,
            });
        }
        stretch.reach(first)?;
        Ok(stretch)
    }

    /// The first offset that has not been taken.
    pub fn start(&self) -> u64 {
        TopicPlace::from_number(self.numbers.start).offset()
    }

    /// The place after all that has been fetched.
    pub fn end(&self) -> TopicPlace {
        TopicPlace::from_number(self.numbers.end)
    }

    /// The place of the message that was written at `offset` in a leader's `epoch`.
    ///
    /// One from an earlier epoch than has been reached, but at a later offset, has two explanations.
    /// If the leader's `present_epoch` is later than both, a lost tail has come back, and the
    /// message keeps the number that it was copied under. Otherwise epochs have gone back, as when
    /// the brokers are restored from a backup, and it is new.
    pub fn place_of(
        &mut self,
        epoch: i32,
        offset: u64,
        present_epoch: impl FnOnce() -> Result<i32>,
    ) -> Result<TopicPlace> {
        let (own, end) = (place(epoch, offset)?, self.end());
        if own >= end || offset < end.offset() {
            return Ok(own);
        }
        let is_superseded = match self.is_superseded {
            Some((reached, answer)) if reached == end.epoch() => answer,
            _ if present_epoch()? > end.epoch() => {
                self.report_return(offset)?;
                true
            }
            _ => false,
        };
        self.is_superseded = Some((end.epoch(), is_superseded));
        match is_superseded {
            true => Ok(own),
            false => place(end.epoch(), offset),
        }
    }

    /// Nothing records how much of a tail had been copied before it was lost, so its return is
    /// reported as a possible loss.
    fn report_return(&mut self, offset: u64) -> Result<()> {
        self.push(Message {
            place: place(self.end().epoch(), offset)?,
            millis: None,
            value: Err(
                "a lost tail has come back: any of it that had not been copied is missed".into(),
            ),
            original: None,
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.numbers.is_empty()
    }

    /// A message from before the end is a repeat, and is ignored.
    pub fn push(&mut self, message: Message) {
        if message.place >= self.end() {
            self.pass(message.place);
            self.messages.push(message);
        }
    }

    /// Passes over a message that makes no record.
    pub fn pass(&mut self, place: TopicPlace) {
        self.numbers.end = self.numbers.end.max(place.number() + 1);
    }

    /// Notes that no further message will come from below `offset`.
    pub fn reach(&mut self, offset: u64) -> Result<()> {
        let reached = place(self.end().epoch(), offset)?;
        self.numbers.end = self.numbers.end.max(reached.number());
        Ok(())
    }

    /// Empties the stretch, which then starts where it ended.
    pub fn take(&mut self, stream: &Stream, rejects: &Stream) -> Result<Sorted> {
        if self.is_empty() {
            return Ok(Sorted::default());
        }
        let messages = std::mem::take(&mut self.messages);
        let covered = self.numbers.clone();
        self.numbers.start = covered.end;

        let values: Vec<_> = messages.iter().map(Message::bytes).collect();
        let (batch, mut faults) = decode_objects(stream, &values).map_err(anyhow::Error::msg)?;
        let (mut good, mut bad, mut rows) = (Vec::new(), Vec::new(), Vec::new());
        for (index, message) in messages.iter().enumerate() {
            match faults.remove(&index) {
                None => good.push(message.place.number()),
                Some(fault) => {
                    bad.push(message.place.number());
                    rows.push(self.reject(message, &fault));
                }
            }
        }
        // Earlier bad records were saved before this stretch began, so all below can be skipped.
        let through_last_bad = 0..bad.last().map_or(0, |last| last + 1);
        Ok(Sorted {
            bad: self.number(rejects, &batch_of(rejects, &rows)?, &bad, through_last_bad),
            good: self.number(stream, &batch, &good, covered),
        })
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

    /// Numbers `batch`'s rows with `numbers`, and skips the rest of `covered`.
    fn number(
        &self,
        stream: &Stream,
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
                    producer: self.producer.clone(),
                    sequence,
                    skipped: sequence - next,
                    batch: batch.slice(row, rows),
                });
            }
            (next, row) = (sequence + rows as u64, row + rows);
        }
        requests
    }
}

fn batch_of(stream: &Stream, rows: &[Row]) -> Result<RecordBatch> {
    let columns = stream.columns.iter().enumerate();
    let arrays =
        columns.map(|(index, column)| to_array(column.ty, rows.iter().map(|row| &row[index])));
    let arrays = arrays.collect::<Result<_, _>>()?;
    Ok(RecordBatch::try_new(stream.schema(), arrays)?)
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use arrow::datatypes::Int64Type;
    use skewproof_input::{Seen, pack};
    use skewproof_query::Catalog;

    use super::*;

    /// Each good record holds its own offset. Offsets 3 to 5 and 13 hold nothing.
    const TOPIC: [(u64, Option<&str>); 9] = [
        (1, Some(r#"{"pad": "x", "n": 1}"#)),
        (2, Some("{\n\"n\": 2, \"other\": [{}]\n}")),
        (6, Some(r#"{"pad": "half a row", "n": "six"}"#)),
        (7, Some(r#"{"n": 7}"#)),
        (8, None),
        (9, Some("{}")),
        (10, Some("{\"n\": 10}\n{\"n\": 10}")),
        (11, Some(r#"{"n": 11}"#)),
        (12, Some("\0")),
    ];

    #[test]
    fn an_old_epoch_at_a_new_offset_is_a_repeat_unless_epochs_have_gone_back() -> Result<()> {
        for (present, numbered_as) in [(6, 2), (5, 5), (3, 5), (-1, 5)] {
            let mut stretch = Stretch::resume("p".into(), 0, place(5, 100)?, 0)?;
            let found = stretch.place_of(2, 100, || Ok(present))?;
            assert_eq!(found, place(numbered_as, 100)?);
        }
        Ok(())
    }

    #[test]
    fn two_copiers_that_batch_differently_save_each_offset_once() -> Result<()> {
        let mut catalog = Catalog::default();
        catalog.apply("CREATE STREAM s (pad TEXT, n BIGINT NOT NULL) WITH (kafka_topic = 't')")?;
        let [stream, rejects] = ["s", "s_rejects"].map(|name| catalog.stream(name).expect("made"));
        for sizes in (1..=9).flat_map(|first| (1..=9).map(move |second| [first, second])) {
            let (mut seen, mut saved) = (Seen::default(), [Vec::new(), Vec::new()]);
            let resume = || Stretch::resume("p".into(), 0, TopicPlace::UNSEEN, 1);
            let mut copiers = [resume()?, resume()?];
            for turn in 0..20 {
                let stretch = &mut copiers[turn % 2];
                match TOPIC.chunks(sizes[turn % 2]).nth(turn / 2) {
                    Some(chunk) => chunk.iter().for_each(|(offset, value)| {
                        // The leader changes twice on the way.
                        let place = stretch
                            .place_of(*offset as i32 / 5, *offset, || Ok(2))
                            .expect("small");
                        stretch.push(Message::new(place, None, value.map(str::as_bytes)));
                    }),
                    None => stretch.reach(14)?,
                }
                let Sorted { bad, good } = stretch.take(stream, rejects)?;
                for request in bad.into_iter().chain(good.into_iter().rev()) {
                    seen.admit(pack(&[request])?)?.decode(
                        |_, _| true,
                        |id, batch| {
                            let offsets = batch.column(1).as_primitive::<Int64Type>();
                            saved[usize::from(id == rejects.id)].extend(offsets.iter().flatten());
                        },
                    )?;
                }
            }
            saved.iter_mut().for_each(|offsets| offsets.sort_unstable());
            assert_eq!(saved, [vec![1, 2, 7, 11], vec![6, 8, 9, 10, 12]]);
            let progress = seen.producers().into_iter();
            let offset = |number| TopicPlace::from_number(number).offset();
            let progress = Vec::from_iter(progress.map(|p| (offset(p.next_sequence), p.beyond)));
            assert_eq!(progress, [(14, vec![]), (13, vec![])]);
        }
        Ok(())
    }
}
