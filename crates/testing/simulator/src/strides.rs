//! Makes views critical and normal again during a run with strides, so that they come to take every
//! version and cease to, together with the views that they read.

use skewproof_gateway::Client;
use tokio::time::{Instant, sleep};

use crate::clients::Clients;
use crate::random::Random;
use crate::scenario::Scenario;
use crate::setup::Setup;

/// What [`Scenario::Strides`] plays, by the seed.
const WITH_STRIDES: [Scenario; 10] = [
    Scenario::Faults,
    Scenario::CalmChains,
    Scenario::Chains,
    Scenario::Tables,
    Scenario::Sharing,
    Scenario::Expiry,
    Scenario::Calm,
    Scenario::Polling,
    Scenario::CalmTables,
    Scenario::Replicas,
];

/// Sets up a scenario that stands for another with strides, and returns that other.
pub fn prepare(scenario: Scenario, seed: u64, setup: &mut Setup, random: &Random) -> Scenario {
    match scenario {
        Scenario::Strides => {
            setup.policy.stride = Some(random.millis(30..700));
            WITH_STRIDES[seed as usize % WITH_STRIDES.len()]
        }
        Scenario::TrimmedSharing => {
            setup.inputs =
                [crate::oracle::input::Input::Stream(Some(random.millis(2000..5000))); 3];
            setup.policy.stride = random.chance(0.3).then(|| random.millis(30..700));
            random.pick(&[Scenario::Sharing, Scenario::CalmSharing])
        }
        _ => scenario,
    }
}

/// Starts to change priorities, if the run has strides.
pub fn meddle(clients: &Clients, setup: &Setup, random: &Random) {
    if setup.policy.stride.is_some() {
        tokio::task::spawn_local(change_priorities(
            clients.clone(),
            random.fork(),
            Instant::now() + setup.duration,
        ));
    }
}

async fn change_priorities(clients: Clients, random: Random, end: Instant) {
    while Instant::now() < end {
        let (choice, priority) = (
            random.within(0..1000_u32) as usize,
            random.pick(&["critical", "normal"]),
        );
        let alter = move |client: Client| async move {
            let catalog = client.catalog();
            let views = Vec::from_iter(catalog.views());
            let name = &views.get(choice % views.len().max(1))?.name;
            // It may be a table's or an inner view, or be dropped meanwhile.
            let sql = format!("ALTER MATERIALIZED VIEW \"{name}\" SET (priority = '{priority}')");
            client.define(&sql).await.ok().map(drop)
        };
        if let Some(Some(())) = clients.world.ask(&clients.world.any_gateway(), alter).await {
            clients.world.verdict.count("priorities changed", 1);
        }
        sleep(random.millis(200..3000)).await;
    }
}
