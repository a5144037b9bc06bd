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
    if scenario == Scenario::FrozenRanges {
        setup.hot_bytes = Some(random.pick(&[1, 1, 2 << 10]));
        setup.ranges = true;
        return random.pick(&[Expiry, Expiry, Chains]);
    }
    if scenario != Scenario::Frozen {
        return scenario;
    }
    setup.hot_bytes = Some(random.pick(&[1, 8 << 10, 64 << 10]));
    random.pick(&[
        Calm, CalmChains, CalmTables, Chains, Expiry, Faults, Polling, Replicas, Sharing, Tables,
    ])
}

/// Counts the run once a worker reports a segment, and once one reports a step that was taken ahead of time.
pub fn watch(setup: &Setup, world: &World) {
    if setup.hot_bytes.is_some() {
        tokio::task::spawn_local(note_freezing(world.clone(), setup.ranges, setup.chains));
    }
}

async fn note_freezing(world: World, has_ranges: bool, has_chains: bool) {
    let gateway = &world.machines_of(Role::Gateway)[0];
    let mut has_frozen = false;
    loop {
        let status = world.ask(gateway, |client| async move { client.status().await.ok() });
        let parts = status.await.flatten().unwrap_or_default().workers;
        if !has_frozen && parts.iter().any(|part| part.frozen_bytes > 0) {
            has_frozen = true;
            world.verdict.count("runs with frozen rows", 1);
        }
        if parts.iter().any(|part| part.prepared_steps > 0) {
            (world.verdict).count("runs with prepared steps in chains", has_chains.into());
            return world.verdict.count("runs with prepared steps", 1);
        }
        if has_frozen && !has_ranges {
            return;
        }
        sleep(10 * POLL_INTERVAL).await;
    }
}
