//! Views and system tables as DataFusion's tables, all read at one version.

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{
    CatalogProvider, CatalogProviderList, MemoryCatalogProvider, MemoryCatalogProviderList,
    SchemaProvider, Session, TableProvider,
};
use datafusion::datasource::TableType;
use datafusion::datasource::memory::MemorySourceConfig;
use datafusion::error::Result;
use datafusion::logical_expr::{Expr, TableProviderFilterPushDown};
use datafusion::physical_plan::ExecutionPlan;
use skewproof_query::{Column, Row, SqlError, View};

use super::convert::{self, external};
use super::pushdown;
use crate::read::Reading;
use crate::system::{self, DATABASE, PUBLIC, SystemTable};

const BATCH_ROWS: usize = 8_192;

/// Everything that one query can name.
pub(super) fn catalogs(
    reading: &Reading,
    pg_catalog: Arc<dyn SchemaProvider>,
) -> Result<Arc<dyn CatalogProviderList>> {
    let database = MemoryCatalogProvider::new();
    database.register_schema("pg_catalog", pg_catalog)?;
    for name in system::SCHEMAS.into_iter().chain([PUBLIC]) {
        database.register_schema(
            name,
            Arc::new(Schema {
                name,
                reading: reading.clone(),
            }),
        )?;
    }
    let catalogs = MemoryCatalogProviderList::new();
    catalogs.register_catalog(DATABASE.to_owned(), Arc::new(database));
    Ok(Arc::new(catalogs))
}

/// Finds tables by name. Listing them is left to `pg_catalog` and `information_schema`.
#[derive(Debug)]
struct Schema {
    name: &'static str,
    reading: Reading,
}

#[async_trait]
impl SchemaProvider for Schema {
    fn table_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn table_exist(&self, _name: &str) -> bool {
        false
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let reading = self.reading.clone();
        if self.name != PUBLIC {
            let table = system::TABLES
                .iter()
                .find(|t| t.schema == self.name && t.name == name);
            return Ok(table.map(|table| Arc::new(System { table, reading }) as _));
        }
        let catalog = reading.snapshot().await.map_err(external)?.catalog();
        if catalog.stream(name).is_some() {
            let message = format!("\"{name}\" is a stream: create a materialized view to read it");
            return Err(external(SqlError::new("42809", message)));
        }
        Ok(catalog.view(name).map(|view| {
            Arc::new(Live {
                view: view.clone(),
                reading,
            }) as _
        }))
    }
}

fn in_memory(
    columns: &[Column],
    rows: &[Row],
    projection: Option<&Vec<usize>>,
) -> Result<Arc<dyn ExecutionPlan>> {
    let batches = rows
        .chunks(BATCH_ROWS)
        .map(|rows| convert::batch(columns, rows));
    let batches = [batches.collect::<Result<_>>()?];
    Ok(MemorySourceConfig::try_new_exec(
        &batches,
        convert::schema(columns),
        projection.cloned(),
    )?)
}

#[derive(Debug)]
struct System {
    table: &'static SystemTable,
    reading: Reading,
}

#[async_trait]
impl TableProvider for System {
    fn schema(&self) -> SchemaRef {
        convert::schema(&self.table.columns())
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let rows = self.table.rows(&self.reading).await.map_err(external)?;
        in_memory(&self.table.columns(), &rows, projection)
    }
}

#[derive(Debug)]
struct Live {
    view: Arc<View>,
    reading: Reading,
}

#[async_trait]
impl TableProvider for Live {
    fn schema(&self) -> SchemaRef {
        convert::schema(&self.view.columns)
    }

    fn table_type(&self) -> TableType {
        TableType::View
    }

    fn supports_filters_pushdown(
        &self,
        filters: &[&Expr],
    ) -> Result<Vec<TableProviderFilterPushDown>> {
        let support = filters
            .iter()
            .map(|filter| match pushdown::condition(filter) {
                Some(_) => TableProviderFilterPushDown::Exact,
                None => TableProviderFilterPushDown::Unsupported,
            });
        Ok(support.collect())
    }

    async fn scan(
        &self,
        _: &dyn Session,
        projection: Option<&Vec<usize>>,
        filters: &[Expr],
        limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let snapshot = self.reading.snapshot().await.map_err(external)?;
        let mut selection =
            pushdown::selection(&snapshot.catalog(), &self.view, filters).map_err(external)?;
        selection.limit = limit;
        if let Some(projection) = projection {
            selection.outputs = projection
                .iter()
                .map(|&at| selection.outputs[at].clone())
                .collect();
            selection.columns = projection
                .iter()
                .map(|&at| selection.columns[at].clone())
                .collect();
        }
        let rows = snapshot.select(&selection).await.map_err(external)?;
        in_memory(&selection.columns, &rows, None)
    }
}
