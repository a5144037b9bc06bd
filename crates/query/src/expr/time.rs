//! Dates and timestamps. There are no time zones, so every day has 24 hours.

use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveDateTime, NaiveTime, Timelike};
use serde::{Deserialize, Serialize};

use super::ill_typed;
use super::number::{Wide, integer};
use crate::{SqlError, Type, Value};

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
/// Weeks, and so all shorter units, start here.
pub(crate) const A_MONDAY: i64 = 4 * DAY;

/// A function of dates and timestamps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeFunction {
    /// A date plus days, or a timestamp plus microseconds.
    Add,
    /// A timestamp plus months, moved back to the month's last day if it would pass it.
    AddMonths,
    /// The days between two dates, or the microseconds between two timestamps.
    Difference,
    /// One field of a timestamp, as a decimal.
    Extract(TimeUnit),
    /// The start of the unit that holds a timestamp.
    Truncate(TimeUnit),
    /// The start of a timestamp's bin, given the bins' width in microseconds, it, and their origin.
    Bin,
    /// The timestamp that many seconds after 1970 began.
    FromEpoch,
}

/// A length of time, or a field of a timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the names say it all")]
pub enum TimeUnit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    DayOfWeek,
    IsoDayOfWeek,
    DayOfYear,
    IsoYear,
    Epoch,
}

impl TimeUnit {
    pub(crate) fn named(name: &str) -> Option<Self> {
        Some(match name.to_ascii_lowercase().as_str() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "dow" => Self::DayOfWeek,
            "isodow" => Self::IsoDayOfWeek,
            "doy" => Self::DayOfYear,
            "isoyear" => Self::IsoYear,
            "epoch" => Self::Epoch,
            _ => return None,
        })
    }

    /// Its length, if that is fixed.
    pub(crate) fn micros(self) -> Option<i64> {
        match self {
            Self::Microsecond => Some(1),
            Self::Millisecond => Some(1000),
            Self::Second => Some(SECOND),
            Self::Minute => Some(60 * SECOND),
            Self::Hour => Some(3600 * SECOND),
            Self::Day => Some(DAY),
            Self::Week => Some(7 * DAY),
            _ => None,
        }
    }

    /// Its length, if that is a number of months.
    pub(crate) fn months(self) -> Option<u32> {
        match self {
            Self::Month => Some(1),
            Self::Quarter => Some(3),
            Self::Year => Some(12),
            _ => None,
        }
    }

    /// Digits after the point of the extracted field.
    pub(crate) fn scale(self) -> u8 {
        match self {
            Self::Second | Self::Epoch => 6,
            Self::Millisecond => 3,
            _ => 0,
        }
    }

    /// The field's digits, at its scale.
    fn extract(self, micros: i64) -> Option<i64> {
        let at = calendar(micros)?;
        // There is no year 0: 1 BC is -1.
        let year = |year: i32| i64::from(if year > 0 { year } else { year - 1 });
        Some(match self {
            Self::Microsecond | Self::Millisecond | Self::Second => micros.rem_euclid(60 * SECOND),
            Self::Minute => at.minute().into(),
            Self::Hour => at.hour().into(),
            Self::Day => at.day().into(),
            Self::Week => at.iso_week().week().into(),
            Self::Month => at.month().into(),
            Self::Quarter => at.quarter().into(),
            Self::Year => year(at.year()),
            Self::DayOfWeek => at.weekday().num_days_from_sunday().into(),
            Self::IsoDayOfWeek => at.weekday().number_from_monday().into(),
            Self::DayOfYear => at.ordinal().into(),
            Self::IsoYear => year(at.iso_week().year()),
            Self::Epoch => micros,
        })
    }

    fn truncate(self, micros: i64) -> Option<i64> {
        if let Some(width) = self.micros() {
            return bin(width, micros, A_MONDAY);
        }
        let (at, months) = (calendar(micros)?, self.months()?);
        let first = NaiveDate::from_ymd_opt(at.year(), at.month0() / months * months + 1, 1)?;
        Some(i64::from(first.to_epoch_days()) * DAY)
    }
}

