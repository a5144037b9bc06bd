//! Bounds the work of compiling a statement that has not been accepted yet.
//!
//! Compiling cannot be cancelled, and a gateway's other definitions wait while it compiles one.
//! Each pass has limits of its own, but those multiply: a term that names an output copies it,
//! a list without repeats compares every pair, and a rule binds its query again. So the steps that
//! all passes share *spend*, and one count covers the statement. A step is a few nanoseconds, or a
//! few bytes.
//!
//! Only [`within_effort`] counts.

use std::cell::Cell;

use skewproof_expr::abandon;

use crate::{SqlError, contain};

const MAX_STEPS: usize = 200_000_000;

/// Reading and parsing one token.
pub const TOKEN: usize = 80;

/// Checking one node of a bound expression, or bringing one name into view.
pub const NODE: usize = 20;

/// Comparing two expressions.
pub const COMPARISON: usize = 4;

/// Copying one node of a bound expression.
pub const COPY: usize = 100;

thread_local! {
    /// The steps of the statement that this thread is trying, if it is trying one.
    static SPENT: Cell<Option<usize>> = const { Cell::new(None) };
}

/// As [`contain`], but `work` fails if it compiles too much. A call within it has a count of its own.
pub fn within_effort<T>(work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    let outer = SPENT.replace(Some(0));
    let outcome = contain(work);
    // A pass may have taken the error for a reason to try something else.
    match SPENT.replace(outer) {
        Some(spent) if spent > MAX_STEPS => Err(too_much()),
        _ => outcome,
    }
}

/// Counts the `steps` of what is about to be done, and abandons the statement if they are too many.
pub fn spend(steps: impl FnOnce() -> usize) {
    if let Some(spent) = SPENT.get() {
        let spent = spent.saturating_add(steps());
        SPENT.set(Some(spent));
        if spent > MAX_STEPS {
            abandon(too_much());
        }
    }
}

fn too_much() -> SqlError {
    let message = "statement is too complex: compiling it would take too long";
    SqlError::new("54001", message)
}

/// Forgets the steps so far, for a statement that goes on to a text which has been accepted before.
pub fn start_again() {
    SPENT.set(SPENT.get().map(|_| 0));
}

/// Whether this thread is inside [`within_effort`].
pub fn is_counting() -> bool {
    SPENT.get().is_some()
}

/// The index of `item` in a list without repeats, to which it is added if it is new.
pub fn position_or_push<T: PartialEq>(list: &mut Vec<T>, item: T) -> usize {
    spend(|| COMPARISON * list.len());
    list.iter()
        .position(|known| *known == item)
        .unwrap_or_else(|| {
            list.push(item);
            list.len() - 1
        })
}
