//! Finds the columns by which a view's statement groups, whatever that has been compiled to.

use crate::bind::{BoundView, bind_view};
use crate::catalog::Names;
use crate::definition::Definition;
use crate::plan::Plan;
use crate::{Catalog, Expr, SqlError, View, tokens};

/// The places of those columns of `view` that are keys of a GROUP BY in its text.
pub fn grouping_columns(catalog: &Catalog, view: &View) -> Result<Vec<usize>, SqlError> {
    let source = tokens::split(&view.sql)?.into_iter().next();
    let Some(Definition::View(text)) = source.map_or(Ok(None), |it| it.parse(Definition::parse))?
    else {
        return Ok(Vec::new());
    };
    let bind = || bind_view(&Names::new(catalog), &text.query);
    let BoundView { plan, outputs, .. } = skewproof_query::within_effort(bind)?;
    Ok(Vec::from_iter(
        (0..outputs.len()).filter(|at| is_key(&plan, &outputs[*at].expr)),
    ))
}

/// Whether `expr`, over the rows of `plan`, only passes on a key of some aggregation.
fn is_key(plan: &Plan, expr: &Expr) -> bool {
    let Some(id) = expr.as_column() else {
        return false;
    };
    plan.nodes().any(|node| match node {
        Plan::Aggregate { keys, .. } => keys.iter().any(|(key, _)| *key == id),
        Plan::Map { input, columns } => {
            (columns.iter()).any(|(own, value)| *own == id && is_key(input, value))
        }
        // Each set of a ROLLUP is a branch.
        Plan::Set {
            branches, columns, ..
        } => (columns.iter().position(|it| *it == id))
            .is_some_and(|at| branches.iter().any(|it| is_key(&it.plan, &it.outputs[at]))),
        _ => false,
    })
}
