//! Decides what a sink sends after each of its receiver's answers.
//!
//! No answer proves that a change can never be delivered, so none is ever dropped here. A batch that fails is
//! halved until one change is left, and that one is at worst set `aside`, to be offered again later.
//!
//! **Invariant:** a change loses its place only if others wait behind it, it has been refused alone for a while,
//! and it is refused once more just after the receiver has shown that it is well.

use std::time::Duration;

use skewproof_query::Sink;
use tokio::time::Instant;

use super::journal::{BATCH_BYTES, Delivery};
use super::{Receivers, SinkChange};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// No single answer can silence a sink for longer.
const LONGEST_REQUESTED_PAUSE: Duration = Duration::from_secs(300);
/// How long later changes wait for one that is too large.
const SIZE_PATIENCE: Duration = Duration::from_secs(5);
/// The same for one that is refused otherwise, which is likelier to be a passing fault of the receiver's.
const PATIENCE: Duration = Duration::from_secs(30);
/// The same if there is no way to learn whether the receiver is well.
const BLIND_PATIENCE: Duration = Duration::from_secs(300);
/// Each change that is set aside halves the patience, until none has been for this long. Otherwise a bad row
/// that keeps changing would hold the others back without end.
const CALM: Duration = Duration::from_secs(60);
/// The next bad row is often near the last, and is found sooner from a small batch.
const BYTES_AFTER_REFUSAL: usize = 1 << 10;

/// Why a receiver has not confirmed some changes.
#[derive(Debug)]
pub enum Undelivered {
    /// It takes nothing so large.
    TooLarge(anyhow::Error),
    /// It does not take what they say.
    Invalid(anyhow::Error),
    /// It has failed over them, which may or may not be their fault.
    Choked(anyhow::Error),
    /// It wants nothing for this long.
    Busy(anyhow::Error, Duration),
    /// For a reason that has nothing to do with them.
    Failed(anyhow::Error),
}

impl From<anyhow::Error> for Undelivered {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(error)
    }
}

impl Undelivered {
    pub(super) fn why(&self) -> String {
        let (Self::TooLarge(why)
        | Self::Invalid(why)
        | Self::Choked(why)
        | Self::Busy(why, _)
        | Self::Failed(why)) = self;
        format!("{why:#}")
    }

    /// Whether the receiver has said that what it was sent is to blame.
    pub(super) fn is_refusal(&self) -> bool {
        matches!(self, Self::TooLarge(_) | Self::Invalid(_))
    }

    /// If the changes may be to blame, how long they keep their place.
    fn patience(&self) -> Option<Duration> {
        match self {
            Self::TooLarge(_) => Some(SIZE_PATIENCE),
            Self::Invalid(_) | Self::Choked(_) => Some(PATIENCE),
            Self::Busy(..) | Self::Failed(_) => None,
        }
    }
}

/// What has come of offering some changes.
pub enum Attempt {
    /// The receiver has the first so many.
    Confirmed(usize),
    /// The first should be set aside, for this reason.
    Refused(String),
    Failed {
        why: String,
        pause: Duration,
    },
}

pub struct Courier<'a> {
    receivers: &'a dyn Receivers,
    sink: &'a Sink,
    /// What the receiver is thought to take.
    max_bytes: usize,
    /// It is small after a change has been set aside, and grows by what is delivered.
    window_bytes: usize,
    pause: Duration,
    /// The next so many changes have failed together. It is 0 if none have.
    suspects: usize,
    /// Since when the next change has been refused alone, with no sign that the receiver is unwell.
    refused_since: Option<Instant>,
    /// How many changes have been set aside since the last [`CALM`], and when the last was.
    streak: Option<(u32, Instant)>,
}

fn bytes(changes: &[SinkChange]) -> usize {
    changes.iter().map(SinkChange::bytes).sum()
}

