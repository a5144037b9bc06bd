//! What gateways tell each other about their SQL connections.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_control::Version;

/// One SQL connection. Times are in microseconds since the Unix epoch, by its gateway's clock.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    /// The number by which clients know the connection. It is random, so it is unique across
    /// gateways in practice.
    pub pid: i32,
    /// The name of its gateway.
    pub gateway: Arc<str>,
    /// The user who logged in.
    pub user: Arc<str>,
    /// The client's `application_name`.
    pub application: String,
    /// The client's IP address and port.
    pub client: (String, u16),
    /// When it connected.
    pub connected_at: i64,
    /// When its open transaction, or else its running statement, began.
    pub transaction_at: Option<i64>,
    /// What it is doing.
    pub state: ConnectionState,
    /// When `state` last changed.
    pub state_at: i64,
    /// The start of its running or latest statement's text.
    pub query: Arc<str>,
    /// When that statement began.
    pub query_at: Option<i64>,
    /// The version that its transaction holds.
    pub held_version: Option<Version>,
    /// How many statements it has begun.
    pub statements: u64,
    /// The time that those which have ended took.
    pub active_micros: i64,
}

/// What a SQL connection is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ConnectionState {
    /// Waiting for a statement, outside any transaction.
    #[default]
    Idle,
    /// Running a statement, or sending its result.
    Active,
    /// Sending the changes of a subscription.
    Subscribed,
    /// Waiting for a statement in a transaction.
    InTransaction,
    /// Waiting for the end of a transaction that has failed.
    InFailedTransaction,
}

impl ConnectionState {
    /// PostgreSQL's name for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Idle => "idle",
            Self::Active | Self::Subscribed => "active",
            Self::InTransaction => "idle in transaction",
            Self::InFailedTransaction => "idle in transaction (aborted)",
        }
    }
}

/// What one connection can do to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Signal {
    /// Fails its running statement, if it has one.
    Cancel,
    /// Closes it.
    Terminate,
}
