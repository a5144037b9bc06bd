//! The log loses something that a cut names, and the cluster must halt and stay halted.
//!
//! One node is left whose disk has seen what the log loses. The oracle goes on judging by the old
//! history, so anything published from the new one is found.

use std::time::Duration;

use skewproof_cluster::{Client, Host, Role};
use skewproof_log::Partition;
use tokio::time::{Instant, sleep, timeout_at};

use crate::clients::Clients;
use crate::dice::Dice;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT, STALENESS_LIMIT};
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::world::storage::LATEST_LANDING;

const ALL_JOINED_WITHIN: Duration = Duration::from_secs(1);

pub async fn play(clients: &Clients, setup: &Setup, dice: &Dice) -> Outcome<Duration> {
    let world = &clients.world;
    sleep(ALL_JOINED_WITHIN).await;
    let listing_witnesses = world.storage.bounds(Partition::CONTROL).end;
    sleep(setup.duration.mul_f64(dice.within(0.3..0.9)) - ALL_JOINED_WITHIN).await;
    let is_outage = dice.chance(0.6);
    if is_outage {
        world.kill_all();
        sleep(LATEST_LANDING).await;
    }
    let mut machines = world.machines();
    machines.retain(|machine| machine.role != Role::Worker);
    let witness = machines.swap_remove(dice.within(0..machines.len()));
    machines.iter().for_each(|machine| machine.empty_disk());
    {
        let mut truth = clients.oracle.truth();
        let named = truth.prefix(truth.newest()).cloned().unwrap_or_default();
        let inputs = (0..).map(Partition::input).zip(named);
        let inputs: Vec<_> = inputs.filter(|(_, length)| *length > 0).collect();
        let (partition, length) = match inputs.is_empty() || dice.chance(0.5) {
            true => (
                Partition::CONTROL,
                witness.witnessed().map_or(1, |m| m.offset),
            ),
            false => dice.pick(&inputs),
        };
        let kept = length.saturating_sub(dice.pick(&[1, 2, 5, 20, 1000]));
        tracing::info!(
            "{partition} goes from {length} to {kept}; {} knows",
            witness.name
        );
        truth.freeze(partition);
        world.storage.shorten(partition, kept);
    }
    // A log that is cut back to before the witness joined cannot say that it must be awaited.
    let is_listed = world.storage.bounds(Partition::CONTROL).end >= listing_witnesses;
    if is_outage && is_listed && dice.chance(0.7) {
        let others = world
            .machines()
            .into_iter()
            .filter(|m| m.name != witness.name);
        others.for_each(|machine| world.start(&machine));
        world.verdict.count("witnesses that start last", 1);
        sleep(dice.millis(0..25_000)).await;
    }
    let restarted = Instant::now();
    world.start_all();
    for gateway in world.machines_of(Role::Gateway) {
        let complaint = |client: Client| async move {
            while !client.health().is_err_and(|why| why.contains("halted")) {
                sleep(POLL_INTERVAL).await;
            }
        };
        (timeout_at(restarted + RECOVERY_LIMIT, world.ask(&gateway, complaint)).await)
            .map_err(|_| (Promise::Halts, format!("{} carries on", gateway.name)))?;
    }
    let took = restarted.elapsed();
    // It must stay halted, even when every node has forgotten why.
    world.kill_all();
    witness.empty_disk();
    world.start_all();
    sleep(STALENESS_LIMIT).await;
    let snapshot = |client: Client| async move { client.snapshot().await.map(drop) };
    match world.ask(&world.any_gateway(), snapshot).await {
        Some(Err(error)) if error.code == "XX001" => Ok(took),
        other => Err((Promise::Halts, format!("after a restart: {other:?}"))),
    }
}
