//! PostgreSQL's text format for values, in UTC.

use std::borrow::Cow;
use std::fmt;

use chrono::{Datelike, NaiveDate};
use num_bigint::BigInt;

use crate::interval::{DAY, SECOND};
use crate::{Type, Value};

impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => f.write_str("NULL"),
            Self::Boolean(value) => f.write_str(if *value { "t" } else { "f" }),
            Self::Int(value) => f.write_str(itoa::Buffer::new().format(*value)),
            Self::Double(value) => write_double(f, *value),
            Self::Decimal { digits, scale } => {
                let mut buffer = itoa::Buffer::new();
                let magnitude = buffer.format(digits.unsigned_abs());
                write_digits(f, *digits < 0, magnitude, usize::from(*scale))
            }
            Self::LongDecimal(number) => number.fmt(f),
            Self::Text(text) => f.write_str(text),
            Self::Date(days) => write_day(f, *days, |_| Ok(())),
            Self::Timestamp(micros) => write_timestamp(f, *micros, ""),
            Self::TimestampTz(micros) => write_timestamp(f, *micros, "+00"),
            Self::Interval(interval) => interval.fmt(f),
            Self::Array(items) => write_array(f, items),
        }
    }
}

impl Value {
    /// A value that displays as this one does when its type is `ty`. Only a REAL needs another.
    #[inline]
    pub fn printed_as(&self, ty: Type) -> Cow<'_, Self> {
        match (self, ty) {
            (&Self::Double(real), Type::Real) if real.is_finite() => {
                Cow::Owned(real_text(real as f32).as_str().into())
            }
            _ => Cow::Borrowed(self),
        }
    }
}

/// The shortest digits that are nearer to a finite REAL than to any other.
fn real_text(value: f32) -> String {
    if value == 0.0 || (1e-4..1e6).contains(&value.abs()) {
        let mut buffer = ryu::Buffer::new();
        let shortest = buffer.format(value);
        return shortest.strip_suffix(".0").unwrap_or(shortest).into();
    }
    let midpoint = |next: f32| f64::from(value).midpoint(next.into());
    let is_nearest = |text: &String| {
        let is_tie = |next| text.parse() == Ok(midpoint(next));
        text.parse() == Ok(value) && !is_tie(value.next_down()) && !is_tie(value.next_up())
    };
    let mut candidates = (0..9).map(|places| format!("{value:.places$e}"));
    let scientific = candidates
        .find(is_nearest)
        .unwrap_or_else(|| format!("{value:e}"));
    let (mantissa, exponent) = scientific.split_once('e').unwrap_or_default();
    format!(
        "{mantissa}e{:+03}",
        exponent.parse::<i32>().unwrap_or_default()
    )
}

/// The shortest digits that are nearer to the double than to any other.
fn write_double(f: &mut fmt::Formatter<'_>, value: f64) -> fmt::Result {
    if value.is_infinite() {
        return f.write_str(if value < 0.0 { "-Infinity" } else { "Infinity" });
    }
    let mut buffer = ryu::Buffer::new();
    let shortest = buffer.format(value);
    if value == 0.0 || value.is_nan() || (1e-4..1e15).contains(&value.abs()) {
        return f.write_str(shortest.strip_suffix(".0").unwrap_or(shortest));
    }
    let mantissa = shortest.split('e').next().unwrap_or_default();
    let length = mantissa.replace(['-', '.'], "").trim_matches('0').len();
    let exact = (length - 1..16).map(|places| format!("{value:.places$e}"));
    let scientific = std::iter::once(format!("{value:e}"))
        .filter(|_| length < 16)
        .chain(exact)
        .find(|text| text.parse() == Ok(value) && !is_halfway(text, value))
        .unwrap_or_else(|| format!("{value:.16e}"));
    let (mantissa, exponent) = scientific.split_once('e').ok_or(fmt::Error)?;
    let exponent: i32 = exponent.parse().map_err(|_| fmt::Error)?;
    write!(f, "{mantissa}e{exponent:+03}")
}

/// Whether `text` is exactly halfway from `value` to the next double. Such digits read back as
/// `value` only by the rule for ties, and PostgreSQL does not print them. Only integers can be.
fn is_halfway(text: &str, value: f64) -> bool {
    let integer = |double: f64| format!("{double:.0}").parse::<BigInt>().ok();
    let is_midpoint = |next: f64| {
        let written = crate::Numeric::parse(text).ok()?;
        Some(written.scale == 0 && written.digits * 2 == integer(value)? + integer(next)?)
    };
    value.abs() >= (1_u64 << f64::MANTISSA_DIGITS) as f64
        && [value.next_down(), value.next_up()]
            .into_iter()
            .any(|next| is_midpoint(next) == Some(true))
}

pub(crate) fn write_decimal(
    f: &mut fmt::Formatter<'_>,
    is_negative: bool,
    magnitude: impl fmt::Display,
    scale: usize,
) -> fmt::Result {
    write_digits(f, is_negative, &magnitude.to_string(), scale)
}

