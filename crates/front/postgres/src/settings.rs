//! A session's settings.
//!
//! Few of them change anything. The others are remembered so that drivers can set and show them.
//! Those that describe what the server sends keep their values, so a driver is never misled.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_client::{Asker, KEEP_ABOVE};
use skewproof_query::SqlError;

use crate::activity::Oversight;

const CHANGED_LIMIT: usize = 200;
const LENGTH_LIMIT_BYTES: usize = 1_000;
/// `on`, `off`, or the cost in rows from which a read that repeats is kept.
const KEEP_READS: &str = "keep_reads";

/// Sent to every client at the start. They cannot be changed.
const FIXED: &[(&str, &str)] = &[
    (
        "server_version",
        concat!("16.0 (Skewproof ", env!("CARGO_PKG_VERSION"), ")"),
    ),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("IntervalStyle", "postgres"),
    ("TimeZone", "UTC"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("in_hot_standby", "off"),
    ("jit", "off"),
];

const DEFAULTS: &[(&str, &str)] = &[
    ("application_name", ""),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "1"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    (KEEP_READS, "on"),
    ("lc_collate", "C"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("search_path", "public"),
    ("server_version_num", "160000"),
    ("session_authorization", "skewproof"),
    ("statement_timeout", "0"),
];

/// Values by lower-case name.
#[derive(Clone, Default)]
pub(crate) struct Settings {
    /// The number by which the client knows this session, and cancels its statements.
    pub process_id: i32,
    /// This follows from the login, and no statement can change it.
    pub oversight: Oversight,
    at_start: BTreeMap<String, String>,
    changed: BTreeMap<String, String>,
}

/// Whether PostgreSQL would read or print values in another way under this setting, which we never do.
fn changes_answers(name: &str, value: &str) -> bool {
    let is_one_of = |allowed: &[&str]| allowed.contains(&value) || value == "default";
    !match name {
        "timezone" => is_one_of(&["utc", "etc/utc", "gmt", "0", "+00:00", "local"]),
        "datestyle" => !["sql", "postgres", "german"]
            .iter()
            .any(|style| value.contains(style)),
        "intervalstyle" => is_one_of(&["postgres"]),
        "standard_conforming_strings" | "array_nulls" => is_one_of(&["on", "true"]),
        "transform_null_equals" => is_one_of(&["off", "false"]),
        "extra_float_digits" => is_one_of(&["1", "2", "3"]),
        _ => true,
    }
}

/// What a value of `keep_reads` means, if it is valid.
fn keep_above(value: &str) -> Option<Option<u64>> {
    match value {
        "on" => Some(Some(KEEP_ABOVE)),
        "off" => Some(None),
        rows => rows.parse().ok().map(Some),
    }
}

impl Settings {
    /// The settings of a client that sent `parameters` with its greeting.
    pub fn new(parameters: Vec<(String, String)>) -> Result<Self, SqlError> {
        let mut settings = Self::default();
        for (name, value) in parameters {
            match name.as_str() {
                "user" => settings.set("session_authorization", Some(value))?,
                "options" => {
                    for (name, value) in value.split(' ').filter_map(|word| word.split_once('=')) {
                        let name = name.trim_start_matches("-c").trim_start_matches("--");
                        settings.set(name, Some(value.to_owned()))?;
                    }
                }
                // Drivers such as JDBC send their machine's zone unasked, so they only get a warning.
                _ if name.eq_ignore_ascii_case("timezone") => {}
                _ => settings.set(&name, Some(value))?,
            }
        }
        Ok(Self {
            at_start: settings.changed,
            ..Self::default()
        })
    }

    /// What to tell a client whose greeting asked for a zone other than UTC.
    pub fn zone_warning(parameters: &[(String, String)]) -> Option<SqlError> {
        let mut parameters = parameters.iter();
        let (_, zone) = parameters.rfind(|(name, _)| name.eq_ignore_ascii_case("timezone"))?;
        changes_answers("timezone", &zone.to_lowercase()).then(|| {
            let message = format!("time zone \"{zone}\" is ignored: the session's zone is UTC");
            SqlError::new("01000", message)
        })
    }

    pub fn reported() -> &'static [(&'static str, &'static str)] {
        FIXED
    }

    /// Every setting's name and value.
    pub fn all(&self) -> impl Iterator<Item = (&str, &str)> {
        let built_in = FIXED.iter().chain(DEFAULTS).map(|(name, _)| *name);
        let chosen = self.at_start.keys().chain(self.changed.keys());
        let mut names: Vec<_> = built_in.chain(chosen.map(String::as_str)).collect();
        names.sort_by_key(|name| name.to_lowercase());
        names.dedup_by_key(|name| name.to_lowercase());
        (names.into_iter()).filter_map(|name| Some((name, self.get(name).ok()?)))
    }

    pub fn get(&self, name: &str) -> Result<&str, SqlError> {
        let name = name.to_lowercase();
        let built_in = |table: &[(&str, &'static str)]| {
            table
                .iter()
                .find(|(known, _)| known.eq_ignore_ascii_case(&name))
                .map(|entry| entry.1)
        };
        let chosen = self
            .changed
            .get(&name)
            .or(self.at_start.get(&name))
            .map(String::as_str);
        built_in(FIXED)
            .or(chosen)
            .or(built_in(DEFAULTS))
            .ok_or_else(|| {
                SqlError::new(
                    "42704",
                    format!("unrecognized configuration parameter \"{name}\""),
                )
            })
    }

    /// Changes a setting, or with `None` restores it.
    pub fn set(&mut self, name: &str, value: Option<String>) -> Result<(), SqlError> {
        let name = name.to_lowercase();
        let Some(value) = value else {
            self.changed.remove(&name);
            return Ok(());
        };
        let lower = value.to_lowercase();
        if changes_answers(&name, &lower) {
            return Err(SqlError::unsupported(format_args!("{name} = '{value}'")));
        }
        let checked = match name.as_str() {
            "statement_timeout"
            | "idle_in_transaction_session_timeout"
            | "idle_session_timeout" => duration(&lower).map(|_| lower),
            KEEP_READS => keep_above(&lower).map(|_| lower),
            "default_transaction_isolation" => Some(lower),
            "default_transaction_read_only" => match lower.as_str() {
                "on" | "true" | "yes" | "1" => Some("on".into()),
                "off" | "false" | "no" | "0" => Some("off".into()),
                _ => None,
            },
            _ => (name.len() + value.len() <= LENGTH_LIMIT_BYTES).then_some(value),
        };
        let invalid = || SqlError::new("22023", format!("invalid value for parameter \"{name}\""));
        let value = checked.ok_or_else(invalid)?;
        if self.changed.len() >= CHANGED_LIMIT && !self.changed.contains_key(&name) {
            return Err(SqlError::new("54000", "too many settings"));
        }
        self.changed.insert(name, value);
        Ok(())
    }

    pub fn reset(&mut self) {
        self.changed.clear();
    }

    /// Whose reads these are, and which of them to keep.
    pub fn asker(&self) -> Asker {
        let user = match &self.oversight {
            Oversight::User(name) => name.clone(),
            _ => self.get("session_authorization").unwrap_or_default().into(),
        };
        let keep_above = self.get(KEEP_READS).ok().and_then(keep_above).flatten();
        Asker { user, keep_above }
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        self.timeout("statement_timeout")
    }

    /// The value of a setting that is a time limit, unless it is off.
    pub fn timeout(&self, name: &str) -> Option<Duration> {
        duration(self.get(name).ok()?).filter(|limit| !limit.is_zero())
    }
}

fn duration(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(
        text.find(|c: char| !c.is_ascii_digit())
            .unwrap_or(text.len()),
    );
    let unit_ms = match unit.trim() {
        "" | "ms" => 1,
        "s" => 1_000,
        "min" => 60_000,
        "h" => 3_600_000,
        _ => return None,
    };
    Some(Duration::from_millis(
        u64::from(number.parse::<u32>().ok()?) * unit_ms,
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reset_returns_to_the_value_from_the_greeting() {
        let greeting = vec![("options".into(), "-c statement_timeout=2s".into())];
        let mut settings = Settings::new(greeting).unwrap();
        settings.set("statement_timeout", Some("0".into())).unwrap();
        assert_eq!(settings.statement_timeout(), None);
        settings.set("Statement_Timeout", None).unwrap();
        assert_eq!(settings.statement_timeout(), Some(Duration::from_secs(2)));
        assert!(
            settings
                .set("statement_timeout", Some("soon".into()))
                .is_err()
        );
    }
}
