//! One router or coordinator at a time is sick, and then every node in turn is told to stop.
//!
//! The limits here are shorter than it takes to give a silent node up for dead. The store is slow too,
//! so a router that had to start a partition from its checkpoint would be seen to hold up the dashboards.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all};
use skewproof_control::Role;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::nemesis::{Fault, Nemesis};
use crate::overload::{Loaded, save_keys};
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL};
use crate::verdict::Promise;
use crate::world::Machine;
use crate::world::bucket::BucketHealth;
use crate::world::thread::Prices;

const FAULTS: usize = 3;
const FAULT_LASTS: Duration = Duration::from_secs(4);
/// How long a dashboard may stand still beside a sick node, and beside one that is stopping.
const SICK_LIMIT: Duration = Duration::from_millis(1000);
const STOPPING_LIMIT: Duration = Duration::from_millis(450);
/// Enough for a probation to end, and for standbys to start from the slow store.
const SETTLING_TIME: Duration = Duration::from_secs(35);
const STORE_SLOWNESS_MS: u64 = 700;

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    let loaded = Loaded::new(clients, random).await?;
    let world = &clients.world;
    world.network.set_prices(Prices::default());
    world.bucket.set_health(BucketHealth {
        slowness_ms: STORE_SLOWNESS_MS,
        ..BucketHealth::default()
    });
    stall_every_node(&loaded).await?;
    let mut feeds = 1;
    for _ in 0..FAULTS {
        sleep(SETTLING_TIME + random.millis(0..200)).await;
        let feeding = async {
            sleep(random.millis(0..600)).await;
            (world.ask(&world.any_gateway(), |client| save_keys(client, feeds))).await
        };
        watch(&loaded, SICK_LIMIT, join(afflict(&loaded), feeding)).await?;
        feeds += 1;
    }
    sleep(SETTLING_TIME).await;
    let workers = world.machines_of(Role::Worker).into_iter().take(2);
    let others = [Role::Router, Role::Coordinator].map(|role| world.machines_of(role));
    for machine in workers.chain(others.concat()) {
        let restart = async {
            let was_relieved = world.stop(&machine).await;
            sleep(random.millis(0..1000)).await;
            world.start(&machine);
            sleep(Duration::from_secs(6)).await;
            was_relieved
        };
        if !watch(&loaded, STOPPING_LIMIT, restart).await? {
            let complaint = format!("{} was not relieved", machine.name);
            return Err((Promise::Converges, complaint));
        }
    }
    loaded.check_counts(feeds as i64).await?;
    Ok(Duration::ZERO)
}

/// Stops nodes at any moment, in half the runs among any other faults. It checks nothing: the oracle does.
pub async fn hand_over(
    clients: &Clients,
    nemesis: &Nemesis<'_>,
    duration: Duration,
    random: &Random,
) {
    let faults = random.pick(&[Fault::ALL, Fault::PLANNED]);
    join(
        stop_at_random(clients, duration, random),
        nemesis.run(faults),
    )
    .await;
}

async fn stop_at_random(clients: &Clients, duration: Duration, random: &Random) {
    let (world, end) = (&clients.world, Instant::now() + duration);
    let stops = (0..random.within(2..8)).map(|_| async move {
        sleep(random.millis(0..duration.as_millis() as u64)).await;
        let role = random.pick(&[Role::Coordinator, Role::Router, Role::Router, Role::Worker]);
        let machine = random.pick(&world.machines_of(role));
        // Like a supervisor, this does not wait for ever.
        if tokio::time::timeout_at(end, world.stop(&machine))
            .await
            .is_err()
        {
            world.kill(&machine);
        }
        tokio::time::sleep_until(end.min(Instant::now() + random.millis(0..1500))).await;
        world.start(&machine);
    });
    join_all(stops).await;
}

/// Stalls the host that they all share, from which each wakes at its own moment. Nobody may be blamed.
async fn stall_every_node(
    Loaded {
        clients, random, ..
    }: &Loaded<'_>,
) -> Outcome<()> {
    let world = &clients.world;
    let duties = || clients.oracle.truth().audit.members();
    let before = duties();
    for _ in 0..5 {
        let stall = random.millis(300..3000);
        let processes = world
            .machines()
            .into_iter()
            .filter_map(|it| world.process(&it));
        let stalls = processes.map(|process| async move {
            process.pause();
            sleep(stall + random.millis(0..100)).await;
            process.resume();
        });
        join_all(stalls).await;
        sleep(random.millis(500..1500)).await;
    }
    match duties() == before {
        true => Ok(()),
        false => Err((
            Promise::Fresh,
            "a stall of all moved somebody's work".into(),
        )),
    }
}

async fn afflict(
    Loaded {
        clients, random, ..
    }: &Loaded<'_>,
) {
    let world = &clients.world;
    let routers = clients.oracle.truth().audit.members().1;
    let named = |name: &str| world.machines().into_iter().find(|it| it.name == name);
    let router = random.pick(&routers).and_then(|it| named(&it.name));
    let router = router.expect("every partition has a router");
    let pause = async |machine: &Arc<Machine>, lasting| {
        let process = world.process(machine).expect("it is running");
        process.pause();
        sleep(lasting).await;
        process.resume();
    };
    let count = |fault| world.verdict.count(fault, 1);
    match random.within(0..5) {
        0 => {
            count("paused routers");
            pause(&router, FAULT_LASTS).await;
        }
        1 => {
            count("flapping routers");
            for _ in 0..3 {
                pause(&router, FAULT_LASTS / 4).await;
                sleep(FAULT_LASTS / 4).await;
            }
        }
        2 => {
            count("routers without the log");
            world.storage.cut_off(std::slice::from_ref(&router.name));
            sleep(FAULT_LASTS).await;
            world.storage.reconnect(std::slice::from_ref(&router.name));
        }
        3 => {
            count("crashes");
            world.kill(&router);
            sleep(FAULT_LASTS).await;
            world.start(&router);
        }
        _ => {
            count("paused leaders");
            let leader = clients.oracle.truth().audit.leader().and_then(named);
            pause(&leader.expect("somebody leads"), FAULT_LASTS).await;
        }
    }
}

/// Checks that no dashboard stands still for longer than `limit` while `event` lasts.
async fn watch<T>(
    loaded: &Loaded<'_>,
    limit: Duration,
    event: impl Future<Output = T>,
) -> Outcome<T> {
    let watching = async {
        loop {
            let shown = Vec::from_iter(loaded.reached.iter().map(|it| it.get()));
            let since = Instant::now();
            while (loaded.reached.iter().zip(&shown)).any(|(now, then)| now.get() <= *then) {
                if since.elapsed() > limit {
                    return (
                        Promise::Fresh,
                        format!("dashboards stand still at {shown:?}"),
                    );
                }
                sleep(POLL_INTERVAL / 5).await;
            }
        }
    };
    tokio::select! {
        biased;
        complaint = watching => Err(complaint),
        outcome = event => Ok(outcome),
    }
}
