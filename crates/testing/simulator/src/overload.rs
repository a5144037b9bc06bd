//! Workers are lost, or are short of CPU time, while the state is large and dashboards are subscribed.
//!
//! The cells here hold a few hundred rows, so prices are raised until those cost what gigabytes do:
//! opening the subscriptions takes each worker far longer than a gateway waits between two attempts,
//! and rebuilding a cell takes seconds.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
use futures::future::join_all;
use skewproof_control::{Role, Version};
use skewproof_gateway::Client;
use skewproof_input::Records;
use skewproof_query::{SqlError, Value};
use tokio::task::spawn_local;
use tokio::time::{sleep, timeout};

use crate::clients::{Clients, bind_unchecked, select};
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL};
use crate::verdict::Promise;
use crate::world::Machine;
use crate::world::thread::Prices;

pub const WORKERS: usize = 10;
pub const KEYS: i64 = 3000;
const DASHBOARDS: usize = 6;
pub const PRICES: Prices = Prices {
    byte_inserted: Duration::from_millis(2),
    row_read: Duration::from_millis(1),
    step: Duration::from_micros(50),
    byte_sent: Duration::from_micros(1),
    is_metered: false,
};
/// Enough to notice two losses, rebuild after each, and open the subscriptions in the new cells.
const OUTAGE_LIMIT: Duration = Duration::from_secs(12);
/// Enough for a worker to find that a gateway has fallen silent.
const ABANDONED_WORK_LIMIT: Duration = Duration::from_secs(8);
const STARVED_FOR: Duration = Duration::from_secs(20);
const FIRST_ROW: &str = "SELECT k, n FROM counts ORDER BY n DESC, k LIMIT 1";

/// The cluster with its view filled, and the last version that each dashboard has had.
pub struct Loaded<'a> {
    pub clients: &'a Clients,
    pub random: &'a Random,
    pub reached: Vec<Rc<Cell<Version>>>,
}

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    let loaded = Loaded::new(clients, random).await?;
    loaded.lose_workers().await?;
    loaded.abandon_reads().await?;
    loaded.starve().await?;
    Ok(Duration::ZERO)
}

impl<'a> Loaded<'a> {
    pub async fn new(clients: &'a Clients, random: &'a Random) -> Outcome<Self> {
        let world = &clients.world;
        (clients.define("CREATE STREAM IF NOT EXISTS keys (k BIGINT)".into())).await;
        sleep(Duration::from_secs(2)).await;
        let view = "counts AS SELECT k, COUNT(*) AS n FROM keys GROUP BY k";
        (clients.define(format!("CREATE MATERIALIZED VIEW IF NOT EXISTS {view}"))).await;
        world
            .ask(&world.any_gateway(), |client| save_keys(client, 0))
            .await;
        let reached = Vec::from_iter((0..DASHBOARDS).map(|_| Rc::new(Cell::new(0))));
        for (number, reached) in reached.iter().cloned().enumerate() {
            let world = world.clone();
            spawn_local(async move {
                let watch = |client| watch_top(client, number + 1, reached);
                world.ask(&world.any_gateway(), watch).await
            });
        }
        sleep(Duration::from_secs(12)).await;
        world.network.set_prices(PRICES);
        let loaded = Self {
            clients,
            random,
            reached,
        };
        loaded.until_fresh("at the start").await?;
        Ok(loaded)
    }

    /// Loses one worker, and perhaps another while its cell is being rebuilt.
    async fn lose_workers(&self) -> Outcome<()> {
        let world = &self.clients.world;
        let read_before = self.rows_read();
        let mut lost = vec![self.lose_a_bystander()];
        if self.random.chance(0.5) {
            self.until(|| self.is_building(), "no recovery began")
                .await?;
            sleep(self.random.millis(1100..1200)).await;
            (world.verdict).count("losses during a recovery", self.is_building().into());
            lost.push(self.lose_a_bystander());
        }
        let is_back = || self.clients.oracle.truth().audit.serves_without(&lost);
        self.until(is_back, "the lost cells are not back").await?;
        self.until_fresh("after the loss").await?;
        let truth = self.clients.oracle.truth();
        if let Some(build) = (truth.audit.migrations()).find(|it| it.reason.contains("was lost")) {
            return Err((Promise::Fresh, format!("work was lost: {}", build.reason)));
        }
        // Opening the subscriptions again in every cell would visit each key at least once.
        match self.rows_read() - read_before {
            rows if rows < KEYS as usize => Ok(()),
            rows => Err((Promise::Fresh, format!("the loss had {rows} rows read"))),
        }
    }

    /// Ends a worker that holds a serving cell, and none that is being built.
    pub fn lose_a_bystander(&self) -> String {
        let world = &self.clients.world;
        let names = self.clients.oracle.truth().audit.bystanders();
        let mut workers = self.living_workers();
        workers.retain(|machine| names.contains(&machine.name));
        let victim = self.random.pick(&workers);
        world.kill(&victim);
        victim.name.clone()
    }

