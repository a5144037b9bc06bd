//! How much the planner may do. The weaker settings exist as baselines for benchmarks.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

/// The family of plans to choose from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Partitioning {
    /// One axis: the named variable if the view has it, or else one that most aliases bind.
    Hash(Option<String>),
    /// Shares from the aliases' rates, with no regard for hot values.
    Static,
    /// Shares from rates, and hot values spread.
    #[default]
    SkewAware,
}

impl FromStr for Partitioning {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text, text.strip_prefix("hash:")) {
            ("hash", _) => Ok(Self::Hash(None)),
            ("static", _) => Ok(Self::Static),
            ("skew-aware", _) => Ok(Self::SkewAware),
            (_, Some(name)) if !name.is_empty() => Ok(Self::Hash(Some(name.to_owned()))),
            _ => Err(format!(
                "unknown partitioning `{text}`: use hash, hash:VARIABLE, static or skew-aware"
            )),
        }
    }
}

impl fmt::Display for Partitioning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hash(None) => f.write_str("hash"),
            Self::Hash(Some(name)) => write!(f, "hash:{name}"),
            Self::Static => f.write_str("static"),
            Self::SkewAware => f.write_str("skew-aware"),
        }
    }
}
