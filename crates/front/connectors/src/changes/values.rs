//! Turns a field of a message into the JSON that its column takes.
//!
//! Kafka Connect writes dates and times as integers, decimals in base 64 and documents as strings. The
//! message's schema says which a field is, or else the table's [`Spelling`]. Without either, a value is
//! read only if it has one meaning.

use std::borrow::Cow;

use base64::prelude::{BASE64_STANDARD, Engine};
use num_bigint::BigInt;
use serde::Deserialize;
use serde::de::IgnoredAny;
use skewproof_query::{
    ChangeFormat, Column, Decimals, EpochUnit, Spelling, Stream, TopicEncoding, Type, Value,
};

use crate::registered::BEYOND_THE_CALENDAR;

/// No decimal that a column can hold takes more, unless it has thousands of trailing zeros.
const MAX_DECIMAL_BYTES: usize = 1024;

const NO_UNIT: &str = "has no unit; say epoch = 's', 'ms', 'us' or 'ns', or one for each column, \
    as in epoch = 'a=ms, b=us'";
const STRUCTURED: &str = "is not a time; give Debezium another time.precision.mode";
const DIGITS_OR_BASE_64: &str =
    "may be digits or base 64; say decimals = 'digits' or decimals = 'base64'";
const NO_SCALE: &str = "is in base 64, which has no scale; send schemas, or make the column a \
    DECIMAL(p, s) with its source's scale";
const UNDECLARED_SCALE: &str = "is in base 64, which has no scale; send schemas or, if the column has \
    its source's scale, say decimals = 'base64'";
const NOT_PLAIN: &str =
    "is not of the column's type; if Debezium wrote it, say format = 'flattened'";
const TEXT_OR_DOCUMENT: &str =
    "may be a string or the document in it; say format = 'plain' or format = 'flattened'";
const ONLY_NULLS: &str = "may be an array of several dimensions, for which Debezium sends nulls; if \
    the source has none, say nulls = 'exact'";
const NULL_DOCUMENT: &str =
    "is JSON's null, which a record cannot tell from NULL; make the column a TEXT";
const FINE_KEY: &str =
    "is finer than a microsecond, so two keys could become one; make the column a BIGINT";
const FINE_TEXT_KEY: &str =
    "is finer than a microsecond, so two keys could become one; make the column a TEXT";
const ENDLESS: &str =
    "is what Debezium sends for infinity in nanoseconds; give it another time.precision.mode";
const ROUGH_INTERVAL: &str = "is an interval that has lost its months and days; give Debezium \
    interval.handling.mode=string, or make the column a BIGINT";
const NO_SUCH_TIME: &str = "is infinity, or another time that no column holds";
pub const NOT_A_DECIMAL: &str = "is no decimal; make the column a DOUBLE PRECISION or a TEXT";
const NOT_BOOLEAN: &str = "is neither 0 nor 1; make the column an INT";

/// How a field is written.
#[derive(Clone, Copy, PartialEq)]
pub enum Written {
    /// As in any JSON record.
    Plainly,
    /// The shortest digits of a float of 32 bits.
    Single,
    /// Days since 1970.
    Days,
    /// A time since 1970.
    Time(EpochUnit),
    /// The digits in base 64, with this many after the point.
    Decimal(i32),
    /// An object with a `scale`, and the digits in base 64 as its `value`.
    VariableDecimal,
    /// Other bytes in base 64.
    Bytes,
    /// A string that holds a JSON document.
    Document,
    Array {
        has_texts: bool,
    },
    /// A time since midnight.
    TimeOfDay(EpochUnit),
    /// An interval in microseconds.
    Duration,
    /// A string of bits, as bytes.
    Bits {
        may_be_large: bool,
    },
}

/// Who wrote a row, as far as the table's format and the message itself say.
#[derive(Clone, Copy, PartialEq)]
pub enum Writer {
    Debezium,
    Plain,
    /// Debezium's flattened events need have no mark.
    Either,
}

/// Reads the fields of one row.
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    stream: &'a Stream,
    spelling: &'a Spelling,
    pub writer: Writer,
    /// Whether the table's format says that a string which looks like digits is.
    presumes_digits: bool,
    /// Whether a registered schema has already turned decimals into numbers.
    is_transcoded: bool,
}

#[derive(Deserialize)]
struct VariableDecimal {
    scale: i32,
    value: String,
}

impl<'s> Reader<'s> {
    pub fn new(stream: &'s Stream, writer: Writer) -> Self {
        let topic = stream.topic.as_ref().expect("it reads a topic");
        Self {
            stream,
            spelling: &topic.spelling,
            writer,
            is_transcoded: topic.encoding != TopicEncoding::Json,
            presumes_digits: writer == Writer::Either && topic.format == Some(ChangeFormat::Upsert),
        }
    }

