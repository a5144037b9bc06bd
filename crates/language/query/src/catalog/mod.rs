//! The streams and views that exist: a pure function of the statements applied so far.

mod alter;
mod broken;
mod meaning;
mod names;
mod plain;
mod rename;
mod replace;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use skewproof_hash::Seed;
use sqlparser::ast;

pub use self::broken::BrokenView;
pub(crate) use self::names::Names;
pub use self::plain::PlainView;
pub use self::replace::Replacement;
use crate::compile::{Bound, Written, compile};
use crate::definition::{Definition, Kind, ViewDefinition};
use crate::lower::{self, Lowered, lower};
use crate::tokens::{self, Source};
use crate::{Column, Explained, SqlError, Stream, View, ViewOptions, syntax, topic};

/// PostgreSQL's limit, which its wire protocol's clients assume.
pub(crate) const MAX_COLUMNS: usize = 1600;

/// Streams and views by name. They share one namespace and one sequence of ids. A table is a stream
/// and a view of the same name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    streams: BTreeMap<String, Arc<Stream>>,
    views: BTreeMap<String, Arc<View>>,
    plain: BTreeMap<String, Arc<PlainView>>,
    /// By view id.
    options: BTreeMap<u64, ViewOptions>,
    broken: BTreeMap<String, Arc<BrokenView>>,
    replacements: Vec<Replacement>,
    /// For each name, the ids of the views that have been replaced under it, newest first.
    former_ids: BTreeMap<String, Vec<u64>>,
    last_id: u64,
    seed: Option<Seed>,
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
    /// The view that it asks to have resumed, along with that one's inner views.
    pub resumed: Option<Arc<View>>,
    /// The ids of the streams and views that it dropped.
    pub dropped: Vec<u64>,
    /// Those views among them that may be dropped only if they could be built again.
    pub unforced: Vec<Arc<View>>,
    /// The views that go with a stream or a table, unless it was forced. They too may be the only record
    /// of a stream that stays. Old logs have drops that ignore that, so it is checked before logging,
    /// and is no part of the stored format.
    #[serde(skip)]
    pub cascaded: Vec<Arc<View>>,
    /// The id of the [`Replacement`] that it began.
    pub replacement: Option<u64>,
}

impl View {
    /// Whether this is what its own SQL compiles to. Ask it of one that was decoded: the engine
    /// indexes by a view's numbers without checking them.
    pub fn is_genuine(&self) -> bool {
        crate::as_logged(|| self.compiles_to_itself())
    }

    fn compiles_to_itself(&self) -> bool {
        let mut catalog = match self.table() {
            Some(_) => Catalog::before(self.id.saturating_sub(1), []),
            None => Catalog::before(self.id, self.streams()),
        };
        catalog.seed = Some(self.seed);
        let mut again = || match self.lowered.clone() {
            None => Ok(catalog.apply(&self.sql)?.view),
            lowered => {
                let (sql, options) = (self.sql.clone(), ViewOptions::default());
                (catalog.add_view(self.definition()?, sql, lowered, options)).map(Some)
            }
        };
        let compiled = crate::contain(|| match again()? {
            Some(view) if !self.lifted.is_empty() => Ok(Some(Arc::new(Self {
                name: self.name.clone(),
                ..view.shared(&self.lifted)?
            }))),
            view => Ok(view),
        });
        compiled.is_ok_and(|view| view.as_deref() == Some(self))
    }

    /// Its clauses before any join is planned, with `now()` at this many microseconds after 1970.
    pub fn as_written(&self, now: i64) -> Result<Written, SqlError> {
        self.bound()?.written_at(now)
    }

    /// Binds its text again, even if a new view could no longer have it.
    pub(crate) fn bound(&self) -> Result<Bound, SqlError> {
        let catalog = Catalog::before(self.id, self.streams());
        crate::as_logged(|| Bound::new(&catalog, &self.definition()?.query))
    }

    /// Its statement, with the query that was compiled.
    fn definition(&self) -> Result<ViewDefinition, SqlError> {
        let mut definition = view_definition(&self.sql)?;
        if let Some(lowered) = &self.lowered {
            *definition.query = lower::parse(&lowered.query)?;
        }
        Ok(definition)
    }

    /// The names of its inner views, each after those that it reads.
    pub fn inner_views(&self) -> &[String] {
        self.lowered.as_ref().map_or(&[], |it| &it.inner_views)
    }
}

