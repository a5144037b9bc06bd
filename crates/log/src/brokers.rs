//! How to reach Kafka: addresses, and the operator's settings for TLS and SASL.

use std::fmt;
use std::path::Path;

use crate::LogError;

/// Other settings are refused, because the promises rest on some of them.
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
            Some((name, value)) if is_open(name) => Ok((name.trim().into(), value.trim().into())),
            _ => Err(format!(
                "line {number}: expected name=value, with a name that starts with one of {OPEN_SETTINGS:?}"
            )),
        })
        .collect()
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
