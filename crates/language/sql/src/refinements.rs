//! Lets a replacement do without the parts of a plan that stored format 26 lacks.
//!
//! These *refinements* free memory, or decide which records fail: a range inside an ASOF JOIN, the guard of
//! a window's FILTER, and the failures that windows and grouping sets share. They change what a view keeps,
//! so a view that has them cannot inherit from one that does not. Under `on_error = 'fail'` they change no row.

use std::cell::Cell;

use crate::{SqlError, contain};

thread_local! {
    static ARE_OFF: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work`, in which views are compiled without refinements.
pub fn without_refinements<T>(work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
    let before = ARE_OFF.replace(true);
    let outcome = contain(work);
    ARE_OFF.set(before);
    outcome
}

pub(crate) fn are_on() -> bool {
    !ARE_OFF.get()
}
