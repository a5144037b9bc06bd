//! The units of time, which name the fields of timestamps and intervals.

use chrono::{Datelike, NaiveDate, Timelike};
use serde::{Deserialize, Serialize};

use super::time::{bin, calendar};
use crate::Interval;
use crate::interval::{DAY, HOUR, MINUTE, SECOND};

/// Weeks, and so all shorter units, start here.
pub const A_MONDAY: i64 = 4 * DAY;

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
    /// The unit with this name or abbreviation, in any case.
    pub fn named(name: &str) -> Option<Self> {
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
    pub fn micros(self) -> Option<i64> {
        match self {
            Self::Microsecond => Some(1),
            Self::Millisecond => Some(1000),
            Self::Second => Some(SECOND),
            Self::Minute => Some(MINUTE),
            Self::Hour => Some(HOUR),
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

    /// Whether it is a length of time, and not only a field.
    pub fn is_length(self) -> bool {
        self.micros().is_some() || self.months().is_some()
    }

    /// Digits after the point of the extracted field.
    pub fn scale(self) -> u8 {
        match self {
            Self::Second | Self::Epoch => 6,
            Self::Millisecond => 3,
            _ => 0,
        }
    }

    /// The digits of an interval's field, at the field's scale. `None` if intervals have no such field.
    pub fn extract_from_interval(self, interval: Interval) -> Option<i128> {
        let Interval {
            months,
            days,
            micros,
        } = interval;
        Some(match self {
            Self::Microsecond | Self::Millisecond | Self::Second => (micros % MINUTE).into(),
            Self::Minute => (micros % HOUR / MINUTE).into(),
            Self::Hour => (micros / HOUR).into(),
            Self::Day => days.into(),
            Self::Month => (months % 12).into(),
            Self::Quarter => (months % 12 / 3 + 1).into(),
            Self::Year => (months / 12).into(),
            // Here a year has 365.25 days, and not twelve months of 30.
            Self::Epoch => {
                interval.span() + i128::from(months / 12) * i128::from(5 * DAY + 6 * HOUR)
            }
            _ => return None,
        })
    }

    /// The digits of a timestamp's field, at the field's scale.
    pub(super) fn extract(self, micros: i64) -> Option<i64> {
        let at = calendar(micros)?;
        // There is no year 0: 1 BC is -1.
        let year = |year: i32| i64::from(if year > 0 { year } else { year - 1 });
        Some(match self {
            Self::Microsecond | Self::Millisecond | Self::Second => micros.rem_euclid(MINUTE),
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

    pub(super) fn truncate(self, micros: i64) -> Option<i64> {
        if let Some(width) = self.micros() {
            return bin(width, micros, A_MONDAY);
        }
        let (at, months) = (calendar(micros)?, self.months()?);
        let first = NaiveDate::from_ymd_opt(at.year(), at.month0() / months * months + 1, 1)?;
        Some(i64::from(first.to_epoch_days()) * DAY)
    }
}
