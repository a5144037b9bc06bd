//! Functions of dates, timestamps and intervals.
//!
//! They work in UTC, so every day has 24 hours, and a timestamp is computed in the same way with a
//! zone as without one. `zoned` builds those of other zones from them.

use std::ops::RangeInclusive;

use chrono::{DateTime, Datelike, Months, NaiveDate, NaiveDateTime};
use serde::{Deserialize, Serialize};

use super::number::integer;
use super::{TimeUnit, Zone, format, ill_typed};
use crate::interval::{DAY, SECOND};
use crate::{Interval, SqlError, Type, Value};

/// From 24 November 4714 BC to the end of the year 262,142.
const DAYS: RangeInclusive<i64> = -2_440_588..=95_026_236;

/// PostgreSQL counts from here, which decides how it rounds.
const YEAR_2000: i64 = 10_957 * DAY;

/// A function of dates, timestamps and intervals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeFunction {
    /// A date plus days, or a timestamp plus an interval. Adding months stops at a month's last day.
    Add,
    /// The days between two dates, or the interval between two timestamps.
    Difference,
    /// The interval between two timestamps, in years, months and days.
    Age,
    /// One field of a timestamp or an interval, as a decimal or a double.
    Extract(TimeUnit),
    /// The start of the unit that holds a timestamp, in a zone if one is given.
    Truncate(TimeUnit),
    /// The start of a timestamp's bin, given the bins' width, it, and their origin.
    Bin,
    /// A timestamp, rounded to this many places of a second.
    Round(u8),
    /// The timestamp that many seconds after 1970 began.
    FromEpoch,
    /// The date with this year, month and day.
    MakeDate,
    /// The months, the days or the microseconds that an interval holds.
    Field(TimeUnit),
    /// The interval that holds these months, days and microseconds.
    FromFields,
    /// Given a zone, turns an instant into that zone's local time, or a local time into an instant.
    AtZone,
    /// `to_char`: a timestamp in a format.
    Format,
    /// `to_timestamp` and `to_date`: the time that a text gives in a format.
    Parse,
}

impl TimeFunction {
    pub(super) fn apply(self, values: &[Value], ty: Type) -> Result<Value, SqlError> {
        use Value::{Date, Double, Int, Text, Timestamp, TimestampTz};
        let micros = match (self, values) {
            (Self::Add, [Date(day), Int(days)]) => {
                return checked_date(days.checked_add((*day).into()));
            }
            (Self::Add, [Timestamp(at) | TimestampTz(at), Value::Interval(step)]) => {
                add(*at, *step)
            }
            (Self::Difference, [Date(end), Date(start)]) => {
                return integer(Some(i64::from(*end) - i64::from(*start)), ty);
            }
            (
                Self::Difference | Self::Age,
                [
                    Timestamp(end) | TimestampTz(end),
                    Timestamp(start) | TimestampTz(start),
                ],
            ) => {
                let interval = match self {
                    Self::Age => age(*end, *start),
                    _ => end.checked_sub(*start).map(Interval::of_micros),
                };
                return interval
                    .map(Value::Interval)
                    .ok_or_else(Interval::out_of_range);
            }
            (Self::Extract(unit), [source]) => return extract(unit, source, ty),
            (Self::Truncate(unit), [Timestamp(at) | TimestampTz(at)]) => unit.truncate(*at),
            (Self::Truncate(unit), [TimestampTz(at), Text(zone)]) => {
                truncate_in(unit, *at, Zone::named(zone)?)?
            }
            (
                Self::Bin,
                [
                    Value::Interval(width),
                    Timestamp(at) | TimestampTz(at),
                    Timestamp(origin) | TimestampTz(origin),
                ],
            ) => bin(stride(*width)?, *at, *origin),
            (Self::Round(places), [Timestamp(at) | TimestampTz(at)]) => round(*at, places),
            (Self::FromEpoch, [Double(seconds)]) if seconds.is_infinite() => {
                return Err(SqlError::unsupported("an infinite timestamp"));
            }
            (Self::FromEpoch, [Double(seconds)]) => {
                let micros = ((seconds - (YEAR_2000 / SECOND) as f64) * 1e6).round_ties_even();
                (micros as i64)
                    .checked_add(YEAR_2000)
                    .filter(|_| micros.is_finite())
            }
            (Self::MakeDate, [Int(year), Int(month), Int(day)]) => {
                return checked_date(make_date(*year, *month, *day));
            }
            (Self::Field(unit), [Value::Interval(interval)]) => {
                return Ok(Int(match unit {
                    TimeUnit::Month => interval.months.into(),
                    TimeUnit::Day => interval.days.into(),
                    _ => interval.micros,
                }));
            }
            (Self::FromFields, &[Int(months), Int(days), Int(micros)]) => {
                return interval_of(months, days, micros).map(Value::Interval);
            }
            (Self::AtZone, [Text(zone), TimestampTz(at)]) => {
                Some(Zone::named(zone)?.to_local(*at)?)
            }
            (Self::AtZone, [Text(zone), Timestamp(at)]) => Some(Zone::named(zone)?.to_utc(*at)?),
            (Self::Format, [value @ (Timestamp(at) | TimestampTz(at)), Text(pattern)]) => {
                let zone = if let TimestampTz(_) = value {
                    "UTC"
                } else {
                    ""
                };
                return formatted(*at, (0, zone), pattern);
            }
            (Self::Parse, [Text(text), Text(pattern)]) => {
                return format::parse(text, pattern)?.cast(ty);
            }
            _ => return Err(ill_typed()),
        };
        checked_micros(micros).map(|micros| Value::instant(micros, ty))
    }
}

