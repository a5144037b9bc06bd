//! The machine under a node. Its clock and its disk outlive the node's processes.

use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use skewproof_control::Role;
use skewproof_net::{Host, Note, Usage, Work, hangup};
use tokio::time::Instant;

use super::network::Network;
use super::thread::Prices;
use crate::random::{Random, lock};

pub const FIRST_WALL_MICROS: i64 = 1_800_000_000_000_000;

pub struct Machine {
    /// The node's name, and its address too.
    pub name: String,
    pub role: Role,
    network: Network,
    started: Instant,
    skew_micros: Mutex<i64>,
    /// Every note that the disk has held.
    notes: Mutex<Vec<Note>>,
    last_sent: Mutex<Bytes>,
    rows_read: Mutex<usize>,
    cpu_time: Mutex<Duration>,
    /// When the work that it has been charged for will be done.
    done_at: Mutex<Instant>,
    /// How many times longer than its CPU time work takes.
    slowness: Mutex<u32>,
}

impl Machine {
    pub fn new(role: Role, number: usize, network: Network) -> Self {
        Self {
            name: format!("{}-{number}", role.name()),
            role,
            network,
            started: Instant::now(),
            skew_micros: Mutex::default(),
            notes: Mutex::default(),
            last_sent: Mutex::default(),
            rows_read: Mutex::default(),
            cpu_time: Mutex::default(),
            done_at: Mutex::new(Instant::now()),
            slowness: Mutex::new(1),
        }
    }

    pub fn skew_clock(&self, micros: i64) {
        *lock(&self.skew_micros) = micros;
    }

    /// Closes its connection to a coordinator.
    pub fn hang_up_on(&self, coordinator: &Self) {
        if let Some(message) = hangup(&lock(&self.last_sent)) {
            (self.network).send(&self.name, &coordinator.name, message, None);
        }
    }

    /// Sends a message from a thread that is busy until `ready_at`, behind its earlier ones.
    pub fn send_at(&self, ready_at: Instant, to: &str, message: Bytes) {
        *lock(&self.last_sent) = message.clone();
        self.network.send(&self.name, to, message, Some(ready_at));
    }

    pub fn prices(&self) -> Prices {
        self.network.prices()
    }

    /// Lets it run for only one moment in so many.
    pub fn slow_down(&self, times: u32) {
        *lock(&self.slowness) = times;
    }

    /// Charges it for some work, and returns how long that takes.
    pub fn spend(&self, price: Duration) -> Duration {
        if self.prices().is_metered {
            *lock(&self.cpu_time) += price;
            let mut done_at = lock(&self.done_at);
            *done_at = Instant::now().max(*done_at) + price;
        }
        price * *lock(&self.slowness)
    }

    pub fn cpu_time(&self) -> Duration {
        *lock(&self.cpu_time)
    }

    /// The same without the work that has been charged and is not yet done.
    pub fn time_run(&self) -> Duration {
        self.cpu_time() - (*lock(&self.done_at) - Instant::now())
    }

    pub fn count(&self, work: Work) {
        if let Work::RowsRead(rows) = work {
            *lock(&self.rows_read) += rows;
        }
    }

    /// How many rows the reads on this machine have visited.
    pub fn rows_read(&self) -> usize {
        *lock(&self.rows_read)
    }

    pub fn empty_disk(&self) {
        lock(&self.notes).clear();
    }

    /// Puts the disk back as it was at some earlier time.
    pub fn age_disk(&self, random: &Random) {
        let mut notes = lock(&self.notes);
        let kept = random.within(0..notes.len() + 1);
        notes.truncate(kept);
    }
}

impl Host for Machine {
    fn send(&self, to: &str, message: Bytes) {
        *lock(&self.last_sent) = message.clone();
        self.network.send(&self.name, to, message, None);
    }

    fn wall_micros(&self) -> i64 {
        FIRST_WALL_MICROS + self.started.elapsed().as_micros() as i64 + *lock(&self.skew_micros)
    }

    fn usage(&self) -> Usage {
        Usage {
            cpu_seconds: self.cpu_time().as_secs_f64(),
            ..Usage::default()
        }
    }

    fn witnessed(&self) -> Option<Note> {
        lock(&self.notes).last().copied()
    }

    fn witness(&self, note: Note) {
        lock(&self.notes).push(note);
    }
}
