//! EXPLAIN: how a view is spread over the workers, or how a query would be if it became one.
//! With ANALYZE, also what each of its parts has cost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use skewproof_gateway::{Client, Read, SharedBy};
use skewproof_hypercube::{Partitioning, Planner};
use skewproof_join::join_graph;
use skewproof_net::{Status, WorkerStatus};
use skewproof_query::plan::Source;
use skewproof_query::{
    Catalog, Interval, Shape, SqlError, Value, View, contain, contain_definition, within_effort,
};
use skewproof_sql::{Define, Explained, ast};

use crate::error::timed_out;

pub(crate) const COLUMN: &str = "QUERY PLAN";
const SCRIPT_TIME_LIMIT: Duration = Duration::from_secs(30);

/// `user` is `None` for an administrator.
pub(crate) async fn lines(
    client: &Client,
    subject: &Explained,
    user: Option<&str>,
) -> Result<Vec<String>, SqlError> {
    let catalog = client.fresh_catalog().await?;
    if let Explained::Definitions(script) = subject {
        let sinks = catalog.sinks.values().map(|it| it.id);
        let own = BTreeSet::from_iter(
            sinks.filter(|id| user.is_none_or(|it| client.is_owned_by(*id, it))),
        );
        return definitions(catalog, script.clone(), own).await;
    }
    // A reader may have any query compiled, so this is as careful as the trial of a definition.
    let (view, inner) = within_effort(|| contain_definition(|| catalog.explained(subject)))?;
    let status = client.status().await?;
    let (mut lines, view) = match client.sharing(view.id) {
        Some(sharing) => (vec![shared(&sharing)], sharing.shared),
        None => (Vec::new(), view),
    };
    if let Explained::Query(query) = subject {
        lines.extend(kept(client, query));
    }
    lines.extend(inner.iter().map(|inner| inner_view(inner)));
    lines.extend(joins(&view).chain(ranges(&view)));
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
        None => lines.extend(contain(|| Ok(first_plan(&view, &status)))?),
    }
    if let Explained::Analyzed(_) = subject {
        let parts = inner.iter().chain([&view]);
        let parts = parts.map(|it| client.sharing(it.id).map_or(it.clone(), |it| it.shared));
        lines.extend(costs(&Vec::from_iter(parts), &status));
    }
    Ok(lines)
}

/// The statements that would create `catalog`, or make it agree with a `script`.
async fn definitions(
    catalog: Arc<Catalog>,
    script: Option<String>,
    own_sinks: BTreeSet<u64>,
) -> Result<Vec<String>, SqlError> {
    let started = Instant::now();
    let check_time = move || {
        (started.elapsed() < SCRIPT_TIME_LIMIT)
            .then_some(())
            .ok_or_else(timed_out)
    };
    let work = move || match script {
        Some(script) => skewproof_sql::statements_for(
            &catalog,
            &script,
            |id| own_sinks.contains(&id),
            check_time,
        ),
        None => skewproof_sql::definitions(&catalog),
    };
    (tokio::task::spawn_blocking(work).await).map_err(SqlError::internal)?
}

/// A line for each part of a view, and one for them all. Counts run from each node's start.
fn costs(parts: &[Arc<View>], status: &Status) -> Vec<String> {
    let line = |label: String, parts: &[Arc<View>]| {
        let is_part = |it: &&WorkerStatus| parts.iter().any(|part| part.name == it.view);
        let work = || status.workers.iter().filter(is_part);
        let sum = |of: fn(&WorkerStatus) -> u64| work().map(of).sum::<u64>();
        let views = (status.views.iter()).filter(|(id, _)| parts.iter().any(|it| it.id == **id));
        format!(
            "{label}: {} rows received, {} rows stored, {} bytes in memory, {} bytes frozen, {:.3} CPU seconds",
            sum(|it| it.records_received),
            sum(|it| it.stored_rows),
            sum(|it| it.state_bytes),
            sum(|it| it.frozen_bytes),
            views.fold(0.0, |sum, (_, it)| sum + it.cpu_seconds),
        )
    };
    let each = (parts.chunks(1)).map(|part| line(format!("cost of {}", part[0].name), part));
    each.chain([line("total cost".into(), parts)]).collect()
}

