//! A network that delays, reorders, loses and repeats messages, and that can be cut one way at a time.
//!
//! Each sender has one link of limited bandwidth, which carries its messages one after another.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout_at};

use super::thread::Prices;
use crate::random::{Random, lock};

/// As in a real process. What arrives at a full inbox is lost.
const INBOX_MESSAGES: usize = 2048;

/// How the network treats each message. The default is a healthy network.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkHealth {
    /// A message takes a millisecond or two, and up to this many more.
    pub jitter_ms: u64,
    pub loss: f64,
    pub repetition: f64,
    /// The chance that a message is held for seconds.
    pub straggling: f64,
    /// The chance that an altered copy arrives too. No real network does this: it is for fuzzing.
    pub mutation: f64,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Network {
    state: Arc<Mutex<State>>,
    earlier_message: Arc<Notify>,
    random: Random,
    started: Instant,
}

#[derive(Default)]
struct State {
    health: NetworkHealth,
    prices: Prices,
    /// When each sender's link will have carried all that it has been given.
    links: BTreeMap<String, Instant>,
    inboxes: BTreeMap<String, mpsc::Sender<Bytes>>,
    /// Senders and receivers between which nothing passes.
    cuts: Vec<(String, String)>,
    /// A sender whose messages all take this much longer.
    slow_sender: Option<(String, Duration)>,
    /// By time of arrival, then in the order sent.
    in_flight: BTreeMap<(Instant, u64), (mpsc::Sender<Bytes>, Bytes)>,
    sent: u64,
    mutated: u64,
    trace: crc32fast::Hasher,
}

impl Network {
    pub fn new(random: Random) -> Self {
        Self {
            state: Arc::default(),
            earlier_message: Arc::default(),
            random,
            started: Instant::now(),
        }
    }

    /// The inbox of a new process at `address`.
    pub fn listen(&self, address: &str) -> mpsc::Receiver<Bytes> {
        let (sender, inbox) = mpsc::channel(INBOX_MESSAGES);
        lock(&self.state).inboxes.insert(address.into(), sender);
        inbox
    }

    pub fn set_health(&self, health: NetworkHealth) {
        lock(&self.state).health = health;
    }

    pub fn prices(&self) -> Prices {
        lock(&self.state).prices
    }

    pub fn set_prices(&self, prices: Prices) {
        lock(&self.state).prices = prices;
    }

    /// Cuts each link, from its sender to its receiver.
    pub fn cut(&self, links: &[(String, String)]) {
        lock(&self.state).cuts.extend_from_slice(links);
    }

    /// Delays all that `sender` sends from now on.
    pub fn slow_down(&self, sender: &str, delay: Duration) {
        lock(&self.state).slow_sender = Some((sender.into(), delay));
    }

    /// Undoes one [`Self::cut`].
    pub fn heal(&self, links: &[(String, String)]) {
        let cuts = &mut lock(&self.state).cuts;
        for link in links {
            if let Some(at) = cuts.iter().position(|cut| cut == link) {
                cuts.swap_remove(at);
            }
        }
    }

    pub fn trace(&self) -> u32 {
        lock(&self.state).trace.clone().finalize()
    }

    /// How many altered messages have been sent.
    pub fn mutated(&self) -> u64 {
        lock(&self.state).mutated
    }

    /// A message that is `ready_at` some time then waits for its sender's link. One with no such time
    /// is small and has a connection of its own, like a heartbeat, so it leaves at once.
    pub fn send(&self, from: &str, to: &str, message: Bytes, ready_at: Option<Instant>) {
        let (to, message) = skewproof_net::for_process(to, message);
        let (state, random) = (&mut *lock(&self.state), &self.random);
        let (health, now) = (state.health, Instant::now());
        (state.trace).update(&(now - self.started).as_millis().to_le_bytes());
        state.trace.update(&message);
        let is_cut = state.cuts.iter().any(|cut| cut.0 == from && cut.1 == to);
        let Some(inbox) = state.inboxes.get(to).filter(|_| !is_cut) else {
            return;
        };
        let left_at = ready_at.map_or(now, |ready_at| {
            let free_at = state.links.entry(from.into()).or_insert(now);
            *free_at = ready_at.max(*free_at) + state.prices.byte_sent * message.len() as u32;
            // Timers would round a fraction of a millisecond up.
            now + Duration::from_millis((*free_at - now).as_millis() as u64)
        });
        let altered = (random.chance(health.mutation)).then(|| random.mutate(&message).into());
        state.mutated += u64::from(altered.is_some());
        let repeated = random.chance(health.repetition).then(|| message.clone());
        let original = (!random.chance(health.loss)).then_some(message);
        let slow_sender = state
            .slow_sender
            .as_ref()
            .filter(|(sender, _)| sender == from);
        let delay = slow_sender.map_or(Duration::ZERO, |(_, delay)| *delay);
        for copy in [altered, original, repeated].into_iter().flatten() {
            let arrival = left_at
                + delay
                + match random.chance(health.straggling) {
                    true => random.millis(200..4000),
                    false => random.millis(1..3 + health.jitter_ms),
                };
            let first = state.in_flight.first_key_value();
            if first.is_none_or(|((first, _), _)| arrival < *first) {
                self.earlier_message.notify_one();
            }
            state.sent += 1;
            (state.in_flight).insert((arrival, state.sent), (inbox.clone(), copy));
        }
    }

    /// Delivers each message at its time, for ever.
    pub async fn run(self) {
        loop {
            let next = self.deliver_due();
            let next = next.unwrap_or_else(|| Instant::now() + Duration::from_secs(3600));
            // The timeout is the normal case, and not an error.
            let _ = timeout_at(next, self.earlier_message.notified()).await;
        }
    }

    /// Returns when the next message is due.
    fn deliver_due(&self) -> Option<Instant> {
        let (in_flight, now) = (&mut lock(&self.state).in_flight, Instant::now());
        loop {
            let first = in_flight.first_entry()?;
            if first.key().0 > now {
                return Some(first.key().0);
            }
            let (inbox, message) = first.remove();
            // A dead process or a full inbox loses the message.
            let _ = inbox.try_send(message);
        }
    }
}