/// `to_char` of an instant, in a zone with this offset and abbreviation.
pub(super) fn formatted(at: i64, zone: (i64, &str), pattern: &str) -> Result<Value, SqlError> {
    let local = calendar(at.saturating_add(zone.0)).ok_or_else(|| out_of_range(Type::Timestamp))?;
    format::timestamp(local, zone, pattern)
}

/// A date that PostgreSQL's calendar and ours both have.
pub(crate) fn checked_date(days: Option<i64>) -> Result<Value, SqlError> {
    let days = days.filter(|days| DAYS.contains(days));
    days.map(|days| Value::Date(days as i32))
        .ok_or_else(|| out_of_range(Type::Date))
}

/// A time that PostgreSQL's calendar and ours both have.
pub(crate) fn checked_micros(micros: Option<i64>) -> Result<i64, SqlError> {
    (micros.filter(is_time)).ok_or_else(|| out_of_range(Type::Timestamp))
}

#[inline]
pub(super) fn is_time(micros: &i64) -> bool {
    DAYS.contains(&micros.div_euclid(DAY))
}

pub(super) fn day_of(micros: i64) -> Value {
    Value::Date(micros.div_euclid(DAY) as i32)
}

fn interval_of(months: i64, days: i64, micros: i64) -> Result<Interval, SqlError> {
    let narrow = |field: i64| i32::try_from(field).map_err(|_| Interval::out_of_range());
    Ok(Interval {
        months: narrow(months)?,
        days: narrow(days)?,
        micros,
    })
}

fn extract(unit: TimeUnit, source: &Value, ty: Type) -> Result<Value, SqlError> {
    let digits = match *source {
        Value::Timestamp(at) | Value::TimestampTz(at) => unit
            .extract(at)
            .ok_or_else(|| out_of_range(Type::Timestamp))?
            .into(),
        Value::Interval(interval) => unit.extract_from_interval(interval).ok_or_else(|| {
            SqlError::unsupported(format_args!("the field {unit:?} of an interval"))
        })?,
        _ => return Err(ill_typed()),
    };
    let scale = unit.scale();
    if ty != Type::Double {
        return Value::Decimal { digits, scale }.cast(ty);
    }
    // PostgreSQL adds the parts as doubles, which can decide the last bit.
    let (divisor, second) = (10_f64.powi(scale.into()), i128::from(SECOND));
    Ok(Value::Double(match (unit, source) {
        (
            TimeUnit::Epoch,
            Value::Interval(Interval {
                months,
                days,
                micros,
            }),
        ) => {
            let in_days = [
                365.25 * f64::from(months / 12),
                30.0 * f64::from(months % 12),
                f64::from(*days),
            ];
            in_days
                .iter()
                .fold(*micros as f64 / 1e6, |sum, days| sum + days * 86_400.0)
        }
        (TimeUnit::Second | TimeUnit::Millisecond, _) => {
            (digits - digits % second) as f64 / divisor + (digits % second) as f64 / divisor
        }
        _ => digits as f64 / divisor,
    }))
}

