//! Values, expressions and the catalog, and the compiler from SQL to a [`View`].
//!
//! Nothing here does I/O or reads a clock, so every node that applies the same statements to a
//! [`Catalog`] gets the same views. Types, NULLs and SQLSTATEs follow PostgreSQL; `docs/sql.md`
//! lists the differences.

mod array;
mod catalog;
mod error;
mod expr;
mod selection;
mod statement;
mod text;
mod types;
mod value;
mod view;

pub use array::{fingerprints, to_array};
pub use catalog::{Catalog, Defined};
pub use error::SqlError;
pub use expr::{Evaluated, Expr, Operator};
pub use selection::{Selection, SortKey};
pub use sqlparser::ast;
pub use statement::{Explained, Statement, insert_rows, parse};
pub use types::{Column, Stream, Type};
pub use value::{Row, Value};
pub use view::{Aggregate, Alias, Argument, Function, Shape, Variable, VariableInfo, View};
