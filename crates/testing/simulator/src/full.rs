//! Workers are full of frozen rows, under a steady feed whose input is trimmed. They stop in turn, crash, and are lost.
//!
//! A worker that comes back soon must cost the others nothing: no cell moves, and no input is refused. One that stays
//! away may cost anything, but once it is back the same feed must be carried as before, with no operator.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Int64Array, RecordBatch};
use skewproof_control::{Audit, Role, ViewState};
use skewproof_gateway::Client;
use skewproof_input::Records;
use skewproof_query::{Row, Value};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

use crate::clients::{Clients, select};
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, STALENESS_LIMIT};
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::world::bucket::BucketHealth;
use crate::world::{Machine, World};

pub const WORKERS: usize = 4;
const MEMORY_LIMIT: u64 = 1 << 20;
/// Each key comes twice, in one batch and in the next. The first batches are large, so as to fill the workers soon.
const FIRST_BATCH_KEYS: i64 = 4000;
const FIRST_BATCHES: u64 = 30;
const BATCH_KEYS: i64 = 20;
const BATCH_SPACING: Duration = Duration::from_millis(200);
const HEALS_WITHIN: Duration = Duration::from_secs(120);
const STAYS_CALM_FOR: Duration = Duration::from_secs(15);

const SCHEMA: [&str; 3] = [
    "CREATE STREAM IF NOT EXISTS keys (k BIGINT) WITH (retention = '1 second')",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS counts WITH (priority = 'critical') \
     AS SELECT k, COUNT(*) AS n FROM keys GROUP BY k",
    "CREATE MATERIALIZED VIEW IF NOT EXISTS total AS SELECT COUNT(*) AS n FROM keys",
];

/// What the producer has seen.
#[derive(Default)]
struct Feed {
    batches: Cell<u64>,
    keys: Cell<i64>,
    /// How many batches were refused, and how many took too long to show.
    refused: Cell<u64>,
    late: Cell<u64>,
    is_over: Cell<bool>,
}

struct Full<'a> {
    clients: &'a Clients,
    world: &'a World,
    random: &'a Random,
    feed: Rc<Feed>,
}

pub fn prepare(setup: &mut Setup, random: &Random) {
    setup.memory_limit = Some(MEMORY_LIMIT);
    setup.shard_bytes = 32 << 10;
    setup.policy.cut_interval = Some(BATCH_SPACING / 2);
    setup.policy.checkpoint_interval = Duration::from_secs(random.pick(&[3, 10]));
}

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    let (world, feed) = (&clients.world, Rc::<Feed>::default());
    sleep(Duration::from_secs(2)).await;
    for statement in SCHEMA {
        clients.define(statement.into()).await;
    }
    let (own_world, own_feed) = (world.clone(), feed.clone());
    let feeding = spawn_local(async move {
        let gateway = own_world.any_gateway();
        own_world.ask(&gateway, |it| produce(it, own_feed)).await
    });
    let full = Full {
        clients,
        world,
        random,
        feed,
    };
    full.fill().await?;
    match random.within(0..5) {
        0 => full.come_back_soon(Fault::Stop).await?,
        1 => full.come_back_soon(Fault::Crash).await?,
        2 => full.come_back_soon(Fault::StopAfterDamage).await?,
        3 => full.lose_a_machine().await,
        _ => full.stop_without_a_store().await?,
    }
    let healing = full.until_calm().await?;
    full.feed.is_over.set(true);
    feeding.await.expect("the producer does not panic");
    full.check_counts().await.map(|()| healing)
}

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Stop,
    StopAfterDamage,
    Crash,
}

