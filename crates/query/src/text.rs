//! PostgreSQL's text format for values.

use std::fmt;

use chrono::{DateTime, Datelike, NaiveDate, Timelike};

use crate::Value;

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Boolean(value) => f.write_str(if *value { "t" } else { "f" }),
            Self::Int(value) => write!(f, "{value}"),
            Self::Double(value) => write_double(f, *value),
            Self::Decimal { digits, scale } => write_decimal(f, *digits, usize::from(*scale)),
            Self::Text(text) => f.write_str(text),
            Self::Date(days) => match NaiveDate::from_epoch_days(*days) {
                Some(date) => write_day(f, date, ""),
                None => write_infinity(f, *days < 0),
            },
            Self::Timestamp(micros) => write_timestamp(f, *micros),
        }
    }
}

fn write_double(f: &mut fmt::Formatter<'_>, value: f64) -> fmt::Result {
    if value.is_infinite() {
        return f.write_str(if value < 0.0 { "-Infinity" } else { "Infinity" });
    }
    if value == 0.0 || value.is_nan() || (1e-4..1e15).contains(&value.abs()) {
        return write!(f, "{value}");
    }
    let scientific = format!("{value:e}");
    let (mantissa, exponent) = scientific.split_once('e').ok_or(fmt::Error)?;
    let exponent: i32 = exponent.parse().map_err(|_| fmt::Error)?;
    write!(f, "{mantissa}e{exponent:+03}")
}

fn write_decimal(f: &mut fmt::Formatter<'_>, digits: i128, scale: usize) -> fmt::Result {
    let padded = format!("{:0width$}", digits.unsigned_abs(), width = scale + 1);
    let (whole, fraction) = padded.split_at(padded.len() - scale);
    let sign = if digits < 0 { "-" } else { "" };
    let point = if scale > 0 { "." } else { "" };
    write!(f, "{sign}{whole}{point}{fraction}")
}

fn write_timestamp(f: &mut fmt::Formatter<'_>, micros: i64) -> fmt::Result {
    let Some(at) = DateTime::from_timestamp_micros(micros) else {
        return write_infinity(f, micros < 0);
    };
    let fraction = format!(".{:06}", at.timestamp_subsec_micros());
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    let time = format!(
        " {:02}:{:02}:{:02}{fraction}",
        at.hour(),
        at.minute(),
        at.second()
    );
    write_day(f, at.date_naive(), &time)
}

fn write_day(f: &mut fmt::Formatter<'_>, date: NaiveDate, time: &str) -> fmt::Result {
    let (common_era, year) = date.year_ce();
    let era = if common_era { "" } else { " BC" };
    write!(
        f,
        "{year:04}-{:02}-{:02}{time}{era}",
        date.month(),
        date.day()
    )
}

/// Arrow can carry days beyond the calendar's 262,000 years.
fn write_infinity(f: &mut fmt::Formatter<'_>, negative: bool) -> fmt::Result {
    f.write_str(if negative { "-infinity" } else { "infinity" })
}
