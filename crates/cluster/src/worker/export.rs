//! The source side of a migration: one old cell's pages, handed to the new cells that need them.

use std::collections::BTreeMap;
use std::time::Duration;

use skewproof_hypercube::{CellIndex, Transfer};
use skewproof_join::Page;
use skewproof_query::View;
use tokio::time::{Instant, sleep_until};

use crate::control::Grid;
use crate::courier::Courier;
use crate::message::Outcome;
use crate::pace::Pace;
use crate::routing::{Routable, join_graph};

/// The sources export at once, and workers may share cores and links. So together they start
/// one page this often, unless that would keep a hot key waiting too long for its new plan.
const PAGE_SPACING: Duration = Duration::from_micros(100);
const LONGEST_SPREAD: Duration = Duration::from_millis(1200);

/// Which of `source`'s rows go to which cell of `new`. Every source must work this out from the
/// same two grids, or a copied row would be sent twice or not at all.
pub fn transfer(view: &View, old: &Grid, new: &Grid, source: CellIndex) -> Transfer {
    let beside: Vec<Option<CellIndex>> = if old.plan.has_shape_of(&new.plan) {
        // A cell takes all that it can from its old self. One that is kept is no source, so it is
        // sent only what it gains.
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

/// `sources` is how many cells are exporting.
pub async fn export(
    view: &View,
    sources: usize,
    pages: Vec<Page>,
    transfer: Transfer,
    mut courier: Courier,
    pace: Pace,
) -> Outcome {
    let all_pages = u32::try_from(pages.len() * sources).unwrap_or(u32::MAX);
    let turn = LONGEST_SPREAD.min(PAGE_SPACING * all_pages) / pages.len().max(1) as u32;
    let (started, live_before) = (Instant::now(), pace.live_time());
    let mut due = started;
    for page in pages {
        // A hard-pressed cell is what the move is for, and every version waits for it meanwhile.
        let is_pressed = (pace.live_time() - live_before) * 3 > started.elapsed();
        if Instant::now() < due && !is_pressed {
            sleep_until(due).await;
        }
        due += turn;
        let routable = Routable::new(view, page.inputs());
        courier
            .carry(routable.hand_over(courier.cells(), &transfer))
            .await;
        pace.step().await;
    }
    courier.finish().await
}
