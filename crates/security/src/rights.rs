//! The three roles, and the one decision that they feed.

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
    /// Do anything.
    pub administer: bool,
}

/// Something that needs a right.
#[derive(Clone, Copy, Debug)]
pub enum Action<'a> {
    /// Query, subscribe or watch.
    Read,
    /// Add records to this stream.
    Produce(&'a str),
    /// Define, drop or drain.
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
            Action::Read if self.read => Ok(()),
            Action::Produce(stream) if produces(stream) => Ok(()),
            Action::Read => Err(Forbidden("read".into())),
            Action::Produce(stream) => Err(Forbidden(format!("produce to \"{stream:.80}\""))),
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
