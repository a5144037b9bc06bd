//! Keeps a panic in one view's work from ending the node, and with it every other view's work.
//!
//! Panics are contained only in a process that asks for that. In the simulator and in tests, a broken
//! invariant must fail the run.

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering};

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Makes [`contain`] catch panics from now on, in all threads.
pub fn enable_containment() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

/// Runs `work`, or returns `None` if it panics. Whatever it was changing must then be thrown away.
///
/// The work may run steps of a [`Sliced`](crate::Sliced) computation, but must not be part of one.
pub fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    if !IS_ENABLED.load(Ordering::Relaxed) {
        return Some(work());
    }
    let was_contained = IS_CONTAINED.replace(true);
    let outcome = catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(was_contained);
    outcome.ok()
}

/// Whether a panic on this thread would be caught by [`contain`]. A panic hook should ask this before
/// it ends the process.
pub fn is_contained() -> bool {
    IS_CONTAINED.get()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Sliced, spend};

    #[test]
    fn a_computation_that_panics_after_a_pause_leaves_the_others_unharmed() {
        enable_containment();
        let count = || (0..10_000).inspect(|_| spend(1)).count();
        let mut good = Sliced::new(count);
        let mut bad = Sliced::new(move || assert!(count() == 0 || !is_contained()));
        assert_eq!(good.step(), None);
        assert_eq!(contain(|| bad.step()), Some(None));
        assert_eq!(contain(|| bad.run_while(|| true)), None);
        assert!(!is_contained());
        assert_eq!(good.run_while(|| true), Some(10_000));
    }
}
