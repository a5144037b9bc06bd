//! Creating a run's streams and views, and dropping them again.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use skewproof_load::prefix::Prefix;
use skewproof_load::schema::{self, Definition, Kind};
use tokio_postgres::error::SqlState;

use super::trial::Trial;

/// Returns what it had to create.
pub async fn create_schema(trial: &Trial, retention: Option<Duration>) -> Result<Vec<Definition>> {
    let has_tasks = trial.shapes.iter().all(|shape| shape.second_key.is_some());
    ensure!(
        has_tasks || (trial.range.is_none() && !trial.feed.settings().tables),
        "--range and --tables are about tasks and usage, which this feed does not have"
    );
    let connection = trial.connect().await?;
    let held = Prefix::read(&connection).await?;
    for stream in trial.feed.streams() {
        let (name, is_empty) = (stream.name, held.ranges(stream.name).next().is_none());
        ensure!(
            is_empty,
            "{name} has records already; the benchmark needs it empty"
        );
    }
    let for_range = trial.range.map(|range| range.time_to_fill() + range.step());
    let retention = retention.or(trial.teams.retention().max(for_range));
    let mut created = Vec::new();
    for definition in schema::definitions(trial.feed.settings()) {
        let name = definition.name;
        if definition.kind == Kind::View && trial.shapes.iter().all(|shape| shape.view != name) {
            continue;
        }
        let sql = definition.limited(trial.range, retention);
        let is_amended = sql != definition.sql;
        match connection.batch_execute(&sql).await {
            Ok(()) => created.push(definition),
            // One that exists already would lack the range or the retention.
            Err(error) if error.code() == Some(&SqlState::DUPLICATE_TABLE) && !is_amended => {}
            Err(error) => return Err(error).context(format!("creating {name}")),
        }
    }
    trial.teams.create(&connection, trial).await?;
    trial.pollers.create(&connection, trial.range).await?;
    trial.sinks.create(trial).await?;
    Ok(created)
}

/// Gives each of the run's views this many copies of its cells.
pub async fn set_options(trial: &Trial, replicas: u8, is_critical: bool) -> Result<()> {
    let connection = trial.connect().await?;
    let replicas = (replicas > 1).then(|| format!("replicas = {replicas}"));
    let priority = is_critical.then(|| "priority = 'critical'".to_owned());
    for option in replicas.into_iter().chain(priority) {
        for shape in &trial.shapes {
            let sql = format!("ALTER MATERIALIZED VIEW {} SET ({option})", shape.view);
            connection.batch_execute(&sql).await.context(sql)?;
        }
    }
    Ok(())
}

pub async fn drop_schema(trial: &Trial, created: &[Definition]) -> Result<()> {
    let connection = trial.connect().await?;
    trial.teams.drop(&connection).await?;
    trial.pollers.drop(&connection).await?;
    trial.sinks.drop(&connection).await?;
    for Definition { name, kind, .. } in created.iter().rev() {
        let force = if *kind == Kind::View { "FORCE" } else { "" };
        let sql = format!("DROP {} {name} {force}", kind.keywords());
        connection.batch_execute(&sql).await.context(sql)?;
    }
    Ok(())
}
