//! Runs a long computation in short steps, between which it can be paused or cancelled.
//!
//! One record can join with a billion combinations, deep inside a recursive search. Rewriting that
//! search as a state machine would slow it down and obscure it. Instead, a [`Sliced`] computation
//! has a stack of its own, and its loops call [`spend`] as they go. Each time that they have spent
//! a step's worth, control returns to the caller, which looks at its clock and decides whether to
//! go on. Dropping the computation unwinds its stack, and so frees everything that it owns.
//!
//! This crate reads no clock and starts no thread. Where a computation pauses depends only on its
//! input, so the simulator repeats it exactly.
//!
//! **The one rule:** other computations run on this thread during a pause, so nothing that they may
//! need, such as a lock or a thread-local cache, may be held across a call to [`spend`].

mod contain;

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr::NonNull;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

pub use crate::contain::{contain, enable_containment, is_contained};

/// The units in one step. A unit is about the work of handling one row once, so a step takes
/// between ten microseconds and a millisecond.
const STEP_UNITS: usize = 2048;
/// Only the pages that a computation touches use memory.
const STACK_BYTES: usize = 4 << 20;
const MAX_SPARE_STACKS: usize = 4;

thread_local! {
    /// The units that are left in this step.
    static UNITS_LEFT: Cell<usize> = const { Cell::new(STEP_UNITS) };
    /// The way back to the caller of [`Sliced::step`], while a computation is running.
    static RUNNING: Cell<Option<NonNull<Yielder<(), ()>>>> = const { Cell::new(None) };
    /// Whether the units that are left are those of an [`attempt`].
    static IS_ATTEMPT: Cell<bool> = const { Cell::new(false) };
    static SPARE_STACKS: RefCell<Vec<DefaultStack>> = const { RefCell::new(Vec::new()) };
}

/// A computation that has not finished. Dropping it cancels it.
pub struct Sliced<T> {
    /// `None` once it has finished.
    coroutine: Option<Coroutine<(), (), T>>,
}

/// Restores [`RUNNING`] when it is dropped, even by a panic.
struct RestoreRunning(Option<NonNull<Yielder<(), ()>>>);

impl Drop for RestoreRunning {
    fn drop(&mut self) {
        RUNNING.set(self.0);
    }
}

impl<T: 'static> Sliced<T> {
    /// Prepares `work`, which starts at the first step.
    pub fn new(work: impl FnOnce() -> T + 'static) -> Self {
        let spare = SPARE_STACKS.with_borrow_mut(Vec::pop);
        let stack = spare.unwrap_or_else(|| DefaultStack::new(STACK_BYTES).expect("out of memory"));
        let coroutine = Coroutine::with_stack(stack, |yielder: &Yielder<(), ()>, ()| {
            RUNNING.set(Some(yielder.into()));
            work()
        });
        Self {
            coroutine: Some(coroutine),
        }
    }

    /// Runs one step, and returns the result if that was the last. It must not be called again
    /// after that.
    pub fn step(&mut self) -> Option<T> {
        let coroutine = self.coroutine.as_mut().expect("it has already finished");
        let _restore = RestoreRunning(RUNNING.take());
        UNITS_LEFT.set(STEP_UNITS);
        let CoroutineResult::Return(result) = coroutine.resume(()) else {
            return None;
        };
        let stack = self.coroutine.take().map(Coroutine::into_stack);
        SPARE_STACKS.with_borrow_mut(|spare| {
            spare.extend(stack.filter(|_| spare.len() < MAX_SPARE_STACKS));
        });
        Some(result)
    }

    /// Runs steps for as long as `may_go_on` says so after each. It runs at least one.
    pub fn run_while(&mut self, mut may_go_on: impl FnMut() -> bool) -> Option<T> {
        loop {
            match self.step() {
                None if may_go_on() => {}
                outcome => return outcome,
            }
        }
    }
}

impl<T> Drop for Sliced<T> {
    fn drop(&mut self) {
        // Whatever is dropped on the computation's stack must not pause some other computation.
        let _restore = RestoreRunning(RUNNING.take());
        self.coroutine = None;
    }
}

/// Runs `work`, and takes what it spends from `allowance`. If that is not enough, the work is
/// cancelled and `None` is returned. Whatever it was changing must then be thrown away.
///
/// This is for work that borrows, and that can be done again later. It must not contain a
/// [`Sliced`] computation.
pub fn attempt<T>(allowance: &mut usize, work: impl FnOnce() -> T) -> Option<T> {
    let (outer, was_attempt) = (UNITS_LEFT.replace(*allowance), IS_ATTEMPT.replace(true));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    *allowance = UNITS_LEFT.replace(outer);
    IS_ATTEMPT.set(was_attempt);
    match outcome {
        Ok(result) => Some(result),
        Err(payload) if payload.is::<Exhausted>() => None,
        Err(panic) => resume_unwind(panic),
    }
}

/// Unwinds an [`attempt`]. This is not a panic, and no hook sees it.
struct Exhausted;

/// Counts `units` of work, and pauses if they complete a step. Outside a [`Sliced`] computation or
/// an [`attempt`] it does nothing.
#[inline]
pub fn spend(units: usize) {
    match UNITS_LEFT.get().checked_sub(units) {
        Some(left) => UNITS_LEFT.set(left),
        None => pause(),
    }
}

/// Spends a whole step's worth, so that a [`Sliced`] computation pauses.
pub fn end_step() {
    spend(STEP_UNITS + 1);
}

/// Whether [`spend`] can take this thread away from what it is computing.
pub fn can_pause() -> bool {
    RUNNING.get().is_some() || IS_ATTEMPT.get()
}

#[cold]
#[allow(unsafe_code)]
fn pause() {
    UNITS_LEFT.set(STEP_UNITS);
    if IS_ATTEMPT.replace(false) {
        resume_unwind(Box::new(Exhausted));
    }
    if let Some(yielder) = RUNNING.take() {
        // SAFETY: only a running computation sets `RUNNING`, to its own yielder, which lives as
        // long as it does. `step` replaces the value whenever control leaves the computation.
        unsafe { yielder.as_ref() }.suspend(());
        RUNNING.set(Some(yielder));
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    fn sum_to(end: u64) -> u64 {
        (0..end).inspect(|_| spend(1)).sum()
    }

    #[test]
    fn computations_take_turns_and_give_what_they_would_have_given_alone() {
        let (mut long, mut short) = (
            Sliced::new(|| sum_to(100_000)),
            Sliced::new(|| sum_to(10_000)),
        );
        let first = loop {
            assert_eq!(long.step(), None);
            assert_eq!(sum_to(10_000), 49_995_000, "the caller never pauses");
            if let Some(sum) = short.step() {
                break sum;
            }
        };
        assert_eq!(first, 49_995_000);
        assert_eq!(long.run_while(|| true), Some(4_999_950_000));
    }

    #[test]
    fn an_attempt_ends_when_its_allowance_does() {
        let mut allowance = 15;
        assert_eq!(attempt(&mut allowance, || sum_to(10)), Some(45));
        assert_eq!(attempt(&mut allowance, || sum_to(10)), None);
        assert_eq!(sum_to(10_000), 49_995_000);
    }

    #[test]
    fn dropping_an_endless_computation_frees_what_it_holds() {
        let held = Rc::new(());
        let copy = held.clone();
        let mut endless = Sliced::new(move || {
            let _on_its_stack = copy;
            sum_to(u64::MAX)
        });
        assert_eq!(endless.step(), None);
        drop(endless);
        assert_eq!(Rc::strong_count(&held), 1);
    }
}
