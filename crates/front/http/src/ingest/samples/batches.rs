//! Gathers samples as columns, and counts those that cannot be stored.

use std::borrow::Cow;
use std::ops::RangeInclusive;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayBuilder, ArrayRef, Float64Builder, StringBuilder, TimestampMicrosecondBuilder,
};
use skewproof_serve::Claim;

use crate::Rejection;
use crate::body::no_room;
use crate::rejection::shorten;

/// A batch takes no further sample once it has this many bytes.
const BATCH_BYTES: usize = 8 << 20;
/// Each sample repeats its labels, so a request's samples can be far larger than its body.
const MAX_BYTES: usize = 128 << 20;
/// Memory is claimed in steps of this size while samples are gathered.
const CLAIMED_BYTES: usize = 1 << 20;
const MAX_SERIES_BYTES: usize = 64 << 10;
/// One more than this is refused, so a longer list need not be gathered.
pub const MAX_LABELS: usize = 256;
const SAMPLE_BYTES: usize = 24;

/// A label's name and value, which may not be UTF-8.
pub type Label<'a> = (Cow<'a, [u8]>, Cow<'a, [u8]>);

pub struct Batches {
    /// Counts the body and the samples, and the body's part of that.
    room: (Claim, usize),
    /// The times that a sample may have, in microseconds.
    window: RangeInclusive<i64>,
    times: TimestampMicrosecondBuilder,
    names: StringBuilder,
    labels: StringBuilder,
    values: Float64Builder,
    /// The name and the labels of the series that samples now belong to, unless it has a `fault`.
    series: (String, String),
    fault: Option<&'static str>,
    /// The work done, counted as the bytes that it would take to store all, and that at the last batch's end.
    bytes: (usize, usize),
    outcome: Samples,
}

/// What a request amounts to.
#[derive(Default)]
pub struct Samples {
    /// Each has the columns of times, names, labels and values.
    pub batches: Vec<Vec<ArrayRef>>,
    /// The time of the newest that is not refused.
    pub newest_micros: Option<i64>,
    pub refused: u64,
    /// Why the first was refused.
    pub why: Option<String>,
}

/// The JSON of some labels, which is the same in whichever order they come. An empty label is the same as none.
fn write_labels(labels: &mut [Label], json: &mut String) -> Result<(), &'static str> {
    labels.sort_unstable();
    if labels.windows(2).any(|it| it[0].0 == it[1].0) {
        return Err("has a label twice");
    } else if labels.len() > MAX_LABELS {
        return Err("has too many labels");
    }
    json.push('{');
    for (name, value) in labels.iter().filter(|(_, value)| !value.is_empty()) {
        json.extend((json.len() > 1).then_some(','));
        write_text(text(name)?, json);
        json.push(':');
        write_text(text(value)?, json);
    }
    json.push('}');
    (json.len() <= MAX_SERIES_BYTES)
        .then_some(())
        .ok_or("has over 64 KiB of labels")
}

fn write_text(text: &str, json: &mut String) {
    match text
        .bytes()
        .any(|it| it < b' ' || it == b'"' || it == b'\\')
    {
        true => json.push_str(&serde_json::Value::from(text).to_string()),
        false => json.extend(["\"", text, "\""]),
    }
}

fn text(bytes: &[u8]) -> Result<&str, &'static str> {
    let text = str::from_utf8(bytes).ok().filter(|it| !it.contains('\0'));
    (text.filter(|it| it.len() <= MAX_SERIES_BYTES))
        .ok_or("has a name or a label that is not UTF-8, has a zero byte or is over 64 KiB")
}

impl Batches {
    /// No samples yet. They are added to `room` as they come.
    pub fn new(window: RangeInclusive<i64>, room: Claim) -> Self {
        let body_bytes = room.bytes();
        Self {
            room: (room, body_bytes),
            window,
            times: TimestampMicrosecondBuilder::new()
                .with_data_type(skewproof_query::Type::TimestampTz.arrow()),
            names: StringBuilder::new(),
            labels: StringBuilder::new(),
            values: Float64Builder::new(),
            series: Default::default(),
            fault: None,
            bytes: (0, 0),
            outcome: Samples::default(),
        }
    }

