//! Keeps a statement's error true when the statement is interrupted.
//!
//! Nothing takes back an append. So once a statement has handed anything to the log, it may end
//! only in success, in a refusal that the log itself has confirmed, or in [`OUTCOME_UNKNOWN`]. Any
//! other error would invite a retry that counts twice.

use std::sync::{Arc, Mutex};

use skewproof_net::lock;
use skewproof_query::SqlError;

/// The SQLSTATE of a statement that may have taken effect, wholly or in part.
pub const OUTCOME_UNKNOWN: &str = "08007";

/// Whether a statement has handed anything to the log. Clones share the answer, so it outlives the
/// future that runs the statement.
#[derive(Clone, Default)]
pub struct Submission(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    has_begun: bool,
    replacement: Option<u64>,
}

impl Submission {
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
