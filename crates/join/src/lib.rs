//! One cell's share of a view: its stored inputs, their incremental join, and reads at a version.
//!
//! A router uses a [`Projector`] to turn records into [`Inputs`], and encodes some rows for
//! each cell. A worker decodes them, inserts them in its [`Cell`], and answers from a [`Reading`].
//!
//! The join is never enumerated. A view is compiled to a tree in which each node joins a few
//! relations and sums out the variables that nothing above it needs (as in F-IVM), so state
//! follows distinct keys and not records. The roots are *factors*, which are multiplied only when
//! read. Inserts commute: a cell depends on which rows it was given, never on their order.
//!
//! | module | holds |
//! |---|---|
//! | `word`, `payload`, `product` | how values and partial aggregates are packed, added and multiplied |
//! | `storage` | paged rows, hash indexes, and the undo records behind versions |
//! | `plan` | from a view to its tree and its delta joins |
//! | `graph`, `project`, `evaluation`, `combiner`, `columns`, `inputs`, `wire` | the router's side |
//! | `decode`, `cell`, `delta`, `page` | the worker's side |
//! | `read` | lookups, changes, and scores for ranking |

mod cell;
mod columns;
mod combiner;
mod decode;
mod delta;
mod evaluation;
mod graph;
mod inputs;
mod page;
mod payload;
mod plan;
mod product;
mod project;
mod read;
mod storage;
mod wire;
mod word;

pub use cell::Cell;
pub use decode::Malformed;
pub use graph::{join_graph, routed_by};
pub use inputs::Inputs;
pub use page::Page;
pub use plan::Program;
pub use project::Projector;
pub use read::{Entry, Interest, Observer, Outlines, Ranked, Ranking, Reading, Scorer};
