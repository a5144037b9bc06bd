//! Time zones, by their names in the IANA database that is compiled into the program.
//!
//! Abbreviations and bare offsets are refused: PostgreSQL reads `CET` as a fixed offset, and `+02`
//! as two hours *west*, which is seldom what was meant.

use std::ops::Range;

use chrono::{DateTime, Offset, TimeZone};
use chrono_tz::{TZ_VARIANTS, Tz};

use crate::SqlError;
use crate::interval::{DAY, SECOND};

/// The years 1970 to 2099. Builds of the database differ on earlier times, and ours lists no later ones.
const KNOWN: Range<i64> = -DAY..47_482 * DAY;

/// A time zone.
#[derive(Clone, Copy, Debug)]
pub struct Zone(Option<Tz>);

impl Zone {
    /// The zone with this name, in any case.
    pub fn named(name: &str) -> Result<Self, SqlError> {
        let is = |known: &str| known.eq_ignore_ascii_case(name);
        if ["UTC", "Z", "GMT", "Etc/UTC"].into_iter().any(is) {
            return Ok(Self(None));
        }
        let found = name.parse().ok();
        let found = found.or_else(|| TZ_VARIANTS.iter().copied().find(|zone| is(zone.name())));
        match found {
            Some(zone) if name.contains('/') => Ok(Self(Some(zone))),
            _ => Err(SqlError::unsupported(format_args!("time zone \"{name}\""))),
        }
    }

    /// Whether it is UTC.
    pub fn is_utc(self) -> bool {
        self.0.is_none()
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

    fn offset(self, instant: i64) -> Result<i64, SqlError> {
        let Some(zone) = self.0 else { return Ok(0) };
        let at = DateTime::from_timestamp_micros(instant).filter(|_| KNOWN.contains(&instant));
        let at = at.ok_or_else(|| {
            SqlError::unsupported(format_args!(
                "time zone \"{zone}\" before 1970 or after 2099"
            ))
        })?;
        let offset = zone.offset_from_utc_datetime(&at.naive_utc()).fix();
        Ok(i64::from(offset.local_minus_utc()) * SECOND)
    }
}