    /// The JSON that column `at` takes for a field, which its schema may say is `written` in some way.
    pub fn read<'a>(
        self,
        at: usize,
        json: &'a str,
        written: Option<Written>,
    ) -> Result<Cow<'a, str>, String> {
        let column = &self.stream.columns[at];
        let is_time = matches!(column.ty, Type::Timestamp | Type::TimestampTz);
        let written = match written {
            _ if json == "null" => return Ok(json.into()),
            _ if self.is_transcoded && json.contains(BEYOND_THE_CALENDAR) => Err(NO_SUCH_TIME),
            None | Some(Written::Plainly | Written::Single) if is_time && is_number(json) => {
                self.unit(column, json)
            }
            _ if (is_time || column.ty == Type::Date) && json.starts_with('{') => Err(STRUCTURED),
            _ if self.is_captured_nan(column.ty, json) => Err(NOT_A_DECIMAL),
            _ if self.doubts_nulls() && has_only_nulls(json) => Err(ONLY_NULLS),
            Some(written) => Ok(written),
            None => self.without_schema(column.ty, json),
        };
        let is_key = (self.stream.table.iter()).any(|it| it.key.contains(&at));
        let read = written.and_then(|it| match it {
            Written::Time(unit)
                if is_time && is_key && unit.micros(json).is_some_and(|it| !it.1) =>
            {
                Err(FINE_KEY)
            }
            Written::Plainly if is_time && is_key && has_nanoseconds(json) => Err(FINE_TEXT_KEY),
            _ => it.to_json(json, column.ty),
        });
        read.map_err(|why| format!("column \"{}\": {json:.60} {why}", column.name))
    }

    /// Whether a null may stand for something that Debezium could not send.
    pub fn doubts_nulls(self) -> bool {
        self.writer != Writer::Plain && !self.spelling.has_exact_nulls
    }

    /// Whether it is what Debezium sends under `decimal.handling.mode=string`, for a decimal column.
    fn is_captured_nan(self, ty: Type, json: &str) -> bool {
        let names = ["NAN", "POSITIVE_INFINITY", "NEGATIVE_INFINITY"];
        matches!(ty, Type::Decimal { .. } | Type::Numeric)
            && self.writer != Writer::Plain
            && names.contains(&json.trim_matches('"'))
    }

    fn unit(self, column: &Column, json: &str) -> Result<Written, &'static str> {
        let any = (json == "0").then_some(EpochUnit::Seconds);
        let unit = self.stream.mapping.unit_of(&column.name).or(any);
        unit.map(Written::Time).ok_or(NO_UNIT)
    }

    fn without_schema(self, ty: Type, json: &str) -> Result<Written, &'static str> {
        let debeziums = match ty {
            _ if ty.is_number() && json.starts_with('"') => return self.quoted_number(ty, json),
            _ if ty.is_number() && json.starts_with('{') => Written::VariableDecimal,
            Type::Date if is_number(json) => Written::Days,
            Type::Jsonb if text(json).is_some_and(|it| is_json(&it)) => Written::Document,
            _ => return Ok(Written::Plainly),
        };
        match self.writer {
            Writer::Debezium => Ok(debeziums),
            Writer::Plain => Ok(Written::Plainly),
            Writer::Either if ty == Type::Jsonb => Err(TEXT_OR_DOCUMENT),
            Writer::Either => Err(NOT_PLAIN),
        }
    }

    fn quoted_number(self, ty: Type, json: &str) -> Result<Written, &'static str> {
        let in_base_64 = match ty {
            Type::Decimal { scale, .. } => Ok(Written::Decimal(scale.into())),
            _ if matches!(json, "\"NaN\"" | "\"Infinity\"" | "\"-Infinity\"") => {
                return Ok(Written::Plainly);
            }
            _ => Err(NO_SCALE),
        };
        let text = text(json).unwrap_or_default();
        match (self.spelling.decimals, self.writer) {
            (Some(Decimals::Base64), _) => in_base_64,
            (Some(Decimals::Digits), _) | (_, Writer::Plain) => Ok(Written::Plainly),
            _ if digits(&text).is_none() => Ok(Written::Plainly),
            _ if is_digits(&text) && (self.presumes_digits || self.is_transcoded) => {
                Ok(Written::Plainly)
            }
            _ if is_digits(&text) => Err(DIGITS_OR_BASE_64),
            _ => in_base_64.and(Err(UNDECLARED_SCALE)),
        }
    }
}

