//! The streams and views that exist: a pure function of the statements applied so far.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::compile::{Bound, Written, compile};
use crate::definition::{Definition, Kind};
use crate::tokens::{self, Source};
use crate::{Column, Explained, SqlError, Stream, View, syntax, topic};

/// PostgreSQL's limit, which its wire protocol's clients assume.
pub(crate) const MAX_COLUMNS: usize = 1600;

/// Streams and views by name. They share one namespace and one sequence of ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    streams: BTreeMap<String, Arc<Stream>>,
    views: BTreeMap<String, Arc<View>>,
    last_id: u64,
}

/// What a definition changed. `IF [NOT] EXISTS` may have made it change nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Defined {
    /// The command tag for the client, such as `CREATE STREAM`.
    pub tag: String,
    /// The stream that it created.
    pub stream: Option<Arc<Stream>>,
    /// The view that it created.
    pub view: Option<Arc<View>>,
    /// The view that `IF NOT EXISTS` found in its place.
    pub existing_view: Option<Arc<View>>,
    /// The ids of the streams and views that it dropped.
    pub dropped: Vec<u64>,
}

impl View {
    /// Whether this is what its own SQL compiles to. Ask it of one that was decoded: the engine
    /// indexes by a view's numbers without checking them.
    pub fn is_genuine(&self) -> bool {
        let streams = self.aliases.iter().map(|alias| &alias.stream);
        let defined = Catalog::before(self.id, streams).apply(&self.sql);
        defined.is_ok_and(|defined| defined.view.as_deref() == Some(self))
    }

    /// Its clauses before any join is planned, with `now()` at this many microseconds after 1970.
    pub fn as_written(&self, now: i64) -> Result<Written, SqlError> {
        let catalog = Catalog::before(self.id, self.aliases.iter().map(|alias| &alias.stream));
        let source = tokens::split(&self.sql)?.into_iter().next();
        match source.map(|source| source.parse(Definition::parse)) {
            Some(Ok(Some(Definition::View { query, .. }))) => {
                Bound::new(&catalog, &query)?.written_at(now)
            }
            _ => Err(SqlError::internal("a view's text does not define it")),
        }
    }
}

impl Catalog {
    /// The stream with this name.
    pub fn stream(&self, name: &str) -> Option<&Arc<Stream>> {
        self.streams.get(name)
    }

