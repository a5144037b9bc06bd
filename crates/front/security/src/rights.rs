//! The four roles, and the one decision that they feed.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

const EVERY_STREAM: &str = "*";

/// What a user may do. By default, nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Rights {
    /// Read every view and system table.
    pub read: bool,
    /// Add records to the streams with exactly these names, or to all if one is `*`.
    pub produce: BTreeSet<String>,
    /// Read, and create views within this quota. The user may change and drop only those.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub create_views: Option<ViewQuota>,
    /// Create sinks to these URLs and topics. Each may end with `*`.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub sink_to: BTreeSet<String>,
    /// Do anything.
    pub administer: bool,
    /// The most connections to one gateway. By default it is a quarter of the gateway's limit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub max_connections: Option<u32>,
}

/// The limits on one user's views.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewQuota {
    /// How many it may have.
    pub max_views: u32,
    /// How much memory they may hold together, over the whole cluster.
    pub max_memory_mib: u32,
}

/// Something that needs a right.
#[derive(Clone, Copy, Debug)]
pub enum Action<'a> {
    /// Query, subscribe or watch.
    Read,
    /// Add records to this stream.
    Produce(&'a str),
    /// Create, alter or drop something. Whether it is the user's own is checked later.
    Define,
    /// Anything else, such as draining a worker.
    Administer,
}

/// The right that a user lacks.
#[derive(Debug)]
pub struct Forbidden(String);

impl Rights {
    /// An administrator's, and everyone's where security is off.
    pub fn all() -> Self {
        Self {
            administer: true,
            ..Self::default()
        }
    }

    /// Only the right to read.
    pub fn reader() -> Self {
        Self {
            read: true,
            ..Self::default()
        }
    }

    /// Refuses what these rights do not cover.
    pub fn check(&self, action: Action<'_>) -> Result<(), Forbidden> {
        let produces =
            |stream| self.produce.contains(stream) || self.produce.contains(EVERY_STREAM);
        match action {
            _ if self.administer => Ok(()),
            Action::Read | Action::Define if self.create_views.is_some() => Ok(()),
            Action::Read if self.read => Ok(()),
            Action::Produce(stream) if produces(stream) => Ok(()),
            Action::Read => Err(Forbidden("read".into())),
            Action::Produce(stream) => Err(Forbidden(format!("produce to \"{stream:.80}\""))),
            Action::Define => Err(Forbidden("create, alter or drop anything".into())),
            Action::Administer => Err(Forbidden("administer".into())),
        }
    }
}

impl fmt::Display for Forbidden {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "permission denied: this user may not {}", self.0)
    }
}

impl std::error::Error for Forbidden {}
