//! Time zones, by their names in the IANA database that is compiled into the program.
//!
//! In an expression, abbreviations and bare offsets are refused: PostgreSQL reads `CET` as a fixed
//! offset there, and `+02` as two hours *west*, which is seldom what was meant. A session's zone is
//! chosen by its driver, so that may have [any of those forms](super::SessionZone).

use std::ops::Range;

use chrono::{DateTime, Datelike, NaiveDate, NaiveDateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz, TzOffset};

use crate::SqlError;
use crate::interval::{DAY, SECOND};

/// The last years that the database lists. Every zone follows a plain rule in them, and their Marches start on every weekday.
const LAST_YEARS: Range<i32> = 2088..2100;

/// A time zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Zone {
    /// So many microseconds east of UTC.
    Fixed(i64),
    /// A zone of the database . After 2099 its last rule goes on.
    Named(Tz),
}

impl Zone {
    /// UTC.
    pub const UTC: Self = Self::Fixed(0);

    /// The zone with this name, in any case.
    pub fn named(name: &str) -> Result<Self, SqlError> {
        let is = |known: &str| known.eq_ignore_ascii_case(name);
        if ["UTC", "Z", "GMT", "Etc/UTC"].into_iter().any(is) {
            return Ok(Self::UTC);
        }
        match in_database(name) {
            Some(zone) if name.contains('/') => Ok(Self::Named(zone)),
            _ => Err(SqlError::unsupported(format_args!("time zone \"{name}\""))),
        }
    }

    /// Whether it is UTC.
    pub fn is_utc(self) -> bool {
        self == Self::UTC
    }

    /// What the zone's clocks show at an instant.
    pub fn to_local(self, instant: i64) -> Result<i64, SqlError> {
        Ok(instant.saturating_add(self.offset(instant)?))
    }

    /// The instant at which the zone's clocks show `local`. As in PostgreSQL, a time that is skipped
    /// has the offset from before the change, and one that is repeated has the offset from after it.
    pub fn to_utc(self, local: i64) -> Result<i64, SqlError> {
        let after = self.offset(local.saturating_add(DAY))?;
        if self.offset(local - after)? == after {
            return Ok(local - after);
        }
        Ok(local - self.offset(local - DAY)?)
    }

    /// How many microseconds it is east of UTC at an instant.
    pub(crate) fn offset(self, instant: i64) -> Result<i64, SqlError> {
        match self {
            Self::Fixed(offset) => Ok(offset),
            Self::Named(zone) => {
                Ok(i64::from(rule_at(zone, instant)?.fix().local_minus_utc()) * SECOND)
            }
        }
    }
}

pub(super) fn in_database(name: &str) -> Option<Tz> {
    let is_named = |zone: &Tz| zone.name().eq_ignore_ascii_case(name);
    (name.parse().ok()).or_else(|| TZ_VARIANTS.iter().copied().find(is_named))
}

pub(super) fn rule_at(zone: Tz, instant: i64) -> Result<TzOffset, SqlError> {
    let at = DateTime::from_timestamp_micros(instant).and_then(|at| listed_twin(at.naive_utc()));
    let at = at.ok_or_else(|| SqlError::new("22008", "timestamp out of range"))?;
    Ok(zone.offset_from_utc_datetime(&at))
}

/// For a time after 2099, the same time of a listed year whose dates have the same weekdays from March on.
fn listed_twin(at: NaiveDateTime) -> Option<NaiveDateTime> {
    if at.year() < LAST_YEARS.end {
        return Some(at);
    }
    let march = |year| NaiveDate::from_ymd_opt(year, 3, 1);
    let own = march(at.year())?;
    let twin = (LAST_YEARS.filter_map(march)).find(|twin| twin.weekday() == own.weekday())?;
    Some(at - (own - twin))
}
