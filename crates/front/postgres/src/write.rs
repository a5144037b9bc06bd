//! Runs the statements that write records. Their transaction holds those until it commits.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_gateway::{Changes, Writer};
use skewproof_query::plan::{Query, Source};
use skewproof_query::{SqlError, Stream, Type};
use skewproof_sql::{Write, ast, copy_target, insert_rows};

use crate::command::{CopyFormat, CopyFrom};
use crate::engine::Engine;
use crate::parameter;
use crate::read::Reading;
use crate::settings::Settings;

/// A COPY FROM STDIN whose rows have yet to come.
pub(crate) struct CopyIn {
    pub stream: Arc<Stream>,
    /// For each field of a row, the index of its column in the stream.
    pub targets: Vec<usize>,
    pub format: CopyFormat,
    pub writer: Writer,
}

impl CopyIn {
    pub async fn begin(changes: &Changes, copy: CopyFrom) -> Result<Self, SqlError> {
        let draft = changes.draft_for_writing(&copy.name).await?;
        let (stream, targets) = copy_target(draft.catalog(), &copy.name, &copy.columns)?;
        Ok(Self {
            writer: changes.writer(&draft, &stream)?,
            stream,
            targets,
            format: copy.format,
        })
    }
}

/// Runs an INSERT, UPDATE, DELETE or TRUNCATE, and returns its tag.
pub(crate) async fn run(
    statement: &ast::Statement,
    changes: &Changes,
    reading: Reading,
    settings: &Settings,
    engine: &Engine,
) -> Result<String, SqlError> {
    let draft = (changes.draft_for_writing(&Write::target(statement)?)).await?;
    let write = Arc::new(Write::new(draft.catalog(), statement)?);
    let mut writer = changes.writer(&draft, &write.stream)?;
    let zone = settings.zone();
    Ok(match &write.query {
        None => {
            let (_, batch) = zone.bind(|| insert_rows(draft.catalog(), statement))?;
            let tag = format!("INSERT 0 {}", batch.num_rows());
            writer.add(&[batch])?;
            tag
        }
        Some(query) => {
            let note = |plan: &Query| {
                for source in plan.sources() {
                    match source {
                        Source::View(rows) => writer.note_read(&draft, &rows.view),
                        Source::Aggregation(it) => writer.note_read(&draft, &it.rows.view),
                        Source::Table(_) => {}
                    }
                }
            };
            let found = reading.select_noting(query, settings, engine, note).await?;
            let own = write.clone();
            let convert = async move {
                let found = found;
                let mut records = zone.bind(|| own.records(&found.columns, found.rows))?;
                Ok((records.batches.take()?, records.tag, records.new_keys))
            };
            let (batches, tag, new_keys) = engine.apart(convert).await?;
            // This comes first, or the statement would find the keys that it has written itself.
            if !new_keys.is_empty() {
                writer.hold(batches.iter().map(|it| it.get_array_memory_size()).sum())?;
                let query = write.keys_query()?;
                let keys = tokio::select! {
                    biased;
                    error = writer.evicted() => return Err(error),
                    keys = reading.select(&query, settings, engine) => keys?,
                };
                let check = async move {
                    let keys = keys;
                    write.check_keys(&new_keys, &keys.rows)
                };
                engine.apart(check).await?;
            }
            match statement {
                ast::Statement::Insert(_) => writer.add(&batches)?,
                _ => writer.overwrite(&batches)?,
            }
            tag
        }
    })
}

/// The parameters whose types follow from their places, by position.
pub(crate) async fn infer(
    statement: &ast::Statement,
    changes: &Changes,
    reading: Reading,
    settings: &Settings,
) -> Result<Vec<(usize, Type)>, SqlError> {
    let draft = (changes.draft_for_writing(&Write::target(statement)?)).await?;
    let catalog = draft.catalog();
    match Write::new(catalog, statement).map(|write| write.query) {
        Ok(Some(query)) => reading.infer(&query, settings).await,
        _ => {
            let mut types = match parameter::computed_values(statement) {
                Some(query) => reading.infer(&query, settings).await?,
                None => Vec::new(),
            };
            // As in PostgreSQL, a column gives its type only to a parameter that has none yet.
            let typed = BTreeSet::from_iter(types.iter().map(|(at, _)| *at));
            let whole = parameter::inserted_types(catalog, statement).unwrap_or_default();
            types.extend(whole.into_iter().filter(|(at, _)| !typed.contains(at)));
            Ok(types)
        }
    }
}
