//! Sends records to a Skewproof cluster, each exactly once.
//!
//! A [`Producer`] batches records, numbers them, and sends each batch again with the same numbers
//! until some gateway has saved it. For Arrow bodies or overlapping requests, use [`Gateways`],
//! and for many small batches a [`Channel`].
//!
//! ```no_run
//! # use skewproof_producer::{Error, Gateways, Producer};
//! # async fn example() -> Result<(), Error> {
//! let gateways = Gateways::new(vec!["http://g1:6876".into(), "http://g2:6876".into()], None)?;
//! let mut clicks = Producer::new(gateways, "clicks");
//! clicks.send(&serde_json::json!({"page": "/", "visitor": 7})).await?;
//! clicks.flush().await?;
//! # Ok(()) }
//! ```

mod channel;
mod gateways;
mod hedging;
mod json;
mod link;
mod pace;
mod producer;
mod relations;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use channel::Channel;
pub use gateways::{Answer, Batch, Gateways};
pub use producer::Producer;

/// A failure that no retry can mend.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// An address, a token or a record cannot be put in a request. Nothing was sent.
    #[error("{0}")]
    Invalid(String),
    /// The cluster will not take a batch: a record is wrong, or the stream, or the token.
    #[error("stream {stream} rejected the batch that starts at record {sequence}: {reason}")]
    Rejected {
        /// The stream's name.
        stream: String,
        /// The batch's first number. A [`Producer`] has saved every record before it.
        sequence: u64,
        /// The HTTP status. After 413, the same records may be taken in smaller batches.
        status: u16,
        /// The status and the gateway's explanation, whose rows count from 1 within the batch.
        reason: String,
    },
    /// The runtime that a [`Producer`] was made on has shut down.
    #[error("the producer has stopped")]
    Stopped,
}

/// Locks state that no panic can leave half changed.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
