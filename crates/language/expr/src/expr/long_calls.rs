//! Lets a view's evaluation pause inside one call whose time is the product of two lengths.
//!
//! Views take turns on one thread, and a view's expressions have no limit on their cost. Our own
//! matchers therefore report their [`Progress`]. The search of a regular expression cannot, so a long
//! one runs [on another thread](apart) while its view waits. Those threads are few, and others' searches
//! may keep them for hours. A search that gets none is made [in steps](super::stepwise) instead. None
//! of this changes any value.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

/// A matcher takes this many steps in a fraction of a millisecond.
const STEPS_BETWEEN_PAUSES: usize = 1 << 16;
/// A search goes on when its view has gone, so only this many of a class run at once in a process.
const MAX_SEARCHES: usize = 2;
/// The costs that divide the classes: about a second at worst, and about half a minute. A search waits
/// only for others of its class, so that one of hours holds up none that is quick.
const CLASS_LIMITS: [usize; 2] = [64 << 20, 2 << 30];
const WAIT_BETWEEN_PAUSES: Duration = Duration::from_micros(200);
/// No search waits for a place in a class in which none has begun for so long.
const STANDSTILL: Duration = Duration::from_millis(500);

/// For each class, how many searches run, and when the latest began.
static SEARCHES: [Mutex<Searches>; 3] = [const { Mutex::new((0, None)) }; 3];

type Searches = (usize, Option<Instant>);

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
struct Place(usize);

fn searches(class: usize) -> MutexGuard<'static, Searches> {
    (SEARCHES[class].lock()).unwrap_or_else(PoisonError::into_inner)
}

impl Place {
    fn take(cost: usize) -> Option<Self> {
        let class = CLASS_LIMITS.partition_point(|limit| *limit < cost);
        loop {
            match &mut *searches(class) {
                (running @ ..MAX_SEARCHES, latest) => {
                    (*running, *latest) = (*running + 1, Some(Instant::now()));
                    return Some(Self(class));
                }
                (_, Some(latest)) if latest.elapsed() < STANDSTILL => {}
                _ => return None,
            }
            thread::sleep(WAIT_BETWEEN_PAUSES);
            skewproof_slice::end_step();
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        searches(self.0).0 -= 1;
    }
}

/// Runs `search` on a thread of its own, and pauses until it has ended. `None` if there is no thread
/// to be had.
pub(super) fn apart<T: Send + 'static>(
    cost: usize,
    search: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (place, (sender, result)) = (Place::take(cost)?, mpsc::channel());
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