/// What is kept that a query would be answered from.
fn kept(client: &Client, query: &ast::Query) -> impl Iterator<Item = String> {
    let sources = skewproof_sql::plan_read(&*client.catalog(), query).map(|plan| plan.sources());
    let kept_for = |source: Source| match &source {
        Source::View(selection) => client.kept_for(Read::Rows(selection)),
        Source::Aggregation(aggregation) => client.kept_for(Read::Aggregate(aggregation)),
        Source::Table(_) => Vec::new(),
    };
    let kept = sources.into_iter().flatten().flat_map(kept_for);
    kept.map(|kept| {
        let place = (kept.name).map_or("on this gateway".into(), |name| format!("as {name}"));
        format!("kept {place} ({}): {}", kept.state, kept.query)
    })
}

fn shared(sharing: &SharedBy) -> String {
    let view = &sharing.shared;
    let lifted = view.columns[view.lifted_columns()].iter();
    let lifted: Vec<_> = lifted.map(|column| column.name.as_str()).collect();
    format!(
        "shared: {} views are read from {}, which also groups by {}",
        sharing.views,
        view.name,
        lifted.join(", ")
    )
}

/// What an inner view is made of, in short.
fn inner_view(view: &View) -> String {
    let columns = Vec::from_iter(view.columns.iter().map(|column| column.name.as_str()));
    let sources = Vec::from_iter(view.aliases.iter().map(|alias| alias.stream.name.as_str()));
    let kind = match view.shape {
        Shape::Grouped if view.aggregates.is_empty() => "distinct rows",
        Shape::Grouped => "groups",
        Shape::Total => "totals",
        Shape::Ordered => "ordered rows",
        _ => "rows",
    };
    let (name, columns, sources) = (&view.name, columns.join(", "), sources.join(", "));
    format!("inner view {name}: {kind} ({columns}) of {sources}")
}

/// Each alias with the variables that it binds.
fn joins(view: &View) -> impl Iterator<Item = String> {
    view.aliases.iter().map(|alias| {
        let bound = alias
            .bindings
            .iter()
            .map(|&(variable, _)| view.variables[variable].name.as_str());
        let bound = bound.collect::<Vec<_>>().join(", ");
        let kind = match alias.stream.is_union() {
            true => "union",
            false => alias.stream.view().map_or("stream", |_| "view"),
        };
        format!("{kind} {} as {}: ({bound})", alias.stream.name, alias.name)
    })
}

/// What each recent range costs.
fn ranges(view: &View) -> impl Iterator<Item = String> {
    view.ranges.iter().map(|range| {
        let alias = &view.aliases[range.alias].name;
        if range.is_continuous() {
            return format!(
                "range on {alias} has no steps: each key is stored once for every distinct time in \
                 the range, so memory grows with records, and a hot key's records are not combined; \
                 date_bin around now() avoids both"
            );
        }
        let step = Value::Interval(Interval::of_micros(range.step));
        let panes = range.expiry(-1).div_euclid(range.step).max(0) + 1;
        format!(
            "range on {alias} moves in steps of {step}: each key is stored once for every step in \
             which it has records, which is at most {panes} unless they are from the future"
        )
    })
}

fn first_plan(view: &View, status: &Status) -> Vec<String> {
    let working = status
        .nodes
        .iter()
        .filter(|node| node.role == "worker" && node.state == "up");
    let graph = join_graph(view);
    let mut planner = Planner::new(graph.clone(), Partitioning::SkewAware);
    let plan = planner.guess(working.count().max(1));
    let mut lines = plan.explain(&graph);
    lines.push(format!(
        "expected copies: {:.2}",
        planner.expected_copies(&plan)
    ));
    lines.push("not running: this is the first plan, which assumes equal rates".to_owned());
    lines
}
