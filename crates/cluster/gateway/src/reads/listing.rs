//! What users are told about the reads that are kept.

use std::sync::Arc;

use skewproof_control::{ControlState, ViewId, timing};
use skewproof_net::Status;
use skewproof_query::{Aggregation, Selection};
use skewproof_sql::{KeptAggregate, KeptSelection, LeadingRows, with_rounded_bounds};
use tokio::time::timeout;

use super::aggregates::DEPTHS;
use super::results::Kept;
use crate::{Client, Read};

/// A row of `skewproof.kept_reads`.
pub struct KeptRead {
    /// The name of the hidden view, or `None` for a subscription of this gateway.
    pub name: Option<String>,
    /// The view that it reads.
    pub view: String,
    /// What is kept, as a SELECT.
    pub query: String,
    /// Whose share of the budget it takes.
    pub user: Arc<str>,
    /// As for a view: `building`, `live`, `lagging` or `suspended`.
    pub state: &'static str,
    /// What is wrong with it, if that is known.
    pub reason: Option<String>,
    /// Its size, unless the leading coordinator was not asked or did not answer.
    pub state_bytes: Option<u64>,
}

impl KeptRead {
    fn of_view(state: &ControlState, status: Option<&Status>, id: ViewId) -> Option<Self> {
        let (request, deployment) = (&state.kept.get(&id)?.request, state.provider(id)?);
        let (health, reason) = state.view_state(deployment);
        Some(Self {
            name: Some(deployment.view.name.clone()),
            view: state.provider(request.source)?.view.name.clone(),
            query: request.query.clone(),
            user: request.user.clone(),
            state: health.name(),
            reason: reason.map(String::from),
            state_bytes: status.and_then(|it| Some(it.views.get(&id)?.state_bytes)),
        })
    }

    fn of_selection(kept: &Arc<Kept>) -> Self {
        let versions = &kept.recording;
        Self {
            name: None,
            view: kept.selection.view.name.clone(),
            query: KeptSelection::describe(&kept.selection),
            user: kept.user.clone(),
            state: match (versions.has_ended(), versions.newest()) {
                (true, _) => "suspended",
                (false, None) => "building",
                (false, Some(_)) => "live",
            },
            reason: None,
            state_bytes: Some(versions.bytes() as u64),
        }
    }
}

impl Client {
    /// The cluster's kept views, and the selections that this gateway keeps.
    pub async fn kept_reads(&self) -> Vec<KeptRead> {
        let status = timeout(timing::HEALTH_TIMEOUT, self.status()).await;
        let (status, state) = (status.ok().and_then(Result::ok), self.0.control.state());
        let views = state.kept.keys();
        let views = views.filter_map(|id| KeptRead::of_view(&state, status.as_ref(), *id));
        let selections = self.0.polls.results.all();
        (views.chain(selections.iter().map(KeptRead::of_selection))).collect()
    }

    /// What is kept that `read` would be answered from.
    pub fn kept_for(&self, read: Read<'_>) -> Vec<KeptRead> {
        let of_selection = |selection: &Selection| {
            let kept = (self.0.polls.results).find(&KeptSelection::of(selection)?.pieces)?;
            Some(Vec::from_iter(kept.iter().map(KeptRead::of_selection)))
        };
        let rows = with_rounded_bounds(read.rows()).unwrap_or_else(|| read.rows().clone());
        let Read::Aggregate(asked) = read else {
            return of_selection(&rows).unwrap_or_default();
        };
        let aggregation = &Aggregation {
            rows,
            ..asked.clone()
        };
        let of_view = || {
            let (state, kept) = (self.0.control.state(), KeptAggregate::of(aggregation)?);
            let id = state.find_kept(aggregation.rows.view.id, &kept.query)?;
            Some(vec![KeptRead::of_view(&state, None, id)?])
        };
        let of_leading_rows = || {
            let leading = LeadingRows::of(aggregation)?;
            (DEPTHS.iter().rev()).find_map(|depth| of_selection(&leading.selection(*depth)))
        };
        of_view().or_else(of_leading_rows).unwrap_or_default()
    }
}