/// Parses a statement that is known to define a view.
fn view_definition(sql: &str) -> Result<ViewDefinition, SqlError> {
    let source = tokens::split(sql)?.into_iter().next();
    match source.map(|source| source.parse(Definition::parse)) {
        Some(Ok(Some(Definition::View(view)))) => Ok(view),
        Some(Err(error)) => Err(error),
        _ => Err(SqlError::internal("a view's text does not define it")),
    }
}

impl Catalog {
    /// The secret by which the cluster places records and producers.
    pub fn seed(&self) -> Seed {
        self.seed.unwrap_or_default()
    }

    /// This catalog with `seed` as its secret. `None` if it has one or has ever had a definition,
    /// since records may have been placed by then.
    pub fn seeded(&self, seed: Seed) -> Option<Self> {
        (self.seed.is_none() && self.last_id == 0).then(|| Self {
            seed: Some(seed),
            ..Self::default()
        })
    }

    /// The stream with this name.
    pub fn stream(&self, name: &str) -> Option<&Arc<Stream>> {
        self.streams.get(name)
    }

    /// The view with this name.
    pub fn view(&self, name: &str) -> Option<&Arc<View>> {
        self.views.get(name)
    }

    /// The ids of the views that a definition asks to have resumed.
    pub fn resumed_by(&self, defined: &Defined) -> Vec<u64> {
        let views = (defined.resumed.iter()).flat_map(|it| self.inner_views(it).chain([it]));
        views.map(|view| view.id).collect()
    }

    /// The inner views of `view`, each after those that it reads.
    pub fn inner_views<'a>(&'a self, view: &'a View) -> impl Iterator<Item = &'a Arc<View>> {
        view.inner_views().iter().filter_map(|name| self.view(name))
    }

    /// The options of the view with this id, as they were last set.
    pub fn options(&self, view: u64) -> ViewOptions {
        self.options.get(&view).copied().unwrap_or_default()
    }

    /// Every stream, by name.
    pub fn streams(&self) -> impl Iterator<Item = &Arc<Stream>> {
        self.streams.values()
    }

    /// Every view, by name.
    pub fn views(&self) -> impl Iterator<Item = &Arc<View>> {
        self.views.values()
    }

    /// Those of these streams that have been dropped, as opposed to existing or being newer than
    /// this catalog. An id is never used again.
    pub fn dropped_among(&self, streams: impl Iterator<Item = u64>) -> Vec<u64> {
        let existing: BTreeSet<u64> = self.streams().map(|stream| stream.id).collect();
        Vec::from_iter(streams.filter(|id| *id <= self.last_id && !existing.contains(id)))
    }

    /// Applies one CREATE, ALTER or DROP. An error changes nothing.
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

    /// Each view's name and id, with each name that it reads. A materialized view comes after those
    /// that it reads.
    pub fn dependencies(&self) -> impl Iterator<Item = (&String, u64, &String)> {
        let mut views = Vec::from_iter(self.views());
        views.sort_unstable_by_key(|view| view.id);
        let direct = (views.into_iter())
            .flat_map(|view| view.streams().map(|read| (&view.name, view.id, &read.name)));
        direct.chain(self.plain_dependencies())
    }

    /// The view that EXPLAIN should describe: the one named, the one that a query reads, or else
    /// the query compiled as a view that does not exist, with id 0. Its inner views come with it.
    pub fn explained(&self, subject: &Explained) -> Result<(Arc<View>, Vec<Arc<View>>), SqlError> {
        let with_inner = |catalog: &Self, view: &Arc<View>| {
            (view.clone(), catalog.inner_views(view).cloned().collect())
        };
        match subject {
            Explained::View(name) if matches!(self.find(name), Some((Kind::Stream, _))) => {
                Err(wrong_kind(name, Kind::View))
            }
            Explained::View(name) if let Some(view) = self.plain_view(name) => {
                self.explained(&Explained::Query(view.query()?))
            }
            Explained::View(name) => Ok(with_inner(
                self,
                self.view(name).ok_or_else(|| self.missing(name))?,
            )),
            Explained::Query(query) => {
                if let Ok(select) = syntax::select(query)
                    && let [from] = &select.from[..]
                    && let Ok((name, _)) = syntax::table(&from.relation)
                    && let Some(view) = self.view(&name).filter(|_| from.joins.is_empty())
                {
                    return Ok(with_inner(self, view));
                }
                let (mut grown, mut compiled) = (self.clone(), ast::Query::clone(query));
                let lowered = lower(&mut grown, "query", ViewOptions::default(), &mut compiled)?;
                let view = Arc::new(View {
                    name: "query".into(),
                    sql: query.to_string(),
                    lowered,
                    ..compile(&grown, &compiled)?
                });
                Ok(with_inner(&grown, &view))
            }
        }
    }

