//! A session's time zone: its names, and how values are read, printed and converted in it.
//!
//! [`Value`]'s own methods do all that in UTC. Those here differ from them only for a TIMESTAMPTZ,
//! and for the text of an INTERVAL if the session has chosen another style.

use std::borrow::Cow;
use std::sync::Arc;

use super::Zone;
use super::time::checked_micros;
use super::zone::{in_database, rule_at};
use crate::interval::{HOUR, MINUTE, SECOND};
use crate::text::{local_time, offset_text};
use crate::{Element, SqlError, Type, Value};

/// The database's names for zones that have always been UTC, without their `Etc/`.
const NAMES_OF_UTC: [&str; 9] = [
    "UTC",
    "UCT",
    "Universal",
    "Zulu",
    "GMT",
    "GMT0",
    "GMT+0",
    "GMT-0",
    "Greenwich",
];
/// A time with a greater offset could not be read back.
const OFFSET_LIMIT: i64 = 16 * HOUR;

/// The value of a session's setting `TimeZone`, with its `IntervalStyle`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SessionZone {
    /// `None` is `UTC`.
    name: Option<Arc<str>>,
    pub(super) rules: Zone,
    pub(super) has_iso_intervals: bool,
}

impl Default for SessionZone {
    fn default() -> Self {
        Self::UTC
    }
}

impl SessionZone {
    /// The zone of a session that has chosen none, and of every materialized view.
    pub const UTC: Self = Self {
        name: None,
        rules: Zone::UTC,
        has_iso_intervals: false,
    };

    /// Reads a name of the database, a number of hours east, or an offset as POSIX writes it, in
    /// which `GMT-02:00` is two hours east.
    pub fn named(name: &str) -> Result<Self, SqlError> {
        if name == "UTC" {
            return Ok(Self::UTC);
        }
        let (name, rules) = match (in_database(name), name.parse::<f64>()) {
            (Some(zone), _) => (zone.name().into(), rules_of(zone.name())),
            (_, Ok(hours)) if hours.is_finite() => {
                return Self::east(((hours * 3600.0) as i64).saturating_mul(SECOND));
            }
            _ => (name.to_ascii_uppercase().into(), rules_of(name)),
        };
        let (name, rules) = (Some(name), rules?);
        Ok(Self {
            name,
            rules,
            ..Self::UTC
        })
    }

    /// The same, with intervals printed as ISO 8601 has them, or else as PostgreSQL does by default.
    pub fn with_iso_intervals(self, has_iso_intervals: bool) -> Self {
        Self {
            has_iso_intervals,
            ..self
        }
    }

    /// The zone that is always so many microseconds east of UTC.
    pub fn east(micros: i64) -> Result<Self, SqlError> {
        let east = offset_text(micros);
        let west = if micros < 0 { '+' } else { '-' };
        Self::named(&format!("<{east}>{west}{}", &east[1..]))
    }

    /// As `SHOW TimeZone` gives it.
    pub fn name(&self) -> &str {
        self.name.as_deref().unwrap_or("UTC")
    }

    /// Whether its clocks always show UTC.
    pub fn is_utc(&self) -> bool {
        self.rules.is_utc()
    }

    /// Whether values of this type are read and printed otherwise than by default.
    pub fn affects(&self, ty: Type) -> bool {
        (has_zone(ty) && !self.is_utc()) || (self.has_iso_intervals && has_intervals(ty))
    }

    /// As [`Value::parse`].
    pub fn parse(&self, text: &str, ty: Type) -> Result<Value, SqlError> {
        Value::parse_in(text, ty, self.rules)
    }

    /// As [`Value::printed_as`].
    pub fn printed<'a>(&self, value: &'a Value, ty: Type) -> Cow<'a, Value> {
        match self.affects(ty) {
            true if has_intervals(ty) => Cow::Owned(iso_intervals(value)),
            true => Cow::Owned(printed(value, self.rules)),
            false => value.printed_as(ty),
        }
    }

    /// As [`Value::cast`].
    pub fn cast(&self, value: &Value, ty: Type) -> Result<Value, SqlError> {
        match self.has_iso_intervals && holds_texts(ty) {
            true => cast(&iso_intervals(value), ty, self.rules),
            false => cast(value, ty, self.rules),
        }
    }
}