    /// The view with this name.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.get(name)
    }

    /// Every stream, by name.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.streams.values()
    }

    /// Every view, by name.
    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.views.values()
    }

    /// Whether any stream or view has ever been dropped.
    pub fn has_dropped(&self) -> bool {
        self.last_id > (self.streams.len() + self.views.len()) as u64
    }

    /// Applies one CREATE STREAM, CREATE MATERIALIZED VIEW or DROP. An error changes nothing.
    pub fn apply(&mut self, sql: &str) -> Result<Defined, SqlError> {
        let [source] = tokens::split(sql)?
            .try_into()
            .map_err(|_| SqlError::syntax("expected one statement"))?;
        self.define(source)
    }

    /// Applies each statement of a script, stopping at the first error.
    pub fn apply_all(&mut self, script: &str) -> Result<(), SqlError> {
        tokens::split(script)?
            .into_iter()
            .try_for_each(|source| self.define(source).map(drop))
    }

    /// The view that EXPLAIN should describe: the one named, the one that a query reads, or else
    /// the query compiled as a view that does not exist, with id 0.
    pub fn explained(&self, subject: &Explained) -> Result<Arc<View>, SqlError> {
        match subject {
            Explained::View(name) if self.streams.contains_key(name) => {
                Err(wrong_kind(name, Kind::View))
            }
            Explained::View(name) => self
                .view(name)
                .cloned()
                .ok_or_else(|| SqlError::no_relation(name)),
            Explained::Query(query) => {
                if let [from] = &syntax::select(query)?.from[..]
                    && let Ok((name, _)) = syntax::table(&from.relation)
                    && let Some(view) = self.view(&name).filter(|_| from.joins.is_empty())
                {
                    return Ok(view.clone());
                }
                Ok(Arc::new(View {
                    name: "query".into(),
                    sql: query.to_string(),
                    ..compile(self, query)?
                }))
            }
        }
    }

    /// Whether statements could have led to this catalog. Ask it of one that was decoded.
    pub fn is_genuine(&self) -> bool {
        let streams = self.streams.iter().all(|(name, stream)| {
            let defined = Self::before(stream.id, []).apply(&stream.sql);
            *name == stream.name && defined.is_ok_and(|new| new.stream.as_ref() == Some(stream))
        });
        let views = self.views.iter().all(|(name, view)| {
            let is_here = |stream: &Arc<Stream>| self.stream(&stream.name) == Some(stream);
            *name == view.name
                && view.aliases.iter().all(|alias| is_here(&alias.stream))
                && view.is_genuine()
        });
        let stream_ids = self.streams().map(|stream| stream.id);
        let ids: BTreeSet<_> = stream_ids.chain(self.views().map(|view| view.id)).collect();
        streams
            && views
            && ids.len() == self.streams.len() + self.views.len()
            && (ids.last().copied().unwrap_or(0)..u64::MAX / 2).contains(&self.last_id)
    }

    /// A catalog of `streams`, whose next definition gets `id`.
    fn before<'a>(id: u64, streams: impl IntoIterator<Item = &'a Arc<Stream>>) -> Self {
        let named = |stream: &Arc<Stream>| (stream.name.clone(), stream.clone());
        Self {
            streams: streams.into_iter().map(named).collect(),
            views: BTreeMap::new(),
            last_id: id.saturating_sub(1),
        }
    }

    /// The stream with this name, or PostgreSQL's error for there being none.
    pub(crate) fn require_stream(&self, name: &str) -> Result<&Arc<Stream>, SqlError> {
        self.stream(name).ok_or_else(|| match self.view(name) {
            Some(_) => wrong_kind(name, Kind::Stream),
            None => SqlError::no_relation(name),
        })
    }

    fn define(&mut self, source: Source) -> Result<Defined, SqlError> {
        let (id, sql) = (self.last_id + 1, source.text.to_owned());
        let definition = source.parse(|parser| {
            Definition::parse(parser)?.ok_or_else(|| {
                SqlError::syntax("expected CREATE or DROP of a stream or a materialized view")
            })
        })?;
        let mut defined = Defined::default();
        match definition {
            Definition::Stream {
                name,
                if_not_exists,
                columns,
                topic,
                retention_micros,
            } => {
                defined.tag = "CREATE STREAM".into();
                if self.is_free(&name, if_not_exists)? {
                    check_columns(&columns)?;
                    let stream = Arc::new(Stream {
                        id,
                        name,
                        topic: topic.topic_of(id),
                        columns,
                        retention_micros,
                        sql,
                    });
                    defined.view = self.add_stream(&stream)?;
                    defined.stream = Some(stream);
                }
            }
            Definition::View {
                name,
                if_not_exists,
                column_names,
                query,
            } => {
                defined.tag = "CREATE MATERIALIZED VIEW".into();
                defined.existing_view = self.view(&name).cloned();
                if self.is_free(&name, if_not_exists)? {
                    let mut view = View {
                        id,
                        name: name.clone(),
                        sql,
                        ..compile(self, &query)?
                    };
                    if column_names.len() > view.columns.len() {
                        return Err(SqlError::syntax("too many column names were specified"));
                    }
                    view.columns
                        .iter_mut()
                        .zip(column_names)
                        .for_each(|(column, name)| column.name = name);
                    check_columns(&view.columns)?;
                    let view = Arc::new(view);
                    self.views.insert(name, view.clone());
                    (self.last_id, defined.view) = (id, Some(view));
                }
            }
            Definition::Drop {
                kind,
                names,
                if_exists,
                cascade,
            } => {
                defined.tag = format!("DROP {kind}").to_uppercase();
                let doomed = self.doomed(kind, &names, if_exists, cascade)?;
                self.streams
                    .retain(|_, stream| !doomed.contains(&stream.id));
                self.views.retain(|_, view| !doomed.contains(&view.id));
                defined.dropped = doomed.into_iter().collect();
            }
        }
        Ok(defined)
    }

    /// Adds a stream and, if it reads a topic, its companions. Returns the view among those.
    fn add_stream(&mut self, stream: &Arc<Stream>) -> Result<Option<Arc<View>>, SqlError> {
        let (mut grown, mut view) = (self.clone(), None);
        grown.streams.insert(stream.name.clone(), stream.clone());
        grown.last_id = stream.id;
        if stream.topic.is_some() {
            for (name, sql) in topic::companions(stream) {
                grown.is_free(&name, false)?;
                view = grown.apply(&sql)?.view;
            }
        }
        *self = grown;
        Ok(view)
    }

    fn find(&self, name: &str) -> Option<(Kind, u64)> {
        let stream = self.stream(name).map(|stream| (Kind::Stream, stream.id));
        stream.or_else(|| self.view(name).map(|view| (Kind::View, view.id)))
    }

    fn is_free(&self, name: &str, if_not_exists: bool) -> Result<bool, SqlError> {
        match self.find(name) {
            Some(_) if !if_not_exists => Err(SqlError::new(
                "42P07",
                format!("relation \"{name}\" already exists"),
            )),
            found => Ok(found.is_none()),
        }
    }

    /// The ids of everything that a DROP removes.
    fn doomed(
        &self,
        kind: Kind,
        names: &[String],
        if_exists: bool,
        cascade: bool,
    ) -> Result<BTreeSet<u64>, SqlError> {
        let mut doomed = BTreeSet::new();
        for name in names {
            let id = match self.find(name) {
                Some((found, id)) if found == kind => id,
                Some(_) => return Err(wrong_kind(name, kind)),
                None if if_exists => continue,
                None => {
                    return Err(SqlError::new(
                        "42P01",
                        format!("{kind} \"{name}\" does not exist"),
                    ));
                }
            };
            doomed.insert(id);
        }
        for stream in self.streams() {
            let Some(topic) = &stream.topic else { continue };
            if doomed.contains(&stream.id) {
                doomed.insert(topic.rejects);
                let views = self.views().map(|view| view.id);
                doomed.extend(views.filter(|&id| id == topic.rejected()));
            } else if doomed.contains(&topic.rejects) {
                let message = format!(
                    "stream {} needs its rejects: drop that instead",
                    stream.name
                );
                return Err(SqlError::new("2BP01", message));
            }
        }
        for view in self.views() {
            let mut streams = view.aliases.iter().map(|alias| &alias.stream);
            if let Some(stream) = streams.find(|stream| doomed.contains(&stream.id))
                && doomed.insert(view.id)
                && !cascade
            {
                let message = format!(
                    "cannot drop stream {} because view {} depends on it: use CASCADE",
                    stream.name, view.name
                );
                return Err(SqlError::new("2BP01", message));
            }
        }
        Ok(doomed)
    }
}

fn wrong_kind(name: &str, expected: Kind) -> SqlError {
    SqlError::new("42809", format!("\"{name}\" is not a {expected}"))
}

fn check_columns(columns: &[Column]) -> Result<(), SqlError> {
    if columns.len() > MAX_COLUMNS {
        return Err(SqlError::new(
            "54011",
            format!("a relation can have at most {MAX_COLUMNS} columns"),
        ));
    }
    let mut names = BTreeSet::new();
    columns
        .iter()
        .find(|column| !names.insert(&column.name))
        .map_or(Ok(()), |column| {
            Err(SqlError::repeated_column(&column.name))
        })
}