    /// Sends a minute's worth of scans, whose readers leave or whose gateway loses its power.
    async fn abandon_reads(&self) -> Outcome<()> {
        let world = &self.clients.world;
        let (gateway, is_lost) = (world.add_machine(Role::Gateway), self.random.chance(0.5));
        world.start(&gateway);
        let catch_up = |client: Client| async move { client.fresh_catalog().await };
        world.ask(&gateway, catch_up).await;
        let patience = Duration::from_secs(if is_lost { 600 } else { 1 });
        let scan = |client| timeout(patience, select(client, FIRST_ROW.into()));
        let scans = join_all((0..200).map(|_| world.ask(&gateway, scan)));
        // The scans go on in the gateway.
        let _ = timeout(Duration::from_secs(1), scans).await;
        if let Some(process) = world.process(&gateway).filter(|_| is_lost) {
            process.pause();
        }
        sleep(ABANDONED_WORK_LIMIT).await;
        let read_before = self.rows_read();
        self.until_fresh("after readers have gone").await?;
        match self.rows_read() - read_before {
            0 => Ok(()),
            _ => Err((Promise::Fresh, "scans go on without readers".into())),
        }
    }

    /// Keeps each worker from running again and again, for times that grow past a second or two.
    async fn starve(&self) -> Outcome<()> {
        let (world, random) = (&self.clients.world, self.random);
        let members = || self.clients.oracle.truth().audit.members();
        let (before, started) = (members(), tokio::time::Instant::now());
        let processes = self
            .living_workers()
            .into_iter()
            .filter_map(|it| world.process(&it));
        let starving = processes.map(|process| async move {
            loop {
                let longest = 400 + started.elapsed().as_millis() as u64 / 10;
                sleep(random.millis(0..6 * longest)).await;
                // Once the starvation has ended, one long pause is rightly taken for a failure.
                if started.elapsed() > STARVED_FOR {
                    return;
                }
                process.pause();
                sleep(random.millis(longest * 3 / 4..longest)).await;
                process.resume();
            }
        });
        join_all(starving).await;
        if members() != before {
            return Err((Promise::Fresh, "a starved node was evicted".into()));
        }
        self.until_fresh("after the starvation").await?;
        self.check_counts(1).await
    }

    /// Checks that the view has counted each key this many times.
    pub async fn check_counts(&self, times: i64) -> Outcome<()> {
        let world = &self.clients.world;
        let gateway = world.machines_of(Role::Gateway).swap_remove(0);
        let counts = world.ask(&gateway, |client| {
            select(client, "SELECT n FROM counts".into())
        });
        match counts.await {
            Some(Ok(rows))
                if rows.len() == KEYS as usize
                    && rows.iter().all(|row| row[0] == Value::Int(times)) =>
            {
                Ok(())
            }
            Some(Err(error)) => Err((
                Promise::Converges,
                format!("the view cannot be read: {}", error.message),
            )),
            _ => Err((
                Promise::Exact,
                format!("the view does not count each key {times} times"),
            )),
        }
    }

    pub async fn until_fresh(&self, when: &str) -> Outcome<()> {
        let newest = self.clients.oracle.truth().newest();
        let is_fresh = || self.reached.iter().all(|reached| reached.get() > newest);
        self.until(is_fresh, &format!("dashboards stand still {when}"))
            .await
    }

    pub async fn until(&self, is_met: impl Fn() -> bool, complaint: &str) -> Outcome<()> {
        let waiting = async {
            while !is_met() {
                sleep(POLL_INTERVAL).await;
            }
        };
        (timeout(OUTAGE_LIMIT, waiting).await).map_err(|_| (Promise::Converges, complaint.into()))
    }

    pub fn is_building(&self) -> bool {
        self.clients.oracle.truth().audit.is_building()
    }

    pub fn living_workers(&self) -> Vec<Arc<Machine>> {
        let world = &self.clients.world;
        let mut workers = world.machines_of(Role::Worker);
        workers.retain(|machine| world.process(machine).is_some());
        workers
    }

    fn rows_read(&self) -> usize {
        let workers = self.clients.world.machines_of(Role::Worker);
        workers.iter().map(|machine| machine.rows_read()).sum()
    }
}

/// Saves every key once more. `earlier` is how often that has been done before.
pub async fn save_keys(client: Client, earlier: u64) -> Option<()> {
    let stream = client.fresh_catalog().await.ok()?.stream("keys")?.clone();
    let keys = Arc::new(Int64Array::from_iter_values(0..KEYS));
    let records = Records {
        stream: stream.id,
        producer: "keys".into(),
        sequence: earlier * KEYS as u64,
        skipped: 0,
        batch: RecordBatch::try_new(stream.schema(), vec![keys]).expect("they match"),
    };
    client.save(records).await.ok().map(drop)
}

async fn watch_top(
    client: Client,
    rows: usize,
    reached: Rc<Cell<Version>>,
) -> Result<(), SqlError> {
    let query = format!("SELECT k, n FROM counts ORDER BY n DESC, k LIMIT {rows}");
    let selection = bind_unchecked(&*client.fresh_catalog().await?, &query)?;
    let mut subscription = client.subscribe(selection, "reader").await?;
    loop {
        reached.set(subscription.next().await?.version);
    }
}
