//! A skewed feed starts at full speed, into one view that was waiting for it and one that comes later.
//!
//! Both must get a plan that spreads the hot value within a second, with at most one change of plan.
//! If a node crashes meanwhile, they need only be exact.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use futures::future::{join_all, join3};
use skewproof_control::{Migration, Role};
use skewproof_gateway::Client;
use skewproof_input::Records;
use tokio::time::sleep;

use crate::clients::{Clients, select};
use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;

pub const WORKERS: usize = 12;
const REQUESTS: i64 = 300;
const REQUEST_ROWS: i64 = 500;
const REQUEST_GAP: Duration = Duration::from_millis(2);
const JOBS: i64 = 1000;
const FITTED_WITHIN_MICROS: i64 = 1_000_000;
const RETRY_PAUSE: Duration = Duration::from_millis(500);

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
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

    let (_, began_micros) = clients.oracle.truth().audit.times_micros();
    let feed = (0..REQUESTS).map(|request| async move {
        sleep(REQUEST_GAP * request as u32).await;
        let tasks = request * REQUEST_ROWS..(request + 1) * REQUEST_ROWS;
        let jobs = tasks.clone().map(|task| task % 2 * random.within(1..JOBS));
        send(
            clients,
            "tasks",
            request,
            [column(jobs), column(tasks)].into(),
        )
        .await;
    });
    let late = async {
        sleep(random.millis(150..250)).await;
        define_view("late").await;
    };
    let crashes = random.chance(0.5);
    let fault = async {
        sleep(random.millis(0..300)).await;
        let role = random.pick(&[Role::Coordinator, Role::Router, Role::Worker]);
        let victim = random.pick(&world.machines_of(role));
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
    if !crashes {
        check_plans(clients, began_micros).await?;
    }
    Ok(Duration::ZERO)
}

async fn check_plans(clients: &Clients, began_micros: i64) -> Outcome<()> {
    let world = &clients.world;
    let status = |client: Client| async move { client.status().await.ok() };
    let status = world.ask(&world.any_gateway(), status).await.flatten();
    let plans = status.map_or_else(Vec::new, |status| status.plans);
    let truth = clients.oracle.truth();
    for view in ["early", "late"] {
        let plan = plans.iter().filter(|plan| plan.view == view);
        let mut lines = plan.flat_map(|plan| &plan.explanation);
        let moves = Vec::from_iter(truth.audit.migrations().filter(|it| it.view == view));
        let is_prompt = |it: &&Migration| {
            (it.finished_at).is_some_and(|at| at < began_micros + FITTED_WITHIN_MICROS)
        };
        if !(lines.any(|line| line.starts_with("hot values of"))
            && moves.len() <= 1
            && moves.iter().all(is_prompt))
        {
            return Err((Promise::Fresh, format!("{view} began with {moves:?}")));
        }
    }
    Ok(())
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
                producer: request.to_string().as_str().into(),
                sequence: 0,
                skipped: 0,
                batch: RecordBatch::try_new(stream.schema(), columns).expect("they match"),
            };
            client.save(records).await.ok().map(drop)
        };
        let world = &clients.world;
        if world.ask(&world.any_gateway(), saving).await == Some(Some(())) {
            return;
        }
        sleep(RETRY_PAUSE).await;
    }
}
