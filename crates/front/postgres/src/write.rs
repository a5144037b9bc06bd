//! Runs the statements that write records. Their transaction holds those until it commits.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use skewproof_gateway::{Changes, Draft, RowsRead, Writer};
use skewproof_input::batch_bytes;
use skewproof_query::plan::{Query, Source};
use skewproof_query::{Catalog, Column, Row, SqlError, Stream, Type};
use skewproof_sql::{MAX_WRITTEN_BYTES, Write, ast, copy_target, insert_rows, too_much_written};

use crate::ResultSet;
use crate::command::{CopyFormat, CopyFrom};
use crate::engine::Engine;
use crate::flow::Flows;
use crate::parameter;
use crate::read::Reading;
use crate::session::Outcome;
use crate::settings::Settings;

/// The rows of a flow that are converted at once take about this much memory.
const PART_BYTES: usize = 8 << 20;
/// How often a statement reads its rows, if a fault takes their version away midway.
const TRIES: usize = 5;
const VERSION_LOST: &str = "40001";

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

/// Runs an INSERT, UPDATE, DELETE or TRUNCATE. It starts again, with another `reading`, if its table is
/// altered while it reads.
pub(crate) async fn run(
    statement: &ast::Statement,
    changes: &Changes,
    reading: impl Fn() -> Reading,
    settings: &Settings,
    engine: &Engine,
) -> Result<Outcome, SqlError> {
    let (mut starts_left, may_have_copied) = (TRIES, !changes.is_empty());
    loop {
        let reading = reading();
        let draft = (changes.draft_for_writing(&Write::target(statement)?)).await?;
        let write = Arc::new(Write::new(draft.catalog(), statement)?);
        let mut writer = changes.writer(&draft, &write.stream)?;
        let Some(query) = &write.query else {
            let (_, batch) = (settings.zone()).bind(|| insert_rows(draft.catalog(), statement))?;
            let (count, batches) = (batch.num_rows(), [batch]);
            writer.add(&batches)?;
            return outcome(statement, &write, &batches, count);
        };
        if reading.is_held() {
            Box::pin(writer.check_unaltered_since(reading.snapshot().await?)).await?;
        }
        let is_guarded = write.depends_on_rows(reading.is_held() || may_have_copied);
        // A DELETE that is checked row by row leaves the rows that others add, as in PostgreSQL.
        let is_emptying = write.empties() && !is_guarded;
        let since = match is_guarded && !draft.is_new_stream(&write.stream) {
            true => Some(Box::pin(reading.least_record_count(&write.stream)).await?),
            false => None,
        };
        let guarded = match is_emptying && !draft.is_new_stream(&write.stream) {
            true => Some(Box::pin(reading.guarded_record_count(&write.stream)).await?),
            false => None,
        };
        let made = make(
            (&write, query),
            (&draft, &mut writer),
            &reading,
            settings,
            engine,
        )
        .await;
        starts_left -= 1;
        match writer.check_unaltered().await {
            Err(_) if starts_left > 0 => continue,
            checked => checked?,
        }
        let made = made?;
        match (statement, since) {
            (ast::Statement::Insert(_), _) => writer.add(&made.batches)?,
            (_, Some(since)) => writer.replace(&made.batches, since, made.read)?,
            _ => writer.overwrite(&made.batches)?,
        }
        (guarded.iter()).try_for_each(|it| writer.note_emptied(*it))?;
        return outcome(statement, &write, &made.batches, made.count);
    }
}