    /// Compiles a view that gets no place in the catalog, and reads only `source`.
    pub fn unlisted_view(
        &self,
        (id, name): (u64, &str),
        source: &View,
        query: &str,
    ) -> Result<Arc<View>, SqlError> {
        let mut catalog = Self::before(id, [&Arc::new(source.as_stream())]);
        catalog.seed = Some(self.seed());
        let name = crate::quote_identifier(name);
        let defined = catalog.apply(&format!("CREATE MATERIALIZED VIEW {name} AS {query}"))?;
        (defined
            .view
            .filter(|view| view.id == id && view.sources() == [source.id].into()))
        .ok_or_else(|| SqlError::unsupported("a query that needs other views"))
    }

    /// Whether statements could have led to this catalog. Ask it of one that was decoded.
    pub fn is_genuine(&self) -> bool {
        let streams = self.streams.iter().all(|(name, stream)| {
            let defined = Self::before(stream.id, []).apply(&stream.sql);
            *name == stream.name && defined.is_ok_and(|new| new.stream.as_ref() == Some(stream))
        });
        let views = self.views.iter().all(|(name, view)| {
            *name == view.name
                && view.seed == self.seed()
                && view.lifted.is_empty()
                && self.has_sources_of(view)
                && view.is_genuine()
        });
        let stream_ids = self.streams().map(|stream| stream.id);
        let pending = (self.replacements.iter()).all(|it| crate::as_logged(|| self.fits(it)))
            && (self.pending_views()).all(|view| view.seed == self.seed() && view.is_genuine());
        let view_ids = self.views().chain(self.pending_views()).map(|view| view.id);
        let broken_ids = self.broken_views().map(|view| view.id);
        let other_ids = broken_ids.chain(self.plain_views().map(|view| view.id));
        let ids: BTreeSet<_> = stream_ids.chain(view_ids).chain(other_ids).collect();
        streams
            && (self.plain.iter()).all(|(name, view)| *name == view.name)
            && views
            && pending
            && ids.len() == self.relations() + self.pending_views().count()
            && (ids.last().copied().unwrap_or(0)..u64::MAX / 2).contains(&self.last_id)
    }

    /// Whether every stream and view that `view` reads is here, as it was when `view` was compiled.
    fn has_sources_of(&self, view: &View) -> bool {
        view.streams().all(|stream| match stream.view() {
            Some(_) => (self.view(&stream.name))
                .is_some_and(|source| source.id < view.id && source.as_stream() == **stream),
            None => self.stream(&stream.name) == Some(stream),
        })
    }

