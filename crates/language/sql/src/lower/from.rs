//! Subqueries in FROM. One that only joins, filters and computes stays where it is, and becomes part
//! of the enclosing join. One that aggregates or has DISTINCT becomes an inner view.

use sqlparser::ast::{self, SetExpr, TableAlias, TableAliasColumnDef, TableFactor};

use super::first_rows::is_ranked;
use super::{Lowering, quoted, tree};
use crate::{SqlError, syntax};

impl Lowering<'_> {
    pub(super) fn subqueries_in_from(&mut self, query: &mut ast::Query) -> Result<(), SqlError> {
        match &mut *query.body {
            SetExpr::Select(select) => select.from.iter_mut().try_for_each(|it| self.joined(it)),
            _ => Ok(()),
        }
    }

    fn joined(&mut self, table: &mut ast::TableWithJoins) -> Result<(), SqlError> {
        self.factor(&mut table.relation)?;
        (table.joins.iter_mut()).try_for_each(|join| self.factor(&mut join.relation))
    }

    /// Lowers one item of FROM.
    pub(super) fn factor(&mut self, factor: &mut TableFactor) -> Result<(), SqlError> {
        match factor {
            TableFactor::NestedJoin {
                table_with_joins, ..
            } => self.joined(table_with_joins)?,
            TableFactor::Derived {
                lateral: false,
                subquery,
                alias,
                sample: None,
            } => {
                self.query(subquery)?;
                if needs_view(subquery) {
                    *factor = self.reading(subquery, alias.take())?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// An item of FROM that reads the inner view of `query`, under the names that the query has.
    fn reading(
        &mut self,
        query: &ast::Query,
        alias: Option<TableAlias>,
    ) -> Result<TableFactor, SqlError> {
        let (view, columns) = (self.inner_view(query)?, self.columns(query)?);
        let mut alias = alias.unwrap_or_else(|| tree::alias(&view.name, &[]));
        if columns != view.columns {
            let unnamed = columns.iter().skip(alias.columns.len());
            (alias.columns).extend(unnamed.map(|column| TableAliasColumnDef {
                name: quoted(&column.name),
                data_type: None,
            }));
        }
        Ok(table(&view.name, Some(alias)))
    }
}

/// Whether a query groups its rows, so that it cannot be part of another's join.
fn needs_view(query: &ast::Query) -> bool {
    let Ok(select) = syntax::select(query) else {
        return is_ranked(query);
    };
    syntax::is_distinct(select)
        || select.having.is_some()
        || !syntax::group_by(select).is_ok_and(<[_]>::is_empty)
        || tree::contains(&select.projection, tree::is_aggregate)
}

/// An item of FROM that names a relation.
pub(super) fn table(name: &str, alias: Option<TableAlias>) -> TableFactor {
    TableFactor::Table {
        name: quoted(name).into(),
        alias,
        args: None,
        with_hints: Vec::new(),
        version: None,
        with_ordinality: false,
        partitions: Vec::new(),
        json_path: None,
        sample: None,
        index_hints: Vec::new(),
    }
}
