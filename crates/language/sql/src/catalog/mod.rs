//! What CREATE, ALTER and DROP do to a [`Catalog`].

mod alter;
mod applying;
mod columns;
mod declare;
mod destination;
mod fingerprint;
mod former_names;
mod meaning;
mod names;
mod origins;
mod outdated;
mod plain;
mod readers;
mod rename;
mod replace;
mod retention;
mod sinks;
mod stale;
mod stream_text;
mod unedited;

use std::collections::BTreeSet;
use std::sync::Arc;

use sqlparser::ast;

use self::alter::Alter;
pub use self::applying::{definitions, statements_for};
pub(crate) use self::former_names::FORMER_NAMES;
pub(crate) use self::names::Names;
pub use self::origins::origins_definition;
pub use self::outdated::{has_earlier_mistake, named_views, renewing_text, why_outdated};
pub(crate) use self::plain::PlainText;
use self::plain::PlainViews;
pub use self::plain::plain_views_in;
use self::replace::Replace;
pub use self::replace::compile_again;
pub(crate) use self::sinks::SinkStatement;
use crate::compile::{Written, compile, with_keys};
use crate::definition::{Definition, Kind, ViewDefinition};
use crate::lower::lower;
use crate::tokens::{self, Source};
use crate::{
    Catalog, Column, Defined, Explained, Lowered, PlainView, SqlError, Stream, View, ViewOptions,
    syntax, topic,
};

/// PostgreSQL's limit, which its wire protocol's clients assume.
pub(crate) const MAX_COLUMNS: usize = 1600;

/// Binds a view's text again.
pub trait Rebind: Sized {
    /// Its clauses before any join is planned, with `now()` at this many microseconds after 1970.
    /// This build must have compiled it, in `catalog`.
    fn as_written(&self, catalog: &Catalog, now: i64) -> Result<Written, SqlError>;
}