impl<'a> Courier<'a> {
    pub fn new(receivers: &'a dyn Receivers, sink: &'a Sink) -> Self {
        Self {
            receivers,
            sink,
            max_bytes: BATCH_BYTES,
            window_bytes: BATCH_BYTES,
            pause: FIRST_PAUSE,
            suspects: 0,
            refused_since: None,
            streak: None,
        }
    }

    /// About how large the next batch should be.
    pub fn max_bytes(&self) -> usize {
        self.max_bytes.min(self.window_bytes)
    }

    /// Offers the changes of `delivery`, or the first few.
    pub async fn deliver(&mut self, id: &str, delivery: &Delivery) -> Attempt {
        match self.offer(id, delivery).await {
            Ok(attempt) => {
                (self.pause, self.refused_since) = (FIRST_PAUSE, None);
                attempt
            }
            Err(failure) => self.put_off(&failure),
        }
    }

    pub fn put_off(&mut self, failure: &Undelivered) -> Attempt {
        self.refused_since.take_if(|_| failure.patience().is_none());
        let pause = match failure {
            Undelivered::Busy(_, asked) => LONGEST_REQUESTED_PAUSE.min(*asked).max(self.pause),
            _ => self.pause,
        };
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        let why = failure.why();
        Attempt::Failed { why, pause }
    }

    async fn offer(&mut self, id: &str, delivery: &Delivery) -> Result<Attempt, Undelivered> {
        let mut is_well = false;
        loop {
            let changes = match self.suspects.div_ceil(2) {
                0 => &delivery.changes,
                half => &delivery.changes[..half.min(delivery.changes.len())],
            };
            let Err(failure) = self.receivers.send(self.sink, id, changes).await else {
                if bytes(changes) >= self.max_bytes {
                    self.max_bytes = BATCH_BYTES.min(self.max_bytes + self.max_bytes / 16);
                }
                self.window_bytes = BATCH_BYTES.min(self.window_bytes + bytes(changes));
                self.suspects = self.suspects.saturating_sub(changes.len());
                return Ok(Attempt::Confirmed(changes.len()));
            };
            let Some(patience) = failure.patience() else {
                return Err(failure);
            };
            self.suspects = changes.len();
            let [change] = changes else {
                if matches!(failure, Undelivered::TooLarge(_)) {
                    self.max_bytes = self.max_bytes.min(bytes(&changes[..changes.len() / 2]));
                }
                continue;
            };
            let waited = (self.refused_since.get_or_insert_with(Instant::now)).elapsed();
            let streak = self.streak.filter(|(_, last)| last.elapsed() < CALM);
            let streak = streak.map_or(0, |(count, _)| count);
            let may_wait =
                delivery.is_alone || waited + FIRST_PAUSE < patience / 2u32.saturating_pow(streak);
            if is_well {
                self.streak = Some((streak.saturating_add(1), Instant::now()));
            }
            // A late change has no place to keep, but its gap has.
            if is_well || (change.late.is_some() && change.row.is_some()) {
                (self.suspects, self.max_bytes) = (0, BATCH_BYTES);
                self.window_bytes = BYTES_AFTER_REFUSAL;
                return Ok(Attempt::Refused(failure.why()));
            } else if may_wait || change.row.is_none() {
                return Err(failure);
            }
            self.probe(id, delivery.taken.as_slice(), waited).await?;
            is_well = true;
        }
    }

    /// Fails if the receiver no longer takes what it has `taken` before, which may be nothing.
    async fn probe(
        &mut self,
        id: &str,
        taken: &[SinkChange],
        waited: Duration,
    ) -> Result<(), Undelivered> {
        match self.receivers.send(self.sink, id, taken).await {
            // It may only object to empty lists.
            Err(failure @ Undelivered::Invalid(_)) if taken.is_empty() => {
                (waited >= BLIND_PATIENCE).then_some(()).ok_or(failure)
            }
            outcome => outcome.inspect_err(|_| (self.refused_since, self.streak) = (None, None)),
        }
    }
}

#[cfg(test)]
#[path = "courier_tests.rs"]
mod tests;
