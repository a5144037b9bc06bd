//! The JSON of `GET /v1/views/{id}`: what the console shows of a view that does not change.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use skewproof_query::{Catalog, Stream, Type, View};

#[derive(Serialize)]
pub struct Definition<'a> {
    sql: &'a str,
    /// Every stream, table and materialized view that its rows come from, however indirectly.
    sources: BTreeSet<&'a str>,
    /// By the name of a column, where a name for each of its values can be found.
    labels: BTreeMap<&'a str, Labels<'a>>,
}

#[derive(Serialize)]
struct Labels<'a> {
    table: &'a str,
    column: &'a str,
}

impl<'a> Definition<'a> {
    pub fn of(catalog: &'a Catalog, view: &'a View) -> Self {
        let (mut sources, mut pending) = (BTreeSet::new(), vec![view]);
        while let Some(view) = pending.pop() {
            for stream in view.streams().filter(|it| sources.insert(it.name.as_str())) {
                pending.extend(
                    stream
                        .view()
                        .and(catalog.view(&stream.name))
                        .map(AsRef::as_ref),
                );
            }
        }
        let labels = view.columns.iter().filter_map(|column| {
            let streams = sources.iter().filter_map(|name| catalog.stream(name));
            let mut found = streams.filter_map(|it| Labels::in_table(it, &column.name));
            let only = found.next().filter(|_| found.next().is_none())?;
            Some((column.name.as_str(), only))
        });
        Self {
            sql: &view.sql,
            labels: labels.collect(),
            sources,
        }
    }
}

impl<'a> Labels<'a> {
    /// A text of a table whose whole key is called `key`. One with "name" in its own name is preferred.
    fn in_table(stream: &'a Stream, key: &str) -> Option<Self> {
        let [index] = stream.table.as_ref()?.key[..] else {
            return None;
        };
        let texts = stream.posted_columns().iter();
        let texts = texts.filter(|it| it.ty == Type::Text && it.name != key);
        let column = texts.min_by_key(|it| !it.name.contains("name"))?;
        (stream.columns[index].name == key).then_some(Self {
            table: &stream.name,
            column: &column.name,
        })
    }
}
