//! A job renames a stream aside, copies it at once and drops it, again and again. Producers go on meanwhile, through
//! a log that is slow and unreliable, and a gateway that is at times behind.
//!
//! A record that is acknowledged must be in exactly one copy, and no other may be in two.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
use futures::future::{join, join_all};
use skewproof_control::Role;
use skewproof_gateway::{Client, Read, Via};
use skewproof_input::Records;
use skewproof_query::{Row, Selection, Value, View};
use tokio::time::{Instant, sleep};

use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;
use crate::world::World;
use crate::world::storage::LogHealth;

const ROTATIONS: usize = 6;
const PRODUCERS: usize = 6;
const PAUSE: Duration = Duration::from_millis(20);

pub async fn play(world: &World, random: &Random) -> Outcome<Duration> {
    let gateways = world.machines_of(Role::Gateway);
    let define = async |sql: String| loop {
        let sql = sql.clone();
        let defining = |client: Client| async move { client.define(&sql).await };
        match world.ask(&gateways[0], defining).await {
            Some(Ok(_)) => return,
            _ => sleep(PAUSE).await,
        }
    };
    world.storage.set_health(LogHealth {
        slowness_ms: random.pick(&[0, 30, 100]),
        failure: random.pick(&[0.0, 0.05]),
        missing_offset: random.pick(&[0.0, 0.5]),
        ..LogHealth::default()
    });
    let (is_over, next, acknowledged) = (Cell::new(false), Cell::new(0), RefCell::new(Vec::new()));
    let produce = async |index: usize| {
        while !is_over.get() {
            let n = next.replace(next.get() + 1);
            let sending = move |client| send(client, n, index.is_multiple_of(2));
            if let Some(Some(times)) = world.ask(&world.any_gateway(), sending).await {
                acknowledged.borrow_mut().push(n);
                world.verdict.count("records turned away", times);
            }
            sleep(random.millis(1..40)).await;
        }
    };
    let rotate = async {
        let mut copied = BTreeMap::<Row, usize>::new();
        for _ in 0..ROTATIONS {
            define("CREATE STREAM IF NOT EXISTS live (n BIGINT)".into()).await;
            world.storage.stall_reader(None);
            sleep(random.millis(100..600)).await;
            (world.storage).stall_reader(random.chance(0.5).then_some(&gateways[1].name));
            define("ALTER STREAM IF EXISTS live RENAME TO aside".into()).await;
            let rows = loop {
                match world.ask(&gateways[0], copy).await.flatten() {
                    Some(rows) => break rows,
                    None => sleep(PAUSE).await,
                }
            };
            rows.into_iter()
                .for_each(|row| *copied.entry(row).or_default() += 1);
            if random.chance(0.5) {
                world.storage.stall_reader(None);
                sleep(random.millis(0..600)).await;
            }
            define("DROP STREAM IF EXISTS aside".into()).await;
        }
        world.storage.stall_reader(None);
        is_over.set(true);
        copied
    };
    let (copied, _) = join(rotate, join_all((0..PRODUCERS).map(produce))).await;
    let acknowledged = acknowledged.into_inner();
    (world.verdict).count("records acknowledged", acknowledged.len() as u64);
    let is_lost = |n: &&i64| !copied.contains_key(&vec![Value::Int(**n)]);
    if let Some(n) = acknowledged.iter().find(is_lost) {
        return Err((Promise::Saved, format!("record {n} is in no copy")));
    }
    match copied.iter().find(|it| *it.1 > 1) {
        Some((row, times)) => Err((Promise::Exact, format!("{row:?} is in {times} copies"))),
        None => Ok(Duration::ZERO),
    }
}

/// Does what a gateway does with one request. If that is acknowledged, says how often it was turned away first.
async fn send(client: Client, n: i64, is_numbered: bool) -> Option<u64> {
    let (came, mut times) = (Instant::now(), 0);
    loop {
        let stream = client.catalog().stream("live")?.clone();
        let Some(epoch) = client.epoch_for(&stream, came).await.ok()? else {
            continue;
        };
        let (producer, sequence) = match is_numbered {
            true => ("producer".into(), n as u64),
            false => (client.unnumbered_producer(), 0),
        };
        let column = Arc::new(Int64Array::from(vec![n]));
        let records = Records {
            sequence,
            batch: RecordBatch::try_new(stream.schema(), vec![column]).expect("they match"),
            ..Records::none(stream.id, producer)
        };
        let named = client.submit_named(records.into(), epoch, Via::Request);
        let mut outcomes = client.settle_named(vec![named.await.ok()?]).await;
        match outcomes.swap_remove(0).ok()? {
            Some(_) => return Some(times),
            None => times += 1,
        }
    }
}

async fn copy(client: Client) -> Option<Vec<Row>> {
    let marker = client.marker().await.ok()?;
    let all = Selection::all(View::of_records(marker.catalog().stream("aside")?).into());
    Some(marker.records(Read::Rows(&all)).await.ok()??.rows)
}
