//! `to_char` of a timestamp, and `to_timestamp` and `to_date` of a text.
//!
//! A letter outside double quotes must belong to one of [`PATTERNS`]. PostgreSQL has more patterns,
//! and copies the letters that start none, so any other letter is refused rather than guessed at.

use chrono::{Datelike, Month, NaiveDate, NaiveDateTime, Timelike};

use crate::interval::{DAY, MINUTE, SECOND};
use crate::{SqlError, Value};

const DAYS: [&str; 7] = [
    "Monday",
    "Tuesday",
    "Wednesday",
    "Thursday",
    "Friday",
    "Saturday",
    "Sunday",
];

/// Each comes before those that it starts with. Some are here only to be refused whole.
const PATTERNS: [&str; 30] = [
    "HH24", "HH12", "HH", "MI", "SSSS", "SS", "MS", "US", "AM", "PM", "YYYY", "YY", "IYYY", "IDDD",
    "ID", "IW", "MONTH", "MON", "MM", "DAY", "DY", "DDD", "DD", "D", "WW", "Q", "TZH", "TZM", "TZ",
    "OF",
];

/// An empty format gives NULL.
pub(super) fn timestamp(
    at: NaiveDateTime,
    zone: (i64, &str),
    format: &str,
) -> Result<Value, SqlError> {
    let refused = || SqlError::unsupported(format_args!("the to_char format '{format}'"));
    let (mut rest, mut text) = (format, String::new());
    while let Some(first) = rest.chars().next() {
        if first == '"' {
            let (quoted, after) = rest[1..].split_once('"').unwrap_or((&rest[1..], ""));
            text.push_str(
                Some(quoted)
                    .filter(|quoted| !quoted.contains('\\'))
                    .ok_or_else(refused)?,
            );
            rest = after;
        } else if first.is_ascii_alphabetic() || first == '\\' {
            let unpadded = rest.strip_prefix("FM").or_else(|| rest.strip_prefix("fm"));
            rest = unpadded.unwrap_or(rest);
            let (pattern, written) = pattern_at(rest).ok_or_else(refused)?;
            text += &field(at, zone, (pattern, written), unpadded.is_none()).ok_or_else(refused)?;
            rest = &rest[written.len()..];
        } else {
            text.push(first);
            rest = &rest[first.len_utf8()..];
        }
    }
    Ok(if format.is_empty() {
        Value::Null
    } else {
        text.as_str().into()
    })
}

/// A number of microseconds such that [`timestamp`] gives one text from each multiple to the next.
pub(super) fn resolution(format: &str) -> i64 {
    const HOUR: i64 = 60 * MINUTE;
    let format = format.to_ascii_uppercase();
    let fields = ["US", "MS", "SS", "MI", "HH", "AM", "PM"];
    let finest = fields.iter().position(|field| format.contains(field));
    finest.map_or(DAY, |at| [1, 1000, SECOND, MINUTE, HOUR, HOUR, HOUR][at])
}

/// Reads a time that is written in digits, exactly as [`timestamp`] would write it. PostgreSQL forgives
/// many departures from the format, each in its own way, so all of them are refused.
pub fn parse(text: &str, format: &str) -> Result<Value, SqlError> {
    const FIELDS: [&str; 7] = ["YYYY", "MM", "DD", "HH24", "MI", "SS", "US"];
    const WIDTHS: [usize; 7] = [4, 2, 2, 2, 2, 2, 6];
    let read = || {
        let (mut text, mut format, mut fields) = (text, format, [None; 7]);
        while let Some(first) = format.chars().next() {
            if "-/:. ".contains(first) {
                (text, format) = (text.strip_prefix(first)?, &format[1..]);
                continue;
            }
            let (pattern, _) = pattern_at(format)?;
            let field = FIELDS.iter().position(|known| *known == pattern)?;
            let (digits, rest) = text.split_at_checked(WIDTHS[field])?;
            let is_valid = digits.bytes().all(|it| it.is_ascii_digit()) && fields[field].is_none();
            fields[field] = Some(digits.parse::<u32>().ok().filter(|_| is_valid)?);
            (text, format) = (rest, &format[pattern.len()..]);
        }
        let [year, month, day, time @ ..] = fields;
        let year = year.filter(|&year| year > 0 && text.is_empty())?;
        let [hour, minute, second, micros] = time.map(Option::unwrap_or_default);
        NaiveDate::from_ymd_opt(year.cast_signed(), month.unwrap_or(1), day.unwrap_or(1))?
            .and_hms_micro_opt(hour, minute, second, micros)
    };
    let refusal = format_args!("reading '{text:.100}' as a time in the format '{format:.100}'");
    let at = read().ok_or_else(|| SqlError::unsupported(refusal))?;
    Ok(Value::TimestampTz(at.and_utc().timestamp_micros()))
}

