//! Workers die, pause and slow down, one after another, under a view that has two copies of each cell.
//!
//! The limits here are shorter than it takes to suspect a worker and rebuild its cells. So a dashboard
//! or a read that waited for that would be seen to stand still.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use skewproof_gateway::Client;
use tokio::time::{Instant, sleep, timeout};

use crate::clients::{Clients, bind_unchecked};
use crate::overload::{Loaded, PRICES};
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL};
use crate::verdict::Promise;
use crate::world::Machine;
use crate::world::thread::Prices;

const FAULTS: usize = 3;
const FAULT_LASTS: Duration = Duration::from_secs(4);
/// How old a dashboard's version may become. An eviction for silence alone takes longer than this.
const STALENESS_LIMIT: Duration = Duration::from_millis(900);
/// A read does not even wait for the slow copy to be left behind.
const READ_LIMIT: Duration = Duration::from_millis(350);
/// Enough for a slow worker to be trusted with cells again.
const SETTLING_TIME: Duration = Duration::from_secs(50);

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    let loaded = Loaded::new(clients, random).await?;
    clients.world.network.set_prices(Prices {
        byte_inserted: Duration::from_micros(50),
        row_read: Duration::from_micros(50),
        ..PRICES
    });
    (clients.define("ALTER MATERIALIZED VIEW counts SET (replicas = 2)".into())).await;
    for _ in 0..FAULTS {
        sleep(SETTLING_TIME + random.millis(0..200)).await;
        if !clients.oracle.truth().audit.is_replicated() {
            return Err((Promise::Converges, "a cell has only one copy".into()));
        }
        let victim = random.pick(&loaded.living_workers());
        let watching = join(watch_dashboards(&loaded), read_across_the_fault(clients));
        let ((), (dashboards, read)) = join(afflict(&loaded, &victim), watching).await;
        dashboards.and(read)?;
    }
    loaded.check_counts(1).await?;
    Ok(Duration::ZERO)
}

async fn afflict(
    Loaded {
        clients, random, ..
    }: &Loaded<'_>,
    victim: &Arc<Machine>,
) {
    let world = &clients.world;
    sleep(STALENESS_LIMIT).await;
    match (random.within(0..3), world.process(victim)) {
        (0, Some(process)) => {
            world.verdict.count("pauses", 1);
            process.pause();
            sleep(FAULT_LASTS).await;
            process.resume();
        }
        (1, _) => {
            world.verdict.count("slow workers", 1);
            world
                .network
                .slow_down(&victim.name, random.millis(700..1400));
            sleep(FAULT_LASTS).await;
            world.network.slow_down(&victim.name, Duration::ZERO);
        }
        _ => {
            world.verdict.count("crashes", 1);
            world.kill(victim);
            sleep(FAULT_LASTS).await;
            world.start(victim);
        }
    }
}

/// Checks, until after the fault, that versions go on being cut and that the dashboards get them.
async fn watch_dashboards(loaded: &Loaded<'_>) -> Outcome<()> {
    let end = Instant::now() + FAULT_LASTS + 3 * STALENESS_LIMIT;
    while Instant::now() < end {
        let (newest, since) = (loaded.clients.oracle.truth().newest(), Instant::now());
        while loaded.reached.iter().any(|it| it.get() <= newest) {
            if since.elapsed() > STALENESS_LIMIT {
                let complaint = format!("dashboards have not passed version {newest}");
                return Err((Promise::Fresh, complaint));
            }
            sleep(POLL_INTERVAL).await;
        }
    }
    Ok(())
}

/// Reads one version again and again, from before the fault until after it.
async fn read_across_the_fault(clients: &Clients) -> Outcome<()> {
    let read = |client: Client| async move {
        let snapshot = client.snapshot().await?;
        let query = "SELECT k, n FROM counts ORDER BY k DESC LIMIT 3";
        let selection = bind_unchecked(&snapshot.catalog(), query)?;
        let (first, end) = (
            snapshot.select(&selection).await?,
            Instant::now() + FAULT_LASTS,
        );
        while Instant::now() < end {
            sleep(POLL_INTERVAL).await;
            let again = timeout(READ_LIMIT, snapshot.select(&selection)).await?;
            anyhow::ensure!(again? == first, "the rows have changed");
        }
        Ok(())
    };
    match clients.world.ask(&clients.world.any_gateway(), read).await {
        Some(Err(why)) => Err((Promise::Answers, format!("a read of one version: {why}"))),
        _ => Ok(()),
    }
}
