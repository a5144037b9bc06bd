//! Reads intervals such as `1 year 2.5 days 01:30`, `5m`, `@ 3 hours ago` and `P1DT12H`.

use crate::interval::{DAY, DAYS_PER_MONTH, HOUR, MINUTE, SECOND};
use crate::{Interval, SqlError, TimeUnit};

/// One field as it is written: a number and its unit, or else a clock's time.
type Field<'a> = (&'a str, Option<TimeUnit>);

/// A number at the end that has no unit counts `last_unit`, or else seconds.
pub fn parse_interval(text: &str, last_unit: Option<TimeUnit>) -> Result<Interval, SqlError> {
    let invalid = || {
        SqlError::new(
            "22007",
            format!(
                "invalid input syntax for type interval: \"{text}\" (only forms such as '1 day 2 hours', '1 day 02:00' and 'P1DT2H' are supported)"
            ),
        )
    };
    let overflow = || {
        SqlError::new(
            "22015",
            format!("interval field value out of range: \"{text}\""),
        )
    };
    let trimmed = text.trim_ascii().trim_start_matches('@').trim_ascii_start();
    let (trimmed, is_ago) = trimmed
        .strip_suffix(" ago")
        .map_or((trimmed, false), |rest| (rest, true));
    let fields = match text.strip_prefix('P') {
        Some(iso) => iso_fields(iso),
        None => fields(trimmed, last_unit.unwrap_or(TimeUnit::Second)),
    };
    let fields = fields
        .filter(|fields| is_unambiguous(fields))
        .ok_or_else(invalid)?;
    let mut sum = Interval::default();
    for (number, unit) in fields {
        let part = match unit {
            Some(unit) => {
                let (whole, fraction) = split(number).ok_or_else(invalid)?;
                // PostgreSQL reads a number of ISO 8601 as one double, and the others in two parts.
                if text.starts_with('P') {
                    let rounded: f64 = number.parse().map_err(|_| invalid())?;
                    count(rounded as i128, rounded.fract(), unit)
                } else {
                    count(whole, fraction, unit)
                }
            }
            None => Some(clock(number).ok_or_else(invalid)?),
        };
        sum = part
            .and_then(|part| sum.checked_add(part))
            .ok_or_else(overflow)?;
    }
    if is_ago {
        sum.checked_neg().ok_or_else(overflow)
    } else {
        Ok(sum)
    }
}

fn fields(mut rest: &str, last_unit: TimeUnit) -> Option<Vec<Field<'_>>> {
    let mut fields = Vec::new();
    while !rest.is_empty() && fields.len() < 16 {
        let number = take(&mut rest, |c| c.is_ascii_digit() || "+-.:".contains(c));
        let unit = match take(&mut rest, |c| c.is_ascii_alphabetic()) {
            "" if number.contains(':') => None,
            "" if rest.is_empty() => Some(last_unit),
            // As in `3 04:05:06`.
            "" if rest.split(' ').next()?.contains(':') => Some(TimeUnit::Day),
            name => Some(TimeUnit::named(name).filter(|unit| *unit != TimeUnit::Quarter)?),
        };
        fields.push((number, unit));
    }
    rest.is_empty().then_some(fields)
}

fn iso_fields(text: &str) -> Option<Vec<Field<'_>>> {
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let mut fields = Vec::new();
    for (part, is_time) in [(date, false), (time, true)] {
        for field in part
            .split_inclusive(|c: char| c.is_ascii_uppercase())
            .take(8)
        {
            let (number, letter) = field.split_at_checked(field.len() - 1)?;
            let unit = match (letter, is_time) {
                ("M", false) => TimeUnit::Month,
                ("Y" | "W" | "D", false) | ("H" | "M" | "S", true) => TimeUnit::named(letter)?,
                _ => return None,
            };
            fields.push((number, Some(unit)));
        }
    }
    Some(fields)
}