impl Rebind for View {
    fn as_written(&self, catalog: &Catalog, now: i64) -> Result<Written, SqlError> {
        let owner = catalog
            .views()
            .find(|it| it.inner_views().contains(&self.name));
        let owner = owner.map_or(self, |it| it);
        let query = view_definition(&owner.sql)?.query;
        let family = with_keys(|| lower(catalog, &owner.name, &query, false))?;
        let inner = family
            .inner
            .into_iter()
            .find(|(view, _)| view.name == self.name);
        inner.map_or(family.own, |(_, bound)| bound).written_at(now)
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

/// Compiles statements against a catalog.
pub trait Define: Sized {
    /// Applies one CREATE, ALTER or DROP. An error changes nothing.
    fn apply(&mut self, sql: &str) -> Result<Defined, SqlError>;

    /// Applies each statement of a script, stopping at the first error.
    fn apply_all(&mut self, script: &str) -> Result<(), SqlError>;

    /// The view that EXPLAIN should describe: the one named, the one that a query reads, or else
    /// the query compiled as a view that does not exist, with id 0. Its inner views come with it.
    fn explained(&self, subject: &Explained) -> Result<(Arc<View>, Vec<Arc<View>>), SqlError>;
}

impl Define for Catalog {
    fn apply(&mut self, sql: &str) -> Result<Defined, SqlError> {
        let [source] = tokens::split(sql)?
            .try_into()
            .map_err(|_| SqlError::syntax("expected one statement"))?;
        crate::contain(|| self.define(source))
    }

    fn apply_all(&mut self, script: &str) -> Result<(), SqlError> {
        tokens::split(script)?
            .into_iter()
            .try_for_each(|source| crate::contain(|| self.define(source)).map(drop))
    }

    fn explained(&self, subject: &Explained) -> Result<(Arc<View>, Vec<Arc<View>>), SqlError> {
        let with_inner = |catalog: &Self, view: &Arc<View>| {
            (view.clone(), catalog.inner_views(view).cloned().collect())
        };
        match subject {
            Explained::Analyzed(name) if self.plain_view(name).is_some() => Err(SqlError::new(
                "42809",
                format!("\"{name}\" is not materialized, so it has no costs of its own"),
            )),
            Explained::Analyzed(name) => self.explained(&Explained::View(name.clone())),
            Explained::View(name) if matches!(self.find(name), Some((Kind::Stream, _))) => {
                Err(wrong_kind(name, Kind::View))
            }
            Explained::View(name) if let Some(view) = self.plain_view(name) => {
                self.explained(&Explained::Query(view.query()?))
            }
            Explained::View(name) => Ok(with_inner(
                self,
                self.view(name).ok_or_else(|| SqlError::no_relation(name))?,
            )),
            Explained::Definitions(_) => Err(SqlError::internal("definitions are no view")),
            Explained::Query(query) => {
                if let Ok(select) = syntax::select(query)
                    && let [from] = &select.from[..]
                    && let Ok((name, _)) = syntax::table(&from.relation)
                    && let Some(view) = self.view(&name).filter(|_| from.joins.is_empty())
                {
                    return Ok(with_inner(self, view));
                }
                let mut grown = self.clone();
                let view = grown.compile_view("query", query, ViewOptions::default(), false)?;
                Ok(with_inner(
                    &grown,
                    &Arc::new(View {
                        sql: query.to_string(),
                        ..view
                    }),
                ))
            }
        }
    }
}

fn create_metrics(
    catalog: &mut Catalog,
    name: &str,
    if_not_exists: bool,
    micros: i64,
) -> Result<Defined, SqlError> {
    let (mut grown, [stream, view]) = (catalog.clone(), crate::metrics::definitions(name, micros));
    if !catalog.is_free(name, if_not_exists)? {
        return Ok(Defined {
            tag: "CREATE STREAM".into(),
            existing_view: catalog.view(name).cloned(),
            ..Defined::default()
        });
    }
    catalog.is_free(&stream.0, false)?;
    let (stream, view) = (grown.apply(&stream.1)?, grown.apply(&view.1)?);
    *catalog = grown;
    Ok(Defined {
        view: view.view,
        ..stream
    })
}

/// The steps that definitions share.
pub(crate) trait Steps: Sized {
    /// The stream with this name, or PostgreSQL's error for there being none.
    fn require_stream(&self, name: &str) -> Result<&Arc<Stream>, SqlError>;

    fn define(&mut self, source: Source) -> Result<Defined, SqlError>;

    /// `sql` is the text that is kept with what is defined.
    fn carry_out(&mut self, definition: Definition, sql: String) -> Result<Defined, SqlError>;

    /// Adds a view, after its inner views if it has any.
    fn create_view(
        &mut self,
        view: ViewDefinition,
        sql: String,
        is_new: bool,
    ) -> Result<Defined, SqlError>;

    /// Adds the inner views of a view, and returns that view, which has no id or text yet.
    fn compile_view(
        &mut self,
        name: &str,
        query: &ast::Query,
        options: ViewOptions,
        is_new: bool,
    ) -> Result<View, SqlError>;

    fn create_stream(
        &mut self,
        stream: Arc<Stream>,
        if_not_exists: bool,
    ) -> Result<Defined, SqlError>;

    /// Adds a stream, its view if it is a table's, and its companions if it reads a topic. Returns
    /// the first view among those.
    fn add_stream(&mut self, stream: &Arc<Stream>) -> Result<Option<Arc<View>>, SqlError>;

    fn find(&self, name: &str) -> Option<(Kind, u64)>;

    fn is_free(&self, name: &str, if_not_exists: bool) -> Result<bool, SqlError>;

    /// The ids of the streams and views that a DROP removes.
    fn doomed(
        &self,
        kind: Kind,
        names: &[String],
        if_exists: bool,
        cascade: bool,
    ) -> Result<BTreeSet<u64>, SqlError>;

    /// Adds to `doomed` the views that read any of those, or refuses unless `cascade` is set.
    fn add_dependents(&self, doomed: &mut BTreeSet<u64>, cascade: bool) -> Result<(), SqlError>;
}

impl Steps for Catalog {
    fn require_stream(&self, name: &str) -> Result<&Arc<Stream>, SqlError> {
        self.stream(name).ok_or_else(|| match self.view(name) {
            Some(_) => wrong_kind(name, Kind::Stream),
            None if self.plain.contains_key(name) => wrong_kind(name, Kind::Stream),
            None => SqlError::no_relation(name),
        })
    }

    fn define(&mut self, source: Source) -> Result<Defined, SqlError> {
        let sql = source.text.to_owned();
        let other = || SqlError::syntax("expected CREATE or DROP of a stream, a table or a view");
        let definition =
            source.parse(|parser| Definition::parse(parser)?.ok_or_else(|| other().into()))?;
        self.carry_out(definition, sql)
    }

    fn carry_out(&mut self, definition: Definition, sql: String) -> Result<Defined, SqlError> {
        let (id, mut defined, before) = (self.last_id + 1, Defined::default(), self.clone());
        match definition {
            Definition::Sink(statement) => defined = statement.apply(self)?,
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
                    mapping: topic.mapping.clone(),
                    topic: topic.topic_after(id + u64::from(table.is_some())),
                    columns,
                    lengths,
                    retention_micros,
                    is_signed: false,
                    has_small_weights: false,
                    table,
                    sql,
                    branches: Vec::new(),
                    past: crate::Past {
                        marks: crate::Marks::Complete,
                        ..Default::default()
                    },
                };
                defined = self.create_stream(Arc::new(stream), if_not_exists)?;
            }
            Definition::Metrics {
                name,
                if_not_exists,
                micros,
            } => {
                defined = create_metrics(self, &name, if_not_exists, micros)?;
            }
            Definition::View(view) if view.or_replace && self.find(&view.name).is_some() => {
                defined = self.replace(&view.name, &sql)?;
            }
            Definition::View(view) => defined = self.create_view(view, sql, true)?,
            Definition::PlainView(view) => defined = self.create_plain_view(view, sql)?,
            Definition::Drop {
                kind,
                names,
                if_exists,
                cascade,
                force,
            } => {
                defined.tag = format!("DROP {kind}").to_uppercase();
                let mut doomed = self.doomed(kind, &names, if_exists, cascade)?;
                sinks::add_doomed(self, &mut doomed, cascade && force)?;
                let unforced = self.views().filter(|it| !force && doomed.contains(&it.id));
                (defined.unforced, defined.cascaded) =
                    unforced.cloned().partition(|_| kind.is_view());
                self.remove(&doomed);
                defined.dropped = doomed.into_iter().collect();
            }
            alteration => defined = self.alter(alteration)?,
        }
        (sinks::check_outbox(&before, self).and_then(|()| origins::check(&before, self)))
            .inspect_err(|_| *self = before.clone())?;
        if !defined.dropped.is_empty() || !self.replacements.is_empty() {
            self.tidy_replacements();
        }
        Ok(defined)
    }

