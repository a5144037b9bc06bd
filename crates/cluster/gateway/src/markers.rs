//! Appends the markers by which a gateway learns that its control state is fresh.
//!
//! A marker serves whoever needs the state as of a moment before it was begun, even if they ask later. One is
//! on its way at a time, so a request waits for at most two. See journal/where-the-time-goes.md.

use skewproof_control::{Command, timing};
use skewproof_follower::Control;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use crate::MAX_WAITING;

/// Who waits for a marker.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Read,
    /// Saved records whose names must be confirmed. Markers for these alone are spaced out.
    Records,
}

pub struct Request {
    pub need: Need,
    /// The marker must be begun after this.
    pub since: Instant,
    /// Gets the moment at which it was begun.
    pub answer: oneshot::Sender<Instant>,
}

pub async fn log(control: Control, requests: mpsc::Receiver<Request>) {
    // Wait until the follower has caught up. A marker that it read while catching up would get
    // no answer, and would be appended again only after a timeout.
    (control.until(|state| state.mark.offset > 0 || state.halted.is_some())).await;
    let control = &control;
    let mark = |may_ask: bool| async move {
        let asking = timeout(timing::MARKER_INTERVAL, control.read_to_end());
        let has_asked = may_ask && asking.await == Ok(true);
        if !has_asked {
            // A marker is never refused.
            let _ = control.command(Command::Marker).await;
        }
        !has_asked
    };
    serve(requests, mark).await;
}

/// `mark` is told whether it may just ask where the log ends, and returns whether it has appended a marker.
async fn serve<F: Future<Output = bool>>(
    mut requests: mpsc::Receiver<Request>,
    mark: impl Fn(bool) -> F,
) {
    let mut waiting: Vec<Request> = Vec::new();
    let mut begun: Option<Instant> = None;
    let mut marker_due = Instant::now();
    loop {
        let has_read = waiting.iter().any(|it| it.need == Need::Read);
        let due = begun.map(|at| at + timing::CONFIRMATION_SPACING);
        let is_due = has_read || due.is_none_or(|due| due <= Instant::now());
        let is_full = waiting.len() >= MAX_WAITING;
        if waiting.is_empty() || !(is_due || is_full) {
            let deadline = due.filter(|_| !waiting.is_empty());
            let more = requests.recv_many(&mut waiting, MAX_WAITING);
            let count = match deadline {
                Some(deadline) => timeout_at(deadline, more).await,
                None => Ok(more.await),
            };
            if count == Ok(0) {
                return;
            }
        } else {
            let started = Instant::now();
            let may_ask = started < marker_due && waiting.iter().all(|it| it.need == Need::Read);
            if mark(may_ask).await {
                marker_due = started + timing::MARKER_INTERVAL;
            }
            let longest_us = || {
                waiting
                    .iter()
                    .map(|it| it.since.elapsed().as_micros())
                    .max()
            };
            let took_us = started.elapsed().as_micros();
            tracing::trace!(target: "stages", took_us, longest_us = longest_us(), "marked");
            // Whoever has given up needs no answer.
            waiting.drain(..).for_each(|it| _ = it.answer.send(started));
            waiting.extend(std::iter::from_fn(|| requests.try_recv().ok()).take(MAX_WAITING));
            begun = Some(started);
        }
        if let Some(begun) = begun {
            (waiting.extract_if(.., |it| it.since < begun))
                .for_each(|it| _ = it.answer.send(begun));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;

    /// Serves requests that are each sent at a millisecond, for the state as of another. A marker takes
    /// `trip` ms. Returns when each one's marker was begun, and when it was answered.
    async fn answers(trip: u64, asked: &[(Need, u64, u64)]) -> Vec<(u64, u64)> {
        let start = Instant::now();
        let ms = Duration::from_millis;
        let (queue, requests) = mpsc::channel(MAX_WAITING);
        tokio::spawn(serve(requests, move |_| async move {
            sleep(ms(trip)).await;
            true
        }));
        let queue = &queue;
        let ask = |&(need, at, since): &(Need, u64, u64)| async move {
            sleep(ms(at)).await;
            let (since, (answer, begun)) = (start + ms(since), oneshot::channel());
            let request = Request {
                need,
                since,
                answer,
            };
            queue.send(request).await.unwrap();
            let begun = begun.await.unwrap() - start;
            (begun.as_millis() as u64, start.elapsed().as_millis() as u64)
        };
        futures::future::join_all(asked.iter().map(ask)).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_marker_serves_only_what_had_come_before_it_was_begun() {
        let asked = [
            (Need::Records, 5, 5),
            (Need::Records, 20, 4),
            // The clock cannot tell whether this came first.
            (Need::Records, 20, 5),
            (Need::Read, 21, 21),
            (Need::Records, 100, 34),
        ];
        let expected = [(5, 35), (5, 35), (35, 65), (35, 65), (35, 100)];
        assert_eq!(answers(30, &asked).await, expected);
    }

    #[tokio::test(start_paused = true)]
    async fn markers_for_records_are_spaced_out_unless_a_read_needs_one() {
        let asked = [
            (Need::Records, 0, 0),
            (Need::Records, 3, 3),
            (Need::Records, 13, 13),
            (Need::Read, 15, 15),
        ];
        let expected = [(0, 2), (10, 12), (15, 17), (15, 17)];
        assert_eq!(answers(2, &asked).await, expected);
    }
}
