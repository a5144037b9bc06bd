//! Lists a view's errors at one version, whatever its `on_error`.
//!
//! Failed records are counted as they arrive, and one cell has all those counts. Failed
//! combinations lie in their groups, and HAVING and the outputs run only on a complete group.
//! Finding those two kinds takes a read of every group, in which a group's "row" is its errors.

use std::collections::BTreeMap;

use skewproof_aggregate::FailureCount;
use skewproof_join::cell_of_failures;
use skewproof_query::{Alias, Argument, Expr, Function, OnError, Selection, Shape, Value, View};

use crate::gateway::compile::{compile, finishes_cheaply, fixed_keys};
use crate::gateway::links::Links;
use crate::gateway::select::settle;
use crate::gateway::tracker::Tracker;
use crate::protocol::error_rows::{Errors, LARGEST_FIRST, Unit, decode};
use crate::protocol::search::{Lead, Parts, Search};
use crate::protocol::{Answer, Request, Response};
use crate::{Cells, ReadError, Unavailable};

/// The most groups that a gateway holds to list one view's errors.
const MAX_GROUPS: usize = 1_000_000;

/// Whether [`record_errors`] can ever find any.
pub fn records_can_fail(view: &View) -> bool {
    let deciding = view.aliases.iter().flat_map(Alias::deciding_expressions);
    let arguments = view.aggregates.iter().filter_map(|of| match &of.argument {
        Argument::Local { expr, .. } => Some(expr),
        _ => None,
    });
    view.reads_views() || deciding.chain(arguments).any(Expr::can_fail)
}

/// Whether [`group_errors`] can ever find any.
pub fn groups_can_fail(view: &View) -> bool {
    expressions_can_fail(view) || view.aggregates.iter().any(|it| view.can_overflow(it))
}

/// Whether an expression can fail on a combination or on a group.
pub(super) fn expressions_can_fail(view: &View) -> bool {
    let mut across = view.conditions.iter().chain(&view.keys);
    outputs_can_fail(view)
        || across.any(Expr::can_fail)
        || (view.aggregates.iter())
            .any(|it| matches!(&it.argument, Argument::Across(expr) if expr.can_fail()))
}

/// The view's `COUNT(*)`, if only a group with a huge count can fail. Cells can then pass over the
/// others as quickly as a top-N does.
fn deciding_count(view: &View) -> Option<Lead> {
    let mut aggregates = view.aggregates.iter();
    let has_sum = (aggregates.clone()).any(|it| {
        matches!(
            it.function,
            Function::Sum | Function::Avg | Function::OfValues(_)
        )
    });
    let count = aggregates.position(|it| it.argument == Argument::Star)?;
    (!has_sum && !expressions_can_fail(view)).then_some(Lead::Aggregate(count, LARGEST_FIRST))
}

fn outputs_can_fail(view: &View) -> bool {
    view.having.iter().chain(&view.outputs).any(Expr::can_fail)
}

/// The errors of the records that concern the readers of `selection`. It costs one request to one cell.
pub async fn record_errors(selection: &Selection, cells: &impl Cells) -> Result<Errors, ReadError> {
    let (view, fixed) = (&selection.view, fixed_keys(selection));
    let request = Request {
        on_error: OnError::Skip,
        wants_failed_records: true,
        ..Request::default()
    };
    let requests = vec![(cell_of_failures(view, cells.plan()), request)];
    let mut responses = cells.ask(cells.version(), requests).await?;
    match responses.pop().map(Response::open) {
        Some(Ok(Answer { failed_records, .. })) => {
            let own = (failed_records.into_iter()).filter(|(scope, _)| scope.concerns(&fixed));
            let counts = own.flat_map(|(_, counts)| counts);
            Ok(by_code(counts.map(|failed| (Unit::Record, failed))))
        }
        _ => Err(Unavailable("a cell no longer has this version".to_owned()).into()),
    }
}

/// The errors of combinations and of groups, among the groups with the keys that `selection` fixes.
/// It costs a scan of those.
pub async fn group_errors(selection: &Selection, cells: &impl Cells) -> Result<Errors, ReadError> {
    let view = &selection.view;
    // A part cannot tell whether an output will fail on the whole group.
    let needs_all_parts = outputs_can_fail(view) || view.shape == Shape::Total;
    let search = Search {
        keys: compile(selection).0.keys,
        lists_errors: true,
        lead: Vec::from_iter(deciding_count(view)),
        is_cheap: finishes_cheaply(view),
        is_slice: view.shape == Shape::Total,
        parts: match needs_all_parts {
            true => Parts::Streamed,
            false => Parts::Nominated,
        },
        ..Search::default()
    };
    // A group whose count overflows has a part that is at least this large.
    let large = Value::Int(i64::MAX / cells.plan().cells() as i64);
    let threshold = (!needs_all_parts).then(|| vec![LARGEST_FIRST.place(large)]);
    let tracker = Tracker::of_search(0, selection.clone(), search, threshold);
    let links = Links::new(view, cells, OnError::Skip, false);
    let rows = settle(tracker, links, cells, MAX_GROUPS, &()).await?;
    Ok(by_code(rows.iter().flat_map(|row| decode(&row.values))))
}

/// Adds up the failures of each unit and SQLSTATE.
fn by_code(all: impl Iterator<Item = (Unit, FailureCount)>) -> Errors {
    let mut errors = BTreeMap::<_, FailureCount>::new();
    for (unit, failures) in all {
        (errors.entry((unit, failures.least.error.code.clone())))
            .and_modify(|held| held.merge(&failures))
            .or_insert(failures);
    }
    let errors = errors.into_iter();
    errors
        .map(|((unit, _), failures)| (unit, failures))
        .collect()
}
