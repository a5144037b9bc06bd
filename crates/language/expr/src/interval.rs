//! Lengths of time. As in PostgreSQL, months, days and microseconds are kept apart, because a month
//! has no fixed length until it is added to a date.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::SqlError;

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;
/// What PostgreSQL counts a month as when it has no date to go by.
pub(crate) const DAYS_PER_MONTH: i32 = 30;

/// An INTERVAL. Each field has its own sign.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Interval {
    /// Twelve of them print as a year.
    pub months: i32,
    /// Calendar days.
    pub days: i32,
    /// The time beyond those, which may be more than a day.
    pub micros: i64,
}

impl Interval {
    /// The microseconds by which intervals are compared, with 30 days to a month.
    pub fn span(self) -> i128 {
        let days = i128::from(self.months) * i128::from(DAYS_PER_MONTH) + i128::from(self.days);
        days * i128::from(DAY) + i128::from(self.micros)
    }

    /// Whole days, and what is left of `micros`. This is what one timestamp minus another gives.
    pub fn of_micros(micros: i64) -> Self {
        Self {
            months: 0,
            days: (micros / DAY) as i32,
            micros: micros % DAY,
        }
    }

    /// Its length in microseconds, if it has no months.
    pub fn fixed_micros(self) -> Option<i64> {
        i64::try_from(self.span()).ok().filter(|_| self.months == 0)
    }

    pub(crate) fn checked_add(self, other: Self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_add(other.months)?,
            days: self.days.checked_add(other.days)?,
            micros: self.micros.checked_add(other.micros)?,
        })
    }

    pub(crate) fn checked_neg(self) -> Option<Self> {
        Some(Self {
            months: self.months.checked_neg()?,
            days: self.days.checked_neg()?,
            micros: self.micros.checked_neg()?,
        })
    }

    /// Multiplies or divides each field. A fraction of a month becomes days, and a fraction of a
    /// day becomes time; each is first rounded to six places, as PostgreSQL rounds it.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Option<Self> {
        const DAY_SECONDS: f64 = (DAY / SECOND) as f64;
        let six_places = |number: f64| (number * 1e6).round_ties_even() / 1e6;
        let whole = |number: f64| {
            (f64::from(i32::MIN)..=f64::from(i32::MAX))
                .contains(&number)
                .then_some(number as i32)
        };
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        let month_days = six_places(months.fract() * f64::from(DAYS_PER_MONTH));
        let seconds = six_places((days.fract() + month_days - month_days.trunc()) * DAY_SECONDS);
        let carried_days = (seconds / DAY_SECONDS).trunc();
        let seconds = seconds - carried_days * DAY_SECONDS;
        let micros = (scale(self.micros as f64) + seconds * 1e6).round_ties_even();
        Some(Self {
            months: whole(months)?,
            days: whole(days)?.checked_add(whole(carried_days + month_days.trunc())?)?,
            micros: (i64::MIN as f64..i64::MAX as f64)
                .contains(&micros)
                .then_some(micros as i64)?,
        })
    }

    pub(crate) fn out_of_range() -> SqlError {
        SqlError::new("22008", "interval out of range")
    }
}

impl Interval {
    /// Its text under `IntervalStyle = iso_8601`, such as `P1Y2DT3.5S`.
    pub(crate) fn iso_8601(self) -> String {
        let fields = |fields: &[(i64, char)]| {
            let shown = fields.iter().filter(|(count, _)| *count != 0);
            String::from_iter(shown.map(|(count, unit)| format!("{count}{unit}")))
        };
        let (months, micros) = (i64::from(self.months), self.micros);
        let date = fields(&[
            (months / 12, 'Y'),
            (months % 12, 'M'),
            (self.days.into(), 'D'),
        ]);
        let mut time = fields(&[(micros / HOUR, 'H'), (micros % HOUR / MINUTE, 'M')]);
        if micros % MINUTE != 0 || (date.is_empty() && time.is_empty()) {
            time += &format!("{}S", (micros % MINUTE) as f64 / SECOND as f64);
        }
        format!("P{date}{}{time}", if time.is_empty() { "" } else { "T" })
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fields = [
            (self.months / 12, "year"),
            (self.months % 12, "mon"),
            (self.days, "day"),
        ];
        // A positive field shows its sign only after a negative one.
        let (mut space, mut plus) = ("", "");
        for (count, unit) in fields.into_iter().filter(|&(count, _)| count != 0) {
            let sign = if count > 0 { plus } else { "" };
            let plural = if count == 1 { "" } else { "s" };
            write!(f, "{space}{sign}{count} {unit}{plural}")?;
            (space, plus) = (" ", if count < 0 { "+" } else { "" });
        }
        if self.micros == 0 && !space.is_empty() {
            return Ok(());
        }
        write!(f, "{space}{}", if self.micros < 0 { "-" } else { plus })?;
        crate::text::write_clock(f, self.micros.unsigned_abs())
    }
}
