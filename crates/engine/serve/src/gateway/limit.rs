//! The part of an ordered result that OFFSET and LIMIT leave.

use std::borrow::Borrow;

use skewproof_aggregate::Count;
use skewproof_query::{Selection, SqlError};

use crate::protocol::search::Found;

/// Whether only some of the rows that pass the filter are returned.
pub(crate) fn has_limit_or_offset(selection: &Selection) -> bool {
    selection.limit.is_some() || selection.offset > 0
}

/// How many of the first rows a limited selection needs.
pub(crate) fn wanted(selection: &Selection) -> usize {
    selection
        .offset
        .saturating_add(selection.limit.unwrap_or(0))
        .max(1)
}

/// The rows that OFFSET and LIMIT leave, in order, each with the number of its copies that they
/// leave. `rows` must include all that rank before the end of the limit. It fails if one of those
/// needs a value that has overflowed.
pub(crate) fn apply_limit<R: Borrow<Found>>(
    selection: &Selection,
    mut rows: Vec<R>,
) -> Result<Vec<(R, Count)>, SqlError> {
    rows.sort_unstable_by(|a, b| a.borrow().rank.cmp(&b.borrow().rank));
    let mut skip = selection.offset as Count;
    let mut room = selection.limit.map_or(Count::MAX, |limit| limit as Count);
    let clip = |row: R| {
        if let Some(error) = row.borrow().overflow.as_deref().filter(|_| room > 0) {
            return Some(Err(error.clone()));
        }
        let all = row.borrow().copies;
        let copies = all.saturating_sub(skip).min(room);
        skip = skip.saturating_sub(all);
        if selection.limit.is_some() {
            room -= copies;
        }
        (copies > 0).then_some(Ok((row, copies)))
    };
    rows.into_iter().filter_map(clip).collect()
}
