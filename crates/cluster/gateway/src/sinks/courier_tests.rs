//! A courier and its journal, with receivers that answer by a rule, on a clock that only sleeping moves.

use std::sync::{Arc, Mutex};

use anyhow::anyhow;
use skewproof_net::lock;
use skewproof_query::{Column, Destination, Row};
use tokio::time::sleep;

use super::super::feed::Step;
use super::super::journal::Journal;
use super::super::records::Record;
use super::super::rows::Rows;
use super::*;

type Answer = Result<(), Undelivered>;
type Refusal = fn(anyhow::Error) -> Undelivered;

const REFUSALS: [Refusal; 3] = [
    Undelivered::Invalid,
    Undelivered::Choked,
    Undelivered::TooLarge,
];

struct Receiver<F> {
    /// It is given the seconds since the start, and a batch in which a gap is "gap".
    rule: F,
    started: Instant,
    /// Without repeats, each with the second in which it came.
    taken: Mutex<Vec<(SinkChange, u64)>>,
}

fn text(change: &SinkChange) -> &str {
    change.row.as_deref().unwrap_or("gap")
}

#[async_trait::async_trait]
impl<F: Fn(u64, &[&str]) -> Answer + Send + Sync + 'static> Receivers for Receiver<F> {
    fn encode(&self, _: &[Column], row: &Row) -> Arc<str> {
        format!("{row:?}").into()
    }

    async fn send(&self, _: &Sink, _: &str, changes: &[SinkChange]) -> Answer {
        let (now, mut taken) = (self.started.elapsed().as_secs(), lock(&self.taken));
        (self.rule)(now, &Vec::from_iter(changes.iter().map(text)))?;
        for change in changes {
            match taken.get(change.sequence as usize) {
                Some((first, _)) => assert_eq!(first, change),
                None => taken.push((change.clone(), now)),
            }
            assert!(change.sequence < taken.len() as u64);
        }
        Ok(())
    }
}

/// A journal that is read again from its stored records after each addition, as by another gateway.
#[derive(Default)]
struct Stored {
    journal: Journal,
    bodies: Vec<String>,
}

impl Stored {
    fn append(&mut self, records: impl IntoIterator<Item = Record>) {
        let bodies = records
            .into_iter()
            .map(|it| serde_json::to_string(&it).unwrap());
        self.bodies.extend(bodies);
        let (old, first) = (&self.journal, self.journal.spent().end);
        self.journal = Journal::starting_at(first, old.next_sequence - old.backlog(), 0);
        for body in &self.bodies[first as usize..] {
            self.journal.push(serde_json::from_str(body).unwrap());
        }
    }
}

/// What the receiver takes in an hour and a half, without the gaps for retries, and when it takes each.
/// A change is a row, after `-` if it is removed.
async fn deliver(
    changes: &[&str],
    rule: impl Fn(u64, &[&str]) -> Answer + Send + Sync + 'static,
) -> (Vec<String>, Vec<u64>) {
    let sink = Sink {
        id: 1,
        name: "pager".into(),
        view: "alerts".into(),
        destination: Destination::Webhook(String::new()),
        headers: Vec::new(),
        partition: None,
        is_paused: false,
        address: 0,
    };
    let step = |(version, change): (u64, &&str)| {
        let (mut rows, row) = (Rows::default(), change.trim_start_matches('-'));
        rows.add(&row.into(), if row == *change { 1 } else { -1 });
        (version, Step::Changes(rows).into())
    };
    let (started, taken, mut stored) = (Instant::now(), Mutex::default(), Stored::default());
    let steps = (1..).zip(changes).map(step).collect();
    stored.append(
        stored
            .journal
            .records_for(&steps, usize::MAX, 0, |_| None)
            .unwrap(),
    );
    let receiver = Receiver {
        rule,
        started,
        taken,
    };
    let mut courier = Courier::new(&receiver, &sink);
    while let now_ms @ ..5_400_000 = started.elapsed().as_millis() as i64 {
        let retries = stored.journal.records_for_retries(now_ms);
        if !retries.is_empty() {
            stored.append(retries);
        }
        // The first change goes by itself.
        let max_bytes = if lock(&receiver.taken).is_empty() {
            1
        } else {
            courier.max_bytes()
        };
        let attempt = match stored.journal.undelivered(max_bytes) {
            Some(Ok(delivery)) => courier.deliver("id", &delivery).await,
            Some(Err(why)) => Attempt::Refused(why.to_string()),
            None => {
                sleep(Duration::from_secs(1)).await;
                continue;
            }
        };
        match attempt {
            Attempt::Confirmed(count) => stored.journal.confirm(count),
            Attempt::Refused(why) => {
                stored.append(stored.journal.record_for_refusal(why.into(), now_ms));
            }
            Attempt::Failed { pause, .. } => sleep(pause).await,
        }
    }
    let taken = lock(&receiver.taken);
    let news = (taken.iter()).filter(|(it, _)| it.row.is_some() || it.late.is_none());
    let sign = |it: &SinkChange| if it.diff < 0 { "-" } else { "" };
    news.map(|(it, at)| (format!("{}{}", sign(it), text(it)), *at))
        .unzip()
}

fn refuse_if(is_refused: bool, refusal: Refusal) -> Answer {
    (!is_refused)
        .then_some(())
        .ok_or_else(|| refusal(anyhow!("no")))
}

