//! Exact reads and subscriptions over groups that may span cells: merge on read.
//!
//! Workers never talk to each other. A gateway asks the cells that a selection can concern, and
//! each sends only what may matter: rows that pass the filter and rank early enough, and hints of
//! groups that it holds just a part of. The gateway completes such a group from all its cells
//! before it filters or ranks it. A subscription then costs one round trip a version, or two when
//! a new spanning group has to be completed. The second can overlap the next version's first.
//!
//! | on the gateway | both sides | in a cell |
//! |---|---|---|
//! | [`select`], [`Standing`]: rounds | `search`, `compile`: what is asked | [`Responder`]: a gateway's watches |
//! | `tracker`: is the answer known? | `protocol`, `parts`, `links`: messages | `watch`: what is worth telling? |
//! | `held`: parts to rows | `rank`, `tally`, `digest`: bounds | `dispatch`, `followed`, `local`: entries to watches and groups |
//!
//! An error in a group reaches every read that has to finish that group. A read that can rule
//! the group out by its keys or its rank may succeed.
//!
//! Nothing here does I/O, spawns a task or reads a clock.

mod cells;
mod changes;
mod compile;
mod digest;
mod dispatch;
mod followed;
mod held;
mod links;
mod local;
mod parts;
mod protocol;
mod rank;
mod responder;
mod search;
mod select;
mod standing;
mod subscription;
mod tally;
mod tracker;
mod watch;
mod window;

pub use cells::{Cells, ReadError, Responses, Unavailable};
pub use protocol::{Request, Response};
pub use responder::Responder;
pub use select::select;
pub use standing::Standing;
pub use subscription::{Feed, SharedUpdate, Subscription, Update};

use skewproof_query::SqlError;

/// The most groups that a gateway holds for one selection, and the most rows that [`select`]
/// returns. Beyond it the read fails with SQLSTATE 54000.
pub const MAX_ROWS: usize = 20_000_000;

type Map<K, V> = hashbrown::HashMap<K, V, foldhash::fast::FixedState>;
type Set<K> = hashbrown::HashSet<K, foldhash::fast::FixedState>;

fn too_large(most_rows: usize) -> SqlError {
    SqlError::new(
        "54000",
        format!("this result may have at most {most_rows} rows; add a filter or a limit"),
    )
}
