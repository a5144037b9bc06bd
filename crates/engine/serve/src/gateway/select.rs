//! A read of one version. It runs as a subscription's first version does, but cells keep nothing.

use skewproof_query::{Row, Selection, Value};

use crate::gateway::compile::compile;
use crate::gateway::limit::apply_limit;
use crate::gateway::links::{Links, RoundError};
use crate::gateway::tracker::{Progress, Tracker};
use crate::protocol::search::{Found, Parts};
use crate::protocol::values_bytes;
use crate::{Cells, MAX_ROWS, Memory, ReadError, too_large};

/// A few records can join into millions of copies, and each copy takes memory for all its columns.
const MAX_VALUES: usize = 100_000_000;

/// The selection's rows, in order, with a bag's duplicates repeated. Rows that ORDER BY leaves
/// tied come in order of their GROUP BY keys. It fails beyond [`MAX_ROWS`], or fewer wide rows.
pub async fn select(
    selection: &Selection,
    cells: &impl Cells,
    memory: &impl Memory,
) -> Result<Vec<Row>, ReadError> {
    let links = Links::new(&selection.view, cells, cells.on_error(), false);
    let tracker = Tracker::new(0, selection.clone());
    let rows = apply_limit(
        selection,
        settle(tracker, links, cells, MAX_ROWS, memory).await?,
    )?;
    let total = rows
        .iter()
        .fold(0, |total, (_, copies)| copies.saturating_add(total));
    let max_rows = MAX_ROWS.min(MAX_VALUES / selection.columns.len().max(1));
    if total > max_rows as u128 {
        return Err(too_large(max_rows).into());
    }
    let width = selection.outputs.len();
    // The copies of a row share its texts and arrays.
    let beyond =
        |(row, _): &(Found, u128)| values_bytes(&row.values) - size_of_val(&row.values[..]);
    let shared: usize = rows.iter().map(beyond).sum();
    memory.set(shared + total as usize * (size_of::<Row>() + width * size_of::<Value>()))?;
    let repeated = rows
        .into_iter()
        .flat_map(|(row, copies)| std::iter::repeat_n(row.values, copies as usize));
    Ok(repeated.collect())
}

/// Whether cells can be expected to send little for a selection. Reading any other may keep the
/// gateway busy for long.
pub fn is_light(selection: &Selection) -> bool {
    let (search, _) = compile(selection);
    let is_top = search.is_limited && search.parts != Parts::Streamed;
    search.is_cheap && (is_top || !search.keys.has_every_group())
}

/// Whether no list of keys narrows a selection, so that cells must look at all their rows.
pub fn is_scan(selection: &Selection) -> bool {
    compile(selection).0.keys.has_every_group()
}

/// Runs a one-off search to its end, and gives the rows of the groups that it then holds. It fails
/// rather than hold more than `max_groups`, or more than `memory` allows.
pub(crate) async fn settle(
    mut tracker: Tracker,
    mut links: Links,
    cells: &impl Cells,
    max_groups: usize,
    memory: &impl Memory,
) -> Result<Vec<Found>, ReadError> {
    tracker.open(&mut links);
    links.start_version();
    let mut held_bytes = 0;
    loop {
        let round = links.round(cells, |cell, _, report| {
            if tracker.held.groups.len() > max_groups {
                return Err(too_large(max_groups));
            }
            held_bytes += report.bytes_to_hold();
            memory.set(held_bytes)?;
            tracker.receive(cell, report);
            Ok(())
        });
        round.await.map_err(|error| match error {
            RoundError::Failed(error) => ReadError::Sql(error),
            RoundError::Unavailable(why) | RoundError::Interrupted(why) => why.into(),
        })?;
        if tracker.step(cells.version(), &mut links)? == Progress::Settled {
            let groups = tracker.held.groups.into_values();
            return Ok(groups.filter_map(|group| group.row).collect());
        }
    }
}
