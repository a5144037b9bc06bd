//! How producers batch, repeat and give up.

use std::ops::Range;
use std::time::Duration;

use clap::Parser;
use rand::Rng;
use serde::Serialize;

/// How long a batch that is sent out of order is held back.
const HELD_BACK: Duration = Duration::from_millis(100);

/// The producers' behaviour.
#[derive(Clone, Debug, Parser, Serialize)]
pub struct Sending {
    /// Milliseconds between a producer's requests. Records age while they wait for one.
    /// [default: a tenth of the number of producers, from 10 to 1000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..))]
    pub send_every_ms: Option<u64>,
    // Gains a measure of what producers without a channel cost. Off because a gateway then spends
    // most of its time on requests. Turn it on to size a cluster for such producers. See
    // journal/ingest-channels.md.
    /// Send each batch as a request of its own, instead of keeping a channel open for each producer.
    #[arg(long)]
    pub plain_requests: bool,
    /// The most requests that may await an answer, with a channel's small batches as a quarter each. Beyond it, requests grow instead.
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u32).range(1..))]
    pub in_flight: u32,
    // Gains a check that records count once, which is nothing to measure. Off because it adds load
    // that the feed does not have. Turn it on to test exactness rather than speed. See
    // journal/benchmark.md.
    /// The share of batches that are sent again: as they were, cut differently, or out of order.
    #[arg(long, default_value_t = 0.0)]
    pub resend: f64,
    // Gains a measure of saturation that no queue of retries disturbs; the difference was not
    // measured. Off because a real producer retries. Turn it on when offering more than the cluster
    // can take. See journal/ingest-cost.md.
    /// Drop a request that is refused with 429, instead of sending it again.
    #[arg(long)]
    pub give_up: bool,
    /// How many machines share the producers.
    #[arg(long, default_value_t = 1, requires = "start_at", value_parser = clap::value_parser!(u32).range(1..))]
    pub load_machines: u32,
    /// Which of them this is, from 0.
    #[arg(long, default_value_t = 0)]
    pub load_machine: u32,
    /// When the feed starts, in seconds since the Unix epoch. [default: at once]
    #[arg(long)]
    pub start_at: Option<u64>,
    /// Producers are called this, followed by a number.
    #[arg(long, default_value = "p")]
    pub producer_prefix: String,
}

impl Default for Sending {
    fn default() -> Self {
        Self::parse_from([""])
    }
}

impl Sending {
    /// The time between one producer's batches.
    pub fn interval(&self, producers: u32) -> Duration {
        let fitting = u64::from(producers / 10).clamp(10, 1000);
        Duration::from_millis(self.send_every_ms.unwrap_or(fitting))
    }

    /// For how long after the feed's end a refused request may still be sent again.
    pub fn retries_for(&self) -> Duration {
        if self.give_up {
            Duration::ZERO
        } else {
            super::OVERTIME
        }
    }

    /// The name under which a producer sends.
    pub fn producer_name(&self, producer: u32) -> String {
        format!("{}{producer}", self.producer_prefix)
    }

    /// The inverse of [`Self::producer_name`].
    pub fn producer_number(&self, name: &str) -> Option<u32> {
        name.strip_prefix(&self.producer_prefix)?.parse().ok()
    }

    /// The requests that carry one batch, each with its delay.
    pub fn requests(
        &self,
        batch: Range<u64>,
        random: &mut impl Rng,
    ) -> Vec<(Range<u64>, Duration)> {
        let now = Duration::ZERO;
        if random.random::<f64>() >= self.resend {
            return vec![(batch, now)];
        }
        let Range { start, end } = batch;
        let middle = random.random_range(batch.clone());
        let earlier = start.saturating_sub(end - middle);
        match random.random_range(0..3) {
            0 => vec![(batch.clone(), now), (batch, HELD_BACK)],
            1 => vec![(batch, now), (earlier..middle + 1, now), (middle..end, now)],
            _ => vec![(middle..end, now), (batch, HELD_BACK)],
        }
    }
}
