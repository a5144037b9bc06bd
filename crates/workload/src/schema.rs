//! The statements of a schema script, and creating them on a cluster.

use anyhow::{Context, Result, bail};
use datafusion::sql::sqlparser::ast::Statement;
use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::parser::Parser;
use skewproof_feed::Variant;
use skewproof_query::Catalog;
use tokio_postgres::Client;

const CREATE_STREAM: &str = "CREATE STREAM ";
const CREATE_VIEW: &str = "CREATE MATERIALIZED VIEW ";

/// One statement of a feed's schema.
pub struct Definition {
    pub name: &'static str,
    pub is_view: bool,
    pub sql: &'static str,
}

/// A feed's streams, then its views.
pub fn definitions(variant: Variant) -> impl Iterator<Item = Definition> {
    variant.schema().split(';').filter_map(|text| {
        let sql = &text[text.find("CREATE ")?..];
        let rest = sql
            .strip_prefix(CREATE_STREAM)
            .or(sql.strip_prefix(CREATE_VIEW))?;
        let name = rest.split_whitespace().next()?;
        Some(Definition {
            name,
            is_view: sql.starts_with(CREATE_VIEW),
            sql,
        })
    })
}

/// A feed's streams and views, compiled.
pub fn catalog(variant: Variant) -> Result<Catalog> {
    let mut catalog = Catalog::default();
    catalog.apply_all(variant.schema())?;
    Ok(catalog)
}

/// Creates whichever of a feed's streams and views do not exist.
pub async fn create_missing(client: &Client, variant: Variant) -> Result<()> {
    for Definition { name, is_view, sql } in definitions(variant) {
        let create = if is_view { CREATE_VIEW } else { CREATE_STREAM };
        let sql = sql.replacen(create, &format!("{create}IF NOT EXISTS "), 1);
        client
            .batch_execute(&sql)
            .await
            .with_context(|| format!("creating {name}"))?;
    }
    Ok(())
}

/// The SELECT of a view's definition, in a form that ignores layout and comments.
pub fn view_query(definition: &str) -> Result<String> {
    let statements = Parser::parse_sql(&PostgreSqlDialect {}, definition)?;
    let [Statement::CreateView(view)] = &statements[..] else {
        bail!("not the definition of a view: {definition}");
    };
    Ok(view.query.to_string())
}
