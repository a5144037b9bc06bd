//! Writes single values as the JSON that columns take.

use std::io::Write;

use base64::prelude::{BASE64_STANDARD, Engine};
use chrono::{DateTime, Datelike, NaiveDate, SecondsFormat};
use num_bigint::BigInt;
use serde::Serialize;
use skewproof_query::Value;

/// No decimal that a column can hold takes more.
const MAX_DECIMAL_BYTES: usize = 1024;
/// The JSON that stands for a time which no column holds. Its last character is escaped, as no text's is.
pub const BEYOND_THE_CALENDAR: &str = r#""beyond the calenda\u0072""#;

pub fn plain(out: &mut Vec<u8>, value: impl Serialize) {
    serde_json::to_writer(out, &value).expect("a number or a text can be written");
}

pub fn float(out: &mut Vec<u8>, value: impl Into<f64> + Serialize + Copy) {
    match value.into() {
        f64::INFINITY => plain(out, "Infinity"),
        f64::NEG_INFINITY => plain(out, "-Infinity"),
        double if double.is_nan() => plain(out, "NaN"),
        // The shortest digits of a large whole number are those of another one.
        double if double.fract() == 0.0 && double.abs() < u64::MAX as f64 => {
            write!(out, "{double:.1}").expect("memory can be written")
        }
        _ => plain(out, value),
    }
}

/// Base 64 can look like a number, a date or `true`. So its first character is escaped, which no text's is.
/// By that the decoder knows that it may fill only a column of text or JSON.
pub fn bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    let text = BASE64_STANDARD.encode(bytes);
    match text.as_bytes().first() {
        Some(first) => {
            write!(out, "\"\\u{first:04x}{}\"", &text[1..]).expect("memory can be written")
        }
        None => plain(out, text),
    }
}

/// `digits` are in two's complement.
pub fn decimal(out: &mut Vec<u8>, digits: &[u8], scale: i64) {
    if digits.len() > MAX_DECIMAL_BYTES {
        return plain(out, "a decimal that is too long");
    }
    let digits = BigInt::from_signed_bytes_be(digits);
    write!(out, "{digits}e{}", scale.saturating_neg()).expect("memory can be written");
}

/// A value that no column holds becomes a text that says so. It does no harm if no column wants it.
pub fn time(out: &mut Vec<u8>, seconds: i64, nanos: u32) {
    match DateTime::from_timestamp(seconds, nanos) {
        Some(time) if (1..=9999).contains(&time.year()) => {
            plain(out, time.to_rfc3339_opts(SecondsFormat::AutoSi, true))
        }
        time => in_calendar(out, time.map(|it| Value::Timestamp(it.timestamp_micros()))),
    }
}

pub fn date(out: &mut Vec<u8>, date: Option<NaiveDate>) {
    in_calendar(out, date.map(|it| Value::Date(it.to_epoch_days())));
}

fn in_calendar(out: &mut Vec<u8>, value: Option<Value>) {
    match value.filter(Value::is_in_calendar) {
        Some(value) => plain(out, value.to_string()),
        None => out.extend_from_slice(BEYOND_THE_CALENDAR.as_bytes()),
    }
}

/// Ends an object or an array in which every item is followed by a comma.
pub fn close(out: &mut Vec<u8>, bracket: u8) {
    out.pop_if(|it| *it == b',');
    out.push(bracket);
}
