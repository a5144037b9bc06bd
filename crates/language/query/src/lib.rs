//! Values, expressions and the catalog, and the compiler from SQL to a [`View`].
//!
//! Nothing here does I/O or reads a clock, so every node that applies the same statements to a
//! [`Catalog`] gets the same views. Types, NULLs and SQLSTATEs follow PostgreSQL; `docs/sql.md`
//! lists the differences.

mod aggregation;
mod array;
mod bind;
mod captured;
mod catalog;
mod compile;
mod contain;
mod definition;
mod derived;
mod dialect;
mod effort;
mod error;
mod exact_row;
mod expr;
mod grouping;
mod input;
mod interval;
mod kept;
mod limits;
mod logged;
mod lower;
mod numeric;
mod options;
mod packing;
pub mod plan;
mod range;
mod ranking;
mod selection;
mod statement;
mod syntax;
mod table;
mod text;
mod time_windows;
mod tokens;
mod topic;
mod types;
mod union;
mod value;
mod view;
mod write;

pub use aggregation::{Aggregation, GroupedCall};
pub use array::to_array;
pub use bind::{Accepted, AggregateCall, accepted};
pub use captured::SOURCE_PREFIX;
pub use catalog::{BrokenView, Catalog, Defined, PlainView, Replacement};
pub use compile::{Scope, Template, Written};
pub use contain::{contain, is_contained};
pub use effort::within_effort;
pub use error::SqlError;
pub use exact_row::ExactRow;
pub use expr::{
    Arithmetic, ArrayFunction, Columns, Comparison, Evaluated, Expr, MathFunction, Metered,
    Operator, Statistic, TextFunction, TimeFunction, TimeUnit, Variance, contain_definition,
    quote_identifier, spend,
};
pub use interval::Interval;
pub use kept::{KeptAggregate, KeptSelection, LeadingRows};
pub use logged::{as_logged, as_proposed, is_logged};
pub use lower::Lowered;
pub use numeric::{MAX_PRECISION, Numeric};
pub use options::{OnError, Priority, Replicas, ViewOptions};
pub use range::RecentRange;
pub use ranking::{RankFunction, Ranker, Ranking};
pub use selection::{Selection, SortKey};
pub use sqlparser::ast;
pub use statement::{Explained, Statement, parse};
pub use syntax::{name as folded_name, parameter_position, relation_name};
pub use table::{DELETED, Table};
pub use topic::{ChangeFormat, Topic};
pub use types::{Column, Element, Stream, Type};
pub use union::{Branch, Input};
pub use value::{Row, Value};
pub use view::{Aggregate, Alias, Argument, Function, Shape, Variable, VariableInfo, View};
pub use write::{
    Batches, MAX_WRITTEN_BYTES, Records, Write, copy_target, insert_rows, too_much_written,
};

/// The index of `item` in a list without repeats, to which it is added if it is new.
fn position_or_push<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    effort::spend(|| effort::COMPARISON * list.len());
    list.iter()
        .position(|known| *known == item)
        .unwrap_or_else(|| {
            list.push(item);
            list.len() - 1
        })
}
