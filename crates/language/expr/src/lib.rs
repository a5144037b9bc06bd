//! Types, values and scalar expressions.
//!
//! Nothing here does I/O or reads a clock. Types, NULLs and SQLSTATEs follow PostgreSQL; `docs/using/sql.md`
//! lists the differences.

mod array;
mod contain;
mod error;
mod exact_row;
pub mod expr;
pub mod input;
mod interval;
mod numeric;
mod order;
mod text;
mod types;
mod value;

pub use array::to_array;
pub use contain::{abandon, contain, is_contained};
pub use error::SqlError;
pub use exact_row::ExactRow;
pub use expr::{
    Arithmetic, ArrayFunction, Columns, Comparison, Evaluated, Expr, JsonFunction, MathFunction,
    Metered, Operator, Regression, SessionZone, Statistic, TextFunction, TimeFunction, TimeUnit,
    Variance, contain_definition, quote_identifier, spend,
};
pub use interval::Interval;
pub use numeric::{MAX_PRECISION, Numeric};
pub use order::SortKey;
pub use types::{Column, Declared, Element, Type};
pub use value::{Row, Value};
