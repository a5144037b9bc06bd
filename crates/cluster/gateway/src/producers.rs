//! The rows of `skewproof.producers`, and the subscriptions to them.
//!
//! A producer's row can change, but it disappears only when its stream is dropped. So each round
//! asks the routers only for the producers that have changed since the previous round, and fetches
//! all of them again when the catalog changes.

use std::sync::Arc;

use skewproof_control::Version;
use skewproof_hash::Map;
use skewproof_input::{Producer, Progress, TopicSummaries};
use skewproof_query::{Catalog, Row, Value};
use skewproof_serve::{Publisher, Unavailable};

use crate::remote::Remote;

#[derive(Default)]
pub struct Producers {
    pub feed: Publisher,
    /// The version last published, and its catalog.
    published: Option<(Version, Arc<Catalog>)>,
    /// Its rows, by stream and producer.
    rows: Map<(u64, Producer), Row>,
    topics: TopicSummaries,
}

impl Producers {
    /// Publishes the version that `remote` has pinned.
    pub async fn advance(&mut self, remote: Remote<'_>) -> Result<(), Unavailable> {
        let (version, catalog) = (remote.pin.version(), &remote.pin.state.catalog);
        let published = self.published.as_ref();
        let since = published.and_then(|(since, old)| Arc::ptr_eq(old, catalog).then_some(*since));
        let moved = remote.progress(since).await?;
        let mut changes = Vec::with_capacity(2 * moved.len());
        if since.is_none() {
            changes.extend(self.rows.drain().map(|(_, row)| (row, -1)));
            self.topics = TopicSummaries::default();
        }
        for (key, row) in rows(catalog, self.topics.update(moved)) {
            changes.extend(self.rows.insert(key, row.clone()).map(|old| (old, -1)));
            changes.push((row, 1));
        }
        self.feed.publish(version, changes);
        self.published = Some((version, catalog.clone()));
        Ok(())
    }
}

/// The row of each producer whose stream still exists, with its stream's id and itself.
pub fn rows(
    catalog: &Catalog,
    producers: Vec<Progress>,
) -> impl Iterator<Item = ((u64, Producer), Row)> + use<> {
    let names: Map<u64, Value> = (catalog.listed_streams())
        .filter(|stream| catalog.sinks.is_empty() || stream.name != skewproof_query::OUTBOX)
        .map(|stream| (stream.id, Value::Text(stream.name.as_str().into())))
        .collect();
    let no_gap = Value::Text("".into());
    producers.into_iter().filter_map(move |progress| {
        let shown = |number| progress.producer.shown(number);
        let ranges = (progress.beyond.iter())
            .map(|range| format!("{}-{}", shown(range.start), shown(range.end)));
        let beyond = match ranges.collect::<Vec<_>>()[..] {
            [] => no_gap.clone(),
            ref ranges => Value::Text(ranges.join(",").into()),
        };
        let row = vec![
            names.get(&progress.stream)?.clone(),
            Value::Text(progress.producer.name()),
            Value::Int(shown(progress.next_sequence).try_into().unwrap_or(i64::MAX)),
            beyond,
            (progress.producer.user().cloned()).map_or(Value::Null, Value::Text),
            Value::Int(progress.duplicates.try_into().unwrap_or(i64::MAX)),
        ];
        Some(((progress.stream, progress.producer), row))
    })
}
