//! One cell's share of a view: its stored inputs, their incremental join, and reads at a version.
//!
//! A router uses a [`Projector`] to turn records into [`Inputs`], and encodes some of their rows
//! for each cell. A worker decodes them, inserts them in its [`Cell`], and answers from a
//! [`Reading`].
//!
//! The result of the join is never enumerated. A view is compiled to a tree in which each node
//! joins a few relations and aggregates away the variables that nothing above it needs, as in
//! F-IVM. State therefore grows with distinct keys and not with records. The relations at the top
//! are *factors*, which are multiplied together only when read. A row leaves by being inserted with a
//! negative weight. Inserts commute, so a cell's state depends on which rows it was given and never on
//! their order.
//!
//! The headers of `plan`, `delta`, `signed` and `storage::factor` argue why the tree, its incremental update
//! and its versions are correct. `docs/changing/glossary.md` defines the words.
//!
//! | module | holds |
//! |---|---|
//! | `word`, `weight`, `payload`, `product` | how values and partial aggregates are packed, added and multiplied |
//! | `storage` | paged rows, hash indexes, and the undo records behind versions |
//! | `plan` | from a view to its tree and its delta joins |
//! | `graph`, `project`, `evaluation`, `combiner`, `trailing`, `columns`, `inputs`, `wire` | the router's side |
//! | `decode`, `cell`, `delta`, `page`, `sample` | the worker's side |
//! | `saved` | the bytes of a checkpoint's pages |
//! | `signed` | the relations that can lose rows, and the freeing of what they no longer need |
//! | `heavy` | the keys that fan out so far that their changes are applied on reading |
//! | `expiry` | how records leave a recent range |
//! | `cold` | how quiet rows freeze into segments, and thaw |
//! | `shed` | how a cell gives up a hot key without being rebuilt |
//! | `netting` | the difference between two sets of signed rows |
//! | `deletions` | how a table forgets its deleted keys |
//! | `failed` | the count of the records on which an expression fails |
//! | `read` | entries, and the factors' rows and changes, at a version |

mod branch;
mod cell;
mod cold;
mod columns;
mod combiner;
mod decode;
mod deletions;
mod delta;
mod evaluation;
mod expiry;
mod failed;
mod graph;
mod heavy;
mod inherited;
mod inputs;
mod netting;
mod page;
mod patch;
mod payload;
mod plan;
mod product;
mod project;
mod read;
mod repeats;
mod sample;
mod saved;
mod shed;
mod signed;
mod storage;
mod trailing;
mod weight;
mod wire;
mod word;

pub use cell::Cell;
pub use cold::{
    Allowance, Attaching, Blueprint, FIRST_FROZEN_ID, Freezer, FrozenSize, MemoryShelf, NextStep,
    SegmentFile, Shelf, ThawLimit, Wait, has_paused_for_bytes, unless_absent,
};
pub use decode::Malformed;
pub use failed::FailedRecords;
pub use graph::{cell_of_failures, join_graph, routed_by};
pub use heavy::HeavyPolicy;
pub use inputs::Inputs;
pub use netting::Netting;
pub use page::Page;
pub use patch::{Kept, Layer, PageSlots};
pub use plan::Program;
pub use project::Projector;
pub use read::{
    Bounds, Effect, Entry, FactorRow, HeavyKey, Measure, Reach, Reading, RootRows, as_double,
};
pub use shed::{MovedKeys, Shedding, can_shed, cells_to_rebuild};
pub use storage::{STRIDE, prefetch};
pub use weight::Weight;
