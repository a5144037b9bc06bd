//! What clients are told about views that cannot keep up.

use std::collections::BTreeMap;
use std::sync::Arc;

use skewproof_control::{ControlState, GAP_REASON, ViewId, ViewState, timing};
use skewproof_net::{Status, ViewStatus};
use skewproof_query::{SqlError, View};
use tokio::time::{sleep, timeout};

use crate::{Client, Snapshot};

/// A view's row of `skewproof.views`.
pub struct ViewHealth {
    /// Whether it keeps up.
    pub state: ViewState,
    /// What is wrong with it, if anything.
    pub reason: Option<String>,
    /// Its progress and costs, unless the leading coordinator did not answer.
    pub status: Option<ViewStatus>,
    /// The user who created it, unless that was an administrator.
    pub owner: Option<Arc<str>>,
    /// The name of the shared view that it is read from, whose progress and costs `status` then gives.
    pub shared: Option<String>,
    /// The time since which it has every record, if it started without older ones.
    pub history_from_micros: Option<i64>,
}

impl ViewHealth {
    fn of(state: &ControlState, status: Option<&Status>, view: ViewId) -> Option<Self> {
        let provider = state.provider(view)?;
        let owner = state.owners.of(view).map(|owner| owner.name.clone());
        let history_from_micros = state.history_from_micros(provider);
        let (state, reason) = match crate::distrust::why_wrong(state, view) {
            Some(why) => (ViewState::Suspended, Some(why)),
            None => {
                let (state, reason) = state.view_state(provider);
                (state, reason.map(String::from))
            }
        };
        Some(Self {
            state,
            owner,
            history_from_micros,
            shared: (provider.view.id != view).then(|| provider.view.name.clone()),
            reason,
            status: status.and_then(|status| status.views.get(&provider.view.id).copied()),
        })
    }
}

/// The error for a read of `view`, if it is lagging. Its class tells a client to try again, unlike
/// that of a view which is suspended.
pub(crate) fn lagging(state: &ControlState, view: &View) -> Option<SqlError> {
    let reason = &state.lagging.get(&state.provider(view.id)?.view.id)?.reason;
    let message = format!("view \"{}\" is lagging: {reason}", view.name);
    Some(SqlError::new("53000", message))
}

/// The same, if it has been detached.
pub(crate) fn detached(state: &ControlState, view: &View) -> Option<SqlError> {
    state
        .lagging
        .get(&state.provider(view.id)?.view.id)?
        .detached_at?;
    lagging(state, view)
}

/// Fails if `view` lacks records at the newest version of `state`, after a wrong jump of the clocks, or if
/// a relation beneath it has been proved wrong.
pub(crate) fn check_no_gap(state: &ControlState, view: &View) -> Result<(), SqlError> {
    crate::distrust::check(state, view.id)?;
    let gap = state.provider(view.id).and_then(|it| state.gap_under(it));
    gap.map_or(Ok(()), |(name, micros)| {
        let message = format!(
            "view \"{name}\" is incomplete for up to {} s more: {GAP_REASON}; \
             ALTER MATERIALIZED VIEW ... RESUME lets it be read without them",
            micros / 1_000_000 + 1
        );
        Err(SqlError::new("55000", message))
    })
}

impl Client {
    /// Awaits `reading`, but fails with the reason if it has to wait long for `view` to catch up.
    pub(crate) async fn unless_lagging<T>(
        &self,
        view: &View,
        reading: impl Future<Output = Result<T, SqlError>>,
    ) -> Result<T, SqlError> {
        let giving_up = async {
            sleep(timing::LAGGING_READ_DEADLINE).await;
            loop {
                if let Some(error) = lagging(&self.0.control.state(), view) {
                    return error;
                }
                sleep(timing::LAG_REVIEW_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            outcome = reading => outcome,
            error = giving_up => Err(error),
        }
    }
}

impl Snapshot {
    /// The health of each view of this version's catalog, by its id.
    pub async fn views(&self) -> BTreeMap<ViewId, ViewHealth> {
        let status = timeout(timing::HEALTH_TIMEOUT, self.client.status()).await;
        let (status, state) = (status.ok().and_then(Result::ok), &self.pin.state);
        let health = |view| Some((view, ViewHealth::of(state, status.as_ref(), view)?));
        (state.catalog.views().filter_map(|it| health(it.id))).collect()
    }
}
