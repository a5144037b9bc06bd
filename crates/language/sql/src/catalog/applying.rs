//! `EXPLAIN DEFINITIONS`: prints a catalog as statements, or finds those that make it agree with a script.
//!
//! **Invariant:** the printed statements need no change, and a script needs none once its statements have been run.
//! Nothing is ever dropped, so what the script does not name stays as it is.

use std::collections::BTreeSet;

use sqlparser::ast::SqlOption;

use super::destination::shown;
use super::stream_text::StreamText;
use super::{Catalog, Define, SinkStatement, view_definition};
use crate::definition::{Definition, ViewDefinition};
use crate::{
    OUTBOX, SqlError, Stream, View, ViewOptions, contain_definition, metrics, options,
    quote_identifier, tokens, topic, within_effort,
};

/// A statement for each thing that users have created, by kind and then by name.
pub fn definitions(catalog: &Catalog) -> Result<Vec<String>, SqlError> {
    let with_topics = catalog.streams().filter(|it| it.topic.is_some());
    let companions = with_topics.flat_map(|it| topic::companions(it).map(|(name, _)| name));
    let inner = catalog.views().flat_map(|it| it.inner_views()).cloned();
    let unasked = BTreeSet::from_iter(companions.chain(inner).chain([OUTBOX.into()]));
    let streams = catalog.streams().filter(|it| !unasked.contains(&it.name));
    let mut all = Vec::from_iter(streams.map(|it| it.sql.clone()));
    for view in catalog
        .views()
        .filter(|it| it.table().is_none() && !unasked.contains(&it.name))
    {
        all.push(with_present_options(catalog, view)?);
    }
    all.extend(catalog.plain_views().map(|it| it.sql.clone()));
    all.extend(catalog.sinks.values().map(|sink| {
        let (name, view) = (quote_identifier(&sink.name), quote_identifier(&sink.view));
        format!("CREATE SINK {name} FROM {view} WITH ({})", shown(sink))
    }));
    Ok(all)
}

/// The options in which `new` differs from `old`, as `WITH` and `SET` take them.
fn differences(old: ViewOptions, new: ViewOptions) -> Vec<String> {
    let texts = |it: ViewOptions| {
        let limit = it
            .memory_limit
            .map_or("none".into(), |bytes| format!("{bytes} bytes"));
        [
            format!("history = '{}'", it.history),
            format!("memory_limit = '{limit}'"),
            format!("on_error = '{}'", it.on_error),
            format!("priority = '{}'", it.priority),
            format!("replicas = '{}'", it.replicas),
        ]
    };
    let old = texts(old);
    texts(new)
        .into_iter()
        .filter(|it| !old.contains(it))
        .collect()
}

/// A view's text does not follow `ALTER ... SET`.
fn with_present_options(catalog: &Catalog, view: &View) -> Result<String, SqlError> {
    let (text, present) = (view_definition(&view.sql)?, catalog.options(view.id));
    if options::with(ViewOptions::default(), &text.options)? == present {
        return Ok(view.sql.clone());
    }
    let list = |before: &str, items: Vec<String>| match items.is_empty() {
        true => String::new(),
        false => format!("{before}({})", items.join(", ")),
    };
    let columns = text
        .column_names
        .iter()
        .map(|it| quote_identifier(it).to_string());
    Ok(format!(
        "CREATE MATERIALIZED VIEW {}{}{} AS {}",
        quote_identifier(&view.name),
        list(" ", columns.collect()),
        list(" WITH ", differences(ViewOptions::default(), present)),
        text.query
    ))
}

/// One statement of a script.
struct Wanted {
    sql: String,
    definition: Definition,
}

/// The statements that give `catalog` every definition in `script`, in an order in which they can be run.
/// Each has been tried on a copy. It gives up once `check_time` fails.
pub fn statements_for(
    catalog: &Catalog,
    script: &str,
    check_time: impl Fn() -> Result<(), SqlError>,
) -> Result<Vec<String>, SqlError> {
    let (mut waiting, mut names) = (Vec::new(), BTreeSet::new());
    add_wanted(script, &mut waiting)?;
    for wanted in &waiting {
        let (is_sink, name) = wanted.name()?;
        if !names.insert((is_sink, name.to_owned())) {
            return Err(SqlError::new(
                "42710",
                format!("\"{name}\" is defined twice"),
            ));
        }
    }
    let (mut trial, mut statements) = (catalog.clone(), Vec::new());
    // A statement may need a later one, so those that fail are tried again while any other succeeds.
    while !waiting.is_empty() {
        let (before, mut errors) = (waiting.len(), Vec::new());
        for wanted in std::mem::take(&mut waiting) {
            check_time()?;
            match within_effort(|| contain_definition(|| wanted.try_on(&trial))) {
                Ok(None) => {}
                Ok(Some((sql, after))) => {
                    statements.push(sql);
                    trial = after;
                }
                Err(error) => {
                    let message = format!("{}: {}", wanted.name()?.1, error.message);
                    errors.push(SqlError { message, ..error });
                    waiting.push(wanted);
                }
            }
        }
        if waiting.len() == before {
            // A missing relation is likely to be the result of another error.
            errors.sort_by_key(|it| it.code == "42P01");
            return Err(errors.swap_remove(0));
        }
    }
    Ok(statements)
}

