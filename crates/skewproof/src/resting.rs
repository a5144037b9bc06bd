//! Decides how long a thread of the pool for requests sleeps when it runs out of work.
//!
//! Each sleeps briefly, so that a wake-up handles many small requests instead of one. While requests come steadily and one
//! thread could do all the work, the others sleep for longer, so that the work stays in one core's cache.
//!
//! **Invariant:** a thread takes a long rest only while another is working, or will look for work after a short one.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

const SHORT_REST: Duration = Duration::from_millis(1);
const LONG_REST: Duration = Duration::from_millis(8);
/// The load, in busy threads, that is left to one.
const LIGHT_LOAD: f64 = 0.9;
/// Tokio may count on a resting thread to take up a task. So unless requests keep some other thread
/// awake for this share of the time, that task would wait for the whole rest.
const STEADY_SHARE: f64 = 0.9;
/// Both are averages over about this long.
const MEMORY: Duration = Duration::from_millis(100);

pub struct Resting(Mutex<Threads>);

struct Threads {
    working: usize,
    in_short_rests: usize,
    load: f64,
    /// The share of the time in which some thread was working or in a short rest.
    awake_share: f64,
    counted_until: Instant,
}

impl Threads {
    fn is_any_awake(&self) -> bool {
        self.working + self.in_short_rests > 0
    }
}

impl Resting {
    /// For a pool whose threads are all working.
    pub fn new(threads: usize) -> Self {
        Self(Mutex::new(Threads {
            working: threads,
            in_short_rests: 0,
            load: 0.0,
            awake_share: 0.0,
            counted_until: Instant::now(),
        }))
    }

    fn at(&self, now: Instant) -> MutexGuard<'_, Threads> {
        let mut threads = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let passed = now.saturating_duration_since(threads.counted_until);
        let share = passed.div_duration_f64(MEMORY).min(1.0);
        threads.load += (threads.working as f64 - threads.load) * share;
        threads.awake_share += (f64::from(threads.is_any_awake()) - threads.awake_share) * share;
        threads.counted_until += passed;
        threads
    }

    /// A thread has run out of work.
    pub fn rest(&self, now: Instant, sleep: impl FnOnce(Duration)) {
        let mut threads = self.at(now);
        threads.working = threads.working.saturating_sub(1);
        let is_spare = threads.load < LIGHT_LOAD
            && threads.awake_share > STEADY_SHARE
            && threads.is_any_awake();
        threads.in_short_rests += usize::from(!is_spare);
        drop(threads);
        sleep(if is_spare { LONG_REST } else { SHORT_REST });
        self.at(now).in_short_rests -= usize::from(!is_spare);
    }

    /// A thread that has rested looks for work again.
    pub fn wake(&self, now: Instant) {
        self.at(now).working += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_rests_for_long_only_under_a_steady_light_load_and_while_another_is_awake() {
        let pool = Resting::new(2);
        let start = pool.at(Instant::now()).counted_until;
        pool.at(start).load = 0.0;
        pool.rest(start, |time| assert_eq!(time, SHORT_REST));
        pool.wake(start);
        pool.at(start).awake_share = 1.0;
        pool.rest(start, |time| assert_eq!(time, LONG_REST));
        pool.rest(start, |time| {
            assert_eq!(time, SHORT_REST);
            pool.wake(start);
            pool.rest(start, |time| assert_eq!(time, LONG_REST));
        });
        pool.wake(start);
        pool.wake(start);
        pool.rest(start + MEMORY, |time| assert_eq!(time, SHORT_REST));
    }
}
