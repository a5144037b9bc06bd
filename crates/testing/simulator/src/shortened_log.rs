//! The log loses something that a cut names, and the cluster must halt until that is back.
//!
//! One node is left whose disk has seen what the log loses. The oracle goes on judging by the old
//! history, so anything published from the new one is found. Then the partition is restored,
//! with the nodes running or stopped, and the cluster must carry on from the old history.

use std::time::Duration;

use skewproof_control::{Audit, Role};
use skewproof_gateway::Client;
use skewproof_log::Partition;
use skewproof_net::Host;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::clients::Clients;
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT, STALENESS_LIMIT};
use crate::setup::Setup;
use crate::verdict::Promise;
use crate::world::storage::{LATEST_LANDING, Storage};

const ALL_JOINED_WITHIN: Duration = Duration::from_secs(1);

/// Returns whether the log has been made whole.
pub async fn play(clients: &Clients, setup: &Setup, random: &Random) -> Outcome<bool> {
    let world = &clients.world;
    let clients_finish = Instant::now() + setup.duration;
    sleep(ALL_JOINED_WITHIN).await;
    let listing_witnesses = world.storage.bounds(Partition::CONTROL).end;
    sleep(setup.duration.mul_f64(random.within(0.3..0.9)) - ALL_JOINED_WITHIN).await;
    let is_outage = random.chance(0.6);
    if is_outage {
        world.kill_all();
        sleep(LATEST_LANDING).await;
    }
    let mut machines = world.machines();
    machines.retain(|machine| machine.role != Role::Worker);
    let witness = machines.swap_remove(random.within(0..machines.len()));
    machines.iter().for_each(|machine| machine.empty_disk());
    let (partition, kept) = {
        let mut truth = clients.oracle.truth();
        let named = truth.prefix(truth.newest()).cloned().unwrap_or_default();
        let inputs = (0..).map(Partition::input).zip(named);
        let inputs: Vec<_> = inputs.filter(|(_, length)| *length > 0).collect();
        let (partition, length) = match inputs.is_empty() || random.chance(0.5) {
            true => (
                Partition::CONTROL,
                witness.witnessed().map_or(1, |note| note.prefix.offset),
            ),
            false => random.pick(&inputs),
        };
        let kept = length.saturating_sub(random.pick(&[1, 2, 5, 20, 1000]));
        tracing::info!(
            "{partition} goes from {length} to {kept}; {} knows",
            witness.name
        );
        truth.freeze(partition);
        world.storage.shorten(partition, kept);
        (partition, kept)
    };
    // A log that is cut back to before the witness joined cannot say that it must be awaited.
    let is_listed = world.storage.bounds(Partition::CONTROL).end >= listing_witnesses;
    if is_outage && is_listed && random.chance(0.7) {
        let others = world
            .machines()
            .into_iter()
            .filter(|m| m.name != witness.name);
        others.for_each(|machine| world.start(&machine));
        world.verdict.count("witnesses that start last", 1);
        sleep(random.millis(0..25_000)).await;
    }
    let restarted = Instant::now();
    world.start_all();
    for gateway in world.machines_of(Role::Gateway) {
        let reports_halt = |client: Client| async move {
            while !client.health().is_err_and(|why| why.contains("halted")) {
                sleep(POLL_INTERVAL).await;
            }
        };
        (timeout_at(
            restarted + RECOVERY_LIMIT,
            world.ask(&gateway, reports_halt),
        )
        .await)
            .map_err(|_| (Promise::Halts, format!("{} carries on", gateway.name)))?;
    }
    if random.chance(0.5) {
        // It must stay halted, even when every node has forgotten why.
        world.kill_all();
        witness.empty_disk();
        world.start_all();
    }
    sleep(STALENESS_LIMIT).await;
    let snapshot = |client: Client| async move { client.snapshot().await.map(drop) };
    match world.ask(&world.any_gateway(), snapshot).await {
        Some(Err(error)) if error.code == "XX001" => {}
        other => return Err((Promise::Halts, format!("a while later: {other:?}"))),
    }
    // If something was decided on the short log, then no log holds all that nodes have acted on.
    if partition == Partition::CONTROL && binding_entries(&world.storage) > kept {
        return Ok(false);
    }
    restore(clients, partition, random).await;
    sleep_until(clients_finish).await;
    Ok(true)
}

async fn restore(clients: &Clients, partition: Partition, random: &Random) {
    let world = &clients.world;
    sleep(random.millis(0..5000)).await;
    if random.chance(0.5) {
        world.kill_all();
    }
    tracing::info!("{partition} is restored");
    world.storage.restore();
    clients.oracle.truth().thaw();
    world.start_all();
    let restoration = match partition {
        Partition::CONTROL => "control logs restored",
        _ => "input partitions restored",
    };
    world.verdict.count(restoration, 1);
}

fn binding_entries(storage: &Storage) -> u64 {
    let mut audit = Audit::default();
    for entry in (0..).map_while(|offset| storage.entry(Partition::CONTROL, offset)) {
        audit.take(&entry).expect("a node encoded it");
    }
    audit.binding_entries()
}
