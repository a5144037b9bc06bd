//! PostgreSQL's wire protocol over a cluster [`Client`](skewproof_cluster::Client).
//!
//! `wire` turns bytes into statements and results into bytes, and `session` runs the statements.
//! A plain read of one view goes straight to the workers; any other query is run on the gateway,
//! in `adhoc`. Each connection is one task that waits only for its own client and its own statement.

mod adhoc;
mod command;
mod error;
mod explain;
mod names;
mod parameter;
mod queries;
mod read;
mod rewrite;
mod session;
mod settings;
mod subscribe;
mod system;
mod wire;

pub use adhoc::QUERY_THREAD;
pub use queries::Queries;
pub use subscribe::subscribe;
pub use wire::serve;

use skewproof_query::{Column, Row};

/// A whole result.
struct Table {
    columns: Vec<Column>,
    rows: Vec<Row>,
}
