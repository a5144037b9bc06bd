//! A recovery loses one of the workers that it is filling, or a router that is replaying for it.
//!
//! The view is the costly one of `overload.rs`, so the recovery is well under way by then. It must go
//! on with what it has loaded, and no row may be lost or counted twice.

use std::time::Duration;

use tokio::time::sleep;

use crate::clients::Clients;
use crate::overload::{Loaded, save_keys};
use crate::random::Random;
use crate::scenario::Outcome;
use crate::verdict::Promise;

pub async fn play(clients: &Clients, random: &Random) -> Outcome<Duration> {
    let (loaded, world) = (Loaded::new(clients, random).await?, &clients.world);
    // Unless a checkpoint comes first, these records have to be replayed.
    world.ask(&world.any_gateway(), |it| save_keys(it, 1)).await;
    sleep(Duration::from_millis(500)).await;
    loaded.until_fresh("after more input").await?;

    let mut lost = vec![loaded.lose_a_bystander()];
    while lost.len() < 3 {
        lost.push(loaded.lose_a_bystander());
        lost.sort();
        lost.dedup();
    }
    let builders = || clients.oracle.truth().audit.builders();
    (loaded.until(|| builders().0.len() == lost.len(), "no recovery began")).await?;
    let is_router = random.chance(0.5);
    // In its first second, a recovery starts again to include a worker that it loses.
    sleep(random.millis(if is_router { 0..300 } else { 1000..1100 })).await;
    let (names, mut machines) = (builders(), world.machines());
    machines.retain(|it| if is_router { &names.1 } else { &names.0 }.contains(&it.name));
    if !machines.is_empty() {
        let victim = random.pick(&machines);
        world.kill(&victim);
        world.hang_up(&victim);
        match is_router {
            true => world.start(&victim),
            false => lost.push(victim.name.clone()),
        }
        let event = if is_router {
            "routers lost"
        } else {
            "rebuilding workers lost"
        };
        world.verdict.count(event, 1);
    }

    let is_back = || clients.oracle.truth().audit.serves_without(&lost);
    loaded.until(is_back, "the lost cells are not back").await?;
    loaded.until_fresh("after the losses").await?;
    loaded.check_counts(2).await?;
    let truth = clients.oracle.truth();
    match (truth.audit.migrations()).find(|it| it.reason.contains("was lost")) {
        Some(build) => Err((Promise::Fresh, format!("work was lost: {}", build.reason))),
        None => Ok(Duration::ZERO),
    }
}
