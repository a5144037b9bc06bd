//! A skewed feed starts at full speed, into one view that was waiting for it and one that comes later.
//!
//! Both must get a plan that spreads the hot value without moving a row. If a node crashes meanwhile,
//! they need only be exact.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::{join_all, join3};
use skewproof_cluster::{Client, Role};
use skewproof_input::Records;
use tokio::time::sleep;

use crate::clients::{Clients, select};
use crate::dice::Dice;
use crate::scenario::Outcome;
use crate::verdict::Promise;

pub const WORKERS: usize = 12;
const REQUESTS: i64 = 300;
const REQUEST_ROWS: i64 = 500;
const REQUEST_GAP: Duration = Duration::from_millis(2);
const JOBS: i64 = 1000;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub async fn play(clients: &Clients, dice: &Dice) -> Outcome<Duration> {
    let world = &clients.world;
    let define_view = |name: &str| {
        let query =
            "SELECT job, task, COUNT(*) AS n FROM jobs JOIN tasks USING (job) GROUP BY job, task";
        clients.define(format!(
            "CREATE MATERIALIZED VIEW IF NOT EXISTS {name} AS {query}"
        ))
    };
    for stream in ["jobs (job BIGINT)", "tasks (job BIGINT, task BIGINT)"] {
        clients
            .define(format!("CREATE STREAM IF NOT EXISTS {stream}"))
            .await;
    }
    sleep(Duration::from_secs(2)).await;
    define_view("early").await;
    sleep(Duration::from_secs(2)).await;

    let feed = (0..REQUESTS).map(|request| async move {
        sleep(REQUEST_GAP * request as u32).await;
        let tasks = request * REQUEST_ROWS..(request + 1) * REQUEST_ROWS;
        let jobs = tasks.clone().map(|task| task % 2 * dice.within(1..JOBS));
        send(
            clients,
            "tasks",
            request,
            [column(jobs), column(tasks)].into(),
        )
        .await;
    });
    let late = async {
        sleep(dice.millis(150..250)).await;
        define_view("late").await;
    };
    let crashes = dice.chance(0.5);
    let fault = async {
        sleep(dice.millis(0..300)).await;
        let role = dice.pick(&[Role::Coordinator, Role::Router, Role::Worker]);
        let victim = dice.pick(&world.machines_of(role));
        if crashes {
            world.kill(&victim);
            world.start(&victim);
        }
    };
    join3(join_all(feed), late, fault).await;
    send(clients, "jobs", 0, vec![column(0..JOBS)]).await;

    let halves = ["early", "late"].map(|view| [(view, "job = 0"), (view, "job > 0")]);
    for (view, half) in halves.concat() {
        let query = format!("SELECT task FROM {view} WHERE {half} AND n = 1");
        let is_whole = |rows: Vec<_>| rows.len() as i64 == REQUESTS * REQUEST_ROWS / 2;
        while !(world
            .ask(&world.any_gateway(), |client| select(client, query.clone()))
            .await)
            .is_some_and(|rows| rows.is_ok_and(is_whole))
        {
            sleep(RETRY_PAUSE).await;
        }
    }
    let truth = clients.oracle.truth();
    match Vec::from_iter(truth.audit.migrations())[..] {
        _ if crashes => Ok(Duration::ZERO),
        [only] if only.view == "early" && only.bytes == 0 && only.reason.contains("hot") => {
            Ok(Duration::ZERO)
        }
        ref all => Err((Promise::Fresh, format!("a feed began with {all:?}"))),
    }
}

fn column(values: impl Iterator<Item = i64>) -> ArrayRef {
    Arc::new(Int64Array::from_iter_values(values))
}

/// Sends until acknowledged. Each request has a producer of its own.
async fn send(clients: &Clients, stream: &'static str, request: i64, columns: Vec<ArrayRef>) {
    loop {
        let columns = columns.clone();
        let saving = |client: Client| async move {
            let stream = client.catalog().stream(stream)?.clone();
            let records = Records {
                stream: stream.id,
                producer: request.to_string().into(),
                sequence: 0,
                skipped: 0,
                batch: RecordBatch::try_new(stream.schema(), columns).expect("they match"),
            };
            client.save(records).await.ok()
        };
        let world = &clients.world;
        if world.ask(&world.any_gateway(), saving).await == Some(Some(())) {
            return;
        }
        sleep(RETRY_PAUSE).await;
    }
}
