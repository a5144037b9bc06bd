//! Turns a panic in work on a user's statement into an error.
//!
//! A node normally ends at a panic, because a restart is the safe way to repair its state. That is
//! wrong for parsing and compiling. They change no shared state, and a user chooses their input.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use crate::SqlError;

/// Contained work starts with at least this much stack, whichever thread it is on. The deepest
/// statement that is accepted takes about 4 MiB to parse.
const STACK_BYTES: usize = 12 << 20;

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, and reports a panic in it as an internal error. It must change nothing that
/// outlives a failure. The constants that it computes count as one statement's.
pub fn contain<T>(work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    let was_contained = IS_CONTAINED.replace(true);
    if !was_contained {
        crate::expr::begin_statement();
    }
    let outcome = stacker::maybe_grow(STACK_BYTES, 2 * STACK_BYTES, || {
        catch_unwind(AssertUnwindSafe(work))
    });
    IS_CONTAINED.set(was_contained);
    outcome.unwrap_or_else(|payload| {
        if let Some(error) = payload.downcast_ref::<SqlError>() {
            return Err(error.clone());
        }
        let formatted = payload.downcast_ref::<String>().map(String::as_str);
        let message = formatted.or_else(|| payload.downcast_ref::<&str>().copied());
        let message = message.unwrap_or("no reason was given");
        Err(SqlError::internal(format!("internal error: {message}")))
    })
}

/// Whether a panic on this thread would be caught by [`contain`]. A panic hook should ask this
/// before it ends the process.
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

/// Makes the nearest [`contain`] return `error`. This is not a panic, and no hook sees it.
pub fn abandon(error: SqlError) -> ! {
    resume_unwind(Box::new(error))
}
