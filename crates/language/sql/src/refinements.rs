//! Lets a replacement do without the parts of a plan that an earlier release's views lack.
//!
//! These *refinements* free memory, or decide which records fail. They change what a view keeps, so a view
//! that has them cannot inherit from one that does not. Under `on_error = 'fail'` they change no row.

use std::cell::Cell;

use crate::{SqlError, contain};

/// In the order in which releases gained them.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Refinement {
    /// A range inside an ASOF JOIN, the guard of a window's FILTER, and the failures that grouping sets
    /// and windows over whole partitions share.
    Guards,
    /// The failures that all windows, outer joins and lookups share.
    SharedFailures,
}

impl Refinement {
    /// All of them.
    pub const NEWEST_FIRST: [Self; 2] = [Self::SharedFailures, Self::Guards];

    pub(crate) fn is_on(self) -> bool {
        FIRST_OFF.get().is_none_or(|off| self < off)
    }

    /// Runs `work`, in which views are compiled without this refinement and the later ones.
    pub fn without<T>(self, work: impl FnOnce() -> Result<T, SqlError>) -> Result<T, SqlError> {
        let before = FIRST_OFF.replace(Some(self));
        let outcome = contain(work);
        FIRST_OFF.set(before);
        outcome
    }
}

thread_local! {
    static FIRST_OFF: Cell<Option<Refinement>> = const { Cell::new(None) };
}
