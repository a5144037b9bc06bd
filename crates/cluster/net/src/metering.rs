//! Tells apart what the workers of one process use.
//!
//! The system counts memory only by process, and CPU time by thread. So the allocator counts each thread's
//! bytes, and a thread's CPU time is divided among its workers by how long each of them has run.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::pin;
use std::time::Instant;

thread_local! {
    /// The bytes that this thread has allocated, less those that it has freed.
    static ALLOCATED: Cell<i64> = const { Cell::new(0) };
    static ACCOUNTS: RefCell<Accounts> = RefCell::default();
}

#[derive(Default)]
struct Accounts {
    workers: Vec<Account>,
    /// The worker that is running, or ran last.
    running: usize,
    /// The thread's CPU time when it was last divided.
    divided_seconds: f64,
}

#[derive(Default)]
struct Account {
    cpu_seconds: f64,
    /// For how long it has run since the last division.
    ran_seconds: f64,
}

/// The program's allocator calls this with each change, so that workers which share a process are not
/// blamed for each other's memory.
#[inline]
pub fn note_allocation(bytes: i64) {
    ALLOCATED.set(ALLOCATED.get().wrapping_add(bytes));
}

/// Runs `worker` with an account of its own. It must stay on one thread.
pub async fn metered<T>(worker: impl Future<Output = T>) -> T {
    let number = ACCOUNTS.with_borrow_mut(|accounts| {
        accounts.workers.push(Account::default());
        accounts.workers.len() - 1
    });
    let (mut worker, mut allocated) = (pin!(worker), 0);
    poll_fn(|context| {
        ACCOUNTS.with_borrow_mut(|accounts| accounts.running = number);
        ALLOCATED.set(allocated);
        let (started, poll) = (Instant::now(), worker.as_mut().poll(context));
        allocated = ALLOCATED.get();
        let seconds = started.elapsed().as_secs_f64();
        ACCOUNTS.with_borrow_mut(|accounts| accounts.workers[number].ran_seconds += seconds);
        poll
    })
    .await
}

/// The bytes that the running worker has allocated, less those that it has freed.
pub(crate) fn own_bytes() -> i64 {
    ALLOCATED.get()
}

/// The running worker's part of its thread's CPU time, which is `thread_seconds` by now.
pub(crate) fn own_seconds(thread_seconds: f64) -> f64 {
    ACCOUNTS.with_borrow_mut(|accounts| {
        let ran: f64 = accounts.workers.iter().map(|it| it.ran_seconds).sum();
        if ran > 0.0 {
            let new =
                thread_seconds - std::mem::replace(&mut accounts.divided_seconds, thread_seconds);
            for worker in &mut accounts.workers {
                worker.cpu_seconds += new * std::mem::take(&mut worker.ran_seconds) / ran;
            }
        }
        (accounts.workers.get(accounts.running)).map_or(0.0, |it| it.cpu_seconds)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn workers_on_one_thread_have_their_own_bytes_and_share_its_time() {
        let worker = |bytes| {
            metered(async move {
                note_allocation(bytes);
                tokio::task::yield_now().await;
                (own_bytes(), own_seconds(3.0))
            })
        };
        let (one, other) = tokio::join!(worker(100), worker(-7));
        assert_eq!((one.0, other.0), (100, -7));
        assert!((one.1 + other.1 - 3.0).abs() < 1e-9);
    }
}
