//! Sends a batch to a second gateway too, if the first is late with its answer.
//!
//! Every batch is numbered, so the cluster discards whichever copy comes second, however late that is.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::link::Link;
use crate::pace::Ticket;
use crate::{Answer, Error, lock};

/// A batch is hedged once its answer is this late.
const HEDGE_AFTER: Duration = Duration::from_millis(250);
/// It must also have waited this many times as long as the other gateway would take.
const TIMES_SOONER: u32 = 3;

/// An answer, and what else the gateway said.
pub type Attempt<T> = Result<(Answer, T), Error>;

/// Counts a batch as waiting at its gateway, until it is dropped.
struct Waiting<'a>(&'a Link, Ticket);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        lock(&self.0.pace).end(self.1, Instant::now());
    }
}

/// Waits for the attempt that has been `started` on the gateway with the index `first`, and makes `another`
/// on each gateway that promises to be far quicker. Returns the first outcome. No answer is due before `delay`.
pub async fn race<T, F: Future<Output = Attempt<T>>>(
    links: &[Arc<Link>],
    delay: Duration,
    (first, started): (usize, F),
    another: impl Fn(usize) -> F,
) -> Attempt<T> {
    let timed = async |index: usize, attempt: F| {
        let due = Instant::now() + delay;
        let _waiting = Waiting(&links[index], lock(&links[index].pace).begin(due));
        (index, attempt.await, due.elapsed())
    };
    let (due, mut tried) = (Instant::now() + delay, vec![first]);
    let mut attempts = FuturesUnordered::from_iter([timed(first, started)]);
    let mut pause = delay + HEDGE_AFTER;
    let (winner, outcome, took) = loop {
        tokio::select! {
            biased;
            Some(ended) = attempts.next() => {
                // Another gateway's trouble is no reason to give up on one that may only be slow.
                let has_failed = matches!(ended.1, Ok((Answer::Refused(_) | Answer::Unknown(_), _)));
                if ended.0 == first || !has_failed || links[first].is_in_doubt() {
                    break ended;
                }
                continue;
            }
            () = sleep(pause) => pause = HEDGE_AFTER,
        }
        let now = Instant::now();
        if lock(&links[first].pace).has_slowed(due - delay, delay, now) {
            continue;
        }
        let others = (0..links.len()).filter(|it| !tried.contains(it) && !links[*it].is_in_doubt());
        let quickest = others
            .map(|it| (lock(&links[it].pace).expected_wait(now), it))
            .min();
        if let Some((_, index)) = quickest.filter(|(wait, _)| *wait * TIMES_SOONER < now - due) {
            tried.push(index);
            attempts.push(timed(index, another(index)));
            pause += delay;
        }
    };
    match outcome? {
        (Answer::Refused(_), said) if tried.len() > 1 => {
            let why = "one gateway refused the batch, and another has not answered";
            Ok((Answer::Unknown(why.into()), said))
        }
        (Answer::Saved, said) if winner != first && took * 2 < due.elapsed() => {
            avoid(links, first);
            Ok((Answer::Saved, said))
        }
        outcome => Ok(outcome),
    }
}

/// At least half the gateways stay in use, since each that is avoided adds to the load of the others.
fn avoid(links: &[Arc<Link>], loser: usize) {
    let now = Instant::now();
    let avoided = links.iter().filter(|it| lock(&it.pace).is_avoided(now));
    if avoided.count() < links.len() / 2 {
        lock(&links[loser].pace).avoid(now);
    }
}
