//! A session's settings.
//!
//! Few of them change anything. The others are remembered so that drivers can set and show them.
//! Those that describe what the server sends keep their values, so a driver is never misled.
//!
//! As in PostgreSQL, a change belongs to its transaction. Outside BEGIN, that is all the statements
//! up to the next ReadyForQuery.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_gateway::{Asker, KEEP_ABOVE};
use skewproof_query::{SessionZone, SqlError};
use skewproof_sql::ast::TransactionIsolationLevel;

use crate::activity::Oversight;
use crate::cursor_list::CursorList;
use crate::search_path::SearchPath;
use crate::startup_options;

const CHANGED_LIMIT: usize = 200;
const LENGTH_LIMIT_BYTES: usize = 1_000;
/// `on`, `off`, or the cost in rows from which a read that repeats is kept.
const KEEP_READS: &str = "keep_reads";
pub(crate) const INTERVAL_STYLE: &str = "IntervalStyle";
pub(crate) const TIME_ZONE: &str = "TimeZone";

/// Sent to every client at the start. They cannot be changed.
const FIXED: &[(&str, &str)] = &[
    (
        "server_version",
        concat!("16.0 (Skewproof ", env!("CARGO_PKG_VERSION"), ")"),
    ),
    ("server_encoding", "UTF8"),
    ("client_encoding", "UTF8"),
    ("DateStyle", "ISO, MDY"),
    ("integer_datetimes", "on"),
    ("standard_conforming_strings", "on"),
    ("in_hot_standby", "off"),
    ("jit", "off"),
];

// The three timeouts gain an end to runaway statements and forgotten sessions, and
// `default_transaction_read_only` a guard against writes by mistake; none of that was measured.
// They are off as in PostgreSQL, which clients expect. Turn them on for sessions that people type
// in, or that a pool may abandon. See journal/connections.md and journal/sql-sessions.md.
const DEFAULTS: &[(&str, &str)] = &[
    ("application_name", ""),
    ("default_transaction_isolation", "read committed"),
    ("default_transaction_read_only", "off"),
    ("extra_float_digits", "1"),
    ("idle_in_transaction_session_timeout", "0"),
    ("idle_session_timeout", "0"),
    (INTERVAL_STYLE, "postgres"),
    (KEEP_READS, "on"),
    ("lc_collate", "C"),
    ("max_identifier_length", "63"),
    ("max_index_keys", "32"),
    ("search_path", "public"),
    ("server_version_num", "160000"),
    ("session_authorization", "skewproof"),
    ("statement_timeout", "0"),
    (TIME_ZONE, "UTC"),
];

/// Values by lower-case name.
#[derive(Clone, Default)]
pub(crate) struct Settings {
    /// The number by which the client knows this session, and cancels its statements.
    pub process_id: i32,
    /// This follows from the login, and no statement can change it.
    pub oversight: Oversight,
    /// Kept by the connection, whatever happens to the settings.
    pub cursors: CursorList,
    /// So does this: whether the user may see a stream's records, as one who can create views could anyway.
    pub reads_records: bool,
    at_start: BTreeMap<String, String>,
    changed: BTreeMap<String, String>,
    /// Present once the current transaction has changed a setting.
    pending: Option<Pending>,
}

/// What `changed` becomes when the transaction ends.
#[derive(Clone)]
struct Pending {
    if_committed: BTreeMap<String, String>,
    if_rolled_back: BTreeMap<String, String>,
}