fn add_wanted(script: &str, all: &mut Vec<Wanted>) -> Result<(), SqlError> {
    for source in tokens::split(script)? {
        let sql = source.text.to_owned();
        match source.parse(|it| Definition::parse(it)?.ok_or_else(|| only_create().into()))? {
            Definition::Metrics { name, micros, .. } => {
                for (_, part) in metrics::definitions(&name, micros) {
                    add_wanted(&part, all)?;
                }
            }
            definition => all.push(Wanted { sql, definition }),
        }
    }
    Ok(())
}

fn only_create() -> SqlError {
    SqlError::new(
        "42601",
        "expected only CREATE of streams, tables, views and sinks",
    )
}

impl Wanted {
    /// Whether it is a sink's, since those have names of their own, and its name.
    fn name(&self) -> Result<(bool, &str), SqlError> {
        match &self.definition {
            Definition::Stream { name, .. } => Ok((false, name)),
            Definition::View(view) | Definition::PlainView(view) => Ok((false, &view.name)),
            Definition::Sink(SinkStatement::Create { name, .. }) => Ok((true, name)),
            _ => Err(only_create()),
        }
    }

    /// The statement that `catalog` needs, if any, and the catalog after it.
    fn try_on(&self, catalog: &Catalog) -> Result<Option<(String, Catalog)>, SqlError> {
        let Some(sql) = self.statement(catalog)? else {
            return Ok(None);
        };
        let mut after = catalog.clone();
        let defined = after.apply(&sql)?;
        let begun = after
            .replacements()
            .iter()
            .find(|it| Some(it.id()) == defined.replacement);
        let after = begun
            .and_then(|it| after.after_replacement(it))
            .unwrap_or(after);
        let (is_sink, name) = self.name()?;
        let is_needless = is_sink && after.sinks.get(name) == catalog.sinks.get(name);
        Ok((!is_needless).then_some((sql, after)))
    }

    fn statement(&self, catalog: &Catalog) -> Result<Option<String>, SqlError> {
        let name = self.name()?.1;
        match &self.definition {
            Definition::Stream { .. } if let Some(old) = catalog.stream(name) => {
                self.check_stream(old).map(|()| None)
            }
            Definition::View(new)
                if let Some(old) = catalog.view(name).filter(|it| it.table().is_none()) =>
            {
                self.change_view(new, old, catalog.options(old.id))
            }
            Definition::PlainView(new) if let Some(old) = catalog.plain_view(name) => {
                let old = tokens::split(&old.sql)?
                    .remove(0)
                    .parse(Definition::parse)?;
                let is_same =
                    matches!(&old, Some(Definition::PlainView(old)) if has_same_rows(old, new));
                (!is_same).then(|| self.replacing("VIEW")).transpose()
            }
            Definition::Sink(SinkStatement::Create { view, options, .. })
                if let Some(old) = catalog.sinks.get(name) =>
            {
                if old.view != *view {
                    let why = format!("the sink follows \"{}\": drop it first", old.view);
                    return Err(SqlError::new("55000", why));
                }
                let options = Vec::from_iter(options.iter().map(SqlOption::to_string)).join(", ");
                Ok(Some(format!(
                    "ALTER SINK {} SET ({options})",
                    quote_identifier(name)
                )))
            }
            Definition::Sink(_) => Ok(Some(self.sql.clone())),
            _ => super::Steps::is_free(catalog, name, false).map(|_| Some(self.sql.clone())),
        }
    }

    /// A stream's records cannot be made again, so no change to one is guessed at.
    fn check_stream(&self, old: &Stream) -> Result<(), SqlError> {
        let new = Catalog::default().apply(&self.sql)?.stream;
        let new = new.ok_or_else(|| SqlError::internal("no stream was defined"))?;
        match StreamText::of(old)?.is_like(&StreamText::of(&new)?)? {
            true => Ok(()),
            false => Err(SqlError::new(
                "55000",
                format!("change it with ALTER first, since it is now: {}", old.sql),
            )),
        }
    }

    fn change_view(
        &self,
        new: &ViewDefinition,
        old: &View,
        present: ViewOptions,
    ) -> Result<Option<String>, SqlError> {
        if !has_same_rows(&view_definition(&old.sql)?, new) {
            return self.replacing("MATERIALIZED VIEW").map(Some);
        }
        // As in a replacement, these two stay unless they are named.
        let ViewOptions {
            priority, replicas, ..
        } = present;
        let wanted = options::with(
            ViewOptions {
                priority,
                replicas,
                ..ViewOptions::default()
            },
            &new.options,
        )?;
        let (name, changes) = (
            quote_identifier(&old.name),
            differences(present, wanted).join(", "),
        );
        Ok((wanted != present).then(|| format!("ALTER MATERIALIZED VIEW {name} SET ({changes})")))
    }

    /// Its text, with `OR REPLACE` and without `IF NOT EXISTS`.
    fn replacing(&self, kind: &str) -> Result<String, SqlError> {
        let rest = tokens::from_name_of_view(&self.sql)?;
        Ok(format!("CREATE OR REPLACE {kind} {rest}"))
    }
}

/// Spaces, comments and the case of keywords do not count.
fn has_same_rows(old: &ViewDefinition, new: &ViewDefinition) -> bool {
    old.column_names == new.column_names && old.query.to_string() == new.query.to_string()
}
