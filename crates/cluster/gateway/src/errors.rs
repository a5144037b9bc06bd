//! A view's errors at one version.

use std::sync::Arc;

use skewproof_query::{Selection, SqlError, View};
use skewproof_serve::{self as serve, Errors, ReadError};

use crate::lag::lagging;
use crate::remote::Provider;
use crate::{Snapshot, readable};

/// Where errors are looked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorSource {
    /// The count of failed records, which one cell gives at once.
    Records,
    /// A scan for failed combinations and groups.
    Groups,
}

impl ErrorSource {
    /// Whether `view` can have any errors there.
    pub fn applies_to(self, view: &View) -> bool {
        match self {
            Self::Records => serve::records_can_fail(view),
            Self::Groups => serve::groups_can_fail(view),
        }
    }
}

impl Snapshot {
    /// The errors of `view` from one source. A view that has no cells yet, or any more, has none.
    /// It fails at once for one that is lagging, which would hold up the report of the others.
    pub async fn errors(&self, view: &Arc<View>, source: ErrorSource) -> Result<Errors, SqlError> {
        let reading = self.with_retries(|| self.try_errors(view, source));
        self.client.unless_lagging(view, reading).await
    }

    /// The same, without trying again after a fault.
    pub async fn try_errors(
        &self,
        view: &Arc<View>,
        source: ErrorSource,
    ) -> Result<Errors, ReadError> {
        let states = [self.pin.state.clone(), self.client.0.control.state()];
        let is_wanted =
            source.applies_to(view) && states.iter().all(|it| readable(it, view).is_ok());
        if is_wanted && let Some(error) = states.iter().find_map(|it| lagging(it, view)) {
            return Err(ReadError::Sql(error));
        }
        let cells = self
            .client
            .remote(&self.pin)
            .cells(Provider::of(&self.pin.state, view.id), None);
        let all = self.pin.state.provided(&Selection::all(view.clone()));
        match (cells.ok().filter(|_| is_wanted), source) {
            (None, _) => Ok(Errors::new()),
            (Some(cells), ErrorSource::Records) => serve::record_errors(&all, &cells).await,
            (Some(cells), ErrorSource::Groups) => serve::group_errors(&all, &cells).await,
        }
    }
}
