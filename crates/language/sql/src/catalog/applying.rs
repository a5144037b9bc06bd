//! `EXPLAIN DEFINITIONS`: prints a catalog as statements, or finds those that make it agree with a script.
//!
//! **Invariant:** the printed statements need no change, and a script needs none once its statements have been run.
//! Nothing is ever dropped, so what the script does not name stays as it is.

use std::collections::{BTreeMap, BTreeSet};

use sqlparser::ast::SqlOption;

use super::destination::shown;
use super::former_names::with_former_names;
use super::outdated::{replacing_text, widened};
use super::stale::check_names;
use super::stream_text::StreamText;
use super::unedited::{Likeness, Sources, likeness};
use super::{Catalog, Define, PlainText, SinkStatement, view_definition};
use crate::definition::{Definition, ViewDefinition};
use crate::{
    OUTBOX, SqlError, Stream, View, ViewOptions, contain_definition, metrics, options,
    quote_identifier, tokens, within_effort,
};

/// A statement for each thing that users have created, by kind and then by name.
pub fn definitions(catalog: &Catalog) -> Result<Vec<String>, SqlError> {
    let topics = catalog.streams().filter_map(|it| it.topic.as_ref());
    let companions = BTreeSet::from_iter(topics.flat_map(|it| [it.rejects, it.rejected()]));
    let streams =
        (catalog.listed_streams()).filter(|it| it.name != OUTBOX && !companions.contains(&it.id));
    let mut all = Result::<Vec<_>, _>::from_iter(streams.map(|it| with_former_names(it)))?;
    for view in super::named_views(catalog).filter(|it| !companions.contains(&it.id)) {
        all.push(with_present_options(catalog, view)?);
    }
    all.extend(catalog.plain_views().map(|it| it.sql.clone()));
    all.extend(catalog.sinks.values().map(|sink| {
        let (name, view) = (quote_identifier(&sink.name), quote_identifier(&sink.view));
        format!("CREATE SINK {name} FROM {view} WITH ({})", shown(sink))
    }));
    Ok(all)
}

fn list(options: &[SqlOption]) -> String {
    Vec::from_iter(options.iter().map(SqlOption::to_string)).join(", ")
}

/// A view's text does not follow `ALTER ... SET`.
fn with_present_options(catalog: &Catalog, view: &View) -> Result<String, SqlError> {
    let (mut text, present) = (view_definition(&view.sql)?, catalog.options(view.id));
    if options::with(ViewOptions::default(), &text.options)? == present {
        return Ok(view.sql.clone());
    }
    text.options = options::settings(present);
    super::readers::statement(&view.name, &text)
}

/// One statement of a script.
struct Wanted {
    sql: String,
    definition: Definition,
    /// If it is the view of a stream of metrics, the name of that stream.
    samples: Option<String>,
}