/// Whether there are fields, each a length of time, no unit is given twice, and a clock comes last.
fn is_unambiguous(fields: &[Field]) -> bool {
    let is_short = |unit: TimeUnit| unit.micros().is_some_and(|micros| micros < DAY);
    let fits = |(index, (_, unit)): (usize, &Field)| {
        let mut earlier = fields[..index].iter().map(|(_, unit)| *unit);
        match *unit {
            Some(unit) => {
                unit.is_length() && earlier.all(|other| other.is_some_and(|other| other != unit))
            }
            None => earlier.all(|other| other.is_some_and(|other| !is_short(other))),
        }
    };
    !fields.is_empty() && fields.iter().enumerate().all(fits)
}

/// Removes the leading characters that pass `test`, and the spaces after them.
fn take<'a>(rest: &mut &'a str, test: impl Fn(char) -> bool) -> &'a str {
    let (taken, after) = rest.split_at(rest.find(|c| !test(c)).unwrap_or(rest.len()));
    *rest = after.trim_ascii_start();
    taken
}

/// The whole part of a number and its fraction, which both have its sign.
fn split(number: &str) -> Option<(i128, f64)> {
    let unsigned = number.strip_prefix(['+', '-']).unwrap_or(number);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let mut digits = whole.bytes().chain(fraction.bytes()).peekable();
    if digits.peek().is_none() || !digits.all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let whole = i128::from(format!("0{whole}").parse::<u64>().ok()?);
    let fraction: f64 = format!("0.{fraction}").parse().ok()?;
    Some(if number.starts_with('-') {
        (-whole, -fraction)
    } else {
        (whole, fraction)
    })
}

/// So many of a unit. A fraction of a year becomes months, and of anything shorter, days and time.
fn count(whole: i128, fraction: f64, unit: TimeUnit) -> Option<Interval> {
    // PostgreSQL rounds half a microsecond towards zero here.
    let nearest = |micros: f64| (micros.abs() - 0.5).ceil().copysign(micros) as i128;
    let spread = |days: f64| (days as i128, nearest(days.fract() * DAY as f64));
    let (months, (days, micros)) = match (unit.micros(), unit.months()) {
        // The fraction stays a time, even if it has been rounded to a whole day.
        (Some(DAY), _) => (0, (whole, nearest(fraction * DAY as f64))),
        (Some(length @ DAY..), _) => {
            let (days, micros) = spread(fraction * (length / DAY) as f64);
            (0, (whole * i128::from(length / DAY) + days, micros))
        }
        (Some(length), _) => (
            0,
            (
                0,
                whole * i128::from(length) + nearest(fraction * length as f64),
            ),
        ),
        (_, Some(1)) => (whole, spread(fraction * f64::from(DAYS_PER_MONTH))),
        (_, length) => {
            let years = length? / 12;
            let rest = (fraction * f64::from(years) * 12.0).round_ties_even();
            (whole * i128::from(length?) + rest as i128, (0, 0))
        }
    };
    Some(Interval {
        months: months.try_into().ok()?,
        days: days.try_into().ok()?,
        micros: micros.try_into().ok()?,
    })
}

/// Reads `[sign] hours:minutes[:seconds]`.
fn clock(text: &str) -> Option<Interval> {
    let (hours, rest) = text.split_once(':')?;
    let (minutes, seconds) = rest.split_once(':').unwrap_or((rest, "0"));
    let (minutes @ 0..60, (seconds @ 0..=60, fraction)) =
        (minutes.parse::<i64>().ok()?, split(seconds)?)
    else {
        return None;
    };
    let within =
        minutes * MINUTE + seconds as i64 * SECOND + (fraction * 1e6).round_ties_even() as i64;
    let micros = hours
        .parse::<i64>()
        .ok()?
        .checked_abs()?
        .checked_mul(HOUR)?
        .checked_add(within)?;
    (!rest.contains(['+', '-'])).then_some(Interval {
        micros: if text.starts_with('-') {
            -micros
        } else {
            micros
        },
        ..Interval::default()
    })
}