    /// A catalog of `streams`, whose next definition gets `id`.
    fn before<'a>(id: u64, streams: impl IntoIterator<Item = &'a Arc<Stream>>) -> Self {
        let named = |stream: &Arc<Stream>| (stream.name.clone(), stream.clone());
        Self {
            streams: streams.into_iter().map(named).collect(),
            last_id: id.saturating_sub(1),
            ..Self::default()
        }
    }

    /// The stream with this name, or PostgreSQL's error for there being none.
    pub(crate) fn require_stream(&self, name: &str) -> Result<&Arc<Stream>, SqlError> {
        self.stream(name).ok_or_else(|| match self.view(name) {
            Some(_) => wrong_kind(name, Kind::Stream),
            None if self.plain.contains_key(name) => wrong_kind(name, Kind::Stream),
            None => self.missing(name),
        })
    }

    fn define(&mut self, source: Source) -> Result<Defined, SqlError> {
        let (id, sql) = (self.last_id + 1, source.text.to_owned());
        let definition = source.parse(|parser| {
            Definition::parse(parser)?.ok_or_else(|| {
                SqlError::syntax("expected CREATE or DROP of a stream, a table or a view")
            })
        })?;
        let mut defined = Defined::default();
        match definition {
            Definition::Stream {
                name,
                if_not_exists,
                columns,
                lengths,
                topic,
                retention_micros,
                table,
            } => {
                let stream = Stream {
                    id,
                    name,
                    topic: topic.topic_after(id + u64::from(table.is_some())),
                    columns,
                    lengths,
                    retention_micros,
                    is_signed: false,
                    table,
                    sql,
                    branches: Vec::new(),
                };
                defined = self.create_stream(Arc::new(stream), if_not_exists)?;
            }
            Definition::View(view) if view.or_replace && self.find(&view.name).is_some() => {
                defined = self.replace(&view.name, &sql)?;
            }
            Definition::View(view) => defined = self.create_view(view, sql)?,
            Definition::PlainView(view) => defined = self.create_plain_view(view, sql)?,
            Definition::AlterView {
                name,
                if_exists,
                options,
            } => {
                defined.tag = "ALTER MATERIALIZED VIEW".into();
                defined.resumed = self.alter_view(&name, if_exists, options)?;
            }
            Definition::Rename {
                kind,
                name,
                new_name,
                if_exists,
            } => {
                defined.tag = format!("ALTER {kind}").to_uppercase();
                self.rename(&name, &new_name, if_exists)?;
            }
            Definition::Refresh(name) => {
                defined.tag = "REFRESH MATERIALIZED VIEW".into();
                self.alter_view(&name, false, Some(Vec::new()))?;
            }
            Definition::Drop {
                kind,
                names,
                if_exists,
                cascade,
                force,
            } => {
                defined.tag = format!("DROP {kind}").to_uppercase();
                let doomed = self.doomed(kind, &names, if_exists, cascade)?;
                let unforced = self.views().filter(|it| !force && doomed.contains(&it.id));
                (defined.unforced, defined.cascaded) =
                    unforced.cloned().partition(|_| kind.is_view());
                self.streams
                    .retain(|_, stream| !doomed.contains(&stream.id));
                self.views.retain(|_, view| !doomed.contains(&view.id));
                self.broken.retain(|_, view| !doomed.contains(&view.id));
                self.plain.retain(|_, view| !doomed.contains(&view.id));
                defined.dropped = doomed.into_iter().collect();
            }
        }
        self.tidy_replacements();
        Ok(defined)
    }

    /// Adds a view, after its inner views if it has any.
    fn create_view(&mut self, mut view: ViewDefinition, sql: String) -> Result<Defined, SqlError> {
        let options = ViewOptions::default().with(&view.options)?;
        let mut defined = Defined {
            tag: "CREATE MATERIALIZED VIEW".into(),
            existing_view: self.view(&view.name).cloned(),
            ..Defined::default()
        };
        if self.is_free(&view.name, view.if_not_exists)? {
            let mut grown = self.clone();
            let lowered = lower(&mut grown, &view.name, options, &mut view.query)?;
            defined.view = Some(grown.add_view(view, sql, lowered, options)?);
            *self = grown;
        }
        Ok(defined)
    }

    /// Adds a view whose query needs no more lowering.
    fn add_view(
        &mut self,
        definition: ViewDefinition,
        sql: String,
        lowered: Option<Lowered>,
        options: ViewOptions,
    ) -> Result<Arc<View>, SqlError> {
        let mut view = View {
            id: self.last_id + 1,
            name: definition.name,
            sql,
            lowered,
            ..compile(self, &definition.query)?
        };
        name_columns(&mut view.columns, definition.column_names)?;
        let view = Arc::new(view);
        self.views.insert(view.name.clone(), view.clone());
        self.options.insert(view.id, options);
        self.last_id = view.id;
        Ok(view)
    }

    /// Adds the inner view that `sql` defines. It is there already if its view is being replaced, or
    /// if a catalog is rebuilt from the definitions of all its views.
    pub(crate) fn add_inner_view(
        &mut self,
        name: &str,
        sql: String,
        options: ViewOptions,
    ) -> Result<Arc<View>, SqlError> {
        if let Some(view) = self.view(name).filter(|view| view.sql == sql) {
            return Ok(view.clone());
        }
        self.is_free(name, false)?;
        self.add_view(view_definition(&sql)?, sql, None, options)
    }

    fn create_stream(
        &mut self,
        stream: Arc<Stream>,
        if_not_exists: bool,
    ) -> Result<Defined, SqlError> {
        let existing = self
            .view(&stream.name)
            .filter(|view| view.table().is_some());
        let mut defined = Defined {
            tag: format!("CREATE {}", stream.noun()).to_uppercase(),
            existing_view: existing.cloned(),
            ..Defined::default()
        };
        if self.is_free(&stream.name, if_not_exists)? {
            check_columns(&stream.columns)?;
            defined.view = self.add_stream(&stream)?;
            defined.stream = Some(stream);
        }
        Ok(defined)
    }

    /// Adds a stream, its view if it is a table's, and its companions if it reads a topic. Returns
    /// the first view among those.
    fn add_stream(&mut self, stream: &Arc<Stream>) -> Result<Option<Arc<View>>, SqlError> {
        let (mut grown, mut view) = (self.clone(), None);
        grown.streams.insert(stream.name.clone(), stream.clone());
        grown.last_id = stream.id;
        if let Some(rows) = View::of_table(stream, self.seed()).map(Arc::new) {
            grown.views.insert(rows.name.clone(), rows.clone());
            (grown.last_id, view) = (rows.id, Some(rows));
        }
        if stream.topic.is_some() {
            for (name, sql) in topic::companions(stream) {
                grown.is_free(&name, false)?;
                view = view.or(grown.apply(&sql)?.view);
            }
        }
        *self = grown;
        Ok(view)
    }

    fn find(&self, name: &str) -> Option<(Kind, u64)> {
        let kind = |stream: &Stream| stream.table.as_ref().map_or(Kind::Stream, |_| Kind::Table);
        let stream = self.stream(name).map(|stream| (kind(stream), stream.id));
        stream
            .or_else(|| self.view(name).map(|view| (Kind::View, view.id)))
            .or_else(|| self.broken.get(name).map(|view| (Kind::View, view.id)))
            .or_else(|| self.plain_view(name).map(|view| (Kind::PlainView, view.id)))
    }

    fn relations(&self) -> usize {
        self.streams.len() + self.views.len() + self.broken.len() + self.plain.len()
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
                Some((Kind::View, id)) if kind == Kind::PlainView => id,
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
            doomed.extend(self.view(name).map(|view| view.id));
        }
        for stream in self.streams() {
            let Some(topic) = &stream.topic else { continue };
            if doomed.contains(&stream.id) {
                doomed.insert(topic.rejects);
                let views = self.views().map(|view| view.id);
                doomed.extend(views.filter(|&id| id == topic.rejected()));
            } else if doomed.contains(&topic.rejects) {
                let message = format!(
                    "{} {} needs its rejects: drop that instead",
                    stream.noun(),
                    stream.name
                );
                return Err(SqlError::new("2BP01", message));
            }
        }
        let mut known = 0;
        while std::mem::replace(&mut known, doomed.len()) < doomed.len() {
            let views = self.views().filter(|view| doomed.contains(&view.id));
            let inner = views.flat_map(|view| view.inner_views());
            let inner = Vec::from_iter(inner.filter_map(|name| self.view(name)));
            doomed.extend(inner.iter().map(|view| view.id));
            self.add_dependents(&mut doomed, cascade)?;
        }
        Ok(doomed)
    }

    /// Adds to `doomed` the views that read any of those, or refuses unless `cascade` is set.
    fn add_dependents(&self, doomed: &mut BTreeSet<u64>, cascade: bool) -> Result<(), SqlError> {
        for (reader, id, read) in self.dependencies() {
            if let Some((kind, _)) = self.find(read).filter(|(_, id)| doomed.contains(id))
                && doomed.insert(id)
                && !cascade
            {
                let message = format!(
                    "cannot drop {kind} {read} because view {reader} depends on it: use CASCADE"
                );
                return Err(SqlError::new("2BP01", message));
            }
        }
        Ok(())
    }
}

fn wrong_kind(name: &str, expected: Kind) -> SqlError {
    SqlError::new("42809", format!("\"{name}\" is not a {expected}"))
}

/// Gives the view's first columns these names.
fn name_columns(columns: &mut [Column], names: Vec<String>) -> Result<(), SqlError> {
    if names.len() > columns.len() {
        return Err(SqlError::syntax("too many column names were specified"));
    }
    for (column, name) in columns.iter_mut().zip(names) {
        column.name = name;
    }
    check_columns(columns)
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
