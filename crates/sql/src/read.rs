//! Runs a query at one version, by the shortest path that can answer it.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use skewproof_cluster::{Client, Snapshot};
use skewproof_query::{Column, Selection, SqlError, ast};
use tokio::sync::OnceCell;

use crate::Table;
use crate::adhoc::Engine;
use crate::rewrite::{self, Moment};
use crate::settings::Settings;

/// The version that a statement, or a whole transaction, reads.
///
/// It is chosen when first needed. So `SELECT 1` and the tables that describe the cluster still
/// answer while no version can be read, which is when an operator wants them.
#[derive(Clone)]
pub(crate) struct Reading {
    pub client: Client,
    snapshot: Arc<OnceCell<Snapshot>>,
    /// Whether later statements will read the same version.
    held: bool,
}

impl fmt::Debug for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Reading")
            .field(&self.snapshot.get().map(Snapshot::version))
            .finish()
    }
}

impl Reading {
    pub fn of_statement(client: &Client) -> Self {
        Self {
            client: client.clone(),
            snapshot: Arc::default(),
            held: false,
        }
    }

    pub fn of_transaction(client: &Client) -> Self {
        Self {
            held: true,
            ..Self::of_statement(client)
        }
    }

    pub async fn snapshot(&self) -> Result<&Snapshot, SqlError> {
        self.snapshot
            .get_or_try_init(|| self.client.snapshot())
            .await
    }

    pub async fn select(
        &self,
        mut query: Box<ast::Query>,
        settings: &Settings,
        engine: &Engine,
    ) -> Result<Table, SqlError> {
        let mut moment = Moment::default();
        if rewrite::calls(&query, Moment::FUNCTIONS) {
            let snapshot = self.snapshot().await?;
            moment = Moment {
                version: snapshot.version(),
                time_micros: snapshot.time_micros(),
            };
        }
        rewrite::resolve_session_functions(&mut query, settings, moment)?;
        let Some(selection) = self.bind(&query).await? else {
            return engine.run(query, self, settings.statement_timeout()).await;
        };
        if selection.filter.is_some() || selection.limit.is_some() {
            return self.fetch(selection).await;
        }
        // Merging a whole view takes seconds of CPU, which subscriptions must not wait behind.
        let reading = self.clone();
        engine
            .apart(Duration::MAX, async move { reading.fetch(selection).await })
            .await
    }

    async fn fetch(&self, selection: Selection) -> Result<Table, SqlError> {
        let rows = if self.is_fixed() {
            self.snapshot().await?.select(&selection).await?
        } else {
            self.client.select(&selection).await?
        };
        Ok(Table {
            columns: selection.columns,
            rows,
        })
    }

    /// Whether a read must keep to this version. If not, it may retry at a newer one after a fault.
    fn is_fixed(&self) -> bool {
        self.held || self.snapshot.initialized()
    }

    /// The columns that [`select`](Self::select) would give.
    pub async fn describe(
        &self,
        mut query: Box<ast::Query>,
        settings: &Settings,
        engine: &Engine,
    ) -> Result<Vec<Column>, SqlError> {
        rewrite::resolve_session_functions(&mut query, settings, Moment::default())?;
        match self.bind(&query).await? {
            Some(selection) => Ok(selection.columns),
            None => engine.describe(query, self).await,
        }
    }

    /// The query as a plain read of one view, if it is one.
    ///
    /// DataFusion is also given a query with a function that the view compiler does not know.
    async fn bind(&self, query: &ast::Query) -> Result<Option<Selection>, SqlError> {
        let bind = |catalog: &_| match Selection::bind(catalog, query, &[]) {
            Err(error) if error.code == "42883" => Ok(None),
            bound => bound,
        };
        // This gateway's catalog is enough to tell that a query reads no view.
        if bind(&self.client.catalog()) == Ok(None) {
            return Ok(None);
        }
        if self.is_fixed() {
            bind(&self.snapshot().await?.catalog())
        } else {
            bind(&*self.client.fresh_catalog().await?)
        }
    }
}
