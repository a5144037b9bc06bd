//! How promptly one gateway answers, and whether it is being avoided for having been slow.
//!
//! A batch is also sent to a second gateway only if that one is answering several times sooner. When the
//! whole cluster is slow, every gateway is, so hedges stop by themselves and add nothing to an overload.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::Instant;

/// How long an answer's time says anything about the next.
const USUAL_KEPT_FOR: Duration = Duration::from_secs(10);
/// A gateway that slows a channel says so several times within this, beyond its interval between answers.
const SLOWED_FOR: Duration = Duration::from_millis(750);
const FIRST_AVOIDANCE: Duration = Duration::from_secs(1);
const MAX_AVOIDANCE: Duration = Duration::from_secs(64);
/// The doubling is forgotten this long after an avoidance has ended.
const AVOIDANCE_MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Pace {
    /// When each batch that is waiting for an answer could first have had one, and a number to tell them apart.
    waiting: BTreeSet<Ticket>,
    tickets: u64,
    /// A moving average of how long batches have waited, and when it last moved.
    usual: Option<(Duration, Instant)>,
    /// Until when it is, or last was, avoided, and for how long.
    avoided: Option<(Instant, Duration)>,
    /// When it last said that the whole cluster is behind, and when it last said anything since.
    slowed: Option<(Instant, Instant)>,
}

pub type Ticket = (Instant, u64);

impl Pace {
    /// Notes a batch whose answer may come from `due` on.
    pub fn begin(&mut self, due: Instant) -> Ticket {
        self.tickets += 1;
        self.waiting.insert((due, self.tickets));
        (due, self.tickets)
    }

    /// Notes that the batch has been answered, or is no longer waited for.
    pub fn end(&mut self, ticket: Ticket, now: Instant) {
        self.waiting.remove(&ticket);
        let waited = now - ticket.0;
        let usual = self.usual(now).map_or(waited, |it| (3 * it + waited) / 4);
        self.usual = Some((usual, now));
    }

    fn usual(&self, now: Instant) -> Option<Duration> {
        Some(self.usual.filter(|(_, at)| now < *at + USUAL_KEPT_FOR)?.0)
    }

    /// How long a batch that was sent now should expect to wait.
    pub fn expected_wait(&self, now: Instant) -> Duration {
        let oldest = self.waiting.first().map(|(due, _)| now - *due);
        oldest.max(self.usual(now)).unwrap_or_default()
    }

    /// Notes a line of an answer on a channel.
    pub fn hear(&mut self, is_slowed: bool, now: Instant) {
        let slowed_at = is_slowed.then_some(now).or(self.slowed.map(|it| it.0));
        self.slowed = slowed_at.map(|at| (at, now));
    }

    /// Whether a batch that was sent at `sent` is late for the whole cluster's sake, at a gateway that still
    /// answers once in `delay`.
    pub fn has_slowed(&self, sent: Instant, delay: Duration, now: Instant) -> bool {
        let within = SLOWED_FOR + delay;
        (self.slowed).is_some_and(|(slowed, heard)| sent < slowed + within && now < heard + within)
    }

    pub fn is_avoided(&self, now: Instant) -> bool {
        self.avoided.is_some_and(|(until, _)| now < until)
    }

    /// Has it passed over for a while, which doubles each time. Batches that lose together count once.
    pub fn avoid(&mut self, now: Instant) {
        if !self.is_avoided(now) {
            let before = self
                .avoided
                .filter(|(until, _)| now < *until + AVOIDANCE_MEMORY);
            let length = before.map_or(FIRST_AVOIDANCE, |(_, it)| MAX_AVOIDANCE.min(2 * it));
            self.avoided = Some((now + length, length));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_gateway_that_keeps_losing_is_avoided_for_ever_longer() {
        let (mut pace, mut now) = (Pace::default(), Instant::now());
        let mut lose_after = |pause| {
            now += pause;
            pace.avoid(now);
            pace.avoid(now);
            let seconds = (0..)
                .take_while(|it| pace.is_avoided(now + SECOND * *it))
                .count() as u32;
            now += SECOND * seconds;
            seconds
        };
        assert_eq!(
            [SECOND; 8].map(&mut lose_after),
            [1, 2, 4, 8, 16, 32, 64, 64]
        );
        assert_eq!(lose_after(AVOIDANCE_MEMORY), 1);
    }

    #[test]
    fn a_slowed_batch_stays_with_its_gateway_for_as_long_as_that_speaks() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let stays = |pace: &Pace, sent, now| {
            pace.has_slowed(start + SECOND * sent, Duration::ZERO, start + SECOND * now)
        };
        pace.hear(false, start);
        assert!(!stays(&pace, 0, 0));
        pace.hear(true, start + SECOND);
        assert!(stays(&pace, 0, 1));
        assert!(!stays(&pace, 0, 2), "the gateway has fallen silent");
        pace.hear(false, start + 9 * SECOND);
        assert!(stays(&pace, 0, 9), "it is working through its queue");
        assert!(!stays(&pace, 8, 9), "the overload was over by then");
    }

    #[test]
    fn the_expected_wait_follows_the_oldest_batch_and_then_fades() {
        let (mut pace, start) = (Pace::default(), Instant::now());
        let ticket = pace.begin(start);
        assert_eq!(pace.expected_wait(start + SECOND), SECOND);
        pace.end(ticket, start + 2 * SECOND);
        assert_eq!(pace.expected_wait(start + 3 * SECOND), 2 * SECOND);
        assert_eq!(pace.expected_wait(start + 20 * SECOND), Duration::ZERO);
    }
}
