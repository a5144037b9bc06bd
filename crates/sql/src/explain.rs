//! EXPLAIN: how a view is spread over the workers, or how a query would be if it became one.

use skewproof_cluster::{Client, Status, join_graph};
use skewproof_hypercube::{Partitioning, Planner};
use skewproof_query::{Explained, SqlError, View};

pub(crate) const COLUMN: &str = "QUERY PLAN";

pub(crate) async fn lines(client: &Client, subject: &Explained) -> Result<Vec<String>, SqlError> {
    let view = client.fresh_catalog().await?.explained(subject)?;
    let status = client.status().await?;
    let mut lines: Vec<_> = joins(&view).collect();
    let exists = view.id != 0;
    match status
        .plans
        .iter()
        .find(|plan| exists && plan.view == view.name)
    {
        Some(plan) => {
            lines.extend(plan.explanation.iter().cloned());
            lines.extend(plan.heavy_hitters.iter().map(|hot| {
                let (variable, value, rate) = (&hot.variable, &hot.value, hot.records_per_second);
                format!(
                    "hot value: {variable} = {value}, {rate:.0} records/s, {} cells",
                    hot.cells
                )
            }));
        }
        None => lines.extend(first_plan(&view, &status)),
    }
    Ok(lines)
}

/// Each alias with the variables that it binds.
fn joins(view: &View) -> impl Iterator<Item = String> {
    view.aliases.iter().map(|alias| {
        let bound = alias
            .bindings
            .iter()
            .map(|&(variable, _)| view.variables[variable].name.as_str());
        let bound = bound.collect::<Vec<_>>().join(", ");
        format!("stream {} as {}: ({bound})", alias.stream.name, alias.name)
    })
}

fn first_plan(view: &View, status: &Status) -> Vec<String> {
    let working = status
        .nodes
        .iter()
        .filter(|node| node.role == "worker" && node.state == "up");
    let graph = join_graph(view);
    let planner = Planner::new(graph.clone(), Partitioning::SkewAware);
    let plan = planner.initial(working.count().max(1));
    let mut lines = plan.explain(&graph);
    lines.push(format!(
        "expected copies: {:.2}",
        planner.expected_copies(&plan)
    ));
    lines.push("not running: this is the first plan, which assumes equal rates".to_owned());
    lines
}
