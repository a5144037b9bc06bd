//! The statements of a schema script, and creating them on a cluster.

use std::time::Duration;

use anyhow::{Context, Result};
use skewproof_feed::Settings;
use skewproof_query::Catalog;
use skewproof_sql::Define;
use tokio_postgres::Client;

use crate::range::RecentRange;

/// What a statement creates.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    /// A stream.
    Stream,
    /// A keyed table.
    Table,
    /// A materialized view.
    View,
}

impl Kind {
    /// What follows CREATE and DROP.
    pub fn keywords(self) -> &'static str {
        match self {
            Self::Stream => "STREAM",
            Self::Table => "TABLE",
            Self::View => "MATERIALIZED VIEW",
        }
    }
}

/// One statement of a feed's schema.
pub struct Definition {
    /// The relation's name.
    pub name: &'static str,
    /// What it is.
    pub kind: Kind,
    /// The whole statement.
    pub sql: &'static str,
}

impl Definition {
    /// The statement with a range, if it is a view's, or with a retention, if it is a stream's.
    /// By default a stream is kept for just as long as the range needs.
    pub fn limited(&self, range: Option<RecentRange>, retention: Option<Duration>) -> String {
        let retention = retention.or(range.map(|range| range.time_to_fill() + range.step()));
        match (self.kind, range, retention) {
            (Kind::View, Some(range), _) => range.limit(self.sql),
            (Kind::Stream, _, Some(time)) => {
                format!(
                    "{} WITH (retention = '{} seconds')",
                    self.sql,
                    time.as_secs_f64().ceil()
                )
            }
            _ => self.sql.to_owned(),
        }
    }
}

/// A feed's tables and streams, then its views.
pub fn definitions(settings: &Settings) -> impl Iterator<Item = Definition> + use<> {
    settings.schema().split(';').filter_map(|text| {
        let sql = &text[text.find("CREATE ")?..];
        let mut kinds = [Kind::Stream, Kind::Table, Kind::View].into_iter();
        kinds.find_map(|kind| {
            let rest = sql["CREATE ".len()..].strip_prefix(kind.keywords())?;
            let name = rest.split_whitespace().next()?;
            Some(Definition { name, kind, sql })
        })
    })
}

/// A feed's definitions, compiled.
pub fn catalog(settings: &Settings) -> Result<Catalog> {
    let mut catalog = Catalog::default();
    catalog.apply_all(settings.schema())?;
    Ok(catalog)
}

/// Creates whichever of a feed's definitions do not exist.
pub async fn create_missing(
    client: &Client,
    settings: &Settings,
    range: Option<RecentRange>,
) -> Result<()> {
    for definition in definitions(settings) {
        let kind = definition.kind.keywords();
        let sql = definition.limited(range, None);
        let sql = sql.replacen(kind, &format!("{kind} IF NOT EXISTS"), 1);
        let created = client.batch_execute(&sql).await;
        created.with_context(|| format!("creating {}", definition.name))?;
    }
    Ok(())
}
