//! Keeps a new refusal from applying to definitions that are already in a log.
//!
//! Every start applies the log's definitions again, and each takes the next ids. If one that was once
//! accepted now failed, the streams after it would get other ids, and so lose their records or take
//! another's. So a check or a meaning that was added later is left out when [`is_logged`].
//!
//! Gateways now mark the definitions that they log (`Premise::Valid`), and those are applied under the
//! full rules. That fixes these rules too: a further change needs a mark of its own.
//!
//! A view is compiled again to check it, always under the oldest rules. So the later ones may refuse a
//! view, but must never have it compile to something else. A read is never logged, so
//! [it may](is_read) have PostgreSQL's meaning where a definition is refused.

use std::cell::Cell;
use std::thread::LocalKey;

thread_local! {
    static IS_LOGGED: Cell<bool> = const { Cell::new(false) };
    static IS_PROPOSED: Cell<bool> = const { Cell::new(false) };
    static IS_READ: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work` under the rules by which the oldest logs of this format were written.
pub fn as_logged<T>(work: impl FnOnce() -> T) -> T {
    with(&IS_LOGGED, true, work)
}

/// Whether this thread is inside [`as_logged`].
pub fn is_logged() -> bool {
    IS_LOGGED.get()
}

/// Runs `work`, which binds a query that is no part of a definition.
pub(crate) fn as_read<T>(work: impl FnOnce() -> T) -> T {
    with(&IS_READ, true, work)
}

/// Whether this thread is inside [`as_read`], and not inside [`as_logged`].
pub(crate) fn is_read() -> bool {
    IS_READ.get() && !is_logged()
}

/// Runs `work`, which tries a definition that is not in a log yet. What only this refuses needs no mark.
pub fn as_proposed<T>(work: impl FnOnce() -> T) -> T {
    with(&IS_PROPOSED, true, work)
}

/// Runs `work`, which defines a view again that was accepted earlier, as if outside [`as_proposed`].
pub(crate) fn as_accepted<T>(work: impl FnOnce() -> T) -> T {
    with(&IS_PROPOSED, false, work)
}

/// Whether this thread is inside [`as_proposed`], and not inside [`as_logged`].
pub(crate) fn is_proposed() -> bool {
    IS_PROPOSED.get() && !is_logged()
}

fn with<T>(flag: &'static LocalKey<Cell<bool>>, value: bool, work: impl FnOnce() -> T) -> T {
    struct Restore(&'static LocalKey<Cell<bool>>, bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            self.0.set(self.1);
        }
    }

    let _restore = Restore(flag, flag.replace(value));
    work()
}
