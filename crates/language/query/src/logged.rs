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
//! view, but must never have it compile to something else.

use std::cell::Cell;

thread_local! {
    static IS_LOGGED: Cell<bool> = const { Cell::new(false) };
}

/// Runs `work` under the rules by which the oldest logs of this format were written.
pub fn as_logged<T>(work: impl FnOnce() -> T) -> T {
    struct Restore(bool);

    impl Drop for Restore {
        fn drop(&mut self) {
            IS_LOGGED.set(self.0);
        }
    }

    let _restore = Restore(IS_LOGGED.replace(true));
    work()
}

/// Whether this thread is inside [`as_logged`].
pub fn is_logged() -> bool {
    IS_LOGGED.get()
}
