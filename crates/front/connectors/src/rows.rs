//! Reads the rows and the rejects of a table, for a copier to compare its changes with.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use skewproof_gateway::Client;
use skewproof_input::{Producer, TopicNote, TopicPlace};
use skewproof_query::{Expr, Row, Selection, SortKey, Stream, Value, View};

use crate::scan::Rejections;
use crate::stretch::first_generation;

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
    let selections = Vec::from_iter(Selection::lookups(&view, keys, columns));
    let found = try_join_all(selections.iter().map(|it| client.select(it))).await?;
    let split = |mut key: Row| {
        let values = key.split_off(key.len() - columns.len());
        (key, values)
    };
    Ok(found.into_iter().flatten().map(split).collect())
}

/// What a table's rejects list.
pub async fn rejections(client: &Client, stream: &Stream) -> Result<Rejections> {
    let (catalog, rejects) = (client.catalog(), stream.topic.as_ref().map(|it| it.rejects));
    let is_own = |view: &&Arc<View>| view.streams().map(|it| it.id).eq(rejects);
    let view = catalog
        .view(&format!("{}_rejected", stream.name))
        .filter(is_own);
    let mut selection = Selection::all(view.context("the view of the rejects is gone")?.clone());
    selection.outputs.truncate(3);
    selection.columns.truncate(3);
    selection.limit = Some(1 << 20);
    let mut counts = BTreeMap::new();
    for row in client.select(&selection).await? {
        if let [
            Value::Int(partition),
            Value::Int(offset),
            Value::Timestamp(micros),
        ] = row[..]
        {
            let address = (partition as i32, offset as u64, micros as u64 / 1000);
            *counts.entry(address).or_default() += 1;
        }
    }
    let (mut reached, progress) = (BTreeMap::new(), client.snapshot().await?.progress().await?);
    for it in progress.iter().filter(|it| Some(it.stream) == rejects) {
        if let Producer::TopicNote(_, partition, note) = &it.producer
            && let TopicNote::Generation(generation) = **note
        {
            let last = reached
                .entry((*partition, generation / first_generation(1)))
                .or_default();
            let lasts = it
                .beyond
                .iter()
                .map(|it| TopicPlace::from_number(it.end - 1).offset());
            *last = lasts.fold(*last, u64::max);
        }
    }
    Ok(Rejections { counts, reached })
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
