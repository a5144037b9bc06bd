//! The side of a read that runs in a gateway.
//!
//! | module | holds |
//! |---|---|
//! | `select`, `errors` | one-off reads of a view's rows, and of its errors |
//! | `aggregate`, `export`, `passes` | a one-off aggregate over a view's rows, and a list of them that is never held whole |
//! | `standing`, `shared_selection` | subscriptions to a view, advanced together from version to version |
//! | `lane` | which subscriptions are too costly to share their rounds with the rest |
//! | `alert`, `audience` | selections that differ only in a threshold, and share one search |
//! | `quiet` | how the readers of an unchanged selection learn of a version |
//! | `recording` | a subscription's recent versions, for reads that repeat |
//! | `subscribers`, `inbox`, `subscription`, `updates`, `changes`, `missed`, `backlogs` | the delivery of changes to each reader, and the bound on what waits |
//! | `fair_pool` | the memory of one kind that all users share, such as that of subscriptions |
//! | `compile`, `slices` | from a selection to the search that cells run |
//! | `tracker` | one selection: decides whether its answer is known, and what to ask next |
//! | `held`, `packed`, `limit` | merges parts into rows, and applies OFFSET and LIMIT |
//! | `links`, `cells` | rounds of requests, and what they need from the cluster |

mod aggregate;
mod alert;
mod audience;
mod backlogs;
mod cells;
mod changes;
mod compile;
mod errors;
mod export;
mod fair_pool;
mod held;
mod inbox;
mod lane;
mod limit;
mod links;
mod long_lists;
mod missed;
mod packed;
mod passes;
mod quiet;
mod recording;
mod select;
mod shared_selection;
mod slices;
mod standing;
mod subscribers;
mod subscription;
mod tracker;
mod updates;
mod warming;

pub use aggregate::aggregate;
pub use backlogs::Backlogs;
pub use cells::{Cells, Memory, ReadError, Responses, Unavailable};
pub use errors::{group_errors, groups_can_fail, record_errors, records_can_fail};
pub use export::{Export, has_threshold, is_export};
pub use fair_pool::{Account, Claim, FairPool, MemoryLimit};
pub use lane::{Lane, Leaver, Presence};
pub use recording::Recording;
pub use select::{is_light, is_scan, select};
pub use standing::Standing;
pub use subscribers::{Class, Publisher, Subscriber};
pub use subscription::{Pace, Subscription};
pub use updates::{Cursor, SharedUpdate, Update};
