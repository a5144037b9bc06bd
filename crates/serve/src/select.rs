//! A read of one version. It runs as a subscription's first version does, but cells keep nothing.

use skewproof_query::{Row, Selection};

use crate::links::{Broken, Links};
use crate::tracker::{Progress, Tracker};
use crate::window::window;
use crate::{Cells, MAX_ROWS, ReadError, Unavailable, too_large};

/// A few records can join into millions of copies, and each copy takes memory for all its columns.
const MAX_VALUES: usize = 100_000_000;

/// The selection's rows, in order, with a bag's duplicates repeated. Rows that ORDER BY leaves
/// tied come in order of their GROUP BY keys. It fails beyond [`MAX_ROWS`], or fewer wide rows.
pub async fn select(selection: &Selection, cells: &impl Cells) -> Result<Vec<Row>, ReadError> {
    let mut links = Links::new(&selection.view, cells, false);
    let mut tracker = Tracker::new(0, selection.clone());
    tracker.open(&mut links);
    links.start_version();
    loop {
        let round = links.round(cells, |cell, _, report| tracker.hear(cell, report));
        round.await.map_err(|broken| match broken {
            Broken::Spoiled(error) => ReadError::Sql(error),
            Broken::Unavailable(unavailable) => unavailable.into(),
            Broken::LostThread => Unavailable("a cell answered another request".to_owned()).into(),
        })?;
        if tracker.step(cells.version(), &mut links)? == Progress::Settled {
            break;
        }
    }
    let held = tracker
        .held
        .groups
        .into_values()
        .filter_map(|group| group.row);
    let window = window(selection, held.collect());
    let total = window
        .iter()
        .fold(0, |total, (_, copies)| copies.saturating_add(total));
    let most_rows = MAX_ROWS.min(MAX_VALUES / selection.columns.len().max(1));
    if total > most_rows as u128 {
        return Err(too_large(most_rows).into());
    }
    let repeated = window
        .into_iter()
        .flat_map(|(row, copies)| std::iter::repeat_n(row.values, copies as usize));
    Ok(repeated.collect())
}
