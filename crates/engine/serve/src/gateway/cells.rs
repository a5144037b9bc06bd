//! What a read needs from the cluster, and how it can fail.

use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::{OnError, SqlError};

use crate::{MAX_ROWS, Request, Response};

/// One view's cells at one version.
pub trait Cells: Sync {
    /// The version that is read.
    fn version(&self) -> u64;

    /// The plan in force at that version.
    fn plan(&self) -> &Plan;

    /// The same, to keep.
    fn shared_plan(&self) -> Arc<Plan> {
        Arc::new(self.plan().clone())
    }

    /// The view's `on_error` for this read.
    fn on_error(&self) -> OnError;

    /// Changes whenever the cell in this place is replaced.
    fn identity(&self, cell: CellIndex) -> u64;

    /// Holds a later version of these very cells, if there is one already, and gives its number.
    /// The subscriptions' next advance should then be to that version.
    fn hold_later(&self) -> Option<u64>;

    /// Reads a clock that never goes back. It only divides time, and no answer depends on it.
    fn clock(&self) -> Duration;

    /// The most distinct values that one search may hold of groups that span cells. Only tests need
    /// other than the default.
    fn max_listed_values(&self) -> usize {
        MAX_ROWS
    }

    /// Sends the requests at once, to be answered at this version or the later one held. If the
    /// round trip fails or is cancelled, any of them may have arrived, or may still arrive.
    fn ask(&self, version: u64, requests: Vec<(CellIndex, Request)>) -> Responses;
}

/// The gateway's memory, as one read sees it.
pub trait Memory: Sync {
    /// Notes that the read now holds about this many bytes, and fails if it may not.
    fn set(&self, bytes: usize) -> Result<(), SqlError>;
}

/// No limit, for a read that has another bound.
impl Memory for () {
    fn set(&self, _: usize) -> Result<(), SqlError> {
        Ok(())
    }
}

/// A response for each request of a round trip, in order.
pub type Responses = Pin<Box<dyn Future<Output = Result<Vec<Response>, Unavailable>> + Send>>;

/// Some cell could not answer at that version. Try again, perhaps at a later one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

/// Why a read gave no rows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// Worth trying again.
    #[error(transparent)]
    Unavailable(#[from] Unavailable),
    /// The answer at this version is an error.
    #[error(transparent)]
    Sql(#[from] SqlError),
}
