//! Keeps a statement's error true when the statement is interrupted.
//!
//! Nothing takes back an append. So once a statement has handed anything to the log, it may end
//! only in success, in a refusal that the log itself has confirmed, or in [`OUTCOME_UNKNOWN`]. Any
//! other error would invite a retry that counts twice.

use std::sync::{Arc, Mutex};

use futures::future::{BoxFuture, OptionFuture};
use skewproof_control::OUTCOME_UNKNOWN;
use skewproof_net::lock;
use skewproof_query::SqlError;

/// The connection by which statements come.
pub trait Caller: Send + Sync {
    /// Whether the client is known to have closed it.
    fn has_hung_up(&self) -> bool;

    /// Brings to light an earlier hang-up that waits behind unread statements. It seldom takes any time.
    fn sound(&self) -> BoxFuture<'_, ()>;
}

/// Whether a statement has handed anything to the log, and whether its client is still there. Clones share
/// the answers, so they outlive the future that runs the statement.
#[derive(Clone, Default)]
pub struct Submission(Arc<Mutex<State>>, Option<Arc<dyn Caller>>);

#[derive(Default)]
struct State {
    has_begun: bool,
    replacement: Option<u64>,
    times_void: u32,
}

impl Submission {
    /// For the first statement of a connection. Nothing of it is decided once `caller` has hung up.
    pub fn watching(caller: impl Caller + 'static) -> Self {
        Self(Arc::default(), Some(Arc::new(caller)))
    }

    /// Moves on to the connection's next statement, and returns that of the last.
    pub fn advance(&mut self) -> Self {
        Self(std::mem::take(&mut self.0), self.1.clone())
    }

    /// After this, [`Self::check_connected`] knows of every hang-up that came before.
    pub(crate) async fn sound(&self) {
        OptionFuture::from(self.1.as_ref().map(|it| it.sound())).await;
    }

    /// Fails if the client has hung up, since it may by now have looked, and gone on elsewhere.
    pub(crate) fn check_connected(&self) -> Result<(), SqlError> {
        let why = "nothing was saved: the client closed its connection before the commit";
        match self.1.as_ref().is_some_and(|it| it.has_hung_up()) {
            true => Err(SqlError::new("08006", why)),
            false => Ok(()),
        }
    }

    /// Call this before the statement's first append.
    pub(crate) fn begin(&self) {
        lock(&self.0).has_begun = true;
    }

    /// Call this if all that it has appended is known to have had no effect.
    pub(crate) fn withdraw(&self) {
        lock(&self.0).has_begun = false;
    }

    /// Whether the statement has appended, or begun to.
    pub fn has_begun(&self) -> bool {
        lock(&self.0).has_begun
    }

    /// Notes that a reader has made its announcement void, and says how often that has happened.
    pub(crate) fn count_void(&self) -> u32 {
        let mut state = lock(&self.0);
        state.times_void += 1;
        state.times_void
    }

    /// Notes the id of the replacement that its latest definition would begin.
    pub(crate) fn note_replacement(&self, id: Option<u64>) {
        lock(&self.0).replacement = id;
    }

    pub(crate) fn replacement(&self) -> Option<u64> {
        lock(&self.0).replacement
    }

    /// The error to report for a statement that was abandoned because of `reason`.
    pub fn interrupted(&self, reason: SqlError) -> SqlError {
        match self.has_begun() {
            true => outcome_unknown(reason),
            false => reason,
        }
    }
}

/// The error of a statement that met `error` after it had appended to the log.
pub(crate) fn outcome_unknown(error: SqlError) -> SqlError {
    if error.code == OUTCOME_UNKNOWN {
        return error;
    }
    let message = format!("the statement may have taken effect: {}", error.message);
    SqlError::new(OUTCOME_UNKNOWN, message)
}