impl TimeFunction {
    pub(super) fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        use Value::{Date, Double, Int, Timestamp};
        match (self, values) {
            (Self::Add, [Date(day), Int(days)]) => {
                let day = days
                    .checked_add((*day).into())
                    .and_then(|day| i32::try_from(day).ok());
                day.filter(|&day| NaiveDate::from_epoch_days(day).is_some())
                    .map(Date)
                    .ok_or_else(|| out_of_range(ty))
            }
            (Self::Add, [Timestamp(at), Int(micros)]) => timestamp(at.checked_add(*micros)),
            (Self::AddMonths, [Timestamp(at), Int(months)]) => timestamp(add_months(*at, *months)),
            (Self::Difference, [Date(end), Date(start)]) => {
                integer(Some(i64::from(*end) - i64::from(*start)), ty)
            }
            (Self::Difference, [Timestamp(end), Timestamp(start)]) => {
                integer(end.checked_sub(*start), ty)
            }
            (Self::Extract(unit), [Timestamp(at)]) => {
                let digits = unit
                    .extract(*at)
                    .ok_or_else(|| out_of_range(Type::Timestamp))?;
                Wide::new(digits.into(), unit.scale()).value(ty)
            }
            (Self::Truncate(unit), [Timestamp(at)]) => timestamp(unit.truncate(*at)),
            (Self::Bin, [Int(..=0), ..]) => {
                Err(SqlError::new("22008", "stride must be greater than zero"))
            }
            (Self::Bin, [Int(width), Timestamp(at), Timestamp(origin)]) => {
                timestamp(bin(*width, *at, *origin))
            }
            (Self::FromEpoch, [Double(seconds)]) => {
                // PostgreSQL rounds relative to 2000, which decides the last microsecond.
                const YEAR_2000: i64 = 946_684_800;
                let micros = ((seconds - YEAR_2000 as f64) * SECOND as f64).round_ties_even();
                timestamp(
                    (micros as i64)
                        .checked_add(YEAR_2000 * SECOND)
                        .filter(|_| micros.is_finite()),
                )
            }
            _ => Err(ill_typed()),
        }
    }
}

pub(super) fn midnight(days: i32) -> Result<Value, SqlError> {
    timestamp(i64::from(days).checked_mul(DAY))
}

pub(super) fn day_of(micros: i64) -> Value {
    Value::Date(micros.div_euclid(DAY) as i32)
}

/// Reads `year-month-day[ hour:minute[:second]][zone]`. The zone is ignored, as PostgreSQL
/// ignores it for a type without one.
pub(super) fn parse(text: &str, ty: Type) -> Result<i64, SqlError> {
    let invalid = || {
        SqlError::new(
            "22007",
            format!("invalid input syntax for type {ty}: \"{text}\""),
        )
    };
    let overflow = || {
        SqlError::new(
            "22008",
            format!("date/time field value out of range: \"{text}\""),
        )
    };
    let number = |digits: &str| digits.parse::<u32>().map_err(|_| invalid());
    let (date, rest) = text.split_once([' ', 'T']).unwrap_or((text, ""));
    let rest = rest.trim_ascii_start();
    let (time, zone) = rest.split_at(rest.find([' ', '+', '-', 'Z', 'z']).unwrap_or(rest.len()));
    if !is_zone(zone.trim_ascii_start()) {
        return Err(invalid());
    }
    let date = match date.split('-').collect::<Vec<_>>()[..] {
        [year, month, day] if year.len() >= 4 => {
            NaiveDate::from_ymd_opt(number(year)?.cast_signed(), number(month)?, number(day)?)
        }
        _ => return Err(invalid()),
    };
    let (time, fraction) = time.split_once('.').unwrap_or((time, "0"));
    let fraction: f64 = format!("0.{fraction}e6").parse().map_err(|_| invalid())?;
    let time = match time.split(':').collect::<Vec<_>>()[..] {
        [""] => Some(NaiveTime::MIN),
        [hour, minute] => NaiveTime::from_hms_opt(number(hour)?, number(minute)?, 0),
        [hour, minute, second] => {
            NaiveTime::from_hms_opt(number(hour)?, number(minute)?, number(second)?)
        }
        _ => return Err(invalid()),
    };
    let (date, time) = date
        .filter(|date| date.year() > 0)
        .zip(time)
        .ok_or_else(overflow)?;
    Ok(date.and_time(time).and_utc().timestamp_micros() + fraction.round_ties_even() as i64)
}

fn is_zone(text: &str) -> bool {
    match text.strip_prefix(['+', '-']) {
        Some(offset) => {
            !offset.is_empty()
                && offset
                    .bytes()
                    .all(|byte| byte.is_ascii_digit() || byte == b':')
        }
        None => ["", "Z", "UTC", "GMT"]
            .iter()
            .any(|name| name.eq_ignore_ascii_case(text)),
    }
}

fn add_months(micros: i64, months: i64) -> Option<i64> {
    let (at, step) = (
        calendar(micros)?,
        Months::new(months.unsigned_abs().try_into().ok()?),
    );
    let moved = if months < 0 {
        at.checked_sub_months(step)
    } else {
        at.checked_add_months(step)
    };
    Some(moved?.and_utc().timestamp_micros())
}

fn bin(width: i64, micros: i64, origin: i64) -> Option<i64> {
    micros.checked_sub(micros.checked_sub(origin)?.rem_euclid(width))
}

fn calendar(micros: i64) -> Option<NaiveDateTime> {
    DateTime::from_timestamp_micros(micros).map(|at| at.naive_utc())
}

fn timestamp(micros: Option<i64>) -> Result<Value, SqlError> {
    micros
        .filter(|&micros| calendar(micros).is_some())
        .map(Value::Timestamp)
        .ok_or_else(|| out_of_range(Type::Timestamp))
}

fn out_of_range(ty: Type) -> SqlError {
    SqlError::new("22008", format!("{ty} out of range"))
}
