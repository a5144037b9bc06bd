//! Holds a transaction's definitions and records in the gateway until it commits.
//!
//! Nothing reaches the log before [`Changes::commit`]. So a rollback, a hang-up and the loss of this
//! gateway all leave the cluster as it was, and there is nothing to undo. Nothing is locked until then:
//! what others do meanwhile may make the commit fail, as `conflicts.rs` and `turns.rs` decide.
//!
//! `draft.rs` gives the catalog as the transaction sees it, and `own_rows.rs` the rows that it has
//! written to a table. `writer.rs` adds records, `written.rs` keeps them, and `commit.rs` saves all,
//! with `staging.rs` and `joint.rs` for its records, and `line.rs` for their order on this gateway.
//! `unfinished.rs` has a session wait for a change of a table's columns that it has given up.

mod commit;
mod conflicts;
mod draft;
mod hold;
mod joint;
mod line;
mod order;
mod own_rows;
mod staging;
mod turns;
mod unfinished;
mod writer;
mod written;

use std::sync::{Arc, Mutex, MutexGuard};

use futures::FutureExt;
use skewproof_control::Owner;
use skewproof_net::lock;
use skewproof_query::SqlError;
use skewproof_serve::Claim;
use tokio::task::JoinSet;

pub use self::conflicts::{RowsRead, is_conflict};
pub use self::draft::Draft;
use self::draft::{Definition, Tried};
pub(crate) use self::draft::{Targets, check_targets};
pub use self::hold::Hold;
pub(crate) use self::line::Line;
pub use self::own_rows::{OwnRecord, OwnRows};
pub(crate) use self::staging::Staged;
pub use self::turns::Turns;
pub use self::unfinished::Unfinished;
pub use self::writer::Writer;
use self::written::{Extent, Written};
use crate::Client;

const UNSAVED: &str = "nothing was saved: ";

/// What one session has changed and not yet committed. Clones share everything.
#[derive(Clone)]
pub struct Changes(Arc<Shared>);

struct Shared {
    client: Client,
    user: String,
    /// `None` stands for an administrator.
    author: Option<Owner>,
    held: Mutex<Held>,
    /// The ids of the replacements that are [unfinished](Unfinished).
    abandoned: Mutex<Vec<u64>>,
}

#[derive(Default)]
struct Held {
    definitions: Vec<Arc<Definition>>,
    /// The result of the first few definitions, kept so that they are not compiled for each statement.
    tried: Option<Tried>,
    /// One for each stream or table, in the order of their first writes.
    written: Vec<Written>,
    /// How many statements have begun to write.
    writes: usize,
    memory: Option<Memory>,
    /// Why all of the above has been thrown away, if another user needed the memory.
    eviction: Option<SqlError>,
}

struct Memory {
    claim: Claim,
    /// Frees what is held as soon as the claim is evicted, even if the session is idle.
    _watcher: JoinSet<()>,
}

/// How much a transaction had changed at some moment.
pub struct Savepoint {
    definitions: usize,
    written: Vec<Extent>,
}

impl Savepoint {
    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.written[..])
    }
}

impl Client {
    /// A place for the changes of a session of `user`.
    pub fn changes(&self, user: &str, author: Option<Owner>) -> Changes {
        Changes(Arc::new(Shared {
            client: self.clone(),
            user: user.to_owned(),
            author,
            held: Mutex::default(),
            abandoned: Mutex::default(),
        }))
    }
}

impl Changes {
    /// Whether a commit would succeed and do nothing.
    pub fn is_empty(&self) -> bool {
        let held = lock(&self.0.held);
        held.definitions.is_empty() && held.written.is_empty() && held.eviction.is_none()
    }

    /// Whether there is a CREATE, an ALTER or a DROP among them.
    pub fn has_definitions(&self) -> bool {
        !lock(&self.0.held).definitions.is_empty()
    }

    /// Forgets all of them.
    pub fn roll_back(&self) {
        *lock(&self.0.held) = Held::default();
    }

    /// The point that [`Changes::roll_back_to`] returns to.
    pub fn savepoint(&self) -> Result<Savepoint, SqlError> {
        let mut held = self.held()?;
        Ok(Savepoint {
            definitions: held.definitions.len(),
            written: held.written.iter_mut().map(Written::mark).collect(),
        })
    }

    /// Forgets those since `savepoint`. Any later savepoint must not be used again.
    pub fn roll_back_to(&self, savepoint: &Savepoint) -> Result<(), SqlError> {
        let mut held = self.held()?;
        held.definitions.truncate(savepoint.definitions);
        (held.tried).take_if(|tried| tried.definitions > savepoint.definitions);
        held.written.truncate(savepoint.written.len());
        for (written, extent) in held.written.iter_mut().zip(&savepoint.written) {
            written.truncate(*extent);
        }
        self.count(&mut held, 0)
    }

    fn held(&self) -> Result<MutexGuard<'_, Held>, SqlError> {
        let held = lock(&self.0.held);
        held.eviction.clone().map_or(Ok(held), Err)
    }

    /// Counts what is held against the gateway's memory, with `more_bytes` that will become records.
    fn count(&self, held: &mut Held, more_bytes: usize) -> Result<(), SqlError> {
        let definitions = held.definitions.last().map_or(0, |it| it.total_bytes);
        let records: usize = held.written.iter().map(Written::memory_bytes).sum();
        let claim = self.claim(held);
        (claim.set(definitions + records + more_bytes)).map_err(unsaved)
    }

    fn claim<'a>(&self, held: &'a mut Held) -> &'a mut Claim {
        let open = || {
            let account = self.0.client.0.pools.writes.account(&self.0.user);
            let (claim, shared) = (account.claim(), Arc::downgrade(&self.0));
            let mut watcher = JoinSet::new();
            watcher.spawn(async move {
                let error = unsaved(account.evicted().await);
                if let Some(shared) = shared.upgrade() {
                    lock(&shared.held).evict(error);
                }
            });
            Memory {
                claim,
                _watcher: watcher,
            }
        };
        &mut held.memory.get_or_insert_with(open).claim
    }
}

impl Held {
    /// Does nothing if the claim that was evicted belonged to an earlier transaction.
    fn evict(&mut self, error: SqlError) {
        let is_evicted = |it: &Memory| it.claim.account().evicted().now_or_never().is_some();
        if self.memory.as_ref().is_some_and(is_evicted) {
            *self = Self {
                eviction: Some(error),
                ..Self::default()
            };
        }
    }

    /// What has been written to the stream or table that now has this name.
    fn written_to(&mut self, name: &str) -> Option<&mut Written> {
        let mut written = self.written.iter_mut();
        written.find(|it| !it.extent.is_dropped && it.stream.name == name)
    }
}

fn altered_meanwhile(name: &str) -> SqlError {
    let why = format!("another session has altered \"{name}\" meanwhile");
    unsaved(SqlError::new("40001", why))
}

fn unsaved(error: SqlError) -> SqlError {
    let message = format!("{UNSAVED}{}", error.message);
    SqlError { message, ..error }
}