impl Full<'_> {
    async fn fill(&self) -> Outcome<()> {
        while self.feed.batches.get() < FIRST_BATCHES || !self.clients.has_trimmed_input() {
            sleep(POLL_INTERVAL).await;
        }
        self.until_calm().await?;
        let status = self.ask(|client| async move { client.status().await.ok() });
        let parts = status.await.flatten().unwrap_or_default().workers;
        match parts.iter().filter(|it| it.frozen_bytes > 0).count() {
            WORKERS => Ok(()),
            few => Err((Promise::Converges, format!("only {few} workers are full"))),
        }
    }

    async fn come_back_soon(&self, fault: Fault) -> Outcome<()> {
        let (builds, refused) = (self.builds().len(), self.feed.refused.get());
        for machine in self.world.machines_of(Role::Worker) {
            if fault == Fault::StopAfterDamage {
                self.world.verdict.count("stops after damage", 1);
                self.world.bucket.damage_beyond_repair();
            }
            if fault == Fault::Crash {
                self.world.verdict.count("crashes", 1);
                self.world.kill(&machine);
                self.world.hang_up(&machine);
            } else if !self.world.stop(&machine).await {
                return Err((Promise::Fresh, "a worker was not let go".into()));
            }
            sleep(self.random.millis(100..2000)).await;
            self.world.start(&machine);
            // The next stop may come at once, but not the next fault.
            if fault != Fault::Stop {
                self.until_calm().await?;
            }
        }
        self.until_calm().await?;
        let builds = self.builds().split_off(builds);
        if let Some(build) = builds.iter().find(|it| !it.starts_with("recovering 1 ")) {
            return Err((Promise::Fresh, format!("a restart led to: {build}")));
        }
        match self.feed.refused.get() - refused {
            0 => Ok(()),
            many => Err((Promise::Fresh, format!("{many} batches were refused"))),
        }
    }

    async fn lose_a_machine(&self) {
        self.world.verdict.count("machines lost", 1);
        let machine = self.victim();
        self.world.kill(&machine);
        sleep(self.random.millis(8000..90_000)).await;
        self.world.start(&machine);
    }

    /// The store comes back empty, so the stopped worker's cells must have been handed over.
    async fn stop_without_a_store(&self) -> Outcome<()> {
        self.world.verdict.count("stops without a store", 1);
        self.world.bucket.set_health(BucketHealth {
            failure: 1.0,
            ..BucketHealth::default()
        });
        let machine = self.victim();
        if !self.world.stop(&machine).await {
            return Err((Promise::Saved, "an only copy was not handed over".into()));
        }
        self.world.start(&machine);
        self.world.bucket.lose_all();
        self.world.bucket.set_health(BucketHealth::default());
        Ok(())
    }

    /// Waits until the feed has been carried for a while, on all workers and with no build. Returns when that began.
    async fn until_calm(&self) -> Outcome<Duration> {
        let (began, feed) = (Instant::now(), &self.feed);
        let (mut since, mut before) = (began, Default::default());
        while since.elapsed() < STAYS_CALM_FOR {
            sleep(POLL_INTERVAL).await;
            let audit = &self.clients.oracle.truth().audit;
            let is_well = !audit.is_building()
                && audit.view_states().all(|it| it.1 == ViewState::Live)
                && BTreeSet::from_iter(audit.bystanders()).len() == WORKERS;
            let now = (feed.refused.get(), feed.late.get(), builds_of(audit));
            if !is_well || now != before {
                (since, before) = (Instant::now(), now);
            }
            if since > began + HEALS_WITHIN {
                let evidence = format!("{}, after {before:?}", audit.describe());
                return Err((Promise::Converges, evidence));
            }
        }
        Ok(since - began)
    }

    async fn check_counts(&self) -> Outcome<()> {
        let keys = self.feed.keys.get();
        let counts = self.ask(|client| select(client, "SELECT n FROM counts".into()));
        let total = self.ask(|client| select(client, "SELECT n FROM total".into()));
        let twice = |rows: Vec<Row>| (rows.len(), rows.iter().all(|it| it[0] == Value::Int(2)));
        match (counts.await.map(|it| it.map(twice)), total.await) {
            (Some(Ok(counts)), Some(Ok(total)))
                if counts == (keys as usize, true) && total[0][0] == Value::Int(2 * keys) =>
            {
                Ok(())
            }
            other => Err((Promise::Exact, format!("{keys} keys gave {other:?}"))),
        }
    }

    fn builds(&self) -> Vec<String> {
        builds_of(&self.clients.oracle.truth().audit)
    }

    fn victim(&self) -> Arc<Machine> {
        self.random.pick(&self.world.machines_of(Role::Worker))
    }

    async fn ask<T: 'static, F: Future<Output = T> + 'static>(
        &self,
        request: impl FnOnce(Client) -> F,
    ) -> Option<T> {
        self.world.ask(&self.world.any_gateway(), request).await
    }
}

/// The reasons for the large view's builds.
fn builds_of(audit: &Audit) -> Vec<String> {
    let builds = audit.migrations().filter(|it| it.view == "counts");
    builds.map(|it| it.reason.clone()).collect()
}

async fn produce(client: Client, feed: Rc<Feed>) {
    let catalog = client.fresh_catalog().await.expect("the log does not fail");
    let stream = catalog.stream("keys").expect("it has been created");
    let (mut sequence, mut last) = (0, 0..0);
    while !(feed.is_over.get() && last.is_empty()) {
        let count = match feed.batches.get() {
            _ if feed.is_over.get() => 0,
            ..FIRST_BATCHES => FIRST_BATCH_KEYS,
            _ => BATCH_KEYS,
        };
        let new = last.end..last.end + count;
        let keys = Arc::new(Int64Array::from_iter_values(last.start..new.end));
        let records = Records {
            stream: stream.id,
            producer: "keys".into(),
            sequence,
            skipped: 0,
            batch: RecordBatch::try_new(stream.schema(), vec![keys]).expect("they match"),
        };
        sequence += records.batch.num_rows() as u64;
        let receipt = loop {
            match client.save(records.clone()).await {
                Ok(receipt) => break receipt,
                Err(_) => feed.refused.update(|it| it + 1),
            }
            sleep(BATCH_SPACING).await;
        };
        let shown = timeout(STALENESS_LIMIT, client.until_visible(receipt)).await;
        (feed.late).update(|it| it + u64::from(!matches!(shown, Ok(Ok(())))));
        feed.batches.update(|it| it + 1);
        feed.keys.set(new.end);
        last = new;
        sleep(BATCH_SPACING).await;
    }
}
