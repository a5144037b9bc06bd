//! An aggregate over the rows of one view, which the workers can compute where the rows are.

use serde::{Deserialize, Serialize};

use crate::{Aggregate, Expr, Selection, Shape, SortKey, View};

/// `SELECT keys, calls FROM rows GROUP BY keys`. The keys and calls are over the columns of `rows`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Aggregation {
    /// It has no order, limit or offset. See also [`Aggregation::is_possible_over`].
    pub rows: Selection,
    /// Without any, there is always one group.
    pub keys: Vec<Expr>,
    /// What is computed for each group.
    pub calls: Vec<GroupedCall>,
    /// An order over the keys followed by the calls, and how many groups will be read in that order.
    /// Ties are broken by the keys.
    pub top: Option<(Vec<SortKey>, usize)>,
}

impl Aggregation {
    /// Whether workers can aggregate this view's rows. In any other, a row is not one entry.
    pub fn is_possible_over(view: &View) -> bool {
        view.shape != Shape::Total && view.keys.len() == view.group_keys
    }
}

/// One call of COUNT, SUM, AVG, MIN or MAX in an [`Aggregation`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupedCall {
    /// The function and its types.
    pub aggregate: Aggregate,
    /// The value that is aggregated.
    pub argument: Expr,
    /// Only rows for which it is true count.
    pub filter: Option<Expr>,
    /// Whether equal values count only once in a group.
    pub distinct: bool,
}
