//! Turns the changes of one view, the *source*, into signed input for a view that reads it, the
//! *dependent*.
//!
//! A source's rows are not stored anywhere. Its cells hold parts of groups, and keep their recent
//! versions readable. So a router asks each cell how it differs between two versions, and the cell
//! works that out from its undo records. A snapshot is the same question with no earlier version.
//!
//! - A *whole* group, which the plan confines to one cell, is finished there. The cell sends the
//!   old row with a negative weight and the new row with a positive one, already projected to what
//!   the dependent stores. Nobody keeps a copy of such a group.
//! - For any other group, the cell sends its new *part*. A router's [`Merger`] keeps the parts of
//!   those groups, and finishes each group before and after the change.
//!
//! The work is divided into *slices*, so that any number of routers can share it. A slice has the
//! whole groups of some cells, and the other groups whose keys hash to it.
//!
//! # Why the dependent sees exactly the source's rows
//!
//! What a group contributes is a function of its complete partial aggregate (`derivation.rs`), and
//! that depends only on the version: not on the plan, nor on who merges it. A change retracts the
//! contribution at one version and adds the one at the next. So the changes telescope. A snapshot
//! at one version, plus all changes since, is the sum of the contributions at the last version. A
//! group may be passed over only if its contribution is the same at both (`candidates.rs`).
//!
//! Nothing here does I/O. The router's `derived` module runs the protocol.

mod candidates;
mod cell;
mod changes;
mod derivation;
mod interest;
mod large_group;
mod merger;
mod ordered_group;
mod page;
mod pairs;
mod plain;
mod protocol;
mod reach;
mod sorted_rows;
mod stretches;
mod survey;

pub use changes::Changes;
pub use derivation::Derivation;
pub use merger::Merger;
pub use page::Page;
pub use protocol::{EncodedParts, Part, Request, Response, Side, Slices};
pub use survey::Surveys;
