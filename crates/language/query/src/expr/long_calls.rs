//! Lets a view's evaluation pause inside one call whose time is the product of two lengths.
//!
//! Views take turns on one thread, and a view's expressions have no limit on their cost. Our own
//! matchers therefore report their [`Progress`]. The search of a regular expression cannot, so a long
//! one runs [on another thread](apart) while its view waits. Neither changes any value.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

/// A matcher takes this many steps in a fraction of a millisecond.
const STEPS_BETWEEN_PAUSES: usize = 1 << 16;
/// A search goes on when its view has gone, so only this many of a class run at once in a process.
const MAX_SEARCHES: usize = 2;
/// The costs that divide the classes: about a second at worst, and about half a minute. A search waits
/// only for others of its class, so that one of hours holds up none that is quick.
const CLASS_LIMITS: [usize; 2] = [64 << 20, 2 << 30];
const WAIT_BETWEEN_PAUSES: Duration = Duration::from_micros(200);

static SEARCHES: [AtomicUsize; 3] = [const { AtomicUsize::new(0) }; 3];

/// The steps that one call has taken since it last paused.
#[derive(Default)]
pub(super) struct Progress(usize);

impl Progress {
    #[inline]
    pub fn add(&mut self, steps: usize) {
        self.0 += steps;
        if self.0 >= STEPS_BETWEEN_PAUSES {
            self.0 = 0;
            skewproof_slice::end_step();
        }
    }
}

/// One of the [`MAX_SEARCHES`] places of a class.
struct Place(&'static AtomicUsize);

impl Place {
    fn take(cost: usize) -> Self {
        let searches = &SEARCHES[CLASS_LIMITS.partition_point(|limit| *limit < cost)];
        let one_more = |taken: usize| (taken < MAX_SEARCHES).then_some(taken + 1);
        while searches.fetch_update(Relaxed, Relaxed, one_more).is_err() {
            thread::sleep(WAIT_BETWEEN_PAUSES);
            skewproof_slice::end_step();
        }
        Self(searches)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

/// Runs `search` on a thread of its own, and pauses until it has ended. `None` if there is no thread
/// to be had.
pub(super) fn apart<T: Send + 'static>(
    cost: usize,
    search: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (place, (sender, result)) = (Place::take(cost), mpsc::channel());
    let run = move || {
        let _place = place;
        let _ = sender.send(search());
    };
    let builder = thread::Builder::new().name("long-search".into());
    builder.spawn(run).ok()?;
    loop {
        match result.recv_timeout(WAIT_BETWEEN_PAUSES) {
            Err(RecvTimeoutError::Timeout) => skewproof_slice::end_step(),
            outcome => return outcome.ok(),
        }
    }
}
