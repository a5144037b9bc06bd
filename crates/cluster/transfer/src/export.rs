//! The sending side of a migration, which gives one old cell's rows to the new cells that need
//! them.

use std::collections::BTreeMap;

use skewproof_control::{Grid, timing};
use skewproof_hypercube::{CellIndex, Transfer};
use skewproof_join::{MovedKeys, Page, join_graph};
use skewproof_net::Outcome;
use skewproof_query::View;
use tokio::time::{Instant, sleep_until};

use crate::{Pace, Routable, StateSender};

/// A page is searched for moved values this many times as fast as its rows are sent.
const SEARCHES_A_READ: u32 = 2;

/// Which of `source`'s rows go to which cell of `new`. Every source must work this out from the
/// same two grids, or a copied row would be sent twice or not at all.
pub fn plan_transfer(view: &View, old: &Grid, new: &Grid, source: CellIndex) -> Transfer {
    // For each new cell, the old cell that is preferred as the sender of the rows that it needs.
    let beside: Vec<Option<CellIndex>> = if old.plan.has_shape_of(&new.plan) {
        // Each cell takes as many rows as it can from the old cell at the same index. A cell that
        // is kept sends itself nothing, so it gets only the rows that it gains.
        (0..new.cells.len()).map(Some).collect()
    } else {
        let by_worker: BTreeMap<_, _> = old.cells.iter().map(|cell| cell.worker).zip(0..).collect();
        new.cells
            .iter()
            .map(|cell| by_worker.get(&cell.worker).copied())
            .collect()
    };
    Transfer::new(&join_graph(view), &old.plan, &new.plan, source, &beside)
}

/// Sends the rows of `pages`, a snapshot of one cell, as `transfer` directs. `sources` is the
/// number of cells that are exporting, which sets the pace. A cell that is `kept` comes with its index
/// and the values that it sheds.
pub async fn export(
    view: &View,
    sources: usize,
    (pages, kept): (Vec<Page>, Option<(CellIndex, MovedKeys)>),
    transfer: Transfer,
    mut state_sender: StateSender,
    pace: Pace,
) -> Outcome {
    let all_pages = u32::try_from(pages.len() * sources).unwrap_or(u32::MAX);
    let page_spacing = timing::MAX_EXPORT_SPREAD.min(timing::EXPORT_PAGE_SPACING * all_pages)
        / pages.len().max(1) as u32
        / kept.as_ref().map_or(1, |_| SEARCHES_A_READ);
    let (started, live_before) = (Instant::now(), pace.live_time());
    let mut due = started;
    for page in pages {
        // An overloaded worker does not pause between pages. The migration exists to relieve it,
        // and every version is waiting for it until then.
        let is_overloaded = (pace.live_time() - live_before) * 3 > started.elapsed();
        if Instant::now() < due && !is_overloaded {
            sleep_until(due).await;
        }
        due += page_spacing;
        if (kept.as_ref()).is_some_and(|(_, moved)| !moved.may_be_in(&page)) {
            pace.step().await;
            continue;
        }
        let routable = Routable::new(view, pace.with_segments(move || page.inputs()).await);
        let rows = routable.hand_over(state_sender.cells(), &transfer);
        let own = kept.as_ref().map(|(index, _)| *index);
        state_sender
            .carry(rows.only_for(|it| Some(it) != own))
            .await;
        pace.step().await;
    }
    state_sender.finish().await
}
