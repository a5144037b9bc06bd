//! Sinks, which send a view's changes out of the cluster.

use serde::{Deserialize, Serialize};

use crate::Topic;

/// The table in which all sinks keep what they have yet to deliver. It exists while there is a sink.
pub const OUTBOX: &str = "sinks#outbox";

/// A `CREATE SINK`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sink {
    /// Never given to anything else.
    pub id: u64,
    /// Sinks have a namespace of their own.
    pub name: String,
    /// The name of the materialized view or the table that it follows.
    pub view: String,
    /// Where the changes go.
    pub destination: Destination,
    /// The names and values of a webhook's further headers. The values may be secrets.
    #[serde(default)]
    pub headers: Vec<(String, String)>,
    /// The partition of its topic. A gateway records it before the first delivery, so that the
    /// changes stay in order when the topic grows.
    #[serde(default)]
    pub partition: Option<i32>,
    /// Whether its changes are only saved, and not delivered.
    #[serde(default)]
    pub is_paused: bool,
}

/// Where a sink sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// To this URL, which may be a secret.
    Webhook(String),
    /// Only its name and its brokers count.
    Topic(Box<Topic>),
}

impl Destination {
    /// What any reader may be told of it.
    pub fn public(&self) -> &str {
        match self {
            Self::Webhook(url) => {
                let authority = url.split(['/', '?', '#']).nth(2).unwrap_or_default();
                authority.rsplit('@').next().unwrap_or_default()
            }
            Self::Topic(topic) => &topic.name,
        }
    }

    /// Whether an administrator's `pattern` allows it. A last `*` stands for letters, digits, `-`, `_` and `/`,
    /// and never for a part of a host. Only topics on the gateways' own brokers can be allowed.
    pub fn is_allowed_by(&self, pattern: &str) -> bool {
        let (address, least_slashes) = match self {
            Self::Webhook(url) => (url, 3),
            Self::Topic(topic) if topic.brokers.is_none() => (&topic.name, 0),
            Self::Topic(_) => return false,
        };
        let start =
            (pattern.strip_suffix('*')).filter(|it| it.matches('/').count() >= least_slashes);
        let is_plain = |rest: &str| {
            rest.chars()
                .all(|it| it.is_ascii_alphanumeric() || "-_/".contains(it))
        };
        address == pattern
            || start
                .and_then(|it| address.strip_prefix(it))
                .is_some_and(is_plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_allows_no_other_host_and_no_way_out_of_its_path() {
        let allows = |pattern, url: &str| Destination::Webhook(url.into()).is_allowed_by(pattern);
        assert!(allows(
            "https://a.test/hooks/*",
            "https://a.test/hooks/team-1/x"
        ));
        assert!(allows("https://a.test/?key=1", "https://a.test/?key=1"));
        for rest in ["../admin", "%2e%2e/admin", "x?y"] {
            assert!(!allows(
                "https://a.test/hooks/*",
                &format!("https://a.test/hooks/{rest}")
            ));
        }
        assert!(!allows("https://a.test*", "https://a.testing/") && !allows("*", "https://a/"));
    }
}
