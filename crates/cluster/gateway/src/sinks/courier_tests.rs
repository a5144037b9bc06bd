//! Couriers and receivers that answer by a rule, on a clock that only sleeping moves.

use std::sync::{Arc, Mutex};

use anyhow::anyhow;
use skewproof_net::lock;
use skewproof_query::{Column, Destination, Row};

use super::*;

type Answer = Result<(), Undelivered>;

struct Receiver<F> {
    /// It is given the seconds since the start, and the rows of a batch.
    rule: F,
    started: Instant,
    taken: Mutex<Vec<SinkChange>>,
}

#[async_trait::async_trait]
impl<F: Fn(u64, &[&str]) -> Answer + Send + Sync + 'static> Receivers for Receiver<F> {
    fn encode(&self, _: &[Column], row: &Row) -> Arc<str> {
        format!("{row:?}").into()
    }

    async fn send(&self, _: &Sink, _: &str, changes: &[SinkChange]) -> Answer {
        let rows = Vec::from_iter(changes.iter().filter_map(|it| it.row.as_deref()));
        (self.rule)(self.started.elapsed().as_secs(), &rows)?;
        lock(&self.taken).extend_from_slice(changes);
        Ok(())
    }
}

/// What the receiver takes of `rows`, with "gap" for a gap, and how many seconds that lasts.
async fn deliver(
    rows: &[&str],
    rule: impl Fn(u64, &[&str]) -> Answer + Send + Sync + 'static,
) -> (Vec<String>, u64) {
    let sink = Sink {
        id: 1,
        name: "pager".into(),
        view: "alerts".into(),
        destination: Destination::Webhook(String::new()),
        headers: Vec::new(),
        partition: None,
        is_paused: false,
    };
    let change = |(sequence, row): (u64, &&str)| SinkChange {
        sequence,
        time_ms: 0,
        version: 1,
        diff: 1,
        row: Some((*row).into()),
        error: None,
    };
    let (started, taken) = (Instant::now(), Mutex::default());
    let receiver = Receiver {
        rule,
        started,
        taken,
    };
    let mut backlog = Vec::from_iter((0..).zip(rows).map(change));
    let mut courier = Courier::new(&receiver, &sink);
    while !backlog.is_empty() {
        assert!(started.elapsed().as_secs() < 10_000, "it is stuck");
        match courier.deliver("id", &backlog).await {
            Attempt::Confirmed { changes, .. } => drop(backlog.drain(..changes)),
            Attempt::Failed { pause, .. } => tokio::time::sleep(pause).await,
        }
    }
    let taken = lock(&receiver.taken);
    assert!(taken.iter().map(|it| it.sequence).eq(0..rows.len() as u64));
    let texts = taken
        .iter()
        .map(|it| it.row.as_deref().unwrap_or("gap").into());
    (texts.collect(), started.elapsed().as_secs())
}

fn invalid_if(is_refused: bool) -> Answer {
    (!is_refused)
        .then_some(())
        .ok_or_else(|| Undelivered::Invalid(anyhow!("400")))
}

#[tokio::test(start_paused = true)]
async fn many_refused_rows_become_gaps_after_one_wait() {
    let rule = |_, rows: &[&str]| invalid_if(rows.contains(&"bad"));
    let (taken, seconds) = deliver(&["good", "bad"].repeat(100), rule).await;
    assert_eq!(taken, ["good", "gap"].repeat(100));
    assert!((30..35).contains(&seconds));
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_refuses_everything_misses_nothing() {
    let (taken, _) = deliver(&["a", "b"], |now, _| invalid_if(now < 3600)).await;
    assert_eq!(taken, ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn brief_refusals_around_an_outage_do_not_add_up() {
    let rule = |now, rows: &[&str]| match now {
        20..100 => Err(anyhow!("503").into()),
        _ => invalid_if(now < 120 && !rows.is_empty()),
    };
    assert_eq!(deliver(&["a", "b"], rule).await.0, ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_only_fails_is_never_given_up() {
    let rule = |now, rows: &[&str]| match now < 3600 && rows.contains(&"a") {
        true => Err(anyhow!("500").into()),
        false => Ok(()),
    };
    assert_eq!(deliver(&["a", "b"], rule).await.0, ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_requested_pause_is_kept_up_to_five_minutes() {
    for (asked, kept) in [(20, 20), (u64::MAX, 300)] {
        let rule = move |now, _: &[&str]| match now {
            0 => Err(Undelivered::Busy(
                anyhow!("429"),
                Duration::from_secs(asked),
            )),
            _ => Ok(()),
        };
        assert_eq!(deliver(&["a"], rule).await.1, kept);
    }
}
