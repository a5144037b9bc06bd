//! A stream is dropped and created again while one gateway can append to the log but not read it.
//!
//! Once the CREATE has returned, whatever that gateway acknowledges must be in the new stream. A view
//! of that stream must count it, and read none of the older input.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
use futures::future::join;
use skewproof_control::Role;
use skewproof_gateway::Client;
use skewproof_input::Records;
use skewproof_log::{Partition, Topic};
use skewproof_query::Value;
use tokio::time::sleep;

use crate::clients::select;
use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;
use crate::world::World;

const CREATE: &str = "CREATE STREAM twice (n BIGINT)";
const VIEW: &str = "CREATE MATERIALIZED VIEW total AS SELECT COUNT(*) FROM twice";

pub async fn play(world: &World, random: &Random) -> Outcome<Duration> {
    let gateways = world.machines_of(Role::Gateway);
    let (hearing, stalled_reader) = (&gateways[0], &gateways[1]);
    let define = async |gateway, sql: &'static str| {
        let defining = |client: Client| async move { client.define(sql).await };
        match world.ask(gateway, defining).await {
            Some(Ok(defined)) => Ok(defined.stream.map(|stream| stream.id)),
            other => Err((Promise::Answers, format!("{sql}: {other:?}"))),
        }
    };
    let old = define(stalled_reader, CREATE).await?;
    let save_in_old = async || match world.ask(stalled_reader, send).await.flatten() == old {
        true => Ok(()),
        false => Err((
            Promise::Answers,
            "a healthy gateway saved nothing".to_string(),
        )),
    };
    save_in_old().await?;
    sleep(Duration::from_secs(1)).await;
    let log = world.storage.connect("a vandal");
    for partition in (0..log.partitions(Topic::Input)).map(Partition::input) {
        let end = world.storage.bounds(partition).end;
        log.trim(partition, end).await.expect("the log is healthy");
    }

    // It has then just confirmed its list of streams, which must not count for the next record.
    if random.chance(0.7) {
        save_in_old().await?;
        sleep(random.millis(0..250)).await;
    }
    world.storage.stall_reader(Some(&stalled_reader.name));
    define(hearing, "DROP STREAM twice").await?;
    let new = define(hearing, CREATE).await?;
    let healing = async {
        sleep(random.millis(0..1000)).await;
        world.storage.stall_reader(None);
    };
    let retrying = async {
        loop {
            match world.ask(stalled_reader, send).await.flatten() {
                None => sleep(Duration::from_millis(50)).await,
                acknowledged => return acknowledged,
            }
        }
    };
    if join(retrying, healing).await.0 != new {
        return Err((Promise::Saved, "a dropped stream took a record".into()));
    }

    sleep(Duration::from_secs(1)).await;
    define(hearing, VIEW).await?;
    match world
        .ask(hearing, |client| {
            select(client, "SELECT * FROM total".into())
        })
        .await
    {
        Some(Ok(rows)) if rows == [[Value::Int(1)]] => Ok(Duration::ZERO),
        other => Err((Promise::Exact, format!("one record counts as {other:?}"))),
    }
}

/// Sends a record. If it is acknowledged, returns the id of the stream that it went to.
async fn send(client: Client) -> Option<u64> {
    let stream = client.catalog().stream("twice")?.clone();
    let column = Arc::new(Int64Array::from(vec![1]));
    let records = Records {
        stream: stream.id,
        producer: "producer".into(),
        sequence: 0,
        skipped: 0,
        batch: RecordBatch::try_new(stream.schema(), vec![column]).expect("they match"),
    };
    client.save(records).await.ok().map(|_| stream.id)
}
