//! Limits how much of the workers' time one user's scans of large views take.
//!
//! A scan keeps every worker of its view busy, and where workers share cores it slows them all. So a
//! user runs only two at a time. While many more of that user's are waiting, each is followed by a rest,
//! which leaves the workers most of their time however many connections the user has. Reads by key,
//! kept reads and other users' scans never wait here.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

use skewproof_control::timing;
use skewproof_net::lock;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

const LARGE_ENTRIES: u64 = 1 << 20;
const RUNNING: usize = 2;
/// A user who has more scans than this, running or waiting, is flooding.
const USUAL_SCANS: usize = 8;
/// A flood then rests this many times as long as it has run.
const REST_FACTOR: u32 = 4;

/// Whether scans of a view with this many entries take turns.
pub fn is_large(entries: u64) -> bool {
    entries >= LARGE_ENTRIES
}

struct Queue {
    running: Semaphore,
    rests_until: Mutex<Instant>,
}

/// A user, and whether the scans are light. Those must not wait behind long ones.
type Class = (Arc<str>, bool);

#[derive(Default)]
pub struct Admission(Mutex<BTreeMap<Class, Weak<Queue>>>);

/// Permission to scan, until it is dropped.
pub struct Turn {
    queue: Arc<Queue>,
    started: Instant,
}

impl Admission {
    pub async fn admit(&self, user: &Arc<str>, is_light: bool) -> Turn {
        let queue = self.queue((user.clone(), is_light));
        // The semaphore is never closed.
        let permit = queue.running.acquire().await.ok();
        let rests_until = *lock(&queue.rests_until);
        sleep_until(rests_until).await;
        permit.into_iter().for_each(|permit| permit.forget());
        Turn {
            queue,
            started: Instant::now(),
        }
    }

    fn queue(&self, key: Class) -> Arc<Queue> {
        let mut queues = lock(&self.0);
        queues.retain(|_, queue| queue.strong_count() > 0);
        let known = queues.entry(key).or_default();
        let queue = known.upgrade().unwrap_or_else(|| {
            Arc::new(Queue {
                running: Semaphore::new(RUNNING),
                rests_until: Mutex::new(Instant::now()),
            })
        });
        *known = Arc::downgrade(&queue);
        queue
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        if Arc::strong_count(&self.queue) > USUAL_SCANS {
            let (now, mut until) = (Instant::now(), lock(&self.queue.rests_until));
            let rest = (now - self.started) * REST_FACTOR;
            *until = (now.max(*until) + rest).min(now + timing::MAX_SCAN_REST);
        }
        self.queue.running.add_permits(1);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::{join, join_all};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_scans_rests_most_of_the_time_and_delays_no_other_user() {
        const SCAN: Duration = Duration::from_millis(100);
        let (admission, start) = (Admission::default(), Instant::now());
        let scan = async |user: &str| {
            let _turn = admission.admit(&user.into(), false).await;
            sleep(SCAN).await;
            start.elapsed()
        };
        let (flood, other) = join(join_all((0..100).map(|_| scan("loud"))), scan("quiet")).await;
        assert!(other < 2 * SCAN);
        assert!(flood[99] > 200 * SCAN);
    }
}
