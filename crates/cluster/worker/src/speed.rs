//! How fast a cell works off the versions that wait for it. See journal/overload.md.

use std::time::Duration;

use tokio::time::Instant;

/// A version counts for less once the cell has been at work for about this long since.
const MEMORY: Duration = Duration::from_secs(1);

/// The time for which recent versions were next in turn, and their size. That time includes what other
/// cells and other programs took meanwhile.
#[derive(Default)]
pub struct Speed {
    seconds: f64,
    bytes: f64,
    applied_at: Option<Instant>,
}

impl Speed {
    /// Notes that a version of this size has been applied.
    pub fn note(&mut self, bytes: usize, received_at: Instant, now: Instant) {
        let took = self.in_turn_for(received_at, now);
        self.applied_at = Some(now);
        let weight = MEMORY.div_duration_f64(MEMORY + took);
        self.seconds = self.seconds * weight + took.as_secs_f64();
        self.bytes = self.bytes * weight + bytes as f64;
    }

    /// How long versions of this size should take, of which the first came at `received_at`. That cannot be
    /// told if there have been no rows to judge by, or if the first has already taken longer than they all should.
    pub fn time_for(&self, bytes: usize, received_at: Instant, now: Instant) -> Option<Duration> {
        let time = match bytes {
            0 => Duration::ZERO,
            _ => Duration::try_from_secs_f64(bytes as f64 * self.seconds / self.bytes).ok()?,
        };
        (self.in_turn_for(received_at, now) < time.max(MEMORY)).then_some(time)
    }

    fn in_turn_for(&self, received_at: Instant, now: Instant) -> Duration {
        now - self
            .applied_at
            .map_or(received_at, |it| it.max(received_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    #[test]
    fn neither_idleness_nor_the_wait_behind_other_versions_counts() {
        let (mut speed, start) = (Speed::default(), Instant::now());
        assert_eq!(speed.time_for(1, start, start), None);
        speed.note(10, start, start + TICK);
        let later = start + 100 * TICK;
        (1..=20).for_each(|place| speed.note(10, later, later + place * TICK));
        let time = |ticks| speed.time_for(50, later, later + TICK * ticks);
        assert_eq!(time(21).unwrap().div_duration_f64(TICK).round(), 5.0);
        assert_eq!(time(40), None, "it is stuck");
    }
}
