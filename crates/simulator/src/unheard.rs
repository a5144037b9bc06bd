//! No coordinator hears one gateway, and it takes longer to reach a cell than a version is
//! kept unasked. That lasts for ever, and its subscriptions must still move.

use std::time::Duration;

use skewproof_cluster::Role;
use tokio::time::sleep;

use crate::clients::Clients;
use crate::dice::Dice;
use crate::scenario::Outcome;
use crate::verdict::Promise;

/// Longer than a coordinator honours the pins of a silent gateway, and than many slow rounds.
const SPELL: Duration = Duration::from_secs(45);

pub async fn play(clients: &Clients, dice: &Dice) -> Outcome<Duration> {
    let world = &clients.world;
    sleep(dice.millis(1000..3000)).await;
    let gateway = world.any_gateway().name.clone();
    let coordinators = world.machines_of(Role::Coordinator).into_iter();
    let links = coordinators.map(|coordinator| (gateway.clone(), coordinator.name.clone()));
    world.network.cut(&Vec::from_iter(links));
    world.network.slow_down(&gateway, dice.millis(4000..6000));
    for _ in 0..4 {
        let newest = clients.oracle.truth().newest();
        sleep(SPELL).await;
        if let Some(laggard) = clients.behind(newest) {
            return Err((Promise::Converges, format!("after {newest}, {laggard}")));
        }
    }
    Ok(Duration::ZERO)
}
