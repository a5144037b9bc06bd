//! A view as the planner and the routes see it.

use skewproof_hypercube::{CellIndex, JoinGraph, Plan};
use skewproof_query::{Value, Variable, View};

/// The part of a view that planning and routing need.
pub fn join_graph(view: &View) -> JoinGraph {
    JoinGraph {
        variables: view.variables[..routed_variables(view)]
            .iter()
            .map(|variable| variable.name.clone())
            .collect(),
        aliases: (0..view.aliases.len())
            .map(|alias| routed_by(view, alias).collect())
            .collect(),
        grouped: view
            .keys
            .iter()
            .take(view.group_keys)
            .filter_map(|key| key.as_column())
            .collect(),
    }
}

/// The ranges' variables, which come last, would spread no load: live records all share one step.
fn routed_variables(view: &View) -> usize {
    view.variables.len() - view.ranges.len()
}

/// The variables of an alias in the [`join_graph`], in its order.
pub fn routed_by(view: &View, alias: usize) -> impl Iterator<Item = Variable> {
    let variables = view.aliases[alias]
        .bindings
        .iter()
        .map(|(variable, _)| *variable);
    variables.filter(|variable| *variable < routed_variables(view))
}

/// The cell of `plan` that has all of the view's failed records. They are routed as if all their
/// variables were NULL.
pub fn cell_of_failures(view: &View, plan: &Plan) -> CellIndex {
    let null = Value::Null.fingerprint(&view.seed);
    let nulls = Vec::from_iter((0..view.variables.len()).map(|variable| (variable, null)));
    plan.cells_meeting(&nulls).first().copied().unwrap_or(0)
}
