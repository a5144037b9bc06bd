//! One JSON object on each line. Numbers are read from their digits, never through a double.

use std::borrow::Cow;
use std::fmt;

use arrow::array::ArrayRef;
use serde::Deserialize;
use serde::de::{self, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use skewproof_query::{Stream, Type};

use super::table::BatchBuilder;
use super::{column_named, unknown_column};
use crate::Rejection;

pub fn decode(stream: &Stream, body: &[u8]) -> Result<Vec<ArrayRef>, Rejection> {
    let mut table = BatchBuilder::new(stream);
    let text = str::from_utf8(body).map_err(|error| {
        let lines = body[..error.valid_up_to()]
            .split(|&byte| byte == b'\n')
            .rev()
            .skip(1);
        let row = lines.filter(|line| !line.trim_ascii().is_empty()).count();
        Rejection::invalid("expected UTF-8").at_row(row)
    })?;
    for line in text.lines().filter(|line| !line.trim_ascii().is_empty()) {
        read_object(stream, line, OtherFields::Rejected, &mut table)
            .map_err(|error| error.at_row(table.rows()))?;
        table.end_row()?;
    }
    table.finish()
}

/// Each of `objects` is one record, and may span lines. It must name at least one column.
pub fn decode_objects(stream: &Stream, objects: &[&[u8]]) -> Result<Vec<ArrayRef>, Rejection> {
    let mut table = BatchBuilder::new(stream);
    for object in objects {
        let text = str::from_utf8(object).map_err(|_| Rejection::invalid("expected UTF-8"))?;
        read_object(stream, text, OtherFields::Ignored, &mut table)?;
        if table.is_row_untouched() {
            let error = format!(
                "expected a field that is a column of {}, found none",
                stream.name
            );
            return Err(Rejection::invalid(error));
        }
        table.end_row()?;
    }
    table.finish()
}

/// What becomes of a field that matches no column.
#[derive(Clone, Copy)]
enum OtherFields {
    Rejected,
    Ignored,
}

fn read_object(
    stream: &Stream,
    line: &str,
    others: OtherFields,
    table: &mut BatchBuilder,
) -> Result<(), Rejection> {
    if !line.trim_ascii_start().starts_with('{') {
        return Err(Rejection::invalid("expected a JSON object"));
    }
    let mut json = serde_json::Deserializer::from_str(line);
    let mut rejection = None;
    let record = Record {
        stream,
        others,
        table,
        rejection: &mut rejection,
    };
    json.deserialize_map(record)
        .and_then(|()| json.end())
        .map_err(|error| {
            rejection.unwrap_or_else(|| {
                let fault = if error.is_eof() {
                    "it ends"
                } else {
                    "it is malformed"
                };
                Rejection::invalid(format!(
                    "expected one whole JSON object, but {fault} at byte {}",
                    error.column()
                ))
            })
        })
}

/// A JSON string, borrowed unless it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Record<'a, 'b> {
    stream: &'a Stream,
    others: OtherFields,
    table: &'a mut BatchBuilder<'b>,
    /// Carries our own reason past serde, whose errors are only text.
    rejection: &'a mut Option<Rejection>,
}

impl<'de> Visitor<'de> for Record<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<(), A::Error> {
        let mut next = 0;
        while let Some((Text(name), value)) = map.next_entry::<Text, &RawValue>()? {
            next = 1 + self.set(next, &name, value.get()).map_err(|rejection| {
                *self.rejection = Some(rejection);
                de::Error::custom("rejected")
            })?;
        }
        Ok(())
    }
}

impl Record<'_, '_> {
    /// Sets the column called `name`, which is most often the one at `guess`, and returns its index.
    fn set(&mut self, guess: usize, name: &str, json: &str) -> Result<usize, Rejection> {
        let index = match self.stream.columns.get(guess) {
            Some(column) if column.name == name => guess,
            _ => match (column_named(self.stream, name), self.others) {
                (Some(index), _) => index,
                (None, OtherFields::Ignored) => return Ok(guess.saturating_sub(1)),
                (None, OtherFields::Rejected) => return Err(unknown_column(self.stream, name)),
            },
        };
        let column = &self.stream.columns[index];
        let mismatch = || Rejection::mismatch(column, json);
        let text = match (json.bytes().next(), column.ty) {
            (Some(b'n'), _) => None,
            (Some(b't' | b'f'), Type::Boolean) | (_, Type::Jsonb) => Some(Cow::Borrowed(json)),
            (Some(b'-' | b'0'..=b'9'), ty) if ty.is_number() => Some(Cow::Borrowed(json)),
            (
                Some(b'"'),
                Type::Text
                | Type::Char(_)
                | Type::Uuid
                | Type::Numeric
                | Type::Date
                | Type::Timestamp
                | Type::TimestampTz
                | Type::Decimal { .. },
            ) => Some(
                serde_json::from_str::<Text>(json)
                    .map_err(|_| mismatch())?
                    .0,
            ),
            // JSON has no numbers for these.
            (_, Type::Double | Type::Real)
                if matches!(json, "\"NaN\"" | "\"Infinity\"" | "\"-Infinity\"") =>
            {
                Some(Cow::Borrowed(json.trim_matches('"')))
            }
            // A topic's producer cannot be told to leave the quotes off.
            (Some(b'"'), ty) if ty.is_number() && matches!(self.others, OtherFields::Ignored) => {
                Some(Cow::Borrowed(json.trim_matches('"')))
            }
            _ => return Err(mismatch()),
        };
        self.table.set(index, text.as_deref())?;
        Ok(index)
    }
}
