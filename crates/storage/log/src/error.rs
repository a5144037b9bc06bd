//! Why a log operation failed. Each kind tells the caller what to do next.

use std::{io, ops::Range};

use serde::{Deserialize, Serialize};

use crate::Partition;

/// A failed log operation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum LogError {
    /// Try again. An append that fails this way may still appear.
    #[error("the log is unavailable: {0}")]
    Unavailable(String),
    /// There is no room. Try again later, or trim.
    #[error("the log is full: {0}")]
    Full(String),
    /// The entry was trimmed, or the log has been shortened or replaced. Retrying will not help.
    #[error("{partition} cannot be read from entry {offset}: {reason}")]
    Missing {
        /// The partition being read.
        partition: Partition,
        /// The entry that was wanted.
        offset: u64,
        /// What the log holds instead.
        reason: String,
    },
    /// Stored bytes are damaged, and no good copy can be reached. Try again when one may be back.
    #[error("the log is damaged: {0}")]
    Corrupt(String),
    /// The settings or the request are wrong. A person must act.
    #[error("the log cannot be used this way: {0}")]
    Misconfigured(String),
}

impl LogError {
    pub(crate) fn outside(partition: Partition, offset: u64, held: &Range<u64>) -> Self {
        let cause = if offset < held.start {
            "it was trimmed"
        } else {
            "the log has been shortened or replaced"
        };
        Self::Missing {
            partition,
            offset,
            reason: format!("{cause}, and holds entries {held:?}"),
        }
    }
}

impl From<io::Error> for LogError {
    fn from(error: io::Error) -> Self {
        use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
        match error.kind() {
            StorageFull | QuotaExceeded | FileTooLarge => Self::Full(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}
