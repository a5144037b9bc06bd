//! Splits SQL text into statements and says who should run each.

use std::sync::Arc;

use arrow::array::RecordBatch;
use sqlparser::ast;

use crate::{Catalog, SqlError, Stream, Value};

/// One statement of a client's text.
#[derive(Clone, Debug, PartialEq)]
pub enum Statement {
    /// CREATE or DROP of a stream or view: the text for [`Catalog::apply`].
    Define(String),
    /// EXPLAIN: see [`Catalog::explained`].
    Explain(Explained),
    /// INSERT: see [`insert_rows`].
    Insert(Box<ast::Statement>),
    /// `COPY (SUBSCRIBE query) TO STDOUT`, or a bare `SUBSCRIBE query`.
    Subscribe(Box<ast::Query>),
    /// Anything else, SELECT included.
    Other(Box<ast::Statement>),
}

/// What EXPLAIN was asked about.
#[derive(Clone, Debug, PartialEq)]
pub enum Explained {
    /// `EXPLAIN [MATERIALIZED] [VIEW] name`.
    View(String),
    /// A SELECT, or the one in a CREATE MATERIALIZED VIEW.
    Query(Box<ast::Query>),
}

/// The statements of `sql`.
pub fn parse(_sql: &str) -> Result<Vec<Statement>, SqlError> {
    Err(SqlError::unsupported("SQL"))
}

/// The stream and records of an `INSERT ... VALUES`.
pub fn insert_rows(
    _catalog: &Catalog,
    _statement: &ast::Statement,
    _params: &[Value],
) -> Result<(Arc<Stream>, RecordBatch), SqlError> {
    Err(SqlError::unsupported("INSERT"))
}
