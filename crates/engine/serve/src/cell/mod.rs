//! The side of a read that runs in a worker, next to one cell.
//!
//! | module | holds |
//! |---|---|
//! | `responder` | one reader's watches in this cell, and the handling of its requests in steps |
//! | `directory`, `dispatch` | find the watches that a changed row concerns, and show it to them |
//! | `watch` | one search: decides what the gateway must be told |
//! | `followed` | the groups whose every change must be reported |
//! | `local`, `gathering` | the cell's entries at a version, and their gathering into groups |
//! | `share` | the cell's share of one group, which a subscription keeps up to date if it is large |
//! | `answer_room`, `watch_memory` | the limits on one answer's bytes, and on what a worker's watches hold |
//! | `aggregator` | the cell's share of an ad hoc aggregate |
//! | `bloom` | the Bloom filter in front of the hash tables of `directory` and `followed` |

mod aggregator;
mod answer_room;
mod bloom;
mod directory;
mod dispatch;
mod followed;
mod gathering;
mod local;
mod responder;
mod share;
mod watch;
mod watch_memory;

pub use responder::{Answering, PageLimits, Responder};
pub use watch_memory::WatchMemory;
