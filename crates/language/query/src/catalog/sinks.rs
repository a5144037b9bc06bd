//! Sinks, which send a view's changes out of the cluster.

use std::slice::from_ref;

use serde::{Deserialize, Serialize};

use crate::{Alerting, Topic};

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
    /// How often it has been sent to another receiver.
    #[serde(default)]
    pub address: u64,
}

/// Where a sink sends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    /// To this URL, which may be a secret.
    Webhook(String),
    /// Only its name and its brokers count.
    Topic(Box<Topic>),
    /// As alerts, one for each row, instead of as changes.
    Alertmanager(Box<Alerting>),
}

impl Destination {
    /// What any reader may be told of it.
    pub fn public(&self) -> String {
        match self {
            Self::Webhook(url) => Self::host_of(url).into(),
            Self::Topic(topic) => topic.name.clone(),
            Self::Alertmanager(alerting) => {
                Vec::from_iter(alerting.urls.iter().map(|it| Self::host_of(it))).join(",")
            }
        }
    }

    /// The host and the port in a URL, which are no secret.
    pub fn host_of(url: &str) -> &str {
        let authority = url.split(['/', '?', '#']).nth(2).unwrap_or_default();
        authority.rsplit('@').next().unwrap_or_default()
    }

    /// Its options, if it pages.
    pub fn alerting(&self) -> Option<&Alerting> {
        match self {
            Self::Alertmanager(alerting) => Some(alerting),
            Self::Webhook(_) | Self::Topic(_) => None,
        }
    }

    /// Whether an administrator's `patterns` allow all its addresses. A last `*` stands for letters, digits, `-`,
    /// `_` and `/`, and never for a part of a host. Only topics on the gateways' own brokers can be allowed.
    pub fn is_allowed_by(&self, patterns: &[String]) -> bool {
        let (addresses, least_slashes) = match self {
            Self::Webhook(url) => (from_ref(url), 3),
            Self::Alertmanager(alerting) => (&*alerting.urls, 3),
            Self::Topic(topic) if topic.brokers.is_none() => (from_ref(&topic.name), 0),
            Self::Topic(_) => return false,
        };
        let is_plain = |rest: &str| {
            rest.chars()
                .all(|it| it.is_ascii_alphanumeric() || "-_/".contains(it))
        };
        let allows = |pattern: &String, address: &String| {
            let start =
                (pattern.strip_suffix('*')).filter(|it| it.matches('/').count() >= least_slashes);
            address == pattern
                || (start.and_then(|it| address.strip_prefix(it))).is_some_and(is_plain)
        };
        (addresses.iter()).all(|address| patterns.iter().any(|it| allows(it, address)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_allows_no_other_host_and_no_way_out_of_its_path() {
        let allows = |pattern: &str, url: &str| {
            Destination::Webhook(url.into()).is_allowed_by(&[pattern.into()])
        };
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
