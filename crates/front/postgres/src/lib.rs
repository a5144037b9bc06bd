//! PostgreSQL's wire protocol over a cluster [`Client`](skewproof_gateway::Client).
//!
//! `wire` turns bytes into statements and results into bytes, and `session` runs the statements.
//! A plain read of one view goes straight to the workers; any other query is run on the gateway,
//! in `engine`. Each connection is one task that waits only for its own client and its own statement.
//!
//! The crate depends on `query` and `execute` for SQL, on `client` and `serve` for reading views,
//! and on `security` for logging in. Start with `session/mod.rs`, and then read `read.rs`.

mod activity;
mod command;
mod cursor_list;
mod engine;
mod environment;
mod error;
mod explain;
mod flow;
mod names;
mod own_writes;
mod parameter;
mod pg_catalog;
mod plans;
mod queries;
mod read;
mod search_path;
mod session;
mod settings;
mod startup_options;
mod string_parameters;
mod subscribe;
mod system;
mod tree_size;
mod wire;
mod write;

pub use engine::QUERY_THREAD;
pub use queries::{Answer, Queries};
use skewproof_gateway::ReadMemory;
use skewproof_query::{Column, Row};
pub use subscribe::Subscribing;
pub use wire::serve;

/// A result.
struct ResultSet {
    columns: Vec<Column>,
    rows: Vec<Row>,
    /// Gives the rows instead, if they are many and the reader has allowed that.
    flow: Option<Box<flow::Flow>>,
    /// Counts computed rows against the gateway's limit until the client has taken them.
    _memory: (Option<engine::Held>, Option<ReadMemory>),
}

impl ResultSet {
    /// A result that is small, or whose rows something else counts.
    fn uncounted(columns: Vec<Column>, rows: Vec<Row>) -> Self {
        Self {
            columns,
            rows,
            flow: None,
            _memory: (None, None),
        }
    }
}
