//! A message on its way to becoming a record, or a row of the rejects. No I/O.

use std::borrow::Cow;
use std::ops::Range;

use skewproof_http::Scales;
use skewproof_input::TopicPlace;
use skewproof_query::{Row, Stream, Value};

use crate::changes::{ANOTHER_ROW, Doubts, Half, Records};
use crate::origins::Arrival;

pub const MAX_MESSAGE_BYTES: usize = 8 << 20;
/// With the copier's own limit on bytes, these keep a stretch within `MAX_RECORDS_BYTES`.
const MAX_DECODED_BYTES: usize = 16 << 20;
const MAX_VALUES: usize = 1 << 18;
/// So many rejects still fit in one entry.
const MAX_MESSAGES: usize = 1 << 14;
/// A table may have to read a row for each.
const MAX_CHANGES: usize = 8192;
/// The records of one message are counted in as many bits as fit in a sequence number beside an offset.
pub const RECORD_BITS: u32 = 17;
/// How much of a bad record, and of its error, is kept.
const QUOTED_BYTES: usize = 400;
/// The years 1970 to 9999.
const PLAUSIBLE_MILLIS: Range<i64> = 0..253_402_300_800_000;

pub fn most_messages(stream: &Stream) -> usize {
    let most = MAX_MESSAGES.min(MAX_VALUES / stream.columns.len());
    stream
        .table
        .as_ref()
        .map_or(most, |_| most.min(MAX_CHANGES))
}

pub struct Message {
    pub place: TopicPlace,
    millis: Option<i64>,
    /// The value, or why there is none to decode.
    value: Result<Vec<u8>, String>,
    /// The start of the value as the topic has it, if `value` was made from that.
    original: Option<Vec<u8>>,
    /// Its records, if `value` has more than one.
    pub records: Vec<Vec<u8>>,
    /// What it must be compared with its row for.
    pub doubts: Doubts,
    /// Present if it is a part of an update of a key.
    pub half: Option<Half>,
    /// What [`crate::lsn::LsnOrder`] gave it.
    pub lsn_version: Option<u64>,
    /// Its place among the messages that were gathered with it, from all partitions.
    pub turn: usize,
    /// Present for a table.
    pub arrival: Option<Box<Arrival>>,
    /// Whether it is left out, since a second reading has no use for it.
    pub is_passed_over: bool,
    /// Whether it is left out unless its key has a row.
    pub needs_row: bool,
    /// The record to save in place of its own, by slot, if it only [fills](crate::filling) its row.
    pub filled: Option<Row>,
    /// Whether the rejects list it if it is bad. They may have done so before.
    pub is_listed: bool,
    /// Whether its key's previous change was in another partition.
    pub has_moved: bool,
    /// Whether it is skipped, since its key has a later change from another partition in the same entry.
    pub is_superseded: bool,
    /// What the rejects say about it, although it is applied.
    pub notice: Option<Cow<'static, str>>,
    /// Why it [proves](crate::proofs) that its table is wrong, if it does.
    pub proof: Option<&'static str>,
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
            value,
            ..Self::bad(place, millis, String::new())
        }
    }

    pub fn bad(place: TopicPlace, millis: Option<i64>, why: String) -> Self {
        Self {
            place,
            millis,
            value: Err(why),
            original: None,
            records: Vec::new(),
            doubts: Doubts::default(),
            half: None,
            lsn_version: None,
            turn: 0,
            arrival: None,
            is_passed_over: false,
            needs_row: false,
            filled: None,
            is_listed: true,
            has_moved: false,
            is_superseded: false,
            notice: None,
            proof: None,
        }
    }

    /// Has the rejects quote these bytes in place of its value.
    pub fn made_from(mut self, original: Option<&[u8]>) -> Self {
        self.original = original.map(|it| it[..it.len().min(QUOTED_BYTES)].to_vec());
        self
    }

    /// Takes a stream's records out of its value, which may have been transcoded from one of this `schema`.
    pub fn into_records(mut self, stream: &Stream, reader: &Records, schema: Option<&str>) -> Self {
        let Ok(value) = &self.value else { return self };
        let documents = schema.and_then(|it| reader.with_documents(stream, value, it));
        let documents = documents.map(|it| it.map(|json| vec![json.into_bytes().into()]));
        let converted = match documents.unwrap_or_else(|| reader.read(stream, value)) {
            Ok(all) if all.len() > 1 => {
                self.records = all.into_iter().map(Cow::into_owned).collect();
                return self;
            }
            Ok(all) if matches!(all[..], [Cow::Borrowed(it)] if it.len() == value.len()) => {
                return self;
            }
            one => one.map(|it| it.concat()),
        };
        let original = std::mem::replace(&mut self.value, converted);
        self.made_from(original.as_deref().ok())
    }

    /// The room that its record takes. One that would take too much is rejected.
    pub fn weigh(&mut self, scales: &Scales) -> usize {
        let weigh = |json: &[u8]| scales.decoded_bytes(json, MAX_MESSAGE_BYTES);
        let mut bytes = if self.records.is_empty() {
            weigh(self.bytes())
        } else {
            0
        };
        let mut records = self.records.iter();
        while bytes <= MAX_DECODED_BYTES
            && let Some(record) = records.next()
        {
            bytes += weigh(record);
        }
        if bytes > MAX_DECODED_BYTES {
            let start = self.bytes().iter().take(QUOTED_BYTES).copied().collect();
            self.original.get_or_insert(start);
            self.reject(format!(
                "expected at most {MAX_DECODED_BYTES} bytes once decoded, found {bytes}"
            ));
        }
        bytes
    }

    pub fn reject(&mut self, why: String) {
        if let Some(arrival) = &mut self.arrival {
            arrival.is_spared = why == ANOTHER_ROW;
        }
        self.value = Err(why);
        self.records.clear();
    }

    /// The key of its row, if it is a table's and that can be read.
    pub fn key(&self) -> Option<&Row> {
        Some(&self.arrival.as_ref()?.key.as_ref()?.1)
    }

    /// Whether an earlier reading of its table's topic has met it.
    pub fn is_old(&self) -> bool {
        self.arrival.as_ref().is_some_and(|it| it.is_old)
    }

    pub fn is_bad(&self) -> bool {
        self.value.is_err()
    }

    pub fn bytes(&self) -> &[u8] {
        self.value.as_deref().unwrap_or_default()
    }

    /// A row in the columns of [`skewproof_query::Topic::rejects`]. `fault` is what the decoder said.
    pub fn as_reject(&self, partition: i32, fault: &str) -> Row {
        let quote = |bytes: &[u8]| {
            let text = String::from_utf8_lossy(&bytes[..bytes.len().min(QUOTED_BYTES)]);
            Value::from(text.replace('\0', "\u{fffd}").as_str())
        };
        let millis = self.millis.filter(|at| PLAUSIBLE_MILLIS.contains(at));
        let error = self.value.as_ref().err().map_or(fault, String::as_str);
        let record = (self.original.as_ref()).or(self.value.as_ref().ok());
        let record = record.map_or(Value::Null, |record| quote(record));
        vec![
            Value::Int(partition.into()),
            Value::Int(self.place.offset().cast_signed()),
            millis.map_or(Value::Null, |at| Value::Timestamp(at * 1000)),
            quote(error.as_bytes()),
            record,
        ]
    }
}
