//! Runs a query at one version, by the shortest path that can answer it.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use skewproof_cluster::{Client, Snapshot};
use skewproof_query::{Catalog, Column, Selection, SqlError, Summary, ast};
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
        let time_limit = settings.statement_timeout();
        let selection = match self.bind(&query).await? {
            Path::Plain(selection) => selection,
            Path::Summary(summary) => {
                return engine.summarise(*summary, self.clone(), time_limit).await;
            }
            Path::General => return engine.run(query, self, time_limit).await,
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

    pub async fn fetch(&self, selection: Selection) -> Result<Table, SqlError> {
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
            Path::Plain(selection) => Ok(selection.columns),
            Path::Summary(summary) => Ok(summary.columns),
            Path::General => engine.describe(query, self).await,
        }
    }

    async fn bind(&self, query: &ast::Query) -> Result<Path, SqlError> {
        // This gateway's catalog is enough to tell that a query reads no view.
        if let Ok(Path::General) = Path::of(&self.client.catalog(), query) {
            return Ok(Path::General);
        }
        if self.is_fixed() {
            Path::of(&self.snapshot().await?.catalog(), query)
        } else {
            Path::of(&*self.client.fresh_catalog().await?, query)
        }
    }
}

/// Who answers a query.
enum Path {
    /// The workers.
    Plain(Selection),
    /// The workers, and then this gateway's grouping.
    Summary(Box<Summary>),
    /// DataFusion.
    General,
}

impl Path {
    fn of(catalog: &Catalog, query: &ast::Query) -> Result<Self, SqlError> {
        let bound = match Selection::require(catalog, query) {
            Err(error) if error.code == "0A000" => {
                Summary::require(catalog, query).map(|summary| Self::Summary(summary.into()))
            }
            plain => plain.map(Self::Plain),
        };
        match bound {
            // DataFusion knows more constructs, the system tables and more functions.
            Err(error) if matches!(error.code.as_str(), "0A000" | "42P01" | "42883") => {
                Ok(Self::General)
            }
            bound => bound,
        }
    }
}
