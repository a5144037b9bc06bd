//! Waits for a set of calls, of which some have an alternative, and takes each one's first answer.
//!
//! An alternative is started only when its call has failed or is overdue, so a healthy cluster does
//! no work twice. A call is overdue by comparison with the others: if they all take long, the cause is
//! the question or the version, and asking elsewhere would not help.

use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, FutureExt};
use futures::stream::FuturesUnordered;
use skewproof_serve::Unavailable;
use tokio::time::{Instant, sleep_until};

/// A future that does nothing until it is polled, if it is an alternative.
pub type Attempt<T> = BoxFuture<'static, Result<T, Unavailable>>;

/// An answer for each call, in no particular order. It fails as soon as a call and its alternative
/// have both failed.
///
/// Once a quarter of the calls have been answered, the rest are given `patience`, or as long again
/// as that quarter took.
pub async fn first_answers<T: 'static>(
    calls: Vec<(Attempt<T>, Option<Attempt<T>>)>,
    patience: Duration,
) -> Result<Vec<T>, Unavailable> {
    let numbered = |number: usize, attempt: Attempt<T>| attempt.map(move |answer| (number, answer));
    let (started, all, mut answers) = (Instant::now(), calls.len(), Vec::new());
    let (mut running, mut alternatives) = (FuturesUnordered::new(), Vec::new());
    // How many attempts each call has left. It is zero once the call has been answered.
    let mut attempts = Vec::new();
    for (number, (call, alternative)) in calls.into_iter().enumerate() {
        running.push(numbered(number, call));
        attempts.push(1 + u8::from(alternative.is_some()));
        alternatives.push(alternative);
    }
    let (mut may_hedge, mut overdue_at) = (alternatives.iter().any(Option::is_some), None);
    while answers.len() < all {
        if may_hedge && answers.len() >= all / 4 {
            may_hedge = false;
            overdue_at = Some(Instant::now() + patience.max(started.elapsed()));
        }
        let overdue = async move { sleep_until(overdue_at?).map(Some).await };
        tokio::select! {
            biased;
            Some((number, answer)) = running.next() => match answer {
                _ if attempts[number] == 0 => {}
                Ok(answer) => {
                    (attempts[number], alternatives[number]) = (0, None);
                    answers.push(answer);
                }
                Err(why) if attempts[number] == 1 => return Err(why),
                Err(_) => {
                    attempts[number] -= 1;
                    running.extend(alternatives[number].take().map(|it| numbered(number, it)));
                }
            },
            Some(()) = overdue => {
                overdue_at = None;
                let waiting = alternatives.iter_mut().enumerate();
                running.extend(waiting.filter_map(|(at, it)| Some(numbered(at, it.take()?))));
            }
        }
    }
    Ok(answers)
}
