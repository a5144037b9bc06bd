//! Runs another scenario with so little memory that rows freeze and thaw at nearly every version.

use skewproof_control::Role;
use tokio::time::sleep;

use crate::random::Random;
use crate::scenario::{POLL_INTERVAL, Scenario};
use crate::setup::Setup;
use crate::world::World;

/// Returns the scenario to play. For [`Scenario::Frozen`] that is another, and the workers' memory is limited.
pub fn draw(scenario: Scenario, setup: &mut Setup, random: &Random) -> Scenario {
    use Scenario::{
        Calm, CalmChains, CalmTables, Chains, Expiry, Faults, Polling, Replicas, Sharing, Tables,
    };
    if scenario != Scenario::Frozen {
        return scenario;
    }
    setup.hot_bytes = Some(random.pick(&[1, 8 << 10, 64 << 10]));
    random.pick(&[
        Calm, CalmChains, CalmTables, Chains, Expiry, Faults, Polling, Replicas, Sharing, Tables,
    ])
}

/// Counts the run once a worker reports a segment.
pub fn watch(setup: &Setup, world: &World) {
    if setup.hot_bytes.is_some() {
        tokio::task::spawn_local(note_freezing(world.clone()));
    }
}

async fn note_freezing(world: World) {
    let gateway = &world.machines_of(Role::Gateway)[0];
    loop {
        let status = world.ask(gateway, |client| async move { client.status().await.ok() });
        let parts = status.await.flatten().unwrap_or_default().workers;
        if parts.iter().any(|part| part.frozen_bytes > 0) {
            return world.verdict.count("runs with frozen rows", 1);
        }
        sleep(10 * POLL_INTERVAL).await;
    }
}