#[tokio::test(start_paused = true)]
async fn many_refused_rows_hold_the_others_back_for_about_a_minute() {
    let rows = Vec::from_iter((0..100).flat_map(|n| [format!("good{n}"), format!("bad{n}")]));
    let rows = Vec::from_iter(rows.iter().map(String::as_str));
    for refusal in REFUSALS {
        let is_bad = |it: &&str| it.starts_with("bad");
        let rule =
            move |now, rows: &[&str]| refuse_if(now < 3600 && rows.iter().any(is_bad), refusal);
        let (taken, seconds) = deliver(&rows, rule).await;
        let in_turn = rows.iter().map(|it| if is_bad(it) { "gap" } else { it });
        assert_eq!(taken[..200], Vec::from_iter(in_turn));
        assert!(seconds[199] < 70, "{seconds:?}");
        let mut late = Vec::from_iter(taken[200..].iter().map(String::as_str));
        late.sort_by_key(|it| it[3..].parse::<u8>().unwrap());
        assert_eq!(late, Vec::from_iter(rows.iter().copied().filter(is_bad)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_brief_refusal_behind_a_bad_row_keeps_its_place() {
    let rule = |now, rows: &[&str]| {
        let is_refused = rows.contains(&"bad") || now < 40 && rows.contains(&"b");
        refuse_if(is_refused, Undelivered::Invalid)
    };
    let (taken, _) = deliver(&["a", "bad", "b", "c"], rule).await;
    assert_eq!(taken, ["a", "gap", "b", "c"]);
}

#[tokio::test(start_paused = true)]
async fn the_changes_of_a_refused_row_come_late_and_in_their_order() {
    let rule = |now, rows: &[&str]| refuse_if(now < 35 && rows.contains(&"x"), Undelivered::Choked);
    let (taken, _) = deliver(&["a", "x", "b", "-x", "x", "c"], rule).await;
    assert_eq!(taken, ["a", "gap", "b", "gap", "gap", "c", "x", "-x", "x"]);
}

#[tokio::test(start_paused = true)]
async fn an_outage_leaves_no_gap_even_if_it_spares_gaps_and_empty_lists() {
    for refusal in REFUSALS {
        let rule = move |now, rows: &[&str]| {
            let needs_work = rows.iter().any(|it| *it != "gap");
            refuse_if(
                now < 3600 && needs_work && (now, rows) != (0, &["a"]),
                refusal,
            )
        };
        assert_eq!(deliver(&["a", "b", "c"], rule).await.0, ["a", "b", "c"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_receiver_that_fails_from_the_start_misses_nothing() {
    let (taken, _) = deliver(&["a", "b"], |now, _| {
        refuse_if(now < 3600, Undelivered::Choked)
    })
    .await;
    assert_eq!(taken, ["a", "b"]);
    let (taken, _) = deliver(&["a", "b"], |now, _| {
        refuse_if(now < 3600, Undelivered::Invalid)
    })
    .await;
    assert_eq!(taken, ["gap", "b", "a"]);
}

#[tokio::test(start_paused = true)]
async fn a_receiver_need_not_take_empty_lists() {
    let rule = |_, rows: &[&str]| {
        refuse_if(
            rows.is_empty() || rows.contains(&"bad"),
            Undelivered::Invalid,
        )
    };
    assert_eq!(deliver(&["a", "bad", "b"], rule).await.0, ["a", "gap", "b"]);
    assert_eq!(deliver(&["bad", "b"], rule).await.0, ["gap", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_change_keeps_its_place_if_it_is_the_last_or_the_receiver_is_unavailable() {
    for (refusal, rows) in [
        (Undelivered::Invalid as Refusal, ["a", "x"]),
        (Undelivered::Failed, ["x", "a"]),
    ] {
        let rule = move |now, rows: &[&str]| refuse_if(now < 3600 && rows.contains(&"x"), refusal);
        assert_eq!(deliver(&rows, rule).await.0, rows);
    }
}

#[tokio::test(start_paused = true)]
async fn brief_refusals_around_an_outage_do_not_add_up() {
    let rule = |now, rows: &[&str]| match now {
        20..100 => Err(anyhow!("503").into()),
        _ => refuse_if(now < 120 && !rows.is_empty(), Undelivered::Invalid),
    };
    assert_eq!(deliver(&["a", "b"], rule).await.0, ["a", "b"]);
}

#[tokio::test(start_paused = true)]
async fn a_requested_pause_is_kept_up_to_five_minutes() {
    for (asked, kept) in [(20, 20), (u64::MAX, 300)] {
        let busy = move || Undelivered::Busy(anyhow!("429"), Duration::from_secs(asked));
        let rule = move |now, _: &[&str]| (now > 0).then_some(()).ok_or_else(busy);
        assert_eq!(deliver(&["a"], rule).await.1, [kept]);
    }
}

#[test]
fn only_rows_that_have_come_and_gone_are_ever_forgotten() {
    let mut stored = Stored::default();
    for (row, diff) in [("passing", 1), ("lasting", 1), ("passing", -1)] {
        let mut rows = Rows::default();
        rows.add(&row.into(), diff);
        let steps = vec![(1, Step::Changes(rows).into())];
        stored.append(
            stored
                .journal
                .records_for(&steps, usize::MAX, 0, |_| None)
                .unwrap(),
        );
        stored.append(stored.journal.record_for_refusal("no".into(), 0));
        stored.journal.confirm(1);
    }
    let aside = &mut stored.journal.aside;
    aside.trim(usize::MAX, 23 * 3_600_000);
    assert_eq!(aside.iter().count(), 3);
    aside.trim(usize::MAX, 25 * 3_600_000);
    assert_eq!(Vec::from_iter(aside.iter().map(|it| &*it.row)), ["lasting"]);
}