impl Written {
    /// What is left as it is here may still be refused when the record is decoded.
    fn to_json(self, json: &str, ty: Type) -> Result<Cow<'_, str>, &'static str> {
        let quoted = |value: Value| format!("\"{value}\"");
        let decimal =
            |text: &str, scale: i32| Some(format!("{}e{}", digits(text)?, scale.checked_neg()?));
        let converted = match self {
            Self::Days | Self::Time(_) if ty.is_number() => return Ok(json.into()),
            Self::Time(EpochUnit::Nanoseconds)
                if matches!(json.parse(), Ok(i64::MIN | i64::MAX)) =>
            {
                return Err(ENDLESS);
            }
            // The shortest digits of a large whole number are those of another one.
            Self::Single
                if ty.is_number()
                    && let Ok(single) = json.parse::<f32>()
                    && single.fract() == 0.0
                    && single.abs() < u64::MAX as f32 =>
            {
                Some(format!("{:.1}", f64::from(single)))
            }
            Self::TimeOfDay(unit) if ty == Type::Text => time_of_day(json, unit),
            Self::Duration if ty == Type::Text => return Err(ROUGH_INTERVAL),
            Self::Days => (json.parse().ok()).map(Value::Date).map(quoted),
            Self::Time(unit) => unit.micros(json).map(|it| quoted(Value::Timestamp(it.0))),
            Self::Decimal(scale) if let Some(text) = text(json) => decimal(&text, scale),
            Self::VariableDecimal => (serde_json::from_str(json).ok())
                .and_then(|it: VariableDecimal| decimal(&it.value, it.scale)),
            Self::Bytes | Self::Bits { .. } if ty.is_number() => None,
            Self::Document if ty == Type::Jsonb => {
                let document = text(json).and_then(|it| Value::parse(&it, ty).ok());
                match document.map(|it| it.to_string()) {
                    Some(document) if document == "null" => return Err(NULL_DOCUMENT),
                    document => document,
                }
            }
            _ => return plainly(json, ty),
        };
        converted.map(Cow::from).ok_or(match self {
            Self::Days => "is not a number of days",
            Self::Time(_) | Self::TimeOfDay(_) => "is not a time",
            Self::Document => "is not a string that holds JSON",
            Self::Bytes | Self::Bits { .. } => "is bytes, and not a number; make the column a TEXT",
            _ => "is not a decimal in base 64",
        })
    }
}

/// A JSON string, as PostgreSQL writes a `TIME`. MySQL's may be negative, or longer than a day.
fn time_of_day(json: &str, unit: EpochUnit) -> Option<String> {
    let nanos = json.parse::<i64>().ok()?.checked_mul(unit.nanoseconds())?;
    let sign = if nanos < 0 { "-" } else { "" };
    let length = std::time::Duration::from_nanos(nanos.unsigned_abs());
    let (seconds, fraction) = (length.as_secs(), format!(".{:09}", length.subsec_nanos()));
    let (hours, minutes, seconds) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
    let fraction = fraction.trim_end_matches(['0', '.']);
    Some(format!(
        "\"{sign}{hours:02}:{minutes:02}:{seconds:02}{fraction}\""
    ))
}

/// Takes the other spellings that can mean only one thing.
fn plainly(json: &str, ty: Type) -> Result<Cow<'_, str>, &'static str> {
    let unquoted = json.trim_matches('"');
    Ok(match (ty, json) {
        (Type::Boolean, "0") => "false".into(),
        (Type::Boolean, "1") => "true".into(),
        (Type::Boolean, _) if is_number(json) => return Err(NOT_BOOLEAN),
        (Type::Date, _) if json.ends_with("Z\"") && !json.contains(':') => {
            json.replace("Z\"", "\"").into()
        }
        _ if ty.is_number() && json != unquoted && is_number(unquoted) && is_json(unquoted) => {
            unquoted.into()
        }
        _ => json.into(),
    })
}

fn digits(base64: &str) -> Option<BigInt> {
    let bytes = BASE64_STANDARD.decode(base64).ok()?;
    let is_plausible = (1..=MAX_DECIMAL_BYTES).contains(&bytes.len());
    is_plausible.then(|| BigInt::from_signed_bytes_be(&bytes))
}

/// What a JSON string holds.
pub fn text(json: &str) -> Option<String> {
    json.starts_with('"')
        .then(|| serde_json::from_str(json).ok())?
}

pub fn is_json(text: &str) -> bool {
    serde_json::from_str::<IgnoredAny>(text).is_ok()
}

pub fn is_number(json: &str) -> bool {
    json.starts_with(|it: char| it == '-' || it.is_ascii_digit())
}

/// Whether it is what Debezium makes up for a column that has no default.
pub fn is_blank(json: &str) -> bool {
    let is_zero = |it: char| matches!(it, '0' | '-' | '.' | 'e');
    let bare = json.trim_matches('"');
    matches!(bare, "null" | "false" | "AA==" | "{}" | "[]")
        || bare.starts_with("1970-01-01")
        || bare.chars().all(is_zero)
        || bare.parse() == Ok(0.0)
}

fn is_digits(text: &str) -> bool {
    text.contains(|it: char| it.is_ascii_digit()) && text.parse::<f64>().is_ok()
}

fn has_only_nulls(json: &str) -> bool {
    json.starts_with('[') && serde_json::from_str::<Vec<()>>(json).is_ok_and(|it| !it.is_empty())
}

fn has_nanoseconds(time: &str) -> bool {
    let fraction = time.split_once(['.', ',']).unwrap_or_default().1;
    (fraction.bytes().take_while(u8::is_ascii_digit).skip(6)).any(|it| it != b'0')
}