/// Whether PostgreSQL would read or print values in another way under this setting, which we never do.
fn changes_answers(name: &str, value: &str) -> bool {
    let is_one_of = |allowed: &[&str]| allowed.contains(&value) || value == "default";
    !match name {
        "datestyle" => !["sql", "postgres", "german"]
            .iter()
            .any(|style| value.contains(style)),
        "intervalstyle" => is_one_of(&["postgres", "iso_8601"]),
        "standard_conforming_strings" | "array_nulls" => is_one_of(&["on", "true"]),
        "client_encoding" => {
            // PostgreSQL ignores the rest. asyncpg sends quotes, which a pool passes on.
            let name = value.replace(|it: char| !it.is_ascii_alphanumeric(), "");
            ["utf8", "unicode", "sqlascii", "default"].contains(&name.as_str())
        }
        "transform_null_equals" | "quote_all_identifiers" => is_one_of(&["off", "false"]),
        "extra_float_digits" => is_one_of(&["1", "2", "3"]),
        "role" => is_one_of(&["none"]),
        // Whoever names only schemas that we lack expects other relations than ours.
        "search_path" => {
            value.trim().trim_matches('"').is_empty()
                || !SearchPath::parse(value).schemas().is_empty()
        }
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
                    for (name, value) in startup_options::parse(&value)? {
                        settings.set(&name, Some(value))?;
                    }
                }
                // The greeting's answer names the encoding, and clients then use that.
                _ if name.eq_ignore_ascii_case("client_encoding") => {}
                _ => settings.set(&name, Some(value))?,
            }
        }
        Ok(Self {
            at_start: settings.changed,
            ..Self::default()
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
        let name = match name
            .bytes()
            .all(|it| it.is_ascii() && !it.is_ascii_uppercase())
        {
            true => Cow::Borrowed(name),
            false => Cow::Owned(name.to_lowercase()),
        };
        let built_in = |table: &[(&str, &'static str)]| {
            table
                .iter()
                .find(|(known, _)| known.eq_ignore_ascii_case(&name))
                .map(|entry| entry.1)
        };
        built_in(FIXED)
            .or_else(|| self.chosen(&name))
            .or_else(|| built_in(DEFAULTS))
            .ok_or_else(|| {
                SqlError::new(
                    "42704",
                    format!("unrecognized configuration parameter \"{name}\""),
                )
            })
    }

    /// Changes a setting, or with `None` restores it.
    pub fn set(&mut self, name: &str, value: Option<String>) -> Result<(), SqlError> {
        self.set_local(name, value)?;
        let name = name.to_lowercase();
        let value = self.changed.get(&name).cloned();
        store(&mut self.pending().if_committed, name, value)
    }

    /// The same, but only until the transaction ends.
    pub fn set_local(&mut self, name: &str, value: Option<String>) -> Result<(), SqlError> {
        let name = name.to_lowercase();
        let value = value.map(|it| Self::checked(&name, it)).transpose()?;
        self.pending();
        store(&mut self.changed, name, value)
    }

    /// About the memory that a clone takes.
    pub fn bytes(&self) -> usize {
        let pending = (self.pending.iter()).flat_map(|it| [&it.if_committed, &it.if_rolled_back]);
        let entries = pending.chain([&self.at_start, &self.changed]).flatten();
        (entries.map(|(name, value)| 4 * size_of::<String>() + name.len() + value.len())).sum()
    }

    /// Ends the transaction, and keeps its changes unless they were local.
    pub fn commit(&mut self) {
        if let Some(pending) = self.pending.take() {
            self.changed = pending.if_committed;
        }
    }

    /// Ends the transaction, and undoes its changes.
    pub fn roll_back(&mut self) {
        if let Some(pending) = self.pending.take() {
            self.changed = pending.if_rolled_back;
        }
    }

    /// Must be called before the transaction's first change.
    fn pending(&mut self) -> &mut Pending {
        self.pending.get_or_insert_with(|| Pending {
            if_committed: self.changed.clone(),
            if_rolled_back: self.changed.clone(),
        })
    }

    /// A value in the form in which it is kept, unless the setting cannot have it.
    fn checked(name: &str, value: String) -> Result<String, SqlError> {
        let lower = value.to_lowercase();
        if changes_answers(name, &lower) {
            return Err(SqlError::unsupported(format_args!("{name} = '{value}'")));
        }
        let checked = match name {
            "statement_timeout"
            | "idle_in_transaction_session_timeout"
            | "idle_session_timeout" => duration(&lower).map(|_| lower),
            "timezone" => Some(SessionZone::named(&value)?.name().into()),
            "intervalstyle" => Some(lower.replace("default", "postgres")),
            KEEP_READS => keep_above(&lower).map(|_| lower),
            "default_transaction_isolation" => isolation_level(&lower).map(|_| lower),
            "default_transaction_read_only" => {
                boolean(&lower).map(|is_on| if is_on { "on" } else { "off" }.into())
            }
            _ => (name.len() + value.len() <= LENGTH_LIMIT_BYTES).then_some(value),
        };
        checked.ok_or_else(|| invalid_value(name))
    }

    pub fn reset(&mut self) {
        self.pending().if_committed.clear();
        self.changed.clear();
    }

    /// Resets for good, so that no later error brings back the settings of a pool's last borrower.
    pub fn discard(&mut self) {
        self.reset();
        self.commit();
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

    /// The value of the setting with this lower-case name, unless the client has left it as it was.
    pub fn chosen(&self, name: &str) -> Option<&str> {
        (self.changed.get(name).or(self.at_start.get(name))).map(String::as_str)
    }

    pub fn zone(&self) -> SessionZone {
        let zone = self.chosen("timezone").map(SessionZone::named);
        let zone = zone.and_then(Result::ok).unwrap_or_default();
        zone.with_iso_intervals(self.chosen("intervalstyle") == Some("iso_8601"))
    }

    pub fn search_path(&self) -> SearchPath {
        SearchPath::parse(self.get("search_path").unwrap_or_default())
    }

    pub fn statement_timeout(&self) -> Option<Duration> {
        self.timeout("statement_timeout")
    }

    /// The value of a setting that is a time limit, unless it is off.
    pub fn timeout(&self, name: &str) -> Option<Duration> {
        duration(self.get(name).ok()?).filter(|limit| !limit.is_zero())
    }
}

fn store(
    values: &mut BTreeMap<String, String>,
    name: String,
    value: Option<String>,
) -> Result<(), SqlError> {
    match value {
        Some(_) if values.len() >= CHANGED_LIMIT && !values.contains_key(&name) => {
            return Err(SqlError::new("54000", "too many settings"));
        }
        Some(value) => values.insert(name, value),
        None => values.remove(&name),
    };
    Ok(())
}

pub(crate) fn invalid_value(name: &str) -> SqlError {
    SqlError::new("22023", format!("invalid value for parameter \"{name}\""))
}

pub(crate) fn isolation_level(text: &str) -> Option<TransactionIsolationLevel> {
    match text {
        "read uncommitted" => Some(TransactionIsolationLevel::ReadUncommitted),
        "read committed" => Some(TransactionIsolationLevel::ReadCommitted),
        "repeatable read" => Some(TransactionIsolationLevel::RepeatableRead),
        "serializable" => Some(TransactionIsolationLevel::Serializable),
        _ => None,
    }
}

pub(crate) fn boolean(text: &str) -> Option<bool> {
    match text {
        "on" | "true" | "yes" | "1" => Some(true),
        "off" | "false" | "no" | "0" => Some(false),
        _ => None,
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
