//! What a read needs from the cluster, and how it can fail.

use skewproof_hypercube::{CellIndex, Plan};
use skewproof_query::SqlError;

use crate::{Request, Response};

/// One view's cells at one version.
pub trait Cells: Sync {
    /// The version that every request is answered at.
    fn version(&self) -> u64;

    /// The plan in force at that version.
    fn plan(&self) -> &Plan;

    /// Changes whenever the cell in this place is replaced, as it must be by a plan that
    /// [disturbs](Plan::disturbed_by) it.
    fn identity(&self, cell: CellIndex) -> u64;

    /// One network round trip, with a response for each request, in order. If it fails or is
    /// cancelled, any of the requests may have arrived, or may still arrive.
    fn ask(
        &self,
        requests: Vec<(CellIndex, Request)>,
    ) -> impl Future<Output = Result<Vec<Response>, Unavailable>> + Send;
}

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