    /// Says which series the next samples belong to. Its name is `name` followed by `ending`.
    pub fn begin(
        &mut self,
        name: &[u8],
        ending: &str,
        labels: &mut [Label],
    ) -> Result<(), Rejection> {
        let (own_name, json) = &mut self.series;
        own_name.clear();
        json.clear();
        own_name.extend([&String::from_utf8_lossy(name), ending]);
        let named = text(name).and_then(|it| (!it.is_empty()).then_some(()).ok_or("has no name"));
        self.fault = named.and_then(|()| write_labels(labels, json)).err();
        let sizes = labels
            .iter()
            .map(|(name, value)| 1 + name.len() + value.len());
        self.spend(if self.fault.is_some() {
            name.len() + sizes.sum::<usize>()
        } else {
            0
        })
    }

    /// Adds a sample. One without a value marks the end of its series.
    pub fn add(&mut self, micros: i64, value: Option<f64>) -> Result<(), Rejection> {
        match self.fault {
            Some(fault) => return self.refuse(fault),
            None if micros < *self.window.start() => {
                return self.refuse("is older than the stream's window");
            }
            None if micros > *self.window.end() => return self.refuse("is too far in the future"),
            None => {}
        }
        self.outcome.newest_micros = self.outcome.newest_micros.max(Some(micros));
        self.times.append_value(micros);
        self.names.append_value(&self.series.0);
        self.labels.append_value(&self.series.1);
        self.values.append_option(value);
        self.spend_sample()?;
        if self.bytes.0 - self.bytes.1 >= BATCH_BYTES {
            self.end_batch();
        }
        Ok(())
    }

    /// Has `add` add the samples of one data point, which count once if any are refused.
    pub fn add_point(
        &mut self,
        add: impl FnOnce(&mut Self) -> Result<(), Rejection>,
    ) -> Result<(), Rejection> {
        let earlier = self.outcome.refused;
        add(self)?;
        self.outcome.refused = self.outcome.refused.min(earlier + 1);
        Ok(())
    }

    /// Counts a sample of the present series as refused.
    pub fn refuse(&mut self, why: &str) -> Result<(), Rejection> {
        let (name, labels) = &self.series;
        self.outcome.refused += 1;
        (self.outcome.why).get_or_insert_with(|| {
            format!("a sample of {}{} {why}", shorten(name), shorten(labels))
        });
        self.spend_sample()
    }

    fn spend_sample(&mut self) -> Result<(), Rejection> {
        self.spend(SAMPLE_BYTES + self.series.0.len() + self.series.1.len())
    }

    pub fn spend(&mut self, bytes: usize) -> Result<(), Rejection> {
        self.bytes.0 += bytes;
        if self.bytes.0 > MAX_BYTES {
            return Err(Rejection::too_large("samples with their labels", MAX_BYTES));
        }
        let (room, wanted) = (&mut self.room.0, self.room.1 + self.bytes.0);
        match wanted < room.bytes() + CLAIMED_BYTES {
            true => Ok(()),
            false => room.set(wanted).map_err(no_room),
        }
    }

    fn end_batch(&mut self) {
        self.bytes.1 = self.bytes.0;
        if !self.times.is_empty() {
            let mut columns: Vec<ArrayRef> = vec![
                Arc::new(self.times.finish()),
                Arc::new(self.names.finish()),
                Arc::new(self.labels.finish()),
                Arc::new(self.values.finish()),
            ];
            columns.iter_mut().for_each(Array::shrink_to_fit);
            self.outcome.batches.push(columns);
        }
    }

    /// The samples, and the claim that counts them.
    pub fn finish(mut self) -> Result<(Samples, Claim), Rejection> {
        self.end_batch();
        let (mut room, body_bytes) = self.room;
        room.set(body_bytes + self.bytes.0).map_err(no_room)?;
        Ok((self.outcome, room))
    }
}
