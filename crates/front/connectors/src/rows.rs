//! Reads the rows and the origins of a table, for a copier to compare its changes with.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use skewproof_gateway::Client;
use skewproof_query::{Expr, Row, Selection, SortKey, Stream, Value, View};

use crate::origins::{Arrival, KeyHash, Origin};

/// Some columns of each key that has a row.
pub type Rows = BTreeMap<Row, Row>;

/// The highest version among a table's rows, if it is an LSN, and otherwise 0.
pub async fn highest_lsn(client: &Client, stream: &Stream) -> Result<u64> {
    let Some(at) = stream.lsn_version() else {
        return Ok(0);
    };
    let selection = highest_of(at, &view_of(client, stream)?);
    let rows = client.select(&selection).await?;
    Ok(match rows.first().and_then(|row| row.first()) {
        Some(&Value::Int(highest)) => u64::try_from(highest).unwrap_or(0),
        _ => 0,
    })
}

/// Some columns of these keys' rows. If the version is an LSN, remembered deletions count as rows.
pub async fn look_up(
    client: &Client,
    stream: &Stream,
    keys: &[&Row],
    columns: &[usize],
) -> Result<Rows> {
    let mut view = view_of(client, stream)?;
    if stream.lsn_version().is_some() {
        view = view.with_deletions();
    }
    look_up_in(client, &view, keys, columns).await
}

/// Those of these keys that have rows.
pub async fn existing(client: &Client, stream: &Stream, keys: &[&Row]) -> Result<Rows> {
    look_up_in(client, &view_of(client, stream)?, keys, &[]).await
}

/// Tells each of these changes whether it [finds a row](Arrival::finds_row).
pub async fn note_existing(client: &Client, stream: &Stream, all: Vec<&mut Arrival>) -> Result<()> {
    let keys = Vec::from_iter(all.iter().filter_map(|it| Some(&it.key.as_ref()?.1)));
    let rows = existing(client, stream, &keys).await?;
    for it in all {
        it.finds_row = it.key.as_ref().is_some_and(|it| rows.contains_key(&it.1));
    }
    Ok(())
}

/// The versions of these keys' rows, or of their remembered deletions.
pub async fn versions(client: &Client, stream: &Stream, keys: &[&Row]) -> Result<Rows> {
    let version = stream.table.as_ref().and_then(|it| it.version);
    let view = view_of(client, stream)?.with_deletions();
    look_up_in(client, &view, keys, version.as_slice()).await
}

/// The origin of each of these keys, in their order.
pub async fn origins(
    client: &Client,
    origins: &Stream,
    keys: &[KeyHash],
) -> Result<Vec<Option<Origin>>> {
    let view = view_of(client, origins)?.with_deletions();
    let keys = Vec::from_iter(keys.iter().map(|it| vec![it.to_value()]));
    let columns = Vec::from_iter(1..=Origin::WIDTH);
    let found = look_up_in(client, &view, &Vec::from_iter(&keys), &columns).await?;
    let read = |row: &Row| Origin::from_row(row).context("an origin cannot be read");
    (keys.iter().map(|key| found.get(key).map(read).transpose())).collect()
}

async fn look_up_in(
    client: &Client,
    view: &Arc<View>,
    keys: &[&Row],
    columns: &[usize],
) -> Result<Rows> {
    let selections = Vec::from_iter(Selection::lookups(view, keys, columns));
    let found = try_join_all(selections.iter().map(|it| client.select(it))).await?;
    let split = |mut key: Row| {
        let values = key.split_off(key.len() - columns.len());
        (key, values)
    };
    Ok(found.into_iter().flatten().map(split).collect())
}

fn view_of(client: &Client, stream: &Stream) -> Result<Arc<View>> {
    let catalog = client.catalog();
    let is_own =
        |view: &&Arc<View>| view.streams().any(|it| it.id == stream.id) && view.table().is_some();
    let view = catalog.view(&stream.name).filter(is_own);
    let view = view.context("the table is gone")?;
    let [now, known] = [view.visible_columns(), stream.declared_columns()]
        .map(|columns| columns.iter().map(|it| it.ty));
    ensure!(now.eq(known), "the table's columns have changed");
    Ok(view.clone())
}

/// Reads the highest value in one column of a table's view.
fn highest_of(at: usize, view: &Arc<View>) -> Selection {
    let column = Expr::Column(at, view.columns[at].ty);
    Selection {
        order: vec![SortKey {
            expr: column.clone(),
            descending: true,
            nulls_first: false,
        }],
        limit: Some(1),
        outputs: vec![column],
        columns: vec![view.columns[at].clone()],
        ..Selection::all(view.clone())
    }
}