/// Reads the rows of a statement's query, and makes its records.
async fn make(
    (write, query): (&Arc<Write>, &ast::Query),
    (draft, writer): (&Draft, &mut Writer),
    reading: &Reading,
    settings: &Settings,
    engine: &Engine,
) -> Result<Made, SqlError> {
    let mut tries_left = TRIES;
    let mut made = loop {
        let note = |plan: &Query, catalog: Option<&Catalog>| {
            for source in plan.sources() {
                match source {
                    Source::View(rows) => writer.note_read(draft, &rows.view),
                    Source::Aggregation(it) => writer.note_read(draft, &it.rows.view),
                    Source::Table(_) => {}
                }
            }
            catalog.map_or(Ok(()), |it| writer.note_binding(it))
        };
        let flows = match write.takes_parts() {
            true => Flows::IfPossible,
            false => Flows::Never,
        };
        let found = reading.select_noting(query, settings, engine, flows, note);
        let found = found.await?;
        let may_retry = found.flow.is_some() && tries_left > 1;
        match convert(found, write, writer, settings, engine).await {
            Err(error) if error.code == VERSION_LOST && may_retry => tries_left -= 1,
            made => break made?,
        }
    };
    // This comes first, or the statement would find the keys that it has written itself.
    if !made.new_keys.is_empty() {
        let query = write.keys_query()?;
        let keys = tokio::select! {
            biased;
            error = writer.evicted() => return Err(error),
            keys = reading.select(&query, settings, engine) => keys?,
        };
        let (write, new_keys) = (write.clone(), std::mem::take(&mut made.new_keys));
        let check = async move {
            let keys = keys;
            write.check_keys(&new_keys, &keys.rows)
        };
        engine.apart(check).await?;
    }
    Ok(made)
}

fn outcome(
    statement: &ast::Statement,
    write: &Write,
    batches: &[RecordBatch],
    count: usize,
) -> Result<Outcome, SqlError> {
    if !Write::returns_rows(statement) {
        return Ok(Outcome::Done(write.tag(count)));
    }
    let rows = ResultSet::uncounted(write.returned_columns(), write.returned_rows(batches)?);
    Ok(Outcome::Returned(rows, write.verb()))
}

/// The columns of a statement's RETURNING.
pub(crate) async fn describe(
    statement: &ast::Statement,
    changes: &Changes,
) -> Result<Vec<Column>, SqlError> {
    let draft = (changes.draft_for_writing(&Write::target(statement)?)).await?;
    Ok(Write::new(draft.catalog(), statement)?.returned_columns())
}

/// The records of a statement, before its transaction has them.
#[derive(Default)]
struct Made {
    batches: Vec<RecordBatch>,
    count: usize,
    new_keys: BTreeSet<Row>,
    read: RowsRead,
}

/// Turns the rows of a statement's query into records. A row takes many times the memory of its record,
/// so those of a flow are converted as they come.
async fn convert(
    mut found: ResultSet,
    write: &Arc<Write>,
    writer: &Writer,
    settings: &Settings,
    engine: &Engine,
) -> Result<Made, SqlError> {
    let (mut made, mut bytes) = (Made::default(), 0);
    // With a flow there are none, but the columns' types are checked all the same.
    let mut rows = std::mem::take(&mut found.rows);
    loop {
        let (write, columns, zone) = (write.clone(), found.columns.clone(), settings.zone());
        let part = async move {
            let table = write
                .stream
                .table
                .as_ref()
                .filter(|_| write.depends_on_rows(true));
            let read = table.map(|it| RowsRead::new(it, &rows)).unwrap_or_default();
            let mut records = zone.bind(|| write.records(&columns, rows))?;
            Ok((
                records.batches.take()?,
                records.count,
                records.new_keys,
                read,
            ))
        };
        let (batches, count, mut new_keys, read) = engine.apart(part).await?;
        bytes += batches.iter().map(batch_bytes).sum::<usize>();
        if bytes > MAX_WRITTEN_BYTES {
            return Err(too_much_written());
        }
        writer.hold(bytes)?;
        made.batches.extend(batches);
        made.count += count;
        made.read.extend(read);
        made.new_keys.append(&mut new_keys);
        rows = match &mut found.flow {
            Some(flow) => flow.take_part(PART_BYTES).await?,
            None => Vec::new(),
        };
        if rows.is_empty() {
            return Ok(made);
        }
    }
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
