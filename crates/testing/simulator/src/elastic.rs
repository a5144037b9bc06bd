//! Eight workers join a cluster of eight. Then any eight are drained and stopped.

use skewproof_control::Role;
use skewproof_gateway::Client;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT};
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::world::World;

pub async fn grow_and_shrink(world: &World, setup: &Setup, random: &Random) -> Outcome<()> {
    let end = Instant::now() + setup.duration;
    for _ in 0..8 {
        world.start(&world.add_machine(Role::Worker));
        sleep(random.millis(0..100)).await;
    }
    sleep(setup.duration / 2).await;
    let mut workers = world.machines_of(Role::Worker);
    let leaving = (0..8).map(|_| workers.swap_remove(random.within(0..workers.len())));
    let leaving: Vec<_> = leaving.collect();
    let names: Vec<_> = leaving.iter().map(|worker| worker.name.clone()).collect();
    let drain = |client: Client| async move {
        for name in &names {
            client.drain(name, &Default::default()).await.ok()?;
        }
        loop {
            sleep(4 * POLL_INTERVAL).await;
            let nodes = client.status().await.ok()?.nodes;
            if nodes.iter().filter(|node| node.state == "drained").count() == names.len() {
                return Some(());
            }
        }
    };
    // A drained worker keeps its old cells for as long as a snapshot holds them.
    let drained = timeout(2 * RECOVERY_LIMIT, world.ask(&world.any_gateway(), drain)).await;
    let Ok(Some(Some(()))) = drained else {
        return Err((Promise::Converges, "the workers were not drained".into()));
    };
    leaving.iter().for_each(|worker| world.kill(worker));
    sleep_until(end).await;
    Ok(())
}
