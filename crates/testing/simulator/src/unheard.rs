//! A scenario in which no coordinator receives one gateway's heartbeats. The gateway's requests
//! also take longer to reach a cell than a version stays readable without a hold. The fault is
//! permanent, and the gateway's subscriptions must still advance.

use std::time::Duration;

use skewproof_control::Role;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;

/// Longer than a coordinator honours the pins of a silent gateway, and than many slow rounds.
const CHECK_INTERVAL: Duration = Duration::from_secs(45);

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    let world = &clients.world;
    sleep(random.millis(1000..3000)).await;
    let gateway = world.any_gateway().name.clone();
    let coordinators = world.machines_of(Role::Coordinator).into_iter();
    let links = coordinators.map(|coordinator| (gateway.clone(), coordinator.name.clone()));
    world.network.cut(&Vec::from_iter(links));
    world.network.slow_down(&gateway, random.millis(4000..6000));
    for _ in 0..4 {
        let newest = clients.oracle.truth().newest();
        sleep(CHECK_INTERVAL).await;
        if let Some(lagging_subscriber) = clients.behind(newest) {
            return Err((
                Promise::Converges,
                format!("after {newest}, {lagging_subscriber}"),
            ));
        }
    }
    Ok(Duration::ZERO)
}
