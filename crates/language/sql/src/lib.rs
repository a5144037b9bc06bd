//! The SQL front end. It compiles a definition to a change of the [`Catalog`], a read to a plan, and
//! a write to records.
//!
//! Nothing here does I/O or reads a clock. `docs/using/sql.md` lists the differences from PostgreSQL.

mod bind;
mod catalog;
mod compile;
mod declarations;
mod definition;
mod dialect;

mod generic;
mod grouping;
mod kept;
mod limits;
mod lower;
mod metrics;
mod options;
mod packing;
mod parameters;
mod read;
mod refinements;
mod respell;
mod spelling;
mod statement;
mod syntax;
mod time_windows;
mod tokens;
mod topic;
mod unsupported;
pub mod walk;
mod write;
mod zone_check;

pub use bind::{Accepted, AggregateCall, Constant, ConstantKind, accepted};
pub use catalog::{
    Define, Rebind, compile_again, definitions, has_earlier_mistake, named_views,
    origins_definition, plain_views_in, renewing_text, statements_for, why_outdated,
};
pub use compile::Written;
pub use declarations::restore_declarations;
pub use generic::{Filling, plan_with_slots};
pub use grouping::grouping_columns;
pub use kept::{KeptAggregate, KeptSelection, LeadingRows, with_rounded_bounds};
pub use parameters::Parameters;
pub use read::{parameter_types, plan_read, plan_selection};
pub use refinements::Refinement;
pub use sqlparser::ast;
pub use statement::{Explained, Statement, parse};
pub use syntax::{cast, name as folded_name, parameter_position, relation_name};
pub use tokens::without_secrets;
pub use write::{
    Batches, MAX_WRITTEN_BYTES, Records, Write, copy_target, insert_rows, too_much_written,
};
pub use zone_check::check_zone;

use skewproof_query::effort::position_or_push;
use skewproof_query::*;
