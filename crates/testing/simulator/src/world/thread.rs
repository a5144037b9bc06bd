//! The thread that runs a node's role, and the virtual time that its work takes.
//!
//! The virtual clock stands still during a computation. So a role notes the work that it has done,
//! and its thread is then busy for that work's price: it runs nothing more, and what it sends leaves
//! only then. Heartbeats have a thread of their own, as they do in a real process.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::task::ready;
use std::time::Duration;

use bytes::Bytes;
use skewproof_net::{Host, Note, Usage, Work};
use tokio::time::{Instant, sleep_until};

use super::Machine;
use crate::random::lock;

/// Timers are no finer than this, so less is carried over until it adds up.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// What work and traffic cost in virtual time. The default is about what they do on real hardware.
/// A scenario can raise the prices, so that its few rows stand for gigabytes.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    pub byte_inserted: Duration,
    pub row_read: Duration,
    /// One step of a long task.
    pub step: Duration,
    /// The time for which a byte occupies its sender's link.
    pub byte_sent: Duration,
    /// Whether nodes report the price of their work as CPU time. Otherwise they report none.
    pub is_metered: bool,
}

impl Default for Prices {
    fn default() -> Self {
        Self {
            byte_inserted: Duration::from_nanos(10),
            row_read: Duration::from_nanos(50),
            step: Duration::from_micros(50),
            byte_sent: Duration::from_nanos(1),
            is_metered: false,
        }
    }
}

pub struct Thread {
    machine: Arc<Machine>,
    busy_until: Mutex<Instant>,
}

impl Thread {
    pub fn new(machine: Arc<Machine>) -> Self {
        Self {
            machine,
            busy_until: Mutex::new(Instant::now()),
        }
    }

    /// Runs `task`, except while the thread is busy.
    pub async fn run<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        let (mut task, mut pause) = (pin!(task), pin!(sleep_until(Instant::now())));
        poll_fn(|context| {
            while self.now() >= Instant::now() + TIMER_RESOLUTION {
                // What it has sent gets a start on what it sends next, as on one TCP connection.
                pause.as_mut().reset(self.now() + TIMER_RESOLUTION);
                ready!(pause.as_mut().poll(context));
            }
            task.as_mut().poll(context)
        })
        .await
    }
}

impl Host for Thread {
    fn send(&self, to: &str, message: Bytes) {
        self.machine.send_at(self.now(), to, message);
    }

    fn now(&self) -> Instant {
        Instant::now().max(*lock(&self.busy_until))
    }

    fn note_work(&self, work: Work) {
        let prices = self.machine.prices();
        let (price, amount) = match work {
            Work::BytesInserted(bytes) => (prices.byte_inserted, bytes),
            Work::Step => (prices.step, 1),
            Work::RowsRead(rows) => (prices.row_read, rows),
        };
        let done_at = self.now() + self.machine.spend(price * amount as u32);
        *lock(&self.busy_until) = done_at;
        self.machine.count(work);
    }

    fn wall_micros(&self) -> i64 {
        self.machine.wall_micros()
    }

    fn usage(&self) -> Usage {
        self.machine.usage()
    }

    fn witnessed(&self) -> Option<Note> {
        self.machine.witnessed()
    }

    fn witness(&self, note: Note) {
        self.machine.witness(note);
    }
}
