//! Decides what a sink sends after each of its receiver's answers.
//!
//! Most failures say nothing about the changes, which are then sent again for ever. If the receiver *refuses* a
//! batch, for its size or its content, the batch is halved until one change is left.
//!
//! **Invariant:** a change is given up only if the receiver has taken an empty batch and then refused that
//! change alone, and has been doing so for a while. It counts as delivered only once the receiver has confirmed
//! a gap with its number.

use std::time::Duration;

use skewproof_query::Sink;
use tokio::time::Instant;

use super::journal::BATCH_BYTES;
use super::{Receivers, SinkChange};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// No single answer can silence a sink for longer.
const LONGEST_REQUESTED_PAUSE: Duration = Duration::from_secs(300);
/// How long later changes wait for one that is too large.
const SIZE_PATIENCE: Duration = Duration::from_secs(5);
/// The same for one whose content is refused, which is likelier to be a passing fault of the receiver's.
const CONTENT_PATIENCE: Duration = Duration::from_secs(30);

/// Why a receiver has not confirmed some changes.
#[derive(Debug)]
pub enum Undelivered {
    /// It takes nothing so large.
    TooLarge(anyhow::Error),
    /// It does not take what they say.
    Invalid(anyhow::Error),
    /// It wants nothing for this long.
    Busy(anyhow::Error, Duration),
    /// Anything else.
    Failed(anyhow::Error),
}

impl From<anyhow::Error> for Undelivered {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(error)
    }
}

impl Undelivered {
    /// If the changes themselves were refused, the reason, and how long to go on trying.
    fn refusal(&self) -> Option<(&anyhow::Error, Duration)> {
        match self {
            Self::TooLarge(why) => Some((why, SIZE_PATIENCE)),
            Self::Invalid(why) => Some((why, CONTENT_PATIENCE)),
            Self::Busy(..) | Self::Failed(_) => None,
        }
    }
}

/// What has come of offering some changes.
pub enum Attempt {
    /// The receiver has the first so many, or gaps in their places.
    Confirmed {
        changes: usize,
        gaps: u64,
    },
    Failed {
        why: String,
        pause: Duration,
    },
}

pub struct Courier<'a> {
    receivers: &'a dyn Receivers,
    sink: &'a Sink,
    max_bytes: usize,
    pause: Duration,
    /// Since when single changes have been refused by a receiver that is otherwise well. All the changes
    /// of a backlog share one wait, or a row that keeps changing would hold the others back without end.
    refusing_since: Option<Instant>,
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
            pause: FIRST_PAUSE,
            refusing_since: None,
        }
    }

    /// About how large the next batch should be.
    pub fn max_bytes(&self) -> usize {
        self.max_bytes
    }

    pub fn note_caught_up(&mut self) {
        self.refusing_since = None;
    }

    /// Offers `changes`, or the first few.
    pub async fn deliver(&mut self, id: &str, changes: &[SinkChange]) -> Attempt {
        match self.offer(id, changes).await {
            Ok((changes, gaps)) => {
                self.pause = FIRST_PAUSE;
                Attempt::Confirmed { changes, gaps }
            }
            Err(Undelivered::Busy(why, pause)) => {
                self.wait(&why, pause.min(LONGEST_REQUESTED_PAUSE))
            }
            Err(Undelivered::TooLarge(why) | Undelivered::Invalid(why)) => {
                self.wait(&why, Duration::ZERO)
            }
            Err(Undelivered::Failed(why)) => self.put_off(&why),
        }
    }

    /// Notes a failure that says nothing about the changes.
    pub fn put_off(&mut self, why: &anyhow::Error) -> Attempt {
        self.refusing_since = None;
        self.wait(why, Duration::ZERO)
    }

    fn wait(&mut self, why: &anyhow::Error, at_least: Duration) -> Attempt {
        let (why, pause) = (format!("{why:#}"), self.pause.max(at_least));
        self.pause = LONGEST_PAUSE.min(2 * self.pause);
        Attempt::Failed { why, pause }
    }

    /// Returns how many changes the receiver has confirmed, and how many of those it got as gaps.
    async fn offer(
        &mut self,
        id: &str,
        mut changes: &[SinkChange],
    ) -> Result<(usize, u64), Undelivered> {
        let (receivers, sink, mut takes_empty_batch) = (self.receivers, self.sink, false);
        loop {
            let Err(failure) = receivers.send(sink, id, changes).await else {
                if bytes(changes) >= self.max_bytes {
                    self.max_bytes = BATCH_BYTES.min(self.max_bytes + self.max_bytes / 16);
                }
                return Ok((changes.len(), 0));
            };
            let Some((why, patience)) = failure.refusal() else {
                return Err(failure);
            };
            if changes.len() > 1 {
                changes = &changes[..changes.len() / 2];
                self.max_bytes = self.max_bytes.min(bytes(changes));
            } else if !takes_empty_batch {
                (receivers.send(sink, id, &[]).await).inspect_err(|it| {
                    self.refusing_since.take_if(|_| it.refusal().is_some());
                })?;
                takes_empty_batch = true;
            } else if self
                .refusing_since
                .get_or_insert_with(Instant::now)
                .elapsed()
                < patience
            {
                return Err(failure);
            } else {
                let gap = SinkChange {
                    diff: 0,
                    row: None,
                    error: Some(format!("this change was refused: {why:#}").into()),
                    ..changes[0]
                };
                receivers.send(sink, id, &[gap]).await?;
                tracing::warn!(
                    "sink {} has left out change {}: {why:#}",
                    sink.name,
                    changes[0].sequence
                );
                self.max_bytes = BATCH_BYTES;
                return Ok((1, 1));
            }
        }
    }
}

#[cfg(test)]
#[path = "courier_tests.rs"]
mod tests;