#[inline]
pub(super) fn add(mut micros: i64, step: Interval) -> Option<i64> {
    if step.months != 0 {
        let (at, months) = (calendar(micros)?, Months::new(step.months.unsigned_abs()));
        let moved = match step.months {
            0.. => at.checked_add_months(months),
            _ => at.checked_sub_months(months),
        };
        micros = moved?.and_utc().timestamp_micros();
    }
    micros
        .checked_add(i64::from(step.days).checked_mul(DAY)?)?
        .checked_add(step.micros)
}

/// Subtracts field by field. A month that is borrowed has as many days as that of the earlier time.
fn age(end: i64, start: i64) -> Option<Interval> {
    if end < start {
        return age(start, end)?.checked_neg();
    }
    let (later, earlier) = (calendar(end)?, calendar(start)?);
    let month = |at: NaiveDateTime| at.year() * 12 + at.month().cast_signed();
    let micros = end.rem_euclid(DAY) - start.rem_euclid(DAY);
    let days = later.day().cast_signed() - earlier.day().cast_signed() - i32::from(micros < 0);
    Some(Interval {
        months: month(later) - month(earlier) - i32::from(days < 0),
        days: days.rem_euclid(if days < 0 {
            earlier.num_days_in_month().into()
        } else {
            i32::MAX
        }),
        micros: micros.rem_euclid(DAY),
    })
}

/// A unit shorter than a day keeps the instant's own offset.
pub(super) fn truncate_in(
    unit: TimeUnit,
    instant: i64,
    zone: Zone,
) -> Result<Option<i64>, SqlError> {
    let local = zone.to_local(instant)?;
    let start = checked_micros(unit.truncate(local))?;
    match unit.micros() {
        Some(..DAY) => Ok(instant.checked_sub(local - start)),
        _ => zone.to_utc(start).map(Some),
    }
}

pub(super) fn stride(width: Interval) -> Result<i64, SqlError> {
    match width.fixed_micros() {
        _ if width.months != 0 => Err(SqlError::unsupported(
            "date_bin with an INTERVAL of months or years",
        )),
        Some(micros @ 1..) => Ok(micros),
        Some(_) => Err(SqlError::new("22008", "stride must be greater than zero")),
        None => Err(Interval::out_of_range()),
    }
}

#[inline]
pub(super) fn bin(width: i64, micros: i64, origin: i64) -> Option<i64> {
    micros.checked_sub(micros.checked_sub(origin)?.rem_euclid(width))
}

fn round(micros: i64, places: u8) -> Option<i64> {
    let step = SECOND / 10_i64.pow(places.min(6).into());
    let since = micros.checked_sub(YEAR_2000)?;
    (since.checked_add(since.signum() * (step / 2))? / step * step).checked_add(YEAR_2000)
}

/// A negative year is one before Christ.
fn make_date(year: i64, month: i64, day: i64) -> Option<i64> {
    let year = i32::try_from(year + i64::from(year < 0))
        .ok()
        .filter(|_| year != 0)?;
    let date = NaiveDate::from_ymd_opt(year, month.try_into().ok()?, day.try_into().ok()?)?;
    Some(date.to_epoch_days().into())
}

pub(super) fn calendar(micros: i64) -> Option<NaiveDateTime> {
    DateTime::from_timestamp_micros(micros).map(|at| at.naive_utc())
}

fn out_of_range(ty: Type) -> SqlError {
    SqlError::new("22008", format!("{ty} out of range"))
}