pub(super) fn has_zone(ty: Type) -> bool {
    matches!(ty, Type::TimestampTz | Type::Array(Element::TimestampTz))
}

pub(super) fn has_intervals(ty: Type) -> bool {
    ty.element().unwrap_or(ty) == Type::Interval
}

pub(super) fn holds_texts(ty: Type) -> bool {
    ty.element().unwrap_or(ty).is_string()
}

/// `value`, with the ISO 8601 text of each INTERVAL in its place.
pub(super) fn iso_intervals(value: &Value) -> Value {
    match value {
        Value::Interval(interval) => interval.iso_8601().as_str().into(),
        Value::Array(items) => Value::Array(items.iter().map(iso_intervals).collect()),
        other => other.clone(),
    }
}

/// The zone that has this [name](SessionZone::name).
pub(super) fn rules_of(name: &str) -> Result<Zone, SqlError> {
    match name.parse() {
        Ok(_) if NAMES_OF_UTC.contains(&name.trim_start_matches("Etc/")) => Ok(Zone::UTC),
        Ok(zone) => Ok(Zone::Named(zone)),
        Err(_) => posix(name)
            .map(|(_, east)| Zone::Fixed(east))
            .ok_or_else(|| {
                let message = format!("invalid value for parameter \"TimeZone\": \"{name:.100}\"");
                SqlError::new("22023", message)
            }),
    }
}

/// What the zone with this [name](SessionZone::name) is called at an instant, such as `CEST`.
pub(super) fn abbreviation(name: &str, instant: i64) -> Result<String, SqlError> {
    match name.parse() {
        Ok(zone) => Ok(rule_at(zone, instant)?.to_string()),
        Err(_) => Ok(posix(name).unwrap_or_default().0.into()),
    }
}

/// The abbreviation of a POSIX zone without summer time, and its microseconds east.
fn posix(name: &str) -> Option<(&str, i64)> {
    let (abbreviation, west) = match name.strip_prefix('<') {
        Some(quoted) => quoted.split_once('>')?,
        None => name.split_at(name.find(|it: char| !it.is_ascii_alphabetic())?),
    };
    let mut fields = west.strip_prefix(['+', '-']).unwrap_or(west).split(':');
    let mut size = 0;
    for (unit, field) in [HOUR, MINUTE, SECOND].into_iter().zip(&mut fields) {
        let count = field.parse::<u8>().ok();
        size += unit * i64::from(count.filter(|it| *it < 60 && !field.starts_with('+'))?);
    }
    let is_valid = fields.next().is_none() && size < OFFSET_LIMIT && abbreviation.len() < 256;
    is_valid.then_some((
        abbreviation,
        if west.starts_with('-') { size } else { -size },
    ))
}

/// `value`, with the text of each TIMESTAMPTZ in its place.
pub(super) fn printed(value: &Value, zone: Zone) -> Value {
    match value {
        Value::TimestampTz(at) if let Ok(offset) = zone.offset(*at) => {
            local_time(*at, offset).as_str().into()
        }
        Value::Array(items) => Value::Array(items.iter().map(|it| printed(it, zone)).collect()),
        other => other.clone(),
    }
}

pub(super) fn cast(value: &Value, ty: Type, zone: Zone) -> Result<Value, SqlError> {
    match (value, ty) {
        (Value::Text(text), _) if has_zone(ty) => Value::parse_in(text, ty, zone),
        (Value::TimestampTz(_) | Value::Array(_), _) if ty.is_string() => {
            printed(value, zone).cast(ty)
        }
        (Value::TimestampTz(at), Type::Date | Type::Timestamp) => {
            Value::Timestamp(checked_micros(Some(zone.to_local(*at)?))?).cast(ty)
        }
        (Value::Date(_), Type::TimestampTz) => cast(&value.cast(Type::Timestamp)?, ty, zone),
        (Value::Timestamp(at), Type::TimestampTz) => {
            checked_micros(Some(zone.to_utc(checked_micros(Some(*at))?)?)).map(Value::TimestampTz)
        }
        (Value::Array(items), Type::Array(element)) => {
            let items = items.iter().map(|item| cast(item, element.ty(), zone));
            items.collect::<Result<_, _>>().map(Value::Array)
        }
        _ => value.cast(ty),
    }
}
