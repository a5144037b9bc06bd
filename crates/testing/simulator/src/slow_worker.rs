//! A channel feeds a view with one copy. First one worker's machine is slow, and then all are overloaded.
//!
//! The one must lose its cells and stay out. Overload must cost nobody any, must keep the workers busy, and must
//! only slow the channel, whose producer makes up for lost time at any speed. Every batch must count once.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
use futures::future::join;
use skewproof_gateway::{Carried, Client, Named, Via};
use skewproof_input::{Records, Refusal};
use skewproof_query::Stream;
use tokio::time::{Instant, sleep, sleep_until};

use crate::clients::Clients;
use crate::overload::{KEYS, Loaded};
use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;
use crate::world::thread::Prices;

pub const WORKERS: usize = 4;
const BATCH_KEYS: i64 = 100;
const ROUND_BATCHES: u64 = (KEYS / BATCH_KEYS) as u64;
/// Work is priced so that the usual feed keeps a worker busy for this part of the time.
const USUALLY_BUSY: f64 = 0.1;
const TRIAL_PRICE: Duration = Duration::from_micros(20);
const USUAL_SPACING: Duration = Duration::from_millis(100);
const SLOWNESS: u32 = 20;
const FLOOD_SPACING: Duration = Duration::from_millis(3);
const FLOOD_LASTS: Duration = Duration::from_secs(30);
/// The part of the flood for which the busiest worker must run.
const LEAST_BUSY: f64 = 0.9;

pub async fn play_beside_another(clients: &Clients, random: &Random) -> Outcome<Duration> {
    (clients.define("CREATE STREAM IF NOT EXISTS quiet (k BIGINT)".into())).await;
    let view = "other AS SELECT k, COUNT(*) AS n FROM quiet GROUP BY k";
    (clients.define(format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view}"))).await;
    play(clients, random).await
}

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    play_with(clients, random, false).await
}

/// The slow worker has taken over a lost one's cell, and no flood follows.
pub async fn play_with_stand_in(clients: &Clients, random: &Random) -> Outcome<Duration> {
    play_with(clients, random, true).await
}

async fn play_with(clients: &Clients, random: &Random, has_loss: bool) -> Outcome<Duration> {
    let loaded = Loaded::new(clients, random).await?;
    let world = &clients.world;
    let critical = "ALTER MATERIALIZED VIEW counts SET (priority = 'critical')";
    clients.define(critical.into()).await;
    let set_price = |byte_inserted| {
        world.network.set_prices(Prices {
            byte_inserted,
            is_metered: true,
            ..Prices::default()
        })
    };
    set_price(TRIAL_PRICE);
    let spacing = Arc::new(std::sync::Mutex::new(Some(USUAL_SPACING)));
    let set_spacing = |to| *crate::random::lock(&spacing) = to;
    let failure = Cell::new(None);
    let events = async {
        let outcome = async {
            let busy = busiest(&loaded, Duration::from_secs(5)).await;
            set_price(TRIAL_PRICE.mul_f64(USUALLY_BUSY / busy));
            if has_loss {
                return slow_stand_in(&loaded).await;
            }
            slow_one(&loaded).await?;
            set_spacing(Some(FLOOD_SPACING));
            overload_all(&loaded).await
        };
        failure.set(outcome.await.err());
        set_spacing(None);
    };
    let (gateway, its) = (world.any_gateway(), spacing.clone());
    let feeding = world.ask(&gateway, |client| {
        feed(client, move || *crate::random::lock(&its))
    });
    let ((), fed) = join(events, feeding).await;
    let fed = fed.expect("no gateway fails");
    let fed = fed.map_err(|why| (Promise::Fresh, format!("a batch failed: {why}")))?;
    world.verdict.count("batches held", fed.held);
    sleep(FLOOD_LASTS).await;
    loaded.check_counts(1 + fed.rounds as i64).await?;
    failure.take().map_or(Ok(()), Err)?;
    match fed.refusal {
        Some(why) => Err((Promise::Fresh, format!("the channel was refused: {why}"))),
        None => Ok(Duration::ZERO),
    }
}

async fn slow_one(loaded: &Loaded<'_>) -> Outcome<()> {
    let (clients, random) = (loaded.clients, loaded.random);
    sleep(Duration::from_secs(5) + random.millis(0..2000)).await;
    let victim = random.pick(&loaded.living_workers());
    let is_out =
        || (clients.oracle.truth().audit).serves_without(std::slice::from_ref(&victim.name));
    clients
        .world
        .verdict
        .count("slow workers", u64::from(!is_out()));
    victim.slow_down(SLOWNESS);
    loaded
        .until(is_out, "a slow worker keeps its cells")
        .await?;
    sleep(Duration::from_secs(15)).await;
    if !is_out() {
        return Err((Promise::Fresh, "a slow worker came back at once".into()));
    }
    victim.slow_down(1);
    sleep(Duration::from_secs(10)).await;
    (loaded.until(|| !is_out(), "a worker that is sound again gets no cells")).await
}

