//! Single reads with no session, for the HTTP side.

use std::sync::Arc;
use std::time::Duration;

use skewproof_gateway::Client;
use skewproof_query::{Catalog, Column, Row, SqlError, View};
use skewproof_sql::ast;
use tokio::sync::OnceCell;

use crate::command::Command;
use crate::engine::Engine;
use crate::error::timed_out;
use crate::read::Reading;
use crate::session::text_table;
use crate::settings::Settings;
use crate::{ResultSet, explain, tree_size};

const TIME_LIMIT: Duration = Duration::from_secs(30);

/// A statement's result, which counts against the gateway's limits until it is dropped.
pub struct Answer(ResultSet);

impl Answer {
    /// Its columns.
    pub fn columns(&self) -> &[Column] {
        &self.0.columns
    }

    /// Its rows.
    pub fn rows(&self) -> &[Row] {
        &self.0.rows
    }
}

/// Runs SELECT and EXPLAIN, and nothing that writes.
pub struct Queries {
    client: Client,
    /// Started by the first query.
    engine: OnceCell<Engine>,
}

impl Queries {
    /// Queries of the cluster that `client` belongs to.
    pub fn new(client: Client) -> Self {
        let engine = OnceCell::new();
        Self { client, engine }
    }

    /// The columns of one statement, and its rows up to `most_rows`. It may read a stream if `reads_records`.
    pub async fn run(
        &self,
        sql: &str,
        most_rows: usize,
        user: &str,
        reads_records: bool,
    ) -> Result<Answer, SqlError> {
        let table = tree_size::within_limit(
            &self.client,
            sql,
            user,
            self.table(sql, most_rows, user, reads_records),
        );
        let table = tokio::time::timeout(TIME_LIMIT, table).await;
        let mut table = table.map_err(|_| timed_out())??;
        table.rows.truncate(most_rows);
        Ok(Answer(table))
    }

    /// The places of the columns by which the statement of `view` groups.
    pub async fn grouping_columns(
        &self,
        catalog: Arc<Catalog>,
        view: Arc<View>,
    ) -> Result<Vec<usize>, SqlError> {
        let binding = async move { skewproof_sql::grouping_columns(&catalog, &view) };
        self.engine().await?.apart(binding).await
    }

    async fn engine(&self) -> Result<&Engine, SqlError> {
        let engine = self.engine.get_or_try_init(async || Engine::start()).await;
        engine.map_err(|error| SqlError::new("58000", error.to_string()))
    }

    async fn table(
        &self,
        sql: &str,
        most_rows: usize,
        user: &str,
        reads_records: bool,
    ) -> Result<ResultSet, SqlError> {
        match <[Command; 1]>::try_from(Command::parse(sql)?) {
            Ok([Command::Select(mut query, _)]) => {
                limit(&mut query, most_rows);
                let engine = self.engine().await?;
                let reading = Reading::of_statement(&self.client);
                let mut settings = Settings::default();
                settings.reads_records = reads_records;
                reading.select(&query, &settings, engine).await
            }
            Ok([Command::Explain(subject)]) => Ok(text_table(
                explain::COLUMN,
                explain::lines(&self.client, &subject, Some(user)).await?,
            )),
            _ => Err(SqlError::new(
                "25006",
                "expected one SELECT or EXPLAIN: run anything else with a PostgreSQL client",
            )),
        }
    }
}

/// Limits a query that has no limit, so that a careless `SELECT *` does not gather a whole view.
fn limit(query: &mut ast::Query, rows: usize) {
    if query.limit_clause.is_none() && query.fetch.is_none() {
        query.limit_clause = Some(ast::LimitClause::LimitOffset {
            limit: Some(ast::Expr::value(ast::Value::Number(
                rows.to_string(),
                false,
            ))),
            offset: None,
            limit_by: Vec::new(),
        });
    }
}
