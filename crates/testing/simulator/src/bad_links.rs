//! A scenario in which one node loses a drawn subset of its links, each in a drawn direction, while
//! every node still reaches the coordinators and the log. The cluster must go on meanwhile, and must
//! use all its nodes again once the links are mended.

use std::time::Duration;

use skewproof_control::Role;
use skewproof_gateway::Client;
use tokio::time::{sleep, timeout};

use crate::clients::Clients;
use crate::random::Random;
use crate::scenario::{Outcome, POLL_INTERVAL, RECOVERY_LIMIT};
use crate::verdict::Promise;
use crate::world::{Machine, World};

pub const WORKERS: usize = 4;
const GO_ON_WITHIN: Duration = Duration::from_secs(10);

/// `recover` returns how long it took until every gateway was fresh.
pub async fn play(
    clients: &Clients,
    random: &Random,
    recover: impl Future<Output = Outcome<Duration>>,
) -> Outcome<Duration> {
    let world = &clients.world;
    let role = random.pick(&[Role::Gateway, Role::Router, Role::Worker, Role::Worker]);
    let victim = random.pick(&world.machines_of(role));
    let links = draw(world, &victim, random);
    tracing::info!("cutting {links:?}");
    world.network.cut(&links);
    let recovery = if role == Role::Gateway {
        sleep(GO_ON_WITHIN).await;
        serves_or_says_not(clients, &victim).await?;
        world.network.heal(&links);
        recover.await?
    } else {
        let recovery = recover.await?;
        drain_another(world, &victim).await?;
        world.network.heal(&links);
        recovery
    };
    if recovery > GO_ON_WITHIN {
        return Err((
            Promise::Fresh,
            format!("it went on only after {recovery:?}"),
        ));
    }
    until_all_are_back(world).await?;
    Ok(recovery)
}

fn draw(world: &World, victim: &Machine, random: &Random) -> Vec<(String, String)> {
    let (share, mut links) = (random.pick(&[0.15, 0.4, 0.8]), Vec::new());
    for peer in world.machines() {
        if peer.role != Role::Coordinator && peer.name != victim.name && random.chance(share) {
            let (out, back) = random.pick(&[(true, true), (true, false), (false, true)]);
            links.extend(out.then(|| (victim.name.clone(), peer.name.clone())));
            links.extend(back.then(|| (peer.name.clone(), victim.name.clone())));
        }
    }
    links
}

/// The gateway must either answer, or say that it is not ready.
async fn serves_or_says_not(clients: &Clients, gateway: &Machine) -> Outcome<()> {
    let (world, clients) = (&clients.world, clients.clone());
    let check = |client: Client| async move {
        let everything = clients.everything();
        while client.health().is_ok() {
            let read = clients.read_snapshot(&client, &everything, 1);
            if let Ok(Ok(_)) = timeout(GO_ON_WITHIN / 2, read).await {
                return "gateways that serve beside bad links";
            }
            sleep(POLL_INTERVAL).await;
        }
        "gateways that are not ready"
    };
    let Ok(Some(outcome)) = timeout(GO_ON_WITHIN, world.ask(gateway, check)).await else {
        let why = format!("{} is ready, but does not answer", gateway.name);
        return Err((Promise::Answers, why));
    };
    world.verdict.count(outcome, 1);
    Ok(())
}

/// Moving cells needs the links between workers.
async fn drain_another(world: &World, victim: &Machine) -> Outcome<()> {
    let gateway = world.any_gateway();
    let nodes = world.ask(&gateway, |client| async move { client.status().await.ok() });
    let nodes = nodes.await.flatten().unwrap_or_default().nodes;
    let cut_off = nodes.iter().filter(|node| node.state == "cut off");
    (world.verdict).count("nodes that are cut off", cut_off.count() as u64);
    let mut others = nodes.into_iter().filter(|node| node.node != victim.name);
    let Some(worker) = others.find(|node| node.role == "worker" && node.state == "up") else {
        return Err((Promise::Converges, "no other worker is up".into()));
    };
    let drain = |client: Client| async move {
        while client
            .drain(&worker.node, &Default::default())
            .await
            .is_err()
        {
            sleep(POLL_INTERVAL).await;
        }
        loop {
            let status = client.status().await.unwrap_or_default();
            if (status.workers.iter()).all(|it| it.worker != worker.node || it.cells == 0) {
                return;
            }
            sleep(4 * POLL_INTERVAL).await;
        }
    };
    // A drained worker keeps its old cells for as long as a snapshot holds them.
    let drained = timeout(2 * RECOVERY_LIMIT, world.ask(&gateway, drain)).await;
    (drained.map(drop)).map_err(|_| (Promise::Converges, "a worker was not drained".into()))
}

async fn until_all_are_back(world: &World) -> Outcome<()> {
    let wait = |client: Client| async move {
        loop {
            let nodes = client.status().await.unwrap_or_default().nodes;
            let is_out = |state: &str| matches!(state, "cut off" | "joining");
            if !nodes.iter().any(|node| is_out(&node.state)) && client.health().is_ok() {
                return;
            }
            sleep(4 * POLL_INTERVAL).await;
        }
    };
    let waited = timeout(RECOVERY_LIMIT, world.ask(&world.any_gateway(), wait)).await;
    (waited.map(drop)).map_err(|_| (Promise::Converges, "a node was not taken back".into()))
}
