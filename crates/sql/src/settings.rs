//! A session's settings.
//!
//! Few of them change anything. The others are remembered so that drivers can set and show them.
//! Those that describe what the server sends keep their values, so a driver is never misled.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_query::SqlError;

const CHANGED_LIMIT: usize = 200;
const LENGTH_LIMIT_BYTES: usize = 1_000;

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
];

const DEFAULTS: &[(&str, &str)] = &[
    ("application_name", ""),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "1"),
    ("lc_collate", "C"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("search_path", "public"),
    ("server_version_num", "160000"),
    ("session_authorization", "skewproof"),
    ("statement_timeout", "0"),
];

/// Values by lower-case name.
#[derive(Default)]
pub(crate) struct Settings {
    at_start: BTreeMap<String, String>,
    changed: BTreeMap<String, String>,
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
                _ => settings.set(&name, Some(value))?,
            }
        }
        Ok(Self {
            at_start: settings.changed,
            changed: BTreeMap::new(),
        })
    }

    pub fn reported() -> &'static [(&'static str, &'static str)] {
        FIXED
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
        let checked = match name.as_str() {
            "statement_timeout" => duration(&lower).map(|_| lower),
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

    pub fn statement_timeout(&self) -> Option<Duration> {
        duration(self.get("statement_timeout").ok()?).filter(|limit| !limit.is_zero())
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
