//! Reads dates and timestamps in ISO 8601's order: `2027-01-04[ 22:00[:02.5]][ zone][ BC]`.
//!
//! A type without a zone ignores the zone, as it does in PostgreSQL.

use chrono::NaiveDate;

use crate::expr::{Zone, checked_date, checked_micros};
use crate::interval::{DAY, HOUR, MINUTE, SECOND};
use crate::{SqlError, Type, Value};

/// Words that PostgreSQL reads, and that depend on the clock or have no place on the calendar.
const SPECIAL: [&str; 6] = [
    "infinity",
    "-infinity",
    "now",
    "today",
    "tomorrow",
    "yesterday",
];

enum Fault {
    Syntax,
    Range,
}

pub fn parse(text: &str, ty: Type, usual_zone: Zone) -> Result<Value, SqlError> {
    let (days, time, zone) = fields(text).map_err(|fault| match fault {
        _ if SPECIAL.iter().any(|word| word.eq_ignore_ascii_case(text)) => {
            SqlError::unsupported(format_args!("the {ty} '{text}'"))
        }
        Fault::Syntax => invalid(text, ty),
        Fault::Range => SqlError::new(
            "22008",
            format!("date/time field value out of range: \"{text}\""),
        ),
    })?;
    let local = i64::from(days) * DAY + time;
    let instant = match zone.strip_prefix(['+', '-']) {
        _ if zone.is_empty() && ty == Type::TimestampTz => usual_zone.to_utc(local)?,
        _ if zone.is_empty() => local,
        Some(digits) => {
            let offset = offset(digits).ok_or_else(|| invalid(text, ty))?;
            match (zone.starts_with('-'), text.split_once(['T', 't'])) {
                // Without a time, PostgreSQL reads `T-05:30` as a POSIX zone named T, which is east.
                (true, Some((_, rest)))
                    if rest.starts_with('-') && (digits.len() <= 2 || digits.contains(':')) =>
                {
                    local - offset
                }
                (_, Some((_, rest))) if rest.trim_ascii_start().starts_with(zone) => {
                    return Err(invalid(text, ty));
                }
                (true, _) => local + offset,
                (false, _) => local - offset,
            }
        }
        None => match Zone::named(zone).map_err(|_| invalid(text, ty))? {
            zone if ty == Type::TimestampTz => zone.to_utc(local)?,
            _ => local,
        },
    };
    match ty {
        Type::Date => checked_date(Some(days.into())),
        Type::Timestamp => checked_micros(Some(local)).map(Value::Timestamp),
        _ => checked_micros(Some(instant)).map(Value::TimestampTz),
    }
}

fn invalid(text: &str, ty: Type) -> SqlError {
    SqlError::new(
        "22007",
        format!("invalid input syntax for type {ty}: \"{text}\" (only ISO 8601 is supported)"),
    )
}

/// The day, the microseconds into it, and the zone as it is written.
fn fields(text: &str) -> Result<(i32, i64, &str), Fault> {
    if text.eq_ignore_ascii_case("epoch") {
        return Ok((0, 0, ""));
    }
    let (text, is_before_christ) = match text.split_at_checked(text.len().saturating_sub(3)) {
        Some((rest, era)) if era.eq_ignore_ascii_case(" BC") => (rest, true),
        Some((rest, era)) if era.eq_ignore_ascii_case(" AD") => (rest, false),
        _ => (text, false),
    };
    let (date, rest) = text.split_once([' ', 'T', 't']).unwrap_or((text, ""));
    let rest = rest.trim_ascii();
    let is_clock = |c: char| c.is_ascii_digit() || c == ':' || c == '.';
    let (time, zone) = rest.split_at(rest.find(|c| !is_clock(c)).unwrap_or(rest.len()));
    let (year, rest) = date.split_once('-').ok_or(Fault::Syntax)?;
    let (month, day) = rest.split_once('-').ok_or(Fault::Syntax)?;
    if year.len() < 4 || month.len() > 2 {
        return Err(Fault::Syntax);
    }
    let (year, month, day) = (number(year)?, number(month)?, number(day)?);
    let year = i32::try_from(year)
        .ok()
        .filter(|&year| year > 0)
        .ok_or(Fault::Range)?;
    let year = if is_before_christ { 1 - year } else { year };
    let date = NaiveDate::from_ymd_opt(year, month, day).ok_or(Fault::Range)?;
    Ok((date.to_epoch_days(), clock(time)?, zone.trim_ascii_start()))
}

fn clock(text: &str) -> Result<i64, Fault> {
    if text.is_empty() {
        return Ok(0);
    }
    let (hour, rest) = text.split_once(':').ok_or(Fault::Syntax)?;
    let (minute, rest) = rest.split_once(':').unwrap_or((rest, "0"));
    let (second, fraction) = rest.split_at(rest.find('.').unwrap_or(rest.len()));
    let fraction: f64 = match fraction {
        "" => 0.0,
        _ => fraction.parse().map_err(|_| Fault::Syntax)?,
    };
    let [hour, minute, second] = [number(hour)?, number(minute)?, number(second)?].map(i64::from);
    if hour > 24 || minute > 59 || second > 60 {
        return Err(Fault::Range);
    }
    let micros = hour * HOUR + minute * MINUTE + second * SECOND;
    let micros = micros + (fraction * 1e6).round_ties_even() as i64;
    (micros <= DAY).then_some(micros).ok_or(Fault::Range)
}

/// The microseconds in `hh`, `hhmm`, `hh:mm` or `hh:mm:ss`.
fn offset(text: &str) -> Option<i64> {
    let (hours, rest) = match text.split_once(':') {
        Some(parts) => parts,
        None if text.len() > 2 => text.split_at_checked(text.len() - 2)?,
        None => (text, "0"),
    };
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let below = |text, bound| number(text).ok().filter(|&n| n < bound).map(i64::from);
    Some(below(hours, 16)? * HOUR + below(minutes, 60)? * MINUTE + below(seconds, 60)? * SECOND)
}

fn number(digits: &str) -> Result<u32, Fault> {
    if digits.is_empty() || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return Err(Fault::Syntax);
    }
    digits.parse().map_err(|_| Fault::Range)
}