    fn create_view(
        &mut self,
        view: ViewDefinition,
        sql: String,
        is_new: bool,
    ) -> Result<Defined, SqlError> {
        let options = crate::options::with(ViewOptions::default(), &view.options)?;
        let mut defined = Defined {
            tag: "CREATE MATERIALIZED VIEW".into(),
            existing_view: self.view(&view.name).cloned(),
            ..Defined::default()
        };
        if self.is_free(&view.name, view.if_not_exists)? {
            let mut grown = self.clone();
            let mut compiled = grown.compile_view(&view.name, &view.query, options, is_new)?;
            name_columns(&mut compiled.columns, view.column_names)?;
            let view = Arc::new(View {
                id: grown.last_id + 1,
                sql,
                ..compiled
            });
            add_view(&mut grown, &view, options);
            (*self, defined.view) = (grown, Some(view));
        }
        Ok(defined)
    }

    fn compile_view(
        &mut self,
        name: &str,
        query: &ast::Query,
        options: ViewOptions,
        is_new: bool,
    ) -> Result<View, SqlError> {
        let (family, mut inner_views) = (lower(self, name, query, is_new)?, Vec::new());
        for (view, _) in &family.inner {
            self.is_free(&view.name, false)?;
            // Errors are passed on, so that the outer view's policy decides about them.
            add_view(
                self,
                view,
                ViewOptions {
                    on_error: crate::OnError::Fail,
                    ..options
                },
            );
            inner_views.push(view.name.clone());
        }
        let plain_views = family.plain_views;
        let is_alone = inner_views.is_empty() && plain_views.is_empty();
        Ok(View {
            name: name.into(),
            lowered: (!is_alone).then_some(Lowered {
                inner_views,
                plain_views,
            }),
            ..compile(family.own, self.seed())?
        })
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
            let mut stream = stream;
            if let Some(list) = stream_text::StreamText::of(&stream)?.former_names {
                former_names::adopt(Arc::make_mut(&mut stream), &list)?;
            }
            defined.view = self.add_stream(&stream)?;
            defined.stream = Some(stream);
        }
        Ok(defined)
    }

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
        if stream.follows_topic() {
            grown.is_free(&format!("{}{}", stream.name, crate::ORIGINS_SUFFIX), false)?;
            grown.apply(&origins_definition(stream)?)?;
        }
        *self = grown;
        Ok(view)
    }

    fn find(&self, name: &str) -> Option<(Kind, u64)> {
        let kind = |stream: &Stream| stream.table.as_ref().map_or(Kind::Stream, |_| Kind::Table);
        let stream = self.stream(name).map(|stream| (kind(stream), stream.id));
        stream
            .or_else(|| self.view(name).map(|view| (Kind::View, view.id)))
            .or_else(|| self.plain_view(name).map(|view| (Kind::PlainView, view.id)))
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
                if let Some(origins) = self.origins_of(stream) {
                    doomed.insert(origins.id);
                    doomed.extend(self.view(&origins.name).map(|view| view.id));
                }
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

fn add_view(catalog: &mut Catalog, view: &Arc<View>, options: ViewOptions) {
    catalog.views.insert(view.name.clone(), view.clone());
    catalog.options.insert(view.id, options);
    catalog.last_id = view.id;
}
