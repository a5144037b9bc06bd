//! Exact reads and subscriptions over groups that may span cells, by *merge on read*.
//!
//! Workers exchange nothing to answer a read. A gateway asks the cells that a selection can concern,
//! and each sends only what may matter. A subscription then costs one round for each version, or two
//! when a new spanning group has to be completed. The second can overlap the next version's first.
//!
//! # Why a merged answer is exact
//!
//! 1. Each joining combination meets in exactly one cell. So the cells' *parts* of a group are
//!    disjoint, and together they make up the group.
//! 2. Partial aggregates merge exactly and in any order, and all cells answer at the same version.
//!    So merging the parts from every cell that the plan allows a group to lie in gives the group
//!    at that version.
//! 3. HAVING, the reader's filter and ORDER BY decide on complete groups only. A cell finishes a
//!    *whole* group, which the plan confines to that cell. The gateway finishes a *spanning* group,
//!    after it has asked all the group's cells.
//! 4. A group is left out only when its keys, or a bound on its rank, prove that it is not in the
//!    answer. `gateway::tracker` gives that argument, and `ranking::tally` extends it to sums.
//!
//! `protocol` argues why a lost or repeated message cannot make an answer wrong, and
//! `docs/changing/glossary.md` defines the words.
//!
//! | module | holds |
//! |---|---|
//! | `gateway` | [`select`] and [`Standing`], which run rounds until an answer is known |
//! | `cell` | the [`Responder`], which keeps a gateway's watches in one cell |
//! | `protocol` | the messages between the two, and the search that both apply |
//! | [`ranking`] | ranks, scores and the bounds that let cells stay silent |
//!
//! Under `on_error = 'fail'`, an error in a group reaches every read that has to finish that group.
//! A read that can rule the group out by its keys or its rank may succeed, and then has the answer
//! that `'skip'` gives. Cells hold the same state under both, and each request says which is in
//! force.
//!
//! Nothing here does I/O or spawns a task, and no answer depends on a clock.

mod cell;
mod gateway;
mod protocol;
pub mod ranking;

pub use cell::{Answering, PageLimits, Responder, WatchMemory};
pub use gateway::*;
pub use protocol::error_rows::{Errors, Unit};
pub use protocol::record_buckets::{BucketPage, RecordBuckets, RecordGrouping};
pub use protocol::row_page::RowPage;
pub use protocol::{Request, Response, values_bytes};

use skewproof_hash::{Map, Set};
use skewproof_query::{SqlError, Value};

/// A group's GROUP BY keys.
type Key = std::sync::Arc<[Value]>;

/// The most groups that a gateway holds for one selection, and the most rows that [`select`]
/// returns. Beyond it the read fails with SQLSTATE 54000.
pub const MAX_ROWS: usize = 20_000_000;

fn too_large(max_rows: usize) -> SqlError {
    SqlError::new(
        "54000",
        format!("this result may have at most {max_rows} rows; add a filter or a limit"),
    )
}
