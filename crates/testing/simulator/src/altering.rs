//! Adds, renames and drops columns of the streams and tables while another scenario plays, and reads the streams'
//! records meanwhile. No view uses those columns, so no answer may change.

use skewproof_gateway::Client;
use skewproof_query::{Row, Selection, Value, View};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::oracle::input::Input;
use crate::oracle::model::STREAMS;
use crate::random::Random;
use crate::setup::Setup;
use crate::verdict::Promise;

/// The names of the added columns start with this. Producers fill them in.
pub const SPARE: &str = "spare";
/// A column exists or does not, a table is being altered already, a reader cannot be built, or there is a fault.
const EXPECTED_ERRORS: [&str; 9] = [
    "42701", "42703", "55006", "53000", "55000", "08007", "40001", "57P03", "XX001",
];

/// Starts that, if the run is one of [`Scenario::Altering`](crate::Scenario::Altering).
pub fn meddle(clients: &Clients, setup: &Setup, random: &Random) {
    let end = Instant::now() + setup.duration;
    for (stream, input) in setup
        .inputs
        .into_iter()
        .enumerate()
        .filter(|_| setup.altering)
    {
        spawn_local(keep_altering(
            clients.clone(),
            (stream, input),
            random.fork(),
            end,
        ));
        if let Input::Stream(_) = input {
            spawn_local(keep_reading(
                clients.clone(),
                (stream, input),
                random.fork(),
                end,
            ));
        }
    }
}

async fn keep_altering(
    clients: Clients,
    (stream, input): (usize, Input),
    random: Random,
    end: Instant,
) {
    let (kind, event) = match input {
        Input::Stream(_) => ("STREAM", "streams altered"),
        _ => ("TABLE", "tables altered"),
    };
    while Instant::now() < end {
        let [one, other] = random
            .pick(&[[0, 1], [1, 0]])
            .map(|n| format!("{SPARE}{n}"));
        let change = match random.within(0..5) {
            0 | 1 => format!("ADD COLUMN {one} INT"),
            2 | 3 => format!("DROP COLUMN {one}"),
            _ => format!("RENAME COLUMN {one} TO {other}"),
        };
        let sql = format!("ALTER {kind} {} {change}", STREAMS[stream]);
        tracing::info!("{sql}");
        let alter =
            |client: Client| async move { client.define(&sql).await.map_err(|why| (sql, why)) };
        match clients.world.ask(&clients.world.any_gateway(), alter).await {
            Some(Ok(_)) => clients.world.verdict.count(event, 1),
            Some(Err((sql, why))) if !EXPECTED_ERRORS.contains(&why.code.as_str()) => {
                (clients.oracle.verdict).broken(Promise::Answers, format!("{sql}: {why}"));
            }
            _ => {}
        }
        sleep(random.millis(100..2500)).await;
    }
}

async fn keep_reading(
    clients: Clients,
    (stream, input): (usize, Input),
    random: Random,
    end: Instant,
) {
    let read = move |client: Client| async move {
        let marker = client.marker().await.ok()?;
        let mut all =
            Selection::all(View::of_records(marker.catalog().stream(STREAMS[stream])?).into());
        all.outputs.truncate(3);
        let fetched = marker
            .records(skewproof_gateway::Read::Rows(&all))
            .await
            .ok()??;
        Some((fetched.version, fetched.rows))
    };
    while Instant::now() < end {
        sleep(random.millis(100..1500)).await;
        let Some(Some((version, mut rows))) =
            clients.world.ask(&clients.world.any_gateway(), read).await
        else {
            continue;
        };
        let may_lack_some =
            (input.has_retention() && clients.has_trimmed_input()) || clients.may_have_lost_data();
        let truth = clients.oracle.truth();
        let records = (truth.prefix(version)).map(|it| {
            truth
                .records(&clients.oracle.scripts, it)
                .swap_remove(stream)
        });
        let row = |record: [_; 3]| {
            Row::from(record.map(|it: Option<i64>| it.map_or(Value::Null, Value::Int)))
        };
        let mut expected = Vec::from_iter(records.into_iter().flatten().map(row));
        expected.sort();
        rows.sort();
        let mut unmatched = expected.iter();
        let is_part = rows.iter().all(|row| unmatched.any(|it| it == row));
        if !(is_part && (may_lack_some || rows.len() == expected.len())) {
            let evidence = format!(
                "{} at version {version} has {rows:?} for {expected:?}",
                STREAMS[stream]
            );
            clients.oracle.verdict.broken(Promise::Exact, evidence);
        }
        clients.world.verdict.count("reads of streams checked", 1);
    }
}
