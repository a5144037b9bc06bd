//! Values, expressions and the catalog, and the compiler from SQL to a [`View`].
//!
//! Nothing here does I/O or reads a clock, so every node that applies the same statements to a
//! [`Catalog`] gets the same views. Types, NULLs and SQLSTATEs follow PostgreSQL; `docs/sql.md`
//! lists the differences.

mod array;
mod bind;
mod catalog;
mod compile;
mod definition;
mod dialect;
mod error;
mod expr;
mod grouping;
mod insert;
mod range;
mod selection;
mod statement;
mod summary;
mod syntax;
mod text;
mod tokens;
mod topic;
mod types;
mod value;
mod view;

pub use array::{fingerprints, to_array};
pub use bind::AggregateCall;
pub use catalog::{Catalog, Defined};
pub use compile::Written;
pub use error::SqlError;
pub use expr::{
    Arithmetic, Comparison, Evaluated, Expr, MAX_PRECISION, MathFunction, Operator, TextFunction,
    TimeFunction, TimeUnit,
};
pub use insert::{insert_rows, inserted_stream};
pub use range::RecentRange;
pub use selection::{Selection, SortKey};
pub use sqlparser::ast;
pub use statement::{Explained, Statement, parse};
pub use summary::{Measure, Summary};
pub use syntax::{data_type, name as folded_name, output_name};
pub use topic::Topic;
pub use types::{Column, Stream, Type};
pub use value::{Row, Value};
pub use view::{Aggregate, Alias, Argument, Function, Shape, Variable, VariableInfo, View};

/// The index of `item` in a list without repeats, to which it is added if it is new.
fn position_or_push<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    list.iter()
        .position(|known| *known == item)
        .unwrap_or_else(|| {
            list.push(item);
            list.len() - 1
        })
}
