//! How to reach Kafka: addresses, and the operator's settings for TLS and SASL.

use std::fmt;
use std::path::Path;

use crate::LogError;

/// The prefixes of the settings that an operator may change. Others are refused, because the log's
/// guarantees depend on some of them.
const OPEN_SETTINGS: [&str; 6] = [
    "security.protocol",
    "ssl.",
    "enable.ssl.",
    "sasl.",
    "client.id",
    "socket.connection.setup.timeout.ms",
];

/// A Kafka cluster.
#[derive(Clone)]
pub struct Brokers {
    /// Comma-separated `host:port`s.
    pub addresses: String,
    /// Names and values for librdkafka. They may hold passwords.
    pub settings: Vec<(String, String)>,
}

impl Brokers {
    /// Takes settings from a file of `name=value` lines, if there is one. `#` starts a comment line.
    pub fn new(addresses: String, settings: Option<&Path>) -> Result<Self, LogError> {
        let read = |path: &Path| {
            let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
            text.and_then(|text| parse(&text))
                .map_err(|reason| LogError::Misconfigured(format!("{}: {reason}", path.display())))
        };
        Ok(Self {
            addresses,
            settings: settings.map(read).transpose()?.unwrap_or_default(),
        })
    }
}

fn parse(text: &str) -> Result<Vec<(String, String)>, String> {
    let is_open = |name: &str| OPEN_SETTINGS.iter().any(|start| name.starts_with(start));
    let lines = text.lines().map(str::trim).zip(1..);
    lines
        .filter(|(line, _)| !line.is_empty() && !line.starts_with('#'))
        .map(|(line, number)| match line.split_once('=') {
            Some((name, value)) if is_open(name) => {
                let (name, value) = (name.trim(), value.trim());
                try_setting(name, value).map_err(|why| format!("line {number}: {why}"))?;
                Ok((name.into(), value.into()))
            }
            _ => Err(format!(
                "line {number}: expected name=value, with a name that starts with one of {OPEN_SETTINGS:?}"
            )),
        })
        .collect()
}

/// Settings are tried here, one at a time, because the client's own error for a bad one quotes its
/// value, which may be a password.
#[cfg(feature = "kafka")]
fn try_setting(name: &str, value: &str) -> Result<(), String> {
    use rdkafka::{ClientConfig, error::KafkaError};
    match ClientConfig::new().set(name, value).create_native_config() {
        Err(KafkaError::ClientConfig(_, description, ..)) => {
            // A description has the value before the name, and any reason after it.
            let parts = description.rsplit_once(&format!("\"{name}\""));
            let reason = parts.map_or("", |(_, reason)| reason);
            Err(format!(
                "the Kafka client does not accept this setting{reason}"
            ))
        }
        other => other.map(drop).map_err(|error| error.to_string()),
    }
}

#[cfg(not(feature = "kafka"))]
fn try_setting(_: &str, _: &str) -> Result<(), String> {
    Ok(())
}

impl fmt::Debug for Brokers {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&self.addresses)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn settings_cannot_weaken_a_promise_and_errors_quote_no_secret() {
        let settings = parse("# ours\n\nsasl.password = a=b#c\n").unwrap();
        assert_eq!(settings, [("sasl.password".into(), "a=b#c".into())]);
        assert!(
            parse("sasl.username=a\nacks=1")
                .unwrap_err()
                .contains("line 2")
        );
        assert!(
            !parse("sasl.password hunter2")
                .unwrap_err()
                .contains("hunter2")
        );
    }
}
