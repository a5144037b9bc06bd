//! Runs the statements that write records. Each returns once reads see what it wrote.

use std::collections::BTreeSet;
use std::sync::Arc;

use skewproof_gateway::{Client, Submission, Writer};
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
    pub async fn begin(
        client: &Client,
        copy: CopyFrom,
        user: &str,
        submission: &Submission,
    ) -> Result<Self, SqlError> {
        let catalog = client.fresh_catalog().await?;
        let (stream, targets) = copy_target(&catalog, &copy.name, &copy.columns)?;
        Ok(Self {
            writer: client.writer(stream.id, user, submission),
            stream,
            targets,
            format: copy.format,
        })
    }
}

/// Runs an INSERT, UPDATE, DELETE or TRUNCATE, and returns its tag.
pub(crate) async fn run(
    statement: &ast::Statement,
    reading: Reading,
    settings: &Settings,
    engine: &Engine,
    user: &str,
    submission: &Submission,
) -> Result<String, SqlError> {
    let catalog = reading.client.fresh_catalog().await?;
    let write = Arc::new(Write::new(&catalog, statement)?);
    let mut writer = reading.client.writer(write.stream.id, user, submission);
    let tag = match &write.query {
        None => {
            let (_, batch) = insert_rows(&catalog, statement)?;
            let tag = format!("INSERT 0 {}", batch.num_rows());
            writer.add(vec![batch])?;
            tag
        }
        Some(query) => {
            let found = reading.select(query, settings, engine).await?;
            let own = write.clone();
            let convert = async move {
                let found = found;
                let mut records = own.records(&found.columns, found.rows)?;
                Ok((records.batches.take()?, records.tag, records.new_keys))
            };
            let (batches, tag, new_keys) = engine.apart(convert).await?;
            writer.add(batches)?;
            if !new_keys.is_empty() {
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
            tag
        }
    };
    writer.save().await.map(|()| tag)
}

/// The parameters whose types follow from their places, by position.
pub(crate) async fn infer(
    statement: &ast::Statement,
    reading: Reading,
    settings: &Settings,
) -> Result<Vec<(usize, Type)>, SqlError> {
    let catalog = reading.client.fresh_catalog().await?;
    match Write::new(&catalog, statement).map(|write| write.query) {
        Ok(Some(query)) => reading.infer(&query, settings).await,
        _ => {
            let mut types = match parameter::computed_values(statement) {
                Some(query) => reading.infer(&query, settings).await?,
                None => Vec::new(),
            };
            // As in PostgreSQL, a column gives its type only to a parameter that has none yet.
            let typed = BTreeSet::from_iter(types.iter().map(|(at, _)| *at));
            let whole = parameter::inserted_types(&catalog, statement).unwrap_or_default();
            types.extend(whole.into_iter().filter(|(at, _)| !typed.contains(at)));
            Ok(types)
        }
    }
}
