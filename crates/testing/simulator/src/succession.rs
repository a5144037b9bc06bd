//! A cluster is started on the addresses of another, machine by machine, so that for a few seconds
//! the nodes of each send to those of the other.

use futures::future::join_all;
use skewproof_gateway::Client;
use tokio::time::sleep;

use crate::oracle::model::{Model, STREAMS, stream_sql};
use crate::random::Random;
use crate::setup::Setup;
use crate::verdict::Verdict;
use crate::world::World;

/// Runs another cluster in the place of `world`, which has only just started, and then hands over.
pub async fn replace_another_cluster(world: &World, setup: &Setup, random: &Random) {
    world.kill_all();
    let former = World::on(world.network.clone(), setup, random, Verdict::new(), None);
    let streams = STREAMS.map(|name| stream_sql(name, None));
    let view = random
        .chance(0.5)
        .then(|| Model::draw("v0".into(), random).sql());
    for sql in streams.into_iter().chain(view) {
        let define = |client: Client| async move { client.define(&sql).await };
        former.ask(&former.any_gateway(), define).await;
    }
    sleep(random.millis(0..40_000)).await;
    let (machines, former) = (world.machines(), &former);
    let handovers = machines.iter().map(|machine| async move {
        sleep(random.millis(0..3000)).await;
        former.kill(machine);
        world.start(machine);
    });
    join_all(handovers).await;
}