async fn slow_stand_in(loaded: &Loaded<'_>) -> Outcome<()> {
    let oracle = &loaded.clients.oracle;
    let is_out = |name: &String| {
        oracle
            .truth()
            .audit
            .serves_without(std::slice::from_ref(name))
    };
    sleep(Duration::from_secs(5) + loaded.random.millis(0..2000)).await;
    let lost = loaded.lose_a_bystander();
    (loaded.until(|| is_out(&lost), "the lost cells are not back")).await?;
    let holders = oracle.truth().audit.bystanders();
    let cells = |name: &String| holders.iter().filter(|it| *it == name).count();
    let workers = loaded.living_workers().into_iter();
    let victim = workers.max_by_key(|it| cells(&it.name)).expect("some live");
    let has_two = cells(&victim.name) > 1;
    (loaded.clients.world.verdict).count("slow stand-ins", has_two.into());
    victim.slow_down(SLOWNESS);
    (loaded.until(|| is_out(&victim.name), "a slow worker keeps its cells")).await
}

/// Waits for `period`, and returns the part of it for which the busiest worker ran.
async fn busiest(loaded: &Loaded<'_>, period: Duration) -> f64 {
    let workers = loaded.living_workers();
    let earlier = Vec::from_iter(workers.iter().map(|it| it.time_run()));
    sleep(period).await;
    let used = (workers.iter().zip(earlier)).map(|(it, then)| it.time_run() - then);
    used.max().unwrap_or_default().div_duration_f64(period)
}

async fn overload_all(loaded: &Loaded<'_>) -> Outcome<()> {
    let members = || loaded.clients.oracle.truth().audit.members();
    let before = members();
    let busy = busiest(loaded, FLOOD_LASTS).await;
    tracing::info!("the busiest worker ran for {busy:.2} of the flood");
    let complaint = match members() == before {
        false => "overload moved somebody's work".into(),
        true if busy < LEAST_BUSY => format!("no worker ran for over {busy:.2} of the flood"),
        true => return Ok(()),
    };
    Err((Promise::Fresh, complaint))
}

/// What became of a channel's batches.
#[derive(Default)]
struct Fed {
    /// How often all the keys were sent.
    rounds: u64,
    /// How many batches had to wait.
    held: u64,
    /// The first reason for which one had to be sent again.
    refusal: Option<Refusal>,
}

/// Sends all the keys again and again as a channel would, until there is no `spacing`.
async fn feed(client: Client, spacing: impl Fn() -> Option<Duration>) -> Result<Fed, String> {
    let catalog = client.fresh_catalog().await.map_err(|it| it.message)?;
    let stream = catalog.stream("keys").expect("it has been created");
    let mut submitted = Vec::new();
    let (mut batches, mut fed, mut carried) = (0, Fed::default(), Carried::default());
    let mut due = Instant::now();
    while batches % ROUND_BATCHES > 0 || spacing().is_some() {
        let first = (batches % ROUND_BATCHES) as i64 * BATCH_KEYS;
        let keys = Arc::new(Int64Array::from_iter_values(first..first + BATCH_KEYS));
        let records = Records {
            stream: stream.id,
            producer: "channel".into(),
            sequence: batches * BATCH_KEYS as u64,
            skipped: 0,
            batch: RecordBatch::try_new(stream.schema(), vec![keys]).expect("they match"),
        };
        let offered = Instant::now();
        submitted.push(loop {
            match offer(&client, &mut carried, stream, records.clone()).await {
                Ok(taken) => break taken,
                Err(why) => _ = fed.refusal.get_or_insert(why),
            }
            sleep(USUAL_SPACING).await;
        });
        fed.held += u64::from(offered.elapsed() > USUAL_SPACING);
        batches += 1;
        due += spacing().unwrap_or(FLOOD_SPACING);
        sleep_until(due).await;
    }
    for outcome in client.settle_named(submitted).await {
        let receipt = outcome.map_err(|why| why.to_string())?;
        let receipt = receipt.ok_or("a batch was turned away")?;
        client
            .until_visible(receipt)
            .await
            .map_err(|it| it.message)?;
    }
    fed.rounds = batches / ROUND_BATCHES;
    Ok(fed)
}

async fn offer(
    client: &Client,
    carried: &mut Carried,
    stream: &Arc<Stream>,
    records: Records,
) -> Result<Named, Refusal> {
    client.until_credit(records.bytes()).await;
    let records = records.into();
    while client.check_batch(carried, stream, &records)?.is_some() {
        sleep(USUAL_SPACING).await;
    }
    let epoch = client.epoch_for(stream, Instant::now()).await?;
    let epoch = epoch.expect("nothing alters the stream");
    client.submit_named(records, epoch, Via::Channel).await
}
