//! Lets a router drop the records of a [ranked](skewproof_query::Ranking) view that can never lead.
//!
//! If records never leave, one that trails within its own batch trails for ever. A hot group then costs
//! its cell a few rows for each batch, as it does in a view that aggregates.

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use skewproof_query::expr::leading_fields;
use skewproof_query::{RankFunction, View};

use crate::signed::keeps_only_leaders;

/// Those of the `kept` records that may lead, given the values of their variables. `None` if the view
/// needs them all.
pub(crate) fn possible_leaders(
    view: &View,
    variables: &[ArrayRef],
    kept: &BooleanBuffer,
) -> Option<BooleanBuffer> {
    let ranking = view.ranking().filter(|_| keeps_only_leaders(view))?;
    let texts = variables
        .get(view.keys.last()?.as_column()?)?
        .as_string_opt::<i32>()?;
    let records = kept.set_indices().filter(|record| texts.is_valid(*record));
    let mut rows = Vec::from_iter(records.map(|record| (texts.value(record), record)));
    rows.sort_unstable();
    let mut leads = BooleanBufferBuilder::new(kept.len());
    leads.append_buffer(kept);
    let mut rest = &rows[..];
    while let Some((first, _)) = rest.first() {
        let group = ranking.group_of(first);
        let size = rest.iter().take_while(|it| it.0.starts_with(group)).count();
        // A dense rank is never later than a rank, and the copies of a row stay together.
        let are_tied = |a: &(&str, usize), b: &(&str, usize)| match ranking.function {
            RankFunction::RowNumber => a.0 == b.0,
            _ => b.0.starts_with(leading_fields(a.0, ranking.peer_fields)),
        };
        let places = rest.split_off(..size)?.chunk_by(are_tied);
        for (_, record) in places.skip(ranking.limit.try_into().ok()?).flatten() {
            leads.set_bit(*record, false);
        }
    }
    Some(leads.finish())
}