/// The statements that give `catalog` every definition in `script`, in an order in which they can be run.
/// Each has been tried on a copy. It gives up once `check_time` fails.
///
/// It refuses to compare a sink whose id is not `is_own`, since the outcome would confirm a guess at its secrets.
pub fn statements_for(
    catalog: &Catalog,
    script: &str,
    is_own: impl Fn(u64) -> bool,
    check_time: impl Fn() -> Result<(), SqlError>,
) -> Result<Vec<String>, SqlError> {
    let mut wanted = Vec::new();
    add_wanted(script, &mut wanted)?;
    for wanted in &wanted {
        let (is_sink, name) = wanted.name()?;
        if is_sink && catalog.sinks.get(name).is_some_and(|it| !is_own(it.id)) {
            let why = format!("another user owns the sink \"{name}\"");
            return Err(SqlError::new("42501", why));
        }
    }
    let mut waiting = sources_first(wanted)?;
    let (mut trial, mut statements) = (catalog.clone(), Vec::new());
    // A view can lose a column only after its readers have, so those that fail are tried again while any other succeeds.
    while !waiting.is_empty() {
        let (before, mut errors) = (waiting.len(), Vec::new());
        for wanted in std::mem::take(&mut waiting) {
            check_time()?;
            match within_effort(|| contain_definition(|| wanted.try_on(&trial))) {
                Ok((needed, after)) => {
                    statements.extend(needed);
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
                let [(samples, stream), (_, view)] = metrics::definitions(&name, micros);
                add_wanted(&format!("{stream}; {view}"), all)?;
                all.last_mut().expect("it has just been added").samples = Some(samples);
            }
            definition => all.push(Wanted {
                sql,
                definition,
                samples: None,
            }),
        }
    }
    Ok(())
}

/// Puts each statement after those for what it reads, since a reader would hold its source to the old columns.
/// Statements that seem to read each other keep their order.
fn sources_first(all: Vec<Wanted>) -> Result<Vec<Wanted>, SqlError> {
    let mut places = BTreeMap::new();
    for (place, wanted) in all.iter().enumerate() {
        let key @ (_, name) = wanted.name()?;
        if places.insert(key, place).is_some() {
            return Err(SqlError::new(
                "42710",
                format!("\"{name}\" is defined twice"),
            ));
        }
    }
    let (mut readers, mut awaited) = (vec![Vec::new(); all.len()], vec![0; all.len()]);
    for (place, wanted) in all.iter().enumerate() {
        let sources = wanted.sources();
        let sources = sources
            .iter()
            .filter_map(|it| places.get(&(false, it.as_str())));
        for &source in sources.filter(|it| **it != place) {
            readers[source].push(place);
            awaited[place] += 1;
        }
    }
    let mut ready = BTreeSet::from_iter((0..all.len()).filter(|it| awaited[*it] == 0));
    let (mut rest, mut sorted) = (BTreeMap::from_iter(all.into_iter().enumerate()), Vec::new());
    while let Some(place) = ready.pop_first() {
        sorted.extend(rest.remove(&place));
        for &reader in &readers[place] {
            awaited[reader] -= 1;
            ready.extend((awaited[reader] == 0).then_some(reader));
        }
    }
    Ok(sorted.into_iter().chain(rest.into_values()).collect())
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

    fn sources(&self) -> BTreeSet<String> {
        match &self.definition {
            Definition::View(view) | Definition::PlainView(view) => Sources::of(&view.query).names,
            Definition::Sink(SinkStatement::Create { view, .. }) => [view.clone()].into(),
            _ => BTreeSet::new(),
        }
    }

    /// The statements that `catalog` needs, and the catalog after them.
    fn try_on(&self, catalog: &Catalog) -> Result<(Vec<String>, Catalog), SqlError> {
        let (mut statements, mut after) = (self.statements(catalog)?, catalog.clone());
        for sql in &statements {
            let defined = after.apply(sql)?;
            let mut begun = after.replacements().iter();
            let begun = begun.find(|it| Some(it.id()) == defined.replacement);
            after = (begun.and_then(|it| after.after_replacement(it))).unwrap_or(after);
        }
        let (is_sink, name) = self.name()?;
        if is_sink && after.sinks.get(name) == catalog.sinks.get(name) {
            statements.clear();
        }
        Ok((statements, after))
    }

    fn statements(&self, catalog: &Catalog) -> Result<Vec<String>, SqlError> {
        let name = self.name()?.1;
        match &self.definition {
            Definition::Stream { .. } if let Some(old) = catalog.stream(name) => {
                self.check_stream(old).map(|()| Vec::new())
            }
            Definition::View(new)
                if self.samples.is_none()
                    && let Some(wide) = widened(catalog, new, false)
                    && !is_deployed(catalog, new) =>
            {
                let wide = Self {
                    sql: super::readers::statement(name, &wide)?,
                    definition: Definition::View(wide),
                    samples: None,
                };
                wide.statements(catalog)
            }
            Definition::View(new)
                if let Some(old) = catalog.view(name).filter(|it| it.table().is_none()) =>
            {
                self.change_view(catalog, new, old)
            }
            Definition::PlainView(new) if let Some(old) = catalog.plain_view(name) => {
                let stored = old.definition()?;
                match likeness(catalog, &stored, new) {
                    Likeness::Unedited => return Ok(Vec::new()),
                    Likeness::Loosened => {}
                    Likeness::Edited => check_names(catalog, &stored, new)?,
                }
                Ok(vec![self.replacing("VIEW")?])
            }
            Definition::Sink(SinkStatement::Create { view, options, .. })
                if let Some(old) = catalog.sinks.get(name) =>
            {
                if old.view != *view {
                    let why = format!("the sink follows \"{}\": drop it first", old.view);
                    return Err(SqlError::new("55000", why));
                }
                let (name, options) = (quote_identifier(name), list(options));
                Ok(vec![format!("ALTER SINK {name} SET ({options})")])
            }
            Definition::Sink(_) => Ok(vec![self.sql.clone()]),
            _ => super::Steps::is_free(catalog, name, false).map(|_| vec![self.sql.clone()]),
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
        catalog: &Catalog,
        new: &ViewDefinition,
        old: &View,
    ) -> Result<Vec<String>, SqlError> {
        let (stored, present) = (view_definition(&old.sql)?, catalog.options(old.id));
        let likeness = likeness(catalog, &stored, new);
        if let Some(samples) = &self.samples {
            if !is_view_of_samples(old, samples) {
                return super::Steps::is_free(catalog, &old.name, false).map(|_| Vec::new());
            }
            // Its file has no place for the view's options, so they stay.
            let edit = (likeness == Likeness::Edited).then(|| replacing_text(new.clone(), present));
            return edit.into_iter().collect();
        }
        if likeness == Likeness::Edited {
            check_names(catalog, &stored, new)?;
            return Ok(vec![self.replacing("MATERIALIZED VIEW")?]);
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
            list(&options::changes(present, wanted)),
        );
        let altering = format!("ALTER MATERIALIZED VIEW {name} SET ({changes})");
        let mut statements = Vec::from_iter((wanted != present).then_some(altering));
        // Its options have been seen to by then, so that none makes it start again.
        if likeness == Likeness::Loosened {
            statements.push(self.replacing("MATERIALIZED VIEW")?);
        }
        Ok(statements)
    }

    /// Its text, with `OR REPLACE` and without `IF NOT EXISTS`.
    fn replacing(&self, kind: &str) -> Result<String, SqlError> {
        let rest = tokens::from_name_of_view(&self.sql)?;
        Ok(format!("CREATE OR REPLACE {kind} {rest}"))
    }
}

/// Whether this release has compiled a view of this name and meaning.
fn is_deployed(catalog: &Catalog, file: &ViewDefinition) -> bool {
    let view = catalog.view(&file.name).filter(|it| !it.is_earlier());
    let stored = view.and_then(|it| view_definition(&it.sql).ok());
    stored.is_some_and(|it| likeness(catalog, &it, file) != Likeness::Edited)
}

/// Whether `view` is what `CREATE STREAM ... WITH (metrics = ...)` made beside the stream `samples`, for some window.
fn is_view_of_samples(view: &View, samples: &str) -> bool {
    let columns = view.columns.iter().map(|it| it.name.as_str());
    view.streams().all(|it| it.name == samples) && columns.eq(metrics::COLUMNS)
}