fn write_digits(
    f: &mut fmt::Formatter<'_>,
    is_negative: bool,
    digits: &str,
    scale: usize,
) -> fmt::Result {
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
    if is_negative {
        f.write_str("-")?;
    }
    f.write_str(if whole.is_empty() { "0" } else { whole })?;
    if scale > 0 {
        f.write_str(".")?;
        (fraction.len()..scale).try_for_each(|_| f.write_str("0"))?;
        f.write_str(fraction)?;
    }
    Ok(())
}

/// Writes the last digits of `number` over `places`. The formatting macros take five times as long.
#[inline]
fn fill(places: &mut [u8], mut number: u64) {
    for place in places.iter_mut().rev() {
        (*place, number) = (b'0' + (number % 10) as u8, number / 10);
    }
}

fn write_ascii(f: &mut fmt::Formatter<'_>, text: &[u8]) -> fmt::Result {
    f.write_str(str::from_utf8(text).map_err(|_| fmt::Error)?)
}

/// `hours:minutes:seconds`, with as much of the fraction as is not zero.
pub(crate) fn write_clock(f: &mut fmt::Formatter<'_>, micros: u64) -> fmt::Result {
    let (seconds, fraction) = (micros / SECOND as u64, micros % SECOND as u64);
    let mut text = *b"00:00:00.000000";
    if let hundreds @ 1.. = seconds / 360_000 {
        write!(f, "{hundreds}")?;
    }
    fill(&mut text[..2], seconds / 3600);
    fill(&mut text[3..5], seconds / 60 % 60);
    fill(&mut text[6..8], seconds % 60);
    fill(&mut text[9..], fraction);
    let last = text[9..].iter().rposition(|digit| *digit != b'0');
    write_ascii(f, &text[..last.map_or(8, |last| 10 + last)])
}

/// An instant, in a zone that is `offset` microseconds east of UTC.
pub(crate) fn local_time(instant: i64, offset: i64) -> String {
    let (local, zone) = (instant.saturating_add(offset), offset_text(offset));
    fmt::from_fn(|f| write_timestamp(f, local, &zone)).to_string()
}

/// `+hours:minutes:seconds`, without the last fields if they are zero.
pub(crate) fn offset_text(micros: i64) -> String {
    let seconds = (micros / SECOND).unsigned_abs();
    let hours = format!(
        "{}{:02}",
        if micros < 0 { '-' } else { '+' },
        seconds / 3600
    );
    match (seconds / 60 % 60, seconds % 60) {
        (0, 0) => hours,
        (minutes, 0) => format!("{hours}:{minutes:02}"),
        (minutes, seconds) => format!("{hours}:{minutes:02}:{seconds:02}"),
    }
}

fn write_timestamp(f: &mut fmt::Formatter<'_>, micros: i64, zone: &str) -> fmt::Result {
    write_day(f, micros.div_euclid(DAY) as i32, |f| {
        f.write_str(" ")?;
        write_clock(f, micros.rem_euclid(DAY).cast_unsigned())?;
        f.write_str(zone)
    })
}

impl Value {
    /// False for a date or a time beyond the calendar's 262,000 years, which only a binary form can carry.
    pub fn is_in_calendar(&self) -> bool {
        let days = match *self {
            Self::Date(days) => days,
            Self::Timestamp(micros) | Self::TimestampTz(micros) => {
                micros.div_euclid(86_400_000_000) as i32
            }
            _ => return true,
        };
        NaiveDate::from_epoch_days(days).is_some()
    }
}

fn write_day(
    f: &mut fmt::Formatter<'_>,
    days: i32,
    time: impl FnOnce(&mut fmt::Formatter<'_>) -> fmt::Result,
) -> fmt::Result {
    // Arrow can carry days beyond the calendar's 262,000 years.
    let Some(date) = NaiveDate::from_epoch_days(days) else {
        return f.write_str(if days < 0 { "-infinity" } else { "infinity" });
    };
    let (common_era, year) = date.year_ce();
    let mut text = *b"0000-00-00";
    if let myriads @ 1.. = year / 10_000 {
        write!(f, "{myriads}")?;
    }
    fill(&mut text[..4], year.into());
    fill(&mut text[5..7], date.month().into());
    fill(&mut text[8..], date.day().into());
    write_ascii(f, &text)?;
    time(f)?;
    f.write_str(if common_era { "" } else { " BC" })
}

fn write_array(f: &mut fmt::Formatter<'_>, items: &[Value]) -> fmt::Result {
    f.write_str("{")?;
    for (index, item) in items.iter().enumerate() {
        f.write_str(if index == 0 { "" } else { "," })?;
        let text = item.to_string();
        let needs_quotes = text.is_empty()
            || (text.eq_ignore_ascii_case("null") && !item.is_null())
            || text.contains(|c| "{},\"\\ \t\n\r\x0b\x0c".contains(c));
        if needs_quotes {
            write!(f, "\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))?;
        } else {
            f.write_str(&text)?;
        }
    }
    f.write_str("}")
}
