//! What a read needs from the cluster, and how it can fail.

use std::pin::Pin;

use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::SqlError;

use crate::{Request, Response};

/// One view's cells at one version.
pub trait Cells: Sync {
    /// The version that is read.
    fn version(&self) -> u64;

    /// The plan in force at that version.
    fn plan(&self) -> &Plan;

    /// Changes whenever the cell in this place is replaced, as it must be by a plan that
    /// [disturbs](Plan::disturbed_by) it.
    fn identity(&self, cell: CellIndex) -> u64;

    /// Holds a later version of these very cells, if there is one already, and gives its number.
    /// The subscriptions' next advance should then be to that version.
    fn hold_later(&self) -> Option<u64>;

    /// Sends the requests at once, to be answered at this version or the later one held. If the
    /// round trip fails or is cancelled, any of them may have arrived, or may still arrive.
    fn ask(&self, version: u64, requests: Vec<(CellIndex, Request)>) -> Responses;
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