/// The pattern that `text` starts with, and how it is written there.
fn pattern_at(text: &str) -> Option<(&'static str, &str)> {
    PATTERNS.into_iter().find_map(|pattern| {
        let written = (text.get(..pattern.len())).filter(|it| it.eq_ignore_ascii_case(pattern))?;
        let is_spelled = written == pattern
            || !written.contains(char::is_uppercase)
            || ["Month", "Mon", "Day", "Dy"].contains(&written);
        is_spelled.then_some((pattern, written))
    })
}

fn field(
    at: NaiveDateTime,
    (offset, abbreviation): (i64, &str),
    (pattern, written): (&str, &str),
    is_padded: bool,
) -> Option<String> {
    let number = |number: u32, width: usize| {
        format!(
            "{number:0width$}",
            width = if is_padded { width } else { 0 }
        )
    };
    // A name takes the case of its pattern.
    let name = |name: &str, width: usize| {
        let name = format!("{name:width$}", width = if is_padded { width } else { 0 });
        match written {
            _ if written == pattern => name.to_ascii_uppercase(),
            _ if written.starts_with(char::is_uppercase) => name,
            _ => name.to_ascii_lowercase(),
        }
    };
    let of_era = |year: i32| if year > 0 { year } else { 1 - year }.cast_unsigned();
    let month = Month::try_from(at.month() as u8).ok()?.name();
    let day = DAYS[at.weekday().num_days_from_monday() as usize];
    let sign = if offset < 0 { '-' } else { '+' };
    let minutes_east = (offset / MINUTE).unsigned_abs() as u32;
    let (hours, minutes) = (minutes_east / 60, minutes_east % 60);
    Some(match pattern {
        "HH24" => number(at.hour(), 2),
        "HH12" | "HH" => number(at.hour12().1, 2),
        "MI" => number(at.minute(), 2),
        "SS" => number(at.second(), 2),
        "MS" => format!("{:03}", at.nanosecond() / 1_000_000),
        "US" => format!("{:06}", at.nanosecond() / 1000),
        "AM" | "PM" => name(if at.hour12().0 { "PM" } else { "AM" }, 0),
        "YYYY" => number(of_era(at.year()), 4),
        "YY" => number(of_era(at.year()) % 100, 2),
        "IYYY" => number(of_era(at.iso_week().year()), 4),
        "ID" => number(at.weekday().number_from_monday(), 0),
        "IW" => number(at.iso_week().week(), 2),
        "MONTH" => name(month, 9),
        "MON" => name(&month[..3], 0),
        "MM" => number(at.month(), 2),
        "DAY" => name(day, 9),
        "DY" => name(&day[..3], 0),
        "DDD" => number(at.ordinal(), 3),
        "DD" => number(at.day(), 2),
        "D" => number(at.weekday().number_from_sunday(), 0),
        "WW" => number(at.ordinal0() / 7 + 1, 2),
        "Q" => number(at.quarter(), 0),
        "TZH" => format!("{sign}{hours:02}"),
        "TZM" => format!("{minutes:02}"),
        "TZ" => name(abbreviation, 0),
        "OF" if minutes == 0 => format!("{sign}{}", number(hours, 2)),
        "OF" => format!("{sign}{}:{minutes:02}", number(hours, 2)),
        _ => return None,
    })
}
