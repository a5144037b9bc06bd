//! `pg_catalog`, for psql's `\d`, JDBC's metadata and Grafana's query builder.

use std::fmt;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::SchemaProvider;
use datafusion::datasource::TableType;
use datafusion::error::Result;
use datafusion::prelude::SessionContext;
use datafusion_pg_catalog::pg_catalog::catalog_info::CatalogInfo;
use datafusion_pg_catalog::pg_catalog::context::EmptyContextProvider;
use datafusion_pg_catalog::pg_catalog::{PgCatalogSchemaProvider, PgCatalogStaticTables};
use datafusion_pg_catalog::sql::PostgresCompatibilityParser;
use skewproof_cluster::Client;
use skewproof_query::{SqlError, ast};

use super::convert::{self, external};
use crate::system::{self, DATABASE, PUBLIC, Relation};
use crate::{names, rewrite};

static DIALECT: LazyLock<PostgresCompatibilityParser> =
    LazyLock::new(PostgresCompatibilityParser::new);

pub(super) fn register_functions(context: &SessionContext) -> Result<()> {
    datafusion_pg_catalog::setup_pg_catalog(context, DATABASE, EmptyContextProvider).map_err(|e| *e)
}

/// One provider serves every query, because it remembers the object ids that it gave out.
pub(super) fn schema(client: Client) -> Result<Arc<dyn SchemaProvider>> {
    let tables = Arc::new(PgCatalogStaticTables::try_new()?);
    Ok(Arc::new(PgCatalogSchemaProvider::try_new(
        Listing(client),
        tables,
        EmptyContextProvider,
    )?))
}

/// Rewrites a query of the catalogs into what DataFusion can plan. `text` is the query as typed.
///
/// These rewrites trade exactness for an answer: one replaces a subquery with NULL. So a query
/// that reads anything else is left alone.
pub(crate) fn adapt_catalog_query(
    mut query: Box<ast::Query>,
    text: Option<&str>,
) -> Result<Box<ast::Query>, SqlError> {
    if !reads_only_catalogs(&query) {
        return Ok(query);
    }
    let changed = resolve_search_path(&mut query);
    let text = text
        .filter(|_| !changed)
        .map_or_else(|| query.to_string(), str::to_owned);
    match DIALECT
        .parse(&text)
        .map_err(|error| SqlError::new("42601", error.to_string()))?
        .pop()
    {
        Some(ast::Statement::Query(adapted)) => Ok(adapted),
        _ => Ok(query),
    }
}

fn reads_only_catalogs(query: &ast::Query) -> bool {
    let mut catalogs = 0;
    let other = ast::visit_relations(query, |name| {
        let name = names::dotted(name);
        if name.starts_with("pg_") || name.starts_with("information_schema.") {
            catalogs += 1;
        } else if !["generate_series", "string_to_array", "unnest"].contains(&name.as_str()) {
            return ControlFlow::Break(());
        }
        ControlFlow::Continue(())
    });
    other.is_continue() && catalogs > 0
}

/// Grafana asks which schemas are on the search path with a subquery that takes the setting apart.
/// Here the path is always `public`. Returns whether there was such a subquery.
fn resolve_search_path(query: &mut ast::Query) -> bool {
    let mut changed = false;
    let _ = ast::visit_expressions_mut(query, |expr| {
        if let ast::Expr::InSubquery {
            expr: schema,
            subquery,
            negated,
        } = expr
            && rewrite::calls(subquery, &["string_to_array"])
            && subquery
                .to_string()
                .contains("current_setting('search_path')")
        {
            let list = vec![ast::Expr::value(ast::Value::SingleQuotedString(
                PUBLIC.into(),
            ))];
            *expr = ast::Expr::InList {
                expr: schema.clone(),
                list,
                negated: *negated,
            };
            changed = true;
        }
        ControlFlow::<()>::Continue(())
    });
    changed
}

#[derive(Clone)]
struct Listing(Client);

impl fmt::Debug for Listing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Listing")
    }
}

impl Listing {
    fn relations(&self, schema: &str) -> impl Iterator<Item = Relation> {
        let relations = system::relations(&self.0.catalog());
        relations
            .into_iter()
            .filter(move |relation| relation.schema == schema)
    }

    fn relation(&self, schema: &str, name: &str) -> Option<Relation> {
        self.relations(schema)
            .find(|relation| relation.name == name)
    }
}

#[async_trait]
impl CatalogInfo for Listing {
    /// Every listing starts here, so this is where the catalog is brought up to date.
    async fn catalog_names(&self) -> Result<Vec<String>> {
        self.0.fresh_catalog().await.map_err(external)?;
        Ok(vec![DATABASE.to_owned()])
    }

    async fn schema_names(&self, _: &str) -> Result<Option<Vec<String>>> {
        let names = system::SCHEMAS.into_iter().chain([PUBLIC, "pg_catalog"]);
        Ok(Some(names.map(str::to_owned).collect()))
    }

    async fn table_names(&self, _: &str, schema: &str) -> Result<Option<Vec<String>>> {
        Ok(Some(
            self.relations(schema)
                .map(|relation| relation.name)
                .collect(),
        ))
    }

    async fn table_schema(&self, _: &str, schema: &str, name: &str) -> Result<Option<SchemaRef>> {
        Ok(self
            .relation(schema, name)
            .map(|relation| convert::schema(&relation.columns)))
    }

    async fn table_type(&self, _: &str, schema: &str, name: &str) -> Result<Option<TableType>> {
        let kind = |relation: Relation| {
            if relation.is_stream {
                TableType::Base
            } else {
                TableType::View
            }
        };
        Ok(self.relation(schema, name).map(kind))
    }
}
